//! What a message must satisfy before it is committed, saved or acted on.
//!
//! A peer with a stolen key can send anything that the wire format can carry. These checks cannot tell whether it is
//! true. They see to it that it cannot cause a panic, take unbounded memory, or outlast the key's revocation. Checks that
//! need a node's state are made where that is, in `hub::member`, `root::report` and `depot::trust`, with the limits
//! that are set here.

mod downward;
mod fetch;
mod records;
mod upward;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::{ExcursionEvent, Extremes, Key, MAX_VALUE, Mark, Millis, Stage, Time};

pub use self::downward::from_hub_to_depot;
pub use self::fetch::{check_answer, check_ask, check_totals};
pub(crate) use self::records::MOST_RECORDS;
pub use self::records::check_extract;
pub use self::upward::from_hub_to_root;
use crate::boot_ends::MOST_BOOT_ENDS;
use crate::cursor::END_OF_TIME;
use crate::time::Duration;
use crate::{Cursor, LostRange};

/// Why a message cannot be believed.
pub type Fault = &'static str;

const DAY: Millis = 86_400_000;
/// Windows that one measure can have open at one depot. A clock that is a day ahead opens 8,640 of the shortest.
pub const MOST_OPEN_WINDOWS: usize = 10_000;
/// Entries that a hub, and the root for that hub, hold for one backlog: every window that is kept, of 400 rows. They hold as
/// many events.
pub const MOST_STAGED: usize = 4_000_000;
/// Longer than any node's name or address.
pub(crate) const LONGEST_NAME: usize = tiertrack_query::LONGEST_ADDRESS;

/// The same for a depot that has a part in this many rows. Whatever its log holds, the windows that are kept of them must fit.
pub fn most_staged(rows: usize) -> usize {
    MOST_STAGED.max(rows * 2 * MOST_OPEN_WINDOWS)
}

fn require(holds: bool, fault: Fault) -> Result<(), Fault> {
    holds.then_some(()).ok_or(fault)
}

pub fn is_name(name: &str) -> bool {
    name.len() <= LONGEST_NAME
}

/// Whether sums and differences of a few such times are safe.
pub fn is_time(time: Time) -> bool {
    (-END_OF_TIME..END_OF_TIME).contains(&time)
}

/// Whether a depot could have found these to be lost by `cursor`.
pub fn are_sane_losses(lost: &[LostRange], cursor: Cursor) -> bool {
    lost.iter().all(|&(from, to)| 0 <= from && from <= to && to <= cursor.time)
}

/// Whether these could end boots before this cursor's own.
pub fn are_sane_boot_ends(ends: &[Mark], cursor: Cursor) -> bool {
    ends.len() <= MOST_BOOT_ENDS && ends.iter().all(|end| (1..cursor.mark().count).contains(&end.count))
}

/// Whether a depot with this many `sensors` could have had these events by `cursor`.
pub fn are_sane_events(events: &[ExcursionEvent], cursor: Cursor, sensors: usize) -> bool {
    events.iter().all(|event| {
        let is_range = |Extremes { min, max }| -MAX_VALUE <= min && min <= max && max <= MAX_VALUE;
        let is_reading = match event.stage {
            Stage::Confirmed(time) | Stage::Ended(time) | Stage::Cut(time) | Stage::UploadedTo(time) => {
                (0..=cursor.newest).contains(&time)
            }
            Stage::Found { start, end } => start >= 0 && (start..=cursor.newest).contains(&end.time().unwrap_or(start)),
            // A stretch may reach just past its readings, where they border on a gap.
            Stage::Restated { from, to, .. } => {
                (0..to).contains(&from)
                    && (to == Time::MAX || to <= cursor.newest.saturating_add(3))
                    && from <= cursor.newest
            }
            Stage::Run { start, end, .. } => {
                start >= 0 && (start..=cursor.newest.saturating_add(1)).contains(&end.time().unwrap_or(start))
            }
            Stage::Explained { from, to, until } | Stage::ExplainedAtMost { from, to, until } => {
                [from, to, until].iter().all(|it| (0..2 * crate::END_OF_TIME).contains(it))
            }
            Stage::Lag(lag) => (0..crate::END_OF_TIME).contains(&lag),
            Stage::Continuing | Stage::History | Stage::Belated | Stage::Likewise(_) => true,
        };
        is_reading
            && (-1..=cursor.time).contains(&event.at)
            && usize::from(event.sensor) < sensors
            && event.extremes.is_none_or(is_range)
    })
}

/// Whether no measure has more than its share of open windows among these keys.
pub fn has_few_windows<I: Ord>(keys: impl Iterator<Item = Key<I>> + Clone) -> bool {
    let mut counts = BTreeMap::<I, usize>::new();
    keys.clone().count() <= MOST_OPEN_WINDOWS || {
        keys.for_each(|key| *counts.entry(key.id).or_default() += 1);
        counts.values().all(|&count| count <= MOST_OPEN_WINDOWS)
    }
}

/// The latest time that any leader has shown, counted on since then. It bounds how far ahead a report may reach.
///
/// The roots forget old windows, so bounding new ones bounds their memory. The bounds move with time and never move back,
/// so a depot that is at one can carry on, and a root whose clock has gone back refuses nobody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Horizon(pub Time);

impl Horizon {
    /// A depot takes readings after a boot with its clock 7 days ahead, and they must count.
    const READINGS_AHEAD: Millis = 8 * DAY;
    /// A log time costs no memory and can never be taken back, so a log that a wrong clock has dated is still heard.
    const LOG_AHEAD: Millis = 1000 * 365 * DAY;

    pub fn advance(&mut self, elapsed: Duration, wall: Time) {
        self.0 = (self.0 + elapsed).max(wall.min(END_OF_TIME));
    }

    /// What the root allows a hub. It is more than a hub allows a depot, so that no depot can get its hub refused.
    pub fn for_hubs(self) -> Horizon {
        Horizon(self.0 + DAY)
    }

    pub fn admits_window<I>(self, key: Key<I>) -> bool {
        key.window.is_none_or(|start| start <= self.0 + Self::READINGS_AHEAD)
    }

    pub fn admits_log_time(self, time: Time) -> bool {
        time <= self.0 + Self::LOG_AHEAD
    }

    pub fn admits(self, cursor: Cursor) -> bool {
        cursor.newest <= self.0 + Self::READINGS_AHEAD && self.admits_log_time(cursor.time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const T: Time = 1_800_000_000_000;

    #[test]
    fn wrong_clocks_at_either_end_keep_no_depot_out() {
        let mut horizon = Horizon(T);
        horizon.advance(Duration::from_millis(500), 0);
        assert!(horizon.admits(Cursor { time: T + 30 * 365 * DAY, newest: T + 7 * DAY + 60_000, ..Cursor::START }));

        let too_new = Cursor { time: T, newest: T + 9 * DAY, ..Cursor::START };
        assert!(!horizon.admits(too_new));
        horizon.advance(Duration::from_millis(DAY), 0);
        assert!(horizon.admits(too_new));
    }
}
