//! Checks one query's rows against the truth, over exactly the coverage that each row claims.

mod coverage;
mod members;
mod ranking;
mod settled;
mod totals;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashMap;
use tiertrack_protocol::answers::{Answer, Numbers, Row, Source};
use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_query::{Reading, Time, Version};

pub use self::members::Addition;
use self::totals::Total;
use super::clock::EPOCH;
use super::forms::{DAY, Forms};
use super::gap::Gaps;
use super::question::{Aggregate, Bound, Question, Ranking, Tally};
use super::roster::Roster;
use super::truth::{DepotTruth, Fact};

/// One snapshot, and what is known to be true behind it. Slices are by depot.
pub struct Scene<'a> {
    pub time: Time,
    pub version: u64,
    /// Whether it was asked for all windows.
    pub is_complete: bool,
    pub roster: &'a Roster,
    pub truths: &'a [DepotTruth],
    pub sources: &'a [&'a Source],
    /// Bits by depot: those that have left `sources` for good.
    pub released: u64,
    /// The catalog version that retired each depot's sensor, and when.
    pub retirements: &'a BTreeMap<(usize, usize), (Version, Time)>,
    /// Those that were added after the first fleet.
    pub additions: &'a BTreeMap<(usize, usize), Addition>,
    /// Every depot has had a path for long enough that promise 6 applies to rows.
    pub must_be_current: bool,
    /// The network's time has never been far ahead of the truth.
    pub has_kept_time: bool,
    pub held_up: u64,
    pub slow_to_look_back: u64,
}

impl Scene<'_> {
    fn released_now(&self) -> Released {
        Released { depots: self.released, as_of: self.version }
    }

    fn demands_current(&self, group: &Group) -> bool {
        self.must_be_current && group.members.iter().all(|it| self.held_up >> it.0 & 1 == 0)
    }

    /// When the last of some depots' sensors was retired, if all have been.
    fn last_retirement(&self, mut sensors: impl Iterator<Item = (usize, usize)>) -> Option<(Version, Time)> {
        sensors.try_fold(None, |last, sensor| Some(last.max(Some(*self.retirements.get(&sensor)?))))?
    }
}

#[derive(Clone, Default)]
struct Group {
    labels: BTreeMap<String, String>,
    /// The depots that can contribute, each with the sensors that can.
    members: Vec<(usize, Vec<usize>)>,
}

impl Group {
    fn add(&mut self, depot: usize, sensor: usize) {
        match self.members.iter_mut().find(|member| member.0 == depot) {
            Some(member) => member.1.push(sensor),
            None => self.members.push((depot, vec![sensor])),
        }
    }
}

/// How a row was last seen.
#[derive(Clone, Default)]
struct Seen {
    /// In the order of its group's members.
    coverage: Vec<(usize, Time)>,
    settled: bool,
    /// Likewise, how far it covered each when it was first settled, and did not say that it lacked that one.
    whole_at: Vec<Option<Time>>,
    released: Released,
}

/// [`Scene::released`] and [`Scene::version`] when a row was last not held. A depot that has left `latest` since is still in it.
#[derive(Clone, Copy, Default)]
struct Released {
    depots: u64,
    as_of: u64,
}

