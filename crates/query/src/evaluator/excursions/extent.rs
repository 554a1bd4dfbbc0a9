//! How far an excursion reaches, and how a run that is [found](Stage::Found) widens it. The roots and a depot's own list both do that, and
//! must agree. Only a [restatement](super::Restatement) can narrow one.

use serde::{Deserialize, Serialize};

use super::{Extremes, RunEnd, Stage};
use crate::{Limit, Predicate, RuleId, Time};

/// How far an excursion reaches, in time and in value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub start: Time,
    pub end: Option<Time>,
    pub is_cut: bool,
    pub extremes: Extremes,
    /// The last [`super::Stage::Explained`] of its start, if that explains any of it.
    pub explained_until: Option<Time>,
    /// Its extremes may be those of a part that was split off.
    #[serde(default)]
    pub has_only_bounds: bool,
    pub withdrawn: Option<Withdrawal>,
    /// The roots have found it to be only history, from before its sensor was in the fleet.
    #[serde(default)]
    pub is_imported: bool,
}

/// Late readings have shown that an excursion is no run of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    /// The rule and the anchor of its sensor's excursion that it is a part of, if it is.
    pub joined_to: Option<(RuleId, Time)>,
}

impl RunEnd {
    /// Its time, and whether that is a cut.
    pub fn ending(self) -> Option<(Time, bool)> {
        self.time().map(|time| (time, self != RunEnd::At(time)))
    }

    /// The first time that is not known to be in the run.
    pub fn limit(self) -> Time {
        self.time().map_or(Time::MAX, |time| time + Time::from(self == RunEnd::After(time)))
    }
}

impl Extremes {
    /// The limit that a run with these is past, if its rule is of that form. One that is past both keeps the one that it `had`.
    pub fn limit_under(self, rule: &Predicate, had: Option<Limit>) -> Option<Limit> {
        let passed = [self.max, self.min].map(|value| rule.limit_passed_by(value));
        had.filter(|_| passed.contains(&had)).or(passed[0]).or(passed[1])
    }
}

impl Extent {
    pub fn of_run(start: Time, end: RunEnd, extremes: Extremes) -> Extent {
        let is_cut = end.ending().is_some_and(|it| it.1);
        Extent { start, end: end.time(), is_cut, extremes, ..Extent::default() }
    }

    /// Whether it has any time from `from` and before `limit`.
    pub fn overlaps(self, from: Time, limit: Time) -> bool {
        self.withdrawn.is_none() && self.start < limit && from < self.limit()
    }

    /// The first time after it.
    pub fn limit(self) -> Time {
        self.end.map_or(Time::MAX, |end| end.max(self.start + 1))
    }

    /// Whether it was over or withdrawn, and is now listed or open again.
    pub fn has_come_back_from(self, old: Extent) -> bool {
        self.withdrawn.is_none() && (old.withdrawn.is_some() || old.end.is_some() && self.end.is_none())
    }

    /// Whether it has become longer, or further past its `limit`, after it had ended.
    pub fn is_worse_than(self, old: Extent, limit: Option<Limit>) -> bool {
        let Some((end, old_end)) = self.end.zip(old.end).filter(|_| self.withdrawn.is_none()) else { return false };
        let (is_higher, is_lower) = (self.extremes.max > old.extremes.max, self.extremes.min < old.extremes.min);
        end - self.start > old_end - old.start
            || match limit {
                Some(Limit { is_upper: true, value }) if self.extremes.min >= value => is_higher,
                Some(Limit { is_upper: false, value }) if self.extremes.max <= value => is_lower,
                _ => is_higher || is_lower,
            }
    }

    pub fn ends_by(self, time: Time) -> bool {
        self.end.is_some_and(|end| end <= time)
    }

    /// If it is open, it is taken to have lasted until `now`.
    pub fn is_explained(self, now: Time) -> bool {
        self.explained_until.is_some_and(|until| self.end.unwrap_or(now) <= until)
    }

    pub fn explain(&mut self, news: Stage) {
        self.explained_until = news.explains(self.start, self.explained_until);
    }

    /// Takes in the start and the extremes of another.
    pub fn widen(&mut self, other: Extent) {
        self.extremes = self.extremes.merge(other.extremes);
        if other.start < self.start {
            (self.start, self.explained_until) = (other.start, other.explained_until);
        }
    }

    /// Has one of the excursions that this run has `overlapped`, in the order of their ids, take it in. Returns whether any could.
    /// Any others are marked as cut.
    pub fn merge_into(self, overlapped: &mut [Extent]) -> bool {
        let uncut = Vec::from_iter(overlapped.iter().copied().enumerate().filter(|it| !it.1.is_cut));
        // One that is open goes on, since its alert is firing.
        let Some(&(own, mut whole)) = uncut.iter().min_by_key(|it| it.1.end.is_some()) else {
            // What has been cut stays so.
            return overlapped.first_mut().filter(|_| self.end.is_some()).map(|first| first.widen(self)).is_some();
        };
        whole.widen(self);
        let mut ending = self.end.map(|end| (end, self.is_cut));
        for (place, other) in uncut {
            whole.widen(other);
            ending = ending.zip(other.end).map(|(ours, end)| if end >= ours.0 { (end, false) } else { ours });
            overlapped[place].is_cut = true;
        }
        overlapped[own] = Extent { end: ending.map(|it| it.0), is_cut: ending.is_some_and(|it| it.1), ..whole };
        true
    }
}
