//! What is promised of the network's time, checked at every tick against the machines' real clocks.
//!
//! - While most roots' clocks have been true, so is the time.
//! - It moves only to where most roots' clocks are, so no hub or depot can move it. A step must be of an allowed size, and must have
//!   lasted unless the roots have all rebooted. So no election or restart of a process can. Only an operator is free of all that.
//! - A step that is allowed is followed within ten minutes, and at once by roots that have all rebooted.
//! - Within a minute, the alarm `clock` has a sign for each node in reach whose clock is wrong, and for no other.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use tiertrack_query::Millis;
use tiertrack_root::{Change, ClockVerdict, Command, Trouble};

use super::clock::{DAY, EPOCH, HOUR, Instant};
use super::net::Host;
use super::roster::Node;
use super::world::World;

/// The contract's: how close the time is to the truth, how close clocks that agree are, and how soon a step is followed.
const TOLERANCE: Millis = 5000;
const FOLLOWED_WITHIN: Millis = 600_000;
/// A smaller step need not last.
const SMALL_STEP: Millis = 2100;
const LASTING: Millis = 480_000;
/// How long the leader may go by what it last heard of a clock, and then take to commit a step.
const HEARSAY: Millis = 6000;
/// For a verdict on a clock to come, and how near to the tolerance either verdict will do.
const ALARM_WITHIN: Millis = 60_000;
const MARGIN: Millis = 1500;

#[derive(Default)]
pub struct Timekeeping {
    /// The error of the time at the last tick that had one, and when that was.
    last: Option<(Millis, Instant)>,
    /// The errors of the roots' clocks lately.
    recent: VecDeque<(Instant, Vec<Millis>)>,
    pub was_misled: bool,
    /// Since when most roots' clocks have been away from the time. And since when they have asked for a step that must be taken, and to which error.
    astray_since: Option<Instant>,
    owed_since: Option<(Instant, Millis)>,
    /// The roots that have kept the time, each with since when it has been in touch, if it is.
    keepers: BTreeMap<usize, Option<Instant>>,
    /// The roots have been founded or restored, and have yet to set a time.
    pub is_unbounded: bool,
    had_time: bool,
    /// By node in reach, whether its clock is wrong, and since when it has been so.
    standings: BTreeMap<Node, (bool, Instant)>,
    /// When the time last took a step.
    stepped_at: Option<Instant>,
    pub steps: u64,
    pub wrong_clocks_named: u64,
}

/// What a command means to the time.
#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    Tick,
    Set,
    /// An operator has accepted this root's clock.
    Accepted(usize),
    Other,
}

impl Occasion {
    pub fn of(command: &Command) -> Occasion {
        match command {
            Command::Tick { .. } => Occasion::Tick,
            Command::SetTime(_) => Occasion::Set,
            Command::Admin { change: Change::AcceptClock { root }, .. } => {
                Occasion::Accepted(root[1..].parse().expect("a root's name"))
            }
            _ => Occasion::Other,
        }
    }
}

impl Timekeeping {
    pub fn new() -> Timekeeping {
        Timekeeping { is_unbounded: true, ..Timekeeping::default() }
    }

    pub fn rebooted(&mut self, root: usize) {
        self.keepers.remove(&root);
    }

    /// Whether the time has yet to follow the roots' clocks, which it must within ten minutes.
    pub fn owes_a_step(&self) -> bool {
        self.owed_since.is_some()
    }

    /// Nothing is owed for the time before this.
    pub fn interrupt(&mut self) {
        (self.owed_since, self.had_time) = (None, false);
        self.standings.clear();
    }

    /// Whether most roots' clocks have lately been within the tolerance of this error.
    fn is_agreed(&self, error: Millis) -> bool {
        let roots = self.recent[0].1.len();
        let agrees = |&root: &usize| self.recent.iter().any(|(_, errors)| (errors[root] - error).abs() <= TOLERANCE);
        2 * (0..roots).filter(agrees).count() > roots
    }
}

impl World {
    fn clock_error(&mut self, node: Node) -> Millis {
        let now = self.now;
        self.clock(node).now(now).wall.to_time() - (EPOCH + now)
    }

    pub fn set_clock(&mut self, node: Node, error: Millis) -> Result<()> {
        // Two small steps between two ticks are not one large one.
        if matches!(node, Node::Root(_)) {
            self.check_time(Occasion::Other)?;
        }
        self.put_clock(node, error);
        Ok(())
    }

    /// Clocks are judged at ticks, but one that is wrong only between two of them has still been wrong, and may have said so.
    pub fn put_clock(&mut self, node: Node, error: Millis) {
        self.clock(node).wall_error = error;
        let Some((used, _)) = self.timekeeping.last else { return };
        let is_wrong = (self.clock_error(node) - used).abs() > TOLERANCE;
        if let Some(standing) = self.timekeeping.standings.get_mut(&node).filter(|it| it.0 != is_wrong) {
            *standing = (is_wrong, self.now);
        }
    }

