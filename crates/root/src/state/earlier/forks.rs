//! How release 0.5.0 took in a copy of the history that had parted from the roots' own. Only its logs are replayed through this.
//!
//! Restored roots entered notes and revocations before they had heard every copy, so two could go on from one block in different ways.
//! The roots fetched the other's **fork**, and entered at their own end whatever they lacked of it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::history::{Act, BLOCKS_AT_ONCE, Block, Entry, Head, History, Revocations, entries_in};
use tiertrack_query::HubId;

use crate::State;

/// A hub's copy, or else one in a root's file.
type Copy = (Option<HubId>, Head);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Forks {
    open: BTreeMap<Copy, Fork>,
    /// By the tag of each block of a fork that has been entered, how many blocks come before that fork.
    merged: BTreeMap<u64, usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Fork {
    /// Its start is being looked for after so many blocks.
    Sought(usize),
    /// It starts after so many, with these.
    Found(usize, Vec<Block>),
    InConflict,
}

/// What has come of some blocks. The greatest stands for several.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Taking {
    /// They are not the next, as when they answer an earlier request.
    PassedOver,
    /// They are, but cannot be trusted or read.
    Refused,
    Used,
}

impl Taking {
    fn of_next(is_taken: bool) -> Taking {
        if is_taken { Taking::Used } else { Taking::Refused }
    }
}

impl State {
    /// Whether these roots have every entry of another history.
    pub(super) fn shares(&self, other: Head) -> bool {
        self.history().has(other) || self.restore.gathering.forks.merged.contains_key(&other.last)
    }

    /// How many blocks of a copy come before those that are wanted next. `None` if it has no more that can be taken.
    pub(super) fn lacks_of(&self, copy @ (_, other): Copy) -> Option<usize> {
        let is_own = other.first == self.history().head().first;
        let known = if is_own { self.history() } else { self.history.earlier.as_ref()? };
        let count = known.blocks().len();
        if !is_own || self.is_as_release_0_4 {
            return (count < other.blocks && (count == 0 || known.head().first == other.first)).then_some(count);
        }
        match self.restore.gathering.forks.open.get(&copy) {
            _ if self.shares(other) => None,
            None => Some(count.min(other.blocks.checked_sub(1)?)),
            Some(Fork::Sought(from)) => Some(*from),
            Some(Fork::Found(shared, blocks)) => Some(shared + blocks.len()),
            Some(Fork::InConflict) => None,
        }
    }

    /// Takes some blocks in a row. One that is new must be `trusted`.
    pub(super) fn take_blocks(
        &mut self,
        copy: Copy,
        blocks: Vec<Block>,
        trusted: fn(&State, &Block) -> bool,
    ) -> Taking {
        let may_fork = copy.1.first == self.history().head().first && !self.is_as_release_0_4;
        let is_found = matches!(self.restore.gathering.forks.open.get(&copy), Some(Fork::Found(..) | Fork::InConflict));
        if may_fork && !is_found && blocks.first().is_some_and(|it| place_for(self.history(), it).is_none()) {
            return self.seek_further_back(copy);
        }
        let mut taking = if blocks.is_empty() { Taking::Refused } else { Taking::PassedOver };
        for block in blocks {
            let (is_trusted, block) = (trusted(self, &block), Block { signature: None, ..block });
            taking = taking.max(match may_fork {
                true => self.follow_copy(copy, block, is_trusted),
                false if is_trusted && !self.take_block(block) => Taking::PassedOver,
                false => Taking::of_next(is_trusted),
            });
        }
        if let Some(Fork::Found(shared, blocks)) = self.restore.gathering.forks.open.get(&copy)
            && shared + blocks.len() >= copy.1.blocks
        {
            self.merge(*shared, &blocks.clone());
            self.set_fork(copy, (!self.shares(copy.1)).then_some(Fork::InConflict));
        }
        taking
    }

    /// A hub has only one history at a time.
    fn set_fork(&mut self, copy: Copy, fork: Option<Fork>) {
        self.restore.gathering.forks.open.retain(|&other, _| other != copy && (other.0.is_none() || other.0 != copy.0));
        self.restore.gathering.forks.open.extend(fork.map(|fork| (copy, fork)));
    }

    /// Each step goes twice as far from the end.
    fn seek_further_back(&mut self, copy: Copy) -> Taking {
        let (least, most) = (self.history().beginning().len(), self.history().blocks().len().min(copy.1.blocks));
        let Some(from) = self.lacks_of(copy).filter(|&from| from > least) else { return Taking::PassedOver };
        let step = most.saturating_sub(from).max(BLOCKS_AT_ONCE / 4);
        self.set_fork(copy, Some(Fork::Sought(from.saturating_sub(step).max(least))));
        Taking::Used
    }

