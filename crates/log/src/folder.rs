//! Atomic changes to single files in a log's folder, and the small files.
//!
//! A segment appears whole by a rename, grows only at its end, and is compressed by a rename over itself. So whichever moment a backup
//! tool picks for each file, it gets a valid one, and every segment but the last that it listed was already complete.

use std::io;

use crate::checkpoint::Checkpoint;
use crate::{Damage, Disk, Fault, Unreadable, frame, segment};

pub const DAMAGED: &str = ".damaged";
pub const NOTE: &str = "note";
pub const NOTE_COPY: &str = "note.copy";
pub const TOTALS: &str = "totals";
const SCRATCH: &str = "scratch.tmp";

/// Passes over a file that is not there.
pub fn if_there(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Like [`Disk::read`], but a failure is [`Unreadable`]. Only the disk's word that there is no such file gives `None`.
pub fn read_if_any(disk: &dyn Disk, name: &str, limit: usize) -> io::Result<Option<Vec<u8>>> {
    match disk.read(name, limit) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some).map_err(|error| Unreadable::naming(name, error)),
    }
}

/// The same, but a missing file is damage.
pub fn read_needed(disk: &dyn Disk, name: &str, limit: usize) -> io::Result<Vec<u8>> {
    read_if_any(disk, name, limit)?.ok_or_else(|| Fault::Missing.at(name, 0))
}

/// The same, but a missing file has no bytes.
pub fn read_or_empty(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    read_if_any(disk, name, segment::MAX_FILE).map(Option::unwrap_or_default)
}

/// Keeps a damaged file's bytes for a person to look at. If it has none, an operator may have put them there already.
pub fn set_aside(disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
    if contents.is_empty() {
        return mark_damaged(disk, name);
    }
    match replace(disk, &format!("{name}{DAMAGED}"), contents) {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => mark_damaged(disk, name),
        outcome => outcome,
    }
}

/// Raises the same alarm as setting a file aside does, with no need for room.
pub fn mark_damaged(disk: &dyn Disk, name: &str) -> io::Result<()> {
    mark(disk, &format!("{name}{DAMAGED}"))
}

/// Durably makes a file whose name is all that it says.
pub fn mark(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.open(name).and_then(|_| disk.sync())
}

pub fn remove_to_aside(disk: &dyn Disk, name: &str) -> io::Result<()> {
    if_there(disk.rename(name, &format!("{name}{DAMAGED}"))).and_then(|()| disk.sync())
}

/// Durably gives `name` these contents. If it fails, the file has its old contents or its new ones.
pub fn replace(disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
    add(disk, name, contents).and_then(|()| disk.sync())
}

/// The same, but the name is not synced. If it fails, nothing has changed.
pub fn add(disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
    // Half a file would hold on to the last of a full disk. If it cannot be removed, the next use empties it.
    write(disk, SCRATCH, contents).and_then(|()| disk.rename(SCRATCH, name)).inspect_err(|_| drop(disk.remove(SCRATCH)))
}

/// Writes and syncs a file that nothing reads yet.
pub fn write(disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
    let mut file = disk.open(name)?;
    file.truncate(0)?;
    file.write(0, contents)?;
    file.sync()
}

/// Durably changes a file from `old` to `new` where it lies, which needs no room. If it fails, each byte is one or the other.
pub fn write_over(disk: &dyn Disk, name: &str, old: &[u8], new: &[u8]) -> io::Result<()> {
    let same = old.iter().zip(new).take_while(|(old, new)| old == new).count();
    let mut file = disk.open(name)?;
    file.write(same, &new[same..])?;
    file.truncate(new.len())?;
    file.sync().and_then(|()| disk.sync())
}

/// Reads a file of one frame: the note, its copy or the totals.
pub fn read_note(disk: &dyn Disk, name: &str) -> io::Result<Option<Vec<u8>>> {
    read_if_any(disk, name, 2 * frame::MAX_PAYLOAD)?.map(|file| decode_note(name, &file)).transpose()
}

/// The same for one that can be done without, if it is damaged.
pub fn read_spare_note(disk: &dyn Disk, name: &str) -> io::Result<Option<Vec<u8>>> {
    read_note(disk, name).or_else(|error| match Damage::of(&error) {
        Some(damage) => {
            tracing::warn!(%damage, "doing without a file");
            Ok(None)
        }
        None => Err(error),
    })
}

pub fn decode_note(name: &str, file: &[u8]) -> io::Result<Vec<u8>> {
    postcard::from_bytes(frame::first(name, file)?.0).map_err(|_| Fault::Malformed.at(name, 0))
}

pub fn write_note(disk: &dyn Disk, name: &str, note: &[u8]) -> io::Result<()> {
    replace(disk, name, &encode_note(note)?)
}

pub fn encode_note(note: &[u8]) -> io::Result<Vec<u8>> {
    let payload = postcard::to_stdvec(note).expect("bytes always serialise");
    if payload.len() > frame::MAX_PAYLOAD {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "the note is too long"));
    }
    Ok(frame::begin_file(&payload))
}

/// The totals, with the checkpoint at their time.
pub fn read_totals(disk: &dyn Disk) -> io::Result<Option<(Checkpoint, Vec<u8>)>> {
    let decode = |file: Vec<u8>| {
        let ((mut checkpoint, totals), rest): ((Checkpoint, _), _) = postcard::take_from_bytes(&file).ok()?;
        checkpoint.tip.facts = segment::trailer(rest).ok()?.0.unwrap_or_default();
        Some((checkpoint, totals))
    };
    Ok(read_spare_note(disk, TOTALS)?.and_then(decode))
}

pub fn encode_totals(checkpoint: &Checkpoint, totals: &[u8]) -> io::Result<Vec<u8>> {
    let facts = Some(&checkpoint.tip.facts).filter(|facts| facts.count > 0);
    encode_note(&segment::with_trailer(&(checkpoint, totals), facts))
}
