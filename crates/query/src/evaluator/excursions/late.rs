//! What late readings do to excursions.
//!
//! The invariant: **after each log time, the excursions that are not withdrawn are the true runs of the readings so far.** So a track
//! [restates](super::Restatement) each [stretch](super::stretch) of time that late readings have changed.

use std::io;

use super::stretch::Reader;
use super::{Events, ExcursionFinder, Extremes, Proof, Run, RunEnd, Stage, Track};
use crate::evaluator::series::{Changed, Numbered, Series};
use crate::{Gap, Monitor, RuleId, SensorNo, Time, is_gone};

/// A gap in the log has stopped the reading of a sensor's runs. They may be others once that is filled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Unread {
    pub gap: Gap,
    pub sensor: SensorNo,
    pub rule: RuleId,
    /// The time of the earliest reading that was being read from.
    pub from: Time,
}

impl ExcursionFinder {
    /// Call once all else that was logged at the series' log time has been added.
    pub(in crate::evaluator) fn take_late(
        &mut self,
        series: (SensorNo, &Series),
        changed: &Changed,
        events: &mut Events,
    ) -> io::Result<()> {
        self.take_late_under(series, changed, |_| true, events)
    }

    pub(in crate::evaluator) fn take_late_under(
        &mut self,
        (sensor, series): (SensorNo, &Series),
        changed: &Changed,
        is_among_rules: impl Fn(RuleId) -> bool,
        events: &mut Events,
    ) -> io::Result<()> {
        let starts = changed.readings.keys().copied().take(1).chain(changed.rechecks.iter().map(|it| it.start));
        let from = starts.min().unwrap_or(Time::MAX);
        for place in self.places_in_stay(sensor) {
            let monitor @ &Monitor { rule, .. } = &self.monitors[self.tracks[place].monitor];
            if is_among_rules(rule) {
                self.tracks[place].take_late(monitor, series, changed, events)?;
                events.unread.extend(series.gaps.take().into_iter().map(|gap| Unread { gap, sensor, rule, from }));
            }
        }
        Ok(())
    }
}

impl Track {
    fn take_late(
        &mut self,
        monitor: &Monitor,
        series: &Series,
        changed: &Changed,
        events: &mut Events,
    ) -> io::Result<()> {
        let now = series.logged_by;
        self.wait_until(monitor, now - 1, events);
        if changed.rechecks.is_empty() && !changed.is_backdated && self.take_into_run(monitor, changed, now, events) {
            return Ok(());
        }
        let restated = match monitor.terms.since < Some(now) {
            true => {
                let reader = Reader::new(self, monitor, series, changed);
                let rechecked = changed.rechecks.iter().map(|range| reader.ranges(std::slice::from_ref(range), true));
                [reader.changes()].into_iter().chain(rechecked).collect::<io::Result<Vec<_>>>()?.concat()
            }
            false => Vec::new(),
        };
        let open = restated.iter().find_map(|event| match event.stage {
            Stage::Run { end: RunEnd::Open, proof, .. } => Some(proof),
            _ => None,
        });
        // The list may have had the run in progress as a part of an earlier one, which has now ended.
        let may_be_unlisted = !restated.is_empty() && (self.is_in_doubt || !changed.rechecks.is_empty());
        let since = self.run().map(|run| run.first.time);
        let is_long =
            self.run().is_some_and(|it| it.is_confirmed && it.last.time - it.first.time >= monitor.terms.held_for);
        let is_mixed =
            since.is_some_and(|since| changed.readings.range(since..).any(|(_, it)| !self.follows(it.0.sensor)));
        let has_moved = changed.held_after.is_some()
            || is_mixed
            || open.is_some()
            || may_be_unlisted
            || changed.may_move(since, is_long, &monitor.predicate);
        let is_untold = self.run().is_some_and(|run| !restated.is_empty() || has_moved && !run.is_reported);
        if is_untold && self.may_be_open(monitor, now) {
            // What is not read again, for a restatement or for this track, keeps only the extremes that are listed.
            self.emit(monitor, now, Stage::Continuing, events);
        }
        events.keep_last(monitor.rule, self.number());
        events.list.extend(restated);
        if has_moved {
            self.find_again(monitor, series)?;
        }
        if let (Some(run), Some(proof)) = (&mut self.run, open) {
            run.is_confirmed = matches!(proof, Proof::Sure | Proof::Thin | Proof::ThinBy(_));
            self.is_in_doubt |= !run.is_confirmed;
        }
        // No value stands past a relabel that cuts its run.
        let cut_at = self.run().and_then(|run| series.relabelled_at(self.sensor).filter(|&at| run.last.time <= at));
        let has_lasted = cut_at.is_none_or(|at| self.due_by(monitor, at).is_some());
        if self.due_by(monitor, now).is_some()
            && let Some(run) = &mut self.run
        {
            // It may be listed already, and have been cut since.
            let stage = Stage::Found { start: run.first.time, end: RunEnd::Open };
            run.is_confirmed = true;
            if has_lasted {
                self.emit(monitor, now, stage, events);
            }
        }
        Ok(())
    }

