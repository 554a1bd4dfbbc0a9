//! The `since` that is shown for a rule: the log time after which every run is promised to be listed, at every depot.
//!
//! A depot whose log is ahead is covered past the moment at which a rule is made. The roots hold no readings, so only the
//! depot can say what excursions that stretch has, and it may be cut off. It is given a few seconds. After that, `since` is
//! fixed at the end of what it left unsaid.
//!
//! A stretch on a disk that is gone does not move `since`. Whatever its log times say, it was logged before the rule was made,
//! and the loss has cut all its runs. No later answer could say more of it, and `reset_at` shows where it ends.
//!
//! The rule is in force at each depot from the moment that it was made all the same, so a wrong clock keeps it from no other.

use serde::{Deserialize, Serialize};
use tiertrack_query::{RuleId, Time};

use super::excursions::ExcursionRecord;
use crate::State;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{RULE_START_WAIT, STALE_AFTER};

/// Kept only for a rule whose `since` is later than its making.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LateStart {
    since: Time,
    /// While depots are waited for, which can only make `since` earlier: when that ends.
    open_until: Option<Mono>,
}

impl ExcursionRecord {
    /// A rule's `since`, if a log that was ahead has made that later than the one in its terms.
    pub fn later_since(&self, rule: RuleId) -> Option<Time> {
        self.late_starts.get(&rule).map(|start| start.since)
    }
}

impl State {
    /// Whether a new rule's `since` waits for a depot that was covered past it before the rule existed. So it may
    /// at a root that has yet to apply the rule.
    pub fn awaits_excursions_of(&self, rule: RuleId) -> bool {
        !self.catalog.rules.has_had(rule)
            || self.excursions.late_starts.get(&rule).is_some_and(|start| start.open_until.is_some())
    }

    /// Call once layouts have been revised for a rule that has just been made.
    pub(super) fn start_rule(&mut self, rule: RuleId) {
        self.review_start(rule, self.now + RULE_START_WAIT);
    }

    pub(super) fn review_rule_starts(&mut self) {
        for (rule, start) in self.excursions.late_starts.clone() {
            if self.catalog.rules.get(rule).is_none() {
                self.excursions.late_starts.remove(&rule);
            } else if let Some(open_until) = start.open_until {
                self.review_start(rule, open_until);
            }
        }
    }

    fn review_start(&mut self, id: RuleId, open_until: Mono) {
        let Some(rule) = self.catalog.rules.get(id) else { return };
        let (mut since, mut is_awaited) = (rule.terms.since, false);
        for (no, depot) in (0..).zip(&self.depots) {
            let (cursor, terms) = (depot.reported.cursor, rule.terms_at(no));
            if depot.released || self.index.outline(no).version < terms.born {
                continue;
            }
            let is_unsaid =
                cursor.version < terms.born && terms.since.max(Some(cursor.floor.logged_at)) < Some(cursor.time);
            let own = if is_unsaid { Some(cursor.time) } else { terms.since };
            let may_answer = is_unsaid && !depot.liveness.is_older(self.now, STALE_AFTER);
            // Its layout may be new only for a later change.
            if (own > since || may_answer && !is_awaited) && self.catalog.applies_at(rule, no) {
                (since, is_awaited) = (since.max(own), is_awaited || may_answer);
            }
        }
        let open_until = (is_awaited && self.now < open_until).then_some(open_until);
        let start = since.filter(|_| since > rule.terms.since).map(|since| LateStart { since, open_until });
        match start {
            _ if start.as_ref() == self.excursions.late_starts.get(&id) => None,
            Some(start) => self.excursions.late_starts.insert(id, start),
            None => self.excursions.late_starts.remove(&id),
        };
    }
}
