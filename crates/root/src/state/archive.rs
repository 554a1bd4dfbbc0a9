//! What the roots know of the archive, which they never read or write: which one it is, and what retired and absent depots owe it.

use std::collections::BTreeSet;

use tiertrack_query::{DepotId, HubId, Time};

use super::State;
use tiertrack_protocol::archival::Archived;
use tiertrack_protocol::message::{Drain, RootToHub};
use tiertrack_protocol::timing::SECOND_ARCHIVE_OFFER;

/// Depots that no hub speaks for are looked over once in so many ticks, which is 20 s.
const DRAIN_ROUND: u64 = 40;
/// A hub is asked in each of the first so many rounds, and then in one of so many.
const DRAIN_ASKS: (u32, u32) = (6, 15);

impl State {
    /// A hub archives only the depots that have opened a session in its present run. What any other has yet to have archived would
    /// stay in the copies until those expire, if it never came back. So the hubs are asked in turn: first those that hold its copy.
    pub(super) fn drain_absent_depots(&mut self) {
        // After a failure, the budget is needed first for the depots that are about to come back.
        let can_wait = !self.ticks.is_multiple_of(DRAIN_ROUND * u64::from(DRAIN_ASKS.1));
        if !self.ticks.is_multiple_of(DRAIN_ROUND) || can_wait && !self.budget.has_spare(self.now, self.limit()) {
            return;
        }
        for id in 0..self.catalog.depots.len() as DepotId {
            if self.owes_archive(id) {
                self.forget_failed_places(id);
            }
            let depot = &self.depots[id as usize];
            let round = depot.rounds_undrained;
            if !self.owes_archive(id)
                || !self.is_unattended(id)
                || !(depot.retirement.is_let_go() || self.is_absent(id))
            {
                if round > 0 {
                    self.depots[id as usize].rounds_undrained = 0;
                }
                continue;
            }
            self.depots[id as usize].rounds_undrained = round.wrapping_add(1);
            let later = round.saturating_sub(DRAIN_ASKS.0);
            let (hubs, holders) = (self.hubs_to_search(id), self.hubs_with_copy(id).len().max(1));
            let turn = if later == 0 { round as usize % holders } else { (later / DRAIN_ASKS.1) as usize };
            if later.is_multiple_of(DRAIN_ASKS.1)
                && let Some(&hub) = hubs.get(turn % hubs.len().max(1))
            {
                self.ask_to_drain(hub, id);
            }
        }
    }

    fn owes_archive(&self, depot: DepotId) -> bool {
        let cursor = &self.depots[depot as usize].reported.cursor;
        // It may have made its last report while its hub had no archive.
        (cursor.archival.is_on || self.registry.archive.is_some()) && cursor.archival.to < cursor.time
    }

    /// Whether no hub has a copy of its cursor.
    fn is_unattended(&self, depot: DepotId) -> bool {
        let record = &self.depots[depot as usize];
        self.hub_of(depot).is_none() && (record.retirement.is_let_go() || record.ownership.placed_at().next().is_none())
    }

    pub(super) fn hear_archive_offer(&mut self, from: HubId, id: u64, url: Option<&str>) {
        if let Some(id) = self.registry.archive {
            return self.tell(from, RootToHub::Archive(id));
        }
        let is_named = url.is_some_and(|url| self.names_archive(url));
        self.registry.named_offers.retain(|&hub| hub != from);
        self.registry.named_offers.extend(is_named.then_some(from));
        let offers = &mut self.registry.archive_offers;
        match offers.iter_mut().find(|offer| offer.0 == from) {
            Some(offer) => offer.1 = id,
            None => offers.push((from, id, self.now)),
        }
        self.choose_archive();
    }

    pub fn names_archive(&self, url: &str) -> bool {
        self.registry.archive_urls.iter().any(|named| named.trim_end_matches('/') == url.trim_end_matches('/'))
    }

    /// Any one hub's URL may be mistyped, or its key stolen. So an archive is the network's only if most hubs offer it, or a root names its URL.
    /// A share may not be mounted even then, so where two others could agree against it, the first offer waits for a second. Every
    /// hub is told, since one that has no archive must know that it lacks one.
    pub(super) fn choose_archive(&mut self) {
        let offers = &self.registry.archive_offers;
        if offers.is_empty() {
            return;
        }
        let homes = self.home_hubs().len();
        let chosen = offers.iter().find(|&&(hub, id, since)| {
            let votes = offers.iter().filter(|it| it.1 == id).count();
            let has_waited = votes > 1 || homes < 3 || self.now - since >= SECOND_ARCHIVE_OFFER;
            2 * votes > homes || has_waited && self.registry.named_offers.contains(&hub)
        });
        if let Some(&(_, id, _)) = chosen {
            (self.registry.archive, self.registry.archive_offers) = (Some(id), Vec::new());
            (0..self.hubs.len() as HubId).for_each(|hub| self.tell(hub, RootToHub::Archive(id)));
        }
    }

    fn home_hubs(&self) -> BTreeSet<HubId> {
        self.catalog.depots.iter().filter(|depot| depot.retired_at.is_none()).map(|depot| depot.home).collect()
    }

