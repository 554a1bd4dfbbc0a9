//! A `WHERE`, with its names resolved and its `NOT`s pushed down to the comparisons.
//!
//! A row is kept only if its `WHERE` is true, so once no `NOT` is left, unknown can be read as false throughout. That is
//! all there is to SQL's three-valued logic here.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::expression::Expression;
use crate::parts::Parts;
use crate::predicate::Number;
use crate::{MAX_VALUE, Predicate};

/// A column that holds text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Label {
    Sensor,
    Depot,
    OfSensor(usize),
    OfDepot(usize),
}

/// Which orderings of a column against a constant make a comparison true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Comparison {
    pub less: bool,
    pub equal: bool,
    pub greater: bool,
}

impl Comparison {
    pub const EQ: Comparison = Comparison { less: false, equal: true, greater: false };
    pub const LT: Comparison = Comparison { less: true, equal: false, greater: false };
    pub const GT: Comparison = Comparison::LT.mirrored();

    /// The same comparison with its sides swapped.
    pub const fn mirrored(self) -> Comparison {
        Comparison { less: self.greater, equal: self.equal, greater: self.less }
    }

    pub fn negated_if(self, negate: bool) -> Comparison {
        Comparison { less: self.less != negate, equal: self.equal != negate, greater: self.greater != negate }
    }

    /// The readings whose `column` compares like this with `number`.
    pub fn against(self, column: Number, number: f64) -> Predicate {
        let (equal, greater) = (least(|value| value >= number), least(|value| value > number));
        [(self.less, i64::MIN, equal), (self.equal, equal, greater), (self.greater, greater, i64::MAX)]
            .into_iter()
            .filter(|(accepted, ..)| *accepted)
            .fold(Predicate::constant(false), |whole, (_, from, to)| whole.or(&Predicate::range(column, from, to)))
    }

    pub fn accepts(self, ordering: Ordering) -> bool {
        match ordering {
            Ordering::Less => self.less,
            Ordering::Equal => self.equal,
            Ordering::Greater => self.greater,
        }
    }
}

/// The least count of thousandths whose value passes a rising test. Searching with the same floating-point comparison
/// that SQLite makes leaves no rounding to argue about.
fn least(passes: impl Fn(f64) -> bool) -> i64 {
    let (mut low, mut high) = (-MAX_VALUE, MAX_VALUE + 1);
    while low < high {
        let middle = low + (high - low) / 2;
        if passes(middle as f64 / 1000.0) { high = middle } else { low = middle + 1 }
    }
    low
}

