//! What the root remembers of the readings that a depot has lost, to damage or with a whole disk.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Time, Version};

use tiertrack_protocol::timing::LOSS_STANDS_FOR;
use tiertrack_protocol::{Cursor, LostRange};

/// A disk that has failed this often has long needed replacing. Beyond it, the oldest ranges are forgotten.
const MOST_RANGES: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LossHistory {
    reset_at: Option<Time>,
    ranges: Vec<LostRange>,
    forgotten: Vec<(Version, Time)>,
    /// For each lost disk, how far it was covered and the time of its newest covered reading.
    last_words: Vec<(Time, Time)>,
    /// How far the first report after `reset_at` covered it, which may be weeks later.
    pub resumed_at: Option<Time>,
    /// It was last reset only because it was brought back, and so may have lost nothing.
    pub was_brought_back: bool,
    /// Its disk may still have all of the era before the floor. That began in this floor's time, and ended under this version.
    pub may_recount: Option<(Time, Version)>,
}

impl LossHistory {
    /// From a release that knew only of lost disks.
    pub(super) fn imported(reset_at: Option<Time>, forgotten: Vec<(Version, Time)>) -> LossHistory {
        LossHistory { reset_at, forgotten, ..LossHistory::default() }
    }

    /// How far it was covered when its disk was last lost.
    pub fn reset_at(&self) -> Option<Time> {
        self.reset_at
    }

    /// For each lost disk: the windows that ended after the first time and began by the second may have had readings there.
    /// Of an earlier release's losses, only the last is known.
    pub fn last_words(&self) -> Vec<(Time, Time)> {
        match self.last_words.is_empty() {
            true => Vec::from_iter(self.reset_at.zip(self.forgotten.last().map(|&(_, newest)| newest))),
            false => self.last_words.clone(),
        }
    }

    /// The ranges that its cursors have left out, in order.
    pub fn ranges(&self) -> &[LostRange] {
        &self.ranges
    }

    /// For each lost disk: readings as new as this were covered under this catalog version, and no later query can ever
    /// be told about them.
    pub(super) fn forgotten(&self) -> &[(Version, Time)] {
        &self.forgotten
    }

    pub(super) fn cursor_moved(&mut self, old: Cursor, new: Cursor) {
        if old.is_at_floor() && !new.is_at_floor() {
            self.resumed_at = Some(new.time);
            if let Some((from, to)) = new.losses.missed.filter(|&(from, to)| 0 <= from && from <= to && to < old.time) {
                let place = self.ranges.partition_point(|range| range.1 < from);
                if self.ranges.get(place).is_none_or(|next| to < next.0) {
                    self.ranges.insert(place, (from, to));
                }
            }
        }
        self.ranges.extend(new.losses.ranges().filter(|range| range.0 > old.time));
        self.ranges.drain(..self.ranges.len().saturating_sub(MOST_RANGES));
    }

    /// Whether, at this cursor, no alarm is due for a lost disk.
    pub(super) fn is_quiet_at(&self, cursor: Cursor) -> bool {
        let is_old = |at: Time| !cursor.is_at_floor() && cursor.time - self.resumed_at.unwrap_or(at) >= LOSS_STANDS_FOR;
        self.was_brought_back || self.reset_at.is_none_or(is_old)
    }

    pub(super) fn disk_lost(&mut self, last: Cursor) {
        self.last_words = self.last_words();
        self.last_words.push((last.time, last.newest));
        self.last_words.drain(..self.last_words.len().saturating_sub(MOST_RANGES));
        (self.reset_at, self.resumed_at, self.was_brought_back) = (last.covered_to(), None, false);
        self.forgotten.retain(|&(version, _)| version < last.version);
        self.forgotten.push((last.version, last.newest));
    }
}
