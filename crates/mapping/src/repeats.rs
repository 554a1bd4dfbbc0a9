//! JSON in which an object has a key twice, as from firmware that gives two probes one name.
//!
//! The usual parser keeps only the last value. This one keeps each earlier value too, under the key `KEY (repeated N)`. So it is read
//! where keys do not matter, and is otherwise listed or rejected like any other part of a message.

use std::collections::HashSet;
use std::{fmt, ptr};

use serde::de::{Deserialize, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value};

use crate::unread::{is_blank, parts};

const MARK: &str = " (repeated ";

pub(crate) struct WithRepeats(pub Value);

impl<'de> Deserialize<'de> for WithRepeats {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Keeper).map(WithRepeats)
    }
}

struct Keeper;

impl<'de> Visitor<'de> for Keeper {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("any JSON")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_str<E>(self, value: &str) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        std::iter::from_fn(|| items.next_element().transpose()).map(|item| item.map(|WithRepeats(it)| it)).collect()
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value, A::Error> {
        let entries = std::iter::from_fn(|| entries.next_entry().transpose()).collect::<Result<Vec<_>, _>>()?;
        Ok(object(entries.into_iter().map(|(key, WithRepeats(value))| (key, value))))
    }
}

pub(crate) fn object(entries: impl IntoIterator<Item = (String, Value)>) -> Value {
    let (mut fields, mut replaced) = (Map::new(), Vec::new());
    for (key, value) in entries {
        match fields.get_mut(&key).filter(|earlier| !is_blank(earlier)) {
            Some(_) if is_blank(&value) => {}
            Some(earlier) => replaced.push((key, std::mem::replace(earlier, value))),
            None => drop(fields.insert(key, value)),
        }
    }
    // Two probes may read the same, so equal values are one only if nothing else is repeated that tells them apart.
    if replaced.iter().any(|(key, value)| fields[key] != *value) {
        fields.extend((1..).zip(replaced).map(|(no, (key, value))| (format!("{key}{MARK}{no})"), value)));
    }
    fields.into()
}

/// How many values in a message gave no reading, where a later one under the same key did. `read` has those that gave one.
pub(crate) fn hidden(value: &Value, read: &HashSet<*const Value>) -> usize {
    let is_hidden = |key: Option<&str>, part| {
        let later = key.and_then(|key| value.get(key.rsplit_once(MARK)?.0));
        later.is_some_and(|later| has_any(later, read) && !has_any(part, read))
    };
    parts(value).map(|(key, part)| usize::from(is_hidden(key, part)) + hidden(part, read)).sum()
}

fn has_any(value: &Value, wanted: &HashSet<*const Value>) -> bool {
    wanted.contains(&ptr::from_ref(value)) || parts(value).any(|(_, part)| has_any(part, wanted))
}
