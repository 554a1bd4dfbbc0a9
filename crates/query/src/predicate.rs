//! Conditions on `value` and `previous`, in a canonical form.
//!
//! A condition that compares columns only with constants is a step function of `value` whose steps are step
//! functions of `previous`. With equal neighbours merged, two conditions that hold for the same readings are equal as
//! data. So `==` finds twins, and also tells whether a condition could ever hold.
//!
//! Each step also says what a reading there contributes to the aggregate, which is how one fold serves several aggregates.
//! Whatever steps cannot express, such as arithmetic, is left in them as a [`Formula`]. Such a step is taken to be one that could hold.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::condition::Comparison;
use crate::formula::{Formula, Op};
use crate::{Logged, MAX_VALUE, Numbered, Reading, Time};

/// Stands for a `previous` that is NULL: one below every real value.
const NULL: i64 = -MAX_VALUE - 1;

/// A column that holds a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Number {
    Value,
    Previous,
}

impl Number {
    pub fn op(self) -> Op {
        match self {
            Number::Value => Op::Value,
            Number::Previous => Op::Previous,
        }
    }
}

/// All that a predicate needs to know of a reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sample {
    pub time: Time,
    /// In thousandths.
    pub value: i64,
}

impl From<Reading> for Sample {
    fn from(Reading { time, value, .. }: Reading) -> Sample {
        Sample { time, value }
    }
}

impl From<Logged> for Sample {
    fn from(Logged { time, value, .. }: Logged) -> Sample {
        Sample { time, value }
    }
}

impl From<Numbered> for Sample {
    fn from(reading: Numbered) -> Sample {
        reading.logged.into()
    }
}

/// What a reading contributes. Depots keep layouts on disk, where the first two are written as `false` and `true` are.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Term {
    /// It does not satisfy the `WHERE`. With any other term but the last, it does.
    Rejected,
    Value,
    /// Nothing, as with a NULL in SQL.
    Null,
    Zero,
    One,
    /// The seconds since its sensor's reading before.
    Elapsed,
    Computed(Arc<Computed>),
    /// No reading's. It stands beyond every value, and has the bits of [`Predicate::apart_from`].
    Apart(Arc<[u8]>),
}

/// A reading satisfies the `WHERE` just `when` this is true of it.
#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Computed {
    when: Formula,
    gives: Formula,
}

impl Term {
    pub fn of(gives: Formula) -> Term {
        Term::computed(Formula::constant(1.0), gives)
    }

    fn computed(when: Formula, gives: Formula) -> Term {
        match when.as_constant() {
            Some(truth) if truth != 1.0 || gives.ops() == [Op::Value] => Term::value_if(truth == 1.0),
            _ => Term::Computed(Computed { when, gives }.into()),
        }
    }

    fn when(&self) -> Formula {
        self.as_computed().map_or_else(|| Formula::constant(self.holds().into()), |it| it.when.clone())
    }

    fn gives(&self) -> Formula {
        match self {
            Term::Rejected | Term::Null | Term::Apart(_) => Formula::constant(f64::NAN),
            Term::Value => Formula::new(Op::Value, &[]),
            Term::Zero => Formula::constant(0.0),
            Term::One => Formula::constant(1.0),
            Term::Elapsed => Formula::new(Op::Elapsed, &[]),
            Term::Computed(computed) => computed.gives.clone(),
        }
    }

    fn as_computed(&self) -> Option<&Computed> {
        if let Term::Computed(computed) = self { Some(computed) } else { None }
    }

    /// `joiner` is [`Op::And`] or [`Op::Or`].
    fn join(&self, joiner: Op, other: &Term) -> Term {
        match (self.as_computed().or(other.as_computed()), joiner) {
            (None, Op::And) => Term::value_if(self.holds() && other.holds()),
            (None, _) => Term::value_if(self.holds() || other.holds()),
            (Some(_), _) => {
                crate::effort::check();
                Term::computed(Formula::new(joiner, &[&self.when(), &other.when()]), Term::Value.gives())
            }
        }
    }

    fn value_if(holds: bool) -> Term {
        if holds { Term::Value } else { Term::Rejected }
    }

    /// Or, if it is computed, whether it may.
    fn holds(&self) -> bool {
        !matches!(self, Term::Rejected)
    }
}

