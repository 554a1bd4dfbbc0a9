//! Explains excursions by the spells of other sensors, such as defrosts.
//!
//! An excursion is explained while it lies within one spell and its grace. So all that matters of the spells is one time for each
//! possible **start**: until when an excursion that begins then is explained. That is a function of the log, and is worked out from the
//! readings by their own times, so it is the same in whatever order they came.
//!
//! Whoever lists excursions keeps that time for each. One invariant makes it right: **after each step, the time of every listed start is
//! as of that step's log.** A step therefore tells of each start that it lists, and of each range of starts whose time it has changed.
//! Nothing is carried from one step to the next. A spell that is still going on counts as lasting its `at_most`, so one that is never
//! heard of again still ends.
//!
//! Those times are by the readings' clock, which may be slow. So an open run has lasted to its newest reading's time, plus the time since
//! that was logged, and a step also tells each warm sensor's [lag](lag_of). A true clock has none, and costs nothing.
//!
//! A spell whose start has left the log explains nothing new. But it may have explained something before, so its end is still told, as a limit.
//! That is so even while another such spell goes on, since that one may have begun too late.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::ControlFlow;

use super::late::unless_gone;
use super::{ExcursionEvent, Stage};
use crate::evaluator::series::{Numbered, Series};
use crate::{Layout, Log, Logged, Millis, Monitor, Profile, Record, Relabels, Replayed, SensorNo, Time, Tip, Unless};

/// A sensor is silent after this long without a reading, beyond what its profile allows.
const SILENT_AFTER: Millis = 10_000;
/// A lag is rounded to this. One that is less is the usual delay of a reading, and counts as none.
const LAG_STEP: Millis = 2000;
/// Stands for the start of a spell, if the log no longer has that.
const LONG_AGO: Time = Time::MIN / 2;

/// The events that must follow `events`, which are those of the step over `after < logged_at <= to`.
pub fn explain(
    log: &dyn Log,
    (layout, relabels): (&Layout, &Relabels),
    (after, to): (Time, Time),
    events: &[ExcursionEvent],
) -> io::Result<Vec<ExcursionEvent>> {
    let groups = Vec::from_iter(layout.site.unless.iter().map(|unless| Group { log, layout, relabels, unless }));
    if groups.is_empty() {
        return Ok(Vec::new());
    }
    let mut starts = BTreeMap::<_, BTreeSet<Time>>::new();
    for event in events {
        if let Some((start, _)) = event.stage.run() {
            starts.entry((event.rule, event.sensor)).or_default().insert(start);
        }
    }
    let (before, tip) = (unless_gone(log.tip_at(after))?, unless_gone(log.tip_at(to))?.unwrap_or_default());
    let mut news = Vec::new();
    for (group, turns) in groups.iter().zip(turns((log, &tip), &groups, (after, to))?) {
        let &Unless { rule, at_most, ref sensors, .. } = group.unless;
        let event = |sensor, stage| ExcursionEvent { rule, sensor, at: to, stage, extremes: None };
        let mut explained = BTreeSet::new();
        let mut tell = |sensor, stage| {
            explained.extend((!matches!(stage, Stage::UploadedTo(_))).then_some(sensor));
            news.push(event(sensor, stage));
        };
        group.uploads(&tip, after).for_each(|it| tell(it.sensor, Stage::UploadedTo(it.time)));
        // So a sensor that flaps faster than the rule's `for` causes no events.
        let last_listed = before.as_ref().map_or(Time::MAX, |before| group.last_listed(before, after));
        let ranges = turns.iter().map(|time| (time - at_most, last_listed.min(time + group.unless.reach())));
        for range in joined(ranges.filter(|range| range.0 <= range.1), 0) {
            let (new, old) = (group.covers(range, to)?, group.covers(range, after)?);
            let changes = new.sure.changes_from(&old.sure, range);
            let limits = new.limits_since(&old, range).into_iter().filter(|it| !changes.contains(it));
            let limits = limits.map(|(from, to, until)| Stage::ExplainedAtMost { from, to, until });
            for stage in limits.chain(changes.iter().map(|&(from, to, until)| Stage::Explained { from, to, until })) {
                sensors.iter().for_each(|&sensor| tell(sensor, stage));
            }
        }
        for (&sensor, starts) in sensors.iter().filter_map(|no| Some((no, starts.get(&(rule, *no))?))) {
            for (first, last) in joined(starts.iter().map(|&start| (start, start)), group.unless.reach()) {
                let cover = group.covers((first, last), to)?.sure;
                for &start in starts.range(first..=last).filter(|&&start| cover.explains(start).is_some()) {
                    tell(sensor, Stage::Explained { from: start, to: start, until: cover.until(start) });
                }
            }
        }
        for (sensor, last) in group.sensors_that_may_run(&tip) {
            let earlier = || Some(lag_of(relabels.newest(sensor, &before.as_ref()?.last)?.logged));
            let known = if explained.contains(&sensor) { 0 } else { earlier().unwrap_or(0) };
            news.extend((lag_of(last) != known).then(|| event(sensor, Stage::Lag(lag_of(last)))));
        }
    }
    Ok(news)
}

