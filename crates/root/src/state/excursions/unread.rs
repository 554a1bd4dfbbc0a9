//! Dates the runs that a depot has [given up](tiertrack_protocol::unread). Its cursor shows them for good, and an alarm only while they are news.

use tiertrack_protocol::Cursor;
use tiertrack_query::{DepotId, Time};

use crate::State;

impl State {
    /// Call when a report has moved a depot's cursor on from `before`. A break has an alarm of its own.
    pub(super) fn note_runs_given_up(&mut self, depot: DepotId, before: Cursor) {
        let cursor = self.cursor(depot);
        if cursor.unread.given_up != before.unread.given_up {
            self.excursions.given_up_at.insert(depot, self.ticked_at.unwrap_or(cursor.time));
        }
    }

    /// The name of each depot that has given up any since then, and the times of all that it has.
    pub fn runs_given_up_since(&self, since: Time) -> impl Iterator<Item = (&str, (Time, Time))> {
        let depots = self.excursions.given_up_at.iter().filter(move |it| *it.1 > since).map(|it| *it.0);
        depots.filter_map(|id| Some((&*self.catalog.depots[id as usize].name, self.cursor(id).unread.given_up?)))
    }
}
