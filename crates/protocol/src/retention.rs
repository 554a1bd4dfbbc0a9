//! How long the root keeps windows. Depots and hubs send nothing for a window that it has forgotten.

use tiertrack_query::{Every, LONGEST_OVER, MAX_SLIDING_WINDOWS, Millis, Time};

pub const KEPT_WINDOWS: i64 = 10_000;
const KEPT_TIME: Millis = 400 * 86_400_000;

/// How long windows of this length are kept, at least. The longest sliding row can reach back further than 400 days.
pub fn kept_for(every: Every) -> Millis {
    (KEPT_WINDOWS * every.length()).min(KEPT_TIME).max((MAX_SLIDING_WINDOWS * every.length()).min(LONGEST_OVER))
}

/// The start of the oldest window of this length that is kept, once it is `today`.
pub fn oldest_kept(today: Time, every: Every) -> Time {
    every.shift(today - kept_for(every), -1).max(0)
}
