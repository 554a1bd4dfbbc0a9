//! A simulated object store, and promise 8.
//!
//! A write takes a while, and lands even if its hub has died. Each is checked as it lands, to have only readings that the
//! root has counted, and under its marks just the records that the depot's disk had there. Each snapshot is checked to claim only
//! what has landed: every reading that counts and, at a depot that has lost nothing, every record of the covered log.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tiertrack_hub::{ArchiveReply, ArchiveRequest};
use tiertrack_protocol::answers::{Answers, Source};
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Batch, DepotId, Mark, Millis, Reading, Stretch, Time, Version};
use tiertrack_records::fetch::{Answer, End, Totals, by_boot};
use tiertrack_series::{Ranges, Upload, readings_in};
use tiertrack_store::{Limits, MemoryDisk, Origins};

use super::action::Action;
use super::clock::{EPOCH, Instant, NEVER};
use super::hub_copies::{Line, lines};
use super::net::Host;
use super::oracle::Demands;
use super::pick;
use super::plan::{Ending, Plan};
use super::roster::Node;
use super::truth::{DepotTruth, Fact, Logged};
use super::world::World;

const MOST_LAG: Millis = 120_000;
/// A backlog is archived at least this many times as fast as it built up.
const CATCH_UP: Millis = 10;
/// How soon a write is tried again, or its answer offered again to a paused hub.
const RETRY: Millis = 2000;

/// A hub's request, of any kind.
struct Write {
    hub: usize,
    /// Its hub has not restarted since.
    is_awaited: bool,
    request: ArchiveRequest,
    due: Instant,
}

/// One depot's part of the archive, and how the root has shown it.
#[derive(Default)]
struct Shelf {
    stored: HashSet<(u16, Time, i64)>,
    lost: Ranges,
    /// Every reading that any root has counted, with each log time and fleet that it has counted under.
    counted: HashMap<(u16, Time, i64), Vec<(Time, Version)>>,
    /// By boot and count, the records that are stored under their marks.
    records: HashSet<(u64, u64)>,
    was_restored: bool,
    /// How many of the depot's facts are in `counted`, and how many have been looked for in `stored`.
    noted: usize,
    checked: usize,
    /// How many had been looked for when the roots' backup was made. The disks of that day are what excuse those.
    checked_at_backup: usize,
    shown: Option<Time>,
    covered_to: Option<Time>,
    backlog_until: Instant,
}

pub struct Store {
    rng: Rng,
    pub down_until: Instant,
    writes: Vec<Write>,
    shelves: Vec<Shelf>,
    /// What it serves back. A hub's store answers the same asks.
    logs: tiertrack_store::Store,
    /// Readings that were checked to be stored, and that were excused.
    pub found: u64,
    pub excused: u64,
    /// Records that a hub had to ask their depot for.
    pub supplied: u64,
    /// Readings that were stored with no version of the fleet.
    pub without_fleet: u64,
    /// The depot, sensor and time of each reading that was stored, in a world with a checker of its own.
    pub named: HashSet<(usize, String, Time)>,
}

/// The archive knows a sensor by its name, whatever labels a disk logged it under.
fn key(logged: Logged) -> (u16, Time, i64) {
    (logged.device as u16, logged.reading.time, logged.reading.value)
}

fn lines_from(mut mark: Mark, batches: &[Batch]) -> impl Iterator<Item = Line> {
    batches.iter().flat_map(move |batch| {
        let parent = mark;
        mark = parent.after(batch);
        lines(parent, batch)
    })
}

impl Plan {
    /// Seven seeds in eight have an archive, which some lose for a while. The rest of each world is as it was.
    pub fn with_archive(mut self) -> Plan {
        let rng = &mut Rng::with_seed(self.seed ^ 0xa2c1_17e5);
        self.has_archive = rng.u32(0..8) > 0;
        self.tuning.archive_every = Duration::from_secs(pick(rng, &[2, 5, 5, 20, 60]));
        if self.has_archive && self.ending != Ending::Calm && rng.u32(0..3) == 0 {
            let at = rng.i64(0..=self.steps.last().map_or(0, |step| step.0));
            self.steps.push((at, Action::ArchiveDown { millis: pick(rng, &[5000, 40_000, 200_000]) }));
            self.steps.sort_by_key(|step| step.0);
        }
        self
    }
}

