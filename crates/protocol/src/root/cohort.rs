//! Who speaks for whom.
//!
//! A **cohort** is the depots that one run of one hub speaks for. The root holds only their merged intervals. When the
//! hub is gone the cohort stays, as an **orphan**, until its members have been adopted out of it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::{Cell, DepotId, HubId, Millis, Time, Version};

use super::allowance::Account;
use super::command::Mail;
use super::tenure::Tenure;
use super::{LinkId, State, TICK};
use crate::envelope::Spending;
use crate::message::{CohortId, Membership, RootToHub, Standing, Sync};
use crate::shared::Shared;
use crate::{Cursor, Tracks};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Depot {
    /// `None` until its first adoption, and again after a lost disk.
    pub cohort: Option<CohortId>,
    pub standing: Standing,
    pub tenure: Tenure,
    /// The hub that its last report came through.
    pub via: Option<HubId>,
    /// The other hubs that have had a hand in it since it was last current, and at which tick. Any may be why it is late.
    pub handled_by: Vec<(HubId, u64)>,
    /// Until this tick it may be waiting at a throttled hub. That is only a guess, so it has to be renewed.
    pub waiting_until: u64,
    /// A lower bound on when it last confirmed in, and the epoch of the monotonic clock that this is on.
    pub confirmed: Option<(u64, Millis)>,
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
        let standing = Standing::at(Cursor::START);
        Depot {
            cohort: None,
            standing,
            tenure: Tenure::default(),
            via: None,
            handled_by: vec![],
            waiting_until: 0,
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
        let covered_to = self.standing.cursor.time;
        self.lost.extend(next.losses.ranges().filter(|range| range.0 > covered_to));
        self.lost.drain(..self.lost.len().saturating_sub(Self::MOST_LOST));
    }
}

/// What the root knows of a hub by name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Seat {
    pub run: u64,
    /// The cohort of that run.
    pub cohort: Option<CohortId>,
    pub link: Option<LinkId>,
    /// In ticks.
    pub linked_at: u64,
    pub heard_at: u64,
    /// When a report last moved a depot.
    pub reported_at: u64,
    pub recovering_until: u64,
    pub throttled: bool,
    /// Until when depots may be late because it was throttled; and whether it has said since that it is not.
    pub slowing_until: u64,
    pub has_caught_up: bool,
    /// The root's copy of its account.
    pub spent: Spending,
}

impl Seat {
    pub fn leave(&mut self) {
        self.link = None;
    }

    pub fn is_silent(&self, ticks: u64) -> bool {
        ticks - self.heard_at >= if self.throttled { 3 } else { 1 } * SILENT_TICKS
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Cohort {
    /// `None` for an orphan, whose intervals and cursors can never move again.
    pub hub: Option<HubId>,
    /// Only report `seq + 1` of this term is accepted.
    pub term: u64,
    pub seq: u64,
    pub members: BTreeSet<DepotId>,
    pub tracks: Tracks<Cell>,
    pub accounts: Shared<BTreeMap<Cell, Account>>,
    /// The number of the latest grant, and of the latest that the hub has confirmed.
    pub granted: u64,
    pub honoured: u64,
}

/// A hub that has said nothing for this long is not waited for.
pub(super) const SILENT_TICKS: u64 = (15_000 / TICK) as u64;

impl State {
    pub(super) fn greet(&mut self, hub: HubId, link: LinkId, run: u64) {
        if self.catalog.hubs[hub as usize].retired {
            return self.applied.mail.push((link, Mail::Close));
        }
        let seat = &mut self.seats[hub as usize];
        if let Some(older) = seat.link.replace(link).filter(|&older| older != link) {
            self.applied.mail.push((older, Mail::Close));
        }
        (seat.linked_at, seat.heard_at, seat.throttled) = (self.ticks, self.ticks, seat.throttled && seat.run == run);
        match seat.cohort {
            Some(cohort) if seat.run == run => self.fence(cohort),
            _ => {
                seat.run = run;
                self.orphan(hub);
            }
        }
    }

    /// Parts a hub from its cohort. If it is still there, it starts again with an empty one.
    pub(super) fn orphan(&mut self, hub: HubId) {
        if let Some(old) = self.seats[hub as usize].cohort.take() {
            self.cohort(old).hub = None;
            self.fence(old);
        }
        if self.seats[hub as usize].link.is_some() {
            let new = self.new_cohort(Some(hub));
            self.seats[hub as usize].cohort = Some(new);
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

    pub(super) fn link_of(&self, cohort: &Cohort) -> Option<LinkId> {
        self.seats[cohort.hub? as usize].link
    }

    /// Whether the cohort can be expected to answer.
    pub(super) fn is_live(&self, cohort: &Cohort) -> bool {
        let seat = cohort.hub.map(|hub| &self.seats[hub as usize]);
        seat.is_some_and(|seat| seat.link.is_some() && !seat.is_silent(self.ticks))
    }

    /// Voids every report in flight, by a term that no hub has seen, and tells the hub where things stand.
    pub(super) fn fence(&mut self, id: CohortId) {
        self.sync(id, false);
    }

    /// A fence that says whether it `answers` the hub's own adoption.
    pub(super) fn sync(&mut self, id: CohortId, answers: bool) {
        self.serial += 1;
        let term = self.serial;
        let cohort = self.cohort(id);
        (cohort.term, cohort.seq) = (term, 0);
        if cohort.hub.is_none() && cohort.members.is_empty() {
            self.cohorts.remove(&id);
            return;
        }
        let cohort = &self.cohorts[&id];
        let (Some(hub), Some(link)) = (cohort.hub, self.link_of(cohort)) else { return };
        let membership = |&depot: &DepotId| {
            let standing = self.depots[depot as usize].standing.clone();
            let evicted = self.depots[depot as usize].evicted;
            let is_new = self.depots[depot as usize].via != Some(hub);
            (
                depot,
                Membership {
                    charter_follows: false,
                    is_new,
                    standing,
                    charter: self.index.charters[depot as usize].digest,
                    evicted,
                },
            )
        };
        let sync = Sync {
            term,
            answers,
            tuning: self.tuning,
            lineage: self.lineage,
            horizon: self.horizon,
            members: cohort.members.iter().map(membership).collect(),
            tracks: cohort.tracks.clone(),
            grant: cohort.granted,
            grants: cohort.accounts.iter().map(|(&cell, account)| (cell, account.grant)).collect(),
            budget: self.budget(),
            throttled: self.seats[hub as usize].throttled,
            spent: self.spent(hub),
            revoked: self.revoked.iter().copied().collect(),
        };
        self.applied.mail.push((link, Mail::Send(RootToHub::Sync(Box::new(sync)))));
    }
}
