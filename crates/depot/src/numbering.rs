//! The numbers that sensors have in this depot's log.
//!
//! They are the root's, until the roots are restored from a backup or start anew. Those have forgotten some sensors, and
//! will give their numbers to others. The log cannot be rewritten, so a sensor keeps its number there for good, and each
//! layout is translated. No sensor can then inherit another's readings. [`super::incarnations`] says which is which.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use tiertrack_query::{Layout, Profile, Sensor, SensorNo, Time};

use super::incarnations::Incarnations;

/// Changes of period that are kept though the root has confirmed them, since restored roots may not have. That is 150 KB in a note.
const MOST_CONFIRMED_CHANGES: usize = 16_384;

#[derive(Clone, Default)]
pub(super) struct Numbering {
    /// The root's layout in the log's numbers. A sensor that the root has yet to take back is in it as long retired.
    pub layout: Arc<Layout>,
    pub incarnations: Arc<Incarnations>,
    by_name: HashMap<String, Vec<SensorNo>>,
    /// The root's number for each of the log's.
    at_root: Vec<Option<SensorNo>>,
    /// Each last log time before a sensor gained or lost its period, oldest first.
    pub period_changes: Vec<(SensorNo, Time)>,
}

impl Numbering {
    /// `incarnations` must have followed this layout. It is `None` if they could not.
    pub fn new(of_root: &Arc<Layout>, incarnations: Option<Incarnations>) -> io::Result<Numbering> {
        let incarnations = Arc::new(incarnations.ok_or_else(|| malformed("more sensors than the log can number"))?);
        let (mut by_name, mut sensors) = (HashMap::<String, Vec<SensorNo>>::new(), Vec::new());
        for (it, no) in incarnations.all.iter().zip(0..=SensorNo::MAX) {
            by_name.entry(it.name.clone()).or_default().push(no);
            let profile = (it.profile != Profile::default()).then(|| Box::new(it.profile));
            sensors.push(Sensor { name: it.name.clone(), added: 0, retired: it.ended.map(|_| 0), profile });
        }
        let (in_log, mut at_root) = (&incarnations.in_log, vec![None; sensors.len()]);
        for ((sensor, &no), theirs) in of_root.sensors.iter().zip(in_log).zip(0..=SensorNo::MAX) {
            let own = sensors.get_mut(usize::from(no)).ok_or_else(|| malformed("a sensor that the log lacks"))?;
            *own = Sensor { retired: sensor.retired.or(own.retired), ..sensor.clone() };
            at_root[usize::from(no)] = Some(theirs);
        }
        let period_changes = Vec::new();
        if sensors == of_root.sensors && in_log.is_sorted() {
            return Ok(Numbering { layout: of_root.clone(), incarnations, by_name, at_root, period_changes });
        }
        let ended = of_root.ended.iter().filter_map(|(&no, &time)| Some((*in_log.get(usize::from(no))?, time)));
        let (ended, labels) = (ended.collect(), Arc::default());
        let mut layout = Layout { sensors, ended, labels, ..Layout::clone(of_root) };
        let translate = |sensors: &[SensorNo]| {
            let numbers: Option<Vec<_>> = sensors.iter().map(|&no| in_log.get(usize::from(no)).copied()).collect();
            numbers.ok_or_else(|| malformed("a measure or a rule of a sensor that it lacks"))
        };
        for measure in &mut layout.measures {
            measure.sensors = translate(&measure.sensors)?.into();
        }
        for monitor in &mut layout.monitors {
            monitor.sensors = translate(&monitor.sensors)?;
        }
        Ok(Numbering { layout: layout.into(), incarnations, by_name, at_root, period_changes })
    }

    /// Has the rules judge each reading by whether its sensor had a period when it was logged.
    pub fn with_period_changes(mut self, period_changes: Vec<(SensorNo, Time)>) -> Numbering {
        if !period_changes.is_empty() {
            for monitor in &mut Arc::make_mut(&mut self.layout).monitors {
                let own = period_changes.iter().filter(|change| monitor.sensors.contains(&change.0));
                monitor.period_changes = own.copied().collect();
                monitor.period_changes.sort_by_key(|change| change.1);
            }
        }
        Numbering { period_changes, ..self }
    }

    /// Takes over from `old`, which is in force to `time` and no further. These roots need no cursor at or before `confirmed`.
    pub fn after(self, old: &Numbering, time: Time, confirmed: Time) -> Numbering {
        let has_period = |sensor: &Sensor| sensor.profile().period.is_some();
        let pairs = (0..SensorNo::MAX).zip(old.layout.sensors.iter().zip(&self.layout.sensors));
        let new = pairs.filter(|(_, (old, new))| has_period(old) != has_period(new)).map(|(no, _)| (no, time));
        // They are dropped only with a change of fleet, when the note has to be written anyway.
        let may_go = |change: &&(SensorNo, Time)| change.1 < confirmed && old.layout.fleet != self.layout.fleet;
        let dropped = old.period_changes.iter().take_while(may_go).count().saturating_sub(MOST_CONFIRMED_CHANGES);
        let changes = old.period_changes[dropped..].iter().copied().chain(new).collect();
        self.with_period_changes(changes)
    }

    /// Every number that the name has had here.
    pub fn all_of_name(&self, name: &str) -> &[SensorNo] {
        self.by_name.get(name).map_or(&[], Vec::as_slice)
    }

    /// The number that its readings are logged under, unless it is retired.
    pub fn working(&self, name: &str) -> Option<SensorNo> {
        self.all_of_name(name).iter().copied().rfind(|&no| self.layout.sensors[usize::from(no)].retired.is_none())
    }

    pub fn at_root(&self, in_log: SensorNo) -> Option<SensorNo> {
        *self.at_root.get(usize::from(in_log))?
    }

    pub fn in_log(&self, at_root: SensorNo) -> Option<SensorNo> {
        (0..SensorNo::MAX).zip(&self.at_root).find(|(_, theirs)| **theirs == Some(at_root)).map(|(no, _)| no)
    }
}

fn malformed(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the layout has {what}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of one sensor under this version of the fleet.
    fn numbering(fleet: u32, period: Option<i64>) -> Numbering {
        let profile = period.map(|_| Box::new(Profile { period, ..Profile::default() }));
        let sensors = vec![Sensor { name: "door".into(), profile, ..Sensor::default() }];
        let layout = Layout { fleet, sensors, ..Layout::default() }.into();
        Numbering::new(&layout, Incarnations::by_position(&[], &layout, 1)).unwrap()
    }

    /// The door loses its period, the fleet changes again, and a backup from before both is restored.
    #[test]
    fn a_change_of_period_is_kept_for_restored_roots_though_it_was_confirmed_before_the_next_fleet() {
        let without = numbering(1, None).after(&numbering(0, Some(900_000)), 20, 10);
        let later = numbering(2, None).after(&without, 40, 30);
        assert_eq!(numbering(0, Some(900_000)).after(&later, 60, 5).period_changes, [(0, 20), (0, 60)]);
    }

    #[test]
    fn only_the_oldest_confirmed_changes_of_period_are_dropped() {
        let all = Vec::from_iter((0..MOST_CONFIRMED_CHANGES as Time + 10).map(|time| (0, time)));
        let (old, end) = (numbering(1, None).with_period_changes(all.clone()), all.len() as Time);
        assert_eq!(numbering(2, None).after(&old, end, end - 7).period_changes, all[3..]);
    }
}
