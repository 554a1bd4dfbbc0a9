//! Makes a request with an `Idempotency-Key` count once, though its readings have no times.
//!
//! The times that its readings are given go on disk under its key before they are logged. When it comes again it is given the same
//! times, so the log takes for duplicates whatever it has. No crash can come between the two that leaves readings without their key.
//!
//! A crash or a failure can leave a key without its readings. Their times are then still free, and another request might be given
//! them. So before any other batch is logged, a key that nothing has been logged since is taken back.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Mark, Time};

use super::side_file::SideFile;
use crate::daemon::depot::parse::{Batch, RequestKey};

/// The newer of two files takes the older's place at this many keys, which is over a day at one request a second. Each key takes
/// 22 bytes of memory, and as a rule 125 on disk.
const KEYS_IN_A_FILE: usize = 100_000;
/// Or at this size, which only requests with thousands of readings of one sensor reach first.
const MOST_BYTES: u64 = 256 << 20;

#[derive(Serialize, Deserialize)]
struct Record {
    key: u128,
    body: u64,
    /// How many records the log had before it.
    follows: u64,
    arrival: Time,
    /// The times of each sensor's movable readings, where they do not follow from the arrival alone.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    times: BTreeMap<String, Vec<Time>>,
    /// How many readings it had, if none had a time. A mapping may have learned to find their times before the repeat.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    undated: Option<usize>,
}

struct Generation {
    file: SideFile,
    offsets: HashMap<u64, u64>,
}

/// The last key, until its readings are known to have been logged.
#[derive(Clone, Copy)]
struct InDoubt {
    key: u128,
    offset: u64,
    follows: u64,
}

pub struct Keys {
    newer: Generation,
    older: Generation,
    in_doubt: Option<InDoubt>,
}

impl Keys {
    pub fn open(data: &Path) -> Keys {
        let mut in_doubt = None;
        let [older, newer] = ["idempotency-keys.old", "idempotency-keys"].map(|name| {
            let mut offsets = HashMap::new();
            in_doubt = None;
            let file = SideFile::open(data.join(name), |offset, Record { key, follows, .. }| {
                offsets.insert(key as u64, offset);
                in_doubt = Some(InDoubt { key, offset, follows });
            });
            Generation { file, offsets }
        });
        Keys { newer, older, in_doubt }
    }

    fn find(&self, key: u128) -> io::Result<Option<Record>> {
        let place = [&self.newer, &self.older].into_iter().find_map(|it| Some((it, *it.offsets.get(&(key as u64))?)));
        let record = place.map(|(generation, offset)| generation.file.read::<Record>(offset)).transpose()?;
        Ok(record.flatten().filter(|record| record.key == key))
    }

    /// Whether the key has come with another body.
    pub fn is_taken(&self, RequestKey { key, body }: RequestKey) -> io::Result<bool> {
        Ok(self.find(key)?.is_some_and(|record| record.body != body))
    }

    /// Gives a batch the times that it had before, and says whether it has come before.
    pub fn recall(&self, batch: &mut Batch) -> io::Result<bool> {
        let Some(RequestKey { key, body }) = batch.key.or(batch.idle_key) else { return Ok(false) };
        let Some(record) = self.find(key)?.filter(|record| record.body == body) else { return Ok(false) };
        if record.undated == Some(batch.iter().flatten().count()) {
            batch.forget_times();
        }
        batch.date(record.arrival, |_| None);
        let mut times = HashMap::<_, _>::from_iter(record.times.iter().map(|(name, times)| (&**name, times.iter())));
        let mut time_of = |sensor, own| times.get_mut(sensor).and_then(Iterator::next).copied().unwrap_or(own);
        for (index, time) in Vec::from_iter(batch.movable().map(|(index, it)| (index, time_of(it.sensor, it.time)))) {
            batch.fix_date(index, time);
        }
        Ok(true)
    }

