//! Promise 7, checked after every command: the root lists exactly the excursions of the readings that it covers.
//!
//! The runs are followed forward over every covered reading, from the first. So this shares nothing with a depot, which
//! looks back from a cursor and keeps only the end of each run. A stay whose readings have not all come in order is held to the
//! terms of [`disorder`].

mod disorder;

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tiertrack_protocol::Cursor;
use tiertrack_query::{DepotId, Millis, Profile, RuleId, RuleTerms, RuleText, Time, Version};
use tiertrack_root::{Excursion, State};

use self::disorder::{Listing, Runs, Shown};
use super::action::Action;
use super::clock::{DAY, Instant};
use super::gap::{Gap, Gaps};
use super::pick;
use super::plan::{Ending, Plan};
use super::question::{Condition, LONGEST_FOR};
use super::roster::{Depot, KINDS, LIMITS, Labels, REGIONS, Roster, Sensor};
use super::rule_times::{Reached, RuleEnd};
use super::truth::{DepotTruth, Fact, Logged};

/// How long after a rule is made its `since` comes, and the contract's tolerance of that.
const NOTICE: Millis = 1500;
const TOLERANCE: Millis = 2000;

#[derive(Clone, Debug, PartialEq)]
pub struct Rule {
    pub condition: Condition,
    pub held_for: Millis,
}

impl Rule {
    pub fn random(rng: &mut Rng) -> Rule {
        Rule { condition: Condition::random(rng, 1), held_for: pick(rng, &[5000, 5000, 8000, LONGEST_FOR]) }
    }

    /// Tries every label, and every value at or between the constants that conditions have.
    fn means(&self, other: &Rule) -> bool {
        let labels = |region, kind, limit| Labels { region, kind, limit, depot: String::new(), sensor: String::new() };
        let all = REGIONS.into_iter().flat_map(|region| KINDS.map(|kind| LIMITS.map(|it| labels(region, kind, it))));
        let values = || (-6..=14).map(|halves| halves * 500);
        let agree = |labels: &Labels, value, previous| {
            let holds = |rule: &Rule| rule.condition.holds(labels, value, previous) == Some(true);
            holds(self) == holds(other)
        };
        self.held_for == other.held_for
            && all.flatten().all(|labels| {
                values().all(|value| values().map(Some).chain([None]).all(|previous| agree(&labels, value, previous)))
            })
    }

    pub fn text(&self) -> RuleText {
        RuleText { when: self.condition.to_string(), held_for: format!("{}ms", self.held_for), unit: None }
    }
}

impl Plan {
    /// Three seeds in four have rules, and half of those change them just when something else is happening.
    pub fn with_rules(mut self) -> Plan {
        let rng = &mut Rng::with_seed(self.seed ^ 0xe7c0_5510);
        self.rules = (0..rng.u32(0..4)).map(|number| (format!("x{number}"), Rule::random(rng))).collect();
        let changes = if self.rules.is_empty() || self.ending == Ending::Calm { 0 } else { pick(rng, &[0, 0, 2, 6]) };
        for _ in 0..changes {
            let near = rng.choice(&self.steps).map_or(0, |step| step.0);
            let (at, number) = (near + pick(rng, &[0, 300, 4000, 15_000]), rng.usize(0..4));
            let put = Action::PutRule { number, seed: rng.u64(..) };
            self.steps.push((at, pick(rng, &[put, put, Action::DeleteRule { number }])));
        }
        self.steps.sort_by_key(|step| step.0);
        self
    }
}

/// Consecutive readings of one sensor that satisfy a rule.
#[derive(Clone, Debug)]
struct Run {
    readings: Vec<Logged>,
    /// The version of the fleet that the reading which ended it was logged under.
    ended_under: Option<Version>,
    /// And when it was logged.
    ended_at: Option<Time>,
    /// With whether it was cut.
    end: Option<(Time, bool)>,
    /// When its rule was changed, if that has cut it.
    rule_ended_at: Option<Time>,
    /// Whether its value has stood for long enough, for a sensor that has a period. `None` if that turns on just when the
    /// depot heard of a retirement.
    has_stood: Option<bool>,
}

