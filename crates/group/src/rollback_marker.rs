//! A note, kept outside the data directory, of how far that directory had got.
//!
//! An old copy of a data directory looks perfectly valid from inside. So the log counts its durable
//! writes, and copies the count here after each sync and before anyone is told of the write. The
//! rollback marker is never ahead of honest data, so data that is behind it has gone back in time.
//!
//! Only a run's first note is synced, and a machine's image can be restored rollback marker and all. Both
//! take a reboot, so agreement is believed only from a note written since the machine last booted.
//!
//! The file is one line of text of constant length: `version id writes boot checksum`. The checksum is the CRC-32 of
//! what comes before it. A note that fails it says only that this member has been in a group.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use serde::{Deserialize, Serialize};

use crate::Error;
use crate::types::Id;

const VERSION: u64 = 2;

/// What can be said of a data directory at start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Disk {
    /// Empty, and this member has never been in a group.
    New,
    /// Empty, though this member has been in a group.
    Wiped,
    /// Known to have forgotten some of its writes.
    Old,
    /// May have forgotten some of its writes.
    Unproven,
    Intact,
}

pub(crate) fn judge(path: &Path, id: Id, writes: u64) -> Result<Disk, Error> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Ok(if writes == 0 { Disk::New } else { Disk::Unproven });
        }
        read => match read.map_err(Error::reading(path)) {
            Err(Error::Damaged { .. }) => Vec::new(),
            read => read?,
        },
    };
    let text = verified(&bytes).unwrap_or_else(|| {
        tracing::error!("{} is damaged or from an older release, so it cannot vouch for the data", path.display());
        ""
    });
    let words: Vec<&str> = text.split_whitespace().collect();
    let number = |at: usize| words.get(at).and_then(|word| word.parse::<u64>().ok());
    if let Some(found) = number(0).filter(|&found| found != VERSION) {
        return Err(Error::Version { path: path.into(), found, supported: VERSION });
    }
    let same = number(1).map(|noted| noted == id);
    Ok(match (same, number(2)) {
        (Some(true), Some(noted)) if noted > writes => Disk::Old,
        _ if writes == 0 => Disk::Wiped,
        (Some(false), _) => Disk::Old,
        (Some(true), Some(_)) if boot().is_some_and(|boot| words.get(3) == Some(&boot.as_str())) => Disk::Intact,
        _ => Disk::Unproven,
    })
}

fn with_checksum(note: &str) -> String {
    format!("{note} {:08x}\n", crc32fast::hash(note.as_bytes()))
}

fn verified(bytes: &[u8]) -> Option<&str> {
    let line = str::from_utf8(bytes).ok()?;
    line.rsplit_once(' ').map(|(note, _)| note).filter(|note| with_checksum(note) == line)
}

/// Names this boot of the machine, where the system can.
fn boot() -> Option<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").ok().map(|id| id.trim().to_owned())
}

pub(crate) struct RollbackMarker {
    path: PathBuf,
    file: Option<File>,
    boot: Option<String>,
    /// Until this is set, notes name no boot, so a restart leaves an unproven disk unproven.
    proven: Arc<AtomicBool>,
}

impl RollbackMarker {
    pub fn new(path: PathBuf, proven: Arc<AtomicBool>) -> Self {
        Self { path, file: None, boot: boot(), proven }
    }

    pub fn note(&mut self, id: Id, writes: u64) -> io::Result<()> {
        let boot = self.boot.as_deref().filter(|_| self.proven.load(Ordering::Acquire)).unwrap_or("-");
        let line = with_checksum(&format!("{VERSION} {id:020} {writes:020} {boot:36}"));
        let written = match &self.file {
            Some(file) => file.write_all_at(line.as_bytes(), 0),
            None => crate::snapshot::replace(&self.path, &[line.as_bytes()]).map(|file| self.file = Some(file)),
        };
        written.map_err(|error| io::Error::new(error.kind(), Error::at(&self.path)(error)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_judged_by_the_last_note() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("witness");
        let judged = |id, writes| judge(&path, id, writes).unwrap();
        assert_eq!((judged(7, 0), judged(7, 5)), (Disk::New, Disk::Unproven));

        let proven = Arc::new(AtomicBool::new(false));
        let mut rollback_marker = RollbackMarker::new(path.clone(), proven.clone());
        rollback_marker.note(7, 4).unwrap();
        assert_eq!(judged(7, 4), Disk::Unproven);
        proven.store(true, Ordering::Release);
        rollback_marker.note(7, 5).unwrap();
        let agreed = if boot().is_some() { Disk::Intact } else { Disk::Unproven };
        assert_eq!((judged(7, 5), judged(7, 6)), (agreed, agreed));
        assert_eq!((judged(7, 4), judged(7, 0), judged(8, 9)), (Disk::Old, Disk::Old, Disk::Old));
        assert_eq!(judged(8, 0), Disk::Wiped);
    }

    #[test]
    fn a_note_with_any_bit_flipped_proves_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("witness");
        RollbackMarker::new(path.clone(), Arc::new(AtomicBool::new(true))).note(7, 5).unwrap();
        let note = fs::read(&path).unwrap();
        for bit in 0..8 * note.len() {
            let mut damaged = note.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, damaged).unwrap();
            let judged = [4, 5, 0].map(|writes| judge(&path, 7, writes).unwrap());
            assert_eq!(judged, [Disk::Unproven, Disk::Unproven, Disk::Wiped], "bit {bit}");
        }
    }
}
