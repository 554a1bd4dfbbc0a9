//! What the roots vouch for to depots. See [`tiertrack_protocol::warrant`].
//!
//! The state only says what is to be signed. The one root that sends a message signs it, with its own key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tiertrack_protocol::inquiry::Question;
use tiertrack_protocol::message::{MemberReport, RootToHub};
use tiertrack_protocol::signing::Notary;
use tiertrack_protocol::time::ClockOffset;
use tiertrack_protocol::timing::UNSIGNED_LEAD;
use tiertrack_protocol::warrant::{Edition, Lead, Mandate, Nonce, Terms, Warrant, Word};
use tiertrack_query::{DepotId, HubId, Time};

use super::State;

impl State {
    /// Its message must go through [`State::with_configs`], which has its config named and the whole signed.
    pub(super) fn warrant(&self, depot: DepotId, nonce: Option<Nonce>) -> Option<Arc<Warrant>> {
        let changes = u64::from(self.catalog.version) + self.access.changes();
        let terms = Terms {
            branches: self.catalog.branches.clone(),
            restore_id: self.restore_id,
            edition: Edition { changes, time: self.recorded_time().unwrap_or(0) },
            is_retired: self.catalog.depots.get(depot as usize)?.retired_at.is_some(),
            covered_to: self.cursor(depot).time,
            reach: self.reach(depot),
            nonce,
            unsigned_to: self.unsigned(),
            written_off_to: self.depots[depot as usize].written_off_to,
            ..Terms::default()
        };
        Some(Warrant { terms, ..Warrant::default() }.into())
    }

    /// The question has come through the log, so no change from before it was asked is missing from the answer.
    pub(super) fn send_warrants(&mut self, hub: HubId, wanted: BTreeMap<String, Nonce>) {
        let known = wanted.into_iter().filter_map(|(name, nonce)| Some((*self.index.depots.get(&name)?, nonce)));
        let warrants = known.map(|(depot, nonce)| (depot, self.warrant(depot, Some(nonce)))).collect();
        self.tell(hub, self.with_configs(RootToHub::Warrants(warrants), BTreeSet::new()));
    }

    /// Its signature has been checked by the root that it came to.
    pub(super) fn hear_lead(&mut self, depot: &str, Lead { time, signature }: Lead) {
        if let Some(&depot) = self.index.depots.get(depot).filter(|_| !self.is_revoked(signature.serial)) {
            self.depots[depot as usize].lead = Some(self.lead(depot).max(ClockOffset::new(time, self.now)));
        }
    }

    /// A cursor that an earlier release took is its own word.
    pub(super) fn lead(&self, depot: DepotId) -> ClockOffset {
        self.depots[depot as usize].lead.unwrap_or(ClockOffset::new(self.cursor(depot).time, self.now))
    }

    fn reach(&self, depot: DepotId) -> Time {
        self.horizon.0.max(self.lead(depot).at(self.now))
    }

    /// Whether only its hub says that a log has got so far ahead. Roots that have no time cannot tell.
    pub(super) fn outruns_its_lead(&self, &MemberReport { depot, cursor, .. }: &MemberReport) -> bool {
        cursor.time > self.cursor(depot).time.max(self.reach(depot) + UNSIGNED_LEAD.1)
            && !self.leader.lacks_time
            && !self.is_as_release_0_4
    }

    /// Dates and signs a message as it leaves, when the network's time is `wall`. Warrants are signed later, by whoever encodes them.
    pub(crate) fn endorse(&self, message: &mut RootToHub, wall: Option<Time>, key: &dyn Notary) {
        let name = |depot: DepotId| self.catalog.depots.get(depot as usize).map(|entry| &entry.name);
        match message {
            RootToHub::Warrants(warrants) => {
                warrants.iter_mut().flat_map(|it| &mut it.1).for_each(|it| Arc::make_mut(it).terms.wall = wall);
            }
            RootToHub::Relayed(delivery) => {
                delivery.signature = name(delivery.to).map(|name| Word::Relayed(&delivery.message).sign_for(name, key));
            }
            RootToHub::Excused(excuses) => {
                excuses.iter_mut().for_each(|(depot, it)| it.signature = it.word().sign_for(depot, key));
            }
            RootToHub::Ask { id, question: question @ Question::Pending(..), depots, mandate, .. } => {
                *mandate = depots.first().zip(wall).and_then(|(&depot, time)| {
                    let process = self.depots.get(depot as usize)?.ownership.holder()?;
                    let order = Word::Order { process, id: *id, question: *question, time };
                    Some(Mandate { time, signature: order.sign_for(name(depot)?, key) })
                });
            }
            _ => {}
        }
    }
}
