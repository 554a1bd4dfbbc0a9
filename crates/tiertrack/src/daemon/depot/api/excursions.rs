//! A depot's own excursions, and notes on them. The requests and replies are a root's.

use std::collections::HashMap;

use axum::Json;
use axum::body::Body;
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use tiertrack_depot::{NoteError, Rechecked};
use tiertrack_protocol::Role;
use tiertrack_protocol::notes::{Acknowledgement, GivenNote};

use super::Api;
use super::access::Visitor;
use crate::daemon::depot::listing::{describe_for, place, subject};
use crate::daemon::excursions::{
    ExcursionCounts, ExcursionList, Filter, Note, NoteForMany, RecheckReply, RecheckRequest, check_may_note,
};
use crate::http::ApiError;

/// A thousand ids and a note come to a tenth of this.
const LONGEST_BODY: usize = 1 << 20;

/// List this depot's excursions
#[utoipa::path(get, path = "/api/v1/excursions", operation_id = "list_excursions", params(Filter),
    responses((status = 200, body = ExcursionList)))]
pub async fn list(visitor: Visitor, Query(filter): Query<Filter>) -> Result<Json<ExcursionList>, ApiError> {
    let listing = visitor.listing()?;
    let place_of = |(id, start): (&str, _)| {
        let unknown = || ApiError::bad_request(NoteError::Unknown(id.into()));
        listing.excursions().find(|it| it.id == id).map(|it| place(it, start)).ok_or_else(unknown)
    };
    let after = filter.after()?.map(place_of).transpose()?;
    let found = describe_for(listing, visitor.name(), |it| {
        after.as_ref().is_none_or(|after| place(it, it.extent.start) < *after)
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
    head: Parts,
    body: Body,
) -> Result<Json<Acknowledgement>, ApiError> {
    visitor.as_author()?;
    let Note { note, seen_at } = read(body).await?;
    save(&api, head, NoteForMany { ids: vec![id], note, seen_at }).await.map(Json)
}

/// Acknowledge several with one note, or none of them
#[utoipa::path(post, path = "/api/v1/excursions/acknowledge", operation_id = "acknowledge_excursions",
    request_body = NoteForMany, responses((status = 204)))]
pub async fn acknowledge_many(
    State(api): State<Api>,
    visitor: Visitor,
    head: Parts,
    body: Body,
) -> Result<StatusCode, ApiError> {
    visitor.as_author()?;
    save(&api, head, read(body).await?).await.map(|_| StatusCode::NO_CONTENT)
}

/// Read a sensor's past again, and correct its excursions
///
/// It needs the role `admin`.
#[utoipa::path(post, path = "/api/v1/excursions/recheck", operation_id = "recheck_excursions",
    request_body = RecheckRequest, responses((status = 200, body = RecheckReply)))]
pub async fn recheck(State(api): State<Api>, visitor: Visitor, body: Body) -> Result<Json<RecheckReply>, ApiError> {
    if !matches!(visitor.token.role, Role::Admin) {
        return Err(ApiError::forbidden("only an administrator may have excursions rechecked"));
    }
    let RecheckRequest { sensor, from, to } = read(body).await?;
    if from > to {
        return Err(ApiError::bad_request("`from` is after `to`"));
    }
    let unknown = ApiError::not_found(format!("this depot has no sensor named {sensor:.100}"));
    let Rechecked { through, next, lacks_to } = api.task.recheck(sensor, (from, to)).await?.ok_or(unknown)?;
    Ok(Json(RecheckReply { through, next, lacks_to }))
}

async fn read<T: serde::de::DeserializeOwned>(body: Body) -> Result<T, ApiError> {
    let bytes = axum::body::to_bytes(body, LONGEST_BODY).await.map_err(ApiError::bad_request)?;
    serde_json::from_slice(&bytes).map_err(ApiError::bad_request)
}

async fn save(api: &Api, mut head: Parts, request: NoteForMany) -> Result<Acknowledgement, ApiError> {
    let visitor = Visitor::from_request_parts(&mut head, api).await?;
    let (by, listing) = (visitor.as_author()?, visitor.listing()?);
    request.check()?;
    if !visitor.token.only.is_all() {
        let own =
            HashMap::<_, _>::from_iter(listing.excursions().filter_map(|it| Some((&it.id, listing.part_of(it)?))));
        for id in &request.ids {
            check_may_note(*own.get(id).ok_or_else(|| ApiError::not_found(NoteError::Unknown(id.clone())))?)?;
        }
    }
    let given = GivenNote { by, at: api.task.date(), note: request.note, seen_at: request.seen_at };
    api.task.acknowledge(request.ids, given).await.map_err(|error| match &error {
        NoteError::Unknown(_) => ApiError::not_found(error),
        NoteError::NoRoom(_) => ApiError::bad_request(error),
        NoteError::Disk(_) => ApiError::new(StatusCode::INSUFFICIENT_STORAGE, error),
    })
}
