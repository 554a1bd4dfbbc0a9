//! The runs in a depot's history: in each form that late readings have given them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use anyhow::Result;
use rusqlite::{Connection, Statement};

use super::{Listed, Rule};
use crate::corrections::Step;
use crate::fleet::Fleet;
use crate::history::History;
use crate::questions::{sensor_table, words};
use crate::{LOG_TIME_SLACK, Ms};

/// How far a depot was covered before a list was asked for, and after it had come.
pub type Covered = (Option<Ms>, Option<Ms>);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Point {
    logged_at: Ms,
    sensor: usize,
    time: Ms,
    value: f64,
    is_late: bool,
    /// How many breaks came before it.
    stay: usize,
}

/// A run that is an excursion.
#[derive(PartialEq)]
pub struct Run {
    points: Vec<Point>,
    pub confirmed_at: Ms,
    /// It may be listed from then. With late readings, it is not worked out just when a value has stood.
    pub possible_at: Ms,
    /// When the reading that ended it was logged, if that showed it to be too short.
    pub disproved_at: Option<Ms>,
    /// The first reading that fails.
    end: Option<Point>,
    /// The step that cuts it.
    cut_in: Step,
    /// A period confirms it at just about the time that its depot heard of that.
    pub is_optional: bool,
}

/// What one rule makes of one sensor's stay. From each log time at which a late reading has changed them, its runs by their starts.
#[derive(Default)]
pub struct Runs(Vec<(Ms, BTreeMap<Ms, Run>)>);

impl Run {
    fn confirmed(points: &[Point], end: Option<Point>, held_for: Ms, fleet: &Fleet) -> Option<Run> {
        let (first, deadline) = (points[0], points[0].logged_at + held_for);
        let (has_period, uploads_every) = (fleet.period(first.sensor).is_some(), fleet.uploads_every(first.sensor));
        let far_enough = points.iter().chain(end.iter().filter(|_| has_period));
        let by_reading = far_enough.filter(|it| it.time - first.time >= held_for).map(|it| it.logged_at).min();
        let due = |point: &Point| uploads_every.map_or(deadline, |wait| deadline.max(point.logged_at) + wait);
        let followed_at = points[1..].iter().chain(&end).map(|next| next.logged_at).chain([Ms::MAX]);
        let stood_at = points.iter().map(due).zip(followed_at).find(|(due, next)| due < next).map(|it| it.0);
        let is_late = points.iter().any(|it| it.is_late);
        let confirmed_at = by_reading.into_iter().chain(stood_at.filter(|_| has_period && !is_late)).min();
        let earliest = points.iter().map(|it| it.logged_at + held_for).min().filter(|_| has_period && is_late);
        let possible_at = confirmed_at.into_iter().chain(earliest).min()?;
        let disproved_at = end.filter(|end| end.time - first.time < held_for).map(|end| end.logged_at);
        let (points, confirmed_at) = (points.to_vec(), confirmed_at.unwrap_or(Ms::MAX));
        Some(Run { points, confirmed_at, possible_at, disproved_at, end, cut_in: Step::MAX, is_optional: false })
    }

    /// `None` if it had certainly been cut by the time that would confirm it.
    fn until_cut(self, cut_in: Step, history: &History) -> Option<Run> {
        let (least, greatest) = history.steps_at(Some(self.possible_at));
        let is_by_reading = self.points.iter().chain(&self.end).any(|it| it.logged_at >= self.possible_at);
        let is_optional = !is_by_reading && cut_in != Step::MAX && greatest >= cut_in;
        let is_in_time =
            (is_by_reading || least < cut_in) && self.broke_at(history).is_none_or(|at| self.possible_at < at);
        is_in_time.then_some(Run { cut_in, is_optional, ..self })
    }

    /// The break that cuts it.
    fn broke_at(&self, history: &History) -> Option<Ms> {
        history.breaks.get(self.points[0].stay).filter(|_| self.end.is_none()).map(|it| it.at)
    }

    /// When its last late reading was logged.
    pub fn amended_at(&self) -> Option<Ms> {
        self.points.iter().chain(&self.end).filter(|it| it.is_late).map(|it| it.logged_at).max()
    }

    pub fn lies_within(&self, (from, to): (Ms, Ms)) -> bool {
        from < self.points[0].time && self.end.is_some_and(|end| end.time <= to)
    }

    fn extremes(&self) -> (f64, f64) {
        self.points.iter().fold((f64::MAX, f64::MIN), |(min, max), it| (min.min(it.value), max.max(it.value)))
    }

