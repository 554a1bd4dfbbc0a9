//! What a row comes to as its readings dwindle to none.
//!
//! If that is past an alarm's limit, missing readings may be the whole cause of a breach. So it is with a count that is below its
//! limit, and as much with `count(*) / 60`, or with `20 - count(DISTINCT sensor)` above one. It is not so with a mean.
//!
//! A null row means that readings are missing only if any one reading would have given it a number. Where that cannot be proved, the null
//! may be a true answer. To take it for missing readings would leave an alarm standing for good, and hide the next breach.

use std::cmp::Ordering;

use crate::aggregate::Aggregate;
use crate::condition::Condition;
use crate::expression::Expression;
use crate::figure::Figure;
use crate::formula::{Op, Operator};
use crate::predicate::Number;
use crate::{Catalog, Fold, Predicate, QueryId};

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

    /// Whether a query's first aggregate can be null, though its sensors read.
    pub fn may_match_none(&self, id: QueryId) -> bool {
        self.queries[&id].condition.tests_readings() || !self.has_a_number(id, self.first_figure(id))
    }

    pub(crate) fn first_figure(&self, id: QueryId) -> &Figure {
        self.queries[&id].compound.as_ref().map_or(&Figure::Part(0), |it| &it.figures[0].1)
    }

    /// Whether it is sure to have one, given any readings.
    fn has_a_number(&self, first: QueryId, figure: &Figure) -> bool {
        match figure {
            Figure::Part(place) | Figure::Kinetic(place) => {
                let aggregate = &self.queries[&(first + *place as QueryId)].aggregate;
                matches!(aggregate.fold(), Fold::Count | Fold::Sum) || takes_every_reading(aggregate)
            }
            Figure::Constant(_) => true,
            Figure::Abs(inner) => self.has_a_number(first, inner),
            Figure::Arithmetic(Operator::Divide, left, right) => {
                self.has_a_number(first, left) && self.is_not_zero(first, right)
            }
            Figure::Arithmetic(_, left, right) => self.has_a_number(first, left) && self.has_a_number(first, right),
        }
    }

    /// Whether it is sure to have a number other than zero, given any readings.
    fn is_not_zero(&self, first: QueryId, figure: &Figure) -> bool {
        match figure {
            Figure::Part(place) => {
                let part = &self.queries[&(first + *place as QueryId)];
                takes_every_reading(&part.aggregate) && !part.terms().has_zero()
            }
            Figure::Constant(number) => *number != 0.0,
            Figure::Arithmetic(Operator::Multiply | Operator::Divide, left, right) => {
                self.is_not_zero(first, left) && self.is_not_zero(first, right)
            }
            Figure::Kinetic(_) | Figure::Abs(_) | Figure::Arithmetic(..) => false,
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

/// Whether it takes all of a sensor's readings or none, apart from its very first.
fn takes_every_reading(aggregate: &Aggregate) -> bool {
    match aggregate {
        Aggregate::Plain(_) | Aggregate::Elapsed | Aggregate::Percentile(_) | Aggregate::Distinct => true,
        Aggregate::Share { holds, fails } => leave_no_reading_out(&[holds, fails]),
        Aggregate::Of(_, of) | Aggregate::Ageing(_, of) => is_never_null(of),
    }
}

fn is_never_null(of: &Expression) -> bool {
    let Expression::Apply(op, operands) = of else { return true };
    match (op, &operands[..]) {
        (Op::Arithmetic(Operator::Divide), [left, right]) => {
            let is_not_zero =
                matches!(right, Expression::Apply(Op::Constant(_) | Op::Elapsed, _) | Expression::Label(_));
            is_never_null(left) && is_not_zero
        }
        (Op::Choose, _) => is_never_null_case(of),
        _ => operands.iter().all(is_never_null),
    }
}

/// A `CASE` is a chain of choices. So is a condition that is used as a number: 1 if it holds, 0 if it fails, and otherwise NULL.
fn is_never_null_case(mut case: &Expression) -> bool {
    let (null, mut tests) = (Expression::from(Op::NULL), Vec::new());
    while let Expression::Apply(Op::Choose, operands) = case
        && let [Expression::Test(when), then, otherwise] = &operands[..]
    {
        tests.push(&**when);
        let is_passed_over = match &**when {
            // `count(value)` is made of this.
            Condition::Computed(Expression::Apply(Op::IsNull, inner)) => !inner.iter().all(is_never_null),
            _ => tests.iter().any(|it| it.tests_readings()),
        };
        if !is_never_null(then) || (*then == null && is_passed_over) {
            return false;
        }
        case = otherwise;
    }
    if *case == null { leave_no_reading_out(&tests) } else { is_never_null(case) }
}

/// Whether each reading passes one of these, or else labels alone decide.
fn leave_no_reading_out(tests: &[&Condition]) -> bool {
    let any = tests.iter().fold(Predicate::is_null(Number::Previous), |any, it| any.or(&it.residue(&|_| "0")));
    any.is_constant(true) || !tests.iter().any(|it| it.tests_readings())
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
