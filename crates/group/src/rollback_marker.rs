//! A note, kept outside the data directory, of how far that directory had got.
//!
//! An old copy of a data directory looks perfectly valid from inside. So the log counts its durable
//! writes, and copies the count here after each sync and before anyone is told of the write. The
//! rollback marker is never ahead of honest data, so data that is behind it has gone back in time.
//!
//! Only a run's first note is synced, and a machine's image can be restored rollback marker and all. Both
//! take a reboot, so agreement is believed only from a note written since the machine last booted.
//!
//! A file system's snapshot can be put back with no reboot. So each note has a **twin** in memory, under `/dev/shm`, and is believed only
//! while that is there. A restore's note asks for none, since another user or container may be the one to run the member. Once that has
//! run, its own twin is ahead of that note.
//!
//! A member with no others to ask syncs every note. Each run writes a new file, which names itself, so a note that has been
//! put back from a copy is not believed either.
//!
//! The file is one line of text of constant length: `version id writes boot file twinned checksum`.
//! The checksum is the CRC-32 of
//! what comes before it. A note that fails it says only that this member has been in a group.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

use crate::Error;
use crate::types::Id;

const VERSION: u64 = 2;
const TWINNED: &str = "twinned";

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
        read => read.map_err(Error::at(path))?,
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
    // Release 0.2.0 named no file.
    let own = identity(&fs::metadata(path).map_err(Error::at(path))?);
    let is_copy = words.get(4).is_some_and(|noted| own != *noted);
    let twin = twin_of(path).ok().and_then(|twin| fs::read(twin).ok()).unwrap_or_default();
    let twin =
        Vec::from_iter(verified(&twin).unwrap_or("").split_whitespace().map_while(|word| word.parse::<u64>().ok()));
    let twin = twin.get(2).copied().filter(|_| twin[1] == id);
    let lacks_twin = words.get(5) == Some(&TWINNED) && twin.is_none();
    Ok(match (same, number(2)) {
        (Some(true), Some(noted)) if noted > writes => Disk::Old,
        _ if writes == 0 => Disk::Wiped,
        (Some(false), _) => Disk::Old,
        _ if is_copy || lacks_twin || twin > Some(writes) => Disk::Unproven,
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

/// Tells a file from any other that has had its name. An inode's number is soon used again, so its birth is part of that.
fn identity(file: &fs::Metadata) -> String {
    let born = file.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    format!("{:08x}", crc32fast::hash(format!("{} {born:?}", file.ino()).as_bytes()))
}

/// Where a note's twin is. Its folder is this user's alone. The link beside it leads to the note's folder.
fn twin_of(path: &Path) -> io::Result<PathBuf> {
    let user = fs::metadata("/proc/self")?.uid();
    let folder = PathBuf::from(format!("/dev/shm/tiertrack-{user}"));
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    if fs::symlink_metadata(&folder)?.uid() != user {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    Ok(folder.join(format!("{:08x}", crc32fast::hash(std::path::absolute(path)?.as_os_str().as_encoded_bytes()))))
}

/// Also removes the twins of notes whose folders are gone.
fn make_twin(path: &Path) -> io::Result<File> {
    let twin = twin_of(path)?;
    for link in fs::read_dir(twin.with_file_name(""))?.flatten().map(|entry| entry.path()) {
        if link.is_symlink() && link.try_exists().is_ok_and(|exists| !exists) {
            fs::remove_file(link.with_extension("")).and(fs::remove_file(link)).ok();
        }
    }
    symlink(std::path::absolute(path)?.with_file_name(""), twin.with_extension("of")).ok();
    File::options().write(true).create(true).truncate(false).open(twin)
}

/// Names this boot of the machine, where the system can.
fn boot() -> Option<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").ok().map(|id| id.trim().to_owned())
}

pub(crate) struct RollbackMarker {
    path: PathBuf,
    /// With its identity.
    file: Option<(File, String)>,
    twin: Option<File>,
    needs_twin: bool,
    is_synced: bool,
    boot: Option<String>,
    /// Until this is set, notes name no boot, so a restart leaves an unproven disk unproven.
    proven: Arc<AtomicBool>,
}

impl RollbackMarker {
    pub fn new(path: PathBuf, proven: Arc<AtomicBool>) -> Self {
        let complain = |error: &io::Error| tracing::warn!(%error, "cannot write to /dev/shm, so each restart will count as a reboot");
        Self {
            twin: make_twin(&path).inspect_err(complain).ok(),
            needs_twin: true,
            path,
            file: None,
            is_synced: false,
            boot: boot(),
            proven,
        }
    }

    /// For data that a restore makes, and that some other process will run on.
    pub fn for_restore(path: PathBuf) -> Self {
        let proven = Arc::new(AtomicBool::new(true));
        Self { path, file: None, twin: None, needs_twin: false, is_synced: false, boot: boot(), proven }
    }

    /// Whether every note is to outlast a power cut.
    pub fn synced(self, is_synced: bool) -> Self {
        Self { is_synced, ..self }
    }

    pub fn note(&mut self, id: Id, writes: u64) -> io::Result<()> {
        let boot = self.boot.as_deref().filter(|_| self.proven.load(Ordering::Acquire)).unwrap_or("-");
        let twinned = if self.needs_twin { TWINNED } else { "-" };
        let line = |file: &str| with_checksum(&format!("{VERSION} {id:020} {writes:020} {boot:36} {file} {twinned}"));
        if self.twin.as_ref().is_some_and(|twin| twin.write_all_at(line("").as_bytes(), 0).is_err()) {
            self.twin.take().iter().try_for_each(|twin| twin.set_len(0))?;
        }
        let written = match &self.file {
            Some((file, name)) => file
                .write_all_at(line(name).as_bytes(), 0)
                .and_then(|()| if self.is_synced { file.sync_data() } else { Ok(()) }),
            None => File::create(self.path.with_extension("new")).and_then(|draft| {
                // The draft is written again in place, and keeps its identity.
                let name = identity(&draft.metadata()?);
                self.file = Some((crate::snapshot::replace(&self.path, &[line(&name).as_bytes()])?, name));
                Ok(())
            }),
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

    /// The superuser restores, and the member's own user has another folder of twins.
    #[tokio::test]
    async fn a_restored_disk_needs_no_twin_but_is_doubted_if_it_is_put_back_after_a_run() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("witness");
        crate::restore("r1", &dir.path().join("data"), &path, b"state").await.unwrap();
        fs::remove_file(twin_of(&path).unwrap()).ok();
        let note = fs::read_to_string(&path).unwrap();
        let [id, writes] = [1, 2].map(|at| note.split(' ').nth(at).unwrap().parse().unwrap());
        assert_eq!(judge(&path, id, writes).unwrap(), Disk::Intact);

        let kept = dir.path().join("kept");
        fs::rename(&path, &kept).unwrap();
        RollbackMarker::new(path.clone(), Arc::default()).note(id, writes + 1).unwrap();
        fs::rename(&kept, &path).unwrap();
        assert_eq!(judge(&path, id, writes).unwrap(), Disk::Unproven);
    }

    /// A device that takes writes and cannot sync shows whether a sync is asked for.
    #[test]
    fn a_lone_members_note_is_synced_before_its_write_counts() {
        for is_synced in [false, true] {
            let mut rollback_marker = RollbackMarker::new("witness".into(), Arc::default()).synced(is_synced);
            rollback_marker.file = Some((File::options().write(true).open("/dev/null").unwrap(), String::new()));
            assert_eq!(rollback_marker.note(7, 5).is_err(), is_synced);
        }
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
