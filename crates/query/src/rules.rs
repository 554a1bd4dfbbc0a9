//! Excursion rules: as their authors write them, as the catalog keeps them, and as they are compiled for one depot.
//!
//! A rule that is changed or deleted stays in the catalog, with the time that it ended, until every depot has reported up
//! to that time. A depot that was offline therefore still finds the excursions that it had while the rule was in force.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::condition::{Condition, Label};
use crate::pinned::Pinned;
use crate::query::{Flaw, duration};
use crate::sql::{self, Schema};
use crate::{Catalog, DepotEntry, DepotId, LONGEST_FOR, Millis, Predicate, Problems, SensorNo, Shared, Time, Version};

/// Never reused: a changed rule gets a new id.
pub type RuleId = u32;
pub type Rules = BTreeMap<String, RuleText>;

/// Every rule costs each depot one test for each reading that it could apply to.
pub const MAX_RULES: usize = 1_000;
/// Ended rules that wait for a depot in the fleet. They are in every layout, so no rule is put while there are more.
pub const MAX_ENDED_RULES: usize = 1_000;
const SHORTEST_FOR: Millis = 5_000;
const LONGEST_UNIT: usize = 16;

/// A rule as its author wrote it, in `rules.toml` or the API.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RuleText {
    /// A condition, written like a query's `WHERE`.
    pub when: String,
    /// How long it must hold, from `"5s"` to `"1d"`.
    #[serde(rename = "for")]
    pub held_for: String,
    /// The unit of measure to show beside values, such as `"°C"`.
    #[serde(default)]
    pub unit: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExcursionRule {
    pub name: String,
    pub text: RuleText,
    pub terms: RuleTerms,
    pub(crate) condition: Condition,
    /// Stands in for the condition of an ended rule, once a column that it reads has been dropped.
    pub(crate) pinned: Option<Shared<Pinned>>,
    /// Its `since` and its `until` in the log time of each depot whose log was ahead then.
    later_since: BTreeMap<DepotId, Time>,
    later_until: BTreeMap<DepotId, Time>,
    /// Once only depots that had left the fleet have yet to report to its end, those depots. No other is given it.
    kept_for: BTreeSet<DepotId>,
    /// The depots at whose word its end has been moved. That changes the catalog, so each is heard once.
    moved_by: BTreeSet<DepotId>,
    /// Sensors that were retired before it was made, but after its `since` in a log that was ahead.
    late_retired: BTreeSet<(DepotId, SensorNo)>,
}

/// All that a depot needs to know of a rule, apart from its condition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleTerms {
    pub held_for: Millis,
    /// The catalog version that added it.
    pub born: Version,
    /// For a rule that was added later: it covers the runs that have a reading logged after this.
    pub since: Option<Time>,
    /// When it was changed or deleted. Nothing that was logged after this counts.
    pub until: Option<Time>,
}

/// A rule as it applies to those of a depot's sensors for which its condition comes to the same thing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Monitor {
    pub rule: RuleId,
    pub terms: RuleTerms,
    pub predicate: Predicate,
    /// Whether these sensors have a `period`, so that a value stands until the next reading.
    pub is_periodic: bool,
    /// Theirs. A value must stand for this much longer, since the reading that ends it may be on its way.
    pub uploads_every: Option<Millis>,
    pub sensors: Vec<SensorNo>,
    /// Each last log time before one of them gained or lost its period, oldest first. Only their depot knows these.
    #[serde(skip)]
    pub period_changes: Vec<(SensorNo, Time)>,
}

/// A depot's starts in one outage. Each is the stretch of log time between the readings on either side of it. That holds the time
/// for which the depot was off, and any leap that a fast clock added, and nothing in the log tells the two apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Starts {
    /// In order.
    pub earlier: Vec<(Time, Time)>,
    pub last: (Time, Time),
    /// The last found its clock behind the log, and carried on from the log's end. That lost some of the lead.
    pub is_carried_on: bool,
}

impl Starts {
    /// Where a moment before the last start is in the log. It is `known` by the lead that the log had before all of them, and
    /// `present` by the lead that it has now.
    ///
    /// A clock is wrong by one amount, so the leap is taken to be at the first start that has room for all of it. If none has,
    /// each is taken to have leapt as far as it could. Both guesses err late, so that a rule loses no excursion by them.
    fn place(&self, known: Time, present: Time) -> Time {
        let has_room = |&&(from, to): &&(Time, Time)| to - from >= present - known;
        let leaps = match self.earlier.iter().find(has_room) {
            _ if present <= known => &[],
            Some(leap) => std::slice::from_ref(leap),
            None if has_room(&&self.last) => &[],
            None => &self.earlier[..],
        };
        let past = |time, &(from, to): &(Time, Time)| if from < time { time + (to - from).max(0) } else { time };
        let latest = leaps.iter().fold(known, past);
        if self.is_carried_on { latest } else { latest.min(present.max(known)) }
    }
}

