//! What each column is, by its heading and its first rows.
//!
//! A column is harmless only if something shows that it is. Numbers that nothing explains may be the sensor's temperatures,
//! and text that nothing explains may tell two series apart.

use std::collections::HashSet;

use crate::number::{Number, is_number, is_whole, split_digits};
use crate::table::Table;
use crate::words;
use crate::written::{Kind, kind};

/// Beyond this, in any unit, a number is no temperature that anyone stores goods at.
const FAR_FROM_ANY_TEMPERATURE: i64 = 1_000_000;
/// With fewer rows, it may be by chance that no two cells are alike, or that each is one more than the last.
const FEW_ROWS: usize = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Time,
    /// It numbers the rows.
    Counter,
    /// Of something else, or a limit or a figure that is worked out from the temperature.
    Measure,
    Units,
    /// A state, a code or a comment.
    Remark,
    /// It says that it names a series.
    Name,
    /// It may name a series.
    Label,
    /// Whole numbers under a name such as `Probe`, which may be temperatures or may number a series.
    LabelOrTemperature,
    /// It may have temperatures.
    Temperature,
}

impl Role {
    pub fn of(table: &Table, column: usize) -> Role {
        let cells = Vec::from_iter(table.filled_cells(column));
        let numbers = Vec::from_iter(cells.iter().filter(|it| is_number(it)));
        // Names such as `57` and `2F` may stand among others, but not `-18` or `4.5`.
        let has_measurement = numbers.iter().any(|it| it.contains(['.', ',', '-']));
        if table.time.contains(&column) {
            Role::Time
        } else if has_units(table, column) {
            Role::Units
        } else if 2 * numbers.len() > cells.len() || has_measurement {
            of_numbers(table, column, &cells, cells.iter().all(|it| is_whole(it)))
        } else {
            of_text(table, column, &cells)
        }
    }

    pub fn may_be_temperature(self) -> bool {
        matches!(self, Role::Temperature | Role::LabelOrTemperature)
    }

    pub fn may_be_label(self) -> bool {
        matches!(self, Role::Name | Role::Label | Role::LabelOrTemperature)
    }
}

/// Whether its heading or its cells say that it has temperatures.
pub fn is_named_temperature(table: &Table, column: usize) -> bool {
    let has_degrees = || table.filled_cells(column).any(|it| Number::parse(it).is_some_and(|it| it.unit.is_some()));
    !table.is_headed(column, words::is_derived) && (words::is_of_temperature(&table.heading(column)) || has_degrees())
}

fn of_numbers(table: &Table, column: usize, cells: &[&str], are_whole: bool) -> Role {
    let headed = |test: fn(&str) -> bool| table.is_headed(column, test);
    let heading = table.heading(column);
    let (is_headed, is_identity) = (!heading.is_empty(), words::is_of_identity(&heading));
    let numbers = || cells.iter().filter_map(|it| Number::parse(it));
    let has_other_unit = || {
        cells.iter().any(|it| it.ends_with('%'))
            || (has_units(table, column + 1) && table.filled_cells(column + 1).all(words::is_another_unit))
    };
    if is_identity && headed(|it| words::is_of_series(it, true)) {
        Role::Name
    } else if are_whole && headed(words::is_of_counter) {
        Role::Counter
    } else if are_whole && is_identity {
        of_identities(table, column, cells)
    } else if is_named_temperature(table, column) {
        Role::Temperature
    } else if is_of_measure(table, column) || has_other_unit() {
        Role::Measure
    } else if headed(words::is_of_codes) && cells.iter().all(|it| is_whole(it) || !is_number(it)) {
        Role::Remark
    } else if are_whole && counts(cells) {
        Role::Counter
    } else if cells.iter().all(|it| matches!(*it, "0" | "1")) {
        if is_headed && take_turns(cells) { Role::Label } else { Role::Remark }
    } else if numbers().all(|it| it.is_beyond(FAR_FROM_ANY_TEMPERATURE)) {
        let are_in_blocks = changes(cells) < distinct(cells) && 2 * distinct(cells) <= cells.len();
        if is_headed && are_whole && (take_turns(cells) || are_in_blocks) { Role::Label } else { Role::Remark }
    } else if are_whole && headed(|it| words::is(it, &["probe", "sensor"]) && !it.contains(char::is_numeric)) {
        Role::LabelOrTemperature
    } else {
        Role::Temperature
    }
}

