//! The last few batches, in memory, so that a depot's ordinary work reads no file.
//!
//! Each reading is kept with its predecessor, so an earlier tip is the present one with some batches undone.

use std::collections::VecDeque;

use tiertrack_query::{KeptBatch, Time, Tip};

/// At least 50 s of a 40-sensor depot, in 115 KB. At most three minutes of 20,000 sensors that read once a minute, in 3.7 MB.
/// Anything older is read from the last segment.
const RECORDS: (usize, usize) = (2048, 65_536);
const RECORDS_PER_SENSOR: usize = 16;

pub struct Recent {
    /// Every batch logged after this time is here. `None` if every batch is.
    after: Option<Time>,
    batches: VecDeque<KeptBatch>,
    weight: usize,
}

/// In readings. One with other records keeps its own copy of the facts.
fn weight(batch: &KeptBatch) -> usize {
    let facts = if batch.others.is_empty() { 0 } else { batch.before.1.late.len() / 4 };
    batch.readings.len() + batch.others.len() + facts
}

impl Recent {
    pub fn starting_after(after: Option<Time>) -> Recent {
        Recent { after, batches: VecDeque::new(), weight: 0 }
    }

    /// How many records to keep for so many sensors.
    pub fn room(sensors: usize) -> usize {
        (RECORDS_PER_SENSOR * sensors).clamp(RECORDS.0, RECORDS.1)
    }

    pub fn push(&mut self, batch: KeptBatch, room: usize) {
        self.weight += weight(&batch);
        self.batches.push_back(batch);
        while self.weight > room
            && let Some(oldest) = self.batches.pop_front()
        {
            self.weight -= weight(&oldest);
            self.after = Some(oldest.logged_at);
        }
    }

    /// The batches logged after `time`, if they are all here.
    pub fn since(&self, time: Time) -> Option<impl DoubleEndedIterator<Item = &KeptBatch>> {
        let start = self.batches.partition_point(|batch| batch.logged_at <= time);
        (self.after <= Some(time)).then(|| self.batches.range(start..))
    }

    /// The log time of the whole log's first batch with a reading at or after `reading_time`, if that is recent.
    pub fn first_with(&self, present: &Tip, reading_time: Time) -> Option<Time> {
        let reaches = |batch: &&KeptBatch| batch.readings.iter().any(|it| it.reading.time >= reading_time);
        let first = self.batches.iter().find(reaches)?.logged_at;
        (self.tip_at(present, first - 1)?.newest() < Some(reading_time)).then_some(first)
    }

    /// Rewinds the present tip to `time`, if that is recent.
    pub fn tip_at(&self, present: &Tip, time: Time) -> Option<Tip> {
        let later = self.since(time)?;
        let mut tip = present.clone();
        later.rev().for_each(|batch| batch.undo(&mut tip));
        Some(tip)
    }
}
