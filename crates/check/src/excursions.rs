//! Promise 7: every excursion is listed exactly once, under an id that never changes, as soon as it is covered.
//!
//! SQLite says which readings satisfy a rule, and the runs are then read off each sensor's whole history. A list takes
//! several requests, so coverage is read before and after it: what the first had reached must be in the list, and what
//! the second had not must not.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::corrections::Step;
use super::faults::{Faults, clear_of};
use super::fleet::Fleet;
use super::history::{Histories, History};
use super::questions::sensor_table;
use super::timing::Lags;
use super::violation::{Kind, Violations};
use super::{GRACE, Ms};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rule {
    pub name: String,
    pub when: String,
    pub held_for: Ms,
}

impl Rule {
    /// Reads a fleet folder's `rules.toml`, if it has one.
    pub fn load_all(dir: &Path) -> Result<Vec<Rule>> {
        let Ok(text) = std::fs::read_to_string(dir.join("rules.toml")) else { return Ok(Vec::new()) };
        let define = |(name, table): (String, toml::Table)| {
            let text =
                |key| table.get(key).and_then(toml::Value::as_str).with_context(|| format!("{name} has no {key}"));
            let (when, held_for) = (text("when")?.into(), super::questions::duration(text("for")?)?);
            Ok(Rule { name, when, held_for })
        };
        toml::from_str::<BTreeMap<String, toml::Table>>(&text)?.into_iter().map(define).collect()
    }
}

/// An excursion as the API lists it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    pub id: String,
    pub rule: String,
    pub sensor: String,
    pub depot: String,
    pub start: Ms,
    pub end: Option<Ms>,
    pub cut: bool,
    pub min: f64,
    pub max: f64,
    pub acknowledged: Option<Acknowledged>,
    #[serde(default)]
    pub acknowledgements: Vec<Acknowledged>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acknowledged {
    pub note: String,
}

/// One reading of the whole list, as its difference from the one before.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Listing {
    /// When it was complete.
    at: Ms,
    /// How many times the roots had been restored by then.
    restores: usize,
    /// By depot, its `covered_to` before the list was asked for, and after it had come.
    covered: Vec<(Option<Ms>, Option<Ms>)>,
    changed: Vec<Listed>,
    gone: HashSet<String>,
}

impl Listing {
    pub fn new(at: Ms, restores: usize, covered: Vec<(Option<Ms>, Option<Ms>)>) -> Listing {
        Listing { at, restores, covered, ..Listing::default() }
    }
}

/// All that a run saw of excursions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Excursions {
    pub rules: Vec<Rule>,
    listings: Vec<Listing>,
    /// By id, when an alert for it first came. `None` if nothing was listening.
    pub alerts: Option<HashMap<String, Ms>>,
    /// What could be told from the lists alone.
    violations: Violations,
    #[serde(skip)]
    shown: HashMap<String, Listed>,
    /// The notes that the roots have accepted, by id.
    #[serde(skip)]
    notes: HashMap<String, HashSet<String>>,
}

impl Excursions {
    pub fn of(rules: Vec<Rule>) -> Excursions {
        Excursions { rules, ..Excursions::default() }
    }

    pub fn acknowledged(&mut self, id: String, note: String) {
        self.notes.entry(id).or_default().insert(note);
    }

