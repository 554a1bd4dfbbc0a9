//! The names in a log's folder, and the atomic changes to them.
//!
//! A segment keeps one name for life: it appears whole by a rename, grows only at its end, and is compressed by a
//! rename over itself. So whichever moment a backup tool picks for each file, it gets a valid one, and every segment
//! but the last that it listed was already complete.
//!
//! Trimming renames a segment to a tombstone, which needs no room on a full disk. The first segment is number 0 or
//! follows a tombstone, so one that is lost from the front is noticed just like one lost from the middle.

use std::io;
use std::ops::Range;

use crate::checkpoint::Checkpoint;
use crate::{Disk, Fault, frame, segment};

const SEGMENT: &str = ".log";
const TOMBSTONE: &str = ".trimmed";
/// An empty file that says which segment's head has a gap, so that opening a log need not read every head.
const GAP: &str = ".gap";
const MIRROR: &str = ".mirror";
const COPY: &str = ".copy";
pub const DAMAGED: &str = ".damaged";
pub const NOTE: &str = "note";
pub const NOTE_COPY: &str = "note.copy";
const TOTALS: &str = "totals";
const SCRATCH: &str = "scratch.tmp";

pub fn segment_name(number: u64) -> String {
    format!("{number:010}{SEGMENT}")
}

pub fn mirror_name(number: u64) -> String {
    format!("{number:010}{MIRROR}")
}

pub fn mirrors(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    Ok(numbered(&disk.list()?, MIRROR))
}

pub fn copy_name(number: u64) -> String {
    format!("{number:010}{COPY}")
}

pub fn copies(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    Ok(numbered(&disk.list()?, COPY))
}

fn tombstone_name(number: u64) -> String {
    format!("{number:010}{TOMBSTONE}")
}

fn numbered(names: &[String], suffix: &str) -> Vec<u64> {
    let digits = names.iter().filter_map(|name| name.strip_suffix(suffix)).filter(|digits| digits.len() == 10);
    let mut numbers: Vec<u64> = digits.filter_map(|digits| digits.parse().ok()).collect();
    numbers.sort_unstable();
    numbers
}

/// The numbers of the kept segments, which must leave no gap.
pub fn segments(disk: &dyn Disk) -> io::Result<Range<u64>> {
    let names = disk.list()?;
    let first = numbered(&names, TOMBSTONE).last().map_or(0, |trimmed| trimmed + 1);
    let kept: Vec<u64> = numbered(&names, SEGMENT).into_iter().filter(|&number| number >= first).collect();
    let end = first + (first..).zip(&kept).take_while(|(expected, number)| expected == *number).count() as u64;
    // The last segment is never trimmed, so a tombstone is never last.
    if kept.last().map_or(first > 0, |&last| last >= end) {
        return Err(Fault::Missing.at(&segment_name(end), 0));
    }
    Ok(first..end)
}

/// From the first kept segment to the last, whether or not all are there.
pub fn span(disk: &dyn Disk) -> io::Result<Range<u64>> {
    let names = disk.list()?;
    let first = numbered(&names, TOMBSTONE).last().map_or(0, |trimmed| trimmed + 1);
    let end = numbered(&names, SEGMENT).last().map_or(0, |last| last + 1);
    Ok(first..if first > 0 { end.max(first + 1) } else { end })
}

pub fn absent(disk: &dyn Disk, segments: Range<u64>) -> io::Result<Vec<u64>> {
    let present = numbered(&disk.list()?, SEGMENT);
    Ok(segments.filter(|number| present.binary_search(number).is_err()).collect())
}

pub fn segment_number(name: &str) -> Option<u64> {
    name.strip_suffix(SEGMENT)?.parse().ok()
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
    disk.open(&format!("{name}{DAMAGED}")).and_then(|_| disk.sync())
}

pub fn remove_to_aside(disk: &dyn Disk, number: u64) -> io::Result<()> {
    let name = segment_name(number);
    match disk.rename(&name, &format!("{name}{DAMAGED}")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        renamed => renamed.and_then(|()| disk.sync()),
    }
}

