//! Runs one mapping over one message.

use std::collections::HashSet;

use serde_json::Value;

use crate::{BadReading, Captures, Mapping, scalar};

/// A message is parsed whole, which takes up to sixteen times its size in memory.
pub const MAX_MESSAGE: usize = 128 << 10;
/// The most values that are read from one message.
const MOST_VALUES: usize = 10_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extracted {
    pub sensor: String,
    /// Unix milliseconds. `None` is for the time of arrival.
    pub time: Option<i64>,
    /// Decimal text.
    pub value: String,
}

/// Both lists are empty for a message that the mapping says carries no readings.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extraction {
    pub readings: Vec<Result<Extracted, BadReading>>,
    /// The names of numbers that only a `*` matched, and that no sensor has. They are not errors.
    pub extras: Vec<String>,
}

/// Why nothing in a message can be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unusable {
    #[error("the message is over {} KiB, or has over {MOST_VALUES} values", MAX_MESSAGE >> 10)]
    TooLarge,
    #[error("the message is not JSON")]
    NotJson,
    #[error("the message has no list at `{0}`")]
    NoList(String),
    #[error("the message has nothing at {0}")]
    NoValue(String),
}

impl Mapping {
    /// `is_sensor` says whether a name is one of the depot's sensors, for a reading with this time or none.
    pub fn extract(
        &self,
        captures: &Captures,
        message: &[u8],
        is_sensor: &dyn Fn(&str, Option<i64>) -> bool,
    ) -> Result<Extraction, Unusable> {
        if message.len() > MAX_MESSAGE {
            return Err(Unusable::TooLarge);
        }
        let message = self.parse(message)?;
        let records = match (&self.each, &message) {
            (Some(path), _) => {
                path.get(&message).and_then(Value::as_array).ok_or(Unusable::NoList(path.to_string()))?
            }
            (None, Value::Array(records)) => &records[..],
            (None, record) => std::slice::from_ref(record),
        };
        let is_wanted = |record: &&Value| self.only_with.as_ref().is_none_or(|path| path.get(record).is_some());

        let (mut extraction, mut found) = (Extraction::default(), 0);
        for record in records.iter().filter(is_wanted) {
            let time = self.time_of(record);
            // A `*` leaves a sensor to a value that names its field, wherever that stands in the list, or to an earlier `*`.
            let named = self.values.iter().filter(|rule| !rule.path.is_wildcard());
            let names =
                named.filter_map(|rule| rule.sensor.fill(rule.path.fields(record).first()?.0, captures, record).ok());
            let mut taken: HashSet<String> = names.collect();
            for rule in &self.values {
                for (key, value) in rule.path.fields(record) {
                    found += 1;
                    if found > MOST_VALUES {
                        return Err(Unusable::TooLarge);
                    }
                    match (rule.sensor.fill(key, captures, record), rule.decimal(value)) {
                        (Ok(name), _) if rule.path.is_wildcard() && !taken.insert(name.clone()) => {}
                        (Ok(name), value) if rule.path.is_wildcard() && !is_sensor(&name, time.unwrap_or(None)) => {
                            let is_time = self.time.as_ref().is_some_and(|path| path.as_str() == key);
                            extraction.extras.extend((value.is_ok() && !is_time).then_some(name));
                        }
                        (sensor, value) => extraction
                            .readings
                            .push(sensor.and_then(|sensor| Ok(Extracted { sensor, time: time?, value: value? }))),
                    }
                }
            }
        }
        if found == 0 && records.iter().any(|record| is_wanted(&record)) {
            let paths: Vec<_> = self.values.iter().map(|rule| format!("`{}`", rule.path)).collect();
            return Err(Unusable::NoValue(paths.join(" or ")));
        }
        Ok(extraction)
    }

    /// A mapping that reads the whole message as one value also takes a bare word, such as `ON`.
    fn parse(&self, message: &[u8]) -> Result<Value, Unusable> {
        let takes_words = self.values.iter().any(|rule| rule.path.as_str().is_empty());
        let word = || str::from_utf8(message).ok().filter(|_| takes_words).map(Value::from);
        serde_json::from_slice(message).ok().or_else(word).ok_or(Unusable::NotJson)
    }

    fn time_of(&self, record: &Value) -> Result<Option<i64>, BadReading> {
        match self.time.as_ref().map(|path| path.get(record)) {
            None => Ok(None),
            Some(None) if self.time_optional => Ok(None),
            Some(value) => value.and_then(scalar::time).map(Some).ok_or(BadReading::Time),
        }
    }
}