    /// Call once each command has been applied.
    pub fn check_time(&mut self, occasion: Occasion) -> Result<()> {
        let outcome = self.judge_time(occasion);
        self.timekeeping.is_unbounded &= matches!(occasion, Occasion::Tick | Occasion::Other);
        // Roots with no time are not working, and an operator's step gives depots no notice.
        if std::mem::replace(&mut self.timekeeping.had_time, self.control.has_time()) != self.control.has_time() {
            self.survey_paths();
        }
        if let Occasion::Accepted(_) = occasion {
            self.progress.interrupt(self.now, |_| true);
            self.timekeeping.interrupt();
        }
        outcome
    }

    fn judge_time(&mut self, occasion: Occasion) -> Result<()> {
        let now = self.now;
        let errors = Vec::from_iter((0..self.plan.roots).map(|root| self.clock_error(Node::Root(root))));
        let watch = &mut self.timekeeping;
        // Clocks that are called true are up to a second out, and drift.
        watch.was_misled |= 2 * errors.iter().filter(|error| error.abs() < 2000).count() <= errors.len();
        if let Occasion::Accepted(root) = occasion {
            watch.was_misled |= errors[root].abs() >= 2000;
        }
        while watch.recent.len() > 1 && watch.recent[1].0 < now - HEARSAY {
            watch.recent.pop_front();
        }
        if watch.recent.back().is_none_or(|last| last.1 != errors) {
            watch.recent.push_back((now, errors.clone()));
        }
        let Some(leader) = self.control.leader else {
            // No root has seen this step made, so none has kept the time.
            if !matches!(occasion, Occasion::Tick | Occasion::Other) {
                watch.keepers.clear();
                watch.last = self.control.state.recorded_time().map(|time| (time - (EPOCH + now), now));
            }
            return Ok(());
        };
        let error = self.control.time_in_use(now).map(|time| time - (EPOCH + now));
        self.check_steps_are_taken(error, &errors)?;
        let Some(error) = error else { return Ok(()) };
        ensure!(self.timekeeping.was_misled || error.abs() <= TOLERANCE, "the time is not true: by {error} ms");
        self.check_step(leader, error, occasion)?;
        for (no, root) in self.control.roots.iter().enumerate() {
            match root.is_in_touch(now) {
                true => drop(self.timekeeping.keepers.entry(no).or_default().get_or_insert(now)),
                false => drop(self.timekeeping.keepers.entry(no).and_modify(|since| *since = None)),
            }
        }
        if occasion == Occasion::Tick && self.forger.is_none() { self.check_clock_alarms(error) } else { Ok(()) }
    }

    fn check_step(&mut self, leader: usize, error: Millis, occasion: Occasion) -> Result<()> {
        let now = self.now;
        let Some((last, at)) = self.timekeeping.last.replace((error, now)) else { return Ok(()) };
        // Roots that have rebooted know only when they last ran.
        let (step, from_recorded) = (error - last, error - last + (now - at));
        let is_seconded = self.is_seconded(error, false);
        let watch = &mut self.timekeeping;
        let astray_since = *watch.astray_since.get_or_insert(now);
        if 2 * watch.recent[watch.recent.len() - 1].1.iter().filter(|it| (*it - error).abs() > SMALL_STEP - 200).count()
            <= self.plan.roots
        {
            watch.astray_since = None;
        }
        if let Occasion::Accepted(root) = occasion {
            // From there it follows most roots at once, if they are near.
            let near = if watch.is_agreed(error) { SMALL_STEP } else { 100 };
            let is_its = watch.recent.iter().any(|(_, errors)| (errors[root] - error).abs() <= near);
            ensure!(is_its, "the clock that was accepted is not in use: the time is {error} ms out");
            watch.keepers.clear();
            watch.stepped_at = Some(now);
            return Ok(());
        }
        // Followers take the time to within 25 ms, and two machines' monotonic clocks drift apart.
        if step.abs() <= 100 + (now - at) / 2000 {
            return Ok(());
        }
        ensure!(
            watch.is_agreed(error),
            "the time has moved to where most roots' clocks are not: {last} to {error} ms out"
        );
        if step.abs() <= SMALL_STEP + (now - at) / 2000 {
            return Ok(());
        }
        let is_kept = |(&root, since): (&usize, &Option<Instant>)| {
            root == leader || self.control.roots[root].is_in_touch(now) && since.is_some_and(|it| now - it > HEARSAY)
        };
        // The time that a root has kept is of no use with a backup from before it was set.
        let has_rebooted = watch.is_unbounded || !watch.keepers.iter().any(is_kept);
        let is_free = watch.is_unbounded && watch.keepers.is_empty();
        ensure!(has_rebooted || now - astray_since >= LASTING, "a step was taken before it had lasted: by {step} ms");
        let size = if has_rebooted { from_recorded } else { step };
        ensure!(
            is_free || is_allowed(step, is_seconded) || is_allowed(size, is_seconded),
            "a step is not allowed: by {size} ms"
        );
        watch.keepers.clear();
        (watch.steps, watch.stepped_at) = (watch.steps + 1, Some(now));
        Ok(())
    }

