//! Makes a request with an `Idempotency-Key` count once, though its readings have no times.
//!
//! The times that its readings are given are logged under its key, just before them. When it comes again it is given the same times, so the
//! log takes for duplicates whatever it has. This is an index of those records. Its files only spare it a search of the log at each start.
//!
//! A crash or a failure can leave a key without its readings. So no other request is given its times.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tiertrack_depot::{Depot, Searched};
use tiertrack_intake::parse::RequestKey;
use tiertrack_log::DiskLog;
use tiertrack_protocol::Now;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{DatedRun, KeyedRequest, Time};

use super::dates::{Dates, hash_of};
use super::side_file::SideFile;

/// The newer of two files takes the older's place at this many keys, which is over a day at one request a second. Each key takes
/// 22 bytes of memory, and as a rule 150 on disk.
const KEYS_IN_A_FILE: usize = 100_000;
/// Or at this size, which only requests with thousands of times reach first.
const MOST_BYTES: u64 = 256 << 20;
const RUNS_IN_A_RECORD: usize = 256;
const SAVE_EVERY: Duration = Duration::from_secs(60);
const MOST_UNSAVED: usize = 1000;

#[derive(Serialize, Deserialize)]
struct Entry {
    key: u128,
    body: u64,
    #[serde(default)]
    dates: Dates,
    /// In place of that, release 0.4.0 kept the time of arrival, and all the times of each sensor for which they did not follow from it.
    #[serde(default, skip_serializing)]
    arrival: Option<Time>,
    #[serde(default, skip_serializing)]
    times: BTreeMap<String, Vec<Time>>,
}

impl Entry {
    fn dates(&self) -> Dates {
        let Some(time) = self.arrival else { return self.dates.clone() };
        let runs = self.times.iter().flat_map(|(name, times)| {
            (0..).zip(times).map(move |(place, own)| DatedRun {
                name: hash_of(name),
                place,
                count: 1,
                offset: own - time,
            })
        });
        Dates { names: None, time, runs: runs.collect() }
    }
}

/// A request as the log keeps it.
pub fn records_of(RequestKey { key, body }: RequestKey, dates: &Dates) -> Vec<KeyedRequest> {
    let (key, names, time) = ([key as u64, (key >> 64) as u64], dates.names.unwrap_or(0), dates.time);
    let last = (dates.runs.len().saturating_sub(1) / RUNS_IN_A_RECORD) as u32;
    let mut runs = dates.runs.chunks(RUNS_IN_A_RECORD);
    let record =
        |no| KeyedRequest { key, body, names, time, part: (no, last - no), runs: runs.next().unwrap_or(&[]).to_vec() };
    (0..=last).map(record).collect()
}

struct Generation {
    file: SideFile,
    offsets: HashMap<u64, u64>,
}

pub struct Keys {
    newer: Generation,
    older: Generation,
    unsaved: HashMap<u128, Entry>,
    /// The first records of requests that have more.
    begun: HashMap<(u128, Time), BTreeMap<u32, Vec<DatedRun>>>,
    /// By the hash of a sensor's name, the last time that a request has been given ahead of its arrival.
    reserved: HashMap<u32, Time>,
    searched: Searched,
    /// It has that, and how many keys the other two files then had.
    searched_file: SideFile,
    save_at: Mono,
}

impl Keys {
    pub fn open(data: &Path, now: Time) -> Keys {
        let mut reserved = HashMap::new();
        let [older, newer] = ["idempotency-keys.old", "idempotency-keys"].map(|name| {
            let mut offsets = HashMap::new();
            let file = SideFile::open(data.join(name), |offset, entry: Entry| {
                offsets.insert(entry.key as u64, offset);
                reserve(&mut reserved, &entry.dates(), now);
            });
            Generation { file, offsets }
        });
        let mut saved = <(Searched, usize)>::default();
        let searched_file = SideFile::open(data.join("idempotency-keys.searched"), |_, it| saved = it);
        let is_whole = older.offsets.len() + newer.offsets.len() >= saved.1;
        let searched = if is_whole { saved.0 } else { Searched::default() };
        let (unsaved, begun) = Default::default();
        Keys { newer, older, unsaved, begun, reserved, searched, searched_file, save_at: Mono::LONG_AGO }
    }

    /// The hash of the body that the key has come with, and that request's times.
    pub fn find(&self, key: u128) -> io::Result<Option<(u64, Dates)>> {
        let place = [&self.newer, &self.older].into_iter().find_map(|it| Some((it, *it.offsets.get(&(key as u64))?)));
        let saved = place.map(|(generation, offset)| generation.file.read::<Entry>(offset)).transpose()?.flatten();
        Ok(saved.as_ref().filter(|it| it.key == key).or(self.unsaved.get(&key)).map(|it| (it.body, it.dates())))
    }

    pub fn reserved_to(&self, sensor: &str) -> Option<Time> {
        self.reserved.get(&hash_of(sensor)).copied()
    }

    /// Keeps up with the log of a depot that has been sent a key.
    pub fn tend(&mut self, depot: &Depot<DiskLog>, now: Now) {
        if now.mono >= self.save_at
            && self.searched != Searched::default()
            && let Err(error) = self.follow(depot, now)
        {
            tracing::warn!("cannot search the log for idempotency keys: {error}");
            self.save_at = now.mono + SAVE_EVERY;
        }
    }

