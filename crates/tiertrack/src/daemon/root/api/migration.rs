//! The wait that follows a migration from a root's folder, and the one request that is served during it.

use std::time::Instant;

use axum::Json;
use axum::extract::State;
use serde::Serialize;
use tiertrack_root::Change;
use utoipa::ToSchema;

use super::{Admin, Refusal, Viewer};
use crate::daemon::root::Root;
use crate::http::{ApiError, Bearer, hash_token};

/// What `/-/ready` says meanwhile.
pub(crate) const CATCHING_UP: &str = "waiting for depots to catch up after a migration";
/// Enough for a hub's worth of depots, and still a line that can be read.
const MOST_NAMED: usize = 50;

impl Root {
    /// Fails while an answer would move coverage back. Call once the root is sure.
    pub(in crate::daemon::root) async fn be_caught_up(&self) -> Result<(), ApiError> {
        let Some(mut awaited) = self.glance(|state| state.is_catching_up().then(|| awaited(state))).await else {
            return Ok(());
        };
        if awaited.is_empty() {
            return Err(ApiError::unavailable(
                "every depot has caught up since the migration; waiting for the last rows",
            ));
        }
        let more = awaited.len().saturating_sub(MOST_NAMED);
        awaited.truncate(MOST_NAMED);
        awaited.extend((more > 0).then(|| format!("and {more} more")));
        Err(ApiError::unavailable(format!(
            "waiting for depots to send again what had been covered before the migration: {}. Upgrade and connect them, or \
             let their coverage move back with `tiertrack migrate --call-it-a-restore`",
            awaited.join(", ")
        )))
    }
}

fn awaited(state: &tiertrack_root::State) -> Vec<String> {
    state.depots_to_catch_up().map(str::to_owned).collect()
}

#[derive(Serialize, ToSchema)]
pub(super) struct GivenUp {
    /// The depots that were still awaited, whose coverage has moved back.
    depots: Vec<String>,
}

/// Ends the wait for depots that follows a migration from a root's folder.
///
/// The roots then answer at once. Coverage moves back for the depots that have yet to catch up, as it does in a restore.
#[utoipa::path(post, path = "/api/v1/migration/restore",
    responses((status = 200, body = GivenUp), (status = "default", body = Refusal)))]
pub(super) async fn call_it_a_restore(State(root): State<Root>, token: Bearer) -> Result<Json<GivenUp>, ApiError> {
    let Admin(who) = Viewer::identify(&root, hash_token(&token.0), Instant::now()).await?.try_into()?;
    let depots = root.glance(awaited).await;
    root.change(&who, Change::CallItARestore).await?;
    Ok(Json(GivenUp { depots }))
}
