//! A rule's `unless`: what explains an excursion, as a defrost does. [`crate::explain`] finds the spells.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::condition::{Condition, Label};
use crate::query::duration;
use crate::sql::{self, Schema};
use crate::{Catalog, DepotId, LONGEST_FOR, Millis, Monitor, Predicate, RuleId, SensorNo, Stage};

const DEFAULT_AT_MOST: Millis = 3_600_000;

/// As its author wrote it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UnlessText {
    /// What another sensor satisfies during a spell, written like a query's `WHERE`.
    pub when: String,
    /// The label that the two sensors must have alike, such as `"unit"`.
    pub same: String,
    /// How long an excursion may outlast the spell. By default, not at all.
    #[serde(default)]
    pub grace: Option<String>,
    /// The longest that a spell lasts. By default, an hour.
    #[serde(default)]
    pub at_most: Option<String>,
}

/// As the catalog keeps it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct UnlessClause {
    pub condition: Condition,
    pub same: Label,
    pub grace: Millis,
    pub at_most: Millis,
}

/// As it applies to those of a depot's sensors that have one text in its `same`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unless {
    pub rule: RuleId,
    pub grace: Millis,
    pub at_most: Millis,
    /// Those whose excursions it may explain.
    pub sensors: Vec<SensorNo>,
    /// Those that may have spells, each with what it then satisfies.
    pub causes: Vec<(SensorNo, Predicate)>,
}

impl Unless {
    /// How far past its start a spell can explain anything.
    pub fn reach(&self) -> Millis {
        self.at_most + self.grace
    }

    pub(crate) fn is_sound(&self, sensors: usize) -> bool {
        let mut numbers = self.sensors.iter().chain(self.causes.iter().map(|it| &it.0));
        [self.grace, self.at_most].iter().all(|length| (0..=LONGEST_FOR).contains(length))
            && numbers.all(|&no| usize::from(no) < sensors)
    }
}

impl Stage {
    /// What is left of this news of a spell, for an excursion that was listed while its sensor was in another unit. If its start
    /// `has_moved`, it may have taken in one that this unit explained, so the news can still shorten that.
    pub fn for_another_unit(self, has_moved: bool) -> Option<Stage> {
        self.for_earlier_versions().filter(|_| has_moved)
    }
}

impl UnlessClause {
    pub fn compile(text: &UnlessText, schema: &Schema) -> Result<UnlessClause, String> {
        let length = |key: &str, given: &Option<String>, default: Millis, least: Millis| match given {
            None => Ok(default),
            Some(text) => duration(text)
                .filter(|length| (least..=LONGEST_FOR).contains(length))
                .ok_or_else(|| format!("`{key}` is {text:?}; use a length from \"{}s\" to \"1d\"", least / 1000)),
        };
        let own = (0..schema.sensor_labels.len()).map(Label::OfSensor);
        let all = own.chain((0..schema.depot_labels.len()).map(Label::OfDepot)).chain([Label::Depot]);
        let all = Vec::from_iter(all.filter(|&label| !schema.name(label).is_empty()));
        let same = all.iter().find(|&&label| schema.name(label).eq_ignore_ascii_case(text.same.trim()));
        let no_label = || {
            let names = Vec::from_iter(all.iter().map(|&label| schema.name(label))).join(", ");
            format!("`same` is {:?}, which is no label; use one of {names}", text.same)
        };
        Ok(UnlessClause {
            condition: sql::parse_condition(&text.when, schema)?,
            same: *same.ok_or_else(no_label)?,
            grace: length("grace", &text.grace, 0, 0)?,
            at_most: length("at_most", &text.at_most, DEFAULT_AT_MOST, 1000)?,
        })
    }

    pub fn labels(&self) -> impl Iterator<Item = Label> {
        self.condition.labels().into_iter().chain([self.same])
    }
}

impl Catalog {
    /// The sensors of a depot that could have spells, by their text in `same`. An empty text names no unit, so it joins nothing.
    pub(crate) fn causes(&self, clause: &UnlessClause, id: DepotId) -> BTreeMap<&str, Vec<(SensorNo, Predicate)>> {
        let (depot, mut causes) = (&self.depots[id as usize], BTreeMap::<_, Vec<_>>::new());
        for number in 0..depot.sensors.len() {
            crate::effort::check();
            let text = |label| self.label(depot, number, label);
            let predicate = clause.condition.residue(&text);
            if predicate.can_hold() && !text(clause.same).is_empty() {
                causes.entry(text(clause.same)).or_default().push((number as SensorNo, predicate));
            }
        }
        causes
    }

    /// Whether a rule's `unless` has two numbers in one unit. A relabel can take a sensor to another, and leave its runs whole.
    pub fn are_of_one_unit(&self, rule: RuleId, id: DepotId, [a, b]: [SensorNo; 2]) -> bool {
        let text = |no: SensorNo, same| self.label(&self.depots[id as usize], no.into(), same);
        let clause = self.rules.get(rule).and_then(|it| it.unless.as_ref());
        a == b || clause.is_none_or(|it| text(a, it.same) == text(b, it.same))
    }

    /// For the rule that these are all the `monitors` of.
    pub(crate) fn unless_at(&self, depot: DepotId, monitors: &[Monitor]) -> Vec<Unless> {
        let rule = monitors[0].rule;
        let Some(clause @ &UnlessClause { grace, at_most, same, .. }) = self.rules.by_id[&rule].unless.as_ref() else {
            return Vec::new();
        };
        let blank = |(text, causes)| (text, Unless { rule, grace, at_most, sensors: Vec::new(), causes });
        let mut groups = BTreeMap::from_iter(self.causes(clause, depot).into_iter().map(blank));
        for &sensor in monitors.iter().flat_map(|monitor| &monitor.sensors) {
            let text = self.label(&self.depots[depot as usize], sensor.into(), same);
            groups.entry(text).and_modify(|group| group.sensors.push(sensor));
        }
        groups.into_values().filter(|group| !group.sensors.is_empty()).collect()
    }
}
