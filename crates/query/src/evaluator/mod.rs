//! Evaluates a layout over a log, incrementally.
//!
//! Everything here is a pure function of the log, the layout and the floor. However an evaluator got to a log time,
//! in one step or many, by [`Evaluator::at`] or from another layout, it gives the same values: that is what lets a depot
//! tell a new hub exactly what it had told the old one. Where it would need readings that are in a gap of the log, it
//! fails with [`gone`] and never gives other values.

mod chains;
mod excursions;
mod fill;
mod latest;
mod look_back;
mod lookout;
mod open_cache;
mod owed;
mod passed_on;
mod plan;
mod recheck;
mod saved;
mod series;
mod trimming;
mod windows;

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

pub use self::chains::STRETCH;
use self::chains::last_late;
pub use self::excursions::{
    CHECKPOINT, Candidate, EndedRuns, Events, ExcursionEvent, ExcursionFinder, Extent, Extremes, Follower, FoundRun,
    News, Placed, Preview, Proof as RunProof, Restatement, RuleTrial, RunEnd, RunFinder, SilentRun, Spells, Stage,
    Standing, Told, TrackId, Unread, Withdrawal, as_repeatable, explain, explain_again, explained_with, has_mark,
    lag_of, lasted_to, marked, restated_afresh, withhold_ended,
};
pub use self::fill::{FillPass, Portion};
use self::latest::{Latest, admitted};
pub use self::look_back::LookBack;
pub use self::lookout::Lookout;
pub use self::open_cache::OpenCache;
pub use self::owed::OwedPass;
pub use self::plan::MOST_MEMBERS;
use self::plan::Plan;
pub use self::recheck::{RECHECKED_AT_ONCE, Recheck};
pub use self::saved::SavedEvaluator;
pub use self::series::Numbered;
use self::series::{LateNews, Series, replay_numbered};
use self::windows::Windows;
use crate::{
    Floor, Gap, Key, Layout, Log, Logged, Measure, MeasureNo, Monitor, Record, Replayed, SensorNo, Shared, Span, Spans,
    Time, Version, gone,
};

/// The start of a window that no reading is in.
const NEVER: Time = Time::MAX;

/// Cheap to clone: a few kilobytes.
#[derive(Clone, Debug)]
pub struct Evaluator {
    plan: Arc<Plan>,
    floor: Floor,
    time: Time,
    latest: Shared<Latest>,
    windows: Windows,
    finder: ExcursionFinder,
}

/// What lies between two log times.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Step {
    /// Readings above the floor.
    pub counted: u64,
    /// The newest reading time among those.
    pub newest: Option<Time>,
    /// Exact additions to ended windows: the windows that ended, and late readings. A window has ended once the log
    /// time is at or past its end.
    pub entries: Spans<MeasureNo>,
    pub excursions: Vec<ExcursionEvent>,
    pub gaps: BTreeSet<Unread>,
}

impl Step {
    /// How many entries and events it has.
    pub fn len(&self) -> usize {
        self.entries.len() + self.excursions.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Takes in the step that follows it.
    pub fn append(&mut self, rest: Step, layout: &Layout) {
        for (key, span) in rest.entries {
            let fold = layout.measures[key.id as usize].rule.fold;
            self.entries.entry(key).and_modify(|earlier| *earlier = fold.merge(*earlier, span)).or_insert(span);
        }
        (self.counted, self.newest) = (self.counted + rest.counted, self.newest.max(rest.newest));
        self.excursions.extend(rest.excursions);
        self.gaps.extend(rest.gaps);
    }

    /// A step that is made of many has each checkpoint's news of a run. This drops what the run's next event says too.
    pub fn drop_repeated_extremes(&mut self) {
        let mut next = std::collections::BTreeMap::new();
        self.excursions.reverse();
        self.excursions.retain(|event| {
            let goes_on = matches!(event.stage, Stage::Continuing | Stage::Ended(_) | Stage::Cut(_));
            let later = next.insert((event.rule, event.sensor), event.extremes.filter(|_| goes_on)).flatten();
            event.stage != Stage::Continuing
                || later.zip(event.extremes).is_none_or(|(later, own)| later.merge(own) != later)
        });
        self.excursions.reverse();
    }
}

impl Evaluator {
    /// The state over the batches logged at or before `time`. Reads only as far back as open windows and `for` need.
    pub fn at(log: &dyn Log, layout: Arc<Layout>, floor: Floor, time: Time) -> io::Result<Evaluator> {
        let plan = Plan::new(layout)?;
        let firsts = first_open(&plan, time);
        let windows = gather(log, &plan, floor, &firsts, time)?;
        let latest = Latest::at(log, &plan, floor, time, &[])?.into();
        let finder = ExcursionFinder::at(log, (&plan.layout.monitors, &plan.relabels), floor, time, &[])?;
        Ok(Evaluator { plan: Arc::new(plan), floor, time, latest, windows, finder })
    }

