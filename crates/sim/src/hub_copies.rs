//! Judges hubs' copies of the depots' logs, and `copied_to`.
//!
//! What a log held is read from the depot's own disk whenever it reports. What a hub's disk should hold is what it was seen to
//! take, less what the plan has destroyed since. So neither rests on the word of a hub or a root.
//!
//! - Every batch that is covered up to `copied_to` has been on a hub's disk, unless it had left its depot's. When all is well it is on two.
//! - A hub's disk gives back all that it took, after the worst power cut, and gives nothing but the covered log.
//! - `copied_to` is `covered_to` when all is well, or close behind if hubs are far apart.
//! - At rest, a depot's home and a hub that watches that have all of its log.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::ControlFlow;

use anyhow::{Context, Result, ensure};
use tiertrack_protocol::Cursor;
use tiertrack_protocol::answers::{Answers, Source};
use tiertrack_query::{Batch, DepotId, Log, Mark, Millis, Reading, Record, Time};
use tiertrack_series::Ranges;
use tiertrack_store::{Query, Store, Write};

use super::clock::Instant;
use super::gap::Gap;
use super::net::{Host, Weather};
use super::oracle::Demands;
use super::roster::Node;
use super::world::World;

/// After a fault, what promise 6 allows and a few beats more.
const CAUGHT_UP_WITHIN: Millis = 40_000;

/// A step of coverage that is this long, or has more readings than the slowest link carries in a second, is a backlog.
const BACKLOG: (Millis, u64) = (10_000, 125);

/// Hubs that are no further apart than this, one way, and that lose no packets, always answer in time for a report.
const WIRED: Millis = 20;

/// A hub waits no longer for a second copy.
const LONGEST_WAIT: Millis = 5000;

/// A record, by its boot and count.
pub type Line = ((u64, u64), Time, Result<Reading, Record>);

/// All that one depot's disks have reported.
#[derive(Default)]
struct Reported {
    /// By its own boot and count, each batch and the mark before it.
    batches: HashMap<(u64, u64), (Mark, Batch)>,
    /// After damage to a log's end, a boot may give a mark that was never covered to other records.
    reused: BTreeSet<u64>,
    /// By boot of the process, the log time up to which its disk has been read.
    read_to: BTreeMap<u64, Time>,
    /// The last `copied_to`, up to which it has been checked.
    copied_to: Option<Time>,
    /// Its last `covered_to` and `readings`, and when it last had a backlog.
    covered: (Option<Time>, u64),
    backlog_at: Instant,
    /// Each `covered_to` that `copied_to` need not have reached yet, with when it was shown.
    not_due: VecDeque<(Instant, Option<Time>)>,
    /// The hub that it was last shown under, when that last changed, and when a link that its records take last had trouble.
    hub: Option<usize>,
    moved_at: Option<Instant>,
    troubled_at: Option<Instant>,
}

/// One write that a hub's disk took: the depot, the boot, the counts, whether the plan has spared it, and any hub that passed it on.
type Taken = (usize, u64, (u64, u64), bool, Option<Node>);

#[derive(Default)]
pub struct HubCopies {
    depots: BTreeMap<usize, Reported>,
    taken: BTreeMap<usize, Vec<Taken>>,
    /// By depot and boot, the counts that any hub has ever taken.
    ever_taken: HashMap<(usize, u64), Ranges>,
    /// The same for each hub.
    taken_by: HashMap<(usize, u64), BTreeMap<usize, Ranges>>,
    /// When a link last had trouble, and when a hub was last down or unwatched.
    troubled_at: Option<Instant>,
    unwatched_at: Option<Instant>,
    /// Records that were checked to have been copied, that were excused, and that were read back.
    counts: [u64; 3],
}

pub fn lines(parent: Mark, batch: &Batch) -> impl Iterator<Item = Line> {
    let records = batch.readings.iter().copied().map(Ok).chain(batch.others.iter().cloned().map(Err));
    (parent.count + 1..)
        .zip(records.take(batch.len()))
        .map(|(count, record)| ((batch.boot, count), batch.logged_at, record))
}

fn counts(parent: Mark, batch: &Batch) -> Ranges {
    Ranges::of(parent.count as i64, (parent.count + batch.len() as u64) as i64)
}

