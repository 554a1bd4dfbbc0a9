//! The root's HTTP API. Every handler under `/api/v1` takes a [`Viewer`], a [`ScopedViewer`], a [`Responder`], a [`Maintainer`], an [`Auditor`] or an [`Admin`], and
//! getting one passes a read barrier first. So no handler can forget the token, or serve an older state.

pub(crate) mod access;
pub(crate) mod alarms;
mod answers;
mod audit;
mod auth;
pub(crate) mod catalog;
pub(crate) mod clock;
pub(crate) mod excursions;
pub(crate) mod fleet;
mod inquiries;
pub(crate) mod limits;
pub(crate) mod maintenance;
mod migration;
pub(crate) mod nodes;
mod operations;
mod pending;
pub(super) mod preconditions;
mod queries;
pub(crate) mod rules;
mod sensors;
mod sources;
mod unarchived;
mod upgrade;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::State;
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::map_response_with_state;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use prometheus_client::registry::Registry;
use serde::de::DeserializeOwned;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::{OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::auth::{Admin, Auditor, Maintainer, Responder, ScopedViewer, Viewer};
pub(crate) use self::migration::CATCHING_UP;
use super::Root;
use super::memory::Lease;
use crate::http::ApiError;

/// A reply up to this size is left to the connection to hold.
const SMALL_REPLY: u64 = 64 << 10;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "tiertrack control room",
        description = "Times are Unix milliseconds. A refusal is `{\"error\": …}`: 401 for a missing, unknown or ended token, \
                       403 for the wrong role, and 503 when this root cannot be sure of its answer, so ask another."
    ),
    components(schemas(Refusal, tiertrack_protocol::answers::Summary))
)]
struct Description;

#[derive(serde::Serialize, ToSchema)]
struct Refusal {
    error: String,
}

pub(super) fn router(root: Root, registry: Registry) -> Router {
    let (api, mut description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(answers::snapshot))
        .routes(routes!(answers::stream))
        .routes(routes!(sources::list))
        .routes(routes!(alarms::list))
        .routes(routes!(queries::list))
        .routes(routes!(queries::get, queries::put, queries::delete))
        .routes(routes!(queries::estimate))
        .routes(routes!(rules::list))
        .routes(routes!(rules::get, rules::put, rules::delete))
        .routes(routes!(excursions::list))
        .routes(routes!(excursions::counts))
        .routes(routes!(excursions::acknowledge))
        .routes(routes!(excursions::acknowledge_many))
        .routes(routes!(maintenance::list, maintenance::add))
        .routes(routes!(maintenance::end))
        .routes(routes!(inquiries::latest))
        .routes(routes!(sensors::list))
        .routes(routes!(limits::find))
        .routes(routes!(inquiries::trend))
        .routes(routes!(inquiries::units))
        .routes(routes!(inquiries::history))
        .routes(routes!(inquiries::rejections))
        .routes(routes!(unarchived::find))
        .routes(routes!(pending::list))
        .routes(routes!(pending::accept))
        .routes(routes!(pending::discard))
        .merge(fleet::routes())
        .routes(routes!(access::whoami))
        .routes(routes!(access::list_tokens, access::create_token))
        .routes(routes!(access::revoke_token))
        .routes(routes!(access::list_revocations, access::revoke_certificate))
        .routes(routes!(audit::list))
        .routes(routes!(audit::fields))
        .routes(routes!(audit::newest))
        .routes(routes!(nodes::list))
        .routes(routes!(nodes::invite))
        .routes(routes!(clock::accept))
        .routes(routes!(catalog::status))
        .routes(routes!(catalog::give_up))
        .routes(routes!(operations::status))
        .routes(routes!(operations::backup))
        .routes(routes!(migration::call_it_a_restore))
        .routes(routes!(upgrade::no_going_back))
        .routes(routes!(upgrade::believe_unsigned))
        .split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer);
    description.security = Some(vec![SecurityRequirement::new("token", Vec::<String>::new())]);

    api.route("/api/v1/openapi.json", get(Json(std::sync::Arc::new(description))))
        .route("/-/healthy", get("healthy\n"))
        .route("/-/ready", get(operations::ready))
        .route("/metrics", get(operations::metrics).layer(Extension(std::sync::Arc::new(registry))))
        .layer(map_response_with_state(root.clone(), lease_if_large))
        .with_state(root)
}

/// Puts any large reply that a handler has made in one piece under the root's bound on memory.
async fn lease_if_large(State(root): State<Root>, response: Response) -> Result<Response, ApiError> {
    if response.body().size_hint().exact().is_none_or(|size| size <= SMALL_REPLY) {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.map_err(ApiError::internal)?;
    Ok((head, leased(root.feed.past.keep_bytes(bytes.into()))?).into_response())
}

fn leased(bytes: Lease<Vec<u8>>) -> Result<Response, ApiError> {
    Ok(([(CONTENT_LENGTH, bytes.get()?.len())], Body::from_stream(bytes.slices())).into_response())
}

/// Reads a JSON body, whatever type it claims to have.
fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    serde_json::from_slice(body).map_err(ApiError::bad_request)
}

/// Clients resolve `.` and `..` in a path however they are escaped, so what had such a name could never be deleted.
pub(crate) fn check_addressable(name: &str) -> Result<(), String> {
    match name {
        "." | ".." => Err(format!("`{name}` cannot be a name, since it cannot be part of a URL; choose another")),
        _ => Ok(()),
    }
}
