//! Who may do what. Tokens are checked against the last config, on the API's own thread and before the body is read,
//! so a stranger never costs the depot's task anything. They are checked again once it has come, which can take minutes.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use tiertrack_depot::{IntakeError, Listing};
use tiertrack_protocol::{Role, Token};

use super::Api;
use crate::http::{ApiError, Bearer, hash_at_depot};

/// The request may send readings to this depot.
pub struct MaySend;

/// Whether the request may speak for sensors that have left this depot. A gateway's token may not, since they are another's now.
pub struct MayRescue(pub bool);

/// The request may read all of this depot's readings.
pub struct MayRead;

impl FromRequestParts<Api> for MaySend {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self, ApiError> {
        match token(parts, api).await?.role {
            Role::View | Role::Acknowledge | Role::Audit => {
                Err(ApiError::forbidden("this token may not send readings"))
            }
            Role::Send(_) | Role::Admin => Ok(MaySend),
        }
    }
}

impl FromRequestParts<Api> for MayRescue {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self, ApiError> {
        Ok(MayRescue(token(parts, api).await?.role == Role::Admin))
    }
}

impl FromRequestParts<Api> for MayRead {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self, ApiError> {
        let Token { only, .. } = token(parts, api).await?;
        only.is_all().then_some(MayRead).ok_or_else(|| ApiError::out_of_scope(&only))
    }
}

/// The request may see what the depot's page shows, of the sensors that its token admits.
pub struct Visitor {
    pub token: Token,
    listing: Option<Listing>,
}

impl FromRequestParts<Api> for Visitor {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self, ApiError> {
        let token = token(parts, api).await?;
        let whole = api.task.listings().borrow().clone();
        match whole.map(|it| it.only(&token.only)) {
            Some(own) if !token.only.is_all() && own.working_sensors().next().is_none() => {
                Err(ApiError::out_of_scope(&token.only))
            }
            listing => Ok(Visitor { token, listing }),
        }
    }
}

impl Visitor {
    pub fn listing(&self) -> Result<&Listing, ApiError> {
        let why = "this depot is still reading its log, or has not reached a hub since it was upgraded";
        self.listing.as_ref().ok_or_else(|| ApiError::unavailable(why))
    }

    pub fn name(&self) -> &str {
        self.token.name.as_deref().unwrap_or_default()
    }

    /// The name that signs its notes.
    pub fn as_author(&self) -> Result<String, ApiError> {
        match self.token.role.may_acknowledge() {
            true => self.listing().map(|_| self.name().to_owned()),
            false => Err(ApiError::forbidden("this token cannot acknowledge; sign in with one that may")),
        }
    }
}

/// A config lists only the tokens that are good at its depot.
async fn token(parts: &mut Parts, api: &Api) -> Result<Token, ApiError> {
    let config = api.task.config().ok_or(IntakeError::NotAdmitted)?;
    if config.is_retired() {
        return Err(IntakeError::Retired.into());
    }
    let bearer = Bearer::from_request_parts(parts, api).await?;
    let token = config.token(&hash_at_depot(&bearer.0)).ok_or_else(ApiError::unauthorized)?;
    ApiError::unless_ended(token, api.task.token_time()).map(|()| token.clone())
}
