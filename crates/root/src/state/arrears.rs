//! Retired depots that have more to hand over.
//!
//! A depot takes readings until it hears of its retirement, and only it can settle those that it keeps as pending. Until all of that is
//! covered it is in **arrears**, and is placed as if it were in the fleet. So it is until restored roots cover it as far as earlier ones did.
//!
//! Its machine may be gone, so it is waited for only while it gets on. It is then let go, and is taken back whenever it turns up.
//! [`super::retirement`] has the stages.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::history::Act;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{ARREARS_WAIT, RELAY_TIMEOUT};
use tiertrack_query::{DepotId, HubId, Time};

use super::State;
use super::depots::List;
use super::restore::{Origin, Wait};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Arrears {
    /// How far earlier roots had covered its depot.
    pub to: Time,
    /// When its depot was last heard of, and how far that was covered then.
    heard: (Mono, Time),
}

impl State {
    /// Call when a retired depot has been let go.
    pub(super) fn record_letting_go(&mut self, depot: DepotId) {
        let (covered_to, time) =
            (self.forgotten_to(depot).unwrap_or(self.cursor(depot).time), self.ticked_at.unwrap_or(0));
        if covered_to > self.depots[depot as usize].arrears.map_or(-1, |arrears| arrears.to) {
            self.record(self.entry(String::new(), time, Act::LetGo { depot, covered_to }));
        }
    }

    /// How far earlier roots may have covered a retired depot, if that is past its cursor.
    pub(super) fn forgotten_to(&self, id: DepotId) -> Option<Time> {
        let (cursor, (to, _)) = (self.cursor(id), self.depots[id as usize].uncounted?);
        (cursor.is_restored && to > cursor.time && !self.is_as_release_0_4).then_some(to)
    }

    pub(super) fn owe(&mut self, id: DepotId, to: Time, time: Time) {
        let depot = &mut self.depots[id as usize];
        depot.arrears = Some(Arrears { to, heard: (self.now, depot.reported.cursor.time) });
        depot.uncounted = depot.uncounted.max((to > depot.reported.cursor.time).then_some((to, time)));
    }

    /// Whether a depot is retired, and has so much left that it is worth taking back.
    pub(super) fn owes(&self, id: DepotId) -> bool {
        let (depot, cursor) = (&self.depots[id as usize], self.cursor(id));
        if self.catalog.depots[id as usize].retired_at.is_none() {
            return false;
        }
        // One whose values an earlier release let go together with others' has to break, which is worth it only for readings that it is known to have.
        let can_resume = depot.retirement.has_values() || cursor.covered_to().is_none();
        if self.is_as_release_0_4 {
            return can_resume && depot.arrears.is_some_and(|it| it.to > cursor.time);
        }
        let has_readings = cursor.pending > 0 || depot.uncounted.is_some_and(|it| it.0 > cursor.time);
        let is_wanted = depot.wanted_at.is_some_and(|at| self.now - at < RELAY_TIMEOUT);
        let has_past = cursor.reads_the_past() || cursor.paying().is_some();
        let may_have_more = !self.has_heard_of_retirement(id) || has_past || is_wanted;
        // The root can release the stays of one that has gone.
        let is_releasing = !depot.retirement.is_let_go() && self.last_departure(id) > cursor.released;
        !depot.is_held && (has_readings || (may_have_more && can_resume) || is_releasing)
    }

    fn has_heard_of_retirement(&self, id: DepotId) -> bool {
        self.cursor(id).fleet >= self.index.outline(id).head.sensors_version
    }

    /// Whether a retired depot is to report again, or still.
    pub fn is_in_arrears(&self, id: DepotId) -> bool {
        self.owes(id) && !self.is_let_go(id)
    }

    /// Whether a depot is retired, and is in no cohort any more.
    pub(super) fn is_let_go(&self, id: DepotId) -> bool {
        self.depots[id as usize].retirement.is_let_go()
    }

    pub(super) fn may_report(&self, id: DepotId) -> bool {
        self.catalog.depots[id as usize].retired_at.is_none() || self.is_in_arrears(id)
    }

    /// Whether a retired depot is to be kept for now. While the history is coming back, it may turn out to be in arrears.
    pub(super) fn awaits_arrears(&self, id: DepotId) -> bool {
        let depot = &self.depots[id as usize];
        // A quiet depot rests again once it has reported its retirement.
        let wait = if self.has_heard_of_retirement(id) { ARREARS_WAIT + self.leeway(id) } else { ARREARS_WAIT };
        let is_recent = depot.arrears.is_some_and(|arrears| self.now - arrears.heard.0 < wait);
        // A hub names a request only once, and letting the depot go would drop it. One with a last report is placed only after that.
        let is_asking = || {
            self.asks_at_a_live_hub(id) && !self.has_last_report(id) && !self.is_as_release_0_4 && !self.cannot_hear(id)
        };
        self.counts_nothing()
            || self.catch_up.left_out.contains(&id)
            || (self.owes(id) && (is_recent || self.is_staging_for(id) || is_asking()))
    }

    /// Whether a source has its last config and has reported up to its retirement, and yet its log has not heard of that. Its disk is then
    /// full. It can log nothing more, so no row need wait for it.
    fn cannot_hear(&self, id: DepotId) -> bool {
        let (cursor, retired_at) = (self.cursor(id), self.catalog.depots[id as usize].retired_at);
        self.depots[id as usize].retirement.is_listed()
            && !self.is_as_release_0_5()
            && retired_at.is_some_and(|at| at < cursor.time)
            && (cursor.fleet + 1..=cursor.version).contains(&self.index.outline(id).head.sensors_version)
    }

