//! Promise 7, checked after every command: the root lists exactly the excursions of the readings that it covers.
//!
//! The runs are followed forward over every covered reading, from the first. So this shares nothing with a depot, which
//! looks back from a cursor and keeps only the end of each run. A stay whose readings have not all come in order is held to the
//! terms of [`disorder`].

mod belated;
mod disorder;
mod rule;
mod runs;
mod verdicts;

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use tiertrack_protocol::Cursor;
use tiertrack_protocol::unread::UnreadRuns;
use tiertrack_query::{DepotId, Millis, RuleId, RuleTerms, Time, Version};
use tiertrack_root::State;

use self::disorder::{Heirs, Listing, Shown, Unread};
pub use self::rule::Rule;
use super::clock::Instant;
use super::gap::Gaps;
use super::roster::{Depot, Roster, Sensor};
use super::rule_times::{Reached, RuleEnd};
use super::truth::{DepotTruth, Logged};

/// How long after a rule is made its `since` comes, and the contract's tolerance of that.
const NOTICE: Millis = 1500;
const TOLERANCE: Millis = 2000;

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
    /// Likewise, whether nothing had ended it when the rule began.
    has_outlasted_since: Option<bool>,
    /// A break came before its depot had looked back, so it stays as it was listed then, if it was. Its source must say so.
    was_previewed: bool,
    /// It was over before its rule began, though after the coverage of that time.
    is_optional: bool,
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
    /// The log time of the last break that came before it had.
    broke_in_look_back: Option<Time>,
    /// What its cursor says that it has read without a part of its log.
    unread: UnreadRuns,
    /// The times of the runs that it owes after an outage, and of those that it has given up with its log.
    owed: Vec<(Time, Time)>,
    forgone: Vec<(Time, Time)>,
    /// Where the rule begins and ends in this depot's log.
    since: Option<Time>,
    until: Option<Time>,
    end: Option<RuleEnd>,
    /// The rule has ended, and the root does not give it to this depot. So it must be for none of the sensors that there were.
    is_dropped: bool,
    /// By stay, as of the last check: what was listed, and what it was checked against if its readings were out of order.
    listings: Vec<(Listing, Option<Checked>)>,
}

/// How many readings a stay had, whether it was over, how far its log was excused, and which runs were owed.
type Checked = (usize, bool, Option<Unread>, Vec<(Time, Time)>);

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
    /// Likewise, those that have had time to read again all of their logs that was once out of reach.
    pub regained: u64,
    /// Every depot must have heard of every rule by now.
    pub is_at_rest: bool,
}

#[derive(Clone, Default)]
pub struct Excursions {
    /// In the order that they were made, which is that of their ids.
    rulings: Vec<Ruling>,
    /// Those of the roots before a restore, while the restored ones may make their changes again.
    undone: Vec<Ruling>,
    /// By depot, what it was last checked at.
    checked_at: Vec<Option<(Time, Version, bool)>>,
    changes: u64,
    /// The most that have been missing at once, since they were owed.
    most_owed: u64,
    /// By depot, as of the last edit before it heard of its retirement, if it has.
    reached: Vec<Reached>,
    /// By depot: how many were checked in full, how many of those were cut, how many need not be listed, how many were of readings out of order,
    /// and how many are owed.
    tallies: Vec<[u64; 5]>,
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

    pub fn go_back_to(&mut self, backup: Excursions) {
        let undone = if self.undone.is_empty() { &mut self.rulings } else { &mut self.undone };
        *self = Excursions { undone: std::mem::take(undone), reached: std::mem::take(&mut self.reached), ..backup };
    }