    /// Saves the times that a batch has been given. It is `as_sent` before that, and the log ends at `mark`.
    pub fn save(&mut self, mut as_sent: Batch, dated: &Batch, arrival: Time, mark: Mark) -> io::Result<()> {
        let Some(RequestKey { key, body }) = dated.key else { return Ok(()) };
        let is_all_undated = as_sent.iter().enumerate().all(|(index, item)| item.is_err() || as_sent.is_undated(index));
        let undated = is_all_undated.then(|| as_sent.iter().flatten().count());
        as_sent.date(arrival, |_| None);
        let moved = dated.movable().filter(|(index, it)| it.time != as_sent.time_of(*index));
        let mut times = BTreeMap::from_iter(moved.map(|(_, it)| (it.sensor.to_owned(), Vec::new())));
        dated.movable().for_each(|(_, it)| times.get_mut(it.sensor).into_iter().for_each(|times| times.push(it.time)));

        if self.newer.offsets.len() >= KEYS_IN_A_FILE || self.newer.file.length() >= MOST_BYTES {
            self.newer.file.move_to(&mut self.older.file)?;
            self.older.offsets = std::mem::take(&mut self.newer.offsets);
        }
        let (offset, follows) = (self.newer.file.length(), mark.count);
        self.newer.file.append(&[Record { key, body, follows, arrival, times, undated }])?;
        self.newer.offsets.insert(key as u64, offset);
        self.in_doubt = Some(InDoubt { key, offset, follows });
        Ok(())
    }

    /// Call before any batch is logged, with its key. The log ends at `mark`.
    pub fn settle(&mut self, next: Option<RequestKey>, mark: Mark) -> io::Result<()> {
        match self.in_doubt {
            Some(InDoubt { key, .. }) if next.is_some_and(|next| next.key == key) => return Ok(()),
            Some(InDoubt { key, offset, follows }) if follows == mark.count => {
                self.newer.file.take_back(offset)?;
                self.newer.offsets.remove(&(key as u64));
            }
            _ => {}
        }
        self.in_doubt = None;
        Ok(())
    }

    /// The last batch's readings are in the log, though it may have had them all before.
    pub fn confirm(&mut self) {
        self.in_doubt = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::daemon::depot::parse::json_with_optional_times;

    fn request(key: u128) -> Batch {
        let body = br#"[{"sensor": "a", "value": 1}, {"sensor": "b", "value": 1}, {"sensor": "a", "value": 1}]"#;
        let mut batch = json_with_optional_times(body).unwrap();
        batch.key = Some(RequestKey { key, body: 7 });
        batch
    }

    fn mark(count: u64) -> Mark {
        Mark { count, boot: 1 }
    }

    /// It arrives at 1000, when `a` has a reading at 1500.
    fn save(keys: &mut Keys, key: u128, count: u64) {
        let mut dated = request(key);
        dated.date(1000, |name| (name == "a").then_some(1500));
        keys.save(request(key), &dated, 1000, mark(count)).unwrap();
    }

    fn times(keys: &Keys, key: u128) -> Option<[Time; 3]> {
        let mut batch = request(key);
        keys.recall(&mut batch).unwrap().then(|| [0, 1, 2].map(|index| batch.time_of(index)))
    }

    #[test]
    fn a_key_is_taken_back_after_a_crash_only_if_nothing_was_logged_and_another_request_comes_first() {
        for (logged, next, is_kept) in [(3, 2, true), (0, 1, true), (0, 2, false)] {
            let dir = tempfile::tempdir().unwrap();
            save(&mut Keys::open(dir.path()), 1, 10);
            Keys::open(dir.path()).settle(request(next).key, mark(10 + logged)).unwrap();
            assert_eq!(times(&Keys::open(dir.path()), 1), is_kept.then_some([1501, 1000, 1502]), "{logged} {next}");
        }
    }

    #[test]
    fn a_key_outlasts_one_change_of_files_and_not_two() {
        let dir = tempfile::tempdir().unwrap();
        let mut keys = Keys::open(dir.path());
        for key in 1..=3 {
            save(&mut keys, key, key as u64);
            keys.newer.offsets.extend((0..KEYS_IN_A_FILE as u64).map(|filler| (filler + 10, 0)));
        }
        for keys in [keys, Keys::open(dir.path())] {
            assert_eq!([1, 2, 3].map(|key| times(&keys, key).is_some()), [false, true, true]);
            assert!(keys.is_taken(RequestKey { key: 2, body: 8 }).unwrap());
        }
    }
}
