//! Promise 6: who has had a path for 30 s, and so what a snapshot may be held to.
//!
//! What the promise says is worked out to the letter. Each known [`Gap`] is counted apart.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tiertrack_depot::Pace;
use tiertrack_protocol::answers::{Answers, Source};
use tiertrack_protocol::message::ProcessId;
use tiertrack_protocol::timing::OWNER_TURN;
use tiertrack_query::{DepotId, Log, Millis, StaleAfter};

use super::clock::Instant;
use super::gap::Gap;
use super::oracle::Demands;
use super::plan::Ending;
use super::roster::Node;
use super::world::World;

const PATIENCE: Millis = 30_000;
/// The oldest that coverage may get in a double fault, and how long before that coverage the first fault may have come.
const LONGEST_IN_DOUBLE_FAULT: Millis = 15_000;
const JUST_BEFORE: Millis = 8000;
/// The same, while clones change places.
const LONGEST_AT_CHANGE_OF_HANDS: Millis = 20_000;
const HOUR: Millis = 3_600_000;
/// A move leaves a mean's width, or a maximum's ceilings, at the old hub until that has reported: a beat, and a resent packet.
const AFTER_MOVE: Millis = 4000;

#[derive(Default)]
pub struct Progress {
    /// By depot and hub, since when there has been an unbroken path to a working root.
    paths: BTreeMap<(usize, usize), Instant>,
    /// When a query, the fleet or the throttling last changed what rows have to catch up with.
    disturbed_at: Instant,
    /// By depot, until when its disk was last full.
    full_until: BTreeMap<usize, Instant>,
    /// The same, while it may have had something to save before it could report.
    stuck_until: BTreeMap<usize, Instant>,
    /// By depot, until when its break last waited for a neighbour that had no path.
    waited_until: BTreeMap<usize, Instant>,
    /// By depot, the process that has its place.
    holders: BTreeMap<usize, ProcessId>,
    /// By depot, when that last changed while a clone was running.
    changed_hands_at: BTreeMap<usize, Instant>,
    /// By depot, until when the way to the roots was last slowed, for it or its clone.
    slowed_until: BTreeMap<usize, Instant>,
    /// Bits by depot: those that have been looking back ever since they had a rule to do that for.
    looking_back: u64,
    /// By depot, the one that it is held to and the one that is shown.
    stale_after: BTreeMap<usize, (StaleAfter, StaleAfter)>,
    /// Restored roots have yet to hear a hub that has no path.
    is_waiting_for_hub: bool,
    pub root_started_at: Instant,
    root_was_away_at: Instant,
    /// When a hub last asked for depots from another.
    pub moved_at: Option<Instant>,
    /// Nothing is demanded to be on time. All must still be true, and in its place at rest.
    pub is_patient: bool,
}

impl Progress {
    /// Starts the 30 s again for some depots.
    pub fn interrupt(&mut self, now: Instant, is_hit: impl Fn(usize) -> bool) {
        self.paths.iter_mut().filter(|(path, _)| is_hit(path.0)).for_each(|(_, since)| *since = now);
    }

    /// Since when a depot has had an unbroken path through one of these hubs.
    pub fn has_had_path_since(&self, depot: usize, hubs: &[usize]) -> Option<Instant> {
        hubs.iter().filter_map(|&hub| self.paths.get(&(depot, hub))).min().copied()
    }

    /// Until when it was last known to be waiting for room on its disk, or for a neighbour.
    pub fn has_waited_until(&self, depot: usize) -> Option<Instant> {
        self.full_until.get(&depot).max(self.waited_until.get(&depot)).copied()
    }

    pub fn disturb(&mut self, now: Instant) {
        self.disturbed_at = now;
    }
}