impl Reported {
    /// The batches of the log that ends at a mark, newest first, as far as any disk has shown them.
    fn back_from(&self, mark: Mark) -> impl Iterator<Item = &(Mark, Batch)> {
        let get = |mark: Mark| self.batches.get(&(mark.boot, mark.count));
        std::iter::successors(get(mark), move |(parent, _)| get(*parent)).filter(|it| !self.reused.contains(&it.1.boot))
    }
}

impl HubCopies {
    /// Call when a process with this `boot` reports up to a log time.
    pub fn note_report(&mut self, depot: usize, boot: u64, disk: &dyn Log, to: Time) -> Result<()> {
        let Reported { batches, reused, read_to, .. } = self.depots.entry(depot).or_default();
        let after = read_to.insert(boot, to).filter(|&after| after < to).unwrap_or(-1);
        disk.batches(after, to, &mut |parent, batch| {
            let own = (parent, batch.clone());
            let earlier = batches.insert((batch.boot, parent.after(batch).count), own.clone());
            reused.extend(earlier.filter(|earlier| *earlier != own).map(|_| batch.boot));
            ControlFlow::Continue(())
        })?;
        Ok(())
    }

    /// The disk owes it from now on, if it `was_confirmed`.
    /// The records after a log time in the log that ends at a mark, if its disks have shown them all beyond doubt.
    pub fn log_at(&self, depot: usize, mut mark: Mark, after: Time) -> Option<Vec<Line>> {
        let (reported, mut batches) = (self.depots.get(&depot)?, Vec::new());
        while mark.count > 0 {
            let (parent, batch) =
                reported.batches.get(&(mark.boot, mark.count)).filter(|_| reported.reused.is_empty())?;
            if batch.logged_at <= after {
                break;
            }
            batches.push((*parent, batch));
            mark = *parent;
        }
        Some(batches.into_iter().rev().flat_map(|(parent, batch)| lines(parent, batch)).collect())
    }

    pub fn note_write(&mut self, hub: usize, write: Write, was_confirmed: bool) {
        let Some(depot) = write.depot.get(1..).and_then(|number| number.parse().ok()) else { return };
        let origin = write.origin.and_then(|name| name.parse().ok());
        for stretch in write.stretches {
            let (boot, counts) = (stretch.boot(), (stretch.parent.count, stretch.end().count));
            self.taken.entry(hub).or_default().push((depot, boot, counts, was_confirmed, origin));
            let own = self.taken_by.entry((depot, boot)).or_default().entry(hub).or_default();
            for ever in [self.ever_taken.entry((depot, boot)).or_default(), own] {
                *ever = ever.union(&Ranges::of(counts.0 as i64, counts.1 as i64));
            }
        }
    }

    /// How many writes a hub's disk has taken.
    pub fn writes(&self, hub: usize) -> usize {
        self.taken.get(&hub).map_or(0, Vec::len)
    }

    /// The depot, the boot and the counts of each write that a hub's disk has taken, and that the plan has spared.
    pub fn spared(&self, hub: usize) -> impl Iterator<Item = (usize, u64, (u64, u64))> {
        self.spared_from(hub, |_| true)
    }

    /// Those of them that some hubs passed on. `None` stands for the depot itself.
    pub fn spared_from(
        &self,
        hub: usize,
        is_from: impl Fn(Option<Node>) -> bool,
    ) -> impl Iterator<Item = (usize, u64, (u64, u64))> {
        self.taken.get(&hub).into_iter().flatten().filter(move |it| it.3 && is_from(it.4)).map(|it| (it.0, it.1, it.2))
    }

    /// The plan may have destroyed all but so many of them.
    pub fn destroy_after(&mut self, hub: usize, writes: usize) {
        self.taken.entry(hub).or_default().iter_mut().skip(writes).for_each(|taken| taken.3 = false);
    }

    /// `copied_to` may now be less than it was.
    pub fn roots_restored(&mut self) {
        self.depots.values_mut().for_each(|depot| (depot.copied_to, depot.not_due) = Default::default());
    }

    pub fn outcomes(&self) -> impl Iterator<Item = (&'static str, u64)> {
        ["records_copied", "records_gone_uncopied", "records_read_back"].into_iter().zip(self.counts)
    }

