//! Some batches' readings, sorted by sensor and then by their own times.

use std::collections::BTreeMap;

use crate::{Batch, Logged, Reading, SensorNo, Time};

#[derive(Clone, Debug, Default)]
pub struct OwnTimeIndex(Vec<Vec<Logged>>);

impl OwnTimeIndex {
    pub fn add(&mut self, batches: &[Batch]) {
        // For each sensor that has had one out of order, where its readings stop being in their final places.
        let mut unsorted = BTreeMap::new();
        for batch in batches {
            for Reading { sensor, time, value } in batch.counted() {
                let sensor = usize::from(sensor);
                self.0.resize(self.0.len().max(sensor + 1), Vec::new());
                let readings = &mut self.0[sensor];
                if readings.last().is_some_and(|last| last.time > time) {
                    let from = unsorted.entry(sensor).or_insert(readings.len());
                    *from = readings[..*from].partition_point(|it| it.time <= time);
                }
                readings.push(Logged { logged_at: batch.logged_at, time, value });
            }
        }
        unsorted.into_iter().for_each(|(sensor, from)| self.0[sensor][from..].sort_by_key(|it| it.time));
    }

    pub fn of(&self, sensor: SensorNo) -> &[Logged] {
        self.0.get(usize::from(sensor)).map_or(&[], Vec::as_slice)
    }

    /// Forgets those with `after < logged_at <= to`.
    pub fn remove(&mut self, after: Time, to: Time) {
        self.0.iter_mut().for_each(|readings| readings.retain(|it| it.logged_at <= after || to < it.logged_at));
    }

    pub fn shrink_to_fit(&mut self) {
        self.0.iter_mut().for_each(Vec::shrink_to_fit);
    }
}
