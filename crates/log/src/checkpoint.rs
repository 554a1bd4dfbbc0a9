//! What a prefix of the log amounts to.
//!
//! Its mark and its times only ever rise along a line, so a binary search over the segments' checkpoints finds a place in it.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Base, Batch, KeptBatch, Replayed, Time, Tip};

use crate::Fault;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The log time of the last batch or seal. `None`, which sorts first, if there is none.
    pub last_time: Option<Time>,
    /// No reading is later than this.
    pub newest: Option<Time>,
    pub tip: Tip,
}

impl From<&Base> for Checkpoint {
    fn from(Base { time, tip, .. }: &Base) -> Checkpoint {
        Checkpoint { last_time: (*time >= 0).then_some(*time), newest: tip.newest(), tip: tip.clone() }
    }
}

impl Checkpoint {
    /// Takes in a batch, showing each reading in order to `each`. After an error the checkpoint is of no use.
    pub fn apply(&mut self, batch: &Batch, each: impl FnMut(Replayed)) -> Result<(), Fault> {
        self.take(batch, |tip| tip.apply(batch, each).then_some(()))
    }

    /// The same, and returns what it takes to undo that.
    pub fn keep(&mut self, batch: &Batch) -> Result<KeptBatch, Fault> {
        self.take(batch, |tip| KeptBatch::apply(batch, tip))
    }

    fn take<T>(&mut self, batch: &Batch, apply: impl FnOnce(&mut Tip) -> Option<T>) -> Result<T, Fault> {
        if self.last_time.replace(batch.logged_at) > Some(batch.logged_at) {
            return Err(Fault::Order);
        }
        let applied = apply(&mut self.tip).ok_or(Fault::Order);
        let times = batch.readings.iter().map(|reading| reading.time);
        self.newest = times.chain(self.tip.facts.broke.map(|it| it.newest)).chain(self.newest).max();
        applied
    }
}
