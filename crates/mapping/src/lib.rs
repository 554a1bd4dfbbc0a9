//! Finds sensors, times and values in the messages that gateways send. `docs/mappings.md` describes the file.
//!
//! The root reads a fleet's `mappings.toml` with [`parse_file`], which fills in presets and checks everything. Each
//! depot is sent the [`Definition`]s that apply to it, and runs them as [`Mappings`]. Nothing here trusts its input.

mod extract;
mod file;
mod lines;
mod overlooked;
mod path;
mod pick;
mod place;
mod repeats;
mod scalar;
mod senders;
mod template;
mod text;
mod time;
mod topic;
mod unread;

use std::collections::BTreeMap;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

pub use self::extract::{BadReading, Extracted, Extraction, MAX_MESSAGE, Site, Unusable, Values};
pub use self::file::{Definition, PRESETS, Problem, parse_file, write_file};
pub use self::lines::Line;
use self::path::Path;
use self::pick::Pick;
pub use self::place::Place;
pub use self::scalar::quote_non_numbers;
pub use self::senders::Senders;
use self::template::Template;
pub use self::text::unmarked;
use self::time::Zone;
pub use self::time::unix_millis;
use self::topic::Pattern;
pub use self::topic::{Captures, includes, joined, overlap, without_overlap};

/// One table of `mappings.toml`, with its preset filled in.
///
/// Roots and depots store it as JSON, and compare it as text. So a key that an earlier release lacked is written only if it is set.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mapping {
    topic: Option<Pattern>,
    #[serde(default)]
    ignore: Vec<Pattern>,
    // Takes messages with no broker. Off so that a mapping opens no route that nobody asked for. Turn it on for a gateway
    // that posts, as the LoRaWAN presets do. No gain was measured. See journal/mappings-and-rejections.md.
    #[serde(default)]
    webhook: bool,
    only_with: Option<Path>,
    each: Option<Path>,
    /// The first of these that the message has.
    time: Option<OneOrMore<Path>>,
    // Keeps readings from devices that do not always send a time. That gain was not measured. Off because such a
    // reading is dated late if it was queued, and counts twice if it is published again. Turn it on for a gateway that
    // may leave times out, as the preset for Zigbee2MQTT does. See journal/mappings-and-rejections.md.
    #[serde(default)]
    time_optional: bool,
    values: Vec<ValueRule>,
    // Counts a changed value that comes under the time of the one before. Off because for most gateways that is a conflict,
    // which should be rejected. Turn it on where the time is only when the device was last heard, as the preset for
    // Zigbee2MQTT does. It saves the changed value, at one more sync. See journal/dating-before-intake.md.
    #[serde(default, skip_serializing_if = "is_false")]
    time_may_repeat: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    zone: Option<Zone>,
    #[serde(skip_serializing_if = "Option::is_none")]
    history: Option<History>,
    #[serde(skip_serializing_if = "Option::is_none")]
    codec: Option<Codec>,
    /// The lines of line protocol that it reads.
    #[serde(skip_serializing_if = "Option::is_none")]
    measurement: Option<OneOrMore<String>>,
    /// By path, the values that mark a message as one with no readings.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    unless: BTreeMap<Path, serde_json::Value>,
    /// The tags that do not tell one series from another.
    #[serde(skip_serializing_if = "Option::is_none")]
    ignore_tags: Option<OneOrMore<String>>,
    /// What tells two devices of one name apart.
    #[serde(skip_serializing_if = "Option::is_none")]
    device: Option<Path>,
}

/// Readings that a device stored while it was out of range, each with a time of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct History {
    list: Path,
    /// Within an entry.
    time: OneOrMore<Path>,
}

/// Where a LoRaWAN network server puts a frame, and what the device's codec made of it. All else is the server's own.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Codec {
    port: Path,
    bytes: Path,
    decoded: Path,
    /// The frame counter.
    #[serde(skip_serializing_if = "Option::is_none")]
    count: Option<Path>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a text, or a list of texts")]
