//! A depot's excursions, notes and sensors at one moment, for another thread to read at length.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tiertrack_protocol::Selector;
use tiertrack_protocol::notes::Acknowledgement;
use tiertrack_protocol::share::{Part, Run, Term};
use tiertrack_query::{Log, Predicate, RuleCaption, RuleId, SensorNo, Time, Version};

use super::notes::{ByExcursion, shown};
use super::record::Record;
use super::{LocalExcursion, LocalExcursions};
use crate::Depot;
use crate::numbering::Numbering;

/// Cheap to clone. Its sensors are numbered as in the log.
#[derive(Clone)]
pub struct Listing {
    pub depot: Arc<str>,
    record: Arc<Record>,
    ahead_of_clock: Arc<[LocalExcursion]>,
    awaiting_a_reading: Arc<[LocalExcursion]>,
    pub(super) notes: Arc<ByExcursion>,
    numbering: Arc<Numbering>,
    /// The versions of the fleet that the log has heard of, each with the log time of that.
    fleets: Arc<[(Time, Version)]>,
    restore_id: u64,
    /// Unless it is of all the sensors.
    shown: Option<Arc<BTreeSet<SensorNo>>>,
}

impl Listing {
    pub(super) fn of<L: Log>(list: &LocalExcursions, depot: &Depot<L>) -> Option<Listing> {
        // The roots have cut all that a retired depot had open.
        let own = (!depot.config()?.is_retired())
            .then(|| (list.progress.record.clone(), list.ahead_of_clock.clone(), list.awaiting_a_reading.clone()));
        let (record, ahead_of_clock, awaiting_a_reading) = own.unwrap_or_default();
        let (numbering, restore_id) = (depot.numbering.clone(), depot.roots_for_notes());
        let fleets = depot.log.tip().facts.heard.iter().map(|(at, heard)| (*at, heard.fleet)).collect();
        Some(Listing {
            depot: list.name.clone(),
            record,
            ahead_of_clock,
            awaiting_a_reading,
            notes: list.notes.all(),
            numbering,
            fleets,
            restore_id,
            shown: None,
        })
    }

    /// The same, without the other sensors and their excursions.
    pub fn only(self, selector: &Selector) -> Listing {
        let shown = (!selector.is_all()).then(|| {
            let is_own = self.numbering.admitted(&self.depot, selector);
            Arc::new((0..=SensorNo::MAX).take(self.numbering.layout.sensors.len()).filter(|&no| is_own(no)).collect())
        });
        Listing { shown, ..self }
    }

    /// The version of the rule that an excursion is shown under. The list may since have begun to be made afresh.
    pub(super) fn rule_of(&self, id: &str) -> Option<RuleId> {
        self.record.rule_of(id)
    }

    pub fn shows(&self, sensor: SensorNo) -> bool {
        self.shown.as_ref().is_none_or(|shown| shown.contains(&sensor))
    }

    /// Whether it shows the sensor of this name under its last labels.
    pub fn shows_named(&self, name: &str) -> bool {
        self.numbering.all_of_name(name).last().is_some_and(|&sensor| self.shows(sensor))
    }

    /// Whether nothing has changed since `other` was taken.
    pub fn is_same(&self, other: &Listing) -> bool {
        Arc::ptr_eq(&self.record, &other.record)
            && self.ahead_of_clock == other.ahead_of_clock
            && self.awaiting_a_reading == other.awaiting_a_reading
            && Arc::ptr_eq(&self.notes, &other.notes)
            && Arc::ptr_eq(&self.numbering, &other.numbering)
    }

    /// In no useful order.
    pub fn excursions(&self) -> impl Iterator<Item = &LocalExcursion> {
        let is_replaced = |it: &LocalExcursion| self.ahead_of_clock.binary_search_by(|own| own.id.cmp(&it.id)).is_ok();
        self.record
            .all()
            .filter(move |it| !is_replaced(it))
            .chain(&*self.ahead_of_clock)
            .chain(&*self.awaiting_a_reading)
            .filter(|it| self.part_of(it).is_some())
    }

    /// How much it shows of an excursion.
    pub fn part_of(&self, it: &LocalExcursion) -> Option<Part> {
        let (layout, stay) = (&self.numbering.layout, self.numbering.relabels.stay(&it.sensor));
        if self.shown.is_none() || stay.len() == 1 {
            return self.shows(it.sensor).then(|| Part::whole(it.sensor));
        }
        let numbers = it.reach.map_or(stay, |reach| reach.within(stay, it.sensor, it.last_told));
        let heard_at =
            |version| self.fleets.iter().rev().take_while(|it| it.1 >= version).last().map_or(Time::MAX, |it| it.0);
        let terms = Vec::from_iter(numbers.iter().map(|&sensor| {
            let entry = &layout.sensors[usize::from(sensor)];
            Term { sensor, from: heard_at(entry.added), to: entry.retired.map_or(Time::MAX, heard_at) }
        }));
        let last_told = terms.iter().rfind(|term| term.from <= it.changed_at).map(|term| term.sensor).max(it.last_told);
        Run { listed_under: it.sensor, last_told, extent: it.extent }.part(&terms, |no| self.shows(no))
    }

    /// The excursion that a withdrawn one has become a part of.
    pub fn joined_to(&self, it: &LocalExcursion) -> Option<&LocalExcursion> {
        let (rule, anchor) = it.extent.withdrawn?.joined_to?;
        self.numbering.relabels.stay(&it.sensor).iter().find_map(|&no| self.record.get((no, rule, anchor)))
    }

    /// Those that were made here, oldest first.
    pub fn notes_on(&self, id: &str) -> impl Iterator<Item = &Acknowledgement> {
        self.notes.get(id).into_iter().flat_map(|own| shown(own))
    }

    /// Whether it has a note that was made here, and still counts.
    pub fn is_acknowledged(&self, it: &LocalExcursion) -> bool {
        let own = self.notes.get(&it.id).into_iter().flatten().filter(|kept| it.is_subject_of(&kept.note));
        let mut sights = own.flat_map(|kept| kept.sights());
        sights.any(|(listed_to, sight)| it.is_no_worse_than(listed_to, sight))
    }

    /// How many notes on the excursions that it shows the roots have yet to take.
    pub fn unsent_notes(&self) -> usize {
        let shown = self.shown.as_ref().map(|_| BTreeSet::from_iter(self.excursions().map(|it| &it.id)));
        let notes = self.notes.iter().filter(|(id, _)| shown.as_ref().is_none_or(|shown| shown.contains(id)));
        notes.flat_map(|(_, notes)| notes).filter(|kept| kept.is_unsent(self.restore_id)).count()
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
        self.numbering.labels()
    }

    /// The rules in force that apply to a sensor.
    pub fn rules_of(&self, sensor: SensorNo) -> impl Iterator<Item = (&RuleCaption, &Predicate)> {
        let layout = &self.numbering.layout;
        let own = layout.monitors.iter().filter(move |it| it.terms.ended.is_none() && it.sensors.contains(&sensor));
        own.filter_map(|it| Some((&**layout.site.rule(it.rule)?, &it.predicate)))
    }
}
