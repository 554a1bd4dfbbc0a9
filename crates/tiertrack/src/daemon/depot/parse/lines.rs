//! InfluxDB line protocol. A line names its sensor in one of three ways:
//!
//! ```text
//! temperature,sensor=s17 value=4.25    by the tag `sensor`, with the field `value` or its only field
//! s17 value=4.25                       by the measurement, for the field `value`
//! modbus s17=4.25,s18=true             by each other field's key
//! ```
//!
//! Fields that name no sensor, such as `battery`, are left out of a line that has a reading without them.

use std::borrow::Cow;

use influxdb_line_protocol::{FieldValue, ParsedLine, parse_lines};
use serde::Deserialize;
use tiertrack_depot::Incoming;
use tiertrack_query::Time;

use super::{BadBody, Batch, Flaw, decimal, excerpt};

/// The library holds all of a line's tags and fields at once, so the length of a line bounds its memory.
const MAX_LINE: usize = 64 << 10;

/// The unit of timestamps, as either version of InfluxDB spells it.
#[derive(Clone, Copy, Debug, Default, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Precision {
    #[default]
    #[serde(alias = "n", alias = "")]
    Ns,
    #[serde(alias = "u")]
    Us,
    Ms,
    S,
    M,
    H,
}

impl Precision {
    fn to_millis(self, stamp: i64) -> Time {
        match self {
            Precision::Ns => stamp.div_euclid(1_000_000),
            Precision::Us => stamp.div_euclid(1000),
            Precision::Ms => stamp,
            Precision::S => stamp.saturating_mul(1000),
            Precision::M => stamp.saturating_mul(60_000),
            Precision::H => stamp.saturating_mul(3_600_000),
        }
    }
}

/// A line with no timestamp has the time `now` until [`Batch::date`] gives it one of its own.
pub fn line_protocol(
    body: &[u8],
    precision: Precision,
    now: Time,
    is_sensor: &dyn Fn(&str) -> bool,
) -> Result<Batch, BadBody> {
    let mut batch = Batch::default();
    let mut take = |line: &[u8], parsed: Parsed| {
        match parsed {
            Some(Ok(line)) => {
                let time = line.timestamp.map_or(now, |stamp| precision.to_millis(stamp));
                let first = batch.items.len();
                push(&mut batch, &line, time, is_sensor)?;
                batch.items[first..].iter_mut().flatten().for_each(|item| item.is_undated = line.timestamp.is_none());
            }
            Some(Err(flaw)) => batch.push(Err(flaw))?,
            None => {}
        }
        batch.attribute(|| excerpt(line));
        Ok::<_, BadBody>(())
    };
    let mut rest = body;
    while !rest.is_empty() {
        let (text, garbled);
        (text, garbled, rest) = split_at_garbled_line(rest);
        for line in influxdb_line_protocol::split_lines(text) {
            match parse(&with_whole_floats(line)) {
                // A string may hold line breaks, so a stray quote makes one line of many.
                Some(Err(_)) => {
                    line.split('\n').try_for_each(|line| take(line.as_bytes(), parse(&with_whole_floats(line))))?
                }
                parsed => take(line.as_bytes(), parsed)?,
            }
        }
        if !garbled.is_empty() {
            take(garbled, Some(Err(Flaw::Line)))?;
        }
    }
    Ok(batch)
}

/// `None` is a comment or a blank line.
type Parsed<'a> = Option<Result<ParsedLine<'a>, Flaw>>;

fn parse(line: &str) -> Parsed<'_> {
    if line.len() > MAX_LINE {
        return Some(Err(Flaw::Line));
    }
    let mut lines = parse_lines(line.trim_end_matches(['\r', ' ', '\t']));
    lines.next().map(|parsed| parsed.map_err(|_| Flaw::Line))
}

/// InfluxDB takes `.5` and `1.`, but the library wants a digit on each side of the point.
fn with_whole_floats(line: &str) -> Cow<'_, str> {
    let (bytes, mut mended, mut copied) = (line.as_bytes(), String::new(), 0);
    let (mut is_in_fields, mut is_quoted, mut value_from) = (false, false, None);
    let mut at = line.len() - line.trim_start().len();
    while at < bytes.len() {
        match bytes[at] {
            b'\\' => (at, value_from) = (at + 1, None),
            b'"' if is_quoted || value_from == Some(at) => (is_quoted, value_from) = (!is_quoted, None),
            _ if is_quoted => {}
            b' ' | b',' => (is_in_fields, value_from) = (is_in_fields || bytes[at] == b' ', None),
            b'=' if is_in_fields => value_from = Some(at + 1),
            b'.' if value_from.take().is_some() => {
                let [before, after] = [at - 1, at + 1].map(|at| bytes.get(at).is_some_and(u8::is_ascii_digit));
                if before != after {
                    mended.extend([&line[copied..at], if before { ".0" } else { "0." }]);
                    copied = at + 1;
                }
            }
            _ => {}
        }
        at += 1;
    }
    if copied == 0 { line.into() } else { (mended + &line[copied..]).into() }
}

/// What comes before the first line that is not UTF-8, that line, and what follows it.
fn split_at_garbled_line(body: &[u8]) -> (&str, &[u8], &[u8]) {
    let valid = body.utf8_chunks().next().map_or("", |chunk| chunk.valid());
    let start = if valid.len() == body.len() { body.len() } else { valid.rfind('\n').map_or(0, |at| at + 1) };
    let length = body[start..].iter().position(|&byte| byte == b'\n').unwrap_or(body.len() - start);
    (&valid[..start], &body[start..start + length], &body[start + length..])
}

