//! Edits that change how a query or a rule is written, and not what it asks.
//!
//! Replacing a query erases its windows, and replacing a rule cuts its open excursions. Neither may follow from a space, a
//! comment, a letter's case, `"60s"` for `"1m"`, or the order of conditions. So what is compared is what was compiled.

use std::collections::BTreeSet;

use crate::aggregate::Aggregate;
use crate::condition::Condition;
use crate::{Catalog, ExcursionRule, Predicate, Query, QueryId, QueryText, RuleId, RuleText, Version, Within};

impl Catalog {
    /// Gives a query new words and a new alarm, if it would ask the same. Otherwise it changes nothing.
    pub fn reword_query(&mut self, name: &str, text: &QueryText) -> Option<QueryId> {
        let new = Query::compile(name, text, &self.schema).ok()?;
        let (&id, old) = self.queries.iter_mut().find(|(_, old)| old.name == name && old.means_the_same(&new))?;
        self.version += Version::from(old.text() != new.text());
        (old.source, old.alarm) = (new.source, new.alarm);
        Some(id)
    }

    /// Gives a rule new words and a new unit, if it would find the same. Otherwise it changes nothing.
    pub fn reword_rule(&mut self, name: &str, text: &RuleText) -> Option<RuleId> {
        let (new, (id, old)) = (ExcursionRule::compile(name, text, &self.schema).ok()?, self.rules.named(name)?);
        if old.terms.held_for != new.terms.held_for || normal(&old.condition) != normal(&new.condition) {
            return None;
        }
        self.version += Version::from(old.text != new.text);
        self.rules.by_id.entry(id).and_modify(|old| old.text = new.text);
        Some(id)
    }
}

impl Query {
    fn means_the_same(&self, other: &Query) -> bool {
        // Different bounds can round to one allowance. A percentile's and a sliding row's are not in it at all.
        let bound = |query: &Query| match query.text().within {
            Within::Absolute(bound) => (false, Some(bound)),
            Within::Text(text) => (true, text.trim().trim_end_matches('%').trim().parse().ok()),
        };
        let terms = |it: &Query| (it.rule, it.allowance, it.held_for, it.over, it.ranking, bound(it));
        let columns = |it: &Query| BTreeSet::from_iter(it.group_by.clone());
        let same_aggregate = match (&self.aggregate, &other.aggregate) {
            (Aggregate::Share { holds, fails }, Aggregate::Share { holds: new_holds, fails: new_fails }) => {
                (normal(holds), normal(fails)) == (normal(new_holds), normal(new_fails))
            }
            (old, new) => old == new,
        };
        same_aggregate
            && (terms(self), columns(self)) == (terms(other), columns(other))
            && normal(&self.condition) == normal(&other.condition)
    }
}

/// The same condition without needless brackets, repeats or constants, and with its parts in a fixed order.
fn normal(condition: &Condition) -> Condition {
    let (parts, all) = match condition {
        Condition::All(parts) => (parts, true),
        Condition::Any(parts) => (parts, false),
        leaf => return leaf.clone(),
    };
    let mut unread: Vec<_> = parts.iter().map(normal).collect();
    let (mut numbers, mut rest) = (Predicate::constant(all), Vec::new());
    while let Some(part) = unread.pop() {
        match part {
            Condition::All(inner) if all => unread.extend(inner.iter().cloned()),
            Condition::Any(inner) if !all => unread.extend(inner.iter().cloned()),
            Condition::Numbers(it) => numbers = if all { numbers.and(&it) } else { numbers.or(&it) },
            other => rest.push(other),
        }
    }
    if rest.is_empty() || numbers.is_constant(!all) {
        return Condition::Numbers(numbers);
    }
    rest.extend((!numbers.is_constant(all)).then_some(Condition::Numbers(numbers)));
    rest.sort_by_cached_key(|part| format!("{part:?}"));
    rest.dedup();
    match rest.len() {
        1 => rest.remove(0),
        _ if all => Condition::All(rest.into()),
        _ => Condition::Any(rest.into()),
    }
}
