//! Lookups that follow from the catalog, the tokens and the revocations alone.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use rayon::prelude::*;
use tiertrack_query::{Allowance, Catalog, Cell, DepotId, HubId, Layout, MeasureNo, Query, QueryId, Rule, Version};

use crate::root::TokenEntry;
use crate::{DepotConfig, Role, Tuning};

/// Raw volume, per sensor and second.
pub(crate) const RAW_BYTES: u64 = 16;
/// A small fleet is allowed what it would be with this many sensors a hub.
const LEAST_SENSORS_A_HUB: u64 = 1500;

/// Enough work to be worth another thread.
pub(crate) const DEPOTS_AT_ONCE: usize = 200;
/// A few regions. Up to this many, asking each depot costs less than keeping count. Most of a small fleet counts as many
/// too, so that small networks and the simulation take both ways.
const MANY_DEPOTS: usize = 200;

#[derive(Clone, Debug, Default)]
pub(crate) struct Index {
    /// By depot id.
    pub configs: Vec<Arc<DepotConfig>>,
    /// Their layouts' versions, side by side, since every answer needs them all.
    pub versions: Vec<Version>,
    pub depots: HashMap<String, DepotId>,
    pub hubs: HashMap<String, HubId>,
    /// How many are working.
    pub sensors: u64,
    pub working_hubs: u64,
    /// For each query, by cell. A percentile has several cells in a row for each of its groups.
    pub groups: BTreeMap<QueryId, Vec<Group>>,
    /// For each ranking, all of its groups as one.
    pub rankings: BTreeMap<QueryId, Group>,
    /// For each query, with its number of groups. Every value in every report looks here.
    terms: foldhash::HashMap<QueryId, (Terms, u32)>,
    /// The distinct sets of depots that contribute to some cell. Thousands of rows share a few hundred.
    pub sets: Vec<Vec<DepotId>>,
}

/// What it takes to merge a query's parts, and to judge the result.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Terms {
    pub rule: Rule,
    pub allowance: Allowance,
    /// It is a maximum or minimum whose parts are counted in [`super::extremes`]: one over windows, or over many depots.
    pub has_extremes: bool,
    /// Its cells are held all together, or not at all.
    pub is_ranked: bool,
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
}

/// The catalog versions that added a group's first sensor, and retired its last. That is `Version::MAX` while any works.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SensorVersions {
    pub added: Version,
    pub retired: Version,
}

impl Default for SensorVersions {
    fn default() -> SensorVersions {
        SensorVersions { added: Version::MAX, retired: 0 }
    }
}

impl SensorVersions {
    fn and(self, other: SensorVersions) -> SensorVersions {
        SensorVersions { added: self.added.min(other.added), retired: self.retired.max(other.retired) }
    }
}

impl Index {
    pub fn new(catalog: &Catalog, tokens: &BTreeMap<String, TokenEntry>, revoked: &BTreeSet<u64>) -> Index {
        Index::of(catalog, catalog.layouts(), tokens, revoked)
    }

    /// `layouts` are the catalog's own.
    pub fn of(
        catalog: &Catalog,
        layouts: Vec<Arc<Layout>>,
        tokens: &BTreeMap<String, TokenEntry>,
        revoked: &BTreeSet<u64>,
    ) -> Index {
        let (mut feeders, mut sensors) = (feeders(&layouts), 0);
        for (layout, entry) in layouts.iter().zip(&catalog.depots) {
            if entry.retired_at.is_none() {
                sensors += layout.sensors.iter().filter(|s| s.retired.is_none()).count() as u64;
            }
        }

        let (mut sets, mut set_numbers) = (Vec::new(), foldhash::HashMap::default());
        let mut number = |depots: Vec<DepotId>| {
            *set_numbers.entry(depots).or_insert_with_key(|depots| {
                sets.push(depots.clone());
                sets.len() - 1
            })
        };
        let (mut groups, mut rankings) = (BTreeMap::new(), BTreeMap::new());
        let (mut known_labels, no_labels) = (foldhash::HashMap::default(), Arc::default());
        for (&id, query) in &catalog.queries {
            let (mut all_depots, mut all_versions) = (BTreeSet::<DepotId>::new(), SensorVersions::default());
            let of_query = (0..query.groups.len() * query.cells_per_group()).map(|cell| {
                let group = cell / query.cells_per_group();
                let (depots, measures, versions) =
                    feeders.remove(&Cell { query: id, group: cell as u32 }).unwrap_or_default();
                let labels = if query.ranking.is_some() {
                    all_depots.extend(&depots);
                    all_versions = all_versions.and(versions);
                    &no_labels
                } else {
                    let known = known_labels.entry((&query.columns, &query.groups[group]));
                    known.or_insert_with(|| labels(query, group))
                };
                Group { labels: Arc::clone(labels), set: number(depots), measures, versions }
            });
            groups.insert(id, of_query.collect());
            if query.ranking.is_some() {
                let (labels, set) = (no_labels.clone(), number(Vec::from_iter(all_depots)));
                rankings.insert(id, Group { labels, set, measures: Vec::new(), versions: all_versions });
            }
        }

        let terms = |id: QueryId, &Query { rule, allowance, ranking, .. }: &Query| {
            let groups: &Vec<Group> = &groups[&id];
            let is_wide = groups.iter().any(|group| sets[group.set].len() > MANY_DEPOTS.min(layouts.len() / 2));
            let has_extremes = rule.fold.is_extreme() && (rule.every.is_some() || is_wide);
            (Terms { rule, allowance, has_extremes, is_ranked: ranking.is_some() }, groups.len() as u32)
        };
        let mut index = Index {
            terms: catalog.queries.iter().map(|(&id, query)| (id, terms(id, query))).collect(),
            configs: Vec::new(),
            versions: layouts.iter().map(|layout| layout.version).collect(),
            depots: catalog.depots.iter().map(|depot| depot.name.clone()).zip(0..).collect(),
            hubs: catalog.hubs.iter().map(|hub| hub.name.clone()).zip(0..).collect(),
            sensors,
            working_hubs: catalog.hubs.iter().filter(|hub| !hub.retired).count() as u64,
            groups,
            rankings,
            sets,
        };
        index.issue_configs(catalog, layouts, tokens, revoked);
        index
    }

