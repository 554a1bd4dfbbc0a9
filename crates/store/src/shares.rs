//! How the room is divided when there is not enough.
//!
//! Whoever uses least loses nothing, and the rest are cut to one level. So a thief only ever pushes out those who keep more than an
//! equal share. But a watched hub can invent depots, so half the room is first divided by origin.

use std::collections::BTreeMap;

use crate::block::Block;
use crate::index::{Index, Shelf};

/// How many bytes each shelf must give up for all to fit in `room`. Those that keep everything are left out.
pub fn excesses(index: &Index, room: u64) -> BTreeMap<Shelf, u64> {
    let mut origins: BTreeMap<&Option<String>, Vec<(&Shelf, u64)>> = BTreeMap::new();
    for (shelf, blocks) in index.shelves() {
        origins.entry(&shelf.origin).or_default().push((shelf, blocks.iter().map(Block::cost).sum()));
    }
    let (each, mut left, mut wants) = (room / 2 / origins.len().max(1) as u64, room, Vec::new());
    for mut shelves in origins.into_values() {
        left -= grant(&mut shelves, each);
        wants.extend(shelves);
    }
    grant(&mut wants, left);
    wants.into_iter().filter(|want| want.1 > 0).map(|(shelf, excess)| (shelf.clone(), excess)).collect()
}

/// Meets wants as evenly as `room` allows, and leaves what is unmet. Returns how much it gave.
fn grant(wants: &mut [(&Shelf, u64)], room: u64) -> u64 {
    wants.sort_by_key(|want| want.1);
    let (mut left, count) = (room, wants.len());
    for (place, (_, want)) in wants.iter_mut().enumerate() {
        let given = (*want).min(left / (count - place) as u64);
        (*want, left) = (*want - given, left - given);
    }
    room - left
}
