//! The hard workload's labels and queries. They are frozen, because published figures rest on them.
//!
//! The standard queries are cheap: most group by region, which is one hub, and many are the same measure at a depot.
//! These group by depot and by labels that every hub has, and differ in their thresholds and filters, so they share
//! little. They are the same for every seed, so that the cost of a run depends little on its seed.

use std::collections::HashSet;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use tiertrack_query::{Fleet, Queries, QueryText, Within};

use super::{PRODUCT_LINES, QUERIES, UNITS, zipf};

/// The label that names a thermometer's make. Only hard fleets have it.
pub(crate) const PROBE: &str = "probe";
const OPERATORS: [&str; 6] = ["northline", "polar", "freshway", "harbour", "valley", "summit"];
const CUSTOMERS: usize = 16;
const CUSTOMERS_PER_DEPOT: usize = 3;
/// One query in this many has a row for each depot.
const BY_DEPOT_EVERY: usize = 37;
const QUERY_SEED: u64 = 1;

/// Adds the labels that cut across hubs: who runs each depot, whose goods each sensor watches, and its make.
pub(super) fn add_labels(fleet: &mut Fleet, rng: &mut impl Rng) {
    fleet.depot_labels.push("operator".into());
    fleet.depots.iter_mut().for_each(|depot| depot.labels.push(zipf(rng, &OPERATORS).into()));
    fleet.sensor_labels.extend(["customer", PROBE].map(String::from));
    for sensors in fleet.sensors.chunk_by_mut(|a, b| a.depot == b.depot) {
        let customers = [(); CUSTOMERS_PER_DEPOT].map(|()| customer(rng));
        for sensor in sensors {
            let is_thermometer = sensor.labels[0] == "temperature";
            let probe = if is_thermometer { pick(rng, &["ds18b20", "ds18b20", "ds18b20", "pt1000"]) } else { "" };
            sensor.labels.extend([pick(rng, &customers), probe.into()]);
        }
    }
}

fn customer(rng: &mut impl Rng) -> String {
    format!("c{:02}", rng.random_range(1..=CUSTOMERS))
}

fn pick<T: Clone>(rng: &mut impl Rng, items: &[T]) -> T {
    items.choose(rng).expect("no list is empty").clone()
}

#[derive(Clone, Copy, PartialEq)]
enum Family {
    Warm,
    InRange,
    Extreme,
    Mean,
    Pallets,
    OpenDoors,
    SecondsWarm,
    Crossings,
    Openings,
    Peak,
    WindowMean,
}

/// How many of every 300 queries are of each family, and how many of those are exact. The last five have windows.
const MIX: [(Family, usize, usize); 11] = [
    (Family::Warm, 95, 16),
    (Family::InRange, 20, 0),
    (Family::Extreme, 40, 0),
    (Family::Mean, 35, 0),
    (Family::Pallets, 30, 5),
    (Family::OpenDoors, 15, 4),
    (Family::SecondsWarm, 18, 0),
    (Family::Crossings, 14, 3),
    (Family::Openings, 15, 4),
    (Family::Peak, 10, 0),
    (Family::WindowMean, 8, 0),
];

pub(super) fn queries(count: usize, all_exact: bool) -> Queries {
    let slots = |&(family, share, exact): &(Family, usize, usize)| (0..share).map(move |n| (family, n < exact));
    let mix: Vec<_> = MIX.iter().flat_map(slots).collect();
    let (mut rng, mut asked) = (Pcg64Mcg::seed_from_u64(QUERY_SEED), HashSet::new());
    let query = |index: usize| {
        let (family, exact) = mix[index * QUERIES / count];
        let (name, mut query) = loop {
            let (name, query) = random(&mut rng, family, index % BY_DEPOT_EVERY == BY_DEPOT_EVERY / 2);
            if asked.insert(query.sql.clone()) {
                break (name, query);
            }
        };
        if exact || all_exact {
            query.within = Within::Absolute(0.0);
        }
        (format!("{name}_{index:03}"), query)
    };
    (0..count).map(query).collect()
}

