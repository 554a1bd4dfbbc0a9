//! What one sensor reads.
//!
//! Real fridges cycle by 0.8 to 4 °C every 30 to 65 minutes, and defrost about daily. These cycle and defrost more
//! often and swing wider, so the traffic that they cause errs high.
//!
//! The hard workload adds what bench measurements of real probes show, a value that jitters between the steps of its
//! converter, and deliveries, during which a whole depot's doors and pallets are busy at once.

use rand::Rng;
use rand_distr::StandardNormal;

use crate::workload::generate::PRODUCT_LINES;

const DEFROST_EVERY_S: f64 = 21_600.0;
const DEFROST_LASTS_S: f64 = 1_500.0;
const DEFROST_RISE: f64 = 6.0;
const DOOR_STAYS_OPEN_S: f64 = 30.0;
/// Between a typical door's openings.
const DOOR_STAYS_SHUT_S: f64 = 1_200.0;
const WARMING_PER_OPEN_S: f64 = 0.03;
const COOLING_S: f64 = 120.0;
/// A freezer that fails reaches this temperature in seconds, and not in hours, so that a demonstration is short.
const THAWS_TO: f64 = 6.0;
const THAWING_S: f64 = 5.0;
/// A depot is loading for about a sixth of the time.
const LOADING_LASTS_S: f64 = 300.0;
const BETWEEN_LOADINGS_S: f64 = 1_500.0;
/// How much more often doors open and pallets move meanwhile.
const LOADING_RATE: f64 = 8.0;

/// What a thermometer makes of the true temperature.
#[derive(Clone, Copy, Debug)]
pub(super) struct Probe {
    /// The standard deviation, in °C.
    noise: f64,
    steps_per_degree: f64,
}

impl Probe {
    pub const STANDARD: Probe = Probe { noise: 0.05, steps_per_degree: 10.0 };
    /// The national workload's, which hardly ever repeats itself.
    pub const NOISY: Probe = Probe { noise: 0.1, steps_per_degree: 100.0 };
    /// Steps of 0.0625 °C. About nine readings in ten repeat the one before.
    const DS18B20: Probe = Probe { noise: 0.015, steps_per_degree: 16.0 };
    /// Steps of 0.26 °C, behind a noisy converter.
    const PT1000: Probe = Probe { noise: 0.1, steps_per_degree: 1.0 / 0.26 };

    /// The hard workload's probe of this make.
    pub fn named(make: &str) -> Probe {
        if make == "pt1000" { Probe::PT1000 } else { Probe::DS18B20 }
    }

    /// Rounds to a step, and then to the thousandths that a depot keeps.
    fn quantise(self, celsius: f64) -> f64 {
        ((celsius * self.steps_per_degree).round() / self.steps_per_degree * 1000.0).round() / 1000.0
    }
}

/// Whether lorries are being loaded at a depot.
#[derive(Clone, Copy, Debug)]
pub(super) struct Dock {
    loading: bool,
}

impl Dock {
    /// Starts as it might be at any later time, so that a short run has its share of deliveries.
    pub fn new(rng: &mut impl Rng) -> Dock {
        Dock { loading: rng.random_bool(LOADING_LASTS_S / (LOADING_LASTS_S + BETWEEN_LOADINGS_S)) }
    }

