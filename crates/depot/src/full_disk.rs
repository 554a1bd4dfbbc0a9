//! A full disk must not keep out the config that would let it be trimmed, nor a revocation.
//!
//! Seals can do without room, so the depot goes on reporting. The log also keeps some room in reserve. That goes to a new note,
//! and failing all else to the seal of a report that trimming is waiting for. If
//! even so a config cannot be saved, it is used from memory. That is safe while nothing more is logged: all that is
//! reported then was logged under the note that a restart would find. Until then a change of the fleet is **put off**: reports name
//! the fleet that the log has [heard of](super::hearing), and the ends of the sensors that it retires move on with each seal.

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
    /// That, and a change of the fleet that is put off. No sensor of the note on disk ended after this log time.
    PutOff(Time),
    /// Something that reports of a later log time would rest on.
    Dated,
}

impl Unsaved {
    pub fn is_put_off(self) -> bool {
        matches!(self, Unsaved::PutOff(_))
    }
}

impl<L: Log> Depot<L> {
    /// Dates a change of the fleet that is put off by the last seal. Comes before any use of that date.
    pub(super) fn put_off_fleet(&mut self) {
        let (Unsaved::PutOff(last_end), Some(note)) = (self.unsaved, &mut self.note) else { return };
        let ends = self.numbering.incarnations.all.iter().filter_map(|it| it.ended);
        if ends.filter(|&end| end > last_end).any(|end| end < self.sealed) {
            let incarnations = Arc::make_mut(&mut Arc::make_mut(&mut self.numbering).incarnations);
            let ends = incarnations.all.iter_mut().filter_map(|it| it.ended.as_mut());
            ends.filter(|end| **end > last_end).for_each(|end| *end = self.sealed);
            note.incarnations = incarnations.save().into();
        }
    }

    /// Saves a note, or decides that it may be used though it is not saved. On failure its tokens hold all the same.
    pub(super) fn write_or_keep(&mut self, note: &SavedConfig) -> io::Result<()> {
        let Err(error) = self.write_note(note) else { return Ok(()) };
        let Some(old) = &mut self.note else { return Err(error) };
        let before = std::mem::replace(&mut self.unsaved, Unsaved::Dated);
        let SavedConfig { config, names, inherited, incarnations, calendar, homes, .. } = note.clone();
        // What restored roots are told of its sensors must outlast a restart.
        let in_force = &self.numbering.incarnations;
        let is_routine = incarnations.restore_id() == in_force.restore_id && !in_force.is_unsettled;
        let renewed = SavedConfig { config, names, inherited, incarnations, calendar, homes, ..old.clone() };
        if is_full(&error) && is_routine && *note == renewed {
            tracing::error!(%error, "cannot save the new config, so nothing is logged until there is room");
            let mut undated = SavedConfig {
                config: renewed.config,
                homes: renewed.homes,
                calendar,
                inherited: renewed.inherited,
                ..old.clone()
            };
            // A restart that finds the note of release 0.2.0 is like a later upgrade.
            if note.incarnations.load(&note.config.layout).is_some_and(|new| new.only_fills_in(in_force)) {
                (undated.names, undated.incarnations) = (renewed.names, renewed.incarnations);
            }
            if *note == undated {
                self.unsaved = before.max(Unsaved::Undated);
            } else if before < Unsaved::Dated && note.config.layout.fleet > old.config.layout.fleet {
                let last_end = in_force.all.iter().filter_map(|it| it.ended).max().unwrap_or(-1);
                self.unsaved = if before.is_put_off() { before } else { Unsaved::PutOff(last_end) };
            }
            return Ok(());
        }
        let DepotConfig { tokens, revoked, .. } = &*note.config;
        old.config = Arc::new(DepotConfig::new(old.config.layout.clone(), tokens.clone(), revoked.clone()));
        Err(error)
    }

    /// Comes before anything is logged.
    pub(super) fn save_unsaved_note(&mut self) -> io::Result<()> {
        self.put_off_fleet();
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
