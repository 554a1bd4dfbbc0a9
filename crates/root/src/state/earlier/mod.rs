//! What the state must know while it applies again the commands of an earlier release, whose hubs' reports fit no other course.
//!
//! `crates/migrate` calls these, and its recorded logs show which changes to [`State::apply`] need them.

mod forks;
mod gathering;

pub(super) use self::gathering::Gathering;
use super::State;
use super::restore::Origin;
use super::upgrade::WayBack;

impl State {
    /// Call before commands of release 0.6.0 are replayed, and before those of any earlier one too.
    pub fn act_as_release_0_6(&mut self) {
        self.is_as_release_0_6 = true;
    }

    /// Whether the command being applied is of release 0.6.0 or an earlier one.
    pub fn is_as_release_0_6(&self) -> bool {
        self.is_as_release_0_6
    }

    /// Call once for a state of any earlier release, from a backup, a folder or the vault, when all else has been done to it.
    pub fn end_release_0_6(&mut self) {
        self.is_as_release_0_6 = false;
    }

    /// Call before each object of the vault, whose log goes on across an upgrade, and after the last.
    pub(crate) fn follow_release(&mut self, is_earlier: bool) {
        if is_earlier {
            self.act_as_release_0_6();
        } else if self.is_as_release_0_6 {
            self.end_release_0_6();
            self.keep_way_back(WayBack::To0_6);
        }
    }

    /// Call before commands of release 0.5.0 are replayed, and before those of any earlier one too.
    pub fn act_as_release_0_5(&mut self) {
        self.act_as_release_0_6();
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

    /// A restore that is still waiting for a hub or a depot becomes an epoch.
    fn end_earlier_restore(&mut self) {
        let is_waiting =
            self.counts_nothing() || self.awaits_an_operator() && self.depots_to_catch_up().next().is_some();
        match self.recorded_time().filter(|_| is_waiting) {
            Some(time) => self.declare_epoch(time, "the roots were upgraded while they waited after a restore"),
            None => {
                self.end_wait();
                self.restore.origin = Origin::Folder;
            }
        }
        self.restore.shown.clear();
        self.restore.heads.clear();
        self.revive_those_that_turned_up();
        self.restore.gathering = Gathering::default();
    }

    /// Call once for a state of release 0.5.0 or an earlier one, just before [`State::end_release_0_6`].
    pub fn end_release_0_5(&mut self) {
        self.is_as_release_0_5 = false;
        self.end_earlier_restore();
        let (now, depots) = (self.ticked_at.unwrap_or(0), &self.depots);
        if self.catalog.note_forgotten_moves(|left| depots[left as usize].reported.cursor.newest.max(now)) {
            *self = std::mem::take(self).rederived();
        }
        self.mark_past_sliding_alarms();
        self.judge_by_note_dates();
    }
}
