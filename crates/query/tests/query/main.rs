//! The crate as its users see it.

mod against_sqlite;
mod catalog;
mod corrections;
mod cost;
mod earlier_moves;
mod excursions;
mod folder;
mod late;
mod look_back;
mod owners;
mod patches;
mod purity;
mod random;
mod refusals;
mod revision;
mod revivals;
mod rewording;
mod senders;
mod shortfall;
mod slips;
mod spreadsheets;

use tiertrack_query::{Fleet, FleetDepot, FleetHub, FleetSensor, QueryText, Within};

/// A fleet from rows of `depot hub region` and `sensor depot kind line`.
fn fleet<S: AsRef<str>>(depots: &[S], sensors: &[S]) -> Fleet {
    let split = |row: &S| {
        let mut fields = row.as_ref().split(' ').map(String::from);
        (fields.next().unwrap(), fields.next().unwrap(), fields.collect())
    };
    let depots: Vec<_> = depots.iter().map(split).map(|(name, hub, labels)| FleetDepot { name, hub, labels }).collect();
    let hubs: std::collections::BTreeSet<_> = depots.iter().map(|depot| depot.hub.clone()).collect();
    Fleet {
        mappings: String::new(),
        always_labels: Vec::new(),
        hubs: hubs.into_iter().map(|name| FleetHub { name, address: None }).collect(),
        depot_labels: vec!["region".into()],
        depots,
        sensor_labels: vec!["kind".into(), "line".into()],
        sensors: sensors.iter().map(split).map(|(name, depot, labels)| FleetSensor { name, depot, labels }).collect(),
    }
}

const DEPOTS: [&str; 2] = ["d1 h1 north", "d2 h2 south"];
const SENSORS: [&str; 3] = ["s1 d1 temperature dairy", "s2 d1 door dairy", "s3 d2 temperature meat"];

/// An exact query, with windows of ten seconds if it needs any.
fn exact(sql: &str) -> QueryText {
    let every = sql.to_lowercase().contains("readings").then(|| "10s".into());
    QueryText { sql: sql.into(), within: Within::Absolute(0.0), every, ..QueryText::default() }
}
