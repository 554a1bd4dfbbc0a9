//! Which cohorts have a part in a cell.
//!
//! Thousands of cells share one set of depots, and a national set has them all. So each large set's count is kept, and is brought up to
//! date from the moves that have been made since it was last wanted.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tiertrack_protocol::message::CohortId;
use tiertrack_query::{DepotId, Shared, work};

/// A smaller set is counted afresh each time.
const LEAST_KEPT: usize = 4;
/// To follow one move takes about as long as to count so many depots.
const DEPOTS_A_MOVE: usize = 4;

/// The cohorts, each with how many of its members are in a set. `None` is the depots in no cohort.
pub(super) type Counts = Shared<BTreeMap<Option<CohortId>, u32>>;

/// A depot's cohort, unless it has been let go.
type Seat = Option<Option<CohortId>>;

#[derive(Debug, Default)]
pub(super) struct Holders {
    /// By depot id.
    seats: Vec<Seat>,
    /// The latest moves, each from one seat to another, and how many there have been in all.
    moves: VecDeque<(DepotId, Seat, Seat)>,
    moves_made: usize,
    /// By the number of the set.
    kept: foldhash::HashMap<usize, Kept>,
}

#[derive(Debug)]
struct Kept {
    /// The index may give a set's number to another.
    depots: Arc<[DepotId]>,
    moves_made: usize,
    counts: Counts,
}

impl Holders {
    pub fn seat(&mut self, depot: DepotId, seat: Seat) {
        self.seats.resize(self.seats.len().max(depot as usize + 1), None);
        let old = std::mem::replace(&mut self.seats[depot as usize], seat);
        if old != seat {
            self.moves.push_back((depot, old, seat));
            self.moves.drain(..self.moves.len().saturating_sub(self.seats.len()));
            self.moves_made += 1;
        }
    }

    pub fn of(&mut self, set: usize, depots: &Arc<[DepotId]>) -> Counts {
        if depots.len() < LEAST_KEPT {
            return self.count(depots);
        }
        let (moves_made, most) = (self.moves_made, self.moves.len().min(depots.len() / DEPOTS_A_MOVE));
        let is_near = |kept: &&mut Kept| Arc::ptr_eq(&kept.depots, depots) && moves_made - kept.moves_made <= most;
        let Some(kept) = self.kept.get_mut(&set).filter(is_near) else {
            let counts = self.count(depots);
            self.kept.insert(set, Kept { depots: depots.clone(), moves_made, counts: counts.clone() });
            return counts;
        };
        let missed = moves_made - std::mem::replace(&mut kept.moves_made, moves_made);
        work::count(missed);
        let moves = self.moves.range(self.moves.len() - missed..);
        for &(_, from, to) in moves.filter(|it| depots.binary_search(&it.0).is_ok()) {
            recount(&mut kept.counts, from, to);
        }
        kept.counts.clone()
    }

    pub fn count(&self, depots: &[DepotId]) -> Counts {
        work::count(depots.len());
        let (mut counts, seat) = (BTreeMap::new(), |id: &DepotId| self.seats[*id as usize]);
        // Neighbours are nearly always in one cohort.
        for run in depots.chunk_by(|a, b| seat(a) == seat(b)) {
            seat(&run[0]).into_iter().for_each(|cohort| *counts.entry(cohort).or_default() += run.len() as u32);
        }
        counts.into()
    }

    pub fn assert_counts(&self) {
        for kept in self.kept.values().filter(|kept| kept.moves_made == self.moves_made) {
            assert_eq!(kept.counts, self.count(&kept.depots), "following moves gives what counting does");
        }
    }
}

/// Moves one from one count to another. Counts of zero are left out.
pub(super) fn recount<K: Ord>(counts: &mut BTreeMap<K, u32>, from: Option<K>, to: Option<K>) {
    if let Some(Entry::Occupied(mut count)) = from.map(|from| counts.entry(from)) {
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
    }
    to.into_iter().for_each(|to| *counts.entry(to).or_default() += 1);
}