    /// Takes readings that only fill in or carry on the run in progress, as those of a gateway that reorders a little do. That needs no
    /// search, and seldom an event. Returns whether they all were such.
    fn take_into_run(&mut self, monitor: &Monitor, changed: &Changed, now: Time, events: &mut Events) -> bool {
        let is_known = |run: &Run| run.is_confirmed || run.last.time - run.first.time < monitor.terms.held_for;
        let Some(mut run) = self.run().filter(is_known) else { return false };
        let old = run.extremes;
        // A page may be waiting for the proof that such readings give, unless the run is long enough on one side of that step too.
        let fills_a_long_step = changed.former.iter().any(|(time, previous)| {
            run.is_confirmed
                && previous.is_some_and(|it| {
                    let beside = (it.time - run.first.time).max(run.last.time - time);
                    time - it.time >= monitor.terms.held_for && beside < monitor.terms.held_for.max(1)
                })
        });
        if fills_a_long_step {
            return false;
        }
        for &(reading, previous) in changed.readings.values() {
            if reading.sensor != self.number()
                || reading.time <= run.first.time
                || !monitor.predicate.holds(reading, previous)
            {
                return false;
            }
            run.extremes = run.extremes.merge(Extremes::of(reading.value));
            run.last = if reading.time > run.last.time { *Numbered::new(reading, now) } else { run.last };
        }
        self.run = Some(run.into());
        // A depot that starts again would not look as far back as a late reading may be.
        if run.extremes != old && self.may_be_open(monitor, now) {
            self.emit(monitor, now, Stage::Continuing, events);
        }
        self.wait_until(monitor, now - 1, events);
        true
    }

    /// Finds the run that ends at the newest reading, and leaves it to be confirmed again.
    fn find_again(&mut self, monitor: &Monitor, series: &Series) -> io::Result<()> {
        let Some(newest) = unless_gone(series.before(Time::MAX))?.flatten() else { return Ok(()) };
        let (mut next, was_in_doubt) = (Some(newest), self.is_in_doubt);
        (self.run, self.is_unbroken, self.has_met_gap) = (None, false, false);
        while let Some(reading) = next {
            let before = unless_gone(series.before(reading.time))?;
            let previous = before.map(|it| it.map(|it| it.logged));
            let goes_on = self.extend_back(monitor, reading, previous, series.logged_by, false);
            next = before.flatten().filter(|_| goes_on);
        }
        self.is_in_doubt |= was_in_doubt;
        Ok(())
    }
}

/// No value depends on a run, so one that reaches into a gap is followed that far. The [step](crate::Step) names the gap, for its depot to fetch.
pub(super) fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|error| if is_gone(&error) { Ok(None) } else { Err(error) })
}
