//! Which cells' allowances are reviewed at each tick.
//!
//! A review consults every cohort that has a part in the cell, and reports wait meanwhile. At twenty times Coldway all
//! cells together come to three million consultations. So a tick does a bounded number, and the rest take turns. Late
//! grants cost bytes, or keep a row held, but never make one wrong.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use serde::{Deserialize, Serialize};
use tiertrack_query::Cell;

use super::State;

/// Consultations in one tick for held rows. Coldway has 40,000 in all. Other unsettled cells have half as many.
const EFFORT: usize = 40_000;
/// Ticks come at their own pace, so a leader that is behind would never catch up if they took as long as before.
const PART_WHILE_BEHIND: usize = 10;
/// A held cell is looked at again once its hubs have had a beat in which to narrow.
const HELD_TICKS: u64 = 4;
/// Every cell is looked at this often, whatever else happens, unless that would take more effort than this.
const SWEEP_TICKS: usize = 60;
const SWEEP_EFFORT: usize = 8000;
/// A region's cell takes one consultation, but a slow one: the next cell is another cohort's, so nothing is in the cache.
const SWEEP_CELLS: usize = 1000;

/// The last cell that had its turn among the held, among the unsettled, and among all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ReviewQueue {
    held: Cell,
    unsettled: Cell,
    swept: Cell,
}

impl State {
    pub(super) fn review_allowances(&mut self) {
        let part = if self.is_behind { PART_WHILE_BEHIND } else { 1 };
        let held: BTreeSet<Cell> = self.holds.keys().map(|key| key.id).collect();
        if self.ticks.is_multiple_of(HELD_TICKS) {
            self.unsettled.extend(&held);
        }
        let first = after(&held, self.review_queue.held).filter(|cell| self.unsettled.contains(cell)).collect();
        let rest = after(&self.unsettled, self.review_queue.unsettled).filter(|cell| !held.contains(cell));
        let rest = rest.take(EFFORT / 2 / part).collect();
        let (swept, cells) =
            (self.review_queue.swept, self.index.groups.values().map(|groups| groups.len()).sum::<usize>());
        let all = self.index.cells_from(swept.query).filter(|&cell| cell > swept).chain(self.index.cells());
        let routine = all.take(cells.div_ceil(SWEEP_TICKS).min(SWEEP_CELLS)).collect();

        self.review_queue.held = self.review(first, EFFORT / part).unwrap_or_default();
        self.review_queue.unsettled = self.review(rest, EFFORT / 2 / part).unwrap_or_default();
        self.review_queue.swept = self.review(routine, SWEEP_EFFORT / part).unwrap_or_default();
    }
}

/// All of `cells`, starting with the one after `last`.
fn after(cells: &BTreeSet<Cell>, last: Cell) -> impl Iterator<Item = Cell> {
    cells.range((Excluded(last), Unbounded)).chain(cells.range(..=last)).copied()
}
