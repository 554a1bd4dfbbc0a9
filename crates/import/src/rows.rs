//! Walks through a file, and tells the table's rows from all else.
//!
//! No line that may be a reading is dropped in silence: it is refused if it lies within the table, and noted if it lies outside.

use std::io::{Read, Seek};

use crate::columns::Columns;
use crate::lines::{Cells, Lines, Splitter, has_odd_quotes};
use crate::number::is_number;
use crate::table::{Table, is_heading, times_beside_number};
use crate::written::{self, Written};
use crate::{Error, quoted, words};

pub struct Row<'a> {
    pub line: u64,
    pub time: Written<'a>,
    pub time_text: &'a str,
    pub cells: &'a Cells,
    places: &'a [usize],
}

impl Row<'_> {
    /// By its column in the table, since later headings may give the columns another order.
    pub fn cell(&self, column: usize) -> &str {
        self.cells.get(self.places[column])
    }

    pub fn refusal(&self, why: String) -> Error {
        Error::Line(self.line, why)
    }
}

enum Place {
    /// Above the table, or under headings that are clearly another's.
    Outside,
    /// Under other headings, on this line, which may well be over more readings.
    Doubtful(u64),
    /// With where each of its columns now is, and how many have headings.
    Inside(Vec<usize>, Option<usize>),
}

pub struct Rows<'a, R> {
    lines: Lines<R>,
    table: &'a Table,
    columns: &'a Columns,
    place: Place,
    last_row: Option<u64>,
    /// Of a line that has a value and no time. It is a total, unless more rows follow.
    doubt: Option<Error>,
    /// The first line that has a time and a number and is no row, and how many there are.
    passed: Option<(u64, u64)>,
}

impl<'a, R: Read + Seek> Rows<'a, R> {
    pub fn new(file: R, table: &'a Table, columns: &'a Columns) -> Result<Self, Error> {
        let lines = Lines::from_start(file)?;
        Ok(Rows { lines, table, columns, place: Place::Outside, last_row: None, doubt: None, passed: None })
    }

    /// Goes on for as long as `take` returns true.
    pub fn for_each(&mut self, mut take: impl FnMut(&Row) -> Result<bool, Error>) -> Result<(), Error> {
        let (mut splitter, mut cells) = (Splitter::new(self.table.separator), Cells::default());
        let (mut text, mut time_text) = (String::new(), String::new());
        while let Some(line) = self.lines.next(&mut text)? {
            splitter.split(&text, &mut cells);
            if line == self.table.line && self.table.names.is_none() {
                self.place = Place::Inside((0..self.table.width()).collect(), None);
            }
            time_text.clear();
            if let Place::Inside(places, width) = &self.place {
                self.table.time.iter().for_each(|&column| time_text.extend([cells.get(places[column]), " "]));
                if let Some(time) = written::parse(time_text.trim()) {
                    let row = Row { line, time, time_text: time_text.trim(), cells: &cells, places };
                    self.doubt.take().map_or(Ok(()), Err)?;
                    self.check_width(&row, &text, *width)?;
                    self.last_row = Some(line);
                    if take(&row)? { continue } else { break }
                }
            }
            self.pass(line, &text, &cells, time_text.trim())?;
        }
        Ok(())
    }

    pub fn passed_over(&self) -> Option<String> {
        let (first, count) = self.passed?;
        Some(format!(
            "Lines outside the table that have a time and a number were passed over: {count}, from line {first}."
        ))
    }

    fn check_width(&self, row: &Row, text: &str, width: Option<usize>) -> Result<(), Error> {
        if width.is_some_and(|width| (width..row.cells.width()).any(|column| is_number(row.cells.get(column)))) {
            return Err(row.refusal(
                "it has more cells than there are headings; a decimal comma needs quotes, or another separator".into(),
            ));
        }
        if self.columns.of_values().any(|column| row.places[column] >= row.cells.width()) && has_odd_quotes(text) {
            return Err(row.refusal("a quote is opened and never closed".into()));
        }
        Ok(())
    }

    /// Takes a line that is no row.
    fn pass(&mut self, line: u64, text: &str, cells: &Cells, time: &str) -> Result<(), Error> {
        if let Some(places) = self.places_under(cells) {
            let width = if line == self.table.line { self.table.headed_width() } else { Some(cells.width()) };
            (self.place, self.doubt) = (Place::Inside(places, width), None);
            return Ok(());
        }
        if line > self.table.line && self.last_row.is_some() {
            self.check_statements(line, text)?;
            if is_heading(cells) {
                let is_alike = self.last_row == Some(line - 1) || self.table.headed_width() == Some(cells.width());
                self.place = if is_alike { Place::Doubtful(line) } else { Place::Outside };
                return Ok(());
            }
        }
        let is_like_a_row = !times_beside_number(cells).is_empty();
        match &self.place {
            Place::Doubtful(line) if is_like_a_row => {
                return Err(Error::Line(
                    *line,
                    "a table with other headings begins here; give each a file of its own".into(),
                ));
            }
            Place::Inside(places, _)
                if is_like_a_row || self.columns.of_values().any(|it| is_number(cells.get(places[it]))) =>
            {
                let refusal = Error::Line(line, format!("{} is not a date with a time of day", quoted(time)));
                if time.starts_with(char::is_numeric) {
                    return Err(refusal);
                }
                // Right under the names may stand limits, or sensors' numbers.
                let label = if time.is_empty() { cells.get(0) } else { time };
                let is_label = self.last_row.is_none() && !is_like_a_row && label.starts_with(char::is_alphabetic);
                self.doubt = self.doubt.take().or((!is_label).then_some(refusal));
            }
            _ => {}
        }
        if is_like_a_row {
            self.passed.get_or_insert((line, 0)).1 += 1;
        }
        Ok(())
    }

    /// Files that were joined have a preamble each, and only the first is read.
    fn check_statements(&self, line: u64, text: &str) -> Result<(), Error> {
        let above = || self.table.preamble.iter();
        let zone = words::zone_in_line(text).zip(above().find_map(|it| words::zone_in_line(it)));
        let is_other_unit =
            |unit| self.columns.stated_units().next().is_some() && self.columns.stated_units().all(|it| it != unit);
        if zone.is_some_and(|(here, first)| here != first)
            || words::only(words::units_in_line(text)).is_some_and(is_other_unit)
        {
            return Err(Error::Line(
                line,
                "the zone or the unit changes here; give each part a file of its own".into(),
            ));
        }
        Ok(())
    }

    /// Where the table's columns are, if this line has its names.
    fn places_under(&self, cells: &Cells) -> Option<Vec<usize>> {
        let names = self.table.names.as_ref()?;
        if names.iter().eq(cells.iter()) {
            return Some((0..self.table.width()).collect());
        }
        let place = |column| {
            let name = Some(names.get(column)).filter(|it| !it.is_empty())?;
            words::only((0..cells.width()).filter(|&it| cells.get(it).eq_ignore_ascii_case(name)))
        };
        let has_all = self.table.time.iter().copied().chain(self.columns.of_values()).all(|it| place(it).is_some());
        // A database's export has other tags for each series. A logger's table of marks only shares its time and its value.
        let is_same =
            || cells.filled() == names.filled() && (0..names.width()).filter_map(place).count() == names.filled();
        (has_all && (self.columns.is_by_rows() || is_same()))
            .then(|| (0..self.table.width()).map(|column| place(column).unwrap_or(usize::MAX)).collect())
    }
}