/// A value that readings should stay below if it `is_upper`, and otherwise above. In thousandths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit {
    pub is_upper: bool,
    pub value: i64,
}

/// The pairs of `value` and `previous`, in thousandths, for which a `WHERE` is true, and what each contributes.
///
/// Every depot's layout has much the same ones, so copies share their steps.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Predicate(Arc<Steps<Steps<Term>>>);

impl Predicate {
    pub(crate) fn constant(holds: bool) -> Predicate {
        Predicate(Steps::flat(Steps::flat(Term::value_if(holds))).into())
    }

    /// True where `from <= column < to`, and so never for NULL.
    pub(crate) fn range(column: Number, from: i64, to: i64) -> Predicate {
        let from = from.max(-MAX_VALUE);
        match column {
            Number::Value => {
                Predicate(Steps::heartbeat(-MAX_VALUE, from, to, |it| Steps::flat(Term::value_if(it))).into())
            }
            Number::Previous => Predicate(Steps::flat(Steps::heartbeat(NULL, from, to, Term::value_if)).into()),
        }
    }

    pub(crate) fn is_null(column: Number) -> Predicate {
        match column {
            Number::Value => Predicate::constant(false),
            Number::Previous => Predicate(Steps::flat(Steps::heartbeat(NULL, NULL, NULL + 1, Term::value_if)).into()),
        }
    }

    /// True where a formula is. One that only compares a column with a constant becomes steps.
    pub(crate) fn computed(when: Formula) -> Predicate {
        let column = |op: Op| [Number::Value, Number::Previous].into_iter().find(|it| it.op() == op);
        match *when.ops() {
            [op, Op::Constant(bits), Op::Compare(comparison)] if let Some(column) = column(op) => {
                comparison.against(column, f64::from_bits(bits))
            }
            [Op::Constant(bits), op, Op::Compare(comparison)] if let Some(column) = column(op) => {
                comparison.mirrored().against(column, f64::from_bits(bits))
            }
            _ => Predicate(Steps::flat(Steps::flat(Term::computed(when, Term::Value.gives()))).into()),
        }
    }

    /// 1 where it holds, and otherwise 0.
    pub(crate) fn as_truth(&self) -> Formula {
        self.0.as_formula(Op::Value, |strip| strip.as_formula(Op::Previous, Term::when))
    }

    pub(crate) fn and(&self, other: &Predicate) -> Predicate {
        self.zip(other, |a, b| a.join(Op::And, b))
    }

    pub(crate) fn or(&self, other: &Predicate) -> Predicate {
        self.zip(other, |a, b| a.join(Op::Or, b))
    }

    /// The same condition, under which the readings that also satisfy `other` contribute `term`.
    pub(crate) fn giving(&self, term: Term, other: &Predicate) -> Predicate {
        self.zip(other, |a, b| match a.as_computed().or(b.as_computed()) {
            _ if !(a.holds() && b.holds()) => a.clone(),
            None => term.clone(),
            Some(_) => Term::computed(a.when(), Formula::new(Op::Choose, &[&b.when(), &term.gives(), &a.gives()])),
        })
    }

    /// The same for one number of a relabelled sensor. Each of `others` says whether the number at that place in its stay is in another
    /// group, so that none of its readings is this one's `previous`. It is for a layout, and cannot be joined to another.
    pub(crate) fn apart_from(&self, others: &[bool]) -> Predicate {
        let bits = others.chunks(8).map(|some| some.iter().rfold(0, |bits, &is_other| bits << 1 | u8::from(is_other)));
        let mut steps = Steps::clone(&self.0);
        steps.cuts.push((i64::MAX, Steps::flat(Term::Apart(bits.collect()))));
        Predicate(steps.into())
    }

    /// As it was before [`Predicate::apart_from`].
    pub(crate) fn without_apart(&self) -> Predicate {
        let mut plain = self.clone();
        if self.is_apart_from_any() {
            Arc::make_mut(&mut plain.0).cuts.pop();
        }
        plain
    }

    fn apart(&self) -> Option<&[u8]> {
        if let Term::Apart(bits) = &self.0.cuts.last()?.1.first { Some(bits) } else { None }
    }

    pub(crate) fn is_apart_from_any(&self) -> bool {
        self.apart().is_some()
    }

    pub(crate) fn is_apart_from(&self, place: usize) -> bool {
        self.apart().and_then(|bits| bits.get(place / 8)).is_some_and(|bits| bits >> (place % 8) & 1 == 1)
    }