/// A query's family name and its text.
fn random(rng: &mut impl Rng, family: Family, by_depot: bool) -> (&'static str, QueryText) {
    let groupings = ["region", "region", "customer", "customer", "operator", "operator", "product_line", "unit", ""];
    let by = if by_depot { "depot" } else { pick(rng, &groupings) };
    let mut columns = vec!["product_line", "unit", "customer", "operator"];
    columns.retain(|column| *column != by);
    let filters = if by_depot { 1 } else { pick(rng, &[0, 1, 1, 1, 1, 2]) };
    let (mut filter, mut set_point) = (String::new(), pick(rng, &[4.0, 5.0, -20.0]));
    for _ in 0..filters {
        // A filter on the depot or the customer would leave most depots without a row.
        let column = columns.remove(rng.random_range(0..if by_depot { 2 } else { columns.len() }));
        let label = match column {
            "product_line" => {
                let line;
                (line, set_point) = zipf(rng, &PRODUCT_LINES);
                line.into()
            }
            "unit" => zipf(rng, &UNITS).into(),
            "customer" => customer(rng),
            _ => zipf(rng, &OPERATORS).into(),
        };
        filter += &format!(" AND {column} = '{label}'");
    }

    let limit = (set_point * 10.0 + f64::from(rng.random_range(20..60))) / 10.0;
    let few = pick(rng, if ["depot", "region"].contains(&by) { &[1.0, 2.0, 3.0] } else { &[1.0, 2.0, 5.0] });
    let (cold, warm) = ("kind = 'temperature'".to_owned(), format!("kind = 'temperature' AND value > {limit}"));
    let (name, aggregate, condition, within) = match family {
        Family::Warm => ("warm_units", "count(*)", warm, few),
        Family::InRange => {
            ("in_range", "count(*)", format!("{cold} AND value BETWEEN {} AND {limit}", set_point - 2.0), few)
        }
        Family::Extreme => {
            let (name, aggregate) = pick(rng, &[("warmest", "max(value)"), ("coldest", "min(value)")]);
            (name, aggregate, cold, pick(rng, &[0.2, 0.3, 0.5]))
        }
        Family::Mean => ("mean", "avg(value)", cold, pick(rng, &[0.05, 0.1])),
        Family::Pallets => ("pallets", "sum(value)", "kind = 'pallets'".into(), few * 5.0),
        Family::OpenDoors => ("open_doors", "count(*)", "kind = 'door' AND value = 1".into(), few),
        Family::SecondsWarm => ("seconds_warm", "count(*)", warm, few * 30.0),
        Family::Crossings => ("crossings", "count(*)", format!("{warm} AND previous <= {limit}"), few * 2.0),
        Family::Openings => ("openings", "count(*)", "kind = 'door' AND value = 1 AND previous = 0".into(), few * 2.0),
        Family::Peak => ("peak", "max(value)", cold, 0.5),
        Family::WindowMean => ("window_mean", "avg(value)", cold, 0.1),
    };
    let every = match family {
        Family::Warm | Family::InRange | Family::Extreme | Family::Mean | Family::Pallets | Family::OpenDoors => None,
        _ if by_depot => Some("15m"),
        _ => Some(pick(rng, &["10s", "1m", "1m", "5m", "15m", "1h", "1h"])),
    };
    let from = format!("FROM {} WHERE {condition}{filter}", if every.is_some() { "readings" } else { "latest" });
    let sql = match by {
        "" => format!("SELECT {aggregate} {from}"),
        _ => format!("SELECT {by}, {aggregate} {from} GROUP BY {by}"),
    };
    let (within, every) = (Within::Absolute(within), every.map(String::from));
    (name, QueryText { sql, within, every, ..QueryText::default() })
}

#[cfg(test)]
mod tests {
    use ring::digest::{Context, SHA256};

    use crate::workload::generate::{Shape, Workload, queries::POSSIBLE};
    use crate::workload::sensors::{Profile, Traces};

    fn hard(hubs: usize) -> Shape {
        Shape { workload: Workload::Hard, ..Shape::new(hubs, 1) }
    }

    /// The first 8 bytes of a hash over a fleet's files and two minutes of its readings.
    fn digest(shape: Shape) -> u64 {
        let (mut hash, dir) = (Context::new(&SHA256), tempfile::tempdir().unwrap());
        shape.write(dir.path()).unwrap();
        for file in ["depots.csv", "sensors.csv", "queries.toml"] {
            hash.update(&std::fs::read(dir.path().join(file)).unwrap());
        }
        for mut depot in Traces::new(&shape.fleet(), shape.seed, Profile::Calm).depots {
            for sample in (0..120).flat_map(|_| depot.step(0)) {
                hash.update(&((sample.value * 1000.0).round() as i64).to_le_bytes());
            }
        }
        u64::from_be_bytes(*hash.finish().as_ref().first_chunk().unwrap())
    }

    /// Figures from different builds can be compared only while this holds. Add a new workload instead of changing it.
    #[test]
    fn the_hard_workload_is_frozen() {
        assert_eq!(digest(hard(2)), 74_368_970_724_019_415);
    }

    #[test]
    fn the_hard_queries_keep_their_mix() {
        let queries = hard(40).queries();
        let count = |test: fn(&super::QueryText) -> bool| queries.values().filter(|query| test(query)).count();
        assert_eq!(queries.len(), 300);
        assert!(count(|query| query.every.is_none() && query.sql.contains("max(") | query.sql.contains("min(")) <= 60);
        assert!(count(|query| query.within == super::Within::Absolute(0.0)) >= 30);
        assert!(count(|query| query.every.is_some()) >= 60);
        assert!(count(|query| query.every.as_deref() == Some("10s")) > 0);
        for count in [*POSSIBLE.start(), *POSSIBLE.end()].map(|count| count as usize) {
            assert_eq!(Shape { queries: count, ..hard(1) }.queries().len(), count);
        }
    }
}
