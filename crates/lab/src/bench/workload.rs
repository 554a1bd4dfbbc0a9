//! Every reading of a run, as a function of the plan. The feeders draw from it, and the checker draws the same again.
//!
//! Values come from the product's own trace model. The lab adds sensors that fall silent, units that fail, a storm's faster
//! feed, and an upload of history.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tiertrack::workload::generate;
use tiertrack::workload::sensors::{DepotTrace, Profile, Traces};

use super::excursions::failure;
use super::harsh::{self, HISTORY_AGE, HISTORY_READINGS_PER_SECOND, HISTORY_SECONDS};
use super::plan::{Dice, Plan, Scenario, Variant};
use super::schedule::{self, Planned, Target};
use super::upload::{MINUTE, Upload};
use tiertrack_check::Ms;
use tiertrack_check::faults::Fault;
use tiertrack_check::fleet::Fleet;
use tiertrack_check::sent::Reading;

/// The outage whose readings a storm must buffer, however short its cut.
const STORM_SECONDS: u32 = 1200;
/// Each second, one sensor in this many falls silent for a while: 30 a minute in Coldway.
const SILENCE_ODDS: u32 = 120_000;
const SILENT_SECONDS: Range<u32> = 5..60;

pub struct Workload {
    pub fleet: Arc<Fleet>,
    pub plan: Plan,
    pub schedule: Vec<Planned>,
    pub upload: Option<Upload>,
    pub kind: generate::Workload,
    /// When the load begins.
    pub start: Ms,
    models: Vec<DepotTrace>,
}

impl Workload {
    pub fn new(dir: &Path, fleet: Arc<Fleet>, plan: Plan, start: Ms) -> Result<Workload> {
        Workload::with_profile(dir, fleet, plan, start, None)
    }

    /// Without a profile, the sensors behave as the scenario has them.
    pub fn with_profile(
        dir: &Path,
        fleet: Arc<Fleet>,
        plan: Plan,
        start: Ms,
        profile: Option<Profile>,
    ) -> Result<Workload> {
        let (modelled, _) = tiertrack_query::load(dir)?;
        let kind = generate::Workload::of(&modelled);
        let profile = profile.unwrap_or(match (plan.scenario, plan.variant) {
            (Scenario::Flood, _) => Profile::Flood,
            (Scenario::Thrash, None) => Profile::Thrash,
            (_, Some(Variant::Flip)) => Profile::Flipping { period_s: plan.period },
            (Scenario::Chaos, _) | (_, Some(Variant::Hop)) => Profile::Hopping { period_s: plan.period },
            _ if kind == generate::Workload::National => Profile::Peak,
            _ => Profile::Calm,
        });
        let models = Traces::new(&modelled, plan.seed, profile).depots;
        let schedule = schedule::draw(&fleet, &plan);
        Ok(Workload { upload: Upload::draw(&fleet, &plan, &schedule), schedule, kind, fleet, plan, start, models })
    }

    /// The upload, if this depot sends a part of it in place of this second's readings.
    pub fn upload_at(&self, depot: usize, second: u32) -> Option<Upload> {
        self.upload.filter(|upload| upload.depot == depot && upload.part(second).is_some())
    }

    /// When a depot's sensors read in a given second of the run. Depots are spread evenly over the second.
    pub fn time_of(&self, depot: usize, second: u32) -> Ms {
        self.start + Ms::from(second) * 1000 + (depot as Ms * 619) % 1000
    }

    pub fn trace(&self, depot: usize) -> Trace<'_> {
        let is_storm = self.plan.scenario == Scenario::Storm && self.plan.variant.is_none();
        let cut =
            self.schedule.iter().find(|it| is_storm && (it.target, it.fault) == (Target::Depot(depot), Fault::Cut));
        Trace {
            workload: self,
            depot,
            burst: cut.map_or(0..0, |cut| cut.during.clone()),
            history_seconds: if harsh::has_history(&self.schedule, depot) { HISTORY_SECONDS } else { 0 },
            model: self.models[depot].clone(),
            rng: self.plan.dice(Dice::Silence, depot),
            silent_until: vec![0; self.fleet.depots[depot].sensors.len()],
            first_second: 0,
            second: 0,
        }
    }
}

