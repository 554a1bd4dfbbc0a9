//! Walks through a file, and tells the table's rows from all else.
//!
//! No line that may be a reading is dropped in silence: it is refused if it lies within the table, and noted if it lies outside.

use std::io::{Read, Seek};

use crate::columns::Columns;
use crate::doubts::{Doubt, Doubts};
use crate::likeness::Context;
use crate::lines::{Cells, Lines, Splitter, has_odd_quotes};
use crate::number::is_number;
use crate::table::{Table, is_heading, times_beside_number};
use crate::written::{self, Written};
use crate::{Error, Tally, quoted, words};

pub struct Row<'a> {
    pub line: u64,
    pub time: Written<'a>,
    pub time_text: &'a str,
    pub cells: &'a Cells,
    /// Whether it has a line break.
    pub has_end: bool,
    /// The line of the headings that it is under.
    pub headings: u64,
    places: &'a [usize],
}

impl Row<'_> {
    /// The place of a column that later headings lack, or the column of a place that only they have.
    pub const UNKNOWN: usize = usize::MAX;

    pub fn place_of(&self, column: usize) -> usize {
        self.places[column]
    }

    pub fn column_at(&self, place: usize) -> usize {
        self.places.iter().position(|it| *it == place).unwrap_or(Row::UNKNOWN)
    }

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
    doubts: &'a Doubts,
    place: Place,
    /// The line of the last headings.
    headings: u64,
    last_row: Option<u64>,
    /// Of a line that has a value and no time. It is a total, unless more rows follow.
    doubt: Option<Error>,
    /// A line since the last row that names another logger than the preamble does.
    other_logger: Option<(u64, String)>,
    /// Lines that have a time and a number, and are no rows.
    passed: Tally,
    /// The last row, if it has no line break.
    unended: Option<u64>,
}

impl<'a, R: Read + Seek> Rows<'a, R> {
    pub fn new(file: R, Context { table, columns, doubts }: Context<'a>) -> Result<Self, Error> {
        Ok(Rows {
            lines: Lines::from_start(file)?,
            table,
            columns,
            doubts,
            place: Place::Outside,
            headings: table.line,
            last_row: None,
            doubt: None,
            other_logger: None,
            passed: Tally::default(),
            unended: None,
        })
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
                self.table.write_time(|column| cells.get(places[column]), &mut time_text);
                if let Some(time) = written::parse(time_text.trim()) {
                    let (has_end, headings) = (self.lines.has_end(), self.headings);
                    let row = Row { line, time, time_text: time_text.trim(), cells: &cells, has_end, headings, places };
                    self.doubt.take().map_or(Ok(()), Err)?;
                    if let Some((line, text)) = self.other_logger.take() {
                        let advice = "give each series a file of its own, or add --overrule if they are one";
                        self.doubts.raise(
                            Doubt::Series,
                            line,
                            || format!("{text} may begin another logger's rows"),
                            advice,
                        )?;
                    }
                    self.unended = (!has_end).then_some(line);
                    self.check_width(&row, &text, *width)?;
                    self.last_row = Some(line);
                    if take(&row)? { continue } else { break }
                }
            }
            self.pass(line, &text, &cells, time_text.trim())?;
        }
        Ok(())
    }

    pub fn notes(&self) -> impl Iterator<Item = String> {
        let unended =
            self.unended.map(|line| format!("Line {line} has no end, so check that the file was not cut off."));
        self.passed.note("Lines outside the table that have a time and a number").into_iter().chain(unended)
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
            let is_as_first = self.table.names.as_ref().is_some_and(|names| names.iter().eq(cells.iter()));
            let width = if is_as_first { self.table.headed_width() } else { Some(cells.width()) };
            (self.place, self.headings, self.doubt) = (Place::Inside(places, width), line, None);
            return Ok(());
        }
        if line > self.table.line && self.last_row.is_some() {
            self.check_statements(line, text)?;
            if self.other_logger.is_none() && self.names_another_logger(text) {
                self.other_logger = Some((line, quoted(text)));
            }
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
                if time.starts_with(char::is_numeric) || (written::has_clock(time) && !is_like_a_row) {
                    return Err(refusal);
                }
                // Right under the names may stand limits, sensors' numbers, or a summary.
                let label = if time.is_empty() { cells.get(0) } else { time };
                let is_label = self.last_row.is_none()
                    && (label.starts_with(char::is_alphabetic) || (is_like_a_row && text.starts_with('#')));
                self.doubt = self.doubt.take().or((!is_label).then_some(refusal));
            }
            _ => {}
        }
        if is_like_a_row {
            self.passed.add(line);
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

    /// Whether it gives another serial number or name than the preamble has under the same key.
    fn names_another_logger(&self, text: &str) -> bool {
        let split = |line: &str| {
            let (key, value) = line.split_once([':', '=', self.table.separator])?;
            let bare = |it: &str| it.replace(|it: char| !it.is_alphanumeric() && it != ' ', "").trim().to_owned();
            Some((bare(key), bare(value)))
        };
        let is_naming = |key: &str| {
            words::is_of_identity(key)
                || words::is(key, &["name", "title", "plot title"])
                || (words::is_of_device(key) && key.to_lowercase().ends_with("name"))
        };
        let Some((key, value)) = split(text).filter(|it| is_naming(&it.0)) else { return false };
        let mut above = self.table.preamble.iter().filter_map(|it| split(it)).filter(|it| it.0 == key).peekable();
        above.peek().is_some() && above.all(|it| it.1 != value)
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
        (has_all && (self.columns.is_by_rows || is_same()))
            .then(|| (0..self.table.width()).map(|column| place(column).unwrap_or(Row::UNKNOWN)).collect())
    }
}