enum OneOrMore<T> {
    One(T),
    More(Vec<T>),
}

impl<T> Deref for OneOrMore<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        match self {
            OneOrMore::One(only) => std::slice::from_ref(only),
            OneOrMore::More(all) => all,
        }
    }
}

fn is_false(is_set: &bool) -> bool {
    !is_set
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ValueRule {
    path: Path,
    sensor: Template,
    /// Texts that stand for numbers, such as `open`.
    #[serde(default)]
    words: BTreeMap<String, f64>,
    // Converts to Celsius with no `scale` or `offset` to work out. Off because it would spoil any other value. Turn it
    // on for a probe that reports Fahrenheit. No gain was measured. See journal/mappings-and-rejections.md.
    #[serde(default)]
    fahrenheit: bool,
    scale: Option<f64>,
    offset: Option<f64>,
    // Lists a name that is no sensor as unused, as a `*` does. Off so that a mistyped name raises an alarm. Turn it on for a
    // gateway that sends all it hears, as the preset for Home Assistant does. See journal/what-a-mapping-passes-over.md.
    #[serde(default, skip_serializing_if = "is_false")]
    known_only: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pick: Option<Pick>,
}

/// What to do with a message on some topic.
pub enum Route<'a> {
    Mapped(&'a Mapping, Captures<'a>),
    /// A mapping says that the topic carries no readings, with this pattern.
    Ignored(&'a str),
    Unmapped,
}

/// The mappings of one depot, in the order of their file, and the devices that its sensors are sent by.
#[derive(Debug, Default)]
pub struct Mappings(Vec<(String, Mapping)>, Senders);

impl Mappings {
    /// Takes each [`Definition::text`]. Also returns what is wrong with any that had to be left out.
    pub fn load<'a>(texts: impl IntoIterator<Item = &'a str>) -> (Mappings, Vec<String>) {
        let (mut mappings, mut problems) = (Vec::new(), Vec::new());
        let mut sent_by = Senders::new();
        for text in texts {
            if let Some(own) = senders::read(text) {
                sent_by.extend(own.into_iter().map(|(sensor, device)| (sensor, senders::device_id(&device))));
                continue;
            }
            let parsed = serde_json::from_str::<(String, Mapping)>(text).map_err(|error| error.to_string());
            match parsed.and_then(|named| named.1.check().map(|()| named)) {
                Ok(named) => mappings.push(named),
                Err(problem) => problems.push(problem),
            }
        }
        (Mappings(mappings, sent_by), problems)
    }

    /// As in [`Extracted::device`], if the fleet names one.
    pub fn device_of(&self, sensor: &str) -> Option<&str> {
        self.1.get(sensor).map(String::as_str)
    }

    fn all(&self) -> impl Iterator<Item = &Mapping> {
        self.0.iter().map(|(_, mapping)| mapping)
    }

    /// The first mapping that matches the topic and does not ignore it.
    pub fn route<'a>(&'a self, topic: &'a str) -> Route<'a> {
        let mut route = Route::Unmapped;
        for mapping in self.all() {
            let Some(captures) = mapping.topic.as_ref().and_then(|pattern| pattern.matches(topic)) else { continue };
            match mapping.ignore.iter().find(|pattern| pattern.matches(topic).is_some()) {
                Some(pattern) => route = Route::Ignored(pattern.as_str()),
                None => return Route::Mapped(mapping, captures),
            }
        }
        route
    }

    /// Whether a pattern that ignores this topic is narrower than a filter that brings it. One that is as wide only keeps a
    /// mapping off that filter's topics.
    pub fn singles_out(&self, topic: &str, filter: &str) -> bool {
        let matching =
            self.all().filter(|it| it.topic.as_ref().is_some_and(|pattern| pattern.matches(topic).is_some()));
        matching.flat_map(|it| &it.ignore).any(|it| it.matches(topic).is_some() && !it.covers(filter))
    }

    pub fn webhook(&self, name: &str) -> Option<&Mapping> {
        self.0.iter().find(|(own, mapping)| own == name && mapping.webhook).map(|(_, mapping)| mapping)
    }

    /// Whether any may date an MQTT message on arrival.
    pub fn may_date_on_arrival(&self) -> bool {
        let has_time = |it: &Mapping| it.time.as_deref().is_some_and(|paths| !paths.is_empty()) && !it.time_optional;
        self.all().any(|mapping| mapping.topic.is_some() && !has_time(mapping))
    }

    /// The MQTT filters that bring every message that these can read.
    pub fn filters(&self) -> impl Iterator<Item = String> {
        self.all().filter_map(|mapping| mapping.topic.as_ref().map(Pattern::filter))
    }
}

