//! What `chaos --variant harsh` adds to the faults of plain chaos, all of which it keeps.
//!
//! Kills become power cuts, and clocks are stepped. The roots are restored from a backup, bits are flipped in roots' and
//! depots' files, depots trim their logs and are cloned, and nodes boot with clocks that are years out.

use std::ops::Range;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::clock::now;
use super::network::Network;
use super::plan::Plan;
use super::schedule::{self, COPY_AGE, LULL_EVERY, Planned, Planner, REST, Target};
use tiertrack_check::faults::{Fault, Outage};
use tiertrack_check::fleet::Fleet;
use tiertrack_check::{GRACE, Ms};

/// Each costs a loop device.
const RIGGED_DEPOTS: usize = 50;
/// A node reads its clock's offset once a second, and may first have to start. It must run this long to show a step.
const STEP_SHOWS_WITHIN: Ms = 4000;
/// Long enough that the node is owed progress while its clock is still wrong.
const WRONG_YEAR: Range<Ms> = GRACE + 10_000..2 * GRACE;
/// The alarm `clock` takes 15 s, and this leaves room for the node's other faults and the roots'.
pub const CLOCK_NAMED_WITHIN: Ms = 4 * GRACE;
/// How long a node is down when it is stopped only so that something can be done to it.
const RESTART: Range<Ms> = 1000..3000;
/// Three roots must all have caught up between a fault that is fitted in and the next of chaos's own.
const ROOTS_CATCH_UP: Ms = 17_000;
/// From a depot's start on another disk until it is welcomed, unless the limit delays that. And from then until it has rebased.
const REBASE_BEGINS_WITHIN: Ms = 15_000;
pub const REBASE_TAKES: Ms = 800;

/// A depot trims whole segments, of readings over a day old, once a minute. So some depots begin the run by uploading
/// old history, enough to fill a few segments. A depot keeps what an open window needs, and one query's window is a week.
pub const HISTORY_SECONDS: u32 = 10;
pub const HISTORY_AGE: Ms = 8 * 86_400_000;
pub const HISTORY_READINGS_PER_SECOND: usize = 24_000;
const RETENTION: &str = "10s";
const TRIMMED_BY: Ms = 75_000;
const TRIMMED_DEPOTS: usize = 2;
/// The first depots to be damaged have a history too, so that a flip can meet a sealed segment.
const DAMAGED_WITH_HISTORY: usize = 4;

/// The first backup comes before the history, so that only the vault can tell restored roots of readings that have been trimmed.
const FIRST_BACKUP: Ms = 1000;
const BACKUP_AGE: Ms = 60_000;

/// The depots that get a clock and a disk of their own, as every hub and root does.
fn rigged_depots(fleet: &Fleet) -> impl Iterator<Item = usize> {
    (0..fleet.depots.len()).step_by(fleet.depots.len().div_ceil(RIGGED_DEPOTS))
}

/// Starts again the nodes that need a clock, a disk or a retention of their own. Returns the roots' restarts, which the checker must
/// know of: they lose their proof that quiet depots have confirmed in.
pub async fn rig_up(network: &mut Network, fleet: &Fleet, plan: &Plan) -> Result<Vec<Outage>> {
    let (depots, schedule): (Vec<_>, _) = (rigged_depots(fleet).collect(), schedule::draw(fleet, plan));
    let mut rigged = Vec::new();
    for (place, node) in network.nodes.nodes.iter_mut().enumerate() {
        let depot = fleet.depot(&node.name);
        if depot.is_some_and(|depot| targets(&schedule, Fault::Trim).any(|it| it == Target::Depot(depot))) {
            node.command.extend(["--retention", RETENTION].map(String::from));
        }
        rigged.extend(depot.is_none_or(|depot| depots.contains(&depot)).then_some(place));
    }
    let from = now();
    network.rig_up(&rigged).await?;
    let restart = |root: &String| Outage { node: root.clone(), fault: Fault::Kill, from, to: now() };
    Ok(network.nodes.roots.iter().map(restart).collect())
}

