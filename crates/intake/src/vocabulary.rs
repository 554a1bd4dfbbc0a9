//! What it takes to parse a message for this depot. It is made anew from each config, and shared with the front thread.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};

use tiertrack_mapping::Mappings;
use tiertrack_query::{Layout, Profile, SensorNo, Time, Version};

#[derive(Default)]
pub struct Vocabulary {
    pub working: BTreeSet<String>,
    /// Those of the working ones.
    pub profiles: BTreeMap<String, Profile>,
    /// Those that have been here, and are not now, each with its last number in the log.
    pub retired: BTreeMap<String, usize>,
    /// When each that has been moved away from here last was.
    pub moved_at: BTreeMap<String, Time>,
    /// The time of each move that has brought one here, in order.
    pub came: BTreeMap<String, Vec<Time>>,
    /// The versions of the fleet that have put one here other than by a move or a relabel, in order.
    pub added: BTreeMap<String, Vec<Version>>,
    /// Each version of the fleet that has given one a number here, with the time of the move if that brought it.
    pub numbered: BTreeMap<String, Vec<(Version, Option<Time>)>>,
    pub fleet: Version,
    /// The last version of the fleet that moved one away.
    pub last_move: Version,
    pub mappings: Mappings,
}

impl Vocabulary {
    /// `layout` is in the log's numbers.
    pub fn new(layout: &Layout) -> Vocabulary {
        let working = layout.sensors.iter().filter(|sensor| sensor.retired.is_none());
        let profiles = working.clone().map(|sensor| (sensor.name.clone(), sensor.profile())).collect();
        let working = BTreeSet::from_iter(working.map(|sensor| sensor.name.clone()));
        let retired = layout.sensors.iter().enumerate().filter(|(_, sensor)| !working.contains(&sensor.name));
        let name_of = |no| Some(layout.sensors.get(usize::from(no))?.name.clone());
        let moved_at = layout.stays.iter().filter_map(|(&no, stay)| Some((name_of(no)?, stay.left.as_ref()?.moved_at)));
        let mut came = BTreeMap::<_, Vec<_>>::new();
        for (name, time) in layout.stays.iter().filter_map(|(&no, stay)| name_of(no).zip(stay.came)) {
            came.entry(name).or_default().push(time);
        }
        let (mut added, mut retired_in) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        let mut numbered = BTreeMap::<_, Vec<_>>::new();
        for (no, sensor) in (0..=SensorNo::MAX).zip(layout.sensors.iter()) {
            let came = layout.stays.get(&no).and_then(|stay| stay.came);
            numbered.entry(sensor.name.clone()).or_default().push((sensor.added, came));
            let was_here = retired_in.insert(&sensor.name, sensor.retired).flatten() == Some(sensor.added);
            if sensor.added > 0 && !was_here && came.is_none() {
                added.entry(sensor.name.clone()).or_default().push(sensor.added);
            }
        }
        let (mappings, problems) = Mappings::load(layout.mappings.iter().map(|text| &**text));
        problems.iter().for_each(|problem| tracing::error!("a mapping cannot be used: {problem:.300}"));
        Vocabulary {
            retired: retired.map(|(no, sensor)| (sensor.name.clone(), no)).collect(),
            working,
            profiles,
            moved_at: moved_at.collect(),
            came,
            added,
            numbered,
            fleet: layout.fleet,
            last_move: layout.departures().map(|it| it.version).max().unwrap_or(0),
            mappings,
        }
    }

    pub fn is_sensor(&self, name: &str) -> bool {
        self.working.contains(name)
    }

    /// When it was last moved here, if it ever was.
    pub fn last_came(&self, name: &str) -> Option<Time> {
        self.came.get(name)?.last().copied()
    }

    /// The same, as of an earlier version of the fleet.
    pub fn came_by(&self, name: &str, fleet: Version) -> Option<Time> {
        self.numbered.get(name)?.iter().filter(|it| it.0 <= fleet).filter_map(|it| it.1).next_back()
    }

    /// Whether the last change of the fleet is the only one that has given it a number here.
    pub fn has_just_come(&self, name: &str) -> bool {
        self.numbered.get(name).is_some_and(|all| all[0].0 == self.fleet)
    }

    pub fn has_sensor_starting(&self, start: &str) -> bool {
        self.working.range::<str, _>((Included(start), Unbounded)).next().is_some_and(|name| name.starts_with(start))
    }

    pub fn is_or_was_sensor(&self, name: &str) -> bool {
        self.is_sensor(name) || self.retired.contains_key(name)
    }
}
