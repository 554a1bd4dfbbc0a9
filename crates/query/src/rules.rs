//! Excursion rules: as their authors write them, as the catalog keeps them, and as they are compiled for one depot.
//!
//! No clock says where a rule falls in a depot's log, since any may be wrong. It **starts at the root's cursor** for that depot, as what
//! is logged after a request cannot have been covered before it. It **ends where the depot hears** of its end. So it errs only by
//! listing too much, and by no more than that depot's coverage trailed. An ended rule stays in the catalog until every depot has
//! reported up to there.

use std::collections::{BTreeMap, BTreeSet};

use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

use crate::classes::Classes;
use crate::condition::{Condition, Label};
use crate::pinned::Pinned;
use crate::query::{Flaw, duration};
use crate::residues::Residues;
use crate::sql::{self, Schema};
use crate::unless::UnlessClause;
use crate::{
    Catalog, DepotEntry, DepotId, IdScheme, LONGEST_FOR, Millis, Predicate, Problems, Relabels, SensorNo, Shared, Time,
    UnlessText, Version,
};

/// Never reused: a changed rule gets a new id.
pub type RuleId = u32;
pub type Rules = BTreeMap<String, RuleText>;

/// Every rule costs each depot one test for each reading that it could apply to.
pub const MAX_RULES: usize = 1_000;
/// Ended rules that wait for a depot in the fleet. They are in every layout, so no rule is put while there are more.
pub const MAX_ENDED_RULES: usize = 1_000;
const SHORTEST_FOR: Millis = 5_000;
const LONGEST_UNIT: usize = 16;
const LONGEST_SEVERITY: usize = 32;

/// A rule as its author wrote it, in `rules.toml` or the API.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, utoipa::ToSchema)]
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
    /// One word for alerts to be routed by, such as `"warning"`. By default, `"critical"`.
    #[serde(default)]
    pub severity: Option<String>,
    /// What explains an excursion, so that it does not page.
    #[serde(default)]
    pub unless: Option<UnlessText>,
}

/// JSON leaves out a `severity` or an `unless` that is not given, since a rule's revision is a digest of that. postcard needs every field.
impl Serialize for RuleText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (RuleText { when, held_for, unit, severity, unless }, needs_all) = (self, !serializer.is_human_readable());
        let mut fields = serializer.serialize_struct("RuleText", 5)?;
        fields.serialize_field("when", when)?;
        fields.serialize_field("for", held_for)?;
        fields.serialize_field("unit", unit)?;
        if needs_all || severity.is_some() {
            fields.serialize_field("severity", severity)?;
        }
        if needs_all || unless.is_some() {
            fields.serialize_field("unless", unless)?;
        }
        fields.end()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExcursionRule {
    pub name: String,
    pub text: RuleText,
    /// Its `since` is the one that operators are shown. [`ExcursionRule::terms_at`] has each depot's.
    pub terms: RuleTerms,
    /// When it was changed or deleted, by the roots' time.
    pub ended_at: Option<Time>,
    pub(crate) condition: Condition,
    pub(crate) unless: Option<UnlessClause>,
    /// Stands in for the condition of an ended rule, once a column that it reads has been dropped.
    pub(crate) pinned: Option<Shared<Pinned>>,
    /// By depot, how far it was covered when the rule was made. One that has joined since has logged nothing before that.
    starts: Shared<Vec<Time>>,
    /// Once only some depots have yet to report to its end, and none of them can be waited for, those depots. No other is given it.
    kept_for: BTreeSet<DepotId>,
}

/// All that a depot needs to know of a rule, apart from its condition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleTerms {
    pub held_for: Millis,
    /// The catalog version that added it.
    pub born: Version,
    /// For a rule that was added later: it covers the runs that have a reading logged after this, or are confirmed after it.
    pub since: Option<Time>,
    /// The catalog version that changed or deleted it. Nothing counts that a depot has logged since it heard of that.
    pub ended: Option<Version>,
}

