//! Faults that the other worlds keep apart, all at one depot: lost disks, old copies, damage, a copy that runs before, through
//! and after an outage, clocks that are days out, and roots that are restored again and again. They come on top of a seed's own
//! faults, corrections and richer queries.

use fastrand::Rng;
use tiertrack_query::Millis;

use super::action::Action;
use super::clock::{DAY, HOUR};
use super::hub_disks::DiskFault;
use super::pick;
use super::plan::{Ending, Plan};
use super::roster::Node;

/// On both sides of the rules at 25 hours and at 7 days.
const CLOCK_ERRORS: [Millis; 6] = [-40 * DAY, -26 * HOUR, 5 * HOUR, 26 * HOUR, 8 * DAY, 40 * DAY];

impl Plan {
    /// One seed in eight has such a world.
    pub fn with_everything(&self) -> Option<Plan> {
        let rng = &mut Rng::with_seed(self.seed ^ 0xe7e2_7000);
        let depot = Some(rng.usize(0..self.roster.depots.len().min(3))).filter(|_| rng.u32(0..8) == 0)?;
        let plan = self.with_corrections().or_else(|| self.with_richer_queries()).unwrap_or_else(|| self.clone());
        let mut plan = plan.with_wrong_boots().unwrap_or(plan);
        let (mut at, restores) = (rng.i64(15_000..70_000), rng.bool());
        plan.steps.retain(|step| !matches!(step.1, Action::StartCopy { .. }));
        plan.steps.extend([(rng.i64(0..at), Action::Backup { depot }), (at, Action::BackupRoots)]);
        for _ in 0..rng.u32(2..=7) {
            for action in plan.episode(rng, depot, restores) {
                let longest = pick(rng, &[300, 3000, 15_000, 40_000]);
                at += rng.i64(0..longest);
                plan.true_clocks &= !matches!(action, Action::SetClock { .. });
                plan.steps.push((at, action));
            }
        }
        plan.steps.sort_by_key(|step| step.0);
        (plan.ending, plan.may_damage_nothing) = (Ending::Healed, true);
        Some(plan)
    }

    /// A world with no faults but those of one depot's disks, and the loss of its hubs' copies in between. Other worlds seldom have a hole.
    pub fn with_holes(&self) -> Plan {
        let rng = &mut Rng::with_seed(self.seed ^ 0x401e_5000);
        let (depot, mut at) = (rng.usize(0..self.roster.depots.len().min(3)), rng.i64(10_000..40_000));
        let mut steps = vec![(rng.i64(0..at), Action::Backup { depot })];
        let mut lost_hubs = Vec::from_iter(0..self.roster.hubs.len());
        for _ in 0..rng.u32(2..=4) {
            lost_hubs.retain(|_| rng.u32(0..8) > 0);
            let fault = pick(rng, &[DiskFault::Lost, DiskFault::Full, DiskFault::Damaged]);
            let mut actions = Vec::new();
            for &hub in &lost_hubs {
                let (node, strike) = (Node::Hub(hub), Action::HubDisk { hub, fault });
                let steps_of_hub = [Action::Unplug { node }, strike, Action::Start { node }];
                steps.extend(
                    steps_of_hub.into_iter().filter(|it| fault == DiskFault::Lost || *it == strike).map(|it| (at, it)),
                );
                actions.push(Action::HubDisk { hub, fault: DiskFault::Well });
            }
            actions.extend(self.episode(rng, depot, false));
            actions.retain(|it| !matches!(it, Action::Reboot { .. } | Action::SetClock { .. }));
            if rng.bool() {
                actions.sort_by_key(|it| matches!(it, Action::HubDisk { .. }));
            }
            for action in actions {
                let longest = pick(rng, &[300, 3000, 15_000]);
                at += rng.i64(0..longest);
                steps.push((at, action));
            }
            at += rng.i64(0..30_000);
        }
        Plan { steps, ending: Ending::Healed, may_damage_nothing: true, ..self.clone() }
    }

    fn episode(&self, rng: &mut Rng, depot: usize, restores: bool) -> Vec<Action> {
        let node = Node::Depot(depot);
        let (cut, mend, start) = (Action::cut(node, None), Action::Mend { node }, Action::Start { node });
        let loss = pick(rng, &[Action::Restore { depot }, Action::Swap { depot }, Action::Wipe { depot }]);
        let damage = Action::Damage { depot, percent: pick(rng, &[0, 50, 90, 100]), batches: pick(rng, &[1, 3, 20]) };
        let at_end = Action::DamageEnd { depot, batches: pick(rng, &[0, 1, 5]), spared: pick(rng, &[0, 2]) };
        let damage = pick(rng, &[damage, damage, at_end]);
        let (displace, stop_copy) = (Action::Displace { depot }, Action::StopCopy { depot });
        match rng.u32(0..if restores { 14 } else { 10 }) {
            0 => vec![Action::Backup { depot }],
            1 | 2 => vec![loss, start],
            3 => vec![cut, loss, start, Action::Resend { depot }, mend],
            4 => vec![damage],
            5 => vec![cut, damage, mend],
            6 => vec![cut, displace, Action::FeedCopy { depot }, mend, stop_copy],
            7 => vec![displace, pick(rng, &[Action::FeedCopy { depot }, cut]), cut, mend, stop_copy],
            8 => vec![Action::Reboot { depot, error: pick(rng, &CLOCK_ERRORS) }, Action::SetClock { node, error: 0 }],
            9 => {
                let (node, error) = (self.any_node(rng), pick(rng, &CLOCK_ERRORS));
                vec![Action::SetClock { node, error }, Action::SetClock { node, error: 0 }]
            }
            10 => vec![Action::BackupRoots],
            11 => vec![loss, Action::RestoreRoots, start],
            12 => {
                let (swap, restore) = (Action::SwapRootBackups, Action::RestoreRoots);
                vec![Action::BackupRoots, swap, restore, loss, start, swap, restore]
            }
            _ => vec![Action::RestoreRoots],
        }
    }
}
