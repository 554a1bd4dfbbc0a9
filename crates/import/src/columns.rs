//! Which cells are which sensor's values, and in what unit.

use std::collections::HashMap;

use crate::number::{Number, is_absent};
use crate::rows::Row;
use crate::table::Table;
use crate::written::kind;
use crate::{Choice, Error, Named, Options, Unit, quoted, words};

/// Each costs a name and a summary in memory.
const MOST_SENSORS: usize = 100_000;
/// In thousandths of °C. Nitrogen boils at -196.
const BELOW_ANY_FREEZER: i64 = -200_000;

pub struct Columns {
    series: Vec<Series>,
    /// The column that names each row's sensor. There is then one `series`, for all.
    sensor: Option<usize>,
    /// The column that has each row's unit.
    unit: Option<usize>,
    /// Those that tell series apart, so that each has one text throughout a series.
    labels: Vec<usize>,
    is_by_rows: bool,
    has_commas_between: bool,
}

struct Series {
    sensor: String,
    column: usize,
    /// The column, for messages.
    heading: String,
    /// What its rows must have.
    texts: Vec<String>,
    measure: Measure,
}

#[derive(Clone, Copy, PartialEq)]
enum Measure {
    Stated(Unit),
    Unstated,
    /// It is no temperature, and is taken as it is.
    Other,
}

impl Columns {
    pub fn choose(table: &Table, options: &Options) -> Result<Columns, Error> {
        let headed = |test: &dyn Fn(&str) -> bool| (0..table.width()).find(|&it| table.is_headed(it, test));
        let series = |sensor: &str, column, texts: Vec<String>| {
            if table.time.contains(&column) {
                return Err(
                    table.refusal(format!("the column {} has the times; give --column another", table.list(&[column])))
                );
            }
            let (heading, measure) = (table.list(&[column]), measure(table, column, &texts));
            Ok(Series { sensor: sensor.into(), column, heading, texts, measure })
        };
        let (series, sensor) = match &options.choice {
            Choice::Sensor(name) => (vec![series(name, temperatures(table)?, Vec::new())?], None),
            Choice::Columns(all) => {
                let one = |it: &Named| series(&it.sensor, table.column(&it.text, "--column")?, Vec::new());
                (all.iter().map(one).collect::<Result<_, _>>()?, None)
            }
            Choice::Rows(all) => {
                let column = temperatures(table)?;
                let one =
                    |it: &Named| series(&it.sensor, column, it.text.split(',').map(|it| it.trim().into()).collect());
                (all.iter().map(one).collect::<Result<_, _>>()?, None)
            }
            Choice::AsItIs => {
                let named = |name: &str| headed(&|it| words::is(it, &[name]));
                let Some((sensor, value)) = named("sensor").zip(named("value")) else {
                    let all = table.list(&Vec::from_iter(0..table.width()));
                    return Err(table.refusal(format!(
                        "say whose readings these are, with --sensor, --column or --rows; the columns are {all}"
                    )));
                };
                (vec![series("", value, Vec::new())?], Some(sensor))
            }
        };
        // A column "unit" may just as well name fridges, from A to F.
        let has_units = |&column: &usize| {
            let cells = || table.sample.iter().map(|row| row.get(column)).filter(|it| !it.is_empty());
            let is_unit = |cell: &str| words::unit_alone(cell).is_some();
            table.is_headed(column, words::is_of_units)
                && (cells().any(|it| it.len() > 1 && is_unit(it))
                    || cells().all(|it| is_unit(it) || words::is_of_another_measure(it)))
        };
        // InfluxDB's tags may have any name.
        let has_tags = headed(&|it| it == "_field").is_some();
        let is_label = |&column: &usize| {
            let has_numbers = table.has_numbers(column);
            let is_tag = has_tags && !has_numbers && kind(table.sample[0].get(column)).is_none();
            let is_used = series.iter().any(|it: &Series| it.column == column) || table.time.contains(&column);
            let is_named =
                |it: &str| words::is_of_series(it, has_numbers) || (words::is_of_units(it) && !has_units(&column));
            sensor.is_none() && !is_used && (is_tag || table.is_headed(column, is_named))
        };
        // In a wide table, the unit of a value stands to its right.
        let unit = words::only(series.iter().map(|it| it.column)).and_then(|column| {
            Some(column + 1).filter(has_units).or_else(|| words::only((0..table.width()).filter(has_units)))
        });
        let labels = (0..table.width()).filter(is_label).collect();
        let is_by_rows =
            series.iter().any(|it| !it.texts.is_empty() || table.is_headed(it.column, |it| words::is(it, &["value"])));
        Ok(Columns { series, sensor, unit, labels, is_by_rows, has_commas_between: table.separator == ',' })
    }

