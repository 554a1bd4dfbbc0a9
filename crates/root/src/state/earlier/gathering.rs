//! How releases 0.4.0 and 0.5.0 got back from the hubs what restored roots lacked of the history. Only their logs are replayed through this.
//!
//! They asked each hub that had more, and made no change until they had heard them all. Their logs do not say when that wait ended, and
//! every later generation and version rests on it. So it is worked out again, just as they did.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::{Block, Head};
use tiertrack_protocol::message::RootToHub;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::HISTORY_RETRY;
use tiertrack_query::{DepotId, HubId, Time};

use super::forks::{Forks, Taking};
use crate::State;
use crate::state::restore::{Origin, Testimony, Wait};

/// What those releases kept beside what [`crate::state::restore::Restore`] has. It is empty once a state has been converted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::state) struct Gathering {
    /// The linked hubs whose blocks conflict with the roots' own, or cannot be trusted.
    parted: BTreeSet<HubId>,
    /// The hub that was last asked for blocks, how many it was told to skip, and when.
    asked: Option<(HubId, usize, Mono)>,
    /// Retired depots that have turned up during the wait, and are revived at its end.
    #[serde(default)]
    turned_up: BTreeSet<DepotId>,
    /// From a restore until most roots have shown files of their own: what each has shown.
    witnesses: Option<BTreeMap<String, Testimony>>,
    /// The start of the history that these roots began, before they found an earlier one.
    abandoned: Option<u64>,
    #[serde(default)]
    pub(super) forks: Forks,
}

impl Gathering {
    pub fn after_founding_again(abandoned: Head) -> Gathering {
        Gathering { witnesses: Some([].into()), abandoned: Some(abandoned.first), ..Gathering::default() }
    }

    pub fn forget(&mut self, hub: HubId) {
        self.parted.remove(&hub);
        self.asked.take_if(|asked| asked.0 == hub);
    }
}

impl State {
    fn is_gathering(&self) -> bool {
        self.restore.wait == Wait::History
    }

    /// One that is revoked may have a new key, which only a whole history would show.
    fn has_to_gather_from(&self, hub: HubId) -> bool {
        !self.catalog.hubs[hub as usize].retired
            && !self.restore.shown.contains(&hub)
            && (self.is_as_release_0_4 || self.restore.gathering.witnesses.is_some() || !self.is_hub_shut_out(hub))
    }

    /// The history of a hub that has named it, and has not parted.
    fn head_ahead(&self, hub: HubId) -> Option<Head> {
        self.restore.heads.get(&hub).filter(|it| it.1 && !self.restore.gathering.parted.contains(&hub)).map(|it| it.0)
    }

    /// Stands in for [`State::review_restore`].
    pub(in crate::state) fn gather(&mut self) {
        for (hub, (head, has_answered)) in self.restore.heads.clone() {
            let is_ahead = self.head_ahead(hub).is_some();
            if self.hubs[hub as usize].active_link().is_none() {
                self.restore.heads.remove(&hub);
                self.restore.gathering.parted.remove(&hub);
            } else if has_answered && self.shares(head)
                || is_ahead && self.restore.gathering.abandoned == Some(head.first)
            {
                self.settle_with(hub);
            } else if is_ahead && self.wanted_of(hub, head).is_none() {
                self.part_from(hub);
            }
        }
        if self.is_gathering() && !(0..self.hubs.len() as HubId).any(|hub| self.has_to_gather_from(hub)) {
            self.restore.gathering.witnesses = None;
            self.end_wait();
            self.revive_those_that_turned_up();
        }
        if !self.is_gathering() {
            self.restore.gathering.parted.clone().into_iter().for_each(|hub| self.settle_with(hub));
        }
        self.ask_next_hub();
    }

    /// Returns whether a retired depot's revival has to wait.
    pub(in crate::state) fn puts_off_revival(&mut self, depot: DepotId) -> bool {
        let must_wait = self.is_as_release_0_5 && self.is_gathering();
        self.restore.gathering.turned_up.extend(must_wait.then_some(depot));
        must_wait
    }

    pub(super) fn revive_those_that_turned_up(&mut self) {
        for depot in std::mem::take(&mut self.restore.gathering.turned_up) {
            if self.is_in_arrears(depot) {
                self.revive_with_depot(depot);
            }
        }
    }

    /// Whether a retired depot's readings would count before its revival. The wait of an upgrade to 0.5.0 barred changes, but not reports.
    pub(in crate::state) fn would_miss_revival(&self, depot: DepotId) -> bool {
        let is_upgrading = self.is_gathering() && self.restore.origin == Origin::Upgrade && !self.is_as_release_0_4;
        is_upgrading && self.is_let_go(depot) && self.owes(depot) && !self.gone_with(depot).is_empty()
    }

