//! Makes a LoRaWAN frame count once, though its network server delivers it twice, each time under the time at which it was heard.
//!
//! The repeat is given the first one's time, so the log takes it for a duplicate. What each was given goes on disk before it is logged, since
//! either may be sent again much later. A repeat's time is also logged as a request's is, so that it outlasts the disk.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::path::Path;
use std::sync::Arc;

use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use tiertrack_depot::Incoming;
use tiertrack_intake::parse::{Batch, RequestKey};
use tiertrack_query::{Millis, Time};

use super::side_file::SideFile;

/// Readings, of all sensors together. That is a week of a hundred sensors that report every ten minutes.
const MOST_KEPT: usize = 100_000;
/// A device counts afresh when it joins again, so a frame that is alike and further off may be a new one.
const REPEATS_WITHIN: Millis = 60_000;

/// A sensor, a frame, a value, and when that was heard.
type Hearing = (Arc<str>, u64, i64, Time);

#[derive(Clone, Serialize, Deserialize)]
struct Dated(Hearing, Time);

pub struct Frames {
    file: SideFile,
    /// Oldest first.
    kept: VecDeque<Dated>,
    dates: BTreeMap<Hearing, Time>,
    /// By sensor, the counts of its last two frames. A device that forgets its count in its sleep gives each the same, which tells nothing.
    counts: HashMap<Arc<str>, (Option<u64>, u64)>,
    /// So many of the last are not on disk yet.
    unsaved: usize,
}

/// What a hearing's time is logged under.
pub fn key_of(Incoming { sensor, time, value }: Incoming, frame: u64) -> RequestKey {
    // No header has a line break, so this is no request's.
    let hash = digest(&SHA256, format!("{sensor}\n{frame} {value} {time}").as_bytes());
    RequestKey { key: u128::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 is long enough")), body: 0 }
}

impl Frames {
    pub fn open(data: &Path) -> Frames {
        let mut saved = Vec::new();
        let file = SideFile::open(data.join("frames"), |_, dated| saved.push(dated));
        let (kept, dates, counts) = Default::default();
        let mut frames = Frames { file, kept, dates, counts, unsaved: 0 };
        saved.into_iter().for_each(|dated| frames.keep(dated));
        frames
    }

    /// Only a reading that `is_valid` is remembered. `recalled` has times by their keys. Returns the keys and times that are to be logged.
    pub fn date(
        &mut self,
        batch: &mut Batch,
        recalled: &HashMap<u128, Time>,
        is_valid: impl Fn(Incoming) -> bool,
    ) -> io::Result<Vec<(RequestKey, Time)>> {
        let (mut repeats, mut unlogged) = (Vec::new(), Vec::new());
        for (index, reading @ Incoming { sensor, time, value }, frame) in batch.framed().filter(|it| is_valid(it.1)) {
            let (hearing, key) = ((sensor.into(), frame, value, time), key_of(reading, frame));
            let (known, logged) = (self.dates.get(&hearing).copied(), recalled.get(&key.key).copied());
            let first = known.or(logged).or_else(|| self.first_of(&hearing));
            repeats.extend(first.map(|time| (index, time)));
            unlogged.extend(first.filter(|&first| first != time && logged.is_none()).map(|first| (key, first)));
            if known.is_none() {
                self.keep(Dated(hearing, first.unwrap_or(time)));
                self.unsaved += 1;
            }
        }
        if self.unsaved > 0 && batch.framed().next().is_some() {
            self.file.append(&Vec::from_iter(self.kept.range(self.kept.len().saturating_sub(self.unsaved)..)))?;
            self.unsaved = 0;
            self.file.compact(self.kept.iter());
        }
        repeats.into_iter().for_each(|(index, time)| batch.fix_date(index, time));
        Ok(unlogged)
    }

    fn first_of(&self, (sensor, frame, value, time): &Hearing) -> Option<Time> {
        self.counts.get(sensor).filter(|(before, last)| *before != Some(*last))?;
        let at = |offset: Millis| (sensor.clone(), *frame, *value, time.saturating_add(offset));
        let mut alike = self.dates.range(at(1 - REPEATS_WITHIN)..at(REPEATS_WITHIN));
        alike.find(|(hearing, dated)| hearing.3 == **dated).map(|(_, &dated)| dated)
    }

    fn keep(&mut self, Dated(hearing, dated): Dated) {
        let (sensor, frame, _, time) = &hearing;
        if *time == dated {
            self.counts.insert(sensor.clone(), (self.counts.get(sensor).map(|it| it.1), frame >> 32));
        }
        self.dates.insert(hearing.clone(), dated);
        self.kept.push_back(Dated(hearing, dated));
        for Dated(old, _) in self.kept.drain(..self.kept.len().saturating_sub(MOST_KEPT)) {
            self.dates.remove(&old);
        }
    }
}
