//! Places that events overtake on their way to a hub.
//!
//! A hub welcomes a depot as soon as it reads the place, and the depot leaves whichever hub it had. So an old place costs a move that
//! nobody wants, or an adoption that must be refused. The root corrects it as soon as it knows.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_protocol::message::{RootToHub, Verdict};
use tiertrack_query::{DepotId, HubId};

use crate::State;
use crate::state::handover::Decision;

impl State {
    /// Call when a hub that was down has spoken again. Those of its depots that have yet to be welcomed elsewhere may stay.
    pub(in crate::state) fn withdraw_moves_from(&mut self, hub: HubId) {
        let moves = self.placement.moves.keys().copied();
        let unasked = moves.filter(|&id| self.hub_of(id) == Some(hub) && !self.placement.moves[&id].was_asked_for);
        let depots = Vec::from_iter(unasked);
        self.withdraw_places(depots, hub);
    }

    /// Tells every hub but their `own` that these depots were placed at. One that drops a place says so with the depot's presence.
    pub(in crate::state) fn withdraw_places(&mut self, depots: impl IntoIterator<Item = DepotId>, own: HubId) {
        let mut by_hub = BTreeMap::<HubId, BTreeSet<String>>::new();
        for id in depots {
            for hub in self.depots[id as usize].ownership.placed_at().filter(|&hub| hub != own) {
                by_hub.entry(hub).or_default().insert(self.catalog.depots[id as usize].name.clone());
            }
        }
        by_hub.into_iter().for_each(|(hub, names)| self.tell(hub, RootToHub::Withdrawn(names)));
    }

    /// Call with the depots in a report. Any that is on its way to another hub is placed there again, at its new cursor.
    pub(in crate::state) fn renew_places(&mut self, reported: &[DepotId]) {
        let mut by_hub = BTreeMap::<HubId, Vec<Decision>>::new();
        for &depot in reported {
            let may_report = self.placement.moves.contains_key(&depot) && self.may_report(depot);
            let Some(under_way) = self.placement.moves.get_mut(&depot).filter(|it| it.was_asked_for) else { continue };
            let record = &self.depots[depot as usize];
            let time = record.reported.cursor.time;
            if let Some(holder) = record.ownership.holder()
                && std::mem::replace(&mut under_way.from_time, time) != time
                && record.ownership.may_be_adopted_by(under_way.to)
                && may_report
            {
                let decision = Decision {
                    depot,
                    verdict: (holder, Verdict::Admitted),
                    lost_at: None,
                    has_config: true,
                    is_renewal: true,
                };
                by_hub.entry(under_way.to).or_default().push(decision);
            }
        }
        by_hub.into_iter().for_each(|(hub, depots)| self.send_places(hub, depots));
    }
}
