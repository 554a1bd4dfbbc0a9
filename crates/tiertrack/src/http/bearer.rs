//! The token that a request carries.

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;

use super::ApiError;
use crate::capped_listener::AuthFlag;

/// Extracts the token of `Authorization: Bearer`, or refuses with 401. It has no `Debug`, to keep it out of logs.
///
/// The handler must still check it. A request that succeeds after its token was looked at is taken to have
/// authenticated, and its connection then outranks those of strangers.
pub struct Bearer(pub String);

/// Placed in each request by the server, and granted when a handler takes its token.
#[derive(Clone, Default)]
pub(super) struct TokenSeen(pub AuthFlag);

impl<S: Sync> FromRequestParts<S> for Bearer {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let header = parts.headers.get(AUTHORIZATION).map(|value| String::from_utf8_lossy(value.as_bytes()));
        let (_, token) = header
            .as_deref()
            .and_then(|value| value.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .ok_or_else(|| {
                ApiError::new(StatusCode::UNAUTHORIZED, "send a token as `Authorization: Bearer <token>`")
            })?;
        if let Some(TokenSeen(seen)) = parts.extensions.get() {
            seen.set();
        }
        Ok(Self(token.trim().into()))
    }
}
