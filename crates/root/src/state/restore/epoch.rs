//! Decides whether a state goes on as the newest, or begins an epoch. Coverage and `version` go back in no other way.
//!
//! | The state is | It begins an epoch if |
//! |---|---|
//! | A backup | Always, unless a whole vault then takes its place |
//! | The backup of an upgrade | A hub was linked, or the root's file has more. Later, as a disk does |
//! | The vault's | That was behind, or the root's file has more. Later, as a disk does |
//! | On a disk | The root's file has more, or a node shows more, and no vault has it |
//!
//! Each epoch makes again what the root's file has, passes every version that may have been shown, and ends unused invitations.

use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::History;
use tiertrack_query::{HubId, Time};

use super::{Origin, Restore, State, Wait};
use crate::Command;
use crate::vault::VaultStep;

/// More commands than the roots of 40 hubs apply in a day, at under 100 a second.
const DAYS_OF_VERSIONS: u64 = 1 << 24;

/// Why an operator has brought a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Restore,
    /// It should be the last state of roots that were stopped. If it `may_be_early`, the operator accepts the loss of later reports.
    Upgrade {
        may_be_early: bool,
    },
}

impl State {
    /// Call for a state from a backup, with the root's own `file`. `restore_id` is random. Returns whether an epoch has begun.
    pub fn go_on_from_backup(&mut self, purpose: Purpose, file: &History, restore_id: u64, time: Time) -> bool {
        let had_a_hub = self.has_a_linked_hub();
        self.branch(restore_id);
        let has_gone_on = self.roll_forward(file);
        match purpose {
            Purpose::Upgrade { may_be_early } if !has_gone_on && (may_be_early || !had_a_hub) => {
                self.note_upgrade();
                // The roots answered on after the backup. But a hub that had been stopped by then was told of none of that.
                if !had_a_hub {
                    self.note_known_version();
                }
                self.pass_an_upgrades_versions(time);
                self.note_known_version();
                self.leave_earlier_states_behind(time);
                false
            }
            _ => {
                self.declare_epoch(time, "the roots have been restored from a backup");
                true
            }
        }
    }

    /// Marks a state from a backup as having parted from all that followed it. `restore_id` is random.
    pub fn branch(&mut self, restore_id: u64) {
        self.vault.note_restore();
        self.part_from_the_past(restore_id);
    }

    fn part_from_the_past(&mut self, restore_id: u64) {
        let origin = Origin::Epoch { blocks: self.history().whole().len(), is_accepted: true };
        (self.restore_id, self.restore) = (restore_id, Restore { origin, ..Restore::default() });
        self.clock.is_unbroken = false;
        self.budget.forget();
        self.registry.moves.note_restore();
        self.alarms.note_restore();
        self.catch_up.end();
        self.mark_cursors_restored(0);
    }

    /// For the last state of roots that were stopped to be upgraded.
    pub fn note_upgrade(&mut self) {
        self.restore.origin = Origin::Upgrade;
        self.vault.note_upgrade();
    }

    /// Whether it is the state of an upgrade, and neither a hub nor the vault has shown that to be the last.
    pub(crate) fn is_an_untried_upgrade(&self) -> bool {
        self.restore.origin == Origin::Upgrade && self.restore.shown.is_empty() && self.vault_writer().0 == 0
    }

    /// Call before a root leads, unless it is to wait for the vault. If its own `file` goes on from this state's history, the state is
    /// old, and this gives the commands that put an epoch in its place. Any doubt of the disks is over with that if it `ends_doubt`.
    pub fn epoch_shown_by(&self, file: &History, ends_doubt: bool, restore_id: u64, time: Time) -> Vec<Command> {
        let Restore { origin, was_loaded, shown, .. } = &self.restore;
        let has_just_parted =
            matches!(origin, Origin::Epoch { .. } | Origin::Folder) && !was_loaded && shown.is_empty();
        let own = self.history().head();
        if !self.is_founded() || has_just_parted || !file.has(own) || file.whole().len() <= own.blocks {
            return Vec::new();
        }
        let mut state = State::restore(&self.snapshot()).expect("a state reads its own snapshot");
        state.vault.note_unshipped_state();
        let why = "the roots' data is older than a root's history of the catalog";
        state.turn_into_epoch(restore_id, time, why, |state| _ = state.roll_forward(file));
        if ends_doubt {
            state.stop_awaiting_witnesses();
        }
        VaultStep::parts_of(&state)
    }

    /// From now on no answer is given, until [`State::accept_epoch`].
    pub fn declare_epoch(&mut self, time: Time, why: &str) {
        self.pass_unknown_versions(time);
        self.enter_epoch(time, why);
    }

    fn enter_epoch(&mut self, time: Time, why: &str) {
        self.restore.origin = Origin::Epoch { blocks: self.history().whole().len(), is_accepted: false };
        self.end_wait();
        if !self.is_as_release_0_6 {
            self.end_invitations();
        }
        self.access.record(AuditEntry { time, who: "the roots".into(), what: format!("began an epoch: {why}") });
        self.disown_vaults(time);
    }

    /// The same for a state that had been taken for whole. `more` may make again what a root's file has.
    pub(crate) fn turn_into_epoch(&mut self, restore_id: u64, time: Time, why: &str, more: impl FnOnce(&mut State)) {
        tracing::warn!("beginning an epoch: {why}");
        let is_accepted = self.restore.wait == Wait::MostHubs { accepts_an_epoch: true };
        // The load or the doubt has passed them. A second step would put the version ahead of the time, which the next epoch goes by.
        let has_passed_versions = (self.is_resuming() || self.counts_in_doubt()) && !self.is_as_release_0_6;
        (0..self.hubs.len() as HubId).for_each(|hub| self.disconnect(hub));
        self.vault.note_epoch();
        let witnesses = self.restore.witnesses.take();
        self.part_from_the_past(restore_id);
        self.restore.witnesses = witnesses;
        more(self);
        if !has_passed_versions {
            self.pass_unknown_versions(time);
        }
        self.enter_epoch(time, why);
        if is_accepted {
            self.accept_epoch("restore".into(), time);
        }
    }

    pub fn awaits_an_operator(&self) -> bool {
        matches!(self.restore.origin, Origin::Epoch { is_accepted: false, .. })
    }

    pub fn accept_epoch(&mut self, who: String, time: Time) {
        if let Origin::Epoch { is_accepted: is_accepted @ false, .. } = &mut self.restore.origin {
            *is_accepted = true;
            self.access.record(AuditEntry { time, who, what: "accepted the epoch, and let coverage go back".into() });
        }
    }

    /// Lost roots may have shown later versions, but none has ever applied a command for each microsecond since 1970.
    pub(in crate::state) fn pass_unknown_versions(&mut self, time: Time) {
        let microseconds = (time.max(0) as u64).saturating_mul(1000).min(1 << 52);
        self.version =
            if microseconds > self.version { microseconds } else { self.version.saturating_add(DAYS_OF_VERSIONS) };
    }

    /// The same, but a version that fits in 32 bits goes on doing so.
    fn pass_an_upgrades_versions(&mut self, time: Time) {
        let enough = self.version.saturating_add(DAYS_OF_VERSIONS);
        self.pass_unknown_versions(time);
        self.version = self.version.min(enough);
    }
}