/// One depot's readings.
pub struct Trace<'a> {
    workload: &'a Workload,
    depot: usize,
    /// When it reads faster than once a second.
    burst: Range<Ms>,
    /// It begins by uploading old readings for this long.
    pub history_seconds: u32,
    model: DepotTrace,
    rng: ChaCha8Rng,
    silent_until: Vec<u32>,
    first_second: u32,
    second: u32,
}

impl Trace<'_> {
    /// For a depot that is first switched on in this second. Its values are not those that it would have come to by then.
    #[must_use]
    pub fn starting_at(self, second: u32) -> Self {
        Trace { first_second: second, second, ..self }
    }

    /// Going back costs a replay from the start.
    pub fn readings(&mut self, seconds: Range<u32>) -> Vec<Reading> {
        if seconds.start < self.second {
            *self = self.workload.trace(self.depot).starting_at(self.first_second);
        }
        let mut readings = Vec::new();
        while self.second < seconds.end {
            if self.second <= seconds.start {
                readings.clear();
            }
            self.step(&mut readings);
        }
        readings
    }

    fn step(&mut self, readings: &mut Vec<Reading>) {
        let Workload { plan, fleet, start, .. } = self.workload;
        if let Some(minutes) = self.workload.upload_at(self.depot, self.second).and_then(|it| it.part(self.second)) {
            for time in minutes.map(|minute| start + minute * MINUTE) {
                // The model moves a second at a time, and a minute's change is what makes such readings expensive.
                let samples = (0..60).fold(Vec::new(), |_, _| self.model.step(time));
                let sensors = samples.iter().zip(&fleet.depots[self.depot].sensors);
                readings.extend(sensors.map(|(sample, &sensor)| Reading { sensor, time, value: sample.value }));
            }
            self.second += 1;
            return;
        }
        let odds = if plan.scenario == Scenario::Chaos { SILENCE_ODDS / 10 } else { SILENCE_ODDS };
        for until in &mut self.silent_until {
            if self.rng.random_ratio(1, odds) {
                *until = self.second + self.rng.random_range(SILENT_SECONDS);
            }
        }
        let time = self.workload.time_of(self.depot, self.second);
        if self.workload.kind == generate::Workload::National {
            let first = if self.second == self.first_second { self.model.last_before(time) } else { Vec::new() };
            let samples = first.into_iter().chain(self.model.step(time));
            let heard = samples.filter(|it| self.second >= self.silent_until[it.place]);
            let sensors = &fleet.depots[self.depot].sensors;
            readings.extend(heard.map(|it| Reading { sensor: sensors[it.place], time: it.time, value: it.value }));
            self.second += 1;
            return;
        }
        let rate = if self.burst.contains(&(time - start)) { STORM_SECONDS.div_ceil(plan.storm_seconds) } else { 1 };
        let (time, rate) = if self.second < self.history_seconds {
            (time - HISTORY_AGE, (HISTORY_READINGS_PER_SECOND / self.silent_until.len().max(1)).min(1000) as Ms)
        } else {
            (time, Ms::from(rate.min(100)))
        };
        for earlier in (0..rate).rev() {
            let samples = self.model.step(time - earlier * 1000 / rate);
            for ((sample, &sensor), &until) in
                samples.iter().zip(&fleet.depots[self.depot].sensors).zip(&self.silent_until)
            {
                let seconds = fleet.period(sensor).map_or(1, |period| period as usize / 1000);
                if self.second >= until && (self.second as usize + sensor).is_multiple_of(seconds) {
                    let value = failure(plan, fleet, sensor, self.second).unwrap_or(sample.value);
                    readings.push(Reading { sensor, time: sample.time, value });
                }
            }
        }
        self.second += 1;
    }
}
