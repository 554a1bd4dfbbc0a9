//! One query of each kind that the two measured workloads lack. The demo and the lab's chaos add them to their fleets.

use tiertrack_query::{Fleet, Queries};

use super::PRODUCT_LINES;

/// How far above its set point a unit's own limit is, in °C.
const MARGIN: f64 = 3.0;

/// Gives each thermometer its own limit, as the label `max_c`.
pub(super) fn add_limits(fleet: &mut Fleet) {
    fleet.sensor_labels.push("max_c".into());
    for sensor in &mut fleet.sensors {
        let line = PRODUCT_LINES.iter().find(|(line, _)| sensor.labels[..2] == ["temperature", line]);
        sensor.labels.push(line.map_or(String::new(), |(_, set_point)| (set_point + MARGIN).to_string()));
    }
}

pub(super) fn queries() -> Queries {
    toml::from_str(include_str!("richer.toml")).expect("the file holds queries")
}
