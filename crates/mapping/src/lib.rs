//! Finds sensors, times and values in the JSON messages that gateways send. `docs/mappings.md` describes the file.
//!
//! The root reads a fleet's `mappings.toml` with [`parse_file`], which fills in presets and checks everything. Each
//! depot is sent the [`Definition`]s that apply to it, and runs them as [`Mappings`]. Nothing here trusts its input.

mod extract;
mod file;
mod path;
mod scalar;
mod template;
mod topic;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::extract::{Extracted, Extraction, MAX_MESSAGE, Unusable};
pub use self::file::{Definition, PRESETS, Problem, parse_file};
use self::path::Path;
pub use self::scalar::BadReading;
use self::template::Template;
use self::topic::Pattern;
pub use self::topic::{Captures, includes, joined, without_overlap};

/// One table of `mappings.toml`, with its preset filled in.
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
    time: Option<Path>,
    // Keeps readings from devices that do not always send a time. That gain was not measured. Off because such a
    // reading is dated late if it was queued, and counts twice if it is published again. Turn it on for a gateway that
    // may leave times out, as the preset for Zigbee2MQTT does. See journal/mappings-and-rejections.md.
    #[serde(default)]
    time_optional: bool,
    values: Vec<ValueRule>,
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
}

/// What to do with a message on some topic.
pub enum Route<'a> {
    Mapped(&'a Mapping, Captures<'a>),
    /// A mapping says that the topic carries no readings.
    Ignored,
    Unmapped,
}

/// The mappings of one depot, in the order of their file.
#[derive(Debug, Default)]
pub struct Mappings(Vec<(String, Mapping)>);

impl Mappings {
    /// Takes each [`Definition::text`]. Also returns what is wrong with any that had to be left out.
    pub fn load<'a>(texts: impl IntoIterator<Item = &'a str>) -> (Mappings, Vec<String>) {
        let (mut mappings, mut problems) = (Vec::new(), Vec::new());
        for text in texts {
            let parsed = serde_json::from_str::<(String, Mapping)>(text).map_err(|error| error.to_string());
            match parsed.and_then(|named| named.1.check().map(|()| named)) {
                Ok(named) => mappings.push(named),
                Err(problem) => problems.push(problem),
            }
        }
        (Mappings(mappings), problems)
    }

    /// The first mapping that matches the topic and does not ignore it.
    pub fn route<'a>(&'a self, topic: &'a str) -> Route<'a> {
        let mut route = Route::Unmapped;
        for (_, mapping) in &self.0 {
            let Some(captures) = mapping.topic.as_ref().and_then(|pattern| pattern.matches(topic)) else { continue };
            if mapping.ignore.iter().all(|pattern| pattern.matches(topic).is_none()) {
                return Route::Mapped(mapping, captures);
            }
            route = Route::Ignored;
        }
        route
    }

    /// Whether a pattern that ignores this topic is narrower than a filter that brings it. One that is as wide only keeps a
    /// mapping off that filter's topics.
    pub fn singles_out(&self, topic: &str, filter: &str) -> bool {
        let mappings = self.0.iter().map(|(_, mapping)| mapping);
        let matching = mappings.filter(|it| it.topic.as_ref().is_some_and(|pattern| pattern.matches(topic).is_some()));
        matching.flat_map(|it| &it.ignore).any(|it| it.matches(topic).is_some() && !it.covers(filter))
    }

    pub fn webhook(&self, name: &str) -> Option<&Mapping> {
        self.0.iter().find(|(own, mapping)| own == name && mapping.webhook).map(|(_, mapping)| mapping)
    }

    /// The MQTT filters that bring every message that these can read.
    pub fn filters(&self) -> impl Iterator<Item = String> {
        self.0.iter().filter_map(|(_, mapping)| mapping.topic.as_ref().map(Pattern::filter))
    }
}

impl Mapping {
    /// Every message is searched for each value.
    const MOST_VALUES: usize = 256;

    fn check(&self) -> Result<(), String> {
        if self.topic.is_none() && !self.webhook {
            return Err("no message can reach it; give it a `topic`, or set `webhook = true`".into());
        }
        if !(1..=Self::MOST_VALUES).contains(&self.values.len()) {
            return Err(format!("`values` must list from 1 to {} values", Self::MOST_VALUES));
        }
        if [&self.only_with, &self.each, &self.time].into_iter().flatten().any(Path::is_wildcard) {
            return Err("only a value's `path` may end in `*`".into());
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
