//! Resolves names as SQLite does: without regard to ASCII case, and columns before the select list's aliases.

use sqlparser::ast::{Expr, Ident, Value};

use super::{Schema, bare};
use crate::Zone;
use crate::condition::Label;
use crate::formula::Op;
use crate::predicate::Number;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Column {
    Text(Label),
    Number(Number),
    /// A number that is worked out from times.
    Derived(Op),
}

impl Schema {
    fn columns(&self, zone: Option<Zone>) -> impl Iterator<Item = (&str, Column)> {
        let fixed = [
            ("sensor", Column::Text(Label::Sensor)),
            ("depot", Column::Text(Label::Depot)),
            ("value", Column::Number(Number::Value)),
            ("previous", Column::Number(Number::Previous)),
            ("elapsed", Column::Derived(Op::Elapsed)),
        ];
        let labels = (0..self.sensor_labels.len()).map(Label::OfSensor);
        let labels = labels.chain((0..self.depot_labels.len()).map(Label::OfDepot));
        let labels = labels.map(|label| (self.name(label), Column::Text(label)));
        // These come last, so that a label with one of their names keeps its meaning.
        let local = zone.map(|zone| [("local_hour", Op::LocalHour(zone)), ("local_weekday", Op::LocalWeekday(zone))]);
        let local = local.into_iter().flatten().map(|(name, op)| (name, Column::Derived(op)));
        fixed.into_iter().chain(labels.filter(|(name, _)| !name.is_empty())).chain(local)
    }

    /// A column's name as the fleet spells it.
    pub fn name(&self, label: Label) -> &str {
        match label {
            Label::Sensor => "sensor",
            Label::Depot => "depot",
            Label::OfSensor(index) => &self.sensor_labels[index],
            Label::OfDepot(index) => &self.depot_labels[index],
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    pub schema: &'a Schema,
    /// `None` in a rule, which has no local time.
    pub zone: Option<Zone>,
    /// What the table is called in this query.
    pub table: &'a Ident,
    /// The select list, with its aliases.
    pub items: &'a [(&'a Expr, Option<&'a Ident>)],
}

impl<'a> Scope<'a> {
    /// The item of the select list that `expr` names by its position or its alias.
    pub fn selected(&self, expr: &Expr) -> Option<&'a Expr> {
        let item = match bare(expr) {
            Expr::Value(literal) => match &literal.value {
                Value::Number(position, _) => self.items.get(position.parse::<usize>().ok()?.checked_sub(1)?),
                _ => None,
            },
            Expr::Identifier(name) => {
                self.items.iter().find(|(_, alias)| alias.is_some_and(|it| it.value.eq_ignore_ascii_case(&name.value)))
            }
            _ => None,
        };
        item.map(|(expr, _)| *expr)
    }

    /// The column that `expr` names, or `None` if it is something other than a column.
    pub fn column(&self, expr: &Expr) -> Result<Option<Column>, String> {
        let same = |ident: &Ident, name: &str| ident.value.eq_ignore_ascii_case(name);
        let (name, aliases) = match bare(expr) {
            Expr::Identifier(name) => (name, self.items),
            Expr::CompoundIdentifier(parts) => match &parts[..] {
                [table, name] if same(table, &self.table.value) => (name, &[][..]),
                _ => return Err(format!("`{expr}` is not a column of `{}`; drop its prefix", self.table)),
            },
            _ => return Ok(None),
        };
        if let Some((_, column)) = self.schema.columns(self.zone).find(|(column, _)| same(name, column)) {
            return Ok(Some(column));
        }
        if let Some((aliased, _)) = aliases.iter().find(|(_, alias)| alias.is_some_and(|a| same(a, &name.value))) {
            return Scope { items: &[], ..*self }.column(aliased);
        }
        let known: Vec<_> = self.schema.columns(self.zone).map(|(name, _)| name).collect();
        Err(format!("there is no column `{name}`; use one of {}, or put text in single quotes", known.join(", ")))
    }
}