/// What SQLite turns text into when it is compared with a number. `None` if it stays text, which sorts after every number.
pub(crate) fn as_number(text: &str) -> Option<f64> {
    let text = text.trim_matches([' ', '\t', '\n', '\x0b', '\x0c', '\r']);
    let is_decimal = text.bytes().all(|byte| byte.is_ascii_digit() || b"+-.eE".contains(&byte));
    text.parse().ok().filter(|_| is_decimal)
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Condition {
    All(Parts),
    Any(Parts),
    /// Text compares byte by byte, as under SQLite's default collation.
    Text(Label, Comparison, String),
    Numbers(Predicate),
    /// A number compared with a label, as in `value > max_c`.
    Limit(Number, Comparison, Label),
    /// Any other comparison of numbers. It comes to 1 or 0.
    Computed(Expression),
}

impl Condition {
    pub fn constant(holds: bool) -> Condition {
        Condition::Numbers(Predicate::constant(holds))
    }

    /// What is left to decide for a sensor with these labels.
    pub fn residue<'a>(&self, text: &impl Fn(Label) -> &'a str) -> Predicate {
        let (parts, all) = match self {
            Condition::All(parts) => (parts, true),
            Condition::Any(parts) => (parts, false),
            Condition::Text(label, comparison, constant) => {
                return Predicate::constant(comparison.accepts(text(*label).cmp(constant)));
            }
            Condition::Numbers(predicate) => return predicate.clone(),
            Condition::Computed(expression) => return Predicate::computed(expression.residue(text)),
            Condition::Limit(column, comparison, label) => {
                return comparison.against(*column, as_number(text(*label)).unwrap_or(f64::INFINITY));
            }
        };
        let Some(parts) = parts.unless_listed(all, text) else { return Predicate::constant(!all) };
        let mut whole = Predicate::constant(all);
        for part in parts.map(|part| part.residue(text)) {
            if part.is_constant(!all) {
                return part;
            } else if !part.is_constant(all) {
                whole = if all { whole.and(&part) } else { whole.or(&part) };
            }
        }
        whole
    }

    /// The labels that it reads, in order.
    pub fn labels(&self) -> Vec<Label> {
        let mut labels = match self {
            Condition::All(parts) | Condition::Any(parts) => parts.iter().flat_map(Condition::labels).collect(),
            Condition::Text(label, ..) | Condition::Limit(.., label) => vec![*label],
            Condition::Numbers(_) => Vec::new(),
            Condition::Computed(expression) => expression.labels(),
        };
        labels.sort_unstable();
        labels.dedup();
        labels
    }

    /// A range that has every `value` for which it can hold, whatever the labels are.
    pub fn values(&self) -> RangeInclusive<i64> {
        let ends = |parts: &[Condition]| parts.iter().map(|part| part.values().into_inner()).collect::<Vec<_>>();
        let (least, greatest) = match self {
            Condition::All(parts) => {
                ends(parts).into_iter().fold((-MAX_VALUE, MAX_VALUE), |a, b| (a.0.max(b.0), a.1.min(b.1)))
            }
            Condition::Any(parts) => {
                ends(parts).into_iter().fold((i64::MAX, i64::MIN), |a, b| (a.0.min(b.0), a.1.max(b.1)))
            }
            Condition::Numbers(predicate) => return predicate.values(),
            Condition::Text(..) | Condition::Limit(..) | Condition::Computed(_) => (-MAX_VALUE, MAX_VALUE),
        };
        least..=greatest
    }

    pub fn tests_readings(&self) -> bool {
        match self {
            Condition::All(parts) | Condition::Any(parts) => parts.iter().any(Condition::tests_readings),
            Condition::Numbers(predicate) => predicate.can_hold() && !predicate.is_constant(true),
            Condition::Limit(..) | Condition::Computed(_) => true,
            Condition::Text(..) => false,
        }
    }

    pub fn reads_previous(&self) -> bool {
        match self {
            Condition::All(parts) | Condition::Any(parts) => parts.iter().any(Condition::reads_previous),
            Condition::Numbers(predicate) => predicate.reads_previous(),
            Condition::Limit(column, ..) => *column == Number::Previous,
            Condition::Computed(expression) => expression.reads_previous(),
            Condition::Text(..) => false,
        }
    }

    pub fn has_limits(&self) -> bool {
        match self {
            Condition::All(parts) | Condition::Any(parts) => parts.iter().any(Condition::has_limits),
            other => matches!(other, Condition::Limit(..) | Condition::Computed(_)),
        }
    }

    /// Its outcome for a sensor, if the comparisons between texts decide that by themselves.
    pub fn decided_by_text<'a>(&self, text: &impl Fn(Label) -> &'a str) -> Option<bool> {
        let (parts, all) = match self {
            Condition::All(parts) => (parts, true),
            Condition::Any(parts) => (parts, false),
            Condition::Text(label, comparison, constant) => {
                return Some(comparison.accepts(text(*label).cmp(constant)));
            }
            Condition::Numbers(_) | Condition::Limit(..) | Condition::Computed(_) => return None,
        };
        let Some(parts) = parts.unless_listed(all, text) else { return Some(!all) };
        let outcomes: Vec<_> = parts.map(|part| part.decided_by_text(text)).collect();
        if outcomes.contains(&Some(!all)) { Some(!all) } else { (!outcomes.contains(&None)).then_some(all) }
    }

    /// Adds the labels that are used as numbers for a sensor, and are not. With each is whether it is then NULL, as it is in arithmetic.
    pub fn limits_that_are_text<'a>(&self, text: &impl Fn(Label) -> &'a str, found: &mut Vec<(Label, bool)>) {
        match self {
            Condition::All(parts) | Condition::Any(parts) if self.decided_by_text(text).is_none() => {
                let parts = parts.unless_listed(matches!(self, Condition::All(_)), text).into_iter().flatten();
                parts.for_each(|part| part.limits_that_are_text(text, found));
            }
            Condition::Limit(.., label) if as_number(text(*label)).is_none() => found.push((*label, false)),
            Condition::Computed(expression) => expression.leaves().into_iter().for_each(|leaf| match leaf {
                Expression::Test(condition) => condition.limits_that_are_text(text, found),
                Expression::Label(label) | Expression::Limit(label) if as_number(text(*label)).is_none() => {
                    found.push((*label, matches!(leaf, Expression::Label(_))));
                }
                _ => {}
            }),
            _ => {}
        }
    }
}
