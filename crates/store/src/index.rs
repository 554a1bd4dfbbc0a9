//! Which blocks there are, by depot.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::Mark;

use crate::block::{Block, FULL_BLOCK};

/// With the limit for an origin, this keeps a thief from filling memory with small blocks.
const MOST_SMALL_IN_SHELF: usize = 32_768;
/// A shelf of more blocks than this loses its oldest, and is refused at twice as many. If they are full, that is 4 billion records.
const KEPT_IN_SHELF: usize = 131_072;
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
            Some(own) if own.len() < MOST_SMALL_IN_SHELF => true,
            Some(own) => {
                let small = own.iter().filter(|block| block.count() < FULL_BLOCK / 2);
                own.len() < 2 * KEPT_IN_SHELF && small.count() < MOST_SMALL_IN_SHELF
            }
            None => shelf.origin.is_none() || shelves < MOST_WATCHED_SHELVES,
        };
        has_room && blocks < MOST_FROM_ORIGIN
    }

    /// The shelves that have too many blocks, each with the bytes that it is to give up.
    pub fn overlong(&self) -> impl Iterator<Item = (Shelf, u64)> {
        let shelves = self.shelves.iter().filter(|(_, own)| own.len() > KEPT_IN_SHELF);
        shelves.map(|(shelf, own)| (shelf.clone(), own.iter().map(Block::cost).sum::<u64>() / 16))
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::Place;

    /// How many blocks of so many records one shelf takes, and how many it had when it was first told to give some up.
    fn fill(records: u64) -> (usize, Option<usize>) {
        let (mut index, shelf) = (Index::default(), Shelf { depot: "d1".into(), kind: Kind::Records, origin: None });
        let block = |no: usize| {
            let [parent, end] = [no, no + 1].map(|no| Mark { count: no as u64 * records, boot: 1 });
            Block { parent, end, after: 0, last: 0, own_times: (0, 0), place: Place::default() }
        };
        let mut overlong_at = None;
        while index.has_room_for(&shelf) {
            index.insert(shelf.clone(), (index.blocks()..).take(4096).map(block));
            overlong_at = overlong_at.or(index.overlong().next().map(|_| index.blocks()));
        }
        (index.blocks(), overlong_at)
    }

    #[test]
    fn a_large_depot_has_room_for_its_week_and_loses_its_oldest_records_before_new_ones_are_refused() {
        let week_of_5000_sensors = 5000 * 7 * 86_400 / FULL_BLOCK as usize;
        let (taken, overlong_at) = fill(FULL_BLOCK);
        assert!(overlong_at.is_some_and(|at| week_of_5000_sensors < at && at < taken), "{overlong_at:?} of {taken}");
        assert_eq!(fill(40), (MOST_SMALL_IN_SHELF, None));
    }
}
