//! The note beside the log, which has the last config that the depot was given.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::calendar::Calendar;
use tiertrack_protocol::message::Home;
use tiertrack_protocol::{DepotConfig, Now};
use tiertrack_query::{Facts, Layout, Log, LogNumbers};

use super::numbering::Numbering;
use super::{Depot, hearing};

const NOTE_VERSION: u8 = 9;

/// What a depot remembers from the root, so that it can log while cut off.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedConfig {
    pub(super) config: Arc<DepotConfig>,
    pub(super) restore_id: u64,
    /// What release 0.3.0 kept here of changes of the fleet, until the log has it.
    pub(super) inherited: Option<Facts>,
    pub(super) calendar: Calendar,
    /// As in the log's facts.
    pub(super) numbers: LogNumbers,
    /// The hubs that it was started with may all have been retired since.
    pub(super) homes: Vec<Home>,
}

impl SavedConfig {
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(&(NOTE_VERSION, self)).expect("a note can be serialised")
    }

    /// Finishes a note that has been converted from another release's.
    pub fn converted(mut self) -> SavedConfig {
        // A digest depends on the format, so one that another release worked out names nothing.
        let DepotConfig { layout, tokens, revoked, .. } = (*self.config).clone();
        self.config = DepotConfig::new(layout, tokens, revoked).into();
        // A note that has no numbering is refused when the depot starts.
        if let (Ok(numbering), Some(facts)) = (self.numbering(), &mut self.inherited) {
            (facts.roots, facts.numbers) = (self.config.layout.branch(), self.numbers.clone());
            facts.periods = hearing::changed_periods(facts, &numbering.layout);
            for (_, heard) in &mut facts.heard {
                (heard.sensors, heard.lineage) = (numbering.layout.sensors.len() as u32, numbering.fingerprint);
            }
        }
        self
    }

    pub(super) fn numbering(&self) -> io::Result<Numbering> {
        Numbering::new(&self.config.layout, &self.numbers)
    }
}

impl<L: Log> Depot<L> {
    pub(super) fn renumber(&mut self, now: Now, layout: &Arc<Layout>) -> io::Result<Numbering> {
        let numbering = Numbering::new(layout, &self.facts().numbers)?;
        // A period goes on applying while nothing is logged, so its end is dated by the clock if that can be trusted.
        if !self.clock.is_tentative() && self.changes_periods(&numbering.layout) {
            self.seal_without_write(self.clock.at(now) - 1);
        }
        Ok(numbering)
    }

    pub(super) fn save_note_again(&mut self) -> io::Result<()> {
        let Some(note) = &self.note else { return Ok(()) };
        self.save_note(note.config.clone(), self.numbering.clone(), note.restore_id)
    }

    pub(super) fn save_note(
        &mut self,
        config: Arc<DepotConfig>,
        numbering: Arc<Numbering>,
        restore_id: u64,
    ) -> io::Result<()> {
        if self.note.is_some() && self.numbering.layout.fleet != config.layout.fleet {
            // The sensors that it retires have ended by then.
            self.sealed = self.sealed.max(self.log.last_time().unwrap_or(-1));
        }
        let inherited = self.note.as_ref().and_then(|old| old.inherited.clone());
        let inherited = inherited.filter(|_| self.log.tip().facts.heard.is_empty());
        let note = SavedConfig {
            config,
            restore_id,
            inherited,
            calendar: self.ageing.saved,
            numbers: numbering.table.clone(),
            homes: self.parents.homes(),
        };
        if self.note.as_ref() != Some(&note) {
            self.write_or_keep(&note)?;
            (self.note, self.numbering, self.has_logged_heard) = (Some(note), numbering, false);
            self.numbering = self.with_periods(self.numbering.clone());
        }
        Ok(())
    }
}

/// The layout in a log's note, with sensors numbered as they are in the log.
pub fn layout_in_note(bytes: &[u8]) -> io::Result<Arc<Layout>> {
    Ok(read_note(bytes)?.numbering()?.layout)
}

pub(super) fn read_note(bytes: &[u8]) -> io::Result<SavedConfig> {
    let invalid = |message: String| io::Error::new(io::ErrorKind::InvalidData, message);
    let (&format, note) = bytes.split_first().unwrap_or((&0, &[]));
    match (format == NOTE_VERSION).then(|| postcard::from_bytes(note)) {
        Some(outcome) => outcome.map_err(|error| invalid(format!("the log's note: {error}"))),
        None => Err(invalid(format!(
            "the log's note has format {format} and this release reads {NOTE_VERSION}; run the release that wrote it"
        ))),
    }
}
