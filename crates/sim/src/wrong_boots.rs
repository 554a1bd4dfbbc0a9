//! Machines that boot with their clocks years out, and roots whose clocks step together.
//!
//! Some seeds are run a second time with these faults added, so every seed still has its plain run too.

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_query::{Millis, Time};

use super::action::Action;
use super::clock::{DAY, EPOCH, HOUR, Instant, YEAR};
use super::net::Host;
use super::pick;
use super::plan::{Ending, Plan};
use super::roster::Node;
use super::world::World;

/// No other fault of a clock comes to this much, so a time that is further out has been taken from a wrong boot.
const MOST_ERROR: Millis = 2 * DAY;

/// A depot's starts with a fast clock that it could not tell from ones after a week's downtime or less.
#[derive(Default)]
pub struct FastStarts {
    believed_lead: Millis,
    /// When the last was, and how fast, until it is known whether a root could have overruled it.
    unjudged: Option<(Instant, Millis)>,
}

impl FastStarts {
    pub fn note(&mut self, at: Instant, wall: Time, last_logged: Option<Time>) {
        self.believed_lead = self.believed_lead();
        self.unjudged = last_logged.filter(|last| wall - last <= 7 * DAY).map(|_| (at, wall - (EPOCH + at)));
    }

    pub fn believed_lead(&self) -> Millis {
        self.unjudged.map_or(0, |it| it.1).max(self.believed_lead)
    }
}

impl World {
    /// Call with each receipt. A start excuses nothing if the roots have been in reach ever since. A depot waits only 2.5 s for them, so
    /// that takes a path through whichever hub it dials, and no packet lost or held up.
    pub fn judge_start(&mut self, node: Node, depot: usize) {
        let Some((at, lead)) = self.site_mut(node).fast_starts.unjudged.take() else { return };
        let is_clear = |&hub: &usize| self.progress.has_had_path_since(depot, &[hub]).is_some_and(|since| since <= at);
        let is_quick = self.plan.weather.loss_percent == 0 && !self.plan.slows_a_link();
        if !(node == Node::Depot(depot) && is_quick && self.sites[depot].hubs.iter().all(is_clear)) {
            let believed = &mut self.site_mut(node).fast_starts.believed_lead;
            *believed = lead.max(*believed);
        }
    }
}

impl Plan {
    /// The second plan of this seed, if it has one.
    pub fn with_wrong_boots(&self) -> Option<Plan> {
        if self.seed % 7 != 3 || self.ending == Ending::Calm {
            return None;
        }
        let (rng, mut plan) = (&mut Rng::with_seed(!self.seed), Plan { true_clocks: false, ..self.clone() });
        let end = self.steps.last().map_or(0, |step| step.0).min(120_000) + 20_000;
        for _ in 0..rng.u32(1..=4) {
            let (root, other) = (Node::Root(rng.usize(0..self.roots)), self.any_node(rng));
            let (node, years) = (pick(rng, &[root, other, other]), rng.i64(YEAR..20 * YEAR));
            let (at, error) = (rng.i64(0..end), pick(rng, &[-EPOCH, -years, years, years]));
            plan.steps.push((at, Action::BootYearsOut { node, error }));
            if rng.bool() {
                plan.steps.push((at + rng.i64(1..30_000), Action::SetClock { node, error: 0 }));
            }
        }
        plan.steps.sort_by_key(|step| step.0);
        Some(plan)
    }

    /// One seed in sixteen is run again with steps of most roots' clocks, on top of its own faults. Some last for long enough to be
    /// followed, some meet a reboot of every root, and some an operator.
    pub fn with_root_clock_steps(&self) -> Option<Plan> {
        if self.seed % 16 != 5 || self.ending != Ending::Healed {
            return None;
        }
        let (rng, mut plan) =
            (&mut Rng::with_seed(self.seed ^ 0xc10c_5000), Plan { true_clocks: false, ..self.clone() });
        let (mut at, roots) = (rng.i64(5000..60_000), (0..self.roots).map(Node::Root));
        for _ in 0..rng.u32(1..=2) {
            let error = pick(rng, &[-HOUR, -40_000, -4000, 1500, 4000, 40_000, HOUR, -30 * HOUR, 30 * HOUR]);
            let stepping = roots.clone().take(rng.usize(self.roots / 2 + 1..=self.roots));
            plan.steps.extend(stepping.map(|node| (at + rng.i64(0..3000), Action::SetClock { node, error })));
            at += rng.i64(3000..20_000);
            match rng.u32(0..4) {
                0 => at += 620_000,
                1 => plan.steps.extend(roots.clone().map(|node| (at, Action::Unplug { node }))),
                2 => plan.steps.extend(roots.clone().map(|node| (at, Action::Kill { node }))),
                _ => plan.steps.extend((error.abs() <= HOUR).then_some((at, Action::AcceptClock { root: 0 }))),
            }
            plan.steps.extend(roots.clone().map(|node| (at + rng.i64(1..8000), Action::Start { node })));
            at += rng.i64(10_000..70_000);
        }
        plan.steps.extend(roots.map(|node| (at, Action::SetClock { node, error: 0 })));
        plan.steps.extend(rng.bool().then_some((at + 2000, Action::AcceptClock { root: 0 })));
        plan.steps.sort_by_key(|step| step.0);
        Some(plan)
    }
}

impl World {
    /// Fails unless the new process has met the wrong clock.
    pub fn boot_years_out(&mut self, node: Node, error: Millis) -> Result<()> {
        if matches!(node, Node::Root(root) if self.timekeeping.is_unbounded && !self.most_roots_have_the_year(Some(root)))
        {
            return Ok(());
        }
        self.stop(node, Host::Off);
        self.survey_paths();
        self.put_clock(node, error);
        self.start(node)?;
        let at = self.now;
        let has_met_it = match node {
            Node::Depot(depot) => self.sites[depot].process.as_ref().is_some_and(|it| it.check_ready().is_err()),
            Node::Root(root) => is_years_out(self.control.roots[root].time(at), at),
            Node::Copy(_) => false,
            Node::Hub(hub) => {
                self.relays[hub].process.as_ref().is_some_and(|it| is_years_out(it.wall_clock().to_time(), at))
            }
        };
        ensure!(has_met_it, "a fault had no effect: {node} did not notice a clock that is out by {error} ms");
        Ok(())
    }

    /// Founding and restoring accept the roots' clocks, so the operator who does either first looks at the date. A few may be left wrong.
    pub fn check_the_year_at_roots(&mut self) {
        if self.most_roots_have_the_year(None) {
            return;
        }
        let clocks = self.control.roots.iter_mut().map(|root| &mut root.clock);
        clocks.filter(|clock| clock.wall_error.abs() > MOST_ERROR).for_each(|clock| clock.wall_error = 0);
    }

    fn most_roots_have_the_year(&self, without: Option<usize>) -> bool {
        let roots = &self.control.roots;
        let has_it = |&root: &usize| Some(root) != without && roots[root].clock.wall_error.abs() <= MOST_ERROR;
        2 * (0..roots.len()).filter(has_it).count() > roots.len()
    }
}

pub fn is_years_out(time: Time, at: Instant) -> bool {
    (time - (EPOCH + at)).abs() > MOST_ERROR
}
