//! Turns a `WHERE` into a [`Condition`].

use sqlparser::ast::{BinaryOperator, Expr, InTarget, UnaryOperator};

use super::bare;
use super::constant::Constant;
use super::scope::{Column, Scope};
use crate::Predicate;
use crate::condition::{Comparison, Condition};
use crate::expression::Expression;
use crate::formula::Op;

/// Comparisons with `value` and `previous`. A predicate can have this many steps squared, and goes to every depot.
const MAX_NUMBERS: usize = 200;

const CONDITIONS: &str = "compare a text column with constants, or numbers with each other, by = <> < <= > >= IN BETWEEN \
                          or IS NULL, joined by AND OR NOT";

/// The condition under which `expr` is true, or with `not`, under which it is false.
pub(super) fn compile(expr: &Expr, scope: &Scope, not: bool) -> Result<Condition, String> {
    Filter::new(scope).condition(expr, not)
}

pub(super) struct Filter<'a> {
    pub scope: &'a Scope<'a>,
    numbers: usize,
    pub operations: usize,
}

impl<'a> Filter<'a> {
    pub fn new(scope: &'a Scope<'a>) -> Filter<'a> {
        Filter { scope, numbers: 0, operations: 0 }
    }

    pub fn condition(&mut self, expr: &Expr, not: bool) -> Result<Condition, String> {
        let join =
            |all: bool, parts: Vec<_>| if all { Condition::All(parts.into()) } else { Condition::Any(parts.into()) };
        match bare(expr) {
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => self.condition(expr, !not),
            Expr::BinaryOp { op: joiner @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
                let parts = chain(expr, joiner).into_iter().map(|part| self.condition(part, not));
                Ok(join((*joiner == BinaryOperator::And) != not, parts.collect::<Result<_, _>>()?))
            }
            Expr::BinaryOp { left, op, right } => {
                let (comparison, negated) = match op {
                    BinaryOperator::Eq => (Comparison::EQ, false),
                    BinaryOperator::NotEq => (Comparison::EQ, true),
                    BinaryOperator::Lt => (Comparison::LT, false),
                    BinaryOperator::GtEq => (Comparison::LT, true),
                    BinaryOperator::Gt => (Comparison::GT, false),
                    BinaryOperator::LtEq => (Comparison::GT, true),
                    _ => return Err(unsupported(expr)),
                };
                self.compare(expr, left, comparison.negated_if(negated != not), right)
            }
            Expr::Between { expr: subject, negated, low, high } => {
                let inside = *negated == not;
                let low = self.compare(expr, subject, Comparison::LT.negated_if(inside), low)?;
                let high = self.compare(expr, subject, Comparison::GT.negated_if(inside), high)?;
                Ok(join(inside, vec![low, high]))
            }
            Expr::In { expr: subject, target: InTarget::List(list), negated, global: false } => {
                // Here SQLite would turn a listed number into text, and not the label into a number as it does elsewhere.
                let is_label = matches!(self.scope.column(subject)?, Some(Column::Text(_)));
                if Constant::of(subject).is_some() || is_label && list.iter().any(|item| Constant::of(item).is_none()) {
                    return Err(unsupported(expr));
                }
                let outside = *negated != not;
                let parts =
                    list.iter().map(|item| self.compare(expr, subject, Comparison::EQ.negated_if(outside), item));
                Ok(join(outside, parts.collect::<Result<_, _>>()?))
            }
            Expr::IsNull(subject) => self.nullness(subject, !not),
            Expr::IsNotNull(subject) => self.nullness(subject, not),
            _ => Err(unsupported(expr)),
        }
    }

    fn nullness(&mut self, subject: &Expr, null: bool) -> Result<Condition, String> {
        Ok(match self.scope.column(subject)? {
            Some(Column::Text(_)) => Condition::constant(!null),
            Some(Column::Number(column)) if null => Condition::Numbers(Predicate::is_null(column)),
            Some(Column::Number(column)) => Condition::Numbers(Predicate::range(column, i64::MIN, i64::MAX)),
            _ if let Some(constant) = Constant::of(subject) => Condition::constant(constant.number().is_none() == null),
            _ => {
                let sides =
                    vec![Expression::Apply(Op::IsNull, vec![self.number(subject)?]), Op::constant(null.into()).into()];
                Condition::Computed(Expression::Apply(Op::Compare(Comparison::EQ), sides))
            }
        })
    }

    fn compare(
        &mut self,
        whole: &Expr,
        left: &Expr,
        comparison: Comparison,
        right: &Expr,
    ) -> Result<Condition, String> {
        let (column, comparison, other, [left, right]) = match (self.scope.column(left)?, self.scope.column(right)?) {
            (column @ Some(Column::Number(_)), other) | (column, other @ None) => {
                (column, comparison, other, [left, right])
            }
            (other, column) => (column, comparison.mirrored(), other, [right, left]),
        };
        let constant = Constant::of(right);
        self.numbers += usize::from(!matches!((column, &constant), (Some(Column::Text(_)), Some(_))));
        if self.numbers > MAX_NUMBERS {
            return Err(format!("numbers are compared over {MAX_NUMBERS} times; use ranges"));
        }
        let condition = match (column, other, constant) {
            (Some(Column::Text(label)), _, Some(constant)) => {
                constant.text()?.map(|text| Condition::Text(label, comparison, text))
            }
            (Some(Column::Number(column)), _, Some(constant)) => {
                constant.number().map(|number| Condition::Numbers(comparison.against(column, number)))
            }
            (Some(Column::Number(column)), Some(Column::Text(label)), _) => {
                Some(Condition::Limit(column, comparison, label))
            }
            (Some(Column::Text(_)), Some(Column::Text(_)), _) => return Err(unsupported(whole)),
            (.., Some(_)) if Constant::of(left).is_some() => return Err(unsupported(whole)),
            _ => {
                let sides = vec![self.side(left, right)?, self.side(right, left)?];
                Some(Condition::Computed(Expression::Apply(Op::Compare(comparison), sides)))
            }
        };
        // A comparison with NULL is neither true nor false.
        Ok(condition.unwrap_or_else(|| Condition::constant(false)))
    }
}

/// The operands of `a AND b AND c`, found without recursion.
fn chain<'a>(mut expr: &'a Expr, joiner: &BinaryOperator) -> Vec<&'a Expr> {
    let mut parts = Vec::new();
    while let Expr::BinaryOp { left, op, right } = bare(expr)
        && op == joiner
    {
        parts.push(&**right);
        expr = left;
    }
    parts.push(expr);
    parts.reverse();
    parts
}

fn unsupported(expr: &Expr) -> String {
    let nearest = match bare(expr) {
        Expr::Like { .. } | Expr::ILike { .. } | Expr::RLike { .. } => {
            "list the texts with IN, or give the sensors a label"
        }
        Expr::Subquery(_) | Expr::Exists { .. } | Expr::In { target: InTarget::Subquery(_), .. } => {
            "a reading cannot be compared with another sensor's; to find a unit that stands out, select max(value) - \
             avg(value) by depot, and to excuse a defrost, give a rule an `unless`"
        }
        _ => CONDITIONS,
    };
    format!("`{expr}` is not supported in a condition; {nearest}")
}
