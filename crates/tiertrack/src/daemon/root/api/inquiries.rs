//! Drill-down: a row's last day, and what is fetched on demand from the depots through the leader.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tiertrack_protocol::inquiry::{History, Inquiry, InquiryResult, Units};
use tiertrack_protocol::rejections::Rejections;
use utoipa::IntoParams;

use super::{Refusal, ScopedViewer, Viewer, parse};
use crate::daemon::root::Root;
use crate::daemon::root::trends::TrendPoint;
use crate::daemon::sensors::Stretch;
use crate::http::ApiError;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Row {
    /// The name of a query. Only one over `latest` has units.
    query: String,
    /// The row's group as a JSON object, such as `{"region":"r01"}`. Leave it out if the query has no `GROUP BY`.
    group: Option<String>,
}

impl Row {
    /// Its group, if the token may see it.
    async fn group_for(&self, root: &Root, viewer: &Viewer) -> Result<BTreeMap<String, String>, ApiError> {
        let given: BTreeMap<String, String> = parse(self.group.as_deref().unwrap_or("{}").as_bytes())?;
        let name = self.query.clone();
        let columns = root.glance(move |state| Some(state.catalog().query(&name)?.1.columns.to_vec())).await;
        let spelt =
            |name: String| columns.iter().flatten().find(|it| it.eq_ignore_ascii_case(&name)).cloned().unwrap_or(name);
        let group = given.into_iter().map(|(name, text)| (spelt(name), text)).collect();
        match viewer.scope(root).await?.is_none_or(|(catalog, scope)| scope.has_row(&catalog, &self.query, &group)) {
            true => Ok(group),
            false => Err(unknown("row", viewer)),
        }
    }
}

/// The same for what is another's and for what does not exist.
fn unknown(what: &str, viewer: &Viewer) -> ApiError {
    ApiError::not_found(format!("there is no such {what} with {}", viewer.only))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Site {
    depot: String,
}

/// A row's last 24 hours, in steps of ten minutes, as far as this root has been running.
#[utoipa::path(get, path = "/api/v1/trend", operation_id = "get_trend", params(Row),
    responses((status = 200, body = Vec<TrendPoint>), (status = "default", body = Refusal)))]
pub(super) async fn trend(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
    Query(row): Query<Row>,
) -> Result<Json<Vec<TrendPoint>>, ApiError> {
    let (group, query) = (row.group_for(&root, &viewer).await?, row.query);
    let missing = ApiError::not_found(format!("there is no query named {query}"));
    let id = root.glance(move |state| Some(state.catalog().query(&query)?.0)).await.ok_or(missing)?;
    Ok(Json(root.trends.of(id, group)))
}

/// The sensors that are in a row now.
#[utoipa::path(get, path = "/api/v1/units", operation_id = "get_units", params(Row),
    responses((status = 200, body = Units), (status = "default", body = Refusal)))]
pub(super) async fn units(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
    Query(row): Query<Row>,
) -> Result<Response, ApiError> {
    let group = row.group_for(&root, &viewer).await?;
    root.inquire(Inquiry::Units { query: row.query, group }, viewer.since).await.map(respond)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct OfDepot {
    depot: String,
}

/// The last reading of each of a depot's sensors, for up to 500 of them.
#[utoipa::path(get, path = "/api/v1/latest", operation_id = "get_latest", params(OfDepot),
    responses((status = 200, body = Units), (status = "default", body = Refusal)))]
pub(super) async fn latest(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
    Query(OfDepot { depot }): Query<OfDepot>,
) -> Result<Response, ApiError> {
    let scope = viewer.scope(&root).await?;
    if scope.is_some_and(|(catalog, it)| it.sensors(&catalog, |name| name == depot).next().is_none()) {
        return Err(unknown("depot", &viewer));
    }
    root.inquire(Inquiry::Latest { depot, only: viewer.only.clone() }, viewer.since).await.map(respond)
}

/// One sensor's readings, folded into equal stretches.
#[utoipa::path(get, path = "/api/v1/history", operation_id = "get_history", params(Stretch),
    responses((status = 200, body = History), (status = "default", body = Refusal)))]
pub(super) async fn history(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
    Query(stretch): Query<Stretch>,
) -> Result<Response, ApiError> {
    let (from, to, points) = stretch.as_of(root.time());
    if let Some((catalog, scope)) = viewer.scope(&root).await? {
        let name = stretch.sensor.clone();
        if !viewer.scan(&root, move || scope.sensors(&catalog, |_| true).any(|it| it.2 == name)).await? {
            return Err(unknown("sensor", &viewer));
        }
    }
    let inquiry = Inquiry::History { sensor: stretch.sensor, from, to, points, only: viewer.only.clone() };
    root.inquire(inquiry, viewer.since).await.map(respond)
}

/// What a depot has refused since it started, and the names that it has heard and does not know.
#[utoipa::path(get, path = "/api/v1/rejections", operation_id = "get_rejections", params(Site),
    responses((status = 200, body = Rejections), (status = "default", body = Refusal)))]
pub(super) async fn rejections(
    State(root): State<Root>,
    viewer: Viewer,
    Query(Site { depot }): Query<Site>,
) -> Result<Response, ApiError> {
    let findings = root.inquire(Inquiry::Rejections { depot: depot.clone() }, viewer.since).await?;
    Ok(respond_for(&root, depot, findings).await)
}

/// For a question to one depot, which may not have answered.
pub(super) async fn respond_for(root: &Root, depot: String, findings: InquiryResult) -> Response {
    let is_unanswered = matches!(findings, InquiryResult::Rejections(None) | InquiryResult::Pending(None));
    let name = depot.clone();
    if is_unanswered && root.glance(move |state| state.is_out_of_touch(&name)).await {
        let why = format!("depot {depot} is stale, and did not answer; ask again once it has reported");
        return ApiError::new(StatusCode::GATEWAY_TIMEOUT, why).into_response();
    }
    respond(findings)
}

pub(super) fn respond(findings: InquiryResult) -> Response {
    match findings {
        InquiryResult::Units(units) => Json(units).into_response(),
        InquiryResult::Unarchived(unarchived) => Json(unarchived).into_response(),
        InquiryResult::History(history) => Json(history).into_response(),
        InquiryResult::Rejections(Some(rejections)) => Json(rejections).into_response(),
        InquiryResult::Pending(Some(list)) => Json(list).into_response(),
        InquiryResult::Rejections(None) | InquiryResult::Pending(None) => {
            let why = "the depot did not answer in time; its link may be down, or the traffic limit in use";
            ApiError::new(StatusCode::GATEWAY_TIMEOUT, why).into_response()
        }
    }
}
