//! A query's aggregate: what each reading contributes to its cells, and how a row's numbers are read from them.
//!
//! Hubs know only the five ways to [`Fold`]. Everything richer is a choice of what is folded, made in the predicates of a
//! depot's layout, and a choice of how to read the result, made at the root.

use serde::{Deserialize, Serialize};

use crate::condition::{Condition, Label};
use crate::expression::Expression;
use crate::formula::{Formula, Op};
use crate::histogram::Histogram;
use crate::predicate::{Number, Term};
use crate::{Fold, Predicate, Span, kinetic};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Aggregate {
    /// `count(*)`, or a sum, mean, maximum or minimum of `value`.
    Plain(Fold),
    /// `avg(CONDITION)`, which is a mean of ones and zeros. Where the condition is NULL, it neither holds nor fails.
    Share { holds: Condition, fails: Condition },
    /// `sum(elapsed)`.
    Elapsed,
    /// `percentile_disc(value, fraction)`. Its cells are the counts of a [`Histogram`].
    Percentile(f64),
    /// Any fold of any other arithmetic.
    Of(Fold, Expression),
    /// The mean rate of ageing in one of the bands of [`kinetic`], at these temperatures.
    Ageing(u8, Expression),
    /// The `count(*)` behind a `count(DISTINCT …)`, in which a reading keeps its `previous` when the counted text changes. Releases before
    /// 0.7.0 made a plain one, and what depots have reported of their queries rests on that.
    Distinct,
}

/// A row's numbers, in the units that people use. The truth is between `low` and `high`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Estimate {
    pub low: f64,
    pub value: f64,
    pub high: f64,
}

impl Estimate {
    pub const ZERO: Estimate = Estimate::exact(0.0);

    pub const fn exact(value: f64) -> Estimate {
        Estimate { low: value, value, high: value }
    }

    /// `None` stands for SQL's NULL.
    fn of(fold: Fold, span: Option<Span>) -> Option<Estimate> {
        let in_units = |span: Span, unit: f64| {
            let [low, value, high] = [span.low, span.middle(), span.high].map(|it| it as f64 / unit);
            Estimate { low, value, high }
        };
        match fold {
            Fold::Count => Some(in_units(span.unwrap_or_default(), 1.0).clamp(0.0, f64::MAX)),
            Fold::Sum => Some(in_units(span.unwrap_or_default(), 1000.0)),
            Fold::Mean => span.filter(|span| span.count > 0).map(|span| in_units(span, span.count as f64 * 1000.0)),
            Fold::Max => span.map(|span| in_units(span, 1000.0)),
            Fold::Min => span.map(|span| {
                let [low, value, high] = [span.high, span.middle(), span.low].map(|it| -it as f64 / 1000.0);
                Estimate { low, value, high }
            }),
        }
    }

    fn clamp(self, least: f64, most: f64) -> Estimate {
        let [low, value, high] = [self.low, self.value, self.high].map(|it| it.clamp(least, most));
        Estimate { low, value, high }
    }
}

impl Aggregate {
    /// For any fold but a count.
    pub fn new(fold: Fold, of: Expression) -> Aggregate {
        match (fold, of) {
            (_, Expression::Apply(Op::Value, _)) => Aggregate::Plain(fold),
            (Fold::Sum, Expression::Apply(Op::Elapsed, _)) => Aggregate::Elapsed,
            (_, of) => Aggregate::Of(fold, of),
        }
    }

    /// How its cells are folded when they may be over many readings.
    pub fn fold(&self) -> Fold {
        match self {
            Aggregate::Plain(fold) | Aggregate::Of(fold, _) => *fold,
            Aggregate::Share { .. } | Aggregate::Ageing(..) => Fold::Mean,
            Aggregate::Elapsed => Fold::Sum,
            Aggregate::Percentile(_) | Aggregate::Distinct => Fold::Count,
        }
    }

    /// All in it that may read labels. Arithmetic is dressed as a condition for that.
    pub fn conditions(&self) -> Vec<Condition> {
        match self {
            Aggregate::Share { holds, fails } => vec![holds.clone(), fails.clone()],
            Aggregate::Of(_, of) | Aggregate::Ageing(_, of) => vec![Condition::Computed(of.clone())],
            _ => Vec::new(),
        }
    }

    /// Says what each reading that passes `filter` contributes to a cell that is folded by `fold`.
    pub fn terms<'a>(&self, fold: Fold, filter: &Predicate, text: &impl Fn(Label) -> &'a str) -> Predicate {
        let everything = Predicate::constant(true);
        match self {
            Aggregate::Plain(Fold::Count) | Aggregate::Distinct if fold != Fold::Count => {
                filter.giving(Term::One, &everything)
            }
            Aggregate::Plain(_) | Aggregate::Percentile(_) | Aggregate::Distinct => filter.clone(),
            Aggregate::Share { holds, fails } => filter
                .giving(Term::Null, &everything)
                .giving(Term::One, &holds.residue(text))
                .giving(Term::Zero, &fails.residue(text)),
            Aggregate::Elapsed => {
                filter.giving(Term::Elapsed, &everything).giving(Term::Null, &Predicate::is_null(Number::Previous))
            }
            Aggregate::Of(_, of) => filter.giving(Term::of(of.residue(text)), &everything),
            Aggregate::Ageing(band, of) => {
                let (degrees, (from, to)) = match of.residue(text) {
                    value if value.ops() == [Op::Value] => (value, kinetic::values(*band)),
                    other => (Formula::new(Op::Round, &[&other]), (i64::MIN, i64::MAX)),
                };
                let rate = Term::of(Formula::new(Op::Ageing(*band), &[&degrees]));
                filter.giving(Term::Null, &everything).giving(rate, &Predicate::range(Number::Value, from, to))
            }
        }
    }

    /// The aggregate of a few readings, each of which is known to be within one of `parts`.
    pub fn of_readings(&self, parts: &[Span]) -> Option<Span> {
        let (sum, count) = (parts.iter().copied().reduce(Span::plus)?, parts.len() as i128);
        Some(match self {
            Aggregate::Percentile(fraction) => {
                let index = (fraction * (count - 1) as f64) as usize;
                let sorted =
                    |end: fn(&Span) -> i128| *Vec::from_iter(parts.iter().map(end)).select_nth_unstable(index).1;
                Span { low: sorted(|it| it.low), high: sorted(|it| it.high), count: 0 }
            }
            _ if self.fold() == Fold::Mean => {
                Span { low: sum.low.div_euclid(count), high: -(-sum.high).div_euclid(count), count: 0 }
            }
            _ => sum,
        })
    }

    /// The numbers of one group, from its cells. `None` stands for SQL's NULL.
    pub fn estimate(&self, fold: Fold, histogram: Option<Histogram>, cells: &[Option<Span>]) -> Option<Estimate> {
        if let (Aggregate::Percentile(fraction), Some(histogram)) = (self, histogram) {
            return histogram.percentile(*fraction, cells);
        }
        let is_zero_if_empty =
            matches!(self.fold(), Fold::Count | Fold::Sum) && !matches!(self, Aggregate::Percentile(_));
        let estimate = Estimate::of(fold, cells[0]).or(is_zero_if_empty.then_some(Estimate::ZERO))?;
        Some(match self {
            Aggregate::Share { .. } => estimate.clamp(0.0, 1.0),
            Aggregate::Elapsed
            | Aggregate::Distinct
            | Aggregate::Plain(Fold::Count)
            | Aggregate::Of(Fold::Count, _) => estimate.clamp(0.0, f64::MAX),
            _ => estimate,
        })
    }
}
