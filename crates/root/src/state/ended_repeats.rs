//! The runs that have ended in the report in hand, and are listed only at its end. An upload may bring 200,000.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use tiertrack_query::{RuleId, SensorNo, Time, work};

use super::excursions::ExcursionId;
use super::overlaps::Repeat;

/// With its end, and whether that was a cut.
pub(super) type EndedRepeat = (ExcursionId, Repeat, Time, bool);

/// Runs of about one length are kept together, so that a search knows how far back to look.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    track: (RuleId, SensorNo),
    /// Its length is at most two to this power.
    power: u32,
    from: Time,
    turn: usize,
}

#[derive(Default)]
pub(super) struct EndedRepeats {
    runs: BTreeMap<Key, EndedRepeat>,
    turns: usize,
}

/// The times that a run has, or that its id does.
fn span(&(id, repeat, end, _): &EndedRepeat) -> Range<Time> {
    let times = [id.start, repeat.anchor(), repeat.place(id).start];
    times.into_iter().fold(end, Time::min)..times.into_iter().fold(end, Time::max) + 1
}

impl EndedRepeats {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn push(&mut self, run: EndedRepeat) {
        let Range { start: from, end } = span(&run);
        let power = end.abs_diff(from).next_power_of_two().ilog2();
        self.runs.insert(Key { track: (run.0.rule, run.0.sensor), power, from, turn: self.turns }, run);
        self.turns += 1;
    }

    /// All of them, in the order in which they came.
    pub fn into_list(self) -> Vec<EndedRepeat> {
        self.runs.into_iter().sorted_by_key(|it| it.0.turn).map(|it| it.1).collect()
    }

    /// Those of a rule and some numbers that touch these times, in the order in which they came.
    pub fn near(&self, rule: RuleId, numbers: &[SensorNo], times: Range<Time>) -> impl Iterator<Item = &EndedRepeat> {
        self.keys(rule, numbers, times).into_iter().map(|key| &self.runs[&key])
    }

    /// Takes out those of them that are wanted.
    pub fn take_near(
        &mut self,
        rule: RuleId,
        numbers: &[SensorNo],
        times: Range<Time>,
        is_wanted: impl Fn(&EndedRepeat) -> bool,
    ) -> Vec<EndedRepeat> {
        let mut keys = self.keys(rule, numbers, times);
        keys.retain(|key| is_wanted(&self.runs[key]));
        keys.iter().filter_map(|key| self.runs.remove(key)).collect()
    }

    /// The change must leave their times alone.
    pub fn change_near(&mut self, rule: RuleId, sensor: SensorNo, times: Range<Time>, change: impl Fn(&mut Repeat)) {
        for key in self.keys(rule, &[sensor], times) {
            self.runs.entry(key).and_modify(|it| change(&mut it.1));
        }
    }

    fn keys(&self, rule: RuleId, numbers: &[SensorNo], times: Range<Time>) -> Vec<Key> {
        let mut keys = Vec::new();
        for track in numbers.iter().map(|&no| (rule, no)).filter(|_| !times.is_empty()) {
            let at = |power, from| Key { track, power, from, turn: 0 };
            let next = |power| self.runs.range(at(power, Time::MIN)..at(u32::MAX, 0)).next().map(|it| it.0.power);
            for power in std::iter::successors(next(0), |power| next(power + 1)) {
                let earliest = times.start.saturating_sub_unsigned(1 << power);
                let runs = self.runs.range(at(power, earliest)..at(power, times.end)).inspect(|_| work::count(1));
                keys.extend(runs.filter(|it| times.start < span(it.1).end).map(|it| *it.0));
            }
        }
        keys.sort_by_key(|key| key.turn);
        keys
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use tiertrack_query::Extremes;

    use super::*;

    proptest! {
        #[test]
        fn a_search_finds_what_a_pass_over_all_would(runs in vec((0..3_u16, 0..200_i64, 0..70_i64), 0..40), from in 0..300_i64) {
            let run = |(sensor, start, length)| {
                (ExcursionId { start, depot: 0, sensor, rule: 0 }, Repeat::new(start, Extremes::of(0)), start + length, false)
            };
            let (all, mut ended) = (Vec::from_iter(runs.into_iter().map(run)), EndedRepeats::default());
            all.iter().for_each(|&it| ended.push(it));
            let expected = all.iter().filter(|it| it.0.sensor != 1 && it.0.start < from + 5 && from <= it.2);
            let outline = |it: &EndedRepeat| (it.0, it.2);
            prop_assert!(ended.near(0, &[0, 2], from..from + 5).map(outline).eq(expected.map(outline)));
        }
    }
}
