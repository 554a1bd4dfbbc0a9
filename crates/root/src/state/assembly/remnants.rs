//! What release 0.3.0 left in a cohort when it reset a depot while others of that cohort were away.
//!
//! The depot's old values stayed there, and its new ones were kept out of the rows over `latest` that it shared with those others.
//! Nothing can part them now. So such a row is held as it was shown, until both cohorts' depots have been adopted, and the depot's
//! open windows are held for good.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_protocol::message::CohortId;
use tiertrack_protocol::{Covered, Cursor};
use tiertrack_query::{Cell, DepotId, Key, Span};

use crate::State;

#[derive(Clone, Debug)]
pub struct Remnant {
    pub depot: DepotId,
    /// Where its old values are, unless they have just been taken out.
    pub cohort: Option<CohortId>,
    /// Its last before the reset.
    pub cursor: Cursor,
    /// The first and last of each run of cells that its new values are kept out of.
    pub withheld: Vec<(Cell, Cell)>,
}

impl Remnant {
    fn withholds(&self, cell: Cell) -> bool {
        self.withheld.iter().any(|&(first, last)| (first..=last).contains(&cell))
    }

    fn covered(&self) -> Covered {
        if self.cohort.is_some() { self.cursor } else { self.cursor.after_break() }.covered()
    }
}

impl State {
    /// `earlier` has those that there were when rows were held, by the state's version then.
    pub fn hold_remnants(&mut self, remnants: &[Remnant], earlier: &BTreeMap<u64, Vec<Remnant>>) {
        if remnants.is_empty() && earlier.is_empty() {
            return;
        }
        self.version += 1;
        remnants.iter().for_each(|remnant| self.make_unknown(remnant));
        self.publish();
        let held_now = self.version;
        self.version = self.holds.restate_coverage(self.version, |cell, held_in| {
            let then =
                if held_in == held_now { remnants } else { earlier.get(&held_in).map_or(&[][..], Vec::as_slice) };
            then.iter().rev().filter(|it| it.withholds(cell)).map(|it| (it.depot, it.covered())).collect()
        });
        for id in BTreeSet::from_iter(remnants.iter().filter_map(|remnant| remnant.cohort)) {
            let residue = self.cohorts[&id].intervals.keys().filter(|&key| self.is_residue(id, key));
            self.set_parts(id, residue.map(|key| (key, None)).collect());
        }
        self.version += 1;
        self.publish();
    }

    fn make_unknown(&mut self, remnant: &Remnant) {
        let Remnant { depot, cohort, cursor, .. } = *remnant;
        for id in Vec::from_iter(self.index.outline(depot).cells()) {
            let Some(rule) = self.rule(id) else { continue };
            match rule.every {
                Some(every) if cohort.is_some() && self.index.is_in(id, cursor.covered()) => {
                    let first = every.start_of(cursor.time);
                    if first <= cursor.newest {
                        self.hold_for_good(id, first..=cursor.newest);
                    }
                }
                None if remnant.withholds(id) => {
                    for holder in cohort.into_iter().chain(self.depots[depot as usize].cohort) {
                        let unknown = Span { low: -Span::LIMIT, high: Span::LIMIT, count: 0 };
                        self.set_part(holder, Key { id, window: None }, Some(unknown));
                    }
                }
                _ => {}
            }
        }
    }
}
