//! Who speaks for whom.
//!
//! A **cohort** is the depots that one run of one hub speaks for. The root holds only their merged intervals. When the
//! hub is gone the cohort stays, as an **orphan**, until its members have been adopted out of it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Cell, DepotId, HubId, Time};

use super::grants::Grants;
use super::hearings::Hearings;
use super::liveness::Liveness;
use super::loss_history::LossHistory;
use super::ownership::Ownership;
use super::retirement::Retirement;
use super::revisions::Revisions;
use crate::{LinkId, State};
use tiertrack_protocol::message::{CohortId, Membership, ReportedState, RootToHub, Sync};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::{CoveredRelease, Cursor, Intervals};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Depot {
    /// `None` until its first adoption, and again after a break.
    pub cohort: Option<CohortId>,
    pub reported: ReportedState,
    pub ownership: Ownership,
    /// The hub that its last report came through.
    pub via: Option<HubId>,
    pub liveness: Liveness,
    pub losses: LossHistory,
    #[serde(default)]
    pub dating: super::dating::Dating,
    /// Its hub has been told to park it.
    pub evicted: bool,
    pub retirement: Retirement,
    #[serde(default)]
    pub hearings: Hearings,
    /// See [`super::held`].
    #[serde(default)]
    pub is_held: bool,
    pub arrears: Option<super::arrears::Arrears>,
    /// When another depot last had readings to pass on to it, while it was retired.
    pub wanted_at: Option<Mono>,
    /// As in its [`tiertrack_protocol::warrant::Terms`].
    #[serde(default)]
    pub written_off_to: Option<tiertrack_query::Time>,
    pub failed_search: Option<Box<super::doubts::FailedSearch>>,
    /// The last that has come back with the history, or that the root has imposed.
    pub release: Option<Box<CoveredRelease>>,
    /// An operator has said not to wait for it to release the stays that had ended by this version.
    #[serde(default)]
    pub release_ordered: tiertrack_query::Version,
    /// Part of a backlog that no hub is sending at present.
    pub(super) staged: Option<super::staged::Staged>,
    /// While it was retired, it had a reading of this log time that was not covered when it said so, at that time. Only a cursor
    /// that passes it puts an end to that, since a depot that is brought back may never report.
    pub uncounted: Option<(Time, Time)>,
    /// The time of a cursor at which it has said that its values cannot be worked out.
    pub breaks_at: Option<Time>,
    /// When a hub was last asked for its values, and how many have been asked in vain.
    pub values_asked: Option<(Mono, u32)>,
    /// For how many rounds it has owed the archive something, with no hub to speak for it.
    #[serde(default)]
    pub rounds_undrained: u32,
    /// Its last [`Lead`](tiertrack_protocol::warrant::Lead), less the state's clock then. `None` until this release has moved its cursor.
    #[serde(default)]
    pub lead: Option<tiertrack_protocol::time::ClockOffset>,
    /// When it reported each release of moved sensors.
    #[serde(default)]
    pub released_at: std::collections::BTreeMap<tiertrack_query::Version, Time>,
}

