//! Maintenance windows, which hold the pages of some sensors' excursions.
//!
//! A window changes no excursion. Whether one is held is [worked out](super::owed) whenever it might be sent.

use std::ops::Range;

use rangemap::RangeSet;
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::Act;
use tiertrack_protocol::maintenance::{Maintenance, MaintenanceWindow};
use tiertrack_query::{Catalog, DepotId, Millis, Problems, SensorNo, Time, work};

use super::ExcursionRecord;
use super::windows::{Alike, Windows};
use crate::state::timeline::Timeline;
use crate::{Outcome, State};

/// Those that have ended make room first.
pub const MOST_WINDOWS: usize = 1000;
/// After its end. A depot that was cut off may bring excursions that lie within it.
const KEPT_FOR: Millis = 30 * 86_400_000;

/// Where a sensor was, and under which number, in order of time.
pub(super) struct Whereabouts<'a> {
    catalog: &'a Catalog,
    timeline: &'a Timeline,
    /// Each lasts from its time until the next. The last has no end, since a run is cut only some time after its sensor has left.
    places: Vec<(Time, DepotId, SensorNo)>,
}

impl<'a> Whereabouts<'a> {
    /// Up to the end of a `stay`, and back to `from` at least. A logger may bring readings from before it came to its depot.
    pub fn new(
        (catalog, timeline): (&'a Catalog, &'a Timeline),
        (depot, stay): (DepotId, &[SensorNo]),
        from: Time,
    ) -> Whereabouts<'a> {
        let entry = |(depot, no): (DepotId, SensorNo)| &catalog.depots[depot as usize].sensors[usize::from(no)];
        let began_at = |place| if entry(place).added == 0 { Time::MIN } else { timeline.time_of(entry(place).added) };
        let (first, mut places) = ((depot, stay[0]), Vec::new());
        if from <= began_at(first) {
            places = catalog.places_of([&*entry(first).name]);
            places.retain(|&place| entry(place).added < entry(first).added);
            places.sort_by_key(|&place| entry(place).added);
        }
        places.extend(stay.iter().map(|&no| (depot, no)));
        let places = places.into_iter().map(|place| (began_at(place), place.0, place.1)).collect();
        Whereabouts { catalog, timeline, places }
    }

    /// Each kind of window that may have held the sensor `during` some times, with the spans in which it did.
    pub fn held_by<'w>(&self, windows: &'w Windows, during: Range<Time>) -> Vec<(&'w Alike, RangeSet<Time>)> {
        let Whereabouts { catalog, timeline, places } = self;
        let (ends, mut all) = (places[1..].iter().map(|it| it.0).chain([Time::MAX]), Vec::new());
        for (&(from, depot, no), to) in places.iter().zip(ends) {
            let (entry, during) = (&catalog.depots[depot as usize], from.max(during.start)..to.min(during.end));
            if during.is_empty() {
                continue;
            }
            // An earlier release did not note when it dropped a column.
            let dropped = catalog.dropped_labels(depot, no).filter(|it| timeline.absences_of(it.0).next().is_some());
            let names = [("depot", &*entry.name), ("sensor", &*entry.sensors[usize::from(no)].name)];
            let labels = Vec::from_iter(names.into_iter().chain(catalog.labels(depot, no)).chain(dropped));
            let kinds = windows.that_may_admit(labels.iter().map(|it| it.1)).inspect(|_| work::count(1));
            for kind in kinds.filter(|it| it.times.overlaps(&during) && it.labels.is_among(labels.iter().copied())) {
                let spans = kind.times.overlapping(&during).inspect(|_| work::count(1));
                let mut held = RangeSet::from_iter(spans.map(|span| span.start.max(from)..span.end.min(to)));
                kind.labels.0.keys().flat_map(|name| timeline.absences_of(name)).for_each(|span| held.remove(span));
                all.push((kind, held));
            }
        }
        all
    }
}

impl ExcursionRecord {
    /// In the order in which they were made.
    pub fn maintenance(&self) -> &[MaintenanceWindow] {
        &self.maintenance
    }
}

impl State {
    /// Enters the change in the history, so that no restore undoes it.
    pub(in crate::state) fn maintain(&mut self, who: String, time: Time, change: Maintenance) -> Outcome {
        let (entry, before) =
            (self.entry(who.clone(), time, Act::Maintenance(change.clone())), self.excursions.changes);
        let outcome = self.change_maintenance(who, time, change);
        if self.excursions.changes != before {
            self.record(entry);
        }
        outcome
    }

    pub(in crate::state) fn change_maintenance(&mut self, who: String, time: Time, change: Maintenance) -> Outcome {
        let spare = matches!(change, Maintenance::Add(_)).then(|| self.window_to_drop(time)).flatten();
        let windows = &mut **self.excursions.maintenance;
        // A history that is merged may add one that had been ended by then.
        let is_same =
            |it: &MaintenanceWindow, id: &str| it.id == id || time < it.to && it.id == format!("{id}-{}", it.to);
        let what = match change {
            Maintenance::Add(window) if windows.iter().any(|it| is_same(it, &window.id)) => return Outcome::Done,
            Maintenance::Add(window) => {
                if windows.iter().filter(|it| time < it.to).count() >= MOST_WINDOWS {
                    let why = format!("there are already {MOST_WINDOWS} maintenance windows; end some");
                    return Outcome::Refused(Problems(vec![why]));
                }
                if let Some(place) = spare {
                    windows.remove(place);
                }
                let MaintenanceWindow { id, labels, from, to, note, .. } = &*window;
                let what = format!("added maintenance {id} of {{{labels}}} from {from} to {to}: {note}");
                windows.push(MaintenanceWindow { by: who.clone(), at: time, ..*window });
                what
            }
            Maintenance::End(id) => {
                let Some(window) = windows.iter_mut().find(|it| it.id == id && time < it.to) else {
                    return Outcome::NotFound;
                };
                // So that the same window can be asked for again.
                (window.id, window.from, window.to) = (format!("{id}-{time}"), window.from.min(time), time);
                format!("ended maintenance {id}")
            }
        };
        self.excursions.changes += 1;
        self.access.record(AuditEntry { time, who, what });
        Outcome::Done
    }

    /// The place of the one that is to make room for another, if any must.
    fn window_to_drop(&mut self, now: Time) -> Option<usize> {
        let windows = self.excursions.maintenance();
        let place = windows.iter().position(|it| it.to <= now).filter(|_| windows.len() >= MOST_WINDOWS)?;
        self.settle_pages(now);
        Some(place)
    }

    pub(super) fn tidy_maintenance(&mut self, now: Time) {
        if !self.excursions.maintenance.is_empty() {
            self.settle_pages(now);
            self.excursions.maintenance.retain(|window| now - KEPT_FOR < window.to);
        }
    }

    /// Has each excursion keep what the windows that have ended mean for its page, so that those may go.
    fn settle_pages(&mut self, now: Time) {
        self.excuse(now);
        self.note_freed(now, |_| true);
    }
}
