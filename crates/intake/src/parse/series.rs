//! What a reading came as: a series of line protocol, or a device. By that the depot later keeps two series from counting as one sensor.

use std::sync::Arc;

use foldhash::HashMap;
use influxdb_line_protocol::ParsedLine;

use super::lines::VALUE;

/// In bytes. A series has to fit in a message to the roots.
pub const LONGEST_SERIES: usize = 2048;

/// How a device's line starts, before its id. No real line does, since that would be a comment.
pub(crate) const DEVICE: &str = "# device ";

/// One of the things that a device measures.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Series {
    /// The fields of a line share it.
    pub key: Arc<SeriesKey>,
    pub field: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SeriesKey {
    pub measurement: String,
    /// Each as `key=value` with its escapes, and then a line break. They are sorted.
    tags: String,
}

impl SeriesKey {
    pub(super) fn of(line: &ParsedLine, counts: impl Fn(&str) -> bool) -> SeriesKey {
        let tags = line.series.tag_set.iter().flatten().filter(|(key, _)| counts(key));
        SeriesKey::new(&line.series.measurement, tags.map(|(key, value)| (key.as_str(), value.as_str())))
    }

    pub fn new<'a>(measurement: &str, tags: impl IntoIterator<Item = (&'a str, &'a str)>) -> SeriesKey {
        let (mut sorted, mut tags) = (Vec::from_iter(tags), String::new());
        sorted.sort_unstable();
        for (key, value) in sorted {
            for (text, end) in [(key, '='), (value, '\n')] {
                push_escaped(&mut tags, text, IN_KEYS);
                tags.push(end);
            }
        }
        SeriesKey { measurement: measurement.to_owned(), tags }
    }

    /// The same tags under another measurement.
    pub fn under(&self, measurement: &str) -> SeriesKey {
        SeriesKey { measurement: measurement.to_owned(), tags: self.tags.clone() }
    }

    fn bytes(&self) -> usize {
        self.measurement.len() + self.tags.len()
    }
}

const IN_MEASUREMENTS: &str = "\\, ";
const IN_KEYS: &str = "\\, =";

fn escaped<'a>(text: &'a str, special: &'a str) -> impl Iterator<Item = char> + 'a {
    text.chars().flat_map(|character| special.contains(character).then_some('\\').into_iter().chain([character]))
}

fn push_escaped(line: &mut String, text: &str, special: &str) {
    let is_plain = text.bytes().all(|byte| !matches!(byte, b'\\' | b',' | b' ' | b'='));
    if is_plain { line.push_str(text) } else { line.extend(escaped(text, special)) }
}

impl Series {
    /// Its field, unless that is `value`, which says nothing of what is measured.
    pub fn named_field(&self) -> Option<&String> {
        (self.field != VALUE).then_some(&self.field)
    }

    /// Whether the two differ at most in the tag by which Telegraf names the machine that it runs on.
    pub fn is_alike_but_for_host(&self, other: &Series) -> bool {
        let [own, others] = [self, other].map(|it| it.key.tags.lines().filter(|tag| !tag.starts_with("host=")));
        (&self.key.measurement, &self.field) == (&other.key.measurement, &other.field) && own.eq(others)
    }

    /// For people, with only the tags that `other` lacks.
    pub fn beside(&self, other: &Series) -> String {
        let own = self.key.tags.lines().filter(|&tag| other.key.tags.lines().all(|it| it != tag));
        let tags = String::from_iter(own.flat_map(|tag| [",", tag]));
        let field = self.named_field().map(|field| format!(".{field:.16}")).unwrap_or_default();
        format!("`{:.24}{tags:.32}{field}`", self.key.measurement)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Origin {
    pub series: Series,
    pub naming: Naming,
    /// The measurements that mappings would read as the same sensor, in a line with the same tags.
    pub meant: Vec<String>,
    /// The line's other fields that a mapping went by, as they are written, each after a comma.
    pub(super) context: Arc<str>,
}

/// How surely a line names its sensor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Naming {
    /// A mapping that lists its measurement says so.
    Chosen,
    Plain,
    /// The field would name it if it were alone, and came beside other sensors' fields. So it cannot take the sensor.
    Beside,
}

impl Origin {
    pub(super) fn plain(series: Series) -> Origin {
        Origin { series, naming: Naming::Plain, meant: Vec::new(), context: Arc::default() }
    }

