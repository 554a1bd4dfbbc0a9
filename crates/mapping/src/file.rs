//! Reads `mappings.toml`.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use toml::{Spanned, Table, Value};

use crate::Mapping;

/// Each is the body of a table. A mapping that names one has its keys, unless it sets them itself.
pub const PRESETS: [(&str, &str); 4] = [
    ("chirpstack", include_str!("../presets/chirpstack.toml")),
    ("home-assistant", include_str!("../presets/home-assistant.toml")),
    ("the-things-stack", include_str!("../presets/the-things-stack.toml")),
    ("zigbee2mqtt", include_str!("../presets/zigbee2mqtt.toml")),
];

/// A mapping that has been checked, in the form in which it is kept and sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    pub name: String,
    /// The depots that use it, or `None` for all.
    pub depots: Option<Vec<String>>,
    /// For [`crate::Mappings::load`]. It has no comments and names no preset.
    pub text: Arc<str>,
}

impl Definition {
    /// Whether it has no key that is new since. One of the `words` may have such a name, but is followed by a number.
    pub fn is_read_by_release_0_5(&self) -> bool {
        !self.text.contains(r#""pick":""#) && self.as_in_release_0_5().text == self.text
    }

    fn mapping(&self) -> Mapping {
        serde_json::from_str::<(String, Mapping)>(&self.text).expect("it was checked when it was defined").1
    }

    /// Without `device`, which comes last, and is all that the presets of that release lack.
    pub fn as_in_release_0_5(&self) -> Definition {
        let device = serde_json::from_str::<(String, Mapping)>(&self.text).ok().and_then(|it| it.1.device);
        let end = format!(r#","device":{}}}]"#, serde_json::json!(device));
        let text = self.text.strip_suffix(&end).map_or_else(|| self.text.clone(), |start| format!("{start}}}]").into());
        Definition { text, ..self.clone() }
    }

    /// Without the keys that that release refuses, which are all that its presets lack.
    ///
    /// They are cut out of the text, since to parse a number and write it again can change its last digit.
    pub fn as_in_release_0_4(&self) -> Definition {
        let (mapping, mut text) = (self.mapping(), self.as_in_release_0_5().text.to_string());
        // These come last. One of the `words` may have such a name, but is followed by a number.
        let last_keys = [r#","unless":{"#, r#","ignore_tags":""#, r#","ignore_tags":["#];
        if let Some(start) = last_keys.iter().filter_map(|key| text.find(key)).min() {
            text.replace_range(start.., "}]");
        }
        if let Some(count) = mapping.codec.and_then(|codec| codec.count) {
            text = text.replace(&format!(r#","count":{}"#, serde_json::json!(count)), "");
        }
        Definition { text: text.into(), ..self.clone() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    pub line: usize,
    pub message: String,
}

/// The mappings in the order of the file. `is_depot` says whether the fleet has a depot of that name.
pub fn parse_file(text: &str, is_depot: &dyn Fn(&str) -> bool) -> Result<Vec<Definition>, Vec<Problem>> {
    let line = |offset| 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
    let tables: BTreeMap<Spanned<String>, Table> = toml::from_str(text).map_err(|error| {
        let message = format!("{}; each mapping is a table", error.message());
        vec![Problem { line: line(error.span().unwrap_or_default().start), message }]
    })?;
    let mut tables = Vec::from_iter(tables);
    tables.sort_by_key(|(name, _)| name.span().start);

    let (mut definitions, mut problems) = (Vec::new(), Vec::new());
    for (name, table) in tables {
        match define(name.get_ref(), table, is_depot) {
            Ok(definition) => definitions.push(definition),
            Err(why) => {
                problems.push(Problem { line: line(name.span().start), message: format!("mapping `{name}`: {why}") })
            }
        }
    }
    if problems.is_empty() { Ok(definitions) } else { Err(problems) }
}

/// A file that gives these definitions again. It spells out what they had from presets.
pub fn write_file(definitions: &[Definition]) -> String {
    let write = |definition @ Definition { name, depots, .. }: &Definition| {
        let mut table = Table::try_from(definition.mapping()).expect("it was read from a table");
        table.extend(depots.clone().map(|depots| ("depots".to_owned(), depots.into())));
        toml::to_string(&BTreeMap::from([(name, table)])).expect("a table can be written")
    };
    Vec::from_iter(definitions.iter().filter(|it| it.is_mapping()).map(write)).join("\n")
}

fn define(name: &str, mut table: Table, is_depot: &dyn Fn(&str) -> bool) -> Result<Definition, String> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    if !(1..=100).contains(&name.len()) || !name.bytes().all(is_plain) {
        return Err("its name is part of a URL; use up to 100 letters, digits, `-` and `_`".into());
    }
    let depots: Option<Vec<String>> =
        table.remove("depots").map(Value::try_into).transpose().map_err(|_| "`depots` must be a list of names")?;
    if let Some(unknown) = depots.iter().flatten().find(|depot| !is_depot(depot)) {
        return Err(format!("there is no depot named `{unknown}`; list that depot, or drop it from `depots`"));
    }
    if let Some(wanted) = table.remove("preset") {
        let Some((_, preset)) = PRESETS.iter().find(|(name, _)| wanted.as_str() == Some(name)) else {
            return Err(format!(
                "there is no preset {wanted}; use one of {}",
                PRESETS.map(|(name, _)| name).join(", ")
            ));
        };
        table = preset.parse::<Table>().expect("presets are valid").into_iter().chain(table).collect();
    }
    // TOML has no null, so this is how a preset's key is taken away.
    table.retain(|_, value| value.as_bool() != Some(false));

    let mapping: Mapping = table.try_into().map_err(|error: toml::de::Error| error.message().to_owned())?;
    mapping.check()?;
    let text = serde_json::to_string(&(name, mapping)).expect("a mapping can be serialised");
    Ok(Definition { name: name.to_owned(), depots, text: text.into() })
}
