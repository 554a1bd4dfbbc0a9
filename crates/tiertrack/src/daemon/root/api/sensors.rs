//! Finding sensors by name, depot or label.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use tiertrack_query::{Catalog, DepotId, MAX_VALUE, Predicate, SensorNo};
use utoipa::{IntoParams, ToSchema};

use super::excursions::units;
use super::{Refusal, Viewer};
use crate::daemon::root::Root;
use crate::http::ApiError;

const MOST_LISTED: usize = 500;
/// Each is looked for in every label of every sensor.
const MOST_WORDS: usize = 16;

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

fn rules_of(catalog: &Catalog, depot: DepotId, sensor: SensorNo) -> Vec<AppliedRule> {
    let applied = catalog.rules.in_force().filter_map(|(_, rule)| {
        let predicate = Some(catalog.predicate_of(rule, depot, sensor)).filter(Predicate::can_hold)?;
        let [above, below] =
            [MAX_VALUE, -MAX_VALUE].map(|far| predicate.limit_passed_by(far).map(|it| units(it.value)));
        Some(AppliedRule { rule: rule.name.clone(), above, below, unit: rule.text.unit.clone() })
    });
    applied.collect()
}

/// One word of a search, in lower case. `search.js` reads the page's other searches in the same way.
struct Word {
    whole: String,
    /// Its two sides, if it has an `=`.
    sides: Option<(String, String)>,
}

fn words(search: &str) -> Vec<Word> {
    let tight = Vec::from_iter(search.split('=').map(str::trim)).join("=").to_lowercase();
    let unquoted = |text: &str| text.trim_matches(['\'', '"', '‘', '’', '“', '”']).to_owned();
    let word = |it: &str| Word { whole: unquoted(it), sides: it.split_once('=').map(|(a, b)| (a.into(), unquoted(b))) };
    tight.split_whitespace().map(word).collect()
}

impl Word {
    /// A value may be one word of several, so that `customer=acme foods` finds "Acme Foods".
    fn is_in(&self, column: &str, text: &str) -> bool {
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

fn find(catalog: &Catalog, Search { search, depot: of_depot, sensor: named }: &Search) -> SensorList {
    let words = words(search.as_deref().unwrap_or(""));
    let mut list = SensorList { sensors: Vec::new(), total: 0 };
    let depots = (0..=DepotId::MAX).zip(&catalog.depots);
    for (id, depot) in depots.filter(|(_, depot)| of_depot.as_ref().is_none_or(|name| *name == depot.name)) {
        for (no, sensor) in (0..=SensorNo::MAX).zip(&depot.sensors) {
            let columns = || catalog.labels(id, no).chain([("sensor", &*sensor.name), ("depot", &*depot.name)]);
            let is_wanted = sensor.retired.is_none()
                && named.as_ref().is_none_or(|name| *name == sensor.name)
                && words.iter().all(|word| columns().any(|(column, text)| word.is_in(column, text)));
            list.total += usize::from(is_wanted);
            if is_wanted && list.total <= MOST_LISTED {
                let labels = catalog.labels(id, no).map(|(name, text)| (name.into(), text.into())).collect();
                list.sensors.push(ListedSensor {
                    sensor: sensor.name.clone(),
                    depot: depot.name.clone(),
                    labels,
                    rules: rules_of(catalog, id, no),
                });
            }
        }
    }
    list
}

/// The sensors in the fleet, with their labels.
#[utoipa::path(get, path = "/api/v1/sensors", operation_id = "list_sensors", params(Search),
    responses((status = 200, body = SensorList), (status = "default", body = Refusal)))]
pub(super) async fn list(
    State(root): State<Root>,
    viewer: Viewer,
    Query(search): Query<Search>,
) -> Result<Json<SensorList>, ApiError> {
    if search.search.as_ref().is_some_and(|words| words.split_whitespace().count() > MOST_WORDS) {
        return Err(ApiError::bad_request(format!("search for up to {MOST_WORDS} words")));
    }
    let catalog = root.glance(|state| state.shared_catalog()).await;
    viewer.scan(&root, move || find(&catalog, &search)).await.map(Json)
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
