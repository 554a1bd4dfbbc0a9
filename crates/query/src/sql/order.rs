//! Reads `ORDER BY` and `LIMIT`. A question of the archive may have any, but a standing query only those that make a ranking.

use sqlparser::ast::{self, Expr, LimitClause, OrderByKind, OrderBySort};

use super::constant::Constant;
use super::{Item, Parsed};
use crate::{MAX_PLACES, Ranking};

pub(super) const RANKING: &str = "to rank, write for example SELECT sensor, max(value) FROM latest GROUP BY sensor \
                                  ORDER BY max(value) DESC LIMIT 10";
const ORDER: &str = "order by the selected aggregate, with ASC or DESC";

/// Each key, and whether it is descending. `find` gives the item that an expression stands for.
pub(super) fn order(
    query: &ast::Query,
    mut find: impl FnMut(&Expr) -> Result<Option<Item>, String>,
) -> Result<Vec<(Item, bool)>, String> {
    let Some(order) = &query.order_by else { return Ok(Vec::new()) };
    let refused = || format!("`{order}` is not supported; {ORDER}");
    let OrderByKind::Expressions(keys) = &order.kind else { return Err(refused()) };
    let (mut found, mut understood) = (Vec::new(), Vec::new());
    for key in keys {
        let (descending, direction) = match key.options.sort {
            None => (false, ""),
            Some(OrderBySort::Desc) => (true, " DESC"),
            Some(_) => (false, " ASC"),
        };
        found.push((find(&key.expr)?.ok_or_else(refused)?, descending));
        understood.push(format!("{}{direction}", key.expr));
    }
    if order.to_string() == format!("ORDER BY {}", understood.join(", ")) { Ok(found) } else { Err(refused()) }
}

pub(super) fn limit(query: &ast::Query) -> Result<Option<usize>, String> {
    let Some(limit) = &query.limit_clause else { return Ok(None) };
    if let LimitClause::LimitOffset { limit: Some(count), offset: None, limit_by } = limit
        && limit_by.is_empty()
        && let Some(Constant::Integer(count @ 0..)) = Constant::of(count)
    {
        return Ok(Some(count as usize));
    }
    Err(format!("`{}` is not supported; use a LIMIT that is a whole number, and no OFFSET", limit.to_string().trim()))
}

impl Parsed {
    /// With the place of the figure that it goes by. `None` if the query has neither clause.
    pub fn ranking(&self) -> Result<Option<(Ranking, usize)>, String> {
        match (&self.order[..], self.limit) {
            ([], None) => Ok(None),
            (_, None) => Err(format!("ORDER BY is not supported without LIMIT; {RANKING}")),
            ([], Some(_)) => Err(format!("LIMIT is not supported without ORDER BY; {RANKING}")),
            _ if self.windowed => {
                Err("a standing ranking over `readings` is not supported; rank `latest`, or put this \
                                       question to the archive with `tiertrack ask`"
                    .into())
            }
            (&[(Item::Figure(by), descending)], Some(limit @ 1..=MAX_PLACES)) => {
                Ok(Some((Ranking { limit, descending }, by)))
            }
            (_, Some(1..=MAX_PLACES)) => Err(format!("this ORDER BY is not supported; {ORDER}, and by nothing else")),
            (_, Some(limit)) => Err(format!("`LIMIT {limit}` is not supported; use a LIMIT from 1 to {MAX_PLACES}")),
        }
    }
}