    /// Searches on through the log. Returns whether it now has every key there, but for [older ones](Keys::lacks_older).
    pub fn follow(&mut self, depot: &Depot<DiskLog>, now: Now) -> io::Result<bool> {
        let (mut found, is_done) = depot.search_requests(now, &mut self.searched)?;
        if is_done && self.lacks_older(depot) {
            found.extend(depot.search_older_requests(&mut self.searched)?);
        }
        found.into_iter().for_each(|record| self.add(record, depot.date(now)));
        if now.mono >= self.save_at && is_done || self.unsaved.len() >= MOST_UNSAVED {
            self.save_at = now.mono + SAVE_EVERY;
            self.reserved.retain(|_, time| *time >= depot.date(now));
            if let Err(error) = self.save() {
                tracing::warn!("cannot save the index of idempotency keys: {error}");
            }
        }
        Ok(is_done)
    }

    /// Whether it has room for keys from before the day that it began with, and the disk has log that may hold some.
    pub fn lacks_older(&self, depot: &Depot<DiskLog>) -> bool {
        self.older.offsets.is_empty()
            && self.newer.offsets.len() + self.unsaved.len() < KEYS_IN_A_FILE
            && depot.has_older_requests(&self.searched)
    }

    fn add(&mut self, KeyedRequest { key, body, names, time, part, runs }: KeyedRequest, now: Time) {
        let key = u128::from(key[0]) | u128::from(key[1]) << 64;
        if self.find(key).is_ok_and(|known| known.is_some()) {
            return;
        }
        let mut parts = self.begun.remove(&(key, time)).unwrap_or_default();
        parts.insert(part.0, runs);
        if parts.len() <= part.0 as usize + part.1 as usize {
            self.begun.insert((key, time), parts);
            return;
        }
        let dates = Dates { names: Some(names), time, runs: parts.into_values().flatten().collect() };
        reserve(&mut self.reserved, &dates, now);
        self.unsaved.insert(key, Entry { key, body, dates, arrival: None, times: BTreeMap::new() });
    }

    fn save(&mut self) -> io::Result<()> {
        if self.newer.offsets.len() >= KEYS_IN_A_FILE || self.newer.file.length() >= MOST_BYTES {
            self.newer.file.move_to(&mut self.older.file)?;
            self.older.offsets = std::mem::take(&mut self.newer.offsets);
        }
        if !self.unsaved.is_empty() {
            let entries = Vec::from_iter(self.unsaved.values());
            let offsets = self.newer.file.append_with_offsets(&entries)?;
            self.newer.offsets.extend(entries.iter().map(|it| it.key as u64).zip(offsets));
            self.unsaved.clear();
        }
        let searched = [(&self.searched, self.older.offsets.len() + self.newer.offsets.len())];
        self.searched_file.append(&searched)?;
        self.searched_file.compact(searched.iter());
        Ok(())
    }
}

fn reserve(reserved: &mut HashMap<u32, Time>, dates: &Dates, now: Time) {
    let ends = dates.runs.iter().map(|run| (run.name, dates.time_in(run, run.count.saturating_sub(1))));
    for (name, end) in ends.filter(|it| it.1 >= now) {
        reserved.entry(name).and_modify(|time| *time = end.max(*time)).or_insert(end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tiertrack_intake::parse::json_with_optional_times;

    fn dates(runs: u32) -> Dates {
        let run = |no: u32| DatedRun { name: hash_of("a"), place: 2 * no, count: 2, offset: (10 * no).into() };
        Dates { names: Some(5), time: 1000, runs: (0..runs).map(run).collect() }
    }

    #[test]
    fn a_request_is_known_once_all_its_records_are_and_its_times_are_then_reserved() {
        for runs in [0, 1, 256, 257, 1000] {
            let (dir, key) = (tempfile::tempdir().unwrap(), u128::MAX - 7);
            let mut keys = Keys::open(dir.path(), 1000);
            for record in records_of(RequestKey { key, body: 7 }, &dates(runs)) {
                assert_eq!(keys.find(key).unwrap(), None);
                keys.add(record.clone(), 1000);
                keys.add(record, 1000);
            }
            keys.save().unwrap();
            for keys in [keys, Keys::open(dir.path(), 1000)] {
                assert_eq!(keys.find(key).unwrap(), Some((7, dates(runs))));
                assert_eq!(keys.reserved_to("a"), (runs > 0).then(|| 991 + 10 * i64::from(runs)));
            }
        }
    }

    #[test]
    fn a_key_outlasts_one_change_of_files_and_not_two() {
        let dir = tempfile::tempdir().unwrap();
        let mut keys = Keys::open(dir.path(), 0);
        for key in 1..=3 {
            keys.add(records_of(RequestKey { key, body: 7 }, &dates(1)).remove(0), 0);
            keys.save().unwrap();
            keys.newer.offsets.extend((0..KEYS_IN_A_FILE as u64).map(|filler| (filler + 10, 0)));
        }
        for keys in [keys, Keys::open(dir.path(), 0)] {
            assert_eq!([1, 2, 3].map(|key| keys.find(key).unwrap().is_some()), [false, true, true]);
        }
    }

    #[test]
    fn a_key_of_release_0_4_gives_its_times() {
        let dir = tempfile::tempdir().unwrap();
        let entry =
            serde_json::json!({"key": 1, "body": 7, "follows": 10, "arrival": 1000, "times": {"a": [1501, 1502]}});
        SideFile::open(dir.path().join("idempotency-keys"), |_, ()| {}).append(&[entry]).unwrap();
        let items = ["a", "b", "a", "b"].map(|sensor| serde_json::json!({"sensor": sensor, "value": 1}));
        let mut batch = json_with_optional_times(&serde_json::to_vec(&items).unwrap()).unwrap();
        Keys::open(dir.path(), 0).find(1).unwrap().unwrap().1.give(&mut batch);
        assert_eq!([0, 1, 2, 3].map(|index| batch.time_of(index)), [1501, 1000, 1502, 1001]);
    }
}
