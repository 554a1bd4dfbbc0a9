//! Which column has each sensor's values, and in what unit.

use crate::doubts::{Doubt, Doubts};
use crate::filter::Filter;
use crate::lines::Cells;
use crate::number::{is_number, is_whole};
use crate::roles::{Role, is_named_temperature};
use crate::table::Table;
use crate::{Choice, Error, Named, Options, Unit, words};

pub struct Columns {
    pub series: Vec<Series>,
    /// The column that names each row's sensor. There is then one `series`, for all.
    pub sensor: Option<usize>,
    /// Those that may tell series apart, so that each has one text throughout a series.
    pub labels: Vec<(usize, Role)>,
    /// Whether each row says which series it is of.
    pub is_by_rows: bool,
}

pub struct Series {
    pub sensor: String,
    pub column: usize,
    /// The column that has the unit of each of its values.
    pub unit: Option<usize>,
    /// The column, for messages.
    pub heading: String,
    pub filter: Filter,
    /// The columns that might have been chosen instead. None of its rows may have a number in one.
    pub rivals: Vec<usize>,
    pub measure: Measure,
    /// Whether anything but `--unit C`, which also serves to leave a value as it is, says that it has temperatures.
    pub is_temperature: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Measure {
    Stated(Unit),
    Unstated,
    /// Its unit is not a temperature's, and it is taken as it is.
    Other,
    /// Only its name says that it is no temperature: plainly as `Humidity` does, or else as `Freezer RH` may.
    Named {
        is_plain: bool,
    },
}

impl Columns {
    pub fn choose(table: &Table, options: &Options, doubts: &Doubts) -> Result<Columns, Error> {
        let roles = Vec::from_iter((0..table.width()).map(|column| Role::of(table, column)));
        let series = |sensor: &str, column: Option<usize>, filter: Filter| {
            let (column, rivals) = match column.or(filter.column) {
                Some(column) => (column, Vec::new()),
                None => temperatures(table, &roles, &filter)?,
            };
            let heading = table.list(&[column]);
            if table.time.contains(&column) {
                return Err(table.refusal(format!("the column {heading} has the times; give --column another")));
            }
            check_decimal_commas(table, &roles, column, doubts)?;
            let is_temperature = matches!(options.choice, Choice::Sensor(_))
                || is_named_temperature(table, column)
                || words::is_of_temperature(&filter.texts());
            let measure = measure(table, column, &filter);
            let unit = column_of_units(table, &roles, column);
            Ok(Series { sensor: sensor.into(), column, unit, heading, filter, rivals, measure, is_temperature })
        };
        let (series, sensor) = match &options.choice {
            Choice::Sensor(name) => (vec![series(name, None, Filter::all())?], None),
            Choice::Columns(all) => {
                let one = |it: &Named| series(&it.sensor, Some(table.column(&it.text, "--column")?), Filter::all());
                (all.iter().map(one).collect::<Result<_, _>>()?, None)
            }
            Choice::Rows(all) => {
                let one = |it: &Named| series(&it.sensor, None, Filter::new(&it.text, table, &roles));
                (all.iter().map(one).collect::<Result<_, _>>()?, None)
            }
            Choice::AsItIs => {
                let named = |name: &str| (0..roles.len()).find(|&it| table.is_headed(it, |it| words::is(it, &[name])));
                let Some((sensor, value)) = named("sensor").zip(named("value")) else {
                    let all = table.list(&Vec::from_iter(0..roles.len()));
                    return Err(table.refusal(format!(
                        "say whose readings these are, with --sensor, --column or --rows; the columns are {all}"
                    )));
                };
                (vec![series("", Some(value), Filter::all())?], Some(sensor))
            }
        };
        let is_label = |(column, role): &(usize, Role)| {
            // Beside a column of sensors, one such as `depot` may change. One that says what was measured may not.
            let may_name_a_series = sensor.map_or(role.may_be_label(), |it| it != *column && *role == Role::Name);
            may_name_a_series && series.iter().all(|it| it.column != *column)
        };
        let labels = roles.iter().copied().enumerate().filter(is_label).collect();
        let is_by_rows = matches!(options.choice, Choice::Rows(_))
            || series.iter().any(|it| table.is_headed(it.column, |it| words::is(it, &["value"])));
        Ok(Columns { series, sensor, labels, is_by_rows })
    }

    pub fn of_values(&self) -> impl Iterator<Item = usize> {
        self.series.iter().map(|it| it.column)
    }

    pub fn stated_units(&self) -> impl Iterator<Item = Unit> {
        self.series.iter().filter_map(|it| if let Measure::Stated(unit) = it.measure { Some(unit) } else { None })
    }

