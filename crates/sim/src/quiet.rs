//! Worlds in which some depots have a `stale_after`, and a carrier drops their links when they are idle.

use fastrand::Rng;
use tiertrack_query::{Millis, StaleAfter};

use super::action::Action;
use super::pick;
use super::plan::{Ending, Plan};
use super::roster::Roster;

/// Most are short, so that a seed's faults meet many reports.
const LENGTHS: [Millis; 8] = [12_000, 20_000, 20_000, 30_000, 30_000, 60_000, 60_000, 300_000];

impl Plan {
    /// One seed in three runs one of its other worlds again like that.
    pub fn with_quiet_depots(others: &[Plan]) -> Option<Plan> {
        let rng = &mut Rng::with_seed(others.first()?.seed ^ 0x57a1_eaf7);
        let mut plan = others[rng.usize(0..others.len())].clone();
        (rng.u32(0..3) == 0).then_some(())?;
        let (usual, share) = (pick(rng, &LENGTHS), pick(rng, &[2, 3, 4]));
        for depot in plan.roster.depots.iter_mut().filter(|_| rng.u32(0..4) < share) {
            depot.stale_after = usual.try_into().expect("it is in range");
        }
        let end = plan.steps.last().map_or(0, |step| step.0).min(120_000) + 20_000;
        for _ in 0..if plan.ending == Ending::Calm { 0 } else { pick(rng, &[0, 0, 1, 3]) } {
            let (depot, other) = (rng.usize(0..plan.roster.depots.len()), pick(rng, &LENGTHS));
            plan.steps.push((rng.i64(0..end), Action::SetStaleAfter { depot, millis: pick(rng, &[10_000, other]) }));
        }
        plan.steps.sort_by_key(|step| step.0);
        Some(plan)
    }
}

impl Roster {
    pub fn most_leeway(&self) -> Millis {
        self.depots.iter().map(|depot| depot.stale_after).max().map_or(0, StaleAfter::leeway)
    }
}
