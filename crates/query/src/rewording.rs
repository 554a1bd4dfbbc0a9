//! Edits that change how a query or a rule is written, and not what it asks.
//!
//! Replacing a query erases its windows, and replacing a rule cuts its open excursions. Neither may follow from a space, a
//! comment, a letter's case, `"60s"` for `"1m"`, or the order of conditions. So what is compared is what was compiled.

use std::collections::BTreeSet;

use crate::Fold;
use crate::aggregate::Aggregate;
use crate::condition::Condition;
use crate::expression::Expression;
use crate::formula::{Op, Operator};
use crate::{
    Catalog, Edition, Every, ExcursionRule, Millis, Predicate, Problems, Query, QueryId, QueryText, RuleId, RuleText,
    Time, Version, Within,
};

/// How much of two conditions, in characters of their printed forms, is looked at before they are taken to differ.
const EFFORT: usize = 4_000_000;

impl Catalog {
    /// Gives a query new words and a new alarm, if it would ask the same. Otherwise it changes nothing.
    pub fn reword_query(&mut self, name: &str, text: &QueryText) -> Option<QueryId> {
        let parts = Query::compile(name, text, &self.schema).ok()?;
        let (id, old) = self.asked_already(text, &parts, self.edition)?;
        self.version += Version::from(old.text() != parts[0].text());
        for ((_, old), new) in self.queries.range_mut(id..).zip(parts) {
            (old.source, old.alarm, old.compound) = (new.source, new.alarm, new.compound);
        }
        Some(id)
    }

    /// Whether editions differ on whether this would be a rewording.
    pub fn query_rests_on_edition(&self, name: &str, text: &QueryText) -> bool {
        let parts = self.query(name).and_then(|_| Query::compile(name, text, &self.schema).ok());
        parts.is_some_and(|parts| editions_differ(|edition| self.asked_already(text, &parts, edition).is_some()))
    }

    /// The same for a rule.
    pub fn rule_rests_on_edition(&self, name: &str, text: &RuleText) -> bool {
        let both = self.rules.named(name).zip(ExcursionRule::compile(name, text, &self.schema).ok());
        both.is_some_and(|((_, old), new)| editions_differ(|edition| old.means_the_same(&new, edition)))
    }

    /// The query of that name, if it has all that these parts would.
    fn asked_already(&self, text: &QueryText, parts: &[Query], edition: Edition) -> Option<(QueryId, &Query)> {
        let (id, old) = self.query(&parts[0].name)?;
        let reaches_as_far =
            text.start().ok()?.is_none_or(|from| old.since <= Some(from)) || old.text().from == text.from;
        let is_alike = self.queries.range(id..).zip(parts).all(|((_, old), new)| old.means_the_same(new, edition));
        (is_alike && reaches_as_far).then_some((id, old))
    }

    /// About how many past windows would have to be filled in, if this were put `now`.
    pub fn past_windows(&self, name: &str, text: &QueryText, now: Time) -> Result<i64, Problems> {
        let mut parts = Query::compile(name, text, &self.schema).map_err(|flaw| flaw.problems(name))?;
        if self.asked_already(text, &parts, self.edition).is_none() {
            let from = text.start().ok().flatten().map(|from| from.min(now));
            crate::past::begin(&mut parts, from, now, 0).map_err(|flaw| flaw.problems(name))?;
        }
        Ok(parts[0].since.zip(parts[0].rule.every).map_or(0, |(since, every)| ((now - since) / every.length()).max(0)))
    }

    /// Its windows and its `over`, if this would be a new sliding query.
    pub fn new_sliding_row(&self, name: &str, text: &QueryText) -> Option<(Every, Millis)> {
        let parts = Query::compile(name, text, &self.schema).ok()?;
        parts[0].rule.every.zip(parts[0].over).filter(|_| self.asked_already(text, &parts, self.edition).is_none())
    }

    /// Gives a rule new words, a new unit and a new severity, if it would find the same. Otherwise it changes nothing.
    pub fn reword_rule(&mut self, name: &str, text: &RuleText) -> Option<RuleId> {
        let (new, (id, old)) = (ExcursionRule::compile(name, text, &self.schema).ok()?, self.rules.named(name)?);
        if !old.means_the_same(&new, self.edition) {
            return None;
        }
        self.version += Version::from(old.text != new.text);
        self.rules.by_id.entry(id).and_modify(|old| old.text = new.text);
        Some(id)
    }
}

