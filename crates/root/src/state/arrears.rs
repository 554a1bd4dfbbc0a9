//! Depots that were retired after the backup. What they had reported since then must count again, and nothing after that.
//!
//! The history says how far each was covered when it was let go. Until restored roots cover it as far it is in **arrears**, and is placed
//! as if it were in the fleet. Its machine may be gone, so it is waited for only briefly. The rest is then listed as lost, until it turns up.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::history::Act;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::ARREARS_WAIT;
use tiertrack_query::{DepotId, Time};

use super::State;
use super::depots::List;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Arrears {
    to: Time,
    /// When its depot was last heard of, and how far that was covered then.
    heard: (Mono, Time),
}

impl State {
    /// Call when a retired depot has been let go.
    pub(super) fn record_letting_go(&mut self, depot: DepotId) {
        let (covered_to, time) = (self.cursor(depot).time, self.ticked_at.unwrap_or(0));
        if covered_to > self.depots[depot as usize].arrears.map_or(-1, |arrears| arrears.to) {
            self.record(self.entry(String::new(), time, Act::LetGo { depot, covered_to }));
        }
    }

    pub(super) fn owe(&mut self, id: DepotId, to: Time, time: Time) {
        let depot = &mut self.depots[id as usize];
        depot.arrears = Some(Arrears { to, heard: (self.now, depot.reported.cursor.time) });
        depot.uncounted = depot.uncounted.max((to > depot.reported.cursor.time).then_some((to, time)));
    }

    /// How far a retired depot has yet to be covered. It cannot be once its values have been let go together with others'.
    pub(super) fn arrears_of(&self, id: DepotId) -> Option<Time> {
        let (depot, entry) = (&self.depots[id as usize], &self.catalog.depots[id as usize]);
        let can_resume = !depot.released || depot.last_values.is_some() || depot.reported.cursor.covered_to().is_none();
        let to = depot.arrears.filter(|_| entry.retired_at.is_some() && can_resume)?.to;
        (to > depot.reported.cursor.time).then_some(to)
    }

    /// Whether a retired depot is a source again, or still.
    pub fn is_in_arrears(&self, id: DepotId) -> bool {
        self.arrears_of(id).is_some() && !self.depots[id as usize].released
    }

    pub(super) fn may_report(&self, id: DepotId) -> bool {
        self.catalog.depots[id as usize].retired_at.is_none() || self.is_in_arrears(id)
    }

    /// Whether a retired depot is to be kept for now. While the history is coming back, it may turn out to be in arrears.
    pub(super) fn awaits_arrears(&self, id: DepotId) -> bool {
        let is_recent = |arrears: Arrears| self.now - arrears.heard.0 < ARREARS_WAIT;
        self.is_rolling_forward() || self.arrears_of(id).and(self.depots[id as usize].arrears).is_some_and(is_recent)
    }

    /// Call when a depot has a link to a hub.
    pub(super) fn resume_arrears(&mut self, id: DepotId) {
        let Some(to) = self.arrears_of(id).filter(|_| self.depots[id as usize].released) else { return };
        self.depots[id as usize].arrears = Some(Arrears { to, heard: (self.now, self.cursor(id).time) });
        self.readmit(id);
    }

    /// Call at each tick. One that is getting on is waited for.
    pub(super) fn tend_arrears(&mut self) {
        for id in self.depots.list(List::Leaving) {
            let depot = &mut self.depots[id as usize];
            let time = depot.reported.cursor.time;
            depot.arrears.iter_mut().filter(|it| it.heard.1 < time).for_each(|it| it.heard = (self.now, time));
        }
    }
}
