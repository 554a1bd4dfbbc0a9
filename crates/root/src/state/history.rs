//! The roots' copy of the catalog's history. A change is entered as it is made, and one that comes back from elsewhere is made as it is entered.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::history::{Act, Block, Entry, Hash, Head, History, head_of};
use tiertrack_query::{DepotId, Time};

use super::State;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct HistoryRecord {
    pub own: History,
    /// Revocations, notes and the like that were made while the history might still grow from elsewhere. They are entered once it cannot.
    deferred: Vec<Entry>,
    /// While nothing has been changed since a founding: as much as has come of the first entry of an earlier one.
    pub earlier: Option<History>,
    /// How many of its last blocks no config rests on.
    #[serde(default)]
    unhurried: usize,
}

impl State {
    pub fn history(&self) -> &History {
        &self.history.own
    }

    pub(super) fn history_head(&self) -> Head {
        head_of(self.history().whole())
    }

    /// An entry for a change that these roots are making now.
    pub(super) fn entry(&self, who: String, time: Time, act: Act) -> Entry {
        Entry { version: self.catalog.version, time, who, branch: self.restore_id, act }
    }

    /// Call once its change has been made.
    pub(super) fn record(&mut self, entry: Entry) {
        if self.gathering.bars_changes {
            return self.history.deferred.push(entry);
        }
        self.history.earlier = None;
        let (urgent, can_wait) = (self.urgent_blocks(), entry.act.can_wait());
        self.history.own.append(&Entry { version: self.catalog.version, ..entry });
        self.history.unhurried = if can_wait { self.history().whole().len() - urgent } else { 0 };
    }

    /// For a kind of entry that release 0.4.0 did not make, and that its hubs' histories therefore lack.
    pub(super) fn record_new(&mut self, who: String, time: Time, act: Act) {
        if !self.is_as_release_0_4 {
            self.record(self.entry(who, time, act));
        }
    }

    /// How many blocks a hub must have before its next config.
    pub(crate) fn urgent_blocks(&self) -> usize {
        self.history().whole().len() - self.history.unhurried
    }

    /// Tells the depots from this one on that other roots may have covered them further.
    pub(super) fn mark_cursors_restored(&mut self, first: usize) {
        self.depots.iter_mut().skip(first).for_each(|depot| depot.reported.cursor.is_restored = true);
        self.catch_up.expect(first as DepotId..self.depots.len() as DepotId);
    }

    pub(super) fn deferred(&self) -> impl Iterator<Item = &Act> {
        self.history.deferred.iter().map(|entry| &entry.act)
    }

    pub(super) fn record_deferred(&mut self) {
        std::mem::take(&mut self.history.deferred).into_iter().for_each(|entry| self.record(entry));
    }

    /// How many blocks of another history come before those that these roots could take. `None` if they have it all, or it has parted
    /// from theirs.
    pub fn lacks(&self, other: Head) -> Option<usize> {
        let known =
            if other.first == self.history().head().first { self.history() } else { self.history.earlier.as_ref()? };
        Some(known.blocks().len())
            .filter(|&count| count < other.blocks && (count == 0 || known.head().first == other.first))
    }

    pub(super) fn take_own_history(&mut self, blocks: Vec<Block>) {
        self.gathering.sole_witness.take_if(|_| blocks.is_empty());
        blocks.into_iter().for_each(|block| _ = self.take_block(block));
        self.gather();
    }

    /// Returns whether it was the next.
    pub(super) fn take_block(&mut self, block: Block) -> bool {
        let (block, is_last) = (Block { signature: None, ..block }, block.is_last);
        let is_own_first = block.previous == Hash::default() && self.history().blocks().first() == Some(&block);
        if self.history.own.push(block.clone()) {
            self.history.unhurried = 0;
            // Where there was one more entry, there may be others.
            self.bar_changes();
            match is_last.then(|| self.history().entries().next_back().flatten()) {
                Some(Some(entry)) => self.replay(entry),
                Some(None) => {
                    let count = self.history().blocks().len();
                    self.history.own.truncate(count - 1);
                    return false;
                }
                None => {}
            }
            return true;
        }
        if is_own_first || !self.history.earlier.as_mut().is_some_and(|earlier| earlier.push(block)) {
            return false;
        }
        self.bar_changes();
        if let Some(earlier) = self.history.earlier.take_if(|_| is_last) {
            let Some(first) = earlier.entries().next().flatten() else { return false };
            self.found_again(first, HistoryRecord { own: earlier, ..HistoryRecord::default() });
        }
        true
    }
}