    /// Moves on one second, and returns the factor on the depot's rates of opening doors and moving pallets.
    pub fn step(&mut self, rng: &mut impl Rng) -> f64 {
        self.loading ^= rng.random_bool(1.0 / if self.loading { LOADING_LASTS_S } else { BETWEEN_LOADINGS_S });
        if self.loading { LOADING_RATE } else { 1.0 }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mood {
    Calm,
    Random,
    /// A unit's cooling has stopped.
    Failed,
}

#[derive(Clone, Debug)]
pub(super) enum Model {
    Thermometer(Unit),
    Door(Door),
    Pallets { count: i32, move_rate: f64 },
}

/// A refrigerated unit. Temperatures are in °C.
#[derive(Clone, Debug)]
pub(super) struct Unit {
    middle: f64,
    swing: f64,
    cycle_s: f64,
    phase: f64,
    defrost_phase_s: f64,
    probe: Probe,
    door: Door,
    /// What the door has let in.
    warmth: f64,
    /// How far it has warmed since its cooling failed.
    thaw: f64,
}

#[derive(Clone, Debug)]
pub(super) struct Door {
    open: bool,
    open_rate: f64,
}

fn normal(rng: &mut impl Rng) -> f64 {
    rng.sample(StandardNormal)
}

impl Model {
    pub fn new(kind: &str, product_line: &str, probe: Probe, rng: &mut impl Rng) -> Model {
        let door = Door { open: false, open_rate: normal(rng).exp() / DOOR_STAYS_SHUT_S };
        let (_, set_point) = PRODUCT_LINES.iter().find(|(line, _)| *line == product_line).unwrap_or(&PRODUCT_LINES[0]);
        match kind {
            "door" => Model::Door(door),
            "pallets" => Model::Pallets { count: rng.random_range(20..220), move_rate: 8.0 * door.open_rate },
            _ => Model::Thermometer(Unit {
                middle: set_point + 0.7 * normal(rng),
                swing: rng.random_range(0.8..2.0),
                cycle_s: rng.random_range(600.0..2_400.0),
                phase: rng.random(),
                defrost_phase_s: rng.random_range(0.0..DEFROST_EVERY_S),
                probe,
                door,
                warmth: 0.0,
                thaw: 0.0,
            }),
        }
    }

    pub fn is_thermometer(&self) -> bool {
        matches!(self, Model::Thermometer(_))
    }

    pub fn is_freezer(&self) -> bool {
        matches!(self, Model::Thermometer(unit) if unit.middle < -10.0)
    }

    /// Lets some calm seconds pass unread, in one draw.
    pub fn skip(&mut self, seconds: f64, rng: &mut impl Rng) {
        match self {
            _ if seconds <= 0.0 => {}
            Model::Thermometer(unit) => {
                let open_s = if unit.door.skip(seconds, rng) { seconds.min(DOOR_STAYS_OPEN_S) } else { 0.0 };
                unit.warmth = unit.warmth * ((open_s - seconds) / COOLING_S).exp() + open_s * WARMING_PER_OPEN_S;
            }
            Model::Door(door) => _ = door.skip(seconds, rng),
            Model::Pallets { count, move_rate } => {
                // A move is of one to three pallets either way, so its variance is 14/3.
                let spread = (*move_rate * seconds * 14.0 / 3.0).sqrt();
                *count = (*count + (spread * normal(rng)).round() as i32).max(0);
            }
        }
    }

    pub fn step(&mut self, second: u64, mood: Mood, activity: f64, rng: &mut impl Rng) -> f64 {
        match (self, mood) {
            (Model::Thermometer(unit), Mood::Calm | Mood::Failed) => {
                let target = if mood == Mood::Failed { THAWS_TO - unit.middle } else { 0.0 };
                unit.thaw += (target - unit.thaw) / THAWING_S;
                unit.step(second as f64, activity, rng)
            }
            // Alarm limits lie 2 to 5 °C above the set point.
            (Model::Thermometer(unit), Mood::Random) => unit.probe.quantise(unit.middle + 3.0 + 3.0 * normal(rng)),
            (Model::Door(door), Mood::Calm | Mood::Failed) => door.step(activity, rng).into(),
            (Model::Door(_), Mood::Random) => rng.random_range(0..2).into(),
            (Model::Pallets { count, move_rate }, Mood::Calm | Mood::Failed) => {
                if rng.random::<f64>() < *move_rate * activity {
                    *count = (*count + [-3, -2, -1, 1, 2, 3][rng.random_range(0..6)]).max(0);
                }
                (*count).into()
            }
            (Model::Pallets { .. }, Mood::Random) => rng.random_range(0..240).into(),
        }
    }
}

impl Unit {
    fn step(&mut self, second: f64, activity: f64, rng: &mut impl Rng) -> f64 {
        self.warmth += if self.door.step(activity, rng) { WARMING_PER_OPEN_S } else { -self.warmth / COOLING_S };
        let cycle = (second / self.cycle_s + self.phase).fract();
        let compressor = self.swing * (4.0 * (cycle - 0.5).abs() - 1.0);
        let defrosted = (second + self.defrost_phase_s) % DEFROST_EVERY_S / DEFROST_LASTS_S;
        let defrost = DEFROST_RISE * (1.0 - (2.0 * defrosted - 1.0).abs()).max(0.0);
        self.probe
            .quantise(self.middle + compressor + defrost + self.warmth + self.probe.noise * normal(rng) + self.thaw)
    }
}

impl Door {
    fn skip(&mut self, seconds: f64, rng: &mut impl Rng) -> bool {
        let rates = self.open_rate + 1.0 / DOOR_STAYS_OPEN_S;
        if !rng.random_bool((-rates * seconds).exp()) {
            self.open = rng.random_bool(self.open_rate / rates);
        }
        self.open
    }

    fn step(&mut self, activity: f64, rng: &mut impl Rng) -> bool {
        self.open ^= rng.random::<f64>() < if self.open { 1.0 / DOOR_STAYS_OPEN_S } else { self.open_rate * activity };
        self.open
    }
}
