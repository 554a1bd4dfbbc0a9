//! What a depot's disk has lost, as its cursor tells it.
//!
//! Whether the readings in a gap count depends on whether the root had covered them first, and only the chain of
//! cursors that the root accepts can settle that. So the ranges that were left out travel in the cursor.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Mark, Time};

/// The first and the last log time of some readings that do not count.
pub type LostRange = (Time, Time);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// The latest ranges, oldest first, after any empty places. The root keeps the whole list.
    pub latest: [Option<LostRange>; 4],
    /// How many damaged files the depot has set aside, and nobody has yet removed.
    pub damaged_files: u16,
    /// Since the floor, readings have counted by their own sensors' floors, which only the disk that reported this knows.
    pub is_settled: bool,
    /// Where the log stood when its depot last started, once that is covered. An image is often made just then, and this shows
    /// that all of it has counted.
    pub start: Option<Mark>,
    /// The oldest reading time that has counted by a settlement. A disk that this one displaced may count what it has from before that.
    pub oldest: Option<Time>,
    /// If the settlement has revived readings that were lost to damage, the log time just before the first.
    pub revived_after: Option<Time>,
    /// A log time in the last gap that the log's marks take for empty. They are then **short**, and mean something else in a log that
    /// lacks the gap.
    pub short_at: Option<Time>,
    /// The queries that were born after this version have been given their part of the era before the floor.
    pub recounts_after: Option<tiertrack_query::Version>,
    /// If restored roots had covered a lost disk's time before a hub could tell of it, that time. Nothing was counted in it.
    pub missed: Option<LostRange>,
}

impl Losses {
    pub const NONE: Losses = Losses {
        latest: [None; 4],
        damaged_files: 0,
        is_settled: false,
        start: None,
        oldest: None,
        revived_after: None,
        short_at: None,
        recounts_after: None,
        missed: None,
    };

    pub fn ranges(self) -> impl DoubleEndedIterator<Item = LostRange> {
        self.latest.into_iter().flatten()
    }

    /// The range that the next one would push out.
    pub fn oldest_if_full(self) -> Option<LostRange> {
        self.latest[0]
    }

    pub fn push(&mut self, range: LostRange) {
        self.latest[0] = Some(range);
        self.latest.rotate_left(1);
    }

    /// The last range that starts by `time`.
    pub fn last_by(self, time: Time) -> Option<LostRange> {
        self.ranges().rfind(|range| range.0 <= time)
    }

    /// Whether the ranges are in order, and those that `earlier` lacks lie in `after < time <= to`. Coverage that has been
    /// given is never taken back.
    pub fn can_follow(self, earlier: Losses, after: Time, to: Time) -> bool {
        self.ranges().is_sorted_by(|a, b| a.1 < b.0)
            && self.ranges().all(|range| {
                earlier.latest.contains(&Some(range)) || (after < range.0 && range.0 <= range.1 && range.1 <= to)
            })
    }
}
