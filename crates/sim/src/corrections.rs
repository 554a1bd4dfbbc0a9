//! Fleets that are corrected while faults go on: sensors with a mix of periods and ranges are relabelled, moved and
//! brought back, often while their depots are cut off and just before a query is added.
//!
//! Some seeds are run a second time with these added, so every seed still has its plain run too.

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_query::{Profile, Version};

use super::action::Action;
use super::pick;
use super::plan::{Ending, Plan};
use super::roster::{KINDS, Node, REGIONS, Roster, Sensor};
use super::world::World;

const PERIODS: [Option<i64>; 6] = [None, None, Some(1000), Some(2000), Some(5000), Some(14_000)];
const UPLOADS: [Option<i64>; 5] = [None, None, None, Some(4000), Some(11_000)];
const LIMITS: [Option<i64>; 4] = [None, None, None, Some(5000)];
/// So many seeds must between them meet each of these outcomes.
pub const OUTCOMES: [&str; 3] = ["readings_under_old_labels", "slow_sensors_not_silent", "rejections_shown"];

fn profile(seed: usize) -> Profile {
    let valid_max = LIMITS[seed / PERIODS.len() % LIMITS.len()];
    let uploads_every = UPLOADS[seed / PERIODS.len() / LIMITS.len() % UPLOADS.len()];
    Profile { period: PERIODS[seed % PERIODS.len()], uploads_every, valid_min: valid_max.map(|max| -max), valid_max }
}

impl Plan {
    /// One seed in three has another world, which is its first, or the one with richer queries, with these changes added.
    pub fn with_corrections(&self) -> Option<Plan> {
        let rng = &mut Rng::with_seed(self.seed ^ 0xc022_ec75);
        let mut plan = self.with_richer_queries().unwrap_or_else(|| self.clone());
        if rng.u32(0..3) > 0 {
            return None;
        }
        for sensor in plan.roster.depots.iter_mut().flat_map(|depot| &mut depot.sensors) {
            sensor.profiles = vec![(Some(0), profile(rng.usize(..1000)))];
        }
        let (end, depots) =
            (self.steps.last().map_or(0, |step| step.0).min(120_000) + 30_000, plan.roster.depots.len());
        for _ in 0..if self.ending == Ending::Calm { 0 } else { rng.u32(1..=6) } {
            let (at, depot, sensor) = (rng.i64(0..end), rng.usize(0..depots), pick(rng, &[0, 0, 1, 1, 2, 3]));
            let (node, later) = (Node::Depot(depot), at + pick(rng, &[300, 3000, 25_000]));
            let action = match rng.u32(0..12) {
                0..3 => Action::Relabel { depot, sensor },
                3..6 => {
                    let to = rng.usize(0..depots);
                    // A logger dumps its memory wherever it is heard, and some are only lent.
                    for depot in [depot, to] {
                        plan.steps.extend(rng.bool().then(|| (at + rng.i64(0..20_000), Action::Resend { depot })));
                    }
                    let back =
                        Action::MoveSensor { depot: to, sensor: plan.roster.depots[to].sensors.len(), to: depot };
                    plan.steps.extend((rng.u32(0..4) == 0).then_some((later, back)));
                    Action::MoveSensor { depot, sensor, to }
                }
                6 => Action::RelabelDepot { depot },
                7 => Action::ToggleColumn,
                8 => Action::SetProfile { depot, sensor, seed: rng.usize(..1000) },
                9 | 10 => {
                    plan.steps.push((later, Action::BringBackSensor { depot, sensor }));
                    Action::RetireSensor { depot, sensor }
                }
                _ => {
                    let node = if rng.u32(0..3) > 0 { node } else { Node::Hub(rng.usize(0..plan.roster.hubs.len())) };
                    plan.steps.push((later, Action::BringBack { node }));
                    Action::Retire { node }
                }
            };
            plan.steps.push((at, action));
            if rng.bool() {
                plan.steps.push(((at - rng.i64(0..10_000)).max(0), Action::cut(node, None)));
                plan.steps.push((at + rng.i64(0..45_000), Action::Mend { node }));
            }
            if rng.bool() {
                let put = Action::PutQuery { number: rng.usize(0..8), seed: rng.u64(0..1_000_000) };
                plan.steps.push((at + rng.i64(400..8000), put));
            }
        }
        plan.steps.sort_by_key(|step| step.0);
        Some(plan)
    }
}