#[derive(Clone)]
pub struct Watch {
    question: Question,
    /// One for each further aggregate, as if it were asked alone. They have the same groups, and only work out truths.
    beside: Vec<Watch>,
    /// The times between which `since` must lie. `None` if it must be null.
    since: Option<(Time, Time)>,
    /// The version that added it, and bits by depot: those that had reported by then.
    pub born: Version,
    pub had_reported: u64,
    groups: Vec<Group>,
    /// By its labels, each group's place in those.
    numbers: HashMap<BTreeMap<String, String>, usize>,
    /// All of them as one, which is what a ranking's rows cover.
    whole: Group,
    /// By depot, the version of the fleet up to which its retired sensors are left out.
    forgotten: Vec<Version>,
    /// Those that it takes in after all.
    revived: BTreeSet<(usize, usize)>,
    /// By depot and sensor.
    group_of: Vec<Vec<Option<usize>>>,
    /// By depot, how many of its facts are in `running`.
    folded: Vec<usize>,
    /// By group, depot and window.
    running: BTreeMap<(usize, usize, Time), Total>,
    /// Likewise, when a reading was first logged, whether or not it passed.
    heard_at: HashMap<(usize, usize, Time), Time>,
    /// Likewise, when the last was logged of those that came by their window's end, by a true clock, and by the log unless that was far ahead.
    last_prompt_reading: HashMap<(usize, usize, Time), Time>,
    /// By group, or `None` for the whole, and window.
    seen: HashMap<(Option<usize>, Option<Time>), Seen>,
    /// How many breaks there have been, and the newest covered reading anywhere when the last was first seen.
    newest_at_break: (usize, Time),
    pub gaps: Gaps,
}

impl Watch {
    /// `added_at` is `None` for a query that the network was founded with.
    pub fn new(question: Question, added_at: Option<Time>, roster: &Roster, forgotten: Vec<Version>) -> Watch {
        let since = added_at.zip(question.every).map(|(time, _)| (0, question.window(time).end));
        let alone = |aggregate: &Aggregate| {
            let forms = Forms { beside: Vec::new(), ..question.forms.clone() };
            let question = Question { aggregate: aggregate.clone(), forms, ..question.clone() };
            Watch::new(question, added_at, roster, forgotten.clone())
        };
        let beside = question.forms.beside.iter().map(alone).collect();
        let (groups, whole, group_of, folded, running, heard_at, seen, newest_at_break) = Default::default();
        let mut watch = Watch {
            question,
            beside,
            since,
            born: 0,
            had_reported: 0,
            groups,
            numbers: HashMap::default(),
            forgotten,
            revived: BTreeSet::new(),
            whole,
            group_of,
            folded,
            running,
            heard_at,
            last_prompt_reading: HashMap::default(),
            seen,
            newest_at_break,
            gaps: Gaps::new(),
        };
        watch.enrol(roster);
        watch
    }

    pub fn question(&self) -> &Question {
        &self.question
    }

    /// Takes in the sensors that have joined the fleet. Those that retire later stay, as do their readings.
    pub fn enrol(&mut self, roster: &Roster) {
        self.beside.iter_mut().for_each(|other| other.enrol(roster));
        self.group_of.resize(roster.depots.len(), Vec::new());
        self.folded.resize(roster.depots.len(), 0);
        for (depot, entry) in roster.depots.iter().enumerate() {
            self.group_of[depot].resize(entry.sensors.len(), None);
            for (number, sensor) in entry.sensors.iter().enumerate() {
                let is_forgotten = sensor.retired_in.is_some_and(|version| Some(&version) <= self.forgotten.get(depot));
                let is_in = !is_forgotten && !entry.retired || self.revived.contains(&(depot, number));
                let is_due = is_in && self.group_of[depot][number].is_none();
                if let Some(values) = self.question.group_of(&sensor.labels).filter(|_| is_due) {
                    self.group_of[depot][number] = Some(self.join(values, depot, number));
                    // A depot that was retired when the query came may be back, with readings that were passed over.
                    if sensor.retired_in.is_some() && std::mem::take(&mut self.folded[depot]) > 0 {
                        self.running.retain(|key, _| key.1 != depot);
                    }
                }
            }
        }
    }

    /// Takes in a retired sensor that may have readings up to this time.
    pub fn revive(&mut self, roster: &Roster, sensor: (usize, usize), newest: Time) {
        if self.since.is_some_and(|(_, since)| since <= newest) && self.revived.insert(sensor) {
            self.beside.iter_mut().for_each(|other| _ = other.revived.insert(sensor));
            self.enrol(roster);
        }
    }

