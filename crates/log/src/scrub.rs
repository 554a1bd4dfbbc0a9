//! Checks the log's files in the background, so that damage is found while it is still small enough to repair.

use std::io;

use tiertrack_query::{Log, Millis, Time};

use crate::names::SegmentId;
use crate::segment::{self, Head};
use crate::{Damage, DiskLog, Unreadable, copies, folder, recovery};

/// How long after one round began the next does, at least.
const ROUND: Millis = 6 * 3_600_000;
/// The log is checked a file at a time, at this pace: 400 days of it in about an hour.
const STEP: Millis = 250;
/// How often to look at the note, and at whether someone has removed the files that were set aside.
const SMALL_FILES: Millis = 10_000;

#[derive(Default)]
pub struct Scrub {
    /// The segments before this one have yet to be checked in this round. The newest go first.
    end: Option<SegmentId>,
    round_at: Option<Millis>,
    small_files_at: Option<Millis>,
    /// Those that could not be read, and are due another try.
    again: Vec<SegmentId>,
    /// Damaged segments, each with its last log time.
    waiting: Vec<(SegmentId, Time)>,
}

impl Scrub {
    /// How long the next step can wait. Between rounds there is little to do, and waking a process has its cost.
    pub fn rest(&self, log: &DiskLog, now: Millis) -> Millis {
        let is_busy =
            !self.waiting.is_empty() || !self.again.is_empty() || self.round_at.is_none() || self.next(log).is_some();
        self.small_files_at.filter(|_| !is_busy).map_or(0, |at| at + SMALL_FILES - now).max(STEP)
    }

    /// Checks at most one segment. `now` is monotonic.
    ///
    /// Damage that cannot be repaired becomes a gap only once it is `unneeded_to` its end, or when a reader meets the damage. Until then
    /// the depot may be working from memory, and a gap would take that away.
    pub fn step(&mut self, log: &mut DiskLog, now: Millis, unneeded_to: Option<Time>) -> io::Result<()> {
        let is_due = |at: &mut Option<Millis>, every| {
            at.is_none_or(|at| now - at >= every) && {
                *at = Some(now);
                true
            }
        };
        log.finish_switch()?;
        if is_due(&mut self.small_files_at, SMALL_FILES) {
            log.rest_if_idle();
            self.again = log.unreadable.keys().copied().collect();
            log.survey()?;
            log.renew_guards()?;
            check_note(log)?;
        }
        if let Some(ready) = self.waiting.iter().position(|&(_, end)| Some(end) <= unneeded_to) {
            let (id, _) = self.waiting.swap_remove(ready);
            return if log.synced.place_of(id).is_ok() { log.recover_segment(id).map(drop) } else { Ok(()) };
        }
        if self.next(log).is_none() && is_due(&mut self.round_at, ROUND) {
            self.end = Some(SegmentId::numbered(log.next_number));
        }
        let again = self.again.pop();
        if again.is_none() {
            self.end = self.next(log);
        }
        let Some(id) = again.or(self.end) else { return Ok(()) };
        let has_lasted = log.unreadable.remove(&id).is_some();
        if log.synced.place_of(id).is_err() {
            return Ok(());
        }
        self.check(log, id).inspect_err(|error| log.unreadable.extend(Unreadable::of(error).map(|_| (id, has_lasted))))
    }

    fn check(&mut self, log: &mut DiskLog, id: SegmentId) -> io::Result<()> {
        let disk = log.synced.disk.clone();
        match recovery::check(&*disk, id)? {
            Some(Head { packed: true, .. }) if log.is_guarded() && disk.has_room_to_spare() => {
                folder::read_needed(&*disk, &id.name(), segment::MAX_FILE).map(|file| copies::keep(&*disk, id, &file))
            }
            Some(_) => Ok(()),
            None => {
                tracing::error!(file = id.name(), "found a damaged segment");
                let next = log.seal(id)?;
                if recovery::repair_sealed(&*disk, id, Some(next))? {
                    return log.survey();
                }
                let end = Head::read(&*disk, next).ok().and_then(|next| next.checkpoint.last_time);
                self.waiting.retain(|waiting| waiting.0 != id);
                self.waiting.push((id, end.or(log.last_time()).unwrap_or(-1)));
                Ok(())
            }
        }
    }

    fn next(&self, log: &DiskLog) -> Option<SegmentId> {
        let (Ok(end) | Err(end)) = log.synced.place_of(self.end?);
        Some(log.synced.id(end.checked_sub(1)?))
    }
}

/// Makes the note on disk, and its copy, match the one in memory.
fn check_note(log: &DiskLog) -> io::Result<()> {
    let (Some(note), disk) = (log.note(), &*log.synced.disk) else { return Ok(()) };
    // Memory has all that one which cannot be read had.
    recovery::recover_note(disk).or_else(|error| if Unreadable::of(&error).is_some() { Ok(()) } else { Err(error) })?;
    for name in [folder::NOTE, folder::NOTE_COPY] {
        match folder::read_note(disk, name) {
            Ok(Some(found)) if found == note => {}
            Err(error) if Damage::of(&error).is_none() && Unreadable::of(&error).is_none() => return Err(error),
            _ => folder::write_note(disk, name, note)?,
        }
    }
    Ok(())
}
