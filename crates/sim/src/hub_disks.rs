//! Hubs' disks: the real store on a disk in memory, which can be lost, old, damaged, full or slow, and loses power with its hub.
//!
//! No fault here excuses anything in the answers. [`super::hub_copies`] judges what the disks hold.

use anyhow::Result;
use fastrand::Rng;
use tiertrack_query::{Millis, Stretch, Time};
use tiertrack_store::{Faults, Health, Limits, MemoryDisk, Query, Reply, Request, RequestId, Store, Write};

use super::action::Action;
use super::clock::{Instant, NEVER};
use super::net::Host;
use super::pick;
use super::plan::{Ending, Plan};
use super::roster::Node;
use super::world::World;

/// Its journal is full at 32 kB, so that runs of a few minutes make tables.
const SMALL: Limits = Limits { bytes: 2 << 20, ..Limits::DEFAULT };
/// How often an idle store looks for damage, and a paused hub is offered its replies.
const IDLE: Millis = 1000;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
pub enum DiskFault {
    /// Take an image of it.
    Backup,
    /// Put back its last image, or an empty disk. These two need the hub to be down.
    Old,
    Lost,
    /// Spoil a few bytes of some of its files.
    Damaged,
    Full,
    /// Each sync takes up to a second, or half a minute.
    Slow,
    Hung,
    /// A few of its next operations fail.
    Flaky,
    /// All of them fail.
    Failing,
    /// It is no longer full, slow, hung or failing.
    Well,
}

pub struct HubDisk {
    rng: Rng,
    disk: MemoryDisk,
    pub limits: Limits,
    /// With how many writes it had taken.
    image: (MemoryDisk, usize),
    store: Option<Store>,
    opened_at: Instant,
    requests: Vec<(RequestId, Request)>,
    /// Writes that failed, which a later run may find all the same.
    unconfirmed: Vec<Write>,
    told: Health,
    /// The longest that a sync takes.
    delay: Millis,
    pub due: Instant,
    /// Until when it has had a fault.
    pub faulty_until: Instant,
}

impl HubDisk {
    pub fn new(plan: &Plan, hub: usize) -> HubDisk {
        let mut rng = Rng::with_seed(plan.seed ^ 0xd15c_0000 ^ (hub as u64) << 48);
        let is_small = plan.steps.iter().any(|step| matches!(step.1, Action::HubDisk { .. })) && rng.bool();
        let (limits, (disk, image, requests, unconfirmed, told)) =
            (if is_small { SMALL } else { Limits::DEFAULT }, Default::default());
        HubDisk {
            rng,
            disk,
            limits,
            image,
            store: None,
            opened_at: 0,
            requests,
            unconfirmed,
            told,
            delay: 8,
            due: NEVER,
            faulty_until: -1,
        }
    }

    /// What a start would find after the worst power cut.
    pub fn durable(&self) -> Result<Store> {
        Ok(Store::open(Box::new(self.disk.with_only_what_is_synced()), self.limits)?)
    }

    pub fn start(&mut self, now: Instant) {
        (self.opened_at, self.told) = (now, Health::default());
    }

    /// It stops at some point in the work that it has been given. Returns the writes that it never confirmed, and may have.
    pub fn stop(&mut self, now: Instant, host: Host) -> Vec<Write> {
        let writes = self.requests.iter().filter_map(|(_, request)| write_of(request).cloned());
        self.unconfirmed.extend(writes);
        let (faults, cut_at) = (self.disk.faults(), self.disk.operations() + self.rng.usize(0..6));
        self.disk.set_faults(Faults { failing: cut_at..usize::MAX, ..faults.clone() });
        self.serve(now);
        if host == Host::Off {
            self.disk = self.disk.after_power_cut(&mut self.rng);
        }
        self.disk.set_faults(Faults { failing: 0..0, ..faults });
        (self.store, self.due) = (None, NEVER);
        let held = self.unconfirmed_but_held();
        self.unconfirmed.clear();
        held
    }

    fn unconfirmed_but_held(&self) -> Vec<Write> {
        let store = Store::open(Box::new(MemoryDisk::holding(self.disk.files())), self.limits);
        let mut store = store.expect("that disk has no faults");
        let mut is_held =
            |depot: &str, it: &Stretch| store.read(&Query::new(depot, it.end(), it.after, Time::MAX)).lacks.is_empty();
        self.unconfirmed
            .iter()
            .filter(|write| write.stretches.iter().all(|it| is_held(&write.depot, it)))
            .cloned()
            .collect()
    }

    pub fn take(&mut self, now: Instant, requests: Vec<(RequestId, Request)>) {
        if self.requests.is_empty() && !requests.is_empty() {
            self.due = now + self.rng.i64(1..=self.delay);
        }
        self.requests.extend(requests);
    }

    fn serve(&mut self, now: Instant) -> (Vec<(RequestId, Reply)>, Health) {
        let requests = std::mem::take(&mut self.requests);
        let store = match self.store.take().map_or_else(|| Store::open(Box::new(self.disk.clone()), self.limits), Ok) {
            Ok(store) => self.store.insert(store),
            Err(error) => return Store::fail(requests, &error),
        };
        store.set_uptime(std::time::Duration::from_millis((now - self.opened_at) as u64));
        let replies = store.serve(requests);
        while store.tend() {}
        (replies, store.health())
    }

