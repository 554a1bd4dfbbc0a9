//! Finds the table in the first lines of a file: its separator, its headings and its times.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{Read, Seek};

use crate::lines::{Cells, Lines, SEPARATORS, Splitter};
use crate::number::is_number;
use crate::written::{self, Kind, Suffix, Written, kind};
use crate::{Error, Options, quoted, words, zones};

/// The table must begin within these. Two months of a vaccine logger's daily summaries take about 1,000 lines.
const HEAD_LINES: usize = 10_000;
const HEAD_BYTES: usize = 1 << 20;
const MOST_COLUMNS: usize = 5000;
/// How far above the first row its headings may be.
const HEADING_REACH: usize = 12;

pub struct Table {
    pub separator: char,
    /// The line that names the columns, or else the first row.
    pub line: u64,
    pub names: Option<Cells>,
    /// The names, and any rows of units or groups beside them.
    heading_rows: Vec<Cells>,
    /// The lines above the first row, but for the headings.
    pub preamble: Vec<String>,
    /// The first rows.
    pub sample: Vec<Cells>,
    /// The columns that together have a row's time.
    pub time: Vec<usize>,
    /// Whether the second of those has the time of day, so that the first has only the date.
    has_clock_apart: bool,
}

impl Table {
    pub fn find(file: impl Read + Seek, options: &Options) -> Result<Table, Error> {
        let head = head(file)?;
        let votes = SEPARATORS.map(|separator| (vote(&split(&head, separator)), separator));
        let best =
            votes.into_iter().filter_map(|(vote, separator)| Some((vote?, separator))).min_by_key(|it| Reverse(it.0.0));
        let ((_, column, found), separator) = best.ok_or_else(|| no_table(&head))?;
        let lines = split(&head, separator);
        if let Some(at) = lines.iter().position(|cells| cells.width() > MOST_COLUMNS) {
            return Err(Error::Line(head[at].0, format!("it has over {MOST_COLUMNS} columns; split the table")));
        }
        let rows = longest_run(&lines, |cells| kind(cells.get(column)) == Some(found));
        let sample = Vec::from_iter(rows.iter().map(|&at| lines[at].clone()));
        let mut table = Table {
            separator,
            line: 0,
            names: None,
            heading_rows: Vec::new(),
            preamble: Vec::new(),
            sample,
            time: Vec::new(),
            has_clock_apart: false,
        };

        let (names, headings) = headings(&lines[..rows[0]], &table.columns_of(&[found]));
        table.line = head[names.unwrap_or(rows[0])].0;
        table.names = names.map(|at| lines[at].clone());
        table.heading_rows = headings.iter().map(|&at| lines[at].clone()).collect();
        table.preamble = (0..rows[0]).filter(|at| !headings.contains(at)).map(|at| head[at].1.clone()).collect();
        table.time = table.find_time(found, options)?;
        let clocks = table.columns_of(&[Kind::Clock]);
        table.has_clock_apart = table.time.get(1).is_some_and(|it| clocks.contains(it));
        Ok(table)
    }

    pub fn width(&self) -> usize {
        self.heading_rows.iter().chain(&self.sample).map(Cells::width).max().unwrap_or(0)
    }

    /// How many columns have a place in the headings, if there are any.
    pub fn headed_width(&self) -> Option<usize> {
        self.heading_rows.iter().map(Cells::width).max()
    }

    /// A column's cell in each row of headings, with its name first.
    pub fn heading_parts(&self, column: usize) -> impl Iterator<Item = &str> {
        self.heading_rows.iter().map(move |row| row.get(column)).filter(|it| !it.is_empty())
    }

    pub fn is_headed(&self, column: usize, test: impl Fn(&str) -> bool) -> bool {
        self.heading_parts(column).any(test)
    }

    /// All of its parts.
    pub fn heading(&self, column: usize) -> String {
        Vec::from_iter(self.heading_parts(column)).join(" ")
    }

    /// The only column that has this heading.
    pub fn named(&self, heading: &str) -> Option<usize> {
        let wanted = alike(heading.trim());
        words::only((0..self.width()).filter(|&column| self.is_headed(column, |it| alike(it) == wanted)))
    }

    /// Those of the first rows that are not empty.
    pub fn filled_cells(&self, column: usize) -> impl Iterator<Item = &str> {
        self.sample.iter().map(move |row| row.get(column)).filter(|it| !it.is_empty())
    }

