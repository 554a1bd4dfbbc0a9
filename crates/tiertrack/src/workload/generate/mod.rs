//! `tiertrack generate`: a made-up fleet in Coldway's proportions, the same for the same seed.

pub(crate) mod hard;
mod national;
mod queries;
mod richer;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::builder::RangedU64ValueParser as Range;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use tiertrack_query::{Fleet, FleetDepot, FleetHub, FleetSensor, Queries};

/// Product lines with their set points in °C, commonest first.
pub(crate) const PRODUCT_LINES: [(&str, f64); 12] = [
    ("dairy", 4.0),
    ("frozen_food", -20.0),
    ("ready_meals", 3.0),
    ("produce", 5.0),
    ("meat", 1.5),
    ("ice_cream", -24.0),
    ("flowers", 6.0),
    ("poultry", 2.0),
    ("bananas", 12.0),
    ("frozen_fish", -18.0),
    ("vaccines", 5.0),
    ("fresh_fish", 0.5),
];
const UNITS: [&str; 4] = ["cold_room", "reefer", "cabinet", "dock"];

pub(crate) const SENSORS_PER_HUB: usize = 1_500;
const DEPOTS_PER_TWO_HUBS: usize = 75;
const SMALLEST_DEPOT: usize = 4;
const QUERIES: usize = 300;

#[derive(clap::Args, Debug)]
pub struct Args {
    /// The folder to write. It must not hold a fleet already.
    pub dir: PathBuf,
    #[command(flatten)]
    pub shape: Shape,
}

pub fn run(Args { dir, shape }: Args) -> anyhow::Result<()> {
    let taken = ["depots.csv", "sensors.csv", "queries.toml"].iter().any(|file| dir.join(file).exists());
    ensure!(!taken, "{} already holds a fleet; remove it, or name another folder", dir.display());
    shape.write(&dir)?;
    let Shape { hubs, queries, .. } = shape;
    let (depots, sensors) = (shape.depots(), shape.sensors());
    println!("wrote {hubs} hubs, {depots} depots, {sensors} sensors and {queries} queries to {}", dir.display());
    Ok(())
}

/// Which labels, queries and sensors a fleet has.
#[derive(clap::ValueEnum, Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Workload {
    /// Quiet probes, and queries that share most of their cells.
    #[default]
    Standard,
    /// Probes that jitter, loading peaks, and queries that share little and cut across hubs.
    Hard,
    /// Mostly small depots and slow sensors, under very uneven hubs. Each hub brings 300 depots and 70,000 sensors, and the full size is 100.
    National,
}

impl Workload {
    /// The workload that a fleet was generated for. Any other fleet gets the standard one.
    pub fn of(fleet: &Fleet) -> Workload {
        if fleet.depot_labels.iter().any(|label| label == national::SITE) {
            Workload::National
        } else if fleet.sensor_labels.iter().any(|label| label == hard::PROBE) {
            Workload::Hard
        } else {
            Workload::Standard
        }
    }
}

/// Everything that decides a generated fleet.
#[derive(clap::Args, Clone, Copy, Debug)]
pub struct Shape {
    /// How many hubs. Each brings 37.5 depots and 1,500 sensors, so Coldway is 40.
    #[arg(long, default_value_t = 3, value_parser = Range::<usize>::new().range(1..=2_000))]
    pub hubs: usize,
    /// The same seed gives the same fleet.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many queries, all different. The national workload has 1,000 by default.
    #[arg(long, default_value_t = QUERIES, default_value_if("workload", "national", "1000"), value_parser = Range::<usize>::new().range(queries::POSSIBLE))]
    pub queries: usize,
    // Zero, which is off, because Coldway's hubs are alike. Raise it to test uneven ones, with which thrashing took
    // 0.385% of raw volume against 0.373%. See journal/dividing-allowances.md.
    /// Makes the first hubs bigger: the n-th has depots in proportion to n^-SKEW. From 0 to 4.
    #[arg(long, default_value_t = 0.0, value_parser = skew)]
    pub skew: f64,
    // Makes a workload that no bound can filter. It saves nothing: sending every change took 0.842% of raw volume,
    // against 0.320% with bounds, which is why it is off. Turn it on to test overload. See
    // journal/dividing-allowances.md.
    /// Makes every bound zero.
    #[arg(long)]
    pub exact: bool,
    /// Which labels and queries to write. Simulated sensors follow the fleet.
    #[arg(long, value_enum, default_value_t)]
    pub workload: Workload,
}

