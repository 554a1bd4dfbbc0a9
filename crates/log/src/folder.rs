//! Atomic changes to single files in a log's folder, and the small files.
//!
//! A segment appears whole by a rename, grows only at its end, and is compressed by a rename over itself. So whichever moment a backup
//! tool picks for each file, it gets a valid one, and every segment but the last that it listed was already complete.

use std::io;

use crate::checkpoint::Checkpoint;
use crate::{Disk, Fault, frame, segment};

pub const DAMAGED: &str = ".damaged";
pub const NOTE: &str = "note";
pub const NOTE_COPY: &str = "note.copy";
pub const TOTALS: &str = "totals";
const SCRATCH: &str = "scratch.tmp";

/// Passes over a file that is not there.
pub fn if_there(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Like [`read`], but a missing file is damage too.
pub fn read_needed(disk: &dyn Disk, name: &str, limit: usize) -> io::Result<Vec<u8>> {
    read(disk, name, limit)
        .map_err(|e| if e.kind() == io::ErrorKind::NotFound { Fault::Missing.at(name, 0) } else { e })
}

/// Like [`Disk::read`], but a bad sector is damage. Other failures may pass.
pub fn read(disk: &dyn Disk, name: &str, limit: usize) -> io::Result<Vec<u8>> {
    const EIO: i32 = 5;
    let is_bad_sector = |error: &io::Error| error.raw_os_error() == Some(EIO);
    match disk.read(name, limit) {
        // The rest of the disk must be working, or every file in turn would be given up.
        Err(error) if is_bad_sector(&error) => disk.list().and_then(|_| disk.read(name, limit)),
        outcome => return outcome,
    }
    .map_err(|error| if is_bad_sector(&error) { Fault::Unreadable.at(name, 0) } else { error })
}

/// Keeps a damaged file's bytes for a person to look at. A file that could not be read is kept itself.
pub fn set_aside(disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
    let aside = format!("{name}{DAMAGED}");
    if contents.is_empty() && disk.rename(name, &aside).is_ok() {
        return disk.sync();
    }
    match replace(disk, &aside, contents) {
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
    let file = match read(disk, name, 2 * frame::MAX_PAYLOAD) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    decode_note(name, &file).map(Some)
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

/// The totals, with the checkpoint at their time. They can be done without, so any failure only means that there are none.
pub fn read_totals(disk: &dyn Disk) -> Option<(Checkpoint, Vec<u8>)> {
    let file = read_note(disk, TOTALS).inspect_err(|error| tracing::warn!(%error, "ignoring the saved totals"));
    let file = file.ok()??;
    let ((mut checkpoint, totals), rest): ((Checkpoint, _), _) = postcard::take_from_bytes(&file).ok()?;
    checkpoint.tip.facts = segment::trailer(rest).ok()?.0.unwrap_or_default();
    Some((checkpoint, totals))
}

pub fn encode_totals(checkpoint: &Checkpoint, totals: &[u8]) -> io::Result<Vec<u8>> {
    let facts = Some(&checkpoint.tip.facts).filter(|facts| facts.count > 0);
    encode_note(&segment::with_trailer(&(checkpoint, totals), facts))
}
