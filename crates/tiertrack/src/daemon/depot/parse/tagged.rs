//! Lines whose sensor is named by a tag: by the tag `sensor`, or as a mapping says.
//!
//! A tag names a device, which may measure several things. So each such reading keeps its [`Origin`], by which the depot later
//! keeps two of those from counting as one sensor.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use influxdb_line_protocol::{FieldValue, ParsedLine};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tiertrack_mapping::{Extracted, Line, Mapping, Site};
use tiertrack_query::MAX_NAME;

use super::lines::{VALUE, Writer, value};
use super::{BadBody, Flaw, decimal};

/// One of the things that a device measures.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Series {
    pub measurement: String,
    /// `value` where a mapping chose the field.
    pub field: String,
    /// A mapping that lists this measurement named the sensor.
    pub is_mapped: bool,
}

impl Series {
    /// Its field, unless that is `value`, which says nothing of what is measured.
    pub fn named_field(&self) -> Option<&String> {
        (self.field != VALUE).then_some(&self.field)
    }
}

impl fmt::Display for Series {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.named_field() {
            Some(field) => write!(f, "`{:.30}.{field:.20}`", self.measurement),
            None => write!(f, "`{:.30}`", self.measurement),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Origin {
    pub series: Series,
    /// The measurements that mappings would read as the same sensor, in a line with the same tags.
    pub meant: Vec<String>,
}

impl Origin {
    pub(super) fn bytes(&self) -> usize {
        let texts = self.meant.iter().chain([&self.series.measurement, &self.series.field]);
        size_of::<Origin>() + texts.map(|text| size_of::<String>() + text.len()).sum::<usize>()
    }
}

/// Numbers the origins of a batch, which as a rule are few.
#[derive(Default)]
pub(super) struct Origins {
    numbers: HashMap<Arc<Origin>, u32>,
    list: Vec<Arc<Origin>>,
    /// Filled in anew for each reading, so that one that is known costs no allocation.
    draft: Origin,
}

impl Origins {
    fn number(&mut self, measurement: &str, field: &str, is_mapped: bool, meant: Vec<String>) -> u32 {
        let Origin { series, meant: drafted } = &mut self.draft;
        for (text, own) in [(measurement, &mut series.measurement), (field, &mut series.field)] {
            text[..text.floor_char_boundary(MAX_NAME)].clone_into(own);
        }
        (series.is_mapped, *drafted) = (is_mapped, meant);
        self.numbers.get(&self.draft).copied().unwrap_or_else(|| {
            let (origin, number) = (Arc::new(self.draft.clone()), self.list.len() as u32);
            self.list.push(origin.clone());
            self.numbers.insert(origin, number);
            number
        })
    }

    pub fn into_list(self) -> Vec<Arc<Origin>> {
        self.list
    }
}

impl Writer<'_> {
    /// Returns whether the line was one of these.
    pub(super) fn read_by_tags(&mut self, line: &ParsedLine) -> Result<bool, BadBody> {
        let mappings = &self.vocabulary.mappings;
        let message = mappings.has_any_for_lines().then(|| as_message(line));
        match (message.as_ref().and_then(|it| Some((it, mappings.for_line(it)?))), line.tag_value("sensor")) {
            (Some((message, mapping)), _) => self.read_mapped(&line.series.measurement, message, mapping)?,
            (None, Some(tag)) => self.read_tagged(line, tag, message.as_ref())?,
            (None, None) => return Ok(false),
        }
        Ok(true)
    }

    fn read_mapped(&mut self, measurement: &str, line: &Line, mapping: &Mapping) -> Result<(), BadBody> {
        let vocabulary = self.vocabulary;
        let site = Site {
            is_sensor: &|name, _| vocabulary.is_or_was_sensor(name),
            has_sensor_starting: &|start| vocabulary.has_sensor_starting(start),
            now: self.now,
        };
        // Only a line of thousands of fields is refused, and it must cost no other line.
        let Ok(found) = mapping.read_line(line, site) else { return self.batch.push(Err(Flaw::Line)) };
        found.extras.iter().for_each(|name| self.batch.note_extra(name));
        let is_mapped = mapping.lists(measurement);
        for reading in found.readings {
            match reading {
                Ok(Extracted { sensor, value, .. }) => {
                    let meant = if is_mapped { Vec::new() } else { self.meant(Some(line), &sensor) };
                    let origin = self.origins.number(measurement, VALUE, is_mapped, meant);
                    self.push(&sensor, decimal::value(&value), Some(origin))?;
                }
                Err(bad) => self.batch.push(Err(bad.into()))?,
            }
        }
        Ok(())
    }

    fn read_tagged(&mut self, line: &ParsedLine, tag: &str, message: Option<&Line>) -> Result<(), BadBody> {
        let (vocabulary, measurement) = (self.vocabulary, line.series.measurement.as_str());
        // One long tag can stand before thousands of fields. What is kept of it is still too long to be any sensor's.
        let tag = &tag[..tag.ceil_char_boundary(MAX_NAME + 1)];
        let (under_tag, items_before) = (|part: &str| [tag, "/", part].concat(), self.batch.items.len());
        for (key, field) in &line.field_set {
            let key = key.as_str();
            let sensor = match (key != VALUE).then(|| under_tag(key)) {
                Some(own) if vocabulary.is_sensor(&own) => own,
                Some(own) if line.field_set.len() > 1 => {
                    self.batch.note_extra(&own);
                    continue;
                }
                _ => match under_tag(&measurement[..measurement.ceil_char_boundary(MAX_NAME)]) {
                    own if vocabulary.is_sensor(&own) => own,
                    own if vocabulary.retired.contains_key(&own) && !vocabulary.is_sensor(tag) => own,
                    mut own => {
                        own.truncate(tag.len());
                        own
                    }
                },
            };
            let origin = self.origins.number(measurement, key, false, self.meant(message, &sensor));
            self.push(&sensor, value(field), Some(origin))?;
        }
        if self.batch.items.len() == items_before { self.batch.push(Err(Flaw::Fields)) } else { Ok(()) }
    }

    fn meant(&self, line: Option<&Line>, sensor: &str) -> Vec<String> {
        line.into_iter().flat_map(|it| self.vocabulary.mappings.measurements_of(it, sensor)).map(String::from).collect()
    }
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
    Line::new(&line.series.measurement, tags.collect(), fields.collect())
}
