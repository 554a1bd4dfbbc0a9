//! Finds what a mapping has not looked at, so that nothing in a message is passed over in silence.

use std::collections::{BTreeSet, HashSet};
use std::ptr;

use serde_json::Value;

/// The parts of one message that have been dealt with.
#[derive(Default)]
pub(crate) struct Seen {
    whole: HashSet<*const Value>,
    /// Objects whose keys are data, as a list's indexes are.
    keyed: Vec<*const Value>,
}

impl Seen {
    pub fn note<'a>(&mut self, values: impl IntoIterator<Item = &'a Value>) {
        self.whole.extend(values.into_iter().map(ptr::from_ref));
    }

    pub fn note_keyed(&mut self, object: &Value) {
        self.keyed.push(object);
    }

    /// The path of each largest part of these values in which nothing was seen. `path` is their own.
    pub fn rest<'a>(self, values: impl Iterator<Item = &'a Value>, path: &'a str) -> BTreeSet<String> {
        let mut names = BTreeSet::new();
        let mut keys = Vec::from_iter((!path.is_empty()).then_some(path));
        for value in values {
            if is_container(value) {
                self.list_within(value, &mut keys, &mut names);
            } else if !self.has(value) && !path.is_empty() {
                names.insert(path.to_owned());
            }
        }
        names
    }

    fn list_within<'a>(&self, value: &'a Value, keys: &mut Vec<&'a str>, names: &mut BTreeSet<String>) {
        if self.has(value) {
            return;
        }
        let is_keyed = self.keyed.contains(&ptr::from_ref(value));
        for (key, part) in parts(value).filter(|(_, part)| !is_blank(part) && !self.has(part)) {
            keys.push(key.filter(|_| !is_keyed).unwrap_or("*"));
            // The items of a list at the top are messages themselves.
            if self.has_part_of(part) || keys[..] == ["*"] && is_container(part) {
                self.list_within(part, keys, names);
            } else {
                names.insert(keys.join("."));
            }
            keys.pop();
        }
    }

    pub fn has(&self, value: &Value) -> bool {
        self.whole.contains(&ptr::from_ref(value))
    }

    fn has_part_of(&self, value: &Value) -> bool {
        parts(value).any(|(_, part)| self.has(part) || self.has_part_of(part))
    }
}

/// The fields of an object with their keys, or the items of a list.
pub(crate) fn parts(value: &Value) -> impl Iterator<Item = (Option<&str>, &Value)> {
    let fields = value.as_object().into_iter().flatten().map(|(key, value)| (Some(key.as_str()), value));
    fields.chain(value.as_array().into_iter().flatten().map(|item| (None, item)))
}

pub(crate) fn is_container(value: &Value) -> bool {
    value.is_object() || value.is_array()
}

/// Whether there is nothing in it to lose.
pub(crate) fn is_blank(value: &Value) -> bool {
    value.is_null() || value == "" || is_container(value) && parts(value).next().is_none()
}
