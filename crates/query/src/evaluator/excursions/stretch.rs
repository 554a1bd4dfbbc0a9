//! Reads the true runs in a stretch of one stay's time, for a [restatement](super::Restatement).
//!
//! A stretch grows outward from a reading that has changed, to a reading on each side that fails the rule. It can stop sooner, once
//! unchanged readings span `for` by themselves, since those lie in an excursion that is listed already. That edge is **unread**, and the
//! list supplies the rest. But if a run has been split, the list cannot say which part had its extremes, so the parts are read whole.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use super::late::unless_gone;
use super::{ExcursionEvent, Extremes, Proof, RunEnd, Stage, Track};
use crate::evaluator::series::{Changed, Numbered, Series};
use crate::{LONGEST_FOR, Logged, Monitor, Reading, Sample, Time};

/// The most unchanged readings that are read on each side of a split. That is over a day at one a second.
const MOST_READ: usize = 100_000;
/// The least that are, under a rule that was put later. Its run may be listed only under the version before, which lends it no edge.
const LEAST_READ_AFTER_AN_EDIT: usize = 1000;

#[derive(Clone, Copy)]
struct Point {
    reading: Numbered,
    /// The reading before it, or `None` if the log no longer has that.
    previous: Option<Option<Numbered>>,
    passes: bool,
    /// Whether it did before this log time, unless it is new.
    passed: Option<bool>,
}

impl Point {
    fn is_unchanged(&self) -> bool {
        self.passed == Some(self.passes)
    }
}

/// What lies beyond the last reading on one side of a stretch.
#[derive(Clone, Copy, PartialEq)]
enum Edge {
    /// Nothing that has changed, and no more of a run.
    Read,
    /// More of that reading's run, or log that is gone.
    Unread,
}

struct Stretch {
    points: VecDeque<Point>,
    edges: [Edge; 2],
    /// It has the stay's newest reading.
    is_last: bool,
}

/// Counts the unchanged readings that a walk has just passed.
#[derive(Default)]
struct Streak {
    from: Option<Time>,
    count: usize,
    /// The rule has seen one of them come. Otherwise it has listed none that are over a day before it.
    is_covered: bool,
}

pub(super) struct Reader<'a> {
    track: &'a Track,
    monitor: &'a Monitor,
    series: &'a Series<'a>,
    changed: &'a Changed,
}

