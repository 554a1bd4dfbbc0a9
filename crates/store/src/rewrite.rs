//! Writes one table in place of a journal or of other tables, a block at a time, so that no write waits long for it.
//!
//! Its sources are removed only once it is durable. A crash in between leaves some records twice, which reading allows for.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;

use tiertrack_query::{Mark, Stretch};
use tiertrack_records::Packer;

use crate::Store;
use crate::block::{Block, FULL_BLOCK, Place, between};
use crate::disk::{FileNo, is_damage};
use crate::expiry::Spared;
use crate::index::{Kind, Shelf};
use crate::table::Draft;

pub struct Rewrite {
    pub sources: Vec<FileNo>,
    pub draft: Draft,
    /// How many bytes of each of these shelves to leave out, oldest first.
    pub excesses: BTreeMap<Shelf, u64>,
    pub evicted: u64,
    /// All that is to be kept, if the sources are too old.
    pub spared: Option<Spared>,
    shelf: Option<Shelf>,
    /// That shelf's blocks that are still to do, the next one last.
    blocks: Vec<Block>,
    /// The mark that those already done reach, and the records that wait to fill a block.
    reached: Option<Mark>,
    waiting: Option<Stretch>,
}

impl Rewrite {
    pub fn new(sources: Vec<FileNo>, draft: Draft, excesses: BTreeMap<Shelf, u64>) -> Rewrite {
        Rewrite {
            sources,
            draft,
            excesses,
            evicted: 0,
            spared: None,
            shelf: None,
            blocks: Vec::new(),
            reached: None,
            waiting: None,
        }
    }

    /// Returns whether there is more to do.
    pub fn step(&mut self, store: &mut Store) -> io::Result<bool> {
        let Some(block) = self.blocks.pop() else {
            self.flush(store)?;
            return Ok(self.next_shelf(store));
        };
        if let Some(shelf) = self.shelf.as_ref().filter(|shelf| shelf.kind == Kind::Totals) {
            let Some(totals) = unless_damaged(store.load_totals(&block))? else { return Ok(true) };
            return self.draft.push(&mut *store.disk, shelf, block, &totals.bytes).map(|()| true);
        }
        let reached = self.reached.filter(|mark| mark.boot == block.end.boot).map_or(0, |mark| mark.count);
        if block.end.count <= reached {
            return Ok(true);
        }
        if store.is_packed(&block) && block.count() >= FULL_BLOCK / 2 {
            let Some(packed) = unless_damaged(store.load_packed(&block))? else { return Ok(true) };
            self.flush(store)?;
            self.draft.push(&mut *store.disk, self.shelf.as_ref().expect("a block has one"), block, &packed)?;
        } else {
            let Some(stretch) = unless_damaged(store.load(&block))? else { return Ok(true) };
            let mut end = self.waiting.as_ref().map(|waiting| (waiting.parent.count, waiting.end()));
            for (parent, after, batch) in between(stretch, reached, u64::MAX) {
                let own = parent.after(&batch);
                let first =
                    end.filter(|&(first, end)| end == parent && end.boot == own.boot && end.count - first < FULL_BLOCK);
                if first.is_none() {
                    self.flush(store)?;
                }
                let empty = Stretch { parent, after, batches: Vec::new() };
                self.waiting.get_or_insert(empty).batches.push(batch);
                end = Some((first.map_or(parent.count, |it| it.0), own));
            }
        }
        self.reached = Some(block.end);
        Ok(true)
    }

    fn flush(&mut self, store: &mut Store) -> io::Result<()> {
        let Some((stretch, shelf)) = self.waiting.take().zip(self.shelf.as_ref()) else { return Ok(()) };
        let mut packer = Packer::default();
        // No depot can log a record that is too long to pack, so it is a thief's.
        if stretch.batches.iter().any(|batch| packer.push(batch).is_err()) {
            return Ok(());
        }
        self.draft.push(&mut *store.disk, shelf, Block::of(&stretch, Place::default()), &packer.finish())
    }

    /// Returns whether there is one.
    fn next_shelf(&mut self, store: &Store) -> bool {
        let after = self.shelf.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
        let Some((shelf, blocks)) = store.index.shelves().range((after, Bound::Unbounded)).next() else { return false };
        self.blocks = blocks.iter().filter(|block| self.sources.contains(&block.place.file)).copied().collect();
        self.blocks.retain(|block| self.spared.as_ref().is_none_or(|spared| spared.has(shelf, block)));
        let most = self.evicted + self.excesses.get(shelf).copied().unwrap_or(0);
        self.blocks.sort_by_key(|block| std::cmp::Reverse(block.last));
        while let Some(block) = self.blocks.pop_if(|_| self.evicted < most) {
            self.evicted += block.cost();
        }
        self.blocks.sort_by_key(|block| std::cmp::Reverse((block.end.boot, block.parent.count)));
        (self.shelf, self.reached) = (Some(shelf.clone()), None);
        true
    }
}

pub fn unless_damaged<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })
}