    /// Checks that a store gives nothing but the log at `mark`, and all of it that `must_have`.
    fn audit(
        &mut self,
        store: &mut Store,
        depot: usize,
        mark: Mark,
        must_have: impl Fn(Mark, &Batch) -> bool,
    ) -> Result<()> {
        let Some(reported) = self.depots.get(&depot) else { return Ok(()) };
        let log = Vec::from_iter(reported.back_from(mark));
        // A store that lacks the start of a boot cannot trace past it, so each boot is read from its own last mark.
        for boot in log.chunk_by(|a, b| a.1.boot == b.1.boot) {
            let (end, first) = (boot[0].0.after(&boot[0].1), &boot[boot.len() - 1]);
            let query = Query::new(&Node::Depot(depot).name(), end, first.1.logged_at - 1, Time::MAX);
            let mut held = BTreeMap::new();
            for stretch in store.read(&query).stretches.iter().filter(|it| it.boot() == end.boot) {
                stretch.batches.iter().fold(stretch.parent, |parent, batch| {
                    held.extend(lines(parent, batch).filter(|it| it.0.1 > first.0.count).map(|it| (it.0, it)));
                    parent.after(batch)
                });
            }
            for (parent, batch) in boot {
                let is_owed = must_have(*parent, batch);
                for line in lines(*parent, batch) {
                    let copy = held.remove(&line.0);
                    ensure!(copy.is_some() || !is_owed, "a hub's copy lacks a record: d{depot} {line:?}");
                    ensure!(
                        copy.as_ref().is_none_or(|it| *it == line),
                        "a hub's copy differs: d{depot} {copy:?}, {line:?}"
                    );
                    self.counts[2] += u64::from(copy.is_some());
                }
            }
            ensure!(held.is_empty(), "a hub's copy has a record of another log: d{depot} {:?}", held.first_key_value());
        }
        Ok(())
    }
}

impl World {
    fn judges_copies(&self) -> bool {
        self.forger.is_none() && !self.has_own_checker
    }

    pub fn cursor_of(&self, depot: usize) -> Option<Cursor> {
        let state = &self.control.state;
        (depot < state.catalog().depots.len()).then(|| state.cursor(depot as DepotId))
    }

    /// The marks of the batches that a depot's disk has now, after a log time.
    fn on_disk(&mut self, depot: usize, after: Time) -> Result<BTreeSet<(u64, u64)>> {
        let mut marks = BTreeSet::new();
        self.sites[depot].disk().batches(after, Time::MAX, &mut |parent, batch| {
            marks.insert((batch.boot, parent.count));
            ControlFlow::Continue(())
        })?;
        Ok(marks)
    }