    /// Appends the cells of a row's time to `text`.
    pub fn write_time<'a>(&self, cell: impl Fn(usize) -> &'a str, text: &mut String) {
        for (at, cell) in self.time.iter().map(|&column| cell(column)).enumerate() {
            let date = (at == 0 && self.has_clock_apart).then(|| written::date_at_midnight(cell)).flatten();
            text.extend([date.unwrap_or(cell), " "]);
        }
    }

    pub fn has_numbers(&self, column: usize) -> bool {
        self.sample.iter().any(|row| is_number(row.get(column)))
    }

    /// For a message.
    pub fn list(&self, columns: &[usize]) -> String {
        let one = |&column: &usize| match self.heading(column) {
            heading if heading.is_empty() => format!("{}", column + 1),
            heading => format!("{} {}", column + 1, quoted(&heading)),
        };
        columns.iter().take(20).map(one).collect::<Vec<_>>().join(", ")
    }

    pub fn refusal(&self, why: String) -> Error {
        Error::Line(self.line, why)
    }

    /// By its number from 1, its whole heading, or how that starts.
    pub fn column(&self, text: &str, option: &str) -> Result<usize, Error> {
        let (all, wanted) = (Vec::from_iter(0..self.width()), text.to_lowercase());
        if let Some(number) = text.parse::<usize>().ok().filter(|it| (1..=all.len()).contains(it)) {
            return Ok(number - 1);
        }
        let matching =
            |test: &dyn Fn(&str) -> bool| Vec::from_iter(all.iter().copied().filter(|&it| self.is_headed(it, test)));
        let whole = matching(&|heading| alike(heading) == alike(&wanted));
        match &*if whole.is_empty() { matching(&|heading| alike(heading).starts_with(&alike(&wanted))) } else { whole }
        {
            [column] => Ok(*column),
            [] => Err(self.refusal(format!("no column is {}; give {option} one of {}", quoted(text), self.list(&all)))),
            several => Err(self.refusal(format!(
                "{} may be any of the columns {}; give {option} its number",
                quoted(text),
                self.list(several)
            ))),
        }
    }

    /// Those in which most rows have one of these.
    fn columns_of(&self, kinds: &[Kind]) -> Vec<usize> {
        let rows = &self.sample[..self.sample.len().min(100)];
        let count =
            |column| rows.iter().filter(|row| kind(row.get(column)).is_some_and(|it| kinds.contains(&it))).count();
        (0..self.width()).filter(|&column| 2 * count(column) > rows.len()).collect()
    }

    fn find_time(&self, found: Kind, options: &Options) -> Result<Vec<usize>, Error> {
        let first = match &options.time {
            Some(text) => self.column(text, "--time")?,
            None => self.likeliest_time(found)?,
        };
        let (clocks, mut dates) = (self.columns_of(&[Kind::Clock]), self.columns_of(&[Kind::Date, Kind::Whole]));
        dates.retain(|&it| {
            self.filled_cells(it).all(|it| kind(it) != Some(Kind::Whole) || written::date_at_midnight(it).is_some())
        });
        let nearest = |columns: &[usize]| columns.iter().copied().min_by_key(|&it| (it.abs_diff(first), it < first));
        let mut columns = match (nearest(&dates), nearest(&clocks)) {
            (Some(date), _) if clocks.contains(&first) => vec![date, first],
            (_, clock) if self.columns_of(&[Kind::Date]).contains(&first) => {
                vec![first, clock.ok_or_else(|| self.refusal("the dates have no times of day".into()))?]
            }
            // A database writes a date as its midnight. But a daily reading may also be at midnight, beside a length of time.
            (_, Some(clock)) if dates.contains(&first) && words::is_only_of_time(&self.heading(clock)) => {
                vec![first, clock]
            }
            (_, Some(clock)) if dates.contains(&first) && options.time.is_none() => {
                let both = self.list(&[first, clock]);
                return Err(
                    self.refusal(format!("either of the columns {both} may have the times of day; give --time COLUMN"))
                );
            }
            _ => vec![first],
        };
        let next = columns[columns.len() - 1] + 1;
        columns.extend(written::is_half_of_day(self.sample[0].get(next)).then_some(next));
        columns.extend(self.offsets_for(&columns));
        Ok(columns)
    }

    /// A column with the offset or the zone's abbreviation that each of these times lacks.
    fn offsets_for(&self, time: &[usize]) -> Option<usize> {
        let mut headed = (0..self.width()).filter(|&it| self.is_headed(it, words::is_of_zones));
        headed.find(|&column| {
            let cells = Vec::from_iter(time.iter().chain([&column]).map(|&it| self.sample[0].get(it)));
            match written::parse(&cells.join(" ")) {
                Some(Written::Civil(.., Suffix::None)) | Some(Written::Unix(_)) | None => false,
                // A warehouse has zones too.
                Some(Written::Civil(.., Suffix::Abbreviation(name))) => zones::is_known(name),
                Some(Written::Civil(.., Suffix::Offset(_))) => {
                    !self.is_headed(column, |it| words::is(it, &["zone"])) || cells[time.len()].len() > 2
                }
            }
        })
    }

    fn likeliest_time(&self, found: Kind) -> Result<usize, Error> {
        let has_clock = !self.columns_of(&[Kind::Clock]).is_empty();
        let mut columns = self.columns_of(if has_clock { &[Kind::Whole, Kind::Date] } else { &[Kind::Whole] });
        if found == Kind::Unix {
            // A serial number may look like one.
            columns = self.columns_of(&[Kind::Unix]);
            columns.retain(|&it| self.is_headed(it, words::is_of_time));
        }
        let is_plain =
            |heading: &str| words::is(heading, &["time", "timestamp", "date time", "datetime", "last changed"]);
        let tests: [&dyn Fn(usize) -> bool; 3] = [
            &|column| self.sample.iter().any(|row| row.get(column) != self.sample[0].get(column)),
            &|column| self.is_headed(column, is_plain),
            &|column| self.is_headed(column, |heading| words::zone_at_end(heading).is_some()),
        ];
        for test in tests {
            if columns.iter().any(|&it| test(it)) {
                columns.retain(|&it| test(it));
            }
        }
        match *columns {
            [column] => Ok(column),
            [] => {
                Err(self.refusal("no column is headed as the time; if one has Unix times, give --time COLUMN".into()))
            }
            _ => Err(self.refusal(format!("the columns {} all have times; give --time COLUMN", self.list(&columns)))),
        }
    }
}