    /// Takes a list that was asked for after everything that this has been told so far.
    pub fn observe(&mut self, mut listing: Listing, list: Vec<Listed>) {
        let (at, found) = (listing.at, &mut self.violations);
        let is_restored = self.listings.last().is_some_and(|last| last.restores != listing.restores);
        if is_restored {
            self.notes.clear();
        }
        if let Some([newer, older]) = list.array_windows().find(|[newer, older]| newer.start < older.start) {
            found.add(Kind::Excursion, at, || format!("{newer:?} is listed before {older:?}"));
        }
        let mut earlier = std::mem::take(&mut self.shown);
        for listed in list {
            let before = earlier.remove(&listed.id);
            let notes = HashSet::from_iter(listed.acknowledgements.iter().map(|it| it.note.clone()));
            let was_noted = before.as_ref().filter(|_| !is_restored).map_or(&[][..], |it| &it.acknowledgements);
            if !listed.acknowledgements.starts_with(was_noted)
                || self.notes.get(&listed.id).is_some_and(|given| !given.is_subset(&notes))
            {
                found.add(Kind::Excursion, at, || format!("{listed:?} has lost its acknowledgement"));
            }
            if notes.len() < listed.acknowledgements.len()
                || listed.acknowledged.as_ref() != listed.acknowledgements.last()
            {
                found.add(Kind::Excursion, at, || format!("{listed:?} has a note twice, or does not show the last"));
            }
            if before
                .as_ref()
                .is_some_and(|it| (&it.rule, &it.sensor, it.start) != (&listed.rule, &listed.sensor, listed.start))
            {
                found.add(Kind::Excursion, at, || format!("{before:?} has become {listed:?}"));
            }
            listing.changed.extend((before.as_ref() != Some(&listed)).then(|| listed.clone()));
            if let Some(twin) = self.shown.insert(listed.id.clone(), listed) {
                found.add(Kind::Excursion, at, || format!("{twin:?} is listed twice"));
            }
        }
        if let Some(gone) = earlier.values().next().filter(|_| !is_restored) {
            found.add(Kind::Excursion, at, || format!("{gone:?} is no longer listed under that id"));
        }
        listing.gone = earlier.into_keys().collect();
        self.listings.push(listing);
    }

    /// What needs no depot's readings. `end` is when the load ended.
    pub fn check_lists(&self, fleet: &Fleet, end: Ms) -> Violations {
        let mut found = self.violations.clone();
        if !self.rules.is_empty() && self.listings.last().is_none_or(|last| last.at < end) {
            found.add(Kind::Progress, end, || "no closing list of excursions came".into());
        }
        for listed in self.listings.iter().flat_map(|listing| &listing.changed) {
            if fleet.depot(&listed.depot).is_none() {
                found.add(Kind::Excursion, listed.start, || format!("{listed:?} is at no depot"));
            }
        }
        found
    }

    pub fn check_depot(
        &self,
        fleet: &Fleet,
        depot: usize,
        histories: &Histories,
        faults: &Faults,
        found: &mut Violations,
    ) -> Result<Outcome> {
        let (name, mut outcome) = (&fleet.depots[depot].name, Outcome::default());
        let mut shown = BTreeMap::<&str, &Listed>::new();
        let mut truths = Vec::new();
        for (history, restores) in histories.iter().filter(|_| !self.rules.is_empty()) {
            truths.push((restores, history, runs(fleet, depot, history, &self.rules)?));
        }
        for (place, listing) in self.listings.iter().enumerate() {
            shown.retain(|&id, _| !listing.gone.contains(id));
            shown.extend(listing.changed.iter().filter(|it| it.depot == *name).map(|it| (it.id.as_str(), it)));
            let Some((_, history, runs)) = truths.iter().find(|it| it.0.contains(&listing.restores)) else { continue };
            let (before, after) = listing.covered[depot];
            let mut complain = |why: String| found.add(Kind::Excursion, listing.at, || why);
            let mut matched = HashSet::new();
            for &listed in shown.values() {
                let key = (listed.rule.as_str(), listed.sensor.as_str(), listed.start);
                match runs.get(&key).filter(|run| Some(run.confirmed_at) <= after) {
                    None => complain(format!("{listed:?} is no excursion of the readings up to {after:?}")),
                    Some(_) if !matched.insert(key) => complain(format!("{listed:?} is listed under two ids")),
                    Some(run) if !run.fits(listed, (before, after), history, listing.at) => {
                        complain(format!("{listed:?}, from {before:?} to {after:?}, should be {:?}", run.summary()));
                    }
                    Some(_) => {}
                }
            }
            for (key, run) in runs
                .iter()
                .filter(|(key, run)| Some(run.confirmed_at) <= before && !run.is_optional && !matched.contains(*key))
            {
                complain(format!(
                    "{key:?} at {name} was confirmed at {}, and is not listed by {before:?}",
                    run.confirmed_at
                ));
            }
            if place + 1 == self.listings.len() {
                outcome.checked = matched.len();
                let wrong_clocks = faults.wrong_clocks(Some(depot));
                let due = shown.values().filter_map(|it| Some((it, runs.get(&(&*it.rule, &*it.sensor, it.start))?)));
                for (listed, run) in due.filter(|(_, run)| Some(run.confirmed_at) <= before) {
                    // The time to an alert counts on the same terms as lag does.
                    let from = run.confirmed_at - GRACE;
                    match self.alerts.as_ref().map(|alerts| alerts.get(&listed.id)) {
                        Some(None) => found.add(Kind::Alarm, listed.start, || format!("no alert came for {listed:?}")),
                        Some(Some(&at)) if faults.has_path(depot, from, at) && clear_of(&wrong_clocks, from, at) => {
                            outcome.alert_delays.add(at - run.confirmed_at, 1);
                        }
                        _ => {}
                    }
                }
            }
        }
        Ok(outcome)
    }
}

