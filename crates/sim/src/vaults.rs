//! Worlds whose roots have a vault. It fails, and the roots lose every disk.
//!
//! **No judge is told of a restore from a whole vault,** so none can excuse it: to them it is a power cut. A vault that was not whole is
//! replaced with an empty one here. [`crate::rewinds`] has the worlds in which it is loaded all the same.

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_query::Millis;
use tiertrack_root::State;
use tiertrack_root::vault::{Heir, Standing};

use super::action::Action;
use super::control::ControlRoom;
use super::control::VaultFault::{self, Down, Hung, Slow, Slower, Ungrateful, Well};
use super::net::Host;
use super::pick;
use super::plan::{Ending, Plan};
use super::roster::Node;
use super::world::World;

/// The contract's.
const WHOLE_WITHIN: Millis = 60_000;

impl Plan {
    /// Most worlds with a restore have a vault, and one in four of the rest. In those it may fail, and the roots may be lost.
    pub fn with_vault(mut self) -> Plan {
        let rng = &mut Rng::with_seed(self.seed ^ 0x7a01_7ed5);
        let has_restore = self.steps.iter().any(|step| matches!(step.1, Action::RestoreRoots));
        if rng.u32(0..4) >= if has_restore { 3 } else { 1 } {
            return self;
        }
        self.vault = Some(pick(rng, &[2, 20, 100, 200]));
        let end = self.steps.last().map_or(0, |step| step.0) + 10_000;
        for _ in 0..if self.ending == Ending::Calm { rng.u32(0..2) } else { rng.u32(0..4) } {
            let at = rng.i64(0..end);
            let faults = [Down, Ungrateful, Slow, Slower, Hung];
            if self.ending == Ending::Calm || rng.bool() {
                self.steps.push((at, Action::SetVault { fault: pick(rng, &faults) }));
                self.steps.push((at + pick(rng, &[300, 3000, 20_000]), Action::SetVault { fault: Well }));
            } else {
                self.steps.push((at, Action::LoseRoots));
            }
        }
        self.steps.sort_by_key(|step| step.0);
        self
    }
}

impl World {
    pub fn set_vault(&mut self, fault: VaultFault) {
        if let Some(vault) = &mut self.control.vault {
            vault.well_since.take_if(|_| vault.fault != fault);
            vault.fault = fault;
        }
    }

    /// Gives running roots a vault, and waits until that is whole.
    #[cfg(test)]
    pub fn add_vault(&mut self) {
        self.lose_leader();
        (self.control.vault, self.control.shift.is_away) = (Some(super::control::Vault::new(0, 100)), true);
        self.run_for(8000).unwrap();
        assert!(self.has_a_whole_vault());
    }

    /// Whether the vault has all that has counted, by the roots' own word.
    pub fn has_a_whole_vault(&self) -> bool {
        let is_leaving = self.control.is_about_to_leave_the_vault();
        self.control.vault.is_some()
            && matches!(self.control.state.vault(), Standing::Whole | Standing::Loaded { .. })
            && !is_leaving
    }

    /// Destroys every root, and restores a backup or founds them anew. Their first leader will read the vault, which is whole.
    pub fn lose_roots(&mut self, backup: Option<&[u8]>) -> Result<()> {
        let mut state = backup.map(State::restore).transpose()?.unwrap_or_default();
        backup.inspect(|_| state.branch(1));
        let heir = Heir::of(&state).with_file(self.control.file());
        self.while_roots_are_down(|world| {
            world.control.vault.iter_mut().zip([heir]).for_each(|(vault, heir)| vault.restored = Some((heir, true)));
            Ok(())
        })
    }

    /// The same whatever the vault has, if there is one. Only a world with its own checker can follow that.
    pub fn restore_roots_from(&mut self, snapshot: &[u8], restore_id: Option<u64>) -> Result<()> {
        if self.has_a_whole_vault()
            && self.control.vault.as_ref().is_some_and(|it| it.restored.as_ref().is_none_or(|it| it.1))
        {
            return self.lose_roots(restore_id.and(Some(snapshot)));
        }
        self.while_roots_are_down(|World { control, now, .. }| {
            let file = control.file();
            control.next_file = Some(file.clone());
            control.restore(*now, snapshot, restore_id)?;
            // A root writes its file only once a leader has read the vault.
            control.next_file = control.vault.is_some().then(|| file.clone());
            // Roots that are to be founded anew read the vault first.
            let heir =
                restore_id.map_or_else(|| Heir::of(&State::default()), |_| Heir::of(&control.state)).with_file(file);
            control.vault.iter_mut().zip([heir]).for_each(|(vault, heir)| vault.restored = Some((heir, false)));
            Ok(())
        })
    }

    pub fn while_roots_are_down(&mut self, work: impl FnOnce(&mut World) -> Result<()>) -> Result<()> {
        let mut roots = (0..self.plan.roots).map(Node::Root);
        roots.clone().for_each(|root| self.stop(root, Host::Dead));
        self.survey_paths();
        work(self)?;
        roots.try_for_each(|root| self.start(root))
    }

    /// Call before an election. Returns whether that can go ahead.
    pub fn read_the_vault(&mut self) -> Result<bool> {
        let Some(vault) = &self.control.vault else { return Ok(true) };
        match vault.restored {
            None => Ok(true),
            Some(_) if vault.fault == Down => Ok(false),
            Some((_, false)) => self.control.load_the_vault(self.now).map(|_| true),
            Some((_, true)) => {
                let has_followed = self.control.follow_the_vault(self.now)?;
                let is_whole = |control: &ControlRoom| control.state.is_resuming();
                let is_loaded = !has_followed || self.control.load_the_vault(self.now)? && is_whole(&self.control);
                ensure!(is_loaded, "a whole vault was not loaded");
                Ok(has_followed)
            }
        }
    }

    /// Call after each command.
    pub fn check_vault(&mut self) -> Result<()> {
        let Some(vault) = self.control.vault.as_mut().filter(|it| it.fault == Well) else { return Ok(()) };
        // Restored roots leave the vault alone until they have heard from hubs.
        let is_owed = self.control.leader.is_some() && self.control.state.may_write_to_the_vault();
        vault.well_since = is_owed.then(|| vault.well_since.unwrap_or(self.now));
        let is_late = vault.well_since.is_some_and(|since| self.now - since > WHOLE_WITHIN);
        let standing = self.control.state.vault();
        ensure!(!is_late || standing == Standing::Whole, "a vault that works is not whole: {standing:?}");
        Ok(())
    }
}
