//! Readings that depots keep and cannot judge yet. They are asked for on demand, as other drill-downs are.

use axum::Json;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tiertrack_protocol::END_OF_TIME;
use tiertrack_protocol::inquiry::Inquiry;
use tiertrack_protocol::pending::{Chosen, PendingAction, PendingList};
use tiertrack_root::Change;
use utoipa::IntoParams;

use super::inquiries::respond_for;
use super::{Admin, Refusal, Viewer};
use crate::daemon::root::Root;
use crate::http::ApiError;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct Choice {
    depot: String,
    /// By default, all.
    sensor: Option<String>,
    /// The earliest of the readings' own times.
    from: Option<i64>,
    /// The latest.
    to: Option<i64>,
}

impl Choice {
    fn split(self) -> Result<(String, Chosen<String>), ApiError> {
        let (from, to) = (self.from.unwrap_or(0), self.to.unwrap_or(END_OF_TIME));
        match from <= to {
            true => Ok((self.depot, Chosen { sensor: self.sensor, from, to })),
            false => Err(ApiError::bad_request("`from` is after `to`; swap them")),
        }
    }
}

/// The readings that a depot keeps and cannot judge yet.
#[utoipa::path(get, path = "/api/v1/pending", operation_id = "get_pending", params(Choice),
    responses((status = 200, body = PendingList), (status = "default", body = Refusal)))]
pub(super) async fn list(
    State(root): State<Root>,
    viewer: Viewer,
    Query(choice): Query<Choice>,
) -> Result<Response, ApiError> {
    let (depot, chosen) = choice.split()?;
    let inquiry = Inquiry::Pending { depot: depot.clone(), action: PendingAction::List, chosen };
    Ok(respond_for(&root, depot, root.inquire(inquiry, viewer.since).await?).await)
}

/// Stop waiting for absent depots and lost log, and count the pending readings that no copy in reach has.
///
/// Those of a sensor that has moved away stay pending, and so do those that wait for the clock.
#[utoipa::path(post, path = "/api/v1/pending/accept", operation_id = "accept_pending", params(Choice),
    responses((status = 200, body = PendingList), (status = "default", body = Refusal)))]
pub(super) async fn accept(
    State(root): State<Root>,
    admin: Admin,
    Query(choice): Query<Choice>,
) -> Result<Response, ApiError> {
    settle(root, admin, PendingAction::Accept, choice).await
}

/// Give up pending readings, so that they never count.
#[utoipa::path(post, path = "/api/v1/pending/discard", operation_id = "discard_pending", params(Choice),
    responses((status = 200, body = PendingList), (status = "default", body = Refusal)))]
pub(super) async fn discard(
    State(root): State<Root>,
    admin: Admin,
    Query(choice): Query<Choice>,
) -> Result<Response, ApiError> {
    settle(root, admin, PendingAction::Discard, choice).await
}

/// The audit log comes first, so that no depot ever acts on an order that is not on it.
async fn settle(root: Root, Admin(who): Admin, action: PendingAction, choice: Choice) -> Result<Response, ApiError> {
    let (depot, chosen) = choice.split()?;
    let order = Change::SettlePending { depot: depot.clone(), action, chosen: chosen.clone() };
    if let tiertrack_root::Outcome::WrittenOff(settled) = root.change(&who, order).await? {
        return Ok(Json(PendingList { settled, ..PendingList::default() }).into_response());
    }
    let outcome =
        root.inquire(Inquiry::Pending { depot: depot.clone(), action, chosen }, std::time::Instant::now()).await;
    // A refusal in the 400s would say that nothing had changed.
    Ok(respond_for(&root, depot, outcome.map_err(|error| ApiError::unavailable(error.message))?).await)
}
