//! The many ways in which a number or a time is written.

use serde_json::Value;
use time::OffsetDateTime;
use time::format_description::well_known::{Iso8601, Rfc3339};

use crate::ValueRule;

/// Why one value of a message is not a reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReading {
    #[error("the message lacks a part of the sensor's name, or the name is over 200 bytes")]
    Sensor,
    #[error("the time is missing, or is neither a Unix time nor an ISO 8601 time with a zone")]
    Time,
    #[error("the value is not a number, a boolean, or one of the mapping's words")]
    Value,
}

impl ValueRule {
    /// The value as decimal text, so that it can be rounded on its digits like any other.
    pub(crate) fn decimal(&self, value: &Value) -> Result<String, BadReading> {
        let mut number = match value {
            Value::Number(number) => number.as_f64(),
            Value::Bool(is_on) => self.number_for(if *is_on { "true" } else { "false" }),
            Value::String(text) => self.number_for(text.trim()),
            _ => None,
        }
        .ok_or(BadReading::Value)?;
        if self.fahrenheit {
            number = (number - 32.0) / 1.8;
        }
        number = number * self.scale.unwrap_or(1.0) + self.offset.unwrap_or(0.0);
        // Fifteen digits give back the sender's own, and drop the error of the arithmetic above.
        number.is_finite().then(|| format!("{number:.14e}")).ok_or(BadReading::Value)
    }

    fn number_for(&self, text: &str) -> Option<f64> {
        let own = self.words.iter().map(|(word, &number)| (word.as_str(), number));
        let mut words = own.chain([("true", 1.0), ("false", 0.0), ("on", 1.0), ("off", 0.0)]);
        words.find(|(word, _)| word.eq_ignore_ascii_case(text)).map(|(_, number)| number).or_else(|| text.parse().ok())
    }
}

/// Unix milliseconds.
pub(crate) fn time(value: &Value) -> Option<i64> {
    match value {
        Value::Number(number) => unix_time(&number.to_string()),
        Value::String(text) => unix_time(text.trim()).or_else(|| {
            let parsed =
                OffsetDateTime::parse(text, &Rfc3339).or_else(|_| OffsetDateTime::parse(text, &Iso8601::DEFAULT));
            parsed.ok()?.unix_timestamp_nanos().div_euclid(1_000_000).try_into().ok()
        }),
        _ => None,
    }
}

/// Readings are dated after 2000, so the size of the number shows its unit until the year 5138.
fn unix_time(text: &str) -> Option<i64> {
    let number = text.parse::<f64>().ok().filter(|number| number.is_finite())?;
    let whole = text.parse::<i64>().unwrap_or(number as i64);
    Some(match number {
        ..1e11 => (number * 1000.0).round() as i64,
        ..1e14 => whole,
        ..1e17 => whole / 1000,
        _ => whole / 1_000_000,
    })
}
