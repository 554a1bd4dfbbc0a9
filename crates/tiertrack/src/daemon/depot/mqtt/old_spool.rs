//! Takes in the **spool** that earlier releases kept: acknowledged readings that seemed to come from the future, or whose sensors
//! restored roots had forgotten.
//!
//! It is in parts, each of two files with the same lines. A part is deleted once the log has it, so after a crash it is only duplicates.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use tiertrack_depot::{Incoming, Origin, TooWide};
use tiertrack_intake::Delivery;
use tiertrack_intake::parse::{Batch, excerpt};
use tiertrack_log::{Directory, Disk};
use tiertrack_query::Time;

use super::RETRY;
use crate::daemon::depot::task::Handle;

/// So many readings share a sync, and hold up a report by only a few milliseconds.
const AT_ONCE: usize = 4096;
/// A sensor that has not been applied again by then is taken to be meant to go.
const LONGEST_WAIT: Duration = Duration::from_secs(30 * 86_400);

#[derive(Clone, Debug, PartialEq, Deserialize)]
struct Spooled(String, Time, i64);

impl Spooled {
    fn reading(&self) -> Incoming<'_> {
        Incoming { sensor: &self.0, time: self.1, value: self.2 }
    }

    fn parse(line: &[u8]) -> Option<Spooled> {
        let (checksum, json) = str::from_utf8(line).ok()?.split_once(' ')?;
        serde_json::from_str(json)
            .ok()
            .filter(|_| u32::from_str_radix(checksum, 16) == Ok(crc32fast::hash(json.as_bytes())))
    }
}

/// One of a part's files.
#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    readings: Vec<Spooled>,
    bad_lines: Vec<Range<usize>>,
}

impl Contents {
    fn read(path: &Path) -> io::Result<Contents> {
        let bytes = match crate::unreadable::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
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

/// A file and its copy.
pub struct Part([PathBuf; 2]);

impl Part {
    /// Those in a depot's folder, oldest first.
    pub fn all(data: &Path) -> io::Result<Vec<Part>> {
        let number = |name: &String| match name.trim_end_matches(".copy") {
            "spool" => Some((0_u64, "spool".to_owned())),
            name => Some((name.strip_prefix("spool.")?.parse().ok()?, name.to_owned())),
        };
        let names = BTreeSet::from_iter(Directory::inspect(data)?.list()?.iter().filter_map(number));
        Ok(names.into_iter().map(|(_, name)| Part([data.join(&name), data.join(name + ".copy")])).collect())
    }

    /// Its readings in order of time, and the first line that is gone from both files, if any is.
    fn read(paths: &[PathBuf; 2]) -> io::Result<(Vec<Spooled>, Option<Vec<u8>>)> {
        let (own, copy) = (Contents::read(&paths[0])?, Contents::read(&paths[1])?);
        let lost = [(&own, &copy), (&copy, &own)].into_iter().find_map(|(one, other)| {
            Some(one.bytes[one.bad_lines.iter().find(|line| other.lacks(line))?.clone()].to_vec())
        });
        let mut readings = [own.readings, copy.readings].concat();
        readings.sort_by(|a, b| (a.1, &a.0, a.2).cmp(&(b.1, &b.0, b.2)));
        readings.dedup();
        Ok((readings, lost))
    }

    /// Returns whether that was all of it.
    async fn take(&self, task: &Handle) -> anyhow::Result<bool> {
        let (paths, vocabulary) = (self.0.clone(), task.vocabulary());
        let (mut readings, lost) = task.background.run(move || Part::read(&paths)).await?;
        let age = |path: &PathBuf| fs::metadata(path).ok()?.modified().ok()?.elapsed().ok();
        let (count, has_waited) = (readings.len(), self.0.iter().filter_map(age).any(|age| age > LONGEST_WAIT));
        readings.retain(|it| has_waited || vocabulary.is_sensor(&it.0) || vocabulary.moved_at.contains_key(&it.0));
        for some in readings.chunks(AT_ONCE) {
            let mut batch = Batch::default();
            some.iter().try_for_each(|it| batch.push(Ok(it.reading())))?;
            let mut delivery = Delivery::of_batch(batch);
            (delivery.origin, delivery.too_wide) = (Origin::Broker, TooWide::LoggedInParts);
            task.take(delivery.into(), ()).await.map_err(|it| it.0)?;
        }
        if readings.len() < count {
            return Ok(false);
        }
        if let Some(line) = lost {
            task.list_loss().await?;
            let why = "the spool is damaged, so readings that were ahead of the depot's clock may be lost";
            task.note_malformed(why.to_owned(), excerpt(&line)).await;
        }
        self.0.iter().filter(|path| path.exists()).try_for_each(fs::remove_file)?;
        Ok(true)
    }
}

pub async fn take_all(mut parts: Vec<Part>, task: Handle) {
    let mut tried_under = Arc::default();
    while !parts.is_empty() {
        if task.is_ready() && !Arc::ptr_eq(&tried_under, &task.vocabulary()) {
            tried_under = task.vocabulary();
            for part in std::mem::take(&mut parts) {
                let outcome = part.take(&task).await;
                if let Err(error) = &outcome {
                    tracing::warn!("MQTT: cannot take in the spool: {error:#}; trying again");
                    tried_under = Arc::default();
                    tokio::time::sleep(5 * RETRY).await;
                }
                parts.extend((!matches!(outcome, Ok(true))).then_some(part));
            }
        }
        tokio::time::sleep(RETRY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As release 0.3.0 wrote it: each line twice, after two breaks.
    fn sample(data: &Path) -> ([PathBuf; 2], Vec<Spooled>) {
        let line = |json: String| format!("\n\n{:08x} {json}", crc32fast::hash(json.as_bytes())).repeat(2);
        let text = String::from_iter((0..4).map(|time| line(format!(r#"["t1",{time},4250]"#))));
        ["spool", "spool.copy"].into_iter().for_each(|name| fs::write(data.join(name), &text).unwrap());
        (Part::all(data).unwrap().remove(0).0, (0..4).map(|time| Spooled("t1".into(), time, 4250)).collect())
    }

    #[test]
    fn a_flipped_bit_costs_no_reading_and_wider_damage_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let (paths, readings) = sample(dir.path());
        assert_eq!(Part::read(&paths).unwrap(), (readings.clone(), None));
        let sound = fs::read(&paths[0]).and_then(|sound| fs::remove_file(&paths[1]).map(|()| sound)).unwrap();
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&paths[0], damaged).unwrap();
            assert_eq!(Part::read(&paths).unwrap().0, readings, "bit {bit}");
        }
        fs::write(&paths[0], vec![0; sound.len()]).unwrap();
        assert!(Part::read(&paths).unwrap().1.is_some());
    }

    #[test]
    fn wide_damage_costs_no_reading_unless_it_is_to_the_same_bytes_of_both_files() {
        for (ranges, is_loss) in [([0..64, 0..0], false), ([0..64, 130..190], false), ([0..64, 0..64], true)] {
            let dir = tempfile::tempdir().unwrap();
            let (paths, readings) = sample(dir.path());
            for (path, range) in paths.iter().zip(ranges) {
                let mut bytes = fs::read(path).unwrap();
                bytes[range].fill(0);
                fs::write(path, bytes).unwrap();
            }
            let (found, lost) = Part::read(&paths).unwrap();
            assert_eq!((found != readings, lost.is_some()), (is_loss, is_loss));
        }
    }
}
