//! Copies of depots: a second machine with a depot's key and an image of its disk, but no sensors.
//!
//! A copy that starts while its original is away cannot be told from a restore, which is another action. So a copy is
//! switched on only in a quiet spell, and off again if a fault comes before the root has seen both running. From then
//! on it stays through every fault. It must never be welcomed, and the oracle sees to it that the original loses nothing.
//! A copy that starts during an outage is among the [faults around a reset](super::resets).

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
use super::world::World;

/// Longer than any recovery, so that the original is reporting.
const QUIET_BEFORE: Millis = 12_000;
/// The time in which an undisturbed root must name the depot as copied.
const NOTICED_WITHIN: Millis = 40_000;

pub struct Copy {
    pub site: Site,
    /// When it was switched on, if nothing has happened since.
    undisturbed_since: Option<Instant>,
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

    /// With `undisturbed_since`, the copy must also be found out in good time.
    pub fn switch_on_copy(&mut self, depot: usize, undisturbed_since: Option<Instant>) -> Result<()> {
        let mut site = Site::new(&mut self.rng, &self.plan, &self.oracle.roster, depot);
        let original = &mut self.sites[depot];
        *site.disk() = original.backup.as_ref().map(|(disk, _)| disk.copy()).unwrap_or_else(|| original.disk().copy());
        site.feed_at = NEVER;
        self.copies.insert(depot, Copy { site, undisturbed_since });
        self.start(Node::Copy(depot))
    }

    /// Call at each fault.
    pub fn stop_unproven_copies(&mut self) {
        self.copies.values_mut().for_each(|copy| copy.undisturbed_since = None);
        let is_unproven = |copy: &Copy| copy.site.process.as_ref().is_some_and(|process| !process.is_copy());
        let refused = self.copies.iter().filter(|&(&no, _)| self.oracle.truths[no].rival.is_none());
        let unproven: Vec<_> = refused.filter(|(_, copy)| is_unproven(copy)).map(|(&no, _)| no).collect();
        unproven.into_iter().for_each(|depot| self.stop(Node::Copy(depot), Host::Off));
    }

    pub fn check_copies(&mut self) -> Result<()> {
        let named: Vec<_> = self.control.state.copied_depots().filter_map(|name| name.parse().ok()).collect();
        for &node in &named {
            let has_copy = matches!(node, Node::Depot(depot) if self.copies.contains_key(&depot));
            ensure!(has_copy, "a depot with no copy is said to have one: {node}");
        }
        for (&depot, copy) in &mut self.copies {
            let Some(process) = &copy.site.process else { continue };
            let hub = process.status(copy.site.clock.now(self.now)).hub;
            ensure!(
                hub.is_none() || self.oracle.truths[depot].rival.is_some(),
                "a copy was welcomed: of d{depot}, by {hub:?}"
            );
            if named.contains(&Node::Depot(depot)) || !self.shown.0.throttled.is_empty() {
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

    /// How many copies have been told that they are refused, and are still running.
    pub fn refused_copies(&self) -> u64 {
        self.copies.values().filter_map(|copy| copy.site.process.as_ref()).filter(|it| it.is_copy()).count() as u64
    }
}