fn push(batch: &mut Batch, line: &ParsedLine, time: Time, is_sensor: &dyn Fn(&str) -> bool) -> Result<(), BadBody> {
    let reading = |sensor, field| Ok(Incoming { sensor, time, value: value(field)? });
    if let Some(sensor) = line.tag_value("sensor") {
        let field = match line.field_set.as_slice() {
            [(_, only)] => Some(only),
            _ => line.field_value("value"),
        };
        return batch.push(field.ok_or(Flaw::Fields).and_then(|field| reading(sensor.as_str(), field)));
    }
    let is_meant = |key: &str| key == "value" || is_sensor(key);
    let has_reading = line.field_set.iter().any(|(key, _)| is_meant(key));
    for (key, field) in &line.field_set {
        match key.as_str() {
            "value" => batch.push(reading(line.series.measurement.as_str(), field))?,
            key if has_reading && !is_meant(key) => batch.note_extra(key),
            key => batch.push(reading(key, field))?,
        }
    }
    Ok(())
}

fn value(field: &FieldValue) -> Result<i64, Flaw> {
    match field {
        // The shortest text for a float is the sender's own, for any number of up to 15 digits.
        FieldValue::F64(number) => decimal::value(&format!("{number:e}")),
        FieldValue::I64(number) => decimal::value(&number.to_string()),
        FieldValue::U64(number) => decimal::value(&number.to_string()),
        FieldValue::Boolean(on) => Ok(i64::from(*on) * 1000),
        FieldValue::String(_) => Err(Flaw::Value),
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::items;
    use super::*;

    #[test]
    fn lines_of_one_sensor_without_timestamps_are_each_given_a_time_of_their_own() {
        let body = b"door value=1
door value=1
gate value=1
door value=0
probe value=4 7000000";
        let mut batch = line_protocol(body, Precision::Ns, 50, &|_| true).unwrap();
        batch.date(55, |name| (name == "gate").then_some(55));
        assert_eq!(Vec::from_iter(batch.iter().flatten().map(|reading| reading.time)), [55, 56, 56, 57, 7]);
    }

    #[test]
    fn each_way_of_naming_a_sensor_works() {
        let body = "# a comment\n\ntemp,host=a,sensor=s\\ 1 battery=9i,value=1.0005 7999999\r\n\
            door,sensor=s2 open=true 8000000\ns3 value=-2i\nmodbus s4=4u,s5=\"on\" 9000000\n\
            temp,sensor=s6 a=1,b=2\nnonsense\ns7 value=1e10";
        let expected = [
            Ok(("s 1", 7, 1001)),
            Ok(("s2", 8, 1000)),
            Ok(("s3", 55, -2000)),
            Ok(("s4", 9, 4000)),
            Err(Flaw::Value),
            Err(Flaw::Fields),
            Err(Flaw::Line),
            Err(Flaw::Range),
        ];
        assert_eq!(items(&line_protocol(body.as_bytes(), Precision::Ns, 55, &|_| true).unwrap()), expected);
    }

    #[test]
    fn a_stray_quote_or_byte_costs_only_its_own_line() {
        let bad_lines: [&[u8]; 3] =
            [br#"s0 value=1,note="3.5" probe""#, br#"s0 note="open"#, b"s0,room=k\xfchl value=1"];
        for bad in bad_lines {
            let body = [b"s1 value=1,note=\"two\nlines\"", bad, b"s2 value=2 ", bad, b"s3 value=3", bad, b"s4 value=4"];
            let batch = line_protocol(&body.join(&b'\n'), Precision::Ns, 5, &|_| false).unwrap();
            let good = |name, value| Ok((name, 5, value));
            let (flaw, last) = (Err(Flaw::Line), good("s4", 4000));
            assert_eq!(items(&batch), [good("s1", 1000), flaw, good("s2", 2000), flaw, good("s3", 3000), flaw, last]);
        }
    }

    #[test]
    fn a_long_measurement_is_not_copied_for_each_of_its_fields() {
        let body = format!("{} {}", "é".repeat(28_000), ["value=1"; 1000].join(","));
        let batch = line_protocol(body.as_bytes(), Precision::Ns, 5, &|_| false).unwrap();
        assert_eq!(batch.iter().len(), 1000);
        assert!(batch.bytes() < 300_000, "{}", batch.bytes());
    }

    #[test]
    fn extra_fields_are_left_out_unless_the_line_has_nothing_else() {
        let body = b"s1 value=1,battery=90,state=\"ok\"\nmodbus rssi=-70,s2=2\nmodbus typo=3";
        let batch = line_protocol(body, Precision::Ns, 5, &|name| name == "s2").unwrap();
        assert_eq!(items(&batch), [Ok(("s1", 5, 1000)), Ok(("s2", 5, 2000)), Ok(("typo", 5, 3000))]);
        assert_eq!(Vec::from_iter(batch.extras), ["battery", "rssi", "state"]);
    }

    #[test]
    fn a_float_needs_a_digit_on_only_one_side_of_its_point() {
        let body = "a value=.5 1\na.,t=.5 value=-.5,note=\"x=.5\" 2\nm,sensor=.5 v=1. 3\nm b.=1.e+2 4\na value=. 5";
        let batch = line_protocol(body.as_bytes(), Precision::Ms, 0, &|_| false).unwrap();
        let taken = [("a", 1, 500), ("a.", 2, -500), (".5", 3, 1000), ("b.", 4, 100_000)].map(Ok);
        assert_eq!(super::super::tests::items(&batch), [&taken[..], &[Err(Flaw::Line)]].concat());
    }
}
