//! The many ways in which a time is written.

use jiff::civil::DateTime;
use jiff::fmt::temporal::Pieces;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::BadReading;

/// A gateway's clock may be this far ahead of the depot's, and a message that is sent at once is no older than this.
const LIVE: i64 = 60_000;

/// A time zone, by its IANA name.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Zone(String, TimeZone);

impl TryFrom<String> for Zone {
    type Error = String;

    fn try_from(name: String) -> Result<Zone, String> {
        match TimeZone::get(&name).ok().filter(|zone| !zone.is_unknown()) {
            Some(zone) => Ok(Zone(name, zone)),
            None => Err(format!("there is no zone {name:?}; use an IANA name, such as \"Europe/Berlin\" or \"UTC\"")),
        }
    }
}

impl From<Zone> for String {
    fn from(zone: Zone) -> String {
        zone.0
    }
}

impl Zone {
    /// When clocks go back, an hour comes twice. A time in it is known only while its second turn is still to come, or if it
    /// is the present. To pick one for any other would misdate a queue by an hour, or count a message twice that is sent again.
    fn locate(&self, local: DateTime, now: i64) -> Result<i64, BadReading> {
        match self.1.to_ambiguous_timestamp(local).offset() {
            AmbiguousOffset::Unambiguous { offset } => at_offset(local, offset),
            AmbiguousOffset::Gap { .. } => Err(BadReading::SkippedHour),
            AmbiguousOffset::Fold { before, after } => match at_offset(local, after)? {
                second if second - LIVE > now => at_offset(local, before),
                second if second + LIVE >= now => Ok(second),
                _ => Err(BadReading::RepeatedHour),
            },
        }
    }
}

fn at_offset(local: DateTime, offset: Offset) -> Result<i64, BadReading> {
    offset.to_timestamp(local).map(|time| time.as_millisecond()).map_err(|_| BadReading::Time)
}

/// Unix milliseconds. `zone` is for a time that has no offset or zone of its own.
pub(crate) fn read(value: &Value, zone: Option<&Zone>, now: i64) -> Result<i64, BadReading> {
    let text = match value {
        Value::Number(number) => return unix_time(&number.to_string()).ok_or(BadReading::Time),
        Value::String(text) => text.trim(),
        _ => return Err(BadReading::Time),
    };
    if let Some(time) = unix_time(text) {
        return Ok(time);
    }
    let pieces = Pieces::parse(text).map_err(|_| BadReading::Time)?;
    let local = pieces.date().to_datetime(pieces.time().ok_or(BadReading::Time)?);
    match (pieces.to_numeric_offset(), pieces.to_time_zone()) {
        (Some(offset), _) => at_offset(local, offset),
        (None, Ok(Some(own))) => Zone(String::new(), own).locate(local, now),
        (None, Ok(None)) => zone.ok_or(BadReading::NoZone)?.locate(local, now),
        (None, Err(_)) => Err(BadReading::Time),
    }
}

fn unix_time(text: &str) -> Option<i64> {
    text.parse().ok().map(unix_millis).or_else(|| {
        let number = text.parse::<f64>().ok().filter(|number| number.is_finite())?;
        Some(if number < SECONDS_END as f64 { (number * 1000.0).round() as i64 } else { unix_millis(number as i64) })
    })
}

/// The year 5138 in seconds, and 1973 in milliseconds.
const SECONDS_END: i64 = 100_000_000_000;

/// A Unix time in seconds, milliseconds, microseconds or nanoseconds. Readings are dated after 2000, so its size shows which.
pub fn unix_millis(stamp: i64) -> i64 {
    match stamp / SECONDS_END {
        ..1 => stamp.saturating_mul(1000),
        1..1000 => stamp,
        1000..1_000_000 => stamp / 1000,
        _ => stamp / 1_000_000,
    }
}
