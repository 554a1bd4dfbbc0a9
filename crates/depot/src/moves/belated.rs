//! Events of a rule that has ended, from readings that a move has held up.
//!
//! A rule ends at a place in the log. A reading that is passed on, or waits for an earlier depot, may have been acknowledged while the rule
//! was in force, and yet be logged past that place. So a moved sensor's events are still reported if they are dated before the end.
//! The roots know the end's true time, and decide what is listed.

use tiertrack_protocol::timing::RULE_NOTICE;
use tiertrack_query::{ExcursionEvent, Facts, Stage};

use crate::numbering::Numbering;

impl Numbering {
    pub fn is_belated(&self, facts: &Facts, event: &ExcursionEvent) -> bool {
        let date = match event.stage {
            Stage::Confirmed(date) | Stage::Found { start: date, .. } | Stage::Ended(date) => date,
            Stage::Restated { from: date, .. } | Stage::Run { start: date, .. } => date,
            Stage::Explained { from, to, .. } if from == to => from,
            _ => return false,
        };
        let (layout, first) = (&self.layout, self.relabels.stay(&event.sensor)[0]);
        let terms = layout.monitors.iter().find(|it| it.rule == event.rule).map(|it| it.terms);
        let terms = terms.filter(|it| it.ended_after_arrival(first, &layout.stays, &layout.sensors));
        terms.and_then(|it| facts.heard_at(it.ended?)).is_some_and(|end| end < event.at && date <= end + RULE_NOTICE)
    }
}
