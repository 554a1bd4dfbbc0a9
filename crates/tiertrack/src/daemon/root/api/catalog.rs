//! The wait for hubs that follows a restore.

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tiertrack_root::Change;
use utoipa::ToSchema;

use super::{Admin, Refusal, Viewer, parse};
use crate::daemon::root::Root;
use crate::http::ApiError;

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct CatalogStatus {
    /// The catalog's version.
    pub version: u32,
    /// How many changes the roots have, since the network was founded or migrated.
    pub changes: usize,
    /// No other can be made while there are any of these.
    pub awaited: Vec<AwaitedHub>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct AwaitedHub {
    pub hub: String,
    /// It has been heard, and has more of the history than the roots.
    pub differs: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct GoneHubs {
    hubs: Vec<String>,
}

/// How much of the catalog's history the roots have, and which hubs may hold more.
#[utoipa::path(get, path = "/api/v1/catalog", operation_id = "catalog_status",
    responses((status = 200, body = CatalogStatus), (status = "default", body = Refusal)))]
pub(super) async fn status(State(root): State<Root>, _: Viewer) -> Json<CatalogStatus> {
    Json(root.glance(status_of).await)
}

fn status_of(state: &tiertrack_root::State) -> CatalogStatus {
    CatalogStatus {
        version: state.catalog().version,
        changes: state.history().blocks().iter().filter(|block| block.is_last).skip(1).count(),
        awaited: state.awaited_hubs().map(|(hub, differs)| AwaitedHub { hub: hub.to_owned(), differs }).collect(),
    }
}

/// Stop waiting for these hubs after a restore.
///
/// Any change that only they hold is lost as soon as another is made.
#[utoipa::path(post, path = "/api/v1/catalog/gone", request_body = GoneHubs,
    responses((status = 200, body = CatalogStatus), (status = "default", body = Refusal)))]
pub(super) async fn give_up(
    State(root): State<Root>,
    Admin(who): Admin,
    body: Bytes,
) -> Result<Json<CatalogStatus>, ApiError> {
    let GoneHubs { hubs } = parse(&body)?;
    root.change(&who, Change::GiveUpOnHubs(hubs)).await?;
    root.be_sure().await?;
    Ok(Json(root.glance(status_of).await))
}