    /// What [`Evaluator::at`] would give here under `layout`. It reads the log only for what this layout did not compute,
    /// so a new query does not send every depot back through the hour that its open windows cover.
    pub fn under(&self, log: &dyn Log, layout: &Arc<Layout>) -> io::Result<Evaluator> {
        if self.is_of(layout) {
            return Ok(self.clone());
        }
        self.under_with(log, layout, &[self], None)
    }

    /// The same, with what is `known` here: this evaluator, and then any others, and the windows of a query's `past`.
    fn under_with(
        &self,
        log: &dyn Log,
        layout: &Arc<Layout>,
        known: &[&Evaluator],
        past: Option<(&Plan, &Windows)>,
    ) -> io::Result<Evaluator> {
        let (plan, floor, time) = (Plan::new(layout.clone())?, self.floor, self.time);
        let carried = Windows::carried(
            &Vec::from_iter([(&*self.plan, &self.windows)].into_iter().chain(past)),
            (&plan, time),
            |sensor| self.latest.has_heard(sensor),
        );
        let firsts = first_open(&plan, time).into_iter().zip(&carried);
        let firsts: Vec<_> = firsts.map(|(first, carried)| if carried.is_some() { NEVER } else { first }).collect();
        let windows = gather(log, &plan, floor, &firsts, time)?.with(carried);
        let latest = Latest::at(log, &plan, floor, time, known)?.into();
        let finders = Vec::from_iter(known.iter().map(|it| &it.finder));
        let finder = ExcursionFinder::at(log, (&layout.monitors, &plan.relabels), floor, time, &finders)?;
        Ok(Evaluator { plan: Arc::new(plan), floor, time, latest, windows, finder })
    }

    /// What [`Evaluator::at`] would give at `to` under `layout`, and how many readings lie between here and there.
    pub fn carried_to(&self, log: &dyn Log, layout: &Arc<Layout>, to: Time) -> io::Result<(Evaluator, u64)> {
        if to <= self.time {
            return Ok((self.under(log, layout)?, 0));
        }
        // A new rule looks back a day from where it is taken up. From here it would see further than its look back did.
        let known = self.plan.layout.rules();
        let is_known = |monitor: &Monitor| known.contains(&monitor.rule);
        let mut on_the_way = layout.clone();
        if !layout.monitors.iter().all(is_known) {
            Arc::make_mut(&mut on_the_way).monitors.retain(is_known);
        }
        let mut evaluator = self.under(log, &on_the_way)?;
        let step = evaluator.advance(log, to, usize::MAX, u64::MAX)?;
        Ok((evaluator.under(log, layout)?, step.counted))
    }

    pub fn is_of(&self, layout: &Arc<Layout>) -> bool {
        Arc::ptr_eq(&self.plan.layout, layout) || self.plan.layout == *layout
    }

    pub fn floor(&self) -> Floor {
        self.floor
    }

    pub fn layout(&self) -> &Layout {
        &self.plan.layout
    }

    pub fn time(&self) -> Time {
        self.time
    }

    /// The entries up to [`Evaluator::time`] of measures born after `version`, which no earlier step could have had.
    pub fn backfill(&self, log: &dyn Log, version: Version) -> io::Result<Spans<MeasureNo>> {
        let mut entries = Spans::new();
        let mut windows = gather(log, &self.plan, self.floor, &first_unsent(&self.plan, version), self.time)?;
        windows.end(&self.plan, self.time, &mut entries);
        entries.retain(|key, _| is_born_after(&self.plan, key.id, version));
        Ok(entries)
    }