impl Mapping {
    /// Every message is searched for each value.
    const MOST_VALUES: usize = 256;

    /// The part of a message that is the device's, where that is not all of it.
    fn payload(&self) -> Option<&Path> {
        self.codec.as_ref().map(|codec| &codec.decoded).or(self.measurement.as_ref().map(|_| &*lines::FIELDS))
    }

    fn check(&self) -> Result<(), String> {
        let reads_messages = self.topic.is_some() || self.webhook;
        if self.measurement.as_deref().is_some_and(|all| !all.is_empty()) {
            if reads_messages || self.each.is_some() || self.time.is_some() || self.history.is_some() {
                return Err("one with a `measurement` takes no `topic`, `webhook`, `each`, `time` or `history`".into());
            }
            let is_field = |rule: &ValueRule| rule.path.as_str().trim_start_matches('/').starts_with("fields");
            if let Some(rule) = self.values.iter().find(|rule| !is_field(rule)) {
                return Err(format!("a line's values are under `fields`, so write `fields.{}`", rule.path));
            }
        } else if !reads_messages {
            return Err("no message can reach it; give it a `topic` or a `measurement`, or set `webhook = true`".into());
        }
        if !(1..=Self::MOST_VALUES).contains(&self.values.len()) {
            return Err(format!("`values` must list from 1 to {} values", Self::MOST_VALUES));
        }
        if let Some((path, _)) =
            self.unless.iter().find(|(_, marks)| extract::each_of(marks).iter().any(unread::is_container))
        {
            return Err(format!(
                "`unless` needs a value or a list of them for `{path}`; put a path that has dots in quotes"
            ));
        }
        if self.ignore_tags.is_some() && reads_messages {
            return Err("only one with a `measurement` takes `ignore_tags`".into());
        }
        if self.device.is_some() && !reads_messages {
            return Err("a line's tags tell its devices apart, so one with a `measurement` takes no `device`".into());
        }
        let history = self.history.iter().flat_map(|it| it.time.iter().chain([&it.list]));
        let codec = self.codec.iter().flat_map(|it| [&it.port, &it.bytes, &it.decoded].into_iter().chain(&it.count));
        let singles = self.time.iter().flat_map(|it| it.iter()).chain(&self.only_with).chain(history).chain(codec);
        let singles = singles.chain(self.unless.keys()).chain(&self.device);
        if singles.clone().any(Path::is_wildcard) {
            return Err("only `each` and a value's `path` may end in `*`".into());
        }
        let of_values = self.values.iter().flat_map(|rule| rule.sensor.paths().chain([&rule.path]));
        if let Some(path) = singles.chain(of_values).find(|path| path.is_outer() && self.each.is_none()) {
            return Err(format!("`{path}` leads out of an item, so the mapping needs an `each`"));
        }
        for rule in &self.values {
            if rule.path.is_wildcard() && !rule.sensor.uses(template::KEY) {
                return Err(format!("every field of `{}` would have one sensor; put `{{key}}` in its name", rule.path));
            }
            if !rule.words.values().chain(&rule.scale).chain(&rule.offset).all(|number| number.is_finite()) {
                return Err(format!("the numbers for `{}` must be finite", rule.path));
            }
        }
        Ok(())
    }
}
