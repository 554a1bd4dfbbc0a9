//! Layouts for the unit tests of this crate, the depot and the hub.

use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, Layout, QueryText, RuleText, Time, Within};

pub const NOW: Time = 1_800_000_000_000 / 86_400_000 * 86_400_000;

/// That of a depot with so many `sensors`, under `twins` queries that count each one's readings and so many `rules`.
pub fn layout(sensors: usize, every: &str, twins: usize, rules: usize) -> Layout {
    layout_under("SELECT sensor, count(*) FROM readings GROUP BY sensor", sensors, every, twins, rules)
}

pub fn layout_under(sql: &str, sensors: usize, every: &str, twins: usize, rules: usize) -> Layout {
    let sensor = |no| FleetSensor { name: format!("s{no}"), depot: "d".into(), labels: Vec::new() };
    let fleet = Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
        sensors: (0..sensors).map(sensor).collect(),
        ..Fleet::default()
    };
    let (sql, within) = (sql.into(), Within::Absolute(1.0));
    let query = QueryText { sql, within, every: Some(every.into()), ..QueryText::default() };
    let rule = RuleText { when: "value = 1".into(), held_for: "5s".into(), ..RuleText::default() };
    let catalog = Catalog::found(&fleet, &(0..twins).map(|no| (format!("q{no}"), query.clone())).collect());
    let rules = (0..rules).map(|no| (format!("x{no}"), rule.clone())).collect();
    catalog.unwrap().with_rules(&rules).unwrap().compiler().layout(0)
}
