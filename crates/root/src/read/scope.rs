//! What a token that is limited to some sensors may see of the depots and the answers.

use std::collections::BTreeMap;

use tiertrack_protocol::Selector;
use tiertrack_query::{Catalog, DepotId, Query, QueryId, SensorNo, Time, Version};

use crate::State;

/// Making one takes a pass over the fleet, so it is done outside the state, and kept for as long as the catalog's version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scope {
    pub(super) only: Selector,
    version: Version,
    /// In order.
    pub(super) depots: Vec<DepotId>,
    /// The numbers of its rows, in order, for each query that has any.
    pub(super) rows: BTreeMap<QueryId, Vec<usize>>,
}

impl Scope {
    pub fn new(only: &Selector, catalog: &Catalog) -> Scope {
        let rows = catalog.standing().filter_map(|(id, query)| Some((id, own_rows(only, query)?))).collect();
        Scope { only: only.clone(), version: catalog.version, depots: only.depots(catalog).collect(), rows }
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

    /// If a working sensor is its own, the version from which its readings are. A sensor keeps its name when it is relabelled, and what
    /// it read for another owner is not shown.
    pub fn owns_since(&self, catalog: &Catalog, name: &str) -> Option<Option<Version>> {
        self.sensors(catalog, |_| true).find(|it| it.2 == name)?;
        let admits = &catalog.having(&self.only.0);
        let others = (0..=DepotId::MAX).zip(catalog.depots.iter()).flat_map(|(id, depot)| {
            (0..=SensorNo::MAX).zip(depot.sensors.iter()).filter(move |&(no, it)| *it.name == *name && !admits(id, no))
        });
        Some(others.map(|(_, it)| it.retired.unwrap_or(catalog.version)).max())
    }
}

/// A ranking is left out, since a row's being in it tells of the others.
fn own_rows(only: &Selector, query: &Query) -> Option<Vec<usize>> {
    let column = |name| query.columns.iter().position(|it| it == name).filter(|_| query.ranking.is_none());
    let wanted = only.0.iter().map(|(name, text)| Some((column(name)?, text))).collect::<Option<Vec<_>>>()?;
    let is_own = |&row: &usize| wanted.iter().all(|&(column, text)| query.groups[row][column] == *text);
    Some(Vec::from_iter((0..query.groups.len()).filter(is_own))).filter(|rows| !rows.is_empty())
}

impl State {
    /// When the fleet of a version of the catalog came into force.
    pub fn time_of_fleet(&self, version: Version) -> Time {
        self.timeline.time_of(version)
    }
}
