//! Simulated sensors: seeded traces for any fleet, and a feeder that posts them as real sensors would.
//!
//! Each depot has its own random stream, so a trace depends only on the fleet, the seed, the profile and the number
//! of steps taken, however depots are spread over threads or machines.

mod feeder;
mod model;
mod pace;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::str::FromStr;
use std::sync::Arc;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_pcg::Pcg64Mcg;
use serde::Serialize;
use tiertrack_query::{Fleet, Time};

pub use self::feeder::feed;
use self::model::{Dock, Model, Mood, Probe};
use self::pace::{Muddle, Pace};
use crate::workload::generate::{Workload, hard};

/// Coldway has 60,000 sensors, of which 300 thrash.
const SENSORS_PER_VOLATILE: usize = 200;

/// How the sensors behave. A *volatile* one draws a new temperature each second from right across its alarm limits,
/// with no rhythm that a slower beat could hide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Profile {
    #[default]
    Calm,
    /// One sensor in 200, scattered over the fleet, is volatile.
    Thrash,
    /// As many are volatile, but they fill a few depots, and other depots take over after each period.
    Hopping { period_s: u32 },
    /// As many are volatile, scattered over one half of the fleet and then the other, for a period each.
    Flipping { period_s: u32 },
    /// Calm, but the national workload's sensors that read each minute or faster do so three times as often.
    Peak,
    /// Every sensor is random.
    Flood,
    /// Calm, but the cooling of one freezer has failed: the first of the fleet, or with `nth`, a later one.
    Thaw { nth: usize },
}

impl FromStr for Profile {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Profile, Self::Err> {
        let period = |prefix| Some(text.strip_prefix(prefix)?.parse::<NonZeroU32>().ok()?.get());
        match (text, period("hop:"), period("flip:")) {
            ("calm", ..) => Ok(Profile::Calm),
            ("peak", ..) => Ok(Profile::Peak),
            ("thrash", ..) => Ok(Profile::Thrash),
            ("flood", ..) => Ok(Profile::Flood),
            (_, Some(period_s), _) => Ok(Profile::Hopping { period_s }),
            (_, _, Some(period_s)) => Ok(Profile::Flipping { period_s }),
            _ => Err("use calm, peak, thrash, hop:SECONDS, flip:SECONDS or flood"),
        }
    }
}

/// A reading as the readings API takes it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Sample {
    pub sensor: Arc<str>,
    /// The sensor's place among its depot's.
    #[serde(skip)]
    pub place: usize,
    pub time: Time,
    pub value: f64,
    /// It has been sent before.
    #[serde(skip)]
    pub is_repeat: bool,
}

impl Sample {
    fn new(sensor: &Arc<str>, place: usize, time: Time, value: f64) -> Sample {
        Sample { sensor: sensor.clone(), place, time, value, is_repeat: false }
    }
}

/// A whole fleet's traces.
#[derive(Clone, Debug)]
pub struct Traces {
    /// In the fleet's order.
    pub depots: Vec<DepotTrace>,
}

/// One depot's sensors.
#[derive(Clone, Debug)]
pub struct DepotTrace {
    depot: String,
    /// In the fleet's order.
    sensors: Vec<Simulated>,
    /// Only the hard workload has deliveries.
    dock: Option<Dock>,
    muddle: Muddle,
    cast: Cast,
    profile: Profile,
    rng: Pcg64Mcg,
    steps: u64,
}

#[derive(Clone, Debug)]
struct Simulated {
    name: Arc<str>,
    model: Model,
    /// Without one, it reads each second and is never late.
    pace: Option<Pace>,
    /// Set for a sensor that can be volatile.
    ranks: Option<Ranks>,
    /// Its place among the fleet's freezers, if it is in one.
    freezer: Option<usize>,
}

/// How many sensors can be volatile, and how many are at once.
#[derive(Clone, Copy, Debug, Default)]
struct Cast {
    able: usize,
    volatile: usize,
}

/// A sensor's place in the queue to be volatile, under each profile.
#[derive(Clone, Copy, Debug, Default)]
struct Ranks {
    scattered: usize,
    by_depot: usize,
    /// Its half of the fleet, and its place there.
    in_half: (usize, usize),
}

impl Traces {
    /// The traces of the workload that the fleet was generated for.
    pub fn new(fleet: &Fleet, seed: u64, profile: Profile) -> Traces {
        Traces::of_workload(Workload::of(fleet), fleet, seed, profile)
    }

