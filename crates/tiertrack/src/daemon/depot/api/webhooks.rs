//! `/api/v1/webhooks/NAME`: a gateway posts its own messages, and one of the fleet's mappings reads them.

use axum::extract::{Path, Request, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use tiertrack_intake::parse::BadBody;
use tiertrack_intake::{Delivery, Form};

use super::Api;
use super::access::MaySend;
use super::body::Source;
use super::readings::{Key, Receipt, log_with_receipt};
use crate::http::ApiError;

/// Log the readings that a mapping finds in a message
///
/// Returns once they are on disk. Sending a message again is safe only if it carries its own time, or an `Idempotency-Key`.
#[utoipa::path(post, path = "/api/v1/webhooks/{name}", params(("name" = String, Path, description = "A table of mappings.toml"), Key),
    request_body(content = String, content_type = "application/json"),
    responses(
        (status = 200, body = Receipt),
        (status = 400, description = "The mapping can read nothing in the message"),
        (status = 404, description = "This depot has no such mapping with `webhook = true`"),
        (status = 507, description = "The disk is full. Nothing was logged"),
))]
pub async fn receive(
    State(api): State<Api>,
    _: MaySend,
    Path(name): Path<String>,
    request: Request,
) -> Result<impl IntoResponse, ApiError> {
    if api.task.vocabulary().mappings.webhook(&name).is_none() {
        api.task.note_malformed(BadBody::NoWebhook.to_string(), format!("a post to the webhook {name:.100}")).await;
        return Err(ApiError::new(StatusCode::NOT_FOUND, BadBody::NoWebhook));
    }
    let now = api.task.time_for_readings().await?;
    let parse = move |(body, key, vocabulary): Source| {
        Delivery::of_request(Form::Webhook(name.clone()), (body.clone(), key), now, vocabulary)
    };
    log_with_receipt(&api, request, parse).await
}