/// Until when a sensor's excursion with this start would be explained, if each cause's `later` readings were logged too. Those are
/// in order, and newer than any that it has in the log.
pub fn explained_with(
    log: &dyn Log,
    (layout, relabels): (&Layout, &Relabels),
    (unless, start): (&Unless, Time),
    (logged_by, later): (Time, &dyn Fn(SensorNo) -> Vec<Logged>),
) -> io::Result<Option<Time>> {
    let covers = Group { log, layout, relabels, unless }.covers_with((start, start), logged_by, later)?;
    Ok(covers.sure.explains(start))
}

/// How far a sensor's clock is behind log time, to go by its newest reading. One that is fast, as it can be by a minute, has none.
pub fn lag_of(newest: Logged) -> Millis {
    let lag = newest.logged_at - newest.time;
    if lag < LAG_STEP { 0 } else { (lag + LAG_STEP / 2) / LAG_STEP * LAG_STEP }
}

/// How long a run that is open `now` is taken to have lasted, given that it has a reading at `read_to`. Both are by the readings' clock,
/// which is log time less the [lag](lag_of). A logger's run may have ended in readings that it has yet to upload.
pub fn lasted_to(profile: Profile, now: Time, read_to: Time) -> Time {
    profile.uploads_every.map_or(now, |wait| now - wait - SILENT_AFTER).max(read_to)
}

/// For each group, the times of the readings at which a step may have begun, ended or moved a spell.
fn turns((log, tip): (&dyn Log, &Tip), groups: &[Group], (after, to): (Time, Time)) -> io::Result<Vec<BTreeSet<Time>>> {
    let (mut turns, mut by_cause) = (vec![BTreeSet::new(); groups.len()], BTreeMap::<_, Vec<_>>::new());
    for (place, group) in groups.iter().enumerate() {
        group.stays().into_iter().flatten().for_each(|&no| by_cause.entry(no).or_default().push(place));
    }
    let places = |sensor| by_cause.get(&sensor).into_iter().flatten().copied();
    let mut given_a_previous = BTreeSet::new();
    unless_gone(log.replay_all(after.min(to), to, &mut |logged_at, batch, records| {
        for &Replayed { reading, previous } in batch {
            for place in places(reading.sensor) {
                if !previous.is_some_and(|it| groups[place].is_steady(it, Numbered::new(reading, logged_at))) {
                    turns[place].extend(previous.map(|it| it.time).into_iter().chain([reading.time]));
                }
            }
        }
        for record in records {
            let &Record::Late { reading, before, after } = record else { continue };
            let times = before.into_iter().chain([reading, after]).map(|it| it.time);
            places(reading.sensor).for_each(|place| turns[place].extend(times.clone()));
            let may_turn = |&place: &usize| groups[place].stay_reads_previous(reading.sensor);
            given_a_previous.extend(places(reading.sensor).filter(may_turn).map(|it| (it, reading.sensor, after.time)));
        }
        ControlFlow::Continue(())
    }))?;
    // Such a reading may have joined a spell or left one, and the next then ceases to begin its own, or begins one.
    for (place, sensor, time) in given_a_previous {
        let next = unless_gone(Series::new(log, groups[place].relabels.stay(&sensor), to).after(time))?;
        turns[place].extend(next.flatten().map(|it| it.time));
    }
    for (sensor, last) in by_cause.keys().filter_map(|&no| Some((no, tip.last_of(no)?))) {
        for place in places(sensor).filter(|&place| groups[place].may_hold(sensor, last)) {
            let falls_silent = (after..to).contains(&(last.logged_at + groups[place].silent_after(sensor)));
            turns[place].extend(falls_silent.then_some(last.time));
        }
    }
    Ok(turns)
}

