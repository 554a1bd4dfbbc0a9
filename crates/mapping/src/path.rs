//! Where something is in a message: `object.temperature`, or as a JSON Pointer, `/object/temperature`.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::unread::{is_blank, parts};

/// Leads from an item of `each` to the message around it.
const OUTWARD: &str = "../";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub(crate) struct Path {
    text: String,
    /// Of the value, or for a wildcard, of the object whose fields are wanted.
    pointer: String,
    /// The parts of the pointer, without their escapes.
    keys: Vec<String>,
    is_wildcard: bool,
    is_outer: bool,
}

/// The part of a message that is being read.
#[derive(Clone, Copy)]
pub(crate) struct Scope<'a> {
    pub message: &'a Value,
    /// An item of `each`, or else the message.
    pub item: &'a Value,
    /// The item's key, if it is a field of an object.
    pub key: Option<&'a str>,
    /// An entry of a stored history, and the history's path. It stands in place of the object that holds the history.
    pub stored: Option<(&'a Value, &'a Path)>,
}

impl<'a> Scope<'a> {
    pub fn of(message: &'a Value) -> Scope<'a> {
        Scope { message, item: message, key: None, stored: None }
    }
}

impl From<String> for Path {
    fn from(text: String) -> Path {
        let (is_outer, own) = text.strip_prefix(OUTWARD).map_or((false, &*text), |rest| (true, rest));
        let escaped = |key: &str| format!("/{}", key.replace('~', "~0").replace('/', "~1"));
        let is_pointer = own.is_empty() || own.starts_with('/');
        let pointer = if is_pointer { own.to_owned() } else { own.split('.').map(escaped).collect() };
        let parent = pointer.strip_suffix("/*").map(str::to_owned);
        let (is_wildcard, pointer) = (parent.is_some(), parent.unwrap_or(pointer));
        let keys = pointer.split('/').skip(1).map(|key| key.replace("~1", "/").replace("~0", "~")).collect();
        Path { text, pointer, keys, is_wildcard, is_outer }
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

    pub fn is_outer(&self) -> bool {
        self.is_outer
    }

    /// The key of its value, unless it is a wildcard.
    pub fn key(&self) -> Option<&str> {
        self.pointer.rsplit('/').next().filter(|_| !self.is_wildcard)
    }

    /// Its key within the object `parent`, if it leads into that.
    pub fn key_in(&self, parent: &str) -> Option<&str> {
        self.keys.get(1).filter(|_| self.keys[0] == parent).map(String::as_str)
    }

    /// What a stored entry lacks, such as its device's name, it shares with the rest of the message.
    pub fn get<'a>(&self, scope: Scope<'a>) -> Option<&'a Value> {
        self.in_stored(scope).or_else(|| at(self.start(scope), &self.keys))
    }

    fn in_stored<'a>(&self, scope: Scope<'a>) -> Option<&'a Value> {
        let (entry, history) = scope.stored.filter(|(_, history)| history.is_outer == self.is_outer)?;
        at(entry, self.keys.strip_prefix(history.keys.split_last()?.1)?)
    }

    /// Whether the item has it, and says that there is no value.
    pub fn is_blank_in(&self, scope: Scope) -> bool {
        let mut steps = self.keys.iter();
        let end = steps
            .try_fold(self.start(scope), |value, key| if value.is_null() { Some(value) } else { step(value, key) });
        end.is_some_and(is_blank)
    }

    /// Tries each field that it would stand for, but for capitals and for other objects and lists on the way.
    pub fn find_buried<T>(&self, scope: Scope, try_it: &impl Fn(&str, &Value) -> Option<T>) -> Option<T> {
        let (last, way) = if self.is_wildcard {
            (None, &self.keys[..])
        } else {
            self.keys.split_last().map(|(a, b)| (Some(a), b))?
        };
        // Each item would search the whole message for one that leads outward.
        let mut rest = Vec::from_iter((!self.is_outer).then_some((scope.item, way)));
        while let Some((value, way)) = rest.pop() {
            for (key, part) in parts(value) {
                let is_named = |name: &String| key.is_some_and(|key| key.eq_ignore_ascii_case(name));
                if let Some(found) =
                    key.filter(|_| way.is_empty() && last.is_none_or(is_named)).and_then(|key| try_it(key, part))
                {
                    return Some(found);
                }
                rest.push((part, if way.first().is_some_and(is_named) { &way[1..] } else { way }));
            }
        }
        None
    }

    fn start<'a>(&self, scope: Scope<'a>) -> &'a Value {
        if self.is_outer { scope.message } else { scope.item }
    }

    /// Each value that it stands for, with that value's own key. A stored entry has only its own.
    pub fn fields<'a>(&'a self, scope: Scope<'a>) -> impl Iterator<Item = (&'a str, &'a Value)> {
        let found = if scope.stored.is_some() { self.in_stored(scope) } else { self.get(scope) };
        let all = found.filter(|_| self.is_wildcard).and_then(Value::as_object).into_iter().flatten();
        let all = all.filter(|(_, value)| !value.is_null()).map(|(key, value)| (key.as_str(), value));
        self.key().zip(found).into_iter().chain(all)
    }
}

/// Gateways write null for what they have not measured, so that counts as absent.
fn at<'a>(value: &'a Value, keys: &[String]) -> Option<&'a Value> {
    keys.iter().try_fold(value, |value, key| step(value, key)).filter(|value| !value.is_null())
}

fn step<'a>(value: &'a Value, key: &str) -> Option<&'a Value> {
    value.get(key).or_else(|| value.get(key.parse::<usize>().ok()?))
}