    /// Rules begin and end where they did at first, in true time and in each log. A depot may have been covered past that
    /// before the hub with the change was heard: then its runs are due once it is covered further.
    pub fn roll_forward(&mut self, version: Version) {
        for (no, was) in self.undone.iter().enumerate().filter(|it| it.1.born <= version) {
            if no == self.rulings.len() {
                let begun = |it: &Trail| Trail { since: it.since, ..Trail::default() };
                self.rulings.push(Ruling {
                    ended: None,
                    trails: was.trails.iter().map(begun).collect(),
                    ..was.clone()
                });
            }
            let ruling = &mut self.rulings[no];
            if was.ended.is_some_and(|ended| ended.0 <= version) {
                ruling.ended = was.ended;
                // A depot may have joined since the backup.
                ruling.trails.resize_with(was.trails.len().max(ruling.trails.len()), Trail::default);
                for (trail, was) in ruling.trails.iter_mut().zip(&was.trails) {
                    trail.end = trail.end.or(was.end.map(RuleEnd::again));
                }
            }
        }
        self.checked_at.clear();
    }

    pub fn forget_undone(&mut self) {
        self.undone.clear();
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
            for (&(sensor, _), &shown) in listed {
                twins.entry((entry.first_of_stay(sensor), shown.start)).or_default().push(shown);
            }
        }
        twins
    }

    /// Where a rule has ended in a depot's log.
    pub fn end_of_rule(&self, rule: RuleId, depot: usize) -> Option<Time> {
        self.rulings.get(rule as usize)?.trails.get(depot)?.until
    }

    pub fn outcomes(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let total = |at: usize| self.tallies.iter().map(|tally| tally[at]).sum();
        ["excursions_checked", "excursions_cut", "excursions_excused", "excursions_out_of_order"]
            .into_iter()
            .zip((0..).map(total))
            .chain([("excursions_owed", self.most_owed)])
    }

    pub fn check(&mut self, state: &State, scene: &Scene) -> Result<()> {
        let (record, depots) = (state.excursions(), scene.truths.len());
        let has_changed = std::mem::replace(&mut self.changes, record.changes()) != record.changes();
        self.checked_at.resize(depots, None);
        self.tallies.resize(depots, [0; 5]);
        for depot in 0..depots {
            let cursor = state.cursor(depot as DepotId);
            let at = Some((cursor.time, cursor.looked_back(), scene.released >> depot & 1 == 1));
            if std::mem::replace(&mut self.checked_at[depot], at) == at && !has_changed && !scene.is_at_rest {
                continue;
            }
            self.tallies[depot] = [0; 5];
            let mut listed = vec![Listing::new(); self.rulings.len()];
            for (id, excursion) in record.newest_first(None, false).filter(|(id, _)| id.depot as usize == depot) {
                let of_rule = listed.get_mut(id.rule as usize).context("an excursion is of no rule")?;
                of_rule.insert((id.sensor.into(), id.start), excursion.extent(id));
                ensure!(record.rule(id.rule).name == self.rulings[id.rule as usize].name, "a rule is misnamed: {id:?}");
            }
            let twins =
                Vec::from_iter((0..listed.len()).map(|no| self.twins(no, &listed, &scene.roster.depots[depot])));
            for (id, it) in
                record.newest_first(None, false).filter(|(id, it)| id.depot as usize == depot && it.is_belated)
            {
                listed[id.rule as usize].remove(&(id.sensor.into(), id.start));
                self.rulings[id.rule as usize].judge_belated(id, it.extent(id), scene)?;
            }
            let rules = Vec::from_iter(self.rulings.iter().map(|it| (it.name.clone(), it.rule.condition.clone())));
            for (((ruling, listed), twins), id) in self.rulings.iter_mut().zip(listed).zip(&twins).zip(0..) {
                ruling.trails.resize_with(depots.max(ruling.trails.len()), Trail::default);
                let mut heirs = rules[id as usize + 1..].iter().filter(|it| it.0 == ruling.name).peekable();
                let heirs = Heirs {
                    exist: heirs.peek().is_some(),
                    share_condition: heirs.any(|it| it.1 == ruling.rule.condition),
                };
                let outcome = ruling.place(id, depot, state, scene).and_then(|()| ruling.follow(depot, cursor, scene));
                let outcome = outcome.and_then(|()| {
                    ruling.judge(depot, (listed, twins, heirs), scene, &mut self.tallies[depot], &mut self.gaps)
                });
                outcome.with_context(|| {
                    format!("d{depot}, {:?} from {:?} to {:?}", ruling.rule.text(), ruling.since, ruling.until)
                })?;
            }
            self.most_owed = self.most_owed.max(self.tallies[depot][4]);
        }
        Ok(())
    }
}

