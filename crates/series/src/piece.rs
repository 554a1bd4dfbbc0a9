//! What is handed to the archive: a stretch of one depot's log that the root has confirmed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Batch, Facts, Mark, Reading, Record, Time, Version};

use crate::Ranges;

/// The most lost stretches in one piece, which bounds the memory of whoever merges or reads it.
pub const MOST_STRETCHES: usize = 1024;
/// A piece ends at the first new log time after this many records: 40 minutes of a Coldway depot.
pub const PIECE_RECORDS: usize = 100_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Piece {
    /// It accounts for the log times that are later than `after`, up to and including `to`.
    pub after: Time,
    pub to: Time,
    /// The parts of that stretch that nobody in reach has, or has all of.
    pub lost: Ranges,
    /// And those in which, as the log itself says, readings may have been destroyed before they counted.
    pub destroyed: Ranges,
    /// The marks before and after its records. `None` if it has none, and they are not known.
    pub marks: Option<(Mark, Mark)>,
    pub fleets: Fleets,
    pub batches: Vec<Batch>,
}

/// The readings that count in a batch: those in order, and then the late ones.
pub fn readings_in(batch: &Batch) -> impl Iterator<Item = Reading> {
    batch.readings.iter().copied().chain(late_readings(&batch.others))
}

pub(crate) fn late_readings(records: &[Record]) -> impl Iterator<Item = Reading> {
    records.iter().filter_map(|record| if let Record::Late { reading, .. } = record { Some(*reading) } else { None })
}

/// Versions of the fleet, each with the log time from which it was in force at a depot. The first stands for earlier times too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fleets(pub Vec<(Time, Version)>);

impl Fleets {
    pub fn of(facts: &Facts) -> Fleets {
        let mut fleets = facts.earlier_fleets.clone();
        fleets.extend(facts.heard.iter().map(|(time, heard)| (*time, heard.fleet)));
        fleets.dedup_by_key(|it| it.1);
        Fleets(fleets)
    }

    pub fn at(&self, time: Time) -> Option<Version> {
        self.0.get(self.place(time)).map(|it| it.1)
    }

    /// Those that the log times after `after`, up to `to`, need.
    pub fn between(&self, after: Time, to: Time) -> Fleets {
        Fleets(self.0.iter().take(self.place(to) + 1).skip(self.place(after.saturating_add(1))).copied().collect())
    }

    /// Goes on with `later`, for the log times after `after`.
    pub fn extend(&mut self, after: Time, later: &Fleets) {
        self.0.extend(
            later.0.iter().zip(0..).map(|(&(time, it), place)| (if place == 0 { after + 1 } else { time }, it)),
        );
        self.0.dedup_by_key(|it| it.1);
    }

    fn place(&self, time: Time) -> usize {
        self.0.partition_point(|it| it.0 <= time).saturating_sub(1)
    }
}

/// When a piece ended, if its log was ahead of the network's time.
#[derive(Clone, Debug)]
pub struct Dated {
    pub depot: String,
    pub log_time: Time,
    pub date: Time,
}

/// A piece, as a hub hands it to the archive.
#[derive(Clone, Debug)]
pub struct Upload {
    pub depot: String,
    /// The names of its sensors by their numbers in the log, and empty where the root knows none. It can store readings under no other.
    pub sensors: Arc<[String]>,
    pub piece: Piece,
}

impl Upload {
    /// Whether each of its proofs is for the names that it has.
    pub fn has_signed_names(&self) -> bool {
        let mut names = Vec::from_iter(self.piece.batches.iter().filter_map(Batch::proof).map(|proof| &proof.names));
        names.dedup();
        names.iter().all(|names| names.spelled_out(&self.sensors).has_true_digests())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fleets_that_are_cut_and_joined_give_each_log_time_its_version() {
        let whole = Fleets(vec![(3, 1), (5, 4), (6, 2), (9, 7)]);
        for cut in 0..11 {
            let mut joined = whole.between(-1, cut);
            joined.extend(cut, &whole.between(cut, 12));
            assert!((0..=12).all(|time| joined.at(time) == whole.at(time)), "{cut}: {joined:?}");
        }
        assert_eq!((whole.between(6, 8), Fleets::default().at(0)), (Fleets(vec![(6, 2)]), None));
    }
}