    /// While some hub's offer of an archive has yet to be taken, the hubs that have not made the commonest one.
    pub fn hubs_awaited_for_archive(&self) -> Vec<&str> {
        let offers = &self.registry.archive_offers;
        let votes = |id: &u64| offers.iter().filter(|it| it.1 == *id).count();
        let Some(id) = offers.iter().rev().map(|it| it.1).max_by_key(votes) else { return Vec::new() };
        let others = self.home_hubs().into_iter().filter(|&hub| !offers.iter().any(|it| (it.0, it.1) == (hub, id)));
        others.map(|hub| &*self.catalog.hubs[hub as usize].name).collect()
    }

    /// Call too when a hub has been told that this depot is retired.
    pub(super) fn ask_to_drain(&mut self, hub: HubId, depot: DepotId) {
        let (cursor, entry) = (self.cursor(depot), &self.catalog.depots[depot as usize]);
        if self.owes_archive(depot) {
            let sensors = entry.sensors.iter().map(|sensor| sensor.name.clone()).collect();
            self.tell(hub, RootToHub::Drain(Box::new(Drain { name: entry.name.clone(), depot, cursor, sensors })));
        }
    }

    /// A hub that drains a depot says what its next cursor would have.
    pub(super) fn hear_drained(&mut self, depot: DepotId, to: Time, lost: Option<(Time, Time)>) {
        // A hub is asked again once the one that has it has let it go.
        if depot as usize >= self.catalog.depots.len() || !self.is_unattended(depot) {
            return;
        }
        let cursor = &mut self.depots[depot as usize].reported.cursor;
        if to >= cursor.archival.to {
            cursor.archival.hear(Archived { to, missed: lost }, cursor.time);
        }
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub};

    use super::*;
    use crate::Command;
    use tiertrack_protocol::Tuning;

    /// The archive that a new network of so many hubs has after each of these offers, and then after the wait. Its roots name the URL of each.
    fn chosen(hubs: usize, offers: &[u64]) -> Vec<Option<u64>> {
        chosen_among(offers, hubs, offers)
    }

    fn founded(hubs: usize) -> State {
        let depot = |no| FleetDepot { name: format!("d{no}"), hub: format!("h{no}"), labels: Vec::new() };
        let fleet = Fleet {
            hubs: (0..hubs).map(|no| FleetHub { name: format!("h{no}"), address: None }).collect(),
            depots: (0..hubs).map(depot).collect(),
            ..Fleet::default()
        };
        let (catalog, mut state) = (Catalog::found(&fleet, &[].into()).unwrap().into(), State::default());
        state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: 1_800_000_000_000 });
        state
    }

    fn chosen_among(named: &[u64], hubs: usize, offers: &[u64]) -> Vec<Option<u64>> {
        let mut state = founded(hubs);
        state.registry.archive_urls.extend(named.iter().map(|id| format!("s3://{id}/")));
        let mut chosen = Vec::new();
        for (hub, &id) in (0..).zip(offers) {
            (0..2).for_each(|_| state.hear_archive_offer(hub, id, Some(&format!("s3://{id}"))));
            chosen.push(state.registry.archive);
        }
        state.now += SECOND_ARCHIVE_OFFER;
        state.choose_archive();
        chosen.push(state.registry.archive);
        chosen
    }

    #[test]
    fn a_hub_with_a_mistyped_archive_is_outvoted_though_it_is_the_first_to_store() {
        assert_eq!(chosen(3, &[7, 1, 1]), [None, None, Some(1), Some(1)]);
        assert_eq!(chosen(3, &[1]), [None, Some(1)]);
        assert_eq!(chosen(2, &[1, 7]), [Some(1); 3]);
    }

    #[test]
    fn a_depot_that_last_reported_with_no_archive_owes_one_that_the_network_has() {
        let mut state = State::default();
        state.depots.grow_to(1);
        state.depots[0].reported.cursor.time = 5;
        assert!(!state.owes_archive(0));
        state.registry.archive = Some(7);
        assert!(state.owes_archive(0));
    }

    #[test]
    fn an_archive_that_no_root_names_takes_most_hubs() {
        assert_eq!(chosen_among(&[], 40, &[7, 7]), [None; 3]);
        assert_eq!(chosen_among(&[1], 40, &[7]), [None; 2]);
        assert_eq!(chosen_among(&[], 3, &[1, 1]), [None, Some(1), Some(1)]);
        assert_eq!(chosen_among(&[], 1, &[1]), [Some(1); 2]);
    }

    #[test]
    fn the_hubs_that_a_new_archive_waits_for_are_named() {
        let mut state = founded(3);
        assert!(state.hubs_awaited_for_archive().is_empty());
        for (hub, id, awaited) in [(0, 1, "h1 h2"), (1, 7, "h1 h2"), (2, 1, "")] {
            state.hear_archive_offer(hub, id, None);
            assert_eq!(state.hubs_awaited_for_archive().join(" "), awaited);
        }
    }

    #[test]
    fn of_two_hubs_the_one_with_a_mistyped_archive_does_not_win_by_storing_first() {
        assert_eq!(chosen_among(&[1], 2, &[7, 1]), [None, Some(1), Some(1)]);
        assert_eq!(chosen_among(&[], 2, &[7, 1]), [None; 3]);
    }
}
