//! InfluxDB line protocol. A line names its sensor in one of three ways, unless a mapping reads it:
//!
//! ```text
//! temperature,sensor=s17 value=4.25    by the tag `sensor`, with the field `value` or its only field
//! s17 value=4.25                       by the measurement, for the field `value`
//! modbus s17=4.25,s18=true             by each other field's key
//! ```
//!
//! Fields that name no sensor, such as `battery`, are left out of a line that has a reading without them.

use std::borrow::Cow;
use std::sync::Arc;

use influxdb_line_protocol::{FieldValue, ParsedLine, parse_lines};
use tiertrack_depot::Incoming;
use tiertrack_mapping::Values;
use tiertrack_mapping::{Place, unmarked};
use tiertrack_query::Time;

use super::known::{Plain, Shapes};
use super::series::{Origin, Origins, Series, SeriesKey};
use super::{BadBody, Batch, Dating, Flaw, Line, Precision, decimal, excerpt};
use crate::vocabulary::Vocabulary;

/// The field that holds a line's reading, where it has several.
pub(super) const VALUE: &str = "value";
/// The library holds all of a line's tags and fields at once, so the length of a line bounds its memory.
const MAX_LINE: usize = 64 << 10;

/// A line with no timestamp has the time `now` until the depot gives it one of its own.
pub fn line_protocol(body: &[u8], precision: Precision, now: Time, vocabulary: &Vocabulary) -> Result<Batch, BadBody> {
    unmarked_lines(&unmarked(body), precision, now, vocabulary)
}

/// The same for a body that has no byte order mark.
pub fn unmarked_lines(body: &[u8], precision: Precision, now: Time, vocabulary: &Vocabulary) -> Result<Batch, BadBody> {
    read(body, precision, now, vocabulary, Values::Needed)
}

fn read(
    body: &[u8],
    precision: Precision,
    now: Time,
    vocabulary: &Vocabulary,
    values: Values,
) -> Result<Batch, BadBody> {
    let ((batch, origins), time, dating) = (Default::default(), Ok(now), Dating::OnArrival);
    let mut writer = Writer { batch, vocabulary, origins, precision, now, values, time, dating };
    vocabulary.known_lines.lend(|shapes| writer.read_all(body, shapes))?;
    Ok(Batch { origins: writer.origins.into_list(), ..writer.batch })
}

/// What a line comes as, if it is read as this sensor.
pub fn origin_of(line: &str, sensor: &str, vocabulary: &Vocabulary) -> Option<Origin> {
    if let Some(id) = line.strip_prefix(super::series::DEVICE) {
        return Some(Origin::of_device(id));
    }
    // A series is remembered with a value of zero, which need not fit its mapping.
    let batch = read(line.as_bytes(), Precision::Ms, 0, vocabulary, Values::Ignored).ok()?;
    batch.tagged().find(|(_, reading, _)| reading.sensor == sensor).map(|(.., origin)| origin.clone())
}

/// `None` is a comment or a blank line.
type Parsed<'a> = Option<Result<ParsedLine<'a>, Flaw>>;

fn parse(line: &str) -> Parsed<'_> {
    if line.len() > MAX_LINE {
        return Some(Err(Flaw::Line));
    }
    // Files that were joined keep their byte order marks.
    let mut lines = parse_lines(line.trim_start_matches('\u{feff}').trim_end_matches(['\r', ' ', '\t']));
    lines.next().map(|parsed| parsed.map_err(|_| Flaw::Line))
}

/// A carriage return ends no line, so a comment would swallow all that follows one.
fn blame_carriage_return<'a>(line: &[u8], parsed: Parsed<'a>) -> Parsed<'a> {
    let mut rest = line.split(|&byte| byte == b'\r').skip(1);
    let is_content = |piece: &[u8]| piece.trim_ascii().first().is_some_and(|&byte| byte != b'#');
    if !matches!(parsed, Some(Ok(_))) && rest.any(is_content) { Some(Err(Flaw::CarriageReturn)) } else { parsed }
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

/// Turns lines into a batch's items.
pub(super) struct Writer<'a> {
    pub batch: Batch,
    pub vocabulary: &'a Vocabulary,
    pub origins: Origins,
    precision: Precision,
    pub now: Time,
    pub values: Values,
    /// Of the line that is being read.
    time: Result<Time, Flaw>,
    dating: Dating,
}

