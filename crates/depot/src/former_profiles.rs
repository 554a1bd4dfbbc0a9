//! What sensors' profiles were earlier in the log. A value has stood or not by the profile of its time, however late that is reported.
//!
//! The log has each change. Its facts keep those of `period` at hand, and the note those of `uploads_every`. Both go by number. A run
//! goes on through a relabel under the last number, so that takes over the past of the one before.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::ops::ControlFlow;

use tiertrack_query::{Facts, FormerWait, LONGEST_FOR, Log, Monitor, Record, SensorNo, Time};

use super::Depot;
use super::hearing::changed_periods;
use super::numbering::Numbering;

/// At about 12 bytes each.
const MOST_FORMER_WAITS: usize = 16_384;

#[derive(Clone, Default, PartialEq)]
pub(super) struct FormerProfiles {
    /// Each last log time before a sensor gained or lost its period.
    periods: BTreeMap<SensorNo, BTreeSet<Time>>,
    waits: BTreeSet<FormerWait>,
}

impl FormerProfiles {
    /// A change of period that the log is owed has yet to come.
    pub fn new(facts: &Facts, noted: &[FormerWait], Numbering { layout, relabels, .. }: &Numbering) -> FormerProfiles {
        let logged = facts.period_changes.iter().map(|&(from, run)| (run, from - 1));
        let owed = facts.among_known(&changed_periods(facts, layout)).into_iter().map(|run| (run, Time::MAX));
        let mut periods = BTreeMap::<SensorNo, BTreeSet<Time>>::new();
        for ((first, last), time) in logged.chain(owed) {
            (first..=last).for_each(|no| toggle(periods.entry(no).or_default(), time));
        }
        let has_period = |no: SensorNo| layout.sensors[usize::from(no)].profile().period.is_some();
        for no in (0..=SensorNo::MAX).take(layout.sensors.len()) {
            let Some(&before) = relabels.stay(&no).iter().take_while(|&&it| it != no).last() else { continue };
            let mut own = periods.remove(&no).unwrap_or_default();
            if (has_period(no) != (own.len() % 2 == 1)) != has_period(before) {
                let added = facts.heard.iter().find(|it| it.1.sensors > no.into());
                toggle(&mut own, added.map_or(Time::MAX, |it| it.0 - 1));
            }
            periods.get(&before).into_iter().flatten().for_each(|&time| toggle(&mut own, time));
            periods.extend((!own.is_empty()).then_some((no, own)));
        }
        let mut waits = BTreeSet::new();
        for wait in noted {
            let heirs = relabels.stay(&wait.sensor).iter().skip_while(|&&no| no != wait.sensor);
            waits.extend(heirs.map(|&sensor| FormerWait { sensor, ..*wait }));
        }
        FormerProfiles { periods, waits }
    }

    pub fn tell(&self, monitor: &mut Monitor) {
        let sensors = HashSet::<_>::from_iter(&monitor.sensors);
        let own = self.periods.iter().filter(|it| sensors.contains(it.0));
        monitor.period_changes = own.flat_map(|(&no, times)| times.iter().map(move |&time| (no, time))).collect();
        monitor.period_changes.sort_by_key(|change| change.1);
        monitor.former_waits = self.waits.iter().filter(|it| sensors.contains(&it.sensor)).copied().collect();
    }
}

/// Two changes at one time are none.
fn toggle(times: &mut BTreeSet<Time>, time: Time) {
    if !times.remove(&time) {
        times.insert(time);
    }
}

/// What the note is to keep, if the `old` fleet was in force `until` that log time.
pub(super) fn waits_to_note(noted: &[FormerWait], old: &Numbering, new: &Numbering, until: Time) -> Vec<FormerWait> {
    let both = (0..=SensorNo::MAX).zip(old.layout.sensors.iter().zip(&new.layout.sensors));
    let changed =
        both.filter(|(_, (was, is))| was.retired.is_none() && was.name == is.name).filter_map(|(sensor, (was, _))| {
            let (uploads_every, heir) = (was.profile().uploads_every, *new.relabels.stay(&sensor).last()?);
            let has_changed = new.layout.sensors[usize::from(heir)].profile().uploads_every != uploads_every;
            has_changed.then_some(FormerWait { sensor, until, uploads_every })
        });
    let mut all = Vec::from_iter(noted.iter().copied().chain(changed));
    all.drain(..all.len().saturating_sub(MOST_FORMER_WAITS).min(noted.len()));
    all
}

impl<L: Log> Depot<L> {
    /// The changes of `uploads_every` since the log last heard of the catalog.
    pub(super) fn unlogged_waits(&self, facts: &Facts) -> Option<Record> {
        let heard_at = facts.heard.last().map(|it| it.0);
        let waits = Vec::from_iter(self.former_waits().iter().copied().filter(|it| Some(it.until) >= heard_at));
        (!waits.is_empty()).then_some(Record::FormerWaits(waits))
    }

    /// Gives the note those that bear on a report from this log time on. It lacks any from before it was made, or from another disk.
    pub(super) fn recall_former_waits(&mut self, from: Time) -> io::Result<()> {
        let mut logged = BTreeSet::<FormerWait>::new();
        for &(at, _) in self.log.tip().facts.heard.iter().filter(|it| it.0 > from - LONGEST_FOR) {
            let is_gone = self.log.gaps().iter().any(|gap| gap.after < at && at <= gap.to);
            if !is_gone && self.hearings_read.insert((self.boot, at)) {
                let read = self.log.batches(at - 1, at, &mut |_, batch| {
                    for record in &batch.others {
                        if let Record::FormerWaits(waits) = record {
                            logged.extend(waits);
                        }
                    }
                    ControlFlow::Continue(())
                });
                read.inspect_err(|_| self.hearings_read.clear())?;
            }
        }
        self.hearings_read.retain(|it| it.0 == self.boot && it.1 > from - LONGEST_FOR);
        self.former_waits().iter().for_each(|noted| _ = logged.remove(noted));
        let Some(note) = self.note.as_mut().filter(|_| !logged.is_empty()) else { return Ok(()) };
        note.former_waits.extend(logged);
        self.numbering = self.with_periods(self.numbering.clone());
        Ok(())
    }
}