/// One rule at one depot.
#[derive(Clone, Default)]
struct Trail {
    /// How many of the depot's covered readings and breaks have been followed.
    facts: usize,
    breaks: usize,
    /// How far it was covered at the last check.
    covered_to: Time,
    /// How far it was covered when the rule was made.
    made_at: Option<Time>,
    /// How far it was covered when it first reported under the rule, or had to have.
    heard_at: Option<Time>,
    running: BTreeMap<usize, Run>,
    /// The excursions that have ended.
    ended: Vec<Run>,
    retired: BTreeMap<usize, Time>,
    /// The rule was made and ended while the depot was out of the fleet, so it never was for its sensors.
    was_left_out: bool,
    /// The depot has heard of the rule, and says that it is still looking back. Its runs are listed when it has.
    is_looking_back: bool,
    /// Where the rule begins and ends in this depot's log.
    since: Option<Time>,
    until: Option<Time>,
    end: Option<RuleEnd>,
    /// The rule has ended, and the root does not give it to this depot. So it must be for none of the sensors that there were.
    is_dropped: bool,
    /// By stay, as of the last check: what was listed, and how many readings there were and whether it was over, if they were out of order.
    listings: Vec<(Listing, Option<(usize, bool)>)>,
}

#[derive(Clone)]
struct Ruling {
    name: String,
    rule: Rule,
    born: Version,
    /// The place in the log of the depot in hand.
    since: Option<Time>,
    until: Option<Time>,
    /// The `since` that clients are told, and when that really was.
    shown_since: Option<Time>,
    began_at: Option<Instant>,
    /// The version that ended it, and the root's time.
    ended: Option<(Version, Time)>,
    /// By depot.
    trails: Vec<Trail>,
}

/// What the rest of the oracle knows, once it has followed a snapshot.
pub struct Scene<'a> {
    pub now: Instant,
    pub roster: &'a Roster,
    pub truths: &'a [DepotTruth],
    /// Bits by depot: those that have left the fleet, and are no longer waited for.
    pub released: u64,
    /// Every depot must have heard of every rule by now.
    pub is_at_rest: bool,
}

#[derive(Clone, Default)]
pub struct Excursions {
    /// In the order that they were made, which is that of their ids.
    rulings: Vec<Ruling>,
    /// By depot, what it was last checked at.
    checked_at: Vec<Option<(Time, Version, bool)>>,
    changes: u64,
    /// By depot, as of the last edit before it heard of its retirement, if it has.
    reached: Vec<Reached>,
    /// By depot: how many were checked in full, how many of those were cut, how many need not be listed, and how many were of readings out of order.
    tallies: Vec<[u64; 4]>,
    pub gaps: Gaps,
}

impl Excursions {
    pub fn new(rules: &BTreeMap<String, Rule>) -> Excursions {
        let mut excursions = Excursions::default();
        rules.iter().for_each(|(name, rule)| excursions.put(name, Some(rule.clone()), None, 0));
        excursions
    }

    /// Adds, changes or deletes a rule.
    pub fn put(&mut self, name: &str, rule: Option<Rule>, time: Option<Time>, born: Version) {
        if let Some(old) = self.rulings.iter_mut().find(|it| it.name == name && it.ended.is_none()) {
            if Some(&old.rule) == rule.as_ref() {
                return;
            }
            old.ended = time.map(|time| (born, time));
        }
        let ruling = |rule| Ruling {
            name: name.into(),
            rule,
            born,
            since: time,
            until: None,
            shown_since: time,
            began_at: None,
            ended: None,
            trails: Vec::new(),
        };
        self.rulings.extend(rule.map(ruling));
        self.checked_at.clear();
    }

    /// The root may carry on with a rule that has been put again in other words, but only if they mean the same.
    fn undo_rewording(&mut self, state: &State) {
        let Some((new, earlier)) = self.rulings.split_last_mut().filter(|(new, _)| new.trails.is_empty()) else {
            return;
        };
        let Some((old, id)) = earlier.iter_mut().zip(0..).filter(|(old, _)| old.name == new.name).last() else {
            return;
        };
        if state.catalog().rules.get(id).is_some_and(|rule| rule.is_in_force()) && old.rule.means(&new.rule) {
            old.ended = None;
            self.rulings.pop();
        }
    }

