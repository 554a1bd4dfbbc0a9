//! The history that a cursor **owes**, so that a depot which is back from an outage can report the present first.
//!
//! Each outage divides the tumbling windows in two. **Those that it owes hold the depot's log only up to its `after`,** and the rest hold all
//! that the cursor covers. So every window is still a function of the log at one time, which its row can name.
//!
//! - It owes the windows that end by its `before`, but for the two of each query that answers show beside the current one. So no ordinary
//!   answer names thousands of debtors in each row.
//! - The report that incurs a debt enters what the owed windows that were open held at `after`, since their open values go.
//! - No report has any other entry for an owed window, not even for a reading that is logged later.
//! - A payment moves `before` back, and has all that the log after `after` gives to the windows that it passes.
//!
//! A second outage cannot widen the first. The windows between them hold more than the log up to the first, and that cannot be taken out
//! again. So it is put on top, and is paid first. A sliding row has one coverage for all its panes, so it is never owed.
//!
//! **The list of excursions is exact, but that it may lack those which lie wholly within an outage's `runs`.** They are paid before its
//! windows, since each is a page.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Key, Layout, MeasureNo, Time, Version};

/// A depot with so many unpaid catches up from the next in steps.
const MOST_OUTAGES: usize = 2;
/// The ended windows of a query that a snapshot has.
const SHOWN: i64 = 2;
/// The runs in one payment: about 2 kB, of which the cursor's change is a fiftieth.
pub const RUNS_AT_ONCE: usize = 200;
/// What a hub's round of windows aims at, unless it has many payers. An offer counts no further.
pub const ENTRIES_IN_A_ROUND: usize = 1000;
/// A run may take a heading, and an explanation.
pub const EVENTS_A_RUN: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outage {
    /// The times of the cursors on either side of it.
    pub after: Time,
    pub to: Time,
    /// It starts at `to`, and moves back as the debt is paid.
    pub before: Time,
    /// By their readings' times, owed runs begin after the first of these and end by the second, which moves back to meet it.
    pub runs: (Time, Time),
    /// No query or rule that was born later is owed. A query's past is filled in, and so may hold any of the log.
    pub version: Version,
}

/// A hub's leave for one payment. It names where the debt stands, so it cannot be used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    Runs { before: Time },
    Windows { before: Time, back_to: Time },
}

impl Outage {
    /// One that owes windows alone.
    pub fn between(after: Time, to: Time, version: Version) -> Outage {
        Outage { after, to, before: to, runs: (to, to), version }
    }

    /// The same with its runs, given the `newest` reading that was covered before it.
    #[must_use]
    pub fn with_runs(self, newest: Time) -> Outage {
        Outage { runs: (newest.max(self.after).min(self.to), self.to), ..self }
    }

    pub fn owed_runs(self) -> Option<(Time, Time)> {
        (self.runs.0 < self.runs.1).then_some(self.runs)
    }

    pub fn is_granted(self, grant: Grant) -> bool {
        match grant {
            Grant::Runs { before } => self.owed_runs().is_some_and(|it| it.1 == before),
            Grant::Windows { before, .. } => self.owed_runs().is_none() && self.before == before,
        }
    }
}

/// A window that is owed has its [`out_of_sight`] by the end of the outage.
pub fn out_of_sight(window: &Range<Time>) -> Time {
    window.end.saturating_add(SHOWN.saturating_mul(window.end.saturating_sub(window.start)))
}

/// Oldest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Debt([Option<Outage>; MOST_OUTAGES]);

impl Debt {
    pub const NONE: Debt = Debt([None; MOST_OUTAGES]);

    pub fn outages(self) -> impl DoubleEndedIterator<Item = Outage> {
        self.0.into_iter().flatten()
    }

    /// The one that is being paid.
    pub fn last(self) -> Option<Outage> {
        self.outages().next_back()
    }

    /// The same, unless counting has started afresh since. Nobody has that log, so its windows stay as they are.
    pub fn payable(self, broke_at: Option<Time>) -> Option<Outage> {
        self.last().filter(|it| broke_at <= Some(it.after))
    }

    /// From the start of the first outage to the end of the last.
    pub fn range(self) -> Option<(Time, Time)> {
        self.outages().next().zip(self.last()).map(|(first, last)| (first.after, last.to))
    }

    /// No window that ends after this is owed.
    pub fn before(self) -> Option<Time> {
        self.outages().map(|it| it.before).max()
    }

    /// The [`Outage::runs`] that are owed under a rule that was `born` at this version.
    pub fn runs(self, born: Version) -> impl Iterator<Item = (Time, Time)> {
        self.outages().filter(move |it| born <= it.version).filter_map(Outage::owed_runs)
    }

    /// Whether it may owe windows of a query that was `born` at this version.
    pub fn reaches(self, born: Version) -> bool {
        self.outages().any(|it| born <= it.version)
    }