impl Store {
    pub fn new(seed: u64) -> Store {
        let (writes, shelves, named) = Default::default();
        let logs = tiertrack_store::Store::open(Box::new(MemoryDisk::default()), Limits::DEFAULT)
            .expect("that disk has no faults");
        Store {
            rng: Rng::with_seed(seed),
            logs,
            down_until: -1,
            writes,
            shelves,
            found: 0,
            excused: 0,
            supplied: 0,
            without_fleet: 0,
            named,
        }
    }

    fn keep(&mut self, depot: &str, stretches: Vec<Stretch>, totals: Option<Totals>) {
        self.logs.write(vec![tiertrack_store::Write { depot: depot.to_owned(), origin: None, stretches, totals }]);
        while self.logs.tend() {}
    }

    pub fn has(&self, depot: usize, logged: Logged) -> bool {
        self.shelves[depot].stored.contains(&key(logged))
    }

    pub fn next_due(&self) -> Instant {
        self.writes.iter().map(|write| write.due).min().unwrap_or(NEVER)
    }

    pub fn hub_stopped(&mut self, hub: usize) {
        self.writes.iter_mut().filter(|write| write.hub == hub).for_each(|write| write.is_awaited = false);
    }

    /// By depot, how many of its facts have been looked for.
    pub fn checked(&self) -> Vec<usize> {
        self.shelves.iter().map(|shelf| shelf.checked).collect()
    }

    /// The roots may now show less than they did.
    pub fn roots_restored(&mut self, checked: &[usize]) {
        for (depot, shelf) in self.shelves.iter_mut().enumerate() {
            (shelf.shown, shelf.noted, shelf.checked, shelf.was_restored) = (None, 0, 0, true);
            shelf.checked_at_backup = checked.get(depot).copied().unwrap_or(0);
        }
    }
}

impl World {
    /// Call after each step of a hub.
    pub fn start_writes(&mut self, hub: usize) {
        for request in self.relays[hub].process.iter_mut().flat_map(|process| process.archive_requests()) {
            let longest = pick(&mut self.store.rng, &[50, 50, 500, 3000]);
            let due = self.now + self.store.rng.i64(1..longest);
            self.store.writes.push(Write { hub, is_awaited: true, request, due });
        }
    }

    pub fn finish_write(&mut self) -> Result<()> {
        let place = self.store.writes.iter().position(|write| write.due <= self.now).expect("one was due");
        let write = self.store.writes.remove(place);
        let (node, is_down) = (Node::Hub(write.hub), self.now < self.store.down_until);
        let reply = match &write.request {
            ArchiveRequest::Store(..) if is_down => None,
            ArchiveRequest::Store(uploads, _) => Some(ArchiveReply::Stored { refused: self.shelve_all(uploads)? }),
            &ArchiveRequest::Fetch { id, ref depot, ask } => {
                let answer = if is_down { Answer::UNSURE } else { self.store.logs.fetch(depot, &Origins::All, ask) };
                Some(ArchiveReply::Fetched { id, answer })
            }
            ArchiveRequest::Totals { depot, totals } if !is_down => {
                self.store.keep(depot, Vec::new(), Some(totals.clone()));
                return Ok(());
            }
            _ => return Ok(()),
        };
        match reply.filter(|_| self.net.host(node) != Host::Paused) {
            _ if !write.is_awaited => {}
            Some(reply) => return self.reply_from_archive(write.hub, reply),
            None => self.store.writes.push(Write { due: self.now + RETRY, ..write }),
        }
        Ok(())
    }

    /// Returns the places of those that are refused.
    fn shelve_all(&mut self, uploads: &[Upload]) -> Result<Vec<usize>> {
        let mut refused = Vec::new();
        for (place, upload) in uploads.iter().enumerate() {
            match self.shelve(upload) {
                Err(error) if self.forger.is_none() => return Err(error),
                outcome => refused.extend(outcome.is_err().then_some(place)),
            }
        }
        Ok(refused)
    }