    fn join(&mut self, values: Vec<String>, depot: usize, sensor: usize) -> usize {
        let labels = self.question.group_by.iter().map(|column| column.name().to_owned()).zip(values).collect();
        let group = *self.numbers.entry(labels).or_insert_with_key(|labels| {
            self.groups.push(Group { labels: labels.clone(), members: Vec::new() });
            self.groups.len() - 1
        });
        self.groups[group].add(depot, sensor);
        self.whole.add(depot, sensor);
        group
    }

    pub fn check(&mut self, answer: &Answer, scene: &Scene) -> Result<()> {
        let is_allowed = |(since, (least, most))| (least..=most).contains(&since);
        let is_right = answer.since.zip(self.since).map_or(answer.since.is_none() == self.since.is_none(), is_allowed);
        ensure!(is_right, "`since` is wrong, or has moved: {:?}", answer.since);
        self.since = answer.since.map(|since| (since, since));
        self.fold_in(scene)?;
        let breaks = scene.truths.iter().map(|truth| truth.breaks.len()).sum();
        if breaks != self.newest_at_break.0 {
            self.newest_at_break = (breaks, scene.truths.iter().map(|truth| truth.newest).fold(-1, Time::max));
        }
        ensure!(answer.ranked == self.question.ranking.is_some(), "`ranked` is wrong: {}", answer.ranked);
        if let Some(ranking) = self.question.ranking {
            return self.check_ranking(ranking, &answer.rows, scene);
        }

        let mut shown = Vec::with_capacity(answer.rows.len());
        for row in &answer.rows {
            match self.numbers.get(&*row.group).copied() {
                Some(group) => {
                    self.check_row(group, row, scene).with_context(|| format!("{row:?}"))?;
                    shown.push((row.window, group));
                }
                None => ensure!(row.value.unwrap_or(0.0) == 0.0, "a row over no sensors has a value: {row:?}"),
            }
        }
        shown.sort_unstable();
        let windows = match (self.question.every, self.question.over) {
            (None, _) => vec![None],
            (Some(every), Some(over)) => {
                let start = Some((scene.time / every + 1) * every - over);
                ensure!(answer.rows.iter().all(|row| row.window == start), "a sliding row is misplaced: not {start:?}");
                vec![start]
            }
            (Some(every), None) => {
                let before = |start: Time| self.question.window(start - 1).start;
                let current = self.question.window(scene.time).start;
                let oldest = self
                    .running
                    .iter()
                    // The roots do not hear of a term that is given and taken back between two reports.
                    .filter_map(|(key, total)| total.has_any_left().then_some(key))
                    // The roots cannot know how old the readings are that a depot owes.
                    .filter(|key| scene.sources[key.1].owed.is_none_or(|(_, to)| self.question.window(key.2).end > to))
                    .map(|key| key.2)
                    .filter(|&window| scene.is_complete && window > current - (10_000 * every).min(400 * DAY));
                let first = oldest.fold(before(before(current)), Time::min).max(answer.since.unwrap_or(0));
                let starts = std::iter::successors(Some(first), |&start| Some(self.question.window(start).end));
                starts.take_while(|&start| start <= current).map(Some).collect()
            }
        };
        let mut due = windows.into_iter().flat_map(|window| (0..self.groups.len()).map(move |group| (window, group)));
        match due.find(|row| shown.binary_search(row).is_err()) {
            Some((window, group)) => bail!("a row is missing: {:?} in {window:?}", self.groups[group].labels),
            None => Ok(()),
        }
    }

