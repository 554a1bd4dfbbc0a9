//! One depot's machine: the process if it is running, its disk, its clock and its sensors.

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tiertrack_depot::{Config, Depot, Incoming, Pace};
use tiertrack_query::{Log, Millis, Reading, Time, Version};

use super::clock::{Clock, DAY, EPOCH, Instant, NEVER};
use super::delivery::Delivery;
use super::disk::Disk;
use super::distinct::Offers;
use super::plan::Plan;
use super::question::LONGEST_FOR;
use super::roster::{self, Node, Roster};
use super::sensors::Sensors;
use super::truth::{DepotTruth, Excuses, History, Logged, YEAR_2000};
use super::wrong_boots::is_years_out;

pub struct Site {
    pub process: Option<Depot<Disk>>,
    /// The disk, while no process has it.
    idle_disk: Disk,
    pub backup: Option<(Disk, History)>,
    pub was_full: bool,
    pub clock: Clock,
    pub sensors: Sensors,
    /// How its gateways reorder what the sensors read, if they do.
    pub delivery: Option<Delivery>,
    pub offers: Offers,
    /// The hubs on its command line, which fleet changes leave as it is.
    pub hubs: Vec<usize>,
    retention: Millis,
    pub look_back: Pace,
    pub boot: u64,
    warm_at: Instant,
    pub wake_at: Instant,
    pub feed_at: Instant,
    /// The log time at which this process last rejected a reading.
    pub rejected_at: Option<Time>,
    /// Readings that it logged for a sensor which the root had already retired.
    pub logged_under_old_labels: u64,
    /// The log time of its upload of old readings, if it has had one.
    pub history_logged_at: Option<tiertrack_query::Time>,
    /// Of every report, from any of its disks.
    pub cursors: Vec<tiertrack_protocol::Cursor>,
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
            was_full: false,
            clock: Clock::new(rng, plan.true_clocks),
            sensors: Sensors::new(rng.fork(), plan.unruly_sensors),
            delivery: None,
            offers: Offers::default(),
            hubs,
            retention: plan.retention,
            look_back: plan.look_back,
            boot: 0,
            warm_at: 0,
            wake_at: NEVER,
            history_logged_at: None,
            cursors: Vec::new(),
            feed_at: rng.i64(0..1000),
            rejected_at: None,
            logged_under_old_labels: 0,
        }
    }

    pub fn log(&self) -> &Disk {
        self.process.as_ref().map_or(&self.idle_disk, Depot::log)
    }

    pub fn disk(&mut self) -> &mut Disk {
        self.process.as_mut().map_or(&mut self.idle_disk, Depot::log_mut)
    }

    pub fn start(&mut self, rng: &mut Rng, at: Instant) -> Result<()> {
        self.clock.restart(rng, at);
        self.boot = rng.u64(1..);
        let hubs = self.hubs.iter().map(|&hub| Node::Hub(hub).route()).collect();
        let config = Config {
            hubs,
            boot: self.boot,
            retention: self.retention,
            longest_for: LONGEST_FOR,
            look_back: self.look_back,
        };
        let depot = Depot::new(config, std::mem::take(&mut self.idle_disk), self.clock.now(at))?;
        (self.warm_at, self.wake_at) = (at + depot.warm_up(self.clock.now(at)), at);
        (self.process, self.rejected_at) = (Some(depot), None);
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
        let mut batch = self.sensors.batch(entry.sensors.len(), EPOCH + at);
        batch.retain(|&Reading { sensor, time, .. }| {
            let (device, name) = (usize::from(sensor), &entry.sensors[usize::from(sensor)].name);
            let newest = entry.sensors.iter().rfind(|it| it.name == *name).expect("it has that name");
            let seconds = newest.profile_in(Version::MAX).period.map_or(1, |period| period / 1000);
            entry.device(name) == Some(device) && (time / 1000 + device as i64) % seconds == 0
        });
        if let Some(delivery) = &mut self.delivery {
            batch = delivery.reorder(batch);
        }
        self.send(at, &batch, entry, truth, true_clocks)
    }

    pub fn send(
        &mut self,
        at: Instant,
        batch: &[Reading],
        entry: &roster::Depot,
        truth: &mut DepotTruth,
        true_clocks: bool,
    ) -> Result<()> {
        let Some(depot) = self.process.as_mut().filter(|_| at >= self.warm_at) else { return Ok(()) };
        let (now, boot) = (self.clock.now(at), self.boot);
        let named = |&Reading { sensor, time, value }| {
            Ok(Incoming { sensor: &entry.sensors[usize::from(sensor)].name, time, value })
        };
        self.offers.sent(batch);
        let Ok(receipt) = depot.ingest(now, batch.iter().map(named)) else {
            if let Some((logged_at, readings)) = depot.log_mut().unacknowledged.take() {
                let layout = depot.layout().context("a depot with no layout has logged")?;
                for reading in readings {
                    let name = &layout.sensors[usize::from(reading.sensor)].name;
                    let (device, sensor) = entry
                        .device(name)
                        .zip(entry.named(name, layout.fleet))
                        .context("an unknown sensor was logged")?;
                    let reading = Reading { sensor: sensor as u16, ..reading };
                    truth.log(Logged { reading, device, fleet: layout.fleet, logged_at, boot, at });
                }
            }
            return Ok(());
        };
        self.sensors.resends = false;
        if receipt.logged_at.is_some() && std::mem::take(&mut self.sensors.history) > 0 {
            self.history_logged_at = receipt.logged_at;
        }
        let error = receipt.logged_at.map_or(0, |logged_at| logged_at - (EPOCH + at));
        ensure!(!true_clocks || error.abs() <= 250, "log time is not true: by {error} ms");
        let log_time = depot.status(now).log_time;
        ensure!(!is_years_out(log_time, at), "log time has followed a wrong clock: to {log_time}");
        let clock = if (now.wall.to_time() - log_time).abs() > 7 * DAY { log_time } else { now.wall.to_time() };
        self.rejected_at = self.rejected_at.max((!receipt.rejected.is_empty()).then_some(log_time));
        let sensor_for = &|reading: Reading| {
            let no = entry.named(&entry.sensors[usize::from(reading.sensor)].name, receipt.fleet)?;
            entry.sensors[no].profile_in(receipt.fleet).admits(reading.value).then_some(no)
        };
        let is_outdated = |&reading: &Reading| sensor_for(reading).is_some_and(|no| entry.sensors[no].retired);
        self.logged_under_old_labels += u64::from(receipt.rejected.is_empty() && batch.iter().any(is_outdated));
        let rejected = receipt.rejected.iter().map(|(index, why)| (batch[*index], why));
        let is_good =
            |reading: Reading| sensor_for(reading).is_some() && (YEAR_2000..=clock + 60_000).contains(&reading.time);
        rejected.filter(|it| is_good(it.0)).for_each(|(reading, why)| self.offers.rejected(reading, why));
        truth.receipt(batch, &receipt, boot, at, Excuses { sensor_for, clock, gaps: depot.log().gaps() })
    }
}