    fn shelve(&mut self, Upload { depot, sensors, piece }: &Upload) -> Result<()> {
        self.note(format_args!("{depot} is stored from {} to {}, less {:?}", piece.after, piece.to, piece.lost));
        let number: usize = depot[1..].parse()?;
        let batches = &piece.batches;
        let name_of = |reading: Reading| {
            let name = sensors.get(usize::from(reading.sensor)).filter(|name| !name.is_empty());
            name.context("the archive has a sensor with no name")
        };
        if let Some((mark, _)) = piece.marks {
            self.store.keep(depot, by_boot(End { mark, time: piece.after }, batches.to_vec()), None);
        }
        if self.has_own_checker {
            for reading in batches.iter().flat_map(readings_in) {
                self.store.named.insert((number, name_of(reading)?.clone(), reading.time));
            }
            return Ok(());
        }
        let has_changed_fleet = self.cursor_of(number).is_some_and(|cursor| cursor.fleet > 0);
        let shelf = self.store.shelves.get_mut(number).context("the archive has a depot that was never shown")?;
        let is_judged = self.forger.is_none();
        for (batch, reading) in batches.iter().flat_map(|batch| readings_in(batch).map(move |it| (batch, it))) {
            let name = name_of(reading)?;
            let device = self.oracle.roster.depots[number].device(name);
            let device = device.with_context(|| format!("the archive has a sensor under the wrong name: {name}"))?;
            let reading = (device as u16, reading.time, reading.value);
            let counted = shelf.counted.get(&reading).map_or(&[][..], Vec::as_slice);
            ensure!(
                !is_judged || !counted.is_empty(),
                "the archive has a reading that does not count: {depot} {reading:?}"
            );
            let fleet = piece.fleets.at(batch.logged_at);
            // The record of a change may be in a hole.
            let is_unknown = fleet.is_none()
                && has_changed_fleet
                && self.oracle.truths[number].breaks.iter().any(|it| batch.logged_at <= it.0);
            let is_its = |it: &(Time, Version)| it.0 == batch.logged_at && (Some(it.1) == fleet || is_unknown);
            ensure!(
                !is_judged || piece.marks.is_none() || counted.iter().any(is_its),
                "the archive has a reading under the wrong log time or fleet: {depot} {reading:?} at {} under {fleet:?}, not {counted:?}",
                batch.logged_at
            );
            shelf.stored.insert(reading);
            self.store.without_fleet += u64::from(fleet.is_none());
        }
        if let Some((parent, end)) = piece.marks.filter(|_| is_judged) {
            let lines = Vec::from_iter(lines_from(parent, batches));
            ensure!(
                batches.iter().fold(parent, Mark::after) == end,
                "a piece does not end at its mark: {depot} {end:?}"
            );
            let reported = self.hub_copies.log_at(number, end, piece.after);
            ensure!(
                reported.is_none_or(|log| log.ends_with(&lines)),
                "the archive has records of another log: {depot} up to {end:?}"
            );
            shelf.records.extend(lines.into_iter().map(|line| line.0));
        }
        shelf.lost = shelf.lost.union(&piece.lost);
        Ok(())
    }

    /// Call with each snapshot, once the oracle has followed it.
    pub fn check_archive(&mut self, answers: &Answers, demands: Demands) -> Result<()> {
        let Store { shelves, down_until, found, excused, .. } = &mut self.store;
        shelves.resize_with(self.oracle.truths.len(), Shelf::default);
        for source in answers.sources.iter().chain(&answers.retired).filter(|_| self.forger.is_none()) {
            let depot: usize = source.depot[1..].parse()?;
            ensure!(self.plan.has_archive || source.archived_to.is_none(), "there is no archive: {source:?}");
            let (shelf, truth) = (&mut shelves[depot], &self.oracle.truths[depot]);
            let (had_room, after) = (!self.sites[depot].was_full, shelf.shown.unwrap_or(-1));
            // Only a reset or damage can make the archive hold something else than the log itself.
            let to = source
                .archived_to
                .filter(|&to| to > after && !truth.has_lost_anything(had_room) && !shelf.was_restored);
            let mark = to.and_then(|_| self.control.state.cursor(depot as DepotId).mark);
            for line in mark.and_then(|mark| self.hub_copies.log_at(depot, mark, after)).into_iter().flatten() {
                let is_stored = Some(line.1) > to || shelf.records.contains(&line.0);
                ensure!(is_stored, "the archive lacks a record of the covered log: {line:?}, {source:?}");
            }
            shelf.follow(source, truth, had_room, found, excused).with_context(|| format!("{source:?}"))?;

            let lag = source.covered_to.unwrap_or(EPOCH) - source.archived_to.unwrap_or(EPOCH);
            let leaps = source.covered_to
                > shelf.covered_to.map(|before| before + 10_000 + self.plan.tuning.rest(source.stale_after));
            if leaps || source.stale || demands.fresh >> depot & 1 == 0 || self.now <= *down_until + RETRY {
                shelf.backlog_until = shelf.backlog_until.max(self.now + lag / CATCH_UP);
            }
            shelf.covered_to = source.covered_to;
            let is_due = self.plan.has_archive && self.now > shelf.backlog_until;
            ensure!(!is_due || lag <= MOST_LAG, "the archive is behind: by {lag} ms, {source:?}");
        }
        Ok(())
    }

