//! The readings of one depot that must count, worked out from its acknowledgements as the contract says.
//!
//! Without a lost disk that is every acknowledged reading. With one, the readings that were not yet covered are gone,
//! and of those logged afterwards only the ones newer than all that their own sensor had covered count. An old copy must list
//! the others as [lost](super::losses), but for those that a [tally](Tallies) can have shown to be the very ones that were
//! covered. What it logged in that range or in covered time, and does count, is logged again after it. Other readings that the
//! source lists as lost do not count.
//!
//! Restored roots have covered less than the roots before them, and so may be unable to get readings that those had
//! counted. So a depot can have another history after each restore. If they name a point in its log that it has trimmed, it
//! cannot work out what it had reported there, and is reset as for a lost disk.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};

use super::archive::Holdings;
use super::corrections::Step;
use super::faults::{Faults, Node, Outage, clear_of, may_be_mistimed};
use super::fleet::Fleet;
use super::losses::{self, Cause, Destroyed, LostRange};
use super::record::{Sighting, Watched};
use super::violation::{Kind, Violations};
use super::{Ms, WORST_TIME_ERROR};

/// A process that finds its depot's coverage this old tells the roots which readings it counts, up to so many.
const TALLIES_AFTER: Ms = 5000;
const MOST_TALLIED: usize = 20_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reading {
    pub sensor: usize,
    pub time: Ms,
    pub value: f64,
}

#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// None if it added nothing.
    pub logged_at: Option<Ms>,
    /// The fleet that it was logged under.
    pub step: Step,
    pub logged: Vec<Reading>,
    pub rejected: Vec<Reading>,
}

/// A depot's disk was emptied or replaced by an old copy. The checker follows one loss for each depot.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Loss {
    pub at: Ms,
    /// How many batches had been sent by then.
    pub batches: usize,
    /// How many of them the old copy holds; none for an empty disk.
    pub copied: Option<usize>,
}

/// What one depot acknowledged, in order, and what was wrong with its replies.
#[derive(Clone, Default)]
pub struct Sent {
    pub batches: Vec<Batch>,
    pub loss: Option<Loss>,
    /// The checker follows one such stretch for each depot.
    pub destroyed: Option<Destroyed>,
    pub violations: Violations,
    /// When a reply came whose `logged_at` lay outside its request, and that `logged_at`.
    pub mistimed: Vec<(Ms, Ms)>,
    /// The real record is gone, and this one was made to fit the counts that the roots showed. It can only help to
    /// check the rows that other depots share.
    pub inferred: bool,
    /// What the archive has of it, if the run had one that can be read.
    pub archived: Option<Holdings>,
}

pub struct History {
    /// `logged_at` and the readings under it, in log order.
    pub batches: Vec<(Ms, Vec<Reading>)>,
    /// When the disk was lost, if it was.
    pub lost_at: Option<Ms>,
    /// After this time, `latest` and `previous` start afresh.
    pub reset_at: Option<Ms>,
    /// How many readings come before each batch, and then how many there are in all.
    counts: Vec<u64>,
    destroyed: Option<Destroyed>,
    /// The `logged_at` of every batch that was sent, and of those that are left out as lost.
    log_times: Vec<Option<Ms>>,
    left_out: Vec<Ms>,
    /// The log times at which an old copy took readings that were covered already.
    doubt: Option<LostRange>,
    /// An old copy has every reading that was logged by this time.
    pub copied_to: Option<Ms>,
    /// The `logged_at` and step of each batch that counts. An old copy of a disk may log under an old fleet, so it has none.
    steps: Vec<(Ms, Step)>,
    /// As in [`Sent`].
    pub mistimed: Vec<(Ms, Ms)>,
}

/// What the roots said that a depot had lost, between one restore and the next. It is checked with the sources.
#[derive(PartialEq)]
struct Claim {
    reset_at: Option<Ms>,
    lost: Vec<LostRange>,
    /// These roots were replaced before they had heard from the depot's new disk.
    ends_before_loss: bool,
}

