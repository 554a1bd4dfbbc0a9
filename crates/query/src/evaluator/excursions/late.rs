//! What late readings do to excursions.
//!
//! An excursion may have paged, so late readings add or widen one, and never split or remove it. They keep one invariant: **after each
//! log time, all of each true run that has lasted its `for` lies within one listed excursion.**
//!
//! That also bounds the search. Reading outward from what is new can stop once readings that have not changed span `for` by
//! themselves, since those lie in a listed excursion already. To stop at `for` from the new reading would give one run two ids.

use std::io;

use super::{Events, ExcursionEvent, ExcursionFinder, Extremes, Run, RunEnd, Stage, Track};
use crate::evaluator::series::{Changed, Numbered, Series};
use crate::{LONGEST_FOR, Monitor, Reading, Sample, SensorNo, Time, is_gone};

impl ExcursionFinder {
    /// Call once all else that was logged at the series' log time has been added.
    pub(in crate::evaluator) fn take_late(
        &mut self,
        (sensor, series): (SensorNo, &Series),
        changed: &Changed,
        events: &mut Events,
    ) -> io::Result<()> {
        for place in self.places_in_stay(sensor) {
            let track = &mut self.tracks[place];
            track.take_late(&self.monitors[track.monitor], series, changed, events)?;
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
        if self.take_into_run(monitor, changed, now, events) {
            return Ok(());
        }
        changed
            .held_after
            .into_iter()
            .for_each(|after| self.end_at_first_failure(monitor, changed, (after, now), events));
        let since = self.run().map(|run| run.first.time);
        let is_long =
            self.run().is_some_and(|it| it.is_confirmed && it.last.time - it.first.time >= monitor.terms.held_for);
        let is_mixed =
            since.is_some_and(|since| changed.readings.range(since..).any(|(_, it)| !self.follows(it.0.sensor)));
        if changed.held_after.is_some() || is_mixed || changed.may_move(since, is_long, &monitor.predicate) {
            self.find_again(monitor, series, events)?;
        }
        if monitor.terms.since < Some(now) {
            let earlier = events.len();
            Search { track: self, monitor, series }.report(changed, events)?;
            let is_open = events.list[earlier..]
                .last()
                .is_some_and(|it| matches!(it.stage, Stage::Found { end: RunEnd::Open, .. }));
            self.run.iter_mut().for_each(|run| run.is_confirmed |= is_open);
            // A preview knows of no run until it has seen a reading in order.
            self.is_in_doubt |= is_open;
        }
        if self.run().is_some_and(|run| !run.is_confirmed && run.confirmed_at(monitor, self.sensor, now).is_some()) {
            self.confirm(monitor, now, events);
        }
        // A listed excursion may take in more than the true run that it ends with.
        self.is_in_doubt |= self.run.is_some();
        Ok(())
    }

    /// Takes readings that only fill in or carry on the run in progress, as those of a gateway that reorders a little do. That needs no
    /// search, and seldom an event. Returns whether they all were such.
    fn take_into_run(&mut self, monitor: &Monitor, changed: &Changed, now: Time, events: &mut Events) -> bool {
        let is_known = |run: &Run| run.is_confirmed || run.last.time - run.first.time < monitor.terms.held_for;
        let Some(mut run) = self.run().filter(is_known) else { return false };
        let old = run.extremes;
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

    /// An open excursion goes on through the readings `after` a time, which are newer than any before, until one fails.
    fn end_at_first_failure(
        &mut self,
        monitor: &Monitor,
        changed: &Changed,
        (after, now): (Time, Time),
        events: &mut Events,
    ) {
        for &(reading, previous) in changed.readings.range(after + 1..).map(|it| it.1) {
            if !self.follows(reading.sensor) {
                return self.end(monitor, now, Stage::Cut(reading.time), events);
            } else if !monitor.predicate.holds(reading, previous) {
                return self.end(monitor, now, Stage::Ended(reading.time), events);
            }
            self.run.iter_mut().for_each(|run| run.extremes = run.extremes.merge(Extremes::of(reading.value)));
        }
    }

    /// Finds the run that ends at the newest reading, and leaves it to be confirmed again.
    fn find_again(&mut self, monitor: &Monitor, series: &Series, events: &mut Events) -> io::Result<()> {
        let (old, now) = (self.clone(), series.logged_by);
        let Some(newest) = unless_gone(series.before(Time::MAX))?.flatten() else { return Ok(()) };
        let mut next = Some(newest);
        (self.run, self.is_unbroken) = (None, false);
        while let Some(reading) = next {
            let before = unless_gone(series.before(reading.time))?;
            let goes_on = self.extend_back(monitor, reading, before.map(|it| it.map(|it| it.logged)), now, false);
            next = before.flatten().filter(|_| goes_on);
        }
        if old.may_be_open(monitor, now) {
            old.emit(
                monitor,
                now,
                if self.run.is_some() { Stage::Continuing } else { Stage::Ended(newest.time) },
                events,
            );
            // The next event will not have the extremes of what has been left behind.
            events.keep_last(monitor.rule, old.number());
        }
        Ok(())
    }
}

/// A reading, and the one before it.
type Pair = (Numbered, Option<Numbered>);

struct Search<'a> {
    track: &'a Track,
    monitor: &'a Monitor,
    series: &'a Series<'a>,
}

impl Search<'_> {
    /// Reports each run that has changed, and is long enough.
    fn report(&self, changed: &Changed, events: &mut Events) -> io::Result<()> {
        let mut read_to = Time::MIN;
        for &(reading, previous) in changed.readings.values() {
            let passes = self.passes(reading, previous);
            // With a period, the reading that ends a run can be what makes it long enough.
            if (passes || self.has_period())
                && reading.time > read_to
                && let Some(seed @ (it, previous)) =
                    unless_gone(self.before(reading.time + Time::from(passes)))?.flatten()
                && it.time > read_to
                && self.passes(it.reading(), previous.map(Sample::from))
            {
                read_to = self.report_run_through(seed, events)?;
            }
        }
        Ok(())
    }

