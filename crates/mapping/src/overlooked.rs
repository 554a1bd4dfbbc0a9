//! Finds the sensors that a message names, where the mapping has read nothing for them.
//!
//! Many devices send news of their other parts in the shape of their readings. So the sensor is always listed, but the message is
//! rejected only if it proves a loss, or if its sender waits to be told.

use serde_json::Value;

use crate::path::Scope;
use crate::template::KEY;
use crate::unread::{Seen, is_blank, parts};
use crate::{BadReading, Captures, Mapping, Site, ValueRule};

pub(crate) struct Overlooked {
    /// For the list of what was unused.
    pub note: String,
    pub rejection: Option<BadReading>,
}

impl Mapping {
    /// For an item that gave no reading.
    pub(crate) fn overlooked_in(&self, item: Scope, captures: &Captures, site: Site) -> Option<Overlooked> {
        let payload = self.payload().map_or(Some(item.item), |path| path.get(item));
        payload.filter(|it| !is_blank(it))?;
        let sensor = |rule: &ValueRule, key: &str| {
            rule.sensor.fill(key, captures, item).ok().filter(|name| (site.is_sensor)(name, None))
        };
        let unplugged = Vec::from_iter(self.unplugged_in(item, captures));
        let misplaced = self.values.iter().find_map(|rule| {
            let name = rule.path.find_buried(item, &|key, value| {
                let is_its_own = |name: &String| !(rule.path.is_wildcard() && unplugged.contains(name));
                sensor(rule, rule.path.key().unwrap_or(key)).filter(is_its_own).filter(|_| rule.decimal(value).is_ok())
            })?;
            Some(Overlooked {
                note: format!("{name} (not just at {})", rule.path),
                rejection: Some(BadReading::Misplaced),
            })
        });
        misplaced.or_else(|| {
            let mut named = self.values.iter().filter(|rule| rule.sensor.ends_in_a_gap() && !rule.sensor.uses(KEY));
            let (rule, name) = named.find_map(|rule| Some((rule, sensor(rule, "")?)))?;
            let is_line_of_any_kind = self.measurement.is_some() && rule.known_only;
            let is_due = item.key.is_some() || self.is_answered(captures) && !is_line_of_any_kind;
            let rejection = (is_due && !rule.path.is_blank_in(item)).then_some(BadReading::NoValue);
            Some(Overlooked { note: format!("{name} (no value at {})", rule.path), rejection })
        })
    }

    /// For a message that gave no reading: a sensor's name in a part that was not looked at.
    pub(crate) fn overlooked_among(
        &self,
        message: &Value,
        seen: &Seen,
        captures: &Captures,
        site: Site,
    ) -> Option<Overlooked> {
        if self.payload().is_some() || self.values.iter().all(|rule| rule.sensor.paths().next().is_none()) {
            return None;
        }
        let mut rest = vec![message];
        while let Some(value) = rest.pop() {
            for (key, part) in parts(value).filter(|(_, part)| !seen.has(value) && !seen.has(part) && !is_blank(part)) {
                let is_sensor = |name: &&str| (site.is_sensor)(name, None);
                let by_key = key.filter(is_sensor);
                if let Some(name) = by_key.or(part.as_str().filter(is_sensor)) {
                    let rejection = (by_key.is_some() || self.is_answered(captures)).then_some(BadReading::Unread);
                    return Some(Overlooked { note: format!("{name} (named where no value reads it)"), rejection });
                }
                rest.push(part);
            }
        }
        None
    }

    /// Whether the sender gets a receipt for what it chose to send. A network server only passes on each frame that it hears.
    fn is_answered(&self, captures: &Captures) -> bool {
        captures.topic.is_empty() && self.codec.is_none()
    }
}
