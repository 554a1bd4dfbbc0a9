//! What the state must know while it applies again the commands of an earlier release, whose hubs' reports fit no other course.
//!
//! `crates/migrate` calls these, and its recorded logs show which changes to [`State::apply`] need them.

use super::State;

impl State {
    /// Call before commands of release 0.5.0 are replayed, and before those of any earlier one too.
    pub fn act_as_release_0_5(&mut self) {
        self.is_as_release_0_5 = true;
    }

    /// Whether the command being applied is of release 0.5.0 or an earlier one.
    pub fn is_as_release_0_5(&self) -> bool {
        self.is_as_release_0_5
    }

    /// Call for a state of a release before 0.4.0, under which every relabel cut its sensor's runs and ended its `previous`.
    pub fn part_stays_at_relabels(&mut self) {
        self.catalog.history.stays_parted_to = self.catalog.version;
        *self = std::mem::take(self).rederived();
    }

    /// Call once for a state of any earlier release, from a backup or a folder, when all else has been done to it.
    pub fn end_release_0_5(&mut self) {
        self.is_as_release_0_5 = false;
        let (now, depots) = (self.ticked_at.unwrap_or(0), &self.depots);
        if self.catalog.note_forgotten_moves(|left| depots[left as usize].reported.cursor.newest.max(now)) {
            *self = std::mem::take(self).rederived();
        }
        self.mark_past_sliding_alarms();
        self.judge_earlier_answers();
    }
}
