//! Who may do what. Tokens are checked against the last config, on the API's own thread and before the body is read,
//! so a stranger never costs the depot's task anything.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use tiertrack_depot::IntakeError;
use tiertrack_protocol::Role;

use super::Api;
use crate::http::{ApiError, Bearer, hash_token};

/// The request may send readings to this depot.
pub struct MaySend;

/// The request may read this depot's readings.
pub struct MayRead;

impl FromRequestParts<Api> for MaySend {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self, ApiError> {
        match role(parts, api).await? {
            Role::View | Role::Acknowledge => Err(ApiError::forbidden("this token may not send readings")),
            Role::Send(_) | Role::Admin => Ok(MaySend),
        }
    }
}

impl FromRequestParts<Api> for MayRead {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self, ApiError> {
        role(parts, api).await.map(|_| MayRead)
    }
}

/// A config lists only the tokens that are good at its depot.
async fn role(parts: &mut Parts, api: &Api) -> Result<Role, ApiError> {
    let config = api.task.config().ok_or(IntakeError::NotAdmitted)?;
    if config.is_retired() {
        return Err(IntakeError::Retired.into());
    }
    let bearer = Bearer::from_request_parts(parts, api).await?;
    config.authorize(&hash_token(&bearer.0)).cloned().ok_or_else(ApiError::unauthorized)
}