impl World {
    /// Notes which depots have a path to a working root, and through which hubs.
    pub fn survey_paths(&mut self) {
        self.survey_reach();
        // Roots whose clocks are all true have no excuse for having no time.
        let is_in_doubt =
            self.timekeeping.was_misled || self.control.roots.iter().any(|root| root.clock.wall_error.abs() >= 2000);
        let leader = self.control.leader.filter(|_| self.control.has_time() || !is_in_doubt).map(Node::Root);
        for depot in 0..self.sites.len() {
            // A depot that is not in the fleet is refused by every hub.
            let can_log = !self.oracle.roster.depots[depot].retired;
            // Nor has one a way in while a copy may hold its place.
            let can_log = can_log && !self.has_rival(depot);
            for hub in 0..self.relays.len() {
                let (here, there) = (Node::Depot(depot), Node::Hub(hub));
                let is_rooted =
                    self.oracle.roster.hubs[hub] && leader.is_some_and(|root| self.net.is_clear(there, root));
                if can_log && is_rooted && self.net.is_clear(here, there) {
                    self.progress.paths.entry((depot, hub)).or_insert(self.now);
                } else {
                    self.progress.paths.remove(&(depot, hub));
                }
            }
        }
        self.note_wait_for_hubs();
    }

    /// "A node that lacks a fact which another node may hold waits for that node." That wait "ends within 30 s of the last awaited node
    /// having a path".
    fn note_wait_for_hubs(&mut self) {
        let has_path = |hub| self.control.leader.is_some_and(|root| self.net.is_clear(hub, Node::Root(root)));
        let state = &self.control.state;
        let away = state.awaited_hubs().filter(|(hub, _)| !hub.parse().is_ok_and(has_path)).count();
        // Roots that have loaded their vault "answer within 30 s of over half the working hubs having a path".
        let is_waiting =
            if state.is_resuming() { 2 * away >= self.oracle.roster.working_hubs().count() } else { away > 0 };
        if std::mem::replace(&mut self.progress.is_waiting_for_hub, is_waiting) || is_waiting {
            self.progress.interrupt(self.now, |_| true);
        }
    }

    fn slow_to_look_back(&mut self) -> u64 {
        let state = &self.control.state;
        let is_slow = |&depot: &DepotId| {
            let is_for_a_rule = |to| state.catalog().monitors(depot).iter().any(|it| it.terms.born > to);
            state
                .cursor(depot)
                .looking_back
                .is_some_and(|to| self.progress.looking_back >> depot & 1 == 1 || is_for_a_rule(to))
        };
        let depots = if self.plan.look_back.slice < Pace::default().slice { state.catalog().depots.len() } else { 0 };
        self.progress.looking_back = (0..depots as DepotId).filter(is_slow).fold(0, |bits, depot| bits | 1 << depot);
        self.progress.looking_back
    }

    /// A depot may answer 503 while it fetches, or doubts its clock. One that is current must not do so for good.
    pub fn check_intake(&mut self) -> Result<()> {
        for (depot, site) in self.sites.iter_mut().enumerate() {
            let is_due =
                self.shown.1.fresh >> depot & 1 == 1 && self.feeding && self.plan.true_clocks && !site.log().full;
            site.refusing_since.take_if(|_| !is_due);
            let since = site.refusing_since.unwrap_or(self.now);
            // One with an empty disk, or that was told of a retirement, can take nothing until its clone has had its turn.
            let has_clone = self.copies.get(&depot).is_some_and(|copy| copy.site.process.is_some());
            let was_retired = site.process.as_ref().and_then(|it| it.config()).is_some_and(|it| it.is_retired());
            let lacks_config = was_retired || site.log().last_time().is_none();
            let patience = PATIENCE + if has_clone && lacks_config { OWNER_TURN.as_millis() } else { 0 };
            ensure!(self.now - since < patience, "a depot with a path takes no readings: d{depot}, since {since}");
            self.oracle.gaps.extend((self.now - since >= PATIENCE).then_some(Gap::NoIntakeInCopysTurn));
        }
        Ok(())
    }

