//! One depot's machine: the process if it is running, its disk, its clock and its sensors.

use anyhow::Result;
use fastrand::Rng;
use tiertrack_depot::{Config, Depot, Pace};
use tiertrack_protocol::signing::PretendKey;
use tiertrack_query::{Log, Mark, Millis, Reading, Time};

use super::clock::{Clock, Instant, NEVER};
use super::delivery::Delivery;
use super::disk::Disk;
use super::plan::Plan;
use super::question::LONGEST_FOR;
use super::roster::{Node, Roster};
use super::sensors::Sensors;
use super::survivors::Holdings;
use super::wrong_boots::FastStarts;

pub struct Site {
    pub process: Option<Depot<Disk>>,
    pub key: PretendKey,
    /// The disk, while no process has it.
    idle_disk: Disk,
    /// Which of its depot's disks that is, what it holds, and its mark when the judge last read it.
    pub disk_number: usize,
    pub holdings: Holdings,
    pub read_to: Mark,
    pub backup: Option<(Disk, Holdings)>,
    pub staff: super::staff::Staff,
    /// The log time of its last receipt, which is kept beside its keys. It outlasts a disk if only the data folder is put back.
    pub witness: Option<Time>,
    pub keeps_witness: bool,
    pub was_full: bool,
    pub clock: Clock,
    pub fast_starts: FastStarts,
    pub sensors: Sensors,
    /// How its gateways reorder what the sensors read, if they do.
    pub delivery: Option<Delivery>,
    /// What its gateway has heard since it last sent, and whether its next batch also has the devices' memories.
    pub heard: Vec<Reading>,
    pub resends: bool,
    /// Since when it has answered every batch with an error.
    pub refusing_since: Option<Instant>,
    /// The hubs on its command line, which fleet changes leave as it is.
    pub hubs: Vec<usize>,
    retention: Millis,
    pub look_back: Pace,
    owes_readily: bool,
    pub boot: u64,
    pub warm_at: Instant,
    pub wake_at: Instant,
    pub feed_at: Instant,
    /// The log time at which this process last rejected a reading.
    pub rejected_at: Option<Time>,
    /// Readings that it logged for a sensor which the root had already retired.
    pub logged_under_old_labels: u64,
    /// The log time of its upload of old readings, if it has had one.
    pub history_logged_at: Option<tiertrack_query::Time>,
    /// The covered time up to which its holes have been judged, and whether it has since given up on one for good reason.
    pub judged_to: Time,
    pub may_break: bool,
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
            key: PretendKey::depot(&Node::Depot(number).name()),
            idle_disk: Disk::default(),
            disk_number: 0,
            holdings: Holdings::default(),
            read_to: Mark::default(),
            backup: None,
            staff: super::staff::Staff::new(plan.seed, number),
            witness: None,
            keeps_witness: plan.seed % 3 == 1,
            was_full: false,
            clock: Clock::new(rng, plan.true_clocks),
            fast_starts: FastStarts::default(),
            sensors: Sensors::new(rng.fork(), plan.unruly_sensors),
            delivery: None,
            heard: Vec::new(),
            resends: false,
            refusing_since: None,
            hubs,
            retention: plan.retention,
            look_back: plan.look_back,
            owes_readily: plan.owes_readily,
            boot: 0,
            warm_at: 0,
            wake_at: NEVER,
            history_logged_at: None,
            judged_to: -1,
            may_break: false,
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
        let wall = self.clock.now(at).wall.to_time();
        self.fast_starts.note(at, wall, self.idle_disk.last_time());
        let hubs = self.hubs.iter().map(|&hub| Node::Hub(hub).route()).collect();
        let config = Config {
            hubs,
            boot: self.boot,
            retention: self.retention,
            longest_for: LONGEST_FOR,
            look_back: self.look_back,
        };
        let mut depot = Depot::new(config, std::mem::take(&mut self.idle_disk), self.clock.now(at))?
            .owing_readily(self.owes_readily)
            .with_notary(self.key.clone());
        // A cut of power is only noticed once the process has taken a step.
        let may_write = depot.log().fails_in_write.is_none();
        self.witness.take_if(|&mut time| may_write && depot.hear_witness(self.clock.now(at), time).is_ok());
        (self.warm_at, self.wake_at) = (at + depot.warm_up(self.clock.now(at)), at);
        (self.process, self.rejected_at, self.refusing_since) = (Some(depot), None, None);
        Ok(())
    }

    pub fn stop(&mut self) {
        self.staff.list = None;
        self.idle_disk = std::mem::take(self.disk());
        (self.process, self.wake_at, self.idle_disk.failed) = (None, NEVER, false);
    }

    pub fn image(&self) -> (Disk, Holdings) {
        (self.log().copy(), self.holdings.clone())
    }
}