    fn fold_in(&mut self, scene: &Scene) -> Result<()> {
        if self.question.every.is_none() {
            return Ok(());
        }
        self.beside.iter_mut().try_for_each(|other| {
            other.since = self.since;
            other.fold_in(scene)
        })?;
        for (depot, truth) in scene.truths.iter().enumerate().take(self.folded.len()) {
            let (entry, new) =
                (&scene.roster.depots[depot], std::mem::replace(&mut self.folded[depot], truth.facts.len()));
            for fact @ &Fact { logged, previous, next } in &truth.facts[new..] {
                let (reading, sensor) = (logged.reading, usize::from(logged.reading.sensor));
                // An old disk can bring a reading of a sensor that was retired before the query came.
                if self.group_of[depot][sensor].is_none()
                    && entry.sensors[sensor].retired_in.is_some()
                    && !entry.retired
                    && self.since.is_none_or(|(since, _)| reading.time >= since)
                    && let Some(values) = self.question.group_of(&entry.sensors[sensor].labels)
                {
                    ensure!(truth.may_have_rebased(), "a retired sensor's reading is in no row: {fact:?}");
                    self.group_of[depot][sensor] = Some(self.join(values, depot, sensor));
                }
                let cell = |it: Reading| {
                    Some((self.group_of[depot][usize::from(it.sensor)]?, depot, self.question.window(it.time).start))
                };
                let term = |it: Reading, previous: Option<Reading>| {
                    let labels = |it: Reading| &entry.sensors[usize::from(it.sensor)].labels;
                    let previous = previous.filter(|&before| self.question.groups_alike(labels(before), labels(it)));
                    self.question.gives(labels(it), it, previous)
                };
                if let Some(cell) = cell(reading) {
                    self.heard_at.entry(cell).or_insert(logged.logged_at);
                    let (end, true_time) = (self.question.window(reading.time).end, EPOCH + logged.at);
                    // One that another disk had may have been logged again, and is then late.
                    let is_surely_prompt =
                        scene.has_kept_time && !truth.may_have_rebased() && true_time + CLOCK_TOLERANCE <= end;
                    // An old image logs for a sensor that its depot had reported gone. No root can foresee that, so it is late too.
                    let heard = scene.retirements.get(&(depot, sensor)).and_then(|it| truth.first_under(it.0));
                    let is_of_old_image =
                        truth.may_have_rebased() && heard.is_some_and(|it| it.time < logged.logged_at);
                    if (logged.logged_at.max(true_time) <= end || is_surely_prompt) && !is_of_old_image {
                        self.last_prompt_reading.insert(cell, logged.logged_at);
                    }
                }
                let of_next = next.map(|next| (cell(next), term(next, previous), term(next, Some(reading))));
                for (cell, old, new) in [(cell(reading), None, term(reading, previous))].into_iter().chain(of_next) {
                    if let Some(cell) = cell.filter(|_| old != new) {
                        self.running.entry(cell).or_default().replace(logged.logged_at, old, new);
                    }
                }
            }
        }
        Ok(())
    }

    fn check_row(&mut self, group: usize, row: &Row, scene: &Scene) -> Result<()> {
        let mut seen = self.check_coverage(Some(group), row, scene)?;
        self.check_settled(group, row, &mut seen, scene)?;
        self.seen.insert((Some(group), row.window), seen.clone());
        let mut has_unproved_end = false;
        for (watch, row) in self.by_aggregate(row)? {
            let truth = watch.truth(group, row.window, &seen.coverage, seen.released, scene);
            if row.superseded && (self.beside.is_empty() || row.value.is_some() && row.low.and(row.high).is_none()) {
                watch.check_superseded(group, &row, truth, &seen)?;
                has_unproved_end = true;
            } else {
                let is_percentile = matches!(watch.question.aggregate, Aggregate::Percentile(_));
                watch.check_value(&row, truth, seen.settled && !is_percentile)?;
            }
        }
        ensure!(row.superseded == has_unproved_end, "a superseded row claims too much");
        self.check_no_readings(group, row, &seen)
    }

