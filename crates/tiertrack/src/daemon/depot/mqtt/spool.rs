//! Readings that seem to come from the future, kept on disk until the depot can tell whose clock is wrong.
//!
//! If they stayed with the broker, one sensor with a fast clock would hold up all the others, and a broker drops what it has
//! no room for. Each sensor's times must rise, so a spooled reading is handed back before any later one of its sensor is logged.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::depot::Incoming;
use tiertrack_query::Time;

use crate::files::{self, Readers};

/// About 200,000 readings: two days of one sensor, or over an hour of forty. Beyond this, messages stay with the broker.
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

/// One file in the depot's folder, in order of arrival. Every method that is given or returns readings waits for the disk.
#[derive(Clone)]
pub struct Spool {
    path: PathBuf,
    bytes: usize,
    /// By sensor, the time of its earliest reading here.
    earliest: HashMap<String, Time>,
    /// The start of what could not be read when it was opened.
    pub damage: Option<Vec<u8>>,
}

impl Spool {
    pub fn open(data: &Path) -> io::Result<Spool> {
        let mut spool = Spool { path: data.join("spool"), bytes: 0, earliest: HashMap::new(), damage: None };
        let (readings, damage) = spool.read()?;
        spool.note(&readings);
        Ok(Spool { damage, ..spool })
    }

    pub fn is_empty(&self) -> bool {
        self.earliest.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= MOST_BYTES
    }

    pub fn earliest(&self) -> Option<Time> {
        self.earliest.values().copied().min()
    }

    pub fn has_before(&self, sensor: &str, time: Time) -> bool {
        self.earliest.get(sensor).is_some_and(|&earliest| earliest < time)
    }

    /// Also returns the first line that is damaged.
    pub fn read(&self) -> io::Result<(Vec<Spooled>, Option<Vec<u8>>)> {
        let file = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            file => file?,
        };
        let lines = || file.split(|&byte| byte == b'\n').filter(|line| !line.is_empty());
        let mut readings = Vec::from_iter(lines().filter_map(Spooled::parse));
        readings.dedup();
        Ok((readings, lines().find(|line| Spooled::parse(line).is_none()).map(<[u8]>::to_vec)))
    }

    pub fn with(mut self, more: &[Spooled]) -> io::Result<Spool> {
        if self.is_empty() {
            return self.with_only(more);
        }
        let mut file = File::options().append(true).open(&self.path)?;
        let length = file.metadata()?.len();
        let written = file.write_all(String::from_iter(more.iter().map(Spooled::line)).as_bytes());
        // Half a line would pass for damage.
        written.and_then(|()| file.sync_data()).inspect_err(|_| drop(file.set_len(length)))?;
        self.note(more);
        Ok(self)
    }

    pub fn with_only(self, readings: &[Spooled]) -> io::Result<Spool> {
        files::replace(&self.path, String::from_iter(readings.iter().map(Spooled::line)), Readers::Everyone)?;
        let mut spool = Spool { bytes: 0, earliest: HashMap::new(), ..self };
        spool.note(readings);
        Ok(spool)
    }

    fn note(&mut self, readings: &[Spooled]) {
        for reading in readings {
            self.bytes += reading.line().len();
            let earliest = self.earliest.entry(reading.0.clone()).or_insert(reading.1);
            *earliest = reading.1.min(*earliest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_costs_no_reading_and_wider_damage_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let readings = Vec::from_iter((0..4).map(|time| Spooled("t1".into(), time, 4250)));
        let spool = Spool::open(dir.path()).unwrap().with(&readings[..2]).unwrap().with(&readings[2..]).unwrap();
        assert_eq!(spool.read().unwrap(), (readings.clone(), None));
        let sound = fs::read(&spool.path).unwrap();
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&spool.path, damaged).unwrap();
            assert_eq!(spool.read().unwrap().0, readings, "bit {bit}");
        }
        fs::write(&spool.path, vec![0; sound.len()]).unwrap();
        assert!(Spool::open(dir.path()).unwrap().damage.is_some());
    }

    #[test]
    #[should_panic(expected = "an acknowledged reading is gone")]
    fn known_issue_wide_damage_to_the_spool_loses_readings_that_no_source_lists() {
        let dir = tempfile::tempdir().unwrap();
        let readings = Vec::from_iter((0..4).map(|time| Spooled("t1".into(), time, 4250)));
        let spool = Spool::open(dir.path()).unwrap().with(&readings).unwrap();
        let mut bytes = fs::read(&spool.path).unwrap();
        bytes[..64].fill(0);
        fs::write(&spool.path, bytes).unwrap();
        assert_eq!(spool.read().unwrap().0, readings, "an acknowledged reading is gone");
    }
}