/// For comparing headings. The degree sign may have been lost in decoding.
fn alike(text: &str) -> String {
    text.to_lowercase().replace('°', "\u{fffd}")
}

/// The first lines, with their numbers.
fn head(file: impl Read + Seek) -> Result<Vec<(u64, String)>, Error> {
    let (mut lines, mut line, mut head, mut bytes) = (Lines::from_start(file)?, String::new(), Vec::new(), 0);
    while head.len() < HEAD_LINES
        && bytes < HEAD_BYTES
        && let Some(number) = lines.next(&mut line)?
    {
        bytes += line.len();
        head.push((number, line.clone()));
    }
    Ok(head)
}

fn split(head: &[(u64, String)], separator: char) -> Vec<Cells> {
    let (mut splitter, mut lines) = (Splitter::new(separator), vec![Cells::default(); head.len()]);
    head.iter().zip(&mut lines).for_each(|((_, line), cells)| splitter.split(line, cells));
    lines
}

/// The columns in which a line has a time, if it also has a number.
pub fn times_beside_number(cells: &Cells) -> Vec<(usize, Kind)> {
    let kinds = Vec::from_iter(cells.iter().map(kind));
    let numbers = cells.iter().filter(|cell| is_number(cell)).count();
    let counts = |kind: &Kind| match kind {
        Kind::Whole => numbers > 0,
        Kind::Date => numbers > 0 && kinds.contains(&Some(Kind::Clock)),
        Kind::Unix => numbers > 1,
        Kind::Clock => false,
    };
    kinds.iter().enumerate().filter_map(|(column, kind)| Some((column, kind.filter(counts)?))).collect()
}

/// The column that most often has a time beside a number, after its score. Any long number passes for a Unix time, so those count less.
fn vote(lines: &[Cells]) -> Option<(usize, usize, Kind)> {
    let mut scores = BTreeMap::new();
    for (column, kind) in lines.iter().flat_map(times_beside_number) {
        *scores.entry((column, kind)).or_insert(0) += if kind == Kind::Unix { 1 } else { 2 };
    }
    scores.into_iter().map(|((column, kind), score)| (score, column, kind)).min_by_key(|it| (Reverse(it.0), it.2))
}

fn is_all_text(cells: &Cells) -> bool {
    cells.filled() >= 2 && !cells.iter().any(|cell| is_number(cell) || kind(cell).is_some())
}

pub fn is_heading(cells: &Cells) -> bool {
    is_all_text(cells) && cells.iter().any(words::is_of_time)
}