    /// The events at [`Evaluator::time`] that the steps up to there may have lacked, if the last was under `fleet`. A change of fleet
    /// may add a sensor, or change when a value has stood. Release 0.4.0 told of no value that had stood since before its rule, so a
    /// session's first step does: it cannot know who made the earlier ones.
    pub fn events_to_repeat(&self, fleet: Version, is_first_step: bool) -> Vec<ExcursionEvent> {
        let layout = &self.plan.layout;
        if layout.fleet <= fleet && !is_first_step {
            return Vec::new();
        }
        self.finder.repeat_open(|monitor, sensor, last| {
            layout.sensors[usize::from(sensor)].added > fleet
                || layout.fleet > fleet && (monitor.is_periodic || monitor.has_period(sensor, -1, self.time))
                || is_first_step && Some(last.logged_at) <= monitor.terms.since
        })
    }

    /// The extremes of the open excursions whose sensors were retired between two fleets. No checkpoint will tell of them.
    pub fn last_extremes(&self, before: Version, fleet: Version) -> Vec<ExcursionEvent> {
        if fleet == before {
            return Vec::new();
        }
        let sensors = &self.plan.layout.sensors;
        let open = self.finder.repeat_open(|_, sensor, _| sensors[usize::from(sensor)].is_retired_by(fleet));
        open.into_iter().map(|event| ExcursionEvent { stage: crate::Stage::Continuing, ..event }).collect()
    }

    /// Call before each step that is reported, with the fleet of the last. The roots have cut the runs of the numbers which that retired.
    /// An old image's readings may yet be logged under one, and they then begin another run.
    pub fn forget_cut_runs(&mut self, log: &dyn Log, fleet: Version) {
        let (layout, time) = (&self.plan.layout, self.time);
        self.finder.forget_runs(|last, number| {
            layout.is_over(last, fleet, time) && log.tip().last_of(number).is_some_and(|it| it.logged_at > time)
        });
    }

    /// Whether some run may have begun before a gap of the log, and so be listed already under an earlier start.
    pub fn has_met_gap(&self) -> bool {
        self.finder.has_met_gap()
    }

    /// Whether an event's sensor logged a reading just then, under any labels. Otherwise time alone has caused it.
    pub fn is_of_a_reading(&self, log: &dyn Log, event: &ExcursionEvent) -> bool {
        log.tip_at(event.at).is_ok_and(|tip| {
            let newest = self.plan.relabels.newest(event.sensor, &tip.last).map(|it| it.logged_at);
            newest.max(last_late(self.plan.relabels.stay(&event.sensor), &tip.facts.late)) == Some(event.at)
        })
    }

    /// The number whose retirement ends an event's run under `layout`.
    pub fn owner_of(&self, layout: &Layout, event: &ExcursionEvent) -> SensorNo {
        let later = self.plan.relabels.stay(&event.sensor).iter().skip_while(|&&no| no != event.sensor).skip(1);
        let goes_on = |no: &&SensorNo| {
            layout
                .monitors
                .iter()
                .any(|it| it.rule == event.rule && it.sensors.contains(&event.sensor) && it.sensors.contains(no))
        };
        *later.take_while(goes_on).last().unwrap_or(&event.sensor)
    }