    /// Returns the time of the last of the run's readings that was seen.
    fn report_run_through(&self, seed: Pair, events: &mut Events) -> io::Result<Time> {
        let (mut extremes, at) = (Extremes::of(seed.0.value), self.series.logged_by);
        let (start, _) = self.walk(seed, &mut extremes, |(_, previous)| self.with_previous(previous))?;
        let later = |(reading, _): Pair| Ok(self.series.after(reading.time)?.map(|next| (next, Some(reading))));
        let (last, end) = self.walk(seed, &mut extremes, later)?;
        let lasts_to = match end {
            RunEnd::At(time) if self.has_period() => time,
            _ => last,
        };
        if lasts_to - start >= self.monitor.terms.held_for {
            let (rule, sensor, stage) = (self.monitor.rule, seed.0.sensor, Stage::Found { start, end });
            events.keep_last(rule, self.track.number());
            events.push(ExcursionEvent { rule, sensor, at, stage, extremes: Some(extremes) });
        }
        Ok(last)
    }

    /// Reads one way from `pair`. Returns the time of the furthest passing reading, and what stopped it there.
    fn walk(
        &self,
        mut pair: Pair,
        extremes: &mut Extremes,
        next: impl Fn(Pair) -> io::Result<Option<Pair>>,
    ) -> io::Result<(Time, RunEnd)> {
        // From when no reading has changed, and whether the rule covers any of those.
        let mut unchanged: Option<(Time, bool)> = None;
        loop {
            let reached = pair.0.time;
            pair = match unless_gone(next(pair))? {
                None => return Ok((reached, RunEnd::After(reached))),
                Some(None) => return Ok((reached, RunEnd::Open)),
                Some(Some(beyond)) => beyond,
            };
            let (reading, previous) = pair;
            if !self.track.follows(reading.sensor) {
                return Ok((reached, RunEnd::Cut(reading.time)));
            } else if !self.monitor.predicate.holds(reading, previous) {
                return Ok((reached, RunEnd::At(reading.time)));
            }
            *extremes = extremes.merge(Extremes::of(reading.value));
            if previous.iter().chain([&reading]).any(|it| it.logged_at == self.series.logged_by) {
                unchanged = None;
                continue;
            }
            let (from, is_covered) = unchanged.get_or_insert((reading.time, false));
            let is_under_rule = Some(reading.logged_at) > self.monitor.terms.since;
            // A preview has listed only what is long enough without the readings from before its rule.
            if self.track.lacks_start && reading.time > reached && is_under_rule != *is_covered {
                (*from, *is_covered) = (reading.time, is_under_rule);
            }
            *is_covered |= is_under_rule;
            if (reading.time - *from).abs() >= if *is_covered { self.monitor.terms.held_for } else { LONGEST_FOR } {
                return Ok((reading.time, RunEnd::After(reading.time)));
            }
        }
    }

    fn passes(&self, reading: Reading, previous: Option<Sample>) -> bool {
        self.track.follows(reading.sensor) && self.monitor.predicate.holds(reading, previous)
    }

    fn has_period(&self) -> bool {
        self.monitor.has_period(self.track.sensor, self.series.logged_by, self.series.logged_by)
    }

    fn before(&self, time: Time) -> io::Result<Option<Pair>> {
        self.with_previous(self.series.before(time)?)
    }

    /// The first reading after a gap is in a run too, as it is for [`Track::extend_back`], unless the rule needs its `previous`.
    fn with_previous(&self, reading: Option<Numbered>) -> io::Result<Option<Pair>> {
        let Some(reading) = reading else { return Ok(None) };
        match self.series.before(reading.time) {
            Err(error) if is_gone(&error) && !self.monitor.predicate.reads_previous() => Ok(Some((reading, None))),
            previous => Ok(Some((reading, previous?))),
        }
    }
}

/// No value depends on a run, so one that reaches into a gap of the log is followed only that far.
pub(super) fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|error| if is_gone(&error) { Ok(None) } else { Err(error) })
}