    /// A note on the columns of numbers that are not read.
    pub fn left_out(&self, table: &Table) -> Option<String> {
        let is_used = |it: &usize| {
            table.time.contains(it) || self.sensor == Some(*it) || self.of_values().any(|used| used == *it)
        };
        let columns = Vec::from_iter((0..table.width()).filter(|it| !is_used(it) && table.has_numbers(*it)));
        (!columns.is_empty()).then(|| format!("Columns of numbers that are left out: {}.", table.list(&columns)))
    }
}

/// A value's unit stands to its right, or else in the only column of units, unless that has another measure's.
fn column_of_units(table: &Table, roles: &[Role], column: usize) -> Option<usize> {
    let has_units = |column: &usize| roles.get(*column) == Some(&Role::Units);
    let is_anothers = |&it: &usize| it > 0 && table.has_numbers(it - 1) && roles[it - 1] == Role::Measure;
    let only = || words::only((0..roles.len()).filter(has_units)).filter(|it| !is_anothers(it));
    Some(column + 1).filter(has_units).or_else(only)
}

/// The only column that may have temperatures in a series' rows, and its rivals.
fn temperatures(table: &Table, roles: &[Role], filter: &Filter) -> Result<(usize, Vec<usize>), Error> {
    let (mut rows, mut sought) = (Vec::<&Cells>::new(), Vec::new());
    for (row, found) in table.sample.iter().filter_map(|row| Some((row, filter.find_in_sample(row)?))) {
        sought = if rows.is_empty() { found.concat() } else { sought };
        rows.push(row);
    }
    // A number past the last heading is refused with its line.
    let width = table.headed_width().unwrap_or(roles.len());
    let unused = || (0..width).filter(|it| roles[*it] != Role::Time && !sought.contains(it));
    let is_values = |column: &usize| table.is_headed(*column, words::is_of_values);
    let has_numbers = |column: &usize| rows.iter().any(|row| is_number(row.get(*column)));
    let possible = Vec::from_iter(unused().filter(|it| roles[*it].may_be_temperature()));
    let mut found = Vec::from_iter(possible.iter().copied().filter(has_numbers));
    if rows.is_empty() {
        // They come later in the file. A wrong choice is refused when a rival has a number in one of them.
        let is_filled = |column: &usize| 2 * table.filled_cells(*column).count() > table.sample.len();
        found = possible.iter().copied().filter(is_filled).collect();
        found = if found.len() == 1 || !unused().any(|it| is_values(&it)) {
            found
        } else {
            unused().filter(is_values).collect()
        };
    } else if found.is_empty() {
        found = unused().filter(is_values).filter(has_numbers).collect();
    }
    // A column of temperatures that has no values must not leave the choice to one that says nothing.
    let is_told = |column: &usize| is_values(column) || is_named_temperature(table, *column);
    if possible.iter().any(|it| is_named_temperature(table, *it)) {
        found = if found.len() == 1 { found.into_iter().filter(is_told).collect() } else { found };
    } else if found.is_empty() {
        // A few whole degrees can pass for a counter or a flag.
        let may_pass = |it: &usize| matches!(roles[*it], Role::Counter | Role::Label | Role::Remark);
        let is_named = |it: &usize| {
            table.is_headed(*it, |it| words::is_of_counter(it) || words::is_of_identity(it) || words::is_of_codes(it))
        };
        found = unused().filter(may_pass).filter(|it| !is_named(it)).filter(has_numbers).collect();
    }
    match *found {
        [column] => Ok((column, possible.into_iter().filter(|it| *it != column).collect())),
        [] => {
            let all = table.list(&Vec::from_iter(unused().filter(|it| table.has_numbers(*it))));
            Err(table.refusal(format!("no column has temperatures; {} for one of {all}", how_to_choose(filter))))
        }
        _ => Err(table.refusal(may_be_any(table, &found, filter))),
    }
}

pub fn may_be_any(table: &Table, columns: &[usize], filter: &Filter) -> String {
    format!("any of the columns {} may be meant; {}", table.list(columns), how_to_choose(filter))
}

fn how_to_choose(filter: &Filter) -> &'static str {
    if filter.wanted.is_empty() { "give --column COLUMN=NAME" } else { "give --rows TEXT,HEADING=NAME" }
}

/// Between commas, `8,9` under `Temp,Comment` is 8 with a comment.
fn check_decimal_commas(table: &Table, roles: &[Role], column: usize, doubts: &Doubts) -> Result<(), Error> {
    let is_split = table.separator == ','
        && roles.get(column + 1) == Some(&Role::Remark)
        && table.filled_cells(column).all(|it| !it.contains(['.', ',']))
        && table.filled_cells(column + 1).all(|it| is_whole(it) && it.len() <= 3)
        && table.filled_cells(column + 1).any(|it| !matches!(it, "0" | "1"));
    if !is_split {
        return Ok(());
    }
    let why = || format!("the column {} may have the decimals of the one before", table.list(&[column + 1]));
    doubts.raise(Doubt::Cells, table.line, why, "a decimal comma needs quotes, and if it is none, add --overrule")
}

fn measure(table: &Table, column: usize, filter: &Filter) -> Measure {
    // Only under the name is a lone letter a unit.
    let below = table.heading_parts(column).skip(1).filter_map(words::unit_alone);
    let own = Vec::from_iter(table.heading_parts(column).filter_map(words::unit_in_heading).chain(below));
    if !own.is_empty() {
        return words::only(own).map_or(Measure::Unstated, Measure::Stated);
    }
    let names = || table.heading_parts(column).chain(filter.wanted.iter().map(|it| &*it.text));
    let is_temperature = names().any(words::is_of_temperature);
    let above = words::only(table.preamble.iter().flat_map(|line| words::units_in_line(line)));
    if !is_temperature && table.is_headed(column, words::has_another_unit) {
        Measure::Other
    } else if !is_temperature && names().any(words::mentions_measure) {
        Measure::Named { is_plain: above == Some(Unit::Celsius) || names().any(words::is_plainly_another_measure) }
    } else {
        above.map_or(Measure::Unstated, Measure::Stated)
    }
}
