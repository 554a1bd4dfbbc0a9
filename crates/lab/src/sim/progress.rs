//! Promise 6: who has had a path for 30 s, and so what a snapshot may be held to.
//!
//! What the promise says is worked out to the letter. A known [`Gap`] may then excuse a depot, and is noted if it had to.

use std::collections::BTreeMap;

use tiertrack_protocol::Tuning;
use tiertrack_protocol::answers::Answers;
use tiertrack_query::Millis;

use super::clock::{Instant, NEVER};
use super::gap::Gap;
use super::net::Host;
use super::oracle::Demands;
use super::plan::Ending;
use super::roster::Node;
use super::world::World;

const PATIENCE: Millis = 30_000;
/// The same, from when its hub fails, if something else happens meanwhile or has just happened.
const FAILOVER: Millis = 15_000;
const JUST_BEFORE: Millis = 8000;
/// Links are seen only when a command is committed, which is about this often.
const LOOK: Millis = 1000;

#[derive(Default)]
pub struct Progress {
    /// By depot and hub, since when there has been an unbroken path to a working root.
    paths: BTreeMap<(usize, usize), Instant>,
    /// When a query, the fleet or the throttling last changed what rows have to catch up with.
    disturbed_at: Instant,
    /// When the last two faults or changes came, the later first; and by depot, when its hub last failed.
    shocks: [Option<Instant>; 2],
    failures: BTreeMap<usize, Instant>,
    /// By hub, until when it was last down or out of the leader's reach; and by depot and hub, when they last had a link.
    lost_until: BTreeMap<usize, Instant>,
    linked_at: BTreeMap<(usize, usize), Instant>,
    /// By depot, until when each known gap excuses it.
    excuses: BTreeMap<(usize, Gap), Instant>,
}

impl Progress {
    /// Starts the 30 s again for some depots.
    pub fn interrupt(&mut self, now: Instant, is_hit: impl Fn(usize) -> bool) {
        self.paths.iter_mut().filter(|(path, _)| is_hit(path.0)).for_each(|(_, since)| *since = now);
    }

    fn excuse(&mut self, depots: impl IntoIterator<Item = usize>, gap: Gap, until: Instant) {
        self.excuses.extend(depots.into_iter().map(|depot| ((depot, gap), until)));
    }

    pub fn shock(&mut self, now: Instant) {
        self.shocks = [Some(now), self.shocks[0]];
    }

    pub fn is_quiet_for(&self, now: Instant, millis: Millis) -> bool {
        self.shocks[0].is_none_or(|at| now - at >= millis)
    }

    /// Hubs start afresh under restored roots, just as if each had lost its memory.
    pub fn lose_every_hub(&mut self, now: Instant) {
        self.lost_until.values_mut().for_each(|until| *until = now.max(*until));
        self.disturb(now);
    }

    pub fn disturb(&mut self, now: Instant) {
        self.disturbed_at = now;
    }
}

impl World {
    /// Notes which depots have a path to a working root, and through which hubs.
    pub fn survey_paths(&mut self) {
        let leader = self.control.leader.map(Node::Root);
        for hub in 0..self.relays.len() {
            let is_cut_off = leader.is_some_and(|root| !self.net.is_clear(Node::Hub(hub), root));
            let is_lost = is_cut_off || self.net.host(Node::Hub(hub)) != Host::Up || !self.oracle.roster.hubs[hub];
            let until = self.progress.lost_until.entry(hub).or_insert(-1);
            *until = if is_lost { NEVER } else { self.now.min(*until) };
        }
        for (depot, site) in self.sites.iter_mut().enumerate() {
            let can_log = !site.disk().full;
            for hub in 0..self.relays.len() {
                let (here, there) = (Node::Depot(depot), Node::Hub(hub));
                let is_rooted =
                    self.oracle.roster.hubs[hub] && leader.is_some_and(|root| self.net.is_clear(there, root));
                if can_log && is_rooted && self.net.is_clear(here, there) {
                    self.progress.paths.entry((depot, hub)).or_insert(self.now);
                } else {
                    // A hub that was only slow has no path to lose, but can still fail.
                    let may_have_failed = self.progress.paths.remove(&(depot, hub)).is_some()
                        || self.progress.shocks[0] == Some(self.now);
                    if may_have_failed && self.net.is_linked(here, there) {
                        self.progress.failures.insert(depot, self.now);
                    }
                }
            }
        }
    }

