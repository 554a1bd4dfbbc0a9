//! Where in the log each change of the fleet came into force, and each rule ended.
//!
//! The catalog says what changed, but not where in a depot's log. So the depot logs that it has heard, and values then depend on nothing
//! but the log and the catalog. A new config goes to the note first. The records are then **owed** until the log has them, which is before
//! any reading is logged under it. Until then, as on a full disk or after a crash, reports go on naming the fleet that the log has.

use std::io;
use std::sync::Arc;

use tiertrack_protocol::Cursor;
use tiertrack_query::{
    Batch, Facts, Heard, Layout, Log, Record, SensorNo, SensorRun, Time, Version, runs_of, sensors_in,
};

use super::Depot;
use super::former_profiles::FormerProfiles;
use super::full_disk::{Unsaved, is_full};
use super::numbering::Numbering;

impl<L: Log> Depot<L> {
    /// The log's facts, as far as they mean anything to the present roots.
    pub(super) fn facts(&self) -> Arc<Facts> {
        let mut facts = self.log.tip().facts.clone();
        self.owed_of_the_past().iter().for_each(|record| Arc::make_mut(&mut facts).apply(-1, record));
        facts
    }

    /// What a batch that is appended at `time` goes under. An earlier release logged nothing of that, and kept it in the note.
    pub(super) fn heard_by(&self, time: Time) -> Option<Heard> {
        let noted = || Some(self.note.as_ref()?.inherited.as_ref()?.heard.iter().rfind(|it| it.0 <= time)?.1);
        self.log.tip().facts.last_heard().or_else(noted)
    }

    fn owed_of_the_past(&self) -> Vec<Record> {
        let logged = &self.log.tip().facts;
        let inherited = self.note.as_ref().and_then(|note| note.inherited.as_ref()).filter(|_| logged.heard.is_empty());
        let (own, id) = (inherited.map_or(logged.roots, |it| it.roots), self.numbering.layout.branch());
        let (has_new_roots, shared) = (self.note.is_some() && own != id, self.numbering.layout.shared_with(own));
        let inherited = inherited.map(|facts| Record::Inherited(facts.clone().into()));
        inherited.into_iter().chain(has_new_roots.then_some(Record::NewRoots { id, shared })).collect()
    }

    fn owed(&self) -> Vec<Record> {
        let (mut records, facts, layout) = (self.owed_of_the_past(), self.facts(), &self.numbering.layout);
        let periods = changed_periods(&facts, layout);
        records.extend((!periods.is_empty()).then_some(Record::Periods(periods)));
        if !records.is_empty()
            || !facts
                .last_heard()
                .is_some_and(|last| is_known(layout, last) && last.lineage == self.numbering.fingerprint)
        {
            records.extend(self.unlogged_waits(&facts));
            let sensors = layout.sensors.len() as u32;
            records.push(Record::Heard(Heard {
                version: layout.version.max(layout.fleet),
                fleet: layout.fleet,
                sensors,
                lineage: self.numbering.fingerprint,
            }));
        }
        records
    }

    /// All that a cursor shows of what its log had heard, for a log that has to start afresh there.
    pub(super) fn facts_at_break(&self, cursor: Cursor) -> Facts {
        let (Numbering { layout, table, fingerprint, .. }, fleet) = (&*self.numbering, cursor.fleet);
        let sensors = layout.sensors.iter().rposition(|sensor| sensor.added <= fleet).map_or(0, |last| last as u32 + 1);
        let version = cursor.ending.map_or(cursor.version, |first| first.saturating_sub(1)).max(fleet);
        Facts {
            roots: layout.branch(),
            heard: vec![(cursor.time + 1, Heard { version, fleet, sensors, lineage: *fingerprint })],
            periods: changed_periods(&Facts::default(), layout),
            numbers: table.clone(),
            ..Facts::default()
        }
    }

    /// The batches that would tell the line what a branch had heard `before` it began, if damage has taken the ones that did.
    pub(super) fn heard_only_in(&self, before: &Facts) -> Vec<Batch> {
        let (own, layout) = (&self.log.tip().facts, &self.numbering.layout);
        let is_of_these_roots = [own.roots, layout.branch()].contains(&before.roots)
            && before.last_heard().is_some_and(|it| layout.accounts_for(it.lineage));
        let Some(last) = own.last_heard().filter(|_| is_of_these_roots) else { return Vec::new() };
        let batch = |&(logged_at, heard): &(Time, Heard)| {
            let roots = Record::NewRoots { id: before.roots, shared: layout.shared_with(own.roots) };
            let periods = Vec::from_iter(before.period_changes.iter().filter(|it| it.0 == logged_at).map(|it| it.1));
            let periods = (!periods.is_empty()).then_some(Record::Periods(periods));
            let others = [roots].into_iter().chain(periods).chain([Record::Heard(heard)]).collect();
            Batch { logged_at, boot: self.boot, readings: Vec::new(), others }
        };
        before.heard.iter().filter(|(_, it)| (it.fleet, it.version) > (last.fleet, last.version)).map(batch).collect()
    }

