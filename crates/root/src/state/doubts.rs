//! Depots that cannot report until some hubs have said whether they hold their logs.
//!
//! A depot cannot tell a hub that is down from one that is gone. So it names those that it waits for, and the root **excuses** each that has
//! left the fleet, or that an operator has given up on. The rest are named in an alarm.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::fetch::{Awaited, Excuse};
use tiertrack_protocol::message::RootToHub;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::AWAITING_EVERY;
use tiertrack_protocol::warrant::Nonce;
use tiertrack_query::{DepotId, HubId, Time};

use super::State;

/// A depot's last word of the hubs that it waits for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FailedSearch {
    /// The hub that brought it.
    via: HubId,
    since: Mono,
    at: Mono,
    /// All this is over once the depot is covered further.
    covered_to: Time,
    awaited: BTreeSet<HubId>,
    given_up: BTreeSet<HubId>,
    nonce: Nonce,
}

impl State {
    pub(super) fn hear_awaiting(&mut self, via: HubId, waits: Vec<(String, Awaited)>) {
        let excuse = |(depot, awaited): (String, Awaited)| {
            let &id = self.index.depots.get(&depot)?;
            Some((depot, self.note_wait(via, id, awaited))).filter(|it| !it.1.hubs.is_empty())
        };
        let excused = Vec::from_iter(waits.into_iter().filter_map(excuse));
        if !excused.is_empty() {
            self.tell(via, RootToHub::Excused(excused));
        }
    }

    fn note_wait(&mut self, via: HubId, depot: DepotId, Awaited { hubs, lacks_log, nonce }: Awaited) -> Excuse {
        let given_up = self.failed_search(depot).map(|it| it.given_up.clone()).unwrap_or_default();
        let since = self.wait_of(depot).map_or(self.now, |it| it.since);
        let may_hold = |hub: &HubId| {
            let is_gone = self.catalog.hubs[*hub as usize].retired || self.is_hub_shut_out(*hub);
            !is_gone && !given_up.contains(hub) && !self.restore.excuses(*hub, lacks_log)
        };
        let holder = |name: &String| self.index.hubs.get(name).copied().filter(may_hold);
        let awaited = hubs.iter().filter_map(holder).collect();
        let excused = hubs.iter().filter(|name| holder(name).is_none()).cloned().collect();
        let search =
            FailedSearch { via, since, at: self.now, covered_to: self.cursor(depot).time, awaited, given_up, nonce };
        self.depots[depot as usize].failed_search = Some(search.into());
        Excuse::new(excused, nonce)
    }

    /// A break moves the cursor on by a millisecond, and the depot may have more to ask for before it reports.
    fn failed_search(&self, depot: DepotId) -> Option<&FailedSearch> {
        self.depots[depot as usize].failed_search.as_deref().filter(|it| self.cursor(depot).time <= it.covered_to + 1)
    }

    fn wait_of(&self, depot: DepotId) -> Option<&FailedSearch> {
        self.failed_search(depot).filter(|it| self.now - it.at < 4 * AWAITING_EVERY && !it.awaited.is_empty())
    }

    /// Ends the wait of every depot for these hubs.
    pub(super) fn give_up_on_holders(&mut self, who: &str, time: Time, hubs: &BTreeSet<HubId>) {
        for id in 0..self.catalog.depots.len() as DepotId {
            let Some(mut search) = self.failed_search(id).filter(|it| !it.awaited.is_disjoint(hubs)).cloned() else {
                continue;
            };
            let gone = Vec::from_iter(search.awaited.extract_if(.., |hub| hubs.contains(hub)));
            let names = Vec::from_iter(gone.iter().map(|&hub| self.catalog.hubs[hub as usize].name.clone()));
            let depot = self.catalog.depots[id as usize].name.clone();
            let what = format!("gave up on any log of {depot} that only these hubs can reach: {}", names.join(", "));
            self.access.record(AuditEntry { time, who: who.into(), what });
            self.tell(search.via, RootToHub::Excused(vec![(depot, Excuse::new(names, search.nonce))]));
            search.given_up.extend(gone);
            self.depots[id as usize].failed_search = Some(search.into());
        }
    }

    /// Each depot that has waited for longer than a dial takes, with the hubs that it waits for.
    pub fn depots_awaiting_a_holder(&self) -> impl Iterator<Item = (&str, Vec<&str>)> {
        (0..).zip(&self.catalog.depots).filter_map(|(id, entry)| {
            let wait = self.wait_of(id).filter(|it| it.at - it.since >= AWAITING_EVERY / 2)?;
            Some((&*entry.name, wait.awaited.iter().map(|&hub| &*self.catalog.hubs[hub as usize].name).collect()))
        })
    }
}
