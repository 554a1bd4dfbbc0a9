//! What a row comes to as its readings dwindle to none.
//!
//! If that is past an alarm's limit, missing readings may be the whole cause of a breach. So it is with a count that is below its
//! limit, and as much with `count(*) / 60`, or with `20 - count(DISTINCT sensor)` above one. It is not so with a mean.
//!
//! A null row likewise means that readings are missing, unless the query picks among them and may have picked none.

use std::cmp::Ordering;

use crate::aggregate::Aggregate;
use crate::condition::Condition;
use crate::expression::Expression;
use crate::figure::Figure;
use crate::formula::{Op, Operator};
use crate::{Catalog, Fold, QueryId};

/// A number that goes as `factor` times the `power` of something which falls to zero with the readings.
#[derive(Clone, Copy)]
struct Trend {
    power: i32,
    /// `None` if that depends on the readings.
    factor: Option<f64>,
}

impl Catalog {
    /// What a query's first aggregate tends to. `None` if that depends on the readings that are left.
    pub fn value_without_readings(&self, id: QueryId) -> Option<f64> {
        let Trend { power, factor } = self.trend(id, self.first_figure(id));
        match power.cmp(&0) {
            Ordering::Greater => Some(0.0),
            Ordering::Equal => factor,
            Ordering::Less => Some(f64::INFINITY),
        }
    }

    /// Whether a query's first aggregate can be null because no reading passes some condition, though its sensors read.
    pub fn may_match_none(&self, id: QueryId) -> bool {
        self.queries[&id].condition.tests_readings() || self.may_be_left_null(id, self.first_figure(id), false)
    }

    fn first_figure(&self, id: QueryId) -> &Figure {
        self.queries[&id].compound.as_ref().map_or(&Figure::Part(0), |it| &it.figures[0].1)
    }

    /// A count or a sum of nothing is zero, and so makes a null only if it `divides`.
    fn may_be_left_null(&self, first: QueryId, figure: &Figure, divides: bool) -> bool {
        match figure {
            Figure::Part(place) | Figure::Kinetic(place) => match &self.queries[&(first + *place as QueryId)].aggregate
            {
                Aggregate::Of(Fold::Count | Fold::Sum, of) => divides && tests_readings(of),
                Aggregate::Of(_, of) | Aggregate::Ageing(_, of) => {
                    passes_over_some(of) || (divides && tests_readings(of))
                }
                Aggregate::Share { holds, .. } => divides && holds.tests_readings(),
                Aggregate::Plain(_) | Aggregate::Elapsed | Aggregate::Percentile(_) => false,
            },
            Figure::Constant(_) => false,
            Figure::Abs(inner) => self.may_be_left_null(first, inner, divides),
            Figure::Arithmetic(operator, left, right) => {
                self.may_be_left_null(first, left, divides)
                    || self.may_be_left_null(first, right, divides || *operator == Operator::Divide)
            }
        }
    }

    fn trend(&self, first: QueryId, figure: &Figure) -> Trend {
        let unknown = |power| Trend { power, factor: None };
        match figure {
            Figure::Part(place) => match &self.queries[&(first + *place as QueryId)] {
                // A sensor's readings dwindle long before the sensor drops out.
                part if part.counts_distinct => unknown(1),
                part if matches!(part.aggregate, Aggregate::Percentile(_)) => unknown(0),
                part if matches!(part.aggregate.fold(), Fold::Count | Fold::Sum) => unknown(2),
                _ => unknown(0),
            },
            Figure::Kinetic(_) => unknown(0),
            Figure::Constant(number) => Trend { power: 0, factor: Some(*number) },
            Figure::Abs(inner) => {
                let Trend { power, factor } = self.trend(first, inner);
                Trend { power, factor: factor.map(f64::abs) }
            }
            Figure::Arithmetic(operator, left, right) => {
                combine(*operator, self.trend(first, left), self.trend(first, right))
            }
        }
    }
}

fn tests_readings(of: &Expression) -> bool {
    of.leaves().into_iter().any(|leaf| match leaf {
        Expression::Test(condition) => match &**condition {
            // `count(value)` is made of this.
            Condition::Computed(Expression::Apply(Op::IsNull, inner)) => inner.iter().any(tests_readings),
            other => other.tests_readings(),
        },
        _ => false,
    })
}

/// Whether it has a `CASE` that tests the readings, and gives NULL for some.
fn passes_over_some(of: &Expression) -> bool {
    let Expression::Apply(_, operands) = of else { return false };
    (may_choose_null(of) && tests_readings(of)) || (!is_truth(of) && operands.iter().any(passes_over_some))
}

fn may_choose_null(of: &Expression) -> bool {
    match of {
        Expression::Apply(Op::Choose, operands) => !is_truth(of) && operands[1..].iter().any(may_choose_null),
        other => *other == Op::NULL.into(),
    }
}

/// Whether it is a condition that is used as a number. That is 1 or 0 wherever it can be judged.
fn is_truth(of: &Expression) -> bool {
    let Expression::Apply(Op::Choose, operands) = of else { return false };
    matches!(&operands[..], [_, then, Expression::Apply(Op::Choose, rest)]
        if *then == Op::constant(1.0).into() && rest[1..] == [Op::constant(0.0).into(), Op::NULL.into()])
}

fn combine(operator: Operator, left: Trend, right: Trend) -> Trend {
    let factors = left.factor.zip(right.factor);
    match operator {
        Operator::Multiply => Trend { power: left.power + right.power, factor: factors.map(|(a, b)| a * b) },
        Operator::Divide => Trend { power: left.power - right.power, factor: factors.map(|(a, b)| a / b) },
        Operator::Subtract => combine(Operator::Add, left, Trend { factor: right.factor.map(|it| -it), ..right }),
        Operator::Add => match left.power.cmp(&right.power) {
            Ordering::Less => left,
            Ordering::Equal => Trend { factor: factors.map(|(a, b)| a + b), ..left },
            Ordering::Greater => right,
        },
    }
}
