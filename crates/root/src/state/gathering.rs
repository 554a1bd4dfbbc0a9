//! Gets back from the hubs what the roots lack of the catalog's history.
//!
//! Each hub names its history when its link is made active. One that has more is asked for it. A change that was made before the last hub
//! had been heard could take the place of one that only that hub holds, so after a restore none is until then.
//!
//! Nor does any reading count until then, since that change may have moved or relabelled its sensor, and nothing takes back what has
//! counted. So while the roots are **gathering** they place no depot, take no report and let no depot go. Depots see only the whole history.
//!
//! Roots cannot tell their first founding from a later one. So they take changes, until they are shown a block that other roots signed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::{Block, Head};
use tiertrack_protocol::message::RootToHub;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::HISTORY_RETRY;
use tiertrack_query::{DepotId, HubId, Problems, Time};

use super::State;
use super::forks::Taking;
use super::witnesses::Witnesses;
use crate::Outcome;
use crate::command::Mail;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Gathering {
    /// No change is made, and nothing counts, until every hub is `settled`.
    pub bars_changes: bool,
    /// Readings count all the same, until some node shows that the roots lack a change.
    #[serde(default)]
    pub is_upgrade: bool,
    /// The state is the vault's, so over half the hubs are enough.
    #[serde(default)]
    pub is_resuming: bool,
    /// The hubs that have had nothing more since the founding or the restore, or that an operator has given up on.
    settled: BTreeSet<HubId>,
    /// Those of them that have been given up on, and not heard since.
    #[serde(default)]
    given_up: BTreeSet<HubId>,
    /// The hubs that are not yet being sent the history on their active links, each with its own.
    heads: BTreeMap<HubId, (Head, Standing)>,
    /// The hub that was last asked for blocks, how many it was told to skip, and when.
    asked: Option<(HubId, usize, Mono)>,
    /// The hubs that have named a depot which the catalog did not have as working then.
    #[serde(default)]
    pub put_off: BTreeSet<HubId>,
    /// Retired depots that have turned up while changes were barred. They do not ask to be revived.
    #[serde(default)]
    pub turned_up: BTreeSet<DepotId>,
    /// From a restore, until the history is known to be whole.
    #[serde(default)]
    pub witnesses: Option<Witnesses>,
    /// The start of the history that these roots began, before they found an earlier one.
    pub abandoned: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Standing {
    /// It has yet to answer its first sync.
    Unheard,
    /// It has blocks that the roots lack.
    Ahead,
    /// It has, and they conflict with the roots' own or cannot be trusted. It keeps them until it is given up on.
    Parted,
}

impl Gathering {
    pub fn after_restore() -> Gathering {
        Gathering { bars_changes: true, witnesses: Some(Witnesses::default()), ..Gathering::default() }
    }

    /// A backup may be from during an earlier wait. The depots that it has taken back are still to be revived.
    pub fn begin_again(&mut self) {
        *self = Gathering { turned_up: std::mem::take(&mut self.turned_up), ..Gathering::after_restore() };
    }

    /// For a state from the vault. A wait that the lost roots were in goes on as it was.
    pub fn await_most_hubs(&mut self) {
        if self.is_resuming || self.is_upgrade || !self.bars_changes {
            let turned_up = std::mem::take(&mut self.turned_up);
            *self = Gathering { bars_changes: true, is_resuming: true, turned_up, ..Gathering::default() };
        }
    }

    /// Whether a depot need not wait to hear what this hub holds of its log. An upgrade casts no doubt on one that is not known to lack any.
    pub fn excuses(&self, hub: HubId, lacks_log: bool) -> bool {
        self.given_up.contains(&hub) || (self.is_upgrade && !lacks_log)
    }

    /// The hub is taken to have the roots' own history, unless it names another.
    pub fn relinked(&mut self, hub: HubId, own: Head) {
        self.heads.insert(hub, (own, Standing::Unheard));
        self.asked.take_if(|asked| asked.0 == hub);
    }
}

impl State {
    /// The hubs that changes and reports are waiting for. Each comes with whether it has been heard, and has a history that has parted from the roots'.
    pub fn awaited_hubs(&self) -> impl Iterator<Item = (&str, bool)> {
        let Gathering { bars_changes, settled, heads, .. } = &self.gathering;
        let hubs =
            (0..).zip(&self.catalog.hubs).filter(|(id, hub)| *bars_changes && !hub.retired && !settled.contains(id));
        // One that is revoked may have a new key, which only a whole history would show.
        let hubs =
            hubs.filter(|&(id, _)| self.is_as_release_0_4 || self.wants_witnesses() || !self.is_hub_shut_out(id));
        hubs.map(|(id, hub)| (&*hub.name, heads.get(&id).is_some_and(|it| it.1 == Standing::Parted)))
    }

    /// Roots that find themselves behind, though nobody restored them, know only what the hubs that they have links to hold.
    pub(super) fn bar_changes(&mut self) {
        self.gathering.is_upgrade = false;
        if !std::mem::replace(&mut self.gathering.bars_changes, true) {
            let Gathering { settled, given_up, .. } = &mut self.gathering;
            settled.retain(|hub| self.hubs[*hub as usize].is_connected() || given_up.contains(hub));
        }
    }

    /// Whether the catalog may lack a change that has been made. Release 0.4.0 took reports all the same.
    pub fn is_gathering(&self) -> bool {
        self.gathering.bars_changes && !self.gathering.is_upgrade && !self.is_as_release_0_4
    }

    /// Whether the roots have loaded the vault, and have yet to learn that it was whole.
    pub fn is_resuming(&self) -> bool {
        self.gathering.is_resuming
    }

    /// Whether a hub may know of a gap in the vault that these roots were loaded from.
    pub(super) fn may_know_better(&self, hub: HubId) -> bool {
        self.is_resuming() || self.vault.was_loaded() && self.gathering.heads.contains_key(&hub)
    }

    fn has_heard_enough_hubs(&self) -> bool {
        let (heard, awaited) =
            ((&self.gathering.settled - &self.gathering.given_up).len(), self.awaited_hubs().count());
        let Gathering { heads, given_up, .. } = &self.gathering;
        let is_judging = || heads.iter().any(|(hub, it)| it.1 == Standing::Ahead && !given_up.contains(hub));
        awaited == 0 || self.is_resuming() && heard > awaited && !is_judging()
    }

    /// Whether reports may have followed this state.
    pub fn has_a_linked_hub(&self) -> bool {
        self.hubs.iter().any(|hub| hub.is_connected())
    }

    /// Call after [`State::branch`] for the last state of roots that were stopped to be upgraded. It lacks no change.
    pub fn note_upgrade(&mut self) {
        (self.gathering.is_upgrade, self.gathering.witnesses) = (true, None);
        self.vault = Default::default();
    }

    fn end_gathering(&mut self) {
        let has_waited = self.is_gathering();
        (self.gathering.bars_changes, self.gathering.witnesses) = (false, None);
        if std::mem::take(&mut self.gathering.is_resuming) {
            // Their reports have been passed over.
            let linked = Vec::from_iter(self.hubs.iter().filter_map(|hub| hub.active_link().and(hub.cohort())));
            linked.into_iter().for_each(|cohort| self.fence(cohort));
        }
        self.record_deferred();
        self.record_any_upgrade();
        if has_waited {
            self.registry.moves.note_link(self.catalog.fleet_version);
            self.restart_arrears();
        }
        std::mem::take(&mut self.gathering.put_off).into_iter().for_each(|hub| self.ask_for_retired(hub));
        for depot in std::mem::take(&mut self.gathering.turned_up) {
            if self.is_in_arrears(depot) {
                self.revive_with_depot(depot);
            }
        }
    }

    pub(super) fn hear_head(&mut self, hub: HubId, head: Head) {
        if let Some((known, Standing::Unheard)) = self.gathering.heads.get_mut(&hub) {
            *known = head;
        }
    }

    /// Call when a hub has answered its first sync.
    pub(super) fn judge_history(&mut self, hub: HubId) {
        if let Some((_, standing @ Standing::Unheard)) = self.gathering.heads.get_mut(&hub) {
            *standing = Standing::Ahead;
            self.gather();
        }
    }

    /// Their signatures have been checked, but not whether the signers are revoked.
    pub(super) fn hear_history(&mut self, hub: HubId, blocks: Vec<Block>) {
        let Some(&(head, Standing::Ahead)) = self.gathering.heads.get(&hub) else { return };
        if self.shows_a_gap(&blocks) {
            return;
        }
        let asked = self.gathering.asked.filter(|asked| asked.0 == hub);
        // Another copy may have got there first.
        let is_awaited = asked.is_some_and(|asked| Some(asked.1) == self.wanted_of(hub, head));
        let trusted =
            |state: &State, block: &Block| block.signature.as_ref().is_some_and(|it| !state.is_revoked(it.serial));
        // Its signer may have been revoked only since the new founding.
        let is_foreign =
            |block| self.is_of_another_founding(block) && (trusted(self, block) || !self.is_as_release_0_4);
        if !self.gathering.settled.contains(&hub) && blocks.iter().any(is_foreign) {
            self.gathering.bars_changes = true;
        }
        let before = self.history().head();
        // It is no news that such a hub has more, so it casts no doubt on those that have been heard.
        let settled = self.gathering.given_up.contains(&hub).then(|| self.gathering.settled.clone());
        let taking = self.take_blocks((Some(hub), head), blocks, trusted);
        if let Some(settled) =
            settled.filter(|_| self.history().head().first == before.first && !self.is_as_release_0_4)
        {
            self.gathering.settled = settled;
        }
        if taking == Taking::PassedOver && is_awaited && self.wanted_of(hub, head).is_some() && !self.is_as_release_0_4
        {
            return;
        }
        self.gathering.asked.take_if(|asked| asked.0 == hub);
        if self.history().head() != before && self.is_gathering() && self.wanted_of(hub, head).is_some() {
            // One that had been given up on is back, and may have yet more.
            self.gathering.settled.remove(&hub);
        } else if is_awaited && taking != Taking::Used {
            self.part_from(hub);
        }
        self.gather();
    }

    fn is_of_another_founding(&self, block: &Block) -> bool {
        self.history().blocks().first().is_some_and(|own| own.previous == block.previous && own.bytes != block.bytes)
    }

    /// The first block of another founding is wanted even if it cannot be taken, since it proves that there was one.
    fn wanted_of(&self, hub: HubId, head: Head) -> Option<usize> {
        let is_news = self.vault.was_loaded() || !self.gathering.bars_changes && !self.gathering.settled.contains(&hub);
        self.lacks_of((Some(hub), head)).or((is_news && head.first != self.history().head().first).then_some(0))
    }

    /// Call at each tick, and when a hub or the history has moved on.
    pub(super) fn gather(&mut self) {
        for (hub, (head, standing)) in self.gathering.heads.clone() {
            let shared = self.shares(head);
            match standing {
                _ if self.hubs[hub as usize].active_link().is_none() => drop(self.gathering.heads.remove(&hub)),
                Standing::Ahead | Standing::Parted if shared.is_some() => self.supply(hub, shared.unwrap_or(0)),
                Standing::Ahead if self.gathering.abandoned == Some(head.first) => self.supply(hub, 0),
                Standing::Ahead if self.wanted_of(hub, head).is_none() => self.part_from(hub),
                _ => {}
            }
        }
        if (self.gathering.bars_changes || self.vault.is_loaded()) && self.has_heard_enough_hubs() {
            self.vault.hear_hubs();
            if self.gathering.bars_changes && !self.vault.is_loaded() {
                self.end_gathering();
            }
        }
        for (hub, (_, standing)) in self.gathering.heads.clone() {
            if standing == Standing::Parted && !self.gathering.bars_changes {
                tracing::warn!(
                    hub = self.catalog.hubs[hub as usize].name,
                    "replacing a history that is not the roots'"
                );
                self.supply(hub, 0);
            }
        }
        self.ask_for_history();
    }

    /// One hub is asked at a time, since most have the same.
    fn ask_for_history(&mut self) {
        let (Gathering { heads, asked, given_up, .. }, since) = (&self.gathering, self.now - HISTORY_RETRY);
        // An answer that is waiting for credit would only have to share that with a second.
        let is_on_its_way = |hub, at| at > since || (self.budget.was_refused(hub, since) && !given_up.contains(&hub));
        if asked.is_some_and(|(hub, _, at)| heads.contains_key(&hub) && is_on_its_way(hub, at)) {
            return;
        }
        let turn = asked.map_or(0, |asked| asked.0 + 1);
        let mut ahead = heads.range(turn..).chain(heads.range(..turn)).filter(|(_, it)| it.1 == Standing::Ahead);
        self.gathering.asked = ahead.find_map(|(&hub, it)| Some((hub, self.wanted_of(hub, it.0)?, self.now)));
        if let Some((hub, from, _)) = self.gathering.asked {
            self.tell(hub, RootToHub::WantHistory(from));
        }
    }

    /// From now on the hub is sent all that follows its first so many blocks.
    fn supply(&mut self, hub: HubId, kept: usize) {
        self.gathering.settled.insert(hub);
        self.gathering.given_up.remove(&hub);
        self.gathering.heads.remove(&hub);
        self.let_go(hub, Some(kept));
    }

    fn part_from(&mut self, hub: HubId) {
        self.gathering.heads.entry(hub).and_modify(|it| it.1 = Standing::Parted);
        self.let_go(hub, None);
    }

    fn let_go(&mut self, hub: HubId, kept: Option<usize>) {
        self.gathering.witnesses.iter_mut().filter(|_| kept != Some(0)).for_each(Witnesses::hear_hub);
        self.gathering.asked.take_if(|asked| asked.0 == hub);
        self.applied.mail.extend(self.hubs[hub as usize].active_link().map(|link| (link, Mail::History(kept))));
    }

    pub(super) fn give_up_on_hubs(&mut self, who: String, time: Time, mut names: Vec<String>) -> Outcome {
        if let Some(name) = names.iter().find(|&name| !self.index.hubs.contains_key(name)) {
            return Outcome::Refused(Problems(vec![format!("there is no hub named {name}")]));
        }
        self.give_up_on_holders(&who, time, &names.iter().map(|name| self.index.hubs[name]).collect());
        names.retain(|name| self.awaited_hubs().any(|(awaited, _)| awaited == name));
        if !names.is_empty() {
            let hubs = names.iter().map(|name| self.index.hubs[name]);
            self.gathering.settled.extend(hubs.clone());
            self.gathering.given_up.extend(hubs);
            let what = format!("gave up on any changes that only these hubs hold: {}", names.join(", "));
            self.access.record(AuditEntry { time, who, what });
            self.gather();
        }
        Outcome::Done
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::signing::Signature;
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, RuleText};

    use super::*;
    use crate::{Change, Command};

    const OLD_KEY: u64 = 30;

    fn fleet() -> Fleet {
        Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            ..Fleet::default()
        }
    }

    fn founded(time: Time) -> State {
        let (catalog, mut state) = (Catalog::found(&fleet(), &Default::default()).unwrap().into(), State::default());
        state.apply(Command::Found { catalog, tuning: Default::default(), admin: [0; 32], time });
        state
    }

    /// Says whether roots that are founded anew take a rule from a hub's history, which the lost root had signed.
    fn takes_the_hubs_rule(is_revoked_first: bool) -> bool {
        let (mut lost, mut anew) = (founded(1), founded(5));
        let text = RuleText { when: "value > 8".into(), held_for: "5s".into(), ..RuleText::default() };
        lost.change_at_once("ann".into(), 2, Change::PutRule { name: "warm".into(), text });
        if is_revoked_first {
            anew.administer("ann".into(), 6, Change::RevokeCertificate { serial: OLD_KEY });
        }
        let signature = Some(Signature { serial: OLD_KEY, signer: [].into(), bytes: [].into() });
        let blocks = lost.history().blocks().iter().map(|it| Block { signature: signature.clone(), ..it.clone() });
        anew.gathering.heads.insert(0, (lost.history().head(), Standing::Ahead));
        anew.gathering.asked = Some((0, 0, anew.now));
        anew.hear_history(0, blocks.collect());
        anew.catalog.rules.named("warm").is_some()
    }

    #[test]
    fn roots_that_are_founded_anew_take_what_the_lost_root_had_signed() {
        assert!(takes_the_hubs_rule(false));
    }

    #[test]
    #[should_panic(expected = "the rule is gone")]
    fn known_issue_roots_that_are_founded_anew_take_no_change_from_hubs_once_the_old_key_is_revoked() {
        assert!(takes_the_hubs_rule(true), "the rule is gone");
    }

    #[test]
    #[should_panic(expected = "they allow more than the present limit")]
    fn known_issue_restored_roots_keep_to_their_backups_limit_while_they_await_the_history() {
        let apply = |state: &mut State, sensors| {
            let sensor = |no| FleetSensor { name: format!("s{no}"), depot: "d".into(), labels: Vec::new() };
            let fleet = Fleet { sensors: (0..sensors).map(sensor).collect(), ..fleet() };
            state.change_at_once("ann".into(), 2, Change::ApplyFleet(fleet.into()));
        };
        let mut lost = founded(1);
        apply(&mut lost, 5000);
        let mut restored = State::restore(&lost.snapshot()).unwrap();
        apply(&mut lost, 1);
        restored.branch(1);
        assert!(restored.is_gathering());
        assert!(restored.limit().bytes_per_s <= lost.limit().bytes_per_s, "they allow more than the present limit");
    }
}