    fn follow_copy(&mut self, copy: Copy, block: Block, is_trusted: bool) -> Taking {
        let sought = match self.restore.gathering.forks.open.get_mut(&copy) {
            Some(Fork::Found(_, blocks)) if blocks.last().is_some_and(|last| last.hash() == block.previous) => {
                blocks.extend(is_trusted.then_some(block));
                return Taking::of_next(is_trusted);
            }
            Some(Fork::Found(..) | Fork::InConflict) => return Taking::PassedOver,
            Some(Fork::Sought(from)) => Some(*from),
            None => None,
        };
        let Some(place) = place_for(self.history(), &block) else { return Taking::PassedOver };
        let fork = match self.history().blocks().get(place).map(|own| *own == block) {
            Some(true) if sought.is_some_and(|from| from <= place) => Some(Fork::Sought(place + 1)),
            Some(true) => return Taking::PassedOver,
            Some(false) if is_trusted => Some(Fork::Found(place, vec![block])),
            None if is_trusted && self.take_block(block) => None,
            _ => return Taking::Refused,
        };
        self.set_fork(copy, fork);
        Taking::Used
    }

    /// Enters what the roots lack of a fork. From the first conflict of catalogs on, that is only what rests on no change before it.
    /// Nothing rests on a token, so one whose name is in conflict is left out alone.
    fn merge(&mut self, shared: usize, blocks: &[Block]) {
        let named =
            |blocks| Vec::from_iter(entries_in(blocks).map(|it: Option<Entry>| it.map(|it| (identity(&it), it))));
        let whole = blocks.iter().rposition(|block| block.is_last).map_or(0, |last| last + 1);
        let (theirs, ours) = (named(&blocks[..whole]), named(self.history().whole().get(shared..).unwrap_or_default()));
        let [in_theirs, in_ours] =
            [&theirs, &ours].map(|all| BTreeSet::from_iter(all.iter().flatten().map(|it| it.0.clone())));
        let only_ours = ours.iter().flatten().filter(|it| !in_theirs.contains(&it.0)).map(|it| &it.1.act);
        let rivals = Vec::from_iter(only_ours.filter(|act| !act.can_wait()));
        let is_new = |entry: &(Vec<u8>, Entry)| !in_ours.contains(&entry.0);
        let follows =
            |entry: &(Vec<u8>, Entry)| !is_new(entry) || !rivals.iter().any(|own| conflict(own, &entry.1.act));
        let is_whole = theirs.iter().all(|entry| entry.as_ref().is_some_and(follows));
        let first_conflict =
            theirs.iter().position(|entry| entry.as_ref().is_none_or(|it| it.1.act.changes_catalog() && !follows(it)));
        for (place, entry) in theirs.into_iter().enumerate() {
            let can_be_taken = |it: &(Vec<u8>, Entry)| {
                (first_conflict.is_none_or(|first| place < first) && follows(it)) || stands_alone(&it.1.act)
            };
            let Some((_, entry)) = entry.filter(is_new).filter(can_be_taken) else { continue };
            // Where there was one more entry, there may be others. None can follow a conflict.
            if is_whole || entry.act.changes_catalog() {
                self.await_the_rest();
            }
            self.enter_again(entry);
        }
        self.restore.gathering.forks.merged.extend(blocks.iter().filter(|_| is_whole).map(|it| (it.tag(), shared)));
    }
}

/// How many blocks of a history another one follows, if it follows any start of it.
fn place_for(history: &History, block: &Block) -> Option<usize> {
    let own = history.blocks();
    let at_end = (block.previous == own.last().map(Block::hash).unwrap_or_default()).then_some(own.len());
    at_end.or_else(|| own.iter().rposition(|own| own.previous == block.previous))
}

/// The same in every history that has the entry, at whichever place.
fn identity(entry: &Entry) -> Vec<u8> {
    postcard::to_stdvec(&(entry.time, &entry.who, entry.branch, &entry.act)).expect("it can be serialised")
}

/// Whether one history cannot have both, if each was made in ignorance of the other.
fn conflict(one: &Act, other: &Act) -> bool {
    match (one, other) {
        (Act::CreateToken { name, .. }, Act::CreateToken { name: same, .. } | Act::RevokeToken { name: same, .. })
        | (Act::RevokeToken { name, .. }, Act::CreateToken { name: same, .. }) => name == same,
        _ => one.changes_catalog() && other.changes_catalog(),
    }
}

/// Whether it can do no harm in a history that lacks the changes before it.
fn stands_alone(act: &Act) -> bool {
    use Act::{Acknowledged, DepotNote, Maintenance, Paged, Upgraded};
    matches!(act, Maintenance(_) | Acknowledged { .. } | DepotNote { .. } | Paged { .. } | Upgraded { .. })
        || !act.changes_catalog() && act.revocations() != Revocations::default()
}
