//! Finding sensors by name, depot or label.

use axum::Json;
use axum::extract::{Query, State};
use tiertrack_protocol::Selector;
use tiertrack_query::{Catalog, DepotId, Predicate, SensorNo};

use super::{Refusal, ScopedViewer};
use crate::daemon::root::Root;
use crate::daemon::sensors::{AppliedRule, Finder, Search, SensorList};
use crate::http::ApiError;

fn rules_of(catalog: &Catalog, depot: DepotId, sensor: SensorNo) -> Vec<AppliedRule> {
    let applied = catalog.rules.in_force().filter_map(|(_, rule)| {
        let predicate = Some(catalog.predicate_of(rule, depot, sensor)).filter(Predicate::can_hold)?;
        Some(AppliedRule::new(&rule.name, &rule.text.unit, &predicate))
    });
    applied.collect()
}

fn find(catalog: &Catalog, only: &Selector, mut finder: Finder) -> SensorList {
    let admits = catalog.having(&only.0);
    for (id, depot) in (0..=DepotId::MAX).zip(&catalog.depots) {
        let sensors = if finder.looks_in(&depot.name) { &depot.sensors[..] } else { &[] };
        for (no, sensor) in (0..=SensorNo::MAX).zip(sensors).filter(|it| it.1.retired.is_none() && admits(id, it.0)) {
            finder.offer((&depot.name, &sensor.name), || catalog.labels(id, no), || rules_of(catalog, id, no));
        }
    }
    finder.list
}

/// The sensors in the fleet, with their labels.
#[utoipa::path(get, path = "/api/v1/sensors", operation_id = "list_sensors", params(Search),
    responses((status = 200, body = SensorList), (status = "default", body = Refusal)))]
pub(super) async fn list(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
    Query(search): Query<Search>,
) -> Result<Json<SensorList>, ApiError> {
    let (finder, only) = (search.finder()?, viewer.only.clone());
    let catalog = root.glance(|state| state.shared_catalog()).await;
    viewer.scan(&root, move || find(&catalog, &only, finder)).await.map(Json)
}