    /// Call with each snapshot.
    pub fn check_copied_to(&mut self, answers: &Answers, demands: Demands) -> Result<()> {
        let disks_well_at = self.relays.iter().map(|relay| relay.disk.faulty_until).max();
        let is_well =
            self.now.saturating_sub(CAUGHT_UP_WITHIN) > disks_well_at.max(self.faulted_at).unwrap_or(0).max(0);
        let is_up = |hub: usize| self.net.host(Node::Hub(hub)) == Host::Up && self.oracle.roster.hubs[hub];
        let is_watched = |hub: usize| is_up(hub) && self.relays.iter().any(|relay| relay.watched.contains(&hub));
        let (is_clear, are_watched) = (self.net.troubles.is_empty(), (0..self.relays.len()).all(is_watched));
        let HubCopies { troubled_at, unwatched_at, .. } = &mut self.hub_copies;
        let [is_clear, are_watched] = [(troubled_at, is_clear), (unwatched_at, are_watched)].map(|(at, is_well)| {
            *at = if is_well { *at } else { Some(self.now) };
            at.is_none_or(|at| self.now - at > CAUGHT_UP_WITHIN)
        });
        let has_watchers = self.plan.weather.loss_percent == 0 && is_clear && are_watched;
        for source in answers.sources.iter().filter(|_| self.judges_copies()).collect::<Vec<_>>() {
            let (depot, copied_to): (usize, _) = (source.depot[1..].parse()?, source.copied_to);
            let leeway = self.leeway_to_copy(depot, source);
            let reported = self.hub_copies.depots.entry(depot).or_default();
            let (covered_to, readings) = std::mem::replace(&mut reported.covered, (source.covered_to, source.readings));
            if source.stale
                || source.covered_to > covered_to.map(|to| to + BACKLOG.0 + self.plan.tuning.rest(source.stale_after))
                || source.readings > readings + BACKLOG.1
            {
                reported.backlog_at = self.now;
            }
            let is_current =
                is_well && self.now > reported.backlog_at + CAUGHT_UP_WITHIN && demands.fresh >> depot & 1 == 1;
            // What a quiet depot's report went without is a whole rest, and it reports again as soon as that is copied.
            let is_recent = source.covered_to > Some(answers.time - leeway) && leeway > 0;
            let leeway = if is_recent { leeway + self.plan.tuning.rest(source.stale_after) } else { leeway };
            reported.not_due.push_back((self.now, source.covered_to));
            let due = std::iter::from_fn(|| reported.not_due.pop_front_if(|it| it.0 <= self.now - leeway)).last();
            ensure!(copied_to <= source.covered_to, "copied_to has passed covered_to: {source:?}");
            ensure!(!is_current || copied_to >= due.and_then(|it| it.1), "copied_to is behind: {source:?}");
            self.oracle.gaps.extend((is_current && copied_to < source.covered_to).then_some(Gap::CopiedToTrails));
            let checked_to =
                std::mem::replace(&mut self.hub_copies.depots.entry(depot).or_default().copied_to, copied_to);
            ensure!(copied_to >= checked_to, "copied_to moved backward: from {checked_to:?}, {source:?}");
            if copied_to > checked_to {
                self.check_copied(depot, checked_to.unwrap_or(-1), copied_to.unwrap_or(-1))?;
            }
            if let Some((after, to)) = checked_to.zip(copied_to).filter(|_| is_current && has_watchers) {
                self.check_copied_twice(depot, after, to)?;
            }
        }
        Ok(())
    }

    /// How long a source's `copied_to` may take to follow. If the depot moves meanwhile, its new hub takes as long again.
    fn leeway_to_copy(&mut self, depot: usize, source: &Source) -> Millis {
        let hub = (0..self.relays.len()).find(|&hub| source.hub == Node::Hub(hub).name());
        let is_troubled = hub.filter(|_| !self.net.troubles.is_empty()).is_some_and(|hub| {
            let watchers = (0..self.relays.len()).filter(|&other| self.relays[other].watched.contains(&hub));
            let others =
                watchers.map(Node::Hub).chain((0..self.plan.roots).map(Node::Root)).chain([Node::Depot(depot)]);
            self.net.troubles_between(hub, &Vec::from_iter(others)).next().is_some()
        });
        let (now, reported) = (self.now, self.hub_copies.depots.entry(depot).or_default());
        reported.moved_at =
            if std::mem::replace(&mut reported.hub, hub) == hub { reported.moved_at } else { Some(now) };
        reported.troubled_at = if is_troubled { Some(now) } else { reported.troubled_at };
        let Weather { latency, loss_percent, .. } = self.plan.weather;
        if latency <= WIRED && loss_percent == 0 && reported.troubled_at < Some(now - CAUGHT_UP_WITHIN) {
            return 0;
        }
        let once = LONGEST_WAIT + self.plan.tuning.beat.as_millis();
        if reported.moved_at > Some(now - 2 * once) { 2 * once } else { once }
    }

    pub fn check_copied_twice(&self, depot: usize, after: Time, to: Time) -> Result<()> {
        let Some(mark) = self.cursor_of(depot).and_then(|cursor| cursor.mark) else { return Ok(()) };
        let batches = self.hub_copies.depots[&depot].back_from(mark).take_while(|it| it.1.logged_at > after);
        for (parent, batch) in batches.filter(|it| it.1.logged_at <= to) {
            let hubs = self.hub_copies.taken_by.get(&(depot, batch.boot)).into_iter().flat_map(BTreeMap::values);
            let copies = hubs.filter(|taken| counts(*parent, batch).without(taken).is_empty()).count();
            ensure!(copies >= 2, "a record has no second copy: d{depot} at {}, copied to {to}", batch.logged_at);
        }
        Ok(())
    }