    /// Each aggregate's watch, and the row as if it had only that one.
    fn by_aggregate<'a>(&self, row: &'a Row) -> Result<Vec<(&Watch, Cow<'a, Row>)>> {
        let mut all = vec![(self, Cow::Borrowed(row))];
        ensure!(row.values.len() == self.beside.len() + self.beside.len().min(1), "a row has the wrong `values`");
        for (watch, place) in [self].into_iter().chain(&self.beside).zip(0..row.values.len()) {
            let &Numbers { value, low, high } = row.values.get(&format!("a{place}")).context("an alias is missing")?;
            all.push((watch, Cow::Owned(Row { value, low, high, ..row.clone() })));
        }
        Ok(all)
    }

    /// "A window's min or max cannot take back a term whose `previous` or `elapsed` a late reading has replaced. If that may have changed a
    /// row, the row says `superseded` and is not settled, and the end of its interval that is no longer proved is null."
    fn check_superseded(&self, group: usize, row: &Row, truth: Option<f64>, seen: &Seen) -> Result<()> {
        let own = |&(depot, time): &(usize, Time)| {
            self.totals(group, depot, row.window.unwrap_or(0)).map(move |it| (it, time))
        };
        let totals = seen.coverage.iter().flat_map(own);
        let (unproved, is_proved) = match self.question.aggregate {
            _ if !totals.clone().any(|it| it.0.has_taken_back()) => bail!("a row is superseded for nothing"),
            Aggregate::Max | Aggregate::Rise | Aggregate::Spread => {
                (row.low, truth.is_none_or(|truth| row.high.is_some_and(|high| truth <= high + 1e-6)))
            }
            Aggregate::Min => (row.high, truth.is_none_or(|truth| row.low.is_some_and(|low| truth >= low - 1e-6))),
            _ => bail!("a row is superseded for nothing"),
        };
        ensure!(is_proved, "an interval misses the truth: {truth:?}");
        ensure!(unproved.is_none() && !row.settled, "a superseded row claims too much");
        // Its value must still be within bound of some term that there has been, between the truth and the furthest of all.
        let terms = || totals.clone().flat_map(|(total, time)| total.terms_given_by(time));
        let furthest = self.question.result(terms().map(Tally::of).fold(Tally::EMPTY, Tally::and), terms());
        let (Some(value), Some(furthest)) = (row.value, furthest) else {
            ensure!(row.value.is_none(), "null and a number disagree: it has had no term");
            return Ok(());
        };
        let bound = |of: f64| match self.question.bound {
            Bound::Absolute(bound) => bound + 1e-6,
            Bound::Percent(percent) => of.abs() * percent / 100.0 + 1e-6,
        };
        let sign = if self.question.aggregate == Aggregate::Min { -1.0 } else { 1.0 };
        let is_between =
            sign * (value - furthest) <= bound(furthest) && truth.is_none_or(|it| sign * (it - value) <= bound(it));
        ensure!(is_between, "a row is out of bound: the truth is {truth:?}, and has been {furthest}");
        Ok(())
    }

    /// A depot's part in each window of a row that starts at this time.
    fn totals(&self, group: usize, depot: usize, start: Time) -> impl Iterator<Item = &Total> + Clone {
        let end = match (self.question.over, self.question.every) {
            (None, Some(_)) => self.question.window(start).end,
            (over, _) => start + over.unwrap_or(0),
        };
        let first = start.max(self.since.map_or(start, |since| since.0)).min(end);
        self.running.range((group, depot, first)..(group, depot, end)).map(|it| it.1)
    }

    /// A settled count or sum of zero must say whether any of its sensors read at all.
    fn check_no_readings(&self, group: usize, row: &Row, seen: &Seen) -> Result<()> {
        let Some(start) = row.window.filter(|_| row.settled && row.value == Some(0.0)) else {
            return Ok(());
        };
        let has_read =
            |&(depot, time): &(usize, Time)| self.heard_at.get(&(group, depot, start)).is_some_and(|&at| at <= time);
        let is_heard = seen.coverage.iter().any(has_read);
        // A row whose sensors are all retired settles before its depots can say.
        let is_known =
            row.lacks.is_empty() && seen.coverage.iter().all(|&(_, time)| time > self.question.window(start).end);
        let is_right = if row.no_readings == Some(true) { !is_heard } else { is_heard || !is_known };
        ensure!(is_right, "a window with no readings is not told from one of zero");
        Ok(())
    }

    fn check_value(&self, row: &Row, truth: Option<f64>, is_exact: bool) -> Result<()> {
        let (Some(truth), Some(value), Some(low), Some(high)) = (truth, row.value, row.low, row.high) else {
            ensure!([row.value, row.low, row.high] == [truth; 3], "null and a number disagree: the truth is {truth:?}");
            return Ok(());
        };
        let slack = 1e-6 + truth.abs() * 1e-15;
        // "Settled to 0.01".
        let rounding = if self.question.aggregate == Aggregate::Kinetic { 0.01 } else { 0.0 };
        let unit = if self.question.aggregate == Aggregate::Count { 1.0 } else { 0.001 };
        let (bound, spread) = match self.question.bound {
            Bound::Absolute(bound) => (bound, bound),
            // "Give or take the rounding of a relative bound."
            Bound::Percent(percent) => (truth.abs() * percent / 100.0, value.abs() * percent / 100.0 + unit),
        };
        ensure!(
            !is_exact || (value - truth).abs() <= rounding + slack,
            "a settled row is not exact: the truth is {truth}"
        );
        ensure!((value - truth).abs() <= bound.max(rounding) + slack, "a row is out of bound: the truth is {truth}");
        ensure!(low - slack <= truth && truth <= high + slack, "an interval misses the truth: {truth}");
        ensure!(
            (value - low).max(high - value) <= spread.max(rounding) + slack,
            "an interval is wider than its bound: {spread}"
        );
        Ok(())
    }

    /// A group's true value, with each depot covered to its time. `released` are those that have left `latest`.
    fn truth(
        &self,
        group: usize,
        window: Option<Time>,
        coverage: &[(usize, Time)],
        released: Released,
        scene: &Scene,
    ) -> Option<f64> {
        let covered = self.groups[group]
            .members
            .iter()
            .map(|(depot, sensors)| (*depot, sensors, coverage.iter().find(|it| it.0 == *depot).map_or(-1, |it| it.1)));
        let Some(start) = window else {
            let working = covered.filter(|(depot, ..)| released.depots >> depot & 1 == 0);
            let terms = working
                .flat_map(|(depot, sensors, time)| self.over_latest(depot, sensors, (time, released.as_of), scene));
            let terms: Vec<i64> = terms.collect();
            let tally = terms.iter().copied().map(Tally::of).fold(Tally::EMPTY, Tally::and);
            return self.question.result(tally, terms.into_iter());
        };
        let parts =
            covered.flat_map(|(depot, _, time)| self.totals(group, depot, start).map(move |total| (total, time)));
        let tally = parts.clone().map(|(total, time)| total.tally_at(time)).fold(Tally::EMPTY, Tally::and);
        self.question.result(tally, parts.flat_map(|(total, time)| total.terms_at(time)))
    }

    fn over_latest(&self, depot: usize, sensors: &[usize], (time, as_of): (Time, u64), scene: &Scene) -> Vec<i64> {
        let truth = &scene.truths[depot];
        let left_in = truth.left_latest.iter().rfind(|it| it.0 <= as_of).map_or(0, |it| it.1);
        let value = |&sensor: &usize| {
            if scene
                .retirements
                .get(&(depot, sensor))
                .is_some_and(|&(version, _)| version <= truth.version_at(time).max(left_in))
            {
                return None;
            }
            let labels = &scene.roster.depots[depot].sensors[sensor].labels;
            let is_of_group = |it: &Reading| {
                self.question.groups_alike(&scene.roster.depots[depot].sensors[usize::from(it.sensor)].labels, labels)
            };
            let chain =
                truth.chain(sensor, time).map(|fact| Fact { previous: fact.previous.filter(is_of_group), ..fact });
            let mut run = chain.take_while(|fact| self.question.accepts(labels, fact)).peekable();
            let last = *run.peek()?;
            let held_for = self.question.held_for.unwrap_or(0);
            let has_held = run.any(|first| last.logged.reading.time - first.logged.reading.time >= held_for);
            self.question.term(labels, &last).filter(|_| has_held)
        };
        sensors.iter().filter_map(value).collect()
    }
}
