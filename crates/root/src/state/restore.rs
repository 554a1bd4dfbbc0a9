//! Where this state came from, and what the hubs have shown of that.
//!
//! Roots that load a whole [vault](crate::vault) go on as after a power cut. Any other restore or new founding is an **epoch**: it makes
//! again the changes in the root's own file of the history, and depots report the rest again. Nothing is fetched or merged. Readings
//! count at once, but no answer is given until an operator accepts that coverage has gone back.
//!
//! Roots cannot tell a whole vault from one with a gap, nor a first founding from a later one. But each hub names its history when it
//! links, and one that has a signed block which the roots lack proves an epoch. It keeps that history until an operator has chosen.

mod epoch;
mod outsiders;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::history::{Block, Head, Revocations, entries_in};
use tiertrack_protocol::message::RootToHub;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::HISTORY_RETRY;
use tiertrack_query::{HubId, Problems, Time};

pub use self::epoch::Purpose;
use self::outsiders::Outsider;
pub use self::outsiders::Proof;
use super::State;
use super::earlier::Gathering;
use crate::command::Mail;
use crate::{Change, Outcome};

/// An entry that is longer is a fleet or a query, and revokes nothing.
const LONGEST_REVOCATION: usize = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Origin {
    #[default]
    Founding,
    /// An earlier release's folder. Its log may have replayed to other entries than the hubs were given, but it lacks nothing.
    Folder,
    /// The last backup of roots that were stopped to be upgraded.
    Upgrade,
    /// The history had so many `blocks` when it began.
    Epoch { blocks: usize, is_accepted: bool },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Wait {
    #[default]
    None,
    /// The vault has been loaded. Nothing counts until over half the hubs have shown that they know of no gap in it.
    MostHubs { accepts_an_epoch: bool },
    /// The history is being made again: from a root's file, or in the log of an earlier release from every hub.
    History,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Restore {
    pub origin: Origin,
    pub wait: Wait,
    /// The vault has been loaded since, and no node has shown that it lacked anything.
    #[serde(default)]
    pub was_loaded: bool,
    /// The hubs that have shown their histories since the founding, the restore or the load.
    pub shown: BTreeSet<HubId>,
    /// Those of them that have entries which the roots lack.
    #[serde(default)]
    have_more: BTreeSet<HubId>,
    /// By name, the hubs outside the fleet that have shown another history than the roots'.
    #[serde(default)]
    outsiders: BTreeMap<String, Outsider>,
    /// The hubs that an operator does not want to be waited for, until they next link.
    #[serde(default)]
    pub given_up: BTreeSet<HubId>,
    /// The linked hubs whose histories have yet to be judged, and whether each has answered its first sync.
    pub heads: BTreeMap<HubId, (Head, bool)>,
    #[serde(default)]
    reading: Option<Reading>,
    /// The hubs that have named a depot which the catalog did not have as working, while nothing counted.
    #[serde(default)]
    pub put_off: BTreeSet<HubId>,
    /// While no token is taken: the roots that have shown files of their own. One may have been down during a revocation, but not most.
    #[serde(default)]
    witnesses: Option<BTreeSet<String>>,
    #[serde(default)]
    pub gathering: Gathering,
}

/// The end of a history that has more than the roots'. It is read for its revocations, which can conflict with nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Reading {
    hub: HubId,
    head: Head,
    /// How many blocks the hub has been told to skip, and when.
    from: usize,
    asked_at: Mono,
    /// The start of an entry.
    unfinished: Vec<Block>,
}

/// What a root has found beside its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    Nothing,
    /// A copy of a hub's history.
    Borrowed,
    Own,
}

impl Restore {
    /// The hub is taken to have the roots' own history, unless it names another.
    pub fn relinked(&mut self, hub: HubId, own: Head) {
        self.heads.insert(hub, (own, false));
        self.gathering.forget(hub);
        self.reading.take_if(|it| it.hub == hub);
    }

    /// Whether a depot need not wait to hear what this hub holds of its log. An upgrade casts no doubt on one that is not known to lack any.
    pub fn excuses(&self, hub: HubId, lacks_log: bool) -> bool {
        self.given_up.contains(&hub) || (self.origin == Origin::Upgrade && !lacks_log)
    }
}

impl State {
    /// Call once the vault has been replayed. What hubs had shown the lost roots says nothing of the vault.
    pub(super) fn await_most_hubs(&mut self, accepts_an_epoch: bool) {
        let Restore { origin, have_more, outsiders, witnesses, put_off, .. } = std::mem::take(&mut self.restore);
        let wait = Wait::MostHubs { accepts_an_epoch };
        self.budget.note_load(self.now);
        self.restore =
            Restore { origin, wait, was_loaded: true, have_more, outsiders, witnesses, put_off, ..Restore::default() };
    }

