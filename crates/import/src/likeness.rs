//! Holds each row that has a value against the others of its series. One that is unlike them may be of another series, or
//! may have its cells in the wrong places.

use crate::columns::{Columns, Series, may_be_any};
use crate::doubts::{Doubt, Doubts};
use crate::number::{decimals, is_number, is_whole};
use crate::roles::Role;
use crate::rows::Row;
use crate::table::Table;
use crate::{Error, quoted};

const CHOOSE: &str = "choose with --rows TEXT=NAME";
/// So many values with more decimals show that the file's last has been cut short.
const ENOUGH_TO_SHOW_A_CUT: u64 = 3;

#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub table: &'a Table,
    pub columns: &'a Columns,
    pub doubts: &'a Doubts,
}

/// What a series' rows have had so far.
#[derive(Default)]
pub struct Likeness {
    rows: u64,
    labels: Vec<Label>,
    /// For each text of `--rows`, the columns that have had it in every row.
    found: Option<Vec<Vec<usize>>>,
    is_temperature: Option<bool>,
    /// The line of the headings that the next two are under.
    headings: u64,
    /// The fewest cells in a row, and its line.
    narrowest: Option<(usize, u64)>,
    /// The most cells up to a row's last number, and its line.
    widest: (usize, u64),
    fewest_decimals: Option<usize>,
}

#[derive(Clone, Default)]
struct Label {
    first: String,
    filled: u64,
    /// The first other text, and its line.
    other: Option<(String, u64)>,
}

impl Likeness {
    /// `found` is where the row has the texts of `--rows`.
    pub fn check(
        &mut self,
        context: Context,
        series: &Series,
        row: &Row,
        found: Vec<Vec<usize>>,
        is_temperature: bool,
    ) -> Result<(), Error> {
        if let Some(&rival) = series.rivals.iter().find(|&&it| is_number(row.cell(it)) && !found.concat().contains(&it))
        {
            return Err(row.refusal(may_be_any(context.table, &[series.column, rival], &series.filter)));
        }
        self.check_texts(series, row, found)?;
        self.check_labels(context.columns, row)?;
        if *self.is_temperature.get_or_insert(is_temperature) != is_temperature && context.columns.sensor.is_none() {
            return Err(row.refusal(format!("temperatures and another measure are two series; {CHOOSE}")));
        }
        self.check_width(context, series, row)?;
        self.check_end(context.doubts, series, row)?;
        self.rows += 1;
        Ok(())
    }

    /// A column that is mostly empty has events. Any other that has changed may tell series apart.
    pub fn finish(&self, context: Context) -> Result<(), Error> {
        for (label, &(column, _)) in self.labels.iter().zip(&context.columns.labels) {
            if let Some((other, line)) = label.other.as_ref().filter(|_| 2 * label.filled > self.rows) {
                let (first, other, column) = (quoted(&label.first), quoted(other), context.table.list(&[column]));
                let why = || format!("{first} and {other} in the column {column} may be two series");
                context.doubts.raise(
                    Doubt::Series,
                    *line,
                    why,
                    &format!("{CHOOSE}, or add --overrule if they are one"),
                )?;
            }
        }
        Ok(())
    }

    fn check_texts(&mut self, series: &Series, row: &Row, found: Vec<Vec<usize>>) -> Result<(), Error> {
        let Some(before) = &mut self.found else {
            self.found = Some(found);
            return Ok(());
        };
        for ((before, here), wanted) in before.iter_mut().zip(found).zip(&series.filter.wanted) {
            // Later headings may bring columns that the table lacks.
            before.retain(|it| here.contains(it) || *it == Row::UNKNOWN || here.contains(&Row::UNKNOWN));
            if before.is_empty() {
                let text = quoted(&wanted.text);
                return Err(row.refusal(format!(
                    "{text} is in another column than in the rows above; give --rows HEADING=TEXT=NAME"
                )));
            }
        }
        Ok(())
    }

    fn check_labels(&mut self, columns: &Columns, row: &Row) -> Result<(), Error> {
        self.labels.resize_with(columns.labels.len(), Label::default);
        for (label, &(column, role)) in self.labels.iter_mut().zip(&columns.labels) {
            let text = row.cell(column);
            // A column that was empty in the first rows may turn out to have measurements.
            if text.is_empty() || (role != Role::Name && text != label.first && is_number(text) && !is_whole(text)) {
                continue;
            }
            label.filled += 1;
            if label.first.is_empty() {
                label.first.push_str(text);
            } else if text != label.first && role == Role::Name && columns.sensor.is_none() {
                let (first, text) = (quoted(&label.first), quoted(text));
                return Err(row.refusal(format!("{first} and {text} are two series; {CHOOSE}")));
            } else if text != label.first {
                label.other.get_or_insert_with(|| (text.into(), row.line));
            }
        }
        Ok(())
    }

    /// No row may lack a cell in which another has a number: nothing shows which of its cells was left out, or cut off.
    fn check_width(&mut self, context: Context, series: &Series, row: &Row) -> Result<(), Error> {
        if std::mem::replace(&mut self.headings, row.headings) != row.headings {
            (self.narrowest, self.widest) = (None, (0, 0));
        }
        let mut width = row.cells.width();
        let is_first = self.narrowest.is_none();
        let narrowest = self.narrowest.insert(self.narrowest.map_or((width, row.line), |it| it.min((width, row.line))));
        if is_first {
            // A logger may add its serial number to the first row. Right after the value, a number may be its decimals.
            width = width.min(
                row.place_of(series.column)
                    + 1
                    + usize::from(is_whole(row.cell(series.column).trim_start_matches('-'))),
            );
        }
        if let Some(last) = (self.widest.0..width).rev().find(|&it| is_number(row.cells.get(it))) {
            self.widest = (last + 1, row.line);
        }
        if narrowest.0 >= self.widest.0 {
            return Ok(());
        }
        let why = || format!("it lacks a cell in which line {} has a number", self.widest.1);
        let advice =
            "if cells were left out or cut off, or a decimal comma lacks quotes, mend the file, or else add --overrule";
        context.doubts.raise(Doubt::Cells, narrowest.1, why, advice)
    }

    fn check_end(&mut self, doubts: &Doubts, series: &Series, row: &Row) -> Result<(), Error> {
        let (cell, is_last) = (row.cell(series.column), row.place_of(series.column) + 1 == row.cells.width());
        let (here, before) = (decimals(cell), self.fewest_decimals);
        self.fewest_decimals = Some(before.map_or(here, |it| it.min(here)));
        if row.has_end || !is_last || self.rows < ENOUGH_TO_SHOW_A_CUT || before.is_none_or(|it| it <= here) {
            return Ok(());
        }
        let why = || format!("the file ends in {}, which is shorter than every other value", quoted(cell));
        doubts.raise(Doubt::Cells, row.line, why, "if it was cut off, delete that line, or else add --overrule")
    }
}
