//! Watches the log beyond an evaluator, for news of excursions that should not wait for the next routine report.

use std::io;

use super::{Evaluator, Events, ExcursionFinder, STRETCH, Stage};
use crate::{Floor, Log, Time};

pub struct Lookout {
    finder: ExcursionFinder,
    floor: Floor,
}

impl Evaluator {
    pub fn lookout(&self) -> Lookout {
        Lookout { finder: self.finder.clone(), floor: self.floor }
    }
}

impl Lookout {
    /// Moves towards `to`, and returns whether an excursion began or ended on the way.
    pub fn advance(&mut self, log: &dyn Log, to: Time) -> io::Result<bool> {
        let mut events = Events::default();
        if log.tip().last_logged_at() > Some(self.finder.time()) {
            self.finder.advance(log, self.floor, to, STRETCH, &mut events)?;
        } else if to > self.finder.time() {
            self.finder.finish(to, &mut events);
        }
        Ok(events.iter().any(|event| event.stage != Stage::Continuing))
    }
}
