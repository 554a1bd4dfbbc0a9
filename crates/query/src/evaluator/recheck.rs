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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Floor, Layout, MemoryLog, Monitor, Predicate, Reading, RuleTerms, Sensor, Stage};

    #[test]
    fn it_reads_a_day_at_a_time_under_the_rules_named_and_skips_days_with_no_readings() {
        const DAY: Millis = RECHECKED_AT_ONCE;
        let mut log = MemoryLog::new();
        for time in [100 * DAY, 100 * DAY + 9000, 300 * DAY] {
            log.append(time, 1, &[Reading { sensor: 0, time, value: 1 }]).unwrap();
        }
        let monitor = |rule| Monitor {
            rule,
            terms: RuleTerms { held_for: 5000, ..RuleTerms::default() },
            predicate: Predicate::constant(true),
            is_periodic: false,
            uploads_every: None,
            sensors: vec![0],
            period_changes: Vec::new(),
            former_waits: Vec::new(),
        };
        let layout =
            Layout::new(vec![Sensor::default()].into(), Vec::new(), Default::default(), vec![monitor(0), monitor(1)]);
        let mut evaluator = Evaluator::at(&log, layout.into(), Floor::NONE, 300 * DAY).unwrap();
        let mut recheck = |from| evaluator.recheck(&log, (0, &[1].into()), (from, 300 * DAY)).unwrap();
        let (first, last) = (recheck(0), recheck(101 * DAY + 1));
        assert_eq!((first.next, last.next), (Some(101 * DAY + 1), None));
        assert!(first.events.iter().all(|it| (it.rule, it.at) == (1, 300 * DAY)), "{first:?}");
        assert!(first.events.iter().any(|it| matches!(it.stage, Stage::Run { start, .. } if start == 100 * DAY)));
    }
}
