//! Brings what a report will touch into the cache, and changes nothing.
//!
//! Each hub's part of the state is cold by its next beat, so applying its report is nearly all waiting for memory. A processor overlaps
//! loads only if they are close together and independent, as they are in these short loops. journal/a-roots-running-cost.md has the gain.

use std::hint::black_box;

use tiertrack_protocol::message::{CohortId, HubReport};
use tiertrack_query::{Cell, Key};

use super::State;

impl State {
    /// The report has yet to be checked, so it may name anything.
    pub(super) fn read_ahead(&self, cohort: CohortId, report: &HubReport) {
        let members = || report.members.iter().filter(|it| (it.depot as usize) < self.catalog.depots.len());
        for at in members().map(|it| it.depot as usize) {
            let (depot, entry) = (&self.depots[at], &self.catalog.depots[at]);
            black_box((depot.cohort, depot.via, depot.staged.is_some(), depot.reported.cursor.time));
            black_box((depot.liveness.is_overdue(), depot.ownership.holder(), depot.losses.resumed_at));
            black_box((entry.sensors.len(), entry.retired_at, entry.stale_after, self.index.outlines[at].version));
        }
        let cohort = &self.cohorts[&cohort];
        cohort.intervals.read_ahead(&report.changes);
        cohort.grants.read_ahead(&Vec::from_iter(report.changes.iter().map(|it| it.0.id)));

        let measures = Vec::from_iter(members().flat_map(|it| it.per_depot.iter().map(|change| (it.depot, change.0))));
        for &(depot, key) in &measures {
            black_box(self.depots[depot as usize].reported.per_depot.len());
            black_box(self.index.outline(depot).feeds(key.id).next());
        }
        for member in members().filter(|it| !it.per_depot.is_empty()) {
            self.depots[member.depot as usize].reported.per_depot.read_ahead(&member.per_depot);
        }
        let fed = measures.iter().flat_map(|&(depot, key)| self.index.outline(depot).feeds(key.id));
        self.read_rows_ahead(&Vec::from_iter(fed.map(|id| Key { id, window: None })));
    }

    pub(super) fn read_rows_ahead(&self, keys: &[Key<Cell>]) {
        self.totals.read_ahead(keys.iter().map(|key| key.id));
    }
}
