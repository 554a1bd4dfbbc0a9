//! How long readings wait to be covered, taking them to be logged evenly in time.

use std::collections::BTreeMap;

use tiertrack_query::Millis;

use super::network::LATENCY;

pub struct Lags {
    covered_to: Vec<Millis>,
    /// How many steps of a depot's log had each lag, in steps.
    counts: BTreeMap<Millis, u64>,
}

impl Lags {
    pub fn new(depots: usize) -> Lags {
        Lags { covered_to: vec![0; depots], counts: BTreeMap::new() }
    }

    /// Call in every step. `at` is the time, if the depot's readings count.
    pub fn note(&mut self, depot: usize, covered_to: Millis, at: Option<Millis>) {
        let before = std::mem::replace(&mut self.covered_to[depot], covered_to);
        for lag in at.into_iter().flat_map(|at| (at - covered_to) / LATENCY..(at - before) / LATENCY) {
            *self.counts.entry(lag + 1).or_default() += 1;
        }
    }

    pub fn p99(&self) -> Millis {
        let mut slowest = self.counts.values().sum::<u64>() / 100;
        let lag = self.counts.iter().rfind(|&(_, &count)| slowest.checked_sub(count).map(|it| slowest = it).is_none());
        lag.map_or(0, |(lag, _)| lag * LATENCY)
    }
}
