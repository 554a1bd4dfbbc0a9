//! What is worth saying about a query that is sound, but probably not what its author meant.

use std::collections::BTreeMap;

use crate::condition::{Condition, Label};
use crate::{Catalog, QueryText, sql};

/// One wrong column can have a different text for every sensor.
const MAX_WARNINGS: usize = 20;

impl Catalog {
    /// Names the labels that a query compares with a number, and that are not numbers. A query that would be refused has none.
    pub fn warnings(&self, text: &QueryText) -> Vec<String> {
        let Ok(parsed) = sql::parse(&text.sql, &self.schema) else { return Vec::new() };
        self.warn_of_labels(&parsed.condition, &parsed.aggregate.conditions())
    }

    /// The conditions in `inner` are looked at only for the sensors that `filter` could accept.
    pub(crate) fn warn_of_labels(&self, filter: &Condition, inner: &[&Condition]) -> Vec<String> {
        if !filter.has_limits() && !inner.iter().any(|condition| condition.has_limits()) {
            return Vec::new();
        }
        // For each label and text, the first sensor that has it and how many do.
        let mut found = BTreeMap::<(Label, &str), (&str, usize)>::new();
        for depot in &self.depots {
            for (number, sensor) in depot.sensors.iter().enumerate().filter(|(_, sensor)| sensor.retired.is_none()) {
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
