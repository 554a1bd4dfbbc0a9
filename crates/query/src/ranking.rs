//! `ORDER BY` the aggregate, with a `LIMIT`.
//!
//! Every group is tracked within the bound, and the root sorts them by value. A group that is left out has a value no better
//! than any listed one, and each truth is within the bound of its value, so it beats none by more than twice the bound.

use serde::{Deserialize, Serialize};

use crate::Estimate;

/// The greatest `LIMIT`.
pub const MAX_PLACES: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranking {
    pub limit: usize,
    pub descending: bool,
}

/// A group that a ranking lists.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ranked {
    pub group: u32,
    pub estimate: Estimate,
    /// Fewer than `limit` other groups could beat it, so it belongs in the true ranking.
    pub certain: bool,
}

impl Ranking {
    /// The best groups, in order. Of two with the same value, the one with the lower number comes first.
    pub fn places(self, mut groups: Vec<(u32, Estimate)>) -> Vec<Ranked> {
        // With these signs, greater is better.
        let sign = if self.descending { 1.0 } else { -1.0 };
        let best_case = |it: &Estimate| (sign * it.low).max(sign * it.high);
        let worst_case = |it: &Estimate| (sign * it.low).min(sign * it.high);
        let mut best_cases: Vec<f64> = groups.iter().map(|(_, estimate)| best_case(estimate)).collect();
        // A listed group may be among its own rivals, so one more than the limit decides whether it has too many.
        keep_first(&mut best_cases, self.limit + 1, |a, b| b.total_cmp(a));
        keep_first(&mut groups, self.limit, |a, b| {
            (sign * b.1.value).total_cmp(&(sign * a.1.value)).then(a.0.cmp(&b.0))
        });
        let place = |(group, estimate): (u32, Estimate)| {
            let rivals = best_cases.iter().filter(|&&rival| rival > worst_case(&estimate)).count();
            Ranked { group, estimate, certain: rivals < self.limit + usize::from(estimate.low < estimate.high) }
        };
        groups.into_iter().map(place).collect()
    }
}

/// Sorts and truncates, without sorting what is dropped.
fn keep_first<T>(items: &mut Vec<T>, count: usize, order: impl Fn(&T, &T) -> std::cmp::Ordering) {
    if items.len() > count {
        items.select_nth_unstable_by(count, &order);
        items.truncate(count);
    }
    items.sort_unstable_by(order);
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_place_is_certain_if_too_few_others_could_beat_it(
            intervals in vec((-5..5, 0..3), 0..12),
            limit in 1..6_usize,
            descending: bool,
        ) {
            let estimate = |&(value, slack): &(i32, i32)| {
                Estimate { low: (value - slack).into(), value: value.into(), high: (value + slack).into() }
            };
            let groups: Vec<_> = (0..).zip(intervals.iter().map(estimate)).collect();
            let places = Ranking { limit, descending }.places(groups.clone());
            prop_assert_eq!(places.len(), limit.min(groups.len()));
            for Ranked { group, estimate, certain } in places {
                let could_beat = |it: &Estimate| if descending { it.high > estimate.low } else { it.low < estimate.high };
                let rivals = groups.iter().filter(|(other, it)| *other != group && could_beat(it)).count();
                prop_assert_eq!(certain, rivals < limit);
            }
        }
    }
}
