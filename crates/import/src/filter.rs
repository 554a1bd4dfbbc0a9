//! `--rows`: which rows are a series'.

use crate::lines::Cells;
use crate::roles::{Role, is_named_temperature};
use crate::rows::Row;
use crate::table::Table;

/// One text that a row must have.
pub struct Wanted {
    pub text: String,
    /// If it is written `COLUMN=TEXT`, that column and that text.
    named: Option<(usize, String)>,
}

pub struct Filter {
    pub wanted: Vec<Wanted>,
    /// The column of values, if one of the texts is its heading.
    pub column: Option<usize>,
    /// Times, counters and measurements, which have a text only by chance.
    passed: Vec<bool>,
}

impl Filter {
    pub fn all() -> Filter {
        Filter { wanted: Vec::new(), column: None, passed: Vec::new() }
    }

    pub fn new(texts: &str, table: &Table, roles: &[Role]) -> Filter {
        let is_passed = |(column, role): (usize, &Role)| match role {
            Role::Time | Role::Counter | Role::Measure => true,
            Role::Temperature => is_named_temperature(table, column),
            _ => false,
        };
        let mut filter = Filter { passed: roles.iter().enumerate().map(is_passed).collect(), ..Filter::all() };
        for text in texts.split(',').map(str::trim) {
            let named = text.split_once('=').and_then(|(name, text)| Some((table.named(name)?, text.trim().into())));
            let is_a_cell = || table.sample.iter().any(|row| row.iter().any(|cell| has_text(cell, text)));
            match table.named(text).filter(|_| filter.column.is_none() && texts.contains(',') && !is_a_cell()) {
                Some(column) => filter.column = Some(column),
                None => filter.wanted.push(Wanted { text: text.into(), named }),
            }
        }
        filter
    }

    pub fn texts(&self) -> String {
        Vec::from_iter(self.wanted.iter().map(|it| &*it.text)).join(",")
    }

    /// For each text, the table's columns that have it in this row, unless one is missing.
    pub fn find(&self, row: &Row) -> Option<Vec<Vec<usize>>> {
        self.find_in(row.cells, |place| row.column_at(place))
    }

    /// The same, for one of the table's first rows.
    pub fn find_in_sample(&self, cells: &Cells) -> Option<Vec<Vec<usize>>> {
        self.find_in(cells, |place| place)
    }

    fn find_in(&self, cells: &Cells, column_at: impl Fn(usize) -> usize) -> Option<Vec<Vec<usize>>> {
        let columns = |wanted: &Wanted| {
            let column_with = |(place, cell): (usize, &str)| match &wanted.named {
                Some((column, text)) if cell == text => Some(column_at(place)).filter(|it| it == column),
                _ if has_text(cell, &wanted.text) => {
                    Some(column_at(place)).filter(|&it| self.passed.get(it) != Some(&true))
                }
                _ => None,
            };
            Some(Vec::from_iter(cells.iter().enumerate().filter_map(column_with))).filter(|it| !it.is_empty())
        };
        self.wanted.iter().map(columns).collect()
    }
}

/// As the whole cell, or as a tag or its value in `site=north,unit=fridge`.
fn has_text(cell: &str, text: &str) -> bool {
    let is_tag = |tag: &str| tag.split_once('=').is_some_and(|(_, value)| value.trim() == text || tag.trim() == text);
    cell == text || (cell.contains('=') && cell.split(',').any(is_tag))
}