impl Writer<'_> {
    fn read_all(&mut self, body: &[u8], shapes: &mut Shapes) -> Result<(), BadBody> {
        let (mut rest, mut plain) = (body, Plain::default());
        // A mapping may go by a line's values.
        let may_know = !self.vocabulary.mappings.has_any_for_lines();
        while !rest.is_empty() {
            let (mut text, garbled);
            (text, garbled, rest) = split_at_garbled_line(rest);
            while !text.is_empty() {
                let first = self.batch.items.len();
                let line = match may_know.then(|| plain.read(text)).flatten() {
                    Some(line) if self.read_known(&plain, shapes)? => {
                        self.end_line(body, line.as_bytes(), false);
                        line
                    }
                    Some(line) => {
                        self.read_text(body, line)?;
                        shapes.learn(&plain, self, first);
                        line
                    }
                    None => {
                        let line = influxdb_line_protocol::split_lines(text).next().unwrap_or(text);
                        self.read_text(body, line).map(|()| line)?
                    }
                };
                text = text.get(line.len() + 1..).unwrap_or_default();
            }
            if !garbled.is_empty() {
                self.take(body, garbled, Some(Err(Flaw::Line)))?;
            }
        }
        Ok(())
    }

    /// Returns whether a line of that shape has been read before.
    fn read_known(&mut self, plain: &Plain, shapes: &mut Shapes) -> Result<bool, BadBody> {
        self.note_timestamp(plain.timestamp);
        let (Ok(time), Some(fields)) = (self.time, shapes.fields_of(plain, &mut self.origins)) else {
            return Ok(false);
        };
        for (field, &value) in fields.iter().zip(&plain.values) {
            self.batch.push_as(Ok(Incoming { sensor: &field.sensor, time, value }), self.dating)?;
            self.batch.items.last_mut().into_iter().flatten().for_each(|item| item.origin = Some(field.number));
            self.batch.place_last(field.place);
        }
        Ok(true)
    }

    fn read_text(&mut self, body: &[u8], line: &str) -> Result<(), BadBody> {
        match parse(&with_whole_floats(line)) {
            // A string may hold line breaks, so a stray quote makes one line of many.
            Some(Err(_)) => {
                line.split('\n').try_for_each(|line| self.take(body, line.as_bytes(), parse(&with_whole_floats(line))))
            }
            parsed => self.take(body, line.as_bytes(), parsed),
        }
    }

    /// The line's `text` is a part of the `body`.
    fn take(&mut self, body: &[u8], text: &[u8], parsed: Parsed) -> Result<(), BadBody> {
        let (first, passed_before) = (self.batch.items.len(), self.batch.passed_over.count);
        match blame_carriage_return(text, parsed) {
            Some(Ok(line)) => self.read(&line)?,
            Some(Err(flaw)) => self.batch.push(Err(flaw))?,
            None => return Ok(()),
        }
        self.batch.attribute(|| excerpt(text));
        let Batch { items, passed_over, .. } = &mut self.batch;
        // Its sender is told if it is rejected for its fields.
        let has_rest = passed_over.count > passed_before && !matches!(items[first..], [Err(Flaw::Fields)]);
        if let (true, Ok(time)) = (has_rest, self.time) {
            passed_over.note_time((self.dating == Dating::Stated).then_some(time));
        }
        self.end_line(body, text, has_rest);
        Ok(())
    }

    fn end_line(&mut self, body: &[u8], text: &[u8], has_rest: bool) {
        let (Batch { items, lines, .. }, start) = (&mut self.batch, text.as_ptr().addr() - body.as_ptr().addr());
        let line = Line { bytes: start as u32..(start + text.len()) as u32, items_end: items.len() as u32, has_rest };
        let before_last = lines.len().checked_sub(2).map_or(0, |no| lines[no].items_end);
        // Nothing else bounds how many lines have no items.
        match lines.last_mut().filter(|_| before_last == line.items_end) {
            Some(last) => (last.bytes.end, last.has_rest) = (line.bytes.end, last.has_rest || has_rest),
            None => lines.push(line),
        }
    }

    fn note_timestamp(&mut self, stamp: Option<i64>) {
        (self.time, self.dating) = match stamp.map(|stamp| (stamp, self.precision.better_for(stamp))) {
            None => (Ok(self.now), Dating::OnArrival),
            Some((stamp, None)) => (Ok(self.precision.to_millis(stamp)), Dating::Stated),
            Some((_, Some(unit))) => (Err(Flaw::Precision(unit)), Dating::Stated),
        };
    }

    fn read(&mut self, line: &ParsedLine) -> Result<(), BadBody> {
        self.note_timestamp(line.timestamp);
        if self.read_by_tags(line)? {
            return Ok(());
        }
        let vocabulary = self.vocabulary;
        let is_meant = |key: &str| key == VALUE || vocabulary.is_or_was_sensor(key);
        let has_reading = line.field_set.iter().any(|(key, _)| is_meant(key));
        let series = Arc::new(SeriesKey::of(line, |_| true));
        for (key, field) in &line.field_set {
            let origin = || Origin::plain(Series { key: series.clone(), field: key.to_string() });
            match key.as_str() {
                VALUE => self.push(&line.series.measurement, Place::of_field(key), value(field), origin)?,
                key if has_reading && !is_meant(key) => self.batch.note_extra(key),
                key => self.push(key, Place::of_field(key), value(field), origin)?,
            }
        }
        Ok(())
    }

    /// Adds a reading of the line that is being read.
    pub fn push(
        &mut self,
        sensor: &str,
        place: Place,
        value: Result<i64, Flaw>,
        origin: impl FnOnce() -> Origin,
    ) -> Result<(), BadBody> {
        let origin = match self.vocabulary.is_or_was_sensor(sensor).then(origin) {
            Some(origin) if origin.is_too_long() => return self.batch.push(Err(Flaw::LongSeries)),
            origin => origin.map(|origin| self.origins.number(origin)),
        };
        self.batch.push_as(value.and_then(|value| Ok(Incoming { sensor, time: self.time?, value })), self.dating)?;
        self.batch.items.last_mut().into_iter().flatten().for_each(|item| item.origin = origin);
        self.batch.place_last(place);
        Ok(())
    }
}

