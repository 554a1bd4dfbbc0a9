//! Turns arithmetic on one reading into an [`Expression`].

use sqlparser::ast::{BinaryOperator, CaseWhen, Expr, UnaryOperator};

use super::constant::Constant;
use super::filter::Filter;
use super::scope::Column;
use super::{bare, call};
use crate::condition::as_number;
use crate::expression::Expression;
use crate::formula::{Op, Operator};

/// In one condition or aggregate. Each is worked out for every reading, and this also bounds the depth of the tree.
pub(super) const MAX_OPERATIONS: usize = 100;

const ARITHMETIC: &str = "use + - * / abs and CASE on `value`, `previous`, `elapsed`, constants and labels";

pub(super) fn operator(op: &BinaryOperator) -> Option<Operator> {
    match op {
        BinaryOperator::Plus => Some(Operator::Add),
        BinaryOperator::Minus => Some(Operator::Subtract),
        BinaryOperator::Multiply => Some(Operator::Multiply),
        BinaryOperator::Divide => Some(Operator::Divide),
        _ => None,
    }
}

pub(super) fn too_long() -> String {
    format!("arithmetic of over {MAX_OPERATIONS} steps is not supported; work some of it out in a label")
}

impl Filter<'_> {
    pub fn number(&mut self, expr: &Expr) -> Result<Expression, String> {
        if let Some(column) = self.scope.column(expr)? {
            return Ok(match column {
                Column::Text(label) => Expression::Label(label),
                Column::Number(number) => number.op().into(),
                Column::Derived(op) => op.into(),
            });
        } else if let Some(constant) = Constant::of(expr) {
            let number = if let Constant::Text(text) = &constant { as_number(text) } else { constant.number() };
            return Ok(number.map_or(Op::NULL, Op::constant).into());
        }
        self.operations += 1;
        if self.operations > MAX_OPERATIONS {
            return Err(too_long());
        }
        match bare(expr) {
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
                let operands = vec![Op::constant(0.0).into(), self.number(expr)?];
                Ok(Expression::Apply(Op::Arithmetic(Operator::Subtract), operands))
            }
            Expr::BinaryOp { left, op, right } if let Some(operator) = operator(op) => {
                Ok(Expression::Apply(Op::Arithmetic(operator), vec![self.number(left)?, self.number(right)?]))
            }
            Expr::Function(function) => match call(function).as_ref().map(|(name, all)| (name.as_str(), &all[..])) {
                Some(("abs", [only])) => Ok(Expression::Apply(Op::Abs, vec![self.number(only)?])),
                _ => Err(format!("`{expr}` is not supported here; {ARITHMETIC}")),
            },
            Expr::Case { operand: None, conditions, else_result, .. } => {
                let last = else_result.as_ref().map_or(Ok(Op::NULL.into()), |result| self.number(result))?;
                self.operations += conditions.len();
                conditions.iter().try_rfold(last, |rest, CaseWhen { condition, result }| {
                    Ok(Expression::choose(self.condition(condition, false)?, self.number(result)?, rest))
                })
            }
            // As in SQL, a condition is 1, 0 or NULL.
            _ => {
                let fails = Expression::choose(self.condition(expr, true)?, Op::constant(0.0).into(), Op::NULL.into());
                Ok(Expression::choose(self.condition(expr, false)?, Op::constant(1.0).into(), fails))
            }
        }
    }

    /// One side of a comparison. Arithmetic is rounded there too, so that 4.4 − 4.1 is not above 0.3.
    pub fn side(&mut self, expr: &Expr, other: &Expr) -> Result<Expression, String> {
        let meets_column = self.scope.column(other)?.is_some();
        Ok(match (self.scope.column(expr)?, Constant::of(expr)) {
            (Some(Column::Text(label)), _) if meets_column => Expression::Limit(label),
            (Some(_), _) => self.number(expr)?,
            (None, Some(constant)) => constant.number().map_or(Op::NULL, Op::constant).into(),
            (None, None) => Expression::Apply(Op::Round, vec![self.number(expr)?]),
        })
    }
}