    /// Moves on to `to`, which is later than [`Evaluator::time`]. It stops short, though always later than it was and
    /// never between batches of one log time, once it has about `max_entries` entries and events or has read `max_readings`.
    /// After an error the evaluator must be dropped.
    pub fn advance(&mut self, log: &dyn Log, to: Time, max_entries: usize, max_readings: u64) -> io::Result<Step> {
        let Evaluator { plan, floor, time, latest, windows, finder } = self;
        if let Some(gap) = log.gaps().iter().find(|gap| gap.to > floor.logged_at.max(*time) && gap.after < to) {
            return Err(gone(gap.to));
        }
        let (latest, firsts): (_, Vec<_>) = (&mut **latest, plan.rhythms.iter().map(|rhythm| rhythm.since).collect());
        let (mut step, mut events, mut read) = (Step::default(), Events::default(), 0);
        let is_full = |items: usize, read: u64| read > 0 && (items >= max_entries || read >= max_readings);
        // Late readings need searches of the log, so the replay stops after each log time that has some.
        while *time < to && !is_full(step.entries.len() + events.len(), read) {
            let (mut news, mut reached) = (LateNews::default(), to);
            let lasts = if plan.relabels.is_empty() { Vec::new() } else { latest.last.clone() };
            replay_numbered(
                log,
                (&plan.relabels, *floor),
                || Ok(lasts),
                (*time, to),
                &mut |logged_at, batch, records| {
                    if logged_at > *time && (is_full(step.entries.len() + events.len(), read) || !news.0.is_empty()) {
                        reached = *time;
                        return ControlFlow::Break(());
                    }
                    let counted = batch.readings.len() as u64 + news.take(&plan.relabels, records);
                    finder.reach(logged_at - 1, &mut events);
                    events.note_history(&plan.relabels, logged_at, batch.readings, records);
                    for (replayed @ &Replayed { reading, .. }, previous) in batch.iter() {
                        step.newest = step.newest.max(Some(reading.time));
                        latest.add(plan, reading.sensor, *Numbered::new(reading, logged_at), previous);
                        if !news.holds_back(&plan.relabels, replayed) {
                            finder.add(logged_at, replayed, &mut events);
                        }
                        windows.add(plan, &firsts, reading, previous);
                    }
                    windows.add_late(plan, &firsts, logged_at, records);
                    for record in records {
                        if let Record::Late { reading, .. } = record {
                            latest.late.insert(reading.sensor, logged_at);
                        }
                    }
                    windows.end(plan, logged_at, &mut step.entries);
                    (step.counted, read, *time) = (step.counted + counted, read + counted, logged_at);
                    ControlFlow::Continue(())
                },
            )?;
            for (sensor, changed) in &news.0 {
                let series = Series::new(log, plan.relabels.stay(sensor), *time);
                if !changed.readings.is_empty() {
                    latest.take_late(plan, (*sensor, &series), changed)?;
                }
                finder.take_late((*sensor, &series), changed, &mut events)?;
                // A recheck reads a day of one sensor, and so decodes that day of them all.
                let sensors = if changed.rechecks.is_empty() { 1 } else { plan.layout.sensors.len() as u64 };
                read += sensors * series.searches.get();
            }
            *time = reached;
        }
        windows.end(plan, *time, &mut step.entries);
        finder.finish(*time, &mut events);
        Ok(Step { gaps: std::mem::take(&mut events.unread), excursions: events.into_list(), ..step })
    }

    /// Exact values over `latest` and over windows that have not ended, leaving out of `latest` the sensors retired by
    /// `version`. An additive measure over `latest` is always present, as zero if need be. Any other is present only
    /// if some reading is in it.
    pub fn open(&self, version: Version) -> Spans<MeasureNo> {
        self.with_windows(self.plan.over_latest().map(|(_, measure)| self.over_latest(measure, version)))
    }

    fn over_latest(&self, measure: &Measure, version: Version) -> Option<Span> {
        let fold = measure.rule.fold;
        let parts = self.counted(measure, version).filter_map(|(_, term)| Some(fold.of(term?)));
        parts.reduce(|a, b| fold.merge(a, b)).or((!fold.is_extreme()).then_some(Span::ZERO))
    }

    /// Takes the value of each measure over `latest`, in order.
    fn with_windows(&self, over_latest: impl Iterator<Item = Option<Span>>) -> Spans<MeasureNo> {
        let keyed = self.plan.over_latest().zip(over_latest);
        let keyed = keyed.filter_map(|((id, _), span)| Some((Key { id, window: None }, span?)));
        keyed.chain(self.windows.open(&self.plan)).collect()
    }

    /// What [`Evaluator::open`] gave here for `fleet` under the layout of `version`, which lacked the sensors that were added since.
    /// Such a sensor has readings already only if a restored root had forgotten it.
    pub fn opened_under(&self, log: &dyn Log, version: Version, fleet: Version) -> io::Result<Spans<MeasureNo>> {
        let sensors = &self.plan.layout.sensors;
        if !sensors.iter().zip(0..=SensorNo::MAX).any(|(it, no)| it.added > version && self.latest.has_heard(no)) {
            return Ok(self.open(fleet));
        }
        let mut layout = Layout::clone(&self.plan.layout);
        for measure in &mut layout.measures {
            let known = measure.members().filter(|&(no, _)| sensors[usize::from(no)].added <= version);
            let (members, filter): (Vec<_>, _) = known.unzip();
            (measure.sensors, measure.filter) = (members.into(), filter);
        }
        Ok(self.under(log, &layout.into())?.open(fleet))
    }

