//! Promise 7: every excursion is listed exactly once, under an id that never changes, as soon as it is covered. All else is withdrawn.
//!
//! SQLite says which readings satisfy a rule, and the runs are then read off each sensor's whole history. A list takes
//! several requests, so coverage is read before and after it: what the first had reached must be in the list, and what
//! the second had not must not.

mod explanations;
mod runs;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use self::explanations::Spells;
pub use self::explanations::Unless;
use self::runs::{Covered, Runs};
use super::faults::{Faults, clear_of};
use super::fleet::Fleet;
use super::history::History;
use super::timing::Lags;
use super::violation::{Kind, Violations};
use super::{GRACE, Ms};

/// How the notes end that are written at depots.
pub const AT_DEPOT: &str = "at the depot";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rule {
    pub name: String,
    pub when: String,
    pub held_for: Ms,
    #[serde(default)]
    pub unless: Option<Unless>,
}

impl Rule {
    /// Reads a fleet folder's `rules.toml`, if it has one.
    pub fn load_all(dir: &Path) -> Result<Vec<Rule>> {
        let Ok(text) = std::fs::read_to_string(dir.join("rules.toml")) else { return Ok(Vec::new()) };
        let define = |(name, table): (String, toml::Table)| {
            let text =
                |key| table.get(key).and_then(toml::Value::as_str).with_context(|| format!("{name} has no {key}"));
            let (when, held_for) = (text("when")?.into(), super::questions::duration(text("for")?)?);
            Ok(Rule { name, when, held_for, unless: table.get("unless").map(Unless::parse).transpose()? })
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
    #[serde(default)]
    pub explained: bool,
    #[serde(default)]
    pub withdrawn: bool,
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
    /// By depot, its `covered_to` before the list was asked for, and after it had come.
    covered: Vec<(Option<Ms>, Option<Ms>)>,
    /// The depots that showed `owed` before it was asked for.
    #[serde(default)]
    owed: BTreeMap<usize, (Ms, Ms)>,
    changed: Vec<Listed>,
    gone: HashSet<String>,
}

impl Listing {
    pub fn new(at: Ms, covered: Vec<(Option<Ms>, Option<Ms>)>) -> Listing {
        Listing { at, covered, ..Listing::default() }
    }

    #[must_use]
    pub fn owing(self, owed: BTreeMap<usize, (Ms, Ms)>) -> Listing {
        Listing { owed, ..self }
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

    /// In an epoch, excursions are listed afresh, and may lack their notes.
    pub fn begin_epoch(&mut self, at: Ms, depots: usize) {
        self.notes.clear();
        let gone = std::mem::take(&mut self.shown).into_keys().collect();
        self.listings.push(Listing { gone, ..Listing::new(at, vec![(None, None); depots]) });
    }

    /// Takes a list that was asked for after everything that this has been told so far.
    pub fn observe(&mut self, mut listing: Listing, list: Vec<Listed>) {
        let (at, found) = (listing.at, &mut self.violations);
        if let Some([newer, older]) = list.array_windows().find(|[newer, older]| newer.start < older.start) {
            found.add(Kind::Excursion, at, || format!("{newer:?} is listed before {older:?}"));
        }
        let mut earlier = std::mem::take(&mut self.shown);
        for listed in list {
            let before = earlier.remove(&listed.id);
            let notes = HashSet::from_iter(listed.acknowledgements.iter().map(|it| it.note.clone()));
            let was_noted = before.as_ref().map_or(&[][..], |it| &it.acknowledgements);
            // Notes are listed oldest first, so one that has just come from a depot may go before those of the roots.
            let given = self.notes.get(&listed.id);
            let in_place =
                listed.acknowledgements.iter().filter(|it| was_noted.contains(it) || !it.note.ends_with(AT_DEPOT));
            if !in_place.take(was_noted.len()).eq(was_noted) || given.is_some_and(|given| !given.is_subset(&notes)) {
                found.add(Kind::Excursion, at, || format!("{listed:?} has lost its acknowledgement"));
            }
            if notes.len() < listed.acknowledgements.len()
                || listed.acknowledged.as_ref() != listed.acknowledgements.last()
            {
                found.add(Kind::Excursion, at, || format!("{listed:?} has a note twice, or does not show the last"));
            }
            if before.as_ref().is_some_and(|it| (&it.rule, &it.sensor) != (&listed.rule, &listed.sensor)) {
                found.add(Kind::Excursion, at, || format!("{before:?} has become {listed:?}"));
            }
            listing.changed.extend((before.as_ref() != Some(&listed)).then(|| listed.clone()));
            if let Some(twin) = self.shown.insert(listed.id.clone(), listed) {
                found.add(Kind::Excursion, at, || format!("{twin:?} is listed twice"));
            }
        }
        if let Some(gone) = earlier.values().next() {
            found.add(Kind::Excursion, at, || format!("{gone:?} is no longer listed under that id"));
        }
        listing.gone = earlier.into_keys().collect();
        self.listings.push(listing);
    }

    fn has_unless(&self, listed: &Listed) -> bool {
        self.rules.iter().any(|rule| rule.name == listed.rule && rule.unless.is_some())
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
        history: &History,
        faults: &Faults,
        found: &mut Violations,
    ) -> Result<Outcome> {
        let (name, mut outcome) = (&fleet.depots[depot].name, Outcome::default());
        let mut shown = BTreeMap::<&str, &Listed>::new();
        if self.rules.is_empty() {
            return Ok(outcome);
        }
        let runs = &runs::find(fleet, depot, history, &self.rules)?;
        for (place, listing) in self.listings.iter().enumerate() {
            shown.retain(|&id, _| !listing.gone.contains(id));
            shown.extend(listing.changed.iter().filter(|it| it.depot == *name).map(|it| (it.id.as_str(), it)));
            let covered @ (before, _) = listing.covered[depot];
            let owed = listing.owed.get(&depot).copied().filter(|_| place + 1 < self.listings.len());
            for flaw in flaws(&Vec::from_iter(shown.values().copied()), runs, (covered, owed), history) {
                found.add(Kind::Excursion, listing.at, || format!("at {name}, covered to {covered:?}: {flaw}"));
            }
            if place + 1 == self.listings.len() {
                outcome.checked = shown.len();
                let wrong_clocks = faults.wrong_clocks(Some(depot));
                // The roots' own clock ends the explanation of one that is open.
                let open_until = before.filter(|_| wrong_clocks.is_empty()).map(|to| to - GRACE);
                for rule in &self.rules {
                    let spells = Spells::find(fleet, depot, history, rule, covered)?;
                    for listed in shown.values().filter(|it| it.explained && it.rule == rule.name) {
                        if !spells.explain(listed, listed.end.or(open_until).unwrap_or(listed.start)) {
                            found.add(Kind::Excursion, listing.at, || format!("no spell explains {listed:?}"));
                        }
                    }
                }
                for listed in shown.values().filter(|it| !it.withdrawn) {
                    let run = runs.get(&(&*listed.rule, &*listed.sensor)).and_then(|it| it.last_from(listed.start));
                    let amended_at = run.and_then(runs::Run::amended_at);
                    let confirmed_at = run.filter(|_| amended_at.is_none()).map(|run| run.confirmed_at);
                    // The page of a run that late readings list may wait for its `for`.
                    let wait = self.rules.iter().find(|it| it.name == listed.rule).map_or(0, |it| it.held_for);
                    let is_due = confirmed_at.or(amended_at.map(|at| at + wait)) <= before;
                    // The time to an alert counts on the same terms as lag does.
                    let counts = |from, at| faults.has_path(depot, from, at) && clear_of(&wrong_clocks, from, at);
                    match (self.alerts.as_ref().map(|alerts| alerts.get(&listed.id)), confirmed_at) {
                        (Some(None), _) if is_due && !listed.explained => {
                            found.add(Kind::Alarm, listed.start, || format!("no alert came for {listed:?}"));
                        }
                        (Some(Some(&at)), Some(confirmed_at))
                            if counts(confirmed_at - GRACE, at) && !self.has_unless(listed) =>
                        {
                            outcome.alert_delays.add(at - confirmed_at, 1);
                        }
                        _ => {}
                    }
                }
            }
        }
        Ok(outcome)
    }
}

/// How far a depot was covered, and the outage that it owed. Only a run that began and ended in that may be missing.
type Standing = (Covered, Option<(Ms, Ms)>);

/// What is wrong with one depot's part of one list.
fn flaws(
    list: &[&Listed],
    runs: &BTreeMap<(&str, &str), Runs>,
    (covered, owed): Standing,
    history: &History,
) -> Vec<String> {
    let mut by_key = BTreeMap::from_iter(runs.keys().map(|&key| (key, Vec::new())));
    let mut flaws = Vec::new();
    for &listed in list {
        let key = (listed.rule.as_str(), listed.sensor.as_str());
        let has_happened = runs.get(&key).is_some_and(|it| it.have_begun_at(listed.start, covered.1));
        if !has_happened || listed.withdrawn && (listed.end, listed.cut) != (Some(listed.start), false) {
            flaws.push(format!("{listed:?} is no excursion of the readings"));
        } else if !listed.withdrawn {
            by_key.entry(key).or_default().push(listed);
        }
    }
    for (key, own) in by_key {
        let verdicts = runs[&key].during(covered).map(|(runs, covered)| flaw(&own, runs, (covered, owed), history));
        flaws.extend(verdicts.collect::<Option<Vec<_>>>().and_then(|mut all| Some(format!("{key:?}: {}", all.pop()?))));
    }
    flaws
}

/// The first difference between one sensor's excursions under one rule, and its runs.
fn flaw(
    list: &[&Listed],
    runs: &BTreeMap<Ms, runs::Run>,
    (covered, owed): Standing,
    history: &History,
) -> Option<String> {
    let ((before, after), mut starts) = (covered, HashSet::new());
    for listed in list {
        match runs.get(&listed.start).filter(|run| Some(run.possible_at) <= after) {
            _ if !starts.insert(listed.start) => return Some(format!("{listed:?} has another id too")),
            Some(run) if run.fits(listed, covered, history) => {}
            Some(run) => return Some(format!("{listed:?} should be {:?}", run.summary())),
            None => return Some(format!("{listed:?} should be withdrawn")),
        }
    }
    let is_due = |run: &runs::Run| {
        Some(run.confirmed_at) <= before && !run.is_optional && run.disproved_at.is_none_or(|at| Some(at) > after)
    };
    let missing = runs
        .iter()
        .find(|(start, run)| is_due(run) && !owed.is_some_and(|it| run.lies_within(it)) && !starts.contains(start));
    missing.map(|(start, _)| format!("the run from {start} is not listed"))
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
