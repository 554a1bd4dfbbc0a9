//! Readings that seem to come from the future, kept on disk until the depot can tell whose clock is wrong. Those of sensors
//! that restored roots have forgotten wait here too, and those that have come out of order pass through.
//!
//! If they stayed with the broker, one sensor with a fast clock would hold up all the others, and a broker drops what it has
//! no room for. Each sensor's times must rise, so a spooled reading is handed back before any later one of its sensor is logged.
//!
//! Its senders have been acknowledged, so each of its files is written twice.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tiertrack_depot::Incoming;
use tiertrack_log::{Directory, Disk};
use tiertrack_query::{Millis, Time};

use crate::files::{self, Readers};

/// About 200,000 readings: two days of one sensor, or over an hour of forty. A part is read whole, so then another is begun.
const MOST_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spooled(String, Time, i64);

impl Spooled {
    pub fn of(reading: Incoming) -> Spooled {
        Spooled(reading.sensor.to_owned(), reading.time, reading.value)
    }

    pub fn reading(&self) -> Incoming<'_> {
        Incoming { sensor: &self.0, time: self.1, value: self.2 }
    }

    /// A line begins with the break, so that it never joins one that was torn. Its checksum keeps damage out of the log.
    /// It is written twice, and so is its break, so that no one wrong byte can spoil both.
    fn line(&self) -> String {
        let json = serde_json::to_string(self).expect("a reading can be serialised");
        format!("\n\n{:08x} {json}", crc32fast::hash(json.as_bytes())).repeat(2)
    }

    fn parse(line: &[u8]) -> Option<Spooled> {
        let (checksum, json) = str::from_utf8(line).ok()?.split_once(' ')?;
        serde_json::from_str(json)
            .ok()
            .filter(|_| u32::from_str_radix(checksum, 16) == Ok(crc32fast::hash(json.as_bytes())))
    }
}

/// What was found wrong with a part's two files.
#[derive(Clone, Debug, PartialEq)]
pub struct Damage {
    /// The first line that cannot be read.
    pub line: Vec<u8>,
    /// Whether some bytes are gone from both.
    pub is_loss: bool,
}

/// One part of the spool, in order of arrival. Every method that is given or returns readings waits for the disk.
#[derive(Clone)]
pub struct Spool {
    data: PathBuf,
    pub number: u64,
    bytes: usize,
    /// By sensor.
    times: HashMap<String, Times>,
    /// Its files were damaged or unlike when it was opened.
    pub needs_mending: bool,
}

#[derive(Clone, Copy)]
struct Times {
    earliest: Time,
    latest: Time,
    last_to_arrive: Time,
}

/// One of a part's files.
#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    readings: Vec<Spooled>,
    bad_lines: Vec<Range<usize>>,
}

impl Contents {
    /// A file that the disk cannot read is one bad line.
    fn read(path: &Path) -> io::Result<Contents> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            Err(error) if error.raw_os_error() == Some(libc::EIO) => vec![0; MOST_BYTES],
            file => file?,
        };
        let (mut contents, mut start) = (Contents::default(), 0);
        for line in bytes.split(|&byte| byte == b'\n') {
            match Spooled::parse(line) {
                Some(reading) if contents.readings.last() != Some(&reading) => contents.readings.push(reading),
                None if !line.is_empty() => contents.bad_lines.push(start..start + line.len()),
                _ => {}
            }
            start += line.len() + 1;
        }
        Ok(Contents { bytes, ..contents })
    }

    fn lacks(&self, line: &Range<usize>) -> bool {
        let next = self.bad_lines.get(self.bad_lines.partition_point(|own| own.end <= line.start));
        self.bytes.is_empty() || next.is_some_and(|own| own.start < line.end)
    }
}

impl Spool {
    /// Every part in a depot's folder, oldest first. There is at least one.
    pub fn open_all(data: &Path) -> io::Result<Vec<Spool>> {
        let number = |name: &String| name.trim_end_matches(".copy").strip_prefix("spool.")?.parse().ok();
        let numbers = BTreeSet::from_iter(Directory::inspect(data)?.list()?.iter().filter_map(number).chain([0]));
        numbers.into_iter().map(|number| Spool::open(data, number)).collect()
    }

    fn empty(data: &Path, number: u64) -> Spool {
        Spool { data: data.to_owned(), number, bytes: 0, times: HashMap::new(), needs_mending: false }
    }

    fn open(data: &Path, number: u64) -> io::Result<Spool> {
        let mut spool = Spool::empty(data, number);
        let (readings, damage) = spool.read()?;
        spool.note(&readings);
        let [own, copy] = spool.paths().map(|path| fs::metadata(path).map_or(0, |file| file.len()));
        Ok(Spool { needs_mending: damage.is_some() || own != copy, ..spool })
    }

    /// The part after this one, unless the log may soon need the room.
    pub fn next(&self) -> Option<Spool> {
        Directory::inspect(&self.data).ok()?.has_room_to_spare().then(|| Spool::empty(&self.data, self.number + 1))
    }

    fn paths(&self) -> [PathBuf; 2] {
        let name = if self.number == 0 { "spool".to_owned() } else { format!("spool.{}", self.number) };
        [self.data.join(&name), self.data.join(name + ".copy")]
    }

    pub fn is_empty(&self) -> bool {
        self.times.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= MOST_BYTES
    }

