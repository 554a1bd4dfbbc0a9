//! The readings of one depot that count, each with the log time at which it does.
//!
//! That is each distinct reading that it acknowledged, at its first receipt's time. Where a fault or a move lets a reading count later
//! or elsewhere, the depot's log at the close gives the times, once it has been [held to the receipts](super::witness).
//!
//! What has counted is final, so one history holds for the whole run, whatever was restored in it.

use std::collections::{HashMap, HashSet};

use super::corrections::Step;
use super::faults::Faults;
use super::fleet::Fleet;
use super::holes::{self, Break};
use super::record::Watched;
use super::sent::{Reading, Sent};
use super::violation::{Kind, Violations};
use super::witness::Witness;
use super::{Ms, clocks};

pub struct History {
    /// `logged_at` and the readings under it, in log order. Those of one batch are in order of time.
    pub batches: Vec<(Ms, Vec<Reading>)>,
    /// How many readings come before each batch, and then how many there are in all.
    counts: Vec<u64>,
    /// Log times at which the fleet's step is known.
    steps: Vec<(Ms, Step)>,
    /// Each has an empty batch.
    pub(super) breaks: Vec<Break>,
    /// The log times of the batches of which no copy need be left.
    pub(super) destroyed: Vec<Ms>,
}

impl History {
    /// Adds to `found` whatever is wrong with the depot's receipts, or with its log.
    pub fn of(
        fleet: &Fleet,
        depot: usize,
        sent: &Sent,
        watched: &Watched,
        faults: &Faults,
        found: &mut Violations,
    ) -> History {
        let name = &fleet.depots[depot].name;
        found.merge(sent.violations.clone());
        clocks::check_receipts(name, depot, sent, watched, faults, found);
        let refused = Vec::from_iter(sent.batches.iter().flat_map(|batch| &batch.rejected));
        if let Some(good) = refused.first() {
            found.add(Kind::Receipt, good.time, || format!("{name} rejected {} such as {good:?}", refused.len()));
        }

        // Another disk's receipts may be dated before the first's, so only its log is held to an order.
        let by_receipts =
            History::by_receipts(fleet, sent, sent.losses.first().map_or(sent.batches.len(), |it| it.batches));
        let by_log = sent.log.as_ref().map(|log| {
            let (batches, steps) = Witness { fleet, depot, sent, watched, faults }.check(log, found);
            History::new(in_order_of_receipts(fleet, sent, batches), steps)
        });
        for History { batches, .. } in [&by_receipts].into_iter().chain(&by_log) {
            if let Some([earlier, later]) = batches.array_windows().find(|[earlier, later]| later.0 < earlier.0) {
                found.add(Kind::Backward, earlier.0, || format!("{name} logged at {} after {}", later.0, earlier.0));
            }
        }
        let History { mut batches, steps, .. } = by_log.unwrap_or(by_receipts);
        fleet.give_own_labels(&watched.corrected_at, batches.iter_mut().flat_map(|batch| &mut batch.1));
        let sightings = &watched.depots[depot].sightings;
        let (breaks, log_times) = (holes::breaks(sightings), Vec::from_iter(batches.iter().map(|batch| batch.0)));
        let destroyed = holes::Case { name, depot, sightings, sent, faults }.check(&breaks, &log_times, found);
        for Break { at, .. } in &breaks {
            batches.insert(batches.partition_point(|batch| batch.0 < *at), (*at, Vec::new()));
        }
        History { breaks, destroyed, ..History::new(batches, steps) }
    }

    /// How many breaks have ended its sensors' stays by a log time.
    pub(super) fn stay_at(&self, time: Option<Ms>) -> usize {
        self.breaks.partition_point(|it| Some(it.at) <= time)
    }

    pub(super) fn new(mut batches: Vec<(Ms, Vec<Reading>)>, steps: Vec<(Ms, Step)>) -> History {
        let mut counts = vec![0];
        for (_, readings) in &mut batches {
            readings.sort_by_key(|reading| reading.time);
            counts.push(counts[counts.len() - 1] + readings.len() as u64);
        }
        History { batches, counts, steps, breaks: Vec::new(), destroyed: Vec::new() }
    }

    /// Of the first so many batches.
    fn by_receipts(fleet: &Fleet, sent: &Sent, count: usize) -> History {
        let (mut seen, mut batches, mut steps) = (HashSet::new(), Vec::new(), Vec::new());
        for (logged_at, batch) in sent.batches[..count].iter().filter_map(|batch| Some((batch.logged_at?, batch))) {
            let new = batch.taken.iter().filter(|it| seen.insert((fleet.name_of(it.sensor), it.time)));
            batches.push((logged_at, new.copied().collect()));
            steps.push((logged_at, batch.step));
        }
        History::new(batches, steps)
    }

    /// Each reading with its log time, and whether it was then its sensor's newest.
    pub fn arrivals<'a>(&'a self, fleet: &'a Fleet) -> impl Iterator<Item = (Ms, Reading, bool)> + 'a {
        let mut newest = HashMap::new();
        let all = self.batches.iter().flat_map(|(at, readings)| readings.iter().map(move |&reading| (*at, reading)));
        all.map(move |(at, reading)| {
            let newest = newest.entry((fleet.name_of(reading.sensor), self.stay_at(Some(at)))).or_insert(Ms::MIN);
            *newest = reading.time.max(*newest);
            (at, reading, *newest == reading.time)
        })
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
}

/// A log's lines do not say which of one millisecond came first, and so which were late. Their receipts do, unless they have been logged again.
fn in_order_of_receipts(fleet: &Fleet, sent: &Sent, batches: Vec<(Ms, Vec<Reading>)>) -> Vec<(Ms, Vec<Reading>)> {
    let mut receipts = HashMap::<_, Vec<_>>::new();
    sent.batches.iter().for_each(|batch| receipts.entry(batch.logged_at).or_default().push(&batch.taken));
    let (key, mut parts) = (|it: &Reading| (fleet.name_of(it.sensor), it.time), Vec::new());
    for (at, mut rest) in batches {
        for taken in receipts.get(&Some(at)).and_then(|all| all.split_last()).into_iter().flat_map(|it| it.1) {
            let own = HashSet::<_>::from_iter(taken.iter().map(key));
            let part = Vec::from_iter(rest.extract_if(.., |it| own.contains(&key(it))));
            parts.extend((!part.is_empty()).then_some((at, part)));
        }
        parts.push((at, rest));
    }
    parts
}
