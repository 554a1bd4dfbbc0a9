//! The numbers that sensors have in this depot's log.
//!
//! They are the root's, until the roots are restored from a backup or start anew. Those have forgotten some sensors, and
//! will give their numbers to others. The log cannot be rewritten, so a sensor keeps its number there for good, and each
//! layout is translated. No sensor can then inherit another's readings. [`super::incarnations`] says which is which.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;

use tiertrack_query::{Layout, Profile, Sensor, SensorNo, Time};

use super::incarnations::Incarnations;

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
        let stays = of_root.stays.iter().filter_map(|(&no, stay)| Some((*in_log.get(usize::from(no))?, stay.clone())));
        let mut layout = Layout { sensors, ended, labels, stays: stays.collect(), ..Layout::clone(of_root) };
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
        if period_changes != self.period_changes {
            for monitor in &mut Arc::make_mut(&mut self.layout).monitors {
                let sensors = HashSet::<_>::from_iter(&monitor.sensors);
                let own = period_changes.iter().filter(|change| sensors.contains(&change.0));
                monitor.period_changes = own.copied().collect();
                monitor.period_changes.sort_by_key(|change| change.1);
            }
        }
        Numbering { period_changes, ..self }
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