    pub fn demands(&mut self, answers: &Answers) -> Demands {
        self.note_wait_for_hubs();
        let is_in_use = self.ingress.is_in_use(self.now);
        let may_throttle = !answers.throttled.is_empty()
            && (is_in_use || self.plan.tolerated.contains(&Gap::ThrottledBelowThreeQuarters));
        self.oracle.gaps.extend((may_throttle && !is_in_use).then_some(Gap::ThrottledBelowThreeQuarters));
        if may_throttle {
            self.progress.disturb(self.now);
        }
        for (depot, site) in self.sites.iter_mut().enumerate() {
            let disk = site.disk();
            if disk.full && disk.has_refused {
                self.progress.full_until.insert(depot, self.now);
                let has_new_periods = self.oracle.roster.depots[depot].sensors.iter().any(|it| {
                    it.profiles.iter().any(|(_, profile)| profile.period.is_some() != it.profile_in(0).period.is_some())
                });
                let is_stuck = has_new_periods || self.oracle.truths[depot].may_need_room();
                self.progress.stuck_until.extend(is_stuck.then_some((depot, self.now)));
            }
        }
        for (name, neighbours) in self.control.state.awaited_depots() {
            let is_out_of_reach = |name: &&str| {
                matches!(name.parse(), Ok(Node::Depot(other))
                    if self.progress.paths.keys().all(|path| path.0 != other) && self.may_lack_a_copy(other))
            };
            if let (Ok(Node::Depot(depot)), true) = (name.parse(), neighbours.iter().any(is_out_of_reach)) {
                self.progress.waited_until.insert(depot, self.now);
            }
        }
        for depot in 0..self.sites.len() {
            let Some(holder) = self.control.state.holder_of(depot as DepotId) else { continue };
            let has_clone = self.copies.get(&depot).is_some_and(|copy| copy.site.process.is_some());
            if self.progress.holders.insert(depot, holder).is_some_and(|before| before != holder) && has_clone {
                self.progress.changed_hands_at.insert(depot, self.now);
            }
        }
        for &depot in self.copies.keys() {
            let machines = [Node::Depot(depot), Node::Copy(depot)];
            let ends = Vec::from_iter(machines.into_iter().chain((0..self.plan.roots).map(Node::Root)));
            let is_slow = |hub| {
                self.net.troubles_between(hub, &ends).any(|it| it.delay.is_some())
                    && machines.iter().any(|&it| self.net.is_linked(it, Node::Hub(hub)))
            };
            self.progress.slowed_until.extend((0..self.relays.len()).any(is_slow).then_some((depot, self.now)));
        }
        for depot in 0..self.sites.len() {
            // One that is shortened holds once the depot has heard of that.
            let heard = self.sites[depot].process.as_ref().and_then(|it| it.config()).map(|it| it.layout.stale_after);
            let shown = self.control.state.catalog().depots.get(depot).map(|it| it.stale_after).unwrap_or_default();
            let stale_after = self.oracle.roster.depots[depot].stale_after.max(heard.unwrap_or_default());
            if self
                .progress
                .stale_after
                .insert(depot, (stale_after, shown))
                .is_some_and(|was| was.0 > stale_after || was.1 > shown)
            {
                self.progress.interrupt(self.now, |other| other == depot);
            }
        }
        let leeway = |depot: usize| self.progress.stale_after[&depot].0.leeway();
        if self.control.roots.iter().any(|root| root.is_paused || root.isolated_until > self.now) {
            self.progress.root_was_away_at = self.now;
        }
        let is_lasting = |&(&(depot, hub), &since): &(&(usize, usize), &Instant)| {
            self.now - since >= PATIENCE + leeway(depot) && self.sites[depot].hubs.contains(&hub)
        };
        let connected = self.progress.paths.iter().filter(is_lasting).fold(0, |bits, (path, _)| bits | 1 << path.0);
        let bits = |test: &dyn Fn(usize) -> bool| {
            self.oracle.roster.working_depots().filter(|&depot| test(depot)).fold(0u64, |bits, depot| bits | 1 << depot)
        };
        let working = bits(&|_| true);
        let source = |depot| answers.sources.iter().find(|source| source.depot.parse() == Ok(Node::Depot(depot)));
        let waits_with_backlog = |depot: usize, source: &Source| {
            let has_backlog = source.covered_to.is_some_and(|covered| answers.time - covered > HOUR)
                || self.sites[depot].history_logged_at > Some(self.oracle.truths[depot].covered_to);
            has_backlog && self.ingress.excuses_backlog(self.now)
        };
        let is_waived = |depot: usize, source: &Source| {
            (may_throttle && answers.throttled.iter().any(|hub| source.hub == hub)) || waits_with_backlog(depot, source)
        };
        let mut fresh = connected & bits(&|depot| !source(depot).is_some_and(|it| is_waived(depot, it)));
        let stale = bits(&|depot| source(depot).is_some_and(|it| it.stale));
        let lately = |until: &BTreeMap<_, _>| bits(&|depot| until.get(&depot) > Some(&(self.now - PATIENCE)));
        let (was_full, was_stuck) = (lately(&self.progress.full_until), lately(&self.progress.stuck_until));
        self.oracle.gaps.extend((fresh & stale & was_stuck != 0).then_some(Gap::StaleWithFullDisk));
        let has_waited = lately(&self.progress.waited_until);
        self.oracle.gaps.extend((fresh & stale & has_waited != 0).then_some(Gap::BreakAwaitsNeighbour));
        let is_brief =
            |depot| source(depot).is_some_and(|it| it.covered_to > Some(answers.time - LONGEST_AT_CHANGE_OF_HANDS));
        let may_lag =
            bits(&is_brief) & if self.plan.has_poor_weather() { working } else { lately(&self.progress.slowed_until) };
        let has_changed_hands = fresh & may_lag & lately(&self.progress.changed_hands_at);
        self.oracle.gaps.extend((fresh & stale & has_changed_hands != 0).then_some(Gap::StaleAtChangeOfHands));
        fresh &= !was_stuck & !has_waited & !has_changed_hands;
        // Known gap. A depot is stale from about 7 s after its coverage, and each silent failure can take 4 s of that.
        let in_double_fault = bits(&|depot| {
            let age = source(depot).filter(|it| it.stale).and_then(|it| Some(answers.time - it.covered_to?));
            age.is_some_and(|age| {
                age < LONGEST_IN_DOUBLE_FAULT && self.failures[1] >= Some(self.now - age - JUST_BEFORE)
            })
        });
        if fresh & in_double_fault != 0 && self.plan.tolerated.contains(&Gap::StaleInDoubleFault) {
            self.oracle.gaps.insert(Gap::StaleInDoubleFault);
            fresh &= !in_double_fault;
        }
        let held_up = has_changed_hands | connected & was_full;
        let current_rows = (fresh | held_up) & !has_waited == working
            && self.now - self.progress.disturbed_at >= PATIENCE + self.oracle.roster.most_leeway();
        // Lost packets are a fault too, if enough come together to make depots move.
        let has_just_moved = self.plan.weather.loss_percent > 0 && self.progress.moved_at > Some(self.now - AFTER_MOVE);
        let is_timed = !self.progress.is_patient;
        Demands {
            fresh: if is_timed { fresh } else { 0 },
            current_rows: is_timed && current_rows,
            held_up,
            slow_to_look_back: self.slow_to_look_back(),
            can_judge: self.control.can_judge(self.now),
            root_was_away_at: self.progress.root_started_at.max(self.progress.root_was_away_at),
            is_prompt: !self.plan.slows_a_link(),
            no_holds: is_timed && (self.plan.ending == Ending::Calm || self.faulted_at.is_none()) && !has_just_moved,
        }
    }
}
