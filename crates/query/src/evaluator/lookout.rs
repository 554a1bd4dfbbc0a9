//! Watches the log beyond an evaluator, for news of excursions that should not wait for the next routine report.

use std::io;
use std::sync::Arc;

use super::excursions::explain;
use super::{Evaluator, Events, ExcursionEvent, ExcursionFinder, Plan, STRETCH, Stage};
use crate::{Floor, Log, Time};

pub struct Lookout {
    finder: ExcursionFinder,
    floor: Floor,
    plan: Arc<Plan>,
}

impl Evaluator {
    pub fn lookout(&self) -> Lookout {
        Lookout { finder: self.finder.clone(), floor: self.floor, plan: self.plan.clone() }
    }
}

impl Lookout {
    /// Moves towards `to`, and returns whether an excursion began or ended on the way, or its explanation may have changed.
    pub fn advance(&mut self, log: &dyn Log, to: Time) -> io::Result<bool> {
        let (from, mut events) = (self.finder.time(), Events::default());
        if log.tip().last_logged_at() > Some(self.finder.time()) {
            self.finder.advance(log, self.floor, to, STRETCH, &mut events)?;
        } else if to > self.finder.time() {
            self.finder.finish(to, &mut events);
        }
        let (plan, to) = (&self.plan, self.finder.time());
        // A reading's delay differs from one to the next, and is worth no report by itself.
        let is_news = |event: &ExcursionEvent| !matches!(event.stage, Stage::Continuing | Stage::Lag(_));
        Ok(events.iter().any(is_news)
            || from < to && explain(log, (&plan.layout, &plan.relabels), (from, to), &[])?.iter().any(is_news))
    }
}