impl Default for Depot {
    fn default() -> Depot {
        let reported = ReportedState::at(Cursor::START);
        Depot {
            cohort: None,
            reported,
            ownership: Ownership::default(),
            via: None,
            released_at: Default::default(),
            liveness: Liveness::default(),
            losses: LossHistory::default(),
            dating: Default::default(),
            evicted: false,
            retirement: Retirement::default(),
            hearings: Hearings::default(),
            is_held: false,
            arrears: None,
            wanted_at: None,
            written_off_to: None,
            failed_search: None,
            release: None,
            release_ordered: 0,
            staged: None,
            uncounted: None,
            breaks_at: None,
            values_asked: None,
            rounds_undrained: 0,
            lead: None,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cohort {
    /// `None` for an orphan, whose intervals and cursors can never move again.
    pub hub: Option<HubId>,
    /// Only report `seq + 1` of this generation is accepted.
    generation: u64,
    seq: u64,
    /// Its hub is down, and has yet to be told of this generation.
    #[serde(default)]
    owes_sync: bool,
    pub revisions: Revisions,
    pub members: BTreeSet<DepotId>,
    pub intervals: Intervals<Cell>,
    pub grants: Grants,
    pub(super) staged: Option<super::staged::Staged>,
}

impl Cohort {
    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn owes_sync(&self) -> bool {
        self.owes_sync
    }

    pub fn next_seq(&self) -> u64 {
        self.seq + 1
    }

    /// Call as a report is applied. Entries add, so this is what keeps one from counting twice.
    pub(super) fn count_report(&mut self, generation: u64, seq: u64) {
        assert!(self.hub.is_some(), "an orphan's intervals and cursors never move");
        assert_eq!((generation, seq), (self.generation, self.next_seq()), "reports count once, and in order");
        self.seq = seq;
    }
}

impl State {
    pub(super) fn new_cohort(&mut self, hub: Option<HubId>) -> CohortId {
        self.serial += 1;
        self.cohorts.insert(self.serial, Cohort { hub, ..Cohort::default() });
        self.serial
    }

    pub(super) fn cohort(&mut self, id: CohortId) -> &mut Cohort {
        self.cohorts.get_mut(&id).expect("a cohort outlives every mention of it")
    }

    pub(crate) fn link_of(&self, cohort: &Cohort) -> Option<LinkId> {
        self.hubs[cohort.hub? as usize].active_link()
    }

    /// Whether the cohort can be expected to answer.
    pub(super) fn is_live(&self, cohort: &Cohort) -> bool {
        let record = cohort.hub.map(|hub| &self.hubs[hub as usize]);
        record.is_some_and(|record| record.is_connected())
    }

    /// Voids every report in flight, by a generation that no hub has seen, and tells the hub where things stand.
    pub(super) fn fence(&mut self, id: CohortId) {
        self.sync(id, false, None);
    }

    /// A fence for a cohort that depots have left. A large one leaves in many parts, so a hub that is down is told only when it is back.
    pub(super) fn fence_source(&mut self, id: CohortId) {
        let cohort = &self.cohorts[&id];
        if self.is_live(cohort) || cohort.members.is_empty() {
            return self.fence(id);
        }
        self.new_generation(id);
        self.cohort(id).owes_sync = true;
    }

    pub(super) fn send_owed_sync(&mut self, hub: HubId) {
        self.hubs[hub as usize]
            .cohort()
            .filter(|id| self.cohorts[id].owes_sync)
            .into_iter()
            .for_each(|id| self.fence(id));
    }

    pub(super) fn new_generation(&mut self, id: CohortId) -> u64 {
        self.serial += 1;
        let generation = self.serial;
        let cohort = self.cohort(id);
        (cohort.generation, cohort.seq, cohort.revisions) = (generation, 0, Revisions::default());
        cohort.owes_sync = false;
        generation
    }

    /// A fence that says whether it `answers` the hub's own adoption. If the hub has asked for it, no report is void, and it need name
    /// only the depots that may have `changed`.
    pub(super) fn sync(&mut self, id: CohortId, answers: bool, changed: Option<BTreeSet<DepotId>>) {
        let (generation, cohort) = (self.new_generation(id), &self.cohorts[&id]);
        if cohort.hub.is_none() && cohort.members.is_empty() {
            self.cohorts.remove(&id);
            return;
        }
        let Some(hub) = cohort.hub.filter(|_| self.link_of(cohort).is_some()) else { return };
        let membership = |&depot: &DepotId| {
            let reported = self.depots[depot as usize].reported.clone();
            let evicted = self.depots[depot as usize].evicted;
            (depot, Membership { reported, config: self.index.digest(depot), evicted })
        };
        let holder = |&id: &DepotId| Some((id, self.depots[id as usize].ownership.holder()?));
        let named = match &changed {
            Some(changed) => Vec::from_iter(changed.intersection(&cohort.members).copied()),
            None => Vec::from_iter(cohort.members.iter().copied()),
        };
        let sync = Sync {
            gone: changed.map(|changed| changed.difference(&cohort.members).copied().collect()),
            generation,
            answers,
            tuning: self.tuning,
            restore_id: self.restore_id,
            history: self.history_head(),
            known_to: self.known_to(hub),
            horizon: self.horizon,
            members: named.iter().map(membership).collect(),
            intervals: cohort.intervals.clone(),
            grant: cohort.grants.latest(),
            grants: cohort.grants.amounts().collect(),
            staged: cohort.staged.as_ref().map(|staged| staged.progress()),
            share: self.limit().told_share(),
            revoked: self.revoked().collect(),
            archive: self.registry.archive,
            holders: named.iter().filter_map(holder).collect(),
        };
        self.tell(hub, RootToHub::Sync(Box::new(sync)));
        self.repeat_new_addresses(hub, id);
    }
}