impl Claim {
    fn of(depot: usize, restores: usize, sent: &Sent, watched: &Watched) -> Claim {
        let sightings = watched.depots[depot].sightings.iter().filter(|seen| seen.restores == restores);
        let mut sources = sightings.map(|seen| &seen.source);
        let reset_at = sources.clone().rev().find_map(|source| source.reset_at);
        let mut lost: Vec<_> = sources.clone().flat_map(|source| &source.lost).copied().collect();
        lost.sort_unstable();
        lost.dedup();
        let old_disk = sent.loss.map(|loss| sent.batches[..loss.batches].iter().map(|it| it.logged.len() as u64).sum());
        let was_replaced = restores < watched.restores && reset_at.is_none();
        let ends_before_loss = was_replaced && old_disk.is_some_and(|had| sources.all(|it| it.readings <= had));
        Claim { reset_at, lost, ends_before_loss }
    }
}

/// What roots could tell an empty depot that was waiting for its hub's other depots, if they were replaced before they
/// could show its `reset_at`.
#[derive(Clone, Copy)]
struct Told {
    /// The time of the newest reading that they covered.
    newest: Ms,
    /// When they last answered.
    until: Ms,
}

impl Told {
    fn before(restores: usize, depot: usize, sent: &Sent, watched: &Watched) -> Option<Told> {
        let loss = sent.loss.filter(|loss| loss.copied.is_none())?;
        let sightings = watched.depots[depot].sightings.iter();
        let last =
            sightings.filter(|it| it.restores + 1 == restores && it.until > loss.at).max_by_key(|it| it.until)?;
        let covered = sent.batches[..loss.batches].iter().filter(|batch| batch.logged_at <= last.source.covered_to);
        Some(Told { newest: covered.flat_map(|batch| &batch.logged).map(|it| it.time).max()?, until: last.until })
    }
}

/// The restarts of a lost disk after which it can have told the roots just which readings it counted, each by when the process
/// before had stopped. An old copy that is sent those again knows that they have counted, so they are not in doubt.
struct Tallies(Vec<Ms>);

impl Tallies {
    fn of(depot: usize, sent: &Sent, watched: &Watched, faults: &Faults) -> Tallies {
        let Some(loss) = sent.loss else { return Tallies(Vec::new()) };
        let covered = watched.depots[depot].sightings.iter().filter_map(|seen| seen.source.covered_to);
        let own = || faults.of(Node::Depot(depot));
        let wrong_clocks = Vec::from_iter(own().filter(|it| it.fault.is_clock()).map(|it| it.from..it.to));
        let finds_coverage_old = |restart: &&Outage| {
            let before = covered.clone().filter(|&time| time < restart.to).max();
            let after = covered.clone().filter(|&time| time >= restart.to).min();
            before
                .zip(after)
                .is_some_and(|(from, to)| to - from >= TALLIES_AFTER || !clear_of(&wrong_clocks, restart.to, to))
        };
        let restarts = own().filter(|it| it.fault.kills() && it.to < loss.at);
        Tallies(restarts.filter(finds_coverage_old).map(|it| it.from).collect())
    }

    /// Whether a reading can be in one of them, with the same value.
    fn can_name(&self, covered: &[Batch]) -> impl Fn(&Reading) -> bool + use<> {
        let key = |it: &Reading| (it.sensor, it.time, it.value.to_bits());
        let first_after = |&stop: &Ms| {
            let later = covered.iter().filter(move |batch| batch.logged_at > Some(stop));
            later.flat_map(|batch| &batch.logged).take(MOST_TALLIED)
        };
        let named: HashSet<_> = self.0.iter().flat_map(first_after).map(key).collect();
        move |reading| named.contains(&key(reading))
    }
}

/// One depot's histories, each with the numbers of restores after which it is true. Most depots have just one.
pub struct Histories(Vec<(History, Vec<usize>)>);

