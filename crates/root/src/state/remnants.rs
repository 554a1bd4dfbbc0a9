//! What a depot leaves behind when it is reset while others in its cohort are away.
//!
//! Nobody at hand can subtract its old values from the cohort's, so they stay there as a **remnant**, and the depot starts
//! afresh without them. Windows add, so its new readings simply count beside the remnant. Values over `latest` replace each
//! other, so in the merged rows that it shares with an absent depot, its new ones are **withheld**: hubs leave them out, and
//! those rows say that they cover it only as far as before. All its other rows are current, and so is every other depot.
//!
//! A remnant is **cleared** when the last member has left its cohort, or when the cohort's hub is back and gives its part of
//! the windows. The depot's values count again from its next cursor on. Whether they are in a cohort's part thus depends on
//! the cursor alone, which is what an adoption is checked by.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Cell, DepotId, Key, Spans, Time};

use super::State;
use super::derived::index::Group;
use tiertrack_protocol::Covered;
use tiertrack_protocol::Cursor;
use tiertrack_protocol::message::{CohortId, Withheld};
use tiertrack_protocol::timing::STALE_AFTER;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Remnant {
    pub depot: DepotId,
    /// `None` once it is cleared.
    cohort: Option<CohortId>,
    /// The depot's last before the reset.
    pub(super) cursor: Cursor,
    pub withheld: Withheld,
}

impl Remnant {
    /// How far the rows that are withheld cover its depot. Just after a reset, a depot has nothing in `latest`.
    pub fn coverage(&self) -> Covered {
        if self.cohort.is_some() { self.cursor } else { self.cursor.after_loss() }.covered()
    }
}

impl State {
    pub(super) fn remnants_in(&self, cohort: CohortId) -> impl Iterator<Item = &Remnant> {
        self.remnants.iter().filter(move |remnant| remnant.cohort == Some(cohort))
    }

    /// The remnants that are not cleared, and where each is.
    pub(super) fn standing_remnants(&self) -> impl Iterator<Item = (CohortId, &Remnant)> {
        self.remnants.iter().filter_map(|remnant| Some((remnant.cohort?, remnant)))
    }

    pub(super) fn withheld(&self, depot: DepotId) -> Vec<Withheld> {
        let own = self.remnants.iter().filter(|it| it.depot == depot && !it.withheld.cells.is_empty());
        own.map(|remnant| remnant.withheld.clone()).collect()
    }

    /// Whether a depot's value at its cursor is in no cohort's part of this cell.
    pub(super) fn withholds(&self, depot: DepotId, cell: Cell) -> bool {
        self.remnants.iter().any(|it| it.depot == depot && it.withheld.has(cell, self.cursor(depot).time))
    }

    /// Whether a depot has old values over `latest` in another cohort than its own. If it is retired, it stays a source meanwhile.
    pub(super) fn lingers(&self, depot: DepotId) -> bool {
        let own = self.depots[depot as usize].cohort;
        self.standing_remnants().any(|(id, it)| it.depot == depot && Some(id) != own && !it.withheld.cells.is_empty())
    }

    /// The cells that are shown with one coverage, and their group.
    fn row_of(&self, cell: Cell) -> (RangeInclusive<Cell>, &Group) {
        let at = |group| Cell { group, ..cell };
        if let Some(all) = self.index.rankings.get(&cell.query) {
            return (at(0)..=at(u32::MAX), all);
        }
        let size = self.catalog.queries[&cell.query].cells_per_group() as u32;
        let first = cell.group - cell.group % size;
        (at(first)..=at(first + size - 1), self.index.group(at(first)).expect("an outline's cells exist"))
    }

    /// Whether any of these depots has a part in a group.
    fn is_shared(&self, group: &Group, with: &[DepotId]) -> bool {
        with.iter().any(|it| self.index.sets[group.set].binary_search(it).is_ok())
    }

    /// The merged rows over `latest` in which a depot's values are in one sum with those of some others.
    fn shared_rows(&self, depot: DepotId, with: &[DepotId]) -> impl Iterator<Item = (Cell, Cell)> {
        let covered = self.cursor(depot).covered();
        let is_merged_latest =
            |cell| self.rule(cell).is_some_and(|rule| rule.every.is_none() && !self.tuning.is_per_depot(rule));
        let had_a_part = move |group: &Group| {
            let own = group.changed.binary_search_by_key(&depot, |it| it.0);
            !own.is_ok_and(|at| group.changed[at].1.added > covered.version)
        };
        let cells = self.index.outline(depot).cells().iter().copied().filter(move |&cell| {
            is_merged_latest(cell) && self.index.is_in(cell, covered) && !self.withholds(depot, cell)
        });
        let rows = cells.map(|cell| self.row_of(cell));
        rows.filter(move |(_, group)| self.is_shared(group, with) && had_a_part(group)).map(|it| it.0.into_inner())
    }

