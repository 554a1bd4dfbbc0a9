//! A second copy of each packed segment.
//!
//! A packed segment is one stream of code, so nothing after a damaged byte can be decoded, and nothing before it can be checked.
//! Hubs have none of an outage, and without an archive they keep only a week. So each packed segment is written twice.
//!
//! Copies use only room that nothing else wants. A disk that runs short gives them up, oldest first.

use std::io;

use crate::names::{Listing, SegmentId};
use crate::{Disk, folder};

/// So many are given up at a time, which frees about a megabyte.
const AT_ONCE: usize = 16;

/// It is empty if there is none.
pub fn read(disk: &dyn Disk, id: SegmentId) -> io::Result<Vec<u8>> {
    folder::read_or_empty(disk, &id.copy())
}

/// Makes the copy match a sound `packed` segment. A failure is put right at the next check.
pub fn keep(disk: &dyn Disk, id: SegmentId, packed: &[u8]) {
    let (name, is_same) = (id.copy(), read(disk, id).ok().map(|copy| copy == packed));
    if is_same != Some(true) && folder::replace(disk, &name, packed).is_err() && is_same == Some(false) {
        drop(disk.remove(&name));
    }
}

/// Removes some of the oldest, and returns whether there were any.
pub fn give_up_some(disk: &dyn Disk, but: Option<SegmentId>) -> io::Result<bool> {
    let oldest = Vec::from_iter(Listing::read(disk)?.copies().filter(|&it| Some(it) != but).take(AT_ONCE));
    oldest.iter().try_for_each(|&it| disk.remove(&it.copy()))?;
    // Some file systems hand out freed blocks only after a sync.
    Ok(!oldest.is_empty() && disk.sync().is_ok())
}

/// If each of two files that were once the same has a stretch of damage in a place of its own, one of these is sound.
/// They are joined where the two agree for longest between differences.
pub fn spliced(one: &[u8], other: &[u8]) -> [Vec<u8>; 2] {
    let shared = one.len().min(other.len());
    let differences =
        (0..shared).filter(|&at| one[at] != other[at]).chain((one.len() != other.len()).then_some(shared));
    let widest = differences.clone().zip(differences.skip(1)).max_by_key(|(from, to)| to - from);
    widest.map(|(_, at)| [[&one[..at], &other[at..]].concat(), [&other[..at], &one[at..]].concat()]).unwrap_or_default()
}
