//! Finds excursions in a log.
//!
//! The events between two log times are a function of the log, as a window's entries are. So they reach the root exactly
//! once by the same means: a depot starts again from the root's cursor, and reports what follows it.
//!
//! A run may last for months, so the state at a cursor must not depend on where the run began. The root keeps that. Once
//! a run is confirmed, the depot needs to know only that it is, which the last `for` of its readings prove. The root also
//! keeps the run's extremes, and is brought up to date at every multiple of [`CHECKPOINT`] in log time. So the depot needs
//! them only since the last of those. Extremes merge by minimum and maximum, and repeating one does no harm.

mod ended;
mod extent;
mod follower;
mod late;
mod preview;
mod restatement;
mod retelling;
mod search;
mod spells;
mod stretch;
mod tracks;
mod trial;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(super) use self::ended::ensure_readable;
pub use self::ended::{EndedRuns, Told, TrackId, withhold_ended};
pub use self::extent::{Extent, Withdrawal};
pub use self::follower::Follower;
pub use self::late::Unread;
pub use self::preview::Preview;
pub use self::restatement::{Candidate, News, Placed, Proof, Restatement, Standing};
pub use self::retelling::{as_repeatable, restated_afresh};
pub(super) use self::search::RunSearch;
pub use self::spells::{Spells, explain, explain_again, explained_with, lag_of, lasted_to};
use self::tracks::Tracks;
pub use self::trial::{FoundRun, RuleTrial, RunFinder, SilentRun};
use super::chains::STRETCH;
use super::past_gap;
use super::series::{LateNews, Numbered, Series, replay_stays};
use crate::{Floor, Log, Logged, Millis, Monitor, Record, Relabels, Replayed, RuleId, SensorNo, Time};

/// How often the root hears that an open excursion has got worse. Ten thousand that all do cost about 2 kB a second.
pub const CHECKPOINT: Millis = 30_000;

/// The least and the greatest of some values, in thousandths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extremes {
    pub min: i64,
    pub max: i64,
}

impl Extremes {
    pub fn of(value: i64) -> Extremes {
        Extremes { min: value, max: value }
    }

    #[must_use]
    pub fn merge(self, other: Extremes) -> Extremes {
        Extremes { min: self.min.min(other.min), max: self.max.max(other.max) }
    }
}

/// News of one sensor's run under one rule. A sensor's events under a rule are in the order that they happened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExcursionEvent {
    pub rule: RuleId,
    pub sensor: SensorNo,
    /// The log time at which it happened.
    pub at: Time,
    pub stage: Stage,
    /// Of some of the run's readings. With the earlier events' they cover all of them up to `at`.
    pub extremes: Option<Extremes>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The run that began with a reading of this time has become an excursion.
    Confirmed(Time),
    #[default]
    Continuing,
    /// A reading of this time failed the condition.
    Ended(Time),
    /// The run cannot be followed past this time, since its sensor then read under other labels or began afresh.
    Cut(Time),
    /// This much of a run is an excursion, which may be no news. It widens a listed one that it overlaps, or else is listed.
    Found { start: Time, end: RunEnd },
    /// Any excursion that starts in this range, ends included, is [explained](explain) for as long as it has not outlasted `until`.
    Explained { from: Time, to: Time, until: Time },
    /// None that starts in this range is explained beyond `until`. A spell has ended whose start is no longer in the log.
    ExplainedAtMost { from: Time, to: Time, until: Time },
    /// A logger has uploaded its readings up to this time, so any run that is open has [lasted](lasted_to) that long.
    UploadedTo(Time),
    /// The sensor's readings now have this [lag](lag_of). News of a spell puts that at zero, so it is told again after each.
    Lag(Millis),
    /// From one time and before the other, the excursions are exactly the [`Stage::Run`]s that follow. `to` is [`Time::MAX`] if it
    /// takes in the newest reading. If a run `is_split`, what was listed beyond these times may have had other parts' extremes.
    Restated { from: Time, to: Time, is_split: bool },
    /// Its extremes are those of all its readings in the stretch that is restated.
    Run { start: Time, end: RunEnd, proof: Proof },
    /// The events of its rule, sensor and log time come from readings that were posted as history.
    History,
    /// They are past the end of their rule in the log, and come from readings that a move had held up.
    Belated,
    /// So many [`Stage::Explained`] of another sensor hold for this one too. They come just before it, but for others like it.
    Likewise(u32),
}

