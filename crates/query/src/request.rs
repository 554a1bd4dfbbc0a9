//! What release 0.5.0 logged of a request that came with an `Idempotency-Key`. It is read as [stamps](Stamp).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{MessageId, Millis, Sensor, SensorNo, Stamp, Time};

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyedRequest {
    /// Hashes of its key, of its body, and of its readings' names in order.
    pub key: [u64; 2],
    pub body: u64,
    pub names: u32,
    /// That of each reading that no run has.
    pub time: Time,
    /// A request with many runs has several records. So many of them come before this one, and so many after.
    pub part: (u32, u32),
    pub runs: Vec<DatedRun>,
}

/// Consecutive readings of one sensor in a request, a millisecond apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DatedRun {
    /// The CRC-32 of its name.
    pub name: u32,
    /// How many readings with that hash come before them.
    pub place: u32,
    pub count: u32,
    /// From the request's time to the first one's.
    pub offset: Millis,
}

impl KeyedRequest {
    pub fn id(&self) -> MessageId {
        MessageId::Key { key: self.key[0], body: self.body as u32 }
    }

    /// It does not say which of a log's `sensors` it had readings of. But a stamp holds only for a reading that is there.
    pub fn stamps(&self, sensors: &[Sensor]) -> Vec<Stamp> {
        let mut all = vec![Stamp { id: self.id(), time: self.time, ..Stamp::default() }];
        let named = BTreeSet::from_iter(self.runs.iter().map(|run| run.name));
        for (no, sensor) in (0..=SensorNo::MAX).zip(sensors) {
            let (name, first) =
                (crc32fast::hash(sensor.name.as_bytes()), Stamp { sensors: (no, no), count: 1, ..all[0] });
            let runs = self.runs.iter().take(if named.contains(&name) { usize::MAX } else { 0 });
            let runs = runs.filter(|run| run.name == name);
            all.extend(runs.clone().all(|run| run.place > 0).then_some(first));
            all.extend(runs.map(|&DatedRun { place, count, offset, .. }| Stamp {
                place,
                count,
                time: self.time.wrapping_add(offset),
                ..first
            }));
        }
        all
    }
}
