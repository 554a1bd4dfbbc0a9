//! The runs that a depot has [given up](tiertrack_protocol::unread). Its cursor shows them for good, and an alarm only while they are news.

use tiertrack_protocol::Cursor;
use tiertrack_query::{DepotId, ExcursionRule, LONGEST_FOR, Time};

use crate::State;

impl State {
    /// Call when a report has moved a depot's cursor on from `before`. A break has an alarm of its own.
    pub(super) fn note_runs_given_up(&mut self, depot: DepotId, before: Cursor) {
        let cursor = self.cursor(depot);
        if cursor.unread.given_up != before.unread.given_up {
            self.excursions.given_up_at.insert(depot, self.ticked_at.unwrap_or(cursor.time));
        }
    }

    /// The cursor of a depot that is about to break. A rule that it was looking back for keeps what it has listed, which may begin too late.
    pub(in crate::state) fn without_look_back(&self, depot: DepotId) -> Cursor {
        let cursor = self.cursor(depot);
        let is_unfinished = |rule: &&ExcursionRule| {
            (cursor.looked_back() + 1..=cursor.version).contains(&rule.terms.born)
                && self.catalog.applies_at(rule, depot)
                && !self.is_as_release_0_5()
        };
        let rules = self.catalog.rules.all().map(|it| it.1).filter(is_unfinished);
        let Some(since) = rules.filter_map(|it| it.terms_at(depot).since).min() else { return cursor };
        let times = ((since.min(cursor.time) - LONGEST_FOR).max(0), cursor.time.max(cursor.newest).max(0));
        Cursor { unread: cursor.unread.giving_up([times]), ..cursor }
    }

    /// The name of each depot that has given up any since then, and the times of all that it has.
    pub fn runs_given_up_since(&self, since: Time) -> impl Iterator<Item = (&str, (Time, Time))> {
        let depots = self.excursions.given_up_at.iter().filter(move |it| *it.1 > since).map(|it| *it.0);
        depots.filter_map(|id| Some((&*self.catalog.depots[id as usize].name, self.cursor(id).unread.given_up?)))
    }
}
