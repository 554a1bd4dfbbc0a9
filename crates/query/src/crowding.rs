//! Percentiles that have no room for a depot's revived sensors.
//!
//! Readings under a revived number are logged already, so the revival cannot be refused. But each group of a percentile takes hundreds of
//! buckets, and a depot's layout is bounded. So the groups that would not fit are **crowded out** of that one query at that one depot, and
//! their rows name the depot. That is decided once and kept, since a depot never leaves a cell that it has fed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::matcher::{Match, Matcher};
use crate::{Catalog, DepotId, MAX_BUCKETS, Query, Version};

/// A bucket takes about 50 bytes of a layout, so this many take over half of what a depot has room for.
pub(crate) const MAX_BUCKETS_WITH_REVIVED: usize = 5 * MAX_BUCKETS;

type Labels = Vec<String>;

/// By the version in which a query was born, and then by group: each part of that query with a depot that is crowded out of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CrowdedOut(BTreeMap<Version, BTreeMap<Labels, BTreeSet<(u32, DepotId)>>>);

impl CrowdedOut {
    pub fn has(&self, query: &Query, group: &[&str], depot: DepotId) -> bool {
        let labels = || Labels::from_iter(group.iter().copied().map(String::from));
        let known = self.0.get(&query.born).and_then(|groups| groups.get(&labels()));
        known.is_some_and(|it| it.contains(&(query.part, depot)))
    }
}

impl Catalog {
    /// The depots whose revived sensors are missing from a group of any part of a query. `labels` are by column.
    pub fn crowded_out_of(&self, query: &Query, labels: &BTreeMap<String, String>) -> BTreeSet<DepotId> {
        let group = || Labels::from_iter(query.columns.iter().filter_map(|column| labels.get(column)).cloned());
        let known = self.history.crowded_out.0.get(&query.born).and_then(|groups| groups.get(&group()));
        known.into_iter().flatten().map(|&(_, depot)| depot).collect()
    }

    /// Call when a depot's sensors have just been revived. Returns whether any group had to be crowded out.
    pub(crate) fn crowd_out(&mut self, before: &Catalog, depot: DepotId) -> bool {
        let mut found = Vec::new();
        for query in self.queries.values().filter(|query| query.cells_per_group() > 1) {
            let mut groups = self.groups_at(query, depot);
            if groups.len() * query.cells_per_group() > MAX_BUCKETS_WITH_REVIVED {
                before.groups_at(query, depot).iter().for_each(|fed| _ = groups.remove(fed));
                found.extend(groups.into_iter().map(|group| (query.born, group, query.part)));
            }
        }
        let is_any = !found.is_empty();
        if is_any {
            let all = &mut self.history.crowded_out.0;
            all.retain(|born, _| self.queries.values().any(|query| query.born == *born));
            for (born, group, part) in found {
                all.entry(born).or_default().entry(group).or_default().insert((part, depot));
            }
        }
        is_any
    }

    /// Those of a query that a depot feeds.
    fn groups_at(&self, query: &Query, depot: DepotId) -> BTreeSet<Labels> {
        let (entry, mut groups) = (&self.depots[depot as usize], BTreeSet::new());
        Matcher::new(self, [query]).scan(depot, |classes, matches| {
            let is_first_bucket = |it: &&Match| (it.group as usize).is_multiple_of(query.cells_per_group());
            let sensors = matches.iter().filter(is_first_bucket).map(|it| classes.firsts[usize::from(it.class)]);
            let labels = |no: usize| query.group_by.iter().map(move |&label| self.label(entry, no, label).to_owned());
            groups.extend(sensors.map(|no| labels(no.into()).collect()));
        });
        groups
    }
}
