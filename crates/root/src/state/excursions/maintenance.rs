//! Maintenance windows, which hold the pages of some sensors' excursions.
//!
//! A window changes no excursion. Whether one is held is worked out from the windows and the time, whenever it might be sent.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Selector;
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_query::{Catalog, Millis, Problems, Time};

use super::{Excursion, ExcursionId, ExcursionRecord};
use crate::{Notice, Outcome, State};

const MOST_WINDOWS: usize = 1000;
/// After its end. A depot that was cut off may bring excursions that lie within it.
const KEPT_FOR: Millis = 30 * 86_400_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct MaintenanceWindow {
    pub id: String,
    pub labels: Selector,
    pub from: i64,
    pub to: i64,
    pub note: String,
    /// The name of the token that made it, and when.
    pub by: String,
    pub at: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Maintenance {
    /// It does nothing if there is a window with that id.
    Add(Box<MaintenanceWindow>),
    /// Ends the one with this id now.
    End(String),
}

/// What maintenance makes of an excursion's alert.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hold {
    /// It has been free to page since this time.
    FreeSince(Time),
    /// For now, or for good if it has ended.
    Held,
}

impl MaintenanceWindow {
    /// For one of its sensors. `None` if the two have nothing to do with each other.
    fn hold(&self, (start, excursion): (Time, &Excursion), notice: &Notice, now: Time) -> Option<Hold> {
        // One that had ended before the window was made has paged already, or is owed that.
        let learned_within = notice.ended_at.is_some_and(|at| (self.from.max(self.at)..self.to).contains(&at));
        let is_held = match excursion.end {
            None => (self.from..self.to).contains(&now),
            Some(end) => learned_within || self.from <= start && end <= self.to,
        };
        let has_held = self.from < self.to && (excursion.listed_at..=notice.ended_at.unwrap_or(now)).contains(&self.to);
        if is_held { Some(Hold::Held) } else { has_held.then_some(Hold::FreeSince(self.to)) }
    }
}

impl ExcursionRecord {
    /// In the order in which they were made.
    pub fn maintenance(&self) -> &[MaintenanceWindow] {
        &self.maintenance
    }

    pub fn hold_of(&self, catalog: &Catalog, id: ExcursionId, notice: &Notice, now: Time) -> Hold {
        let Some(it) = self.get(id) else { return Hold::Held };
        let holds = self.maintenance.iter().filter_map(|window| {
            let hold = window.hold((it.start(id), it), notice, now)?;
            window.labels.admits_sensor(catalog, id.depot, id.sensor).then_some(hold)
        });
        holds.fold(Hold::FreeSince(it.explained_until.unwrap_or(Time::MIN)), Hold::max)
    }
}

impl State {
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
        let ended = self.excursions.notices().filter(|(_, notice)| notice.ended_at.is_some());
        let held = ended.filter(|&(id, notice)| self.excursions.hold_of(&self.catalog, id, notice, now) == Hold::Held);
        for id in Vec::from_iter(held.map(|it| it.0)) {
            self.excursions.outbox.forget(id);
        }
        self.excursions.maintenance.retain(|window| now < window.to + KEPT_FOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of an excursion from `start`, under a window from 100 to 200 that was made at 90. Its end is given with when the roots learned of that.
    fn hold(start: Time, end: Option<(Time, Time)>, now: Time) -> Option<Hold> {
        let (id, labels, note, by) = Default::default();
        let window = MaintenanceWindow { id, labels, from: 100, to: 200, note, by, at: 90 };
        let excursion = Excursion { end: end.map(|it| it.0), listed_at: start + 5, ..Excursion::default() };
        window.hold((start, &excursion), &Notice { ended_at: end.map(|it| it.1), ..Notice::default() }, now)
    }

    #[test]
    fn what_is_open_is_held_until_the_window_ends() {
        assert_eq!([99, 100, 200].map(|now| hold(50, None, now)), [None, Some(Hold::Held), Some(Hold::FreeSince(200))]);
        assert_eq!(hold(300, None, 400), None);
    }

    #[test]
    fn what_ends_within_a_window_never_pages_however_late_it_is_learned_of() {
        assert_eq!([hold(50, Some((150, 151)), 900), hold(120, Some((150, 800)), 900)], [Some(Hold::Held); 2]);
        assert_eq!(hold(50, Some((60, 61)), 150), None);
        assert_eq!(hold(120, Some((250, 800)), 900), Some(Hold::FreeSince(200)));
    }
}
