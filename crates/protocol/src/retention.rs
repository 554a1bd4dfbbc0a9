//! How long the root keeps windows. Depots and hubs send nothing for a window that it has forgotten.

use tiertrack_query::{MAX_SLIDING_WINDOWS, Millis, Time};

pub const KEPT_WINDOWS: i64 = 10_000;
const KEPT_TIME: Millis = 400 * 86_400_000;

/// How long windows of this length are kept, at least. The longest sliding row can reach back further than 400 days.
pub fn kept_for(every: Millis) -> Millis {
    (KEPT_WINDOWS * every).min(KEPT_TIME).max(MAX_SLIDING_WINDOWS * every)
}

/// The start of the oldest window of this length that is kept, once it is `today`.
pub fn oldest_kept(today: Time, every: Millis) -> Time {
    ((today - kept_for(every)).div_euclid(every) - 1).max(0) * every
}