    fn zip(&self, other: &Predicate, join: impl Fn(&Term, &Term) -> Term) -> Predicate {
        Predicate(self.0.zip(&other.0, |a, b| a.zip(b, &join)).into())
    }

    /// The most bytes that it takes in a layout.
    pub(crate) fn most_bytes(&self) -> usize {
        let of_steps = self.0.levels().map(|strip| 12 + 7 * strip.cuts.len());
        of_steps.chain(self.formulas().map(Formula::most_bytes)).chain(self.apart().map(<[u8]>::len)).sum()
    }

    fn terms(&self) -> impl Iterator<Item = &Term> {
        self.0.levels().flat_map(Steps::levels)
    }

    fn formulas(&self) -> impl Iterator<Item = &Formula> {
        self.terms().filter_map(Term::as_computed).flat_map(|it| [&it.when, &it.gives])
    }

    /// Of all its formulas, and one for each step that gives `elapsed`.
    pub(crate) fn ops(&self) -> impl Iterator<Item = &Op> {
        let elapsed = self.terms().filter(|term| **term == Term::Elapsed).map(|_| &Op::Elapsed);
        self.formulas().flat_map(Formula::ops).chain(elapsed)
    }

    /// From the least to the greatest `value` for which it can hold.
    pub(crate) fn values(&self) -> RangeInclusive<i64> {
        let Steps { first, cuts } = &*self.0;
        let never = Steps::flat(Term::Rejected);
        let least = if *first == never { cuts.first().map_or(i64::MAX, |cut| cut.0) } else { -MAX_VALUE };
        let greatest =
            if *self.0.at(MAX_VALUE) == never { cuts.last().map_or(i64::MIN, |cut| cut.0 - 1) } else { MAX_VALUE };
        least..=greatest
    }

    /// Whether some readings satisfy it and yet contribute nothing.
    pub fn has_nulls(&self) -> bool {
        let is_null = |computed: &Computed| computed.gives.ops() == [Op::NULL];
        self.terms().any(|term| *term == Term::Null || term.as_computed().is_some_and(is_null))
    }

    /// The limit that `value` is past, if this can hold for `value` and for everything beyond it, but not for all values.
    pub fn limit_passed_by(&self, value: i64) -> Option<Limit> {
        let (Steps { first, cuts }, never) = (&*self.0, Steps::flat(Term::Rejected));
        // `> 8` and `>= 8` both have the limit 8, though their cuts differ by a thousandth.
        let limit = |is_upper, cut: i64| Limit { is_upper, value: if (cut - 1) % 10 == 0 { cut - 1 } else { cut } };
        let is_never = |place: usize| *place.checked_sub(1).map_or(first, |place| &cuts[place].1) == never;
        let (lowest, highest) =
            ((0..=cuts.len()).find(|&it| is_never(it))?, (0..=cuts.len()).rfind(|&it| is_never(it))?);
        let above = cuts.get(highest).filter(|cut| value >= cut.0).map(|cut| limit(true, cut.0));
        let below = lowest.checked_sub(1).map(|place| cuts[place].0).filter(|&cut| value < cut);
        above.or(below.map(|cut| limit(false, cut)))
    }

    pub fn can_hold(&self) -> bool {
        !self.is_constant(false)
    }

    pub(crate) fn is_constant(&self, holds: bool) -> bool {
        self.0.cuts.is_empty() && self.0.first.cuts.is_empty() && self.0.first.first == Term::value_if(holds)
    }

    pub(crate) fn reads_previous(&self) -> bool {
        self.0.levels().any(|strip| !strip.cuts.is_empty()) || self.formulas().any(Formula::reads_previous)
    }

    #[inline]
    pub fn holds(&self, reading: impl Into<Sample>, previous: Option<impl Into<Sample>>) -> bool {
        let (reading, previous) = (reading.into(), previous.map(Into::into));
        let term = self.at(reading, previous);
        term.as_computed().map_or(term.holds(), |it| it.when.of(reading, previous) == 1.0)
    }

