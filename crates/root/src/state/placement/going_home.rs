//! Depots that are current at another hub go home, at the pace that home can take.
//!
//! They go in rounds, and none while home is busy. A hub that has lately been overloaded grows by half in a round, and has time to say
//! that it is busy before the next. It says so with nearly half of its time to spare, so a round cannot overload it again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::message::RootToHub;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{GIVE_UP, LONGEST_WAIT_FOR_SPARE, STEADY};
use tiertrack_query::{DepotId, HubId};

use crate::State;
use crate::state::hubs::Health;

/// For the roots' sake, about this many depots are called home in a tick, or one hub's guests while the leader is behind.
const IN_A_TICK: usize = 120;
/// The least and the most in one hub's round. Quiet depots are not counted, since they come one by one as they report.
const IN_A_ROUND: (usize, usize) = (8, 128);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::state) struct GoingHome {
    left_in_tick: usize,
    /// By home, when its last round ends and how many more may be called in that.
    rounds: BTreeMap<HubId, (Mono, usize)>,
}

impl GoingHome {
    /// Call at each tick.
    pub fn renew(&mut self, is_behind: bool) {
        self.left_in_tick = if is_behind { 1 } else { IN_A_TICK };
    }
}

impl State {
    /// Call with the `guests` that a hub has just reported.
    pub(super) fn call_home(&mut self, hub: HubId, guests: Vec<DepotId>) {
        if guests.is_empty() || self.placement.going_home.left_in_tick == 0 {
            return;
        }
        let wait = if self.has_spare_budget() { STEADY } else { LONGEST_WAIT_FOR_SPARE };
        let mut calls: BTreeMap<HubId, Vec<String>> = BTreeMap::new();
        let mut strays: BTreeMap<HubId, Vec<DepotId>> = BTreeMap::new();
        for id in guests {
            let home = self.catalog.depots[id as usize].home;
            if !self.may_go_home(id, home, wait) {
                continue;
            }
            if !self.placement.links.get(&(id, home)).is_some_and(|link| self.may_call(home, link)) {
                strays.entry(home).or_default().push(id);
                self.placement.called.insert(id, self.now - GIVE_UP);
            } else if self.is_quiet(id) || self.take_turn(home) {
                calls.entry(home).or_default().push(self.catalog.depots[id as usize].name.clone());
                self.placement.called.insert(id, self.now);
                self.placement.going_home.left_in_tick = self.placement.going_home.left_in_tick.saturating_sub(1);
            }
        }
        calls.into_iter().for_each(|(home, names)| self.tell(home, RootToHub::Call(names)));
        for depots in strays.into_values() {
            let home = self.home(depots[0]);
            self.tell(hub, RootToHub::CheckLinks(depots, Some(home)));
        }
    }

    /// It may have left a hub that was up all along, and would then be sent straight back.
    fn may_go_home(&self, id: DepotId, home: HubId, wait: Duration) -> bool {
        matches!(self.hubs[home as usize].health(), Health::Up { since } if self.now - since >= wait)
            && !self.is_hub_busy(home)
            && self.depots[id as usize].liveness.has_stayed(self.now, wait)
            && !self.placement.was_called_within(id, self.now, STEADY)
    }

    /// Returns whether a hub's round had room for one more.
    fn take_turn(&mut self, home: HubId) -> bool {
        let (record, (least, most)) = (&self.hubs[home as usize], IN_A_ROUND);
        let members = record.cohort().map_or(0, |id| self.cohorts[&id].members.len());
        let next = match record.strain.was_overloaded(self.now) {
            true => (self.now + self.tuning.beat + self.tuning.busy_for(), (members / 2).clamp(least, most)),
            false => (self.now + self.tuning.beat, most),
        };
        let round = self.placement.going_home.rounds.entry(home).or_insert(next);
        *round = if self.now >= round.0 { next } else { *round };
        round.1.checked_sub(1).map(|left| round.1 = left).is_some()
    }
}
