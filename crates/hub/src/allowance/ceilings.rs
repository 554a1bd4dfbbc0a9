//! Maxima over `latest`, sent only as precisely as their distance from the top requires.
//!
//! The root keeps each depot's maximum apart, but few of them could be a row's answer. Of the others it needs to know only
//! that they are lower. So a hub passes on the intervals of the two depots that lead a cell, and gives each of the rest a
//! **ceiling** part of the way up to the second. A ceiling costs nothing while its depot's value moves about below it.
//!
//! **Invariant:** after every report, each ceiling is at or below two intervals of the same cell in the same cohort. So a
//! cohort's part of a row is no wider than one depot's interval, and stays so if any one depot leaves. When the top falls,
//! the same report lowers the ceilings, and no row waits for a round trip.
//!
//! If the hub dies, its ceilings stand until their depots report elsewhere, and a row is held if its top falls below one.
//! A member that is parked has its own intervals sent first, so this needs a hub and a depot to fail together.
//!
//! A minimum is kept as the maximum of negated values, so all of this serves for minima too.

use foldhash::HashMap;
use tiertrack_query::{Cell, Measure, MeasureNo, Span};

use crate::cohort::member::Member;
use tiertrack_protocol::depot_config::by_cell;
use tiertrack_protocol::{Changes, Covered, Split, Tuning};

/// The upper ends of the first and second depot in each cell. With no leaders, there are no ceilings.
#[derive(Default)]
pub(crate) struct Leaders(HashMap<Cell, [Option<i128>; 2]>);

impl Leaders {
    pub fn append(&mut self, other: &Leaders) {
        other.0.iter().for_each(|(&cell, highs)| highs.iter().flatten().for_each(|&high| self.add(cell, high)));
    }

    fn add(&mut self, cell: Cell, high: i128) {
        let [first, second] = self.0.entry(cell).or_default();
        *second = (*second).max((*first).min(Some(high)));
        *first = (*first).max(Some(high));
    }

    pub fn add_member(&mut self, member: &Member, tuning: Tuning) {
        if tuning.split == Split::Adaptive {
            let parts = by_cell(&member.config().layout, member.cursor().covered(), member.spans(tuning, true));
            // A new member has the root's ceilings until its first report.
            parts.filter(|part| !part.2.is_ceiling()).for_each(|(key, _, span)| self.add(key.id, span.high));
        }
    }

    /// The changes that bring what the root has been told of a member's maxima up to date.
    pub fn changes(&self, member: &Member, tuning: Tuning) -> Changes<MeasureNo> {
        let (measures, told) = (&member.config().layout.measures, member.told_per_depot());
        let terms = |no: MeasureNo| (measures[no as usize].rule, measures[no as usize].tightest);
        let mut changes = told.drifted(tuning.split, 0, &member.spans(tuning, true).collect(), terms);
        changes.retain_mut(|(key, change)| {
            let Some(truth) = member.interval(*key) else { return true };
            let top = self.top(&measures[key.id as usize], member.cursor().covered());
            let Some(ceiling) = top.and_then(|top| ceiling(truth, told.get(*key), top)) else { return true };
            *change = Some(ceiling);
            *change != told.get(*key)
        });
        changes
    }

    /// What a measure's ceiling may not pass: the second depot, in whichever of its cells that is lowest.
    fn top(&self, measure: &Measure, covered: Covered) -> Option<i128> {
        let feeds = measure.feeds.iter().filter(|feed| covered.has_feed(feed, measure));
        feeds.map(|feed| self.0.get(&feed.cell)?[1]).min()?
    }
}

/// The ceiling for a depot whose interval is `truth`, or `None` if it is too near the `top` to gain from one.
fn ceiling(truth: Span, told: Option<Span>, top: i128) -> Option<Span> {
    let gap = Some(top - truth.high).filter(|&gap| gap > 0)?;
    let still_serves = told.filter(|told| told.is_ceiling() && told.contains(truth) && told.high <= top);
    // It leaves room both for the depot to rise and for the top to fall.
    let new = Span::at_most(roundest(truth.high + gap * 3 / 8, truth.high + gap * 3 / 4));
    still_serves.or(Some(new).filter(|new| gap >= truth.width() && new.contains(truth)))
}

/// The greatest of the numbers from `least` to `most` that end in the most zeros, which are the cheapest to send.
fn roundest(least: i128, most: i128) -> i128 {
    let rounded = [1000, 100, 10].into_iter().map(|unit| most.div_euclid(unit) * unit);
    rounded.into_iter().find(|&ceiling| ceiling >= least).unwrap_or(most)
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_ceiling_is_between_the_truth_and_the_top(width in 0..2000_i128, steps: Vec<(i16, i16)>) {
            let mut told = None;
            for (value, top) in steps.into_iter().map(|(value, top)| (i128::from(value), i128::from(top))) {
                let truth = Span { low: value - width, high: value, count: 0 };
                told = ceiling(truth, told, top);
                assert!(told.is_none_or(|told| told.contains(truth) && told.high <= top && value < top));
                assert!(told.is_some() || top - value <= width);
            }
        }
    }

    #[test]
    fn a_ceiling_stands_until_its_depot_or_the_top_passes_it() {
        let first = ceiling(Span::exact(4000), None, 12_000);
        assert_eq!(first, Some(Span::at_most(10_000)));
        assert_eq!(ceiling(Span::exact(-20_000), first, 10_000), first);
        assert_eq!(ceiling(Span::exact(10_000), first, 30_000), first);
        assert_eq!(ceiling(Span::exact(4000), first, 9000), Some(Span::at_most(7000)));
        assert_eq!(ceiling(Span::exact(10_100), first, 12_000), Some(Span::at_most(11_000)));
    }
}