    /// What a reading contributes, in thousandths.
    #[inline]
    pub(crate) fn term(&self, reading: impl Into<Sample>, previous: Option<impl Into<Sample>>) -> Option<i64> {
        let (reading, previous) = (reading.into(), previous.map(Into::into));
        match self.at(reading, previous) {
            Term::Rejected | Term::Null | Term::Apart(_) => None,
            Term::Value => Some(reading.value),
            Term::Zero => Some(0),
            Term::One => Some(1000),
            Term::Elapsed => previous.map(|previous| reading.time - previous.time),
            Term::Computed(it) if it.when.of(reading, previous) == 1.0 => it.gives.term(reading, previous),
            Term::Computed(_) => None,
        }
    }

    #[inline]
    fn at(&self, reading: Sample, previous: Option<Sample>) -> &Term {
        self.0.at(reading.value).at(previous.map_or(NULL, |previous| previous.value))
    }
}

/// A function that is `first` up to its first cut, and then each cut's value from that cut on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Steps<T> {
    first: T,
    /// Rising, inside the domain, and each different from the step before it.
    cuts: Vec<(i64, T)>,
}

impl<T: PartialEq> Steps<T> {
    fn flat(first: T) -> Steps<T> {
        Steps { first, cuts: Vec::new() }
    }

    /// `level(true)` over `from..to` and `level(false)` elsewhere, in a domain that starts at `least`.
    fn heartbeat(least: i64, from: i64, to: i64, level: impl Fn(bool) -> T) -> Steps<T> {
        let at = |x| level((from..to).contains(&x));
        Steps::sample(at(least), [from, to].into_iter().filter(|&x| least < x && x <= MAX_VALUE).collect(), at)
    }

    fn zip(&self, other: &Steps<T>, join: impl Fn(&T, &T) -> T) -> Steps<T> {
        let places = self.cuts.iter().chain(&other.cuts).map(|&(x, _)| x).collect();
        Steps::sample(join(&self.first, &other.first), places, |x| join(self.at(x), other.at(x)))
    }

    /// The canonical form of a function that changes only at `places`.
    fn sample(first: T, mut places: Vec<i64>, at: impl Fn(i64) -> T) -> Steps<T> {
        places.sort_unstable();
        let mut steps = Steps::flat(first);
        for x in places {
            let level = at(x);
            if level != *steps.at(x) {
                steps.cuts.push((x, level));
            }
        }
        steps
    }

    /// The same function of a column. No comparison with NULL is true, so that gets the first step.
    fn as_formula(&self, column: Op, level: impl Fn(&T) -> Formula) -> Formula {
        let (column, at_least) = (Formula::new(column, &[]), Op::Compare(Comparison::LT.negated_if(true)));
        self.cuts.iter().fold(level(&self.first), |below, (cut, step)| {
            let is_past = Formula::new(at_least, &[&column, &Formula::constant(*cut as f64 / 1000.0)]);
            Formula::new(Op::Choose, &[&is_past, &level(step), &below])
        })
    }

    fn levels(&self) -> impl Iterator<Item = &T> {
        std::iter::once(&self.first).chain(self.cuts.iter().map(|(_, level)| level))
    }

    #[inline]
    fn at(&self, x: i64) -> &T {
        self.cuts[..self.cuts.partition_point(|&(cut, _)| cut <= x)].last().map_or(&self.first, |(_, level)| level)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_is_found_only_where_everything_beyond_it_holds() {
        let value = |from, to| Predicate::range(Number::Value, from, to);
        let outside = value(i64::MIN, 2000).or(&value(8001, i64::MAX));
        assert_eq!(outside.limit_passed_by(9000), Some(Limit { is_upper: true, value: 8000 }));
        assert_eq!(outside.limit_passed_by(0), Some(Limit { is_upper: false, value: 2000 }));
        assert_eq!(outside.limit_passed_by(5000).or(value(1000, 1001).limit_passed_by(1000)), None);
    }

    #[test]
    fn conditions_that_hold_for_the_same_readings_are_equal() {
        let value = |from, to| Predicate::range(Number::Value, from, to);
        assert_eq!(value(0, 5).or(&value(5, 9)), value(0, 9));
        assert!(value(0, 5).and(&value(5, 9)).is_constant(false));
        assert!(value(i64::MIN, 5).or(&value(5, i64::MAX)).is_constant(true));

        let known = Predicate::range(Number::Previous, i64::MIN, i64::MAX);
        assert!(!known.holds(Sample::default(), None::<Sample>));
        assert!(known.or(&Predicate::is_null(Number::Previous)).is_constant(true));
    }
}
