//! Who gives way when something that many add to is full.
//!
//! If the oldest went first, one stolen key or token could push out all that the others had put there. So those that hold the
//! most give way, and nobody loses anything while they hold less than an equal share.

use std::collections::BTreeMap;

use tiertrack_query::DepotId;

/// How much each holder must give up, so that all fit in `room`.
pub(super) fn over_fair_shares<K: Ord>(held: impl Iterator<Item = (K, usize)>, mut room: usize) -> BTreeMap<K, usize> {
    let mut held = Vec::from_iter(held);
    held.sort_by_key(|&(_, amount)| amount);
    let holders_left = (1..=held.len()).rev();
    let excess = held.into_iter().zip(holders_left).map(|((holder, amount), holders)| {
        let kept = amount.min(room / holders);
        room -= kept;
        (holder, amount - kept)
    });
    excess.collect()
}

/// How many things each depot has yet to give up.
pub(super) struct Excess(BTreeMap<DepotId, usize>);

impl Excess {
    /// `owners` has the depot of each thing, and there is room for `most`.
    pub fn by_depot(owners: impl Iterator<Item = DepotId>, most: usize) -> Excess {
        let mut held = BTreeMap::new();
        owners.for_each(|depot| *held.entry(depot).or_default() += 1);
        Excess(over_fair_shares(held.into_iter(), most))
    }

    /// Whether a depot must give up one more, which is then counted.
    pub fn take_one(&mut self, depot: DepotId) -> bool {
        self.0.get_mut(&depot).filter(|left| **left > 0).map(|left| *left -= 1).is_some()
    }
}
