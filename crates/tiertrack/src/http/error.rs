//! Every refusal has the same shape: `{"error": "what is wrong"}`.

use std::fmt::Display;

use axum::Json;
use axum::body::to_bytes;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde_json::json;

/// Longer plain-text refusals are replaced by the name of their status.
const MAX_MESSAGE: usize = 4096;
const NO_SUCH_PATH: &str = "this node has no such path; readings go to /api/v1/readings or /write at their depot's \
    address, with no database to create, and everything else is at a root's";

/// A refusal, for a handler to return.
#[derive(Clone, Debug)]
pub struct ApiError {
    pub status: StatusCode,
    pub message: String,
}

impl ApiError {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self { status, message: message.to_string() }
    }

    pub fn bad_request(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    /// The token is unknown or revoked.
    pub fn unauthorized() -> Self {
        Self::new(
            StatusCode::UNAUTHORIZED,
            "that token is not known here; it may be mistyped, revoked, or for another network",
        )
    }

    /// Refuses a token that has ended by `time`.
    pub fn unless_ended(token: &tiertrack_protocol::Token, time: tiertrack_query::Time) -> Result<(), Self> {
        let why = |end| format!("that token ended at {}; ask for a new one", crate::utc::rfc3339(end));
        token.ended_by(time).map_or(Ok(()), |end| Err(Self::new(StatusCode::UNAUTHORIZED, why(end))))
    }

    /// The token is valid, but not for this.
    pub fn forbidden(message: impl Display) -> Self {
        Self::new(StatusCode::FORBIDDEN, message)
    }

    pub fn out_of_scope(only: &tiertrack_protocol::Selector) -> Self {
        Self::forbidden(format!("this token sees only sensors with {only}; ask with one that has no such limit"))
    }

    pub fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, message)
    }

    pub fn internal(message: impl Display) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, message)
    }

    /// The node cannot be sure of its answer just now.
    pub fn unavailable(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(json!({ "error": self.message }))).into_response();
        let (name, value) = match self.status {
            StatusCode::UNAUTHORIZED => (WWW_AUTHENTICATE, "Bearer"),
            StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => (RETRY_AFTER, "1"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

/// Gives the refusals that axum makes itself (no such route, bad JSON, too large) the same shape as ours.
pub(super) async fn as_json(response: Response) -> Response {
    let status = response.status();
    let plain = response.headers().get(CONTENT_TYPE).is_none_or(|kind| kind.as_bytes().starts_with(b"text/plain"));
    if !plain || !(status.is_client_error() || status.is_server_error()) {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let text = to_bytes(body, MAX_MESSAGE).await.unwrap_or_default();
    let message = match status {
        _ if !text.is_empty() => String::from_utf8_lossy(&text),
        StatusCode::NOT_FOUND => NO_SUCH_PATH.into(),
        _ => status.to_string().into(),
    };
    head.headers.remove(CONTENT_TYPE);
    head.headers.remove(CONTENT_LENGTH);
    (head.headers, ApiError::new(status, message)).into_response()
}
