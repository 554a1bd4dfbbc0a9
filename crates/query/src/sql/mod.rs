//! Reads the SQL of a query.
//!
//! The parser accepts far more than we can answer, and an ignored clause would be a wrong answer. So besides refusing
//! the common clauses by name, we print back the parts that we understood and require that to be the whole statement.
//! A clause that the parser learns in some later release is then refused too.

mod aggregate;
mod constant;
mod filter;
mod number;
mod order;
mod scope;

use serde::{Deserialize, Serialize};
use sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, Select, SelectItem, SetExpr, Statement,
    TableFactor,
};
use sqlparser::dialect::SQLiteDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, Tokenizer, Word};

pub(crate) use self::aggregate::Part;
use self::aggregate::{AGGREGATES, Figures};
use self::order::RANKING;
use self::scope::{Column, Scope};
use crate::Zone;
use crate::condition::{Condition, Label};
use crate::figure::Figure;

/// Room for an `IN` list of some thousands of sensors.
const MAX_BYTES: usize = 64 << 10;
/// Words and operators. This bounds the depth of the syntax tree, which is walked recursively.
const MAX_WORDS: usize = 1_000;

const SHAPE: &str = "write SELECT [columns,] aggregates FROM latest|readings [WHERE ...] [GROUP BY columns] \
                     [ORDER BY aggregate [DESC] LIMIT k]";

const JOINED: &str = "labels are already columns, and to find units at which two things hold at once, select \
                      count(DISTINCT kind) WHERE either holds, by unit, with an alarm above 1";

/// The names of a fleet's labels. An empty one is the place of a column that was dropped.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Schema {
    pub depot_labels: Vec<String>,
    pub sensor_labels: Vec<String>,
}

