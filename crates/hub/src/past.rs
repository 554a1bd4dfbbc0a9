//! Paces members as they fill in new queries' [past](Filled).
//!
//! Entries for one cell and window are merged if they come in one beat. So members go in step: in each round, the hub grants all that are
//! waiting the same windows. One that is slow to use its grant is left out of rounds until it has, and holds up nobody.
//!
//! A grant is paid for as if every window had an entry, and what it turns out not to have needed is given back.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tiertrack_protocol::backlog::MOST_OLD;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_query::{Cell, DepotId, Filled, Unfilled};

/// A whole round has an entry for every so many bytes of a minute's share, and takes so long to earn. This is under half of what is spare.
const WITH_SPARE: (u64, Duration) = (16, Duration::from_secs(2));
/// About a tenth of the limit, so that a sliding row is answered in the end.
const WITHOUT: (u64, Duration) = (24, Duration::from_secs(60));
const LEAST_ROUND: i64 = 32;
/// More could make a member's report a backlog.
const MOST_IN_A_REPORT: usize = MOST_OLD * 7 / 8;

#[derive(Default)]
pub(crate) struct PastPacer {
    grants: BTreeMap<DepotId, Filled>,
    /// In entries: what has been granted, and not yet earned.
    spent: f64,
    /// What each member's grant added to that, until it is used; and what has been given back since all were.
    advances: BTreeMap<DepotId, i64>,
    refunded: i64,
    whole_round: i64,
    earned_at: Option<Mono>,
    /// `None` while no member owes anything.
    round_at: Option<Mono>,
}

impl PastPacer {
    pub fn grant_of(&self, depot: DepotId) -> Filled {
        self.grants.get(&depot).copied().unwrap_or(Filled::NONE)
    }

    /// The first round waits for a beat, in which the other members hear of the same query.
    pub fn begins_round(&mut self, clock: Mono, beat: Duration, is_owed: bool) -> bool {
        let is_due = is_owed && self.round_at.is_some_and(|at| at <= clock);
        self.round_at = is_owed.then(|| self.round_at.filter(|_| !is_due).unwrap_or(clock + beat));
        is_due
    }

    pub fn earn(&mut self, clock: Mono, share: u64, has_spare: bool) {
        let passed = clock - self.earned_at.replace(clock).unwrap_or(clock);
        let (share_per_entry, takes) = if has_spare { WITH_SPARE } else { WITHOUT };
        self.whole_round = LEAST_ROUND.max((share / share_per_entry) as i64);
        let rounds = passed.as_millis() as f64 / takes.as_millis() as f64;
        self.spent = (self.spent - rounds * self.whole_round as f64).max(0.0);
    }

    /// Call when a member's report, with so many entries, has filled in some of its past.
    pub fn settle(&mut self, depot: DepotId, entries: usize) {
        let Some(advance) = self.advances.remove(&depot) else { return };
        // One that shares cells with an emptier member needs what that one gave back.
        let refund = (advance - entries as i64).max(-self.refunded);
        self.refunded = if self.advances.is_empty() { 0 } else { self.refunded + refund };
        self.spent = (self.spent - refund as f64).max(0.0);
    }

    /// `owing` has every member that owes anything.
    pub fn grant(&mut self, mut owing: Vec<(DepotId, Unfilled)>) {
        let unused = owing.extract_if(.., |(depot, unfilled)| unfilled.gains_by(self.grant_of(*depot)));
        self.grants = unused.map(|(depot, _)| (depot, self.grant_of(depot))).collect();
        self.advances.retain(|depot, _| self.grants.contains_key(depot));
        owing.sort_by_key(|(depot, it)| (it.born, Reverse(it.windows.end), *depot));
        for of_query in owing.chunk_by(|a, b| a.1.born == b.1.born) {
            self.grant_query(of_query, self.whole_round);
        }
    }

    /// The member that has most left comes first.
    fn grant_query(&mut self, waiting: &[(DepotId, Unfilled)], whole: i64) {
        let (first, room) = (&waiting[0].1, whole - self.spent as i64);
        let cells = BTreeSet::from_iter(waiting.iter().flat_map(|it| &it.1.cells)).len().max(1) as i64;
        // Each round also moves every cursor, so a small one is not worth it.
        if room < (whole / 4).min(cells * first.count_from(first.windows.start)) {
            return;
        }
        let largest = waiting.iter().map(|it| it.1.cells.len()).fold(1, usize::max);
        let grant = first.after((room / cells).min((MOST_IN_A_REPORT / largest) as i64).max(1));
        let mut paid = BTreeSet::<Cell>::new();
        for (depot, unfilled) in waiting.iter().filter(|it| it.1.gains_by(grant)) {
            let new = unfilled.cells.iter().filter(|cell| !paid.contains(cell)).count() as i64;
            let cost = new * unfilled.count_from(grant.from);
            if paid.is_empty() || cost <= (whole - self.spent as i64).max(0) {
                paid.extend(&unfilled.cells);
                self.spent += cost as f64;
                self.grants.insert(*depot, grant);
                self.advances.insert(*depot, cost);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tiertrack_query::Every;

    use super::*;

    const SHARE: u64 = 100 * WITHOUT.0;

    /// Each member has some groups, and so many windows left. Returns how many each will have left, if it has a grant.
    fn round<const N: usize>(pacer: &mut PastPacer, second: i64, owing: [(Range<u32>, i64); N]) -> [Option<i64>; N] {
        let unfilled = owing.map(|(groups, left)| {
            let cells = groups.map(|group| Cell { query: 0, group }).collect();
            Unfilled { born: 1, every: Every::of(10_000), windows: 0..left * 10_000, is_whole: false, cells }
        });
        pacer.earn(Mono::ZERO + Duration::from_secs(second), SHARE, false);
        pacer.grant((0..).zip(unfilled).collect());
        std::array::from_fn(|depot| pacer.grants.get(&(depot as DepotId)).map(|it| it.from / 10_000))
    }

    #[test]
    fn shared_cells_are_paid_for_once_and_a_member_that_is_stuck_holds_up_nobody() {
        let mut pacer = PastPacer::default();
        assert_eq!(round(&mut pacer, 0, [(0..10, 50), (0..10, 50), (0..5, 50)]), [Some(40); 3]);
        assert_eq!(round(&mut pacer, 2, [(0..10, 40), (0..10, 40), (0..5, 50)]), [None, None, Some(40)]);
        assert_eq!(round(&mut pacer, 70, [(0..10, 40), (0..10, 40), (0..5, 50)]), [Some(30), Some(30), Some(40)]);
        assert_eq!(round(&mut pacer, 140, [(0..10, 30), (0..10, 30), (0..5, 40)]), [None, None, Some(30)]);
    }

    #[test]
    fn members_take_turns_if_one_window_of_them_all_is_too_much() {
        let mut pacer = PastPacer::default();
        assert_eq!(round(&mut pacer, 0, [(0..150, 5), (150..200, 5)]), [Some(4), None]);
        assert_eq!(round(&mut pacer, 30, [(0..150, 4), (150..200, 5)]), [None, None]);
        assert_eq!(round(&mut pacer, 60, [(0..150, 4), (150..200, 5)]), [None, Some(4)]);
    }
}
