//! Lines whose sensor is named by a tag: by the tag `sensor`, or as a mapping says.

use std::sync::Arc;

use influxdb_line_protocol::{FieldValue, ParsedLine};
use serde_json::Value;
use tiertrack_mapping::{Extracted, Line, Mapping, Place, Site};
use tiertrack_query::MAX_NAME;

use super::lines::{VALUE, Writer, value};
use super::series::{Naming, Origin, Series, SeriesKey, context};
use super::{BadBody, Flaw, decimal};
use crate::vocabulary::Vocabulary;

impl Writer<'_> {
    /// Returns whether the line was one of these.
    pub(super) fn read_by_tags(&mut self, line: &ParsedLine) -> Result<bool, BadBody> {
        let mappings = &self.vocabulary.mappings;
        let message = mappings.has_any_for_lines().then(|| as_message(line));
        match (message.as_ref().and_then(|it| Some((it, mappings.for_line(it)?))), line.tag_value("sensor")) {
            (Some((message, mapping)), _) => self.read_mapped(line, message, mapping)?,
            (None, Some(tag)) => self.read_tagged(line, tag, message.as_ref())?,
            (None, None) => return Ok(false),
        }
        Ok(true)
    }

    fn read_mapped(&mut self, parsed: &ParsedLine, line: &Line, mapping: &Mapping) -> Result<(), BadBody> {
        let vocabulary = self.vocabulary;
        let site = Site {
            is_sensor: &|name, _| vocabulary.is_or_was_sensor(name),
            has_sensor_starting: &|start| vocabulary.has_sensor_starting(start),
            now: self.now,
        };
        // Only a line of thousands of fields is refused, and it must cost no other line.
        let Ok(found) = mapping.read_line(line, site, self.values) else { return self.batch.push(Err(Flaw::Line)) };
        found.extras.iter().for_each(|name| self.batch.note_extra(name));
        let naming = if mapping.lists(&parsed.series.measurement) { Naming::Chosen } else { Naming::Plain };
        let key = Arc::new(SeriesKey::of(parsed, |tag| !mapping.ignores_tag(tag)));
        let consulted = Vec::from_iter(mapping.consulted("fields"));
        let context = context(parsed, |field| consulted.contains(&field));
        let origin = |sensor: &str, field| Origin {
            series: Series { key: key.clone(), field },
            naming,
            meant: meant(vocabulary, Some(line).filter(|_| naming != Naming::Chosen), sensor),
            context: context.clone(),
        };
        for reading in found.readings {
            match reading {
                Ok(Extracted { sensor, value, field, place, .. }) => {
                    self.push(&sensor, place, decimal::value(&value), || origin(&sensor, field))?
                }
                Err(bad) => self.batch.push(Err(bad.into()))?,
            }
        }
        self.batch.passed_over.count += found.strangers.len();
        Ok(())
    }

    fn read_tagged(&mut self, line: &ParsedLine, tag: &str, message: Option<&Line>) -> Result<(), BadBody> {
        let (vocabulary, measurement) = (self.vocabulary, line.series.measurement.as_str());
        // One long tag can stand before thousands of fields. What is kept of it is still too long to be any sensor's.
        let tag = &tag[..tag.ceil_char_boundary(MAX_NAME + 1)];
        let under_tag = |part: &str| [tag, "/", part].concat();
        // A name that was retired gives way to the tag's own, since the one may have been renamed as the other.
        let stands = |name: &str| {
            vocabulary.is_sensor(name)
                || vocabulary.moved_at.contains_key(name)
                || vocabulary.retired.contains_key(name) && !vocabulary.is_sensor(tag)
        };
        let of_measurement = under_tag(&measurement[..measurement.ceil_char_boundary(MAX_NAME)]);
        let main = if stands(&of_measurement) { &of_measurement } else { tag };
        let is_alone = line.field_set.len() == 1;
        let has_value = line.field_set.iter().any(|(key, _)| *key == VALUE);
        if !is_alone
            && !has_value
            && !line.field_set.iter().any(|(key, _)| vocabulary.is_or_was_sensor(&under_tag(key)))
        {
            line.field_set.iter().for_each(|(key, _)| self.batch.note_extra(&under_tag(key)));
            return self.batch.push(Err(Flaw::Fields));
        }
        let series = Arc::new(SeriesKey::of(line, |_| true));
        for (key, field) in &line.field_set {
            let (own, value) = (under_tag(key), value(field));
            let (sensor, naming) = match key.as_str() {
                VALUE => (main, Naming::Plain),
                _ if is_alone => (if stands(&own) { &own } else { main }, Naming::Plain),
                _ if vocabulary.is_or_was_sensor(&own) => (&*own, Naming::Plain),
                _ if !has_value
                    && value.is_ok()
                    && (vocabulary.is_sensor(main) || vocabulary.moved_at.contains_key(main)) =>
                {
                    (main, Naming::Beside)
                }
                _ => {
                    self.batch.note_extra(&own);
                    continue;
                }
            };
            let origin = || Origin {
                naming,
                meant: meant(vocabulary, message, sensor),
                ..Origin::plain(Series { key: series.clone(), field: key.to_string() })
            };
            self.push(sensor, Place::of_field(key), value, origin)?;
        }
        Ok(())
    }
}

fn meant(vocabulary: &Vocabulary, line: Option<&Line>, sensor: &str) -> Vec<String> {
    line.into_iter().flat_map(|it| vocabulary.mappings.measurements_of(it, sensor)).map(String::from).collect()
}

fn as_message<'a>(line: &'a ParsedLine) -> Line<'a> {
    let tags = line.series.tag_set.iter().flatten().map(|(key, text)| (key.to_string(), text.as_str().into()));
    let fields = line.field_set.iter().map(|(key, field)| {
        let value = match field {
            FieldValue::F64(number) => Value::from(*number),
            FieldValue::I64(number) => Value::from(*number),
            FieldValue::U64(number) => Value::from(*number),
            FieldValue::Boolean(is_on) => Value::from(*is_on),
            FieldValue::String(text) => Value::from(text.as_str()),
        };
        (key.to_string(), value)
    });
    Line::new(&line.series.measurement, tags, fields)
}
