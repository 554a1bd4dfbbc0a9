//! A second copy of the newest segments, from which damage of any width is made good.
//!
//! Answers rest on the saved totals and on every reading logged since. Were one of those readings destroyed, the depot could
//! not work out what it had reported, and would have to start afresh. So each plain segment has a mirror, with the same bytes
//! at the same offsets, until the totals have passed it.
//!
//! A frame is mirrored only once it is synced in its segment, so a mirror holds nothing that was not logged. The mirror itself
//! is synced only before a report, and failing to write it fails nothing. After a power cut it may lack some readings that were not covered.

use std::io;

use crate::segment::{Head, MAX_FILE};
use crate::{Disk, DiskFile, copies, folder, frame, recovery};

/// In a long outage the totals stand still. The oldest mirrors are then kept, since they hold what has been reported.
const MOST_KEPT: usize = 15;

/// Ends the name of an empty file, which vouches that a mirror has had every frame during one run of the machine.
const WHOLE: &str = ".whole";

/// The mirror of the segment that is being appended to.
pub struct Mirror {
    file: Box<dyn DiskFile>,
    is_synced: bool,
}

impl Mirror {
    /// Begins with all that the segment holds.
    pub fn start(disk: &dyn Disk, number: u64, contents: &[u8]) -> io::Result<Mirror> {
        let name = folder::mirror_name(number);
        vouch_for_none(disk)?;
        // A later one is left from a log that is gone.
        let (earlier, later): (Vec<_>, Vec<_>) = folder::mirrors(disk)?.into_iter().partition(|&it| it < number);
        // The segment before may have been ended just so that it can be repaired.
        let surplus = earlier.iter().skip(MOST_KEPT).filter(|&&it| it + 1 < number);
        let mut unwanted = surplus.chain(later.iter().filter(|&&it| it > number));
        unwanted.try_for_each(|&it| disk.remove(&folder::mirror_name(it)))?;
        // One that is left from before may go on where the segment no longer does.
        folder::replace(disk, &name, contents).inspect_err(|_| drop(disk.remove(&name)))?;
        let mirror = Mirror { file: disk.open(&name)?, is_synced: true };
        voucher(disk, number).into_iter().for_each(|name| drop(disk.open(&name)));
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

fn voucher(disk: &dyn Disk, number: u64) -> Option<String> {
    Some(format!("{number:010}.{}{WHOLE}", disk.machine_boot()?))
}

pub fn vouch_for_none(disk: &dyn Disk) -> io::Result<()> {
    disk.list()?.iter().filter(|name| name.ends_with(WHOLE)).try_for_each(|name| disk.remove(name))
}

/// A length of its segment past which the mirror proves that no batch was ever acknowledged.
pub fn whole_length(disk: &dyn Disk, number: u64) -> Option<usize> {
    voucher(disk, number).filter(|name| disk.list().is_ok_and(|names| names.contains(name)))?;
    folder::read(disk, &folder::mirror_name(number), MAX_FILE).ok().map(|mirror| mirror.len())
}

/// Removes the mirrors of the segments before this one, and returns how many there were.
pub fn forget_before(disk: &dyn Disk, number: u64) -> io::Result<usize> {
    let mut older = folder::mirrors(disk)?.into_iter().filter(|&it| it < number);
    older.try_fold(0, |count, it| disk.remove(&folder::mirror_name(it)).map(|()| count + 1))
}

/// A plain segment made of each frame that either the file or its mirror has whole, and then of whatever is left of the file.
/// `None` if there is no mirror, or if the two are not of one history. A packed file has no frame in common with its mirror.
pub fn merged(disk: &dyn Disk, number: u64, file: &[u8]) -> Option<Vec<u8>> {
    merge(disk, number, file, None).map(|(merged, _)| merged)
}

/// The same for the last segment, whose end no checkpoint shows. If the mirror goes on with more than a torn write, its bytes
/// follow, so that the damage is found. They are only junk if they begin at the `noted` length and have no sign of a frame.
pub fn merged_last(disk: &dyn Disk, number: u64, file: &[u8], noted: Option<u64>) -> Option<Vec<u8>> {
    merge(disk, number, file, noted).map(|(merged, rest)| [merged, rest].concat())
}

/// The merged segment, and what may be damaged frames after it in the mirror.
fn merge(disk: &dyn Disk, number: u64, file: &[u8], noted: Option<u64>) -> Option<(Vec<u8>, Vec<u8>)> {
    let mirror = folder::read(disk, &folder::mirror_name(number), MAX_FILE).ok()?;
    let repaired = recovery::repaired(number, mirror.clone());
    let own_head = Head::decode(number, file).ok();
    let file = if own_head.as_ref().is_some_and(|(head, _)| head.packed) { &[] } else { file };
    let heads =
        [file, &repaired].map(|bytes| Head::decode(number, bytes).ok().map(|(head, end)| (head, &bytes[..end])));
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
