//! Finding sensors by name, depot or label, and asking for their history, as roots and depots both allow.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::{MAX_VALUE, Predicate, Time};
use utoipa::{IntoParams, ToSchema};

use super::excursions::units;
use crate::http::ApiError;

const MOST_LISTED: usize = 500;
/// Each is looked for in every label of every sensor.
pub(super) const MOST_WORDS: usize = 16;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Search {
    /// Up to 16 words that must each occur in a sensor's name, its depot's, or one of its labels. `column=value` asks for
    /// that value in that column. Case is ignored.
    search: Option<String>,
    /// Only the sensors of this depot.
    depot: Option<String>,
    /// Only the sensor of exactly this name.
    sensor: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct SensorList {
    /// The first 500.
    sensors: Vec<ListedSensor>,
    /// How many there are in all.
    total: usize,
}

#[derive(Serialize, ToSchema)]
pub(super) struct ListedSensor {
    sensor: String,
    depot: String,
    /// Its own and its depot's.
    labels: BTreeMap<String, String>,
    /// The rules that apply to it.
    rules: Vec<AppliedRule>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct AppliedRule {
    rule: String,
    /// The rule holds above this value, or below that one, if it is of that form.
    above: Option<f64>,
    below: Option<f64>,
    unit: Option<String>,
}

impl AppliedRule {
    pub fn new(rule: &str, unit: &Option<String>, predicate: &Predicate) -> AppliedRule {
        let [above, below] = limits_of(predicate).map(|limit| limit.map(units));
        AppliedRule { rule: rule.into(), above, below, unit: unit.clone() }
    }
}

/// The value above which a condition holds, and that below which it does, in thousandths.
pub(super) fn limits_of(predicate: &Predicate) -> [Option<i64>; 2] {
    [MAX_VALUE, -MAX_VALUE].map(|far| predicate.limit_passed_by(far).map(|it| it.value))
}

/// Keeps those of the sensors that it is offered which a search finds.
pub(super) struct Finder {
    search: Search,
    words: Vec<Word>,
    pub list: SensorList,
}

impl Search {
    pub fn finder(self) -> Result<Finder, ApiError> {
        let text = self.search.as_deref().unwrap_or("");
        if text.split_whitespace().count() > MOST_WORDS {
            return Err(ApiError::bad_request(format!("search for up to {MOST_WORDS} words")));
        }
        Ok(Finder { words: words(text), search: self, list: SensorList { sensors: Vec::new(), total: 0 } })
    }
}

impl Finder {
    pub fn looks_in(&self, depot: &str) -> bool {
        self.search.depot.as_ref().is_none_or(|name| name == depot)
    }

    pub fn offer<'a, L: Iterator<Item = (&'a str, &'a str)>>(
        &mut self,
        (depot, sensor): (&'a str, &'a str),
        labels: impl Fn() -> L,
        rules: impl FnOnce() -> Vec<AppliedRule>,
    ) {
        let columns = || labels().chain([("sensor", sensor), ("depot", depot)]);
        let is_wanted = self.looks_in(depot)
            && self.search.sensor.as_ref().is_none_or(|name| name == sensor)
            && self.words.iter().all(|word| columns().any(|(column, text)| word.is_in(column, text)));
        self.list.total += usize::from(is_wanted);
        if is_wanted && self.list.total <= MOST_LISTED {
            let labels = labels().map(|(name, text)| (name.into(), text.into())).collect();
            self.list.sensors.push(ListedSensor { sensor: sensor.into(), depot: depot.into(), labels, rules: rules() });
        }
    }
}

/// One word of a search, in lower case. `search.js` reads the page's other searches in the same way.
pub(super) struct Word {
    whole: String,
    /// Its two sides, if it has an `=`.
    sides: Option<(String, String)>,
}

pub(super) fn words(search: &str) -> Vec<Word> {
    let tight = Vec::from_iter(search.split('=').map(str::trim)).join("=").to_lowercase();
    let unquoted = |text: &str| text.trim_matches(['\'', '"', '‘', '’', '“', '”']).to_owned();
    let word = |it: &str| Word { whole: unquoted(it), sides: it.split_once('=').map(|(a, b)| (a.into(), unquoted(b))) };
    tight.split_whitespace().map(word).collect()
}

impl Word {
    /// A value may be one word of several, so that `customer=acme foods` finds "Acme Foods".
    pub(super) fn is_in(&self, column: &str, text: &str) -> bool {
        let is_same = |text: &str, lower: &str| match text.is_ascii() {
            true => text.eq_ignore_ascii_case(lower),
            false => text.to_lowercase() == lower,
        };
        let is_named = |(name, value): &(String, String)| {
            is_same(column, name) && (value.is_empty() || text.split_whitespace().any(|it| is_same(it, value)))
        };
        let whole = self.whole.as_bytes();
        self.sides.as_ref().is_some_and(is_named)
            || match text.is_ascii() && !whole.is_empty() {
                true => text.as_bytes().windows(whole.len()).any(|it| it.eq_ignore_ascii_case(whole)),
                false => text.to_lowercase().contains(&self.whole),
            }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Stretch {
    pub sensor: String,
    /// By the readings' own times. By default, an hour before `to`.
    from: Option<i64>,
    /// At most 31 days after `from`. By default, now.
    to: Option<i64>,
    /// At most 500. By default, 200.
    points: Option<u16>,
}

impl Stretch {
    /// Its `from`, `to` and `points`.
    pub fn as_of(&self, now: Time) -> (Time, Time, u16) {
        let to = self.to.unwrap_or(now);
        (self.from.unwrap_or(to.saturating_sub(3_600_000)), to, self.points.unwrap_or(200))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_finds_words_and_columns_in_any_case() {
        let columns = [("product_line", "Dairy"), ("max_c", "-18"), ("customer", "Acme Foods"), ("depot", "Århus")];
        let finds = |search| words(search).iter().all(|word| columns.iter().any(|it| word.is_in(it.0, it.1)));
        for search in
            ["", "DAI", "åRH", "product_line=dairy", "Product_Line = 'dairy' acme", "customer=“Acme Foods”", "max_c="]
        {
            assert!(finds(search), "{search}");
        }
        for search in ["max_c=8", "customer=dairy", "product_line=dairy frozen", "colour="] {
            assert!(!finds(search), "{search}");
        }
    }
}
