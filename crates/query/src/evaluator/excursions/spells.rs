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

mod shared;
mod walks;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::ControlFlow;

pub use self::shared::Spells;
use self::walks::{Ask, covers, earliest_starts};
use super::late::unless_gone;
use super::{ExcursionEvent, Stage};
use crate::evaluator::series::{Numbered, Series};
use crate::{
    Layout, Log, Logged, Millis, Monitor, Predicate, Profile, Record, Relabels, Replayed, SensorNo, Time, Tip, Unless,
};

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
    let groups = Vec::from_iter(layout.site.unless.iter().map(|unless| Group::new(log, (layout, relabels), unless)));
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
    let turns = turns((log, &tip), &groups, (after, to))?;
    let changed = changed_starts(&groups, turns, (before.as_ref(), after))?;
    let starts_of = |group: &Group| {
        let Unless { rule, sensors, .. } = group.unless;
        Vec::from_iter(
            sensors.iter().flat_map(|&no| starts.get(&(*rule, no)).into_iter().flatten().map(move |&it| (no, it))),
        )
    };
    let starts = Vec::from_iter(groups.iter().map(starts_of));
    let listed =
        groups.iter().zip(&starts).map(|(group, own)| joined(own.iter().map(|it| (it.1, it.1)), group.unless.reach()));
    let ranges = Vec::from_iter(changed.into_iter().zip(listed));
    let asks = groups.iter().zip(&ranges).flat_map(|(group, (changed, listed))| {
        let asks = changed.iter().flat_map(|&it| [(it, to), (it, after)]).chain(listed.iter().map(|&it| (it, to)));
        asks.map(move |(starts, logged_by)| Ask { group, starts, logged_by })
    });
    let found = covers(&Vec::from_iter(asks), &|_| Vec::new())?;
    let (mut found, mut news) = (&found[..], Vec::new());
    for ((group, (changed, listed)), starts) in groups.iter().zip(ranges).zip(starts) {
        let &Unless { rule, ref sensors, .. } = group.unless;
        let mut next = |count| found.split_off(..count).expect("each range has been asked for");
        let (of_changed, of_listed) = (next(2 * changed.len()), next(listed.len()));
        let event = |sensor, stage| ExcursionEvent { rule, sensor, at: to, stage, extremes: None };
        let mut explained = BTreeSet::new();
        let mut tell = |sensor, stage| {
            explained.extend((!matches!(stage, Stage::UploadedTo(_))).then_some(sensor));
            news.push(event(sensor, stage));
        };
        group.uploads(&tip, after).for_each(|it| tell(it.sensor, Stage::UploadedTo(it.time)));
        let mut changes = Vec::new();
        for (range, [new, old]) in changed.into_iter().zip(of_changed.as_chunks().0) {
            let own = new.sure.changes_from(&old.sure, range);
            for (from, to, until) in
                new.limits_since(old, range).into_iter().filter(|it| own.binary_search(it).is_err())
            {
                sensors.iter().for_each(|&sensor| tell(sensor, Stage::ExplainedAtMost { from, to, until }));
            }
            changes.extend(own);
        }
        Spells::told_to(sensors, &changes).into_iter().for_each(|(sensor, stage)| tell(sensor, stage));
        for (sensor, start) in starts {
            if let Some(until) = of_listed[listed.partition_point(|it| it.1 < start)].sure.explains(start) {
                tell(sensor, Stage::Explained { from: start, to: start, until });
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

/// For each group, the ranges of listed starts whose times its `turns` may have changed, since the log was at this tip and time.
fn changed_starts(
    groups: &[Group],
    turns: Vec<BTreeSet<(SensorNo, Time)>>,
    (tip, after): (Option<&Tip>, Time),
) -> io::Result<Vec<Vec<(Time, Time)>>> {
    let (newest, mut firsts, mut lasts) =
        (tip.and_then(Tip::newest).unwrap_or(after).max(after), Vec::new(), Vec::new());
    for (place, (group, turns)) in groups.iter().zip(turns).enumerate().filter(|it| !it.1.1.is_empty()) {
        // So a sensor that flaps faster than the rule's `for` causes no events.
        let last_listed = tip.map_or(Time::MAX, |tip| group.last_listed(tip, newest));
        for own in Vec::from_iter(turns).chunk_by(|a, b| a.0 == b.0 && b.1 <= a.1 + group.unless.at_most) {
            firsts.push((group, own[0].0, own[0].1));
            lasts.push((place, last_listed.min(own[own.len() - 1].1 + group.unless.reach())));
        }
    }
    let mut ranges = vec![Vec::new(); groups.len()];
    for (from, (place, to)) in earliest_starts(&firsts, after)?.into_iter().zip(lasts) {
        ranges[place].extend((from <= to).then_some((from, to)));
    }
    Ok(groups.iter().zip(ranges).map(|(group, own)| joined(own.into_iter(), group.unless.at_most)).collect())
}

/// Until when a sensor's excursion with this start would be explained, if each cause's `later` readings were logged too. Those are
/// in order, and newer than any that it has in the log.
pub fn explained_with(
    log: &dyn Log,
    (layout, relabels): (&Layout, &Relabels),
    (unless, start): (&Unless, Time),
    (logged_by, later): (Time, &dyn Fn(SensorNo) -> Vec<Logged>),
) -> io::Result<Option<Time>> {
    let group = &Group::new(log, (layout, relabels), unless);
    Ok(covers(&[Ask { group, starts: (start, start), logged_by }], later)?[0].sure.explains(start))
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

/// For each group, the times of the readings at which a step may have begun, ended or moved a spell. Each has the first number of its cause's stay.
fn turns(
    (log, tip): (&dyn Log, &Tip),
    groups: &[Group],
    (after, to): (Time, Time),
) -> io::Result<Vec<BTreeSet<(SensorNo, Time)>>> {
    let (mut turns, mut by_cause) = (vec![BTreeSet::new(); groups.len()], BTreeMap::<_, Vec<_>>::new());
    for (place, group) in groups.iter().enumerate() {
        group.stays.iter().copied().flatten().for_each(|&no| by_cause.entry(no).or_default().push(place));
    }
    let places = |sensor| by_cause.get(&sensor).into_iter().flatten().copied();
    let mut turn =
        |place: usize, sensor: SensorNo, time| _ = turns[place].insert((groups[place].relabels.stay(&sensor)[0], time));
    let mut given_a_previous = BTreeSet::new();
    unless_gone(log.replay_all(after.min(to), to, &mut |logged_at, batch, records| {
        for &Replayed { reading, previous } in batch {
            for place in places(reading.sensor) {
                if !previous.is_some_and(|it| groups[place].is_steady(it, Numbered::new(reading, logged_at))) {
                    previous
                        .map(|it| it.time)
                        .into_iter()
                        .chain([reading.time])
                        .for_each(|time| turn(place, reading.sensor, time));
                }
            }
        }
        for record in records {
            let &Record::Late { reading, before, after } = record else { continue };
            let times = before.into_iter().chain([reading, after]).map(|it| it.time);
            places(reading.sensor).for_each(|place| times.clone().for_each(|time| turn(place, reading.sensor, time)));
            let may_turn = |&place: &usize| groups[place].stay_reads_previous(reading.sensor);
            given_a_previous.extend(places(reading.sensor).filter(may_turn).map(|it| (it, reading.sensor, after.time)));
        }
        ControlFlow::Continue(())
    }))?;
    // Such a reading may have joined a spell or left one, and the next then ceases to begin its own, or begins one.
    for (place, sensor, time) in given_a_previous {
        let next = unless_gone(Series::new(log, groups[place].relabels.stay(&sensor), to).after(time))?;
        next.flatten().into_iter().for_each(|it| turn(place, sensor, it.time));
    }
    for (sensor, last) in by_cause.keys().filter_map(|&no| Some((no, tip.last_of(no)?))) {
        for place in places(sensor).filter(|&place| groups[place].may_hold(sensor, last)) {
            if (after..to).contains(&(last.logged_at + groups[place].silent_after(sensor))) {
                turn(place, sensor, last.time);
            }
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
    let (mut groups, mut news) = (Vec::new(), Vec::new());
    for unless in layout.site.unless.iter().filter(|_| !events.is_empty()) {
        let own = events.iter().filter(|it| it.rule == unless.rule && unless.sensors.contains(&it.sensor));
        let own = BTreeSet::from_iter(own.filter_map(|it| Some((it.sensor, it.stage.starts()?))));
        let ranges = joined(own.iter().map(|it| it.1), unless.reach());
        groups.push((Group::new(log, (layout, relabels), unless), own, ranges));
    }
    let asks = groups
        .iter()
        .flat_map(|(group, _, ranges)| ranges.iter().map(move |&starts| Ask { group, starts, logged_by: at }));
    let (found, mut first) = (covers(&Vec::from_iter(asks), &|_| Vec::new())?, 0);
    for (Group { unless, .. }, own, ranges) in &groups {
        for &(sensor, range) in own {
            let cover = &found[first + ranges.partition_point(|it| it.1 < range.0)].sure;
            let stages = cover.changes_from(&Cover(Vec::new()), range).into_iter();
            let stages = stages.map(|(from, to, until)| Stage::Explained { from, to, until });
            news.extend(stages.map(|stage| ExcursionEvent { rule: unless.rule, sensor, at, stage, extremes: None }));
        }
        first += ranges.len();
    }
    Ok(news)
}

/// Sorts ranges, and joins them wherever they are no further `apart` than that.
fn joined(ranges: impl Iterator<Item = (Time, Time)>, apart: Millis) -> Vec<(Time, Time)> {
    let mut all = Vec::<(Time, Time)>::new();
    for (from, to) in BTreeSet::from_iter(ranges) {
        match all.last_mut().filter(|last| from <= last.1 + apart) {
            Some(last) => last.1 = last.1.max(to),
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
    /// In order of their numbers.
    causes: Vec<&'a (SensorNo, Predicate)>,
    stays: BTreeSet<&'a [SensorNo]>,
}

impl<'a> Group<'a> {
    fn new(log: &'a dyn Log, (layout, relabels): (&'a Layout, &'a Relabels), unless: &'a Unless) -> Group<'a> {
        let mut causes = Vec::from_iter(&unless.causes);
        causes.sort_by_key(|it| it.0);
        let stays = unless.causes.iter().map(|(no, _)| relabels.stay(no)).collect();
        Group { log, layout, relabels, unless, causes, stays }
    }

    fn conditions(&self, sensor: SensorNo) -> impl Iterator<Item = &Predicate> {
        let from_first = self.causes[self.causes.partition_point(|it| it.0 < sensor)..].iter();
        from_first.take_while(move |it| it.0 == sensor).map(|it| &it.1)
    }

    fn profile(&self, sensor: SensorNo) -> Profile {
        self.layout.sensors[usize::from(sensor)].profile()
    }

    fn monitors(&self) -> impl Iterator<Item = &Monitor> {
        self.layout.monitors.iter().filter(|it| it.rule == self.unless.rule)
    }

    /// No later start can have been listed at this `tip`, whose readings and log time reach to `newest`. With a period, one reading is
    /// enough for an excursion.
    fn last_listed(&self, tip: &Tip, newest: Time) -> Time {
        let held_for = self.monitors().next().map_or(0, |it| it.terms.held_for);
        let have_periods_changed = self.monitors().any(|it| !it.period_changes.is_empty());
        let periodic =
            self.unless.sensors.iter().filter(|&&no| have_periods_changed || self.profile(no).period.is_some());
        let lasts = periodic.filter_map(|&no| tip.last_of(no)).map(|it| it.time);
        lasts.fold(newest - held_for, Time::max)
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
        self.conditions(sensor).any(|it| it.holds(logged, previous))
    }

    fn reads_previous(&self, sensor: SensorNo) -> bool {
        self.conditions(sensor).any(Predicate::reads_previous)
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
