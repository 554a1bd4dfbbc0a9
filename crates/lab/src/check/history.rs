//! The readings of one depot that must count, worked out from its acknowledgements as the contract says.
//!
//! Without a lost disk that is every acknowledged reading. With one, the readings that were not yet covered are gone,
//! and of those logged afterwards only the ones newer than all that was covered count.

use serde::{Deserialize, Serialize};

use super::faults::{Fault, Faults, Node, may_be_mistimed};
use super::fleet::Fleet;
use super::violation::{Kind, Violations};
use super::{GRACE, Ms};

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
    pub violations: Violations,
    /// When a reply came whose `logged_at` lay outside its request, and that `logged_at`.
    pub mistimed: Vec<(Ms, Ms)>,
    /// The real record is gone, and this one was made to fit the counts that the roots showed. It can only help to
    /// check the rows that other depots share.
    pub inferred: bool,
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
}

impl History {
    /// `reset_at` is what the root showed last. Whether it is the right time is checked with the sources.
    pub fn new(
        fleet: &Fleet,
        depot: usize,
        sent: Sent,
        reset_at: Option<Ms>,
        faults: &Faults,
        found: &mut Violations,
    ) -> History {
        let Sent { batches: mut before, loss, violations, mistimed, .. } = sent;
        let name = &fleet.depots[depot].name;
        found.merge(violations);
        let wrong_clocks = faults.wrong_clocks(Some(depot));
        for (at, logged_at) in mistimed.into_iter().filter(|&(at, it)| !may_be_mistimed(&wrong_clocks, at, it > at)) {
            found.add(Kind::Clock, at, || format!("{name} logged at {logged_at}, outside its request"));
        }

        let mut after = before.split_off(loss.map_or(before.len(), |loss| loss.batches));
        let mut refused: Vec<Reading> = before.iter().flat_map(|batch| &batch.rejected).copied().collect();
        let reset_at = reset_at.filter(|_| loss.is_some());
        match (loss, reset_at) {
            (Some(_), Some(reset_at)) => before.retain(|batch| batch.logged_at <= Some(reset_at)),
            (Some(loss), None) => before.truncate(loss.copied.unwrap_or(0)),
            (None, _) => {}
        }
        let newest_covered = reset_at.and(before.iter().flat_map(|batch| &batch.logged).map(|it| it.time).max());
        let counts = |reading: &Reading| Some(reading.time) > newest_covered;
        let was_empty = loss.is_some_and(|loss| loss.copied.is_none());
        for batch in &mut after {
            if let Some(old) = batch.logged.iter().find(|reading| was_empty && !counts(reading)) {
                found.add(Kind::Receipt, old.time, || format!("{name} logged {old:?} again on an empty disk"));
            }
            batch.logged.retain(counts);
            refused.extend(batch.rejected.iter().filter(|reading| counts(reading)));
        }
        // A depot whose clock is behind must refuse good readings, as being ahead of it.
        for clock in faults.of(Node::Depot(depot)).filter(|outage| outage.fault == Fault::Clock) {
            refused.retain(|reading| !(clock.from - GRACE..clock.to + GRACE).contains(&reading.time));
        }
        if let Some(good) = refused.first() {
            found.add(Kind::Receipt, good.time, || format!("{name} rejected {} such as {good:?}", refused.len()));
        }

        let logged = |batch: Batch| Some((batch.logged_at?, batch.logged));
        let batches: Vec<_> = before.into_iter().chain(after).filter_map(logged).collect();
        if let Some([earlier, later]) = batches.array_windows().find(|[earlier, later]| later.0 < earlier.0) {
            found.add(Kind::Backward, earlier.0, || format!("{name} logged at {} after {}", later.0, earlier.0));
        }
        let mut counts = vec![0];
        for (_, readings) in &batches {
            counts.push(counts[counts.len() - 1] + readings.len() as u64);
        }
        History { batches, lost_at: loss.map(|loss| loss.at), reset_at, counts }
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
