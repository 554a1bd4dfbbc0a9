//! How much of a depot's log, and of the catalog, a cursor covers.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Feed, Filled, Measure, Rule, Time, Version};

use crate::Cursor;
use crate::debt::Debt;

/// These fields of a [`Cursor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Covered {
    pub time: Time,
    pub version: Version,
    pub looking_back: Option<Version>,
    #[serde(default)]
    pub filled: Filled,
    /// [`LeftOut::from`].
    pub left_out: Option<Version>,
    #[serde(default)]
    pub debt: Debt,
}

/// A query over `latest` has no place for sensors that were retired before it, and an epoch can take a cursor back to when those worked. So
/// the depot is no part of such queries `from` one version, `until` it is covered under the fleet of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeftOut {
    pub from: Version,
    pub until: Version,
}

/// How far a depot has got with new queries' past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Filling {
    pub filled: Filled,
    /// It passes over the windows that begin before this, since nobody could supply its log for them. Each query starts again from 0.
    pub lacks_before: Time,
    /// It has more to fill in.
    pub is_owed: bool,
}

impl Filling {
    pub const NONE: Filling = Filling { filled: Filled::NONE, lacks_before: 0, is_owed: false };
}

impl Covered {
    /// Whether the depot is a part of a query that was `born` in some version.
    pub fn has_query(self, born: Version, rule: Rule, has_for: bool) -> bool {
        born <= self.looking_back.filter(|_| has_for).unwrap_or(self.version) && !self.is_left_out_of(born, rule)
    }

    pub fn is_left_out_of(self, born: Version, rule: Rule) -> bool {
        rule.every.is_none() && self.left_out.is_some_and(|from| from <= born)
    }

    /// Whether the depot has its part in a cell that one of its measures feeds.
    pub fn has_feed(self, feed: &Feed, measure: &Measure) -> bool {
        self.has_query(feed.born, measure.rule, measure.held_for.is_some())
    }
}

impl Cursor {
    pub fn covered(self) -> Covered {
        let Cursor { time, version, looking_back, filling, left_out, debt, .. } = self;
        Covered { time, version, looking_back, filled: filling.filled, left_out: left_out.map(|it| it.from), debt }
    }

    /// What a later cursor with this `fleet` has.
    pub fn left_out_under(self, fleet: Version) -> Option<LeftOut> {
        self.left_out.filter(|it| fleet < it.until)
    }

    /// Whether it has yet to look back for something, or to fill it in.
    pub fn reads_the_past(self) -> bool {
        self.looking_back.is_some() || self.filling.is_owed
    }

    /// The outage that its depot is paying for, if any.
    pub fn paying(self) -> Option<crate::debt::Outage> {
        self.debt.payable(self.broke_at)
    }

    /// A run that reaches into these times may be missing from the list, or be there in part.
    pub fn lacks_runs(self) -> Option<(Time, Time)> {
        self.unread.giving_up(self.debt.runs(0)).times()
    }

    /// It covers the rules, and the queries that have a `for`, of this version of the catalog.
    pub fn looked_back(self) -> Version {
        self.looking_back.unwrap_or(self.version)
    }
}