impl ExcursionRule {
    /// Whether they find the same runs and explain them alike, so that at most their `for` differs.
    pub fn has_the_runs_of(&self, other: &ExcursionRule) -> bool {
        self.finds_alike(other, Edition::Present)
    }

    fn means_the_same(&self, other: &ExcursionRule, edition: Edition) -> bool {
        self.terms.held_for == other.terms.held_for && self.finds_alike(other, edition)
    }

    fn finds_alike(&self, other: &ExcursionRule, edition: Edition) -> bool {
        let agree = |old, new| agree(old, new, edition);
        let explains_alike = match (&self.unless, &other.unless) {
            (Some(old), Some(new)) => {
                (old.same, old.grace, old.at_most) == (new.same, new.grace, new.at_most)
                    && agree(&old.condition, &new.condition)
            }
            (old, new) => old == new,
        };
        explains_alike && self.pinned.is_none() && other.pinned.is_none() && agree(&self.condition, &other.condition)
    }
}

impl Query {
    fn means_the_same(&self, other: &Query, edition: Edition) -> bool {
        let agree = |old, new| agree(old, new, edition);
        // Different bounds can round to one allowance. A percentile's and a sliding row's are not in it at all.
        let bounds = |query: &Query| {
            let aliases = query.compound.iter().flat_map(|it| &it.figures).map(|(alias, _)| alias.as_str());
            match (query.text().within, Vec::from_iter(aliases)) {
                _ if query.part > 0 => None,
                (Within::Each(one), _) if one.len() == 1 => one.values().next()?.tolerances(&[""]).ok(),
                (within, aliases) => within.tolerances(if aliases.is_empty() { &[""] } else { &aliases }).ok(),
            }
        };
        let figures = |query: &Query| {
            query.compound.clone().map(|it| (it.ranked_by, Vec::from_iter(it.figures.into_iter().map(|it| it.1))))
        };
        let distinct = |query: &Query| query.group_by.last().copied().filter(|_| query.counts_distinct);
        let terms = |it: &Query| {
            (it.rule, it.allowance, it.held_for, it.over, it.ranking, bounds(it), figures(it), distinct(it))
        };
        let columns = |it: &Query| BTreeSet::from_iter(it.group_by.clone());
        let alike = |old: &Expression, new: &Expression| match edition {
            Edition::Release0_4 => old == new,
            _ => compute_alike(&normal_expression(old), &normal_expression(new)),
        };
        let same_aggregate = match (&self.aggregate, &other.aggregate) {
            (Aggregate::Share { holds, fails }, Aggregate::Share { holds: new_holds, fails: new_fails }) => {
                agree(holds, new_holds) && agree(fails, new_fails)
            }
            (Aggregate::Of(fold, old), Aggregate::Of(new_fold, new)) => fold == new_fold && alike(old, new),
            (Aggregate::Ageing(band, old), Aggregate::Ageing(new_band, new)) => band == new_band && alike(old, new),
            (Aggregate::Plain(Fold::Count), Aggregate::Distinct) => true,
            (old, new) => old == new,
        };
        same_aggregate
            && (terms(self), columns(self)) == (terms(other), columns(other))
            && agree(&self.condition, &other.condition)
    }
}

fn editions_differ(verdict: impl Fn(Edition) -> bool) -> bool {
    verdict(Edition::Release0_4) != verdict(Edition::Present)
}

/// Whether they give the same number for every reading. Each must be a [`normal_expression`].
fn compute_alike(old: &Expression, new: &Expression) -> bool {
    match (old, new) {
        (Expression::Test(old), Expression::Test(new)) => agree(old, new, Edition::Present),
        (Expression::Apply(op, old), Expression::Apply(new_op, new)) => {
            op == new_op && old.iter().zip(new).all(|(old, new)| compute_alike(old, new))
        }
        _ => old == new,
    }
}

