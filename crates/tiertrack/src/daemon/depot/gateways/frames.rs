//! Makes a LoRaWAN frame count once, though its network server delivers it twice, each time under the time at which it was heard.
//!
//! The repeat is given the first one's time, so the log takes it for a duplicate. That time goes on disk before the first is logged.

use std::collections::HashMap;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tiertrack_depot::Incoming;
use tiertrack_query::Time;

use super::side_file::SideFile;
use crate::daemon::depot::parse::Batch;

/// For each sensor. A repeat can be overtaken by the next frames.
const MOST_KEPT: usize = 4;
/// In milliseconds. A device counts afresh when it joins again, so a frame that is alike and further off may be a new one.
const REPEATS_WITHIN: u64 = 60_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Heard {
    frame: u64,
    time: Time,
    value: i64,
}

/// Whether the device gives each frame the same count, as one may that forgets it in its sleep. That count then tells nothing.
fn is_stuck(known: &[Heard]) -> bool {
    matches!(known, [.., one, next] if one.frame >> 32 == next.frame >> 32)
}

pub struct Frames {
    file: SideFile,
    /// By sensor, oldest first.
    latest: HashMap<String, Vec<Heard>>,
}

impl Frames {
    pub fn open(data: &Path) -> Frames {
        let mut latest = HashMap::new();
        Frames { file: SideFile::open(data.join("frames"), |_, (name, it)| _ = latest.insert(name, it)), latest }
    }

    /// Only a reading that `is_valid` is remembered.
    pub fn date(&mut self, batch: &mut Batch, is_valid: impl Fn(Incoming) -> bool) -> io::Result<()> {
        let (mut updated, mut repeats) = (HashMap::<String, Vec<Heard>>::new(), Vec::new());
        for (index, Incoming { sensor, time, value }, frame) in batch.framed().filter(|it| is_valid(it.1)) {
            let known = updated.get(sensor).or(self.latest.get(sensor)).map_or(&[][..], Vec::as_slice);
            let is_same =
                |it: &&Heard| (it.frame, it.value) == (frame, value) && it.time.abs_diff(time) < REPEATS_WITHIN;
            match known.iter().find(is_same).filter(|_| !is_stuck(known)) {
                Some(first) => repeats.push((index, first.time)),
                None => {
                    let kept = &known[known.len().saturating_sub(MOST_KEPT - 1)..];
                    updated.insert(sensor.to_owned(), [kept, &[Heard { frame, time, value }]].concat());
                }
            }
        }
        if !updated.is_empty() {
            self.file.append(&Vec::from_iter(&updated))?;
            self.latest.extend(updated);
            self.file.compact(self.latest.iter());
        }
        repeats.into_iter().for_each(|(index, time)| batch.fix_date(index, time));
        Ok(())
    }
}
