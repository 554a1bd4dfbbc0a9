//! Lookups that follow from the catalog, the tokens and the revocations alone.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use rayon::prelude::*;
use tiertrack_protocol::Covered;
use tiertrack_query::effort::in_shares;
use tiertrack_query::{
    Allowance, Catalog, Cell, DepotId, HubId, Key, MeasureNo, Outline, Query, QueryId, Rule, Span, Time, Version,
};

use crate::state::configs::{Compilers, DepotAccess};
use tiertrack_protocol::{Digest, Renumbering, Shared, Tuning};

/// Raw volume, per sensor and second.
pub(crate) const RAW_BYTES: u64 = 16;
/// A small fleet is allowed what it would be with this many sensors a hub.
const LEAST_SENSORS_A_HUB: u64 = 1500;

/// A few regions. Up to this many, asking each depot costs less than keeping count. Most of a small fleet counts as many
/// too, so that small networks and the simulation take both ways.
const MANY_DEPOTS: usize = 200;

#[derive(Clone, Debug, Default)]
pub(crate) struct Index {
    /// By depot id.
    pub outlines: Vec<Arc<Outline>>,
    pub access: Shared<DepotAccess>,
    pub compilers: Arc<Compilers>,
    pub depots: Shared<HashMap<String, DepotId>>,
    pub hubs: HashMap<String, HubId>,
    /// How many are working.
    pub sensors: u64,
    pub working_hubs: u64,
    /// For each query, by cell. A percentile has several cells in a row for each of its groups.
    pub groups: BTreeMap<QueryId, Shared<Vec<Group>>>,
    /// For each ranking, all of its groups as one.
    pub rankings: BTreeMap<QueryId, Group>,
    /// For each query, with its number of groups. Every value in every report looks here.
    terms: foldhash::HashMap<QueryId, (Terms, u32)>,
    /// The distinct sets of depots that contribute to some cell. Thousands of rows share a few hundred. One that no
    /// cell has any more is emptied, and its place is used again.
    pub sets: Vec<Arc<[DepotId]>>,
}

/// What it takes to merge a query's parts, and to judge the result.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Terms {
    pub rule: Rule,
    pub allowance: Allowance,
    pub born: Version,
    pub has_for: bool,
    /// It is a maximum or minimum whose parts are counted in [`super::extremes`]: one over windows, or over many depots.
    pub has_extremes: bool,
    /// See [`Query::poses_as_maximum`].
    pub poses_as_maximum: bool,
    /// Its cells are held all together, or not at all.
    pub is_ranked: bool,
    /// Each of its cells is held together with the others of its row. See [`tiertrack_query::RowShape`].
    pub is_compound: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Group {
    /// Shared by all queries that have this group. Empty in a ranking, which shows few of its groups and may have a million.
    pub labels: Arc<BTreeMap<String, String>>,
    /// An index into [`Index::sets`].
    pub set: usize,
    /// For a maximum or minimum over `latest`, the measure that feeds it at each depot of the set.
    pub measures: Vec<MeasureNo>,
    pub versions: SensorVersions,
    /// In order, the depots of the set that have not had a sensor in it ever since the founding, with their own versions.
    pub changed: Box<[(DepotId, SensorVersions)]>,
}

/// The catalog versions that added a group's first sensor, and retired its last. That is `Version::MAX` while any works.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct SensorVersions {
    pub added: Version,
    pub retired: Version,
    /// The last log time at which one that was taken back after a restore was working, or -1. No version dates that.
    pub ended: Time,
    /// Some depot's sensors in it all left, and one came later.
    pub has_gap: bool,
}

impl Default for SensorVersions {
    fn default() -> SensorVersions {
        SensorVersions { added: Version::MAX, retired: 0, ended: -1, has_gap: false }
    }
}

impl SensorVersions {
    pub const ALWAYS: SensorVersions = SensorVersions { added: 0, retired: Version::MAX, ended: -1, has_gap: false };

    pub(super) fn and(self, other: SensorVersions) -> SensorVersions {
        let (added, retired) = (self.added.min(other.added), self.retired.max(other.retired));
        SensorVersions { added, retired, ended: self.ended.max(other.ended), has_gap: self.has_gap || other.has_gap }
    }
}

impl Index {
    pub fn new(catalog: &Catalog) -> Index {
        let depots = catalog.depot_ids();
        let compile = |share: &[DepotId]| {
            let mut compiler = catalog.compiler();
            Vec::from_iter(share.iter().map(|&depot| Arc::new(Outline::of(&compiler.layout(depot)))))
        };
        let outlines = match depots.len() > MANY_DEPOTS {
            true => rayon::join(|| catalog.index_names(), || in_shares(&depots, compile)).1,
            false => in_shares(&depots, compile),
        };
        let mut index = Index { outlines: outlines.concat(), ..Index::default() };
        index.follow_fleet(catalog);
        index.follow_queries(catalog, 0, &depots);
        index
    }

    pub fn follow_fleet(&mut self, catalog: &Catalog) {
        let known = self.depots.len();
        if known < catalog.depots.len() {
            self.depots.extend(catalog.depots.iter().map(|depot| depot.name.clone()).zip(0..).skip(known));
        }
        self.hubs = catalog.hubs.iter().map(|hub| hub.name.clone()).zip(0..).collect();
        let working = catalog.depots.iter().zip(&self.outlines).filter(|(depot, _)| depot.retired_at.is_none());
        self.sensors = working.map(|(_, outline)| outline.head.working_sensors as u64).sum();
        catalog.index_names();
        self.working_hubs = catalog.hubs.iter().filter(|hub| !hub.retired).count() as u64;
    }

