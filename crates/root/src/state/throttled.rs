//! Which hubs are named in `throttled`.
//!
//! A hub is named while it waits for credit. But a depot is shown under the hub that it last came through, which may be dead. So that
//! one is named too, if the depot is stale and its report, its request or its move has had to wait.

use tiertrack_query::{DepotId, HubId};

use super::hubs::Health;
use crate::State;
use tiertrack_protocol::packets::{DIAL_BYTES_PER_S, HANDSHAKE_BYTES};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::{LEADERLESS, OWNER_HOLD, STALE_AFTER};

/// How long an empty dial bucket takes to pay for a handshake.
const SAVING_UP: Duration = Duration::from_secs(HANDSHAKE_BYTES.div_ceil(DIAL_BYTES_PER_S) as i64);
/// What promise 6 gives a depot. One that has lost its disk may need all of it after its welcome.
const CURRENT_WITHIN: Duration = STALE_AFTER.times(3);

impl State {
    /// Whether a hub is waiting for credit, or was until so lately that its report may not have arrived.
    pub(crate) fn is_throttled(&self, hub: HubId) -> bool {
        self.budget.was_refused(hub, self.now - 2 * self.tuning.beat)
    }

    /// Whether a depot that is stale may be so for want of budget.
    pub(crate) fn is_held_up_by_limit(&self, depot: DepotId) -> bool {
        let record = &self.depots[depot as usize];
        // A new process's wait for the place ends only once the root has heard from every hub. To restored roots, any process may be new.
        let is_successor_late = (record.ownership.is_changing_hands(self.ticks) || self.placement.has_request(depot))
            && self.budget.was_any_refused(self.now - STALE_AFTER - OWNER_HOLD);
        self.has_waited(depot) || self.began_late(depot) || self.awaits_a_dial(depot) || is_successor_late
    }

    fn has_waited(&self, depot: DepotId) -> bool {
        let (record, since) = (&self.depots[depot as usize], self.now - STALE_AFTER);
        let was_refused = |hub| self.budget.was_refused(hub, since);
        if self.placement.was_short(since) || self.hubs_of_holder(depot).any(was_refused) {
            return true;
        }
        let name = &self.catalog.depots[depot as usize].name;
        if self.hubs.iter().any(|hub| hub.witness.holds_request_of(name, self.ticks)) {
            return true;
        }
        // Nothing else can be waiting of one that is long gone. One whose hub has just failed may be at any other.
        let is_anywhere = self.hub_of(depot).is_none_or(|hub| !self.hubs[hub as usize].is_up());
        (!record.liveness.is_older(self.now, CURRENT_WITHIN + self.leeway(depot)) || self.placement.has_request(depot))
            && (self.placement.hubs_of(depot).any(was_refused) || (is_anywhere && self.budget.was_any_refused(since)))
    }

    /// Whether it is at work on a welcome that had to wait.
    fn began_late(&self, depot: DepotId) -> bool {
        self.hubs_of_holder(depot).any(|hub| self.budget.was_refused(hub, self.now - CURRENT_WITHIN))
            && self.depots[depot as usize].ownership.was_running_within(self.ticks, STALE_AFTER)
    }

    fn awaits_a_dial(&self, depot: DepotId) -> bool {
        let since = self.now - STALE_AFTER - SAVING_UP;
        // A hub that lost its root while it was waiting for credit may have to save up for a handshake too.
        let is_saving_up =
            |hub: HubId| self.hubs[hub as usize].has_only_lost_its_root(since) && self.budget.was_refused(hub, since);
        // So may one that has restarted since, and for a second if the first was with a root that is cut off. It looks just like one
        // that has died, so it is named only while there is no other to move to.
        let is_last_hope = |hub: HubId| {
            let record = &self.hubs[hub as usize];
            let is_back = matches!(record.health(), Health::Up { since } if self.now - since >= LEADERLESS);
            let has_others = || (0..).zip(&self.hubs).any(|(other, it)| other != hub && it.has_links());
            self.budget.was_refused(hub, since - SAVING_UP) && !is_back && !has_others()
        };
        self.hub_of(depot).is_some_and(is_saving_up) || self.depots[depot as usize].via.is_some_and(is_last_hope)
    }
}