    pub fn of_values(&self) -> impl Iterator<Item = usize> {
        self.series.iter().map(|it| it.column)
    }

    /// Whether each row says which series it is of.
    pub fn is_by_rows(&self) -> bool {
        self.is_by_rows
    }

    pub fn stated_units(&self) -> impl Iterator<Item = Unit> {
        self.series.iter().filter_map(|it| if let Measure::Stated(unit) = it.measure { Some(unit) } else { None })
    }

    pub fn values<'a>(&'a self, options: &'a Options) -> Values<'a> {
        let seen =
            self.series.iter().map(|_| Seen { labels: vec![String::new(); self.labels.len()], has_value: false });
        Values { columns: self, options, seen: seen.collect(), sensors: HashMap::new(), absent: None }
    }
}

/// The one column that has the temperatures.
fn temperatures(table: &Table) -> Result<usize, Error> {
    let all = Vec::from_iter((0..table.width()).filter(|&it| !table.time.contains(&it) && table.has_numbers(it)));
    let has_degrees =
        |column| table.sample.iter().any(|row| Number::parse(row.get(column)).is_some_and(|it| it.unit.is_some()));
    let heading = |column| Vec::from_iter(table.heading_parts(column)).join(" ");
    let tests: [&dyn Fn(usize) -> bool; 3] = [
        &|column| words::is_of_temperature(&heading(column)) || has_degrees(column),
        &|column| table.is_headed(column, words::is_of_values),
        &|column| !table.is_headed(column, |it| words::is_of_another_measure(it) || words::is_of_counter(it)),
    ];
    // A column of temperatures that has no values must not leave the choice to another.
    let is_any_named = (0..table.width()).any(|it| !table.time.contains(&it) && words::is_of_temperature(&heading(it)));
    let tests = &tests[..if is_any_named { 2 } else { 3 }];
    let found =
        tests.iter().map(|test| Vec::from_iter(all.iter().copied().filter(|&it| test(it)))).find(|it| !it.is_empty());
    match found.as_deref() {
        Some([column]) => Ok(*column),
        Some(several) => Err(table
            .refusal(format!("any of the columns {} may be meant; give --column COLUMN=NAME", table.list(several)))),
        None => Err(table
            .refusal(format!("no column has temperatures; give --column COLUMN=NAME for one of {}", table.list(&all)))),
    }
}

fn measure(table: &Table, column: usize, texts: &[String]) -> Measure {
    // Only under the name is a lone letter a unit.
    let below = table.heading_parts(column).skip(1).filter_map(words::unit_alone);
    let own = Vec::from_iter(table.heading_parts(column).filter_map(words::unit_in_heading).chain(below));
    let is_other =
        table.is_headed(column, words::is_of_another_measure) || words::is_of_another_measure(&texts.join(" "));
    let stated = match *own {
        [] if is_other => return Measure::Other,
        [] => words::only(table.preamble.iter().flat_map(|line| words::units_in_line(line))),
        _ => words::only(own),
    };
    stated.map_or(Measure::Unstated, Measure::Stated)
}

/// A row's place in a series. One without a value still shows the order of times.
#[derive(Clone, Copy)]
pub struct Entry {
    pub series: usize,
    pub sensor: u32,
    pub value: Option<i64>,
}

/// Takes the values out of rows.
pub struct Values<'a> {
    columns: &'a Columns,
    options: &'a Options,
    seen: Vec<Seen>,
    /// Numbered as they come.
    sensors: HashMap<String, u32>,
    /// The first line that lacks a value, and how many values are lacking.
    absent: Option<(u64, u64)>,
}

struct Seen {
    labels: Vec<String>,
    has_value: bool,
}

