//! Changing the fleet while the network runs.

use axum::Json;
use axum::extract::{DefaultBodyLimit, State};
use bytes::Bytes;
use tiertrack_query::{Fleet, FleetDiff};
use tiertrack_root::{Change, Outcome};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{Admin, Refusal, parse};
use crate::daemon::root::Root;
use crate::daemon::root::handle::blocking;
use crate::http::ApiError;

/// Over ten times Coldway's fleet, at about 80 bytes a sensor. Only an administrator's body is ever read.
const MOST_BYTES: usize = 64 << 20;

pub(super) fn routes() -> OpenApiRouter<Root> {
    OpenApiRouter::new().routes(routes!(diff)).routes(routes!(apply)).layer(DefaultBodyLimit::max(MOST_BYTES))
}

/// What applying this fleet would change.
#[utoipa::path(post, path = "/api/v1/fleet/diff", operation_id = "diff_fleet", request_body = Fleet,
    responses((status = 200, body = FleetDiff), (status = "default", body = Refusal)))]
async fn diff(State(root): State<Root>, _: Admin, body: Bytes) -> Result<Json<FleetDiff>, ApiError> {
    let fleet = blocking(move || parse(&body)).await?;
    root.try_out(move |state| state.catalog().diff(&fleet)).await?.map(Json).map_err(ApiError::bad_request)
}

/// Make this the fleet.
///
/// Whatever it leaves out is retired. The reply has the fleet's new version.
#[utoipa::path(put, path = "/api/v1/fleet", operation_id = "apply_fleet", request_body = Fleet,
    responses((status = 200, body = FleetDiff), (status = "default", body = Refusal)))]
async fn apply(State(root): State<Root>, Admin(who): Admin, body: Bytes) -> Result<Json<FleetDiff>, ApiError> {
    match root.change(&who, Change::ApplyFleet(blocking(move || parse(&body)).await?)).await? {
        Outcome::Fleet(diff) => Ok(Json(*diff)),
        other => Err(ApiError::internal(format!("the leader answered {other:?}"))),
    }
}