/// Tells again of the starts that these events told of, once the log that they lacked has come.
pub fn explain_again(
    log: &dyn Log,
    (layout, relabels): (&Layout, &Relabels),
    at: Time,
    events: &[ExcursionEvent],
) -> io::Result<Vec<ExcursionEvent>> {
    let mut news = Vec::new();
    for unless in &layout.site.unless {
        let own = events.iter().filter(|it| it.rule == unless.rule && unless.sensors.contains(&it.sensor));
        for (sensor, range) in BTreeSet::from_iter(own.filter_map(|it| Some((it.sensor, it.stage.starts()?)))) {
            let cover = Group { log, layout, relabels, unless }.covers(range, at)?.sure;
            let stages = cover.changes_from(&Cover(Vec::new()), range).into_iter();
            let stages = stages.map(|(from, to, until)| Stage::Explained { from, to, until });
            news.extend(stages.map(|stage| ExcursionEvent { rule: unless.rule, sensor, at, stage, extremes: None }));
        }
    }
    Ok(news)
}

/// Joins ranges that are in order, wherever they are no further `apart` than that.
fn joined(ranges: impl Iterator<Item = (Time, Time)>, apart: Millis) -> Vec<(Time, Time)> {
    let mut all = Vec::<(Time, Time)>::new();
    for (from, to) in ranges {
        match all.last_mut().filter(|last| from <= last.1 + apart) {
            Some(last) => last.1 = to,
            None => all.push((from, to)),
        }
    }
    all
}

struct Group<'a> {
    log: &'a dyn Log,
    layout: &'a Layout,
    relabels: &'a Relabels,
    unless: &'a Unless,
}

