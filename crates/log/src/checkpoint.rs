//! What a prefix of the log amounts to.
//!
//! Every field only ever rises as batches are applied. That is what lets a binary search over the segments'
//! checkpoints stand in for an index.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Logged, Reading, Replayed, SensorNo, Time, Tip};

use crate::{Batch, Fault};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The log time of the last batch or seal. `None`, which sorts first, if there is none.
    pub last_time: Option<Time>,
    /// The latest time of any reading.
    pub newest: Option<Time>,
    pub tip: Tip,
}

impl Checkpoint {
    /// Takes in a batch, showing each reading to `each`. After an error the checkpoint is of no use.
    pub fn apply(&mut self, batch: &Batch, each: impl FnMut(Replayed)) -> Result<(), Fault> {
        if Some(batch.logged_at) < self.last_time {
            return Err(Fault::Order);
        }
        self.last_time = Some(batch.logged_at);
        self.newest = self.newest.max(batch.readings.iter().map(|reading| reading.time).max());
        self.tip.apply(batch, each).then_some(()).ok_or(Fault::Order)
    }

    pub fn last_of(&self, sensor: SensorNo) -> Option<Logged> {
        *self.tip.last.get(usize::from(sensor))?
    }

    /// Whether this reading, if it is in the log at all, comes after this checkpoint.
    pub fn precedes(&self, reading: Reading) -> bool {
        self.last_of(reading.sensor).is_none_or(|last| last.time < reading.time)
    }
}
