//! What is worth saying about a query that is sound, but probably not what its author meant.

use std::collections::BTreeMap;

use crate::condition::{Condition, Label};
use crate::rules::Residues;
use crate::{Catalog, QueryText, RuleText, sql};

/// One wrong column can have a different text for every sensor.
const MAX_WARNINGS: usize = 20;

impl Catalog {
    /// Says if a query matches no sensor, and names the labels that it compares with a number and that are not numbers. A
    /// query that would be refused has none.
    pub fn warnings(&self, text: &QueryText) -> Vec<String> {
        let Ok(parsed) = sql::parse(&text.sql, &self.schema) else { return Vec::new() };
        self.warn_of(&parsed.condition, &parsed.aggregate.conditions())
    }

    /// The same for a rule.
    pub fn rule_warnings(&self, text: &RuleText) -> Vec<String> {
        sql::parse_condition(&text.when, &self.schema).map_or_else(|_| Vec::new(), |it| self.warn_of(&it, &[]))
    }

    fn warn_of(&self, filter: &Condition, inner: &[&Condition]) -> Vec<String> {
        let mut residues = Residues::new(self, filter);
        let has_match = self
            .depots
            .iter()
            .any(|depot| residues.at(depot).any(|(sensor, _)| depot.sensors[usize::from(sensor)].retired.is_none()));
        let mut warnings = self.warn_of_labels(filter, inner);
        if !has_match {
            warnings.push("it matches no sensor; check the spelling of the labels in its condition".to_owned());
        }
        warnings
    }

    /// The conditions in `inner` are looked at only for the sensors that `filter` could accept.
    fn warn_of_labels(&self, filter: &Condition, inner: &[&Condition]) -> Vec<String> {
        if !filter.has_limits() && !inner.iter().any(|condition| condition.has_limits()) {
            return Vec::new();
        }
        // For each label and text, the first sensor that has it and how many do.
        let mut found = BTreeMap::<(Label, &str), (&str, usize)>::new();
        for depot in &self.depots {
            for (number, sensor) in depot.sensors.iter().enumerate().filter(|(_, sensor)| sensor.retired.is_none()) {
                crate::effort::check();
                let (text, mut labels) = (|label| self.label(depot, number, label), Vec::new());
                if filter.decided_by_text(&text) != Some(false) {
                    inner.iter().chain([&filter]).for_each(|it| it.limits_that_are_text(&text, &mut labels));
                }
                labels.sort_unstable();
                labels.dedup();
                labels.into_iter().for_each(|it| found.entry((it, text(it))).or_insert((&sensor.name, 0)).1 += 1);
            }
        }
        let describe = |(&(label, text), &(sensor, count)): (&(Label, &str), &(&str, usize))| {
            let others = if count > 1 { format!(" and {} more", count - 1) } else { String::new() };
            format!(
                "label `{}` is '{text}' for sensor `{sensor}`{others}; that is no number, so it is above every value",
                self.schema.name(label)
            )
        };
        let more = found.len().checked_sub(MAX_WARNINGS).filter(|&more| more > 0);
        let more = more.map(|more| format!("and {more} more labels are not numbers"));
        found.iter().take(MAX_WARNINGS).map(describe).chain(more).collect()
    }
}
