//! Listing excursions, and acknowledging them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use bytes::Bytes;
use tiertrack_protocol::Selector;
use tiertrack_query::{Catalog, SensorNo, Time};
use tiertrack_root::{Acknowledgement, Excursion, ExcursionId, ExcursionRecord, Excursions, Outcome, Pages};

use super::{Refusal, Responder, ScopedViewer, parse};
use crate::daemon::excursions::{ExcursionCounts, Filter, Note, NoteForMany, Subject, check_may_note};
pub(crate) use crate::daemon::excursions::{ExcursionList, ListedExcursion};
use crate::daemon::root::Root;
use crate::daemon::root::vetting::Author;
use crate::http::ApiError;

impl ListedExcursion {
    pub fn new(catalog: &Catalog, record: &ExcursionRecord, id: ExcursionId, it: &Excursion) -> ListedExcursion {
        let name = |no: SensorNo| &catalog.depots[id.depot as usize].sensors[usize::from(no)].name;
        ListedExcursion {
            joined_to: record.joined_to(id, |no| name(no) == name(id.sensor)).map(|id| record.text_of(catalog, id)),
            labels: labels(catalog, id),
            listed_at: it.listed_at,
            severity: record.rule_that_pages(id).severity().into(),
            ..ListedExcursion::of(record.text_of(catalog, id), subject(catalog, record, id, it), it.limit, it.notes())
        }
    }
}

fn labels(catalog: &Catalog, id: ExcursionId) -> BTreeMap<String, String> {
    catalog.labels(id.depot, id.sensor).map(|(name, text)| (name.into(), text.into())).collect()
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
    all: &Excursions,
    lacking: &[(u32, (Time, Time))],
    (pages, now): (&Pages, Time),
    (only, reader): (&Selector, &str),
    filter: &Filter,
) -> Result<ExcursionList, ApiError> {
    let Excursions { catalog, record, .. } = all;
    let place_of = |(id, start): (&str, _)| {
        let id = record.ids_of(catalog, &[id.into()]).map_err(ApiError::bad_request)?[0];
        Ok::<_, ApiError>((ExcursionId { start, ..id }, id.start))
    };
    let after = filter.after()?.map(place_of).transpose()?;
    let to = filter.to.map(|to| ExcursionId { start: to.saturating_add(1), depot: 0, sensor: 0, rule: 0 });
    let before = after.into_iter().chain(to.map(|id| (id, id.start))).min();
    let is_before = |&id: &ExcursionId| before.is_none_or(|before| record.place_of(id) < before);
    let candidates: Box<dyn Iterator<Item = _>> = if filter.id.is_some() {
        let ids = record.ids_of(catalog, filter.id.as_slice()).unwrap_or_default().into_iter();
        Box::new(ids.filter(is_before).filter_map(|id| Some((id, record.get(id)?))))
    } else if filter.open == Some(true) {
        let mut open: Vec<_> = record.open().filter(is_before).collect();
        open.sort_by_cached_key(|&id| Reverse(record.place_of(id)));
        Box::new(open.into_iter().filter_map(|id| Some((id, record.get(id)?))))
    } else {
        Box::new(record.newest_first(before, filter.wants_only_waiting()))
    };
    let (mut part_of, mut holding) = (all.parts(only), pages.holding(now));
    let found = candidates.filter(|&(id, it)| filter.admits(subject(catalog, record, id, it)));
    let page = filter.first_page(found.filter_map(|(id, it)| {
        let part = part_of(id)?;
        let labels = labels(catalog, ExcursionId { sensor: part.sensor, ..id });
        let is_wanted = filter.maintenance == Some(true) && !part.has_passed_on;
        let maintenance = is_wanted.then_some(id).and_then(&mut holding).map(|window| window.id.clone());
        Some(
            ListedExcursion { labels, maintenance, ..ListedExcursion::new(catalog, record, id, it) }
                .narrowed(part, reader),
        )
    }));
    let (admits, entry) = (catalog.having(&only.0), |depot| &catalog.depots[depot as usize]);
    let may_see = |&depot: &u32| only.is_all() || (0..).zip(&entry(depot).sensors).any(|(no, _)| admits(depot, no));
    let awaited = all.awaited.iter().copied().filter(may_see).map(|depot| entry(depot).name.clone()).collect();
    let lacking = lacking.iter().filter(|it| may_see(&it.0)).map(|&(depot, times)| (entry(depot).name.clone(), times));
    Ok(ExcursionList { awaited, lacking: lacking.collect(), ..page })
}

/// The excursions that overlap a range of time.
#[utoipa::path(get, path = "/api/v1/excursions", operation_id = "list_excursions", params(Filter),
    responses((status = 200, body = ExcursionList), (status = "default", body = Refusal)))]
