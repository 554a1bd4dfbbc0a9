//! What the root remembers of the readings that a depot has lost, and of its breaks.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Mark, Time, Version};

use tiertrack_protocol::timing::LOSS_STANDS_FOR;
use tiertrack_protocol::{Cursor, LostRange, boot_ends};

/// A disk that has failed this often has long needed replacing. Beyond it, the oldest ranges are forgotten.
const MOST_RANGES: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LossHistory {
    ranges: Vec<LostRange>,
    forgotten: Vec<(Version, Time)>,
    last_words: Vec<(Time, Time)>,
    /// How far the first report after the cursor's `reset_at` covered it, which may be weeks later.
    pub resumed_at: Option<Time>,
    /// It last broke only because it was brought back, and so may have lost nothing.
    pub was_brought_back: bool,
    /// How far the first report after its last restart covered it. A log that was ahead may have left out the downtime.
    #[serde(default)]
    pub restarted_at: Option<Time>,
    /// See [`boot_ends`].
    #[serde(default)]
    boot_ends: Vec<Mark>,
    /// While it has pending readings, a log time before any of them was kept.
    pending_after: Option<Time>,
}

impl LossHistory {
    /// From a release that knew only of its last lost disk.
    pub(super) fn imported(reset_at: Option<Time>, forgotten: Vec<(Version, Time)>) -> LossHistory {
        let last_words = Vec::from_iter(reset_at.zip(forgotten.last().map(|&(_, newest)| newest)));
        LossHistory { forgotten, last_words, ..LossHistory::default() }
    }

    /// For each break: the windows that ended after the first time and began by the second may have had readings before it.
    pub fn last_words(&self) -> &[(Time, Time)] {
        &self.last_words
    }

    /// The log times at which readings were destroyed before they counted, in order.
    pub fn ranges(&self) -> &[LostRange] {
        &self.ranges
    }

    /// For each break: readings as new as this were covered under this catalog version, and no later query can ever
    /// be told about them.
    pub(super) fn forgotten(&self) -> &[(Version, Time)] {
        &self.forgotten
    }

    /// Two disks may tell of the same loss, so ranges that overlap become one.
    pub(super) fn add(&mut self, lost: &[LostRange]) {
        if lost.is_empty() {
            return;
        }
        self.ranges.extend(lost);
        self.ranges.sort_unstable();
        self.ranges.dedup_by(|next, last| {
            let overlaps = next.0 <= last.1;
            last.1 = if overlaps { last.1.max(next.1) } else { last.1 };
            overlaps
        });
        self.ranges.drain(..self.ranges.len().saturating_sub(MOST_RANGES));
    }

    pub(super) fn add_boot_ends(&mut self, cursor: Cursor, ends: &[Mark]) {
        if !ends.is_empty() {
            self.boot_ends = boot_ends::before(cursor, self.boot_ends.iter().chain(ends).copied());
        }
    }

    /// Until a depot has had a break, the log that it fetches tells it these.
    pub(super) fn boot_ends_to_tell(&self, cursor: Cursor) -> Vec<Mark> {
        if cursor.broke_at.is_some() { self.boot_ends.clone() } else { Vec::new() }
    }

    pub(super) fn cursor_moved(&mut self, old: Cursor, new: Cursor) {
        // Those that outlive a break are logged again after it.
        let known = self.pending_after.filter(|_| !new.is_at_break());
        self.pending_after = known.or(Some(old.time.max(0))).filter(|_| new.pending > 0);
        if new.log != old.log && old.time >= 0 {
            self.restarted_at = Some(new.time);
        }
        if new.reset_at != old.reset_at {
            (self.resumed_at, self.was_brought_back) = (None, false);
        }
        if (new.reset_at != old.reset_at || old.is_at_break()) && !new.is_at_break() {
            self.resumed_at = Some(new.time);
        }
    }

    /// The cursor at which a depot that breaks at this one starts afresh. Its pending readings may have been in the log that is gone.
    pub(super) fn after_break(&self, cursor: Cursor) -> Cursor {
        let next = cursor.after_break();
        Cursor { reset_at: self.pending_after.filter(|_| cursor.pending > 0).or(next.reset_at), ..next }
    }

    /// Whether, at this cursor, no alarm is due for a lost disk.
    pub(super) fn is_quiet_at(&self, cursor: Cursor) -> bool {
        let is_old = |at: Time| !cursor.is_at_break() && cursor.time - self.resumed_at.unwrap_or(at) >= LOSS_STANDS_FOR;
        self.was_brought_back || cursor.reset_at.is_none_or(is_old)
    }

    /// Call with the last cursor before a break.
    pub(super) fn broke(&mut self, last: Cursor) {
        self.last_words.push((last.time, last.newest));
        self.last_words.drain(..self.last_words.len().saturating_sub(MOST_RANGES));
        self.forgotten.retain(|&(version, _)| version < last.version);
        self.forgotten.push((last.version, last.newest));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn losses_are_listed_once_and_in_order_however_many_come_together() {
        let mut history = LossHistory::default();
        history.add(&[(50, 59), (10, 19), (30, 39), (70, 79), (90, 99)]);
        history.add(&[(10, 19), (35, 52), (0, 9)]);
        assert_eq!(history.ranges(), [(0, 9), (10, 19), (30, 59), (70, 79), (90, 99)]);
    }
}