    /// Whether the roots have loaded the vault, and have yet to learn that it was whole.
    pub fn is_resuming(&self) -> bool {
        matches!(self.restore.wait, Wait::MostHubs { .. })
    }

    /// Whether no depot is placed or let go, and no report is taken. Release 0.4.0 took them all the same.
    pub fn counts_nothing(&self) -> bool {
        match self.restore.wait {
            Wait::None => false,
            Wait::MostHubs { .. } => true,
            Wait::History => self.restore.origin != Origin::Upgrade && !self.is_as_release_0_4,
        }
    }

    /// A change would be lost if the operator then chose a hub's history.
    pub(crate) fn bars_changes(&self) -> bool {
        self.restore.wait != Wait::None || self.awaited_hubs().next().is_some()
    }

    /// Whether a hub may know of a gap in the vault that these roots were loaded from. Its generations then mean nothing here.
    pub(super) fn may_know_better(&self, hub: HubId) -> bool {
        self.is_resuming() || self.restore.was_loaded && self.restore.heads.contains_key(&hub)
    }

    /// The hubs that changes are waiting for, each with whether that is because it has more of the history than the roots.
    pub fn awaited_hubs(&self) -> impl Iterator<Item = (&str, bool)> {
        let Restore { wait, shown, have_more, .. } = &self.restore;
        let is_awaited = |hub: &HubId| have_more.contains(hub) || *wait != Wait::None && !shown.contains(hub);
        let hubs = (0..self.hubs.len() as HubId).filter(is_awaited).filter(|&hub| self.counts_as_a_hub(hub));
        let hubs = hubs.map(|hub| (&*self.catalog.hubs[hub as usize].name, have_more.contains(&hub)));
        hubs.chain(self.awaited_outsiders().map(|name| (name, true)))
    }

    fn counts_as_a_hub(&self, hub: HubId) -> bool {
        !self.catalog.hubs[hub as usize].retired && !self.restore.given_up.contains(&hub) && !self.is_hub_shut_out(hub)
    }

    pub(super) fn counted_hubs(&self) -> impl Iterator<Item = HubId> {
        (0..self.hubs.len() as HubId).filter(|&hub| self.counts_as_a_hub(hub))
    }

    fn have_most_hubs_shown(&self) -> bool {
        let hubs = || self.counted_hubs();
        let is_judging = hubs().any(|hub| self.restore.heads.get(&hub).is_some_and(|it| it.1));
        let (shown, all) = (hubs().filter(|hub| self.restore.shown.contains(hub)).count(), hubs().count());
        all == 0 || 2 * shown > all && !is_judging
    }

    pub(super) fn end_wait(&mut self) {
        let has_waited = self.counts_nothing();
        self.restore.wait = Wait::None;
        self.record_deferred();
        self.record_any_upgrade();
        if has_waited {
            if self.has_a_linked_hub() {
                self.registry.moves.note_link(self.catalog.fleet_version);
            }
            self.restart_arrears();
        }
        std::mem::take(&mut self.restore.put_off).into_iter().for_each(|hub| self.ask_for_retired(hub));
    }

    /// Whether reports may have followed this state.
    pub fn has_a_linked_hub(&self) -> bool {
        self.hubs.iter().any(|hub| hub.is_connected())
    }

    pub(super) fn hear_head(&mut self, hub: HubId, head: Head) {
        if let Some((known, false)) = self.restore.heads.get_mut(&hub) {
            *known = head;
        }
    }

    /// Call when a hub has answered its first sync.
    pub(super) fn judge_history(&mut self, hub: HubId) {
        if let Some((_, has_answered @ false)) = self.restore.heads.get_mut(&hub) {
            *has_answered = true;
            self.review_restore();
        }
    }

    /// Call at each tick, and when a hub, the vault or the history has moved on.
    pub(super) fn review_restore(&mut self) {
        if self.is_as_release_0_5 {
            return self.gather();
        }
        if self.awaits_the_vault() {
            return;
        }
        for (hub, (head, has_answered)) in self.restore.heads.clone() {
            if self.hubs[hub as usize].active_link().is_none() {
                self.restore.heads.remove(&hub);
            } else if has_answered && self.history().has(head) {
                self.supply(hub, head.blocks.min(self.history().whole().len()));
            } else if has_answered && (self.needs_no_proof(hub, head) || self.was_given_up_outside(hub, head)) {
                self.supply(hub, 0);
            }
        }
        if (self.vault.is_loaded() || self.is_resuming() || self.awaits_witnesses()) && self.have_most_hubs_shown() {
            self.stop_awaiting_witnesses();
            self.vault.hear_hubs();
            if self.is_resuming() && !self.vault.is_loaded() {
                self.end_wait();
            }
        }
        if self.restore.wait == Wait::History && self.awaited_hubs().next().is_none() {
            self.end_wait();
        }
        self.review_quorum();
        self.read_a_history();
    }

