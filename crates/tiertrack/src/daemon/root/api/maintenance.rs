//! Maintenance windows.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiertrack_protocol::Selector;
use tiertrack_query::{Catalog, Millis};
use tiertrack_root::{Acknowledgement, Change, Maintenance, MaintenanceWindow};
use utoipa::ToSchema;

use super::preconditions::revision;
use super::{Maintainer, Refusal, ScopedViewer, Viewer, parse};
use crate::daemon::root::Root;
use crate::daemon::root::handle::blocking;
use crate::http::ApiError;

/// So that a slip of a digit cannot hold pages for good.
const FURTHEST: Millis = 400 * 86_400_000;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewWindow {
    pub labels: Selector,
    /// By default, now.
    pub from: Option<i64>,
    pub to: i64,
    /// What is being done. Up to 1,000 characters.
    pub note: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct AddedWindow {
    #[serde(flatten)]
    pub window: MaintenanceWindow,
    /// What is probably not meant: labels that no sensor has.
    pub warnings: Vec<String>,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
pub(crate) struct WindowList {
    /// By their starts.
    pub maintenance: Vec<MaintenanceWindow>,
    /// The ids of those whose labels no sensor has.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unmatched: Vec<String>,
}

/// The maintenance windows that have not ended.
#[utoipa::path(get, path = "/api/v1/maintenance", operation_id = "list_maintenance",
    responses((status = 200, body = WindowList), (status = "default", body = Refusal)))]
pub(super) async fn list(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
) -> Result<Json<WindowList>, ApiError> {
    let (record, now) = (root.glance(|state| state.excursions()).await, root.time());
    let mut maintenance = Vec::from_iter(record.maintenance().iter().filter(|it| now < it.to).cloned());
    maintenance.sort_by_key(|it| it.from);
    if maintenance.is_empty() {
        return Ok(Json(WindowList::default()));
    }
    let (catalog, who, only) =
        (root.glance(|state| state.shared_catalog()).await, viewer.who.clone(), viewer.only.clone());
    viewer.scan(&root, move || as_seen_by(&who, &only, &catalog, maintenance)).await.map(Json)
}

/// A token sees the windows that hold any of its sensors or that it has made, and the note of one that holds no other's.
fn as_seen_by(who: &str, only: &Selector, catalog: &Catalog, windows: Vec<MaintenanceWindow>) -> WindowList {
    let (is_own, mut list) = (catalog.having(&only.0), WindowList::default());
    for mut window in windows {
        let holds_any = |own| window.labels.sensors(catalog).any(|(depot, no)| is_own(depot, no) == own);
        let (holds_own, holds_others) = (holds_any(true), !only.is_all() && holds_any(false));
        if holds_others {
            window.note.clear();
        }
        let knows_its_labels =
            only.is_all() || window.labels.is_within(only) && (window.by == who || window.labels.is_named_by(only));
        if holds_own || knows_its_labels {
            // A list of sites or customers would name the others.
            if !knows_its_labels {
                window.labels = window.labels.as_shown_to(only, catalog);
            }
            list.unmatched.extend((!holds_own).then(|| window.id.clone()));
            list.maintenance.push(window);
        }
    }
    list
}

/// Whether all that these labels hold is a token's own: in any fleet, or else in this one.
async fn are_own(root: &Root, viewer: &Viewer, labels: &Selector) -> Result<bool, ApiError> {
    if labels.is_within(&viewer.only) {
        return Ok(true);
    }
    let (catalog, only, labels) =
        (root.glance(|state| state.shared_catalog()).await, viewer.only.clone(), labels.clone());
    let all_are = move || {
        let (is_own, mut held) = (catalog.having(&only.0), labels.sensors(&catalog).peekable());
        held.peek().is_some() && held.all(|(depot, no)| is_own(depot, no))
    };
    viewer.scan(root, all_are).await
}

/// Hold the pages of the sensors that have some labels.
///
/// What is still open at `to` pages then. No excursion is changed. The same request again adds nothing.
/// A token with `only` can hold just its own sensors, and the window gets its labels too.
#[utoipa::path(post, path = "/api/v1/maintenance", operation_id = "add_maintenance", request_body = NewWindow,
    responses((status = 200, body = AddedWindow), (status = "default", body = Refusal)))]
