//! A depot's own excursions, and notes on them. The requests and replies are a root's.

use std::collections::HashSet;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use tiertrack_depot::NoteError;
use tiertrack_protocol::notes::Acknowledgement;

use super::Api;
use super::access::Visitor;
use crate::daemon::depot::listing::{describe, place, subject};
use crate::daemon::excursions::{ExcursionCounts, ExcursionList, Filter, Note, NoteForMany};
use crate::http::ApiError;

/// A thousand ids and a note come to a tenth of this.
const LONGEST_BODY: usize = 1 << 20;

/// List this depot's excursions
#[utoipa::path(get, path = "/api/v1/excursions", operation_id = "list_excursions", params(Filter),
    responses((status = 200, body = ExcursionList)))]
pub async fn list(visitor: Visitor, Query(filter): Query<Filter>) -> Result<Json<ExcursionList>, ApiError> {
    let listing = visitor.listing()?;
    let named = |id: &String| {
        let unknown = || ApiError::bad_request(NoteError::Unknown(id.clone()));
        listing.excursions().find(|it| it.id == *id).ok_or_else(unknown)
    };
    let after = filter.after.as_ref().map(named).transpose()?;
    let found = describe(listing, |it| {
        after.is_none_or(|after| place(it) < place(after))
            && filter.id.as_ref().is_none_or(|id| *id == it.id)
            && filter.admits(subject(listing, it))
    });
    Ok(Json(filter.first_page(found)))
}

/// Count those that need attention
#[utoipa::path(get, path = "/api/v1/excursions/counts", operation_id = "count_excursions",
    responses((status = 200, body = ExcursionCounts)))]
pub async fn counts(visitor: Visitor) -> Result<Json<ExcursionCounts>, ApiError> {
    let listing = visitor.listing()?;
    Ok(Json(listing.excursions().map(|it| subject(listing, it)).collect()))
}

/// Acknowledge an excursion
///
/// The note is on disk before the reply, and reaches the roots once there is an uplink.
#[utoipa::path(post, path = "/api/v1/excursions/{id}/acknowledge", operation_id = "acknowledge_excursion",
    params(("id" = String, Path)), request_body = Note, responses((status = 200, body = Acknowledgement)))]
pub async fn acknowledge(
    State(api): State<Api>,
    visitor: Visitor,
    Path(id): Path<String>,
    body: Body,
) -> Result<Json<Acknowledgement>, ApiError> {
    let (by, Note { note }) = (visitor.as_author()?, read(body).await?);
    save(&api, &visitor, NoteForMany { ids: vec![id], note }, by).await.map(Json)
}

/// Acknowledge several with one note, or none of them
#[utoipa::path(post, path = "/api/v1/excursions/acknowledge", operation_id = "acknowledge_excursions",
    request_body = NoteForMany, responses((status = 204)))]
pub async fn acknowledge_many(State(api): State<Api>, visitor: Visitor, body: Body) -> Result<StatusCode, ApiError> {
    let by = visitor.as_author()?;
    save(&api, &visitor, read(body).await?, by).await.map(|_| StatusCode::NO_CONTENT)
}

async fn read<T: serde::de::DeserializeOwned>(body: Body) -> Result<T, ApiError> {
    let bytes = axum::body::to_bytes(body, LONGEST_BODY).await.map_err(ApiError::bad_request)?;
    serde_json::from_slice(&bytes).map_err(ApiError::bad_request)
}

async fn save(api: &Api, visitor: &Visitor, request: NoteForMany, by: String) -> Result<Acknowledgement, ApiError> {
    let listing = visitor.listing()?;
    request.check()?;
    if !visitor.token.only.is_all() {
        let own = HashSet::<&String>::from_iter(listing.excursions().map(|it| &it.id));
        if let Some(id) = request.ids.iter().find(|id| !own.contains(id)) {
            return Err(ApiError::not_found(NoteError::Unknown(id.clone())));
        }
    }
    let given = Acknowledgement { by, at: api.task.date(), note: request.note };
    api.task.acknowledge(request.ids, given).await.map_err(|error| match &error {
        NoteError::Unknown(_) => ApiError::not_found(error),
        NoteError::NoRoom(_) => ApiError::bad_request(error),
        NoteError::Disk(_) => ApiError::new(StatusCode::INSUFFICIENT_STORAGE, error),
    })
}