    fn damage(&mut self) {
        for (name, bytes) in self.disk.files().into_iter().filter(|file| !file.1.is_empty()) {
            let (from, len) = (self.rng.usize(..bytes.len()), pick(&mut self.rng, &[0, 1, 1, 500]));
            self.disk.damage(&name, |bytes| bytes.iter_mut().skip(from).take(len).for_each(|byte| *byte ^= 0x5a));
        }
    }
}

fn write_of(request: &Request) -> Option<&Write> {
    if let Request::Write(write) = request { Some(write) } else { None }
}

impl Plan {
    /// Half of the seeds that have faults also have these.
    pub fn with_hub_disks(mut self) -> Plan {
        use DiskFault::{Backup, Damaged, Flaky, Full, Hung, Lost, Old, Slow, Well};
        let rng = &mut Rng::with_seed(self.seed ^ 0x4b0d_15c5);
        let end = self.steps.last().map_or(0, |step| step.0).clamp(30_000, 200_000);
        for _ in 0..if self.ending == Ending::Calm || rng.bool() { 0 } else { rng.u32(1..=8) } {
            let (at, hub) = (rng.i64(0..end), rng.usize(0..self.roster.hubs.len()));
            let (node, fault) =
                (Node::Hub(hub), pick(rng, &[Old, Lost, Damaged, Damaged, Full, Full, Slow, Hung, Flaky]));
            let lasts = pick(rng, &[500, 4000, 12_000, 45_000]);
            let (until, action) = (at + rng.i64(1..lasts), |fault| Action::HubDisk { hub, fault });
            self.steps.extend((fault == Old).then(|| (rng.i64(0..=at), action(Backup))));
            if matches!(fault, Old | Lost) || (fault == Damaged && rng.bool()) {
                self.steps.extend([
                    (at, Action::Unplug { node }),
                    (at, action(fault)),
                    (until, Action::Start { node }),
                ]);
            } else {
                self.steps.extend([(at, action(fault)), (until, action(Well))]);
            }
        }
        self.steps.sort_by_key(|step| step.0);
        self
    }
}

impl World {
    pub fn hit_hub_disk(&mut self, hub: usize, fault: DiskFault) {
        let (now, relay) = (self.now, &mut self.relays[hub]);
        let (faults, disk) = (relay.disk.disk.faults(), &mut relay.disk);
        match fault {
            DiskFault::Backup => {
                disk.unconfirmed_but_held().into_iter().for_each(|write| self.hub_copies.note_write(hub, write, false));
                disk.image = (MemoryDisk::holding(disk.disk.files()), self.hub_copies.writes(hub));
            }
            DiskFault::Old | DiskFault::Lost if relay.process.is_some() => {}
            DiskFault::Old | DiskFault::Lost => {
                let (image, writes) = if fault == DiskFault::Old { disk.image.clone() } else { Default::default() };
                disk.disk = MemoryDisk::holding(image.files());
                disk.disk.set_faults(faults);
                self.hub_copies.destroy_after(hub, writes);
            }
            DiskFault::Damaged => {
                disk.damage();
                self.hub_copies.destroy_after(hub, 0);
            }
            DiskFault::Full => disk.disk.set_faults(Faults { capacity: Some(0), ..faults }),
            DiskFault::Slow => disk.delay = 1000,
            DiskFault::Hung => disk.delay = 30_000,
            DiskFault::Flaky => {
                let first = disk.disk.operations() + disk.rng.usize(0..10);
                disk.disk.set_faults(Faults { failing: first..first + disk.rng.usize(1..5), ..faults });
            }
            DiskFault::Failing => disk.disk.set_faults(Faults { failing: 0..usize::MAX, ..faults }),
            DiskFault::Well => {
                disk.disk.set_faults(Faults::default());
                (disk.delay, disk.due) = (8, if disk.due == NEVER { NEVER } else { disk.due.min(now + 8) });
            }
        }
        let lasts = disk.delay > 8 || disk.disk.faults().capacity.is_some() || !disk.disk.faults().failing.is_empty();
        let was = disk.faulty_until;
        disk.faulty_until = if lasts {
            NEVER
        } else if matches!(fault, DiskFault::Backup | DiskFault::Well) {
            was.min(now)
        } else {
            now
        };
    }

    pub fn serve_store(&mut self, hub: usize) -> Result<()> {
        let (now, disk) = (self.now, &mut self.relays[hub].disk);
        disk.due = now + IDLE;
        if self.net.host(Node::Hub(hub)) == Host::Paused {
            disk.due = now + IDLE / 10;
            return Ok(());
        }
        let writes = Vec::from_iter(disk.requests.iter().filter_map(|(id, it)| Some((*id, write_of(it)?.clone()))));
        let (replies, health) = disk.serve(now);
        for (id, write) in writes {
            if replies.contains(&(id, Reply::Written)) {
                self.hub_copies.note_write(hub, write, true);
            } else {
                disk.unconfirmed.push(write);
            }
        }
        let is_news = |told: Health| (told.damaged, &told.failure) != (health.damaged, &health.failure);
        if !is_news(std::mem::replace(&mut disk.told, health.clone())) && replies.is_empty() {
            return Ok(());
        }
        self.reply_from_store(hub, replies, &health)
    }
}