impl<'a> Group<'a> {
    fn stays(&self) -> BTreeSet<&'a [SensorNo]> {
        self.unless.causes.iter().map(|(no, _)| self.relabels.stay(no)).collect()
    }

    fn profile(&self, sensor: SensorNo) -> Profile {
        self.layout.sensors[usize::from(sensor)].profile()
    }

    fn monitors(&self) -> impl Iterator<Item = &Monitor> {
        self.layout.monitors.iter().filter(|it| it.rule == self.unless.rule)
    }

    /// No later start can have been listed by this log time, whose `tip` that is. With a period, one reading is enough for an excursion.
    fn last_listed(&self, tip: &Tip, time: Time) -> Time {
        let held_for = self.monitors().next().map_or(0, |it| it.terms.held_for);
        let have_periods_changed = self.monitors().any(|it| !it.period_changes.is_empty());
        let periodic =
            self.unless.sensors.iter().filter(|&&no| have_periods_changed || self.profile(no).period.is_some());
        let lasts = periodic.filter_map(|&no| tip.last_of(no)).map(|it| it.time);
        lasts.fold(tip.newest().unwrap_or(time).max(time) - held_for, Time::max)
    }

    /// Each sensor with its newest reading, unless that shows that no run is open.
    fn sensors_that_may_run(&self, tip: &Tip) -> impl Iterator<Item = (SensorNo, Logged)> {
        let lasts =
            self.unless.sensors.iter().filter_map(|&no| Some((no, self.relabels.newest(no, &tip.last)?.logged)));
        lasts.filter(|&(_, last)| {
            self.monitors().any(|it| it.predicate.reads_previous() || it.predicate.holds(last, None::<Logged>))
        })
    }

    /// The newest reading of each such logger that has sent it since that log time.
    fn uploads(&self, tip: &Tip, after: Time) -> impl Iterator<Item = Numbered> {
        let lasts = self.sensors_that_may_run(tip).filter(move |&(no, last)| {
            self.profile(no).uploads_every.is_some() && last.logged_at > after && tip.last_of(no) == Some(last)
        });
        lasts.map(|(sensor, logged)| Numbered { sensor, logged })
    }

    fn silent_after(&self, sensor: SensorNo) -> Millis {
        self.profile(sensor).grace() + SILENT_AFTER
    }

    fn holds(&self, Numbered { sensor, logged }: Numbered, previous: Option<Logged>) -> bool {
        let mut own = self.unless.causes.iter().filter(|it| it.0 == sensor);
        own.any(|it| it.1.holds(logged, previous))
    }

    fn reads_previous(&self, sensor: SensorNo) -> bool {
        self.unless.causes.iter().any(|it| it.0 == sensor && it.1.reads_previous())
    }

    fn stay_reads_previous(&self, sensor: SensorNo) -> bool {
        self.relabels.stay(&sensor).iter().any(|&no| self.reads_previous(no))
    }

    fn may_hold(&self, sensor: SensorNo, logged: Logged) -> bool {
        self.reads_previous(sensor) || self.holds(Numbered { sensor, logged }, None)
    }

    /// Whether a reading surely leaves the spells as they were, as nearly every one does.
    fn is_steady(&self, previous: Logged, reading: Numbered) -> bool {
        let wait = (reading.time - previous.time).max(reading.logged_at - previous.logged_at);
        let (held, holds) = (self.may_hold(reading.sensor, previous), self.holds(reading, None));
        !self.reads_previous(reading.sensor) && held == holds && (!holds || wait <= self.silent_after(reading.sensor))
    }

    /// A sensor with no period has no stated pace, so readings that it sent together show no silence, however far apart they are dated.
    fn was_silent(&self, last: Numbered, next: Option<&Numbered>, logged_by: Time) -> bool {
        let longest = self.silent_after(last.sensor);
        let was_unheard = next.map_or(logged_by, |next| next.logged_at) - last.logged_at > longest;
        match next {
            None => was_unheard,
            Some(next) => {
                next.time - last.time > longest && (was_unheard || self.profile(last.sensor).period.is_some())
            }
        }
    }

    /// They are right for the starts in this range, over what was logged by that time.
    fn covers(&self, starts: (Time, Time), logged_by: Time) -> io::Result<Covers> {
        self.covers_with(starts, logged_by, &|_| Vec::new())
    }

    fn covers_with(
        &self,
        (from, to): (Time, Time),
        logged_by: Time,
        later: &dyn Fn(SensorNo) -> Vec<Logged>,
    ) -> io::Result<Covers> {
        let (&Unless { grace, at_most, .. }, mut sure, mut doubtful) = (self.unless, Vec::new(), Vec::new());
        for stay in self.stays() {
            let (mut readings, is_from_first) =
                around(&Series::new(self.log, stay, logged_by), (from - self.unless.reach(), to + at_most))?;
            if let Some(&sensor) = stay.last().filter(|_| readings.last().is_none_or(|it| it.time <= to + at_most)) {
                readings.extend(later(sensor).into_iter().map(|logged| Numbered { sensor, logged }));
            }
            // A spell that was going on at the first of these may be any age.
            let (mut spell, mut longest) = ((!is_from_first).then_some(LONG_AGO), None);
            for (place, &reading) in readings.iter().enumerate() {
                let previous = place.checked_sub(1).map(|place| readings[place].logged);
                let is_in_doubt = place == 0 && !is_from_first && self.reads_previous(reading.sensor);
                let end = if !self.holds(reading, previous) && !is_in_doubt {
                    Some(reading.time)
                } else {
                    spell = spell.or(Some(reading.time));
                    let next = readings.get(place + 1);
                    let silence = reading.time + self.silent_after(reading.sensor);
                    let end = self.was_silent(reading, next, logged_by).then_some(silence);
                    end.or(next.is_none().then_some(Time::MAX))
                };
                if let Some((end, start)) = end.and_then(|end| Some((end, spell.take()?))) {
                    sure.push((start, end.min(start + at_most) + grace));
                    let until = end.min(readings[0].time + at_most) + grace;
                    longest = longest.or((start == LONG_AGO && from <= until).then_some(until));
                }
            }
            doubtful.push(longest);
        }
        Ok(Covers { sure: Cover::of(sure), doubtful })
    }
}

