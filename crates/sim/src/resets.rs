//! Faults around a rebase: a copy that takes the place of a depot that is cut off, an old copy whose log had run ahead, gateways
//! that send everything again, and a second fault in the middle of the rebase.

use fastrand::Rng;
use tiertrack_query::Millis;

use super::action::Action;
use super::pick;
use super::plan::{Ending, Plan};
use super::roster::Node;

impl Plan {
    /// One seed in four has another world, which is its first with these faults added.
    pub fn with_resets(&self) -> Option<Plan> {
        let (mut plan, rng) = (self.clone(), &mut Rng::with_seed(self.seed ^ 0x2e5e_7500));
        let depot = Some(rng.usize(0..plan.roster.depots.len())).filter(|_| rng.u32(0..4) == 0)?;
        let (node, restores_roots) = (Node::Depot(depot), rng.u32(0..4) == 0);
        plan.steps.retain(|step| !matches!(step.1, Action::StartCopy { .. }));
        let mut at = rng.i64(5000..60_000);
        let mut then = |rng: &mut Rng, within: (Millis, Millis), action| {
            at += rng.i64(within.0..=within.1);
            plan.steps.push((at, action));
        };
        if restores_roots {
            then(rng, (0, 0), Action::BackupRoots);
        }
        then(rng, (0, 10_000), Action::Backup { depot });
        for _ in 0..pick(rng, &[1, 1, 2, 3]) {
            let is_displaced = rng.bool();
            if !is_displaced && rng.bool() {
                plan.true_clocks = false;
                let error = pick(rng, &[3000, 45_000, 300_000]);
                then(rng, (0, 10_000), Action::Reboot { depot, error });
                then(rng, (5000, 15_000), Action::SetClock { node, error: 0 });
            }
            then(rng, (0, 20_000), Action::cut(node, None));
            if is_displaced {
                then(rng, (5000, 20_000), Action::Displace { depot });
                if rng.u32(0..3) > 0 {
                    then(rng, (0, 5000), Action::FeedCopy { depot });
                }
                then(rng, (5000, 50_000), Action::StopCopy { depot });
                if rng.bool() {
                    then(rng, (0, 0), Action::Reboot { depot, error: 0 });
                }
            } else {
                let loss = pick(rng, &[Action::Restore { depot }, Action::Swap { depot }]);
                then(rng, (0, 3000), loss);
                then(rng, (0, 3000), Action::Start { node });
            }
            if rng.bool() {
                then(rng, (0, 3000), Action::Resend { depot });
            }
            then(rng, (0, 20_000), Action::Mend { node });
            let meanwhile = [Action::Resend { depot }, Action::Reboot { depot, error: 0 }, Action::Backup { depot }];
            let action = pick(rng, &meanwhile);
            then(rng, (0, 15_000), action);
        }
        if restores_roots {
            then(rng, (0, 30_000), Action::RestoreRoots);
        }
        plan.steps.sort_by_key(|step| step.0);
        plan.ending = Ending::Healed;
        Some(plan)
    }
}
