//! The roots' copy of the catalog's history. A change is entered as it is made, and one from a root's own file is made as it is entered.

use serde::{Deserialize, Serialize};
use tiertrack_protocol::history::{Act, Block, Entry, Hash, Head, History, head_of};
use tiertrack_protocol::{Cursor, LeftOut};
use tiertrack_query::{DepotId, Edition, Time};

use super::State;
use super::restore::{Origin, Restore, Wait};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct HistoryRecord {
    pub own: History,
    /// What has been made and not entered, since the vault may not have it yet. Release 0.4.0 did the same while it awaited hubs.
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

    /// An entry for a change that these roots are making now. Call before a query or a rule is put.
    pub(super) fn entry(&self, who: String, time: Time, act: Act) -> Entry {
        let edition = match self.edition() {
            Edition::Release0_4 => Edition::Release0_4,
            Edition::Release0_5 | Edition::Release0_6 => act.edition(&self.catalog).min(Edition::Release0_6),
            Edition::Present => act.edition(&self.catalog),
        };
        Entry { version: self.catalog.version, time, who, branch: self.restore_id, act, edition }
    }

    /// That of the command which is being applied.
    pub(super) fn edition(&self) -> Edition {
        if self.is_as_release_0_4 {
            Edition::Release0_4
        } else if self.is_as_release_0_5 {
            Edition::Release0_5
        } else if self.is_as_release_0_6 {
            Edition::Release0_6
        } else {
            Edition::Present
        }
    }

    /// Call once its change has been made.
    pub(super) fn record(&mut self, entry: Entry) {
        if self.restore.wait == Wait::History && self.is_as_release_0_4 || self.is_resuming() {
            return self.history.deferred.push(entry);
        }
        // Depots send their notes to any new roots, unasked.
        if self.restore.wait == Wait::None && !matches!(entry.act, Act::DepotNote { .. }) {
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
    }

    pub(super) fn record_deferred(&mut self) {
        std::mem::take(&mut self.history.deferred).into_iter().for_each(|entry| self.record(entry));
    }

    /// Makes again the changes in a root's `file` that follow this state's. One that has only just been founded takes the file's
    /// founding in place of its own. Returns whether there were any.
    pub fn roll_forward(&mut self, file: &History) -> bool {
        let (before, own) = (self.history_head(), self.history().head());
        let rest = match file.head().first == own.first {
            true => file.whole().get(own.blocks..).filter(|_| file.has(own)),
            false => {
                Some(file.whole()).filter(|_| self.history.earlier.is_some() && self.restore.origin == Origin::Founding)
            }
        };
        rest.unwrap_or_default().iter().all(|block| self.take_block(block.clone()));
        let whole = self.history().whole().len();
        self.history.own.truncate(whole);
        (0..self.depots.len() as DepotId).for_each(|depot| self.leave_out_of_later_queries(depot));
        self.history_head() != before
    }

    /// Makes a change that another history has at another place, as release 0.5.0 did.
    pub(super) fn enter_again(&mut self, entry: Entry) {
        let version = if entry.act.changes_catalog() { entry.version } else { self.catalog.version };
        let entry = Entry { version, ..entry };
        self.history.own.append(&entry);
        self.history.unhurried = 0;
        self.replay(entry);
    }

    /// See [`LeftOut`]. It stays in every query that it is in already.
    fn leave_out_of_later_queries(&mut self, depot: DepotId) {
        let Cursor { version, fleet, left_out, .. } = self.cursor(depot);
        if let Some((from, until)) = self.catalog.left_out_under(depot, fleet) {
            let from = left_out.map_or(from.max(version + 1), |it| it.from);
            self.depots[depot as usize].reported.cursor.left_out = Some(LeftOut { from, until });
        }
    }

    /// Returns whether it was the next.
    pub(super) fn take_block(&mut self, block: Block) -> bool {
        let (block, is_last) = (Block { signature: None, ..block }, block.is_last);
        let is_own_first = block.previous == Hash::default() && self.history().blocks().first() == Some(&block);
        if self.history.own.push(block.clone()) {
            self.history.unhurried = 0;
            self.await_the_rest();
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
        self.await_the_rest();
        if let Some(earlier) = self.history.earlier.take_if(|_| is_last) {
            let Some(first) = earlier.entries().next().flatten() else { return false };
            self.found_again(first, HistoryRecord { own: earlier, ..HistoryRecord::default() });
        }
        true
    }

    /// Where there was one more entry, there may be others.
    pub(super) fn await_the_rest(&mut self) {
        if self.restore.origin == Origin::Upgrade {
            self.restore.origin = Origin::Founding;
        }
        if std::mem::replace(&mut self.restore.wait, Wait::History) == Wait::None {
            let Restore { shown, given_up, .. } = &mut self.restore;
            shown.retain(|hub| self.hubs[*hub as usize].is_connected() || given_up.contains(hub));
        }
    }
}
