//! A place in a JSON value: `object.temperature`, `rxInfo.0.rssi`, or a JSON Pointer for keys that contain dots.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::Value;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub(crate) struct Path {
    text: String,
    /// Of the value, or for a wildcard, of the object whose fields are wanted.
    pointer: String,
    is_wildcard: bool,
}

impl From<String> for Path {
    fn from(text: String) -> Path {
        let escaped = |key: &str| format!("/{}", key.replace('~', "~0").replace('/', "~1"));
        let is_pointer = text.is_empty() || text.starts_with('/');
        let pointer = if is_pointer { text.clone() } else { text.split('.').map(escaped).collect() };
        let parent = pointer.strip_suffix("/*").map(str::to_owned);
        Path { text, is_wildcard: parent.is_some(), pointer: parent.unwrap_or(pointer) }
    }
}

impl From<Path> for String {
    fn from(path: Path) -> String {
        path.text
    }
}

impl fmt::Display for Path {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl Path {
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// Whether it ends in `*`, and so stands for every field of an object.
    pub fn is_wildcard(&self) -> bool {
        self.is_wildcard
    }

    /// Gateways write null for what they have not measured, so that counts as absent.
    pub fn get<'a>(&self, value: &'a Value) -> Option<&'a Value> {
        value.pointer(&self.pointer).filter(|value| !value.is_null())
    }

    /// Each value that it stands for, with that value's own key.
    pub fn fields<'a>(&'a self, value: &'a Value) -> Vec<(&'a str, &'a Value)> {
        match self.get(value) {
            Some(Value::Object(fields)) if self.is_wildcard => {
                fields.iter().filter(|(_, value)| !value.is_null()).map(|(key, value)| (key.as_str(), value)).collect()
            }
            Some(value) if !self.is_wildcard => vec![(self.pointer.rsplit('/').next().unwrap_or_default(), value)],
            _ => Vec::new(),
        }
    }
}