fn of_text(table: &Table, column: usize, cells: &[&str]) -> Role {
    let headed = |test: fn(&str) -> bool| table.is_headed(column, test);
    let are_all = |test: fn(&str) -> bool| !cells.is_empty() && cells.iter().all(|it| test(it));
    if are_all(|it| kind(it).is_some_and(|it| it != Kind::Unix)) {
        Role::Time
    } else if headed(words::is_of_remarks) {
        Role::Remark
    } else if is_named_temperature(table, column) && !cells.iter().any(|it| it.contains(char::is_alphabetic)) {
        Role::Temperature
    } else if headed(|it| words::is_of_series(it, false) || words::is_of_units(it)) {
        Role::Name
    } else if is_of_measure(table, column) || are_all(is_quantity) {
        Role::Measure
    } else if are_all(words::is_state) {
        Role::Remark
    } else {
        of_identities(table, column, cells)
    }
}

/// What no two rows share identifies a row, and not a series.
fn of_identities(table: &Table, column: usize, cells: &[&str]) -> Role {
    let is_of_rows = table.is_headed(column, |it| words::is_of_identity(it) && !words::is_of_device(it));
    let enough = if is_of_rows { 3 - usize::from(counts(cells)) } else { FEW_ROWS };
    if cells.len() >= enough && distinct(cells) == cells.len() {
        Role::Counter
    } else if table.is_headed(column, words::is_of_remarks) {
        Role::Remark
    } else {
        Role::Label
    }
}

fn is_of_measure(table: &Table, column: usize) -> bool {
    table.is_headed(column, |it| words::is_derived(it) || words::ends_in_measure(it) || words::has_another_unit(it))
}

/// Such as `1013 hPa`.
fn is_quantity(cell: &str) -> bool {
    let (digits, rest) = split_digits(cell.trim_start_matches(['-', '+']));
    let unit = rest.trim_start_matches(|it: char| it.is_ascii_digit() || matches!(it, '.' | ',' | ' '));
    !digits.is_empty() && words::is_another_unit(unit)
}

/// Whether each is one more than the last, or each one less. Files that were joined start again now and then.
fn counts(cells: &[&str]) -> bool {
    let numbers = Vec::from_iter(cells.iter().filter_map(|it| it.parse::<i64>().ok()));
    let breaks = |step| numbers.windows(2).filter(|pair| pair[1] - pair[0] != step).count();
    let is_telling = numbers.len() >= FEW_ROWS || numbers.iter().any(|it| *it <= 1 || *it >= 100);
    is_telling && breaks(1).min(breaks(-1)) <= numbers.len() / FEW_ROWS
}

/// As the names of a few series do, and a state or a slow measurement does not.
fn take_turns(cells: &[&str]) -> bool {
    2 * changes(cells) >= cells.len() && 2 * distinct(cells) <= cells.len()
}

fn changes(cells: &[&str]) -> usize {
    cells.windows(2).filter(|pair| pair[0] != pair[1]).count()
}

fn distinct(cells: &[&str]) -> usize {
    HashSet::<&&str>::from_iter(cells).len()
}

/// A column "unit" may just as well name fridges, from A to F.
fn has_units(table: &Table, column: usize) -> bool {
    let is_unit = |cell: &str| words::unit_alone(cell).is_some();
    table.is_headed(column, words::is_of_units)
        && (table.filled_cells(column).any(|it| it.len() > 1 && is_unit(it))
            || table.filled_cells(column).all(|it| is_unit(it) || words::is_another_unit(it)))
}
