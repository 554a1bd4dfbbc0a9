//! What a depot reported to an earlier release before it lost its disk or was retired, and so cannot send again.
//!
//! A migration takes that from the old log. The depot's values at the snapshot are merged with its neighbours', so it departs in the usual
//! way, once they have been adopted. In that same command its last report takes the place of what it has left behind.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Cursor;
use tiertrack_query::{Cell, DepotId, ExcursionEvent, Key, MeasureNo, Span, Spans};

use super::State;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastReport {
    pub cursor: Cursor,
    /// Its parts of the windows that it has ended since the snapshot, and of those that it had open at that cursor.
    pub parts: Vec<(Key<Cell>, Span)>,
    pub events: Vec<ExcursionEvent>,
}

impl State {
    /// Call for each depot in a report that is left out. It is not let go until [`State::await_depots`].
    pub fn note_report_left_out(&mut self, depot: DepotId) {
        self.catch_up.left_out.insert(depot);
    }

    pub fn can_contribute(&self, depot: DepotId, cell: Cell) -> bool {
        self.rule(cell).is_some() && self.index.contributors(cell).binary_search(&depot).is_ok()
    }

    /// A depot's values by cell, if its cursor has the present layout.
    pub fn parts_of(&self, depot: DepotId, cursor: Cursor, values: Spans<MeasureNo>) -> Option<Vec<(Key<Cell>, Span)>> {
        let is_known = values.keys().all(|key| self.index.rule_of(depot, key.id).is_some());
        (is_known && cursor.version >= self.index.outline(depot).version)
            .then(|| self.index.by_cell(depot, cursor.covered(), values).collect())
    }

    /// The depot breaks there, unless it is retired.
    pub fn end_with(&mut self, depot: DepotId, last: LastReport) {
        if self.catalog.depots[depot as usize].retired_at.is_none() {
            self.depots[depot as usize].breaks_at = Some(self.cursor(depot).time);
        }
        self.depots[depot as usize].arrears = None;
        self.catch_up.last_reports.insert(depot, last);
    }

    pub(super) fn has_last_report(&self, depot: DepotId) -> bool {
        self.catch_up.last_reports.contains_key(&depot)
    }

    /// Call as a cohort is let go. Says whether last reports replace all its values. If they could replace only some, nobody knows those windows.
    pub(super) fn replace_values_of(&mut self, members: &[DepotId]) -> bool {
        let has_all = members.iter().all(|&depot| self.has_last_report(depot));
        for depot in members.iter().filter(|_| !has_all) {
            let parts = self.catch_up.last_reports.get_mut(depot).map(|last| std::mem::take(&mut last.parts));
            let windows = parts.into_iter().flatten().filter_map(|(key, _)| Some((key.id, key.window?)));
            windows.for_each(|(cell, window)| self.hold_for_good(cell, window..=window));
        }
        has_all && !members.is_empty()
    }

    /// Call once a depot has no values, just before it breaks or is let go.
    pub(super) fn take_last_report(&mut self, depot: DepotId) {
        let Some(LastReport { cursor, parts, events }) = self.catch_up.last_reports.remove(&depot) else { return };
        let before = self.cursor(depot);
        let per_depot = self.depots[depot as usize].reported.per_depot.keys().map(|key| (key, None)).collect();
        self.move_depot(depot, cursor, &per_depot);
        parts.into_iter().for_each(|(key, span)| self.enter(key, span));
        self.take_excursions(depot, before, &events);
    }
}
