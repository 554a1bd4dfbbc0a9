//! A block: consecutive records of one boot, and where they lie.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Batch, Mark, Stretch, Time};
use tiertrack_records::fetch::{End, Totals, own_times, split_after};

use crate::disk::FileNo;

/// A block takes no more records once it has this many. It then decodes in a few milliseconds.
pub const FULL_BLOCK: u64 = 32_768;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// The mark before its first record, and that of its last.
    pub parent: Mark,
    pub end: Mark,
    /// As in its [`Stretch`], and the log time of its last record.
    pub after: Time,
    pub last: Time,
    /// The least and greatest of its readings' own times. The first is the greater if it has none.
    pub own_times: (Time, Time),
    pub place: Place,
}

/// A frame of a table. Or, while its records are only in a journal, `offset` is its slot in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub file: FileNo,
    pub len: u32,
    pub offset: u64,
}

impl Block {
    /// Of a stretch that [`is_sound`].
    pub fn of(stretch: &Stretch, place: Place) -> Block {
        let times = stretch.batches.iter().flat_map(own_times);
        Block {
            parent: stretch.parent,
            end: stretch.end(),
            after: stretch.after,
            last: stretch.batches.last().map_or(stretch.after, |batch| batch.logged_at),
            own_times: times.fold((Time::MAX, Time::MIN), |(least, most), time| (least.min(time), most.max(time))),
            place,
        }
    }

    /// It has no records, so it begins and ends at their mark and time.
    pub fn of_totals(&Totals { time, mark, .. }: &Totals, place: Place) -> Block {
        Block { parent: mark, end: mark, after: time, last: time, own_times: (Time::MAX, Time::MIN), place }
    }

    pub fn last_record(&self) -> End {
        End { mark: self.end, time: self.last }
    }

    /// The order in which a shelf keeps them.
    pub fn key(&self) -> (u64, u64) {
        (self.end.boot, self.end.count)
    }

    pub fn count(&self) -> u64 {
        self.end.count - self.parent.count
    }

    /// What it counts for in its depot's share: its frame, and its entry in an index.
    pub fn cost(&self) -> u64 {
        u64::from(self.place.len) + size_of::<Block>() as u64
    }

    pub fn stretch(&self, batches: Vec<Batch>) -> Stretch {
        Stretch { parent: self.parent, after: self.after, batches }
    }
}

/// Whether a stretch is of one boot, in order of log time, and has no empty batch. Tracing then always ends.
pub fn is_sound(stretch: &Stretch) -> bool {
    let times = [stretch.after].into_iter().chain(stretch.batches.iter().map(|batch| batch.logged_at));
    let add = |count: u64, batch: &Batch| count.checked_add(batch.len() as u64).filter(|&next| next > count);
    stretch.batches.first().is_some_and(|first| stretch.batches.iter().all(|batch| batch.boot == first.boot))
        && stretch.after >= -1
        && times.is_sorted()
        && stretch.batches.iter().try_fold(stretch.parent.count, add).is_some()
}

/// The same records, in stretches of no more than `most`.
pub fn split(mut stretch: Stretch, most: usize) -> Vec<Stretch> {
    let mut pieces = Vec::new();
    while stretch.len() > most {
        let count = stretch.parent.count + most as u64;
        let (piece, rest) = split_after(stretch, count);
        pieces.push(piece);
        stretch = rest;
    }
    pieces.push(stretch);
    pieces
}
