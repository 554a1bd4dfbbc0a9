//! Writes one table in place of a journal or of other tables, a block at a time, so that no write waits long for it.
//!
//! Its sources are removed only once it is durable. A crash in between leaves some records twice, which reading allows for.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;

use tiertrack_query::{Batch, Mark, Stretch};
use tiertrack_records::Packer;
use tiertrack_records::fetch::split_after;
use tiertrack_records::proof::join_proofs;

use crate::Store;
use crate::block::{Block, FULL_BLOCK, Place};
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
            self.add(store, split_after(stretch, reached).1)?;
        }
        self.reached = Some(block.end);
        Ok(true)
    }

    /// Writes each block that this fills.
    fn add(&mut self, store: &mut Store, stretch: Stretch) -> io::Result<()> {
        if let Some(waiting) =
            self.waiting.as_mut().filter(|it| (it.end(), it.boot()) == (stretch.parent, stretch.boot()))
        {
            waiting.batches.extend(stretch.batches);
        } else {
            self.flush(store)?;
            self.waiting = Some(stretch);
        }
        while let Some(waiting) = self.waiting.take_if(|waiting| waiting.len() as u64 >= FULL_BLOCK) {
            let fill =
                |records: u64, batch: &Batch| if records < FULL_BLOCK { records + batch.len() as u64 } else { records };
            let count = waiting.parent.count + waiting.batches.iter().fold(0, fill);
            let (full, rest) = split_after(waiting, count);
            self.waiting = Some(full);
            self.flush(store)?;
            self.waiting = Some(rest).filter(|rest| !rest.is_empty());
        }
        Ok(())
    }

    fn flush(&mut self, store: &mut Store) -> io::Result<()> {
        let Some((mut stretch, shelf)) = self.waiting.take().zip(self.shelf.as_ref()) else { return Ok(()) };
        stretch.batches = join_proofs(stretch.batches);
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