pub fn has_history(schedule: &[Planned], depot: usize) -> bool {
    let damaged = targets(schedule, Fault::Damage).filter(|target| matches!(target, Target::Depot(_)));
    targets(schedule, Fault::Trim).chain(damaged.take(DAMAGED_WITH_HISTORY)).any(|it| it == Target::Depot(depot))
}

/// When the backup is taken for a restore that begins at `restore`.
pub fn backup_time(restore: Ms) -> Ms {
    if restore < LULL_EVERY { FIRST_BACKUP } else { restore - BACKUP_AGE }
}

/// The place in the schedule of the power cut that is meant for the rebase which follows this fault.
pub fn cut_in_rebase_after(schedule: &[Planned], id: usize) -> Option<usize> {
    let loss = Some(&schedule[id])
        .filter(|it| matches!((it.target, it.fault), (Target::Depot(_), Fault::Wipe | Fault::OldCopy)))?;
    let wanted = (loss.target, Fault::PowerLoss, loss.during.end + REBASE_BEGINS_WITHIN);
    schedule.iter().position(|it| (it.target, it.fault, it.during.start) == wanted)
}

fn targets(schedule: &[Planned], fault: Fault) -> impl Iterator<Item = Target> {
    schedule.iter().filter(move |it| it.fault == fault).map(|it| it.target)
}

fn overlap(a: &Range<Ms>, b: &Range<Ms>) -> bool {
    a.start < b.end && b.start < a.end
}