impl Histories {
    pub fn new(
        fleet: &Fleet,
        depot: usize,
        mut sent: Sent,
        watched: &Watched,
        faults: &Faults,
        found: &mut Violations,
    ) -> Histories {
        let name = &fleet.depots[depot].name;
        found.merge(std::mem::take(&mut sent.violations));
        let wrong_clocks = faults.wrong_clocks(Some(depot));
        for &(at, logged_at) in &sent.mistimed {
            if (logged_at - at).abs() > WORST_TIME_ERROR || !may_be_mistimed(&wrong_clocks, at, logged_at > at) {
                found.add(Kind::Clock, at, || format!("{name} logged at {logged_at}, outside its request"));
            }
        }

        let mut claims: Vec<(Claim, Vec<usize>)> = Vec::new();
        for restores in 0..=watched.restores {
            let claim = Claim::of(depot, restores, &sent, watched);
            match claims.last_mut() {
                Some((same, all)) if *same == claim => all.push(restores),
                _ => claims.push((claim, vec![restores])),
            }
        }
        // A depot gave its receipts once, by what it was told by the roots that first heard of its loss.
        let first_told = claims.iter().position(|(claim, _)| !claim.ends_before_loss);
        let told_earlier = first_told.and_then(|place| Told::before(claims[place].1[0], depot, &sent, watched));
        let tallies = Tallies::of(depot, &sent, watched, faults);
        let copies = std::iter::repeat_n(sent, claims.len());
        let history = |(place, ((claim, restores), sent))| {
            let found = if Some(place) == first_told { &mut *found } else { &mut Violations::default() };
            (History::new(name, sent, (claim, told_earlier), &tallies, found), restores)
        };
        Histories(claims.into_iter().zip(copies).enumerate().map(history).collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = (&History, &[usize])> {
        self.0.iter().map(|(history, restores)| (history, restores.as_slice()))
    }

    pub fn last(&self) -> &History {
        &self.0[self.0.len() - 1].0
    }
}

impl History {
    fn new(
        name: &str,
        sent: Sent,
        (claim, told): (Claim, Option<Told>),
        tallies: &Tallies,
        found: &mut Violations,
    ) -> History {
        let (Sent { batches: mut before, loss, destroyed, mistimed, .. }, reset_at) = (sent, claim.reset_at);
        let log_times = before.iter().map(|batch| batch.logged_at).collect();
        let mut after = before.split_off(loss.map_or(before.len(), |loss| loss.batches));
        let mut refused: Vec<Reading> = before.iter().flat_map(|batch| &batch.rejected).copied().collect();
        let has_trimmed = destroyed.is_some_and(|it| matches!(it.cause, Cause::Trimming));
        let was_trimmed_past = |time: Ms| has_trimmed && claim.lost.first().is_some_and(|range| time < range.0);
        let reset_at = reset_at.filter(|&time| loss.is_some() || was_trimmed_past(time));
        let copied_to = loss.and_then(|loss| before[..loss.copied?].iter().rev().find_map(|batch| batch.logged_at));
        match (loss, reset_at) {
            (Some(_), Some(reset_at)) => before.retain(|batch| batch.logged_at <= Some(reset_at)),
            (Some(_), None) if claim.ends_before_loss => after.clear(),
            (Some(loss), None) => before.truncate(loss.copied.unwrap_or(0)),
            (None, _) => {}
        }
        let covered = before.iter().filter(|_| reset_at.is_some()).flat_map(|batch| &batch.logged);
        let newest: HashMap<_, _> = covered.map(|it| (it.sensor, it.time)).collect();
        let counts = |reading: &Reading| Some(&reading.time) > newest.get(&reading.sensor);
        // A reset is shown as covering one millisecond more than the lost disk did.
        let afresh_at = reset_at.map(|reset_at| reset_at + 2);
        let was_empty = loss.is_some_and(|loss| loss.copied.is_none());
        let logged_with = |test: &dyn Fn(&Reading) -> bool| {
            let batches = after.iter().filter(|batch| !was_empty && batch.logged.iter().any(test));
            Vec::from_iter(batches.filter_map(|batch| batch.logged_at.max(afresh_at)))
        };
        let can_be_tallied = tallies.can_name(&before);
        let (repeats, unknown) =
            (logged_with(&|it| !counts(it)), logged_with(&|it| !counts(it) && !can_be_tallied(it)));
        let doubt = unknown.first().copied().zip(unknown.last().copied());
        // A tally may have been cut short, so the range may reach to any other repeat. A batch whose reply was lost is dated by
        // the log, which may show it as logged again.
        let is_listed = |&&(from, to): &&LostRange| {
            let repeats_at = |end: Ms| repeats.iter().filter(move |&&at| (0..=1).contains(&(at - end)));
            from <= to
                && repeats_at(from).any(|&at| doubt.is_none_or(|it| at <= it.0))
                && repeats_at(to).any(|&at| doubt.is_none_or(|it| at >= it.1))
        };
        let doubt = claim.lost.iter().find(is_listed).copied().or(doubt);
        for batch in &mut after {
            let was_covered = |reading: &Reading| told.is_some_and(|told| reading.time <= told.newest);
            let had_been_told = told.is_some_and(|told| batch.logged_at <= Some(told.until));
            let is_old = |reading: &&Reading| !counts(reading) || had_been_told && was_covered(reading);
            if let Some(old) = batch.logged.iter().find(is_old).filter(|_| was_empty) {
                found.add(Kind::Receipt, old.time, || format!("{name} logged {old:?} again on an empty disk"));
            }
            batch.logged.retain(counts);
            if !was_empty && batch.logged_at.is_some() {
                batch.logged_at = batch.logged_at.max(doubt.map(|doubt| doubt.1 + 1)).max(afresh_at);
            }
            refused.extend(batch.rejected.iter().filter(|reading| counts(reading) && !was_covered(reading)));
        }
        if let Some(good) = refused.first() {
            found.add(Kind::Receipt, good.time, || format!("{name} rejected {} such as {good:?}", refused.len()));
        }

        let trusted = before.iter().chain(after.iter().filter(|_| was_empty));
        let steps = trusted.filter_map(|batch| Some((batch.logged_at?, batch.step))).collect();
        let logged = |batch: Batch| Some((batch.logged_at?, batch.logged));
        let mut batches: Vec<_> = before.into_iter().chain(after).filter_map(logged).collect();
        if let Some([earlier, later]) = batches.array_windows().find(|[earlier, later]| later.0 < earlier.0) {
            found.add(Kind::Backward, earlier.0, || format!("{name} logged at {} after {}", later.0, earlier.0));
        }
        let left_out = batches.extract_if(.., |batch| losses::lists(&claim.lost, batch.0)).map(|it| it.0).collect();
        let mut counts = vec![0];
        for (_, readings) in &batches {
            counts.push(counts[counts.len() - 1] + readings.len() as u64);
        }
        History {
            batches,
            lost_at: loss.map(|loss| loss.at),
            reset_at,
            counts,
            destroyed,
            log_times,
            left_out,
            doubt,
            copied_to,
            steps,
            mistimed,
        }
    }

    pub fn destroyed(&self) -> Option<Destroyed> {
        self.destroyed
    }

    pub fn check_lost(&self, name: &str, seen: &Sighting, found: &mut Violations) {
        losses::check(name, seen, (self.destroyed, self.doubt), &self.log_times, &self.left_out, found);
    }

    /// The least and the greatest step that can be in force at `time`, going by the batches on either side of it.
    pub fn steps_at(&self, time: Option<Ms>) -> (Step, Step) {
        let (earlier, later) = self.steps.split_at(self.steps.partition_point(|batch| Some(batch.0) <= time));
        (earlier.last().map_or(0, |batch| batch.1), later.first().map_or(Step::MAX, |batch| batch.1))
    }

    /// How many batches "covered to `time`" means.
    pub fn batches_to(&self, time: Option<Ms>) -> usize {
        self.batches.partition_point(|batch| Some(batch.0) <= time)
    }

    pub fn readings_to(&self, time: Option<Ms>) -> u64 {
        self.counts[self.batches_to(time)]
    }

    pub fn readings(&self) -> u64 {
        self.counts[self.batches.len()]
    }

    /// Whether `time` is past the reset, if there was one.
    pub fn is_afresh(&self, time: Option<Ms>) -> bool {
        self.reset_at.is_some() && time > self.reset_at
    }
}
