//! The date of a cursor whose log is ahead.
//!
//! A log comes back from a fast clock by only 5%, so its times stay ahead long after every clock and reading is true. They still
//! order the log. But they cannot say when an excursion was cut, or which windows the depot has lived through.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::Cursor;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::{CLOCK_TOLERANCE, CLOCKS_AGREE, ROOT_TIME_DELAY};
use tiertrack_query::{DepotId, Millis, Time};

use crate::{LeaderClock, State};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Dating {
    /// How far the cursor was ahead of the network's time when it came, or zero if that was within the tolerance.
    by: Millis,
    /// No window that ends after this had ended when the cursor was made. `None` if its own time says as much.
    pub lived_to: Option<Time>,
    /// The same for where each outage that it owes began, by that log time, if its log was ahead.
    #[serde(default)]
    pub owed_lived_to: Vec<(Time, Time)>,
    /// By log time, the dates of the cursors that were ahead and showed a new fleet.
    fleets: BTreeMap<Time, Time>,
}

/// The time, given that the roots' is `now`. It is they who are behind only if the depot's clock and readings both say so.
pub(super) fn present(cursor: Cursor, now: Time) -> Time {
    cursor.newest.min(now + 1000 * Time::from(cursor.clock_error)).max(now)
}

impl State {
    /// Call when a report that came at `clock` has moved a depot's cursor on from `before`. The depot had confirmed in `age` earlier.
    pub(super) fn date_cursor(&mut self, depot: DepotId, before: Cursor, clock: LeaderClock, age: Option<Duration>) {
        let cursor = self.cursor(depot);
        let Some(ticked_at) = self.ticked_at.filter(|_| cursor.time > before.time && !self.is_as_release_0_4) else {
            return;
        };
        let (ticked, ended_to) = (self.leader.clock, self.ended_to);
        let had_lived_to = before.time.min(ended_to + CLOCKS_AGREE);
        let keeps_outages = !self.is_as_release_0_6();
        let dating = &mut self.depots[depot as usize].dating;
        let was_ahead = dating.lived_to;
        if clock.epoch == ticked.epoch && !self.leader.lacks_time {
            let elapsed = clock.mono.saturating_since(ticked.mono).max(Duration::ZERO);
            let date = present(cursor, ticked_at + elapsed);
            dating.by = if cursor.time > date + CLOCK_TOLERANCE { cursor.time - date } else { 0 };
            // An age is an upper bound, so it shows a lead only if that is more than a slow link explains.
            let made_at = age.map(|age| ended_to + elapsed - age);
            let is_ahead = cursor.time > ended_to + elapsed + CLOCKS_AGREE
                || made_at.is_some_and(|at| cursor.time > at + ROOT_TIME_DELAY);
            dating.lived_to = made_at.max(dating.lived_to.or(Some(had_lived_to))).filter(|_| is_ahead);
        } else if cursor.log != before.log && cursor.time > ended_to + CLOCKS_AGREE {
            // This leader has yet to say what time it is, so the next report must tell.
            dating.lived_to.get_or_insert(had_lived_to);
        }
        dating.owed_lived_to.retain(|it| cursor.debt.outages().any(|outage| outage.after == it.0));
        if keeps_outages && was_ahead.or(dating.lived_to).is_some() {
            let lived_to = before.time.min(was_ahead.unwrap_or(Time::MAX));
            dating
                .owed_lived_to
                .extend(cursor.debt.outages().filter(|it| it.after >= before.time).map(|it| (it.after, lived_to)));
        }
        if cursor.fleet > before.fleet {
            self.note_date(depot, cursor.time, self.date_of(depot, cursor.time));
        }
    }

    /// How far a depot's log is ahead of both its own clock and the latest that the network's time has been. Roots that have no time date no
    /// cursor, so they know of no lead: the log's ordinary progress would pass for one.
    pub(super) fn lead_of_log(&self, depot: DepotId) -> Millis {
        let (cursor, lived_to) = (self.cursor(depot), self.depots[depot as usize].dating.lived_to);
        let lived_to = lived_to.filter(|_| !self.leader.lacks_time);
        lived_to.map_or(0, |it| cursor.time - it - 1000 * Millis::from(cursor.clock_error.max(0))).max(0)
    }

    /// Keeps the date of a cursor that showed a new fleet.
    pub(super) fn note_date(&mut self, depot: DepotId, log_time: Time, date: Time) {
        if log_time > date + CLOCK_TOLERANCE && (depot as usize) < self.depots.len() {
            self.depots[depot as usize].dating.fleets.insert(log_time, date);
        }
    }

    /// The date of a log time that is covered. It is that time itself, unless the log is ahead.
    pub(super) fn date_of(&self, depot: DepotId, log_time: Time) -> Time {
        let Dating { by, fleets, .. } = &self.depots[depot as usize].dating;
        let latest = if *by > 0 { self.cursor(depot).time - by } else { Time::MAX };
        fleets.get(&log_time).copied().unwrap_or(log_time.min(latest))
    }
}
