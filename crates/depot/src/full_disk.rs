//! A full disk must not keep out the config that would let it be trimmed, nor a revocation.
//!
//! Seals can do without room, so the depot goes on reporting. The log also keeps some room in reserve. That goes to a new note,
//! and failing all else to the seal of a report that trimming is waiting for. If
//! even so a config cannot be saved, it is used from memory. That is safe while nothing more is logged: all that is
//! reported then was logged under the note that a restart would find. Until then a change of the fleet is **put off**: reports name
//! the fleet that the log has [heard of](super::hearing).

use std::io;
use std::sync::Arc;

use tiertrack_query::{Log, Time};

use super::{Depot, SavedConfig};
use tiertrack_protocol::DepotConfig;

pub(super) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// What the note in memory has, and the one on disk lacks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Unsaved {
    Nothing,
    /// Only what the next welcome would bring again, such as queries and tokens, or what can be done without.
    Undated,
    /// Something that reports of a later log time would rest on.
    Dated,
}

impl<L: Log> Depot<L> {
    /// Saves a note, or decides that it may be used though it is not saved. On failure its tokens hold all the same.
    pub(super) fn write_or_keep(&mut self, note: &SavedConfig) -> io::Result<()> {
        let Err(error) = self.write_note(note) else { return Ok(()) };
        let Some(old) = &mut self.note else { return Err(error) };
        if is_full(&error) {
            tracing::error!(%error, "cannot save the new config, so nothing is logged until there is room");
            self.unsaved = self.unsaved.max(Unsaved::Undated);
            return Ok(());
        }
        self.unsaved = Unsaved::Dated;
        let DepotConfig { tokens, revoked, .. } = &*note.config;
        old.config = Arc::new(DepotConfig::new(old.config.layout.clone(), tokens.clone(), revoked.clone()));
        Err(error)
    }

    /// Comes before anything is logged.
    pub(super) fn save_unsaved_note(&mut self) -> io::Result<()> {
        let note = self.note.as_ref().filter(|_| self.unsaved != Unsaved::Nothing).cloned();
        note.map_or(Ok(()), |note| self.write_note(&note))
    }

    pub(super) fn save_note_for_seal(&mut self) -> io::Result<()> {
        self.save_unsaved_note().or_else(|error| if self.unsaved < Unsaved::Dated { Ok(()) } else { Err(error) })
    }

    fn write_note(&mut self, note: &SavedConfig) -> io::Result<()> {
        let bytes = note.to_bytes();
        self.write(true, |log| log.save_note(&bytes))?;
        self.unsaved = Unsaved::Nothing;
        Ok(())
    }

    pub(super) fn write_seal(&mut self, time: Time) -> io::Result<()> {
        // What may be trimmed is judged at a cursor that was reported under the present layout and fleet.
        let (layout, boot) = (&self.numbering.layout, self.boot);
        let last = self.snapshots.at_or_before(Time::MAX);
        let can_trim = last.is_some_and(|(evaluator, cursor)| evaluator.is_of(layout) && cursor.fleet >= layout.fleet);
        let may_use_reserve = !can_trim && time > self.sealed;
        let outcome = self.write(false, |log| log.append(time, boot, &[]));
        self.has_no_room = outcome.as_ref().is_err_and(is_full);
        if !self.has_no_room {
            return outcome;
        }
        match self.log.seal_without_room(time) {
            Err(error) if is_full(&error) => self.write(may_use_reserve, |log| log.append(time, boot, &[])),
            outcome => outcome,
        }
    }

    pub(super) fn write(&mut self, may_use_reserve: bool, write: impl Fn(&mut L) -> io::Result<()>) -> io::Result<()> {
        let Err(error) = write(&mut self.log) else { return Ok(()) };
        self.note_if_full(&error);
        if is_full(&error) && may_use_reserve && self.log.release_reserve() { write(&mut self.log) } else { Err(error) }
    }
}
