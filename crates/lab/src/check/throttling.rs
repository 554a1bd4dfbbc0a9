//! How much of promise 6 a run waived by calling hubs `throttled`.
//!
//! The system itself says who is throttled, and that excuses it. So a clean run means little without these figures.

use std::ops::{Add, Range};

use super::Ms;
use super::faults::Faults;
use super::fleet::Fleet;
use super::record::{Answered, Source, Watched};

/// Seconds, added up over depots. Each count is a part of the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Excuses {
    /// The depot had had a path for 30 s.
    pub owed: u64,
    /// Its hub was named, so it could have been stale with no blame.
    pub waived: u64,
    /// It was stale.
    pub used: u64,
    /// Only its home was named, and not the hub that it was shown under.
    pub used_by_home: u64,
}

/// The contract says "its hub" both of a depot's home and of the one that it last came through. Either will do.
pub(super) fn excuses(answer: &Answered, source: &Source, home: usize) -> bool {
    answer.throttled.iter().any(|&hub| Some(hub) == source.hub || hub as usize == home)
}

impl Excuses {
    pub(super) fn of_depot(fleet: &Fleet, depot: usize, watched: &Watched, faults: &Faults) -> Excuses {
        let seconds = watched.answers.chunk_by(|a, b| a.received / 1000 == b.received / 1000).map(|all| &all[0]);
        let count = |answer: &Answered| {
            let source = watched.depots[depot].source_at(answer.moment)?;
            let waived = excuses(answer, source, fleet.depots[depot].home);
            let used = waived && source.stale;
            let by_home = used && source.hub.is_some_and(|hub| !answer.throttled.contains(&hub));
            Some(Excuses { owed: 1, waived: waived.into(), used: used.into(), used_by_home: by_home.into() })
        };
        seconds
            .filter(|answer| faults.is_owed(depot, answer.moment))
            .filter_map(count)
            .fold(Excuses::default(), Add::add)
    }
}

impl Add for Excuses {
    type Output = Excuses;

    fn add(self, other: Excuses) -> Excuses {
        Excuses {
            owed: self.owed + other.owed,
            waived: self.waived + other.waived,
            used: self.used + other.used,
            used_by_home: self.used_by_home + other.used_by_home,
        }
    }
}

/// The stretches in which every answer named this hub.
pub fn spells(answers: &[Answered], hub: usize) -> Vec<Range<Ms>> {
    let names = |answer: &Answered| answer.throttled.contains(&(hub as u32));
    let runs = answers.chunk_by(|a, b| names(a) == names(b)).filter(|run| names(&run[0]));
    runs.map(|run| run[0].received..run[run.len() - 1].received).collect()
}
