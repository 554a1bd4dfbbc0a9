//! `flood --variant overload`: queries that need several times the traffic limit, and then their end.

use tiertrack_check::Ms;
use tiertrack_check::fleet::Fleet;
use tiertrack_check::questions::{Definition, Within};

/// The queries are deleted this long before the faults end, so that the network has to catch up within the run.
pub const RELIEF: Ms = 60_000;

/// Exact figures of every unit, every 10 s. A query may have only so many groups, so each is of one hub's depots.
pub fn queries(fleet: &Fleet) -> Vec<Definition> {
    let of_hub = |hub: usize| {
        let depots = fleet.depots.iter().filter(|depot| depot.home == hub).map(|depot| format!("'{}'", depot.name));
        let filter = format!("kind = 'temperature' AND depot IN ({})", Vec::from_iter(depots).join(", "));
        ["avg", "min", "max", "sum"].map(|aggregate| Definition {
            name: format!("dear_{aggregate}_{hub}"),
            sql: format!("SELECT sensor, {aggregate}(value) FROM readings WHERE {filter} GROUP BY sensor"),
            within: Within::Absolute(0.0),
            every: Some("10s".to_owned()),
            ..Definition::default()
        })
    };
    (0..fleet.hubs.len()).flat_map(of_hub).collect()
}
