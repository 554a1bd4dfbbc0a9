//! The JSON form: `[{"sensor": "s17", "time": 1798963200000, "value": 4.25}, …]`.

use std::borrow::Cow;
use std::fmt;

use serde::Deserialize;
use serde::de::{Deserializer, IgnoredAny, SeqAccess, Visitor};
use serde_json::value::RawValue;
use tiertrack_depot::Incoming;
use tiertrack_mapping::{quote_non_numbers, unmarked};
use tiertrack_query::Time;

use super::{BadBody, Batch, Dating, Flaw, Precision, decimal, excerpt};

/// Parses an array of readings. A message that names its own sensor by other means, as an MQTT topic does, may leave
/// `sensor` out, and may be one reading with no array around it.
pub fn json(body: &[u8], own_sensor: Option<&str>) -> Result<Batch, BadBody> {
    parse(body, own_sensor, false)
}

/// The same for a request that can be told from its repeats, whose readings may therefore leave `time` out.
pub fn json_with_optional_times(body: &[u8]) -> Result<Batch, BadBody> {
    parse(body, None, true)
}

fn parse(body: &[u8], own_sensor: Option<&str>, is_time_optional: bool) -> Result<Batch, BadBody> {
    let body = unmarked(body);
    let text = str::from_utf8(&body)?;
    let items = || Items { batch: Batch::default(), own_sensor, is_time_optional };
    parse_strictly(text, items()).or_else(|error| match (&error, quote_non_numbers(text)) {
        (BadBody::Json(_), Some(quoted)) => parse_strictly(&quoted, items()),
        _ => Err(error),
    })
}

fn parse_strictly(text: &str, mut items: Items) -> Result<Batch, BadBody> {
    if items.own_sensor.is_some() && !text.trim_start().starts_with('[') {
        items.push(serde_json::from_str(text)?)?;
        return Ok(items.batch);
    }
    let mut parser = serde_json::Deserializer::from_str(text);
    let batch = parser.deserialize_seq(items)?;
    parser.end()?;
    batch
}

/// Each field as it was written, so that numbers keep their digits and a wrong type spoils only its own item.
#[derive(Deserialize)]
struct Fields<'a> {
    #[serde(borrow)]
    sensor: Option<&'a RawValue>,
    time: Option<&'a RawValue>,
    value: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

struct Items<'a> {
    batch: Batch,
    own_sensor: Option<&'a str>,
    is_time_optional: bool,
}

impl Items<'_> {
    fn push(&mut self, item: &RawValue) -> Result<(), BadBody> {
        self.parse(item).map(|()| self.batch.attribute(|| excerpt(item.get().as_bytes())))
    }

    fn parse(&mut self, item: &RawValue) -> Result<(), BadBody> {
        // Serde would take `["s17", 1, 2]` for a struct as well.
        let object = Some(item.get()).filter(|text| text.starts_with('{'));
        let Some(Fields { sensor, time, value }) = object.and_then(|text| serde_json::from_str(text).ok()) else {
            return self.batch.push(Err(Flaw::Shape));
        };
        let sensor = match sensor {
            Some(raw) => serde_json::from_str(raw.get()).ok().map(|Name(name)| name),
            None => self.own_sensor.map(Cow::from),
        };
        let (time, dating) = match time {
            None if self.is_time_optional => (Ok(0), Dating::OnArrival),
            time => (time.ok_or(Flaw::Time).and_then(|time| millis(time.get())), Dating::Stated),
        };
        let reading = sensor.as_deref().ok_or(Flaw::Sensor).and_then(|sensor| {
            Ok(Incoming { sensor, time: time?, value: decimal::value(value.ok_or(Flaw::Value)?.get())? })
        });
        self.batch.push_as(reading, dating)
    }
}

fn millis(text: &str) -> Result<Time, Flaw> {
    let time = decimal::time(text);
    // Seconds often come with a fraction.
    let whole = time.ok().or_else(|| decimal::time(text.split_once('.')?.0).ok());
    whole.and_then(|stamp| Precision::Ms.better_for(stamp)).map_or(time, |unit| Err(Flaw::TimeUnit(unit)))
}

