//! Runs that began and ended while a depot was away, which it tells of after the present.
//!
//! The report that ends an outage [withholds](withhold_ended) their events. [`EndedRuns`] finds them again from the log, with a few that were
//! not withheld, and tells of each in a way that the roots may hear twice. **Whatever it tells is true as of the log time that it has
//! reached:** a run that late readings have touched is read again, since its old events could bring back what has been disproved.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::stretch::Reader;
use super::{Events, ExcursionEvent, ExcursionFinder, Extremes, RunEnd, Stage, Track, Unread, has_mark};
use crate::evaluator::series::{Changed, Series};
use crate::{Evaluator, Floor, Layout, Log, Monitor, Relabels, RuleId, RuleTerms, SensorNo, Time, gone};

/// A rule, and one number of a stay.
pub type TrackId = (RuleId, SensorNo);

/// Events of one track that rest on each other, and the times of the readings that they are about.
#[derive(Default)]
struct Knot {
    times: Range<Time>,
    events: Vec<usize>,
    /// The roots need it in its turn.
    must_go: bool,
}

#[derive(Default)]
struct Knots {
    all: Vec<Knot>,
    /// The place of the one that has the run in progress.
    open: Option<usize>,
}

impl Knots {
    fn push(&mut self, times: Range<Time>) -> usize {
        self.all.push(Knot { times, ..Knot::default() });
        self.all.len() - 1
    }

    /// A run in progress that the roots may have from before the step.
    fn inherited(&mut self) -> usize {
        self.push(Time::MIN..Time::MIN)
    }

    /// Returns the knot that an event belongs to.
    fn take(&mut self, stage: Stage) -> &mut Knot {
        let (place, times, is_open) = match stage {
            Stage::Restated { from, to: Time::MAX, .. } => {
                // It replaces all that is listed from there on, and the runs that follow it say whether one is still open.
                let end = self.all.iter().map(|it| it.times.end).fold(from + 1, Time::max);
                (self.open.unwrap_or_else(|| self.push(from..end)), from..end, false)
            }
            Stage::Restated { from, to, .. } => {
                let place = self.push(from..to);
                return &mut self.all[place];
            }
            Stage::Run { start, end: end @ (RunEnd::At(_) | RunEnd::Cut(_) | RunEnd::After(_)), .. }
            | Stage::Found { start, end: end @ (RunEnd::At(_) | RunEnd::Cut(_) | RunEnd::After(_)) } => {
                let place = self.push(start..end.limit() + 1);
                return &mut self.all[place];
            }
            Stage::Confirmed(start) | Stage::Found { start, .. } | Stage::Run { start, .. } => {
                (self.open.unwrap_or_else(|| self.push(start..start + 1)), start..start + 1, true)
            }
            Stage::Ended(end) | Stage::Cut(end) => (self.open.unwrap_or_else(|| self.inherited()), end..end + 1, false),
            _ => {
                let place = self.open.unwrap_or_else(|| self.inherited());
                (place, self.all[place].times.clone(), true)
            }
        };
        self.open = is_open.then_some(place);
        let knot = &mut self.all[place];
        knot.times = knot.times.start.min(times.start)..knot.times.end.max(times.end);
        knot
    }

    /// With those that overlap joined.
    fn joined(mut self) -> Vec<Knot> {
        self.open.into_iter().for_each(|place| self.all[place].times.end = Time::MAX);
        self.all.sort_by_key(|it| it.times.start);
        self.all.dedup_by(|next, knot| {
            let overlaps = next.times.start < knot.times.end;
            if overlaps {
                (knot.times.end, knot.must_go) = (knot.times.end.max(next.times.end), knot.must_go || next.must_go);
                knot.events.append(&mut next.events);
            }
            overlaps
        });
        self.all
    }
}

