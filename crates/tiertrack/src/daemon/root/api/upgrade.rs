//! What only an operator can tell the roots after an upgrade.

use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use serde::Deserialize;
use tiertrack_root::Change;
use utoipa::ToSchema;

use super::{Admin, Refusal, parse};
use crate::daemon::root::Root;
use crate::http::ApiError;

/// Gives up going back to the release before the upgrade.
///
/// Until then, or until a depot has reported, a change that it could not read gets 503.
#[utoipa::path(post, path = "/api/v1/migration/no-going-back",
    responses((status = 204), (status = "default", body = Refusal)))]
pub(super) async fn no_going_back(State(root): State<Root>, Admin(who): Admin) -> Result<StatusCode, ApiError> {
    root.change(&who, Change::NoGoingBack).await.map(|_| StatusCode::NO_CONTENT)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Unsigned {
    /// A log time, at most a day from now.
    to: i64,
}

/// Asks for no signature on what was logged by a time.
///
/// It is for roots that were founded anew on a history of release 0.4.0, which signed nothing. It cannot be taken back.
#[utoipa::path(post, path = "/api/v1/migration/unsigned", request_body = Unsigned,
    responses((status = 204), (status = "default", body = Refusal)))]
pub(super) async fn believe_unsigned(
    State(root): State<Root>,
    Admin(who): Admin,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    let Unsigned { to } = parse(&body)?;
    root.change(&who, Change::BelieveUnsignedTo(to)).await.map(|_| StatusCode::NO_CONTENT)
}