    /// Call after each edit, with the log time of each depot that is running, and whether it has heard that it is retired.
    pub fn place_changes(
        &mut self,
        now: Instant,
        state: &State,
        truths: &[DepotTruth],
        depots: &[Option<(Time, bool)>],
    ) {
        let is_retired = |depot: usize| matches!(depots.get(depot), Some(Some((_, true))));
        self.reached.resize_with(truths.len(), Reached::default);
        for (depot, reached) in self.reached.iter_mut().enumerate().filter(|(depot, _)| !is_retired(*depot)) {
            *reached = Reached { at: now, log_time: depots.get(depot).copied().flatten().map(|it| it.0) };
        }
        self.undo_rewording(state);
        let newest = self.rulings.last().map(|ruling| ruling.born);
        for ruling in &mut self.rulings {
            if ruling.shown_since.is_some() && ruling.began_at.is_none() {
                ruling.began_at = Some(now + NOTICE);
                let trail = |truth: &DepotTruth| Trail { since: Some(truth.covered_to), ..Trail::default() };
                ruling.trails = truths.iter().map(trail).collect();
            }
            ruling.trails.resize_with(truths.len(), Trail::default);
            let Some((version, _)) = ruling.ended else { continue };
            let at = if newest == Some(version) { now + NOTICE } else { now };
            for (depot, (trail, truth)) in ruling.trails.iter_mut().zip(truths).enumerate() {
                let reached = self.reached[depot];
                let reached = if is_retired(depot) { reached } else { Reached { at, ..reached } };
                trail.end.get_or_insert_with(|| RuleEnd::new(at, truth, reached));
            }
        }
    }

    /// What is listed under the other rules of one rule's name.
    fn twins(&self, no: usize, listed: &[Listing], entry: &Depot) -> Twins {
        let (others, mut twins) = (self.rulings.iter().zip(listed).enumerate(), Twins::new());
        for (_, (_, listed)) in
            others.filter(|(other, (ruling, _))| *other != no && ruling.name == self.rulings[no].name)
        {
            for (&(sensor, start), &shown) in listed {
                twins.entry((entry.first_of_stay(sensor), start)).or_default().push(shown);
            }
        }
        twins
    }

    pub fn outcomes(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let total = |at: usize| self.tallies.iter().map(|tally| tally[at]).sum();
        ["excursions_checked", "excursions_cut", "excursions_excused", "excursions_out_of_order"]
            .into_iter()
            .zip((0..).map(total))
    }

    pub fn check(&mut self, state: &State, scene: &Scene) -> Result<()> {
        let (record, depots) = (state.excursions(), scene.truths.len());
        let has_changed = std::mem::replace(&mut self.changes, record.changes()) != record.changes();
        self.checked_at.resize(depots, None);
        self.tallies.resize(depots, [0; 4]);
        for depot in 0..depots {
            let cursor = state.cursor(depot as DepotId);
            let at = Some((cursor.time, cursor.looked_back(), scene.released >> depot & 1 == 1));
            if std::mem::replace(&mut self.checked_at[depot], at) == at && !has_changed && !scene.is_at_rest {
                continue;
            }
            self.tallies[depot] = [0; 4];
            let mut listed = vec![Listing::new(); self.rulings.len()];
            for (id, excursion) in record.newest_first(None, false).filter(|(id, _)| id.depot as usize == depot) {
                let of_rule = listed.get_mut(id.rule as usize).context("an excursion is of no rule")?;
                let &Excursion { end, is_cut, extremes, .. } = excursion;
                of_rule.insert((id.sensor.into(), id.start), Shown { start: id.start, end, is_cut, extremes });
                ensure!(record.rule(id.rule).name == self.rulings[id.rule as usize].name, "a rule is misnamed: {id:?}");
            }
            let twins =
                Vec::from_iter((0..listed.len()).map(|no| self.twins(no, &listed, &scene.roster.depots[depot])));
            for (((ruling, listed), twins), id) in self.rulings.iter_mut().zip(listed).zip(&twins).zip(0..) {
                ruling.trails.resize_with(depots, Trail::default);
                let outcome = ruling.place(id, depot, state, scene).and_then(|()| ruling.follow(depot, cursor, scene));
                let outcome = outcome.and_then(|()| {
                    ruling.judge(depot, (listed, twins), scene, &mut self.tallies[depot], &mut self.gaps)
                });
                outcome.with_context(|| {
                    format!("d{depot}, {:?} from {:?} to {:?}", ruling.rule.text(), ruling.since, ruling.until)
                })?;
            }
        }
        Ok(())
    }
}

/// By stay and start.
type Twins = BTreeMap<(usize, Time), Vec<Shown>>;

