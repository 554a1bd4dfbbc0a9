//! Reads the aggregates that are selected, and any arithmetic on them.

use sqlparser::ast::{self, DuplicateTreatment, Expr, FunctionArguments, UnaryOperator};

use super::constant::Constant;
use super::filter::{self, Filter};
use super::number::{MAX_OPERATIONS, operator, too_long};
use super::scope::{Column, Scope};
use super::{bare, call};
use crate::aggregate::Aggregate;
use crate::condition::{Condition, Label};
use crate::expression::Expression;
use crate::figure::Figure;
use crate::formula::{Op, Operator};
use crate::{Fold, kinetic};

/// Each costs as much as a query. An `mkt` has five.
const MAX_PARTS: usize = 32;

pub(super) const AGGREGATES: &str = "use count(*), count(DISTINCT column), sum(value), avg(value), min(value), \
                                     max(value), mkt(value), avg(CONDITION) or percentile_disc(value, P)";

/// A plain aggregate that has to be tracked.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Part {
    pub aggregate: Aggregate,
    /// It is a count, and what is wanted is for how many of this column's texts that is not zero.
    pub distinct: Option<Label>,
}

/// Gathers the parts of one query's figures. They are all different.
pub(super) struct Figures<'a> {
    scope: &'a Scope<'a>,
    pub parts: Vec<Part>,
    operations: usize,
}

impl<'a> Figures<'a> {
    pub fn new(scope: &'a Scope<'a>) -> Figures<'a> {
        Figures { scope, parts: Vec::new(), operations: 0 }
    }

    pub fn figure(&mut self, expr: &Expr) -> Result<Figure, String> {
        self.operations += 1;
        if self.operations > MAX_OPERATIONS {
            return Err(too_long());
        } else if let Some(number) = Constant::of(expr).and_then(|it| it.number()).filter(|it| it.is_finite()) {
            return Ok(Figure::Constant(number));
        }
        match bare(expr) {
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
                Ok(Figure::Arithmetic(Operator::Multiply, Figure::Constant(-1.0).into(), self.figure(expr)?.into()))
            }
            Expr::BinaryOp { left, op, right } if let Some(operator) = operator(op) => {
                Ok(Figure::Arithmetic(operator, self.figure(left)?.into(), self.figure(right)?.into()))
            }
            Expr::Function(function) => match self.function(function)? {
                _ if self.parts.len() > MAX_PARTS => Err(format!(
                    "it has over {MAX_PARTS} aggregates, counting five for an `mkt`; write several queries"
                )),
                figure => Ok(figure),
            },
            _ => Err(format!("selecting `{expr}` is not supported; {AGGREGATES}")),
        }
    }

    fn function(&mut self, function: &ast::Function) -> Result<Figure, String> {
        let refused = || format!("`{function}` is not supported; {}", nearest(function));
        if function.to_string().eq_ignore_ascii_case("count(*)") {
            return Ok(self.part(Aggregate::Plain(Fold::Count), None));
        }
        let mut plain = function.clone();
        let FunctionArguments::List(list) = &mut plain.args else { return Err(refused()) };
        let is_distinct = list.duplicate_treatment.take() == Some(DuplicateTreatment::Distinct);
        let (name, arguments) = call(&plain).ok_or_else(refused)?;
        let (&argument, rest) = arguments.split_first().ok_or_else(refused)?;
        let scope = self.scope;
        let number = || Filter::new(scope).number(argument);
        let aggregate = match (name.as_str(), rest) {
            ("count", []) if is_distinct && let Some(Column::Text(label)) = scope.column(argument)? => {
                // A query's rows are the groups of its first part.
                if self.parts.is_empty() {
                    self.part(Aggregate::Plain(Fold::Count), None);
                }
                return Ok(self.part(Aggregate::Plain(Fold::Count), Some(label)));
            }
            _ if is_distinct => return Err(refused()),
            ("abs", []) => return Ok(Figure::Abs(self.figure(argument)?.into())),
            ("mkt", []) => return Ok(self.kinetic(number()?)),
            ("count", []) if matches!(scope.column(argument)?, Some(Column::Text(_))) => Aggregate::Plain(Fold::Count),
            ("count", []) if matches!(Constant::of(argument), Some(Constant::Text(_))) => Aggregate::Plain(Fold::Count),
            // It would count the readings that fail the condition too, which nobody means.
            ("count", []) if !is_condition(argument) => {
                let is_null = Condition::Computed(Expression::Apply(Op::IsNull, vec![number()?]));
                Aggregate::Of(Fold::Count, Expression::choose(is_null, Op::NULL.into(), Op::constant(1.0).into()))
            }
            ("avg", []) if is_condition(argument) => {
                let side = |not| filter::compile(argument, scope, not);
                Aggregate::Share { holds: side(false)?, fails: side(true)? }
            }
            ("sum", []) => Aggregate::new(Fold::Sum, number()?),
            ("avg", []) => Aggregate::new(Fold::Mean, number()?),
            ("min", []) => Aggregate::new(Fold::Min, number()?),
            ("max", []) => Aggregate::new(Fold::Max, number()?),
            ("percentile_disc", [fraction]) if number()? == Op::Value.into() => match Constant::of(fraction) {
                Some(Constant::Integer(whole @ (0 | 1))) => Aggregate::Percentile(whole as f64),
                Some(Constant::Real(real)) if (0.0..=1.0).contains(&real) => Aggregate::Percentile(real),
                _ => return Err(format!("`{function}` needs a fraction from 0 to 1; the 95th percentile is 0.95")),
            },
            _ => return Err(refused()),
        };
        Ok(self.part(aggregate, None))
    }

    fn kinetic(&mut self, degrees: Expression) -> Figure {
        let bands = (0..kinetic::BANDS).map(|band| self.place(Aggregate::Ageing(band, degrees.clone()), None));
        Figure::Kinetic(bands.min().expect("there are bands"))
    }

    fn part(&mut self, aggregate: Aggregate, distinct: Option<Label>) -> Figure {
        Figure::Part(self.place(aggregate, distinct))
    }

    fn place(&mut self, aggregate: Aggregate, distinct: Option<Label>) -> usize {
        let part = Part { aggregate, distinct };
        self.parts.iter().position(|known| *known == part).unwrap_or_else(|| {
            self.parts.push(part);
            self.parts.len() - 1
        })
    }
}

fn is_condition(expr: &Expr) -> bool {
    match bare(expr) {
        Expr::BinaryOp { op, .. } => operator(op).is_none(),
        Expr::UnaryOp { op, .. } => *op == UnaryOperator::Not,
        other => matches!(other, Expr::Between { .. } | Expr::In { .. } | Expr::IsNull(_) | Expr::IsNotNull(_)),
    }
}

/// What to write in place of a call that is refused.
fn nearest(function: &ast::Function) -> &'static str {
    match function.name.to_string().to_ascii_lowercase().as_str() {
        _ if function.over.is_some() => "for a sliding window, set `over` beside `every`",
        _ if function.filter.is_some() => {
            "move its condition into WHERE, or aggregate CASE WHEN condition THEN value END"
        }
        "median" => "use percentile_disc(value, 0.5)",
        "percentile" | "percentile_cont" | "percentile_disc" | "quantile" => {
            "use percentile_disc(value, P), with P from 0 to 1"
        }
        "count" => "use count(*), with any condition in WHERE, or count(DISTINCT column) of a text column",
        "total" => "use sum(value)",
        _ => AGGREGATES,
    }
}