pub(super) async fn list(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
    Query(filter): Query<Filter>,
) -> Result<Json<ExcursionList>, ApiError> {
    let (all, lacking, pages) =
        root.glance(|state| (state.excursions_with_owners(), state.depots_lacking_runs(), state.pages())).await;
    let (only, reader, now) = (viewer.only.clone(), viewer.who.clone(), root.time());
    viewer.scan(&root, move || select(&all, &lacking, (&pages, now), (&only, &reader), &filter)).await?.map(Json)
}

/// How many excursions need attention.
#[utoipa::path(get, path = "/api/v1/excursions/counts", operation_id = "count_excursions",
    responses((status = 200, body = ExcursionCounts), (status = "default", body = Refusal)))]
pub(super) async fn counts(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
) -> Result<Json<ExcursionCounts>, ApiError> {
    let all = root.glance(|state| state.excursions_with_owners()).await;
    let only = viewer.only.clone();
    let count = move || {
        let (Excursions { catalog, record, .. }, mut part_of) = (&all, all.parts(&only));
        let mut is_own = |&id: &ExcursionId| part_of(id).is_some();
        let waiting = match only.is_all() {
            true => record.unacknowledged(),
            false => record.newest_first(None, true).filter(|it| is_own(&it.0)).count(),
        };
        let open = record.open().filter(is_own).filter_map(|id| Some(subject(catalog, record, id, record.get(id)?)));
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
    commit(&root, &who, &only, &[id], parse(&body)?).await.map(Json)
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
    let NoteForMany { ids, note, seen_at } = request;
    commit(&root, &who, &only, &ids, Note { note, seen_at }).await.map(|_| StatusCode::NO_CONTENT)
}

async fn commit(
    root: &Root,
    who: &Author,
    only: &Selector,
    ids: &[String],
    Note { note, seen_at }: Note,
) -> Result<Acknowledgement, ApiError> {
    let look_up = async || {
        let all = root.glance(|state| state.excursions_with_owners()).await;
        let (ids, mut part_of) = (all.record.ids_of(&all.catalog, ids), all.parts(only));
        let listed = |&id: &ExcursionId| all.record.get(id).and_then(|_| part_of(id));
        let parts: Option<Vec<_>> = ids.as_ref().ok().and_then(|ids| ids.iter().map(listed).collect());
        let ids = ids.map_err(ApiError::not_found);
        match parts {
            Some(parts) => (true, parts.into_iter().try_for_each(check_may_note).and(ids)),
            None if only.is_all() => (false, ids),
            None => (false, Err(ApiError::not_found(format!("there is no such excursion of a sensor with {only}")))),
        }
    };
    let (are_listed, mut ids) = look_up().await;
    // This root may be behind the one that gave them.
    if !are_listed {
        root.be_sure().await?;
        ids = look_up().await.1;
    }
    let ids = ids?;
    Acknowledgement::check_words(&note).map_err(ApiError::bad_request)?;
    match root.acknowledge(who, ids, note, seen_at).await? {
        Outcome::Acknowledged(acknowledgement) => Ok(acknowledgement),
        other => Err(ApiError::internal(format!("the leader answered {other:?}"))),
    }
}

#[test]
fn the_list_says_what_it_lacks_of_each_depot_that_a_token_may_see() {
    use tiertrack_query::{Fleet, FleetDepot, FleetHub, FleetSensor};
    let depot = |name: &str| FleetDepot { name: name.into(), hub: "h".into(), labels: Vec::new() };
    let sensor =
        |depot: &str| FleetSensor { name: format!("at-{depot}"), depot: depot.into(), labels: vec![depot.into()] };
    let fleet = Fleet {
        hubs: vec![FleetHub { name: "h".into(), address: None }],
        depots: ["a", "b"].map(depot).into(),
        sensor_labels: vec!["customer".into()],
        sensors: ["a", "b"].map(sensor).into(),
        ..Fleet::default()
    };
    let (mut state, catalog) = (tiertrack_root::State::default(), Catalog::found(&fleet, &Default::default()).unwrap());
    state.apply(tiertrack_root::Command::Found {
        catalog: catalog.into(),
        tuning: Default::default(),
        admin: [0; 32],
        time: 0,
    });
    let shown = |only: Selector| {
        let (all, lacking) = (state.excursions_with_owners(), [(0, (1, 2)), (1, (3, 4))]);
        let list = select(&all, &lacking, (&state.pages(), 0), (&only, ""), &Filter::default());
        serde_json::to_value(list.ok()).unwrap()["lacking"].to_string()
    };
    assert_eq!(shown(Selector::default()), r#"{"a":[1,2],"b":[3,4]}"#);
    assert_eq!(shown(Selector::from_iter([("customer", "b")])), r#"{"b":[3,4]}"#);
}
