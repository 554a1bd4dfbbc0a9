//! `chaos --variant resend`: many depots are wiped, put back and cloned, again and again, and their gateways send everything again.

use rand::Rng;

use super::schedule::{Planner, Target};
use tiertrack_check::GRACE;
use tiertrack_check::faults::Fault;

/// One depot in this many has these faults, so that each has several.
const PRONE: usize = 10;

impl Planner<'_> {
    pub(super) fn resend(&mut self) {
        let prone = self.fleet.depots.len().div_ceil(PRONE);
        for _ in 0..2 + prone / 10 {
            self.lane(500..4000, &[Fault::Wipe, Fault::OldCopy], |planner, fault, from, length| {
                let depot = planner.rng.random_range(0..prone) * PRONE;
                planner.add(Target::Depot(depot), fault, from, length / 4);
            });
            self.clones(&[], 1000..GRACE);
        }
    }
}
