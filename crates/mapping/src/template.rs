//! A sensor's name with gaps to fill in, such as `{deviceInfo.deviceName}/{key}`.

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::path::{Path, Scope};
use crate::{BadReading, Captures};

/// Stands for the key of the value that is being read.
pub(crate) const KEY: &str = "key";
/// Stands for the key of the item, where `each` goes through an object.
const EACH: &str = "each";
/// As in a fleet.
const LONGEST_NAME: usize = 200;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Template {
    /// Each gap, after the text that comes before it.
    gaps: Vec<(String, Path)>,
    tail: String,
}

impl TryFrom<String> for Template {
    type Error = String;

    fn try_from(text: String) -> Result<Template, String> {
        let (mut gaps, mut rest) = (Vec::new(), text.as_str());
        while let Some((before, after)) = rest.split_once('{') {
            let (gap, after) = after.split_once('}').ok_or_else(|| format!("{text:?} has a `{{` with no `}}`"))?;
            gaps.push((before.to_owned(), Path::from(gap.to_owned())));
            rest = after;
        }
        Ok(Template { gaps, tail: rest.to_owned() })
    }
}

impl From<Template> for String {
    fn from(Template { gaps, tail }: Template) -> String {
        gaps.iter().map(|(before, gap)| format!("{before}{{{gap}}}")).chain([tail]).collect()
    }
}

impl Template {
    pub fn uses(&self, name: &str) -> bool {
        self.gaps.iter().any(|(_, gap)| gap.as_str() == name)
    }

    /// Whether the message gives the whole of a name. One that gives the start of it names only a device.
    pub fn ends_in_a_gap(&self) -> bool {
        self.tail.is_empty() && !self.gaps.is_empty()
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.gaps.iter().map(|(_, gap)| gap)
    }

    pub fn fill(&self, key: &str, captures: &Captures, scope: Scope) -> Result<String, BadReading> {
        let mut name = String::new();
        self.write(&mut name, Some(key), captures, scope).map(|()| name)
    }

    /// As much of the name as is known, and whether that is all of it.
    pub fn start(&self, key: Option<&str>, captures: &Captures, scope: Scope) -> (String, bool) {
        let mut name = String::new();
        let is_whole = self.write(&mut name, key, captures, scope).is_ok();
        (name, is_whole)
    }

    /// A gap takes the value's key, or else a capture of that name, or else the item's key, or else what is at that path.
    fn write(&self, name: &mut String, key: Option<&str>, captures: &Captures, scope: Scope) -> Result<(), BadReading> {
        let mut push = |part: &str| {
            let fits = name.len() + part.len() <= LONGEST_NAME;
            fits.then(|| name.push_str(part)).ok_or(BadReading::Sensor)
        };
        for (before, gap) in &self.gaps {
            push(before)?;
            let mut named = captures.named.iter().copied().chain(scope.key.map(|key| (EACH, key)));
            if gap.as_str() == KEY {
                push(key.ok_or(BadReading::Sensor)?)?;
            } else if let Some((_, text)) = named.find(|(name, _)| *name == gap.as_str()) {
                push(text)?;
            } else {
                match gap.get(scope) {
                    Some(Value::String(text)) => push(text)?,
                    Some(Value::Number(number)) => push(&number.to_string())?,
                    None if gap.get(Scope::of(scope.message)).is_some() => return Err(BadReading::SensorOutside),
                    _ => return Err(BadReading::Sensor),
                }
            }
        }
        push(&self.tail)
    }
}