impl Ruling {
    /// Makes this the depot in hand, and takes its word for where the rule has ended, if that is where it may.
    fn place(&mut self, id: RuleId, depot: usize, state: &State, scene: &Scene) -> Result<()> {
        let (trail, truth) = (&mut self.trails[depot], &scene.truths[depot]);
        if let Some(((ended, _), end)) =
            self.ended.zip(trail.end.as_mut()).filter(|_| trail.until.is_none() && !trail.is_dropped)
        {
            let monitors = state.catalog().monitors(depot as DepotId);
            let mut own = monitors.iter().filter(|monitor| monitor.rule == id).peekable();
            trail.is_dropped = own.peek().is_none();
            let cursor = state.cursor(depot as DepotId);
            let terms = RuleTerms { born: self.born, ended: Some(ended), ..RuleTerms::default() };
            if !trail.is_dropped {
                let until =
                    cursor.is_past_end_of(terms).then(|| truth.end_of(terms, trail.covered_to, end.cursors_reported));
                // A depot that is still looking back for a rule lists nothing under it, so that is how far it trails.
                if !(cursor.looked_back() + 1..=cursor.version).contains(&self.born) && !trail.is_looking_back {
                    end.check_step(scene.now, truth, until.unwrap_or(truth.covered_to))?;
                }
                if let Some(until) = until {
                    end.check_place(truth, until, own.any(|monitor| monitor.is_periodic))?;
                }
                trail.until = until;
            }
            ensure!(
                !scene.is_at_rest || trail.is_dropped || trail.until.is_some() || scene.roster.depots[depot].retired,
                "a rule never ends"
            );
        }
        trail.covered_to = truth.covered_to;
        (self.since, self.until) = (trail.since.or(self.shown_since), trail.until);
        Ok(())
    }

    /// The first number of a sensor's *spell*: the part of its stay in which the rule has read the same labels.
    fn spell_of(&self, entry: &Depot, sensor: usize) -> usize {
        let reads_alike =
            |&it: &usize| self.rule.condition.reads_alike(&entry.sensors[it].labels, &entry.sensors[sensor].labels);
        entry.before_relabel(sensor).filter(reads_alike).map_or(sensor, |earlier| self.spell_of(entry, earlier))
    }

