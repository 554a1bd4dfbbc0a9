//! Copies of depots, or *clones*: a second machine with a depot's key and an image of its disk.
//!
//! Nobody asks which is the original, and the two may take turns. The oracle sees to it that the readings of both count once. A copy that
//! starts in a quiet spell must also be found out, and must not make its depot stale. One that starts during an outage is a *rival*, among the
//! [faults around a rebase](super::resets).

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_query::Millis;

use super::action::Action;
use super::clock::{Instant, NEVER};
use super::net::Host;
use super::pick;
use super::plan::{Ending, Plan};
use super::roster::Node;
use super::site::Site;
use super::trial::wait_for;
use super::world::World;

/// Longer than any recovery, so that the original is reporting.
const QUIET_BEFORE: Millis = 12_000;
/// The time in which an undisturbed root must name the depot as copied.
const NOTICED_WITHIN: Millis = 40_000;

pub struct Copy {
    pub site: Site,
    /// When it was switched on, if nothing has happened since.
    undisturbed_since: Option<Instant>,
    is_rival: bool,
    /// Gateways send to it too.
    pub is_fed: bool,
}

impl Plan {
    /// In one plan in six, starts a copy of some depot ahead of the other faults. It draws its own random numbers.
    pub fn with_copy(mut self) -> Plan {
        let rng = &mut Rng::with_seed(self.seed ^ 0xc0b1);
        if self.ending != Ending::Calm && rng.u32(0..6) == 0 {
            let (depot, lead) = (rng.usize(0..self.roster.depots.len()), pick(rng, &[20_000, 35_000, 70_000]));
            self.steps.iter_mut().for_each(|step| step.0 += lead);
            self.steps.extend(rng.bool().then_some((10_000, Action::Backup { depot })));
            self.steps.push((rng.i64(20_000..24_000), Action::StartCopy { depot }));
            self.steps.extend(rng.bool().then(|| (rng.i64(24_000..40_000), Action::FeedCopy { depot })));
            self.steps.sort_by_key(|step| step.0);
        }
        self
    }
}

impl World {
    /// Starts a copy from the depot's last backup, or else from its disk as it is now.
    pub fn start_copy(&mut self, depot: usize) -> Result<()> {
        let is_quiet = self.faulted_at.is_none_or(|at| self.now - at >= QUIET_BEFORE)
            && self.net.troubles.is_empty()
            && self.nodes().into_iter().all(|node| self.net.host(node) == Host::Up)
            && self.shown.0.throttled.is_empty()
            && self.shown.0.sources.iter().all(|source| !source.stale);
        if !is_quiet || self.copies.contains_key(&depot) || self.oracle.roster.depots[depot].retired {
            return Ok(());
        }
        self.switch_on_copy(depot, Some(self.now))
    }

    /// The same at any time.
    pub fn displace(&mut self, depot: usize) -> Result<()> {
        self.stop_copy(depot);
        self.switch_on_copy(depot, None)
    }

    /// With `undisturbed_since`, the copy must also be found out in good time.
    pub fn switch_on_copy(&mut self, depot: usize, undisturbed_since: Option<Instant>) -> Result<()> {
        let mut site = Site::new(&mut self.rng, &self.plan, &self.oracle.roster, depot);
        let (original, events) = (&self.sites[depot], &mut self.oracle.truths[depot].events);
        (*site.disk(), site.holdings) = original.backup.clone().unwrap_or_else(|| original.image());
        (events.disk_faults, events.was_cloned) = (events.disk_faults + 1, true);
        (site.feed_at, site.disk_number) = (NEVER, events.disk_faults);
        self.copies
            .insert(depot, Copy { site, undisturbed_since, is_rival: undisturbed_since.is_none(), is_fed: false });
        self.start(Node::Copy(depot))
    }

    pub fn stop_copy(&mut self, depot: usize) {
        if self.copies.get(&depot).is_some_and(|copy| copy.site.process.is_some()) {
            self.stop(Node::Copy(depot), Host::Off);
            // The depot has had no way in, if the copy had its place.
            let had_place = self.oracle.truths[depot].speaker == self.copies[&depot].site.disk_number;
            self.progress.interrupt(self.now, |other| other == depot && had_place);
        }
    }

    pub fn has_rival(&self, depot: usize) -> bool {
        self.copies.get(&depot).is_some_and(|copy| copy.is_rival && copy.site.process.is_some())
    }

    /// Call once the sensors have stopped. Runs each copy until what only it holds has counted, and then switches it off for good.
    pub fn drain_copies(&mut self) -> Result<()> {
        for depot in Vec::from_iter(self.copies.keys().copied()) {
            let check = |world: &mut World| {
                let owed = world.copies[&depot].site.holdings.first_owed(&world.oracle.ledger);
                ensure!(owed.is_none(), "a reading on a clone was never counted: c{depot} has {owed:?}");
                Ok(())
            };
            if check(self).is_err() && !self.oracle.roster.depots[depot].retired {
                self.act(Action::Start { node: Node::Copy(depot) }).and_then(|()| wait_for(self, check))?;
            }
            self.stop_copy(depot);
            self.survey_paths();
        }
        Ok(())
    }

    pub fn check_copies(&mut self) -> Result<()> {
        let named: Vec<_> = self.control.state.copied_depots().filter_map(|name| name.parse().ok()).collect();
        for &node in &named {
            let has_copy = matches!(node, Node::Depot(depot) if self.copies.contains_key(&depot));
            ensure!(has_copy, "a depot with no copy is said to have one: {node}");
        }
        for (&depot, copy) in &mut self.copies {
            if named.contains(&Node::Depot(depot))
                || !self.shown.0.throttled.is_empty()
                || self.faulted_at > copy.undisturbed_since
                || copy.site.process.is_none()
            {
                copy.undisturbed_since = None;
            }
            let is_overdue = copy.undisturbed_since.is_some_and(|since| self.now - since > NOTICED_WITHIN);
            ensure!(!is_overdue, "a copy has raised no alarm: of d{depot}");
        }
        Ok(())
    }

    pub fn copy(&mut self, depot: usize) -> &mut Site {
        &mut self.copies.get_mut(&depot).expect("only a copy that was made is named").site
    }
}