    pub fn issue_configs(
        &mut self,
        catalog: &Catalog,
        layouts: Vec<Arc<Layout>>,
        all: &BTreeMap<String, TokenEntry>,
        revoked: &BTreeSet<u64>,
    ) {
        let (mut common, mut own) = (Vec::new(), vec![Vec::new(); catalog.depots.len()]);
        for token in all.values().map(|entry| entry.token.clone()) {
            match &token.role {
                Role::Send(depot) => own[self.depots[depot] as usize].push(token),
                Role::View | Role::Admin => common.push(token),
            }
        }
        let revoked: Arc<[u64]> = revoked.iter().copied().collect();
        let config =
            |(layout, own)| Arc::new(DepotConfig::new(layout, [common.clone(), own].concat(), revoked.clone()));
        self.configs = layouts.into_par_iter().zip(own).with_min_len(DEPOTS_AT_ONCE).map(config).collect();
    }

    /// Bytes a second for all hubs together.
    pub fn limit(&self, tuning: Tuning) -> u64 {
        self.sensors.max(LEAST_SENSORS_A_HUB * self.working_hubs.max(1)) * RAW_BYTES * tuning.limit_ppm / 1_000_000
    }

    pub fn layouts(&self) -> Vec<Arc<Layout>> {
        self.configs.iter().map(|config| config.layout.clone()).collect()
    }

    pub fn layout(&self, depot: DepotId) -> &Arc<Layout> {
        &self.configs[depot as usize].layout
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

/// For each cell, the depots that feed it in order, and the rest of its [`Group`].
type Feeders = foldhash::HashMap<Cell, (Vec<DepotId>, Vec<MeasureNo>, SensorVersions)>;

fn feeders(layouts: &[Arc<Layout>]) -> Feeders {
    let add = |mut feeders: Feeders, (depot, layout): (usize, &Arc<Layout>)| {
        for (no, measure) in (0..).zip(&layout.measures) {
            let sensors = measure.sensors.iter().map(|&no| &layout.sensors[usize::from(no)]);
            let each =
                sensors.map(|it| SensorVersions { added: it.added, retired: it.retired.unwrap_or(Version::MAX) });
            let own = each.fold(SensorVersions::default(), SensorVersions::and);
            for feed in &measure.feeds {
                let (depots, measures, versions) = feeders.entry(feed.cell).or_default();
                *versions = versions.and(own);
                depots.push(depot as DepotId);
                measures.extend((measure.rule.fold.is_extreme() && measure.rule.every.is_none()).then_some(no));
            }
        }
        feeders
    };
    let join = |mut earlier: Feeders, later: Feeders| {
        for (cell, (depots, measures, versions)) in later {
            let both = earlier.entry(cell).or_default();
            both.0.extend(depots);
            both.1.extend(measures);
            both.2 = both.2.and(versions);
        }
        earlier
    };
    let shares = layouts.par_iter().enumerate().with_min_len(10 * DEPOTS_AT_ONCE);
    shares.fold(Feeders::default, add).reduce_with(join).unwrap_or_default()
}
