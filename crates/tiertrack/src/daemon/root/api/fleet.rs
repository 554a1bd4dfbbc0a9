//! Changing the fleet while the network runs.

use std::sync::LazyLock;

use axum::Json;
use axum::extract::rejection::BytesRejection;
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tiertrack_query::{Fleet, FleetDiff, FleetPatch};
use tiertrack_root::{Change, Outcome};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::Why;
use super::preconditions::Precondition;
use super::{Admin, Refusal, leased, parse};
use crate::daemon::root::Root;
use crate::daemon::root::handle::blocking;
use crate::daemon::root::memory::Pool;
use crate::http::ApiError;

/// About 700,000 rows, which also fit one entry of the roots' log. Only an administrator's body is ever read.
pub const MOST_FLEET_BYTES: usize = 64 << 20;

pub(super) fn routes() -> OpenApiRouter<Root> {
    let routes = OpenApiRouter::new().routes(routes!(diff)).routes(routes!(apply, patch)).routes(routes!(copy));
    routes.layer(DefaultBodyLimit::max(MOST_FLEET_BYTES))
}

type Body = Result<Bytes, BytesRejection>;

async fn read<T: DeserializeOwned + Send + 'static>(body: Body) -> Result<T, ApiError> {
    let advice = "send only what differs, as `tiertrack fleet apply` does, and in several steps if need be";
    let body = body.map_err(|why| match why.status() {
        status @ StatusCode::PAYLOAD_TOO_LARGE => {
            ApiError::new(status, format!("a change of fleet may take up to {} MiB; {advice}", MOST_FLEET_BYTES >> 20))
        }
        status => ApiError::new(status, why.body_text()),
    })?;
    blocking(move || parse(&body)).await
}

fn made(outcome: Outcome) -> Result<Json<FleetDiff>, ApiError> {
    match outcome {
        Outcome::Fleet(diff) => Ok(Json(*diff)),
        other => Err(ApiError::internal(format!("the leader answered {other:?}"))),
    }
}

/// What applying this fleet would change.
#[utoipa::path(post, path = "/api/v1/fleet/diff", operation_id = "diff_fleet", request_body = Fleet,
    responses((status = 200, body = FleetDiff), (status = "default", body = Refusal)))]
async fn diff(State(root): State<Root>, _: Admin, body: Body) -> Result<Json<FleetDiff>, ApiError> {
    let fleet = read(body).await?;
    root.try_out(move |state| state.catalog().diff(&fleet)).await?.map(Json).map_err(ApiError::bad_request)
}

/// Make this the fleet.
///
/// Whatever it leaves out is retired. The reply has the fleet's new version.
#[utoipa::path(put, path = "/api/v1/fleet", params(Why), operation_id = "apply_fleet", request_body = Fleet,
    responses((status = 200, body = FleetDiff), (status = "default", body = Refusal)))]
async fn apply(State(root): State<Root>, Admin(who): Admin, body: Body) -> Result<Json<FleetDiff>, ApiError> {
    made(root.change(&who, Change::ApplyFleet(read(body).await?)).await?)
}

/// Change some rows of the fleet.
///
/// With `If-Match: "VERSION"` it is refused with 412 unless the fleet has that version.
#[utoipa::path(patch, path = "/api/v1/fleet", params(Why), operation_id = "patch_fleet", request_body = FleetPatch,
    responses((status = 200, body = FleetDiff), (status = "default", body = Refusal)))]
async fn patch(
    State(root): State<Root>,
    Admin(who): Admin,
    only_if: Precondition,
    body: Body,
) -> Result<Json<FleetDiff>, ApiError> {
    made(root.change_if(&who, Change::PatchFleet(read(body).await?), only_if).await?)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Since {
    /// Also name what has changed after this version of the catalog.
    since: Option<u32>,
}

/// The fleet, queries and rules, for `tiertrack fleet` of the same release.
#[utoipa::path(get, path = "/api/v1/fleet/copy", operation_id = "copy_fleet", params(Since),
    responses((status = 200, content_type = "application/octet-stream"), (status = "default", body = Refusal)))]
async fn copy(State(root): State<Root>, _: Admin, Query(asked): Query<Since>) -> Result<impl IntoResponse, ApiError> {
    /// A pool of their own, so that no viewer can end a download.
    static DOWNLOADS: LazyLock<Pool> = LazyLock::new(|| Pool::new(64 << 20, 1));
    let copy = root.glance(move |state| state.copy_catalog(asked.since)).await;
    let bytes = DOWNLOADS.in_turn(move || DOWNLOADS.keep_bytes(copy())).await;
    Ok(([(CONTENT_TYPE, "application/octet-stream")], leased(bytes)?))
}