    /// Whether most hubs' clocks have this error. With `in_reach`, only those count that have a link to every root.
    fn is_seconded(&mut self, error: Millis, in_reach: bool) -> bool {
        let hubs = Vec::from_iter(self.oracle.roster.working_hubs().map(Node::Hub));
        let within = if in_reach { TOLERANCE } else { 65_000 };
        let mut seconds =
            |&hub: &Node| (self.clock_error(hub) - error).abs() <= within && (!in_reach || self.reaches_the_roots(hub));
        2 * hubs.iter().filter(|hub| seconds(hub)).count() > hubs.len()
    }

    fn reaches_the_roots(&self, hub: Node) -> bool {
        let running = (0..self.plan.roots).map(Node::Root).filter(|&root| self.net.host(root) == Host::Up);
        self.net.host(hub) == Host::Up && { running }.all(|root| self.net.is_clear(hub, root))
    }

    /// `used` is the error of the time, if the roots have one, and `errors` are those of their clocks.
    fn check_steps_are_taken(&mut self, used: Option<Millis>, errors: &[Millis]) -> Result<()> {
        let now = self.now;
        let heard = Vec::from_iter(
            (0..errors.len()).filter(|&root| self.control.roots[root].is_in_touch(now)).map(|it| errors[it]),
        );
        let is_agreed =
            |error: &Millis| 2 * heard.iter().filter(|it| (*it - error).abs() <= 2000).count() > errors.len();
        let from = used.or(self.control.state.recorded_time().map(|time| time - (EPOCH + now)));
        let owed = heard.iter().copied().find(is_agreed).zip(from).filter(|&(agreed, from)| {
            let (step, is_seconded) = (agreed - from, self.is_seconded(agreed, true));
            let is_clear = [-HEARSAY, HEARSAY].into_iter().all(|slack| is_allowed(step + slack, is_seconded));
            is_clear && (used.is_none() || step.abs() > 2 * TOLERANCE)
        });
        // Clocks that move again ask for another step, which has to last in its turn.
        let before = self.timekeeping.owed_since;
        let carry_on =
            |(agreed, _): (Millis, _)| before.filter(|it| (it.1 - agreed).abs() <= TOLERANCE).unwrap_or((now, agreed));
        self.timekeeping.owed_since = owed.map(carry_on);
        // Answers show a step half a minute after it is taken. Rebooted roots may wait as long for hubs to link.
        let patience = if used.is_some() { FOLLOWED_WITHIN - 30_000 } else { 30_000 };
        ensure!(
            self.timekeeping.owed_since.is_none_or(|(since, _)| now - since <= patience),
            "a step is not followed: clocks are {errors:?} out, and the time {used:?}"
        );
        Ok(())
    }

    fn check_clock_alarms(&mut self, used: Millis) -> Result<()> {
        let (now, is_throttled) = (self.now, !self.shown.0.throttled.is_empty());
        for (trouble, verdict) in self.control.judge_clocks(now) {
            let (Trouble::RootClock(name) | Trouble::HubClock(name) | Trouble::DepotClock(name)) = trouble else {
                continue;
            };
            let node: Node = name.parse().expect("it is a node's name");
            let is_in_reach = match node {
                Node::Root(root) => self.control.roots[root].is_in_touch(now),
                Node::Hub(_) => self.reaches_the_roots(node) && !is_throttled,
                Node::Depot(depot) | Node::Copy(depot) => {
                    let has_its_place = self.oracle.truths[depot].speaker == self.sites[depot].disk_number;
                    !self.has_own_checker && self.shown.1.fresh >> depot & 1 == 1 && has_its_place
                }
            };
            let error = self.clock_error(node) - used;
            // A depot that rests notices a step of its own clock at once, but hears of the roots' only after its next report.
            let source = node.depot().and_then(|_| self.shown.0.sources.iter().find(|it| it.depot == name));
            let rest = source.map(|it| self.plan.tuning.rest(it.stale_after));
            let has_heard_by = self.timekeeping.stepped_at.zip(rest).map_or(Instant::MIN, |(at, rest)| at + rest);
            let standings = &mut self.timekeeping.standings;
            let is_wrong = error.abs() > TOLERANCE;
            if !is_in_reach || self.plan.slows_a_link() || (error.abs() - TOLERANCE).abs() < MARGIN {
                standings.remove(&node);
                continue;
            }
            let standing = standings.entry(node).or_insert((is_wrong, now));
            if standing.0 != is_wrong {
                *standing = (is_wrong, now);
            }
            let is_named = matches!(verdict, ClockVerdict::Wrong(_));
            // The alarm waits 15 s more.
            ensure!(
                is_named == is_wrong || now - standing.1.max(has_heard_by) <= ALARM_WITHIN - 15_000,
                "a clock is misjudged: {node} is {error} ms out, and {verdict:?}"
            );
            self.timekeeping.wrong_clocks_named += u64::from(is_named);
        }
        Ok(())
    }
}

fn is_allowed(step: Millis, is_seconded: bool) -> bool {
    step.abs() < 25 * HOUR || is_seconded && (0..90 * DAY).contains(&step)
}
