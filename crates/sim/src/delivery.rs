//! Gateways that send readings late, newest first, shuffled and again.

use fastrand::Rng;
use tiertrack_query::Reading;

use super::action::Action;
use super::pick;
use super::plan::Plan;

const MOST_WAITING: usize = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
pub enum Disorder {
    /// A logger sends what it reads now, and later its memory, newest first and a few at a time.
    BackFill,
    /// Each reading waits for a random time.
    Shuffled,
    /// The same, and a third of those that are sent are sent again.
    Repeated,
}

pub struct Delivery {
    rng: Rng,
    disorder: Disorder,
    /// For how many more batches a logger keeps its readings, or else may send them.
    batches_left: u32,
    is_keeping: bool,
    waiting: Vec<Reading>,
}

impl Delivery {
    pub fn new(seed: u64, disorder: Disorder) -> Delivery {
        Delivery { rng: Rng::with_seed(seed), disorder, batches_left: 0, is_keeping: false, waiting: Vec::new() }
    }

    /// A batch that the depot did not answer is sent again later, as far as there is room to keep it.
    pub fn retry(&mut self, batch: &[Reading]) {
        self.waiting.extend(batch.iter().take(MOST_WAITING.saturating_sub(self.waiting.len())));
    }

    /// What is sent when the sensors have just read `batch`.
    pub fn reorder(&mut self, mut batch: Vec<Reading>) -> Vec<Reading> {
        let Delivery { rng, waiting, .. } = self;
        if self.disorder != Disorder::BackFill {
            waiting.append(&mut batch);
            batch.extend(waiting.extract_if(.., |_| rng.u32(0..4) == 0));
            rng.shuffle(&mut batch);
            waiting.extend(batch.iter().filter(|_| self.disorder == Disorder::Repeated && rng.u32(0..3) == 0));
            return batch;
        }
        if self.batches_left == 0 {
            (self.batches_left, self.is_keeping) = (rng.u32(3..40), !self.is_keeping);
        }
        self.batches_left -= 1;
        if self.is_keeping {
            waiting.append(&mut batch);
        } else {
            let count = rng.usize(0..=4 * batch.len()).min(waiting.len());
            batch.extend(waiting.drain(waiting.len() - count..).rev());
        }
        batch
    }
}

impl Plan {
    /// In half of the seeds, half of the depots' gateways keep no order, from the start or from some time on.
    pub fn with_disorder(mut self) -> Plan {
        let rng = &mut Rng::with_seed(self.seed ^ 0x0d15_04de);
        for depot in 0..if rng.bool() { self.roster.depots.len() } else { 0 } {
            let disorder = pick(rng, &[Disorder::BackFill, Disorder::Shuffled, Disorder::Repeated]);
            let at = pick(rng, &[0, 0, 20_000, 45_000]).min(self.steps.last().map_or(0, |step| step.0));
            self.steps.extend(rng.bool().then_some((at, Action::Disorder { depot, disorder })));
            self.steps.sort_by_key(|step| step.0);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_disorder_sends_old_readings_after_newer_ones_and_leaves_none_out() {
        for disorder in [Disorder::BackFill, Disorder::Shuffled, Disorder::Repeated] {
            let mut delivery = Delivery::new(1, disorder);
            let read = |time| vec![Reading { sensor: 0, time, value: 0 }];
            let sent = Vec::from_iter((0..3000).flat_map(|time| delivery.reorder(read(time))).map(|it| it.time));
            let distinct = BTreeSet::from_iter(sent.iter().copied());
            assert!(!sent.is_sorted() && (0..1000).all(|time| distinct.contains(&time)), "{disorder:?}");
            assert_eq!(sent.len() > distinct.len(), disorder == Disorder::Repeated);
        }
    }
}
