//! The runs that a depot has reported without a part of its log.
//!
//! They are in the [cursor](crate::Cursor), which moves in one step with the events that lacked that log, and later with those that make up
//! for it. So the debt stands exactly as long as the roots' list may be wrong, whatever becomes of the depot's disk.

use serde::{Deserialize, Serialize};
use tiertrack_query::{RuleId, SensorNo, Time};

use crate::END_OF_TIME;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreadRuns {
    pub owed: Option<OwedRecheck>,
    /// The times of those that nothing will read again: their rule has ended, the depot has had a break, or the log has not turned up.
    pub given_up: Option<(Time, Time)>,
}

/// It has a fixed size, so it may take in more than is owed. To restate a run that is right changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwedRecheck {
    /// Each run reaches into these times, ends included.
    pub times: (Time, Time),
    /// A bit for the first number of each stay in the log, and for each rule, modulo 64.
    pub stays: u64,
    pub rules: u64,
    /// The newest log time that was lacked.
    pub lacks: Time,
    /// It is given up at this log time.
    pub until: Time,
}

impl UnreadRuns {
    pub const NONE: UnreadRuns = UnreadRuns { owed: None, given_up: None };

    /// A run that reaches into these times may be missing from the list, or be there in part.
    pub fn times(self) -> Option<(Time, Time)> {
        self.owed.map(|it| it.times).into_iter().chain(self.given_up).reduce(hull)
    }

    #[must_use]
    pub fn all_given_up(self) -> UnreadRuns {
        UnreadRuns { owed: None, given_up: self.times() }
    }

    /// With runs in these times that will never be told.
    #[must_use]
    pub fn giving_up(self, times: impl IntoIterator<Item = (Time, Time)>) -> UnreadRuns {
        UnreadRuns { given_up: times.into_iter().chain(self.given_up).reduce(hull), ..self }
    }

    pub fn is_possible(self) -> bool {
        let mut ranges = self.owed.map(|it| it.times).into_iter().chain(self.given_up);
        ranges.all(|(from, to)| [0, from, to, END_OF_TIME].is_sorted())
    }
}

impl OwedRecheck {
    pub fn of(stay: SensorNo, rule: RuleId, (from, to): (Time, Time), lacks: Time, until: Time) -> OwedRecheck {
        let times = (from.min(to).clamp(0, END_OF_TIME), to.clamp(0, END_OF_TIME));
        OwedRecheck { times, stays: bit(stay.into()), rules: bit(rule), lacks, until }
    }

    #[must_use]
    pub fn merge(self, other: OwedRecheck) -> OwedRecheck {
        OwedRecheck {
            times: hull(self.times, other.times),
            stays: self.stays | other.stays,
            rules: self.rules | other.rules,
            lacks: self.lacks.max(other.lacks),
            until: self.until.max(other.until),
        }
    }

    pub fn has_stay(self, first: SensorNo) -> bool {
        self.stays & bit(first.into()) != 0
    }

    pub fn has_rule(self, rule: RuleId) -> bool {
        self.rules & bit(rule) != 0
    }
}

fn bit(number: u32) -> u64 {
    1 << (number % u64::BITS)
}

fn hull(one: (Time, Time), other: (Time, Time)) -> (Time, Time) {
    (one.0.min(other.0), one.1.max(other.1))
}
