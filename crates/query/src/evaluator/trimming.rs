//! How much of a log may be forgotten.
//!
//! What is kept must serve queries that nobody has asked yet. Whatever its `WHERE`, a query over `latest` with a `for` of
//! `d` is decided by a sensor's readings back to the first that is `d` older than its last. So each working sensor keeps
//! its readings back to one that is older than its last by the longest `for` there can be. Its last reading only gets
//! newer, so that is enough for ever. A sensor that has fallen silent so holds the whole log, unless a disk that is short of room spares it.

use std::io;

use super::excursions::last_checkpoint;
use super::latest::admitted;
use super::{Evaluator, first_open, first_unsent};
use crate::{Log, Logged, Millis, SensorNo, Time, Version, is_gone};

impl Evaluator {
    /// One that is good only for saying what may be trimmed. It keeps nothing for sensors that logged nothing for `longest_for` up to `time`.
    pub fn without_long_silent(
        &self,
        log: &dyn Log,
        _fleet: Version,
        time: Time,
        longest_for: Millis,
    ) -> io::Result<Evaluator> {
        let mut evaluator = self.clone();
        let tip = match log.tip_at(time.min(self.time)) {
            Err(error) if is_gone(&error) => return Ok(evaluator),
            tip => tip?,
        };
        let lasts = (0..=SensorNo::MAX).zip(tip.last).filter_map(|(no, last)| Some((no, admitted(last, self.floor)?)));
        let is_silent = |last: &Logged| last.logged_at < time.min(self.time) - longest_for;
        lasts.filter(|(_, last)| is_silent(last)).for_each(|(sensor, _)| evaluator.latest.forget(sensor));
        Ok(evaluator)
    }

    /// A log time, no later than `wish`, before which the log may be trimmed. [`Evaluator::at`] can then still rebuild
    /// this state or a later one, for `version` or a later one, even with a new `for` of up to `longest_for`, and
    /// [`Evaluator::backfill`] can bring it up from `version`. It keeps nothing for the sensors that were retired by `fleet`.
    /// `None` if the log does not go back that far anyway.
    pub fn trimmable(
        &self,
        log: &dyn Log,
        version: Version,
        fleet: Version,
        wish: Time,
        longest_for: Millis,
    ) -> io::Result<Option<Time>> {
        let firsts = first_open(&self.plan, self.time).into_iter().chain(first_unsent(&self.plan, version));
        let mut time = firsts.min().map_or(self.time, |first| log.before(first)).min(self.time).min(wish);
        if !self.plan.layout.monitors.is_empty() {
            // The root has an open excursion's extremes only up to here.
            time = time.min(last_checkpoint(self.time));
        }
        // Going back skips a sensor's silence at once. And each step is at least twice the last, so there are few however
        // slowly its clock runs.
        let (latest, mut step, mut found) = (time, 0, None);
        while time >= 0 {
            let Some((oldest, shortfall)) = self.kept_from(log, fleet, time, longest_for)? else { break };
            if shortfall == 0 {
                found = Some(oldest);
                break;
            }
            (time, step) = ((time - step).min(oldest - 1), shortfall.max(2 * step));
        }
        if step == 0 || found.is_some_and(|time| log.tip_at(time).is_ok_and(|tip| tip.readings() > 0)) {
            return Ok(found);
        }
        // The steps have passed the whole log, which may begin with history that was logged in a moment.
        Ok(found.max(self.before_last_stretch(log, fleet, latest, longest_for)?))
    }

    /// A time to trim to that is found by the readings' own times, and so is good only if the sensors' clocks agree.
    fn before_last_stretch(
        &self,
        log: &dyn Log,
        fleet: Version,
        latest: Time,
        longest_for: Millis,
    ) -> io::Result<Option<Time>> {
        let sensors = (0..=SensorNo::MAX).take(self.plan.layout.sensors.len());
        let working = sensors.filter(|&sensor| !self.plan.layout.is_over(sensor, fleet, self.time));
        let least = working.filter_map(|sensor| Some(self.last(sensor)?.time)).min();
        let time = least.map(|least| log.before(least - longest_for + 1).min(latest));
        let Some(time) = time.filter(|&time| time >= 0) else { return Ok(None) };
        Ok(self.kept_from(log, fleet, time, longest_for)?.filter(|it| it.1 == 0).map(|(oldest, _)| oldest))
    }

    /// The latest such time, which takes some forty looks at the log. The quick search steps back by log time, and so may pass
    /// over history that was logged in a moment. A full disk cannot wait for that to age, since its log time stands still.
    pub fn most_trimmable(
        &self,
        log: &dyn Log,
        version: Version,
        fleet: Version,
        wish: Time,
        longest_for: Millis,
    ) -> io::Result<Option<Time>> {
        // With no `for` to keep readings for, only the windows and each sensor's last reading hold the log.
        let Some(latest) = self.trimmable(log, version, fleet, wish, 0)? else { return Ok(None) };
        let mut best = self.trimmable(log, version, fleet, wish, longest_for)?;
        let mut unknown = best.map_or(0, |time| time + 1)..latest + 1;
        while !unknown.is_empty() {
            let time = unknown.start.midpoint(unknown.end - 1);
            match self.kept_from(log, fleet, time, longest_for)? {
                Some((_, 1..)) => unknown.end = time,
                found => (best, unknown.start) = (best.max(found.map(|(oldest, _)| oldest)), time + 1),
            }
        }
        Ok(best)
    }

    /// If each working sensor kept its readings from its last by `time` on: when the oldest of those was logged, and by how
    /// much the worst falls short of `longest_for`. `None` if that time is gone.
    fn kept_from(
        &self,
        log: &dyn Log,
        fleet: Version,
        time: Time,
        longest_for: Millis,
    ) -> io::Result<Option<(Time, Millis)>> {
        let tip = match log.tip_at(time) {
            Err(error) if is_gone(&error) => return Ok(None),
            tip => tip?,
        };
        let is_working = |sensor: SensorNo| !self.plan.layout.is_over(sensor, fleet, self.time);
        let working = (0..=SensorNo::MAX).zip(tip.last).filter(|&(sensor, _)| is_working(sensor));
        let kept = working.filter_map(|(sensor, then)| admitted(then, self.floor).zip(self.last(sensor)));
        Ok(Some(kept.fold((time, 0), |(oldest, shortfall), (then, last)| {
            (then.logged_at.min(oldest), (longest_for - (last.time - then.time)).max(shortfall))
        })))
    }
}
