//! The numbers that sensors have in this depot's log.
//!
//! They are the catalog's, unless the log was migrated with [`LogNumbers`] of its own. The log cannot be rewritten, so each layout is then
//! translated.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use foldhash::HashMap;
use tiertrack_protocol::Selector;
use tiertrack_query::{Layout, LogNumbers, Relabels, Sensor, SensorNo};

use super::former_profiles::FormerProfiles;

#[derive(Clone, Default)]
pub(super) struct Numbering {
    /// The root's layout in the log's numbers. A sensor that the catalog lacks is in it as long retired.
    pub layout: Arc<Layout>,
    pub table: LogNumbers,
    /// Of the root's layout.
    pub fingerprint: u64,
    pub relabels: Relabels,
    by_name: HashMap<String, Vec<SensorNo>>,
    /// The root's number for each of the log's, and the other way round.
    at_root: Vec<Option<SensorNo>>,
    in_log: Vec<SensorNo>,
    pub former_profiles: FormerProfiles,
}

impl Numbering {
    pub fn new(of_root: &Arc<Layout>, table: &LogNumbers) -> io::Result<Numbering> {
        let count = SensorNo::try_from(of_root.sensors.len() + table.strays.len())
            .map_err(|_| malformed("more sensors than the log can number"))?;
        let later = (0..count).skip(table.in_log.len() + table.strays.len());
        let (in_log, mut at_root) =
            (Vec::from_iter(table.in_log.iter().copied().chain(later)), vec![None; count.into()]);
        for (&no, theirs) in in_log.iter().zip(0..=SensorNo::MAX) {
            let place = at_root.get_mut(usize::from(no)).filter(|_| usize::from(theirs) < of_root.sensors.len());
            *place.ok_or_else(|| malformed("fewer sensors than the log"))? = Some(theirs);
        }
        let is_same = table.strays.is_empty() && in_log.is_sorted();
        let layout = if is_same { of_root.clone() } else { translated(of_root, table, &in_log, &at_root)?.into() };
        let mut by_name = HashMap::<String, Vec<SensorNo>>::default();
        for (sensor, no) in layout.sensors.iter().zip(0..=SensorNo::MAX) {
            by_name.entry(sensor.name.clone()).or_default().push(no);
        }
        let (table, fingerprint, relabels) = (table.clone(), of_root.fingerprint(), layout.relabels());
        Ok(Numbering {
            layout,
            table,
            fingerprint,
            relabels,
            by_name,
            at_root,
            in_log,
            former_profiles: Default::default(),
        })
    }

    pub fn with_former_profiles(mut self, former_profiles: FormerProfiles) -> Numbering {
        Arc::make_mut(&mut self.layout).monitors.iter_mut().for_each(|monitor| former_profiles.tell(monitor));
        Numbering { former_profiles, ..self }
    }

    /// Every number that the name has had here.
    pub fn all_of_name(&self, name: &str) -> &[SensorNo] {
        self.by_name.get(name).map_or(&[], Vec::as_slice)
    }

    /// The first number that this one's name has had here.
    pub fn first_of_name(&self, sensor: SensorNo) -> SensorNo {
        let name = self.layout.sensors.get(usize::from(sensor));
        name.and_then(|it| self.all_of_name(&it.name).first().copied()).unwrap_or(sensor)
    }

    /// The number that its readings are logged under, unless it is retired.
    pub fn working(&self, name: &str) -> Option<SensorNo> {
        self.all_of_name(name).iter().copied().rfind(|&no| self.layout.sensors[usize::from(no)].retired.is_none())
    }

    /// Gives each number's labels, with its depot's.
    pub fn labels<'a>(&'a self) -> impl Fn(SensorNo) -> BTreeMap<&'a str, &'a str> {
        let all = self.layout.site.labels.unpacked();
        move |sensor| self.at_root(sensor).and_then(|no| all.get(usize::from(no))).cloned().unwrap_or_default()
    }

    /// Tells whether a token may see what was logged under a number, given the name of this depot.
    pub fn admitted<'a>(&'a self, depot: &'a str, only: &'a Selector) -> impl Fn(SensorNo) -> bool {
        let labels = (!only.is_all()).then(|| self.labels());
        move |no| {
            labels.as_ref().is_none_or(|of| only.admits(depot, &self.layout.sensors[usize::from(no)].name, of(no)))
        }
    }

    pub fn at_root(&self, in_log: SensorNo) -> Option<SensorNo> {
        *self.at_root.get(usize::from(in_log))?
    }

    pub fn in_log(&self, at_root: SensorNo) -> Option<SensorNo> {
        self.in_log.get(usize::from(at_root)).copied()
    }
}

fn malformed(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the layout has {what}"))
}

fn translated(
    of_root: &Layout,
    table: &LogNumbers,
    in_log: &[SensorNo],
    at_root: &[Option<SensorNo>],
) -> io::Result<Layout> {
    let mut strays = table.strays.iter().cloned();
    let sensors = at_root.iter().map(|theirs| match *theirs {
        Some(no) => of_root.sensors[usize::from(no)].clone(),
        None => Sensor { name: strays.next().unwrap_or_default(), retired: Some(0), ..Sensor::default() },
    });
    let own = |no: SensorNo| in_log.get(usize::from(no)).copied().ok_or_else(|| malformed("a sensor that it lacks"));
    let mut layout = Layout {
        sensors: sensors.collect(),
        ended: of_root.ended.iter().map(|(&no, &time)| Ok((own(no)?, time))).collect::<io::Result<_>>()?,
        stays: of_root.stays.iter().map(|(&no, stay)| Ok((own(no)?, stay.clone()))).collect::<io::Result<_>>()?,
        ..of_root.clone()
    };
    for measure in &mut layout.measures {
        measure.sensors = measure.sensors.iter().map(|&no| own(no)).collect::<io::Result<_>>()?;
    }
    for monitor in &mut layout.monitors {
        monitor.sensors = monitor.sensors.iter().map(|&no| own(no)).collect::<io::Result<_>>()?;
    }
    for unless in &mut layout.site.unless {
        for no in unless.sensors.iter_mut().chain(unless.causes.iter_mut().map(|cause| &mut cause.0)) {
            *no = own(*no)?;
        }
    }
    Ok(layout)
}
