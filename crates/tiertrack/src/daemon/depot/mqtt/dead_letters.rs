//! Unusable messages, kept on disk for someone to look at: the broker forgets them once they are acknowledged.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// When the newer of the two files reaches this size it replaces the older: a few hundred messages each.
const FILE_BYTES: u64 = 64 << 10;
/// How much of a topic, a payload or a reason is kept.
const EXCERPT: usize = 1024;

#[derive(Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Unusable {
    /// When it arrived.
    time: i64,
    topic: String,
    /// Its first 1,024 bytes.
    payload: String,
    reason: String,
}

impl Unusable {
    pub fn new(time: i64, topic: &[u8], payload: &[u8], reason: &str) -> Unusable {
        let excerpt = |bytes: &[u8]| String::from_utf8_lossy(&bytes[..bytes.len().min(EXCERPT)]).into_owned();
        Unusable { time, topic: excerpt(topic), payload: excerpt(payload), reason: excerpt(reason.as_bytes()) }
    }
}

/// Two files of JSON lines in the depot's folder.
#[derive(Clone)]
pub struct DeadLetters {
    older: PathBuf,
    newer: PathBuf,
}

impl DeadLetters {
    pub fn new(data: &Path) -> DeadLetters {
        DeadLetters { older: data.join("unusable.old.jsonl"), newer: data.join("unusable.jsonl") }
    }

    pub fn keep(&self, messages: &[Unusable]) -> io::Result<()> {
        if fs::metadata(&self.newer).is_ok_and(|file| file.len() >= FILE_BYTES) {
            fs::rename(&self.newer, &self.older)?;
        }
        let mut lines = Vec::new();
        for message in messages {
            // A line begins with the break, so that it never joins one that was torn.
            lines.push(b'\n');
            serde_json::to_writer(&mut lines, message)?;
        }
        let mut file = File::options().append(true).create(true).open(&self.newer)?;
        let length = file.metadata()?.len();
        file.write_all(&lines).and_then(|()| file.sync_data()).inspect_err(|_| drop(file.set_len(length)))
    }

    /// Oldest first.
    pub fn list(&self) -> io::Result<Vec<Unusable>> {
        let mut messages = Vec::new();
        for path in [&self.older, &self.newer] {
            match fs::read(path) {
                Ok(lines) => messages.extend(lines.split(|&b| b == b'\n').flat_map(serde_json::from_slice::<Unusable>)),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok(messages)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_the_latest_and_forgets_the_rest() {
        let dir = tempfile::tempdir().unwrap();
        let dead_letters = DeadLetters::new(dir.path());
        (0..200).for_each(|time| dead_letters.keep(&[Unusable::new(time, b"topic", &[b'x'; 5000], "why")]).unwrap());
        let times: Vec<i64> = dead_letters.list().unwrap().iter().map(|message| message.time).collect();
        assert!((60..130).contains(&times.len()));
        assert!(times.iter().copied().eq(200 - times.len() as i64..200));
    }

    #[test]
    fn a_flipped_bit_spoils_two_messages_at_most_and_later_ones_are_kept() {
        let dir = tempfile::tempdir().unwrap();
        let dead_letters = DeadLetters::new(dir.path());
        let message = |time| Unusable::new(time, b"topic", b"payload", "why");
        dead_letters.keep(&[0, 1, 2, 3].map(message)).unwrap();
        dead_letters.keep(&[message(9)]).unwrap();
        let sound = fs::read(&dead_letters.newer).unwrap();
        for bit in 0..8 * (sound.len() / 5 * 4) {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&dead_letters.newer, damaged).unwrap();
            let listed = dead_letters.list().unwrap();
            assert!(listed.len() >= 3 && listed.last().unwrap().time == 9, "bit {bit}");
        }
    }
}
