//! Reads a TOML file that has a table for each name: `queries.toml` and `rules.toml`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::de::{DeserializeOwned, IntoDeserializer};
use toml::de::DeTable;

use super::{at, line_ends, read_text};
use crate::query::Flaw;

pub(super) struct Tables<T> {
    path: PathBuf,
    text: String,
    /// What each table is, such as `query`.
    what: &'static str,
    pub items: BTreeMap<String, T>,
    /// By name, the offset of its table's header and those of its keys.
    places: BTreeMap<String, (usize, BTreeMap<String, usize>)>,
    /// Offsets, and what is wrong there.
    found: Vec<(usize, String)>,
}

impl<T: DeserializeOwned> Tables<T> {
    /// `shape` says what a table should have. A file that cannot be read adds to `problems`, and has no tables.
    pub fn read(path: PathBuf, what: &'static str, shape: &str, problems: &mut Vec<String>) -> Tables<T> {
        let text = read_text(&path).map_err(|problem| problems.push(problem)).unwrap_or_default();
        let (mut items, mut places, mut found) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        let tables = DeTable::parse(&text).map(toml::Spanned::into_inner).unwrap_or_else(|error| {
            found.push((error.span().unwrap_or_default().start, format!("{}; fix the TOML here", error.message())));
            DeTable::new()
        });
        for (name, table) in &tables {
            match T::deserialize(table.clone().into_deserializer()) {
                Ok(item) => drop(items.insert(name.get_ref().to_string(), item)),
                Err(error) => {
                    let offset = error.span().unwrap_or(name.span()).start;
                    found.push((offset, format!("{what} `{name}`: {}; {shape}", error.message())));
                }
            }
            let keys = table.get_ref().as_table().into_iter().flatten();
            let keys = keys.map(|(key, value)| (key.get_ref().to_string(), value.span().start)).collect();
            places.insert(name.get_ref().to_string(), (name.span().start, keys));
        }
        drop(tables);
        Tables { path, text, what, items, places, found }
    }

    /// Its own problems and these flaws of its tables, in the file's order.
    pub fn problems(&self, flaws: Vec<(&str, Flaw)>) -> impl Iterator<Item = String> {
        let placed = flaws.into_iter().map(|(name, flaw)| {
            let (header, keys) = &self.places[name];
            (*keys.get(flaw.key).unwrap_or(header), format!("{} `{name}`: {}", self.what, flaw.message))
        });
        let mut found = Vec::from_iter(placed.chain(self.found.iter().cloned()));
        found.sort();
        found.into_iter().map(|(offset, problem)| {
            let line = 1 + line_ends(&self.text.as_bytes()[..offset]);
            let is_pasted = self.text.lines().nth(line - 1).is_some_and(|text| text.contains('\u{a0}'));
            let hint =
                if is_pasted { ". This line has a no-break space, which must be typed as a plain one" } else { "" };
            at(&self.path, line, format_args!("{problem}{hint}"))
        })
    }

    /// No URL can name these, so they could never be changed or deleted.
    pub fn unaddressable(&self) -> impl Iterator<Item = (&str, Flaw)> {
        let names = self.items.keys().map(String::as_str).filter(|name| matches!(*name, "." | ".."));
        names.map(|name| (name, Flaw { key: "name", message: "no URL can have this name; choose another".into() }))
    }
}
