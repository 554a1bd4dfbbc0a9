//! Takes a [restatement](Restatement) into a depot's own list. What it means under earlier versions of its rule, the roots say.

use std::collections::BTreeSet;

use tiertrack_protocol::lists::Key;
use tiertrack_query::{Candidate, Log, Placed, Restatement, Standing, Time};

use super::{LocalExcursion, Record, predicate_of, run_numbers};
use crate::Depot;

impl Record {
    /// The excursions of a sensor's runs under a rule whose anchors are from `from` and before `limit`, in that order.
    pub(super) fn anchored_in<L: Log>(&self, depot: &Depot<L>, (sensor, rule, from): Key, limit: Time) -> Vec<Key> {
        let broke_at = depot.log.tip().facts.broke.map(|it| it.logged_at);
        let numbers = run_numbers(&depot.numbering, rule, &sensor).iter();
        let all = numbers.flat_map(|&no| self.0.range((no, rule, from)..(no, rule, limit.max(from))));
        let mut keys = Vec::from_iter(all.filter(|it| it.1.broke_at == broke_at).map(|it| *it.0));
        keys.sort_by_key(|key| key.2);
        keys
    }

    /// Returns whether the roots may have made more of it than this list has.
    pub fn restate<L: Log>(
        &mut self,
        (name, depot): (&str, &Depot<L>),
        told: &Restatement,
        is_of_new_rule: bool,
    ) -> bool {
        let (sensor, rule, at) = (told.heading.sensor, told.heading.rule, told.heading.at);
        if depot.is_past_its_end(&told.heading) {
            return false;
        }
        let overlapping = self.overlapping(depot, (sensor, rule, told.range.start), told.range.end);
        let reach = told.reach(overlapping.iter().map(|key| self.0[key].extent));
        let keys = self.anchored_in(depot, (sensor, rule, reach.start), reach.end);
        let candidate =
            |key: &Key| Candidate { rule, anchor: key.2, extent: self.0[key].extent, standing: Standing::Listed };
        let mut candidates = Vec::from_iter(keys.iter().map(candidate));
        let placed = told.restate(&mut candidates);
        let were_listed = keys.iter().zip(&candidates).filter(|(key, _)| self.0[key].extent.withdrawn.is_none());
        let holders = BTreeSet::from_iter(placed.iter().filter_map(|it| it.holder));
        let joined_to = BTreeSet::from_iter(were_listed.filter_map(|(_, it)| it.extent.withdrawn?.joined_to));
        for (place, (key, Candidate { extent, .. })) in keys.iter().zip(&candidates).enumerate() {
            let is_found = holders.contains(&place);
            // While the list is made afresh, what it had from later in the log waits for its turn.
            let Some(it) = self.0.get_mut(key).filter(|it| is_found || !it.is_interrupted || it.listed_at <= at) else {
                continue;
            };
            if !it.is_interrupted && (joined_to.contains(&(rule, key.2)) || extent.is_worse_than(it.extent, it.limit)) {
                it.renewed_at = it.renewed_at.max(Some(at));
            }
            it.reshape(at, *extent);
            it.limit =
                predicate_of(&depot.numbering, *key).map_or(it.limit, |own| extent.extremes.limit_under(own, it.limit));
            (it.changed_at, it.is_interrupted) = (at, it.is_interrupted && !is_found);
        }
        for Placed { sensor, extent, .. } in placed.into_iter().filter(|it| it.holder.is_none()) {
            let key = (sensor, rule, extent.start);
            if let Some(new) = self.new_excursion((name, depot), key, extent, at) {
                self.add(key, LocalExcursion { may_repeat: is_of_new_rule, ..new });
            }
        }
        true
    }
}