    /// Each pass rewrites it. So while readings fall due one by one, a full part waits for a minute's worth of them.
    pub fn time_between_passes(&self) -> Millis {
        (self.bytes / (MOST_BYTES / 60_000)) as Millis
    }

    /// Whether it may be handed readings of the part before it, though it is full.
    pub fn has_reserve(&self) -> bool {
        self.bytes < 2 * MOST_BYTES
    }

    pub fn earliest_but(&self, sensors: &BTreeSet<String>) -> Option<Time> {
        self.times.iter().filter(|(sensor, _)| !sensors.contains(*sensor)).map(|(_, times)| times.earliest).min()
    }

    pub fn latest(&self) -> Option<Time> {
        self.times.values().map(|times| times.latest).max()
    }

    pub fn latest_of(&self, sensor: &str) -> Option<Time> {
        self.times.get(sensor).map(|times| times.latest)
    }

    /// The sensor's latest time, or else its last to arrive, if that is before `limit`.
    pub fn last_before(&self, sensor: &str, limit: Time) -> Option<Time> {
        let times = self.times.get(sensor)?;
        [times.latest, times.last_to_arrive].into_iter().find(|&time| time < limit)
    }

    pub fn has_before(&self, sensor: &str, time: Time) -> bool {
        self.times.get(sensor).is_some_and(|times| times.earliest < time)
    }

    pub fn read(&self) -> io::Result<(Vec<Spooled>, Option<Damage>)> {
        let [own, copy] = self.paths();
        let (own, copy) = (Contents::read(&own)?, Contents::read(&copy)?);
        let pairs = [(&own, &copy), (&copy, &own)];
        let is_loss = pairs.iter().any(|(one, other)| one.bad_lines.iter().any(|line| other.lacks(line)));
        let line = pairs.iter().find_map(|(one, _)| Some(one.bytes[one.bad_lines.first()?.clone()].to_vec()));
        let mut readings = own.readings;
        if readings != copy.readings {
            readings.extend(copy.readings);
            readings.sort_by(|a, b| (a.1, &a.0, a.2).cmp(&(b.1, &b.0, b.2)));
            readings.dedup();
        }
        Ok((readings, line.map(|line| Damage { line, is_loss })))
    }

    pub fn with(mut self, more: &[Spooled]) -> io::Result<Spool> {
        if self.is_empty() {
            return self.with_only(more);
        }
        let (lines, mut begun) = (String::from_iter(more.iter().map(Spooled::line)), Vec::new());
        let written = self.paths().iter().try_for_each(|path| {
            let mut file = File::options().append(true).create(true).open(path)?;
            begun.push((file.try_clone()?, file.metadata()?.len()));
            file.write_all(lines.as_bytes()).and_then(|()| file.sync_data())
        });
        // Half a line would pass for damage.
        written.inspect_err(|_| begun.iter().for_each(|(file, length)| drop(file.set_len(*length))))?;
        self.note(more);
        Ok(self)
    }

    pub fn with_only(self, readings: &[Spooled]) -> io::Result<Spool> {
        let lines = String::from_iter(readings.iter().map(Spooled::line));
        for path in self.paths() {
            files::replace(&path, &lines, Readers::Everyone)?;
            if readings.is_empty() && self.number > 0 {
                fs::remove_file(path)?;
            }
        }
        let mut spool = Spool::empty(&self.data, self.number);
        spool.note(readings);
        Ok(spool)
    }

    fn note(&mut self, readings: &[Spooled]) {
        for reading in readings {
            self.bytes += reading.line().len();
            let (old, time) = (self.times.get(&reading.0), reading.1);
            let (earliest, latest) = old.map_or((time, time), |old| (old.earliest.min(time), old.latest.max(time)));
            self.times.insert(reading.0.clone(), Times { earliest, latest, last_to_arrive: time });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(data: &Path) -> (Spool, Vec<Spooled>) {
        let readings = Vec::from_iter((0..4).map(|time| Spooled("t1".into(), time, 4250)));
        (Spool::open(data, 0).unwrap().with(&readings[..2]).unwrap().with(&readings[2..]).unwrap(), readings)
    }

    #[test]
    fn a_flipped_bit_costs_no_reading_and_wider_damage_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let (spool, readings) = sample(dir.path());
        assert_eq!(spool.read().unwrap(), (readings.clone(), None));
        let [path, copy] = spool.paths();
        let sound = fs::read(&path).and_then(|sound| fs::remove_file(copy).map(|()| sound)).unwrap();
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, damaged).unwrap();
            assert_eq!(spool.read().unwrap().0, readings, "bit {bit}");
        }
        fs::write(&path, vec![0; sound.len()]).unwrap();
        assert!(Spool::open(dir.path(), 0).unwrap().needs_mending && spool.read().unwrap().1.unwrap().is_loss);
    }

    #[test]
    fn wide_damage_costs_no_reading_unless_it_is_to_the_same_bytes_of_both_files() {
        for (ranges, is_loss) in [([0..64, 0..0], false), ([0..64, 130..190], false), ([0..64, 0..64], true)] {
            let dir = tempfile::tempdir().unwrap();
            let (spool, readings) = sample(dir.path());
            for (path, range) in spool.paths().into_iter().zip(ranges) {
                let mut bytes = fs::read(&path).unwrap();
                bytes[range].fill(0);
                fs::write(path, bytes).unwrap();
            }
            let (found, damage) = spool.read().unwrap();
            assert_eq!((found != readings, damage.unwrap().is_loss), (is_loss, is_loss));
        }
    }
}
