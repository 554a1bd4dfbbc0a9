//! The write paths of InfluxDB 1, 2 and 3, so that Telegraf and Node-RED need only a new address and a token.

use axum::Json;
use axum::extract::{Query, Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;
use serde_json::json;
use tiertrack_intake::parse::Precision;
use tiertrack_intake::{Delivery, Form};

use super::access::MaySend;
use super::body::Source;
use super::readings::Key;
use super::{Api, body};
use crate::http::ApiError;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Options {
    /// The unit of timestamps. `db`, `org` and `bucket` are ignored.
    #[param(inline)]
    precision: Option<Precision>,
}

/// Log readings in InfluxDB line protocol
///
/// Returns once they are on disk. The same is served at `/write`, and with `precision=auto` by default at `/api/v3/write_lp`.
#[utoipa::path(post, path = "/api/v2/write", params(Options, Key), request_body(content = String, content_type = "text/plain"),
    responses(
        (status = 204, description = "Every reading is in the log"),
        (status = 201, description = "A partial write: some readings were rejected, and the rest are in the log"),
        (status = 400, description = "Some readings were rejected, and nothing was logged"),
        (status = 503, description = "Some or all of it was not logged, and is wanted. Send it again"),
        (status = 507, description = "The disk is full. Nothing was logged"),
))]
pub async fn write(
    State(api): State<Api>,
    _: MaySend,
    Query(Options { precision }): Query<Options>,
    request: Request,
) -> Result<Response, ApiError> {
    log_lines(api, precision.unwrap_or(Precision::Ns), request).await
}

pub async fn write_v3(
    State(api): State<Api>,
    _: MaySend,
    Query(Options { precision }): Query<Options>,
    request: Request,
) -> Result<Response, ApiError> {
    log_lines(api, precision.unwrap_or(Precision::Auto), request).await
}

/// Telegraf takes any 2xx for done, and drops the batch at nearly any 4xx. So whatever is to be sent again gets 503.
async fn log_lines(api: Api, precision: Precision, request: Request) -> Result<Response, ApiError> {
    let now = api.task.time_for_readings().await?;
    let parse = move |(body, key, vocabulary): Source| {
        Delivery::of_request(Form::Lines(precision), (body.clone(), key), now, vocabulary)
    };
    let logged = body::log(&api, request, parse, Delivery::bytes).await.map_err(|error| match error.status {
        StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS => ApiError::unavailable(error.message),
        _ => error,
    })?;
    let (receipt, has_key) = (logged.receipt, logged.delivery.key().is_some());
    if receipt.rest_from.is_some() {
        return Err(ApiError::unavailable("the batch spans too many windows to be logged at once; send it again"));
    }
    let Some((index, reason)) = receipt.rejected.first() else { return Ok(StatusCode::NO_CONTENT.into_response()) };
    // Telegraf looks for these first two words, and then does not send the batch again for ever.
    let message = format!("partial write: reading {}: {reason} dropped={}", index + 1, receipt.rejected.len());
    let refusal = json!({ "error": message, "code": "invalid", "message": message });
    // A 4xx promises that nothing changed. InfluxDB Cloud also answers a partial write with 201.
    let has_counted = receipt.logged_at.is_some() || has_key && receipt.duplicate + receipt.pending > 0;
    let status = if has_counted { StatusCode::CREATED } else { StatusCode::BAD_REQUEST };
    Ok((status, Json(refusal)).into_response())
}

/// Say that the write path is here
#[utoipa::path(get, path = "/ping", security(()), responses((status = 204, description = "It is")))]
pub async fn ping() -> impl IntoResponse {
    (StatusCode::NO_CONTENT, [("x-influxdb-version", concat!("tiertrack-", env!("CARGO_PKG_VERSION")))])
}

/// Rewrites the ways in which InfluxDB's clients send a secret as a bearer token.
pub async fn as_bearer(mut request: Request) -> Request {
    if let Some(header) = secret(&request).and_then(|token| HeaderValue::try_from(format!("Bearer {token}")).ok()) {
        request.headers_mut().insert(AUTHORIZATION, header);
    }
    request
}

fn secret(request: &Request) -> Option<String> {
    #[derive(Deserialize)]
    struct Login {
        p: String,
    }
    let Some(header) = request.headers().get(AUTHORIZATION) else {
        return Query::<Login>::try_from_uri(request.uri()).ok().map(|login| login.0.p);
    };
    let (scheme, given) = header.to_str().ok()?.split_once(' ')?;
    let login = match scheme.to_ascii_lowercase().as_str() {
        "token" => given.to_owned(),
        "basic" => String::from_utf8(BASE64_STANDARD.decode(given.trim()).ok()?).ok()?,
        _ => return None,
    };
    Some(login.split_once(':').map_or(&*login, |(_user, password)| password).to_owned())
}
