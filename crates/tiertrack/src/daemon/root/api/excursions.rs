//! Listing excursions, and acknowledging them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiertrack_query::Catalog;
use tiertrack_root::{Acknowledgement, Excursion, ExcursionId, ExcursionRecord, Outcome};
use utoipa::{IntoParams, ToSchema};

use super::{Refusal, Responder, Viewer, parse};
use crate::daemon::root::Root;
use crate::daemon::root::vetting::Author;
use crate::http::ApiError;

/// About 350 kB of JSON.
const MOST_LISTED: usize = 1000;
/// A reply ends early once its notes come to this. A thousand excursions with one note each always fit.
const MOST_NOTE_BYTES: usize = 4 * LONGEST_NOTE * MOST_LISTED;
const LONGEST_NOTE: usize = 1000;

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Filter {
    /// Only those that had not ended before this time.
    from: Option<i64>,
    /// Only those that had started by this time.
    to: Option<i64>,
    /// Only those that are open, or with `false`, those that have ended.
    open: Option<bool>,
    /// Only those that have been acknowledged, or with `false`, the others.
    acknowledged: Option<bool>,
    /// Only the one with this id.
    id: Option<String>,
    sensor: Option<String>,
    depot: Option<String>,
    rule: Option<String>,
    /// The `next` of an earlier reply.
    after: Option<String>,
    /// How many to list, up to 1,000, which is the default.
    limit: Option<usize>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct ExcursionList {
    /// Newest first, by their starts.
    pub excursions: Vec<ListedExcursion>,
    /// If there are more, the value for `after`.
    pub next: Option<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct ListedExcursion {
    /// Never changes.
    pub id: String,
    pub rule: String,
    pub sensor: String,
    pub depot: String,
    /// The time of its first reading.
    pub start: i64,
    /// The time of the first reading that fails the rule, or of whatever cut it.
    pub end: Option<i64>,
    /// It was ended by a lost disk, or by a change to the fleet or the rule.
    pub cut: bool,
    /// Values that it has had. They are its extremes once it has ended uncut, and at most 30 s behind before.
    pub min: f64,
    pub max: f64,
    /// The last of `acknowledgements`.
    pub acknowledged: Option<Acknowledgement>,
    /// Every note, oldest first.
    pub acknowledgements: Vec<Acknowledgement>,
    /// The limit that it is above, or below, if its rule is of that form.
    pub above: Option<f64>,
    pub below: Option<f64>,
    /// Its rule's unit of measure.
    pub unit: Option<String>,
    /// The sensor's and its depot's.
    pub labels: BTreeMap<String, String>,
    /// When the roots learned of it.
    pub listed_at: i64,
}

impl ListedExcursion {
    pub fn new(catalog: &Catalog, record: &ExcursionRecord, id: ExcursionId, it: &Excursion) -> ListedExcursion {
        let (depot, rule) = (&catalog.depots[id.depot as usize], record.rule(id.rule));
        let limit = |is_upper| it.limit.filter(|limit| limit.is_upper == is_upper).map(|limit| units(limit.value));
        ListedExcursion {
            id: record.text_of(catalog, id),
            rule: rule.name.clone(),
            sensor: depot.sensors[usize::from(id.sensor)].name.clone(),
            depot: depot.name.clone(),
            start: it.start(id),
            end: it.end,
            cut: it.is_cut,
            min: units(it.extremes.min),
            max: units(it.extremes.max),
            acknowledged: it.acknowledged().cloned(),
            acknowledgements: it.acknowledgements.iter().map(|it| Acknowledgement::clone(it)).collect(),
            above: limit(true),
            below: limit(false),
            unit: rule.unit.clone(),
            labels: catalog.labels(id.depot, id.sensor).map(|(name, text)| (name.into(), text.into())).collect(),
            listed_at: it.listed_at,
        }
    }

    /// The value that is furthest past its limit. If there is no limit, or it has been on both sides of it, either extreme may be
    /// the worse, so it is both.
    pub fn worst(&self) -> String {
        match (self.above, self.below) {
            (Some(limit), _) if self.min >= limit => self.max.to_string(),
            (_, Some(limit)) if self.max <= limit => self.min.to_string(),
            _ if self.min == self.max => self.max.to_string(),
            _ => format!("{} to {}", self.min, self.max),
        }
    }

    /// Such as `11.4 °C`.
    pub fn with_unit(&self, value: impl std::fmt::Display) -> String {
        self.unit.as_ref().map_or_else(|| value.to_string(), |unit| format!("{value} {unit}"))
    }
}

pub(super) fn units(thousandths: i64) -> f64 {
    thousandths as f64 / 1000.0
}

fn select(catalog: &Catalog, record: &ExcursionRecord, filter: &Filter) -> Result<ExcursionList, ApiError> {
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
        Box::new(record.newest_first(before, filter.acknowledged == Some(false)))
    };
    let is_named = |wanted: &Option<String>, name: &str| wanted.as_ref().is_none_or(|wanted| wanted == name);
    let mut found = candidates.filter(|(id, it)| {
        let depot = &catalog.depots[id.depot as usize];
        it.end.zip(filter.from).is_none_or(|(end, from)| end >= from)
            && filter.open.is_none_or(|open| open == it.end.is_none())
            && filter.acknowledged.is_none_or(|wanted| wanted == it.acknowledged().is_some())
            && is_named(&filter.depot, &depot.name)
            && is_named(&filter.sensor, &depot.sensors[usize::from(id.sensor)].name)
            && (filter.rule.is_none() || is_named(&filter.rule, &record.rule(id.rule).name))
    });
    let (mut excursions, mut note_bytes) = (Vec::new(), 0);
    for (id, it) in found.by_ref().take(filter.limit.unwrap_or(MOST_LISTED).clamp(1, MOST_LISTED)) {
        excursions.push(ListedExcursion::new(catalog, record, id, it));
        note_bytes += it.acknowledgements.iter().map(|it| it.note.len()).sum::<usize>();
        if note_bytes >= MOST_NOTE_BYTES {
            break;
        }
    }
    let next = found.next().and(excursions.last()).map(|last| last.id.clone());
    Ok(ExcursionList { excursions, next })
}

/// The excursions that overlap a range of time.
#[utoipa::path(get, path = "/api/v1/excursions", operation_id = "list_excursions", params(Filter),
    responses((status = 200, body = ExcursionList), (status = "default", body = Refusal)))]
