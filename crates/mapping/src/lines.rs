//! Mappings that read InfluxDB's line protocol. To them a line is the message `{"measurement": …, "tags": {…}, "fields": {…}}`.

use std::sync::LazyLock;

use serde_json::Value;

use crate::path::{Path, Scope};
use crate::repeats::object;
use crate::{Captures, Extraction, Mapping, Mappings, Site, Unusable, ValueRule, Values};

const ANY_MEASUREMENT: &str = "*";
pub(crate) static FIELDS: LazyLock<Path> = LazyLock::new(|| Path::from("fields".to_owned()));

pub struct Line<'a> {
    measurement: &'a str,
    message: Value,
}

impl<'a> Line<'a> {
    /// A key may come twice.
    pub fn new(
        measurement: &'a str,
        tags: impl IntoIterator<Item = (String, Value)>,
        fields: impl IntoIterator<Item = (String, Value)>,
    ) -> Line<'a> {
        let parts = [("measurement", measurement.into()), ("tags", object(tags)), ("fields", object(fields))];
        Line { measurement, message: Value::from_iter(parts) }
    }
}

impl Mappings {
    pub fn has_any_for_lines(&self) -> bool {
        self.all().any(|mapping| mapping.measurement.is_some())
    }

    /// The first mapping that is for this line.
    pub fn for_line(&self, line: &Line) -> Option<&Mapping> {
        let is_for = |it: &Mapping| it.lists(line.measurement) || it.lists(ANY_MEASUREMENT);
        self.all().find(|mapping| is_for(mapping) && mapping.wants(Scope::of(&line.message)))
    }

    /// The measurements that are given by name, and that would be read as `sensor` in a line with the same tags as this.
    pub fn measurements_of<'a>(&'a self, line: &'a Line, sensor: &'a str) -> impl Iterator<Item = &'a str> {
        let names_it = move |rule: &ValueRule| {
            let (name, is_whole) = rule.sensor.start(rule.path.key(), &Captures::default(), Scope::of(&line.message));
            is_whole && name == sensor && !rule.sensor.uses("measurement")
        };
        let has_its_tags = |it: &Mapping| {
            it.only_with.as_ref().is_none_or(|path| path.key_in("tags").is_none()) || it.wants(Scope::of(&line.message))
        };
        let listed = self.all().filter_map(|mapping| Some((mapping, mapping.measurement.as_deref()?)));
        let listed = listed
            .filter(move |(mapping, _)| has_its_tags(mapping) && mapping.values.iter().any(names_it))
            .flat_map(|(_, all)| all);
        listed.map(String::as_str).filter(|&measurement| measurement != ANY_MEASUREMENT)
    }
}

impl Mapping {
    /// Whether it gives this measurement by name. It then says what such a line is, which one for every measurement does not.
    pub fn lists(&self, measurement: &str) -> bool {
        self.measurement.as_deref().is_some_and(|all| all.iter().any(|it| it == measurement))
    }

    /// The keys of a line's `tags` or `fields` that decide whether it is read, and as which sensor.
    pub fn consulted<'a>(&'a self, part: &'a str) -> impl Iterator<Item = &'a str> {
        let paths = self.values.iter().flat_map(|rule| rule.sensor.paths());
        paths.chain(&self.only_with).chain(self.unless.keys()).filter_map(move |path| path.key_in(part))
    }

    /// Whether lines that differ only in this tag are one series.
    pub fn ignores_tag(&self, tag: &str) -> bool {
        self.ignore_tags.as_deref().is_some_and(|all| all.iter().any(|it| it == tag))
            && self.consulted("tags").all(|it| it != tag)
    }

    /// The readings have no times, since the line's own is for all of them.
    pub fn read_line(&self, line: &Line, site: Site, values: Values) -> Result<Extraction, Unusable> {
        self.read(&Captures::default(), &line.message, site, values)
    }
}
