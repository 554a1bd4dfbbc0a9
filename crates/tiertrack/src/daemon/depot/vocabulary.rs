//! What it takes to parse a message for this depot. It is made anew from each config, and shared with the front thread.

use std::collections::HashSet;

use tiertrack_mapping::Mappings;
use tiertrack_query::Layout;

#[derive(Default)]
pub struct Vocabulary {
    sensors: HashSet<String>,
    pub mappings: Mappings,
}

impl Vocabulary {
    pub fn new(layout: &Layout) -> Vocabulary {
        let working = layout.sensors.iter().filter(|sensor| sensor.retired.is_none());
        let (mappings, problems) = Mappings::load(layout.mappings.iter().map(|text| &**text));
        problems.iter().for_each(|problem| tracing::error!("a mapping cannot be used: {problem:.300}"));
        Vocabulary { sensors: working.map(|sensor| sensor.name.clone()).collect(), mappings }
    }

    pub fn is_sensor(&self, name: &str) -> bool {
        self.sensors.contains(name)
    }
}