pub(super) async fn add(
    State(root): State<Root>,
    Maintainer(viewer): Maintainer,
    body: Bytes,
) -> Result<Json<AddedWindow>, ApiError> {
    let (asked, at): (NewWindow, _) = (parse(&body)?, root.time());
    asked.labels.check().and(Acknowledgement::check_words(&asked.note)).map_err(ApiError::bad_request)?;
    // So that it lets go of a sensor that passes to another.
    let labels = asked.labels.clone().completed_by(&viewer.only);
    if !labels.is_within(&viewer.only) || !are_own(&root, &viewer, &asked.labels).await? {
        let why = format!("this token can hold only sensors with {}; name those labels too", viewer.only);
        return Err(ApiError::forbidden(why));
    }
    let (asked, who) = (NewWindow { labels, ..asked }, viewer.author());
    let (id, NewWindow { labels, from, to, note }) = (revision(&asked), asked);
    let from = from.unwrap_or(at);
    if !(0..to).contains(&from) || !(at..at + FURTHEST).contains(&to) {
        return Err(ApiError::bad_request(
            "`to` must be after `from`, and within the next 400 days, in Unix milliseconds",
        ));
    }
    let window = MaintenanceWindow { id, labels, from, to, note, by: who.name.clone(), at };
    root.add_maintenance(&who, window.clone()).await?;
    root.be_sure().await?;
    let (catalog, record) = root.glance(|state| (state.shared_catalog(), state.excursions())).await;
    let window = record.maintenance().iter().find(|it| it.id == window.id).cloned().unwrap_or(window);
    Ok(Json(blocking(move || AddedWindow { warnings: window.labels.warnings(&catalog), window }).await))
}

/// End a maintenance window now. What is still open then pages.
#[utoipa::path(delete, path = "/api/v1/maintenance/{id}", operation_id = "end_maintenance", params(("id" = String, Path)),
    responses((status = 204), (status = "default", body = Refusal)))]
pub(super) async fn end(
    State(root): State<Root>,
    Maintainer(viewer): Maintainer,
    Path(id): Path<String>,
) -> Result<StatusCode, ApiError> {
    if !viewer.only.is_all() {
        let (catalog, record) = root.glance(|state| (state.shared_catalog(), state.excursions())).await;
        let unknown = || ApiError::not_found(format!("there is no such maintenance of a sensor with {}", viewer.only));
        let window = record.maintenance().iter().find(|it| it.id == id).cloned().ok_or_else(unknown)?;
        if !are_own(&root, &viewer, &window.labels).await? {
            let (who, only) = (viewer.who.clone(), viewer.only.clone());
            let seen = viewer.scan(&root, move || as_seen_by(&who, &only, &catalog, vec![window])).await?;
            let shared = || ApiError::forbidden("that maintenance holds others' sensors too; ask an administrator");
            return Err(if seen.maintenance.is_empty() { unknown() } else { shared() });
        }
    }
    root.change(&viewer.author(), Change::Maintain(Maintenance::End(id))).await.map(|_| StatusCode::NO_CONTENT)
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Fleet, FleetDepot, FleetHub, FleetSensor};

    use super::*;

    #[test]
    fn a_customer_is_shown_no_depot_that_it_has_no_sensor_at_unless_it_named_that_itself() {
        let sensor =
            |name: &str| FleetSensor { name: format!("{name}-1"), depot: name.into(), labels: vec![name.into()] };
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: ["acme", "bolt"]
                .map(|name| FleetDepot { name: name.into(), hub: "h".into(), labels: vec![] })
                .into(),
            sensor_labels: vec!["customer".into()],
            sensors: ["acme", "bolt"].map(sensor).into(),
            ..Fleet::default()
        };
        let (catalog, only) =
            (Catalog::found(&fleet, &[].into()).unwrap(), Selector::from_iter([("customer", "acme")]));
        let shown = |by: &str, depots: &[&str]| {
            let labels = Selector::from_iter(depots.iter().map(|&it| ("depot", it))).completed_by(&only);
            let (id, note) = Default::default();
            let window = MaintenanceWindow { id, labels, from: 0, to: 1, note, by: by.into(), at: 0 };
            let list = as_seen_by("ann", &only, &catalog, vec![window]);
            String::from_iter(list.maintenance.iter().map(|it| it.labels.to_string()))
        };
        assert_eq!(shown("admin", &["acme", "bolt"]), "customer=acme, depot=acme");
        assert_eq!(shown("admin", &["bolt"]), "");
        assert_eq!(shown("ann", &["bolt"]), "customer=acme, depot=bolt");
    }
}
