//! No depot is moved for being late when everyone is. Such a move cannot help, and is work for two hubs and the root.
//!
//! It takes two forms. Most hubs are starved of time, so that each falls silent in turn. Or a crowd of depots is coming back at once, and
//! many reach a fallback while their own hubs are still working through the rest.

use tiertrack_protocol::timing::{HOME_FIRST_IN_A_CROWD, HOME_FIRST_WHEN_STALE, LEADERLESS, STALE_AFTER};
use tiertrack_query::{DepotId, HubId};

use super::StandbyLink;
use crate::State;
use crate::state::hubs::Health;

/// So many depots that are asking or moving are a crowd, if they are also a hundredth of the fleet.
const LEAST_CROWD: usize = 16;

impl State {
    /// Call before depots are placed.
    pub(super) fn note_congestion(&mut self) {
        let placement = &mut self.placement;
        if placement.asking.len() + placement.moves.len() >= LEAST_CROWD.max(self.depots.len() / 100) {
            placement.crowded_at = Some(self.now);
        }
        self.placement.are_hubs_starved = self.are_most_hubs_slow();
    }

    fn are_most_hubs_slow(&self) -> bool {
        let linked = || self.hubs.iter().filter(|hub| hub.active_link().is_some());
        2 * linked().filter(|hub| hub.is_slow()).count() > linked().count()
    }

    pub(in crate::state) fn is_starved_with_others(&self, hub: HubId) -> bool {
        self.hubs[hub as usize].is_slow() && self.are_most_hubs_slow()
    }

    /// Whether a stale depot that has this link to `hub` is still left to reach its own, since it has come back in a crowd.
    pub(super) fn is_in_a_crowd(&self, id: DepotId, hub: HubId, link: &StandbyLink) -> bool {
        let own = self.hub_of(id).unwrap_or(self.catalog.depots[id as usize].home);
        self.placement.crowded_at.is_some_and(|at| self.now - at <= HOME_FIRST_WHEN_STALE)
            && hub != own
            && hub != self.catalog.depots[id as usize].home
            && self.now - link.since < HOME_FIRST_IN_A_CROWD
            && self.depots[id as usize].liveness.has_lapsed(self.now, STALE_AFTER)
            && (self.hubs[own as usize].is_up() || self.has_only_stalled(own))
    }

    /// Whether a depot's hub has fallen silent as most do, `other` among them.
    pub(super) fn is_starved_like(&self, id: DepotId, other: HubId) -> bool {
        self.placement.are_hubs_starved
            && self.hubs[other as usize].is_slow()
            && !self.depots[id as usize].liveness.is_overdue()
            && self.hub_of(id).is_some_and(|own| own != other && self.has_only_stalled(own))
    }

    /// Whether a hub that is down still has its link, and has not been silent for long.
    fn has_only_stalled(&self, hub: HubId) -> bool {
        let record = &self.hubs[hub as usize];
        record.active_link().is_some()
            && matches!(record.health(), Health::Down { since } if self.now - since < LEADERLESS)
    }
}