    /// How many of the readings that count at a depot are not in the archive.
    #[cfg(test)]
    pub fn unstored(&self, depot: usize) -> usize {
        let facts = self.oracle.truths[depot].facts.iter();
        facts.filter(|it| !self.store.has(depot, it.logged)).count()
    }

    /// For a network at rest.
    pub fn check_all_archived(&self) -> Result<()> {
        for depot in self.oracle.roster.working_depots().filter(|_| self.plan.has_archive) {
            let (checked, facts) = (self.store.shelves[depot].checked, &self.oracle.truths[depot].facts);
            ensure!(checked == facts.len(), "a reading was never archived: d{depot} {:?}", facts[checked]);
            // A copy may have passed over what the depot's own disk has.
            let held = self.held_in_reach((Node::Depot(depot), depot), 0)?;
            for Fact { logged, .. } in facts.iter().filter(|it| !self.store.has(depot, it.logged)) {
                let may_be_lost = self.oracle.truths[depot].may_have_lost(logged, false);
                ensure!(may_be_lost, "a reading on the disk was never archived: d{depot} {logged:?}");
                let is_held = held.contains(&(logged.mark.boot, logged.mark.count));
                ensure!(!is_held, "a reading that a disk in reach holds was never archived: d{depot} {logged:?}");
            }
        }
        Ok(())
    }
}

impl Shelf {
    fn follow(
        &mut self,
        source: &Source,
        truth: &DepotTruth,
        had_room: bool,
        found: &mut u64,
        excused: &mut u64,
    ) -> Result<()> {
        ensure!(source.archived_to >= self.shown, "archived_to moved backward: from {:?}", self.shown);
        ensure!(source.archived_to <= source.covered_to, "archived_to has passed covered_to");
        self.shown = source.archived_to;
        ensure!(source.unarchived.is_none() || truth.has_lost_anything(had_room), "a loss is shown that never was");
        let new = &truth.facts[std::mem::replace(&mut self.noted, truth.facts.len())..];
        for Fact { logged, .. } in new {
            self.counted.entry(key(*logged)).or_default().push((logged.logged_at, logged.fleet));
        }

        for fact in truth.facts[self.checked..].iter().take_while(|fact| Some(fact.logged.logged_at) <= self.shown) {
            self.checked += 1;
            if self.stored.contains(&key(fact.logged)) {
                *found += 1;
                continue;
            }
            let at = fact.logged.logged_at;
            // A disk that has come back owes what another passed over, until the archive gets past its reset.
            let is_owed = self.checked <= self.checked_at_backup && self.shown <= source.reset_at;
            ensure!(
                truth.may_have_lost(&fact.logged, had_room) || is_owed,
                "the archive lacks a reading: {:?}",
                fact.logged
            );
            let is_owned_up_to = Ranges::of(at - 1, at).without(&self.lost).is_empty();
            ensure!(is_owned_up_to, "the archive hides that it lacks a reading: {:?}", fact.logged);
            ensure!(source.unarchived.is_some_and(|it| it.to >= at), "a loss is not shown: {:?}", fact.logged);
            *excused += 1;
        }
        Ok(())
    }
}
