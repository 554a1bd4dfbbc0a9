//! What is worth saying about a query that is sound, but probably not what its author meant.

mod misspellings;

use std::collections::BTreeMap;

pub(crate) use self::misspellings::{Usage, collect_constants};
use crate::condition::{Condition, Label, as_number};
use crate::residues::Residues;
use crate::unless::UnlessClause;
use crate::{AlarmText, Catalog, QueryText, RuleText, Zone, sql};

/// One wrong column can have a different text for every sensor.
const MAX_WARNINGS: usize = 20;

pub(crate) struct Warning {
    pub text: String,
    /// The label to blame, and the first sensor that has it.
    pub blames: Option<(Label, String)>,
}

impl From<String> for Warning {
    fn from(text: String) -> Warning {
        Warning { text, blames: None }
    }
}

/// Describes the first few, and counts the `rest`.
pub(crate) fn at_most<T, W: From<String>>(
    all: impl ExactSizeIterator<Item = T>,
    rest: &str,
    describe: impl FnMut(T) -> W,
) -> Vec<W> {
    let more = all.len().checked_sub(MAX_WARNINGS).filter(|&more| more > 0);
    all.take(MAX_WARNINGS).map(describe).chain(more.map(|more| format!("and {more} more {rest}").into())).collect()
}

impl Catalog {
    /// Says if a query matches no sensor, and names the labels that it nearly matches, and those that it compares with a number
    /// and that are not numbers. A query that would be refused has none.
    pub fn warnings(&self, text: &QueryText) -> Vec<String> {
        self.with_slips(&self.conditions_of(text), self.warn_of_query(text))
    }

    /// The same for a rule.
    pub fn rule_warnings(&self, text: &RuleText) -> Vec<String> {
        self.with_slips(&self.conditions_of_rule(text), self.warn_of_rule(text))
    }

    /// A query's `WHERE`, and then any inside its aggregate. There are none if it does not parse.
    pub(crate) fn conditions_of(&self, text: &QueryText) -> Vec<Condition> {
        let Ok(parsed) = sql::parse(&text.sql, &self.schema, Zone::UTC) else { return Vec::new() };
        [parsed.condition].into_iter().chain(parsed.parts.iter().flat_map(|it| it.aggregate.conditions())).collect()
    }

    pub(crate) fn conditions_of_rule(&self, text: &RuleText) -> Vec<Condition> {
        sql::parse_condition(&text.when, &self.schema).into_iter().collect()
    }

    fn with_slips(&self, conditions: &[Condition], others: Vec<Warning>) -> Vec<String> {
        let misses = self.near_misses([conditions]).into_iter();
        let slips = at_most(misses, "labels look like slips", |(_, usage, meant)| usage.describe(self, meant));
        slips.into_iter().chain(others.into_iter().map(|warning| warning.text)).collect()
    }

    /// All but the near misses.
    pub(crate) fn warn_of_query(&self, text: &QueryText) -> Vec<Warning> {
        let [filter, inner @ ..] = &self.conditions_of(text)[..] else { return Vec::new() };
        let mut warnings = self.warn_of(filter, inner);
        if let Some(AlarmText { above: Some(above), below: Some(below) }) = text.alarm
            && above < below
        {
            warnings.push(Warning::from(format!(
                "its alarm always holds, since every value is above {above} or below {below}; for values outside that \
                 range, give above = {below} and below = {above}"
            )));
        }
        warnings
    }

    /// The same for a rule.
    pub(crate) fn warn_of_rule(&self, text: &RuleText) -> Vec<Warning> {
        let [condition] = &self.conditions_of_rule(text)[..] else { return Vec::new() };
        let (mut warnings, mut residues) = (self.warn_of(condition, &[]), Residues::new(self, condition));
        let always = |depot| residues.at(depot).all(|(_, predicate)| predicate.is_constant(true));
        if warnings.is_empty() && self.depots.iter().map(|depot| &**depot).all(always) {
            warnings.push("it holds whatever a sensor reads; check its limits, and AND against OR".to_owned().into());
        }
        let unless = text.unless.as_ref().and_then(|text| UnlessClause::compile(text, &self.schema).ok());
        if warnings.is_empty() && unless.is_some_and(|unless| !self.can_explain(&unless, &mut residues)) {
            let why = "its `unless` can explain nothing; check that the sensors of one unit have one text in `same`";
            warnings.push(why.to_owned().into());
        }
        warnings
    }

    fn can_explain<'a>(&'a self, unless: &UnlessClause, of_rule: &mut Residues<'a>) -> bool {
        self.depots.iter().zip(0..).any(|(depot, id)| {
            let causes = self.causes(unless, id);
            of_rule.at(depot).any(|(sensor, _)| causes.contains_key(self.label(depot, sensor.into(), unless.same)))
        })
    }

    fn warn_of(&self, filter: &Condition, inner: &[Condition]) -> Vec<Warning> {
        let mut residues = Residues::new(self, filter);
        let has_match = self
            .depots
            .iter()
            .any(|depot| residues.at(depot).any(|(sensor, _)| depot.sensors[usize::from(sensor)].retired.is_none()));
        let mut warnings = self.warn_of_labels(filter, inner);
        if !has_match {
            warnings.push("it matches no sensor; check the spelling of the labels in its condition".to_owned().into());
        }
        warnings
    }

    /// The conditions in `inner` are looked at only for the sensors that `filter` could accept.
    fn warn_of_labels(&self, filter: &Condition, inner: &[Condition]) -> Vec<Warning> {
        if !filter.has_limits() && !inner.iter().any(Condition::has_limits) {
            return Vec::new();
        }
        // For each label and text, the first sensor that has it and how many do.
        let mut found = BTreeMap::<((Label, bool), &str), (&str, usize)>::new();
        for depot in &self.depots {
            for (number, sensor) in depot.sensors.iter().enumerate().filter(|(_, sensor)| sensor.retired.is_none()) {
                crate::effort::check();
                let (text, mut labels) = (|label| self.label(depot, number, label), Vec::new());
                if filter.decided_by_text(&text) != Some(false) {
                    inner.iter().chain([filter]).for_each(|it| it.limits_that_are_text(&text, &mut labels));
                }
                labels.sort_unstable();
                labels.dedup();
                labels.into_iter().for_each(|it| found.entry((it, text(it.0))).or_insert((&sensor.name, 0)).1 += 1);
            }
        }
        let describe = |(&((label, is_null), text), &(sensor, count)): (&(_, &str), &(&str, usize))| {
            let others = if count > 1 { format!(" and {} more", count - 1) } else { String::new() };
            let has_comma = as_number(&text.replace(',', ".")).is_some();
            let (column, advice) =
                (self.schema.name(label), if has_comma { "; write it with a point, and no comma" } else { "" });
            let effect = if is_null { "arithmetic on it is NULL" } else { "it is above every value" };
            let text = format!(
                "label `{column}` is '{text}' for sensor `{sensor}`{others}; that is no number, so {effect}{advice}"
            );
            Warning { text, blames: Some((label, sensor.to_owned())) }
        };
        at_most(found.iter(), "labels are not numbers", describe)
    }
}
