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

use super::auth::Why;
use super::preconditions::{ETag, Precondition, etag, revision};
use super::{Admin, Refusal, ScopedViewer, Viewer, check_addressable, parse};
use crate::daemon::root::Root;
use crate::daemon::root::handle::blocking;
use crate::http::ApiError;

#[derive(Serialize, ToSchema)]
pub(super) struct StandingQuery {
    name: String,
    /// Changes when the query does.
    id: u32,
    /// Changes with any of its words, or its alarm. It is also the `ETag`.
    revision: String,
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
    /// How many rows they have together, in one window each.
    rows: usize,
}

fn describe((id, query): (QueryId, &Query)) -> StandingQuery {
    let text = query.text();
    StandingQuery { name: query.name.clone(), id, revision: revision(&text), since: query.since, text }
}

/// Every query, by name.
///
/// A token that is limited to some sensors gets those in which it has rows, without their SQL, which may name others.
#[utoipa::path(get, path = "/api/v1/queries", operation_id = "list_queries",
    responses((status = 200, body = QueryList), (status = "default", body = Refusal)))]
pub(super) async fn list(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
) -> Result<Json<QueryList>, ApiError> {
    let all = root.read(|state| state.catalog().standing().map(describe).collect());
    let mut queries: Vec<StandingQuery> = all.await;
    queries.sort_by(|a, b| a.name.cmp(&b.name));
    let Some((_, scope)) = viewer.scope(&root).await? else {
        let rows = root.glance(|state| state.catalog().standing().map(|(_, query)| query.rows()).sum()).await;
        return Ok(Json(QueryList { queries, rows }));
    };
    queries.retain(|query| scope.rows_in(query.id) > 0);
    queries.iter_mut().for_each(|query| query.text.sql.clear());
    Ok(Json(QueryList { rows: queries.iter().map(|query| scope.rows_in(query.id)).sum(), queries }))
}

/// One query.
#[utoipa::path(get, path = "/api/v1/queries/{name}", operation_id = "get_query", params(("name" = String, Path)),
    responses((status = 200, body = SavedQuery), (status = "default", body = Refusal)))]
pub(super) async fn get(
    State(root): State<Root>,
    viewer: Viewer,
    Path(name): Path<String>,
) -> Result<(ETag, Json<SavedQuery>), ApiError> {
    let missing = ApiError::not_found(format!("there is no query named {name}"));
    let catalog = root.glance(|state| state.shared_catalog()).await;
    let found = viewer.scan(&root, move || {
        let query = describe(catalog.query(&name)?);
        Some(SavedQuery { warnings: catalog.warnings(&query.text), query })
    });
    found.await?.map(|it| (etag(&it.query.revision), Json(it))).ok_or(missing)
}

/// Add or replace a query.
///
/// A new or changed query is a new answer, whose coverage starts from null.
///
/// With `If-Match: "REVISION"` it is refused with 412 if someone has changed it since. With `If-None-Match: *` it is only added.
#[utoipa::path(put, path = "/api/v1/queries/{name}", operation_id = "put_query", params(Why, ("name" = String, Path)),
    request_body = QueryText, responses((status = 200, body = SavedQuery), (status = "default", body = Refusal)))]
pub(super) async fn put(
    State(root): State<Root>,
    Admin(who): Admin,
    Path(name): Path<String>,
    only_if: Precondition,
    body: Bytes,
) -> Result<(ETag, Json<SavedQuery>), ApiError> {
    check_addressable(&name).map_err(ApiError::bad_request)?;
    let text: QueryText = parse(&body)?;
    let catalog = root.glance(|state| state.shared_catalog()).await;
    // The reply comes from the outcome. Looking the query up again could fail, or give 404, after the change was made.
    match root.change_if(&who, Change::PutQuery { name: name.clone(), text: text.clone() }, only_if).await? {
        Outcome::Query { id, since } => {
            let (warnings, text) = blocking(move || (catalog.warnings(&text), text)).await;
            let query = StandingQuery { name, id, revision: revision(&text), since, text };
            Ok((etag(&query.revision), Json(SavedQuery { query, warnings })))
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

/// Delete a query, and its windows. It heeds `If-Match`.
#[utoipa::path(delete, path = "/api/v1/queries/{name}", operation_id = "delete_query", params(Why, ("name" = String, Path)),
    responses((status = 204), (status = "default", body = Refusal)))]
pub(super) async fn delete(
    State(root): State<Root>,
    Admin(who): Admin,
    Path(name): Path<String>,
    only_if: Precondition,
) -> Result<StatusCode, ApiError> {
    root.change_if(&who, Change::DeleteQuery { name }, only_if).await.map(|_| StatusCode::NO_CONTENT)
}
