//! Runs among the readings that wait for a depot's clock, or for the depot that their sensor came from.
//!
//! A depot that boots with a slow clock and no uplink keeps true readings as pending, since they seem to be from the future. So does one that
//! has been given a sensor, up to `moved_at`, which a fast clock at the old depot can put days ahead, and later if they may be repeats. Its siren must not wait for them to count.
//! So a run that they show is listed meanwhile, under the id that it will then have.
//!
//! While they are the last that their sensor has sent, they are the newest word of it whatever their dates. So they also end an excursion,
//! and their spells explain one.

use tiertrack_protocol::Now;
use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::{
    Doubt, Extent, Extremes, Follower, Log, Logged, Monitor, RunEnd, SensorNo, Time, explained_with,
};

use super::{LocalExcursion, Record};
use crate::Depot;

impl Record {
    /// The open excursions that it lacks only for that, and those that it has open and would then show otherwise. In order of id.
    pub fn ahead_of_clock<L: Log>(
        &self,
        (name, depot): (&str, &Depot<L>),
        follower: &Follower,
        now: Now,
    ) -> Vec<LocalExcursion> {
        let mut all = Vec::new();
        for sensor in depot.pending.sensors().filter(|&no| depot.numbering.working(depot.name_of(no)) == Some(no)) {
            let open = |rule| {
                self.of_stay(&depot.numbering, &sensor)
                    .find(|it| it.0.1 == rule && it.1.extent.end.is_none())
                    .map(|it| it.1)
            };
            let applies = |it: &&Monitor| it.terms.ended.is_none() && it.sensors.contains(&sensor);
            let counted_to = depot.newest_counted(sensor).map(|it| it.time);
            for monitor in depot.numbering.layout.monitors.iter().filter(applies) {
                let listed = open(monitor.rule).filter(|_| depot.is_pending_last(sensor, now)).map(|it| {
                    let end = depot.pending_end((monitor, sensor), now);
                    LocalExcursion { extent: Extent { end, ..it.extent }, ..it.clone() }
                });
                let new = depot.pending_excursion((monitor, sensor), follower, now).and_then(|(first, extremes)| {
                    // A note on an open excursion must not hush a run that has begun since.
                    (Some(first.time) > counted_to || open(monitor.rule).is_none()).then_some(())?;
                    let (key, extent) =
                        ((sensor, monitor.rule, first.time), Extent::of_run(first.time, RunEnd::Open, extremes));
                    self.new_excursion((name, depot), key, extent, first.logged_at + monitor.terms.held_for)
                });
                let explained = |it| depot.explained_by_pending(it, (monitor, sensor), follower.time(), now);
                all.extend(listed.into_iter().chain(new).map(explained));
            }
        }
        all.sort_unstable_by(|a, b| a.id.cmp(&b.id));
        all
    }
}

impl<L: Log> Depot<L> {
    fn newest_counted(&self, sensor: SensorNo) -> Option<Logged> {
        self.numbering.relabels.newest(sensor, &self.log.tip().last).map(|it| it.logged)
    }

    /// A sensor's such readings that may be true, and are newer than any that counts. In order.
    fn newer_pending(&self, sensor: SensorNo, now: Now) -> impl DoubleEndedIterator<Item = Logged> {
        let may_be_true = self.newest_counted(sensor).map_or(0, |it| it.time + 1)
            ..=self.clock.doubtful(now).end.saturating_add(READING_AHEAD.as_millis());
        let came = self.latest_stay(self.name_of(sensor)).and_then(|stay| stay.came);
        let pending = self
            .pending
            .within(sensor, may_be_true)
            .filter(move |it| it.doubt.is_of_clock() || it.doubt == Doubt::Move || Some(it.time) <= came);
        pending.map(|it| Logged { logged_at: it.kept_at, time: it.time, value: it.value })
    }

    fn is_pending_last(&self, sensor: SensorNo, now: Now) -> bool {
        let came_at = |reading: Option<Logged>| reading.map(|it| it.logged_at);
        came_at(self.newer_pending(sensor, now).next_back()) > came_at(self.newest_counted(sensor))
    }

    /// The time of the first that fails a rule.
    fn pending_end(&self, (monitor, sensor): (&Monitor, SensorNo), now: Now) -> Option<Time> {
        let mut previous = self.newest_counted(sensor);
        self.newer_pending(sensor, now).find(|&it| !monitor.predicate.holds(it, previous.replace(it))).map(|it| it.time)
    }

    /// Where the log cannot be read, nothing explains it.
    fn explained_by_pending(
        &self,
        it: LocalExcursion,
        (monitor, sensor): (&Monitor, SensorNo),
        time: Time,
        now: Now,
    ) -> LocalExcursion {
        let (layout, relabels) = (&*self.numbering.layout, &self.numbering.relabels);
        let unit = layout.site.unless.iter().find(|it| it.rule == monitor.rule && it.sensors.contains(&sensor));
        let later = |no| if self.is_pending_last(no, now) { self.newer_pending(no, now).collect() } else { Vec::new() };
        let until = |unless| explained_with(&self.log, (layout, relabels), (unless, it.extent.start), (time, &later));
        let extent = Extent { explained_until: unit.and_then(|unless| until(unless).ok()?), ..it.extent };
        // These are dated ahead of log time, so no lag says how far their clock has got.
        let newest = self.newer_pending(sensor, now).next_back();
        let read_now = newest.map_or(time, |it| it.time + (time - it.logged_at).max(0));
        let lasted_to =
            || self.lasted_to(sensor, newest.map(|it| Logged { logged_at: it.time, ..it }), (read_now, read_now));
        let (is_explained, outlasted_at) = it.explanation(extent, time, lasted_to);
        LocalExcursion { extent, is_explained, outlasted_at, ..it }
    }

    /// The first reading and the extremes of the run that a sensor's newest such reading is in, if that is an excursion.
    fn pending_excursion(
        &self,
        (monitor, sensor): (&Monitor, SensorNo),
        follower: &Follower,
        now: Now,
    ) -> Option<(Logged, Extremes)> {
        let (counted, mut pending) = (self.newest_counted(sensor), self.newer_pending(sensor, now).rev().peekable());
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
