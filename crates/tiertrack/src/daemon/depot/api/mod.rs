//! A depot's HTTP API.

mod access;
mod body;
mod budget;
mod excursions;
mod gaps;
mod import;
mod influx;
mod readings;
mod sensors;
mod webhooks;

use std::io::ErrorKind;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::map_request;
use axum::routing::{get, post};
use axum::{Json, Router};
use tiertrack_depot::IntakeError;
use tiertrack_protocol::rejections::Rejections;
use tokio::sync::Semaphore;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};

use self::access::MayRead;
use self::budget::Budget;
pub(super) use self::gaps::Gaps;
use super::mqtt::{DeadLetters, Unusable};
use super::task::Handle;
use crate::http::ApiError;

#[derive(Clone)]
struct Api {
    task: Handle,
    budget: Budget,
    exports: Arc<Semaphore>,
    dead_letters: DeadLetters,
}

pub fn router(task: Handle, dead_letters: DeadLetters) -> Router {
    let api =
        Api { task, dead_letters, budget: Budget::default(), exports: Arc::new(Semaphore::new(readings::EXPORTS)) };
    let write = post(influx::write).layer(map_request(influx::as_bearer));
    Router::new()
        .route("/api/v1/excursions", get(excursions::list))
        .route("/api/v1/excursions/counts", get(excursions::counts))
        .route("/api/v1/excursions/acknowledge", post(excursions::acknowledge_many))
        .route("/api/v1/excursions/{id}/acknowledge", post(excursions::acknowledge))
        .route("/api/v1/excursions/recheck", post(excursions::recheck))
        .route("/api/v1/whoami", get(sensors::whoami))
        .route("/api/v1/uplink", get(sensors::uplink))
        .route("/api/v1/sensors", get(sensors::list))
        .route("/api/v1/latest", get(sensors::latest))
        .route("/api/v1/history", get(sensors::history))
        .route("/api/v1/gaps", get(gaps::get))
        .route("/api/v1/readings", post(readings::post).get(readings::get))
        .route("/api/v1/import", post(import::post))
        .route("/api/v1/import/preview", post(import::preview))
        .route("/api/v1/webhooks/{name}", post(webhooks::receive).layer(map_request(influx::as_bearer)))
        .route("/api/v1/rejections", get(rejections))
        .route("/api/v1/mqtt/unusable", get(unusable))
        .route("/api/v1/openapi.json", get(openapi))
        .route("/api/v2/write", write.clone())
        .route("/write", write)
        .route("/api/v3/write_lp", post(influx::write_v3).layer(map_request(influx::as_bearer)))
        .route("/ping", get(influx::ping))
        .with_state(api)
}

/// Show what this depot has refused since it started
#[utoipa::path(get, path = "/api/v1/rejections", responses((status = 200, body = Rejections)))]
async fn rejections(State(api): State<Api>, _: MayRead) -> Json<Rejections> {
    Json(api.task.rejections().await)
}

/// List the latest MQTT messages that could not be logged in full
#[utoipa::path(get, path = "/api/v1/mqtt/unusable", responses((status = 200, description = "Oldest first", body = Vec<Unusable>)))]
async fn unusable(State(api): State<Api>, _: MayRead) -> Result<Json<Vec<Unusable>>, ApiError> {
    api.task.background.run(move || api.dead_letters.list()).await.map(Json).map_err(ApiError::internal)
}

#[derive(OpenApi)]
#[openapi(
    info(title = "tiertrack depot", description = "Times are Unix milliseconds. A refusal is `{\"error\": \"…\"}`."),
    paths(readings::post, readings::get, gaps::get, influx::write, influx::ping, webhooks::receive, rejections, unusable,
        excursions::list, excursions::counts, excursions::acknowledge, excursions::acknowledge_many,
        excursions::recheck, import::preview, import::post,
        sensors::whoami, sensors::uplink, sensors::list, sensors::latest, sensors::history),
    security(("token" = [])),
)]
struct Description;

async fn openapi() -> Json<utoipa::openapi::OpenApi> {
    let mut description = Description::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer);
    Json(description)
}

impl From<IntakeError> for ApiError {
    fn from(error: IntakeError) -> ApiError {
        match &error {
            IntakeError::NotAdmitted
            | IntakeError::Fetching
            | IntakeError::Searching
            | IntakeError::Outdated
            | IntakeError::AwaitsSeries
            | IntakeError::ClockNotSet
            | IntakeError::ClockInDoubt
            | IntakeError::TooManyPending => ApiError::unavailable(error),
            IntakeError::KeyTaken => ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, error),
            IntakeError::Retired => ApiError::forbidden(error),
            IntakeError::Log(cause) if cause.kind() == ErrorKind::StorageFull => {
                ApiError::new(StatusCode::INSUFFICIENT_STORAGE, "the depot's disk is full; nothing was logged")
            }
            IntakeError::Log(_) => ApiError::internal(error),
        }
    }
}