#[derive(Default)]
pub struct Outcome {
    /// How many true excursions the last list had.
    pub checked: usize,
    /// From the log time that confirmed each, to its first alert.
    pub alert_delays: Lags,
}

impl Outcome {
    pub fn merge(&mut self, other: Outcome) {
        self.checked += other.checked;
        self.alert_delays.merge(other.alert_delays);
    }
}

/// One sensor's reading.
#[derive(Clone, Copy, Debug)]
struct Point {
    logged_at: Ms,
    time: Ms,
    value: f64,
}

/// A run that is an excursion.
struct Run {
    points: Vec<Point>,
    confirmed_at: Ms,
    /// The first reading that fails.
    end: Option<Point>,
    /// The step that retires its sensor.
    retired_in: Step,
    /// A period confirms it at just about the time that its depot heard of that.
    is_optional: bool,
}

impl Run {
    /// `covered_to` is as far as these readings go: a lost disk ends the wait for one that would end the run.
    fn confirmed(
        points: &[Point],
        end: Option<Point>,
        held_for: Ms,
        (has_period, uploads_every): (bool, Option<Ms>),
        covered_to: Ms,
    ) -> Option<Run> {
        let (first, deadline) = (points[0], points[0].logged_at + held_for);
        let by_reading =
            points.iter().chain(end.iter().filter(|_| has_period)).find(|it| it.time - first.time >= held_for);
        let due = |point: &Point| uploads_every.map_or(deadline, |wait| deadline.max(point.logged_at) + wait);
        let followed_at = points[1..].iter().chain(&end).map(|next| next.logged_at).chain([Ms::MAX]);
        let stood_at = points.iter().map(due).zip(followed_at).find(|(due, next)| due < next).map(|it| it.0);
        let stood_at = stood_at.filter(|&at| has_period && at <= covered_to);
        let confirmed_at = by_reading.map(|it| it.logged_at).into_iter().chain(stood_at).min()?;
        Some(Run { points: points.to_vec(), confirmed_at, end, retired_in: Step::MAX, is_optional: false })
    }

    /// `None` if its sensor had certainly been retired by the time that would confirm it.
    fn until_retired(self, retired_in: Step, history: &History) -> Option<Run> {
        let (least, greatest) = history.steps_at(Some(self.confirmed_at));
        let is_by_reading = self.points.iter().chain(&self.end).any(|it| it.logged_at >= self.confirmed_at);
        let is_optional = !is_by_reading && retired_in != Step::MAX && greatest >= retired_in;
        (is_by_reading || least < retired_in).then_some(Run { retired_in, is_optional, ..self })
    }

    fn extremes(&self) -> (f64, f64) {
        self.points.iter().fold((f64::MAX, f64::MIN), |(min, max), it| (min.min(it.value), max.max(it.value)))
    }

    fn summary(&self) -> (Option<Point>, (f64, f64)) {
        (self.end, self.extremes())
    }