    /// Forgets deleted queries, and takes in what these depots' outlines now give to `first` and later ones.
    pub fn follow_queries(&mut self, catalog: &Catalog, first: QueryId, depots: &[DepotId]) {
        self.compilers = Arc::new(Compilers::new(catalog));
        self.groups.retain(|id, _| catalog.queries.contains_key(id));
        self.rankings.retain(|id, _| self.groups.contains_key(id));
        self.terms.retain(|id, _| catalog.queries.contains_key(id));
        self.follow_groups(catalog, first, depots);
        for (&id, query) in catalog.queries.range(first..) {
            let groups = &self.groups[&id];
            let &Query { rule, allowance, born, .. } = query;
            let is_wide = groups.iter().any(|it| self.sets[it.set].len() > MANY_DEPOTS.min(self.outlines.len() / 2));
            // A query keeps its way of finding extremes, since changing it would mean counting all its parts again.
            let poses_as_maximum = query.poses_as_maximum();
            let has_extremes = rule.fold.is_extreme() && !poses_as_maximum && (rule.every.is_some() || is_wide);
            let has_extremes = self.terms.get(&id).map_or(has_extremes, |(old, _)| old.has_extremes);
            self.terms.insert(
                id,
                (
                    Terms {
                        rule,
                        allowance,
                        born,
                        has_for: query.held_for.is_some(),
                        has_extremes,
                        poses_as_maximum,
                        is_ranked: query.ranking.is_some(),
                        is_compound: query.is_compound(),
                    },
                    groups.len() as u32,
                ),
            );
        }
    }

    /// Follows measures that have moved, but not split.
    pub fn renumber<'a>(&mut self, of: impl Fn(DepotId) -> Option<&'a Renumbering> + Sync) {
        let with_measures =
            self.groups.par_iter_mut().filter(|(_, groups)| groups.iter().any(|it| !it.measures.is_empty()));
        with_measures.flat_map_iter(|(_, groups)| groups.iter_mut()).for_each(|group| {
            for (&depot, measure) in self.sets[group.set].iter().zip(&mut group.measures) {
                *measure = of(depot).and_then(|renumbering| renumbering.follow(*measure)).unwrap_or(*measure);
            }
        });
    }

    /// Bytes a second for all hubs together.
    pub fn limit(&self, tuning: Tuning) -> u64 {
        self.sensors.max(LEAST_SENSORS_A_HUB * self.working_hubs.max(1)) * RAW_BYTES * tuning.limit_ppm / 1_000_000
    }

    pub fn outline(&self, depot: DepotId) -> &Arc<Outline> {
        &self.outlines[depot as usize]
    }

    /// Of a depot's config.
    pub fn digest(&self, depot: DepotId) -> Digest {
        self.outline(depot).digest().wrapping_add(self.access.digest(depot))
    }

    pub fn has_query(&self, query: QueryId) -> bool {
        self.terms.contains_key(&query)
    }

    /// Whether a depot that is `covered` so far has its part in a cell.
    pub fn is_in(&self, cell: Cell, covered: Covered) -> bool {
        let Terms { born, rule, has_for, .. } = self.terms[&cell.query].0;
        covered.has_query(born, rule, has_for)
    }

    /// `None` if the depot has no such measure.
    pub fn rule_of(&self, depot: DepotId, measure: MeasureNo) -> Option<Rule> {
        Some(self.terms(self.outline(depot).feeds(measure).next()?)?.rule)
    }

    /// Turns a depot's values by measure into its parts of the cells that it is `covered` in.
    pub fn by_cell(
        &self,
        depot: DepotId,
        covered: Covered,
        spans: impl IntoIterator<Item = (Key<MeasureNo>, Span)>,
    ) -> impl Iterator<Item = (Key<Cell>, Span)> {
        spans.into_iter().flat_map(move |(key, span)| {
            let cells = self.outline(depot).feeds(key.id).filter(move |&cell| self.is_in(cell, covered));
            cells.map(move |id| (Key { id, window: key.window }, span))
        })
    }

    /// `None` if there is no such cell.
    pub fn terms(&self, cell: Cell) -> Option<Terms> {
        self.terms.get(&cell.query).filter(|(_, groups)| cell.group < *groups).map(|&(terms, _)| terms)
    }

    pub fn group(&self, cell: Cell) -> Option<&Group> {
        self.groups.get(&cell.query)?.get(cell.group as usize)
    }

    /// The depots that can contribute to `cell`, in order.
    pub fn contributors(&self, cell: Cell) -> &[DepotId] {
        self.group(cell).map_or(&[], |group| &self.sets[group.set])
    }

    pub fn cells(&self) -> impl Iterator<Item = Cell> + '_ {
        self.cells_from(0)
    }

    /// The cells of this query and all later ones.
    pub fn cells_from(&self, first: QueryId) -> impl Iterator<Item = Cell> + '_ {
        let queries = self.groups.range(first..);
        queries.flat_map(|(&query, groups)| (0..groups.len() as u32).map(move |group| Cell { query, group }))
    }
}

pub(crate) fn labels(query: &Query, group: usize) -> Arc<BTreeMap<String, String>> {
    Arc::new(query.group(group).map(|(column, label)| (column.clone(), label.clone())).collect())
}
