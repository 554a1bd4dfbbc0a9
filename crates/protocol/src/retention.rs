//! How long the root keeps windows. Depots and hubs send nothing for a window that it has forgotten.

pub use tiertrack_query::KEPT_WINDOWS;
use tiertrack_query::{Every, Millis, Time};

pub fn kept_for(every: Every) -> Millis {
    every.kept_for()
}

/// The start of the oldest window of this length that is kept, once it is `today`.
pub fn oldest_kept(today: Time, every: Every) -> Time {
    every.shift(today - kept_for(every), -1).max(0)
}