    /// A depot's sensors, where the first of each spell lasts for all of it.
    fn spells<'a>(&self, entry: &'a Depot) -> Cow<'a, [Sensor]> {
        let mut spells = Cow::Borrowed(&entry.sensors[..]);
        for (no, sensor) in entry.sensors.iter().enumerate() {
            if let Some(first) = Some(self.spell_of(entry, no)).filter(|&first| first != no) {
                let first = &mut spells.to_mut()[first];
                first.retired_in = sensor.retired_in;
                first.profiles.extend(&sensor.profiles);
            }
        }
        spells
    }

    /// `None` if either answer is right: for a sensor that has had a period for only part of the run.
    fn is_excursion(&self, run: &Run, sensor: &Sensor) -> Option<bool> {
        let (first, last) = (run.readings[0], run.readings[run.readings.len() - 1]);
        let is_meanwhile =
            |version| Some(first.fleet) < version && run.ended_under.is_none_or(|end| version <= Some(end));
        let later = sensor.profiles.iter().filter(|it| is_meanwhile(it.0)).map(|it| it.1);
        let periods = Vec::from_iter(later.chain([sensor.profile_in(first.fleet)]).map(|it| it.period.is_some()));
        // One that was confirmed before the rule began is listed only if it goes on.
        let is_long = last.reading.time - first.reading.time >= self.rule.held_for;
        let was_pending =
            |deadline| !is_long && Some(deadline) > self.since && run.ended_at.is_none_or(|at| Some(at) > self.since);
        let is_new = |deadline| Some(last.logged_at) > self.since || was_pending(deadline);
        let are_new = Vec::from_iter(self.deadlines(run, sensor).map(|(deadline, _)| is_new(deadline)));
        match run.has_stood {
            _ if !are_new.contains(&true) => Some(false),
            _ if is_long => Some(true),
            _ if !periods.contains(&true) => Some(false),
            _ if are_new.contains(&false) => None,
            Some(true) if periods.contains(&false) => None,
            has_stood => has_stood,
        }
    }

    /// When a run will have stood for long enough, and whether that waits for an upload. A depot goes by the latest profile that it
    /// has, however old the readings are, so there is one for each.
    fn deadlines(&self, run: &Run, sensor: &Sensor) -> impl Iterator<Item = (Time, bool)> {
        let (first, last) = (run.readings[0], run.readings[run.readings.len() - 1]);
        let deadline = first.logged_at + self.rule.held_for;
        let later = sensor.profiles.iter().filter(move |it| it.0 > Some(first.fleet)).map(|it| it.1);
        later.chain([sensor.profile_in(first.fleet)]).map(move |profile: Profile| match profile.uploads_every {
            None => (deadline, false),
            Some(wait) => (deadline.max(last.logged_at) + wait, true),
        })
    }

    /// Notes that nothing which was logged by `time` has ended a sensor's run.
    fn wait_until(&self, run: Option<&mut Run>, sensor: &Sensor, time: Time, is_sure: bool) {
        let Some(run) = run.filter(|run| run.has_stood == Some(false)) else { return };
        let time = self.until.map_or(time, |until| until.min(time));
        let is_due =
            |(deadline, is_upload): (Time, bool)| deadline <= time && (!is_upload || Some(deadline) > self.since);
        let verdicts = Vec::from_iter(self.deadlines(run, sensor).map(is_due));
        if verdicts.contains(&true) {
            run.has_stood = (is_sure && !verdicts.contains(&false)).then_some(true);
        }
    }

    /// Takes in what has been covered since the last call.
    fn follow(&mut self, depot: usize, cursor: Cursor, scene: &Scene) -> Result<()> {
        let (mut trail, truth) = (std::mem::take(&mut self.trails[depot]), &scene.truths[depot]);
        let entry @ Depot { retired, .. } = &scene.roster.depots[depot];
        let sensors = &*self.spells(entry);
        let end = |trail: &mut Trail, sensor: usize, time: Time, is_cut: bool| {
            let run =
                trail.running.remove(&sensor).filter(|run| self.is_excursion(run, &sensors[sensor]) != Some(false));
            trail.ended.extend(run.map(|run| Run { end: Some((time, is_cut)), ..run }));
        };
        let cut_all = |trail: &mut Trail, time| {
            Vec::from_iter(trail.running.keys().copied()).into_iter().for_each(|sensor| end(trail, sensor, time, true));
        };
        // A break is a step by itself. What a rule had yet to look at is in the hole. That may be only what was
        // covered before the rule was made.
        if std::mem::replace(&mut trail.breaks, truth.breaks.len()) < truth.breaks.len() {
            let (broke_at, _) = truth.breaks[truth.breaks.len() - 1];
            cut_all(&mut trail, broke_at);
            if trail.is_looking_back {
                trail.ended.clear();
            }
            let gone = truth.facts.partition_point(|fact| fact.logged.logged_at <= broke_at);
            let unseen = &truth.facts[std::mem::replace(&mut trail.facts, gone).min(gone)..gone];
            let is_promised = |Fact { logged, previous, .. }: &Fact| {
                let (sensor, previous) = (&sensors[usize::from(logged.reading.sensor)], previous.map(|it| it.value));
                Some(logged.logged_at) > self.shown_since
                    && trail.made_at.is_some_and(|made_at| logged.logged_at > made_at)
                    && self.until.is_none_or(|until| logged.logged_at <= until)
                    && sensor.retired_in.is_none_or(|version| version > self.born)
                    && self.rule.condition.holds(&sensor.labels, logged.reading.value, previous) == Some(true)
            };
            ensure!(!unseen.iter().any(is_promised), "a reading after `since` went unjudged with its disk");
        }
        // Once `since` has come, by its log or in truth, a depot must be covered no further without the rule.
        // And a rule that is made once a depot has left the fleet is not for its sensors.
        let made_at = *trail.made_at.get_or_insert(if *retired { Time::MAX } else { truth.covered_to });
        let has_come =
            self.shown_since < Some(truth.covered_to) || self.began_at.map(|at| at + TOLERANCE) < truth.reached_at;
        let is_due = self.since.is_some() && made_at < truth.covered_to && has_come;
        if cursor.version >= self.born || is_due || (scene.is_at_rest && !retired) {
            trail.heard_at.get_or_insert(truth.covered_to);
        }
        if trail.heard_at.is_some() {
            for fact in &truth.facts[std::mem::replace(&mut trail.facts, truth.facts.len())..] {
                let (logged, sensor) = (fact.logged, self.spell_of(entry, fact.logged.reading.sensor.into()));
                // A rule is still for a sensor that was retired before it, but for what the depot had been covered to then.
                let is_over = |&shown_at: &Time| logged.logged_at <= shown_at;
                if self.until.is_some_and(|until| logged.logged_at > until)
                    || trail.is_dropped && self.ended.is_some_and(|(ended, _)| logged.fleet > ended)
                    || trail.retired.get(&sensor).is_some_and(is_over)
                {
                    continue;
                }
                self.wait_until(trail.running.get_mut(&sensor), &sensors[sensor], logged.logged_at - 1, true);
                if self.rule.condition.holds(
                    &sensors[sensor].labels,
                    logged.reading.value,
                    fact.previous.map(|it| it.value),
                ) == Some(true)
                {
                    let run = Run {
                        readings: Vec::new(),
                        ended_under: None,
                        ended_at: None,
                        end: None,
                        rule_ended_at: None,
                        has_stood: Some(false),
                    };
                    trail.running.entry(sensor).or_insert(run).readings.push(logged);
                } else if let Some(run) = trail.running.get_mut(&sensor) {
                    (run.ended_under, run.ended_at) = (Some(logged.fleet), Some(logged.logged_at));
                    if logged.reading.time - run.readings[0].reading.time >= self.rule.held_for {
                        run.has_stood = Some(true);
                    }
                    end(&mut trail, sensor, logged.reading.time, false);
                }
            }
        }
        trail.was_left_out |= made_at == Time::MAX && scene.released >> depot & 1 == 1 && self.ended.is_some();
        let is_gone = |sensor: usize| {
            sensors[sensor].retired_in.is_some_and(|version| version <= cursor.fleet)
                || scene.released >> depot & 1 == 1
        };
        for (&sensor, run) in &mut trail.running {
            self.wait_until(Some(run), &sensors[sensor], truth.covered_to, !is_gone(sensor));
        }
        if self.until.is_some() {
            trail.running.values_mut().for_each(|run| run.rule_ended_at = self.ended.map(|(_, time)| time));
            let working = Vec::from_iter(trail.running.keys().copied().filter(|&sensor| !is_gone(sensor)));
            working.into_iter().for_each(|sensor| end(&mut trail, sensor, Time::MAX, true));
        }
        for sensor in (0..sensors.len()).filter(|&sensor| is_gone(sensor)) {
            end(&mut trail, sensor, truth.covered_to, true);
            let is_retired = sensors[sensor].retired_in.is_some_and(|version| version <= cursor.fleet);
            trail.retired.extend(is_retired.then_some((sensor, truth.covered_to)));
        }
        trail.is_looking_back = (cursor.looked_back() + 1..=cursor.version).contains(&self.born);
        ensure!(!(trail.is_looking_back && scene.is_at_rest) || *retired, "it never ends looking back");
        self.trails[depot] = trail;
        Ok(())
    }

    fn judge(
        &mut self,
        depot: usize,
        (mut listed, twins): (Listing, &Twins),
        scene: &Scene,
        tally: &mut [u64; 4],
        gaps: &mut Gaps,
    ) -> Result<()> {
        let (trail, entry) = (&self.trails[depot], &scene.roster.depots[depot]);
        let sensors = self.spells(entry);
        if trail.is_looking_back {
            ensure!(listed.is_empty(), "an excursion is listed before its depot has looked back");
            let is_due = |(&sensor, run): (&usize, &Run)| self.is_excursion(run, &sensors[sensor]) == Some(true);
            gaps.extend((!trail.ended.is_empty() || trail.running.iter().any(is_due)).then_some(Gap::ListedLate));
            return Ok(());
        }
        let all = listed.len();
        let disordered = self.judge_disorder(depot, &mut listed, twins, scene)?;
        tally[3] += (all - listed.len()) as u64;

        let by_spell = |(sensor, start)| (self.spell_of(entry, sensor), start);
        let count = listed.len();
        let mut listed = Listing::from_iter(listed.into_iter().map(|(id, it)| (by_spell(id), it)));
        ensure!(listed.len() == count, "an excursion is listed twice: under two numbers, among {listed:?}");
        let (trail, truth) = (&self.trails[depot], &scene.truths[depot]);
        for run in trail.ended.iter().chain(trail.running.values()) {
            let (first, sensor) = (run.readings[0], usize::from(run.readings[0].reading.sensor));
            let breaks = truth.breaks.partition_point(|it| it.0 < first.logged_at);
            if !disordered.contains(&(entry.first_of_stay(sensor), breaks)) {
                let spell = self.spell_of(entry, sensor);
                self.compare(depot, (run, spell, &sensors[spell]), &mut listed, twins, scene, tally)?;
            }
        }
        ensure!(listed.is_empty(), "an excursion is listed that did not happen: {:?}", listed.first_key_value());
        Ok(())
    }

    /// Checks the stays whose readings have not all come in order, and takes their excursions out of `listed`. Returns the first number of
    /// each, and how many breaks came before it.
    fn judge_disorder(
        &mut self,
        depot: usize,
        listed: &mut Listing,
        twins: &Twins,
        scene: &Scene,
    ) -> Result<Vec<(usize, usize)>> {
        let (trail, truth, entry) = (&mut self.trails[depot], &scene.truths[depot], &scene.roster.depots[depot]);
        trail.listings.resize_with(truth.stays.len(), Default::default);
        let is_promised = trail.heard_at.is_some() && !trail.was_left_out;
        let mut disordered = Vec::new();
        for (stay, (before, checked)) in truth.stays.iter().zip(&mut trail.listings) {
            let is_its = |&(sensor, start): &(usize, Time)| {
                entry.first_of_stay(sensor) == stay.first_number
                    && stay.by_time.binary_search_by_key(&start, |&it| truth.facts[it].logged.reading.time).is_ok()
            };
            let own = Listing::from_iter(listed.iter().filter(|it| is_its(it.0)).map(|(&id, &it)| (id, it)));
            disorder::check_growth(before, &own)?;
            if !stay.came_in_order {
                disordered.push((stay.first_number, stay.breaks));
                listed.retain(|id, _| !own.contains_key(id));
                let mut numbers = (0..entry.sensors.len()).filter(|&no| entry.first_of_stay(no) == stay.first_number);
                let fleet = truth.version_at(truth.covered_to);
                let is_over = self.until.is_some()
                    || stay.breaks < truth.breaks.len()
                    || scene.released >> depot & 1 == 1
                    || numbers.all(|no| entry.sensors[no].retired_in.is_some_and(|version| version <= fleet));
                let state = Some((stay.by_time.len(), is_over));
                if std::mem::replace(checked, state) != state || *before != own || scene.is_at_rest {
                    let is_under_it = |Fact { logged, .. }: &Fact| {
                        self.until.is_none_or(|until| logged.logged_at <= until)
                            && !(trail.is_dropped && self.ended.is_some_and(|(ended, _)| logged.fleet > ended))
                    };
                    let facts =
                        stay.by_time.iter().map(|&index| (index, &truth.facts[index])).filter(|it| is_under_it(it.1));
                    let since = if is_promised { self.since } else { Some(Time::MAX) };
                    let runs =
                        Runs { rule: &self.rule, sensors: &entry.sensors, facts: facts.collect(), since, is_over };
                    let twins = twins.range((stay.first_number, 0)..=(stay.first_number, Time::MAX));
                    runs.check(&own, before, &Vec::from_iter(twins.flat_map(|it| it.1).copied()))?;
                }
            }
            *before = own;
        }
        Ok(disordered)
    }

    /// Checks one run, and takes its excursion out of `listed`.
    fn compare(
        &self,
        depot: usize,
        (run, sensor, spell): (&Run, usize, &Sensor),
        listed: &mut Listing,
        twins: &Twins,
        scene: &Scene,
        tally: &mut [u64; 4],
    ) -> Result<()> {
        let (trail, truth) = (&self.trails[depot], &scene.truths[depot]);
        let (first, stay) = (run.readings[0], scene.roster.depots[depot].first_of_stay(sensor));
        let verdict = self.is_excursion(run, spell);
        if verdict == Some(false) {
            return Ok(());
        }
        // A new rule looks back only as far as a log must be kept, which here is seconds.
        let is_trimmed = self.since.is_some() && Some(first.logged_at) <= trail.heard_at.min(truth.events.trimmed_to);
        // Nor need it look back for more than a day.
        let last_before = run.readings.iter().rfind(|it| Some(it.logged_at) <= self.since);
        let a_day_back = last_before.map(|it| it.reading.time - DAY);
        let old = run.readings.partition_point(|it| Some(it.reading.time) <= a_day_back);
        let starts = run.readings.iter().take(if is_trimmed { usize::MAX } else { old.max(1) }).enumerate();
        let twins = Vec::from_iter(
            starts
                .clone()
                .filter_map(|(_, it)| twins.get(&(stay, it.reading.time)))
                .flatten()
                .map(|it| it.end.map(|end| (end, it.is_cut))),
        );
        let found = starts.into_iter().find_map(|(at, it)| Some((at, listed.remove(&(sensor, it.reading.time))?)));
        let Some((skipped, excursion)) = found else {
            // A run that two rules of one name both find is listed under one of them, for as long as they agree on it.
            let is_cut = |end: Option<(Time, bool)>| end.is_some_and(|(_, is_cut)| is_cut);
            // One that was followed only until its rule ended is all there in a twin that went on.
            let last = run.readings[run.readings.len() - 1].reading.time;
            let went_on =
                |twin: Option<(Time, bool)>| run.rule_ended_at.is_some() && twin.is_some_and(|it| it.0 > last);
            let agrees = |twin: Option<(Time, bool)>| {
                twin == run.end || is_cut(run.end) && (twin.is_none() || is_cut(twin) || went_on(twin))
            };
            if twins.iter().any(|&twin| agrees(twin)) {
                return Ok(());
            }
            let last_trimmed = run.readings.iter().rfind(|it| Some(it.logged_at) <= truth.events.trimmed_to);
            let kept = run.readings.iter().find(|it| it.reading.time > last_trimmed.map_or(0, |it| it.reading.time));
            let length = kept.map_or(0, |it| run.readings[run.readings.len() - 1].reading.time - it.reading.time);
            let is_due = verdict.is_some() && !(is_trimmed && length < self.rule.held_for);
            ensure!(!is_due || trail.was_left_out, "an excursion is missing: from {first:?} to {:?}", run.end);
            tally[2] += 1;
            return Ok(());
        };
        let describe = || format!("from {first:?} to {:?} is {excursion:?}", run.end);
        let start = run.readings[skipped].reading.time;
        // One that became an excursion only after its rule had been changed is cut when it did.
        let by_rule = run.rule_ended_at.map_or(Time::MAX, |time| time.max(start + self.rule.held_for));
        let end = run.end.map(|(end, is_cut)| (end.min(by_rule).max(start), is_cut));
        let is_twice = !excursion.is_cut && twins.contains(&end) && skipped == 0 && !is_trimmed;
        ensure!(!is_twice, "an excursion is listed twice: {}", describe());
        // Restored roots may be told when the depot heard of a retirement, which is before the report that shows it.
        let is_told = truth.events.roots_were_restored && spell.retired_in.is_some();
        let last = run.readings[run.readings.len() - 1].logged_at;
        let is_sooner = |(end, is_cut)| is_told && is_cut && (Some(last)..Some(end)).contains(&excursion.end);
        ensure!(
            excursion.end.map(|end| (end, excursion.is_cut)) == end || excursion.is_cut && end.is_some_and(is_sooner),
            "an excursion ends wrongly: {}",
            describe()
        );
        let values = || run.readings[skipped..].iter().map(|it| it.reading.value);
        let (min, max) = (excursion.extremes.min, excursion.extremes.max);
        let is_exact = (values().min(), values().max()) == (Some(min), Some(max));
        let has_had = is_exact || values().any(|value| value == min) && values().any(|value| value == max);
        let must_be_exact = run.end.is_some_and(|(_, is_cut)| !is_cut);
        ensure!(if must_be_exact { is_exact } else { has_had }, "an excursion's extremes are wrong: {}", describe());
        tally[0] += 1;
        tally[1] += u64::from(excursion.is_cut);
        Ok(())
    }
}

#[test]
fn only_a_rule_with_the_same_meaning_may_be_taken_for_a_rewording() {
    let between = |low, high| Condition::Between(low, high);
    let means =
        |condition| Rule { condition, held_for: 5000 }.means(&Rule { condition: between(1, 3), held_for: 5000 });
    assert!(means(Condition::Or([between(1, 2), between(2, 3)].into())));
    assert!(!means(Condition::Or([between(1, 2), between(3, 3)].into())));
}