impl Values<'_> {
    pub fn of(&mut self, row: &Row, mut take: impl FnMut(Entry) -> Result<(), Error>) -> Result<(), Error> {
        let (columns, mut taken_by) = (self.columns, None);
        for (place, series) in columns.series.iter().enumerate() {
            if !series.texts.iter().all(|text| row.cells.iter().any(|cell| has_text(cell, text))) {
                continue;
            }
            if !series.texts.is_empty() && taken_by.replace(&series.sensor).is_some_and(|other| *other != series.sensor)
            {
                return Err(row.refusal("it fits the --rows of two sensors; add a text that tells them apart".into()));
            }
            let value = self.value(row, series)?;
            let name = columns.sensor.map_or(&*series.sensor, |it| row.cell(it));
            if value.is_some() {
                self.check_labels(row, place)?;
            } else {
                self.absent.get_or_insert((row.line, 0)).1 += 1;
                if !self.sensors.contains_key(name) {
                    continue;
                }
            }
            let sensor = self.number_of(name, row)?;
            take(Entry { series: if columns.sensor.is_some() { sensor as usize } else { place }, sensor, value })?;
        }
        Ok(())
    }

    /// The sensors' names, by their numbers, and any note.
    pub fn finish(self) -> Result<(Vec<String>, Vec<String>), Error> {
        if let Some((series, _)) = self.columns.series.iter().zip(&self.seen).find(|(_, seen)| !seen.has_value) {
            return Err(Error::File(match &*series.texts {
                [] => format!("the column {} has no values", series.heading),
                texts => format!("no row with a value fits --rows {}", quoted(&texts.join(","))),
            }));
        }
        let mut names = vec![String::new(); self.sensors.len()];
        self.sensors.into_iter().for_each(|(name, number)| names[number as usize] = name);
        let note = |(first, count)| format!("Cells that have no value were passed over: {count}, from line {first}.");
        Ok((names, self.absent.map(note).into_iter().collect()))
    }

    fn number_of(&mut self, name: &str, row: &Row) -> Result<u32, Error> {
        match self.sensors.get(name) {
            Some(&number) => Ok(number),
            None if name.is_empty() || name.len() > 1000 => {
                Err(row.refusal(format!("{} is no sensor's name", quoted(name))))
            }
            None if self.sensors.len() == MOST_SENSORS => {
                Err(row.refusal(format!("a file may have {MOST_SENSORS} sensors; split it")))
            }
            None => {
                let number = self.sensors.len() as u32;
                self.sensors.insert(name.into(), number);
                Ok(number)
            }
        }
    }

    fn check_labels(&mut self, row: &Row, series: usize) -> Result<(), Error> {
        let seen = &mut self.seen[series];
        seen.has_value = true;
        for (first, &column) in seen.labels.iter_mut().zip(&self.columns.labels) {
            match row.cell(column) {
                text if first.is_empty() => first.push_str(text),
                text if text.is_empty() || text == first => {}
                text => {
                    let (first, text) = (quoted(first), quoted(text));
                    return Err(row.refusal(format!("{first} and {text} are two series; choose with --rows TEXT=NAME")));
                }
            }
        }
        Ok(())
    }

    fn value(&self, row: &Row, series: &Series) -> Result<Option<i64>, Error> {
        let cell = row.cell(series.column);
        let refusal = |why: &str| row.refusal(format!("{} in the column {} {why}", quoted(cell), series.heading));
        let Some(number) = Number::parse(cell) else {
            return if is_absent(cell) { Ok(None) } else { Err(refusal("is not a number")) };
        };
        let beside = self.columns.unit.map(|it| row.cell(it)).filter(|it| !it.is_empty());
        let measure = match number.unit.or_else(|| beside.and_then(words::unit_alone)) {
            Some(unit) => Measure::Stated(unit),
            None if cell.ends_with('%') || beside.is_some_and(words::is_of_another_measure) => Measure::Other,
            None => series.measure,
        };
        let unit = match (measure, self.options.unit) {
            (Measure::Other, _) => None,
            (Measure::Stated(stated), Some(given)) if stated != given && !self.options.overrule => {
                let (stated, given) = (stated.word(), given.word());
                return Err(refusal(&format!(
                    "is in {stated}, says the file; leave out --unit {given}, or add --overrule"
                )));
            }
            (_, Some(unit)) | (Measure::Stated(unit), None) => Some(unit),
            (Measure::Unstated, None) if self.columns.sensor.is_some() => None,
            (Measure::Unstated, None) => return Err(refusal("has no unit; give --unit C or --unit F")),
        };
        // No temperature is in the thousands.
        if number.may_be_thousands && unit.is_none() && self.columns.has_commas_between {
            return Err(refusal(
                "may have a decimal comma or a comma for thousands; write it with a point, or with neither",
            ));
        }
        let value = number.thousandths(unit.unwrap_or(Unit::Celsius)).ok_or_else(|| refusal("is beyond ±1e9"))?;
        if unit == Some(Unit::Kelvin) && self.options.unit.is_none() && value < BELOW_ANY_FREEZER {
            return Err(refusal("is too cold for kelvins; if K is the probe's type, give --unit and --overrule"));
        }
        Ok(Some(value))
    }
}

/// As the whole cell, or as a tag or its value in `site=north,unit=fridge`.
fn has_text(cell: &str, text: &str) -> bool {
    let is_tag = |tag: &str| tag.split_once('=').is_some_and(|(_, value)| value.trim() == text || tag.trim() == text);
    cell == text || (cell.contains('=') && cell.split(',').any(is_tag))
}
