//! Who speaks for whom.
//!
//! A **cohort** is the depots that one run of one hub speaks for. The root holds only their merged intervals. When the
//! hub is gone the cohort stays, as an **orphan**, until its members have been adopted out of it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::{Cell, DepotId, HubId, Millis, Time, Version};

use super::allowance::Account;
use super::command::Mail;
use super::{LinkId, State, TICK};
use crate::envelope::{Envelope, Spending};
use crate::message::{CohortId, Initials, Membership, RootToHub, Standing, Sync};
use crate::packets::{GREETING_BYTES, RESERVE_BYTES};
use crate::shared::Shared;
use crate::{Cursor, Tracks, Tuning};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Depot {
    /// `None` until its first adoption, and again after a lost disk.
    pub cohort: Option<CohortId>,
    pub standing: Standing,
    /// The hub that its last report came through.
    pub via: Option<HubId>,
    /// The other hubs that have had a hand in it since it was last current, and at which tick. Any may be why it is late.
    pub handled_by: Vec<(HubId, u64)>,
    /// Until this tick it may be waiting at a throttled hub. That is only a guess, so it has to be renewed.
    pub waiting_until: u64,
    /// A lower bound on when it last confirmed in, and the epoch of the monotonic clock that this is on.
    pub confirmed: Option<(u64, Millis)>,
    pub reset_at: Option<Time>,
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
            via: None,
            handled_by: vec![],
            waiting_until: 0,
            confirmed: None,
            reset_at: None,
            forgotten: vec![],
            evicted: false,
            released: false,
        }
    }
}

impl Depot {
    /// A hub has asked about it, or adopted it.
    pub fn note_handler(&mut self, hub: HubId, ticks: u64) {
        self.handled_by.retain(|handler| handler.0 != hub);
        self.handled_by.push((hub, ticks));
    }

    /// A report of it has come through `hub`, of when it confirmed in `age` ticks ago.
    pub fn note_report(&mut self, hub: HubId, ticks: u64, age: u64) {
        if let Some(old) = self.via.replace(hub).filter(|&old| old != hub) {
            self.note_handler(old, 0);
        }
        // One that has asked since may have it now. So may one that asked just before, as it reports on until its welcome.
        let is_recent = |at: u64| at + age + CURRENT_TICKS >= ticks;
        self.handled_by.retain(|&(other, at)| other != hub && (age > CURRENT_TICKS || is_recent(at)));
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
    slowing_until: u64,
    has_caught_up: bool,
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

    pub fn hear_throttled(&mut self, throttled: bool, ticks: u64) {
        (self.throttled, self.has_caught_up, self.heard_at) = (throttled, !throttled, ticks);
    }

    /// A throttled hub may be slow to find a new leader too, so it is named for a while after its link ends.
    /// One that is paused or cut off keeps its link, and never says that it has stopped being throttled.
    pub fn tick(&mut self, ticks: u64) {
        self.throttled &= ticks - self.heard_at < if self.link.is_some() { 10 } else { 3 } * SILENT_TICKS;
        if self.throttled {
            self.slowing_until = ticks + SLOWED_TICKS;
        }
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
const SILENT_TICKS: u64 = (15_000 / TICK) as u64;

/// A depot that a throttled hub kept waiting may have to move again, and that takes a while too.
const SLOWED_TICKS: u64 = (20_000 / TICK) as u64;

/// Two handshakes, since the first root to answer may not lead, and what a hub always keeps back.
const REDIAL_BYTES: i64 = (2 * GREETING_BYTES + RESERVE_BYTES) as i64;

/// A depot that confirmed in this lately has time for a move before it is stale.
const CURRENT_TICKS: u64 = (2000 / TICK) as u64;

impl State {
    /// Whether a depot may be late because a hub is throttled, or lately was. One that has caught up has passed on all
    /// that it had, so a depot that is late under it and has tried no other is simply away.
    pub(super) fn is_slowed(&self, depot: &Depot) -> bool {
        let seat = |hub: HubId| &self.seats[hub as usize];
        let is_slowing = |seat: &Seat| seat.throttled || self.ticks < seat.slowing_until;
        let own = depot.via.map(seat).filter(|seat| !seat.has_caught_up || !depot.handled_by.is_empty());
        let mut hubs = own.into_iter().chain(depot.handled_by.iter().map(|it| seat(it.0)));
        !depot.released && (self.ticks < depot.waiting_until || hubs.any(is_slowing))
    }

    /// Under a limit tighter than the default, a hub that has lost its link may have to save up for the next, and cannot say
    /// so. The root's copy of its account says it instead.
    pub(super) fn note_stranded(&mut self) {
        if self.tuning.limit_ppm < Tuning::default().limit_ppm {
            let (now, own) = (self.tick_time(), Envelope::of_hub(self.budget()));
            for seat in self.seats.iter_mut().filter(|it| it.link.is_none() && it.spent.room(now, own) < REDIAL_BYTES) {
                seat.hear_throttled(true, seat.heard_at);
            }
        }
    }

    /// A throttled hub has depots waiting that it cannot afford to look up.
    pub(super) fn note_waiting(&mut self, hub: HubId, names: Initials) {
        self.seats[hub as usize].heard_at = self.ticks;
        for (depot, _) in self.depots.iter_mut().zip(&self.catalog.depots).filter(|(_, it)| names.may_have(&it.name)) {
            depot.waiting_until = self.ticks + SLOWED_TICKS;
        }
    }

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
