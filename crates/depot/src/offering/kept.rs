//! The last branch of an offering: the messages that were kept for sensors or mappings of which the depot had yet to hear.
//!
//! They are logged as a linked depot would have logged them, each after word of the fleet that was in force when it came. That is before the
//! log hears of the present fleet, and before any live reading, report or release. The depot cannot read messages, so it waits for whoever
//! keeps them to bring their readings.

use std::io;

use tiertrack_protocol::Now;
use tiertrack_query::{Batch, Heard, Log, MessageId, Record, SensorNo, Stamp, Time, Version, runs_of, sensors_in};

use crate::hearing::changed_periods;
use crate::intake::Offer;
use crate::stamps::Dater;
use crate::standing::Standing;
use crate::{Depot, Incoming, IntakeError, Origin, Receipt, Sent};

/// A reading of a kept message. If it came without a time, it has that of its arrival.
#[derive(Clone, Copy, Debug)]
pub struct KeptReading {
    pub sensor: SensorNo,
    pub time: Time,
    pub value: i64,
    pub sent: Sent,
}

impl<L: Log> Depot<L> {
    /// Call at the start, before anything else, and whenever it changes: the kept messages have been read for the log's first so many
    /// sensors, and by the mappings of this version. `None` says that there are none.
    pub fn note_kept(&mut self, now: Now, read_to: Option<(usize, Version)>) {
        if std::mem::replace(&mut self.kept_read_to, read_to) != read_to && self.has_unread_kept() {
            self.offer_any_branches(now.mono);
        }
    }

    /// The first numbers of the stays that began after the log had so many sensors.
    pub fn stays_since(&self, known: usize) -> impl Iterator<Item = SensorNo> {
        let numbers = (0..=SensorNo::MAX).take(self.numbering.layout.sensors.len()).skip(known);
        numbers.filter(|no| self.numbering.relabels.stay(no)[0] == *no)
    }

    /// The first number of the stay that a relabel has given this one.
    pub fn first_of_stay(&self, sensor: SensorNo) -> SensorNo {
        self.numbering.relabels.stay(&sensor)[0]
    }

    /// Every number that a name has had here.
    pub fn numbers_of(&self, name: &str) -> &[SensorNo] {
        self.numbering.all_of_name(name)
    }

    pub fn is_working(&self, name: &str) -> bool {
        self.numbering.working(name).is_some()
    }

    pub(crate) fn has_unread_kept(&self) -> bool {
        let remapped_in = self.numbering.layout.history.last_remapping();
        self.kept_read_to
            .is_some_and(|(known, mapped)| self.stays_since(known).next().is_some() || mapped < remapped_in)
    }

    /// Whether it does nothing more until the kept messages have been [offered](Depot::offer_kept), and it has been [told](Depot::note_kept).
    pub fn awaits_kept(&self) -> bool {
        matches!(&self.standing, Standing::Offering(it) if it.has_no_branches)
            && self.has_unread_kept()
            && self.clock.is_set()
    }

    /// Logs what is new among some that came under this version of the fleet. The versions must not fall.
    pub fn offer_kept(&mut self, now: Now, fleet: Version, readings: &[KeptReading]) -> Result<Receipt, IntakeError> {
        let outcome = self.log_kept(now, fleet, readings);
        if let Err(IntakeError::Log(error)) = &outcome {
            self.note_if_full(error);
            self.note_failure(error, "cannot log the readings of kept messages");
            self.fault = Some(error.to_string());
        }
        outcome
    }

    /// Logs the marks of messages that came while their sensors were elsewhere. Call after the last readings.
    pub fn mark_kept(&mut self, now: Now, marks: &[Stamp]) -> io::Result<()> {
        let Standing::Offering(offering) = &self.standing else {
            panic!("kept messages are marked only in an offering")
        };
        let clock = self.clock.at(now).max(offering.promised + 1).max(self.sealed + 1);
        let logged_at = clock.max(self.log.last_time().map_or(0, |last| last + 1));
        self.clock.commit();
        self.log_heard(logged_at)?;
        let others = marks.iter().copied().map(Record::Stamp).collect();
        self.log.append_batch(Batch { logged_at, boot: self.boot, readings: Vec::new(), others })
    }

    fn log_kept(&mut self, now: Now, fleet: Version, readings: &[KeptReading]) -> Result<Receipt, IntakeError> {
        let Standing::Offering(offering) = &self.standing else {
            panic!("kept readings are logged only in an offering")
        };
        let (layout, promised) = (self.numbering.layout.clone(), offering.promised);
        let name = |it: &KeptReading| &layout.sensors[usize::from(it.sensor)].name;
        let mut items =
            Vec::from_iter(readings.iter().map(|it| Ok(Incoming { sensor: name(it), time: it.time, value: it.value })));
        let (numbers, sent): (Vec<_>, Vec<_>) = readings.iter().map(|it| (it.sensor, it.sent)).unzip();
        self.follow_pending()?;
        let keyed = readings.iter().filter(|it| matches!(it.sent.id, MessageId::Key { .. }));
        self.search_for_stamped(now, keyed.map(|it| Stamp { id: it.sent.id, time: it.time, ..Stamp::default() }))?;
        self.earliest_sending(now, &items, &sent).map_or(Ok(()), |from| self.search_stamps(from))?;
        // Those went to readings that were then rejected, which these may be, or may have come before.
        self.stamps.last_dates.clear();
        let stamps = Dater::new(self, now).date_all(&mut items, &sent, |it| it.time)?;

        // No report can end inside a log time, and each of these may be in windows of its own.
        self.clock.commit();
        let clock = self.clock.at(now).max(promised + 1).max(self.sealed + 1);
        let free = |depot: &Self| clock.max(depot.log.last_time().map_or(0, |last| last + 1));
        self.log_heard_of(free(self), fleet)?;
        let offer = Offer { items: &items, numbers: &numbers, accepted_as: &[], fleet, stamps: &stamps };
        let (draft, receipt) = self.judge_batch(now, Origin::Kept, offer, false)?;
        self.log_draft(now, Some(free(self)), draft, receipt)
    }

    /// Logs word of an earlier fleet than the config's, if the sensors have changed since and the log has yet to hear of that.
    fn log_heard_of(&mut self, logged_at: Time, fleet: Version) -> io::Result<()> {
        let (layout, facts) = (&self.numbering.layout, &self.log.tip().facts);
        let is_past = layout.sensors.iter().any(|it| it.retired.unwrap_or(it.added) > fleet);
        // Restored roots may have given the log's versions to other changes.
        let Some(last) = facts.last_heard().filter(|_| is_past && facts.roots == layout.branch()) else {
            return self.log_heard(logged_at);
        };
        if last.fleet >= fleet {
            return Ok(());
        }
        let sensors = layout.sensors.iter().rposition(|it| it.added <= fleet).map_or(0, |last| last as u32 + 1);
        let owed = sensors_in(&changed_periods(facts, layout));
        let periods = runs_of(owed.into_iter().filter(|&no| (last.sensors..sensors).contains(&no.into())));
        let lineage = self.numbering.fingerprint;
        let heard = Heard { version: fleet.max(last.version), fleet, sensors: sensors.max(last.sensors), lineage };
        let others =
            (!periods.is_empty()).then_some(Record::Periods(periods)).into_iter().chain([Record::Heard(heard)]);
        self.save_unsaved_note()?;
        self.has_logged_heard = false;
        self.log.append_batch(Batch { logged_at, boot: self.boot, readings: Vec::new(), others: others.collect() })
    }
}