/// By stay and start.
type Twins = BTreeMap<(usize, Time), Vec<Shown>>;

impl Trail {
    /// Runs are given up only while the source shows their times, which it may only for want of log.
    fn note_owed(&mut self, cursor: Cursor, born: Version) {
        let is_shown = |it: &(Time, Time)| cursor.unread.given_up.is_some_and(|all| all.0 <= it.0 && it.1 <= all.1);
        let owed = Vec::from_iter(cursor.debt.runs(born).filter(|_| self.until.is_none()));
        let earlier = std::mem::replace(&mut self.owed, owed);
        self.forgone
            .extend(earlier.into_iter().filter(|it| is_shown(it) && !self.owed.iter().any(|own| own.0 == it.0)));
    }

    fn excused(&self) -> Vec<(Time, Time)> {
        [&self.owed[..], &self.forgone].concat()
    }
}

/// Whether a run lies wholly within some times that are owed.
fn is_owed(owed: &[(Time, Time)], start: Time, end: Option<Time>) -> bool {
    end.is_some_and(|end| owed.iter().any(|it| it.0 < start && end <= it.1))
}

impl Ruling {
    /// Makes this the depot in hand, and takes its word for where the rule has ended, if that is where it may.
    fn place(&mut self, id: RuleId, depot: usize, state: &State, scene: &Scene) -> Result<()> {
        let (trail, truth) = (&mut self.trails[depot], &scene.truths[depot]);
        if let Some(((ended, _), end)) = self
            .ended
            .zip(trail.end.as_mut())
            .filter(|_| trail.until.is_none() && (!trail.is_dropped || trail.was_left_out))
        {
            let monitors = state.catalog().monitors(depot as DepotId);
            let mut own = monitors.iter().filter(|monitor| monitor.rule == id).peekable();
            trail.is_dropped = own.peek().is_none();
            let cursor = state.cursor(depot as DepotId);
            let terms = RuleTerms { ended: Some(ended), ..RuleTerms::default() };
            if !trail.is_dropped {
                let until =
                    cursor.is_past_end_of(terms).then(|| truth.end_of(terms, trail.covered_to, end.cursors_reported));
                end.check_step(scene.now, truth, until.unwrap_or(truth.covered_to))?;
                if let Some(until) = until {
                    // No period confirms anything before the log has heard of its sensor, or once it has heard that that is retired.
                    let last = truth.log.iter().rfind(|it| it.0 < until).and_then(|it| truth.events.written.get(it.1));
                    let (fleet, sensors) = (last.map_or(0, |line| line.fleet), &scene.roster.depots[depot].sensors);
                    let works = |&no: &u16| {
                        let is_in_fleet =
                            |it: &Sensor| it.added <= Some(fleet) && it.retired_in.is_none_or(|it| it > fleet);
                        sensors.get(usize::from(no)).is_none_or(is_in_fleet)
                    };
                    end.check_place(truth, until, own.any(|it| it.is_periodic && it.sensors.iter().any(works)))?;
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

    /// What a depot logged up to then may have been out of this rule's reach. That is an excuse only while its source says so.
    /// Nothing is read again for a rule that has ended, or across a break.
    fn unread_to(&self, depot: usize, scene: &Scene) -> Option<Time> {
        let (truth, is_shown) = (&scene.truths[depot], self.trails[depot].unread.times().is_some());
        let is_regained = scene.regained >> depot & 1 == 1 && self.ended.is_none() && truth.breaks.is_empty();
        truth.events.unread_to.filter(|_| is_shown && !is_regained)
    }

    /// Likewise, the log that it still owes a recheck for. That may only have been slow to come, but a disk must have lacked it and asked for it.
    fn owed_to(&self, depot: usize, scene: &Scene) -> Option<Time> {
        let owed = self.trails[depot].unread.owed.filter(|_| self.trails[depot].until.is_none());
        owed.map(|it| it.lacks).min(scene.truths[depot].events.sought_to)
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
}