impl RuleTerms {
    /// The version that began it, or else ended it.
    pub fn version(self) -> Version {
        self.ended.unwrap_or(self.born)
    }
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
    /// A run goes on through a relabel just if the numbers before and after it are both here.
    pub sensors: Vec<SensorNo>,
    /// Each last log time before one of them gained or lost its period, oldest first. Only their depot knows these.
    #[serde(skip)]
    pub period_changes: Vec<(SensorNo, Time)>,
    /// The same of `uploads_every`, in order.
    #[serde(skip)]
    pub former_waits: Vec<FormerWait>,
}

/// The `uploads_every` that a sensor had up to a log time, and no longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormerWait {
    pub sensor: SensorNo,
    pub until: Time,
    pub uploads_every: Option<Millis>,
}

impl Monitor {
    /// Oldest first.
    pub fn former_waits_of(&self, sensor: SensorNo) -> &[FormerWait] {
        let from = &self.former_waits[self.former_waits.partition_point(|it| it.sensor < sensor)..];
        &from[..from.partition_point(|it| it.sensor == sensor)]
    }

    /// A sensor's, at a log time.
    pub(crate) fn uploads_every_at(&self, sensor: SensorNo, time: Time) -> Option<Millis> {
        let former = self.former_waits_of(sensor).iter().find(|it| time <= it.until);
        former.map_or(self.uploads_every, |it| it.uploads_every)
    }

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
        let is_in_word = |it: char| it.is_alphanumeric() || matches!(it, '_' | '-');
        let is_word = |text: &String| (1..=LONGEST_SEVERITY).contains(&text.len()) && text.chars().all(is_in_word);
        if !text.severity.as_ref().is_none_or(is_word) {
            return Err(blame("severity")("`severity` is not one short word; use one such as \"warning\"".into()));
        }
        let unless = text.unless.as_ref().map(|text| UnlessClause::compile(text, schema)).transpose();
        let unless = unless.map_err(|why| format!("in `unless`, {why}")).map_err(blame("unless"))?;
        let terms = RuleTerms { held_for, ..RuleTerms::default() };
        let (name, text) = (name.into(), text.clone());
        let (ended_at, pinned, starts, kept_for) = Default::default();
        Ok(ExcursionRule { name, text, terms, ended_at, condition, unless, pinned, starts, kept_for })
    }

    pub(crate) fn reads(&self, label: Label) -> bool {
        self.unless.iter().flat_map(UnlessClause::labels).chain(self.condition.labels()).any(|it| it == label)
    }

    /// Its terms in one depot's log time.
    pub fn terms_at(&self, depot: DepotId) -> RuleTerms {
        RuleTerms { since: self.starts.get(depot as usize).copied().or(self.terms.since), ..self.terms }
    }

    fn end(&mut self, version: Version, time: Option<Time>) {
        (self.terms.ended, self.ended_at) = (Some(version), time);
    }

    pub fn is_in_force(&self) -> bool {
        self.terms.ended.is_none()
    }

    /// A retired sensor is in every rule for as long as its depot reports. A clone, an old image or a broker may have readings of its
    /// to log after any `since`.
    fn leaves_out(&self, depot: &DepotEntry, sensor: SensorNo) -> bool {
        depot.retirements.went_with_depot(&depot.sensors[usize::from(sensor)], self.terms.born)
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
    #[serde(default)]
    pub ids: IdScheme,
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
        self.all().filter(|(_, rule)| rule.is_in_force())
    }

    /// Of every rule, ended ones included.
    pub fn terms(&self) -> impl Iterator<Item = RuleTerms> {
        self.by_id.values().map(|rule| rule.terms)
    }

    /// Ended ones included.
    pub fn all(&self) -> impl Iterator<Item = (RuleId, &ExcursionRule)> {
        self.by_id.iter().map(|(&id, rule)| (id, rule))
    }

    /// Call for a rule that has just been put, with how far each depot is covered.
    pub fn start(&mut self, id: RuleId, covered_to: Vec<Time>) {
        self.by_id.entry(id).and_modify(|rule| rule.starts = covered_to.into());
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
            old.end(rule.terms.born, rule.terms.since);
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

    /// Adds or replaces a rule from `since` on. A replaced rule ends then, unless only its unit or its severity differs.
    pub fn put_rule(&mut self, name: &str, text: &RuleText, since: Time) -> Result<RuleId, Problems> {
        let refusal = |flaw| Problems(vec![describe_flaw(name, &flaw)]);
        let mut rule = ExcursionRule::compile(name, text, &self.schema).map_err(refusal)?;
        if let Some((id, old)) = self.rules.named(name)
            && (&old.text.when, old.terms.held_for, &old.unless) == (&text.when, rule.terms.held_for, &rule.unless)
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
        self.version += 1;
        self.rules.by_id.entry(id).and_modify(|rule| rule.end(self.version, Some(now)));
        Some(id)
    }

    /// Forgets the ended rules that no depot has anything more to say about. One that `has_left` the fleet is not waited for, but may yet
    /// come back with what it `owes`. Layouts must be compiled again afterwards.
    pub fn retire_rules(&mut self, owes: impl Fn(DepotId, RuleTerms) -> bool, has_left: impl Fn(DepotId) -> bool) {
        let depots = &self.depots;
        self.rules.by_id.retain(|_, rule| {
            let owing = (0..depots.len() as DepotId).filter(|&id| rule.is_for(id) && owes(id, rule.terms));
            if rule.is_in_force() || !owing.clone().all(&has_left) {
                return true;
            }
            let has_sensors =
                |depot: &DepotEntry| (0..depot.sensors.len()).any(|no| !rule.leaves_out(depot, no as SensorNo));
            rule.kept_for = owing.filter(|&id| has_sensors(&depots[id as usize])).collect();
            !rule.kept_for.is_empty()
        });
    }

    /// The rules as they apply to one depot, in order of id.
    pub fn monitors(&self, depot: DepotId) -> Vec<Monitor> {
        MonitorCompiler::new(self).monitors(depot, &Classes::of(&self.depots[depot as usize]))
    }

    /// Whether a rule could find an excursion at a depot.
    pub fn applies_at(&self, rule: &ExcursionRule, id: DepotId) -> bool {
        let depot = &self.depots[id as usize];
        let mut sensors = (0..depot.sensors.len()).map(|no| no as SensorNo);
        sensors.any(|no| !rule.leaves_out(depot, no) && self.predicate_of(rule, id, no).can_hold())
    }

    /// The numbers of a sensor's stay that its runs under a rule go on through, oldest first. A relabel cuts a run only if the rule reads
    /// a label that it has changed.
    pub fn run_numbers<'a>(
        &self,
        rule: &ExcursionRule,
        (id, relabels): (DepotId, &'a Relabels),
        sensor: &'a SensorNo,
    ) -> &'a [SensorNo] {
        if let only @ [_] = relabels.stay(sensor) {
            return only;
        }
        self.parts_of_stay(rule, id, relabels.stay(sensor))
            .find(|it| it.contains(sensor))
            .expect("a sensor is in its own stay")
    }

    /// The [`Catalog::run_numbers`] of all of a stay.
    fn parts_of_stay<'a>(
        &self,
        rule: &ExcursionRule,
        id: DepotId,
        stay: &'a [SensorNo],
    ) -> impl Iterator<Item = &'a [SensorNo]> {
        let labels = rule.condition.labels();
        let text = move |no: SensorNo, label| self.label(&self.depots[id as usize], no.into(), label);
        stay.chunk_by(move |&a, &b| match &rule.pinned {
            Some(pinned) => pinned.of(id, a) == pinned.of(id, b),
            None => labels.iter().all(|&label| text(a, label) == text(b, label)),
        })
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

    pub fn monitors(&mut self, id: DepotId, classes: &Classes) -> Vec<Monitor> {
        let (depot, mut monitors) = (&self.catalog.depots[id as usize], Vec::<Monitor>::new());
        let relabels = self.catalog.relabels_at(id);
        // A working sensor that has never been relabelled goes where the last of its class did, if it is read as often.
        let pace = |(no, sensor): (SensorNo, &crate::Sensor)| {
            let is_plain = sensor.retired.is_none() && relabels.stay(&no).len() == 1;
            is_plain.then(|| (sensor.profile().period.is_some(), sensor.profile().uploads_every))
        };
        let paces = Vec::from_iter((0..=SensorNo::MAX).zip(&depot.sensors).map(pace));
        for &mut (rule, whole, ref mut residues) in self.rules.iter_mut().filter(|it| it.1.is_for(id)) {
            crate::effort::check();
            let (first, terms, pinned) = (monitors.len(), whole.terms_at(id), whole.pinned.as_deref());
            let by_class = (pinned.is_none() && !residues.reads(Label::Sensor)).then_some(classes);
            // Each is of a sensor, or else of a class.
            let predicates = match (pinned, by_class) {
                (Some(pinned), _) => Vec::from_iter(pinned.at(id)),
                (_, Some(classes)) => residues.among(depot, classes.firsts.iter().copied()),
                _ => residues.among(depot, 0..depot.sensors.len() as SensorNo),
            };
            if predicates.is_empty() {
                continue;
            }
            let owners = predicates.iter().map(|it| it.0);
            let mut of_owner = Vec::with_capacity(owners.clone().max().map_or(0, |last| usize::from(last) + 1));
            for &(owner, predicate) in &predicates {
                of_owner.resize(usize::from(owner) + 1, (predicate, None, None));
            }
            // By number, for each stay that has been met: the first and the last of its run numbers, and the number before it.
            let mut in_stays = BTreeMap::new();
            for sensor in by_class.map_or_else(|| owners.clone().collect(), |classes| classes.sensors(owners.clone())) {
                let owner = by_class.map_or(sensor, |classes| classes.of_sensor[usize::from(sensor)]);
                // It also has the first monitor with that predicate, which need not be compared again.
                let (predicate, ref mut alike, ref mut last_plain) = of_owner[usize::from(owner)];
                let pace = paces[usize::from(sensor)];
                if let Some((_, place)) = last_plain.filter(|it: &(_, usize)| Some(it.0) == pace) {
                    monitors[place].sensors.push(sensor);
                    continue;
                }
                *alike = alike.or_else(|| monitors[first..].iter().position(|it| it.predicate == *predicate));
                let stay = relabels.stay(&sensor);
                if stay.len() > 1 && !in_stays.contains_key(&sensor) {
                    let mut before = None;
                    for part in self.catalog.parts_of_stay(whole, id, stay) {
                        let ends = (part[0], part[part.len() - 1]);
                        in_stays.extend(part.iter().map(|&no| (no, (ends, before.replace(no)))));
                    }
                }
                let ((start, last), before) = in_stays.get(&sensor).copied().unwrap_or(((sensor, sensor), None));
                let entry = &depot.sensors[usize::from(last)];
                if whole.leaves_out(depot, last) {
                    continue;
                }
                let (is_periodic, uploads_every) = (entry.profile().period.is_some(), entry.profile().uploads_every);
                let found = monitors[first..].iter().enumerate().position(|(place, it)| {
                    (Some(place) == *alike || it.predicate == *predicate)
                        && (it.is_periodic, it.uploads_every) == (is_periodic, uploads_every)
                        && before.is_none_or(|no| it.sensors.binary_search(&no).is_ok() == (start != sensor))
                });
                *last_plain = pace.map(|pace| (pace, found.map_or(monitors.len(), |place| first + place)));
                match found {
                    Some(place) => monitors[first + place].sensors.push(sensor),
                    None => {
                        let (sensors, (period_changes, former_waits)) = (vec![sensor], Default::default());
                        monitors.push(Monitor {
                            rule,
                            terms,
                            predicate: predicate.clone(),
                            is_periodic,
                            uploads_every,
                            sensors,
                            period_changes,
                            former_waits,
                        });
                    }
                }
            }
        }
        monitors
    }
}