/// Returns a step's events but for those of runs that lie wholly in `after < time <= to`, and that no other event rests on. A run that
/// late readings have restated is never left out: the depot has shown it under an id that the log alone would not give. `after` is no
/// earlier than any reading before the step. `open_then` has the tracks whose runs the roots may have had open, by their stays' first numbers.
pub fn withhold_ended(
    events: &[ExcursionEvent],
    (after, to): (Time, Time),
    (relabels, open_then): (&Relabels, &BTreeSet<TrackId>),
    may_wait: impl Fn(RuleId) -> bool,
) -> Vec<ExcursionEvent> {
    let (mut tracks, is_history) = (BTreeMap::<TrackId, Knots>::new(), has_mark(events, Stage::History));
    // A restatement stays with the runs that follow it, wherever they lie.
    let mut heading: Option<Time> = None;
    for (place, event) in events.iter().enumerate().filter(|it| may_wait(it.1.rule) && it.1.stage != Stage::History) {
        let knots = tracks.entry((event.rule, relabels.stay(&event.sensor)[0])).or_insert_with_key(|track| {
            let mut knots = Knots::default();
            knots.open = open_then.contains(track).then(|| knots.inherited());
            knots
        });
        let (knot, end) = (knots.take(event.stage), event.stage.run().map(|it| it.1));
        knot.events.push(place);
        knot.must_go |= is_history(event)
            || matches!((event.stage, end), (Stage::Cut(_) | Stage::Restated { .. }, _) | (_, Some(RunEnd::Cut(_))));
        match event.stage {
            Stage::Restated { from, .. } => heading = Some(from),
            Stage::Run { .. } => knot.times.start = heading.into_iter().fold(knot.times.start, Time::min),
            _ => {}
        }
    }
    let can_wait = |knot: &Knot| {
        let has_one_number = knot.events.windows(2).all(|pair| events[pair[0]].sensor == events[pair[1]].sensor);
        !knot.must_go && has_one_number && after < knot.times.start && knot.times.end <= to + 1
    };
    let waiting = tracks.into_values().flat_map(Knots::joined).filter(can_wait).flat_map(|it| it.events);
    let waiting = BTreeSet::from_iter(waiting);
    events.iter().enumerate().filter(|it| !waiting.contains(&it.0)).map(|it| *it.1).collect()
}

/// Events, and the gaps that their runs were read without.
#[derive(Debug, Default)]
pub struct Told {
    pub events: Vec<ExcursionEvent>,
    pub gaps: BTreeSet<Unread>,
}

impl ExcursionFinder {
    /// Restates each run that reaches into these times, ends included, as of a log time. The events are dated at the last of those times.
    fn restate_whole(
        &self,
        (log, logged_by): (&dyn Log, Time),
        wanted: BTreeMap<TrackId, BTreeSet<(Time, Time)>>,
        told: &mut Told,
    ) -> io::Result<()> {
        for ((rule, sensor), times) in wanted {
            let (Some(track), Some(&(from, _))) = (self.track_of(rule, sensor), times.first()) else { continue };
            let (track, changed) = (Track { logged_as: Some(sensor), ..track.clone() }, Changed::default());
            let (series, at) = (Series::new(log, self.relabels.stay(&sensor), logged_by), times.iter().map(|it| it.1));
            let (at, ranges) = (at.fold(from, Time::max), Vec::from_iter(times.iter().map(|it| it.0..it.1 + 1)));
            let events =
                Reader::new(&track, &self.monitors[track.monitor], &series, &changed).ranges(&ranges, false)?;
            told.events.extend(events.into_iter().map(|it| ExcursionEvent { at, ..it }));
            told.gaps.extend(series.gaps.take().into_iter().map(|gap| Unread { gap, sensor, rule, from }));
        }
        Ok(())
    }
}

impl Evaluator {
    /// The tracks whose runs the roots may have open, by their stays' first numbers.
    pub fn open_tracks(&self) -> BTreeSet<TrackId> {
        let ExcursionFinder { monitors, tracks, relabels, time } = &self.finder;
        let open = tracks.iter().filter(|it| it.may_be_open(&monitors[it.monitor], *time + 1));
        open.map(|it| (monitors[it.monitor].rule, relabels.stay(&it.sensor)[0])).collect()
    }