/// The rows of the longest table. Another begins where headings stand apart from the last row.
fn longest_run(lines: &[Cells], is_row: impl Fn(&Cells) -> bool) -> Vec<usize> {
    let mut runs = vec![Vec::new()];
    for (at, cells) in lines.iter().enumerate() {
        let run = runs.last_mut().expect("it starts with one");
        if is_row(cells) {
            run.push(at);
        } else if run.last().is_some_and(|&last| {
            is_heading(cells) && (last + 1 < at || run.iter().all(|&it| times_beside_number(&lines[it]).is_empty()))
        }) {
            runs.push(Vec::new());
        }
    }
    let size = |run: &Vec<usize>| run.iter().filter(|&&at| !times_beside_number(&lines[at]).is_empty()).count();
    runs.into_iter().min_by_key(|run| Reverse(size(run))).expect("it starts with one")
}

/// Among the lines above the first row, the one with the names, and all that are headings.
fn headings(above: &[Cells], times: &[usize]) -> (Option<usize>, Vec<usize>) {
    let has_time = |at: &usize| above[*at].iter().any(|cell| matches!(kind(cell), Some(Kind::Whole | Kind::Date)));
    let near = || (0..above.len()).rev().take(HEADING_REACH).filter(|at| above[*at].filled() >= 2 && !has_time(at));
    let names_time = |at: &usize| times.iter().any(|&column| words::is_of_time(above[*at].get(column)));
    let lowest = near().find(|&at| is_all_text(&above[at]));
    // Above names in another language, `Time zone,UTC` is no heading.
    let is_wide =
        |at: &usize| lowest.is_none_or(|lowest| *at >= lowest || above[*at].filled() >= above[lowest].filled());
    let Some(names) = near().filter(is_wide).find(names_time).or(lowest) else { return (None, Vec::new()) };

    let is_annotation = |at: &usize| above[*at].get(0).len() > 1 && above[*at].get(0).starts_with('#');
    let is_over = |at: &usize| {
        let fits = names_time(at) || times.iter().all(|&column| above[*at].get(column).is_empty());
        let is_stated = words::zone_in_line(&Vec::from_iter(above[*at].iter()).join(" ")).is_some();
        // A row of units may stop at the last column that has one.
        let is_wider = above[*at].width() > above[names].width() && names_time(at) && is_all_text(&above[*at]);
        fits && (is_wider || above[*at].width() == above[names].width())
            && above[*at].filled() >= 2
            && !has_time(at)
            && !is_annotation(at)
            && !is_stated
    };
    let under =
        (names + 1..above.len()).filter(|at| above[*at].iter().skip(1).any(|cell| !cell.is_empty()) && !has_time(at));
    (Some(names), [names].into_iter().chain(under).chain((0..names).rev().take(2).take_while(is_over)).collect())
}

fn no_table(head: &[(u64, String)]) -> Error {
    let is_day_number =
        |cell: &str| cell.replace(',', ".").parse().is_ok_and(|it: f64| (36_526.0..73_051.0).contains(&it));
    let has_day_numbers = |separator| {
        let lines = split(head, separator);
        let below = |pair: &[Cells]| {
            pair[0].iter().zip(pair[1].iter()).any(|(name, cell)| words::is_of_time(name) && is_day_number(cell))
        };
        lines.windows(2).any(below)
    };
    let unread_time = |separator| {
        let is_unread = |cell: &&str| written::has_clock(cell) && kind(cell).is_none();
        let lines = split(head, separator);
        let rows = lines.iter().zip(head).filter(|(cells, _)| cells.iter().any(is_number));
        rows.into_iter().find_map(|(cells, (line, _))| Some((*line, quoted(cells.iter().find(is_unread)?))))
    };
    let why = if head.iter().any(|(_, line)| line.contains('\0') || line.starts_with("%PDF")) {
        "it is not text; export or save it as CSV"
    } else if let Some((line, time)) = SEPARATORS.into_iter().find_map(unread_time) {
        return Error::Line(
            line,
            format!("{time} is not a form of time that can be read; write it as 2026-02-13 15:04:05"),
        );
    } else if SEPARATORS.into_iter().any(has_day_numbers) {
        "its times are a spreadsheet's day numbers; format them as dates with times, and save it again"
    } else {
        "found no table whose rows have a date, a time of day and a number, between commas, semicolons, tabs or bars. \
         A daily summary, such as each day's minimum and maximum, is not a record of readings"
    };
    Error::File(why.into())
}
