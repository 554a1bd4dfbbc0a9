//! Maintenance windows, which hold the pages of some sensors' excursions.
//!
//! A window changes no excursion. Whether one is held is [worked out](super::owed) whenever it might be sent.

use std::ops::Range;

use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::Act;
use tiertrack_protocol::maintenance::{Maintenance, MaintenanceWindow};
use tiertrack_query::{Catalog, DepotId, Millis, Problems, SensorNo, Time};

use super::ExcursionRecord;
use crate::state::timeline::Timeline;
use crate::{Outcome, State};

const MOST_WINDOWS: usize = 1000;
/// After its end. A depot that was cut off may bring excursions that lie within it.
const KEPT_FOR: Millis = 30 * 86_400_000;

/// The parts of a window in which a sensor had its labels. `stay` has that sensor's numbers, oldest first.
pub(super) fn spans(
    window: &MaintenanceWindow,
    (catalog, timeline): (&Catalog, &Timeline),
    (depot, stay): (DepotId, &[SensorNo]),
) -> impl Iterator<Item = Range<Time>> {
    let sensors = &catalog.depots[depot as usize].sensors;
    let relabels = stay[1..].iter().map(|&no| timeline.time_of(sensors[usize::from(no)].added));
    let eras = std::iter::once(Time::MIN).chain(relabels.clone()).zip(relabels.chain([Time::MAX]));
    let own = stay.iter().zip(eras).filter(move |&(&no, _)| window.labels.admits_sensor(catalog, depot, no));
    own.map(|(_, (from, to))| from.max(window.from)..to.min(window.to)).filter(|span| !span.is_empty())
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
        let windows = &mut *self.excursions.maintenance;
        let what = match change {
            Maintenance::Add(window) if windows.iter().any(|it| it.id == window.id) => return Outcome::Done,
            Maintenance::Add(window) => {
                if windows.len() >= MOST_WINDOWS {
                    let Some(over) = windows.iter().position(|it| it.to <= time) else {
                        let why = format!("there are already {MOST_WINDOWS} maintenance windows; end some");
                        return Outcome::Refused(Problems(vec![why]));
                    };
                    windows.remove(over);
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

    pub(super) fn tidy_maintenance(&mut self, now: Time) {
        if self.excursions.maintenance.is_empty() {
            return;
        }
        self.excuse(now);
        // A page's identity may rest on a window, for as long as its excursion lasts.
        let oldest = self.excursions.notices().next().map_or(Time::MAX, |(id, _)| id.start);
        self.excursions.maintenance.retain(|window| oldest.min(now - KEPT_FOR) < window.to);
    }
}
