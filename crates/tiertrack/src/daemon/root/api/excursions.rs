//! Listing excursions, and acknowledging them.

use std::cmp::Reverse;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use bytes::Bytes;
use tiertrack_protocol::Selector;
use tiertrack_query::Catalog;
use tiertrack_root::{Acknowledgement, Excursion, ExcursionId, ExcursionRecord, Outcome};

use super::{Refusal, Responder, ScopedViewer, parse};
use crate::daemon::excursions::{ExcursionCounts, Filter, Note, NoteForMany, Subject};
pub(crate) use crate::daemon::excursions::{ExcursionList, ListedExcursion};
use crate::daemon::root::Root;
use crate::daemon::root::vetting::Author;
use crate::http::ApiError;

impl ListedExcursion {
    pub fn new(catalog: &Catalog, record: &ExcursionRecord, id: ExcursionId, it: &Excursion) -> ListedExcursion {
        ListedExcursion {
            labels: catalog.labels(id.depot, id.sensor).map(|(name, text)| (name.into(), text.into())).collect(),
            listed_at: it.listed_at,
            ..ListedExcursion::of(record.text_of(catalog, id), subject(catalog, record, id, it), it.limit, it.notes())
        }
    }
}

fn subject<'a>(catalog: &'a Catalog, record: &'a ExcursionRecord, id: ExcursionId, it: &Excursion) -> Subject<'a> {
    let depot = &catalog.depots[id.depot as usize];
    Subject {
        depot: &depot.name,
        sensor: &depot.sensors[usize::from(id.sensor)].name,
        rule: record.rule(id.rule),
        extent: it.extent(id),
        is_explained: it.is_explained,
        is_acknowledged: it.is_acknowledged(),
    }
}

fn select(
    catalog: &Catalog,
    record: &ExcursionRecord,
    only: &Selector,
    filter: &Filter,
) -> Result<ExcursionList, ApiError> {
    let after = record.ids_of(catalog, filter.after.as_slice()).map_err(ApiError::bad_request)?;
    let to = filter.to.map(|to| ExcursionId { start: to.saturating_add(1), depot: 0, sensor: 0, rule: 0 });
    let before = after.into_iter().map(|id| record.place_of(id)).chain(to.map(|id| (id, id.start))).min();
    let is_before = |&id: &ExcursionId| before.is_none_or(|before| record.place_of(id) < before);
    let candidates: Box<dyn Iterator<Item = _>> = if filter.id.is_some() {
        let ids = record.ids_of(catalog, filter.id.as_slice()).unwrap_or_default().into_iter();
        Box::new(ids.filter(is_before).filter_map(|id| Some((id, record.get(id)?))))
    } else if filter.open == Some(true) {
        let mut open: Vec<_> = record.open().filter(is_before).collect();
        open.sort_by_cached_key(|&id| Reverse(record.place_of(id)));
        Box::new(open.into_iter().filter_map(|id| Some((id, record.get(id)?))))
    } else {
        Box::new(record.newest_first(before, (filter.acknowledged, filter.explained) == (Some(false), Some(false))))
    };
    let is_own = catalog.having(&only.0);
    let found =
        candidates.filter(|&(id, it)| is_own(id.depot, id.sensor) && filter.admits(subject(catalog, record, id, it)));
    Ok(filter.first_page(found.map(|(id, it)| ListedExcursion::new(catalog, record, id, it))))
}

/// The excursions that overlap a range of time.
#[utoipa::path(get, path = "/api/v1/excursions", operation_id = "list_excursions", params(Filter),
    responses((status = 200, body = ExcursionList), (status = "default", body = Refusal)))]
pub(super) async fn list(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
    Query(filter): Query<Filter>,
) -> Result<Json<ExcursionList>, ApiError> {
    let (catalog, record) = root.glance(|state| (state.shared_catalog(), state.excursions())).await;
    let only = viewer.only.clone();
    viewer.scan(&root, move || select(&catalog, &record, &only, &filter)).await?.map(Json)
}

/// How many excursions need attention.
#[utoipa::path(get, path = "/api/v1/excursions/counts", operation_id = "count_excursions",
    responses((status = 200, body = ExcursionCounts), (status = "default", body = Refusal)))]
pub(super) async fn counts(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
) -> Result<Json<ExcursionCounts>, ApiError> {
    let (catalog, record) = root.glance(|state| (state.shared_catalog(), state.excursions())).await;
    let only = viewer.only.clone();
    let count = move || {
        let admits = catalog.having(&only.0);
        let is_own = |id: &ExcursionId| admits(id.depot, id.sensor);
        let waiting = match only.is_all() {
            true => record.unacknowledged(),
            false => record.newest_first(None, true).filter(|it| is_own(&it.0)).count(),
        };
        let open = record.open().filter(is_own).filter_map(|id| Some(subject(&catalog, &record, id, record.get(id)?)));
        let mut counts = ExcursionCounts::from_iter(open);
        counts.ended_unacknowledged = waiting - counts.open_unacknowledged;
        counts
    };
    viewer.scan(&root, count).await.map(Json)
}

/// Acknowledge an excursion.
///
/// Every note is kept, up to 100 from one token and 200 in all. The same words from the same token add nothing.
#[utoipa::path(post, path = "/api/v1/excursions/{id}/acknowledge", operation_id = "acknowledge_excursion",
    params(("id" = String, Path)), request_body = Note,
    responses((status = 200, body = Acknowledgement), (status = "default", body = Refusal)))]
pub(super) async fn acknowledge(
    State(root): State<Root>,
    Responder(only, who): Responder,
    Path(id): Path<String>,
    body: Bytes,
) -> Result<Json<Acknowledgement>, ApiError> {
    let Note { note } = parse(&body)?;
    commit(&root, &who, &only, &[id], note).await.map(Json)
}

/// Acknowledge several excursions with one note. If any is unknown or has no room for it, none is acknowledged.
#[utoipa::path(post, path = "/api/v1/excursions/acknowledge", operation_id = "acknowledge_excursions",
    request_body = NoteForMany, responses((status = 204), (status = "default", body = Refusal)))]
pub(super) async fn acknowledge_many(
    State(root): State<Root>,
    Responder(only, who): Responder,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    let request: NoteForMany = parse(&body)?;
    request.check()?;
    commit(&root, &who, &only, &request.ids, request.note).await.map(|_| StatusCode::NO_CONTENT)
}

async fn commit(
    root: &Root,
    who: &Author,
    only: &Selector,
    ids: &[String],
    note: String,
) -> Result<Acknowledgement, ApiError> {
    let look_up = async || {
        let (catalog, record) = root.glance(|state| (state.shared_catalog(), state.excursions())).await;
        let ids = record.ids_of(&catalog, ids);
        let is_listed =
            |&id: &ExcursionId| record.get(id).is_some() && only.admits_sensor(&catalog, id.depot, id.sensor);
        match ids.as_ref().is_ok_and(|ids| ids.iter().all(is_listed)) {
            false if !only.is_all() => (false, Err(format!("there is no such excursion of a sensor with {only}"))),
            are_listed => (are_listed, ids),
        }
    };
    let (are_listed, mut ids) = look_up().await;
    // This root may be behind the one that gave them.
    if !are_listed {
        root.be_sure().await?;
        ids = look_up().await.1;
    }
    let ids = ids.map_err(ApiError::not_found)?;
    Acknowledgement::check_words(&note).map_err(ApiError::bad_request)?;
    match root.acknowledge(who, ids, note).await? {
        Outcome::Acknowledged(acknowledgement) => Ok(acknowledgement),
        other => Err(ApiError::internal(format!("the leader answered {other:?}"))),
    }
}
