//! What a store drops for age.
//!
//! Records are of use to an empty disk only from some totals on. So of what is too old, each depot keeps its newest totals and the
//! records after them, in one table: the **remnant**. Its whole week can then be fetched, and it can be rebuilt however long it is away.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tiertrack_query::Time;

use crate::Store;
use crate::block::Block;
use crate::disk::FileNo;
use crate::index::{Kind, Origins, Shelf};

/// The level of that table.
pub const REMNANT: u8 = u8::MAX;

/// By depot, the log time from which its old blocks are kept. Other depots keep none.
pub struct Spared(BTreeMap<String, Time>);

impl Spared {
    pub fn has(&self, shelf: &Shelf, block: &Block) -> bool {
        self.0.get(&shelf.depot).is_some_and(|&since| block.last >= since)
    }
}

impl Store {
    /// The tables to which nothing has come for so long.
    pub(crate) fn tables_older_than(&self, age: Duration) -> Vec<FileNo> {
        self.tables.iter().filter(|table| self.age - table.ages.1 >= age).map(|table| table.no).collect()
    }

    /// What must outlast these tables, and about how many bytes that takes.
    pub(crate) fn spared_of(&self, old: &[FileNo]) -> (Spared, u64) {
        let keep = self.limits.keep;
        let nearly_old = self.tables_older_than(keep - keep / 7);
        let is_old = |block: &&Block| old.contains(&block.place.file);
        let since = |depot: &String| {
            let of = |kind| self.index.of(depot, kind, &Origins::All).flatten();
            let newest = |kind| of(kind).filter(is_old).map(|block| block.last).max();
            let since = match newest(Kind::Totals) {
                // Totals come daily. Far later records without any are of short visits, which would otherwise pile up.
                Some(time) => time.max(newest(Kind::Records).unwrap_or(time).saturating_sub(keep.as_millis() as Time)),
                // Its log may have begun here, or it may have come from another hub just before it fell silent.
                None if of(Kind::Records).all(|block| nearly_old.contains(&block.place.file)) => Time::MIN,
                None => return None,
            };
            Some((depot.clone(), since))
        };
        let depots = BTreeSet::from_iter(self.index.shelves().keys().map(|shelf| &shelf.depot));
        let spared = Spared(depots.into_iter().filter_map(since).collect());
        let bytes_of = |(shelf, blocks): (&Shelf, &Vec<Block>)| {
            blocks.iter().filter(|block| is_old(block) && spared.has(shelf, block)).map(Block::cost).sum::<u64>()
        };
        let bytes = self.index.shelves().iter().map(bytes_of).sum();
        (spared, bytes)
    }
}
