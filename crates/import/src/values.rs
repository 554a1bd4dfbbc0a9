//! Takes the values out of rows, in °C.

use std::collections::HashMap;

use crate::columns::{Measure, Series};
use crate::doubts::Doubt;
use crate::likeness::{Context, Likeness};
use crate::number::{Number, is_absent};
use crate::rows::Row;
use crate::{Error, Tally, Unit, quoted, words};

/// Each costs a name and a summary in memory.
const MOST_SENSORS: usize = 100_000;
/// How many series' columns and units a preview names.
const MOST_NAMED: usize = 50;
/// In thousandths of °C. Nitrogen boils at -196.
const BELOW_ANY_FREEZER: i64 = -200_000;
const ABSOLUTE_ZERO: i64 = -273_150;

/// A row's place in a series. One without a value still shows the order of times.
#[derive(Clone, Copy)]
pub struct Entry {
    pub series: usize,
    pub sensor: u32,
    pub value: Option<i64>,
}

pub struct Values<'a> {
    context: Context<'a>,
    /// `--unit`.
    given: Option<Unit>,
    /// By the series of an [`Entry`].
    likenesses: Vec<Likeness>,
    /// For each series of the columns, what its values have been read in. None is for those that are taken as they are.
    units: Vec<Vec<Option<Unit>>>,
    /// Numbered as they come.
    sensors: HashMap<String, u32>,
    absent: Tally,
    impossible: Tally,
}

impl<'a> Values<'a> {
    pub fn new(context: Context<'a>, given: Option<Unit>) -> Self {
        let (units, [absent, impossible]) = (vec![Vec::new(); context.columns.series.len()], Default::default());
        Values { context, given, likenesses: Vec::new(), units, sensors: HashMap::new(), absent, impossible }
    }

    pub fn of(&mut self, row: &Row, mut take: impl FnMut(Entry) -> Result<(), Error>) -> Result<(), Error> {
        let (columns, mut taken_by) = (self.context.columns, Vec::<&Series>::new());
        for (place, series) in columns.series.iter().enumerate() {
            let Some(found) = series.filter.find(row) else { continue };
            if taken_by.iter().any(|it| it.column == series.column && it.sensor != series.sensor) {
                return Err(row.refusal("it fits the --rows of two sensors; add a text that tells them apart".into()));
            }
            taken_by.extend((!found.is_empty()).then_some(series));
            let value = self.value(row, series)?;
            let name = columns.sensor.map_or(&*series.sensor, |it| row.cell(it));
            if value.is_none() && !self.sensors.contains_key(name) {
                continue;
            }
            let sensor = self.number_of(name, row)?;
            let own = if columns.sensor.is_some() { sensor as usize } else { place };
            if let Some((_, unit)) = value {
                self.likenesses.resize_with(self.likenesses.len().max(own + 1), Likeness::default);
                self.likenesses[own].check(self.context, series, row, found, unit.is_some())?;
                if !self.units[place].contains(&unit) {
                    self.units[place].push(unit);
                }
            }
            take(Entry { series: own, sensor, value: value.map(|it| it.0) })?;
        }
        Ok(())
    }

    /// The sensors' names, by their numbers.
    pub fn finish(&self) -> Result<Vec<String>, Error> {
        if let Some((series, _)) = self.context.columns.series.iter().zip(&self.units).find(|it| it.1.is_empty()) {
            return Err(Error::File(match &*series.filter.texts() {
                "" => format!("the column {} has no values", series.heading),
                texts => format!("no row with a value in the column {} fits --rows {}", series.heading, quoted(texts)),
            }));
        }
        self.likenesses.iter().try_for_each(|it| it.finish(self.context))?;
        let mut names = vec![String::new(); self.sensors.len()];
        self.sensors.iter().for_each(|(name, &number)| names[number as usize].clone_from(name));
        Ok(names)
    }

    pub fn passed_over(&self) -> impl Iterator<Item = String> {
        let absent = self.absent.note("Cells that have no value");
        absent.into_iter().chain(self.impossible.note("Values below absolute zero"))
    }