    pub fn demands(&mut self, answers: &Answers) -> Demands {
        self.excuse_delays(answers);
        let may_wait = self.lost_with_their_hubs();
        let is_lasting = |&(&(depot, hub), &since): &(&(usize, usize), &Instant)| {
            self.now - since >= PATIENCE && self.sites[depot].hubs.contains(&hub)
        };
        let connected = self.progress.paths.iter().filter(is_lasting).fold(0, |bits, (path, _)| bits | 1 << path.0);
        let bits = |test: &dyn Fn(usize) -> bool| {
            self.oracle.roster.working_depots().filter(|&depot| test(depot)).fold(0u64, |bits, depot| bits | 1 << depot)
        };
        let working = bits(&|_| true);
        let source = |depot| answers.sources.iter().find(|source| source.depot.parse() == Ok(Node::Depot(depot)));
        let promised = connected & bits(&|depot| source(depot).is_none_or(|s| !answers.throttled.contains(&s.hub)));
        let excuses = || self.progress.excuses.iter().filter(|(_, until)| self.now < **until).map(|excuse| *excuse.0);
        let mut fresh = excuses().fold(promised, |bits, (depot, _)| bits & !(1 << depot));
        let is_waiting = |depot: usize| promised != working && may_wait >> depot & 1 == 1;
        let late = promised & bits(&|depot| !is_waiting(depot) && source(depot).is_some_and(|source| source.stale));
        let met: Vec<_> = excuses().filter(|(depot, _)| late >> depot & 1 == 1).map(|excuse| excuse.1).collect();
        if fresh != working {
            // The depots that it waits for may be late only through a gap.
            fresh &= !may_wait;
        }
        self.oracle.gaps.extend(met);
        let current_rows = fresh == working && self.now - self.progress.disturbed_at >= PATIENCE;
        Demands {
            fresh,
            current_rows,
            can_judge: self.control.can_judge(self.now),
            is_prompt: !self.plan.slows_a_link(),
            no_holds: self.plan.ending == Ending::Calm,
        }
    }

    /// "If its hub was lost too, it may stay stale until that hub's other depots are back." Its hub is any that may have
    /// spoken for it since its last covered report.
    fn lost_with_their_hubs(&mut self) -> u64 {
        let mut depots = 0;
        for (depot, truth) in self.oracle.truths.iter().enumerate() {
            for (&hub, &lost_until) in &self.progress.lost_until {
                let linked_at = self.progress.linked_at.entry((depot, hub)).or_insert(-NEVER);
                if self.net.is_linked(Node::Hub(hub), Node::Depot(depot)) {
                    *linked_at = self.now;
                }
                let was_lost = truth.confirmed_at.unwrap_or(0) <= lost_until.min(*linked_at + LOOK);
                depots |= u64::from(was_lost && (truth.is_estranged() || truth.may_reset_for_a_gap())) << depot;
            }
        }
        depots
    }

    fn excuse_delays(&mut self, answers: &Answers) {
        let depots = || 0..self.sites.len();
        let (now, progress) = (self.now, &mut self.progress);
        if !answers.throttled.is_empty() {
            progress.disturb(now);
        }
        progress.failures.retain(|_, at| now < *at + FAILOVER);
        for (depot, at) in progress.failures.clone() {
            if progress.shocks[1] >= Some(at - JUST_BEFORE) {
                progress.excuse([depot], Gap::StaleInDoubleFault, at + FAILOVER);
            } else if self.plan.tuning.beat > Tuning::default().beat || self.plan.tuning.pulse_beats > 1 {
                progress.excuse([depot], Gap::StaleWithRarePulses, at + FAILOVER);
            }
        }
        for relay in &self.relays {
            if self.plan.tuning.limit_ppm < Tuning::default().limit_ppm
                && relay.process.as_ref().is_some_and(|process| process.status().root.is_none())
            {
                progress.excuse(depots(), Gap::StaleUnderTightLimit, now + PATIENCE);
            }
        }
    }
}
