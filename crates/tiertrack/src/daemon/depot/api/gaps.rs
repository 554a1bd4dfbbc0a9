//! What an export of the log would lack.

use axum::Json;
use axum::extract::{Query, State};
use serde::Serialize;
use utoipa::ToSchema;

use super::Api;
use super::access::MayRead;
use crate::daemon::depot::csv::Selection;
use crate::http::ApiError;

#[derive(Serialize, ToSchema)]
pub struct Gaps {
    /// The first and last log time of each.
    pub gaps: Vec<(i64, i64)>,
    /// How many of these readings are pending, and so are in no export yet.
    pub pending: usize,
    /// The first and last log time of each stretch that damage or a lost disk may have taken readings from.
    pub lost: Vec<(i64, i64)>,
    /// Whether the sensor has also been at another depot.
    pub elsewhere: bool,
}

/// List the gaps in the log
///
/// They are the parts that have been trimmed, or have yet to be fetched, and that may hold some of these readings.
#[utoipa::path(get, path = "/api/v1/gaps", operation_id = "get_gaps", params(Selection), responses((status = 200, body = Gaps)))]
pub async fn get(
    State(api): State<Api>,
    _: MayRead,
    Query(selection): Query<Selection>,
) -> Result<Json<Gaps>, ApiError> {
    api.task
        .gaps(selection)
        .await
        .map(Json)
        .map_err(|error| ApiError::unavailable(format!("cannot read the log: {error}")))
}