    fn needs_no_proof(&self, hub: HubId, head: Head) -> bool {
        let (restore, is_own) = (&self.restore, head.first == self.history().head().first);
        is_own && restore.origin == Origin::Folder && !restore.was_loaded && !restore.shown.contains(&hub)
    }

    /// One hub is asked at a time, since most have the same.
    fn read_a_history(&mut self) {
        let (heads, since) = (&self.restore.heads, self.now - HISTORY_RETRY);
        let last = self.restore.reading.take().filter(|it| heads.contains_key(&it.hub));
        // An answer that is waiting for credit would only have to share that with a second.
        if last.as_ref().is_some_and(|it| it.asked_at > since || self.budget.was_refused(it.hub, since)) {
            return self.restore.reading = last;
        }
        let turn = last.map_or(0, |it| it.hub + 1);
        let Some((&hub, &(head, _))) = heads.range(turn..).chain(heads.range(..turn)).find(|it| it.1.1) else { return };
        let from = self.blocks_known_of(head).min(head.blocks.saturating_sub(1));
        self.ask_for_history(Reading { hub, head, from, asked_at: self.now, unfinished: Vec::new() });
    }

    /// How many blocks of another history need not be read. Nothing that another founding has revoked was good here.
    fn blocks_known_of(&self, head: Head) -> usize {
        match self.restore.origin {
            _ if head.first != self.history().head().first => head.blocks,
            Origin::Epoch { blocks, .. } => blocks,
            _ => self.history().whole().len(),
        }
    }

    fn is_trusted(&self, block: &Block) -> bool {
        block.signature.as_ref().is_some_and(|it| !self.is_revoked(it.serial))
    }

    /// Takes the whole entries out of `blocks`, and revokes again all that they do.
    fn revoke_as_in(&mut self, blocks: &mut Vec<Block>) {
        let whole = blocks.iter().rposition(|block| block.is_last).map_or(0, |last| last + 1);
        let revoked = entries_in(&blocks[..whole]).flatten().map(|entry| entry.act.revocations());
        let revoked = revoked.fold(Revocations::default(), Revocations::with).without(&self.revocations());
        if revoked != Revocations::default() {
            self.change_at_once("the roots".into(), self.ticked_at.unwrap_or(0), Change::RevokeAgain(revoked));
        }
        blocks.drain(..whole);
    }

    fn ask_for_history(&mut self, reading: Reading) {
        self.tell(reading.hub, RootToHub::WantHistory(reading.from));
        self.restore.reading = Some(reading);
    }

    /// Their signatures have been checked, but not whether the signers are revoked.
    pub(super) fn hear_history(&mut self, hub: HubId, blocks: Vec<Block>) {
        if self.is_as_release_0_5 {
            return self.gather_from_hub(hub, blocks);
        }
        let Some(mut reading) = self.restore.reading.take_if(|it| it.hub == hub) else { return };
        // The lost roots' key may have been revoked since. A hub that these roots have heard before has no such excuse.
        let is_new = !self.restore.shown.contains(&hub) || self.restore.have_more.contains(&hub);
        let (trusted, count) =
            (Vec::from_iter(blocks.iter().take_while(|it| self.is_trusted(it)).cloned()), blocks.len());
        if count == 0 || trusted.len() < count && !is_new {
            self.supply(hub, 0);
            return self.review_restore();
        }
        let proof = blocks.iter().find(|block| !self.history().holds(block)).map(Block::tag);
        if proof.is_some_and(|tag| self.takes_proof(tag, "a hub has more of the catalog's history than these roots")) {
            return;
        }
        reading.unfinished.extend(trusted);
        self.revoke_as_in(&mut reading.unfinished);
        reading.unfinished.truncate(LONGEST_REVOCATION);
        if reading.from + count < reading.head.blocks {
            return self.ask_for_history(Reading { from: reading.from + count, asked_at: self.now, ..reading });
        }
        // A hub may lie about its head, but only to say that it has what another has shown.
        for (other, _) in self.restore.heads.clone().into_iter().filter(|it| it.1 == (reading.head, true)) {
            match self.restore.given_up.contains(&other) {
                true => self.supply(other, 0),
                false => self.leave_its_history(other),
            }
        }
        self.review_restore();
    }

