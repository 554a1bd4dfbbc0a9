//! One depot's machine: the process if it is running, its disk, its clock and its sensors.

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_protocol::depot::{Config, Depot, Incoming};
use tiertrack_query::{Log, Millis, Reading};

use super::clock::{Clock, DAY, EPOCH, Instant, NEVER};
use super::disk::Disk;
use super::plan::Plan;
use super::question::LONGEST_FOR;
use super::roster::{self, Node, Roster};
use super::sensors::Sensors;
use super::truth::{DepotTruth, Excuses, History, Logged};
use super::wrong_boots::is_years_out;

pub struct Site {
    pub process: Option<Depot<Disk>>,
    /// The disk, while no process has it.
    idle_disk: Disk,
    pub backup: Option<(Disk, History)>,
    pub clock: Clock,
    pub sensors: Sensors,
    /// The hubs on its command line, which fleet changes leave as it is.
    pub hubs: Vec<usize>,
    retention: Millis,
    boot: u64,
    warm_at: Instant,
    pub wake_at: Instant,
    pub feed_at: Instant,
}

impl Site {
    pub fn new(rng: &mut Rng, plan: &Plan, roster: &Roster, number: usize) -> Site {
        let mut hubs: Vec<usize> = roster.working_hubs().collect();
        hubs.sort_by_key(|&hub| hub < roster.depots[number].home);
        if plan.seed % 2 == 1 {
            rng.shuffle(&mut hubs[1..]); // So that a hub's depots scatter.
        }
        Site {
            process: None,
            idle_disk: Disk::default(),
            backup: None,
            clock: Clock::new(rng, plan.true_clocks),
            sensors: Sensors::new(rng.fork(), plan.unruly_sensors),
            hubs,
            retention: plan.retention,
            boot: 0,
            warm_at: 0,
            wake_at: NEVER,
            feed_at: rng.i64(0..1000),
        }
    }

    pub fn disk(&mut self) -> &mut Disk {
        self.process.as_mut().map_or(&mut self.idle_disk, Depot::log_mut)
    }

    pub fn start(&mut self, rng: &mut Rng, at: Instant) -> Result<()> {
        self.clock.restart(rng, at);
        self.boot = rng.u64(1..);
        let hubs = self.hubs.iter().map(|&hub| Node::Hub(hub).route()).collect();
        let config = Config { hubs, boot: self.boot, retention: self.retention, longest_for: LONGEST_FOR };
        let depot = Depot::new(config, std::mem::take(&mut self.idle_disk), self.clock.now(at))?;
        (self.warm_at, self.wake_at) = (at + depot.warm_up(self.clock.now(at)), at);
        self.process = Some(depot);
        Ok(())
    }

    pub fn stop(&mut self) {
        self.idle_disk = std::mem::take(self.disk());
        (self.process, self.wake_at, self.idle_disk.failed) = (None, NEVER, false);
    }

    /// Sends the sensors' next batch, and tells `truth` what became of it.
    pub fn feed(
        &mut self,
        at: Instant,
        entry: &roster::Depot,
        truth: &mut DepotTruth,
        true_clocks: bool,
    ) -> Result<()> {
        let batch = self.sensors.batch(entry.sensors.len(), EPOCH + at);
        let Some(depot) = self.process.as_mut().filter(|_| at >= self.warm_at) else { return Ok(()) };
        let (now, boot) = (self.clock.now(at), self.boot);
        let named = |&Reading { sensor, time, value }| {
            Ok(Incoming { sensor: &entry.sensors[usize::from(sensor)].name, time, value })
        };
        let Ok(receipt) = depot.ingest(now, batch.iter().map(named)) else {
            if let Some((logged_at, readings)) = depot.log_mut().unacknowledged.take() {
                readings.into_iter().for_each(|reading| truth.log(Logged { reading, logged_at, boot, at }));
            }
            return Ok(());
        };
        let error = receipt.logged_at.map_or(0, |logged_at| logged_at - (EPOCH + at));
        ensure!(!true_clocks || error.abs() <= 250, "log time is not true: by {error} ms");
        let log_time = depot.status(now).log_time;
        ensure!(!is_years_out(log_time, at), "log time has followed a wrong clock: to {log_time}");
        let clock = if (now.wall.to_time() - log_time).abs() > 7 * DAY { log_time } else { now.wall.to_time() };
        let known = depot.config().map_or(0, |config| config.layout.sensors.len());
        let sensors = &|sensor: usize| sensor >= known || entry.retired || entry.sensors[sensor].retired;
        truth.receipt(&batch, &receipt, boot, at, Excuses { sensors, clock, has_gaps: !depot.log().gaps().is_empty() })
    }
}