impl Planner<'_> {
    pub(super) fn harsh(&mut self) {
        let depots: Vec<_> = rigged_depots(self.fleet).map(Target::Depot).collect();
        self.power_cuts_and_clock_steps(&depots);
        let restores = self.root_faults();
        self.trims(&depots);
        self.clones(&restores, GRACE..2 * GRACE);
        self.damaged_depots();
        self.wrong_years(&depots);
        self.lasting_wrong_clocks(&depots);
        self.power_cuts_in_rebases(&depots);
        self.keep_clock_faults_that_can_show();
    }

    /// Each is planned for the latest moment, and the injector brings it forward. A hub needs none, since it is always copying.
    fn power_cuts_in_rebases(&mut self, depots: &[Target]) {
        for Planned { target, fault, during } in self.planned.clone() {
            if matches!(fault, Fault::Wipe | Fault::OldCopy) && depots.contains(&target) {
                let down = self.restart_at(during.end + REBASE_BEGINS_WITHIN);
                let is_in_the_way =
                    |it: &Planned| it.target == target && overlap(&it.during, &(during.end..down.end + REST));
                if down.end <= self.stop_after(during.start) && !self.planned.iter().any(is_in_the_way) {
                    self.planned.push(Planned { target, fault: Fault::PowerLoss, during: down });
                }
            }
        }
    }

    /// Clocks are wrong for a while, often as their node restarts.
    fn power_cuts_and_clock_steps(&mut self, depots: &[Target]) {
        for planned in self.planned.iter_mut().filter(|planned| planned.fault == Fault::Kill) {
            if !matches!(planned.target, Target::Depot(_)) || depots.contains(&planned.target) {
                planned.fault = Fault::PowerLoss;
            }
        }
        for _ in 0..2 {
            self.lane(1000..8000, &[Fault::Clock, Fault::PowerLoss], |planner, fault, from, length| {
                let depot = *depots.choose(&mut planner.rng).expect("a fleet has depots");
                planner.add(depot, fault, from, length);
                if fault == Fault::Clock && planner.rng.random_bool(0.5) {
                    let other = *[Fault::PowerLoss, Fault::Cut].choose(&mut planner.rng).expect("there are two");
                    planner.add(depot, other, from + length / 4, length / 4);
                }
            });
        }
        let (hubs, roots) = (self.fleet.hubs.len(), self.plan.roots());
        self.lane(5000..25_000, &[Fault::Clock], |planner, fault, from, length| {
            let hub = planner.rng.random_range(0..hubs);
            planner.add(Target::Hub(hub), fault, from, length);
        });
        self.lane(30_000..120_000, &[Fault::Clock], |planner, fault, from, length| {
            let root = planner.rng.random_range(0..roots);
            planner.add(Target::Root(root), fault, from, length);
        });
        // A root that starts with a wrong clock must go by the time that it or the others have kept.
        for Planned { target, fault, during } in self.planned.clone() {
            if matches!(target, Target::Root(_)) && fault.kills() && self.rng.random_bool(0.5) {
                self.add(target, Fault::Clock, during.start, during.end - during.start + 2 * REST);
            }
        }
    }

    /// Adds every one of these faults at its full length, or none. Returns whether it did.
    fn add_all(&mut self, faults: &[(Target, Fault, Range<Ms>)]) -> bool {
        let before = self.planned.len();
        for (target, fault, during) in faults {
            self.add(*target, *fault, during.start, during.end - during.start);
        }
        let fit = self.planned[before..].iter().map(|it| &it.during).eq(faults.iter().map(|it| &it.2));
        if !fit {
            self.planned.truncate(before);
        }
        fit
    }

    fn restart_at(&mut self, from: Ms) -> Range<Ms> {
        from..from + self.rng.random_range(RESTART)
    }

    fn boot_in_a_wrong_year(&mut self, target: Target, down: Range<Ms>, until: Ms) -> bool {
        let until = (down.end + self.rng.random_range(WRONG_YEAR)).min(until);
        let wrong = down.start..until.min(self.stop_after(down.start));
        wrong.end >= down.end + REST
            && self.add_all(&[(target, Fault::PowerLoss, down), (target, Fault::WrongYear, wrong)])
    }

    /// The moments at which a root can be restarted without meeting another root's fault, or its aftermath.
    fn root_slots(&mut self) -> Vec<Range<Ms>> {
        let of_roots = self.planned.iter().filter(|it| matches!(it.target, Target::Root(_) | Target::Leader));
        let needs = |it: &Planned| {
            let before = if it.fault == Fault::OldCopy { COPY_AGE + REST } else { ROOTS_CATCH_UP };
            it.during.start - before..it.during.end + REST
        };
        let mut busy: Vec<_> = of_roots.filter(|it| it.fault.takes_out()).map(needs).collect();
        busy.extend([0..REST, self.end..Ms::MAX]);
        busy.sort_by_key(|it| it.start);
        let (mut slots, mut free_from) = (Vec::new(), 0);
        for next in busy {
            if free_from + RESTART.end <= next.start {
                let from = self.rng.random_range(free_from..=next.start - RESTART.end);
                slots.push(self.restart_at(from));
            }
            free_from = free_from.max(next.end);
        }
        slots
    }

    /// One restore between each two lulls. The other slots take turns to damage a root and to give one a wrong year.
    /// Returns the time from each backup to the end of its restore.
    fn root_faults(&mut self) -> Vec<Range<Ms>> {
        let roots: Vec<_> = (0..self.plan.roots()).map(Target::Root).collect();
        let (mut restores, mut others) = (Vec::<Range<Ms>>::new(), Vec::new());
        for slot in self.root_slots() {
            let is_due = slot.start % LULL_EVERY > TRIMMED_BY
                && restores.last().is_none_or(|last| last.end / LULL_EVERY < slot.start / LULL_EVERY);
            let all: Vec<_> = roots.iter().map(|&root| (root, Fault::Restore, slot.clone())).collect();
            if is_due && self.add_all(&all) {
                restores.push(backup_time(slot.start)..slot.end);
            } else {
                others.push(slot);
            }
        }
        let mut is_damage = true;
        for slot in others {
            // The first root to be restored is alone for a moment, and so has nobody to tell it the year.
            let next_restore = restores.iter().map(|it| it.end - RESTART.end).find(|&at| at > slot.start);
            let mut in_turn = roots.iter().cycle().skip(self.rng.random_range(0..roots.len())).take(roots.len());
            is_damage ^= in_turn.any(|&root| match is_damage {
                true => self.add_all(&[(root, Fault::Damage, slot.clone())]),
                false => self.boot_in_a_wrong_year(root, slot.clone(), next_restore.unwrap_or(Ms::MAX)),
            });
        }
        restores
    }

    /// One of `depots` that has no fault `during` some time, and whose log nothing else destroys: the checker follows one
    /// such event for each depot.
    fn undisturbed(&mut self, depots: &[Target], during: Range<Ms>) -> Option<Target> {
        let is_in_the_way = |it: &&Planned| {
            matches!(it.fault, Fault::Wipe | Fault::OldCopy | Fault::Damage | Fault::Trim | Fault::Clone)
                || overlap(&it.during, &during)
        };
        let taken: Vec<_> = self.planned.iter().filter(is_in_the_way).map(|it| it.target).collect();
        let free: Vec<_> = depots.iter().filter(|depot| !taken.contains(depot)).collect();
        free.choose(&mut self.rng).map(|depot| **depot)
    }

    /// They are left alone until their first chance to trim. But a change of queries or a wrong clock may put that off,
    /// so how much they have trimmed is looked at only when every other fault is over.
    fn trims(&mut self, depots: &[Target]) {
        for _ in 0..TRIMMED_DEPOTS {
            if let Some(target) = self.undisturbed(depots, 0..TRIMMED_BY).filter(|_| self.end > TRIMMED_BY) {
                self.planned.push(Planned { target, fault: Fault::Trim, during: 0..self.end + 2 * REST });
            }
        }
    }

    fn all_depots(&self) -> Vec<Target> {
        (0..self.fleet.depots.len()).map(Target::Depot).collect()
    }

    /// Half of them have been offline for a while, so that their newest readings are not covered.
    fn damaged_depots(&mut self) {
        let depots = self.all_depots();
        // Each depot is damaged once at most, so a small fleet must not be used up early in a long run.
        let longest_gap = (4 * self.end / depots.len() as Ms).max(8000);
        self.lane(1000..longest_gap, &[Fault::Damage], |planner, fault, from, length| {
            let down = planner.restart_at(from + length);
            let Some(depot) = planner.undisturbed(&depots, from - REST..down.end + REST) else { return };
            let offline = (depot, Fault::Drop, from..down.end);
            let count = planner.rng.random_range(1..=2);
            planner.add_all(&[(depot, fault, down), offline][..count]);
        });
    }

    /// Nobody can tell a copy from an old disk unless the real depot is reporting, to roots that remember it.
    pub(super) fn clones(&mut self, restores: &[Range<Ms>], gap: Range<Ms>) {
        let depots = self.all_depots();
        self.lane(gap, &[Fault::Clone], |planner, fault, from, length| {
            let during = from..from + length.max(2 * REST);
            let around = during.start - GRACE..during.end + REST;
            if !restores.iter().any(|restore| around.contains(&restore.end))
                && let Some(depot) = planner.undisturbed(&depots, around)
            {
                planner.add_all(&[(depot, fault, during)]);
            }
        });
    }

    fn wrong_years(&mut self, depots: &[Target]) {
        let hubs: Vec<_> = (0..self.fleet.hubs.len()).map(Target::Hub).collect();
        for (nodes, gap) in [(depots, 1000..8000), (&hubs, 2 * GRACE..4 * GRACE)] {
            self.lane(gap, &[Fault::WrongYear], |planner, _, from, _| {
                let (down, first) = (planner.restart_at(from), planner.rng.random_range(0..nodes.len()));
                for &node in nodes.iter().cycle().skip(first).take(nodes.len()) {
                    let is_cloned = |it: &Planned| (it.target, it.fault) == (node, Fault::Clone);
                    if !planner.planned.iter().any(is_cloned)
                        && planner.boot_in_a_wrong_year(node, down.clone(), Ms::MAX)
                    {
                        break;
                    }
                }
            });
        }
    }

    /// One root, one hub and one depot have a wrong clock for long enough to be named, if any has the time to spare. A root's overlaps
    /// with the others' short faults, so that most roots' clocks are wrong for a while.
    fn lasting_wrong_clocks(&mut self, depots: &[Target]) {
        let (roots, hubs) = ((0..self.plan.roots()).map(Target::Root), (0..self.fleet.hubs.len()).map(Target::Hub));
        for nodes in [roots.collect(), hubs.collect(), depots.to_vec()] {
            let starts = (REST..self.end).step_by(REST as usize);
            for (from, &node) in starts.flat_map(|from| nodes.iter().map(move |node| (from, node))) {
                let during = from..from + CLOCK_NAMED_WITHIN;
                let is_away = |it: &Planned| {
                    it.target == node && matches!(it.fault, Fault::Drop | Fault::Clone) && overlap(&it.during, &during)
                };
                if !self.planned.iter().any(is_away) && self.add_all(&[(node, Fault::Clock, during)]) {
                    break;
                }
            }
        }
    }

    /// A clock that is wrong only while its node is down or paused is no fault. A short step is made long enough to show.
    fn keep_clock_faults_that_can_show(&mut self) {
        let all = self.planned.clone();
        for it in std::mem::take(&mut self.planned) {
            let Planned { target, fault, mut during } = it;
            if fault.is_clock() {
                during.end = during.end.max(during.start + STEP_SHOWS_WITHIN).min(self.stop_after(during.start));
                let may_be_it = |other| other == target || other == Target::Leader && matches!(target, Target::Root(_));
                let stops = all.iter().filter(|other| other.fault.stops() && may_be_it(other.target));
                let shows_from = |from: Ms| {
                    let running = from.max(during.start)..from.max(during.start) + STEP_SHOWS_WITHIN;
                    running.end <= during.end && !stops.clone().any(|stop| overlap(&stop.during, &running))
                };
                if !stops.clone().map(|stop| stop.during.end).chain([during.start]).any(shows_from) {
                    continue;
                }
            }
            self.planned.push(Planned { target, fault, during });
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        plan: Plan,
    }

    fn schedule(args: &str) -> Vec<Planned> {
        let rows = |row: fn(usize) -> String| (0..150).map(row).collect::<String>();
        let depots = format!("depot,hub\n{}", rows(|n| format!("d{n:03},h{}\n", n % 4)));
        let fleet = Fleet::parse(&depots, &format!("sensor,depot\n{}", rows(|n| format!("s{n},d{n:03}\n")))).unwrap();
        schedule::draw(&fleet, &Line::parse_from(format!("bench chaos {args}").split(' ')).plan)
    }

    #[test]
    fn a_harsh_run_has_every_kind_of_fault_and_keeps_those_of_plain_chaos() {
        use Fault::*;
        for seed in 1..=20 {
            let (plain, harsh) =
                (schedule(&format!("--seed {seed}")), schedule(&format!("--seed {seed} --variant harsh")));
            assert!(plain.iter().zip(&harsh).all(|(a, b)| (a.target, &a.during) == (b.target, &b.during)));
            let strikes = |fault, role: fn(Target) -> bool| targets(&harsh, fault).any(role);
            for fault in [Restore, Damage, WrongYear, Clock, PowerLoss] {
                assert!(strikes(fault, |it| matches!(it, Target::Root(_))), "seed {seed}: no root has {fault:?}");
            }
            for fault in [Trim, Damage, Clone, WrongYear, Clock, PowerLoss] {
                assert!(strikes(fault, |it| matches!(it, Target::Depot(_))), "seed {seed}: no depot has {fault:?}");
            }
            for fault in [WrongYear, PowerLoss] {
                assert!(strikes(fault, |it| matches!(it, Target::Hub(_))), "seed {seed}: no hub has {fault:?}");
            }
            assert!((0..harsh.len()).any(|id| cut_in_rebase_after(&harsh, id).is_some()), "seed {seed}");
        }
    }
}