/// The same arithmetic, with its conditions [`normal`], and its operands in a fixed order wherever that cannot change a result.
fn normal_expression(expression: &Expression) -> Expression {
    let (op, mut operands) = match expression {
        Expression::Apply(op, operands) => (*op, Vec::from_iter(operands.iter().map(normal_expression))),
        Expression::Test(condition) => return Expression::Test(normal(condition, Edition::Present).into()),
        Expression::Label(_) | Expression::Limit(_) => return expression.clone(),
    };
    let mirrored = match op {
        Op::Arithmetic(Operator::Add | Operator::Multiply) | Op::And | Op::Or => op,
        Op::Compare(comparison) => Op::Compare(comparison.mirrored()),
        _ => return Expression::Apply(op, operands),
    };
    if operands.is_sorted_by_key(|operand| format!("{operand:?}")) {
        return Expression::Apply(op, operands);
    }
    operands.reverse();
    Expression::Apply(mirrored, operands)
}

/// Whether they hold for the same readings, whatever the labels are. It splits them into cases until both read alike.
fn agree(old: &Condition, new: &Condition, edition: Edition) -> bool {
    let normal = |condition: &Condition| normal(condition, edition);
    let (old, new) = (normal(old), normal(new));
    // The old one is what is kept, and it must need no column that the new words do not name.
    if old.labels() != new.labels() {
        return false;
    }
    let (mut cases, mut effort) = (vec![[old, new]], 0);
    while let Some(pair) = cases.pop() {
        if pair[0] == pair[1] {
            continue;
        }
        let leaves = Vec::from_iter(pair.iter().flat_map(tests_of_labels));
        let Some(&first) = leaves.first() else { return false };
        let size = format!("{pair:?}").len();
        let mut add = |outcome: &dyn Fn(&Condition) -> Option<bool>| {
            effort += size;
            cases.extend((effort <= EFFORT).then(|| pair.each_ref().map(|it| normal(&decided(it, outcome)))));
        };
        if let Condition::Text(label, ..) = first {
            let of_label = |leaf: &Condition| match leaf {
                Condition::Text(it, comparison, text) if it == label => Some((*comparison, text.clone())),
                _ => None,
            };
            // Every text compares with the constants as one of these does: the least, a constant, or the next after one.
            let constants = leaves.iter().filter_map(|leaf| of_label(leaf));
            let texts = BTreeSet::from_iter(constants.flat_map(|(_, it)| [String::new(), format!("{it}\0"), it]));
            for text in texts {
                add(&|leaf| of_label(leaf).map(|(it, constant)| it.accepts(text.cmp(&constant))));
            }
        } else {
            let twins = Vec::from_iter(leaves.iter().copied().filter(|&leaf| match (first, leaf) {
                (Condition::Computed(a), Condition::Computed(b)) if edition != Edition::Release0_4 => {
                    a == b || compute_alike(a, b)
                }
                _ => leaf == first,
            }));
            [false, true].into_iter().for_each(|holds| add(&|leaf| twins.contains(&leaf).then_some(holds)));
        }
        if effort > EFFORT {
            return false;
        }
    }
    true
}

fn tests_of_labels(condition: &Condition) -> Vec<&Condition> {
    match condition {
        Condition::All(parts) | Condition::Any(parts) => parts.iter().flat_map(tests_of_labels).collect(),
        Condition::Numbers(_) => Vec::new(),
        leaf => vec![leaf],
    }
}

/// The condition with a constant in place of each comparison that has an `outcome`.
fn decided(condition: &Condition, outcome: &dyn Fn(&Condition) -> Option<bool>) -> Condition {
    let each = |parts: &[Condition]| Vec::from_iter(parts.iter().map(|part| decided(part, outcome))).into();
    match condition {
        Condition::All(parts) => Condition::All(each(parts)),
        Condition::Any(parts) => Condition::Any(each(parts)),
        leaf => outcome(leaf).map_or_else(|| leaf.clone(), Condition::constant),
    }
}

/// The same condition without needless brackets, repeats or constants, and with its parts in a fixed order.
fn normal(condition: &Condition, edition: Edition) -> Condition {
    let (parts, all) = match condition {
        Condition::All(parts) => (parts, true),
        Condition::Any(parts) => (parts, false),
        Condition::Computed(it) if edition != Edition::Release0_4 => return Condition::Computed(normal_expression(it)),
        leaf => return leaf.clone(),
    };
    let mut unread: Vec<_> = parts.iter().map(|part| normal(part, edition)).collect();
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