/// A stay's readings in a range and the nearest beyond it, as far as the log has them, and whether they begin with its very first.
fn around(series: &Series, (from, to): (Time, Time)) -> io::Result<(Vec<Numbered>, bool)> {
    let (mut readings, mut time) = (Vec::from_iter(unless_gone(series.after(to))?.flatten()), to + 1);
    // The second that is before the range is the first's `previous`.
    let is_enough = |readings: &[Numbered]| readings.iter().nth_back(1).is_some_and(|it| it.time < from);
    let is_from_first = loop {
        match if is_enough(&readings) { None } else { unless_gone(series.before(time))? } {
            Some(Some(reading)) => {
                time = reading.time;
                readings.push(reading);
            }
            nothing => break nothing.is_some(),
        }
    };
    readings.reverse();
    Ok((readings, is_from_first))
}

struct Covers {
    sure: Cover,
    /// For each cause, the most that it may explain by a spell that began in log that is gone.
    doubtful: Vec<Option<Time>>,
}

impl Covers {
    /// What has changed, on the guess that it was each doubtful spell in turn that explained a start.
    fn limits_since(&self, old: &Covers, range: (Time, Time)) -> BTreeSet<(Time, Time, Time)> {
        let with = |sure: &Cover, until: Option<Time>| {
            Cover::of(sure.0.iter().copied().chain(until.map(|until| (LONG_AGO, until))).collect())
        };
        let changed = self.doubtful.iter().zip(&old.doubtful).filter(|(now, was)| now != was);
        changed.flat_map(|(&now, &was)| with(&self.sure, now).changes_from(&with(&old.sure, was), range)).collect()
    }
}

/// The starts of spells, each with the end of its grace. Both rise.
struct Cover(Vec<(Time, Time)>);

impl Cover {
    fn of(mut spells: Vec<(Time, Time)>) -> Cover {
        spells.sort_unstable();
        spells.dedup_by(|later, earlier| later.1 <= earlier.1);
        Cover(spells)
    }

    /// It is before `start` if an excursion that begins then is never explained.
    fn until(&self, start: Time) -> Time {
        self.0[..self.0.partition_point(|spell| spell.0 <= start)].last().map_or(0, |spell| spell.1.max(0))
    }

    fn explains(&self, start: Time) -> Option<Time> {
        Some(self.until(start)).filter(|&until| start <= until)
    }

    /// The first and last of each range of starts whose time has changed, and that time.
    fn changes_from(&self, old: &Cover, (first, last): (Time, Time)) -> Vec<(Time, Time, Time)> {
        let edges = self.0.iter().chain(&old.0).flat_map(|&(start, until)| [start, until + 1]);
        let edges = edges.filter(|edge| (first..=last).contains(edge)).chain([first, last + 1]);
        let (edges, mut changes) = (Vec::from_iter(BTreeSet::from_iter(edges)), Vec::<(Time, Time, Time)>::new());
        for pair in edges.windows(2).filter(|pair| self.explains(pair[0]) != old.explains(pair[0])) {
            let (from, to, until) = (pair[0], pair[1] - 1, self.until(pair[0]));
            match changes.last_mut().filter(|last| (last.1 + 1, last.2) == (from, until)) {
                Some(last) => last.1 = to,
                None => changes.push((from, to, until)),
            }
        }
        changes
    }
}
