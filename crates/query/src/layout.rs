//! What one depot computes: the queries compiled against its own sensors.
//!
//! A depot's current layout serves for every earlier version of the catalog too, because sensors keep their numbers
//! and labels for ever, and each part says from which version it applies. A sensor that is relabelled, moved or brought
//! back is therefore a new sensor with the old name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Allowance, Branch, Every, Fold, Lineage, Millis, Monitor, Predicate, Profile, Scale, Site, Span, Stays, Time,
    Version,
};

/// A sensor's index in its depot. Never reused.
pub type SensorNo = u16;
/// An index into [`Layout::measures`]. It means nothing under another layout.
pub type MeasureNo = u32;
/// An index into [`Layout::predicates`].
pub type PredicateNo = u32;
/// Never reused: a changed query gets a new id.
pub type QueryId = u32;

/// One group of one query, or for a percentile, one bucket of such a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cell {
    pub query: QueryId,
    /// An index into the query's groups, which are only ever appended to. See also [`crate::Query::cells_per_group`].
    pub group: u32,
}

/// A cell or a measure, in one window (named by its start) or over `latest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key<I> {
    pub id: I,
    pub window: Option<Time>,
}

/// A key that is absent is over no readings.
pub type Spans<I> = BTreeMap<Key<I>, Span>;

/// What a node must know of a value in order to merge and filter it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rule {
    pub fold: Fold,
    pub scale: Scale,
    /// Its windows, or `None` over `latest`.
    pub every: Option<Every>,
}

impl Rule {
    /// Whether siblings' slices add up. Otherwise each can have the same.
    pub fn is_shared(self) -> bool {
        self.scale == Scale::Flat && !self.fold.is_extreme()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The greatest version that any of its sensors, feeds, monitors or stays mentions.
    pub version: Version,
    /// The version of the last change to the fleet, whether or not it touched this depot.
    pub fleet: Version,
    /// For [`tiertrack_mapping::Mappings::load`].
    pub mappings: Vec<Arc<str>>,
    /// By sensor number, retired sensors included. Of those with one name, at most one is working.
    #[serde(with = "crate::stored::sensors")]
    pub sensors: crate::Shared<Vec<Sensor>>,
    /// In order of their first feeds, so a new query only appends.
    #[serde(with = "crate::stored::measures")]
    pub measures: Vec<Measure>,
    /// What is left of each `WHERE` once labels are known. All different, in order of first use.
    pub predicates: Vec<Predicate>,
    /// The excursion rules, in order of id.
    pub monitors: Vec<Monitor>,
    /// The last log time at which a sensor was working, where no version of the fleet says so. Only a migrated catalog has any.
    pub ended: BTreeMap<SensorNo, Time>,
    /// For each retired sensor that has been [revived](crate::Catalog::revive), the time up to which every query has its readings.
    pub revived: BTreeMap<SensorNo, Time>,
    pub lineage: Lineage,
    /// Which roots gave out its versions, oldest first. The digest leaves it out, since it matters only once a new version is mentioned.
    #[serde(default)]
    pub branches: Vec<Branch>,
    #[serde(default)]
    pub stays: Stays,
    #[serde(default)]
    pub stale_after: crate::StaleAfter,
    #[serde(default)]
    pub site: Site,
    #[serde(default)]
    pub history: crate::SiteHistory,
    /// Those of its measures' queries that slide, unless an earlier release stored it. The digest leaves it out, since it follows from their ids.
    #[serde(default)]
    pub sliding: Option<BTreeSet<QueryId>>,
}

impl Layout {
    /// Whether a cell is a pane of a sliding row, or is not known not to be.
    pub fn may_slide(&self, cell: Cell) -> bool {
        self.sliding.as_ref().is_none_or(|sliding| sliding.contains(&cell.query))
    }

    /// When a window of one of its measures ends.
    pub fn end_of(&self, key: Key<MeasureNo>) -> Option<Time> {
        Some(self.measures.get(key.id as usize)?.rule.every?.end_of(key.window?))
    }

    pub(crate) fn new(
        sensors: crate::Shared<Vec<Sensor>>,
        measures: Vec<Measure>,
        predicates: Vec<Predicate>,
        monitors: Vec<Monitor>,
    ) -> Layout {
        let born = measures.iter().flat_map(|measure| &measure.feeds).map(|feed| feed.born).max().unwrap_or(0);
        let layout = Layout { sensors, measures, predicates, monitors, ..Layout::default() };
        Layout { version: born.max(layout.head_version()), ..layout }
    }