    /// The outage that a tumbling window is owed for, given when its query was `born`.
    pub fn of_window(self, born: Version, window: Range<Time>) -> Option<Outage> {
        self.outages().find(|it| window.end <= it.before && out_of_sight(&window) <= it.to && born <= it.version)
    }

    /// The same for a window of a measure.
    pub fn of_entry(self, layout: &Layout, key: Key<MeasureNo>) -> Option<Outage> {
        self.last()?;
        self.of_window(layout.measures.get(key.id as usize)?.born(), key.window?..layout.end_of(key)?)
    }

    pub fn has_room(self) -> bool {
        self.0.contains(&None)
    }

    /// It is the same unless it [has room](Debt::has_room).
    #[must_use]
    pub fn with(mut self, outage: Outage) -> Debt {
        self.0.iter_mut().find(|it| it.is_none()).into_iter().for_each(|it| *it = Some(outage));
        self
    }

    /// Once the last outage's windows that end after `before` have been paid, or else all of them.
    #[must_use]
    pub fn paid_back_to(self, before: Option<Time>) -> Debt {
        self.with_last(|it| Some(Outage { before: before?.min(it.before), ..it }))
    }

    /// The same for its runs.
    #[must_use]
    pub fn runs_paid_back_to(self, before: Option<Time>) -> Debt {
        self.with_last(|it| Some(Outage { runs: (it.runs.0, before.unwrap_or(it.runs.0).min(it.runs.1)), ..it }))
    }

    fn with_last(mut self, change: impl FnOnce(Outage) -> Option<Outage>) -> Debt {
        if let Some(last) = self.0.iter_mut().rfind(|it| it.is_some()) {
            *last = last.and_then(change);
        }
        self
    }

    /// Takes out the runs of the outages that it `is_among`, and returns their times.
    pub fn give_up_runs(&mut self, is_among: impl Fn(Outage) -> bool) -> Vec<(Time, Time)> {
        let owing = self.0.iter_mut().flatten().filter(|it| it.owed_runs().is_some() && is_among(**it));
        owing.map(|it| (it.runs.0, std::mem::replace(&mut it.runs.1, it.runs.0))).collect()
    }

    /// Whether no window's coverage goes back, and no run comes to be owed that was not, in a step between two cursors' times.
    pub fn can_follow(self, earlier: Debt, (from, time): (Time, Time)) -> bool {
        let is_kept = |it: Outage, was: Outage| {
            it.before <= was.before
                && it.runs.1 <= was.runs.1
                && Outage { before: was.before, runs: (it.runs.0, was.runs.1), ..it } == was
        };
        let follows = |(it, was): (Outage, Option<Outage>)| {
            (0..it.to).contains(&it.after)
                && (0..=it.to).contains(&it.before)
                && [it.after, it.runs.0, it.runs.1, it.to, time].is_sorted()
                && (it.after >= from || was.is_some_and(|was| is_kept(it, was)))
        };
        self.0.is_sorted_by_key(Option::is_none)
            && self.outages().is_sorted_by(|a, b| a.to <= b.after)
            && self.outages().zip(earlier.0).all(follows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outage(after: Time, to: Time) -> Outage {
        Outage::between(after, to, 3)
    }

    #[test]
    fn a_second_outage_takes_back_nothing_and_is_paid_first() {
        let after = |debt: Debt, end| debt.of_window(3, end - 1..end).map(|it| it.after);
        let covered = |debt: Debt| [5, 150, 190, 250, 350, 450].map(|end| after(debt, end));
        let first = Debt::NONE.with(outage(100, 200)).paid_back_to(Some(160));
        assert_eq!(covered(first), [Some(100), Some(100), None, None, None, None]);
        let both = first.with(outage(300, 400));
        assert_eq!(covered(both), [Some(100), Some(100), Some(300), Some(300), Some(300), None]);
        assert_eq!((both.range(), both.has_room(), both.of_window(4, 4..5)), (Some((100, 400)), false, None));
        assert_eq!(both.paid_back_to(None), first);
    }

    #[test]
    fn no_window_that_a_snapshot_shows_is_owed() {
        for to in [400, 409] {
            let debt = Debt::NONE.with(outage(100, to));
            let is_owed = [370, 380, 390, 400].map(|start| debt.of_window(3, start..start + 10).is_some());
            assert_eq!(is_owed, [true, false, false, false]);
        }
    }

    #[test]
    fn no_debt_may_reach_back_into_what_was_covered() {
        let first = Debt::NONE.with(outage(100, 200).with_runs(103));
        let paid = first.runs_paid_back_to(None).paid_back_to(Some(160));
        assert!(first.can_follow(Debt::NONE, (100, 200)) && paid.can_follow(first, (200, 202)));
        assert!(paid.with(outage(300, 400)).can_follow(first, (200, 400)));
        assert!(!first.can_follow(Debt::NONE, (101, 200)) && !first.can_follow(paid, (202, 204)));
        assert!(!first.can_follow(first.runs_paid_back_to(Some(150)), (202, 204)));
        assert!(!Debt::NONE.with(outage(100, 400)).can_follow(first, (300, 400)));
    }
}
