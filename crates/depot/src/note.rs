//! The note beside the log, which has the last config that the depot was given.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::calendar::Calendar;
use tiertrack_protocol::message::Home;
use tiertrack_protocol::warrant::Edition;
use tiertrack_protocol::{DepotConfig, Now};
use tiertrack_query::{Facts, FormerWait, Layout, Log, LogNumbers, Time};

use super::former_profiles::waits_to_note;
use super::numbering::Numbering;
use super::{Depot, hearing};

const NOTE_VERSION: u8 = 11;

/// What a depot remembers from the root, so that it can log while cut off.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedConfig {
    pub(super) config: Arc<DepotConfig>,
    pub(super) restore_id: u64,
    /// What release 0.3.0 kept here of changes of the fleet. The log gets it too, but a rebase can go back to before that.
    pub(super) inherited: Option<Facts>,
    pub(super) calendar: Calendar,
    /// As in the log's facts.
    pub(super) numbers: LogNumbers,
    /// The hubs that it was started with may all have been retired since.
    pub(super) homes: Vec<Home>,
    /// Of the config. One that came unsigned is older than any.
    #[serde(default)]
    pub(super) edition: Edition,
    /// Oldest first.
    #[serde(default)]
    pub(super) former_waits: Vec<FormerWait>,
    /// The readings that were pending by this log time have been discarded. The config may be one that would let them count.
    pub(super) written_off_to: Option<Time>,
    /// A release that signed nothing may have left copies of the log up to this time.
    pub left_unsigned_to: Option<Time>,
    /// Of the roots' time, when that was last heard.
    #[serde(default)]
    pub(super) log_was_far_ahead: bool,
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

    pub(super) fn former_waits(&self) -> &[FormerWait] {
        self.note.as_ref().map_or(&[], |note| &note.former_waits)
    }

    /// Steers the log's clock, and lets the next start know if it has run ahead. That it has come back waits for another note.
    pub(super) fn steer_clock(&mut self, now: Now, root: Time, is_timely: bool) {
        let was_ahead = self.clock.is_far_ahead();
        self.clock.steer(now, root, is_timely);
        if !was_ahead
            && self.clock.is_far_ahead()
            && let Err(error) = self.save_note_again()
        {
            tracing::warn!(%error, "cannot save that the log is ahead");
        }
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
        let note = SavedConfig {
            config,
            restore_id,
            inherited,
            calendar: self.ageing.saved,
            numbers: numbering.table.clone(),
            homes: self.parents.homes(),
            edition: self.trust.edition,
            former_waits: waits_to_note(self.former_waits(), &self.numbering, &numbering, self.sealed),
            written_off_to: self.judging.written_off_to(),
            left_unsigned_to: self.note.as_ref().and_then(|old| old.left_unsigned_to),
            log_was_far_ahead: self.clock.is_far_ahead(),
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

#[cfg(test)]
mod tests {
    use tiertrack_protocol::Route;
    use tiertrack_query::{Batch, Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, Heard, MemoryLog, Reading};

    use super::*;
    use crate::Config;

    const T: i64 = 1_800_000_000_000;

    #[test]
    fn a_rebase_keeps_the_fleet_of_what_an_earlier_release_logged() {
        let fleet = |kind: &str| Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
            sensor_labels: vec!["kind".into()],
            sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec![kind.into()] }],
            ..Fleet::default()
        };
        let config = |catalog: &Catalog| {
            Arc::new(DepotConfig::new(catalog.compiler().layout(0).into(), Default::default(), Default::default()))
        };
        let mut catalog = Catalog::found(&fleet("vaccine"), &[].into()).unwrap();
        let heard = vec![(-1, Heard { version: 0, fleet: 0, sensors: 0, lineage: 0 })];
        let (inherited, (restore_id, calendar, numbers, homes, edition)) =
            (Some(Facts { heard, ..Facts::default() }), Default::default());
        let note = SavedConfig {
            config: config(&catalog),
            former_waits: Vec::new(),
            written_off_to: None,
            left_unsigned_to: None,
            log_was_far_ahead: false,
            restore_id,
            inherited,
            calendar,
            numbers,
            homes,
            edition,
        };
        let mut log = MemoryLog::new();
        for time in [T, T + 1000] {
            log.append(time, 1, &[Reading { sensor: 0, time, value: 0 }]).unwrap();
        }
        log.save_note(&note.converted().to_bytes()).unwrap();
        let (hubs, now) = (vec![Route { name: "h".into(), address: String::new() }], Now::from_millis(0, T + 10_000));
        let settings = Config { hubs, boot: 2, retention: 0, longest_for: 0, look_back: Default::default() };
        let mut depot = Depot::new(settings, log, now).unwrap();
        depot.log_heard(T + 2000).unwrap();

        catalog.apply_verbatim(&fleet("food"), T + 5000).unwrap();
        let numbering = depot.renumber(now, &config(&catalog).layout).unwrap();
        depot.save_note(config(&catalog), numbering.into(), 0).unwrap();
        let first = Batch { logged_at: T + 1, boot: 3, readings: Vec::new(), others: Vec::new() };
        depot.log.rebase(T, None, &[first]).unwrap();
        depot.boot = 3;
        depot.follow_new_line(T);
        while depot.standing.is_offering() {
            depot.offer_if_due(now);
        }
        let again = depot.log.tip().last[0].unwrap();
        assert_eq!((again.time, depot.facts().fleet_at(again.logged_at)), (T + 1000, Some(0)));
    }
}
