//! Depots that have sensors which the catalog cannot account for, since the end of its history has been lost.
//!
//! Such a depot takes no config and makes no report, so it is stale. This only says why, for its alarm.

use tiertrack_protocol::message::tag;
use tiertrack_query::{DepotId, HubId};

use super::State;

impl State {
    /// A hub speaks only for depots that were placed at it. One that was shown an old config may have nothing against the present one.
    pub(super) fn hear_held(&mut self, hub: HubId, depots: Vec<(DepotId, u16)>) {
        for (id, config) in depots {
            let Some(depot) = self.depots.get(id as usize) else { continue };
            let is_there = self.hub_of(id) == Some(hub) || depot.ownership.may_be_adopted_by(hub);
            self.depots[id as usize].is_held |= is_there && config == tag(self.index.digest(id));
        }
    }

    /// It is until its next report.
    pub fn is_held(&self, depot: DepotId) -> bool {
        self.depots[depot as usize].is_held
    }
}