    /// A device is a series of its own.
    pub(super) fn of_device(id: &str) -> Origin {
        Origin::plain(Series { key: SeriesKey::new(DEVICE, []).into(), field: id.to_owned() })
    }

    /// The id of the device that a mapped message came from. A line has none.
    pub fn device(&self) -> Option<&str> {
        (self.series.key.measurement == DEVICE).then_some(&self.series.field)
    }

    /// A line of its series, which is read as this one was for as long as the fleet and its mappings stay as they are.
    pub fn line(&self) -> String {
        let mut line = String::new();
        self.write_line(&mut line);
        line
    }

    pub(crate) fn write_line(&self, line: &mut String) {
        line.clear();
        match self.device() {
            Some(id) => line.extend([DEVICE, id]),
            None => {
                write_series(line, &self.series.key, &self.series.field);
                line.push_str(&self.context);
            }
        }
    }

    pub(super) fn is_too_long(&self) -> bool {
        self.series.key.bytes() + self.series.field.len() + self.context.len() > LONGEST_SERIES
    }

    pub(super) fn bytes(&self) -> usize {
        let (key, texts) = (&self.series.key, self.meant.iter().chain([&self.series.field]));
        size_of::<Origin>()
            + (size_of::<SeriesKey>() + key.bytes()).div_ceil(Arc::strong_count(key))
            + self.context.len().div_ceil(Arc::strong_count(&self.context))
            + texts.map(String::len).sum::<usize>()
    }
}

pub fn line_of(key: &SeriesKey, field: &str) -> String {
    let mut line = String::new();
    write_series(&mut line, key, field);
    line
}

fn write_series(line: &mut String, key: &SeriesKey, field: &str) {
    push_escaped(line, &key.measurement, IN_MEASUREMENTS);
    key.tags.lines().for_each(|tag| line.extend([",", tag]));
    line.push(' ');
    push_escaped(line, field, IN_KEYS);
    line.push_str("=0");
}

impl super::Batch {
    /// Notes the device that its last reading came from.
    pub(super) fn sent_last_by(&mut self, id: &str) {
        if self.origins.last().is_none_or(|last| last.device() != Some(id)) {
            self.origins.push(Origin::of_device(id).into());
        }
        self.items.last_mut().into_iter().flatten().for_each(|item| item.origin = Some(self.origins.len() as u32 - 1));
    }
}

/// Some of a line's fields, for [`Origin::context`].
pub(super) fn context(line: &ParsedLine, is_wanted: impl Fn(&str) -> bool) -> Arc<str> {
    let mut context = String::new();
    for (key, value) in line.field_set.iter().filter(|(key, _)| is_wanted(key)) {
        context.extend([','].into_iter().chain(escaped(key, IN_KEYS)).chain(['=']));
        match value {
            influxdb_line_protocol::FieldValue::String(text) => {
                context.extend(['"'].into_iter().chain(escaped(text, "\\\"")).chain(['"']));
            }
            other => context += &other.to_string(),
        }
    }
    context.into()
}

/// Numbers the origins of a batch.
#[derive(Default)]
pub(super) struct Origins {
    numbers: HashMap<Arc<Origin>, u32>,
    list: Vec<Arc<Origin>>,
}

impl Origins {
    pub fn number(&mut self, origin: Origin) -> u32 {
        self.numbers.get(&origin).copied().unwrap_or_else(|| {
            let (origin, number) = (Arc::new(origin), self.list.len() as u32);
            self.list.push(origin.clone());
            self.numbers.insert(origin, number);
            number
        })
    }

    /// For one that another batch has had.
    pub fn add(&mut self, origin: Arc<Origin>) -> u32 {
        self.list.push(origin);
        self.list.len() as u32 - 1
    }

    pub fn get(&self, number: u32) -> &Arc<Origin> {
        &self.list[number as usize]
    }

    pub fn into_list(self) -> Vec<Arc<Origin>> {
        self.list
    }
}
