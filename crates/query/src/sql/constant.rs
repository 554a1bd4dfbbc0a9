//! Constants, and what SQLite turns them into when they meet a column of the other type ("affinity").

use sqlparser::ast::{Expr, UnaryOperator, Value};

use super::bare;
use crate::condition::as_number;

pub(super) enum Constant {
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
}

impl Constant {
    pub fn of(expr: &Expr) -> Option<Constant> {
        match bare(expr) {
            Expr::Value(literal) => match &literal.value {
                Value::Null => Some(Constant::Null),
                Value::Boolean(truth) => Some(Constant::Integer((*truth).into())),
                Value::SingleQuotedString(text) => Some(Constant::Text(text.clone())),
                Value::Number(digits, false) => {
                    digits.parse().map(Constant::Integer).ok().or_else(|| digits.parse().map(Constant::Real).ok())
                }
                _ => None,
            },
            Expr::UnaryOp { op: UnaryOperator::Plus, expr } => Constant::of(expr),
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => match Constant::of(expr)? {
                Constant::Null => Some(Constant::Null),
                Constant::Integer(integer) => Some(Constant::Integer(-integer)),
                Constant::Real(real) => Some(Constant::Real(-real)),
                Constant::Text(_) => None,
            },
            _ => None,
        }
    }

    /// What a number is compared with, or `None` for NULL. Text that is no number sorts after every number.
    pub fn number(&self) -> Option<f64> {
        match self {
            Constant::Null => None,
            // Exact up to 2^53, and far outside the range of readings beyond that.
            Constant::Integer(integer) => Some(*integer as f64),
            Constant::Real(real) => Some(*real),
            Constant::Text(text) => Some(as_number(text).unwrap_or(f64::INFINITY)),
        }
    }

    /// What a label is compared with, or `None` for NULL.
    pub fn text(&self) -> Result<Option<String>, String> {
        match self {
            Constant::Null => Ok(None),
            Constant::Integer(integer) => Ok(Some(integer.to_string())),
            Constant::Text(text) => Ok(Some(text.clone())),
            Constant::Real(real) if *real == 0.0 => Ok(Some("0.0".into())),
            Constant::Real(real) => {
                // Releases of SQLite agree on how to print a real only while it is short and needs no exponent.
                let text = format!("{real:?}");
                if (1e-4..1e15).contains(&real.abs()) && text.bytes().filter(u8::is_ascii_digit).count() <= 15 {
                    Ok(Some(text))
                } else {
                    Err(format!("comparing a label with {text} is not supported; put it in single quotes"))
                }
            }
        }
    }
}
