//! The last few batches, in memory, so that a depot's ordinary work reads no file.
//!
//! Each reading is kept with its predecessor, so an earlier tip is the present one with some batches undone.

use std::collections::VecDeque;

use tiertrack_query::{KeptBatch, Time, Tip};

/// 50 s of a 40-sensor depot in 115 KB. Anything older is read from the last segment.
const MAX_READINGS: usize = 2048;

pub struct Recent {
    /// Every batch logged after this time is here. `None` if every batch is.
    after: Option<Time>,
    batches: VecDeque<KeptBatch>,
    readings: usize,
}

impl Recent {
    pub fn starting_after(after: Option<Time>) -> Recent {
        Recent { after, batches: VecDeque::new(), readings: 0 }
    }

    /// Whether a batch of this size is worth offering to [`Recent::push`].
    pub fn fits(readings: usize) -> bool {
        readings <= MAX_READINGS
    }

    pub fn push(&mut self, batch: KeptBatch) {
        self.readings += batch.readings.len() + batch.others.len();
        self.batches.push_back(batch);
        while self.readings > MAX_READINGS
            && let Some(oldest) = self.batches.pop_front()
        {
            self.readings -= oldest.readings.len() + oldest.others.len();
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
        // Each sensor's times rise, so the tip speaks for all that came before.
        let earlier = self.tip_at(present, first - 1)?;
        earlier.last.iter().flatten().all(|last| last.time < reading_time).then_some(first)
    }

    /// Rewinds the present tip to `time`, if that is recent.
    pub fn tip_at(&self, present: &Tip, time: Time) -> Option<Tip> {
        let later = self.since(time)?;
        let mut tip = present.clone();
        later.rev().for_each(|batch| batch.undo(&mut tip));
        Some(tip)
    }
}
