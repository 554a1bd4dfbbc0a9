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
        let mut rest = Vec::new();
        for (mut after, to) in self.iter() {
            for cut in other.iter().filter(|cut| cut.0 < to) {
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