    /// A backlog moves no cursor until all of it has come, and needs nothing more of its depot.
    fn is_staging_for(&self, id: DepotId) -> bool {
        let cohort = self.depots[id as usize].cohort.map(|it| &self.cohorts[&it]).filter(|it| self.is_live(it));
        cohort.and_then(|it| it.staged.as_ref()).is_some_and(|it| it.progress().0.depot == id)
            && !self.is_as_release_0_4
    }

    /// Call when a depot has just been retired. One that has long been silent is not waited for at all.
    pub(super) fn begin_arrears(&mut self, id: DepotId) {
        if !self.is_as_release_0_4 {
            self.note_heard_of(id, self.now.min(self.depots[id as usize].liveness.heard_at() + self.leeway(id)));
        }
        // Nobody knows how far it had counted since the backup. If the retirement is only being made again, the history will say.
        let is_unheard =
            self.cursor(id).is_restored && self.restore.wait == Wait::None && self.restore.origin != Origin::Upgrade;
        if let Some(now) = self.ticked_at.filter(|_| is_unheard && !self.is_as_release_0_4) {
            let known = self.depots[id as usize].uncounted.filter(|_| self.forgotten_to(id).is_some());
            self.depots[id as usize].uncounted = known.or(Some((now, now)));
        }
    }

    /// Call when a depot has a link to a hub.
    pub(super) fn resume_arrears(&mut self, id: DepotId) {
        if self.is_let_go(id) && self.owes(id) && !self.would_miss_revival(id) {
            self.note_heard_of(id, self.now);
            self.readmit(id);
            self.revive_with_depot(id);
        }
    }

    /// Call when the roots take reports again. No depot could hand anything over until now.
    pub(super) fn restart_arrears(&mut self) {
        for id in self.depots.list(List::Leaving) {
            if self.is_in_arrears(id) {
                self.note_heard_of(id, self.now);
            }
        }
    }

    fn note_heard_of(&mut self, id: DepotId, at: Mono) {
        let depot = &mut self.depots[id as usize];
        let (to, heard) = (depot.arrears.map_or(-1, |it| it.to), (at, depot.reported.cursor.time));
        depot.arrears = Some(Arrears { to, heard });
    }

    /// A depot that has been told to go says how far its readings reach. Any past its cursor are listed as lost until they count.
    pub(super) fn hear_logged_to(&mut self, hub: HubId, depot: DepotId, time: Time) {
        let is_retired = self.catalog.depots.get(depot as usize).is_some_and(|entry| entry.retired_at.is_some());
        if is_retired && time > self.cursor(depot).time && self.horizon.admits_log_time(time) {
            let owed = self.owes(depot);
            let (known, now) = (&mut self.depots[depot as usize].uncounted, self.ticked_at.unwrap_or(time));
            *known = known.filter(|known| known.0 >= time).or(Some((time, now)));
            if self.owes(depot) && !owed {
                self.ask_for_retired(hub);
            }
        }
    }

    /// Call when readings are on their way to a depot. Their sensor may have been retired with it.
    pub(super) fn want_depot(&mut self, id: DepotId) {
        if self.catalog.depots[id as usize].retired_at.is_some() {
            let owed = self.owes(id);
            self.depots[id as usize].wanted_at = Some(self.now);
            let last_hub = self.depots[id as usize].via.filter(|_| self.owes(id) && !owed);
            last_hub.into_iter().for_each(|hub| self.ask_for_retired(hub));
        }
    }

    /// After a sync, a hub names again the depots that it has turned away.
    pub(super) fn ask_for_retired(&mut self, hub: HubId) {
        self.hubs[hub as usize].cohort().into_iter().for_each(|cohort| self.fence(cohort));
    }

    /// Call at each tick. One that is getting on is waited for.
    pub(super) fn tend_arrears(&mut self) {
        let mut has_shut_any = false;
        for id in self.depots.list(List::Leaving) {
            let is_retired = self.catalog.depots[id as usize].retired_at.is_some();
            // A release comes once the depot has taken what its broker had queued.
            let has_taken_all = || self.has_heard_of_retirement(id) && self.is_released(id, self.last_departure(id));
            let is_to_shut = is_retired && has_taken_all() && !self.is_as_release_0_4;
            let (time, can_hear) = (self.cursor(id).time, !self.cannot_hear(id));
            let depot = &mut self.depots[id as usize];
            has_shut_any |= is_to_shut && !depot.retirement.is_let_go() && depot.retirement.shut();
            let getting_on = depot.arrears.iter_mut().filter(|it| it.heard.1 < time && can_hear);
            getting_on.for_each(|it| it.heard = (self.now, time));
        }
        if has_shut_any {
            self.revise(&self.catalog.clone(), false);
        }
    }

    /// Call before commands of release 0.4.0 are replayed. It let a retired depot go at once, and its hubs' reports fit no other course.
    pub fn act_as_release_0_4(&mut self) {
        self.is_as_release_0_4 = true;
        self.follow_access();
    }

    pub fn is_as_release_0_4(&self) -> bool {
        self.is_as_release_0_4
    }

    /// Call for any state of that release, after its commands. It took a retired depot's stays as released, and other depots may have
    /// counted readings on that word.
    pub fn end_release_0_4(&mut self) {
        self.is_as_release_0_4 = false;
        self.record_deferred();
        self.follow_access();
        for id in self.catalog.depot_ids() {
            let closed = self.departures(id).filter(|left| left.closed.is_some()).map(|left| left.version).max();
            if let Some(version) = closed.filter(|&version| !self.is_released(id, version)) {
                self.recall_release(id, self.release_at_cursor(id, version));
            }
        }
        self.file_depots();
    }
}
