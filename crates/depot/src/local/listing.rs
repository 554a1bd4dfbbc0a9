//! A depot's excursions, notes and sensors at one moment, for another thread to read at length.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tiertrack_protocol::Selector;
use tiertrack_protocol::notes::Acknowledgement;
use tiertrack_query::{Log, Predicate, RuleCaption, SensorNo};

use super::notes::ByExcursion;
use super::record::Record;
use super::{LocalExcursion, LocalExcursions};
use crate::Depot;
use crate::numbering::Numbering;

/// Cheap to clone. Its sensors are numbered as in the log.
#[derive(Clone)]
pub struct Listing {
    pub depot: Arc<str>,
    record: Arc<Record>,
    pub(super) notes: Arc<ByExcursion>,
    numbering: Arc<Numbering>,
    restore_id: u64,
    /// Unless it is of all the sensors.
    shown: Option<Arc<BTreeSet<SensorNo>>>,
}

impl Listing {
    pub(super) fn of<L: Log>(list: &LocalExcursions, depot: &Depot<L>) -> Option<Listing> {
        // The roots have cut all that a retired depot had open.
        let record = if depot.config()?.is_retired() { Arc::default() } else { list.progress.record.clone() };
        let (numbering, restore_id) = (depot.numbering.clone(), depot.restore_id());
        Some(Listing { depot: list.name.clone(), record, notes: list.notes.all(), numbering, restore_id, shown: None })
    }

    /// The same, without the other sensors and their excursions.
    pub fn only(self, selector: &Selector) -> Listing {
        let shown = (!selector.is_all()).then(|| {
            let (labels, all) = (self.labels(), (0..=SensorNo::MAX).zip(&self.numbering.layout.sensors));
            Arc::new(
                all.filter(|&(no, it)| selector.admits(&self.depot, &it.name, labels(no))).map(|it| it.0).collect(),
            )
        });
        Listing { shown, ..self }
    }

    pub fn shows(&self, sensor: SensorNo) -> bool {
        self.shown.as_ref().is_none_or(|shown| shown.contains(&sensor))
    }

    /// Whether it shows the sensor of this name under all the labels that it has had.
    pub fn shows_all_of(&self, name: &str) -> bool {
        let all = self.numbering.all_of_name(name);
        !all.is_empty() && all.iter().all(|&sensor| self.shows(sensor))
    }

    /// Whether nothing has changed since `other` was taken.
    pub fn is_same(&self, other: &Listing) -> bool {
        Arc::ptr_eq(&self.record, &other.record)
            && Arc::ptr_eq(&self.notes, &other.notes)
            && Arc::ptr_eq(&self.numbering, &other.numbering)
    }

    /// In no useful order.
    pub fn excursions(&self) -> impl Iterator<Item = &LocalExcursion> {
        self.record.all().filter(|it| self.shows(it.sensor))
    }

    /// Those that were made here, oldest first.
    pub fn notes_on(&self, id: &str) -> impl Iterator<Item = &Acknowledgement> {
        self.notes.get(id).into_iter().flatten().map(|kept| &kept.note.acknowledgement)
    }

    /// How many notes the roots have yet to take.
    pub fn unsent_notes(&self) -> usize {
        self.notes.values().flatten().filter(|kept| kept.taken_by != Some(self.restore_id)).count()
    }

    pub fn name_of(&self, sensor: SensorNo) -> &str {
        self.numbering.layout.sensors.get(usize::from(sensor)).map_or("", |it| &it.name)
    }

    pub fn working_sensors(&self) -> impl Iterator<Item = SensorNo> {
        (0..=SensorNo::MAX)
            .zip(&self.numbering.layout.sensors)
            .filter(|it| it.1.retired.is_none() && self.shows(it.0))
            .map(|it| it.0)
    }

    /// Gives each sensor's labels, with its depot's.
    pub fn labels<'a>(&'a self) -> impl Fn(SensorNo) -> BTreeMap<&'a str, &'a str> {
        let all = self.numbering.layout.site.labels.unpacked();
        move |sensor| {
            self.numbering.at_root(sensor).and_then(|no| all.get(usize::from(no))).cloned().unwrap_or_default()
        }
    }

    /// The rules in force that apply to a sensor.
    pub fn rules_of(&self, sensor: SensorNo) -> impl Iterator<Item = (&RuleCaption, &Predicate)> {
        let layout = &self.numbering.layout;
        let own = layout.monitors.iter().filter(move |it| it.terms.ended.is_none() && it.sensors.contains(&sensor));
        own.filter_map(|it| Some((&**layout.site.rule(it.rule)?, &it.predicate)))
    }
}