    fn check_copied(&mut self, depot: usize, after: Time, to: Time) -> Result<()> {
        let Some(Cursor { mark: Some(mark), broke_at, hole, .. }) = self.cursor_of(depot) else { return Ok(()) };
        // A second machine that has had to break cannot give what only the first has. The source must show that as a hole.
        let hole = hole.filter(|_| self.copies.contains_key(&depot));
        let is_in_hole = |time| Some(time) <= broke_at && hole.is_some_and(|(from, to)| (from..=to).contains(&time));
        let HubCopies { depots, ever_taken, counts: totals, .. } = &mut self.hub_copies;
        let mut uncopied = Vec::new();
        for (parent, batch) in depots[&depot].back_from(mark).take_while(|it| it.1.logged_at > after) {
            let taken = ever_taken.get(&(depot, batch.boot));
            let is_copied = taken.is_some_and(|taken| counts(*parent, batch).without(taken).is_empty());
            totals[usize::from(!is_copied)] += if batch.logged_at <= to { batch.len() as u64 } else { 0 };
            let is_owed = !is_copied && batch.logged_at <= to && !is_in_hole(batch.logged_at);
            uncopied.extend(is_owed.then_some((batch.boot, parent.count)));
        }
        if uncopied.is_empty() {
            return Ok(());
        }
        // The disk that the hub asked may have been another than has the name now.
        let (on_disk, has_had_others) = (self.on_disk(depot, after)?, self.has_had_other_disks(depot));
        let kept = uncopied.iter().find(|batch| on_disk.contains(batch) && !has_had_others);
        ensure!(kept.is_none(), "a record is on no hub's disk: d{depot} {kept:?}, though it is copied to {to}");
        Ok(())
    }

    /// Whether the plan has put an image of its disk back, or started a copy of it.
    fn has_had_other_disks(&self, depot: usize) -> bool {
        use super::action::Action::{Displace, Restore};
        self.plan.steps.iter().any(|step| step.1 == Restore { depot } || step.1 == Displace { depot })
    }

    /// Checks what a hub's disk would give after a power cut. Call when it has stopped, and at the end.
    pub fn audit_hub_disk(&mut self, hub: usize) -> Result<()> {
        let mut owed: HashMap<(usize, u64), Vec<(i64, i64)>> = HashMap::new();
        for &(depot, boot, (after, to), ..) in self.hub_copies.taken.get(&hub).into_iter().flatten().filter(|it| it.3) {
            owed.entry((depot, boot)).or_default().push((after as i64, to as i64));
        }
        let owed: HashMap<_, _> = owed.into_iter().map(|(key, counts)| (key, Ranges::from(counts))).collect();
        let mut store = self.relays[hub].disk.durable()?;
        for depot in 0..if self.judges_copies() { self.sites.len() } else { 0 } {
            let Some(mark) = self.cursor_of(depot).and_then(|cursor| cursor.mark) else { continue };
            let was_taken = |parent, batch: &Batch| {
                owed.get(&(depot, batch.boot)).is_some_and(|owed| counts(parent, batch).without(owed).is_empty())
            };
            self.hub_copies.audit(&mut store, depot, mark, was_taken).with_context(|| format!("at h{hub}"))?;
        }
        Ok(())
    }

    /// For a network at rest.
    pub fn check_all_copied(&mut self) -> Result<()> {
        let mut stores = self.relays.iter().map(|relay| relay.disk.durable()).collect::<Result<Vec<_>>>()?;
        for depot in Vec::from_iter(self.oracle.roster.working_depots().filter(|_| self.judges_copies())) {
            let Some((cursor, mark)) = self.cursor_of(depot).and_then(|it| Some((it, it.mark?))) else { continue };
            ensure!(cursor.copied_to == Some(cursor.time), "copied_to has not caught up: d{depot} {cursor:?}");
            let (home, on_disk) = (self.oracle.roster.depots[depot].home, self.on_disk(depot, -1)?);
            let is_watcher =
                |&hub: &usize| self.relays[hub].watched.contains(&home) && self.net.host(Node::Hub(hub)) == Host::Up;
            for hub in Vec::from_iter((0..stores.len()).filter(is_watcher).chain([home])) {
                let is_kept = |parent: Mark, batch: &Batch| on_disk.contains(&(batch.boot, parent.count));
                self.hub_copies
                    .audit(&mut stores[hub], depot, mark, is_kept)
                    .with_context(|| format!("at h{hub}, at rest"))?;
            }
        }
        Ok(())
    }
}
