//! The roots' copy of the catalog's history. A change is entered as it is made, and one that comes back from elsewhere is made as it is entered.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::history::{Act, Block, Entry, Hash, Head, History, head_of};
use tiertrack_query::{DepotId, Edition, Time};

use super::State;
use super::forks::Forks;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct HistoryRecord {
    pub own: History,
    /// What was made while the vault was being taken up, or by release 0.4.0 while its history might still grow from elsewhere, and has yet to enter.
    deferred: Vec<Entry>,
    /// While nothing has been changed since a founding: as much as has come of the first entry of an earlier one.
    pub earlier: Option<History>,
    /// How many of its last blocks no config rests on.
    #[serde(default)]
    unhurried: usize,
    #[serde(default)]
    pub forks: Forks,
}

impl State {
    pub fn history(&self) -> &History {
        &self.history.own
    }

    pub(super) fn history_head(&self) -> Head {
        head_of(self.history().whole())
    }

    /// An entry for a change that these roots are making now. Call before a query or a rule is put.
    pub(super) fn entry(&self, who: String, time: Time, act: Act) -> Entry {
        let rests_on_edition = !self.is_as_release_0_4 && act.rests_on_edition(&self.catalog);
        Entry { version: self.catalog.version, time, who, branch: self.restore_id, act, rests_on_edition }
    }

    /// That of the command which is being applied.
    pub(super) fn edition(&self) -> Edition {
        if self.is_as_release_0_4 {
            Edition::Release0_4
        } else if self.is_as_release_0_5 {
            Edition::Release0_5
        } else {
            Edition::Present
        }
    }

    /// Call once its change has been made.
    pub(super) fn record(&mut self, entry: Entry) {
        if self.gathering.bars_changes && self.is_as_release_0_4 || self.is_resuming() {
            return self.history.deferred.push(entry);
        }
        // Depots send their notes to any new roots, unasked.
        if !self.gathering.bars_changes && !matches!(entry.act, Act::DepotNote { .. } | Act::Unshipped) {
            self.history.earlier = None;
        }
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

    pub(super) fn record_deferred(&mut self) {
        std::mem::take(&mut self.history.deferred).into_iter().for_each(|entry| self.record(entry));
    }

    /// Takes blocks from a root's file. Release 0.4.0 did not name that.
    pub(super) fn take_own_history(&mut self, file: Option<Head>, blocks: Vec<Block>) {
        self.shows_a_gap(&blocks);
        self.take_blocks((None, file.unwrap_or_default()), blocks, |_, _| true);
        self.gather();
    }

    /// Makes a change that another history has at another place.
    pub(super) fn enter_again(&mut self, entry: Entry) {
        let version = if entry.act.changes_catalog() { entry.version } else { self.catalog.version };
        let entry = Entry { version, ..entry };
        self.history.own.append(&entry);
        self.history.unhurried = 0;
        self.replay(entry);
    }

    /// Returns whether it was the next.
    pub(super) fn take_block(&mut self, block: Block) -> bool {
        let (block, is_last) = (Block { signature: None, ..block }, block.is_last);
        let is_own_first = block.previous == Hash::default() && self.history().blocks().first() == Some(&block);
        if self.history.own.push(block.clone()) {
            self.history.unhurried = 0;
            // Where there was one more entry, there may be others.
            self.bar_changes();
            // The log of release 0.4.0 also has the blocks that it was offered and could not read.
            let is_read = |entry: &Entry| !(self.is_as_release_0_4 && entry.stops_release_0_4());
            match is_last.then(|| self.history().entries().next_back().flatten().filter(is_read)) {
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
