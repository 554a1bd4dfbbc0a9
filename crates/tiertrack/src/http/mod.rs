//! How every node serves HTTP: bounded connections, optional TLS, JSON errors, tokens and the operator's endpoints.

mod bearer;
mod error;
mod server;
mod token;

use std::future;
use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::map_request;
use axum::routing::get;
pub use bearer::Bearer;
pub use error::ApiError;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
pub use server::{HttpArgs, Server};
pub use token::{DEPOT_HEADER, depots_part, hash_at_depot, hash_token, mark_as_depot, new_token};

pub(crate) const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// An empty registry whose metrics are named `tiertrack_…`.
pub fn registry() -> Registry {
    Registry::with_prefix("tiertrack")
}

/// A registry with the metrics that every node has.
pub fn node_registry(identity: &crate::pki::Identity) -> Registry {
    let mut registry = registry();
    registry.register_collector(Box::new(crate::clock::WallClockMetric));
    registry.register_collector(Box::new(identity.clone()));
    registry
}

/// `/-/healthy`, `/-/ready` and `/metrics`. They need no token, so they must hold no readings or answers.
pub fn operations(registry: Registry, is_ready: impl Fn() -> bool + Clone + Send + Sync + 'static) -> Router {
    let registry = Arc::new(registry);
    let ready =
        move || future::ready(is_ready().then_some("ready\n").ok_or_else(|| ApiError::unavailable("not ready")));
    let metrics = move || {
        let mut text = String::new();
        let encoded = encode(&mut text, &registry).map_err(ApiError::internal);
        future::ready(encoded.map(|()| ([(CONTENT_TYPE, OPEN_METRICS)], text)))
    };
    Router::new()
        .route("/-/healthy", get(async || "healthy\n"))
        .route("/-/ready", get(ready))
        .route("/metrics", get(metrics))
}

/// Makes `/-/ready` fail, and say why, while there is some `trouble`.
pub fn unready_for(routes: Router, trouble: impl Fn() -> Option<String> + Clone + Send + Sync + 'static) -> Router {
    routes.layer(map_request(move |request: Request| {
        let trouble = (request.uri().path() == "/-/ready").then(&trouble).flatten();
        future::ready(trouble.map_or(Ok(request), |why| Err(ApiError::unavailable(why))))
    }))
}