    pub fn summary(&self) -> (Option<Point>, (f64, f64)) {
        (self.end, self.extremes())
    }

    pub fn fits(&self, listed: &Listed, (before, after): Covered, history: &History) -> bool {
        let has_had = |value| self.points.iter().any(|it| Some(it.logged_at) <= after && is_same(it.value, value));
        let is_cut_by = |step: Step| self.end.is_none() && self.cut_in != Step::MAX && step >= self.cut_in;
        let broke_by = |time| self.broke_at(history).filter(|&at| Some(at) <= time);
        let ends_well = match (listed.end, listed.cut) {
            (None, false) if is_cut_by(history.steps_at(before).0) || broke_by(before).is_some() => false,
            (Some(end), true) if broke_by(after).is_some_and(|at| (at - end).abs() <= LOG_TIME_SLACK) => true,
            (None, false) => self.end.is_none_or(|it| Some(it.logged_at) > before),
            (None, true) => false,
            (Some(end), false) => {
                let (min, max) = self.extremes();
                self.end.is_some_and(|it| it.time == end && Some(it.logged_at) <= after)
                    && self.disproved_at.is_none()
                    && is_same(listed.min, min)
                    && is_same(listed.max, max)
            }
            (Some(end), true) => is_cut_by(history.steps_at(Some(end)).1) && Some(end) <= after,
        };
        ends_well && has_had(listed.min) && has_had(listed.max) && listed.min <= listed.max
    }
}

impl Runs {
    /// Each form that they had while a depot was so covered, with the part of that time in which they had it.
    pub fn during(&self, (before, after): Covered) -> impl Iterator<Item = (&BTreeMap<Ms, Run>, Covered)> {
        let ends = self.0.iter().skip(1).map(|next| next.0 - 1).chain([Ms::MAX]);
        let all = self.0.iter().zip(ends).map(move |((from, runs), to)| {
            (runs, (before.max(Some(*from).filter(|&from| from != Ms::MIN)), after.min(Some(to))))
        });
        all.filter(|(_, (from, to))| from <= to)
    }

    /// Whether an excursion may have had this start by a log time.
    pub fn have_begun_at(&self, start: Ms, by: Option<Ms>) -> bool {
        self.during((None, by)).any(|(runs, _)| runs.get(&start).is_some_and(|run| Some(run.possible_at) <= by))
    }

    pub fn last_from(&self, start: Ms) -> Option<&Run> {
        self.0.last()?.1.get(&start)
    }
}

fn is_same(a: f64, b: f64) -> bool {
    (a - b).abs() < 1e-6
}

/// Asks SQLite whether readings satisfy one rule. A sensor has few different pairs of `value` and `previous`, and each is asked once.
struct Finder<'a> {
    fleet: &'a Fleet,
    history: &'a History,
    rule: &'a Rule,
    select: Statement<'a>,
    holds: HashMap<(usize, u64, Option<u64>), bool>,
}

impl<'a> Finder<'a> {
    fn new(db: &'a Connection, fleet: &'a Fleet, history: &'a History, rule: &'a Rule) -> Result<Self> {
        let reading = "SELECT *, CAST(?2 AS REAL) AS value, CAST(?3 AS REAL) AS previous FROM sensors WHERE _id = ?1";
        let select = db.prepare(&format!("SELECT 1 FROM ({reading}) WHERE {}", rule.when))?;
        Ok(Finder { fleet, history, rule, select, holds: HashMap::new() })
    }

    /// The step in which a sensor leaves its depot, or is given another label that the rule reads.
    fn cut_in(&self, sensor: usize) -> Step {
        let (old, read) = (&self.fleet.sensors[sensor], Vec::from_iter(words(&self.rule.when)));
        let carries_on = self.fleet.relabelled_as(sensor).is_some_and(|new| {
            let labels = self.fleet.columns.iter().zip(old.labels.iter().zip(&self.fleet.sensors[new].labels));
            labels.filter(|(column, _)| read.contains(&column.as_str())).all(|(_, (old, new))| old == new)
        });
        if carries_on { Step::MAX } else { old.steps.end }
    }

    /// `points` are in order of time.
    fn holds(&mut self, points: &[Point]) -> Result<Vec<bool>> {
        let mut holds = Vec::new();
        for (place, point) in points.iter().enumerate() {
            let previous = points[..place].last().filter(|it| it.stay == point.stay).map(|it| it.value);
            let key = (point.sensor, point.value.to_bits(), previous.map(f64::to_bits));
            if !self.holds.contains_key(&key) {
                let holds = self.select.exists((point.sensor as i64, point.value, previous))?;
                self.holds.insert(key, holds);
            }
            holds.push(self.holds[&key]);
        }
        Ok(holds)
    }