pub(crate) struct Parsed {
    /// The first counts no distinct texts.
    pub parts: Vec<Part>,
    /// Each with its heading. There is at least one.
    pub figures: Vec<(String, Figure)>,
    /// The select list. Each item's heading is its alias, or else its column's name or its own text.
    pub items: Vec<(String, Item)>,
    /// The first figure that has no alias.
    pub unnamed: Option<String>,
    /// Whether it is over `readings` rather than `latest`.
    pub windowed: bool,
    pub condition: Condition,
    pub group_by: Vec<Label>,
    /// Each key, and whether it is descending.
    pub order: Vec<(Item, bool)>,
    pub limit: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Item {
    /// A place in `group_by`.
    Group(usize),
    /// A place in `figures`.
    Figure(usize),
}

impl Parsed {
    /// Whether all that it selects is one part, as it is.
    pub fn is_plain(&self) -> bool {
        matches!(self.figures[..], [(_, Figure::Part(0))])
    }
}

/// The error says what is wrong, and then how to fix it.
pub(crate) fn parse(sql: &str, schema: &Schema, zone: Zone) -> Result<Parsed, String> {
    let query = statement(sql)?;
    let select = plain_select(&query)?;
    let (table, alias) = table(select)?;
    let windowed = table.value.eq_ignore_ascii_case("readings");
    if !windowed && !table.value.eq_ignore_ascii_case("latest") {
        return Err(format!("there is no table `{table}`; use `latest` or `readings`"));
    }
    let items = select.projection.iter().map(item).collect::<Result<Vec<_>, _>>()?;
    let scope = Scope { schema, zone: Some(zone), table: alias.unwrap_or(table), items: &items };

    let mut group_by = Vec::new();
    for expr in group_exprs(select) {
        let label = grouped(expr, &scope)?;
        if !group_by.contains(&label) {
            group_by.push(label);
        }
    }
    let columns_only = Scope { items: &[], ..scope };
    let (mut reader, mut figures, mut headed, mut unnamed) =
        (Figures::new(&columns_only), Vec::new(), Vec::new(), None);
    let place_of = |column: Column| group_by.iter().position(|&label| column == Column::Text(label));
    for (expr, alias) in &items {
        let heading = |otherwise: &str| alias.map_or(otherwise, |alias| &alias.value).to_owned();
        match columns_only.column(expr)?.map(place_of) {
            Some(Some(place)) => headed.push((heading(schema.name(group_by[place])), Item::Group(place))),
            Some(None) if query.order_by.is_some() => {
                return Err(format!("selecting `{expr}` without grouping is not supported; {RANKING}"));
            }
            Some(None) => return Err(format!("`{expr}` is selected but not grouped; add it to GROUP BY or drop it")),
            None => {
                let (figure, text) = (reader.figure(expr)?, expr.to_string());
                headed.push((heading(&text), Item::Figure(figures.len())));
                figures.push((heading(&text), figure));
                unnamed = unnamed.or(alias.is_none().then_some(text));
            }
        }
    }
    if reader.parts.is_empty() {
        return Err(format!("a query needs an aggregate, and this has 0; {AGGREGATES}"));
    }
    let order = order::order(&query, |key| {
        let key = scope.selected(key).unwrap_or(key);
        if let Some(column) = columns_only.column(key)? {
            return Ok(place_of(column).map(Item::Group));
        }
        let wanted = reader.figure(key)?;
        Ok(figures.iter().position(|(_, figure)| *figure == wanted).map(Item::Figure))
    })?;
    let limit = order::limit(&query)?;
    let condition = match &select.selection {
        Some(expr) => filter::compile(expr, &scope, false)?,
        None => Condition::constant(true),
    };
    nothing_else(&query, select)?;
    Ok(Parsed { parts: reader.parts, figures, items: headed, unnamed, windowed, condition, group_by, order, limit })
}

/// A `WHERE` by itself, as a rule has it.
pub(crate) fn parse_condition(sql: &str, schema: &Schema) -> Result<Condition, String> {
    let invalid = |error: &dyn std::error::Error| {
        format!("the condition does not parse ({error}); write it like a WHERE, as in kind = 'fridge' AND value > 8")
    };
    let mut parser = parser(sql, &invalid)?;
    let expr = parser.parse_expr().and_then(|expr| parser.expect_token(&Token::EOF).map(|_| expr));
    let scope = Scope { schema, zone: None, table: &ast::Ident::new("readings"), items: &[] };
    filter::compile(&expr.map_err(|error| invalid(&error))?, &scope, false)
}

fn parser(sql: &str, invalid: &dyn Fn(&dyn std::error::Error) -> String) -> Result<Parser<'static>, String> {
    if sql.len() > MAX_BYTES {
        return Err(format!("the SQL is over {MAX_BYTES} bytes; give those sensors a label, and test that"));
    }
    let mut tokens =
        Tokenizer::new(&SQLiteDialect {}, sql).tokenize_with_location().map_err(|error| invalid(&error))?;
    let is_filler = |token: &Token| {
        matches!(token, Token::Whitespace(_) | Token::Comma | Token::Number(..) | Token::SingleQuotedString(_))
    };
    if tokens.iter().filter(|token| !is_filler(&token.token)).count() > MAX_WORDS {
        return Err(format!("the SQL has over {MAX_WORDS} words and operators; use IN in place of a chain of ORs"));
    }
    // The parser would take `avg(NOT value ...)` for an argument named NOT, as in JSON_OBJECT(name VALUE ...).
    for token in &mut tokens {
        if let Token::Word(word @ Word { keyword: Keyword::VALUE, .. }) = &mut token.token {
            word.keyword = Keyword::NoKeyword;
        }
    }
    Ok(Parser::new(&SQLiteDialect {}).with_tokens_with_locations(tokens))
}

fn statement(sql: &str) -> Result<Box<ast::Query>, String> {
    let invalid = |error: &dyn std::error::Error| format!("the SQL does not parse ({error}); {SHAPE}");
    let mut parser = parser(sql, &invalid)?;
    match <[Statement; 1]>::try_from(parser.parse_statements().map_err(|error| invalid(&error))?) {
        Ok([Statement::Query(query)]) => Ok(query),
        Ok([other]) => Err(unsupported(first_word(&other.to_string()))),
        Err(all) => Err(format!("a query is one statement, and this has {}; {SHAPE}", all.len())),
    }
}

fn unsupported(what: impl std::fmt::Display) -> String {
    format!("{what} is not supported; {SHAPE}")
}

fn first_word(text: &str) -> &str {
    text.split_whitespace().next().unwrap_or_default()
}