impl Monitor {
    /// Whether a sensor had a period at any log time from `from` to `to`.
    pub fn has_period(&self, sensor: SensorNo, from: Time, to: Time) -> bool {
        let later = &self.period_changes[self.period_changes.partition_point(|it| it.1 < from)..];
        let mut later = later.iter().filter(|it| it.0 == sensor);
        let at_first = self.is_periodic != (later.clone().count() % 2 == 1);
        from <= to && (at_first || later.any(|it| it.1 < to))
    }
}

impl ExcursionRule {
    pub(crate) fn compile(name: &str, text: &RuleText, schema: &Schema) -> Result<ExcursionRule, Flaw> {
        let blame = |key| move |message| Flaw { key, message };
        crate::fleet::check_name("rule", name).map_err(blame("name"))?;
        let condition = sql::parse_condition(&text.when, schema).map_err(blame("when"))?;
        let held_for = duration(&text.held_for).filter(|length| (SHORTEST_FOR..=LONGEST_FOR).contains(length));
        let wrong_length = || format!("`for` is {:?}; use a length from \"5s\" to \"1d\"", text.held_for);
        let held_for = held_for.ok_or_else(wrong_length).map_err(blame("for"))?;
        if text.unit.as_ref().is_some_and(|unit| unit.len() > LONGEST_UNIT || unit.contains(char::is_control)) {
            return Err(blame("unit")(format!("`unit` is not a short symbol; use up to {LONGEST_UNIT} bytes")));
        }
        let terms = RuleTerms { held_for, ..RuleTerms::default() };
        let (name, text) = (name.into(), text.clone());
        let (pinned, later_since, later_until, kept_for, moved_by, late_retired) = Default::default();
        Ok(ExcursionRule {
            name,
            text,
            terms,
            condition,
            pinned,
            later_since,
            later_until,
            kept_for,
            moved_by,
            late_retired,
        })
    }

    /// Its terms in one depot's log time.
    pub fn terms_at(&self, depot: DepotId) -> RuleTerms {
        let since = self.terms.since.max(self.later_since.get(&depot).copied());
        RuleTerms { since, until: self.terms.until.max(self.later_until.get(&depot).copied()), ..self.terms }
    }

    pub fn is_in_force(&self) -> bool {
        self.terms.until.is_none()
    }

    /// Whether a sensor that was retired before this rule may have readings that are logged after its `since`.
    pub fn is_for_retired(&self, depot: DepotId, sensor: SensorNo) -> bool {
        self.late_retired.contains(&(depot, sensor))
    }

    /// A revived sensor is in every rule. However old its readings are, they may be logged again after any `since`.
    fn leaves_out(&self, (id, depot): (DepotId, &DepotEntry), sensor: SensorNo) -> bool {
        depot.retirements.leave_out(&depot.sensors[usize::from(sensor)], self.terms.born, None)
            && !self.is_for_retired(id, sensor)
            && !depot.revived.contains_key(&sensor)
    }

    fn is_for(&self, depot: DepotId) -> bool {
        self.kept_for.is_empty() || self.kept_for.contains(&depot)
    }
}

/// A catalog's rules, ended ones included.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RuleSet {
    pub(crate) by_id: BTreeMap<RuleId, ExcursionRule>,
    next: RuleId,
}

impl RuleSet {
    pub fn get(&self, id: RuleId) -> Option<&ExcursionRule> {
        self.by_id.get(&id)
    }

    /// Whether a rule with this id has ever been made.
    pub fn has_had(&self, id: RuleId) -> bool {
        id < self.next
    }

    pub fn in_force(&self) -> impl Iterator<Item = (RuleId, &ExcursionRule)> {
        self.by_id.iter().map(|(&id, rule)| (id, rule)).filter(|(_, rule)| rule.is_in_force())
    }

    /// Of every rule, ended ones included.
    pub fn terms(&self) -> impl Iterator<Item = RuleTerms> {
        self.by_id.values().map(|rule| rule.terms)
    }