impl Stage {
    /// The start and the end of the run that it may list.
    pub fn run(self) -> Option<(Time, RunEnd)> {
        match self {
            Stage::Confirmed(start) => Some((start, RunEnd::Open)),
            Stage::Found { start, end } | Stage::Run { start, end, .. } => Some((start, end)),
            _ => None,
        }
    }

    /// The first and the last of the starts that it bears on the explanation of.
    pub fn starts(self) -> Option<(Time, Time)> {
        match self {
            Stage::Explained { from, to, .. } | Stage::ExplainedAtMost { from, to, .. } => Some((from, to)),
            _ => self.run().map(|(start, _)| (start, start)),
        }
    }

    /// Until when an excursion with this start is explained after this event, given until when it `was`.
    pub fn explains(self, start: Time, was: Option<Time>) -> Option<Time> {
        match self {
            Stage::Explained { from, to, until } if (from..=to).contains(&start) => Some(until),
            Stage::ExplainedAtMost { from, to, until } if (from..=to).contains(&start) => was.min(Some(until)),
            _ => return was,
        }
        .filter(|&until| start <= until)
    }

    /// What news of a spell means for excursions under earlier versions of its rule, which nobody follows any more. It can only take an
    /// explanation away. An event for a single start is of the rule's own run.
    pub fn for_earlier_versions(self) -> Option<Stage> {
        match self {
            Stage::Explained { from, to, until } if from < to => Some(Stage::ExplainedAtMost { from, to, until }),
            Stage::ExplainedAtMost { .. } => Some(self),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunEnd {
    /// It takes in the sensor's newest reading.
    Open,
    /// At a failing reading of this time.
    At(Time),
    /// At a reading of this time under other labels.
    Cut(Time),
    /// Somewhere after its reading of this time. The rest is listed already, unless it is older than the rule or the log.
    After(Time),
}

impl RunEnd {
    pub fn time(self) -> Option<Time> {
        match self {
            RunEnd::Open => None,
            RunEnd::At(time) | RunEnd::Cut(time) | RunEnd::After(time) => Some(time),
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    /// Its first reading. Once it is confirmed, any of its readings. Its log time is the least among those from there on.
    first: Logged,
    last: Logged,
    extremes: Extremes,
    is_confirmed: bool,
    /// Whether the last checkpoint's event had these extremes.
    is_reported: bool,
}

/// One sensor under one rule.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Track {
    /// The last of the numbers that its runs go on through, and the others.
    sensor: SensorNo,
    #[serde(default)]
    earlier: Box<[SensorNo]>,
    /// The number of its run's last reading.
    #[serde(default)]
    logged_as: Option<SensorNo>,
    /// An index into the finder's monitors.
    monitor: usize,
    /// Boxed, since few tracks have one and a depot keeps several copies of them all.
    run: Option<Box<Run>>,
    /// The log no longer shows whether the root has an open excursion, so the next reading that fails is reported anyway.
    is_in_doubt: bool,
    /// The search for its run came to a gap of the log too soon.
    #[serde(skip)]
    has_met_gap: bool,
    /// Nothing has ended or moved its run since it was made.
    #[serde(skip)]
    is_unbroken: bool,
    /// It was made in the middle of the log, and nothing has shown yet where its first run began.
    #[serde(skip)]
    lacks_start: bool,
}

/// The runs in progress at one log time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExcursionFinder {
    monitors: std::sync::Arc<[Monitor]>,
    /// In order of sensor.
    tracks: Tracks,
    time: Time,
    #[serde(skip)]
    relabels: Relabels,
}

/// The events of one step. A checkpoint's event replaces the one before it, so a long outage costs one for each run.
#[derive(Clone, Debug, Default)]
pub struct Events {
    list: Vec<ExcursionEvent>,
    continuing: BTreeMap<(RuleId, SensorNo), usize>,
    /// The sensors and log times of readings that were posted as history.
    history: BTreeSet<(SensorNo, Time)>,
    /// The log time of the last [`Record::History`].
    history_at: Option<Time>,
    pub(super) unread: BTreeSet<Unread>,
}

/// Adds an event of this `mark` for each rule, sensor and log time at which an event `has_it`.
pub fn marked(
    mut events: Vec<ExcursionEvent>,
    mark: Stage,
    has_it: impl Fn(&ExcursionEvent) -> bool,
) -> Vec<ExcursionEvent> {
    let places = BTreeSet::from_iter(events.iter().filter(|it| has_it(it)).map(|it| (it.at, it.rule, it.sensor)));
    events.extend(places.into_iter().map(|(at, rule, sensor)| ExcursionEvent {
        rule,
        sensor,
        at,
        stage: mark,
        extremes: None,
    }));
    events
}

/// Tells which of these events are [`marked`] so.
pub fn has_mark(events: &[ExcursionEvent], mark: Stage) -> impl Fn(&ExcursionEvent) -> bool + use<> {
    let places = BTreeSet::from_iter(events.iter().filter(|it| it.stage == mark).map(|it| (it.at, it.rule, it.sensor)));
    move |event| places.contains(&(event.at, event.rule, event.sensor))
}

impl Events {
    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &ExcursionEvent> {
        self.list.iter()
    }

    pub fn into_list(self) -> Vec<ExcursionEvent> {
        marked(self.list, Stage::History, |event| self.history.contains(&(event.sensor, event.at)))
    }

    pub(super) fn note_history(
        &mut self,
        relabels: &Relabels,
        logged_at: Time,
        batch: &[Replayed],
        records: &[Record],
    ) {
        self.history_at = records.contains(&Record::History).then_some(logged_at).or(self.history_at);
        if self.history_at == Some(logged_at) {
            let late = records
                .iter()
                .filter_map(|it| if let Record::Late { reading, .. } = it { Some(reading) } else { None });
            // Its events may go under an earlier number, if that has the stay's newest reading.
            let stays = batch.iter().map(|it| &it.reading).chain(late).flat_map(|it| relabels.stay(&it.sensor));
            self.history.extend(stays.map(|&no| (no, logged_at)));
        }
    }

    /// Stops a checkpoint's event from being replaced.
    fn keep_last(&mut self, rule: RuleId, sensor: SensorNo) {
        self.continuing.remove(&(rule, sensor));
    }

    fn push(&mut self, event: ExcursionEvent) {
        let key = (event.rule, event.sensor);
        let place = self.continuing.remove(&key).unwrap_or(self.list.len());
        if event.stage == Stage::Continuing {
            self.continuing.insert(key, place);
        }
        match self.list.get_mut(place) {
            Some(earlier) => *earlier = event,
            None => self.list.push(event),
        }
    }
}

impl ExcursionFinder {
    /// The state over the batches logged by `time`. What any of `earlier`, which must be at the same time and floor, already
    /// knows is not looked up again.
    pub fn at(
        log: &dyn Log,
        (monitors, relabels): (&[Monitor], &Relabels),
        floor: Floor,
        time: Time,
        earlier: &[&ExcursionFinder],
    ) -> io::Result<ExcursionFinder> {
        let mut finder = ExcursionFinder::blank(monitors, relabels, time);
        let mut unknown = Vec::new();
        for (place, track) in finder.tracks.iter_mut().enumerate() {
            let monitor = &monitors[track.monitor];
            match earlier.iter().find_map(|earlier| earlier.track_like(monitor, track)) {
                Some(it) => {
                    (track.run, track.logged_as, track.is_in_doubt) =
                        (it.run.clone(), Some(it.number()), it.is_in_doubt)
                }
                None => unknown.push(place),
            }
        }
        let mut search = RunSearch::of_places(log, floor, unknown, finder, false)?;
        while !search.is_done() {
            search.step(log, STRETCH)?;
        }
        Ok(search.finish())
    }

    pub(super) fn fits(&self, sensors: usize) -> bool {
        self.tracks.iter().all(|track| track.monitor < self.monitors.len() && usize::from(track.number()) < sensors)
    }

    pub(super) fn with_relabels(self, relabels: &Relabels) -> ExcursionFinder {
        ExcursionFinder { relabels: relabels.clone(), ..self }
    }

    pub(super) fn has_met_gap(&self) -> bool {
        self.tracks.iter().any(|track| track.has_met_gap)
    }

    pub fn time(&self) -> Time {
        self.time
    }

    /// Moves on to `to`, and returns how many readings it read. It stops short once that is `most`, though never between batches
    /// of one log time.
    pub fn advance(
        &mut self,
        log: &dyn Log,
        floor: Floor,
        to: Time,
        most: u64,
        events: &mut Events,
    ) -> io::Result<u64> {
        let (relabels, mut read, mut last) = (self.relabels.clone(), 0, self.time);
        while !self.tracks.is_empty() && last < to && read < most.max(1) {
            let (after, mut news, mut reached) = (last, LateNews::default(), to);
            let lasts = || Ok(log.tip_at(past_gap(log, after))?.last);
            replay_stays(log, (&relabels, floor), lasts, (after, to), &mut |logged_at, batch, records| {
                if logged_at > last && (read >= most.max(1) || !news.0.is_empty()) {
                    reached = last;
                    return ControlFlow::Break(());
                }
                (read, last) = (read + batch.len() as u64 + news.take(&relabels, records), logged_at);
                self.reach(logged_at - 1, events);
                events.note_history(&relabels, logged_at, batch, records);
                batch
                    .iter()
                    .filter(|it| !news.holds_back(&relabels, it))
                    .for_each(|it| self.add(logged_at, it, events));
                ControlFlow::Continue(())
            })?;
            for (sensor, changed) in &news.0 {
                let series = Series::new(log, relabels.stay(sensor), last);
                self.take_late((*sensor, &series), changed, events)?;
                read += series.searches.get();
            }
            last = reached;
        }
        self.finish(if self.tracks.is_empty() { to.max(last) } else { last }, events);
        Ok(read)
    }

    /// Confirms once more each open excursion that the root `may_lack`, given its rule, its number and its last reading. The root
    /// ignores any that it has.
    pub(super) fn repeat_open(&self, may_lack: impl Fn(&Monitor, SensorNo, Logged) -> bool) -> Vec<ExcursionEvent> {
        let mut events = Events::default();
        for track in self.tracks.iter() {
            let monitor = &self.monitors[track.monitor];
            if let Some(run) = track.run().filter(|run| run.is_confirmed && may_lack(monitor, track.number(), run.last))
            {
                track.emit(monitor, self.time, Stage::Confirmed(run.first.time), &mut events);
            }
        }
        events.list
    }

    /// Forgets the confirmed run of each track that `is_among` some, by its last number and that of its last reading.
    pub(super) fn forget_runs(&mut self, is_among: impl Fn(SensorNo, SensorNo) -> bool) {
        let is_due =
            |it: &Track| it.run.as_ref().is_some_and(|run| run.is_confirmed) && is_among(it.sensor, it.number());
        self.tracks.change_where(is_due, |track| track.run = None);
    }

    /// Call before the readings of each batch, with the log time just before it.
    #[inline]
    pub(super) fn reach(&mut self, time: Time, events: &mut Events) {
        let checkpoint = last_checkpoint(time);
        if checkpoint > self.time {
            self.finish(checkpoint, events);
        }
    }

    /// Call once every reading logged by `time` has been added.
    pub(super) fn finish(&mut self, time: Time, events: &mut Events) {
        let checkpoint = Some(last_checkpoint(time)).filter(|&checkpoint| checkpoint > self.time);
        let is_due = |track: &Track| {
            track.run.is_some() && (checkpoint.is_some() || track.due_by(&self.monitors[track.monitor], time).is_some())
        };
        self.tracks.change_where(is_due, |track| {
            let monitor = &self.monitors[track.monitor];
            if let Some(checkpoint) = checkpoint {
                track.wait_until(monitor, checkpoint, events);
                track.report_extremes(monitor, checkpoint, events);
            }
            track.wait_until(monitor, time, events);
        });
        self.time = self.time.max(time);
    }

    #[inline]
    pub(super) fn add(&mut self, logged_at: Time, &Replayed { reading, previous }: &Replayed, events: &mut Events) {
        let reading = Numbered::new(reading, logged_at);
        for &sensor in self.relabels.stay(&reading.sensor) {
            for place in self.tracks.places_of(sensor) {
                let track = &self.tracks[place];
                let monitor = &self.monitors[track.monitor];
                if !track.is_idle(reading.sensor) || monitor.predicate.holds(reading.logged, previous) {
                    self.tracks[place].add(monitor, reading, previous, events);
                }
            }
        }
    }

    fn blank(monitors: &[Monitor], relabels: &Relabels, time: Time) -> ExcursionFinder {
        let mut tracks = Vec::new();
        for (monitor, Monitor { sensors, .. }) in monitors.iter().enumerate() {
            let relabelled = BTreeSet::from_iter(sensors.iter().filter(|no| relabels.stay(no).len() > 1));
            let stays = BTreeMap::from_iter(relabelled.iter().map(|no| relabels.stay(no)).map(|stay| (stay[0], stay)));
            let parts = stays.values().flat_map(|stay| stay.split(|no| !relabelled.contains(no)));
            let earlier = BTreeMap::from_iter(parts.filter_map(<[_]>::split_last));
            for no @ &sensor in sensors {
                if let Some(earlier) = if relabelled.contains(no) { earlier.get(no).copied() } else { Some(&[][..]) } {
                    let earlier = earlier.into();
                    tracks.push(Track { sensor, earlier, monitor, is_unbroken: true, ..Track::default() });
                }
            }
        }
        ExcursionFinder { monitors: monitors.into(), tracks: tracks.into(), time, relabels: relabels.clone() }
    }

    fn places_in_stay(&self, sensor: SensorNo) -> SmallVec<[usize; 8]> {
        self.relabels.stay(&sensor).iter().flat_map(|&no| self.tracks.places_of(no)).collect()
    }

    fn track_of(&self, rule: RuleId, sensor: SensorNo) -> Option<&Track> {
        let mut own = self.places_in_stay(sensor).into_iter().map(|place| &self.tracks[place]);
        own.find(|it| self.monitors[it.monitor].rule == rule && it.follows(sensor))
    }

    fn track_like(&self, monitor: &Monitor, new: &Track) -> Option<&Track> {
        let numbers = new.earlier.iter().chain([&new.sensor]).rev();
        numbers.flat_map(|&no| self.tracks.places_of(no)).map(|place| &self.tracks[place]).find(|track| {
            let old = &self.monitors[track.monitor];
            let terms = crate::RuleTerms { ended: monitor.terms.ended, ..old.terms };
            (old.rule, terms, &old.predicate) == (monitor.rule, monitor.terms, &monitor.predicate)
        })
    }
}

pub(super) fn last_checkpoint(time: Time) -> Time {
    time - time.rem_euclid(CHECKPOINT)
}

impl Run {
    fn of(reading: Logged) -> Run {
        let extremes = Extremes::of(reading.value);
        Run { first: reading, last: reading, extremes, is_confirmed: false, is_reported: false }
    }

    /// When its value will have stood for long enough, if its sensor has a period and logs nothing more. One that had by the rule's
    /// start is due just after that.
    fn deadline(&self, monitor: &Monitor, sensor: SensorNo) -> Time {
        let stood = self.first.logged_at + monitor.terms.held_for;
        let after = |wait: Option<Millis>| wait.map_or(stood, |wait| stood.max(self.last.logged_at) + wait);
        let mut earliest = monitor.terms.since.map_or(Time::MIN, |since| since + 1);
        for former in monitor.former_waits_of(sensor) {
            match after(former.uploads_every).max(earliest) {
                deadline if deadline <= former.until => return deadline,
                _ => earliest = earliest.max(former.until + 1),
            }
        }
        after(monitor.uploads_every).max(earliest)
    }

    /// Whether it has a reading after the rule's start.
    fn is_covered(&self, monitor: &Monitor) -> bool {
        Some(self.last.logged_at) > monitor.terms.since
    }

    /// If it is an excursion once the log has reached `time` without ending it, the log time that shows it to be one.
    fn confirmed_at(&self, monitor: &Monitor, sensor: SensorNo, time: Time) -> Option<Time> {
        let (held_for, deadline) = (monitor.terms.held_for, self.deadline(monitor, sensor));
        let (is_long, began_at) = (self.last.time - self.first.time >= held_for, monitor.terms.since.map(|it| it + 1));
        if is_long && self.is_covered(monitor) {
            Some(self.last.logged_at)
        } else if let Some(at) = began_at.filter(|&at| is_long && monitor.uploads_every_at(sensor, at).is_some()) {
            // A logger's run is going on until its next upload, which may be hours after the rule's start.
            (at <= time).then_some(at)
        } else {
            (deadline <= time && monitor.has_period(sensor, deadline, time))
                .then_some(deadline.max(self.last.logged_at))
        }
    }
}

impl Monitor {
    /// Whether a run with this first and last reading is an excursion, if nothing has ended it by a log time.
    pub fn confirms(&self, sensor: SensorNo, (first, last): (Logged, Logged), time: Time) -> bool {
        Run { first, ..Run::of(last) }.confirmed_at(self, sensor, time).is_some()
    }
}

impl Track {
    fn run(&self) -> Option<Run> {
        self.run.as_deref().copied()
    }

    fn follows(&self, sensor: SensorNo) -> bool {
        sensor == self.sensor || self.earlier.contains(&sensor)
    }

    /// The one that its events go under.
    fn number(&self) -> SensorNo {
        self.logged_as.unwrap_or(self.sensor)
    }

    fn add(&mut self, monitor: &Monitor, reading: Numbered, previous: Option<Logged>, events: &mut Events) {
        let Numbered { sensor, logged: reading } = reading;
        self.wait_until(monitor, reading.logged_at - 1, events);
        if !self.follows(sensor) {
            return self.end(monitor, reading.logged_at, Stage::Cut(reading.time), events);
        } else if previous.is_none() {
            // The sensor starts afresh, so nothing is known of its run after the last reading in it. Nor has a look back any to find.
            self.lacks_start = false;
            self.end(
                monitor,
                reading.logged_at,
                Stage::Cut(self.run().map_or(reading.time, |run| run.last.time)),
                events,
            );
        }
        if sensor != self.number() {
            events.keep_last(monitor.rule, self.number());
            self.logged_as = Some(sensor);
        }
        if monitor.predicate.holds(reading, previous) {
            let run = self.run.get_or_insert_with(|| Run::of(reading).into());
            let extremes = run.extremes.merge(Extremes::of(reading.value));
            run.is_reported &= extremes == run.extremes;
            (run.last, run.extremes) = (reading, extremes);
            return self.wait_until(monitor, reading.logged_at - 1, events);
        }
        let is_covered = Some(reading.logged_at) > monitor.terms.since;
        let has_lasted = |run: &Run| reading.time - run.first.time >= monitor.terms.held_for && is_covered;
        let is_periodic = monitor.has_period(self.sensor, reading.logged_at, reading.logged_at);
        if is_periodic && self.run.as_ref().is_some_and(|run| !run.is_confirmed && has_lasted(run)) {
            self.confirm(monitor, reading.logged_at, events);
        }
        if let Some(run) = self.run().filter(|run| reading.time - run.first.time < monitor.terms.held_for)
            && self.may_be_open(monitor, reading.logged_at)
            && monitor.has_period(self.sensor, -1, reading.logged_at)
        {
            // It had stood only because this reading was held up.
            let (start, at) = (run.first.time, reading.logged_at);
            let (rule, sensor, stage) =
                (monitor.rule, sensor, Stage::Restated { from: start, to: Time::MAX, is_split: false });
            events.keep_last(rule, sensor);
            events.list.push(ExcursionEvent { rule, sensor, at, stage, extremes: None });
            return self.end(
                monitor,
                at,
                Stage::Run { start, end: RunEnd::At(reading.time), proof: Proof::IfLonger },
                events,
            );
        }
        self.end(monitor, reading.logged_at, Stage::Ended(reading.time), events);
    }

    /// Whether the root may have an open excursion. A period that the sensor no longer has may have confirmed a run, and so may
    /// a wait for an upload that has come since. An earlier session's preview may have read further back than this one has.
    fn may_be_open(&self, monitor: &Monitor, at: Time) -> bool {
        let has_waited = || monitor.uploads_every.is_some() || !monitor.former_waits_of(self.sensor).is_empty();
        let is_unsure = || !monitor.has_period(self.sensor, at, at) || has_waited();
        let has_stood = |run: Run| is_unsure() && at > run.first.logged_at + monitor.terms.held_for;
        self.is_in_doubt
            || self.lacks_start && self.is_unbroken
            || self.run().is_some_and(|run| run.is_confirmed || has_stood(run))
    }

    fn end(&mut self, monitor: &Monitor, at: Time, stage: Stage, events: &mut Events) {
        if self.may_be_open(monitor, at) {
            self.emit(monitor, at, stage, events);
        }
        (self.run, self.is_in_doubt, self.is_unbroken) = (None, false, false);
    }

    /// Whether a reading of this number that fails the rule would change nothing.
    #[inline]
    fn is_idle(&self, sensor: SensorNo) -> bool {
        self.run.is_none() && !self.is_in_doubt && !self.is_unbroken && sensor == self.number()
    }

    #[inline]
    fn due_by(&self, monitor: &Monitor, time: Time) -> Option<Time> {
        self.run.as_ref().filter(|run| !run.is_confirmed)?.confirmed_at(monitor, self.sensor, time)
    }

    /// Confirms the run if it is due, given that nothing logged by `time` has ended it.
    #[inline]
    fn wait_until(&mut self, monitor: &Monitor, time: Time, events: &mut Events) {
        if let Some(at) = self.due_by(monitor, time) {
            self.confirm(monitor, at, events);
        }
    }

    fn confirm(&mut self, monitor: &Monitor, at: Time, events: &mut Events) {
        let run = self.run.as_mut().expect("only a run is confirmed");
        // A run that is all from before the rule waits for its start, which its id is made from.
        if self.lacks_start && self.is_unbroken && Some(run.last.logged_at) <= monitor.terms.since {
            return;
        }
        run.is_confirmed = true;
        let stage = Stage::Confirmed(run.first.time);
        self.emit(monitor, at, stage, events);
    }

    fn report_extremes(&mut self, monitor: &Monitor, checkpoint: Time, events: &mut Events) {
        if let Some(run) = self.run.as_mut().filter(|run| run.is_confirmed && !run.is_reported) {
            run.is_reported = true;
            self.emit(monitor, checkpoint, Stage::Continuing, events);
        }
    }

    fn emit(&self, monitor: &Monitor, at: Time, stage: Stage, events: &mut Events) {
        let extremes = self.run().map(|run| run.extremes);
        events.push(ExcursionEvent { rule: monitor.rule, sensor: self.number(), at, stage, extremes });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Predicate, RuleTerms};

    fn monitor(holds: bool, sensors: Vec<SensorNo>) -> Monitor {
        let (terms, predicate) = (RuleTerms { held_for: 5000, ..RuleTerms::default() }, Predicate::constant(holds));
        Monitor {
            rule: 0,
            terms,
            predicate,
            is_periodic: false,
            uploads_every: None,
            sensors,
            period_changes: Vec::new(),
            former_waits: Vec::new(),
        }
    }

    #[test]
    fn a_copy_shares_all_but_the_tracks_near_those_that_have_runs() {
        let monitors = [monitor(false, (0..1000).collect()), monitor(true, vec![500])];
        let (mut finder, mut events) = (ExcursionFinder::blank(&monitors, &Relabels::default(), 0), Events::default());
        let [first, second] = [1000, 2000].map(|time| {
            for sensor in 0..1000 {
                finder.add(
                    time,
                    &Replayed { reading: crate::Reading { sensor, time, value: 0 }, previous: None },
                    &mut events,
                );
            }
            finder.finish(time, &mut events);
            finder.tracks.clone()
        });
        assert_eq!(second.chunks_not_shared_with(&first), 1);
    }

    /// The root has an open excursion in both cases, which nothing else would end.
    #[test]
    fn a_sensor_that_starts_afresh_ends_a_run_that_is_no_longer_known_to_be_confirmed() {
        let monitor = monitor(true, vec![0]);
        let at = |time| Logged { logged_at: time, time, value: 1 };
        for (last, is_in_doubt) in [(1000, false), (59_000, true)] {
            let run = Some(Run::of(at(last)).into());
            let mut track = Track { run, is_in_doubt, ..Track::default() };
            let mut events = Events::default();
            track.add(&monitor, Numbered { sensor: 0, logged: at(60_000) }, None, &mut events);
            assert_eq!(Vec::from_iter(events.list.iter().map(|event| event.stage)), [Stage::Cut(last)]);
        }
    }
}
