//! Events of a rule that has ended, from readings that a move has held up.
//!
//! A rule ends at a place in the log. A reading that is passed on, or waits for an earlier depot, may have been acknowledged while the rule
//! was in force, and yet be logged past that place. So the events of such readings are still reported, and marked, if they are dated
//! before the end. The roots know the end's true time, and decide what is listed.

use std::io;
use std::ops::ControlFlow;

use tiertrack_protocol::timing::RULE_NOTICE;
use tiertrack_query::{ExcursionEvent, Facts, Log, Record, Stage, Time};

use crate::numbering::Numbering;

impl Numbering {
    pub fn is_belated(&self, log: &dyn Log, facts: &Facts, event: &ExcursionEvent) -> bool {
        let date = match event.stage {
            Stage::Confirmed(date) | Stage::Found { start: date, .. } | Stage::Ended(date) => date,
            Stage::Restated { from: date, .. } | Stage::Run { start: date, .. } => date,
            Stage::Explained { from, to, .. } if from == to => from,
            _ => return false,
        };
        let (layout, first) = (&self.layout, self.relabels.stay(&event.sensor)[0]);
        let terms = layout.monitors.iter().find(|it| it.rule == event.rule).map(|it| it.terms);
        let terms = terms.filter(|it| it.ended_after_arrival(first, &layout.stays, &layout.sensors));
        let end = terms.and_then(|it| facts.heard_at(it.ended?));
        // A value that stands is confirmed at no batch's log time. An explanation is told only of a start that has been.
        let was_held_up = || -> io::Result<bool> {
            let reading = || log.reading_before(self.relabels.stay(&event.sensor), date + 1, event.at);
            Ok(matches!(event.stage, Stage::Explained { .. })
                || is_held_up(log, event.at)?
                || reading()?.map_or(Ok(false), |it| is_held_up(log, it.logged_at))?)
        };
        end.is_some_and(|end| end < event.at && date <= end + RULE_NOTICE) && was_held_up().unwrap_or(true)
    }
}

fn is_held_up(log: &dyn Log, logged_at: Time) -> io::Result<bool> {
    let mut is_held_up = false;
    log.batches(logged_at - 1, logged_at, &mut |_, batch| {
        is_held_up |= batch.others.contains(&Record::HeldUp);
        ControlFlow::Continue(())
    })?;
    Ok(is_held_up)
}