    /// The greatest version that anything but its measures mentions.
    pub fn head_version(&self) -> Version {
        let of_stays = self.departures().map(|it| it.closed.unwrap_or(it.version));
        of_stays.chain(self.monitors.iter().map(|it| it.terms.version())).fold(self.sensors_version(), Version::max)
    }

    /// Whether every sensor is retired, as a retired depot's are. No row waits for such a depot, so one that it adds to may have settled.
    /// Its open windows therefore go up exactly.
    pub fn has_only_retired_sensors(&self) -> bool {
        self.sensors.iter().rev().all(|sensor| sensor.retired.is_some())
    }

    pub(crate) fn sensors_version(&self) -> Version {
        self.sensors.iter().map(|sensor| sensor.retired.unwrap_or(sensor.added)).max().unwrap_or(0)
    }

    /// The last version whose place in a log matters. A query covers the same readings wherever it was heard of.
    pub fn last_to_be_heard(&self) -> Version {
        self.monitors.iter().filter_map(|monitor| monitor.terms.ended).fold(self.fleet, Version::max)
    }

    /// Whether a sensor is out of `latest` at a log time, at which this version of the fleet is in force.
    pub fn is_over(&self, sensor: SensorNo, fleet: Version, time: Time) -> bool {
        self.sensors.get(usize::from(sensor)).is_some_and(|it| it.is_retired_by(fleet))
            || self.ended.get(&sensor).is_some_and(|&ended| ended < time)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sensor {
    pub name: String,
    pub added: Version,
    /// From this version it is no part of `latest` and takes no readings. What it logged stays in its windows.
    pub retired: Option<Version>,
    /// Shared, since a root holds every sensor and a fleet has few different ones.
    pub profile: Option<Arc<Profile>>,
}

impl Sensor {
    pub fn profile(&self) -> Profile {
        self.profile.as_deref().copied().unwrap_or_default()
    }

    pub fn is_working_in(&self, version: Version) -> bool {
        self.added <= version && !self.is_retired_by(version)
    }

    pub fn is_retired_by(&self, version: Version) -> bool {
        self.retired.is_some_and(|retired| retired <= version)
    }
}

/// One number that a depot computes. Cells that are the same function of the same sensors share a measure, so that it
/// is computed and sent once. Two cells that are in different measures never come to share one under a later layout.
///
/// A root holds half a million, and they are a third of a hub. So what many have in common is shared between them, and
/// the other lists, which are nearly all short, are kept in place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measure {
    /// Its fields can be read as the measure's own.
    pub recipe: Arc<Recipe>,
    /// The least allowance among the cells that it feeds.
    pub tightest: Allowance,
    /// In order, never empty. The feeds of a windowed measure all have the same `born`.
    pub feeds: SmallVec<[Feed; 1]>,
    /// The sensors that can contribute, in the root's order, retired ones included.
    pub sensors: Arc<[SensorNo]>,
    /// Which readings count: one predicate for each of `sensors`, or a single one that they all share.
    pub filter: SmallVec<[PredicateNo; 4]>,
}

/// All that a measure has from its queries alone, whichever depot it is at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recipe {
    pub rule: Rule,
    /// Windows that start before this are no part of it.
    pub since: Option<Time>,
    /// Over `latest`, how long a sensor's predicate must have held before it counts.
    pub held_for: Option<Millis>,
    /// If its query has a [past](crate::Filled), the first window that a depot covers before it has filled any of that in.
    pub live_from: Option<Time>,
}

impl Deref for Measure {
    type Target = Recipe;

    fn deref(&self) -> &Recipe {
        &self.recipe
    }
}

impl Measure {
    /// Each sensor with its predicate.
    pub(crate) fn members(&self) -> impl Iterator<Item = (SensorNo, PredicateNo)> {
        self.sensors.iter().copied().zip(self.filter.iter().copied().cycle())
    }
}

/// A cell that a measure is this depot's part of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    pub cell: Cell,
    /// The catalog version that added the query. A depot covered under an earlier version is no part of the cell.
    pub born: Version,
}
