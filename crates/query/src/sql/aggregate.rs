//! Reads the aggregate, and the `ORDER BY` and `LIMIT` that rank by it.

use sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, LimitClause, OrderByKind, OrderBySort,
};

use super::constant::Constant;
use super::scope::{Column, Scope};
use super::{bare, filter};
use crate::aggregate::Aggregate;
use crate::predicate::Number;
use crate::{Fold, MAX_PLACES, Ranking};

pub(super) const AGGREGATES: &str = "use one of count(*), sum(value), avg(value), min(value), max(value), \
                                     avg(CONDITION), sum(elapsed) and percentile_disc(value, P)";
pub(super) const RANKING: &str = "to rank, write for example SELECT sensor, max(value) FROM latest GROUP BY sensor \
                                  ORDER BY max(value) DESC LIMIT 10";

pub(super) fn aggregate(function: &ast::Function, scope: &Scope) -> Result<Aggregate, String> {
    let name = function.name.to_string().to_ascii_lowercase();
    let refused = || format!("`{function}` is not supported; {}", nearest(&name, function));
    let FunctionArguments::List(list) = &function.args else { return Err(refused()) };
    // DISTINCT, FILTER, OVER and the like would all show in the printed call.
    let printed: Vec<_> = list.args.iter().map(ToString::to_string).collect();
    if function.to_string() != format!("{}({})", function.name, printed.join(", ")) {
        return Err(refused());
    }
    let (argument, second) = match &list.args[..] {
        [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)] if name == "count" => {
            return Ok(Aggregate::Plain(Fold::Count));
        }
        [FunctionArg::Unnamed(FunctionArgExpr::Expr(only))] => (only, None),
        [FunctionArg::Unnamed(FunctionArgExpr::Expr(first)), FunctionArg::Unnamed(FunctionArgExpr::Expr(second))] => {
            (first, Some(second))
        }
        _ => return Err(refused()),
    };
    const VALUE: Option<Column> = Some(Column::Number(Number::Value));
    match (name.as_str(), scope.column(argument)?, second) {
        ("sum", VALUE, None) => Ok(Aggregate::Plain(Fold::Sum)),
        ("avg", VALUE, None) => Ok(Aggregate::Plain(Fold::Mean)),
        ("min", VALUE, None) => Ok(Aggregate::Plain(Fold::Min)),
        ("max", VALUE, None) => Ok(Aggregate::Plain(Fold::Max)),
        ("sum", Some(Column::Elapsed), None) => Ok(Aggregate::Elapsed),
        ("avg", None, None) => {
            let side = |not| filter::compile(argument, scope, not);
            Ok(Aggregate::Share { holds: side(false)?, fails: side(true)? })
        }
        ("percentile_disc", VALUE, Some(fraction)) => match Constant::of(fraction) {
            Some(Constant::Integer(whole @ (0 | 1))) => Ok(Aggregate::Percentile(whole as f64)),
            Some(Constant::Real(real)) if (0.0..=1.0).contains(&real) => Ok(Aggregate::Percentile(real)),
            _ => Err(format!("`{function}` needs a fraction from 0 to 1; the 95th percentile is 0.95")),
        },
        _ => Err(refused()),
    }
}

/// What to write in place of a call that is refused.
fn nearest(name: &str, function: &ast::Function) -> &'static str {
    match name {
        _ if function.over.is_some() => "for a sliding window, set `over` beside `every`",
        _ if function.filter.is_some() => "move its condition into WHERE",
        "median" => "use percentile_disc(value, 0.5)",
        "percentile" | "percentile_cont" | "percentile_disc" | "quantile" => {
            "use percentile_disc(value, P), with P from 0 to 1"
        }
        "count" => "use count(*), with any condition in WHERE",
        "total" => "use sum(value)",
        "sum" => "use sum(value) or sum(elapsed), or count(*) with a condition in WHERE",
        _ => AGGREGATES,
    }
}

/// `None` if the query has neither clause. `selected` is its one aggregate.
pub(super) fn ranking(query: &ast::Query, scope: &Scope, selected: &Aggregate) -> Result<Option<Ranking>, String> {
    let (order, limit) = match (&query.order_by, &query.limit_clause) {
        (None, None) => return Ok(None),
        (Some(order), Some(limit)) => (order, limit),
        (Some(_), None) => return Err(format!("ORDER BY is not supported without LIMIT; {RANKING}")),
        (None, Some(_)) => return Err(format!("LIMIT is not supported without ORDER BY; {RANKING}")),
    };
    let refused = || format!("`{order}` is not supported; order by the selected aggregate alone, with ASC or DESC");
    let OrderByKind::Expressions(keys) = &order.kind else { return Err(refused()) };
    let [key] = &keys[..] else { return Err(refused()) };
    let (descending, direction) = match key.options.sort {
        None => (false, ""),
        Some(OrderBySort::Desc) => (true, " DESC"),
        Some(_) => (false, " ASC"),
    };
    let is_selected = match scope.selected(&key.expr).unwrap_or(bare(&key.expr)) {
        Expr::Function(function) => aggregate(function, &Scope { items: &[], ..*scope })? == *selected,
        _ => false,
    };
    if !is_selected || order.to_string() != format!("ORDER BY {}{direction}", key.expr) {
        return Err(refused());
    }
    if let LimitClause::LimitOffset { limit: Some(count), offset: None, limit_by } = limit
        && limit_by.is_empty()
        && let Some(Constant::Integer(count)) = Constant::of(count)
        && (1..=MAX_PLACES as i64).contains(&count)
    {
        return Ok(Some(Ranking { limit: count as usize, descending }));
    }
    Err(format!("`{}` is not supported; use a LIMIT from 1 to {MAX_PLACES}, and no OFFSET", limit.to_string().trim()))
}
