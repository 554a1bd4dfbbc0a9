//! What a token that is limited to some sensors may see of the depots and the answers.

use std::collections::BTreeMap;

use tiertrack_protocol::share::{Part, Share};
use tiertrack_protocol::{Selector, Shared};
use tiertrack_query::{Catalog, DepotId, Query, QueryId, SensorNo, Time, Version};

use crate::{ExcursionId, ExcursionRecord, State};

/// Making one takes a pass over the fleet, so it is done outside the state, and kept for as long as the catalog's version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scope {
    pub(super) only: Selector,
    version: Version,
    /// In order.
    pub(super) depots: Vec<DepotId>,
    /// Those of them that have had a sensor of another.
    shared: Vec<DepotId>,
    /// The numbers of its rows, in order, for each query that has any.
    pub(super) rows: BTreeMap<QueryId, Vec<usize>>,
}

impl Scope {
    pub fn new(only: &Selector, catalog: &Catalog) -> Scope {
        let rows = catalog.standing().filter_map(|(id, query)| Some((id, own_rows(only, query)?))).collect();
        let (depots, admits) = (Vec::from_iter(only.depots(catalog)), catalog.having(&only.0));
        let is_shared = |&id: &DepotId| {
            (0..=SensorNo::MAX).take(catalog.depots[id as usize].sensors.len()).any(|no| !admits(id, no))
        };
        let shared = depots.iter().copied().filter(is_shared).collect();
        Scope { only: only.clone(), version: catalog.version, depots, shared, rows }
    }

    pub fn is_of(&self, catalog: &Catalog) -> bool {
        self.version == catalog.version
    }

    pub fn depots(&self) -> &[DepotId] {
        &self.depots
    }

    /// How many rows it has in one window. It may not know of a query in which it has none.
    pub fn rows_in(&self, query: QueryId) -> usize {
        self.rows.get(&query).map_or(0, Vec::len)
    }

    pub fn has_row(&self, catalog: &Catalog, query: &str, group: &BTreeMap<String, String>) -> bool {
        catalog.query(query).is_some_and(|(id, _)| self.rows_in(id) > 0)
            && self.only.is_among(group.iter().map(|(name, text)| (&**name, &**text)))
    }

    /// Its working sensors, at those of its depots whose names pass a test.
    pub fn sensors<'a>(
        &'a self,
        catalog: &'a Catalog,
        looks_in: impl Fn(&str) -> bool,
    ) -> impl Iterator<Item = (DepotId, SensorNo, &'a str)> {
        let depots = self.depots.iter().map(|&id| (id, &catalog.depots[id as usize]));
        let sensors = depots.filter(move |it| looks_in(&it.1.name)).flat_map(|(id, depot)| {
            let working = (0..=SensorNo::MAX).zip(depot.sensors.iter()).filter(|it| it.1.retired.is_none());
            working.map(move |(no, sensor)| (id, no, &*sensor.name))
        });
        let admits = catalog.having(&self.only.0);
        sensors.filter(move |&(depot, no, _)| admits(depot, no))
    }

    /// Whether every sensor that one of its depots has had is its own.
    pub(super) fn has_all_of(&self, depot: DepotId) -> bool {
        self.shared.binary_search(&depot).is_err()
    }
}

/// For a question about the sensor of this name, or about no one sensor.
pub(crate) fn share_of(catalog: &Catalog, only: Selector, name: Option<&str>) -> Share {
    let places = name.filter(|_| !only.is_all()).map(|name| catalog.places_of([name])).unwrap_or_default();
    let added = |&(depot, no): &(DepotId, SensorNo)| catalog.depots[depot as usize].sensors[usize::from(no)].added;
    let others = places.iter().filter(|it| !only.admits_sensor(catalog, it.0, it.1)).map(|place| {
        // A retired number still takes late readings, until its depot has another for that name.
        let next = places.iter().filter(|it| it.0 == place.0 && it.1 > place.1).map(added).min();
        (catalog.depots[place.0 as usize].name.clone(), added(place)..next.unwrap_or(Version::MAX))
    });
    Share { others: others.collect(), only }
}

/// A ranking is left out, since a row's being in it tells of the others.
fn own_rows(only: &Selector, query: &Query) -> Option<Vec<usize>> {
    let column = |name: &str| {
        query.columns.iter().position(|it| it.eq_ignore_ascii_case(name)).filter(|_| query.ranking.is_none())
    };
    let wanted = only.0.iter().map(|(name, texts)| Some((column(name)?, texts))).collect::<Option<Vec<_>>>()?;
    let is_own = |&row: &usize| wanted.iter().all(|&(column, texts)| texts.contains(&query.groups[row][column]));
    Some(Vec::from_iter((0..query.groups.len()).filter(is_own))).filter(|rows| !rows.is_empty())
}

/// The excursions at one moment, with what it takes to tell whose they are.
pub struct Excursions {
    /// The depots whose excursions may have yet to be listed again.
    pub awaited: Vec<DepotId>,
    pub catalog: Shared<Catalog>,
    pub record: Shared<ExcursionRecord>,
    fleets: BTreeMap<Version, Time>,
}

impl Excursions {
    /// Gives the part that a token has of an excursion, if it has any.
    pub fn parts<'a>(&'a self, only: &'a Selector) -> impl FnMut(ExcursionId) -> Option<Part> + 'a {
        let (catalog, mut relabels) = (&*self.catalog, BTreeMap::new());
        let admits = catalog.having(&only.0);
        move |id| {
            if only.is_all() {
                return Some(Part::whole(id.sensor));
            }
            let _sensors = &catalog.depots[id.depot as usize].sensors;
            let relabels = relabels.entry(id.depot).or_insert_with(|| catalog.relabels_at(id.depot));
            let time_of = |version| self.fleets.range(..=version).next_back().map_or(0, |it| *it.1);
            self.record.part_of(id, (catalog, relabels), time_of, |no| admits(id.depot, no))
        }
    }
}

impl State {
    /// The depots whose excursions may be missing or in part, each with the times that those reach into.
    pub fn depots_lacking_runs(&self) -> Vec<(DepotId, (Time, Time))> {
        let depots = 0..self.catalog.depots.len() as DepotId;
        depots.filter_map(|id| Some((id, self.cursor(id).lacks_runs()?))).collect()
    }

    pub fn excursions_with_owners(&self) -> Excursions {
        let fleets = self.timeline.fleets.clone();
        Excursions {
            awaited: self.depots_to_catch_up().map(|name| self.index.depots[name]).collect(),
            catalog: self.catalog.clone(),
            record: self.excursions.clone(),
            fleets,
        }
    }
}
