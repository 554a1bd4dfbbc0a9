//! Watching over the control room itself: readiness, metrics, status and backups.

use std::sync::{Arc, LazyLock};

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::registry::Registry;
use serde::Serialize;
use tiertrack_protocol::answers::Status;
use tiertrack_root::vault::Standing;
use utoipa::ToSchema;

use super::{Admin, Refusal, Viewer, leased};
use crate::daemon::root::handle::blocking;
use crate::daemon::root::memory::Pool;
use crate::daemon::root::{Root, metrics};
use crate::http::{self, ApiError, OPEN_METRICS};

pub(super) async fn ready(State(root): State<Root>) -> Result<String, ApiError> {
    root.be_sure().await?;
    // Only those who have a token may learn the depots' names.
    let said = match root.be_caught_up().await {
        Ok(()) => "ready\n".to_owned(),
        Err(_) => format!("ready, but {}\n", super::CATCHING_UP),
    };
    root.alarm_health.judging_failure().map_or(Ok(said), |why| Err(ApiError::unavailable(why)))
}

/// The node's own figures for anyone, even when it is unsure. With a token, and when it is sure, the answers too.
pub(super) async fn metrics(
    State(root): State<Root>,
    Extension(node): Extension<Arc<Registry>>,
    headers: HeaderMap,
    viewer: Result<Viewer, ApiError>,
) -> Result<impl IntoResponse, ApiError> {
    let answers = match viewer {
        Ok(_) if root.be_caught_up().await.is_err() => None,
        Ok(viewer) => Some(root.answers(viewer.sure).await?),
        Err(error) if headers.contains_key(AUTHORIZATION) && error.status != StatusCode::SERVICE_UNAVAILABLE => {
            return Err(error);
        }
        Err(_) => None,
    };
    let (feed, has_answers) = (root.feed.clone(), answers.is_some());
    let write = move || {
        let (mut registry, mut text) = (http::registry(), String::new());
        if let Some(answers) = answers {
            metrics::register_answers(&mut registry, answers.get()?, root.group.read(|state| state.0.status()));
            metrics::register_nodes(&mut registry, super::nodes::listed(&root));
        }
        encode_registry(&mut text, &registry).and_then(|()| encode(&mut text, &node)).map_err(ApiError::internal)?;
        Ok::<_, ApiError>(text)
    };
    let text = if has_answers { feed.current.in_turn(write).await } else { blocking(write).await };
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], text?))
}

#[derive(Serialize, ToSchema)]
pub(super) struct NetworkStatus {
    /// The root that answered.
    root: String,
    version: u64,
    time: i64,
    /// The root group as this root sees it: `leader`, `term`, and `members` with their `name` and whether each is a `voter`.
    #[schema(value_type = Object)]
    group: tiertrack_group::Status,
    /// The certificates of the network's present and former authorities, in PEM. Depots' signatures in the archive are checked against them.
    authorities: String,
    /// An earlier release may have archived what was logged by this time, with no signature.
    unsigned_to: Option<i64>,
    /// Later times than that, by name, for the depots whose logs or readings were then ahead.
    unsigned_ahead: std::collections::BTreeMap<String, i64>,
    /// `whole` if losing every root now would lose nothing, and otherwise `behind`. It is null if the roots have no vault.
    #[schema(value_type = Option<String>)]
    vault: Option<&'static str>,
    /// Why the vault is behind, if it has failed.
    vault_failure: Option<String>,
    #[serde(flatten)]
    traffic: Status,
}

fn describe_vault(state: &tiertrack_root::State) -> (Option<&'static str>, Option<String>) {
    let vault = match state.vault() {
        Standing::None | Standing::Unread => None,
        Standing::Loaded { .. } | Standing::Behind => Some("behind"),
        Standing::Whole => Some("whole"),
    };
    (vault, state.vault_failure().map(str::to_owned))
}

/// The root group, the hubs, and traffic against the limit.
#[utoipa::path(get, path = "/api/v1/status",
    responses((status = 200, body = NetworkStatus), (status = "default", body = Refusal)))]
pub(super) async fn status(State(root): State<Root>, _: Viewer) -> Json<NetworkStatus> {
    let (version, unsigned_to, unsigned_ahead, traffic) =
        root.read(|state| (state.version(), state.unsigned_to(), state.unsigned_ahead().clone(), state.status())).await;
    let (vault, vault_failure) = root.glance(describe_vault).await;
    let (time, group, authorities) =
        (root.time(), root.group.status(), root.registrar.identity.authorities_of_archive());
    Json(NetworkStatus {
        root: root.name.to_string(),
        version,
        time,
        group,
        authorities,
        unsigned_to,
        unsigned_ahead,
        vault,
        vault_failure,
        traffic,
    })
}

/// The whole state, for `tiertrack restore`.
#[utoipa::path(get, path = "/api/v1/backup",
    responses((status = 200, content_type = "application/octet-stream"), (status = "default", body = Refusal)))]
pub(super) async fn backup(State(root): State<Root>, _: Admin) -> Result<impl IntoResponse, ApiError> {
    /// A pool of their own, so that no viewer can end a download. Making one takes three times the state's size.
    static DOWNLOADS: LazyLock<Pool> = LazyLock::new(|| Pool::new(64 << 20, 1));
    /// A comparison of the largest state takes a few seconds.
    const COMPARED_WITHIN: std::time::Duration = std::time::Duration::from_secs(20);
    // A root that has given a backup can restore it.
    root.save_history().await;
    let snapshot = root.read(|state| state.capture()).await;
    let confirmed = tokio::time::timeout(COMPARED_WITHIN, root.group.confirmed()).await;
    if !matches!(confirmed, Ok(Ok(()))) {
        return Err(ApiError::unavailable("the other roots have not confirmed that they have the same state"));
    }
    let backup = DOWNLOADS.in_turn(move || DOWNLOADS.keep_bytes(crate::daemon::root::backup::seal(&snapshot())));
    Ok(([(CONTENT_TYPE, "application/octet-stream")], leased(backup.await)?))
}
