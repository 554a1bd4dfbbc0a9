//! Keeps how far depots have reported across a hub's restarts, so that restored roots can still be told of a lost disk,
//! and an old copy which of its readings have counted.
//!
//! The file is a format byte, a CRC-32 and postcard. It is written beside the hub's own thread, and not synced. A hub that cannot
//! read or write it runs all the same.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use tiertrack_protocol::Memory;

const FORMAT: u8 = 1;
/// One beat.
const SAVE_EVERY: Duration = Duration::from_secs(2);

pub(super) struct ReportedFile {
    writer: SyncSender<Vec<u8>>,
    due: Instant,
}

impl ReportedFile {
    /// Also returns what the last run saved.
    pub fn open(folder: &Path) -> (ReportedFile, Memory) {
        let path = folder.join("reported");
        let saved = fs::read(&path).ok().and_then(|bytes| decode(&bytes)).unwrap_or_default();
        let (writer, queue) = mpsc::sync_channel(1);
        thread::spawn(move || write_changes(path, queue));
        (ReportedFile { writer, due: Instant::now() }, saved)
    }

    pub fn save_if_due(&mut self, reported: &Memory) {
        if *reported != Memory::default() && self.due <= Instant::now() {
            self.due = Instant::now() + SAVE_EVERY;
            // A disk that is slow misses a turn.
            self.writer.try_send(encode(reported)).ok();
        }
    }
}

fn write_changes(path: PathBuf, queue: mpsc::Receiver<Vec<u8>>) {
    let (mut written, mut has_failed) = (Vec::new(), false);
    for bytes in queue {
        match if bytes == written { Ok(()) } else { write(&path, &bytes) } {
            Ok(()) => written = bytes,
            Err(_) if std::mem::replace(&mut has_failed, true) => {}
            Err(error) => tracing::warn!(%error, "cannot write {}", path.display()),
        }
    }
}

fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let new = path.with_extension("new");
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    fs::write(&new, bytes)?;
    fs::rename(&new, path)
}

fn encode(reported: &Memory) -> Vec<u8> {
    let body = postcard::to_stdvec(reported).expect("marks can be serialised");
    [&[FORMAT][..], &crc32fast::hash(&body).to_le_bytes(), &body].concat()
}

/// A damaged mark would pass for a lost disk.
fn decode(bytes: &[u8]) -> Option<Memory> {
    let (sum, body) = bytes.strip_prefix(&[FORMAT])?.split_first_chunk()?;
    postcard::from_bytes(body).ok().filter(|_| crc32fast::hash(body) == u32::from_le_bytes(*sum))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_run_reads_what_was_saved_unless_it_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let (path, reported) =
            (folder.path().join("reported"), postcard::from_bytes::<Memory>(&[1, 1, b'd', 7, 0, 0, 0]).unwrap());
        let mut bytes = encode(&reported);
        write(&path, &bytes).unwrap();
        assert_eq!(ReportedFile::open(folder.path()).1, reported);
        bytes[8] ^= 1;
        write(&path, &bytes).unwrap();
        assert_eq!(ReportedFile::open(folder.path()).1, Memory::default());
    }
}
