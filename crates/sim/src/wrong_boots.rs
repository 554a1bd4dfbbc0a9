//! Machines that boot with their clocks years out.
//!
//! Some seeds are run a second time with these faults added, so every seed still has its plain run too.

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_query::{Millis, Time};

use super::action::Action;
use super::clock::{DAY, EPOCH, Instant, YEAR};
use super::net::Host;
use super::pick;
use super::plan::{Ending, Plan};
use super::roster::Node;
use super::world::World;

/// No other fault of a clock comes to this much, so a time that is further out has been taken from a wrong boot.
const MOST_ERROR: Millis = 2 * DAY;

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
}

impl World {
    /// Fails unless the new process has met the wrong clock.
    pub fn boot_years_out(&mut self, node: Node, error: Millis) -> Result<()> {
        self.stop(node, Host::Off);
        self.survey_paths();
        self.clock(node).wall_error = error;
        self.start(node)?;
        let at = self.now;
        let has_met_it = match node {
            Node::Depot(depot) => self.sites[depot].process.as_ref().is_some_and(|it| it.check_ready().is_err()),
            Node::Root(root) => self.control.doubts_its_clock(at, root),
            Node::Copy(_) => false,
            Node::Hub(hub) => {
                self.relays[hub].process.as_ref().is_some_and(|it| is_years_out(it.wall_clock().to_time(), at))
            }
        };
        ensure!(has_met_it, "a fault had no effect: {node} did not notice a clock that is out by {error} ms");
        Ok(())
    }
}

pub fn is_years_out(time: Time, at: Instant) -> bool {
    (time - (EPOCH + at)).abs() > MOST_ERROR
}
