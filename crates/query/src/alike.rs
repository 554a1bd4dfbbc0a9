//! Counts together the readings that a query cannot tell apart, so that it is worked out once for them all.
//!
//! A probe moves between a few levels, so a day's 86,400 readings are usually of a few dozen kinds.

use crate::formula::Op;
use crate::{Predicate, Sample};

const SLOTS: usize = 256;

/// What a query reads besides `value`.
#[derive(Clone, Copy)]
pub(crate) struct Inputs {
    pub previous: bool,
    elapsed: bool,
    clock: bool,
}

/// One reading, which stands for `count` of them.
pub(crate) struct Alike {
    pub reading: Sample,
    pub previous: Option<Sample>,
    pub count: u64,
    key: [i64; 4],
}

impl Inputs {
    pub fn of<'a>(predicates: impl Iterator<Item = &'a Predicate> + Clone) -> Inputs {
        let ops = || predicates.clone().flat_map(Predicate::ops);
        Inputs {
            previous: predicates.clone().any(Predicate::reads_previous),
            elapsed: ops().any(|op| *op == Op::Elapsed),
            clock: ops().any(|op| matches!(op, Op::LocalHour(_) | Op::LocalWeekday(_))),
        }
    }

    /// Of consecutive readings, which come after `previous`. Two kinds that hash to one slot may each be listed several times.
    pub fn kinds<S: Copy + Into<Sample>>(self, previous: Option<S>, readings: &[S]) -> Vec<Alike> {
        let first = |&it: &S| Alike { reading: it.into(), previous: previous.map(S::into), count: 1, key: [0; 4] };
        let (mut kinds, mut places) = (Vec::from_iter(readings.first().map(first)), [usize::MAX; SLOTS]);
        for pair in readings.windows(2) {
            let (previous, reading) = (pair[0].into(), pair[1].into());
            let key = self.key(previous, reading);
            let place = &mut places[slot(key)];
            match kinds.get_mut(*place).filter(|kind| kind.key.iter().zip(&key).all(|(a, b)| a == b)) {
                Some(kind) => kind.count += 1,
                None => {
                    *place = kinds.len();
                    kinds.push(Alike { reading, previous: Some(previous), count: 1, key });
                }
            }
        }
        kinds
    }

    /// Every zone's hours begin on whole minutes.
    #[inline]
    fn key(self, previous: Sample, reading: Sample) -> [i64; 4] {
        [
            reading.value,
            if self.previous { previous.value } else { 0 },
            if self.elapsed { reading.time - previous.time } else { 0 },
            if self.clock { reading.time.div_euclid(60_000) } else { 0 },
        ]
    }
}

/// Fibonacci hashing.
#[inline]
fn slot(key: [i64; 4]) -> usize {
    let mixed = key.iter().rfold(0_u64, |mixed, &part| mixed.rotate_left(17) ^ part as u64);
    (mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SLOTS.ilog2())) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_reading_is_counted_once_under_its_own_kind_however_many_kinds_there_are() {
        let reading = |no: i64| Sample { time: no * 1000 + no % 3, value: no * no % (1 + no / 5) };
        let readings = Vec::from_iter((0..5000).map(reading));
        for bits in 0..8 {
            let inputs = Inputs { previous: bits & 1 > 0, elapsed: bits & 2 > 0, clock: bits & 4 > 0 };
            let kinds = inputs.kinds(Some(readings[0]), &readings[1..]);
            let copies = |it: &Alike| vec![inputs.key(it.previous.unwrap(), it.reading); it.count as usize];
            let mut counted = Vec::from_iter(kinds.iter().flat_map(copies));
            let mut each = Vec::from_iter(readings.windows(2).map(|pair| inputs.key(pair[0], pair[1])));
            counted.sort_unstable();
            each.sort_unstable();
            assert_eq!(counted, each);
        }
    }
}
