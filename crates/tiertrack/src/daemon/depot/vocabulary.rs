//! What it takes to parse a message for this depot. It is made anew from each config, and shared with the front thread.

use std::collections::{HashMap, HashSet};

use tiertrack_mapping::Mappings;
use tiertrack_query::Layout;

#[derive(Default)]
pub struct Vocabulary {
    sensors: HashSet<String>,
    pub mappings: Mappings,
}

impl Vocabulary {
    /// `in_log` is the same layout in the log's numbers. A sensor that restored roots have forgotten still counts as one here, so that
    /// its readings are rejected, and do not pass for unused fields.
    pub fn new(layout: &Layout, in_log: &Layout) -> Vocabulary {
        let latest: HashMap<_, _> = in_log.sensors.iter().map(|sensor| (&sensor.name, sensor)).collect();
        let forgotten = latest.into_values().filter(|sensor| sensor.retired == Some(sensor.added));
        let working = layout.sensors.iter().filter(|sensor| sensor.retired.is_none()).chain(forgotten);
        let (mappings, problems) = Mappings::load(layout.mappings.iter().map(|text| &**text));
        problems.iter().for_each(|problem| tracing::error!("a mapping cannot be used: {problem:.300}"));
        Vocabulary { sensors: working.map(|sensor| sensor.name.clone()).collect(), mappings }
    }

    pub fn is_sensor(&self, name: &str) -> bool {
        self.sensors.contains(name)
    }
}