    /// The same at one depot.
    pub fn terms_at(&self, depot: DepotId) -> impl Iterator<Item = RuleTerms> {
        self.by_id.values().map(move |rule| rule.terms_at(depot))
    }

    /// Call after a change of the rule that had the id `ended`, if there was one, and has the id `begun`. `ahead` is the log time
    /// of that change at each depot whose log is ahead. What those have logged by then has been judged by the old rule, and
    /// must not be judged again. A rule with a new name has no such past, and covers all that is logged after its `since`.
    pub fn place_change(&mut self, ended: Option<RuleId>, begun: Option<RuleId>, ahead: BTreeMap<DepotId, Time>) {
        if let Some(rule) = ended.and_then(|id| self.by_id.get_mut(&id)) {
            rule.later_until = rule.later_since.clone();
            rule.later_until.extend(ahead.iter().filter(|&(depot, time)| rule.later_since.get(depot) < Some(time)));
        }
        let Some(begun) = begun else { return };
        let name = &self.by_id[&begun].name;
        if let Some((_, earlier)) = self.by_id.range(..begun).rfind(|(_, it)| it.name == *name) {
            let mut later_since = ahead;
            for (&depot, &until) in &earlier.later_until {
                later_since.entry(depot).and_modify(|since| *since = until.max(*since)).or_insert(until);
            }
            self.by_id.entry(begun).and_modify(|rule| rule.later_since = later_since);
        }
    }

    /// Call for a rule that has just been placed, with the log time at which each retired sensor's depot showed that.
    pub fn take_in_retired(&mut self, id: RuleId, retired_at: &BTreeMap<(DepotId, SensorNo), Time>) {
        let Some(rule) = self.by_id.get_mut(&id) else { return };
        let late = retired_at.iter().filter(|&(&(depot, _), &time)| rule.terms_at(depot).since < Some(time));
        rule.late_retired = late.map(|(&sensor, _)| sensor).collect();
    }

    /// The rules that end in the wrong place in a depot's log, past what is `covered`, each with the right one. The log has had
    /// the times of `run` since the last of its `starts`, and is ahead of the time that dated a rule's end by something within `lead`.
    /// That also gives the likeliest lead, which is used only where the least proves that an end is too early.
    pub fn misplaced_ends(
        &self,
        depot: DepotId,
        covered: Time,
        (starts, run): (&Starts, RangeInclusive<Time>),
        lead: impl Fn(RuleId) -> (RangeInclusive<Millis>, Millis),
    ) -> Vec<(RuleId, Time)> {
        let right_end = |(&id, rule): (&RuleId, &ExcursionRule)| {
            let (ended_at, until) = rule.terms.until.zip(rule.terms_at(depot).until)?;
            let (lead, likeliest) = lead(id);
            let taken = if ended_at + lead.start() > until { likeliest.max(*lead.start()) } else { *lead.start() };
            // Of a rule that ended before this run, it is known only that it had ended by then.
            let latest = (ended_at + lead.end()).max(*run.start()).max(ended_at).max(covered + 1);
            let earliest = match ended_at + taken {
                time if time >= *run.start() => time,
                time => starts.place(until, time).min(*run.start()),
            };
            let end = match until {
                _ if until <= covered || !rule.is_for(depot) || rule.moved_by.contains(&depot) => until,
                _ if until >= earliest => until.min(latest),
                _ => earliest.min(*run.end()).max(until),
            };
            (end != until).then_some((id, end))
        };
        self.by_id.iter().filter_map(right_end).collect()
    }

    pub fn named(&self, name: &str) -> Option<(RuleId, &ExcursionRule)> {
        self.in_force().find(|(_, rule)| rule.name == name)
    }

    /// The ended rules that are still in every layout.
    pub fn awaited(&self) -> impl Iterator<Item = &ExcursionRule> {
        self.by_id.values().filter(|rule| !rule.is_in_force() && rule.kept_for.is_empty())
    }

    fn insert(&mut self, rule: ExcursionRule) -> Result<RuleId, Flaw> {
        let replaced = self.named(&rule.name).map(|(id, _)| id);
        if replaced.is_none() && self.in_force().count() >= MAX_RULES {
            return Err(Flaw { key: "name", message: format!("there are already {MAX_RULES} rules; delete some") });
        }
        if let Some(old) = replaced.and_then(|id| self.by_id.get_mut(&id)) {
            old.terms.until = rule.terms.since;
        }
        self.by_id.insert(self.next, rule);
        self.next += 1;
        Ok(self.next - 1)
    }
}

