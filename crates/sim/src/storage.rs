//! Faults that take history away: damage to a depot's log, and roots that go back to a backup or start anew after logs
//! have been trimmed. Each fails the run if it had no effect.

use std::ops::ControlFlow;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tiertrack_query::{Log, Millis, Time};

use super::action::Action;
use super::net::Host;
use super::oracle::Oracle;
use super::pick;
use super::plan::{Ending, Plan};
use super::roster::Node;
use super::trial::Counts;
use super::world::World;

/// Long enough for every depot to have logged, saved its totals and trimmed once.
const CALM_START: Millis = 70_000;
/// So many seeds must between them meet each of these outcomes.
const ENOUGH_SEEDS: u64 = 300;
const OUTCOMES: [&str; 4] = ["ranges_lost_to_damage", "ranges_lost_to_trimming", "harmless_damage", "resets_for_gaps"];

/// The roots' state at some moment, what was true of it, and how far the archive had been checked.
#[derive(Clone)]
pub struct RootBackup(pub Vec<u8>, pub Oracle, pub Vec<usize>);

impl Plan {
    /// One seed in four has another world, which is its first with these faults added. [`super::rewinds`] changes the fleet.
    pub fn with_storage_faults(&self) -> Option<Plan> {
        let (mut plan, rng) = (self.clone(), &mut Rng::with_seed(self.seed ^ 0x5707_a6e5));
        let with_sensors = (0..plan.roster.depots.len()).filter(|&depot| !plan.roster.depots[depot].sensors.is_empty());
        let depot = rng.choice(Vec::from_iter(with_sensors)).filter(|_| rng.u32(0..4) == 0)?;
        plan.steps.retain(|(_, action)| match *action {
            Action::Wipe { depot: other } | Action::Restore { depot: other } => other != depot,
            action => !action.changes_the_fleet(),
        });
        plan.steps.iter_mut().for_each(|step| step.0 += CALM_START);
        let end = plan.steps.last().map_or(0, |step| step.0).clamp(2 * CALM_START, 3 * CALM_START);
        let kind = rng.u32(0..5);
        if kind < 3 {
            for _ in 0..pick(rng, &[1, 1, 2, 7]) {
                let (at, node) = (rng.i64(CALM_START..end), Node::Depot(depot));
                if rng.bool() {
                    plan.steps.push((at - rng.i64(0..30_000), Action::cut(node, None)));
                    plan.steps.push((at + rng.i64(0..30_000), Action::Mend { node }));
                }
                let (percent, batches) = (rng.u8(0..=100).max(pick(rng, &[0, 85])), pick(rng, &[1, 1, 3]));
                plan.steps.push((at, Action::Damage { depot, percent, batches }));
            }
        }
        if kind >= 2 {
            plan.retention = pick(rng, &[0, 0, plan.retention]);
            let restore_at = rng.i64(CALM_START..end + CALM_START);
            plan.steps.extend((rng.u32(0..3) > 0).then(|| (rng.i64(0..restore_at - 10_000), Action::BackupRoots)));
            plan.steps.push((restore_at, Action::RestoreRoots));
        }
        plan.steps.sort_by_key(|step| step.0);
        plan.ending = if plan.ending == Ending::Calm { Ending::Healed } else { plan.ending };
        Some(plan)
    }
}

impl World {
    pub fn damage(&mut self, depot: usize, percent: u8, batches: usize) -> Result<()> {
        let (node, site) = (Node::Depot(depot), &mut self.sites[depot]);
        let in_use = site.process.as_ref().map(|it| it.status(site.clock.now(self.now)).totals_saved_to);
        let saved_to = in_use.unwrap_or_else(|| site.disk().saved_to);
        let was_up = self.net.host(node) == Host::Up;
        self.stop(node, Host::Dead);
        self.survey_paths();
        let (disk, mut times) = (self.sites[depot].disk(), Vec::new());
        disk.replay(-1, Time::MAX, &mut |logged_at, _| {
            times.push(logged_at);
            ControlFlow::Continue(())
        })?;
        // A disk that has just been replaced may have nothing to damage.
        if times.is_empty() && self.plan.may_damage_nothing {
            return if was_up { self.start(node) } else { Ok(()) };
        }
        let first = times.len().saturating_sub(1) * usize::from(percent.min(100)) / 100;
        let hit = times.get(first).zip(times[first..].iter().take(batches).next_back());
        let gap = hit
            .and_then(|(from, to)| disk.damage(from - 1, *to))
            .context("a fault had no effect: no batch to damage")?;
        self.oracle.truths[depot].damaged(gap, Some(gap.to) <= saved_to);
        if was_up { self.start(node) } else { Ok(()) }
    }

    pub fn back_up_roots(&mut self) {
        self.root_backup = Some(RootBackup(self.control.state.snapshot(), self.oracle.clone(), self.store.checked()));
    }

    /// Without a backup, the roots start anew from the fleet files. Hubs and depots keep running.
    pub fn restore_roots(&mut self) -> Result<()> {
        let RootBackup(snapshot, oracle, checked) =
            self.root_backup.clone().context("a fault had no effect: no backup")?;
        let (roots, version) = ((0..self.plan.roots).map(Node::Root), self.control.state.version());
        roots.clone().for_each(|root| self.stop(root, Host::Dead));
        self.survey_paths();
        self.control.restore(&snapshot, self.rng.u64(1..))?;
        let is_in_vain =
            self.control.state.version() >= version && self.oracle.truths.iter().all(|it| it.covered_to < 0);
        ensure!(!is_in_vain, "a fault had no effect: the roots had nothing to forget");
        self.oracle.go_back_to(oracle);
        self.store.roots_restored(&checked);
        self.hub_copies.roots_restored();
        self.progress.disturb(self.now);
        self.timekeeping.is_unbounded = true;
        self.check_the_year_at_roots();
        roots.into_iter().try_for_each(|root| self.start(root))
    }

    /// Tells the oracle how far each log has been trimmed.
    pub fn note_trimming(&mut self) {
        for (site, truth) in self.sites.iter_mut().zip(&mut self.oracle.truths) {
            site.disk().gaps().first().filter(|gap| gap.after < 0).into_iter().for_each(|gap| truth.trimmed(*gap));
        }
    }

    /// For a network at rest.
    pub fn check_damage_is_shown(&self) -> Result<()> {
        for source in &self.shown.0.sources {
            let files = self.oracle.truths[source.depot[1..].parse::<usize>()?].damaged_files();
            ensure!(usize::from(source.damaged_files) == files, "damage is not shown: {files} files, but {source:?}");
        }
        Ok(())
    }

    pub fn storage_outcomes(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let total = |at: usize| self.oracle.truths.iter().map(|truth| truth.storage_outcomes()[at] as u64).sum();
        OUTCOMES.into_iter().zip((0..).map(total))
    }
}

/// An outcome that these faults are there to cause, and that a long run never met.
pub fn never_met(seeds: u64, exercised: &Counts) -> Option<&'static str> {
    OUTCOMES
        .into_iter()
        .chain(super::corrections::OUTCOMES)
        .chain([super::rewinds::OUTCOME])
        .chain(super::resets::OUTCOMES)
        .find(|&name| seeds >= ENOUGH_SEEDS && exercised.get(name).is_none_or(|&count| count == 0))
}
