//! What is done about a file that the disk fails to read.
//!
//! That may pass, and says nothing of its bytes. So it is replaced only by a mirror or a copy that is shown to have all of it, which
//! can lose nothing. Otherwise whatever needs it fails, until it can be read or an operator has moved it away.

use std::io;

use crate::checkpoint::Checkpoint;
use crate::names::SegmentId;
use crate::recovery::{self, adds_up};
use crate::segment::MAX_FILE;
use crate::{Disk, DiskLog, Unreadable, folder, length, mirror};

impl DiskLog {
    /// Returns whether the segment that an error names has been replaced.
    pub(crate) fn replace_unreadable(&mut self, error: &io::Error) -> io::Result<bool> {
        let place = Unreadable::of(error).and_then(|it| self.synced.place_of(SegmentId::of(&it.file)?).ok());
        let (Some(place), disk) = (place, self.synced.disk.clone()) else { return Ok(false) };
        let id = self.synced.id(place);
        // A disk that cannot read what it has just written must not be kept writing.
        let is_new = self.active.as_ref().is_some_and(|active| active.id == id && active.end == active.start);
        if is_new || self.rewritten.contains(&id) {
            return Ok(false);
        }
        let end = match self.synced.ids().nth(place + 1) {
            None => Some(self.synced.end.clone()),
            // Without this a mirror is not believed, and a copy says itself where it ends.
            next => recovery::joined_checkpoint(&*disk, id, next).unwrap_or_default(),
        };
        let Some(whole) = whole_guard(&*disk, id, end.as_ref()) else { return Ok(false) };
        self.seal(id)?;
        replace(&*disk, id, &whole).map(|()| self.rewritten.insert(id))
    }
}

fn whole_guard(disk: &dyn Disk, id: SegmentId, end: Option<&Checkpoint>) -> Option<Vec<u8>> {
    let mut guards = [id.copy(), id.mirror()].into_iter().flat_map(|name| disk.read(&name, MAX_FILE));
    guards.find(|file| adds_up(id, file, end) == Some(true))
}

fn replace(disk: &dyn Disk, id: SegmentId, whole: &[u8]) -> io::Result<()> {
    tracing::error!(file = id.name(), "the disk failed to read a segment, so it is being written again from its copy");
    folder::replace(disk, &id.name(), whole)
}

/// Lets a start do without the last segment or its mirror, if the other is known to have all that was acknowledged.
pub fn prepare(disk: &dyn Disk, last: SegmentId) -> io::Result<()> {
    let is_sound = |file: &[u8]| {
        length::reaches(disk, last, file.len()).map(|reaches| reaches && adds_up(last, file, None) != Some(false))
    };
    match [last.name(), last.mirror()].map(|name| folder::read_if_any(disk, &name, MAX_FILE)) {
        [Err(_), Ok(Some(mirror))] if mirror::whole_length(disk, last)?.is_some() && is_sound(&mirror)? => {
            replace(disk, last, &mirror)
        }
        [Ok(Some(file)), Err(_)] if is_sound(&file)? => {
            mirror::vouch_for_none(disk).and_then(|()| disk.remove(&last.mirror()))
        }
        _ => Ok(()),
    }
}
