//! Takes in another copy of the catalog's history, which may have parted from the roots' own.
//!
//! Restored roots enter notes and revocations before they have heard every copy, and a hub that was given up may come back. So two copies
//! can go on from one block in different ways. The roots fetch the other's **fork**, and enter at their own end whatever they lack of it.
//! Their own history is never cut back. Only if each has a change that the other's cannot follow must an operator choose.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_protocol::history::{BLOCKS_AT_ONCE, Block, Entry, Hash, Head, entries_in};
use tiertrack_query::HubId;

use super::State;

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
    /// If these roots have every entry of another history, how many of its blocks are also theirs.
    pub fn shares(&self, other: Head) -> Option<usize> {
        match self.history().has(other) {
            true => Some(other.blocks.min(self.history().whole().len())),
            false => self.history.forks.merged.get(&other.last).copied(),
        }
    }

    /// How many blocks of a root's file come before those that are wanted next. `None` if it has no more that can be taken.
    pub fn lacks(&self, file: Head) -> Option<usize> {
        self.lacks_of((None, file))
    }

    pub(super) fn lacks_of(&self, copy @ (_, other): Copy) -> Option<usize> {
        let is_own = other.first == self.history().head().first;
        let known = if is_own { self.history() } else { self.history.earlier.as_ref()? };
        let count = known.blocks().len();
        if !is_own || self.is_as_release_0_4 {
            return (count < other.blocks && (count == 0 || known.head().first == other.first)).then_some(count);
        }
        match self.history.forks.open.get(&copy) {
            _ if self.shares(other).is_some() => None,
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
        let is_found = matches!(self.history.forks.open.get(&copy), Some(Fork::Found(..) | Fork::InConflict));
        if may_fork && !is_found && blocks.first().is_some_and(|it| self.history().place_for(it).is_none()) {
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
        if let Some(Fork::Found(shared, blocks)) = self.history.forks.open.get(&copy)
            && shared + blocks.len() >= copy.1.blocks
        {
            self.merge(*shared, &blocks.clone());
            self.set_fork(copy, self.shares(copy.1).is_none().then_some(Fork::InConflict));
        }
        taking
    }

    /// A hub has only one history at a time.
    fn set_fork(&mut self, copy: Copy, fork: Option<Fork>) {
        self.history.forks.open.retain(|&other, _| other != copy && (other.0.is_none() || other.0 != copy.0));
        self.history.forks.open.extend(fork.map(|fork| (copy, fork)));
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
        let sought = match self.history.forks.open.get_mut(&copy) {
            Some(Fork::Found(_, blocks)) if blocks.last().is_some_and(|last| last.hash() == block.previous) => {
                blocks.extend(is_trusted.then_some(block));
                return Taking::of_next(is_trusted);
            }
            Some(Fork::Found(..) | Fork::InConflict) => return Taking::PassedOver,
            Some(Fork::Sought(from)) => Some(*from),
            None => None,
        };
        let Some(place) = self.history().place_for(&block) else { return Taking::PassedOver };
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
            |blocks| Vec::from_iter(entries_in(blocks).map(|it: Option<Entry>| it.map(|it| (it.identity(), it))));
        let whole = blocks.iter().rposition(|block| block.is_last).map_or(0, |last| last + 1);
        let (theirs, ours) = (named(&blocks[..whole]), named(self.history().whole().get(shared..).unwrap_or_default()));
        let [in_theirs, in_ours] = [&theirs, &ours].map(|all| BTreeSet::from_iter(all.iter().flatten().map(|it| it.0)));
        let only_ours = ours.iter().flatten().filter(|it| !in_theirs.contains(&it.0)).map(|it| &it.1.act);
        let rivals = Vec::from_iter(only_ours.filter(|act| !act.can_wait()));
        let is_new = |entry: &(Hash, Entry)| !in_ours.contains(&entry.0);
        let follows =
            |entry: &(Hash, Entry)| !is_new(entry) || !rivals.iter().any(|own| own.conflicts_with(&entry.1.act));
        let is_whole = theirs.iter().all(|entry| entry.as_ref().is_some_and(follows));
        let conflict =
            theirs.iter().position(|entry| entry.as_ref().is_none_or(|it| it.1.act.changes_catalog() && !follows(it)));
        for (place, entry) in theirs.into_iter().enumerate() {
            let can_be_taken = |it: &(Hash, Entry)| {
                (conflict.is_none_or(|first| place < first) && follows(it)) || it.1.act.stands_alone()
            };
            let Some((_, entry)) = entry.filter(is_new).filter(can_be_taken) else { continue };
            // Where there was one more entry, there may be others. None can follow a conflict.
            if is_whole || entry.act.changes_catalog() {
                self.bar_changes();
            }
            self.enter_again(entry);
        }
        self.history.forks.merged.extend(blocks.iter().filter(|_| is_whole).map(|it| (it.tag(), shared)));
    }
}

#[cfg(test)]
mod tests;