pub(super) fn value(field: &FieldValue) -> Result<i64, Flaw> {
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

    fn with(sensors: &str) -> Vocabulary {
        Vocabulary { working: sensors.split_whitespace().map(String::from).collect(), ..Vocabulary::default() }
    }

    #[test]
    fn a_timestamp_in_another_unit_names_the_precision_that_fits() {
        let body = b"a value=1 1782907200\na value=1 1782907200000\na value=1 1782907200000000000";
        let (seconds, millis) = (Err(Flaw::Precision(Precision::S)), Err(Flaw::Precision(Precision::Ms)));
        let (good, nanos) = (Ok(("a", 1_782_907_200_000, 1000)), Err(Flaw::Precision(Precision::Ns)));
        for (precision, expected) in [
            (Precision::Ns, [seconds, millis, good]),
            (Precision::S, [good, millis, nanos]),
            (Precision::Auto, [good; 3]),
        ] {
            assert_eq!(items(&line_protocol(body, precision, 0, &with("")).unwrap()), expected);
        }
    }

    #[test]
    fn a_tag_names_the_sensor_of_its_measurement_or_field_if_the_fleet_has_that() {
        let body = b"humidity,sensor=a value=55\ntemperature,sensor=a value=4,rssi=-70\n\
            climate,sensor=b temperature=5,pressure=990\ntemperature,sensor=a battery=90i";
        let batch = line_protocol(body, Precision::Ns, 7, &with("a a/humidity a/battery b/temperature")).unwrap();
        let expected = [("a/humidity", 55), ("a", 4), ("b/temperature", 5), ("a/battery", 90)];
        assert_eq!(items(&batch), expected.map(|(sensor, value)| Ok((sensor, 7, value * 1000))));
        assert_eq!(Vec::from_iter(batch.extras), ["a/rssi", "b/pressure"]);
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
        assert_eq!(items(&line_protocol(body.as_bytes(), Precision::Ns, 55, &with("s4 s5")).unwrap()), expected);
    }

    #[test]
    fn a_stray_quote_or_byte_costs_only_its_own_line() {
        let bad_lines: [&[u8]; 3] =
            [br#"s0 value=1,note="3.5" probe""#, br#"s0 note="open"#, b"s0,room=k\xfchl value=1"];
        for bad in bad_lines {
            let body = [b"s1 value=1,note=\"two\nlines\"", bad, b"s2 value=2 ", bad, b"s3 value=3", bad, b"s4 value=4"];
            let batch = line_protocol(&body.join(&b'\n'), Precision::Ns, 5, &with("")).unwrap();
            let good = |name, value| Ok((name, 5, value));
            let (flaw, last) = (Err(Flaw::Line), good("s4", 4000));
            assert_eq!(items(&batch), [good("s1", 1000), flaw, good("s2", 2000), flaw, good("s3", 3000), flaw, last]);
        }
    }

    #[test]
    fn a_long_measurement_is_not_copied_for_each_of_its_fields() {
        let body = format!("{} {}", "é".repeat(28_000), ["value=1"; 1000].join(","));
        let batch = line_protocol(body.as_bytes(), Precision::Ns, 5, &with("")).unwrap();
        assert_eq!(batch.iter().len(), 1000);
        assert!(batch.bytes() < 300_000, "{}", batch.bytes());
    }

    #[test]
    fn extra_fields_are_left_out_unless_the_line_has_nothing_else() {
        let body = b"s1 value=1,battery=90,state=\"ok\"\nmodbus rssi=-70,s2=2\nmodbus typo=3";
        let batch = line_protocol(body, Precision::Ns, 5, &with("s2")).unwrap();
        assert_eq!(items(&batch), [Ok(("s1", 5, 1000)), Ok(("s2", 5, 2000)), Ok(("typo", 5, 3000))]);
        assert_eq!(Vec::from_iter(batch.extras), ["battery", "rssi", "state"]);
    }

    #[test]
    fn a_float_needs_a_digit_on_only_one_side_of_its_point() {
        let body = "a value=.5 1\na.,t=.5 value=-.5,note=\"x=.5\" 2\nm,sensor=.5 v=1. 3\nm b.=1.e+2 4\na value=. 5";
        let batch = line_protocol(body.as_bytes(), Precision::Ms, 0, &with("")).unwrap();
        let taken = [("a", 1, 500), ("a.", 2, -500), (".5", 3, 1000), ("b.", 4, 100_000)].map(Ok);
        assert_eq!(super::super::tests::items(&batch), [&taken[..], &[Err(Flaw::Line)]].concat());
    }
}
