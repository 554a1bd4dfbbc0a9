//! The national workload: many clinics, some stores and a few warehouses, under very uneven hubs. Its full size is 100 hubs.
//!
//! The numbers of sites and sensors follow real fleets. The skew and the mix of periods are guesses. See `journal/national-workload.md`.

use std::fmt::Write;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tiertrack_query::{Fleet, Queries, Within};

use super::{PRODUCT_LINES, apportion, queries};

pub const DEPOTS_PER_HUB: usize = 300;
pub const SENSORS_PER_HUB: usize = 70_000;
/// The column by which a fleet is known to be of this workload.
pub const SITE: &str = "site_class";

const STORES_PER_HUB: usize = 47;
const WAREHOUSES_PER_HUB: usize = 3;
const LARGEST_CLINIC: usize = 60;
const SMALLEST_WAREHOUSE: usize = 1_700;
/// One warehouse for so many hubs has this many sensors.
const GIANT: (usize, usize) = (20, 20_000);
/// With this, a hundred hubs have from 10 to 3,000 depots.
const SKEW: f64 = 0.49;
const SMALLEST_HUB: usize = 10;
const FAST: [&str; 5] = ["1s", "2s", "2s", "3s", "3s"];
/// One query in this many is by depot.
const BY_DEPOT: usize = 100;

pub fn hub_sizes(hubs: usize) -> Vec<usize> {
    let weight = |rank: usize| (rank as f64).powf(-SKEW) - (hubs as f64 + 0.3).powf(-SKEW);
    apportion(hubs * DEPOTS_PER_HUB, SMALLEST_HUB, &Vec::from_iter((1..=hubs).map(weight))).collect()
}

pub fn depot_sizes(hubs: usize, rng: &mut impl Rng) -> Vec<usize> {
    let clinics = hubs * (DEPOTS_PER_HUB - STORES_PER_HUB - WAREHOUSES_PER_HUB);
    let mut sizes = vec![GIANT.1; hubs / GIANT.0];
    sizes.resize_with(hubs * WAREHOUSES_PER_HUB, || rng.random_range(SMALLEST_WAREHOUSE..2_300));
    sizes.extend((0..clinics).map(|_| rng.random_range(2..=LARGEST_CLINIC)));
    let stores = Vec::from_iter((0..hubs * STORES_PER_HUB).map(|_| rng.random_range(0.8..1.2)));
    let rest = hubs * SENSORS_PER_HUB - sizes.iter().sum::<usize>();
    sizes.extend(apportion(rest, 0, &stores));
    sizes.shuffle(rng);
    sizes
}

/// One sensor in a hundred is fast, and forty read each minute. None of those is at a clinic.
pub fn add_columns(fleet: &mut Fleet, depot_sizes: &[usize], rng: &mut impl Rng) {
    let elsewhere = depot_sizes.iter().filter(|&&size| size > LARGEST_CLINIC).sum::<usize>();
    let share = elsewhere as f64 / fleet.sensors.len() as f64;
    fleet.depot_labels.extend([SITE, "stale_after"].map(String::from));
    fleet.sensor_labels.push("period".into());
    let mut sensors = fleet.sensors.iter_mut();
    for (depot, &size) in fleet.depots.iter_mut().zip(depot_sizes) {
        let columns = match size {
            ..=LARGEST_CLINIC => ["clinic", "5m"],
            SMALLEST_WAREHOUSE.. => ["warehouse", ""],
            _ => ["store", ""],
        };
        depot.labels.extend(columns.map(String::from));
        for sensor in sensors.by_ref().take(size) {
            let period = match rng.random_range(0.0..share) {
                _ if size <= LARGEST_CLINIC => "10m",
                ..0.01 => FAST.choose(rng).expect("there are some"),
                ..0.41 => "1m",
                _ => "10m",
            };
            sensor.labels.push(period.into());
        }
    }
}

/// The standard mix with its bounds, and a count of warm units by depot for each of the commonest product lines.
pub fn queries(rng: &mut impl Rng, count: usize, exact: bool) -> Queries {
    let by_depot = count / BY_DEPOT;
    let mut queries = queries::draw(rng, count - by_depot, exact);
    for (line, set_point) in &PRODUCT_LINES[..by_depot] {
        let filter = format!("kind = 'temperature' AND product_line = '{line}' AND value > {}", set_point + 4.0);
        let mut query = queries["warm_units"].clone();
        query.sql = format!("SELECT depot, count(*) FROM latest WHERE {filter} GROUP BY depot");
        query.within = Within::Absolute(if exact { 0.0 } else { 1.0 });
        queries.insert(format!("warm_{line}_by_depot"), query);
    }
    // Their limits are Coldway's, which nearly every row here is past.
    queries.values_mut().for_each(|query| query.alarm = None);
    queries
}

/// Forty, which with the standard ten make fifty.
pub fn more_rules() -> String {
    let mut rules = String::new();
    for (line, set_point) in &PRODUCT_LINES[..10] {
        for (name, test, offset, held_for) in [
            ("drifting", '>', 3.0, "2h"),
            ("warm", '>', 5.0, "30m"),
            ("hot", '>', 9.0, "5m"),
            ("cold", '<', -4.0, "15m"),
        ] {
            let when =
                format!("kind = 'temperature' AND product_line = '{line}' AND value {test} {}", set_point + offset);
            writeln!(rules, "\n[{name}_{line}]\nwhen = \"{when}\"\nfor = \"{held_for}\"").expect("a string can grow");
        }
    }
    rules
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::super::{Shape, Workload};
    use super::*;

    #[test]
    fn a_hundred_hubs_have_thirty_thousand_uneven_depots_and_seven_million_sensors() {
        let (hubs, depots) = (hub_sizes(100), depot_sizes(100, &mut rand_pcg::Pcg64Mcg::seed_from_u64(1)));
        assert!((2_950..=3_000).contains(&hubs[0]) && hubs[99] <= 11, "{hubs:?}");
        assert_eq!((hubs.iter().sum(), depots.len(), depots.iter().sum()), (30_000_usize, 30_000, 7_000_000_usize));
        let of = |sizes: std::ops::RangeInclusive<usize>| depots.iter().filter(|size| sizes.contains(size)).count();
        assert_eq!([2..=60, 900..=1_500, 1_700..=20_000, 20_000..=20_000].map(of), [25_000, 4_700, 300, 5]);
    }

    #[test]
    fn one_hub_of_it_loads_and_is_known_for_what_it_is() {
        let (shape, dir) = (Shape { workload: Workload::National, ..Shape::new(1, 1) }, tempfile::tempdir().unwrap());
        shape.write(dir.path()).unwrap();
        let (fleet, queries) = tiertrack_query::load(dir.path()).unwrap();
        assert_eq!((Workload::of(&fleet), fleet.sensors.len(), queries.len()), (Workload::National, 70_000, 300));
        let rules = std::fs::read_to_string(dir.path().join("rules.toml")).unwrap();
        assert_eq!(rules.parse::<toml::Table>().unwrap().len(), 50);
    }
}