impl<'a> Reader<'a> {
    pub fn new(track: &'a Track, monitor: &'a Monitor, series: &'a Series<'a>, changed: &'a Changed) -> Reader<'a> {
        Reader { track, monitor, series, changed }
    }

    /// Restates each stretch whose excursions have changed.
    pub fn changes(&self) -> io::Result<Vec<ExcursionEvent>> {
        let (mut events, mut read_to) = (Vec::new(), Time::MIN);
        for &(reading, previous) in self.changed.readings.values() {
            if reading.time <= read_to || !self.may_touch_a_run(reading, previous) {
                continue;
            }
            let Some(seed) = unless_gone(self.series.before(reading.time + 1))?.flatten() else { continue };
            let Some(mut stretch) = self.around(seed, seed.time, false)? else { continue };
            let is_split = stretch.is_split();
            if is_split {
                self.read_on(&mut stretch, seed.time, true)?;
            }
            read_to = stretch.last().reading.time;
            if is_split && stretch.edges.contains(&Edge::Unread) || self.is_news(&stretch) {
                events.push(self.heading(stretch.range(), is_split));
                events.extend(self.runs(&stretch, true));
            }
        }
        Ok(events)
    }

    /// Restates these ranges, which are in order, with the whole of each run that reaches into them.
    pub fn ranges(&self, ranges: &[Range<Time>], is_split: bool) -> io::Result<Vec<ExcursionEvent>> {
        let (mut events, mut read_to) = (Vec::new(), Time::MIN);
        for range in ranges {
            if range.end <= read_to {
                continue;
            }
            let first = match unless_gone(self.series.after(range.start.max(read_to) - 1))?.flatten() {
                None => unless_gone(self.series.before(range.end))?.flatten(),
                first => first,
            };
            let Some(first) = first else { continue };
            let mut stretch = self.around(first, range.end - 1, true)?;
            if stretch.is_none()
                && let Some(next) = unless_gone(self.series.after(first.time))?.flatten()
            {
                stretch = self.around(next, range.end - 1, true)?;
            }
            let Some(stretch) = stretch else { continue };
            read_to = stretch.range().end;
            events.push(self.heading(stretch.range(), is_split));
            events.extend(self.runs(&stretch, true));
        }
        Ok(events)
    }

    /// It reads no log, since most of a backlog is far from any run.
    fn may_touch_a_run(&self, reading: Reading, previous: Option<Sample>) -> bool {
        let predicate = &self.monitor.predicate;
        if !self.changed.is_new(reading.time) {
            return predicate.reads_previous();
        }
        let may_pass = |it: Sample| match self.changed.readings.get(&it.time) {
            Some(&(reading, previous)) if self.changed.is_new(it.time) => self.passes(reading, previous),
            _ => predicate.reads_previous() || predicate.holds(it, None::<Sample>),
        };
        // A reading that an operator has accepted may lack its neighbours.
        self.passes(reading, previous) || previous.is_none_or(may_pass)
    }

    fn passes(&self, reading: Reading, previous: Option<Sample>) -> bool {
        self.track.follows(reading.sensor) && self.monitor.predicate.holds(reading, previous)
    }

    /// `None` if its verdict needs log that is gone.
    fn point(&self, reading: Numbered, previous: Option<Option<Numbered>>) -> Option<Point> {
        if previous.is_none() && self.monitor.predicate.reads_previous() {
            return None;
        }
        let passes = self.passes(reading.reading(), previous.flatten().map(|it| it.logged.into()));
        let passed = match self.changed.former.get(&reading.time) {
            Some(&former) => Some(self.passes(reading.reading(), former)),
            None => (!self.changed.is_new(reading.time)).then_some(passes),
        };
        Some(Point { reading, previous, passes, passed })
    }

    fn look_up(&self, reading: Numbered) -> io::Result<Option<Point>> {
        Ok(self.point(reading, unless_gone(self.series.before(reading.time))?))
    }

    /// The stretch from one reading, through the time `to`. There is none if its verdict needs log that is gone: a guess could end a run.
    fn around(&self, seed: Numbered, to: Time, is_far: bool) -> io::Result<Option<Stretch>> {
        let Some(point) = self.look_up(seed)? else { return Ok(None) };
        let mut stretch = Stretch { points: [point].into(), edges: [Edge::Unread; 2], is_last: false };
        self.read_on(&mut stretch, to, is_far)?;
        Ok(Some(stretch))
    }

    fn read_on(&self, stretch: &mut Stretch, to: Time, is_far: bool) -> io::Result<()> {
        if stretch.edges[0] == Edge::Unread {
            stretch.edges[0] = self.read_back(&mut stretch.points, is_far)?;
        }
        if stretch.edges[1] == Edge::Unread {
            stretch.edges[1] = self.read_ahead(stretch, to, is_far)?;
        }
        Ok(())
    }

    /// An earlier stretch has dealt with any run that a failing reading before this one has split.
    fn read_back(&self, points: &mut VecDeque<Point>, is_far: bool) -> io::Result<Edge> {
        let mut streak = Streak::default();
        loop {
            let point = match points[0].previous {
                Some(None) => return Ok(Edge::Read),
                Some(Some(previous)) => self.look_up(previous)?,
                None => None,
            };
            let Some(point) = point else { return Ok(Edge::Unread) };
            points.push_front(point);
            if !point.passes {
                return Ok(Edge::Read);
            } else if self.has_read_enough(&mut streak, point, is_far) {
                return Ok(Edge::Unread);
            }
        }
    }

    fn read_ahead(&self, stretch: &mut Stretch, to: Time, is_far: bool) -> io::Result<Edge> {
        let passed = stretch.points.iter().rev().find_map(|it| it.passed);
        let (mut streak, mut was_running) = (Streak::default(), passed.or(Some(stretch.may_begin_in_a_run())));
        loop {
            let last = *stretch.last();
            if last.reading.time >= to {
                if !last.passes && was_running != Some(true) {
                    return Ok(Edge::Read);
                } else if last.passes && self.has_read_enough(&mut streak, last, is_far) {
                    return Ok(Edge::Unread);
                }
            }
            let point = match unless_gone(self.series.after(last.reading.time))? {
                Some(Some(next)) => self.point(next, Some(Some(last.reading))),
                Some(None) => {
                    stretch.is_last = true;
                    return Ok(Edge::Read);
                }
                None => None,
            };
            let Some(point) = point else { return Ok(Edge::Unread) };
            streak = if point.passes { streak } else { Streak::default() };
            was_running = point.passed.or(was_running);
            stretch.points.push_back(point);
        }
    }

    fn has_read_enough(&self, streak: &mut Streak, point: Point, is_far: bool) -> bool {
        if !point.is_unchanged() {
            *streak = Streak::default();
            return false;
        }
        let terms = self.monitor.terms;
        streak.count += 1;
        streak.is_covered |= Some(point.reading.logged_at) > terms.since;
        let span = (point.reading.time - *streak.from.get_or_insert(point.reading.time)).abs();
        let least = match terms.since {
            _ if is_far => MOST_READ,
            Some(_) => LEAST_READ_AFTER_AN_EDIT,
            None => 0,
        };
        if streak.is_covered { span >= terms.held_for && streak.count >= least } else { span >= LONGEST_FOR }
    }

    fn has_ever_had_a_period(&self) -> bool {
        self.monitor.has_period(self.track.sensor, -1, self.series.logged_by)
    }

    /// Whether the list may have had other runs than it has now. Most readings of a shuffled backlog only fill one in.
    fn is_news(&self, stretch: &Stretch) -> bool {
        let runs = self.runs(stretch, false);
        let old = stretch.points.iter().filter_map(|it| Some(Point { passes: it.passed?, ..*it }));
        let former = Stretch { points: old.collect(), ..*stretch };
        let Some(last) = former.points.back() else { return !runs.is_empty() };
        // A value may have stood, or have been judged by a period that its sensor no longer has.
        let may_have_stood = stretch.is_last && last.passes && self.has_ever_had_a_period();
        let has_had_another_period = self.monitor.period_changes.iter().any(|it| it.0 == self.track.sensor);
        may_have_stood
            || has_had_another_period && former.points.iter().any(|it| it.passes)
            || self.runs(&former, false) != runs
    }

    fn event(&self, stage: Stage) -> ExcursionEvent {
        let (rule, sensor, at) = (self.monitor.rule, self.track.number(), self.series.logged_by);
        ExcursionEvent { rule, sensor, at, stage, extremes: None }
    }

    fn heading(&self, Range { start: from, end: to }: Range<Time>, is_split: bool) -> ExcursionEvent {
        self.event(Stage::Restated { from, to, is_split })
    }

    /// `with_short` ones, if an earlier version of the rule may have listed them under a shorter `for`.
    fn runs(&self, stretch: &Stretch, with_short: bool) -> Vec<ExcursionEvent> {
        let (points, range) = (Vec::from_iter(&stretch.points), stretch.range());
        let ending = |ender: &Point| match self.track.follows(ender.reading.sensor) {
            true => RunEnd::At(ender.reading.time),
            false => RunEnd::Cut(ender.reading.time),
        };
        // What was listed beyond a gap stays, though a reading at its edge fails.
        let beyond = |start, end| self.event(Stage::Run { start, end, proof: Proof::IfLonger });
        let [is_hidden_before, is_hidden_after] = stretch.hides_runs();
        let mut runs = Vec::from_iter(is_hidden_before.then(|| beyond(range.start, ending(points[0]))));
        let mut place = 0;
        for run in points.chunk_by(|a, b| a.passes == b.passes) {
            let (is_first, ender) = (place == 0, points.get(place + run.len()));
            place += run.len();
            if run[0].passes {
                let unread = RunEnd::After(run[run.len() - 1].reading.time);
                let end = ender.map_or(if stretch.is_last { RunEnd::Open } else { unread }, |it| ending(it));
                let may_be_longer = end == unread || is_first && stretch.edges[0] == Edge::Unread;
                let may_be_listed = self.monitor.terms.since.is_some() && run.iter().any(|it| it.passed == Some(true));
                runs.extend(self.run(
                    run,
                    (end, ender.map(|it| it.reading)),
                    may_be_longer || with_short && may_be_listed,
                ));
            }
        }
        runs.extend(is_hidden_after.then(|| beyond(range.end - 1, RunEnd::After(range.end - 1))));
        runs
    }

    /// When the log heard of the relabel that cuts a run, given the time of its last reading. A value stands until then, and no longer.
    fn relabel_that_cuts(&self, last: Time, end: RunEnd) -> Option<Time> {
        let may_be_cut = matches!(end, RunEnd::Open | RunEnd::Cut(_)) && self.has_ever_had_a_period();
        let at = may_be_cut.then(|| self.series.relabelled_at(self.track.sensor))??;
        (last <= at).then_some(at)
    }

    fn run(
        &self,
        points: &[&Point],
        (end, ender): (RunEnd, Option<Numbered>),
        is_told_if_short: bool,
    ) -> Option<ExcursionEvent> {
        let (terms, now) = (self.monitor.terms, self.series.logged_by);
        let counts_ender = matches!(end, RunEnd::At(_)) && self.monitor.has_period(self.track.sensor, now, now);
        let readings = || points.iter().map(|it| it.reading);
        let relabelled_at = self.relabel_that_cuts(points[points.len() - 1].reading.time, end);
        let stood_to = relabelled_at.filter(|&at| self.monitor.has_period(self.track.sensor, at - 1, at - 1));
        let stood_to = stood_to.map(|at| Logged { logged_at: at, time: at.min(end.time().unwrap_or(at)), value: 0 });
        let timed = readings().chain(ender.filter(|_| counts_ender)).map(|it| it.logged);
        let timed = Vec::from_iter(timed.chain(stood_to));
        let (first, last) = (timed[0], timed[timed.len() - 1]);
        let longest_step = timed.windows(2).map(|pair| pair[1].time - pair[0].time).max().unwrap_or(0);
        let shortfall = terms.held_for - (last.time - first.time - longest_step);
        let may_have_stood = || {
            let first = Logged { logged_at: readings().map(|it| it.logged_at).fold(now, Time::min), ..first };
            let (last, by) = (points[points.len() - 1].reading.logged, relabelled_at.unwrap_or(now));
            match end {
                RunEnd::Cut(_) if relabelled_at.is_none() => self.has_ever_had_a_period(),
                RunEnd::Open | RunEnd::Cut(_) => self.monitor.confirms(self.track.sensor, (first, last), by),
                RunEnd::At(_) | RunEnd::After(_) => false,
            }
        };
        let proof = if last.time - first.time >= terms.held_for {
            match timed.iter().any(|it| Some(it.logged_at) > terms.since) {
                true if shortfall > 0 && end == RunEnd::Open => Proof::thin_by(shortfall),
                true if shortfall > 0 => Proof::Thin,
                true => Proof::Sure,
                false => Proof::IfListed,
            }
        } else if may_have_stood() {
            Proof::IfListed
        } else {
            is_told_if_short.then_some(Proof::IfLonger)?
        };
        Some(ExcursionEvent {
            sensor: readings().map(|it| it.sensor).max()?,
            extremes: readings().map(|it| Extremes::of(it.value)).reduce(Extremes::merge),
            ..self.event(Stage::Run { start: first.time, end, proof })
        })
    }
}

impl Stretch {
    fn last(&self) -> &Point {
        self.points.back().expect("a stretch has the reading that it grew from")
    }

    /// Whether log that is gone lies next to a reading that fails, on each side.
    fn hides_runs(&self) -> [bool; 2] {
        [(self.edges[0], &self.points[0]), (self.edges[1], self.last())].map(|it| it.0 == Edge::Unread && !it.1.passes)
    }

    /// Whether a run may have reached it from readings that are not read. If its own are all new, that run went on to the next after them.
    fn may_begin_in_a_run(&self) -> bool {
        self.edges[0] == Edge::Unread
    }

    fn range(&self) -> Range<Time> {
        let [before, after] = self.hides_runs().map(Time::from);
        let to = if self.is_last { Time::MAX } else { self.last().reading.time + 1 + after };
        self.points[0].reading.time - before..to
    }

    /// Whether readings that were in one run no longer are.
    fn is_split(&self) -> bool {
        let (mut was_running, mut has_failed) = (self.may_begin_in_a_run(), false);
        for point in &self.points {
            match point.passed {
                Some(true) if !point.passes || was_running && has_failed => return true,
                Some(passed) => (was_running, has_failed) = (passed, false),
                None => has_failed |= !point.passes,
            }
        }
        self.hides_runs()[1]
    }
}