    /// The log time at which the log heard that this sensor is retired. Later queries may leave it out of windows that begin after that.
    pub(super) fn retired_at(&self, sensor: SensorNo) -> Option<Time> {
        let retired = self.numbering.layout.sensors.get(usize::from(sensor))?.retired?;
        self.log.tip().facts.heard.iter().rev().take_while(|it| it.1.fleet >= retired).last().map(|it| it.0)
    }

    /// Logs what is owed, at `time` or as soon after it as is free. Comes before any other record is logged.
    pub(super) fn log_heard(&mut self, time: Time) -> io::Result<()> {
        self.save_unsaved_note()?;
        if self.has_logged_heard {
            return Ok(());
        }
        let others = self.owed();
        if !others.is_empty() {
            // No log time is shared by batches of two versions.
            let logged_at = time.max(self.sealed + 1).max(self.log.last_time().map_or(0, |last| last + 1));
            let batch = Batch { logged_at, boot: self.boot, readings: Vec::new(), others };
            // The new fleet may be what lets a full disk be trimmed.
            self.write(true, |log| log.append_batch(batch.clone()))?;
        }
        self.has_logged_heard = true;
        self.numbering = self.with_periods(self.numbering.clone());
        Ok(())
    }

    /// The same, unless that has to wait. An empty log has no time to date it by.
    pub(super) fn log_heard_if_possible(&mut self) -> io::Result<()> {
        if self.unsaved != Unsaved::Nothing || self.note.is_none() || self.log.last_time().is_none() {
            return Ok(());
        }
        self.log_heard(0).or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })
    }

    /// Has the rules judge each reading by the profile that its sensor had when it was logged.
    pub(super) fn with_periods(&self, numbering: Arc<Numbering>) -> Arc<Numbering> {
        let former = FormerProfiles::new(&self.facts(), self.former_waits(), &numbering);
        if former == numbering.former_profiles {
            return numbering;
        }
        Arc::unwrap_or_clone(numbering).with_former_profiles(former).into()
    }

    /// Where a step from `cursor` must stop, since the root ends a rule at a cursor and more has been written since one ended.
    pub(super) fn next_rule_end(&self, cursor: Cursor) -> Option<Time> {
        let facts = self.facts();
        let times = rule_ends_after(cursor, &self.numbering.layout).filter_map(|ended| facts.heard_at(ended));
        times.filter(|&time| cursor.time < time && Some(time) < self.log.last_time()).min()
    }

    /// Whether `layout` is news to the log, and a period may be confirming a run under what the log last heard.
    pub(super) fn ends_a_period_in_log(&self, layout: &Layout, cursor: Cursor) -> bool {
        let facts = &self.log.tip().facts;
        let Some(last) = facts.last_heard().filter(|&last| !is_known(layout, last)) else { return false };
        let was_working = |no| layout.sensors.get(usize::from(no)).is_none_or(|it| !it.is_retired_by(last.fleet));
        sensors_in(&facts.periods).into_iter().any(was_working) && !self.has_left_behind(last.fleet, cursor)
    }

    /// Another disk has reported the change from `fleet`, so an old copy that has read nothing since has no run left to confirm.
    pub(super) fn has_left_behind(&self, fleet: Version, cursor: Cursor) -> bool {
        cursor.fleet > fleet && !self.log.tip().last.iter().flatten().any(|last| last.logged_at > cursor.time)
    }

    /// Whether some sensor is to gain or lose its period.
    pub(super) fn changes_periods(&self, layout: &Layout) -> bool {
        let facts = self.facts();
        !facts.among_known(&changed_periods(&facts, layout)).is_empty()
    }
}

fn is_known(layout: &Layout, last: Heard) -> bool {
    last.fleet == layout.fleet && last.version >= layout.last_to_be_heard()
}

/// The versions that have ended the rules which `cursor` is not yet past.
pub(super) fn rule_ends_after(cursor: Cursor, layout: &Layout) -> impl Iterator<Item = Version> {
    layout.monitors.iter().filter(move |it| !cursor.is_past_end_of(it.terms)).filter_map(|it| it.terms.ended)
}

pub(super) fn changed_periods(facts: &Facts, layout: &Layout) -> Vec<SensorRun> {
    let had = sensors_in(&facts.periods);
    let sensors = (0..=SensorNo::MAX).zip(&layout.sensors);
    runs_of(sensors.filter(|(no, sensor)| sensor.profile().period.is_some() != had.contains(no)).map(|it| it.0))
}