pub fn damaged_files(disk: &dyn Disk) -> io::Result<u16> {
    Ok(u16::try_from(disk.list()?.iter().filter(|name| name.ends_with(DAMAGED)).count()).unwrap_or(u16::MAX))
}

pub fn mark_gap(disk: &dyn Disk, number: u64) -> io::Result<()> {
    replace(disk, &format!("{number:010}{GAP}"), &[])
}

pub fn marked_with_gaps(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    Ok(numbered(&disk.list()?, GAP))
}

/// Durably gives `name` these contents. If it fails, the file has its old contents or its new ones.
pub fn replace(disk: &dyn Disk, name: &str, contents: &[u8]) -> io::Result<()> {
    let write = || {
        let mut file = disk.open(SCRATCH)?;
        file.truncate(0)?;
        file.write(0, contents)?;
        file.sync()?;
        disk.rename(SCRATCH, name)
    };
    // Half a file would hold on to the last of a full disk. If it cannot be removed, the next use empties it.
    write().inspect_err(|_| drop(disk.remove(SCRATCH)))?;
    disk.sync()
}

/// Durably changes a file from `old` to `new` where it lies, which needs no room. If it fails, each byte is one or the other.
pub fn write_over(disk: &dyn Disk, name: &str, old: &[u8], new: &[u8]) -> io::Result<()> {
    let same = old.iter().zip(new).take_while(|(old, new)| old == new).count();
    let mut file = disk.open(name)?;
    file.write(same, &new[same..])?;
    file.truncate(new.len())?;
    file.sync().and_then(|()| disk.sync())
}

/// Drops a segment, and with it all before it, from the log. [`sweep`] then frees the space.
pub fn bury(disk: &dyn Disk, number: u64) -> io::Result<()> {
    disk.rename(&segment_name(number), &tombstone_name(number))
}

/// Frees the space of everything before segment `first`, once the tombstone that excuses it is durable.
pub fn sweep(disk: &dyn Disk, first: u64) -> io::Result<()> {
    disk.sync()?;
    let Some(buried) = first.checked_sub(1) else { return Ok(()) };
    disk.open(&tombstone_name(buried))?.truncate(0)?;
    let names = disk.list()?;
    let older = |suffix| numbered(&names, suffix).into_iter().filter(|&number| number < buried);
    let marks = numbered(&names, GAP).into_iter().filter(|&number| number < first).map(|it| format!("{it:010}{GAP}"));
    older(SEGMENT)
        .map(segment_name)
        .chain(older(TOMBSTONE).map(tombstone_name))
        .chain(marks)
        .chain(numbered(&names, MIRROR).into_iter().filter(|&number| number < first).map(mirror_name))
        .chain(numbered(&names, COPY).into_iter().filter(|&number| number < first).map(copy_name))
        .try_for_each(|name| disk.remove(&name))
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
    let payload = postcard::to_stdvec(note).expect("bytes always serialise");
    if payload.len() > frame::MAX_PAYLOAD {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "the note is too long"));
    }
    replace(disk, name, &frame::begin_file(&payload))
}

/// The totals, with the checkpoint at their time. They can be done without, so any failure only means that there are none.
pub fn read_totals(disk: &dyn Disk) -> Option<(Checkpoint, Vec<u8>)> {
    let file = read_note(disk, TOTALS).inspect_err(|error| tracing::warn!(%error, "ignoring the saved totals"));
    let file = file.ok()??;
    let ((mut checkpoint, totals), rest): ((Checkpoint, _), _) = postcard::take_from_bytes(&file).ok()?;
    checkpoint.tip.facts = segment::trailer(rest).ok()?.0.unwrap_or_default();
    Some((checkpoint, totals))
}

pub fn write_totals(disk: &dyn Disk, checkpoint: &Checkpoint, totals: &[u8]) -> io::Result<()> {
    let facts = Some(&checkpoint.tip.facts).filter(|facts| facts.count > 0);
    write_note(disk, TOTALS, &segment::with_trailer(&(checkpoint, totals), facts))
}
