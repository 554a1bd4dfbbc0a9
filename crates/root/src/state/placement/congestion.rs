//! No depot is moved for being late when everyone is. Such a move cannot help, and is work for two hubs and the root.
//!
//! It takes two forms. Most hubs are starved of time, so that each falls silent in turn. Or a crowd of depots is coming back at once, and
//! many reach a fallback while their own hubs are still working through the rest.

use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::{HOME_FIRST_IN_A_CROWD, HOME_FIRST_WHEN_STALE, LEADERLESS, STALE_AFTER};
use tiertrack_query::{DepotId, HubId};

use super::StandbyLink;
use crate::State;
use crate::state::depots::List;
use crate::state::hubs::Health;

/// So many depots that are late, asking or moving are a crowd, if they are also a hundredth of the fleet.
const LEAST_CROWD: usize = 16;

impl State {
    /// Call before depots are placed, and at each tick.
    pub(super) fn note_congestion(&mut self) {
        let (placement, late) = (&mut self.placement, self.depots.count(List::Late));
        if late.max(placement.asking.len() + placement.moves.len()) >= LEAST_CROWD.max(self.depots.len() / 100) {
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

    /// Whether a depot that has this link to `hub` is still left to reach its own, since it has come back in a crowd.
    pub(super) fn is_in_a_crowd(&self, id: DepotId, hub: HubId, link: &StandbyLink) -> bool {
        let (home, liveness) = (self.catalog.depots[id as usize].home, &self.depots[id as usize].liveness);
        let own = self.hub_of(id).unwrap_or(home);
        if self.placement.crowded_at.is_none_or(|at| self.now - at > HOME_FIRST_WHEN_STALE)
            || [own, home].contains(&hub)
        {
            return false;
        }
        let is_stale = liveness.confirmed().is_none() || liveness.has_lapsed(self.now, STALE_AFTER + self.leeway(id));
        match self.hubs[own as usize].is_up() {
            true if is_stale => self.now - link.since < HOME_FIRST_IN_A_CROWD,
            // It has got through since it answered a call.
            true => {
                self.hub_of(id).is_some()
                    && !liveness.is_overdue()
                    && link.standby.request.is_some_and(|it| it.is_invited)
            }
            false => is_stale && self.has_only_stalled(own, HOME_FIRST_IN_A_CROWD),
        }
    }

    /// Whether a depot's hub has fallen silent as most do, `other` among them.
    pub(super) fn is_starved_like(&self, id: DepotId, other: HubId) -> bool {
        self.placement.are_hubs_starved
            && self.hubs[other as usize].is_slow()
            && !self.depots[id as usize].liveness.is_overdue()
            && self.hub_of(id).is_some_and(|own| own != other && self.has_only_stalled(own, LEADERLESS))
    }

    /// Whether a hub that is down still has its link, and has been down for less than so long.
    fn has_only_stalled(&self, hub: HubId, longest: Duration) -> bool {
        let record = &self.hubs[hub as usize];
        record.active_link().is_some()
            && matches!(record.health(), Health::Down { since } if self.now - since < longest)
    }
}
