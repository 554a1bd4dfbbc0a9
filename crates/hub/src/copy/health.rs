//! What the root is told of this hub's disk.

use tiertrack_protocol::enrolment::DiskFault;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_store::Health;

use crate::Hub;

/// A fault is shown for this long after it was last seen: long enough to page, with the root's and Alertmanager's waits.
const DISK_FAULT_STANDS: Duration = Duration::from_secs(120);
/// A store that has owed an answer for this long has hung. Opening the largest takes about a second.
const DISK_HANGS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Faults {
    health: Health,
    /// When the store last failed, found damage and was short of room.
    seen_at: [Option<Mono>; 3],
}

impl Faults {
    /// Returns whether the store has found more damage.
    pub fn note(&mut self, clock: Mono, health: &Health) -> bool {
        let was = std::mem::replace(&mut self.health, health.clone());
        let signs = [
            health.failure.is_some() || was.failure.is_some(),
            health.damaged > was.damaged,
            health.refused > was.refused || health.evicted > was.evicted,
        ];
        self.seen_at.iter_mut().zip(signs).filter(|it| it.1).for_each(|(at, _)| *at = Some(clock));
        signs[1]
    }

    /// It changes whenever the store may have lost something.
    pub fn damaged(&self) -> u64 {
        self.health.damaged
    }
}

impl Hub {
    /// The gravest thing that is wrong with its disk, or lately was. So one that comes and goes costs the root little.
    pub fn disk_fault(&self) -> Option<DiskFault> {
        let Faults { health, seen_at } = &self.copy.faults;
        let [has_failed, is_damaged, is_short] =
            seen_at.map(|at| at.is_some_and(|at| self.clock - at < DISK_FAULT_STANDS));
        let faults = [
            (has_failed || health.failure.is_some(), DiskFault::Failing),
            (self.copy.waiting_since().is_some_and(|at| self.clock - at >= DISK_HANGS), DiskFault::Hung),
            (is_damaged, DiskFault::Damaged),
            (is_short, DiskFault::ShortOfRoom),
        ];
        faults.into_iter().find_map(|(stands, fault)| stands.then_some(fault))
    }
}
