//! Who speaks for whom.
//!
//! A **cohort** is the depots that one run of one hub speaks for. The root holds only their merged intervals. When the
//! hub is gone the cohort stays, as an **orphan**, until its members have been adopted out of it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::{Cell, DepotId, HubId, Time, Version};

use super::allowance::Account;
use super::ownership::Ownership;
use crate::message::{CohortId, Membership, ReportedState, RootToHub, Sync};
use crate::root::{LinkId, State};
use crate::shared::Shared;
use crate::time::Mono;
use crate::{Cursor, Intervals};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Depot {
    /// `None` until its first adoption, and again after a lost disk.
    pub cohort: Option<CohortId>,
    pub reported: ReportedState,
    pub ownership: Ownership,
    /// The hub that its last report came through.
    pub via: Option<HubId>,
    /// When it last confirmed in or was adopted, on the state's clock; and whether that was too long ago when its hub last
    /// reported. They decide moves, and never what an answer shows.
    pub heard_at: Mono,
    pub is_overdue: bool,
    /// A lower bound on when it last confirmed in, and the epoch of the monotonic clock that this is on.
    pub confirmed: Option<(u64, Mono)>,
    pub reset_at: Option<Time>,
    /// The ranges that its cursors have left out, in order.
    pub lost: Vec<crate::LostRange>,
    /// After a lost disk: readings as new as this were covered under this catalog version, and no later query can ever
    /// be told about them.
    pub forgotten: Vec<(Version, Time)>,
    /// Its hub has been told to park it.
    pub evicted: bool,
    /// It has left the fleet, and nothing waits for it any more.
    pub released: bool,
}

impl Default for Depot {
    fn default() -> Depot {
        let reported = ReportedState::at(Cursor::START);
        Depot {
            cohort: None,
            reported,
            ownership: Ownership::default(),
            via: None,
            heard_at: Mono::ZERO,
            is_overdue: false,
            confirmed: None,
            reset_at: None,
            lost: vec![],
            forgotten: vec![],
            evicted: false,
            released: false,
        }
    }
}

impl Depot {
    /// A disk that has failed this often has long needed replacing. Beyond it, the oldest ranges are forgotten.
    const MOST_LOST: usize = 256;

    /// Call before its cursor moves to `next`.
    pub fn note_losses(&mut self, next: Cursor) {
        let covered_to = self.reported.cursor.time;
        self.lost.extend(next.losses.ranges().filter(|range| range.0 > covered_to));
        self.lost.drain(..self.lost.len().saturating_sub(Self::MOST_LOST));
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cohort {
    /// `None` for an orphan, whose intervals and cursors can never move again.
    pub hub: Option<HubId>,
    /// Only report `seq + 1` of this generation is accepted.
    pub generation: u64,
    pub seq: u64,
    pub members: BTreeSet<DepotId>,
    pub intervals: Intervals<Cell>,
    pub accounts: Shared<BTreeMap<Cell, Account>>,
    /// The number of the latest grant, and of the latest that the hub has confirmed.
    pub granted: u64,
    pub honoured: u64,
}

impl State {
    /// Parts a hub from its cohort. If it is still there, it starts again with an empty one.
    pub(super) fn orphan(&mut self, hub: HubId) {
        if let Some(old) = self.hubs[hub as usize].cohort.take() {
            self.cohort(old).hub = None;
            self.fence(old);
        }
        if self.hubs[hub as usize].has_links() {
            let new = self.new_cohort(Some(hub));
            self.hubs[hub as usize].cohort = Some(new);
            self.fence(new);
        }
    }

    pub(super) fn new_cohort(&mut self, hub: Option<HubId>) -> CohortId {
        self.serial += 1;
        self.cohorts.insert(self.serial, Cohort { hub, ..Cohort::default() });
        self.serial
    }

    pub(super) fn cohort(&mut self, id: CohortId) -> &mut Cohort {
        self.cohorts.get_mut(&id).expect("a cohort outlives every mention of it")
    }

    pub(crate) fn link_of(&self, cohort: &Cohort) -> Option<LinkId> {
        self.hubs[cohort.hub? as usize].link
    }

    /// Whether the cohort can be expected to answer.
    pub(super) fn is_live(&self, cohort: &Cohort) -> bool {
        let record = cohort.hub.map(|hub| &self.hubs[hub as usize]);
        record.is_some_and(|record| record.link.is_some() && !record.is_down())
    }

    /// Voids every report in flight, by a generation that no hub has seen, and tells the hub where things stand.
    pub(super) fn fence(&mut self, id: CohortId) {
        self.sync(id, false);
    }

    /// A fence that the hub is not told of until the next [`crate::root::Command::Resync`].
    pub(super) fn void(&mut self, hub: HubId) {
        if let Some(id) = self.hubs[hub as usize].cohort {
            self.new_generation(id);
            self.hubs[hub as usize].is_owed_sync = true;
        }
    }

    pub(super) fn resync(&mut self) {
        let owed = self.hubs.iter().filter(|record| record.is_owed_sync).filter_map(|record| record.cohort);
        owed.collect::<Vec<_>>().into_iter().for_each(|id| self.fence(id));
    }

    fn new_generation(&mut self, id: CohortId) -> u64 {
        self.serial += 1;
        let generation = self.serial;
        (self.cohort(id).generation, self.cohort(id).seq) = (generation, 0);
        generation
    }

    /// A fence that says whether it `answers` the hub's own adoption.
    pub(super) fn sync(&mut self, id: CohortId, answers: bool) {
        let (generation, cohort) = (self.new_generation(id), &self.cohorts[&id]);
        if cohort.hub.is_none() && cohort.members.is_empty() {
            self.cohorts.remove(&id);
            return;
        }
        let Some(hub) = cohort.hub.filter(|_| self.link_of(cohort).is_some()) else { return };
        let membership = |&depot: &DepotId| {
            let reported = self.depots[depot as usize].reported.clone();
            let evicted = self.depots[depot as usize].evicted;
            (
                depot,
                Membership {
                    config_follows: false,
                    reported,
                    config: self.index.configs[depot as usize].digest,
                    evicted,
                },
            )
        };
        let sync = Sync {
            generation,
            answers,
            tuning: self.tuning,
            restore_id: self.restore_id,
            horizon: self.horizon,
            members: cohort.members.iter().map(membership).collect(),
            intervals: cohort.intervals.clone(),
            grant: cohort.granted,
            grants: cohort.accounts.iter().map(|(&cell, account)| (cell, account.grant)).collect(),
            share: self.limit().share(),
            revoked: self.revoked.iter().copied().collect(),
        };
        self.hubs[hub as usize].is_owed_sync = false;
        self.tell(hub, RootToHub::Sync(Box::new(sync)));
    }
}