    /// A restatement takes the edges of its runs from the list. So this tells what that may lack for those among a step's `events`: each run in
    /// `after < time <= to` that they touch, as it was at the log time that the step `began` at.
    pub fn tell_what_is_touched<'a>(
        &self,
        (log, began): (&dyn Log, Time),
        events: impl Iterator<Item = &'a ExcursionEvent>,
        (after, to): (Time, Time),
        told: &mut Told,
    ) -> io::Result<()> {
        let mut wanted = BTreeMap::<_, BTreeSet<_>>::new();
        for event in events {
            if let Stage::Restated { from, to: limit, .. } = event.stage
                && let times = (from.max(after + 1), to.min(limit - 1))
                && times.0 <= times.1
            {
                wanted.entry((event.rule, event.sensor)).or_default().insert(times);
            }
        }
        self.finder.restate_whole((log, began), wanted, told)
    }
}

#[derive(Clone, Copy, Debug)]
struct Seen {
    sensor: SensorNo,
    start: Time,
    /// `None` once late readings have touched it.
    extremes: Option<Extremes>,
}

/// Reads from the log, in slices, the runs that began after some time and ended by another. It keeps pace with the depot's evaluator, since a
/// late reading may touch any of them.
#[derive(Debug)]
pub struct EndedRuns {
    layout: Arc<Layout>,
    finder: ExcursionFinder,
    floor: Floor,
    times: (Time, Time),
    /// By their stays' first numbers.
    open: BTreeMap<TrackId, Seen>,
    /// The same, and then by their ends.
    ended: BTreeMap<(TrackId, Time), Seen>,
}

impl EndedRuns {
    /// For the runs in `times.0 < time <= times.1` under some of an evaluator's monitors. None has a reading that was logged by `after`.
    pub fn new(
        (log, present): (&dyn Log, &Evaluator),
        monitors: &[Monitor],
        after: Time,
        times: (Time, Time),
    ) -> io::Result<EndedRuns> {
        let (floor, (open, ended)) = (present.floor, Default::default());
        ensure_readable(log, (after, present.time))?;
        let finder = ExcursionFinder::at(log, (monitors, &present.plan.relabels), floor, after, &[])?;
        Ok(EndedRuns { layout: present.plan.layout.clone(), finder, floor, times, open, ended })
    }

    /// Whether it is known to find the same runs as this evaluator.
    pub fn serves(&self, present: &Evaluator) -> bool {
        self.floor == present.floor && present.is_of(&self.layout)
    }

