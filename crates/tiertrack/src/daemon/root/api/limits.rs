//! The limits that the rules set for a sensor in a past period. The catalog forgets an ended rule, so those come from the audit log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tiertrack_query::{RuleText, RuleTrial, Time};
use tiertrack_root::AuditRecord;
use utoipa::ToSchema;

use super::{Refusal, ScopedViewer, parse};
use crate::daemon::excursions::units;
use crate::daemon::root::Root;
use crate::daemon::sensors::limits_of;
use crate::http::ApiError;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct LabelledSensor {
    pub sensor: String,
    /// Those that it had then, with `depot` among them.
    pub labels: BTreeMap<String, String>,
    /// The first and last time of the period.
    pub from: i64,
    pub to: i64,
}

/// The strictest of each kind. Where no rule of the period had one, it is that of the rules that were added later, as they first were.
#[derive(Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub(crate) struct RuleLimits {
    pub above: Option<f64>,
    pub below: Option<f64>,
}

/// When a rule's condition changed, its name, and the condition before and after. That is empty if there was no such rule.
type Edit = (Time, String, String, String);

impl LabelledSensor {
    /// `rules` has the present conditions by name. `edits` are all since the period began, newest first.
    fn limits(&self, mut rules: BTreeMap<String, String>, edits: impl IntoIterator<Item = Edit>) -> RuleLimits {
        let (mut held, mut added_later) = (BTreeSet::new(), BTreeMap::new());
        for (time, name, before, after) in edits {
            if time <= self.to {
                held.insert(after);
            } else if before.is_empty() {
                added_later.insert(name.clone(), after);
            }
            rules.insert(name, before);
        }
        held.extend(rules.into_values());
        let ([above, below], later) = (self.strictest(held), self.strictest(added_later.into_values()));
        RuleLimits { above: above.or(later[0]).map(units), below: below.or(later[1]).map(units) }
    }

    /// A condition that reads a column which the sensor did not have sets no limit.
    fn strictest(&self, conditions: impl IntoIterator<Item = String>) -> [Option<i64>; 2] {
        let columns = Vec::from_iter(self.labels.keys().filter(|it| *it != "depot").cloned());
        let text =
            |column: &str| if column == "sensor" { &*self.sensor } else { self.labels.get(column).map_or("", |it| it) };
        let limits = Vec::from_iter(conditions.into_iter().filter_map(|when| {
            let rule = RuleText { when, held_for: "5s".into(), unit: None, severity: None, unless: None };
            Some(limits_of(&RuleTrial::new(&rule, &columns).ok()?.predicate(text)))
        }));
        [limits.iter().filter_map(|it| it[0]).min(), limits.iter().filter_map(|it| it[1]).max()]
    }
}

fn edits_in(record: Arc<AuditRecord>) -> impl Iterator<Item = Edit> {
    let conditions = record.parts().flatten().filter(|field| field[2] == "when");
    conditions.map(move |[_, name, _, before, after]| (record.time, name, before, after))
}

/// The limits that the rules of a period set for a sensor with these labels. It changes nothing.
#[utoipa::path(post, path = "/api/v1/limits", operation_id = "find_limits", request_body = LabelledSensor,
    responses((status = 200, body = RuleLimits), (status = "default", body = Refusal)))]
pub(super) async fn find(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
    body: Bytes,
) -> Result<Json<RuleLimits>, ApiError> {
    let (asked, only) = (parse::<LabelledSensor>(&body)?, viewer.only.clone());
    let is_of_a_rule =
        |it: &&Arc<AuditRecord>| ["put rule ", "deleted rule "].iter().any(|kind| it.what.starts_with(kind));
    let from = asked.from;
    let look = root.read(move |state| {
        let since = state.audit().rev().filter(is_of_a_rule).filter(|it| it.time > from);
        (state.shared_catalog(), Vec::from_iter(since.cloned()))
    });
    let (catalog, records) = look.await;
    let work = move || {
        let (admits, labels) = (catalog.having(&only.0), asked.labels.iter().map(|it| (&**it.0, &**it.1)));
        let is_own = only.is_among(labels.chain([("sensor", &*asked.sensor)]))
            && catalog.places_of([&*asked.sensor]).into_iter().any(|(depot, no)| admits(depot, no));
        let rules = catalog.rules.in_force().map(|(_, it)| (it.name.clone(), it.text.when.clone())).collect();
        (only.is_all() || is_own).then(|| asked.limits(rules, records.into_iter().flat_map(edits_in)))
    };
    viewer
        .scan(&root, work)
        .await?
        .map(Json)
        .ok_or_else(|| ApiError::not_found(format!("there is no such sensor with {}", viewer.only)))
}

#[test]
fn a_period_has_the_strictest_limits_that_held_in_it() {
    let edits = [
        (40, "chill", "", "value < 2"),
        (30, "warm", "value > 5", "value > max_c"),
        (20, "warm", "value > 6", "value > 5"),
    ];
    let limits = |from, to| {
        let rules = [
            ("warm", "value > max_c"),
            ("hot", "value > 16"),
            ("chill", "value < 2"),
            ("other", "depot = 'd2' AND value > 1"),
        ];
        let labels = [("depot", "d1"), ("max_c", "8")].map(|it| (it.0.into(), it.1.into())).into();
        let edits = edits.into_iter().filter(|it| it.0 > from).map(|it| (it.0, it.1.into(), it.2.into(), it.3.into()));
        let found = LabelledSensor { sensor: "s".into(), labels, from, to }
            .limits(rules.map(|it| (it.0.into(), it.1.into())).into(), edits);
        (found.below, found.above)
    };
    let found = [limits(0, 10), limits(10, 25), limits(25, 35), limits(10, 50), limits(45, 50)];
    assert_eq!(found, [6.0, 5.0, 5.0, 5.0, 8.0].map(|above| (Some(2.0), Some(above))));
}
