//! A second copy of the last segment, from which damage of any width is made good.
//!
//! Hubs keep what has been reported. But in an outage this disk is the only one with the newest readings, and they have been
//! acknowledged. So a plain segment has a mirror, with the same bytes at the same offsets, until it is packed and [copied](crate::copies).
//!
//! A frame is mirrored only once it is synced in its segment, so a mirror holds nothing that was not logged. The mirror itself is synced
//! only before a report that overtakes its records, and failing to write it fails nothing. After a power cut it may be short.

use std::io;

use crate::names::{Listing, SegmentId};
use crate::segment::{Head, MAX_FILE};
use crate::{Disk, DiskFile, copies, folder, frame, recovery};

/// Ends the name of an empty file, which vouches that a mirror has had every frame during one run of the machine.
const WHOLE: &str = ".whole";

/// The mirror of the segment that is being appended to.
pub struct Mirror {
    file: Box<dyn DiskFile>,
    is_synced: bool,
}

impl Mirror {
    /// Begins with all that the segment holds.
    pub fn start(disk: &dyn Disk, id: SegmentId, contents: &[u8]) -> io::Result<Mirror> {
        let name = id.mirror();
        vouch_for_none(disk)?;
        // A later one is left from a log that is gone.
        Listing::read(disk)?.mirrors().filter(|&it| it > id).try_for_each(|it| disk.remove(&it.mirror()))?;
        // One that is left from before may go on where the segment no longer does.
        folder::replace(disk, &name, contents).inspect_err(|_| drop(disk.remove(&name)))?;
        let mirror = Mirror { file: disk.open(&name)?, is_synced: true };
        voucher(disk, id).into_iter().for_each(|name| drop(disk.open(&name)));
        Ok(mirror)
    }

    pub fn append(mut self, offset: usize, frame: &[u8]) -> Option<Mirror> {
        self.is_synced = false;
        self.file.write(offset, frame).ok().map(|()| self)
    }

    pub fn synced(mut self, disk: &dyn Disk) -> Option<Mirror> {
        let outcome = if std::mem::replace(&mut self.is_synced, true) { Ok(()) } else { self.file.sync() };
        outcome.inspect_err(|_| drop(vouch_for_none(disk))).ok().map(|()| self)
    }
}

fn voucher(disk: &dyn Disk, id: SegmentId) -> Option<String> {
    Some(format!("{:010}.{}{WHOLE}", id.number, disk.machine_boot()?))
}

pub fn vouch_for_none(disk: &dyn Disk) -> io::Result<()> {
    disk.list()?.iter().filter(|name| name.ends_with(WHOLE)).try_for_each(|name| disk.remove(name))
}

/// A length of its segment past which the mirror proves that no batch was ever acknowledged.
pub fn whole_length(disk: &dyn Disk, id: SegmentId) -> io::Result<Option<usize>> {
    let names = disk.list()?;
    if voucher(disk, id).is_none_or(|name| !names.contains(&name)) {
        return Ok(None);
    }
    Ok(read(disk, id)?.map(|mirror| mirror.len()))
}

fn read(disk: &dyn Disk, id: SegmentId) -> io::Result<Option<Vec<u8>>> {
    folder::read_if_any(disk, &id.mirror(), MAX_FILE)
}

/// Removes the mirrors of the segments before this one, and returns whether there were any.
pub fn forget_before(disk: &dyn Disk, first: u64) -> io::Result<bool> {
    let listing = Listing::read(disk)?;
    listing.mirrors().filter(|id| id.number < first).try_fold(false, |_, id| disk.remove(&id.mirror()).map(|()| true))
}

/// A plain segment made of each frame that either the file or its mirror has whole, and then of whatever is left of the file.
/// `None` if there is no mirror, or if the two are not of one history. A packed file has no frame in common with its mirror.
pub fn merged(disk: &dyn Disk, id: SegmentId, file: &[u8]) -> io::Result<Option<Vec<u8>>> {
    Ok(read(disk, id)?.and_then(|mirror| merge(id, file, mirror, None)).map(|(merged, _)| merged))
}

/// The same for the last segment, whose end no checkpoint shows. If the mirror goes on with more than a torn write, its bytes
/// follow, so that the damage is found. They are only junk if they begin at the `noted` length and have no sign of a frame.
pub fn merged_last(disk: &dyn Disk, id: SegmentId, file: &[u8], noted: Option<u64>) -> io::Result<Option<Vec<u8>>> {
    Ok(read(disk, id)?.and_then(|mirror| merge(id, file, mirror, noted)).map(|(merged, rest)| [merged, rest].concat()))
}

/// The merged segment, and what may be damaged frames after it in the mirror.
fn merge(id: SegmentId, file: &[u8], mirror: Vec<u8>, noted: Option<u64>) -> Option<(Vec<u8>, Vec<u8>)> {
    let repaired = recovery::repaired(mirror.clone());
    let own_head = Head::decode(&id.name(), file).ok();
    let file = if own_head.as_ref().is_some_and(|(head, _)| head.packed) { &[] } else { file };
    let heads =
        [file, &repaired].map(|bytes| Head::decode(&id.name(), bytes).ok().map(|(head, end)| (head, &bytes[..end])));
    let salt = heads.iter().flatten().next()?.0.salt;
    let mut merged = agreed(heads.map(|head| Some(head?.1)))??.to_vec();
    let spliced = copies::spliced(file, &mirror);
    loop {
        let offset = merged.len();
        let frames = [file, &mirror, &spliced[0], &spliced[1], &repaired]
            .map(|bytes| Some(&bytes[offset..frame::decode(salt, bytes, offset).ok()?.1]));
        let Some(frame) = agreed([frames[0], frames[1]])?.or(frames[2]).or(frames[3]).or(frames[4]) else { break };
        merged.extend(frame);
    }
    let is_torn = mirror.len() < merged.len() + frame::HEADER
        || frame::header(salt, &mirror, merged.len()).is_ok_and(|(end, _)| end > mirror.len());
    let is_junk = noted == Some(merged.len() as u64)
        && (merged.len()..mirror.len()).all(|offset| frame::header(salt, &mirror, offset).is_err());
    merged.extend(file.get(merged.len()..).unwrap_or_default());
    let rest = mirror.get(merged.len()..).filter(|_| !is_torn && !is_junk).unwrap_or_default().to_vec();
    Some((merged, rest))
}

/// Whichever of the two there is, unless both are there and differ.
fn agreed([own, mirrored]: [Option<&[u8]>; 2]) -> Option<Option<&[u8]>> {
    own.zip(mirrored).is_none_or(|(own, mirrored)| own == mirrored).then_some(own.or(mirrored))
}