    /// Comes to serve an evaluator with another layout, if it has all these monitors of that. Some may have ended since it began.
    pub fn carry_over<'a>(&mut self, present: &Evaluator, mut monitors: impl Iterator<Item = &'a Monitor>) {
        let is_own = |it: &Monitor| {
            let own = &self.finder.monitors;
            own.contains(it) || own.contains(&Monitor { terms: RuleTerms { ended: None, ..it.terms }, ..it.clone() })
        };
        if self.serves(present) || self.finder.relabels == present.plan.relabels && monitors.all(is_own) {
            self.layout = present.plan.layout.clone();
        }
    }

    pub fn time(&self) -> Time {
        self.finder.time
    }

    /// Works towards `time`, through about `aim` readings. It is [`gone`] if it needs a gap. After an error it must be dropped.
    pub fn work(&mut self, log: &dyn Log, (time, aim): (Time, u64)) -> io::Result<()> {
        let mut events = Events::default();
        ensure_readable(log, (self.time(), time))?;
        self.finder.advance(log, self.floor, time, aim, &mut events)?;
        events.iter().for_each(|event| self.take(event));
        Ok(())
    }

    fn take(&mut self, &ExcursionEvent { rule, sensor, stage, extremes, .. }: &ExcursionEvent) {
        let track = (rule, self.finder.relabels.stay(&sensor)[0]);
        let (open, touched) = (self.open.remove(&track), |start| Seen { sensor, start, extremes: None });
        let widened = open.map(|it| Seen {
            extremes: it
                .extremes
                .filter(|_| it.sensor == sensor)
                .map(|own| extremes.into_iter().fold(own, Extremes::merge)),
            ..it
        });
        let (open, ended) = match (stage, stage.run()) {
            (Stage::Confirmed(start), _) if open.is_none() => (Some(Seen { sensor, start, extremes }), None),
            (_, Some((start, RunEnd::Open))) => (Some(touched(open.map_or(start, |it| it.start.min(start)))), None),
            (_, Some((start, RunEnd::At(end)))) => (open, Some((end, touched(start)))),
            // It is another run, or else its heading has touched this one.
            (_, Some(_)) => (open, None),
            (Stage::Ended(end), _) => (None, widened.map(|it| (end, it))),
            (Stage::Cut(_), _) => (None, None),
            (Stage::Restated { from, to, .. }, _) => {
                let later = self.ended.range_mut((track, from)..=(track, Time::MAX)).map(|it| it.1);
                later.filter(|it| it.start < to).for_each(|it| it.extremes = None);
                let open = open.filter(|_| to < Time::MAX);
                (open.map(|it| Seen { extremes: it.extremes.filter(|_| to <= it.start), ..it }), None)
            }
            _ => (widened, None),
        };
        self.open.extend(open.map(|it| (track, it)));
        // What is told of a run that late readings have touched may begin anywhere in it.
        let (after, to) = self.times;
        let is_within = |(end, it): &(Time, Seen)| *end <= to && after < it.extremes.map_or(*end - 1, |_| it.start);
        self.ended.extend(ended.filter(is_within).map(|(end, it)| ((track, end), it)));
    }

    /// How many end by `before`, under the rules that are `owed`. With that, the time by which the rest end, if `enough` of the newest are told.
    pub fn count(&self, owed: impl Fn(RuleId) -> bool, before: Time, enough: usize) -> (usize, Option<Time>) {
        let mut ends = Vec::from_iter(self.ended.keys().filter(|it| it.1 <= before && owed(it.0.0)).map(|it| it.1));
        ends.sort_unstable();
        let oldest_told = ends.get(ends.len().saturating_sub(enough.max(1))).copied().unwrap_or(before);
        let rest = &ends[..ends.partition_point(|&end| end < oldest_told)];
        (ends.len() - rest.len(), rest.last().copied())
    }

    /// Tells of those that end in `after < time <= before`, as of [`EndedRuns::time`]. Each event is dated in that range.
    pub fn tell(
        &self,
        log: &dyn Log,
        owed: impl Fn(RuleId) -> bool,
        (after, before): (Time, Time),
        told: &mut Told,
    ) -> io::Result<()> {
        let mut touched = BTreeMap::<_, BTreeSet<_>>::new();
        let due = self.ended.iter().filter(|(key, _)| (after + 1..=before).contains(&key.1) && owed(key.0.0));
        for (&((rule, _), end), &Seen { sensor, start, extremes }) in due {
            let stage = Stage::Found { start, end: RunEnd::At(end) };
            match extremes {
                Some(_) => told.events.push(ExcursionEvent { rule, sensor, at: end, stage, extremes }),
                None => _ = touched.entry((rule, sensor)).or_default().insert((start.max(self.times.0 + 1), end)),
            }
        }
        self.finder.restate_whole((log, self.time()), touched, told)
    }
}

pub(in crate::evaluator) fn ensure_readable(log: &dyn Log, (after, to): (Time, Time)) -> io::Result<()> {
    log.gaps().iter().find(|gap| gap.to > after && gap.after < to).map_or(Ok(()), |gap| Err(gone(gap.to)))
}
