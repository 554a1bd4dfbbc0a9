//! The alarms that stand, and those that stood lately.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::mem::discriminant;

use axum::Json;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use tiertrack_root::{AlarmRecord, Description, Episode, RowName, Side, Subject, Trouble};
use utoipa::{IntoParams, ToSchema};

use super::{Refusal, ScopedViewer};
use crate::daemon::root::Root;
use crate::daemon::root::handle::blocking;
use crate::http::ApiError;

const MOST_CLEARED: usize = 200;

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct AlarmList {
    /// The gravest kind first, and then the newest. A row that is `breached` is not also listed as `possibly_breached`.
    pub active: Vec<Alarm>,
    /// Every alarm that has ended, 200 at a time, the last to end first.
    pub cleared: Vec<Alarm>,
    /// If there are more of them, the value for `after`.
    pub next: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Page {
    /// The `next` of an earlier reply.
    after: Option<u64>,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
pub(crate) struct Alarm {
    /// Such as `breached` or `stale`. Its subject is a `query` and `group`, a `depot`, a `hub` or a `root`.
    pub kind: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub query: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group: Option<BTreeMap<String, String>>,
    /// `above` or `below`, for a breach of a query that has both limits.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub depot: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hub: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub root: Option<String>,
    pub raised_at: i64,
    pub cleared_at: Option<i64>,
    /// What was seen when it was raised, or when its causes last changed.
    pub reason: String,
    /// The start of the first window that was found past the limit, and the end of the last.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub windows: Option<[i64; 2]>,
}

fn describe((trouble, episode): (&Trouble, &Episode)) -> Alarm {
    let Description { kind, subject, .. } = trouble.describe();
    let Episode { raised_at, cleared_at, reason, windows, .. } = episode.clone();
    let windows = windows.map(|times| [times.start, times.end]);
    let alarm = Alarm { kind: kind.into(), raised_at, cleared_at, reason, windows, ..Alarm::default() };
    match subject {
        Subject::Row(row) => Alarm {
            query: Some(row.query.clone()),
            group: Some(row.group.clone()),
            limit: row.limit.map(|it| it.name().into()),
            ..alarm
        },
        Subject::Depot(name) => Alarm { depot: Some(name.into()), ..alarm },
        Subject::Hub(name) => Alarm { hub: Some(name.into()), ..alarm },
        Subject::Root(name) => Alarm { root: Some(name.into()), ..alarm },
    }
}

fn select(record: &AlarmRecord, after: Option<u64>, is_shown: impl Fn(&Trouble) -> bool) -> AlarmList {
    let alarms = &record.latest;
    let is_implied = |trouble: &Trouble| match trouble {
        Trouble::PossiblyBreached(row) => [None, Some(Side::Above), Some(Side::Below)]
            .into_iter()
            .any(|limit| alarms.get(&Trouble::Breached(RowName { limit, ..row.clone() })).is_some_and(Episode::stands)),
        _ => false,
    };
    let mut active: Vec<_> = alarms.iter().filter(|(trouble, episode)| episode.stands() && is_shown(trouble)).collect();
    let same_kind = |a: &(&Trouble, _), b: &(&Trouble, _)| discriminant(a.0) == discriminant(b.0);
    active.chunk_by_mut(same_kind).for_each(|kind| kind.sort_by_key(|(_, episode)| Reverse(episode.raised_at)));
    let history = record.history().skip_while(|(number, ..)| after.is_some_and(|after| *number >= after));
    let mut history = history.filter(|(_, trouble, _)| is_shown(trouble));
    let cleared: Vec<_> = history.by_ref().take(MOST_CLEARED).collect();
    AlarmList {
        active: active.into_iter().filter(|(trouble, _)| !is_implied(trouble)).map(describe).collect(),
        cleared: cleared.into_iter().map(|(_, trouble, episode)| describe((trouble, episode))).collect(),
        next: history.next().map(|(number, ..)| number + 1),
    }
}

/// The alarms, which are the same at every root.
///
/// A token that is limited to some sensors gets those of its rows, and `stale` for its depots.
#[utoipa::path(get, path = "/api/v1/alarms", operation_id = "list_alarms", params(Page),
    responses((status = 200, body = AlarmList), (status = "default", body = Refusal)))]
pub(super) async fn list(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
    Query(page): Query<Page>,
) -> Result<Json<AlarmList>, ApiError> {
    let (scope, record) = (viewer.scope(&root).await?, root.glance(|state| state.alarm_record()).await);
    // An outage makes ten thousand, and every open page asks each second. So reports must not wait for this.
    let Some((catalog, scope)) = scope else {
        return Ok(Json(blocking(move || select(&record, page.after, |_| true)).await));
    };
    let own = move || {
        let depots = HashSet::<&str>::from_iter(scope.depots().iter().map(|&id| &*catalog.depots[id as usize].name));
        // The reasons for a depot's other alarms may name any of its sensors.
        select(&record, page.after, |trouble| match trouble {
            Trouble::Breached(row) | Trouble::PossiblyBreached(row) => scope.has_row(&catalog, &row.query, &row.group),
            Trouble::Stale(depot) => depots.contains(&**depot),
            _ => false,
        })
    };
    viewer.scan(&root, own).await.map(Json)
}
