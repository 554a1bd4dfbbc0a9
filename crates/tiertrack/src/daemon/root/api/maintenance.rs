//! Maintenance windows.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiertrack_protocol::Selector;
use tiertrack_query::Millis;
use tiertrack_root::{Acknowledgement, Change, Maintenance, MaintenanceWindow};
use utoipa::ToSchema;

use super::preconditions::revision;
use super::{Admin, Refusal, ScopedViewer, parse};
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

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct WindowList {
    /// By their starts.
    pub maintenance: Vec<MaintenanceWindow>,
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
    if let Some((catalog, scope)) = viewer.scope(&root).await? {
        let is_own = move |window: &MaintenanceWindow| {
            let holds = catalog.having(&window.labels.0);
            scope.sensors(&catalog, |_| true).any(|(depot, no, _)| holds(depot, no))
        };
        maintenance = viewer.scan(&root, || maintenance.into_iter().filter(is_own).collect()).await?;
    }
    Ok(Json(WindowList { maintenance }))
}

/// Hold the pages of the sensors that have some labels.
///
/// What is still open at `to` pages then. No excursion is changed. The same request again adds nothing.
#[utoipa::path(post, path = "/api/v1/maintenance", operation_id = "add_maintenance", request_body = NewWindow,
    responses((status = 200, body = AddedWindow), (status = "default", body = Refusal)))]
pub(super) async fn add(
    State(root): State<Root>,
    Admin(who): Admin,
    body: Bytes,
) -> Result<Json<AddedWindow>, ApiError> {
    let (asked, at): (NewWindow, _) = (parse(&body)?, root.time());
    let (id, NewWindow { labels, from, to, note }) = (revision(&asked), asked);
    let from = from.unwrap_or(at);
    labels.check().and(Acknowledgement::check_words(&note)).map_err(ApiError::bad_request)?;
    if !(0..to).contains(&from) || !(at..at + FURTHEST).contains(&to) {
        return Err(ApiError::bad_request(
            "`to` must be after `from`, and within the next 400 days, in Unix milliseconds",
        ));
    }
    let window = MaintenanceWindow { id, labels, from, to, note, by: who.name.clone(), at };
    root.change(&who, Change::Maintain(Maintenance::Add(window.clone().into()))).await?;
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
    Admin(who): Admin,
    Path(id): Path<String>,
) -> Result<StatusCode, ApiError> {
    root.change(&who, Change::Maintain(Maintenance::End(id))).await.map(|_| StatusCode::NO_CONTENT)
}
