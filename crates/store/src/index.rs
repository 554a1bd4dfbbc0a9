//! Which blocks there are, by depot.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::Mark;

use crate::block::Block;

/// A week of the largest depot takes 6,000 blocks. With the next limit, this keeps a thief from filling memory with small ones.
const MOST_IN_SHELF: usize = 32_768;
/// From one watched hub, or from all of this hub's own links. 3,000 depots take 150,000, and these take 80 MB.
const MOST_FROM_ORIGIN: usize = 1 << 20;
/// Of both kinds, for twice as many depots as the links that a hub takes.
const MOST_WATCHED_SHELVES: usize = 16_384;

/// Names what one depot has sent, or what one watched hub says that it has. Shares go by this, so that a hub cannot use up
/// the share of a depot that it merely names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shelf {
    pub depot: String,
    pub kind: Kind,
    /// The watched hub that passed it on.
    pub origin: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Records,
    Totals,
}

/// Whose shelves may be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origins {
    All,
    /// Those of the watched hub that passed them on, or with `None`, of the depot itself.
    Only(Option<String>),
}

#[derive(Default)]
pub struct Index {
    /// Each in order of [`Block::key`], and not empty.
    shelves: BTreeMap<Shelf, Vec<Block>>,
    /// How many shelves and blocks each origin has.
    counts: BTreeMap<Option<String>, (usize, usize)>,
}

impl Index {
    pub fn shelves(&self) -> &BTreeMap<Shelf, Vec<Block>> {
        &self.shelves
    }

    pub fn blocks(&self) -> usize {
        self.counts.values().map(|count| count.1).sum()
    }

    pub fn has_room_for(&self, shelf: &Shelf) -> bool {
        let (shelves, blocks) = self.counts.get(&shelf.origin).copied().unwrap_or_default();
        let has_room = match self.shelves.get(shelf) {
            Some(own) => own.len() < MOST_IN_SHELF,
            None => shelf.origin.is_none() || shelves < MOST_WATCHED_SHELVES,
        };
        has_room && blocks < MOST_FROM_ORIGIN
    }

    pub fn insert(&mut self, shelf: Shelf, blocks: impl IntoIterator<Item = Block>) {
        let count = self.counts.entry(shelf.origin.clone()).or_default();
        let own = self.shelves.entry(shelf).or_insert_with(|| {
            count.0 += 1;
            Vec::new()
        });
        for block in blocks {
            own.insert(own.partition_point(|other| other.key() <= block.key()), block);
            count.1 += 1;
        }
    }

    /// Takes out the block that ends at a mark, if one is `wanted`. The caller must put one back.
    pub fn take(&mut self, shelf: &Shelf, end: Mark, is_wanted: impl Fn(&Block) -> bool) -> Option<Block> {
        let own = self.shelves.get_mut(shelf)?;
        let first = own.partition_point(|block| block.key() < (end.boot, end.count));
        let block = own.remove(first + own[first..].iter().take_while(|it| it.end == end).position(is_wanted)?);
        self.counts.entry(shelf.origin.clone()).and_modify(|count| count.1 -= 1);
        Some(block)
    }

    pub fn forget(&mut self, is_gone: impl Fn(&Block) -> bool) {
        self.counts.clear();
        self.shelves.retain(|shelf, own| {
            own.retain(|block| !is_gone(block));
            own.shrink_to(own.len() + own.len() / 4);
            let count = self.counts.entry(shelf.origin.clone()).or_default();
            *count = (count.0 + usize::from(!own.is_empty()), count.1 + own.len());
            !own.is_empty()
        });
    }

    /// What the depot itself sent comes first.
    pub fn of(&self, depot: &str, kind: Kind, origins: &Origins) -> impl Iterator<Item = &[Block]> {
        let first = Shelf { depot: depot.to_owned(), kind, origin: None };
        let shelves = self.shelves.range(first..).take_while(move |(it, _)| it.depot == depot && it.kind == kind);
        let is_open = move |shelf: &Shelf| !matches!(origins, Origins::Only(only) if *only != shelf.origin);
        shelves.filter(move |(shelf, _)| is_open(shelf)).map(|(_, own)| &own[..])
    }

    /// The blocks that have the record with this mark.
    pub fn holding(&self, depot: &str, origins: &Origins, mark: Mark) -> impl Iterator<Item = &Block> {
        self.of(depot, Kind::Records, origins).flat_map(move |own| {
            let later = &own[own.partition_point(|block| block.key() < (mark.boot, mark.count))..];
            later.iter().take_while(move |it| it.end.boot == mark.boot).filter(move |it| it.parent.count < mark.count)
        })
    }

    /// The last block of a mark's boot that ends before it.
    pub fn last_before(&self, depot: &str, origins: &Origins, mark: Mark) -> Option<&Block> {
        let lasts = self
            .of(depot, Kind::Records, origins)
            .flat_map(|own| own[..own.partition_point(|it| it.key() < (mark.boot, mark.count))].last());
        lasts.filter(|block| block.end.boot == mark.boot).max_by_key(|block| block.end.count)
    }
}