pub(super) async fn list(
    State(root): State<Root>,
    viewer: Viewer,
    Query(filter): Query<Filter>,
) -> Result<Json<ExcursionList>, ApiError> {
    let (catalog, record) = root.glance(|state| (state.shared_catalog(), state.excursions())).await;
    viewer.scan(&root, move || select(&catalog, &record, &filter)).await?.map(Json)
}

#[derive(Default, Serialize, ToSchema)]
pub(super) struct ExcursionCounts {
    open: usize,
    open_unacknowledged: usize,
    ended_unacknowledged: usize,
    /// How many are open under each rule that has any.
    open_by_rule: BTreeMap<String, usize>,
}

/// How many excursions need attention.
#[utoipa::path(get, path = "/api/v1/excursions/counts", operation_id = "count_excursions",
    responses((status = 200, body = ExcursionCounts), (status = "default", body = Refusal)))]
pub(super) async fn counts(State(root): State<Root>, viewer: Viewer) -> Result<Json<ExcursionCounts>, ApiError> {
    let record = root.glance(|state| state.excursions()).await;
    let count = move || {
        let (mut counts, mut by_rule) = (ExcursionCounts::default(), BTreeMap::<&str, usize>::new());
        for id in record.open() {
            counts.open += 1;
            counts.open_unacknowledged += usize::from(record.get(id).is_some_and(|it| it.acknowledged().is_none()));
            *by_rule.entry(&record.rule(id.rule).name).or_default() += 1;
        }
        let open_by_rule = by_rule.into_iter().map(|(name, count)| (name.to_owned(), count)).collect();
        let ended_unacknowledged = record.unacknowledged() - counts.open_unacknowledged;
        ExcursionCounts { ended_unacknowledged, open_by_rule, ..counts }
    };
    viewer.scan(&root, count).await.map(Json)
}

#[derive(Deserialize, ToSchema)]
pub(super) struct Note {
    /// What was found, and what was done. Up to 1,000 characters.
    note: String,
}

#[derive(Deserialize, ToSchema)]
pub(super) struct NoteForMany {
    /// Up to 1,000.
    ids: Vec<String>,
    note: String,
}

/// Acknowledge an excursion.
///
/// Every note is kept, up to 100 from one token and 200 in all. The same words from the same token add nothing.
#[utoipa::path(post, path = "/api/v1/excursions/{id}/acknowledge", operation_id = "acknowledge_excursion",
    params(("id" = String, Path)), request_body = Note,
    responses((status = 200, body = Acknowledgement), (status = "default", body = Refusal)))]
pub(super) async fn acknowledge(
    State(root): State<Root>,
    Responder(who): Responder,
    Path(id): Path<String>,
    body: Bytes,
) -> Result<Json<Acknowledgement>, ApiError> {
    let Note { note } = parse(&body)?;
    commit(&root, &who, &[id], note).await.map(Json)
}

/// Acknowledge several excursions with one note. If any is unknown or has no room for it, none is acknowledged.
#[utoipa::path(post, path = "/api/v1/excursions/acknowledge", operation_id = "acknowledge_excursions",
    request_body = NoteForMany, responses((status = 204), (status = "default", body = Refusal)))]
pub(super) async fn acknowledge_many(
    State(root): State<Root>,
    Responder(who): Responder,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    let NoteForMany { ids, note } = parse(&body)?;
    if !(1..=MOST_LISTED).contains(&ids.len()) {
        return Err(ApiError::bad_request(format!("give 1 to {MOST_LISTED} ids")));
    }
    commit(&root, &who, &ids, note).await.map(|_| StatusCode::NO_CONTENT)
}

async fn commit(root: &Root, who: &Author, ids: &[String], note: String) -> Result<Acknowledgement, ApiError> {
    let look_up = async || {
        let (catalog, record) = root.glance(|state| (state.shared_catalog(), state.excursions())).await;
        let ids = record.ids_of(&catalog, ids);
        (ids.as_ref().is_ok_and(|ids| ids.iter().all(|&id| record.get(id).is_some())), ids)
    };
    let (are_listed, mut ids) = look_up().await;
    // This root may be behind the one that gave them.
    if !are_listed {
        root.be_sure().await?;
        ids = look_up().await.1;
    }
    let ids = ids.map_err(ApiError::not_found)?;
    if note.trim().is_empty() || note.chars().count() > LONGEST_NOTE {
        return Err(ApiError::bad_request(format!("say in `note` what was done, in up to {LONGEST_NOTE} characters")));
    }
    match root.acknowledge(who, ids, note).await? {
        Outcome::Acknowledged(acknowledgement) => Ok(acknowledgement),
        other => Err(ApiError::internal(format!("the leader answered {other:?}"))),
    }
}
