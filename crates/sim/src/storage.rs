//! Faults that take history away: damage to a depot's log, and roots that go back to a backup or start anew after logs
//! have been trimmed. Each fails the run if it had no effect.

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use foldhash::HashSet;
use tiertrack_protocol::timing::TICK;
use tiertrack_query::{Gap, Log, Mark, Millis, Time};

use super::action::Action;
use super::clock::Instant;
use super::control::Vault;
use super::disk::Disk;
use super::net::Host;
use super::oracle::Oracle;
use super::pick;
use super::plan::{Ending, Plan};
use super::roster::Node;
use super::survivors::Holdings;
use super::truth::Written;
use super::world::World;

/// Long enough for every depot to have logged, saved its totals and trimmed once.
const CALM_START: Millis = 70_000;

/// The roots' state, what was true of it, how far the archive had been checked, and when that was.
#[derive(Clone)]
pub struct RootBackup(pub Vec<u8>, pub Oracle, pub Vec<usize>, pub Instant);

impl Plan {
    /// One seed in four has another world, which is its first, or the one with corrections, with these faults added.
    pub fn with_storage_faults(&self) -> Option<Plan> {
        let (mut plan, rng) =
            (self.with_corrections().unwrap_or_else(|| self.clone()), &mut Rng::with_seed(self.seed ^ 0x5707_a6e5));
        let with_sensors = (0..plan.roster.depots.len()).filter(|&depot| !plan.roster.depots[depot].sensors.is_empty());
        let depot = rng.choice(Vec::from_iter(with_sensors)).filter(|_| rng.u32(0..4) == 0)?;
        plan.may_damage_nothing = true;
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
                let at_end =
                    Action::DamageEnd { depot, batches: pick(rng, &[0, batches, batches]), spared: pick(rng, &[0, 2]) };
                let damage = Action::Damage { depot, percent, batches };
                plan.steps.push((at, pick(rng, &[damage, damage, at_end])));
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
    pub fn replace_disk(&mut self, depot: usize, image: (Disk, Holdings)) -> Result<()> {
        self.stop(Node::Depot(depot), Host::Off);
        let (site, truth) = (&mut self.sites[depot], &mut self.oracle.truths[depot]);
        (*site.disk(), site.holdings) = image;
        site.witness.take_if(|_| !site.keeps_witness);
        truth.events.put_back_to.extend(site.log().last_time().filter(|&last| Some(last) < site.witness));
        let lacks_some = truth.events.written.between(truth.mark(), site.log().tip().mark).is_err();
        // A break moves the cursor on by itself, so no disk has reported that millisecond.
        let at_break = truth.breaks.last().map(|it| it.0).filter(|&time| time + 1 == truth.covered_to);
        truth.owes_reset = lacks_some.then_some(at_break.unwrap_or(truth.covered_to));
        self.note_disk_fault(depot)
    }

    fn note_disk_fault(&mut self, depot: usize) -> Result<()> {
        let (site, events) = (&mut self.sites[depot], &mut self.oracle.truths[depot].events);
        (events.disk_faults, events.last_logged_at) = (events.disk_faults + 1, None);
        site.disk_number = events.disk_faults;
        events.written.take_away_all_but(&Written::held_by(site.log())?);
        Ok(())
    }

    /// Stops a depot, gives `harm` the log times of its readings, and starts it again if it was running.
    fn while_stopped(&mut self, depot: usize, harm: impl FnOnce(&mut World, &[Time]) -> Result<()>) -> Result<()> {
        let node = Node::Depot(depot);
        let was_up = self.net.host(node) == Host::Up;
        self.stop(node, Host::Dead);
        self.survey_paths();
        match &Written::times_of_readings(self.sites[depot].log())?[..] {
            // A disk that has just been replaced may have nothing to damage.
            [] => ensure!(self.plan.may_damage_nothing, "a fault had no effect: no batch to damage"),
            times => harm(self, times)?,
        }
        if was_up { self.start(node) } else { Ok(()) }
    }

    pub fn damage(&mut self, depot: usize, percent: u8, batches: usize) -> Result<()> {
        self.while_stopped(depot, |world, times| {
            let hit = &times[(times.len() - 1) * usize::from(percent.min(100)) / 100..];
            world.damage_between(depot, hit[0] - 1, hit[batches.clamp(1, hit.len()) - 1])
        })
    }

    pub fn damage_end(&mut self, depot: usize, batches: usize, spared: usize) -> Result<()> {
        self.while_stopped(depot, |world, times| {
            let (site, end) = (&mut world.sites[depot], times.len().saturating_sub(spared));
            let (held, hit) = (Written::held_by(site.log())?, &times[end.saturating_sub(batches)..end]);
            let Some((from, to)) = hit.first().zip(hit.last()) else {
                site.disk().cut_at_end();
                let gap = Gap { after: times[times.len() - 1], to: Time::MAX, newest: -1, end: site.read_to };
                world.oracle.truths[depot].events.damage.push(gap);
                return world.note_disk_fault(depot);
            };
            // A rebase writes no seal between the line that it keeps and its record of what was lost.
            let after = site.log().tip().facts.lost.iter().find(|it| it.1 + 1 == *from).map_or(*from, |it| it.0) - 1;
            // Nobody can know how far a file went that is damaged to its end.
            let gap = site
                .disk()
                .damage_at_end(after, *to)
                .map(|gap| if spared == 0 { Gap { to: Time::MAX, ..gap } } else { gap });
            gap.map_or(Ok(()), |gap| world.note_damage(depot, held, gap))
        })
    }

    /// Destroys what a stopped depot has with `after < logged_at <= to`.
    pub fn damage_between(&mut self, depot: usize, after: Time, to: Time) -> Result<()> {
        let held = Written::held_by(self.sites[depot].log())?;
        let gap = self.sites[depot].disk().damage(after, to).context("a fault had no effect: no batch to damage")?;
        self.note_damage(depot, held, gap)
    }

    /// `held` are the records that the log had before.
    fn note_damage(&mut self, depot: usize, held: HashSet<(u64, u64)>, gap: Gap) -> Result<()> {
        let (site, events) = (&mut self.sites[depot], &mut self.oracle.truths[depot].events);
        let lines = held.into_iter().filter_map(|(boot, count)| events.written.get(Mark { count, boot }));
        let readings = lines.filter(|line| gap.holds(line.logged_at)).filter_map(|line| line.reading());
        let sensors = &self.oracle.roster.depots[depot].sensors;
        site.holdings.destroy(&readings.map(|it| (sensors[usize::from(it.sensor)].id, it.time)).collect());
        events.damage.push(gap);
        self.note_disk_fault(depot)
    }

    pub fn back_up_roots(&mut self) {
        self.root_backups.push(RootBackup(
            self.control.state.snapshot(),
            self.oracle.clone(),
            self.store.checked(),
            self.now,
        ));
    }

    pub fn swap_root_backups(&mut self) {
        if let [.., earlier, last] = &mut self.root_backups[..] {
            std::mem::swap(earlier, last);
        }
    }

    /// Without a backup, the roots start anew from the fleet files. Hubs and depots keep running.
    pub fn restore_roots(&mut self) -> Result<()> {
        if self.has_a_whole_vault() {
            return self.lose_roots(self.root_backups.last().map(|it| it.0.clone()).as_deref());
        }
        let RootBackup(snapshot, oracle, checked, taken_at) =
            self.root_backups.last().cloned().context("a fault had no effect: no backup")?;
        // The oracle follows one history of changes.
        if !self.oracle.has_the_changes_of(&oracle) {
            return Ok(());
        }
        let (roots, version) = ((0..self.plan.roots).map(Node::Root), self.control.state.version());
        let has_later_commands = tiertrack_root::State::restore(&snapshot)?.version() < version;
        // Other faults may have kept them from ever working, and a tick takes a while to come and to commit.
        let were_working =
            self.control.leader.is_some() && self.now - taken_at > TICK.as_millis() + self.plan.commit_delay;
        roots.clone().for_each(|root| self.stop(root, Host::Dead));
        self.survey_paths();
        self.control.vault.iter_mut().for_each(Vault::replace);
        self.control.restore(self.now, &snapshot, Some(self.rng.u64(1..)))?;
        let is_in_vain = !has_later_commands && self.oracle.truths.iter().all(|it| it.covered_to < 0);
        ensure!(
            !is_in_vain || !were_working || self.oracle.truths[0].events.roots_were_restored,
            "a fault had no effect: the roots had nothing to forget"
        );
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
        let copies = self.copies.iter_mut().map(|(&depot, copy)| (depot, &mut copy.site));
        for (depot, site) in self.sites.iter_mut().enumerate().chain(copies) {
            let to = site.log().gaps().first().filter(|gap| gap.after < 0).map(|gap| gap.to);
            for trimmed_to in [&mut site.holdings.trimmed_to, &mut self.oracle.truths[depot].events.trimmed_to] {
                *trimmed_to = to.max(*trimmed_to);
            }
        }
    }

    /// For a network at rest.
    pub fn check_damage_is_shown(&self) -> Result<()> {
        for source in &self.shown.0.sources {
            let files = self.sites[source.depot[1..].parse::<usize>()?].holdings.damaged_files;
            ensure!(usize::from(source.damaged_files) == files, "damage is not shown: {files} files, but {source:?}");
        }
        Ok(())
    }
}