    /// Some node knows of more than these roots. Returns whether that is news, which it is unless an epoch explains it.
    pub(super) fn takes_proof(&mut self, tag: u64, why: &str) -> bool {
        let is_explained = matches!(self.restore.origin, Origin::Epoch { .. }) && !self.restore.was_loaded;
        if !is_explained {
            self.learn_of_being_old(tag, why);
        }
        !is_explained
    }

    pub(super) fn learn_of_being_old(&mut self, tag: u64, why: &str) {
        if !self.turns_to_the_vault() {
            self.turn_into_epoch(tag ^ self.version, self.ticked_at.unwrap_or(0), why, |_| {});
        }
    }

    /// From now on the hub is sent all that follows its first so many blocks.
    fn supply(&mut self, hub: HubId, kept: usize) {
        self.restore.have_more.remove(&hub);
        self.restore.given_up.remove(&hub);
        self.restore.outsiders.remove(&self.catalog.hubs[hub as usize].name);
        self.note_shown(hub, Some(kept));
    }

    fn leave_its_history(&mut self, hub: HubId) {
        self.restore.have_more.insert(hub);
        self.note_shown(hub, None);
    }

    fn note_shown(&mut self, hub: HubId, kept: Option<usize>) {
        self.note_vouched(hub);
        self.restore.shown.insert(hub);
        self.restore.heads.remove(&hub);
        self.restore.reading.take_if(|it| it.hub == hub);
        self.applied.mail.extend(self.hubs[hub as usize].active_link().map(|link| (link, Mail::History(kept))));
    }

    pub(super) fn give_up_on_hubs(&mut self, who: String, time: Time, mut names: Vec<String>) -> Outcome {
        let is_known = |name: &String| self.index.hubs.contains_key(name) || self.restore.outsiders.contains_key(name);
        if let Some(name) = names.iter().find(|name| !is_known(name)) {
            return Outcome::Refused(Problems(vec![format!("there is no hub named {name}")]));
        }
        self.give_up_outsiders(&who, time, &names);
        names.retain(|name| self.index.hubs.contains_key(name));
        self.give_up_on_holders(&who, time, &names.iter().map(|name| self.index.hubs[name]).collect());
        if self.is_as_release_0_5 {
            self.gather_without(who, time, names);
            return Outcome::Done;
        }
        let is_unheard = |hub| self.counts_as_a_hub(hub) && self.is_unheard(hub);
        names.retain(|name| self.awaited_hubs().any(|it| it.0 == name) || is_unheard(self.index.hubs[name]));
        if !names.is_empty() {
            for hub in Vec::from_iter(names.iter().map(|name| self.index.hubs[name])) {
                match self.restore.have_more.remove(&hub) && self.hubs[hub as usize].active_link().is_some() {
                    true => self.supply(hub, 0),
                    false => drop(self.restore.given_up.insert(hub)),
                }
            }
            self.audit_giving_up(who, time, &names);
            self.review_restore();
        }
        Outcome::Done
    }

    fn audit_giving_up(&mut self, who: String, time: Time, names: &[String]) {
        let what = format!("gave up on any changes that only these hubs hold: {}", names.join(", "));
        self.access.record(AuditEntry { time, who, what });
    }

    /// Call for an epoch whose root has a file of the history, and may have been down during a revocation.
    pub fn await_witnesses(&mut self) {
        self.restore.witnesses = Some(BTreeSet::new());
    }

    pub(super) fn stop_awaiting_witnesses(&mut self) {
        self.restore.witnesses = None;
    }

    /// Whether no token is to be taken yet. That ends when over half the roots, or of the hubs, have shown what they know to be revoked.
    pub fn awaits_witnesses(&self) -> bool {
        self.restore.witnesses.is_some()
    }

    pub(super) fn hear_witness(&mut self, root: String, file: Testimony, roots: usize) {
        if self.is_as_release_0_5 {
            return self.gather_witness(root, file, roots);
        }
        let counts = file == Testimony::Own || file == Testimony::Borrowed && roots == 1;
        let counts = counts && !self.is_from_a_doubted_disk();
        self.restore.witnesses.take_if(|shown| {
            shown.extend(counts.then_some(root));
            2 * shown.len() > roots
        });
    }

    /// Some root's file has entries that the state lacks.
    pub(super) fn hear_of_longer_file(&mut self, file: Head) {
        if self.restore.origin != Origin::Folder || self.restore.was_loaded {
            self.takes_proof(file.last, "a root has more of the catalog's history than the others");
        }
    }
}

#[cfg(test)]
mod tests;
