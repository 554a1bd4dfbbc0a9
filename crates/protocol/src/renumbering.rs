//! How a depot's measures are numbered under its next layout.
//!
//! A measure's number is its place in a layout. Adding a query only appends, but deleting one closes a gap, and a new
//! sensor can split a measure in two. Nearly all measures keep their neighbours, so this is a few runs.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Key, MeasureNo};

/// In order of their new numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renumbering(Vec<Run>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    old: MeasureNo,
    new: MeasureNo,
    length: u32,
}

impl Renumbering {
    /// From the old number, if any, of each new measure. `None` if all `old_count` keep theirs, and none is split.
    pub fn of(ancestors: impl IntoIterator<Item = Option<MeasureNo>>, old_count: usize) -> Option<Renumbering> {
        let mut runs = Vec::<Run>::new();
        for (new, old) in (0..).zip(ancestors).filter_map(|(new, old)| Some((new, old?))) {
            match runs.last_mut() {
                Some(run) if (run.old + run.length, run.new + run.length) == (old, new) => run.length += 1,
                _ => runs.push(Run { old, new, length: 1 }),
            }
        }
        (old_count > 0 && runs != [Run { old: 0, new: 0, length: old_count as u32 }]).then_some(Renumbering(runs))
    }

    /// Takes and gives values in order of key. Those of a measure that is gone are dropped, and of one that is split, copied.
    pub fn apply<T: Copy>(&self, values: &[(Key<MeasureNo>, T)]) -> Vec<(Key<MeasureNo>, T)> {
        let mut renumbered = Vec::with_capacity(values.len());
        for &Run { old, new, length } in &self.0 {
            let from_old = values[values.partition_point(|(key, _)| key.id < old)..].iter();
            let run = from_old.take_while(|(key, _)| key.id.wrapping_sub(old) < length);
            renumbered
                .extend(run.map(|&(key, it)| (Key { id: new.wrapping_add(key.id.wrapping_sub(old)), ..key }, it)));
        }
        renumbered
    }

    /// The first of a measure's new numbers.
    pub fn follow(&self, measure: MeasureNo) -> Option<MeasureNo> {
        let run = self.0.iter().find(|run| (run.old..run.old + run.length).contains(&measure))?;
        Some(run.new + (measure - run.old))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_follow_their_measures_through_gaps_moves_and_splits() {
        let values = |ids: &[(MeasureNo, char)]| -> Vec<_> {
            ids.iter().map(|&(id, value)| (Key { id, window: None }, value)).collect()
        };
        let renumbering = Renumbering::of([Some(0), Some(3), None, Some(2), Some(3)], 4).unwrap();
        let old = values(&[(0, 'a'), (1, 'b'), (2, 'c'), (3, 'd')]);
        assert_eq!(renumbering.apply(&old), values(&[(0, 'a'), (1, 'd'), (3, 'c'), (4, 'd')]));
        assert_eq!([1, 2].map(|old| renumbering.follow(old)), [None, Some(3)]);
    }

    #[test]
    fn appending_renumbers_nothing() {
        assert_eq!(Renumbering::of([Some(0), Some(1), None], 2), None);
        assert!(Renumbering::of([Some(0)], 2).is_some());
    }
}