    /// A note on each series' column and unit.
    pub fn choices(&self) -> impl Iterator<Item = String> {
        self.context.columns.series.iter().zip(&self.units).take(MOST_NAMED).map(|(series, units)| {
            let unit = |unit: &Option<Unit>| match unit {
                Some(Unit::Kelvin) => "in K".into(),
                Some(unit) => format!("in °{}", unit.word()),
                None => "taken as it is".into(),
            };
            let whose = if series.sensor.is_empty() { "Each value".into() } else { quoted(&series.sensor) };
            let units = Vec::from_iter(units.iter().map(unit)).join(" or ");
            format!("{whose} is from the column {}, {units}.", series.heading)
        })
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

    /// In thousandths, with the unit that it was in if it is a temperature.
    fn value(&mut self, row: &Row, series: &Series) -> Result<Option<(i64, Option<Unit>)>, Error> {
        let cell = row.cell(series.column);
        let refusal = |why: &str| row.refusal(about(row, series, why));
        let Some(number) = Number::parse(cell) else {
            self.absent.add(row.line);
            return if is_absent(cell) { Ok(None) } else { Err(refusal("is not a number")) };
        };
        let beside = series.unit.map(|it| row.cell(it)).filter(|it| !it.is_empty());
        let measure = match number.unit.or_else(|| beside.and_then(words::unit_alone)) {
            Some(unit) => Measure::Stated(unit),
            None if cell.ends_with('%') || beside.is_some_and(words::is_another_unit) => Measure::Other,
            None => series.measure,
        };
        let unit = self.unit(row, series, measure)?;
        // No temperature is in the thousands.
        if number.may_be_thousands && unit.is_none() && self.context.table.separator == ',' {
            return Err(refusal(
                "may have a decimal comma or a comma for thousands; write it with a point, or with neither",
            ));
        }
        let value = number.thousandths(unit.unwrap_or(Unit::Celsius)).ok_or_else(|| refusal("is beyond ±1e9"))?;
        if unit == Some(Unit::Kelvin) && self.given.is_none() && value < BELOW_ANY_FREEZER {
            return Err(refusal("is too cold for kelvins; if K is the probe's type, give --unit and --overrule"));
        }
        if unit.is_some() && value < ABSOLUTE_ZERO {
            // Loggers write such numbers when a probe fails.
            if series.is_temperature || measure != Measure::Unstated || unit != Some(Unit::Celsius) {
                self.impossible.add(row.line);
                return Ok(None);
            }
            let advice = "if it is an error code, delete it, and if these are no temperatures, add --overrule";
            self.context.doubts.raise(
                Doubt::Cold,
                row.line,
                || about(row, series, "is below absolute zero"),
                advice,
            )?;
        }
        Ok(Some((value, unit)))
    }

    /// None if the value is taken as it is.
    fn unit(&self, row: &Row, series: &Series, measure: Measure) -> Result<Option<Unit>, Error> {
        let doubt = |why: &dyn Fn() -> String, advice| {
            self.context.doubts.raise(Doubt::Unit, row.line, || about(row, series, &why()), advice)
        };
        match (measure, self.given) {
            (Measure::Other, _) | (Measure::Named { .. }, Some(Unit::Celsius)) => Ok(None),
            (Measure::Named { is_plain: true }, None) => Ok(None),
            (Measure::Named { .. }, Some(given)) => doubt(
                &|| "may be no temperature, by its name".into(),
                "add --overrule to convert it, or import it apart with --unit C to take it as it is",
            )
            .map(|()| Some(given)),
            (Measure::Stated(stated), Some(given)) if stated != given => {
                doubt(&|| format!("is in {}, says the file", stated.word()), "leave out --unit, or add --overrule")
                    .map(|()| Some(given))
            }
            (_, Some(unit)) | (Measure::Stated(unit), None) => Ok(Some(unit)),
            (_, None) if self.context.columns.sensor.is_some() => Ok(None),
            (_, None) => Err(row.refusal(about(row, series, "has no unit; give --unit C or --unit F"))),
        }
    }
}

fn about(row: &Row, series: &Series, what: &str) -> String {
    format!("{} in the column {} {what}", quoted(row.cell(series.column)), series.heading)
}
