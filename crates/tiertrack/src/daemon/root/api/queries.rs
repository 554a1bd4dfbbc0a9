//! Managing standing queries while the network runs.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use bytes::Bytes;
use serde::Serialize;
use tiertrack_protocol::answers::CostEstimate;
use tiertrack_query::{Query, QueryId, QueryText};
use tiertrack_root::{Change, Outcome};
use utoipa::ToSchema;

use super::{Admin, Refusal, Viewer, parse};
use crate::daemon::root::Root;
use crate::daemon::root::handle::blocking;
use crate::http::ApiError;

#[derive(Serialize, ToSchema)]
pub(super) struct StandingQuery {
    name: String,
    /// Changes when the query does.
    id: u32,
    /// The first window that it covers, if it was added later.
    since: Option<i64>,
    #[serde(flatten)]
    text: QueryText,
}

#[derive(Serialize, ToSchema)]
pub(super) struct SavedQuery {
    #[serde(flatten)]
    query: StandingQuery,
    /// What is probably not meant: a `WHERE` that matches no sensor, or a label that is compared with a number and is none.
    warnings: Vec<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct QueryList {
    queries: Vec<StandingQuery>,
}

fn describe((id, query): (QueryId, &Query)) -> StandingQuery {
    StandingQuery { name: query.name.clone(), id, since: query.since, text: query.text() }
}

/// Every query, by name.
#[utoipa::path(get, path = "/api/v1/queries", operation_id = "list_queries",
    responses((status = 200, body = QueryList), (status = "default", body = Refusal)))]
pub(super) async fn list(State(root): State<Root>, _: Viewer) -> Json<QueryList> {
    let all = root.read(|state| state.catalog().queries.iter().map(|(&id, query)| describe((id, query))).collect());
    let mut queries: Vec<StandingQuery> = all.await;
    queries.sort_by(|a, b| a.name.cmp(&b.name));
    Json(QueryList { queries })
}

/// One query.
#[utoipa::path(get, path = "/api/v1/queries/{name}", operation_id = "get_query", params(("name" = String, Path)),
    responses((status = 200, body = SavedQuery), (status = "default", body = Refusal)))]
pub(super) async fn get(
    State(root): State<Root>,
    viewer: Viewer,
    Path(name): Path<String>,
) -> Result<Json<SavedQuery>, ApiError> {
    let missing = ApiError::not_found(format!("there is no query named {name}"));
    let catalog = root.glance(|state| state.shared_catalog()).await;
    let found = viewer.scan(&root, move || {
        let query = describe(catalog.query(&name)?);
        Some(SavedQuery { warnings: catalog.warnings(&query.text), query })
    });
    found.await?.map(Json).ok_or(missing)
}

/// Add or replace a query.
///
/// A new or changed query is a new answer, whose coverage starts from null.
#[utoipa::path(put, path = "/api/v1/queries/{name}", operation_id = "put_query", params(("name" = String, Path)),
    request_body = QueryText, responses((status = 200, body = SavedQuery), (status = "default", body = Refusal)))]
pub(super) async fn put(
    State(root): State<Root>,
    Admin(who): Admin,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<SavedQuery>, ApiError> {
    let text: QueryText = parse(&body)?;
    let catalog = root.glance(|state| state.shared_catalog()).await;
    // The reply comes from the outcome. Looking the query up again could fail, or give 404, after the change was made.
    match root.change(&who, Change::PutQuery { name: name.clone(), text: text.clone() }).await? {
        Outcome::Query { id, since } => {
            let (warnings, text) = blocking(move || (catalog.warnings(&text), text)).await;
            Ok(Json(SavedQuery { query: StandingQuery { name, id, since, text }, warnings }))
        }
        other => Err(ApiError::internal(format!("the leader answered {other:?}"))),
    }
}

/// Estimate what a query would cost.
///
/// It takes the body that saving the query would, and changes nothing.
#[utoipa::path(post, path = "/api/v1/queries/{name}/estimate", operation_id = "estimate_query",
    params(("name" = String, Path)), request_body = QueryText,
    responses((status = 200, body = CostEstimate), (status = "default", body = Refusal)))]
pub(super) async fn estimate(
    State(root): State<Root>,
    _: Admin,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<CostEstimate>, ApiError> {
    let text: QueryText = parse(&body)?;
    let estimate = root.try_out(move |state| state.estimate_cost(&name, &text)).await?;
    estimate.map(Json).map_err(ApiError::bad_request)
}

/// Delete a query, and its windows.
#[utoipa::path(delete, path = "/api/v1/queries/{name}", operation_id = "delete_query", params(("name" = String, Path)),
    responses((status = 204), (status = "default", body = Refusal)))]
pub(super) async fn delete(
    State(root): State<Root>,
    Admin(who): Admin,
    Path(name): Path<String>,
) -> Result<StatusCode, ApiError> {
    root.change(&who, Change::DeleteQuery { name }).await.map(|_| StatusCode::NO_CONTENT)
}