    fn runs(&mut self, points: &[Point]) -> Result<Vec<Run>> {
        let holds = self.holds(points)?;
        let joins = |a: &Point, b: &Point| {
            a.stay == b.stay && (a.sensor == b.sensor || self.cut_in(a.sensor.min(b.sensor)) == Step::MAX)
        };
        let (mut runs, mut first) = (Vec::new(), 0);
        for (place, last) in points.iter().enumerate() {
            let next = points.get(place + 1).filter(|next| joins(last, next));
            if next.is_none() || holds[place + 1] != holds[place] {
                let own = &points[std::mem::replace(&mut first, place + 1)..=place];
                let run = holds[place].then(|| Run::confirmed(own, next.copied(), self.rule.held_for, self.fleet));
                runs.extend(run.flatten().and_then(|run| run.until_cut(self.cut_in(last.sensor), self.history)));
            }
        }
        Ok(runs)
    }

    fn of_stay(&mut self, points: &[Point]) -> Result<Runs> {
        let mut forms = Vec::<(Ms, BTreeMap<Ms, Run>)>::new();
        let moments = points.iter().filter(|it| it.is_late).map(|it| it.logged_at);
        for moment in BTreeSet::from_iter(moments.chain([Ms::MIN])) {
            let so_far = Vec::from_iter(points.iter().copied().filter(|it| !it.is_late || it.logged_at <= moment));
            let runs = BTreeMap::from_iter(self.runs(&so_far)?.into_iter().map(|run| (run.points[0].time, run)));
            if forms.last().is_none_or(|last| last.1 != runs) {
                forms.push((moment, runs));
            }
        }
        Ok(Runs(forms))
    }
}

/// By sensor, in order of time.
fn stays<'a>(fleet: &'a Fleet, history: &History) -> BTreeMap<&'a str, Vec<Point>> {
    let mut stays = BTreeMap::<&str, Vec<Point>>::new();
    for (logged_at, reading, is_newest) in history.arrivals(fleet) {
        let (sensor, time, value) = (reading.sensor, reading.time, reading.value);
        let point =
            Point { logged_at, sensor, time, value, is_late: !is_newest, stay: history.stay_at(Some(logged_at)) };
        stays.entry(fleet.sensors[sensor].name()).or_default().push(point);
    }
    stays.values_mut().for_each(|points| points.sort_by_key(|it| (it.stay, it.time)));
    stays
}

/// A depot's runs, by rule and sensor.
pub fn find<'a>(
    fleet: &'a Fleet,
    depot: usize,
    history: &History,
    rules: &'a [Rule],
) -> Result<BTreeMap<(&'a str, &'a str), Runs>> {
    let stays = stays(fleet, history);
    let (db, mut found) = (sensor_table(fleet, fleet.depots[depot].sensors.iter().copied())?, BTreeMap::new());
    for rule in rules {
        let mut finder = Finder::new(&db, fleet, history, rule)?;
        for (&name, points) in &stays {
            let runs = finder.of_stay(points)?;
            found.extend(runs.0.iter().any(|it| !it.1.is_empty()).then_some(((&*rule.name, name), runs)));
        }
    }
    Ok(found)
}

/// Each stretch in which a sensor's covered readings satisfy a rule, however briefly, up to its next that does not.
pub fn stretches(
    fleet: &Fleet,
    depot: usize,
    history: &History,
    rule: &Rule,
    covered_to: Option<Ms>,
) -> Result<Vec<(usize, Range<Ms>)>> {
    let db = sensor_table(fleet, fleet.depots[depot].sensors.iter().copied())?;
    let (mut finder, mut found) = (Finder::new(&db, fleet, history, rule)?, Vec::new());
    for mut points in stays(fleet, history).into_values() {
        points.retain(|it| Some(it.logged_at) <= covered_to);
        let mut first = None;
        for (point, holds) in points.iter().zip(finder.holds(&points)?) {
            if holds {
                first.get_or_insert(point);
            } else {
                found.extend(first.take().map(|it| (it.sensor, it.time..point.time)));
            }
        }
        found.extend(first.map(|it| (it.sensor, it.time..Ms::MAX)));
    }
    Ok(found)
}