fn describe_flaw(rule: &str, flaw: &Flaw) -> String {
    format!("rule `{rule}`: {}", flaw.message)
}

impl Catalog {
    /// Gives a catalog that has just been founded its first rules, which cover every reading.
    pub fn with_rules(mut self, rules: &Rules) -> Result<Catalog, Problems> {
        Problems::check(self.found_rules(rules).iter().map(|(name, flaw)| describe_flaw(name, flaw)))?;
        Ok(self)
    }

    pub(crate) fn found_rules<'a>(&mut self, rules: &'a Rules) -> Vec<(&'a str, Flaw)> {
        let mut add = |name, text| self.rules.insert(ExcursionRule::compile(name, text, &self.schema)?);
        rules.iter().filter_map(|(name, text)| Some((name.as_str(), add(name, text).err()?))).collect()
    }

    /// Adds or replaces a rule from `since` on. A replaced rule ends then, unless nothing but its unit differs.
    pub fn put_rule(&mut self, name: &str, text: &RuleText, since: Time) -> Result<RuleId, Problems> {
        let refusal = |flaw| Problems(vec![describe_flaw(name, &flaw)]);
        let mut rule = ExcursionRule::compile(name, text, &self.schema).map_err(refusal)?;
        if let Some((id, old)) = self.rules.named(name)
            && (&old.text.when, old.terms.held_for) == (&text.when, rule.terms.held_for)
        {
            self.version += Version::from(old.text != *text);
            self.rules.by_id.entry(id).and_modify(|old| old.text = rule.text);
            return Ok(id);
        }
        (rule.terms.born, rule.terms.since) = (self.version + 1, Some(since));
        let id = self.rules.insert(rule).map_err(refusal)?;
        self.version += 1;
        Ok(id)
    }

    pub fn delete_rule(&mut self, name: &str, now: Time) -> Option<RuleId> {
        let (id, _) = self.rules.named(name)?;
        self.rules.by_id.entry(id).and_modify(|rule| rule.terms.until = Some(now));
        self.version += 1;
        Some(id)
    }

    /// Forgets the ended rules that no depot has anything more to say about. `is_reported` speaks for the depots in the fleet.
    /// Those that have `left` it may yet come back with what they logged, and each is given with its covered time and version.
    /// Layouts must be compiled again afterwards.
    pub fn retire_rules(&mut self, is_reported: impl Fn(RuleTerms) -> bool, left: &BTreeMap<DepotId, (Time, Version)>) {
        let depots = &self.depots;
        self.rules.by_id.retain(|_, rule| {
            if rule.is_in_force() || !is_reported(rule.terms) {
                return true;
            }
            let owes = |(&id, &(time, version)): (&DepotId, &(Time, Version))| {
                let (depot, born) = (&depots[id as usize], rule.terms.born);
                let is_owed = rule.is_for(id)
                    && (rule.terms_at(id).until > Some(time) || version < born)
                    && (0..depot.sensors.len()).any(|no| !rule.leaves_out((id, depot), no as SensorNo));
                is_owed.then_some(id)
            };
            rule.kept_for = left.iter().filter_map(owes).collect();
            !rule.kept_for.is_empty()
        });
    }

    /// Takes [`RuleSet::misplaced_ends`]. A rule that began where one of them ended begins where that now does, if that is
    /// earlier. It is promised every reading after its `since`, so otherwise the two overlap.
    pub fn move_ends(&mut self, depot: DepotId, ends: Vec<(RuleId, Time)>) {
        self.version += 1;
        for (id, end) in ends {
            let mut rules = self.rules.by_id.range_mut(id..).map(|it| it.1);
            let Some(rule) = rules.next() else { continue };
            let old = rule.terms_at(depot);
            let end = old.since.map_or(end, |since| since.max(end));
            rule.later_until.insert(depot, end);
            rule.moved_by.insert(depot);
            let next = rules
                .find(|it| it.name == rule.name)
                .filter(|it| it.terms_at(depot).since == old.until && Some(end) < old.until);
            if let Some(next) = next {
                next.later_since.insert(depot, end);
            }
        }
    }

    /// The rules as they apply to one depot, in order of id.
    pub fn monitors(&self, depot: DepotId) -> Vec<Monitor> {
        MonitorCompiler::new(self).monitors(depot)
    }

    /// Whether a rule could find an excursion at a depot.
    pub fn applies_at(&self, rule: &ExcursionRule, id: DepotId) -> bool {
        let depot = &self.depots[id as usize];
        let mut sensors = (0..depot.sensors.len()).map(|no| no as SensorNo);
        sensors.any(|no| !rule.leaves_out((id, depot), no) && self.predicate_of(rule, id, no).can_hold())
    }

    /// What a rule's condition comes to for one sensor.
    pub fn predicate_of(&self, rule: &ExcursionRule, depot: DepotId, sensor: SensorNo) -> Predicate {
        if let Some(pinned) = &rule.pinned {
            return pinned.of(depot, sensor);
        }
        rule.condition.residue(&|label| self.label(&self.depots[depot as usize], sensor.into(), label))
    }
}