impl<'de> Visitor<'de> for Items<'_> {
    type Value = Result<Batch, BadBody>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self::Value, A::Error> {
        while let Some(item) = items.next_element()? {
            if let Err(refusal) = self.push(item) {
                // The parser insists on reaching the end of the array.
                while items.next_element::<IgnoredAny>()?.is_some() {}
                return Ok(Err(refusal));
            }
        }
        Ok(Ok(self.batch))
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::items;
    use super::*;

    #[test]
    fn a_flaw_costs_only_its_own_item() {
        let body = br#"[{"value": 4.25, "unit": [{}], "time": 7, "sensor": "s\u0031"}, ["s", 1, 2], null,
            {"time": 1, "value": 1}, {"sensor": 5, "time": 1, "value": 1}, {"sensor": "s", "time": "1", "value": 1},
            {"sensor": "s", "time": 1, "value": null}, {"sensor": "s", "time": 1, "value": 1e999},
            {"sensor": "s", "time": 1, "value": 1, "value": 2}, {"sensor": "t", "time": 8, "value": -1}]"#;
        use Flaw::*;
        let flaws = [Shape, Shape, Sensor, Sensor, Time, Value, Range, Shape].map(Err);
        let expected = [&[Ok(("s1", 7, 4250))], &flaws[..], &[Ok(("t", 8, -1000))]].concat();
        assert_eq!(items(&json(body, None).unwrap()), expected);
    }

    #[test]
    fn what_is_not_an_array_is_refused_whole() {
        let deep = "[".repeat(100_000);
        for body in ["", "{}", "7", "[", "[] []", "[1,]", "[{\"value\": None}]", &deep] {
            assert!(matches!(json(body.as_bytes(), None), Err(BadBody::Json(_))));
        }
        let many = format!("[{}0]", "0,".repeat(tiertrack_query::MAX_BATCH + 1));
        assert!(matches!(json(many.as_bytes(), None), Err(BadBody::TooMany)));
    }

    #[test]
    fn a_bare_nan_or_infinity_costs_only_its_own_reading() {
        let body = br#"[{"sensor": "a \" NaN", "time": 1, "value": 1e1}, {"sensor": "b", "time": 1, "value": NaN},
            {"sensor": "c", "time": 1, "value":-Infinity}, {"sensor": "inf", "time": 2, "value": 2, "spread": nan}]"#;
        let expected = [Ok(("a \" NaN", 1, 10_000)), Err(Flaw::Value), Err(Flaw::Value), Ok(("inf", 2, 2000))];
        assert_eq!(items(&json(body, None).unwrap()), expected);
    }

    #[test]
    fn a_time_in_another_unit_is_said_to_be() {
        let unit = |time: &str| {
            let batch = json(format!(r#"{{"time": {time}, "value": 1}}"#).as_bytes(), Some("s")).unwrap();
            items(&batch)[0].err()
        };
        let wrong = ["1782907200", "1782907200.25", "1782907200000000", "1782907200000000000"];
        let units = [Precision::S, Precision::S, Precision::Us, Precision::Ns];
        assert_eq!(wrong.map(unit), units.map(|unit| Some(Flaw::TimeUnit(unit))));
        // Those of 1970 and 1980 are a clock's fault, which intake says.
        assert_eq!(["1782907200000", "5", "317000000000"].map(unit), [None; 3]);
    }

    #[test]
    fn a_topic_can_name_the_sensor() {
        assert_eq!(items(&json(br#" {"time": 1, "value": 2}"#, Some("s")).unwrap()), [Ok(("s", 1, 2000))]);
        let named = br#"[{"sensor": "t", "time": 1, "value": 2}]"#;
        assert_eq!(items(&json(named, Some("s")).unwrap()), [Ok(("t", 1, 2000))]);
    }
}
