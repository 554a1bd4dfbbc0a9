//! The fleet and the queries as the root keeps them: numbered, versioned, and never forgetting a number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_mapping::Definition;

use crate::aggregate::Aggregate;
use crate::condition::Label;
use crate::query::Flaw;
use crate::retirements::Retirements;
use crate::sql::Schema;
use crate::{
    Cell, Compiler, Edition, Fleet, Fold, Layout, Lineage, Problems, Queries, Query, QueryId, QueryText, RuleSet,
    Sensor, SensorNo, Shared, Stays, Time, Version,
};

/// An index into [`Catalog::depots`]. Never reused.
pub type DepotId = u32;
/// An index into [`Catalog::hubs`]. Never reused.
pub type HubId = u32;

/// The most groups that a query may have, counting those that only retired sensors were in.
pub const MAX_GROUPS: usize = 5_000;
/// The same for one that groups by `sensor`, or by `depot` and more. Each of its groups is at one depot, so only one hub reports it.
pub const MAX_LOCAL_GROUPS: usize = 200_000;
/// The most buckets that a percentile may have at one depot, over all its groups there. Each is a measure. With twice as
/// many at every depot, depots went stale while the query was handed out.
pub const MAX_BUCKETS: usize = 10_000;
/// Over thirty times Coldway's. Every query costs every depot memory and traffic.
pub const MAX_QUERIES: usize = 10_000;

/// Columns, each with a text.
type Texts = Vec<(String, String)>;

