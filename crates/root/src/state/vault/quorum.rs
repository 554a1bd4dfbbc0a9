//! How many hubs must [vouch](super::vouching) for a state that counts already, before it gives answers.
//!
//! Readings count and excursions page meanwhile. A hub that knows better begins an epoch, before or after the others have vouched.

use serde::{Deserialize, Serialize};
use tiertrack_query::HubId;

use super::{Origin, State};

/// Why answers wait for hubs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Cause {
    /// Over half of them, as for a vault that has been loaded. Nothing else speaks for the network being new.
    Founding,
    /// Half of them will do, since the disks speak for themselves too. So one of two may be down.
    Reboot,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Quorum {
    awaited_for: Option<Cause>,
    /// The vault's log does not have what sets this, so no command may depend on it.
    has_yet_to_ask: bool,
}

impl Quorum {
    pub fn note_founding(&mut self) {
        self.awaited_for = Some(Cause::Founding);
    }
}

impl State {
    /// Whether the network has been founded, and too few hubs have said that it had not been before.
    pub(crate) fn doubts_its_founding(&self) -> bool {
        self.vault.quorum.awaited_for == Some(Cause::Founding)
    }

    pub(in crate::state) fn note_reboot(&mut self) {
        self.vault.quorum.has_yet_to_ask = true;
    }

    pub(crate) fn has_yet_to_ask_hubs(&self) -> bool {
        self.vault.quorum.has_yet_to_ask
    }

    pub(super) fn ask_hubs_after_a_reboot(&mut self) {
        self.vault.quorum.has_yet_to_ask = false;
        // An upgrade answers at once, though its steps start the hubs last.
        if self.restore.origin != Origin::Upgrade || !self.restore.shown.is_empty() {
            self.vault.quorum.awaited_for.get_or_insert(Cause::Reboot);
        }
        self.note_known_version();
        // A hub is asked as it links.
        (0..self.hubs.len() as HubId).for_each(|hub| self.unlink_all(hub));
    }

    /// Call when a hub has vouched, or may no longer be awaited.
    pub(in crate::state) fn review_quorum(&mut self) {
        let Some(cause) = self.vault.quorum.awaited_for else { return };
        let (unheard, all) = (self.unheard_hubs().count(), self.counted_hubs().count());
        let is_met = match cause {
            Cause::Founding => 2 * unheard < all || all == 0,
            Cause::Reboot => 2 * unheard <= all,
        };
        self.vault.quorum.awaited_for.take_if(|_| is_met);
    }

    /// An operator lets coverage go back.
    pub(in crate::state) fn do_without_a_reboots_quorum(&mut self) {
        self.vault.quorum.awaited_for.take_if(|it| *it == Cause::Reboot);
    }

    pub fn awaits_a_quorum(&self) -> bool {
        self.has_yet_to_ask_hubs() || self.vault.quorum.awaited_for.is_some()
    }

    /// For an operator.
    pub fn why_a_quorum_is_awaited(&self) -> Option<&'static str> {
        self.awaits_a_quorum().then_some(match self.doubts_its_founding() {
            true => "the network has just been founded, and is waiting for over half the hubs to show that it is new",
            false => {
                "the roots have rebooted, and are waiting for half the hubs to show that their data is no old copy"
            }
        })
    }

    /// The names of those that have yet to vouch.
    pub fn unheard_hubs(&self) -> impl Iterator<Item = &str> {
        self.counted_hubs().filter(|&hub| self.is_unheard(hub)).map(|hub| &*self.catalog.hubs[hub as usize].name)
    }

    pub(in crate::state) fn is_unheard(&self, hub: HubId) -> bool {
        self.known_to(hub).is_some() || !self.restore.shown.contains(&hub)
    }
}
