//! What it takes to parse a message for this depot. It is made anew from each config, and shared with the front thread.

use std::collections::HashSet;

use tiertrack_query::Layout;

#[derive(Default)]
pub struct Vocabulary {
    sensors: HashSet<String>,
}

impl Vocabulary {
    pub fn new(layout: &Layout) -> Vocabulary {
        let working = layout.sensors.iter().filter(|sensor| sensor.retired.is_none());
        Vocabulary { sensors: working.map(|sensor| sensor.name.clone()).collect() }
    }

    pub fn is_sensor(&self, name: &str) -> bool {
        self.sensors.contains(name)
    }
}