/// Round-trips through any serde format, postcard included. Every change is deterministic, and all or nothing. A copy
/// shares the large parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    pub version: Version,
    /// The version that last changed the fleet.
    pub fleet_version: Version,
    pub hubs: Vec<HubEntry>,
    pub depots: Shared<Vec<Shared<DepotEntry>>>,
    pub queries: BTreeMap<QueryId, Query>,
    next_query: QueryId,
    pub rules: Shared<RuleSet>,
    pub(crate) schema: Schema,
    /// The different rows of sensor labels, of which a fleet has far fewer than it has sensors.
    pub(crate) label_sets: Vec<Vec<String>>,
    pub(crate) mappings: Vec<Definition>,
    /// As in a [`Layout`].
    #[serde(default)]
    pub branches: Vec<crate::Branch>,
    /// Stored only [by the roots](crate::with_fleet_history).
    #[serde(skip)]
    pub history: Shared<crate::FleetHistory>,
    #[serde(skip)]
    pub(crate) names: std::sync::OnceLock<Arc<crate::name_index::NameIndex>>,
    #[serde(skip)]
    pub(crate) edition: crate::Edition,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HubEntry {
    pub name: String,
    pub address: Option<String>,
    pub retired: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DepotEntry {
    pub name: String,
    pub home: HubId,
    pub retired_at: Option<Time>,
    /// By sensor number, retired sensors included.
    #[serde(with = "crate::stored::sensors")]
    pub sensors: Shared<Vec<Sensor>>,
    pub(crate) labels: Vec<String>,
    /// The labels that it had before, oldest first, each with how many sensors it had ever had when they were changed.
    pub(crate) former_labels: Vec<(usize, Vec<String>)>,
    /// By sensor number, an index into [`Catalog::label_sets`].
    pub(crate) label_sets: Vec<u32>,
    pub(crate) retirements: Retirements,
    /// As in its [`Layout`].
    pub ended: BTreeMap<SensorNo, Time>,
    pub revived: BTreeMap<SensorNo, Time>,
    /// The version that first revived each of those, and its time then.
    pub first_revivals: BTreeMap<SensorNo, (Version, Time)>,
    pub(crate) lineage: Lineage,
    /// The texts of columns that have been dropped, oldest first, and the sensors that had just those.
    pub(crate) dropped_labels: Vec<(Texts, Vec<SensorNo>)>,
    /// The version that gave each of these sensors the texts that it was logged under. Only a migrated catalog has any.
    pub(crate) corrected: BTreeMap<SensorNo, Version>,
    #[serde(default)]
    pub stays: Stays,
    #[serde(default)]
    pub stale_after: crate::StaleAfter,
}

impl DepotEntry {
    /// The version before which a sensor that is in a query has no covered reading for it.
    pub fn joined(&self, number: SensorNo, query: &Query) -> Version {
        let sensor = &self.sensors[usize::from(number)];
        let brought_it_in = |&&(version, newest): &&(Version, Time)| {
            version > query.born
                && query.since.is_some_and(|since| since <= newest)
                && self.retirements.leave_out(sensor, query.born, query.since)
        };
        // A copy of it is in every row that it was in until then.
        let added = self.corrected.get(&number).copied().unwrap_or(sensor.added);
        self.first_revivals.get(&number).filter(brought_it_in).map_or(added, |it| it.0)
    }

    /// Whether [`DepotEntry::joined`] can be later than a sensor's `added`.
    pub fn has_late_joiners(&self) -> bool {
        !(self.first_revivals.is_empty() && self.corrected.is_empty())
    }

    pub(crate) fn mappings_among(&self, all: &[Definition]) -> Vec<Arc<str>> {
        let (mappings, senders) = Definition::part_senders(all, &self.name);
        let used = mappings.iter().filter(|it| it.depots.as_ref().is_none_or(|depots| depots.contains(&self.name)));
        used.chain(senders).map(|definition| definition.text.clone()).collect()
    }

    /// Its own labels, as they are for the readings of one of its sensors.
    pub(crate) fn labels_of(&self, sensor: usize) -> &[String] {
        self.era_of(sensor).map_or(&self.labels, |era| &self.former_labels[era].1)
    }

    /// A sensor's place in `former_labels`, if it has one.
    pub(crate) fn era_of(&self, sensor: usize) -> Option<usize> {
        let era = self.former_labels.partition_point(|(until, _)| *until <= sensor);
        (era < self.former_labels.len()).then_some(era)
    }

    /// Sets those for each of its sensors in turn.
    pub(crate) fn set_labels_of_all(&mut self, rows: &[&Vec<String>]) {
        let mut until = 0;
        let runs = rows.chunk_by(|a, b| a == b).map(|run| {
            until += run.len();
            (until, run[0].clone())
        });
        self.former_labels = runs.collect();
        self.former_labels.pop_if(|(_, labels)| *labels == self.labels);
    }
}

impl Catalog {
    pub fn found(fleet: &Fleet, queries: &Queries) -> Result<Catalog, Problems> {
        Problems::check(fleet.flaws().into_iter().map(|(_, flaw)| flaw))?;
        let (catalog, flaws) = Catalog::build(fleet, queries);
        Problems::check(flaws.iter().map(|(name, flaw)| flaw.describe(name)))?;
        Ok(catalog)
    }

    /// The catalog of a sound fleet, which is of no use if any query has a flaw.
    pub(crate) fn build<'a>(fleet: &Fleet, queries: &'a Queries) -> (Catalog, Vec<(&'a str, Flaw)>) {
        let mut catalog = Catalog::default();
        catalog.merge(fleet, None, 0).expect("an empty catalog contradicts no fleet");
        let (mut names, mut flaws) = (Vec::new(), Vec::new());
        for (name, text) in queries {
            match Query::compile(name, text, &catalog.schema).and_then(|parts| catalog.has_room().map(|()| parts)) {
                Ok(parts) => {
                    names.extend(parts.iter().map(|_| name.as_str()));
                    catalog.insert(parts);
                }
                Err(flaw) => flaws.push((name.as_str(), flaw)),
            }
        }
        flaws.extend(
            catalog.find_groups(&Catalog::default()).into_iter().map(|id| (names[id as usize], too_many_groups())),
        );
        flaws.dedup_by_key(|flaw| flaw.0);
        (catalog, flaws)
    }

    /// Adds or replaces a query. A replaced query gets a new id, unless nothing but its alarm differs.
    pub fn put_query(&mut self, name: &str, text: &QueryText, now: Time) -> Result<QueryId, Problems> {
        let mut parts = Query::compile(name, text, &self.schema).map_err(|flaw| flaw.problems(name))?;
        let query = &parts[0];
        match self.queries.iter_mut().find(|(_, old)| old.name == name) {
            Some((&id, old)) if old.asks_the_same(query) => {
                self.version += Version::from(old.alarm != query.alarm);
                old.alarm = query.alarm;
                return Ok(id);
            }
            Some(_) => {}
            None => self.has_room().map_err(|flaw| flaw.problems(name))?,
        }
        parts.iter_mut().for_each(|part| part.born = self.version + 1);
        for part in parts.iter_mut().filter(|it| it.aggregate == Aggregate::Distinct && self.edition < Edition::Present)
        {
            part.aggregate = Aggregate::Plain(Fold::Count);
        }
        // Which retired sensors it has depends on where it begins, and how far back a sliding one may begin depends on its groups.
        let most_sensors = self.depots.iter().map(|depot| depot.sensors.len()).max().unwrap_or(0);
        let from = text.start().expect("it has been compiled");
        let begin =
            |parts: &mut [Query]| crate::past::begin(parts, from, now, most_sensors).map_err(|it| it.problems(name));
        begin(&mut parts)?;
        let found = self.new_groups(&Vec::from_iter(&parts), &self.depot_ids(), &Catalog::default());
        for (part, groups) in parts.iter_mut().zip(found) {
            part.groups.extend(groups.ok_or_else(|| too_many_groups().problems(name))?);
        }
        begin(&mut parts)?;
        self.version += 1;
        self.queries.retain(|_, old| old.name != name);
        Ok(self.insert(parts))
    }

    /// Whether release 0.6.0 would make another query of this.
    pub fn query_needs_present_edition(&self, name: &str, text: &QueryText) -> bool {
        let parts = Query::compile(name, text, &self.schema).unwrap_or_default();
        parts.iter().any(|part| part.aggregate == Aggregate::Distinct)
    }

    pub fn delete_query(&mut self, name: &str) -> Option<QueryId> {
        let (id, _) = self.query(name)?;
        self.queries.retain(|_, old| old.name != name);
        self.version += 1;
        Some(id)
    }

    pub fn query(&self, name: &str) -> Option<(QueryId, &Query)> {
        self.queries.iter().map(|(&id, query)| (id, query)).find(|(_, query)| query.name == name)
    }

    /// The id that the next query will have.
    pub fn next_query(&self) -> QueryId {
        self.next_query
    }

    /// The queries of an earlier catalog that this one no longer has.
    pub fn deleted_since(&self, before: &Catalog) -> Vec<QueryId> {
        before.queries.keys().copied().filter(|id| !self.queries.contains_key(id)).collect()
    }

    /// Whether a depot has the sensors that it had in an earlier catalog, so that a [`crate::Reviser`] can follow it.
    pub fn has_same_sensors(&self, before: &Catalog, depot: DepotId) -> bool {
        let new = &self.depots[depot as usize];
        before.depots.get(depot as usize).is_some_and(|old| {
            // Queries take in the old sensors of a depot that is brought back.
            old.is_shared_with(new)
                || (old.sensors == new.sensors && old.retired_at == new.retired_at && old.revived == new.revived)
        })
    }

    /// Retired depots included.
    pub fn depot_ids(&self) -> Vec<DepotId> {
        (0..self.depots.len() as DepotId).collect()
    }

    /// Every depot's layout, by depot id, retired depots included.
    pub fn layouts(&self) -> Vec<Arc<Layout>> {
        let mut compiler = self.compiler();
        (0..self.depots.len() as DepotId).map(|depot| Arc::new(compiler.layout(depot))).collect()
    }

    /// The cells in which a depot has a sensor that was added by this version.
    pub fn cells_of_sensors_by(&self, depot: DepotId, version: Version) -> BTreeSet<Cell> {
        let Layout { sensors, measures, .. } = self.compiler().layout(depot);
        let is_old = |no: &SensorNo| sensors[usize::from(*no)].added <= version;
        let old = measures.iter().filter(|measure| measure.sensors.iter().any(is_old));
        old.flat_map(|measure| &measure.feeds).map(|feed| feed.cell).collect()
    }

    /// For making layouts one at a time.
    pub fn compiler(&self) -> Compiler<'_> {
        Compiler::new(self, 0)
    }

    /// The name and text of each of a sensor's labels, and then of its depot's.
    pub fn labels(&self, depot: DepotId, sensor: SensorNo) -> impl Iterator<Item = (&str, &str)> {
        let own = (0..self.schema.sensor_labels.len()).map(Label::OfSensor);
        let all = own.chain((0..self.schema.depot_labels.len()).map(Label::OfDepot));
        let all = all.filter(|&label| !self.schema.name(label).is_empty());
        all.map(move |label| (self.schema.name(label), self.label(&self.depots[depot as usize], sensor.into(), label)))
    }

    /// A test of whether a sensor has one of its texts under each of these names. `sensor` and `depot` count as labels.
    pub fn having<'a>(&'a self, labels: &'a BTreeMap<String, BTreeSet<String>>) -> impl Fn(DepotId, SensorNo) -> bool {
        let label_named = |name: &String| {
            let own = (0..self.schema.sensor_labels.len()).map(Label::OfSensor);
            let all = own.chain((0..self.schema.depot_labels.len()).map(Label::OfDepot));
            all.chain([Label::Sensor, Label::Depot])
                .find(|&it| !name.is_empty() && self.schema.name(it).eq_ignore_ascii_case(name))
        };
        let wanted: Option<Vec<_>> = labels.iter().map(|(name, texts)| Some((label_named(name)?, texts))).collect();
        move |depot, sensor| {
            let has = |&(label, texts): &(Label, &BTreeSet<String>)| {
                texts.contains(self.label(&self.depots[depot as usize], sensor.into(), label))
            };
            wanted.as_ref().is_some_and(|all| all.iter().all(has))
        }
    }

    /// One of the labels of a depot's sensor.
    pub(crate) fn label<'a>(&'a self, depot: &'a DepotEntry, sensor: usize, label: Label) -> &'a str {
        crate::work::count(1);
        match label {
            Label::Sensor => &depot.sensors[sensor].name,
            Label::Depot => &depot.name,
            Label::OfSensor(column) => &self.label_sets[depot.label_sets[sensor] as usize][column],
            Label::OfDepot(column) => &depot.labels_of(sensor)[column],
        }
    }

    pub fn mappings_of(&self, depot: &DepotEntry) -> Vec<Arc<str>> {
        depot.mappings_among(&self.mappings)
    }

    fn has_room(&self) -> Result<(), Flaw> {
        if self.queries.len() < MAX_QUERIES {
            return Ok(());
        }
        Err(Flaw { key: "name", message: format!("there are already {MAX_QUERIES} queries; delete some") })
    }

    /// Returns the id of the first part.
    fn insert(&mut self, parts: Vec<Query>) -> QueryId {
        let id = self.next_query;
        self.next_query += parts.len() as QueryId;
        self.queries.extend((id..).zip(parts));
        id
    }

    /// Appends to each query the groups that it lacks, and returns the queries that would have too many. It had all
    /// those of the depots in `before`.
    pub(crate) fn find_groups(&mut self, before: &Catalog) -> Vec<QueryId> {
        let changed =
            Vec::from_iter(self.depot_ids().into_iter().filter(|&depot| !self.has_same_sensors(before, depot)));
        let found = self.new_groups(&Vec::from_iter(self.queries.values()), &changed, before);
        let mut overfull = Vec::new();
        for ((&id, query), groups) in self.queries.iter_mut().zip(found) {
            match groups {
                Some(groups) if groups.is_empty() => {}
                Some(groups) => query.groups.extend(groups),
                None => overfull.push(id),
            }
        }
        overfull
    }
}

pub(crate) fn too_many_groups() -> Flaw {
    let message = format!(
        "it would have over {MAX_GROUPS} groups ({MAX_LOCAL_GROUPS} by `sensor`, or by `depot` and more), or as a percentile, \
         over {MAX_BUCKETS} buckets at one depot; narrow its WHERE, group by fewer columns, or rank sensors with LIMIT"
    );
    Flaw { key: "sql", message }
}
