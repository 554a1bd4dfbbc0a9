//! The numbers that sensors have in this depot's log.
//!
//! They are the root's, until the roots are restored from a backup or start anew. Those have forgotten some sensors, and
//! will give their numbers to others. The log cannot be rewritten, so a name keeps its number there for good, and each
//! layout is translated by name. No sensor can then inherit another's readings.
//!
//! A name has one number for each time that it was added or relabelled here. The root's nth is the log's nth.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use tiertrack_query::{Layout, Sensor, SensorNo, Time};

#[derive(Default)]
pub(super) struct Numbering {
    /// The root's layout in the log's numbers. A sensor that the root has forgotten is in it as long retired.
    pub layout: Arc<Layout>,
    by_name: HashMap<String, Vec<SensorNo>>,
    /// The root's number for each of the log's.
    at_root: Vec<Option<SensorNo>>,
    /// Each last log time before a sensor gained or lost its period, oldest first.
    pub period_changes: Vec<(SensorNo, Time)>,
}

impl Numbering {
    /// `logged` names the sensors that have numbers already, in order. The rest of the root's come after them.
    pub fn new<'a>(of_root: &'a Arc<Layout>, mut logged: impl Iterator<Item = &'a String>) -> io::Result<Numbering> {
        let (mut by_name, mut sensors) = (HashMap::<String, Vec<SensorNo>>::new(), Vec::new());
        let mut number_all = |names: &mut dyn Iterator<Item = &'a String>| {
            let (mut seen, mut in_log) = (HashMap::<_, usize>::new(), Vec::new());
            for name in names {
                let (numbers, nth) = (by_name.entry(name.clone()).or_default(), seen.entry(name).or_default());
                if numbers.len() == *nth {
                    let no = SensorNo::try_from(sensors.len()).ok().filter(|&no| no < SensorNo::MAX);
                    numbers.push(no.ok_or_else(|| malformed("more sensors than the log can number"))?);
                    sensors.push(Sensor { name: name.clone(), retired: Some(0), ..Sensor::default() });
                }
                in_log.push(numbers[*nth]);
                *nth += 1;
            }
            io::Result::Ok(in_log)
        };
        number_all(&mut logged)?;
        let in_log = number_all(&mut of_root.sensors.iter().map(|sensor| &sensor.name))?;
        let mut at_root = vec![None; sensors.len()];
        for ((sensor, &no), theirs) in of_root.sensors.iter().zip(&in_log).zip(0..=SensorNo::MAX) {
            (sensors[usize::from(no)], at_root[usize::from(no)]) = (sensor.clone(), Some(theirs));
        }
        if sensors == of_root.sensors {
            return Ok(Numbering { layout: of_root.clone(), by_name, at_root, period_changes: Vec::new() });
        }
        let mut layout = Layout { sensors, ..Layout::clone(of_root) };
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
        Ok(Numbering { layout: layout.into(), by_name, at_root, period_changes: Vec::new() })
    }

    /// Has the rules judge each reading by whether its sensor had a period when it was logged.
    pub fn with_period_changes(mut self, period_changes: Vec<(SensorNo, Time)>) -> Numbering {
        if !period_changes.is_empty() {
            for monitor in &mut Arc::make_mut(&mut self.layout).monitors {
                let own = period_changes.iter().filter(|change| monitor.sensors.contains(&change.0));
                monitor.period_changes = own.copied().collect();
            }
        }
        Numbering { period_changes, ..self }
    }

    /// Takes over from `old`, which is in force to `time` and no further. No cursor will be made at or before `confirmed`.
    pub fn after(self, old: &Numbering, time: Time, confirmed: Time) -> Numbering {
        let has_period = |sensor: &Sensor| sensor.profile().period.is_some();
        let pairs = (0..SensorNo::MAX).zip(old.layout.sensors.iter().zip(&self.layout.sensors));
        let new = pairs.filter(|(_, (old, new))| has_period(old) != has_period(new)).map(|(no, _)| (no, time));
        // They are dropped only with a change of fleet, when the note has to be written anyway.
        let is_needed = |change: &(SensorNo, Time)| change.1 >= confirmed || old.layout.fleet == self.layout.fleet;
        let changes = old.period_changes.iter().copied().filter(is_needed).chain(new).collect();
        self.with_period_changes(changes)
    }

    /// In the log's order.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.layout.sensors.iter().map(|sensor| &sensor.name)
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
