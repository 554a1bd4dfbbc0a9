//! Runs among the readings that wait for a depot's clock, or for the depot that their sensor came from.
//!
//! A depot that boots with a slow clock and no uplink keeps true readings as pending, since they seem to be from the future. So does one that
//! has been given a sensor, up to `moved_at`, which a fast clock at the old depot can put days ahead. Its siren must not wait for them to count.
//! So a run that they show is listed meanwhile, under the id that it will then have.

use tiertrack_protocol::Now;
use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::{Extent, Extremes, Follower, Log, Logged, Monitor, RunEnd, SensorNo};

use super::{LocalExcursion, Record};
use crate::Depot;

impl Record {
    /// The open excursions that it lacks only for that.
    pub fn ahead_of_clock<L: Log>(
        &self,
        (name, depot): (&str, &Depot<L>),
        follower: &Follower,
        now: Now,
    ) -> Vec<LocalExcursion> {
        let mut all = Vec::new();
        for sensor in depot.pending.sensors().filter(|&no| depot.numbering.working(depot.name_of(no)) == Some(no)) {
            let is_open =
                |rule| self.of_stay(&depot.numbering, &sensor).any(|it| it.0.1 == rule && it.1.extent.end.is_none());
            let applies = |it: &&Monitor| it.terms.ended.is_none() && it.sensors.contains(&sensor);
            let counted_to = depot.numbering.relabels.newest(sensor, &depot.log.tip().last).map(|it| it.time);
            all.extend(depot.numbering.layout.monitors.iter().filter(applies).filter_map(|monitor| {
                let (first, extremes) = depot.pending_excursion((monitor, sensor), follower, now)?;
                // A note on an open excursion must not hush a run that has begun since.
                (Some(first.time) > counted_to || !is_open(monitor.rule)).then_some(())?;
                let (key, extent) =
                    ((sensor, monitor.rule, first.time), Extent::of_run(first.time, RunEnd::Open, extremes));
                self.new_excursion((name, depot), key, extent, first.logged_at + monitor.terms.held_for)
            }));
        }
        all
    }
}

impl<L: Log> Depot<L> {
    /// The first reading and the extremes of the run that a sensor's newest such reading is in, if that is an excursion.
    fn pending_excursion(
        &self,
        (monitor, sensor): (&Monitor, SensorNo),
        follower: &Follower,
        now: Now,
    ) -> Option<(Logged, Extremes)> {
        let counted = self.numbering.relabels.newest(sensor, &self.log.tip().last).map(|it| it.logged);
        let may_be_true = counted.map_or(0, |it| it.time + 1)
            ..=self.clock.doubtful(now).end.saturating_add(READING_AHEAD.as_millis());
        let came = self.latest_stay(self.name_of(sensor)).and_then(|stay| stay.came);
        let pending = self.pending.within(sensor, may_be_true).rev().filter(|it| it.was_ahead || Some(it.time) <= came);
        let mut pending = pending.map(|it| Logged { logged_at: it.kept_at, time: it.time, value: it.value }).peekable();
        let last = *pending.peek()?;
        let mut run = None::<(Logged, Extremes)>;
        let mut extend = |first, more: Extremes| run = Some((first, run.map_or(more, |it| it.1.merge(more))));
        while let Some(reading) = pending.next() {
            if !monitor.predicate.holds(reading, pending.peek().copied().or(counted)) {
                break;
            }
            extend(reading, Extremes::of(reading.value));
            if pending.peek().is_none()
                && let Some((first, extremes)) = follower.run_of(monitor.rule, sensor)
            {
                extend(first, extremes);
            }
        }
        run.filter(|&(first, _)| monitor.confirms(sensor, (first, last), follower.time()))
    }
}
