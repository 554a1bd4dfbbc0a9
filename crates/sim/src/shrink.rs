//! Finds the few faults that a violation needs.
//!
//! Many steps of a plan only set the timing, so that none of them can go alone. So whole families of faults are left out as well, and
//! the rest is then played under several timings.

use clap::ValueEnum;

use super::clock::DAY;
use super::families::Family;
use super::kept::Kept;
use super::plan::Plan;

/// Most plans fail under one timing in three or more, and 8 timings then miss one in 25.
const TIMINGS: u64 = 8;

/// The plan without whichever steps, queries and rules its violation does not need, or as far as it has got when time is up.
pub fn shrink(kept: Kept, has_time: &dyn Fn() -> bool) -> Kept {
    let mut shrinker = Shrinker { kept, has_time };
    // This is the cheapest way to a short plan, whose further runs cost less.
    shrinker.drop_families(1);
    shrinker.drop_one_by_one();
    while shrinker.drop_families(TIMINGS) {
        shrinker.drop_one_by_one();
    }
    shrinker.kept
}

struct Shrinker<'a> {
    /// It always fails as it did.
    kept: Kept,
    has_time: &'a dyn Fn() -> bool,
}

impl Shrinker<'_> {
    /// Returns whether any could go.
    fn drop_families(&mut self, timings: u64) -> bool {
        let before = self.kept.plan.steps.len();
        for &family in Family::value_variants() {
            self.simplify(timings, |plan| *plan = plan.clone().without(&[family]));
        }
        self.kept.plan.steps.len() < before
    }

    fn drop_one_by_one(&mut self) {
        for step in (0..self.kept.plan.steps.len()).rev() {
            self.simplify(1, |plan| _ = plan.steps.remove(step));
        }
        for name in Vec::from_iter(self.kept.plan.questions.keys().chain(self.kept.plan.rules.keys()).cloned()) {
            self.simplify(1, |plan| _ = (plan.questions.remove(&name), plan.rules.remove(&name)));
        }
        self.simplify(1, |plan| plan.unruly_sensors = false);
        self.simplify(1, |plan| plan.retention = 400 * DAY);
        self.simplify(1, |plan| plan.rebuilt_at_rest = None);
    }

    /// Keeps a change if the plan still fails as it did, under one of so many timings.
    fn simplify(&mut self, timings: u64, change: impl FnOnce(&mut Plan)) {
        let mut simpler = self.kept.clone();
        change(&mut simpler.plan);
        if format!("{:?}", simpler.plan) == format!("{:?}", self.kept.plan) {
            return;
        }
        let timings = (0..timings).take_while(|_| (self.has_time)());
        if let Some(failing) = timings.map(|timing| simpler.retimed(timing)).find(Kept::fails_as_it_did) {
            self.kept = failing;
        }
    }
}
