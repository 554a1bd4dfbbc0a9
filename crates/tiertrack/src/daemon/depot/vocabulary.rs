//! What it takes to parse a message for this depot. It is made anew from each config, and shared with the front thread.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound::{Included, Unbounded};

use tiertrack_mapping::Mappings;
use tiertrack_query::{Applied, Layout, Time, Version};

#[derive(Default)]
pub struct Vocabulary {
    /// Of the roots that it is from.
    pub restore_id: u64,
    pub fleet: Version,
    pub applied: Option<Applied>,
    pub working: BTreeSet<String>,
    /// Those that have been here, and are not now, each with its last number in the log.
    pub retired: BTreeMap<String, usize>,
    /// Those that have been here, and that the fleet has at other depots.
    pub moved: BTreeSet<String>,
    /// Those that restored roots have forgotten still count as sensors here, so that their readings do not pass for unused fields.
    pub forgotten: BTreeSet<String>,
    pub mapping_texts: Vec<String>,
    pub mappings: Mappings,
    /// Only for MQTT: the sensors whose readings wait for the fleet to be applied again.
    pub waiting: BTreeSet<String>,
    /// Only for MQTT: the time up to which a retired sensor's readings may have been meant for this depot.
    pub left_at: BTreeMap<String, Time>,
}

impl Vocabulary {
    /// `in_log` is the same layout in the log's numbers.
    pub fn new(layout: &Layout, in_log: &Layout, restore_id: u64) -> Vocabulary {
        let latest: HashMap<_, _> = in_log.sensors.iter().map(|sensor| (&sensor.name, sensor)).collect();
        let forgotten = latest.into_values().filter(|sensor| sensor.retired == Some(sensor.added));
        let working = layout.sensors.iter().filter(|sensor| sensor.retired.is_none());
        let working = BTreeSet::from_iter(working.map(|sensor| sensor.name.clone()));
        let retired = in_log.sensors.iter().enumerate().filter(|(_, sensor)| !working.contains(&sensor.name));
        let name_of = |no| Some(layout.sensors.get(usize::from(no))?.name.clone());
        let (mappings, problems) = Mappings::load(layout.mappings.iter().map(|text| &**text));
        problems.iter().for_each(|problem| tracing::error!("a mapping cannot be used: {problem:.300}"));
        Vocabulary {
            restore_id,
            fleet: layout.fleet,
            applied: layout.applied,
            moved: layout.moved.iter().filter_map(|&no| name_of(no)).collect(),
            retired: retired.map(|(no, sensor)| (sensor.name.clone(), no)).collect(),
            working,
            forgotten: forgotten.map(|sensor| sensor.name.clone()).collect(),
            mapping_texts: layout.mappings.iter().map(|text| text.to_string()).collect(),
            mappings,
            ..Vocabulary::default()
        }
    }

    /// With these mappings in place of its own.
    pub fn for_mqtt(
        &self,
        waiting: &BTreeSet<String>,
        mappings: &[String],
        left_at: BTreeMap<String, Time>,
    ) -> Vocabulary {
        Vocabulary {
            working: self.working.clone(),
            retired: self.retired.clone(),
            moved: self.moved.clone(),
            forgotten: self.forgotten.clone(),
            mapping_texts: self.mapping_texts.clone(),
            mappings: Mappings::load(mappings.iter().map(String::as_str)).0,
            waiting: waiting.clone(),
            left_at,
            ..*self
        }
    }

    /// Whether these very roots were given the fleet, and did not just find it in a backup.
    pub fn is_given(&self) -> bool {
        self.applied.is_some_and(|it| it.restore_id == self.restore_id)
    }

    pub fn is_sensor(&self, name: &str) -> bool {
        self.working.contains(name) || self.forgotten.contains(name) || self.waiting.contains(name)
    }

    pub fn has_sensor_starting(&self, start: &str) -> bool {
        let first_of = |names: &BTreeSet<String>| {
            names.range::<str, _>((Included(start), Unbounded)).next().is_some_and(|name| name.starts_with(start))
        };
        [&self.working, &self.forgotten, &self.waiting].into_iter().any(first_of)
    }

    pub fn is_or_was_sensor(&self, name: &str) -> bool {
        self.is_sensor(name) || self.retired.contains_key(name)
    }

    /// For MQTT. A broker that is shared goes on sending a moved sensor's readings, and a device goes on sending a field that
    /// has been retired. Those are no errors, but one that had been waiting for this depot is lost, and must be rejected.
    pub fn is_meant(&self, name: &str, time: Option<Time>) -> bool {
        self.is_sensor(name) || self.left_at.get(name).is_some_and(|&left_at| time.unwrap_or(Time::MAX) <= left_at)
    }
}
