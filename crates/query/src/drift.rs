//! Which way more readings can move a row.
//!
//! A row that is past a limit, and can only move further past, need not wait for its window's end or for absent depots. That is
//! worked out from the query alone. Where it cannot be proved, the row may move either way.

use crate::aggregate::Aggregate;
use crate::condition::Condition;
use crate::expression::Expression;
use crate::figure::Figure;
use crate::formula::{Op, Operator};
use crate::{Catalog, Fold, Query, QueryId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Drift {
    pub may_rise: bool,
    pub may_fall: bool,
}

impl Drift {
    pub const UP: Drift = Drift { may_rise: true, may_fall: false };
    pub const DOWN: Drift = Drift { may_rise: false, may_fall: true };
    pub const EITHER_WAY: Drift = Drift { may_rise: true, may_fall: true };
    const NONE: Drift = Drift { may_rise: false, may_fall: false };

    fn times(self, factor: f64) -> Drift {
        if factor < 0.0 { Drift { may_rise: self.may_fall, may_fall: self.may_rise } } else { self }
    }

    fn plus(self, other: Drift) -> Drift {
        Drift { may_rise: self.may_rise || other.may_rise, may_fall: self.may_fall || other.may_fall }
    }
}

impl Catalog {
    /// Of a query's first aggregate. It does not allow for a late reading that [changes another's `previous`](Self::reads_previous).
    pub fn drift(&self, id: QueryId) -> Drift {
        self.drift_of(id, self.first_figure(id))
    }

    /// Whether a query's first aggregate depends on `previous` or `elapsed`, so that a late reading can take back what another gave.
    pub fn reads_previous(&self, id: QueryId) -> bool {
        let query = &self.queries[&id];
        let parts = (0..query.parts()).filter(|&part| query.is_judged_by(part)).map(|part| &self.queries[&(id + part)]);
        let reads = |it: &Aggregate| *it == Aggregate::Elapsed || it.conditions().iter().any(Condition::reads_previous);
        query.condition.reads_previous() || parts.map(|part| &part.aggregate).any(reads)
    }

    fn drift_of(&self, first: QueryId, figure: &Figure) -> Drift {
        let of = |figure: &Figure| self.drift_of(first, figure);
        match figure {
            Figure::Part(place) => self.queries[&(first + *place as QueryId)].drift_of_part(),
            Figure::Constant(_) => Drift::NONE,
            Figure::Kinetic(_) | Figure::Abs(_) => Drift::EITHER_WAY,
            Figure::Arithmetic(operator, left, right) => match (operator, &**left, &**right) {
                (Operator::Add, ..) => of(left).plus(of(right)),
                (Operator::Subtract, ..) => of(left).plus(of(right).times(-1.0)),
                (Operator::Multiply, Figure::Constant(factor), other)
                | (Operator::Multiply | Operator::Divide, other, Figure::Constant(factor)) => of(other).times(*factor),
                _ => Drift::EITHER_WAY,
            },
        }
    }
}

impl Query {
    fn drift_of_part(&self) -> Drift {
        match self.aggregate.fold() {
            _ if matches!(self.aggregate, Aggregate::Percentile(_)) => Drift::EITHER_WAY,
            Fold::Count | Fold::Max => Drift::UP,
            Fold::Min => Drift::DOWN,
            Fold::Mean => Drift::EITHER_WAY,
            Fold::Sum => {
                let Ends(least, most) = self.terms();
                Drift { may_rise: most > 0.0, may_fall: least < 0.0 }
            }
        }
    }

    /// What one reading may give to this part, if it gives anything.
    pub(crate) fn terms(&self) -> Ends {
        let values = Ends::ANY.given(&self.condition);
        match &self.aggregate {
            Aggregate::Plain(Fold::Count) | Aggregate::Of(Fold::Count, _) | Aggregate::Distinct => Ends(1.0, 1.0),
            Aggregate::Plain(_) | Aggregate::Percentile(_) => values,
            Aggregate::Share { .. } => Ends::TRUTH,
            Aggregate::Elapsed | Aggregate::Ageing(..) => Ends::POSITIVE,
            Aggregate::Of(_, of) => Ends::of(of, values),
        }
    }
}

/// The least and the most that a number can be, unless it is NULL.
#[derive(Clone, Copy)]
pub(crate) struct Ends(f64, f64);

impl Ends {
    const ANY: Ends = Ends(f64::NEG_INFINITY, f64::INFINITY);
    const POSITIVE: Ends = Ends(f64::MIN_POSITIVE, f64::INFINITY);
    const TRUTH: Ends = Ends(0.0, 1.0);

    /// `values` are those that the reading may have.
    fn of(expression: &Expression, values: Ends) -> Ends {
        let Expression::Apply(op, operands) = expression else {
            return if matches!(expression, Expression::Test(_)) { Ends::TRUTH } else { Ends::ANY };
        };
        let of = |operand: &Expression| Ends::of(operand, values);
        match (op, &operands[..]) {
            (Op::Constant(bits), _) => Ends::around([f64::from_bits(*bits)]),
            (Op::Value, _) => values,
            (Op::Elapsed, _) => Ends::POSITIVE,
            (Op::Abs, _) => Ends(0.0, f64::INFINITY),
            (Op::Arithmetic(operator), [left, right]) => of(left).apply(*operator, of(right)),
            (Op::Choose, [Expression::Test(when), then, otherwise]) => {
                let (then, otherwise) = (Ends::of(then, values.given(when)), of(otherwise));
                Ends(then.0.min(otherwise.0), then.1.max(otherwise.1))
            }
            _ => Ends::ANY,
        }
    }

    /// NaN, which stands for NULL, is passed over.
    fn around(numbers: impl IntoIterator<Item = f64>) -> Ends {
        let none = Ends(f64::INFINITY, f64::NEG_INFINITY);
        numbers.into_iter().fold(none, |Ends(least, most), it| Ends(least.min(it), most.max(it)))
    }

    /// Those of these values for which a condition can hold.
    fn given(self, condition: &Condition) -> Ends {
        let (least, most) = condition.values().into_inner();
        Ends(self.0.max(least as f64 / 1000.0), self.1.min(most as f64 / 1000.0))
    }

    fn apply(self, operator: Operator, right: Ends) -> Ends {
        if operator == Operator::Divide && right.has_zero() {
            return Ends::ANY;
        }
        // Only a corner that is zero times infinity, or the like, is NaN. The other three and zero then span it.
        let corner = |left, right| Some(operator.apply(left, right)).filter(|it: &f64| !it.is_nan()).unwrap_or(0.0);
        Ends::around([self.0, self.1].into_iter().flat_map(|left| [corner(left, right.0), corner(left, right.1)]))
    }

    pub fn has_zero(self) -> bool {
        (self.0..=self.1).contains(&0.0)
    }
}