    /// A sensor's last reading above the floor.
    pub fn last(&self, sensor: SensorNo) -> Option<Logged> {
        self.latest.last(sensor)
    }

    /// The same, unless its stay has a newer one under other labels.
    pub fn current(&self, sensor: SensorNo) -> Option<Logged> {
        self.latest.current(&self.plan, sensor).map(|it| it.logged)
    }

    /// The sensors whose last readings are now in a measure over `latest`.
    pub fn contributors(&self, measure: MeasureNo, version: Version) -> Vec<SensorNo> {
        let measure = self.plan.layout.measures.get(measure as usize).filter(|measure| measure.rule.every.is_none());
        measure.into_iter().flat_map(|measure| self.counted(measure, version)).map(|(sensor, _)| sensor).collect()
    }

    /// The sensors that satisfy a measure over `latest`, with what they contribute.
    fn counted(&self, measure: &Measure, version: Version) -> impl Iterator<Item = (SensorNo, Option<i64>)> {
        measure.members().filter_map(move |member| {
            Some((member.0, self.latest.counted(&self.plan, measure, member, (version, self.time))?))
        })
    }
}

fn is_born_after(plan: &Plan, measure: MeasureNo, version: Version) -> bool {
    plan.layout.measures[measure as usize].feeds.first().is_some_and(|feed| feed.born > version)
}

/// By rhythm, its first window if it has a measure born after `version`, and otherwise [`NEVER`].
fn first_unsent(plan: &Plan, version: Version) -> Vec<Time> {
    let is_new = |measures: &[MeasureNo]| measures.iter().any(|&measure| is_born_after(plan, measure, version));
    plan.rhythms.iter().map(|rhythm| if is_new(&rhythm.measures) { rhythm.since } else { NEVER }).collect()
}

/// By rhythm, the first of its windows that has not ended by `time`.
fn first_open(plan: &Plan, time: Time) -> Vec<Time> {
    plan.rhythms.iter().map(|rhythm| rhythm.every.start_of(time).max(rhythm.since)).collect()
}

/// The totals, over the batches logged by `time`, of each rhythm's windows from its entry in `firsts` on.
fn gather(log: &dyn Log, plan: &Plan, floor: Floor, firsts: &[Time], time: Time) -> io::Result<Windows> {
    let mut windows = Windows::new(plan);
    let first = firsts.iter().copied().min().unwrap_or(NEVER);
    let may_be_needed = |gap: &Gap| gap.after < time && gap.newest >= first && floor.admits(gap.to, gap.newest);
    for gap in log.gaps().into_iter().filter(may_be_needed) {
        // A stay's newest reading by the end of the gap is as new as any that it has there, late or not.
        let tip = log.tip_at(gap.to)?;
        let is_needed = |sensor: SensorNo| {
            let stay = plan.relabels.stay(&sensor);
            let newest = plan.relabels.newest(sensor, &tip.last).and_then(|it| admitted(Some(it.logged), floor));
            let has_some = |it: &Logged| last_late(stay, &tip.facts.late).max(Some(it.logged_at)) > Some(gap.after);
            newest.filter(has_some).is_some_and(|newest| {
                let mut rhythms = plan.rhythms.iter().zip(firsts).filter(|(_, first)| newest.time >= **first);
                rhythms.any(|(rhythm, _)| !rhythm.taps[usize::from(sensor)].is_empty())
            })
        };
        if (0..=SensorNo::MAX).take(plan.layout.sensors.len()).any(is_needed) {
            return Err(gone(gap.to));
        }
    }
    let after = if first == NEVER { time } else { log.before(first).max(floor.logged_at) };
    if after < time {
        let lasts = || Ok(log.tip_at(past_gap(log, after))?.last);
        replay_numbered(log, (&plan.relabels, floor), lasts, (after, time), &mut |logged_at, batch, records| {
            batch.iter().for_each(|(it, previous)| windows.add(plan, firsts, it.reading, previous));
            windows.add_late(plan, firsts, logged_at, records);
            ControlFlow::Continue(())
        })?;
    }
    Ok(windows)
}

/// The first log time, from `time` on, at which the log has a tip.
fn past_gap(log: &dyn Log, time: Time) -> Time {
    log.gaps().iter().filter(|gap| gap.after <= time.max(-1)).map(|gap| gap.to).fold(time, Time::max)
}