    pub(in crate::state) fn gather_from_hub(&mut self, hub: HubId, blocks: Vec<Block>) {
        let Some(head) = self.head_ahead(hub) else { return };
        // Another copy may have got there first.
        let asked = self.restore.gathering.asked.filter(|asked| asked.0 == hub);
        let is_awaited = asked.is_some_and(|asked| Some(asked.1) == self.wanted_of(hub, head));
        let trusted =
            |state: &State, block: &Block| block.signature.as_ref().is_some_and(|it| !state.is_revoked(it.serial));
        let own_first = self.history().blocks().first();
        let is_foreign = |block: &Block| {
            own_first.is_some_and(|own| own.previous == block.previous && own.bytes != block.bytes)
                && (trusted(self, block) || !self.is_as_release_0_4)
        };
        if !self.restore.shown.contains(&hub) && blocks.iter().any(is_foreign) {
            self.restore.wait = Wait::History;
        }
        let before = self.history().head();
        // It is no news that a hub which was given up has more, so that casts no doubt on the others.
        let shown =
            (self.restore.given_up.contains(&hub) && !self.is_as_release_0_4).then(|| self.restore.shown.clone());
        let taking = self.take_blocks((Some(hub), head), blocks, trusted);
        if let Some(shown) = shown.filter(|_| self.history().head().first == before.first) {
            self.restore.shown = shown;
        }
        let has_more = self.wanted_of(hub, head).is_some();
        if taking == Taking::PassedOver && is_awaited && has_more && !self.is_as_release_0_4 {
            return;
        }
        self.restore.gathering.asked.take_if(|asked| asked.0 == hub);
        if self.history().head() != before && self.counts_nothing() && has_more {
            self.restore.shown.remove(&hub);
        } else if is_awaited && taking != Taking::Used {
            self.part_from(hub);
        }
        self.gather();
    }

    /// Release 0.4.0 did not name the `file`.
    pub(in crate::state) fn gather_from_file(&mut self, file: Head, blocks: Vec<Block>) {
        self.take_blocks((None, file), blocks, |_, _| true);
        self.gather();
    }

    pub(in crate::state) fn gather_witness(&mut self, root: String, file: Testimony, roots: usize) {
        self.restore.gathering.witnesses.take_if(|shown| {
            shown.entry(root).or_insert(file);
            2 * shown.values().filter(|&&it| it == Testimony::Own).count() > roots
        });
        self.gather();
    }

    pub(in crate::state) fn gather_without(&mut self, who: String, time: Time, mut names: Vec<String>) {
        names.retain(|name| self.is_gathering() && self.has_to_gather_from(self.index.hubs[name]));
        if !names.is_empty() {
            let hubs = names.iter().map(|name| self.index.hubs[name]);
            self.restore.shown.extend(hubs.clone());
            self.restore.given_up.extend(hubs);
            let what = format!("gave up on any changes that only these hubs hold: {}", names.join(", "));
            self.access.record(AuditEntry { time, who, what });
            self.gather();
        }
    }

    /// The first block of another founding is wanted even if it cannot be taken, since it proves that there was one.
    fn wanted_of(&self, hub: HubId, head: Head) -> Option<usize> {
        let is_news = !self.is_gathering() && !self.restore.shown.contains(&hub);
        self.lacks_of((Some(hub), head)).or((is_news && head.first != self.history().head().first).then_some(0))
    }

    fn ask_next_hub(&mut self) {
        let (heads, asked, since) = (&self.restore.heads, self.restore.gathering.asked, self.now - HISTORY_RETRY);
        let lacks_credit = |hub| self.budget.was_refused(hub, since) && !self.restore.given_up.contains(&hub);
        if asked.is_some_and(|(hub, _, at)| heads.contains_key(&hub) && (at > since || lacks_credit(hub))) {
            return;
        }
        let turn = asked.map_or(0, |asked| asked.0 + 1);
        let mut hubs = heads.range(turn..).chain(heads.range(..turn)).map(|it| *it.0);
        let next = hubs.find_map(|hub| Some((hub, self.wanted_of(hub, self.head_ahead(hub)?)?, self.now)));
        self.restore.gathering.asked = next;
        if let Some((hub, from, _)) = next {
            self.tell(hub, RootToHub::WantHistory(from));
        }
    }

    fn settle_with(&mut self, hub: HubId) {
        self.restore.shown.insert(hub);
        self.restore.given_up.remove(&hub);
        self.restore.heads.remove(&hub);
        self.restore.gathering.forget(hub);
    }

    fn part_from(&mut self, hub: HubId) {
        self.restore.gathering.forget(hub);
        self.restore.gathering.parted.extend(self.restore.heads.contains_key(&hub).then_some(hub));
    }
}