    /// Resets the members of a cohort that are waiting for that, and leaves their old values in it. Those that are retired go too,
    /// unless some row over `latest` would keep theirs.
    pub(super) fn leave_remnants(&mut self, id: CohortId) {
        let (mut leaving, mut staying): (Vec<_>, Vec<_>) =
            self.cohorts[&id].members.iter().copied().partition(|depot| self.departing.contains(depot));
        let members = staying.len();
        staying.extend(self.remnants_in(id).map(|remnant| remnant.depot));
        let must_stay = |depot: DepotId, staying: &[DepotId]| {
            self.catalog.depots[depot as usize].retired_at.is_some()
                && (!self.withheld(depot).is_empty() || self.shared_rows(depot, staying).next().is_some())
        };
        let remnants = staying.len();
        while let Some(at) = leaving.iter().position(|&depot| must_stay(depot, &staying)) {
            staying.push(leaving.remove(at));
        }
        // Depots that have only lost their hub are about to be adopted, and a moment's wait then leaves nothing behind.
        let is_away = |&depot: &DepotId| self.depots[depot as usize].liveness.is_older(self.now, STALE_AFTER);
        if leaving.is_empty() || !staying[..members].iter().chain(&staying[remnants..]).any(is_away) {
            return;
        }
        let remnant = |&depot: &DepotId| {
            let rows: BTreeSet<_> = self.shared_rows(depot, &staying).collect();
            let withheld = Withheld { until: Time::MAX, cells: rows.into_iter().collect() };
            Remnant { depot, cohort: Some(id), cursor: self.cursor(depot), withheld }
        };
        let remnants: Vec<_> = leaving.iter().map(remnant).collect();
        let is_theirs_alone =
            |key: &Key<Cell>| key.window.is_none() && !self.is_shared(self.row_of(key.id).1, &staying);
        for key in Vec::from_iter(self.cohorts[&id].intervals.keys().filter(is_theirs_alone)) {
            self.set_part(id, key, None);
        }
        self.end_waits(id);
        self.touch_remnants();
        self.remnants.extend(remnants);
        for depot in leaving {
            self.transfer(depot, None);
            self.release(depot);
        }
        self.fence(id);
    }

    /// Call with the report by which a hub takes its cohort's remnants out of its intervals. `windows` is their part of those.
    pub(super) fn take_remains(&mut self, id: CohortId, windows: Spans<Cell>) {
        windows.into_iter().for_each(|(key, span)| self.enter(key, span));
        self.clear_remnants(id);
        let remaining = self.drop_residue(id);
        self.close_accounts(id, &remaining);
        self.fence(id);
    }

    /// Call once a cohort's intervals no longer have its remnants in them.
    pub(super) fn clear_remnants(&mut self, id: CohortId) {
        let mut cohorts = BTreeSet::new();
        for at in 0..self.remnants.len() {
            if self.remnants[at].cohort == Some(id) {
                self.touch_remnants();
                let depot = &self.depots[self.remnants[at].depot as usize];
                let remnant = &mut self.remnants[at];
                (remnant.cohort, remnant.withheld.until) = (None, depot.reported.cursor.time);
                cohorts.extend(depot.cohort.filter(|&other| other != id && !remnant.withheld.cells.is_empty()));
            }
        }
        cohorts.into_iter().for_each(|other| self.fence(other));
    }

    /// Forgets the cleared remnants whose depots are in all their rows again, or have nothing to be in them with.
    pub(super) fn forget_remnants(&mut self) {
        let depots = &self.depots;
        let is_over = |remnant: &Remnant| {
            let depot = &depots[remnant.depot as usize];
            let has_moved = depot.reported.cursor.time > remnant.withheld.until;
            remnant.cohort.is_none() && (has_moved || depot.cohort.is_none() || remnant.withheld.cells.is_empty())
        };
        if self.remnants.iter().any(is_over) {
            let rest = Vec::from_iter(self.remnants.iter().filter(|it| !is_over(it)).cloned());
            self.touch_remnants();
            self.remnants = rest.into();
        }
    }
}