    /// Sensors are modelled by their `kind`, `product_line` and `probe` labels. Without those, they are fridges.
    pub fn of_workload(workload: Workload, fleet: &Fleet, seed: u64, profile: Profile) -> Traces {
        let is_hard = workload == Workload::Hard;
        let mut rng = Pcg64Mcg::seed_from_u64(seed);
        let trace = |depot: &tiertrack_query::FleetDepot| {
            let (depot, mut rng) = (depot.name.clone(), Pcg64Mcg::from_rng(&mut rng));
            let dock = is_hard.then(|| Dock::new(&mut rng));
            DepotTrace {
                depot,
                sensors: Vec::new(),
                dock,
                muddle: Muddle::default(),
                cast: Cast::default(),
                profile,
                rng,
                steps: 0,
            }
        };
        let mut depots: Vec<_> = fleet.depots.iter().map(trace).collect();

        let places: HashMap<_, _> =
            fleet.depots.iter().enumerate().map(|(place, depot)| (&depot.name, place)).collect();
        let columns = ["kind", "product_line", hard::PROBE]
            .map(|name| fleet.sensor_labels.iter().position(|label| label == name));
        let mut freezers = 0..;
        for sensor in &fleet.sensors {
            let [kind, line, make] = columns.map(|column| column.map_or("", |column| &sensor.labels[column]));
            let depot = &mut depots[places[&sensor.depot]];
            let probe = match workload {
                Workload::Standard => Probe::STANDARD,
                Workload::Hard => Probe::named(make),
                Workload::National => Probe::NOISY,
            };
            let period = || tiertrack_query::Profile::read(fleet, &sensor.labels).ok()?.period;
            let pace = (workload == Workload::National).then(period).flatten().map(|it| Pace::new(it, &mut depot.rng));
            let model = Model::new(kind, line, probe, &mut depot.rng);
            let freezer = model.is_freezer().then(|| freezers.next()).flatten();
            depot.sensors.push(Simulated { name: sensor.name.as_str().into(), model, pace, ranks: None, freezer });
        }

        let cast =
            Cast { able: rank(&mut depots, &mut rng), volatile: fleet.sensors.len().div_ceil(SENSORS_PER_VOLATILE) };
        depots.iter_mut().for_each(|depot| depot.cast = cast);
        Traces { depots }
    }
}

/// Ranks the thermometers, or every sensor if there are none, and returns how many that is.
fn rank(depots: &mut [DepotTrace], rng: &mut Pcg64Mcg) -> usize {
    let any_thermometer = depots.iter().flat_map(|depot| &depot.sensors).any(|sensor| sensor.model.is_thermometer());
    let second_half = depots.len().div_ceil(2);
    let mut depots: Vec<_> = depots.iter_mut().enumerate().collect();
    depots.shuffle(rng);
    let able = depots.into_iter().flat_map(|(place, depot)| {
        let able = depot.sensors.iter_mut().filter(|sensor| sensor.model.is_thermometer() || !any_thermometer);
        able.map(move |sensor| (usize::from(place >= second_half), sensor))
    });
    let mut able: Vec<_> = able.enumerate().collect();
    able.shuffle(rng);
    let mut halves = [0, 0];
    for (scattered, (by_depot, (half, sensor))) in able.iter_mut().enumerate() {
        sensor.ranks = Some(Ranks { scattered, by_depot: *by_depot, in_half: (*half, halves[*half]) });
        halves[*half] += 1;
    }
    able.len()
}

impl DepotTrace {
    pub fn depot(&self) -> &str {
        &self.depot
    }

    /// The name of the sensor with this [`Sample::place`].
    pub fn sensor(&self, place: usize) -> &str {
        &self.sensors[place].name
    }

    /// A reading of each sensor that has a period of its own, from just before a first step at `time`. Without these, a national
    /// fleet takes ten minutes to fill `latest`. They are older than any step's readings, and newer than any logger's memory.
    pub fn last_before(&mut self, time: Time) -> Vec<Sample> {
        let paced = self.sensors.iter_mut().enumerate().filter(|(_, sensor)| sensor.pace.is_some());
        let read = |(place, sensor): (usize, &mut Simulated)| {
            Sample::new(&sensor.name, place, time - 1000, sensor.model.step(0, Mood::Calm, 1.0, &mut self.rng))
        };
        paced.map(read).collect()
    }

    /// Takes effect at the next step.
    pub fn set_profile(&mut self, profile: Profile) {
        self.profile = profile;
    }

    /// Moves on one second, and returns what is sent at `time`. Outside the national workload, that is one reading of each sensor.
    pub fn step(&mut self, time: Time) -> Vec<Sample> {
        let DepotTrace { sensors, dock, muddle, cast, profile, rng, steps, .. } = self;
        let activity = dock.as_mut().map_or(1.0, |dock| dock.step(rng));
        let second = *steps;
        *steps += 1;
        let period = |period_s: u32| (second / u64::from(period_s.max(1))) as usize;
        let is_volatile = |ranks: Ranks| match *profile {
            Profile::Calm | Profile::Peak | Profile::Flood | Profile::Thaw { .. } => false,
            Profile::Thrash => ranks.scattered < cast.volatile,
            Profile::Hopping { period_s } => {
                (ranks.by_depot + period(period_s) * cast.volatile) % cast.able < cast.volatile
            }
            Profile::Flipping { period_s } => {
                ranks.in_half.0 == period(period_s) % 2 && ranks.in_half.1 < cast.volatile
            }
        };
        let mut sent = Vec::new();
        for (place, Simulated { name, model, pace, ranks, freezer }) in sensors.iter_mut().enumerate() {
            let mood = match *profile {
                Profile::Flood => Mood::Random,
                Profile::Thaw { nth } if *freezer == Some(nth) => Mood::Failed,
                _ if ranks.is_some_and(is_volatile) => Mood::Random,
                _ => Mood::Calm,
            };
            let Some(pace) = pace else {
                sent.push(Sample::new(name, place, time, model.step(second, mood, activity, rng)));
                continue;
            };
            let (count, wait_s) = pace.due(second, *profile == Profile::Peak);
            for later in (0..count).rev() {
                model.skip(wait_s - 1.0, rng);
                let (time, value) = (Pace::date(time, later, rng), model.step(second, mood, activity, rng));
                muddle.take(Sample::new(name, place, time, value), pace, second, &mut sent, rng);
            }
        }
        muddle.release(second, &mut sent);
        sent
    }
}
