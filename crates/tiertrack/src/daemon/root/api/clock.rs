//! Accepting a root's clock as the network's time.

use std::time::Instant;

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tiertrack_root::Change;
use utoipa::ToSchema;

use super::{Admin, Refusal, Viewer};
use crate::daemon::root::Root;
use crate::http::{ApiError, Bearer, hash_token};

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct AcceptedClock {
    /// The root whose clock was taken.
    pub root: String,
    /// The network's time now.
    pub time: i64,
    /// How far that is ahead of what it was, or of the time at which the network last ran.
    pub step: i64,
}

/// Make this root's system clock the network's time.
///
/// It needs an administrator's token, and works while the roots answer 503 for want of a time.
#[utoipa::path(post, path = "/api/v1/clock/accept", operation_id = "accept_clock",
    responses((status = 200, body = AcceptedClock), (status = "default", body = Refusal)))]
pub(super) async fn accept(State(root): State<Root>, Bearer(token): Bearer) -> Result<Json<AcceptedClock>, ApiError> {
    let Admin(who) =
        Viewer::look_up(&root, root.pass_barrier().await?, hash_token(&token), Instant::now()).await?.try_into()?;
    let (before, name) = (root.glance(|state| state.recorded_time()).await, root.name.to_string());
    root.change(&who, Change::AcceptClock { root: name.clone() }).await?;
    root.pass_barrier().await?;
    let time = root.time();
    Ok(Json(AcceptedClock { root: name, time, step: time - before.unwrap_or(time) }))
}
