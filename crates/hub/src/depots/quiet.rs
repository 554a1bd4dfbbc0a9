//! What a hub does for quiet depots, which report minutes apart. It never waits for one, and lends it nothing, since a loan could be
//! called in only by waking it.

use std::collections::BTreeSet;

use tiertrack_protocol::message::HubToDepot;
use tiertrack_protocol::timing::LONGEST_PACE;
use tiertrack_protocol::{Conn, Cursor};
use tiertrack_query::{DepotId, Time};

use super::DepotLink;
use crate::Hub;

/// So a small hub's are all covered under an edit at once, and a hundred hubs add a twentieth of the national fleet's limit.
const WOKEN_IN_A_BEAT: usize = 8;

/// The members that have taken an amendment, and may be resting with no report under it.
#[derive(Default)]
pub(crate) struct Sleepers {
    depots: BTreeSet<DepotId>,
    /// A beat, and how many have been woken in it.
    woken: (i64, usize),
}

impl Sleepers {
    pub fn add(&mut self, depot: DepotId) {
        self.depots.insert(depot);
    }

    fn next(&mut self, beat: i64, is_outdated: impl Fn(&DepotId) -> bool) -> Option<DepotId> {
        let count = if self.woken.0 == beat { self.woken.1 } else { 0 };
        let depot =
            std::iter::from_fn(|| (count < WOKEN_IN_A_BEAT).then(|| self.depots.pop_first())?).find(is_outdated)?;
        self.woken = (beat, count + 1);
        Some(depot)
    }
}

impl DepotLink {
    pub fn is_quiet(&self) -> bool {
        self.config.as_ref().is_some_and(|config| config.layout.stale_after.is_quiet())
    }
}

impl Hub {
    /// The network's time has stepped. They must follow it before answers do, or they would be stale until their next reports.
    pub(crate) fn wake_quiet_depots(&mut self) {
        for conn in self.conns(|link| link.is_quiet() && link.is_flowing()) {
            self.send(conn, &HubToDepot::Hurry);
        }
    }

    /// Has a few report under a new query or fleet. Nothing rests on it, and at a large hub most report in their own time first.
    pub(crate) fn wake_sleepers(&mut self) {
        let (beat, members) = (self.beat(), &self.members);
        let is_outdated = |depot: &DepotId| {
            members.get(depot).is_some_and(|member| {
                let (cursor, layout) = (member.latest().cursor(), &member.config().layout);
                cursor.version < layout.version || cursor.fleet < layout.fleet
            })
        };
        let has_spare = self.has_spare_budget();
        let woken = std::iter::from_fn(|| has_spare.then(|| self.chores.sleepers.next(beat, is_outdated))?);
        for depot in Vec::from_iter(woken) {
            self.reporting_link(depot).into_iter().for_each(|conn| self.send(conn, &HubToDepot::Hurry));
        }
    }

    /// A quiet member that is leaving the fleet is asked for what it has logged since its last report.
    pub(crate) fn ask_for_last_report(&mut self, depot: DepotId) {
        if let Some((conn, member)) = self.reporting_link(depot).zip(self.members.get_mut(&depot)) {
            member.await_last_report(self.clock);
            self.send(conn, &HubToDepot::Hurry);
        }
    }

    /// Call when more of a depot's log has been archived. A report that ended an outage showed the archive as far behind.
    pub(crate) fn show_archived_to(&mut self, conn: Conn, archived_to: Time) {
        let Some(cursor) = self.quiet_cursor(conn) else { return };
        let usual = cursor.time - LONGEST_PACE - 2 * self.tuning.beat;
        if cursor.archival.to < usual && usual <= archived_to {
            self.send(conn, &HubToDepot::Hurry);
        }
    }

    /// Call when more of a depot's log has reached a disk. If its last report had to go without that, only another can say so.
    pub(crate) fn show_copied_to(&mut self, conn: Conn, copied_to: Option<Time>) {
        let Some(cursor) = self.quiet_cursor(conn) else { return };
        if cursor.copied_to < Some(cursor.time) && copied_to >= Some(cursor.time) {
            self.send(conn, &HubToDepot::Hurry);
        }
    }

    fn quiet_cursor(&self, conn: Conn) -> Option<Cursor> {
        let member = self.members.get(&self.links.get(&conn)?.depot()?)?;
        member.is_quiet().then(|| member.latest().cursor())
    }
}