fn skew(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|skew| (0.0..=4.0).contains(skew)).ok_or("use a number from 0 to 4")
}

impl Shape {
    /// Even hubs, and Coldway's number of queries with their usual bounds.
    pub fn new(hubs: usize, seed: u64) -> Shape {
        Shape { hubs, seed, queries: QUERIES, skew: 0.0, exact: false, workload: Workload::Standard }
    }

    fn depots(&self) -> usize {
        match self.workload {
            Workload::National => self.hubs * national::DEPOTS_PER_HUB,
            _ => (self.hubs * DEPOTS_PER_TWO_HUBS).div_ceil(2),
        }
    }

    fn sensors(&self) -> usize {
        self.hubs * if self.workload == Workload::National { national::SENSORS_PER_HUB } else { SENSORS_PER_HUB }
    }

    /// How many depots each hub has, and how many sensors each depot.
    fn sizes(&self, rng: &mut impl Rng) -> (Vec<usize>, Vec<usize>) {
        if self.workload == Workload::National {
            return (national::hub_sizes(self.hubs), national::depot_sizes(self.hubs, rng));
        }
        let hubs: Vec<_> = (1..=self.hubs).map(|rank| (rank as f64).powf(-self.skew)).collect();
        let depots: Vec<_> = (0..self.depots()).map(|_| (0.6 * rng.sample::<f64, _>(StandardNormal)).exp()).collect();
        (apportion(self.depots(), 1, &hubs).collect(), apportion(self.sensors(), SMALLEST_DEPOT, &depots).collect())
    }

    /// Each hub is the home of one region's depots.
    pub fn fleet(&self) -> Fleet {
        let mut rng = Pcg64Mcg::seed_from_u64(self.seed);
        let (depots, sensors, (hub_sizes, depot_sizes)) = (self.depots(), self.sensors(), self.sizes(&mut rng));

        let mut fleet = Fleet {
            depot_labels: vec!["region".into()],
            sensor_labels: ["kind", "product_line", "unit"].map(String::from).into(),
            ..Fleet::default()
        };
        for (index, hub_size) in hub_sizes.into_iter().enumerate() {
            let (hub, region) = (id('h', index, 2, self.hubs), id('r', index, 2, self.hubs));
            for &depot_size in &depot_sizes[fleet.depots.len()..][..hub_size] {
                let depot = id('d', fleet.depots.len(), 4, depots);
                for _ in 0..depot_size {
                    let name = id('s', fleet.sensors.len(), 5, sensors);
                    fleet.sensors.push(FleetSensor { name, depot: depot.clone(), labels: sensor_labels(&mut rng) });
                }
                fleet.depots.push(FleetDepot { name: depot, hub: hub.clone(), labels: vec![region.clone()] });
            }
            fleet.hubs.push(FleetHub { name: hub, address: None });
        }
        match self.workload {
            Workload::Standard => {}
            Workload::Hard => hard::add_labels(&mut fleet, &mut rng),
            Workload::National => national::add_columns(&mut fleet, &depot_sizes, &mut rng),
        }
        fleet
    }

    /// The queries do not depend on the fleet, so fleets of different sizes can be compared.
    pub fn queries(&self) -> Queries {
        match self.workload {
            Workload::Standard => queries::draw(&mut Pcg64Mcg::seed_from_u64(!self.seed), self.queries, self.exact),
            Workload::Hard => hard::queries(self.queries, self.exact),
            Workload::National => national::queries(&mut Pcg64Mcg::seed_from_u64(!self.seed), self.queries, self.exact),
        }
    }

    /// Writes the fleet folder, replacing any that is there.
    pub fn write(&self, dir: &Path) -> anyhow::Result<()> {
        self.write_files(dir, self.fleet(), &self.queries())
    }

    /// The same, with rankings, percentiles and sliding rows as well, and the label that some of them need.
    pub fn write_with_richer_queries(&self, dir: &Path) -> anyhow::Result<()> {
        let (mut fleet, mut queries) = (self.fleet(), self.queries());
        richer::add_limits(&mut fleet);
        queries.extend(richer::queries());
        self.write_files(dir, fleet, &queries)
    }

