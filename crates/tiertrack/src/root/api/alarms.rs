//! The alarms that stand, and those that stood lately.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem::discriminant;

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tiertrack_protocol::root::{Alarms, Description, Episode, Subject, Trouble};
use utoipa::ToSchema;

use super::{Refusal, Viewer};
use crate::root::Root;

const MOST_CLEARED: usize = 200;

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct AlarmList {
    /// The gravest kind first, and then the newest. A row that is `breached` is not also listed as `possibly_breached`.
    pub active: Vec<Alarm>,
    /// The last 200 of the past week, newest first, and only the latest of each subject and kind.
    pub cleared: Vec<Alarm>,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
pub(crate) struct Alarm {
    /// Such as `breached` or `stale`. Its subject is a `query` and `group`, a `depot`, a `hub` or a `root`.
    pub kind: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub query: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group: Option<BTreeMap<String, String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub depot: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hub: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub root: Option<String>,
    pub raised_at: i64,
    pub cleared_at: Option<i64>,
    /// What was seen when it was raised.
    pub reason: String,
}

fn describe((trouble, episode): (&Trouble, &Episode)) -> Alarm {
    let Description { kind, subject, .. } = trouble.describe();
    let Episode { raised_at, cleared_at, reason } = episode.clone();
    let alarm = Alarm { kind: kind.into(), raised_at, cleared_at, reason, ..Alarm::default() };
    match subject {
        Subject::Row(row) => Alarm { query: Some(row.query.clone()), group: Some(row.group.clone()), ..alarm },
        Subject::Depot(name) => Alarm { depot: Some(name.into()), ..alarm },
        Subject::Hub(name) => Alarm { hub: Some(name.into()), ..alarm },
        Subject::Root(name) => Alarm { root: Some(name.into()), ..alarm },
    }
}

fn select(alarms: &Alarms) -> AlarmList {
    let is_implied = |trouble: &Trouble| match trouble {
        Trouble::PossiblyBreached(row) => alarms.get(&Trouble::Breached(row.clone())).is_some_and(Episode::stands),
        _ => false,
    };
    let (mut active, mut cleared): (Vec<_>, Vec<_>) = alarms.iter().partition(|(_, episode)| episode.stands());
    let same_kind = |a: &(&Trouble, _), b: &(&Trouble, _)| discriminant(a.0) == discriminant(b.0);
    active.chunk_by_mut(same_kind).for_each(|kind| kind.sort_by_key(|(_, episode)| Reverse(episode.raised_at)));
    cleared.sort_by_key(|(_, episode)| Reverse(episode.cleared_at));
    AlarmList {
        active: active.into_iter().filter(|(trouble, _)| !is_implied(trouble)).map(describe).collect(),
        cleared: cleared.into_iter().take(MOST_CLEARED).map(describe).collect(),
    }
}

/// The alarms, which are the same at every root.
#[utoipa::path(get, path = "/api/v1/alarms", operation_id = "list_alarms",
    responses((status = 200, body = AlarmList), (status = "default", body = Refusal)))]
pub(super) async fn list(State(root): State<Root>, _: Viewer) -> Json<AlarmList> {
    Json(root.read(|state| select(state.alarms())).await)
}