fn plain_select(query: &ast::Query) -> Result<&Select, String> {
    let select = match &*query.body {
        SetExpr::Select(select) => select,
        SetExpr::SetOperation { op, .. } => return Err(unsupported(op)),
        other => return Err(unsupported(format_args!("`{other}`"))),
    };
    let is_join = select.from.len() > 1 || select.from.iter().any(|table| !table.joins.is_empty());
    let clauses = [
        ("WITH", query.with.is_some(), SHAPE),
        ("DISTINCT", select.distinct.is_some(), "GROUP BY gives one row for each label"),
        ("JOIN", is_join, JOINED),
        ("HAVING", select.having.is_some(), "set an `alarm` on the rows, or rank them with ORDER BY and LIMIT"),
    ];
    match clauses.iter().find(|(_, present, _)| *present) {
        Some((clause, _, nearest)) => Err(format!("{clause} is not supported; {nearest}")),
        None => Ok(select),
    }
}

/// The table's name and its alias.
fn table(select: &Select) -> Result<(&ast::Ident, Option<&ast::Ident>), String> {
    let relation = &select.from.first().ok_or_else(|| format!("there is no FROM; {SHAPE}"))?.relation;
    if let TableFactor::Table { name, alias, .. } = relation
        && let [ast::ObjectNamePart::Identifier(table)] = &name.0[..]
    {
        let alias = alias.as_ref().map(|alias| &alias.name);
        let plain = match alias {
            Some(alias) => vec![format!("{table} {alias}"), format!("{table} AS {alias}")],
            None => vec![table.to_string()],
        };
        if plain.contains(&relation.to_string()) {
            return Ok((table, alias));
        }
    }
    let subquery = if matches!(relation, TableFactor::Derived { .. }) { "the subquery in " } else { "" };
    Err(unsupported(format_args!("{subquery}`FROM {relation}`")))
}

fn item(item: &SelectItem) -> Result<(&Expr, Option<&ast::Ident>), String> {
    match item {
        SelectItem::UnnamedExpr(expr) => Ok((bare(expr), None)),
        SelectItem::ExprWithAlias { expr, alias } => Ok((bare(expr), Some(alias))),
        other => Err(format!("`SELECT {other}` is not supported; {AGGREGATES}")),
    }
}

/// An expression without its outer parentheses.
fn bare(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// A function's name in lower case, and its arguments, if that is all there is to the call.
fn call(function: &ast::Function) -> Option<(String, Vec<&Expr>)> {
    let FunctionArguments::List(list) = &function.args else { return None };
    let arguments = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    });
    let arguments: Vec<&Expr> = arguments.collect::<Option<_>>()?;
    // DISTINCT, FILTER, OVER and the like would all show in the printed call.
    let printed = Vec::from_iter(arguments.iter().map(ToString::to_string));
    let is_plain = function.to_string() == format!("{}({})", function.name, printed.join(", "));
    is_plain.then(|| (function.name.to_string().to_ascii_lowercase(), arguments))
}

fn group_exprs(select: &Select) -> &[Expr] {
    match &select.group_by {
        GroupByExpr::Expressions(exprs, _) => exprs,
        GroupByExpr::All(_) => &[],
    }
}

fn grouped(expr: &Expr, scope: &Scope) -> Result<Label, String> {
    let column = match (scope.column(expr)?, scope.selected(expr)) {
        (None, Some(selected)) => scope.column(selected)?,
        (column, _) => column,
    };
    match column {
        Some(Column::Text(label)) => Ok(label),
        _ => Err(format!(
            "`GROUP BY {expr}` is not supported; group by `sensor`, `depot` or labels, and set `every` for windows of time"
        )),
    }
}

/// Refuses whatever the statement holds beyond the parts that [`parse`] reads.
fn nothing_else(query: &ast::Query, select: &Select) -> Result<(), String> {
    fn clause<T: ToString>(keyword: &str, parts: &[T]) -> String {
        let parts: Vec<_> = parts.iter().map(T::to_string).collect();
        if parts.is_empty() { String::new() } else { format!("{keyword} {}", parts.join(", ")) }
    }
    let understood = clause("SELECT", &select.projection)
        + &clause(" FROM", &select.from)
        + &clause(" WHERE", select.selection.as_slice())
        + &clause(" GROUP BY", group_exprs(select))
        + &clause("", query.order_by.as_slice())
        + &query.limit_clause.as_ref().map(ToString::to_string).unwrap_or_default();
    let whole = query.to_string();
    if whole == understood {
        return Ok(());
    }
    let same = whole.split(' ').zip(understood.split(' ')).take_while(|(a, b)| a == b).count();
    let rest: Vec<_> = whole.split(' ').skip(same).take(3).collect();
    Err(unsupported(format_args!("`{}`", rest.join(" "))))
}