/// Compiles the rules for one depot after another.
pub(crate) struct MonitorCompiler<'a> {
    catalog: &'a Catalog,
    rules: Vec<(RuleId, &'a ExcursionRule, Residues<'a>)>,
}

impl<'a> MonitorCompiler<'a> {
    pub fn new(catalog: &'a Catalog) -> MonitorCompiler<'a> {
        let rules = catalog.rules.by_id.iter().map(|(&id, it)| (id, it, Residues::new(catalog, &it.condition)));
        MonitorCompiler { catalog, rules: rules.collect() }
    }

    pub fn monitors(&mut self, id: DepotId) -> Vec<Monitor> {
        let (depot, mut monitors) = (&self.catalog.depots[id as usize], Vec::<Monitor>::new());
        for &mut (rule, whole, ref mut residues) in self.rules.iter_mut().filter(|it| it.1.is_for(id)) {
            let (first, terms, pinned) = (monitors.len(), whole.terms_at(id), whole.pinned.as_deref());
            let by_labels = pinned.is_none().then(|| residues.at(depot)).into_iter().flatten();
            for (sensor, predicate) in by_labels.chain(pinned.into_iter().flat_map(|pinned| pinned.at(id))) {
                let entry = &depot.sensors[usize::from(sensor)];
                if whole.leaves_out((id, depot), sensor) {
                    continue;
                }
                let (is_periodic, uploads_every) = (entry.profile().period.is_some(), entry.profile().uploads_every);
                match monitors[first..].iter_mut().find(|it| {
                    (&it.predicate, it.is_periodic, it.uploads_every) == (&predicate, is_periodic, uploads_every)
                }) {
                    Some(monitor) => monitor.sensors.push(sensor),
                    None => {
                        let (sensors, period_changes) = (vec![sensor], Vec::new());
                        monitors.push(Monitor {
                            rule,
                            terms,
                            predicate,
                            is_periodic,
                            uploads_every,
                            sensors,
                            period_changes,
                        });
                    }
                }
            }
        }
        monitors
    }
}

/// What is left of a condition once a sensor's labels are known. It is worked out once for each different row of them.
pub(crate) struct Residues<'a> {
    catalog: &'a Catalog,
    condition: &'a Condition,
    labels: Vec<Label>,
    by_texts: HashMap<Vec<&'a str>, Predicate>,
    /// A quicker way, for a condition that reads only sensors' own labels.
    by_label_set: Option<Vec<Option<Predicate>>>,
}

impl<'a> Residues<'a> {
    pub fn new(catalog: &'a Catalog, condition: &'a Condition) -> Residues<'a> {
        let labels = condition.labels();
        let by_label_set = labels.iter().all(|label| matches!(label, Label::OfSensor(_))).then(Vec::new);
        Residues { catalog, condition, labels, by_texts: HashMap::default(), by_label_set }
    }

    /// Each of a depot's sensors that could satisfy the condition.
    pub fn at(&mut self, depot: &'a DepotEntry) -> impl Iterator<Item = (SensorNo, Predicate)> {
        let Residues { catalog, condition, labels, by_texts, by_label_set } = self;
        (0..depot.sensors.len()).filter_map(move |number| {
            crate::effort::check();
            let text = |label| catalog.label(depot, number, label);
            let predicate = match by_label_set {
                Some(known) => {
                    known.resize(known.len().max(depot.label_sets[number] + 1), None);
                    known[depot.label_sets[number]].get_or_insert_with(|| condition.residue(&text))
                }
                None => by_texts
                    .entry(labels.iter().copied().map(text).collect())
                    .or_insert_with(|| condition.residue(&text)),
            };
            predicate.can_hold().then(|| (number as SensorNo, predicate.clone()))
        })
    }
}
