//! A set of log times.

use serde::{Deserialize, Serialize};

/// Stretches `(after, to)`, each of the times that are later than `after`, up to and including `to`. They are in order,
/// and none touches another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(i64, i64)>")]
pub struct Ranges(Vec<(i64, i64)>);

impl Ranges {
    pub fn of(after: i64, to: i64) -> Ranges {
        Ranges::from(vec![(after, to)])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (i64, i64)> + '_ {
        self.0.iter().copied()
    }

    /// The one stretch that reaches from the first to the last.
    pub fn span(&self) -> Option<(i64, i64)> {
        Some((self.0.first()?.0, self.0.last()?.1))
    }

    pub fn union(&self, other: &Ranges) -> Ranges {
        self.iter().chain(other.iter()).collect()
    }

    pub fn within(&self, other: &Ranges) -> Ranges {
        self.without(&self.without(other))
    }

    pub fn without(&self, other: &Ranges) -> Ranges {
        let (mut rest, mut cuts) = (Vec::new(), &other.0[..]);
        for (mut after, to) in self.iter() {
            // Both lists are in order, so a cut that ends before this stretch is never needed again.
            cuts = &cuts[cuts.partition_point(|cut| cut.1 <= after)..];
            for cut in cuts.iter().take_while(|cut| cut.0 < to) {
                rest.push((after, cut.0));
                after = after.max(cut.1);
            }
            rest.push((after, to));
        }
        rest.into()
    }
}

impl From<Vec<(i64, i64)>> for Ranges {
    fn from(mut stretches: Vec<(i64, i64)>) -> Ranges {
        stretches.retain(|(after, to)| after < to);
        stretches.sort_unstable();
        stretches.dedup_by(|next, last| {
            let touches = next.0 <= last.1;
            last.1 = if touches { last.1.max(next.1) } else { last.1 };
            touches
        });
        Ranges(stretches)
    }
}

impl FromIterator<(i64, i64)> for Ranges {
    fn from_iter<I: IntoIterator<Item = (i64, i64)>>(stretches: I) -> Ranges {
        Vec::from_iter(stretches).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_difference_has_just_the_times_that_are_in_one_set_and_not_the_other() {
        let set = |bits: u32| (0..7).filter(|bit| bits >> bit & 1 == 1).map(|bit| (bit, bit + 1)).collect::<Ranges>();
        for (a, b) in (0..128).flat_map(|a| (0..128).map(move |b| (a, b))) {
            assert_eq!(set(a).without(&set(b)), set(a & !b));
        }
    }
}
