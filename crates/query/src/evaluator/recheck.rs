//! Restates runs that were reported without a part of the log, once that has come.

use std::collections::BTreeSet;
use std::io;

use super::series::{Changed, Series};
use super::{Evaluator, Events, ExcursionEvent, ExcursionFinder, Unread};
use crate::{Log, Millis, RuleId, SensorNo, Time, gap_in};

/// Of readings' time, in one recheck. All of that is read, which is 86,400 readings at one a second.
pub const RECHECKED_AT_ONCE: Millis = 86_400_000;

#[derive(Debug, Default)]
pub struct Recheck {
    pub events: Vec<ExcursionEvent>,
    /// What it has had to do without in its turn.
    pub gaps: BTreeSet<Unread>,
    pub searches: u64,
    /// Where the rest of the range begins.
    pub next: Option<Time>,
}

impl Evaluator {
    /// Restates a stay's runs under some rules as of [`Evaluator::time`], for the first day that has readings from `from` to `to`.
    pub fn recheck(
        &mut self,
        log: &dyn Log,
        (sensor, rules): (SensorNo, &BTreeSet<RuleId>),
        (from, to): (Time, Time),
    ) -> io::Result<Recheck> {
        let series = Series::new(log, self.plan.relabels.stay(&sensor), self.time);
        let done_to = match log.reading_after(self.plan.relabels.stay(&sensor), from - 1, self.time) {
            Ok(first) => first.map_or(to, |it| it.time + RECHECKED_AT_ONCE),
            // The restatement stops at that gap too, and names it.
            Err(error) => gap_in(&error, log).ok_or(error)?.newest.max(from),
        };
        let (rechecks, mut events) = (Vec::from_iter(Some(from..done_to.min(to) + 1)), Events::default());
        let changed = Changed { rechecks, ..Changed::default() };
        self.finder.take_late_under((sensor, &series), &changed, |rule| rules.contains(&rule), &mut events)?;
        let (gaps, next) = (std::mem::take(&mut events.unread), (done_to < to).then_some(done_to + 1));
        Ok(Recheck { events: events.into_list(), gaps, searches: series.searches.get(), next })
    }

    /// Takes the runs in progress from the log. No replay shows what a [recheck](Evaluator::recheck) has done to them.
    pub fn find_runs_afresh(&mut self, log: &dyn Log) -> io::Result<()> {
        let rules = (&self.plan.layout.monitors[..], &self.plan.relabels);
        self.finder = ExcursionFinder::at(log, rules, self.floor, self.time, &[])?;
        Ok(())
    }
}
