//! One fetch from the copies of a depot's log, as a series of [asks](tiertrack_records::fetch). Depots and hubs each choose whom to ask.

mod awaited;
pub mod overlap;
mod walk;

use tiertrack_query::{Mark, Stretch, Time};
use tiertrack_records::fetch::{End, Totals};

pub use self::awaited::{Awaited, Excuse};
pub use self::walk::Walk;

/// A hub asks for a depot's totals after so many records at most, whatever they cost: four minutes of the largest depot.
pub const MOST_BETWEEN_TOTALS: u64 = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    /// The log that had this mark at this time, back to where it meets this disk's, or else to its newest totals, or to its start.
    /// It stops at a hole.
    Rebuild { end: Mark, time: Time },
    /// The same from the end of a gap in this disk's log, so any totals are from before `time`.
    Gap { end: Mark, time: Time },
    /// As for a rebuild, but with no use for totals, nor for anything that was logged by `after`.
    Sequel { end: Mark, time: Time, after: Time },
    /// Of the log that ends at a mark, the batches with `after < logged_at <= to`. With `own_times`, only those that have a reading
    /// from the first of those to the second. It goes on past a hole where it can.
    Records { end: Mark, after: Time, to: Time, own_times: Option<(Time, Time)> },
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fetched {
    /// The stretches carry on from this disk's log at this log time.
    pub shared: Option<Time>,
    /// Or from these.
    pub totals: Option<Totals>,
    /// In log order. What was logged together may come as several batches.
    pub stretches: Vec<Stretch>,
    /// In log order.
    pub holes: Vec<Hole>,
}

/// Records that nobody in reach holds. They have `after < logged_at <= to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hole {
    /// The mark of the last.
    pub end: Mark,
    pub after: Time,
    pub to: Time,
    /// Where the same log can be fetched from again, if anywhere.
    pub earlier: Option<End>,
}
