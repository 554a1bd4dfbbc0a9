//! Checks the log's files in the background, so that damage is found while it is still small enough to repair.

use std::io;

use tiertrack_query::{Log, Millis, Time};

use crate::segment::{self, Head};
use crate::{Damage, DiskLog, copies, folder, recovery};

/// How long after one round began the next does, at least.
const ROUND: Millis = 6 * 3_600_000;
/// The log is checked a file at a time, at this pace: 400 days of it in about an hour.
const STEP: Millis = 250;
/// How often to look at the note, and at whether someone has removed the files that were set aside.
const SMALL_FILES: Millis = 10_000;

#[derive(Default)]
pub struct Scrub {
    /// The segments before this one have yet to be checked in this round. The newest go first.
    end: u64,
    round_at: Option<Millis>,
    small_files_at: Option<Millis>,
    /// Damaged segments, each with its last log time.
    waiting: Vec<(u64, Time)>,
}

impl Scrub {
    /// How long the next step can wait. Between rounds there is little to do, and waking a process has its cost.
    pub fn rest(&self, log: &DiskLog, now: Millis) -> Millis {
        let is_busy = !self.waiting.is_empty() || self.round_at.is_none() || self.end > log.reader().segments.start;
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
        if is_due(&mut self.small_files_at, SMALL_FILES) {
            log.survey()?;
            log.renew_guards()?;
            check_note(log)?;
        }
        let reader = log.reader();
        let (disk, segments) = (&*reader.disk, reader.segments.clone());
        if let Some(ready) = self.waiting.iter().position(|&(_, end)| Some(end) <= unneeded_to) {
            let (number, _) = self.waiting.swap_remove(ready);
            return if segments.contains(&number) { log.recover_segment(number).map(drop) } else { Ok(()) };
        }
        if self.end <= segments.start {
            if !is_due(&mut self.round_at, ROUND) || segments.is_empty() {
                return Ok(());
            }
            self.end = segments.end;
        }
        self.end -= 1;
        let number = self.end;
        match recovery::check(disk, number)? {
            Some(Head { gap: Some(gap), .. }) if gap.after < gap.to && !log.gaps().contains(&gap) => {
                folder::mark_gap(disk, number).and_then(|()| log.survey())
            }
            Some(Head { packed: true, .. }) if log.is_guarded() && disk.has_room_to_spare() => {
                segment::read_file(disk, number, segment::MAX_FILE).map(|file| copies::keep(disk, number, &file))
            }
            Some(_) => Ok(()),
            None => {
                tracing::error!(file = folder::segment_name(number), "found a damaged segment");
                if number + 1 == segments.end {
                    log.seal_last_segment()?;
                }
                if recovery::repair_sealed(disk, number)? {
                    return log.survey();
                }
                let end = Head::read(disk, number + 1).ok().and_then(|next| next.checkpoint.last_time);
                self.waiting.retain(|waiting| waiting.0 != number);
                self.waiting.push((number, end.or(log.last_time()).unwrap_or(-1)));
                Ok(())
            }
        }
    }
}

/// Makes the note on disk, and its copy, match the one in memory.
fn check_note(log: &DiskLog) -> io::Result<()> {
    let (Some(note), disk) = (log.note(), log.reader().disk) else { return Ok(()) };
    recovery::recover_note(&*disk)?;
    for name in [folder::NOTE, folder::NOTE_COPY] {
        match folder::read_note(&*disk, name) {
            Ok(Some(found)) if found == note => {}
            Err(error) if Damage::of(&error).is_none() => return Err(error),
            _ => folder::write_note(&*disk, name, note)?,
        }
    }
    Ok(())
}