impl Roster {
    /// `None` if the action is no correction, or makes no sense now.
    pub fn correct(&mut self, action: Action) -> Option<()> {
        let next = |all: [&'static str; 3], now| all[(all.iter().position(|&it| it == now).unwrap_or(0) + 1) % 3];
        match action {
            Action::Relabel { depot, sensor } => {
                let mut sensor = self.take(depot, sensor)?;
                sensor.labels.kind = next(KINDS, sensor.labels.kind);
                self.put(depot, sensor);
            }
            Action::MoveSensor { depot, sensor, to } if to != depot && !self.depots[to].retired => {
                let sensor = self.take(depot, sensor)?;
                self.put(to, sensor);
            }
            Action::RelabelDepot { depot } if !self.depots[depot].retired => {
                self.depots[depot].region = next(REGIONS, self.depots[depot].region);
                self.restart_sensors(depot);
            }
            Action::SetProfile { depot, sensor, seed } => {
                let sensor = self.depots[depot].sensors.get_mut(sensor).filter(|it| !it.retired)?;
                sensor.profiles.push((None, profile(seed)));
            }
            Action::ToggleColumn => self.has_spare_column = !self.has_spare_column,
            Action::BringBackSensor { depot, sensor } if !self.depots[depot].retired => {
                let sensor = self.depots[depot].sensors.get(sensor)?.clone();
                let mut all = self.depots.iter().flat_map(|depot| &depot.sensors);
                all.all(|it| it.retired || it.name != sensor.name).then_some(())?;
                self.put(depot, sensor);
            }
            Action::BringBack { node: Node::Hub(hub) } => self.hubs[hub] = true,
            Action::BringBack { node: Node::Depot(depot) } if self.depots[depot].retired => {
                self.depots[depot].retired = false;
                self.restart_sensors(depot);
            }
            _ => return None,
        }
        Some(())
    }

    /// Retires the sensor that now has the name which this one of a working depot had.
    fn take(&mut self, depot: usize, sensor: usize) -> Option<Sensor> {
        let depot = Some(&mut self.depots[depot]).filter(|depot| !depot.retired)?;
        let name = depot.sensors.get(sensor)?.name.clone();
        let sensor = depot.sensors.iter_mut().find(|it| it.name == name && !it.retired)?;
        sensor.retired = true;
        Some(sensor.clone())
    }

    fn put(&mut self, depot: usize, mut sensor: Sensor) {
        (sensor.labels.region, sensor.labels.depot) = (self.depots[depot].region, Node::Depot(depot).to_string());
        let profiles = vec![(None, sensor.profile_in(Version::MAX))];
        self.depots[depot].sensors.push(Sensor {
            retired: false,
            added: None,
            retired_in: None,
            moved_at: None,
            retired_at: None,
            profiles,
            ..sensor
        });
    }

    fn restart_sensors(&mut self, depot: usize) {
        let working = self.depots[depot].sensors.iter_mut().filter(|sensor| !sensor.retired);
        let old: Vec<_> =
            working.map(|sensor| std::mem::replace(sensor, Sensor { retired: true, ..sensor.clone() })).collect();
        old.into_iter().for_each(|sensor| self.put(depot, sensor));
    }
}

impl World {
    /// For a network at rest.
    pub fn check_corrections_are_shown(&self) -> Result<()> {
        for source in &self.shown.0.sources {
            let site = &self.sites[source.depot[1..].parse::<usize>()?];
            ensure!(
                source.fleet == self.oracle.fleet,
                "a depot lacks the last fleet: {}, but {source:?}",
                self.oracle.fleet
            );
            // They are shown for five minutes of log time, which a clock that was set right may have skipped.
            let is_recent = site.rejected_at.is_some_and(|at| source.covered_to < Some(at + 300_000));
            ensure!(!is_recent || !source.rejecting.is_empty(), "rejections are not shown: {source:?}");
            ensure!(site.rejected_at.is_some() || source.rejecting.is_empty(), "rejections are made up: {source:?}");
        }
        Ok(())
    }

    pub fn correction_outcomes(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let rejecting = self.shown.0.sources.iter().filter(|source| !source.rejecting.is_empty()).count();
        let old_labels = self.sites.iter().map(|site| site.logged_under_old_labels).sum();
        OUTCOMES.into_iter().zip([old_labels, self.oracle.slow_sensors_not_silent, rejecting as u64])
    }
}
