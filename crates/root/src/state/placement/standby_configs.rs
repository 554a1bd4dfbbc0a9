//! Gives the hub that a depot would move to its config beforehand, so that the move needs no compiling and no long message.
//!
//! Nothing rests on it. A hub that lacks the right config when the move comes is sent that with the place.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_protocol::amendment::ConfigAmendment;
use tiertrack_protocol::message::{Place, RootToHub, tag};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::TICK;
use tiertrack_query::{DepotId, HubId};

use crate::state::State;
use crate::state::revisions::CONFIGS_AT_ONCE;

/// So the national fleet is gone through in 15 s.
const DEPOTS_IN_A_TICK: usize = 1024;
/// A config takes a root and then a hub about 4 ms. So this is half a core at the roots, and holds up no hub's link for long.
const CONFIGS_IN_A_TICK: usize = 64;
const CONFIGS_TO_A_HUB: usize = 8;
/// A config is lost with its link, so one that keeps dropping is given none. This is over well before a depot is called home.
const SETTLED_AFTER: Duration = Duration::from_secs(4);

impl State {
    /// Call at each tick.
    pub(in crate::state) fn send_standby_configs(&mut self) {
        if self.is_behind || !self.has_spare_budget() || self.placement.moves.len() >= CONFIGS_IN_A_TICK {
            return;
        }
        // An edit may outdate many, and hubs' acknowledgements of a whole round take a fifteenth of a minute's limit.
        if self.meter.has_seen_an_edit(self.catalog.version) && !self.budget.is_nearly_empty(self.now, self.limit()) {
            return;
        }
        let turns = self.depots.len().div_ceil(DEPOTS_IN_A_TICK).max(1);
        let turn = ((self.now - Mono::ZERO) / TICK).rem_euclid(turns as i64) as DepotId;
        let (mut by_hub, mut count) = (BTreeMap::<HubId, BTreeSet<DepotId>>::new(), 0);
        for depot in (turn..self.depots.len() as DepotId).step_by(turns) {
            let Some(depots) = self.standby_without_config(depot).map(|hub| by_hub.entry(hub).or_default()) else {
                continue;
            };
            count += usize::from(depots.len() < CONFIGS_TO_A_HUB && depots.insert(depot));
            if count == CONFIGS_IN_A_TICK {
                break;
            }
        }
        for (hub, depots) in by_hub {
            let mut places = Vec::new();
            for &depot in &depots {
                let digest = self.index.digest(depot);
                self.placement.links.entry((depot, hub)).and_modify(|link| link.standby.config = Some(tag(digest)));
                places.push((
                    self.catalog.depots[depot as usize].name.clone(),
                    Some(Place { depot, digest, ..Place::default() }),
                ));
            }
            self.tell(hub, self.with_configs(RootToHub::Places(places), depots));
        }
    }

    /// The depots whose present configs are held for them, each after the hub, in order.
    pub(in crate::state) fn standbys_with_configs(&self) -> Vec<(HubId, DepotId)> {
        let is_held = |&&(hub, depot): &&(HubId, DepotId)| {
            self.hubs[hub as usize].active_link().is_some()
                && self.placement.links[&(depot, hub)].standby.config == Some(tag(self.index.digest(depot)))
        };
        self.placement.by_hub.iter().filter(is_held).copied().collect()
    }

    /// Keeps those up to date after a change, for a few bytes each. Hubs' acknowledgements need budget to spare, as for whole ones.
    pub(in crate::state) fn amend_standby_configs(&mut self, amendments: Vec<(HubId, DepotId, ConfigAmendment)>) {
        if !self.has_spare_budget() {
            return;
        }
        for part in amendments.chunk_by(|a, b| a.0 == b.0).flat_map(|of_hub| of_hub.chunks(CONFIGS_AT_ONCE)) {
            let named = part.iter().map(|(hub, depot, amendment)| {
                let config = Some(tag(amendment.digest));
                self.placement.links.entry((*depot, *hub)).and_modify(|link| link.standby.config = config);
                (self.catalog.depots[*depot as usize].name.clone(), amendment.clone())
            });
            let message = RootToHub::AmendStandbys(named.collect());
            self.tell(part[0].0, message);
        }
    }

    /// The first on its list of those that it stands by at, unless that has its config.
    fn standby_without_config(&self, depot: DepotId) -> Option<HubId> {
        let links = self.placement.of(depot).filter(|(hub, _)| self.hubs[*hub as usize].is_up());
        let (hub, link) = links.min_by_key(|(_, link)| link.standby.rank)?;
        let is_settled = link.standby.request.is_none() && !link.is_tried && self.now - link.since >= SETTLED_AFTER;
        let is_elsewhere = || self.may_report(depot) && self.hub_of(depot).is_some_and(|own| own != hub);
        (is_settled && link.standby.config != Some(tag(self.index.digest(depot))) && is_elsewhere()).then_some(hub)
    }
}
