//! How long the last segment is, noted in a file of its own.
//!
//! A segment that has been cut short at a frame is a valid older log, and so is its mirror. Only something else can show that
//! there was more. The note is written over after each frame is synced, so it never claims too much. It is not synced itself.
//!
//! A copy of a live folder may take the note later than the segment. So the note names its own file, and says nothing in another.

use std::io;

use crate::segment::{Head, MAX_FILE, Segment};
use crate::{Disk, DiskFile, Fault, cut, folder, frame, mirror};

const NAME: &str = "length";

pub struct Length {
    file: Box<dyn DiskFile>,
    identity: u64,
}

impl Length {
    pub fn open(disk: &dyn Disk) -> io::Result<Length> {
        Ok(Length { file: disk.open(NAME)?, identity: disk.identity(NAME)? })
    }

    pub fn note(&mut self, number: u64, bytes: usize) {
        let payload = [self.identity, number, bytes as u64].map(u64::to_le_bytes);
        drop(self.file.write(0, &frame::begin_file(payload.as_flattened())));
    }
}

fn read(disk: &dyn Disk) -> Option<(u64, u64)> {
    let file = disk.read(NAME, MAX_FILE).ok()?;
    let words: [[u8; 8]; 3] = frame::first(NAME, &file).ok()?.0.as_chunks().0.try_into().ok()?;
    let [identity, number, bytes] = words.map(u64::from_le_bytes);
    (disk.identity(NAME).ok()? == identity).then_some((number, bytes))
}

/// Fails unless the segment has good frames as far as was noted.
pub fn verify(disk: &dyn Disk) -> io::Result<()> {
    let Some((number, bytes)) = read(disk) else { return Ok(()) };
    let mut segment = Segment::read(disk, number)?;
    let is_whole = segment.head.packed || segment.recover()?.1 as u64 >= bytes;
    if is_whole { Ok(()) } else { Err(segment.damage(Fault::Short)) }
}

/// Begins a cut if neither the `last` segment nor what its mirror makes of it is as long as was noted. Call before either is changed.
/// Returns the number and the length that were noted.
pub fn check(disk: &dyn Disk, last: Option<u64>) -> io::Result<Option<(u64, u64)>> {
    let Some((number, bytes)) = read(disk) else { return Ok(None) };
    let name = folder::segment_name(number);
    let file = disk.read(&name, MAX_FILE).unwrap_or_default();
    let reaches = |file: &[u8]| file.len() as u64 >= bytes;
    let is_plain_last = last.is_some_and(|last| last <= number) && !Head::read(disk, number).is_ok_and(|it| it.packed);
    let merged = || mirror::merged_last(disk, number, &file, Some(bytes));
    if is_plain_last && !reaches(&file) && !merged().is_some_and(|it| reaches(&it)) {
        tracing::error!(file = name, bytes, "the end of the log is missing");
        cut::begin(disk)?;
        folder::mark_damaged(disk, &name)?;
    }
    // Recovery may shorten the segment, and lists what that costs.
    disk.remove(NAME).and_then(|()| disk.sync()).map(|()| Some((number, bytes)))
}