    fn fits(&self, listed: &Listed, (before, after): (Option<Ms>, Option<Ms>), history: &History, now: Ms) -> bool {
        let is_same = |a: f64, b: f64| (a - b).abs() < 1e-6;
        let has_had = |value| self.points.iter().any(|it| Some(it.logged_at) <= after && is_same(it.value, value));
        let cut_at = history.reset_at.filter(|&reset_at| self.end.is_none() && self.points[0].logged_at <= reset_at);
        let is_retired_by = |step: Step| self.end.is_none() && self.retired_in != Step::MAX && step >= self.retired_in;
        let ends_well = match (listed.end, listed.cut) {
            (None, false) if is_retired_by(history.steps_at(before).0) => false,
            (None, false) => {
                self.end.map(|it| it.logged_at).or(cut_at.map(|at| at + 1)).is_none_or(|at| Some(at) > before)
            }
            (None, true) => false,
            (Some(end), false) => {
                let (min, max) = self.extremes();
                self.end.is_some_and(|it| it.time == end && Some(it.logged_at) <= after)
                    && is_same(listed.min, min)
                    && is_same(listed.max, max)
            }
            (Some(end), true) if is_retired_by(history.steps_at(Some(end)).1) && Some(end) <= after => true,
            (Some(end), true) => cut_at.is_some_and(|at| (at..=now.max(at).max(listed.start)).contains(&end)),
        };
        ends_well && has_had(listed.min) && has_had(listed.max) && listed.min <= listed.max
    }
}

/// A depot's excursions, by rule, sensor and start.
fn runs<'a>(
    fleet: &'a Fleet,
    depot: usize,
    history: &History,
    rules: &'a [Rule],
) -> Result<BTreeMap<(&'a str, &'a str, Ms), Run>> {
    // By sensor, and by whether they follow a lost disk.
    let mut series = BTreeMap::<(usize, bool), Vec<Point>>::new();
    for &(logged_at, ref readings) in &history.batches {
        for reading in readings {
            let point = Point { logged_at, time: reading.time, value: reading.value };
            series.entry((reading.sensor, history.is_afresh(Some(logged_at)))).or_default().push(point);
        }
    }

    let db = sensor_table(fleet, fleet.depots[depot].sensors.iter().copied())?;
    db.execute_batch(
        "CREATE TABLE _pairs (_pair INTEGER PRIMARY KEY, _of INTEGER, value REAL, previous REAL);
         CREATE VIEW readings AS SELECT * FROM sensors JOIN _pairs ON _of = _id;",
    )?;
    let (mut insert, mut found) = (db.prepare("INSERT INTO _pairs VALUES (?, ?, ?, ?)")?, BTreeMap::new());
    let select = |rule: &Rule| db.prepare(&format!("SELECT _pair FROM readings WHERE {}", rule.when));
    let mut selects: Vec<_> = rules.iter().map(select).collect::<Result<_, _>>()?;
    for (&(sensor, is_afresh), points) in &series {
        // A sensor has few different pairs of `value` and `previous`, so SQLite is asked about each only once.
        db.execute("DELETE FROM _pairs", [])?;
        let (mut numbers, mut pairs, mut previous) = (HashMap::new(), Vec::new(), None::<f64>);
        for point in points {
            let next = numbers.len();
            pairs.push(*numbers.entry((point.value.to_bits(), previous.map(f64::to_bits))).or_insert(next));
            if numbers.len() > next {
                insert.execute((next as i64, sensor as i64, point.value, previous))?;
            }
            previous = Some(point.value);
        }
        let pace = (fleet.period(sensor).is_some(), fleet.uploads_every(sensor));
        let covered_to = history.reset_at.filter(|_| !is_afresh).unwrap_or(Ms::MAX);
        for (rule, select) in rules.iter().zip(&mut selects) {
            let mut holds = vec![false; numbers.len()];
            for pair in select.query_map([], |row| row.get::<_, u32>(0))? {
                holds[pair? as usize] = true;
            }
            let mut place = 0;
            for stretch in pairs.chunk_by(|&a, &b| holds[a] == holds[b]) {
                let own = &points[place..place + stretch.len()];
                place += stretch.len();
                let end = points.get(place).copied();
                let run = holds[stretch[0]].then(|| Run::confirmed(own, end, rule.held_for, pace, covered_to));
                let run = run.flatten().and_then(|run| run.until_retired(fleet.sensors[sensor].steps.end, history));
                found.extend(run.map(|run| ((&*rule.name, fleet.sensors[sensor].name(), own[0].time), run)));
            }
        }
    }
    Ok(found)
}