    fn write_files(&self, dir: &Path, fleet: Fleet, queries: &Queries) -> anyhow::Result<()> {
        let Fleet { depot_labels, depots, sensor_labels, sensors, .. } = fleet;
        // No generated field needs quoting.
        let line = |first: &str, second: &str, labels: &[String]| format!("{first},{second},{}\n", labels.join(","));
        let depots: String = depots.iter().map(|depot| line(&depot.name, &depot.hub, &depot.labels)).collect();
        let sensors: String = sensors.iter().map(|sensor| line(&sensor.name, &sensor.depot, &sensor.labels)).collect();
        let more_rules = if self.workload == Workload::National { national::more_rules() } else { String::new() };
        let files = [
            ("depots.csv", line("depot", "hub", &depot_labels) + &depots),
            ("sensors.csv", line("sensor", "depot", &sensor_labels) + &sensors),
            ("queries.toml", toml::to_string(queries)?),
            ("rules.toml", include_str!("rules.toml").to_owned() + &more_rules),
        ];
        fs::create_dir_all(dir)
            .and_then(|()| files.iter().try_for_each(|(name, text)| fs::write(dir.join(name), text)))
            .with_context(|| format!("cannot write {}", dir.display()))
    }
}

/// Counts from one, padded so that all `total` ids sort in order.
fn id(prefix: char, index: usize, width: usize, total: usize) -> String {
    format!("{prefix}{:0width$}", index + 1, width = width.max(total.to_string().len()))
}

/// Splits `total` exactly: `least` to each, and the rest by weight.
fn apportion(total: usize, least: usize, weights: &[f64]) -> impl Iterator<Item = usize> {
    let (spare, whole) = ((total - least * weights.len()) as f64, weights.iter().sum::<f64>());
    let (mut weighed, mut given) = (0.0, 0);
    weights.iter().map(move |weight| {
        weighed += weight;
        let due = (spare * weighed / whole).round() as usize;
        least + due - std::mem::replace(&mut given, due)
    })
}

fn sensor_labels(rng: &mut impl Rng) -> Vec<String> {
    let kind = match rng.random_range(0..100) {
        0..70 => "temperature",
        70..92 => "door",
        _ => "pallets",
    };
    [kind, zipf(rng, &PRODUCT_LINES).0, zipf(rng, &UNITS)].map(String::from).into()
}

/// Picks the n-th item about 1/n as often as the first.
fn zipf<T: Copy>(rng: &mut impl Rng, items: &[T]) -> T {
    let rank = ((items.len() + 1) as f64).powf(rng.random()) as usize;
    items[rank.min(items.len()) - 1]
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn forty_hubs_are_coldway() {
        let (shape, dir) = (Shape::new(40, 1), tempfile::tempdir().unwrap());
        shape.write(dir.path()).unwrap();
        let (fleet, queries) = tiertrack_query::load(dir.path()).unwrap();
        assert!(fleet == shape.fleet() && queries == shape.queries());
        assert_eq!((fleet.hubs.len(), fleet.depots.len(), fleet.sensors.len()), (40, 1_500, 60_000));
        assert_eq!(queries.values().map(|query| &query.sql).collect::<HashSet<_>>().len(), 300);
        let with = |every| queries.values().filter(|query| query.every.as_deref() == Some(every)).count();
        assert_eq!((with("1h"), with("1m")), (30, 10));
    }

    #[test]
    fn every_allowed_number_of_queries_can_be_drawn() {
        for count in [*queries::POSSIBLE.start(), *queries::POSSIBLE.end()].map(|count| count as usize) {
            let queries = Shape { queries: count, ..Shape::new(1, 7) }.queries();
            assert_eq!(queries.len(), count);
            assert!(
                ["warm_units", "max_temperature", "pallets_in_transit"].iter().all(|&name| queries.contains_key(name))
            );
        }
    }

    #[test]
    fn skew_moves_depots_to_the_first_hubs_but_empties_none() {
        let fleet = Shape { skew: 4.0, ..Shape::new(8, 1) }.fleet();
        let size = |hub| fleet.depots.iter().filter(|depot| depot.hub == hub).count();
        assert!(size("h01") > 250 && size("h08") == 1 && fleet.depots.len() == 300);
    }
}
