//! `copied_to` never passes `covered_to`, and keeps up with it except behind a backlog or a full disk.

use super::faults::{Fault, Faults};
use super::fleet::{Depot, Fleet};
use super::record::Sighting;
use super::violation::{Kind, Violations};
use super::{GRACE, Ms};

/// A report does not wait long for a slow sync, so `copied_to` may trail by a few beats. How often it does is measured.
const MOST_LAG: Ms = 10_000;
/// A backlog's readings are copied at least this fast.
const READINGS_PER_MS: u64 = 5;

/// What [`check`] measured.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    /// States of a source in which `copied_to` should have been `covered_to`, and those of them in which it was not.
    pub current: u64,
    pub trailing: u64,
}

impl Outcome {
    pub fn merge(&mut self, other: Outcome) {
        (self.current, self.trailing) = (self.current + other.current, self.trailing + other.trailing);
    }
}

/// Sources with no `copied_to` at all are an earlier release's, which promised none.
pub fn check(fleet: &Fleet, depot: usize, sightings: &[Sighting], faults: &Faults, found: &mut Violations) -> Outcome {
    let entry @ Depot { name, stale_after, .. } = &fleet.depots[depot];
    let full_disks = Vec::from_iter(faults.outages.iter().map(|it| &it.1).filter(|it| it.fault == Fault::FullStore));
    let (mut outcome, mut backlog_until, mut before) = (Outcome::default(), Ms::MIN, (None, 0));
    for Sighting { source, from, .. } in sightings {
        let Some(copied_to) = source.copied_to else { continue };
        if copied_to > source.covered_to {
            found.add(Kind::Copy, *from, || format!("{name} is copied past its coverage: {source:?}"));
        }
        let (covered_to, readings) = std::mem::replace(&mut before, (source.covered_to, source.readings));
        let takes = (source.readings.saturating_sub(readings) / READINGS_PER_MS) as Ms;
        if source.stale || covered_to < source.covered_to.map(|to| to - stale_after) || takes > MOST_LAG / 10 {
            backlog_until = backlog_until.max(from + GRACE) + takes;
        }
        let has_room = full_disks.iter().all(|it| !(it.from..it.to + GRACE).contains(from));
        if *from > backlog_until && has_room && faults.is_owed(depot, *from) {
            outcome.merge(Outcome { current: 1, trailing: u64::from(copied_to != source.covered_to) });
            if copied_to < source.covered_to.map(|to| to - MOST_LAG - entry.leeway()) {
                found.add(Kind::Copy, *from, || format!("{name} is current, but is not being copied: {source:?}"));
            }
        }
    }
    outcome
}
