//! Turns a `WHERE` into a [`Condition`].

use sqlparser::ast::{BinaryOperator, Expr, InTarget, UnaryOperator};

use super::bare;
use super::constant::Constant;
use super::scope::{Column, Scope};
use crate::Predicate;
use crate::condition::{Comparison, Condition};

/// Comparisons with `value` and `previous`. A predicate can have this many steps squared, and goes to every depot.
const MAX_NUMBERS: usize = 200;

const CONDITIONS: &str = "compare a column with constants, or `value` or `previous` with a label, by = <> < <= > >= IN \
                          BETWEEN or IS NULL, joined by AND OR NOT";

/// The condition under which `expr` is true, or with `not`, under which it is false.
pub(super) fn compile(expr: &Expr, scope: &Scope, not: bool) -> Result<Condition, String> {
    Filter { scope, numbers: 0 }.condition(expr, not)
}

struct Filter<'a> {
    scope: &'a Scope<'a>,
    numbers: usize,
}

impl Filter<'_> {
    fn condition(&mut self, expr: &Expr, not: bool) -> Result<Condition, String> {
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
                let is_label = matches!(self.scope.column(subject)?.ok_or_else(|| unsupported(expr))?, Column::Text(_));
                if is_label && list.iter().any(|item| Constant::of(item).is_none()) {
                    return Err(unsupported(expr));
                }
                let outside = *negated != not;
                let parts =
                    list.iter().map(|item| self.compare(expr, subject, Comparison::EQ.negated_if(outside), item));
                Ok(join(outside, parts.collect::<Result<_, _>>()?))
            }
            Expr::IsNull(subject) => self.nullness(expr, subject, !not),
            Expr::IsNotNull(subject) => self.nullness(expr, subject, not),
            _ => Err(unsupported(expr)),
        }
    }

    fn nullness(&self, whole: &Expr, subject: &Expr, null: bool) -> Result<Condition, String> {
        Ok(match self.scope.column(subject)?.ok_or_else(|| unsupported(whole))? {
            Column::Text(_) => Condition::constant(!null),
            Column::Elapsed => return Err(only_summed(whole)),
            Column::Number(column) if null => Condition::Numbers(Predicate::is_null(column)),
            Column::Number(column) => Condition::Numbers(Predicate::range(column, i64::MIN, i64::MAX)),
        })
    }

    fn compare(
        &mut self,
        whole: &Expr,
        left: &Expr,
        comparison: Comparison,
        right: &Expr,
    ) -> Result<Condition, String> {
        let (column, comparison, other, constant) = match (self.scope.column(left)?, self.scope.column(right)?) {
            (Some(column @ Column::Number(_)), other) | (Some(column), other @ None) => {
                (column, comparison, other, right)
            }
            (other, Some(column)) => (column, comparison.mirrored(), other, left),
            (None, None) => return Err(unsupported(whole)),
        };
        let constant = || Constant::of(constant).ok_or_else(|| unsupported(whole));
        self.numbers += usize::from(matches!(column, Column::Number(_)));
        if self.numbers > MAX_NUMBERS {
            return Err(format!("`value` and `previous` are compared over {MAX_NUMBERS} times; use ranges"));
        }
        let condition = match (column, other) {
            (Column::Text(label), None) => constant()?.text()?.map(|text| Condition::Text(label, comparison, text)),
            (Column::Number(column), None) => {
                constant()?.number().map(|number| Condition::Numbers(comparison.against(column, number)))
            }
            (Column::Number(column), Some(Column::Text(label))) => Some(Condition::Limit(column, comparison, label)),
            (Column::Elapsed, _) | (_, Some(Column::Elapsed)) => return Err(only_summed(whole)),
            (Column::Number(_), Some(Column::Number(_))) => {
                let nearest = "compare each with a limit, as in `value > 8 AND previous <= 8`";
                return Err(format!("`{whole}` is not supported; {nearest}"));
            }
            (Column::Text(_), Some(_)) => return Err(unsupported(whole)),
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

fn only_summed(expr: &Expr) -> String {
    format!("`{expr}` is not supported; `elapsed` can only be added up, as in sum(elapsed)")
}

fn unsupported(expr: &Expr) -> String {
    let nearest = match bare(expr) {
        Expr::Like { .. } | Expr::ILike { .. } | Expr::RLike { .. } => {
            "list the texts with IN, or give the sensors a label"
        }
        _ => CONDITIONS,
    };
    format!("`{expr}` is not supported in a condition; {nearest}")
}
