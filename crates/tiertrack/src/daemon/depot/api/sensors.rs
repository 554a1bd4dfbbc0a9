//! What else the page needs of a depot: who is asking, whether the roots are hearing it, and its sensors' readings.

use axum::Json;
use axum::extract::{Query, State};
use serde::Serialize;
use tiertrack_depot::Listing;
use tiertrack_protocol::inquiry::{History, LONGEST_HISTORY, MOST_SAMPLES, Point, Sample, Unit, Units};
use utoipa::ToSchema;

use super::Api;
use super::access::Visitor;
use crate::daemon::excursions::units;
use crate::daemon::root::api::access::Caller;
use crate::daemon::sensors::{AppliedRule, Search, SensorList, Stretch};
use crate::http::ApiError;

/// Show the name and role of the token that asks
#[utoipa::path(get, path = "/api/v1/whoami", responses((status = 200, body = Caller)))]
pub async fn whoami(State(api): State<Api>, Visitor { token, .. }: Visitor) -> Json<Caller> {
    let (ends_at, time) = (token.ends_at, api.task.token_time());
    Json(Caller { name: token.name.unwrap_or_default(), role: token.role, only: token.only, ends_at, time })
}

#[derive(Serialize, ToSchema)]
pub struct Uplink {
    depot: String,
    /// By the depot's clock.
    time: i64,
    /// The hub that it is reporting to.
    hub: Option<String>,
    /// Whether the roots are known to have nearly all that it has logged.
    is_heard: bool,
    /// How far they are known to cover it, since it started.
    covered_to: Option<i64>,
    /// How many of the notes that were made here they have yet to take.
    unsent_notes: usize,
}

/// Show whether the control room is hearing this depot
#[utoipa::path(get, path = "/api/v1/uplink", responses((status = 200, body = Uplink)))]
pub async fn uplink(State(api): State<Api>, visitor: Visitor) -> Result<Json<Uplink>, ApiError> {
    let (listing, status) = (visitor.listing()?, api.task.status().await);
    Ok(Json(Uplink {
        depot: listing.depot.to_string(),
        time: api.task.date(),
        hub: status.hub,
        is_heard: status.is_heard,
        covered_to: status.confirmed,
        unsent_notes: listing.unsent_notes(),
    }))
}

/// List this depot's sensors, with their labels and rules
#[utoipa::path(get, path = "/api/v1/sensors", operation_id = "list_sensors", params(Search),
    responses((status = 200, body = SensorList)))]
pub async fn list(visitor: Visitor, Query(search): Query<Search>) -> Result<Json<SensorList>, ApiError> {
    let (listing, mut finder) = (visitor.listing()?, search.finder()?);
    let labels = listing.labels();
    for sensor in listing.working_sensors() {
        let rules =
            || listing.rules_of(sensor).map(|(it, holds)| AppliedRule::new(&it.name, &it.unit, holds)).collect();
        finder.offer((&listing.depot, listing.name_of(sensor)), || labels(sensor).into_iter(), rules);
    }
    Ok(Json(finder.list))
}

#[derive(Serialize, ToSchema)]
pub struct Latest {
    #[serde(flatten)]
    units: Units,
    /// The sensors that have not read for longer than they should.
    silent: Vec<String>,
}

/// Show each sensor's last reading
#[utoipa::path(get, path = "/api/v1/latest", operation_id = "get_latest", responses((status = 200, body = Latest)))]
pub async fn latest(State(api): State<Api>, visitor: Visitor) -> Result<Json<Latest>, ApiError> {
    let (listing, mut lasts) = (visitor.listing()?, api.task.last_readings().await);
    lasts.retain(|it| listing.shows(it.sensor));
    for former in lasts.iter_mut().filter(|it| !listing.shows(it.logged_under)) {
        (former.reading, former.is_silent) = (None, true);
    }
    let name = |no| listing.name_of(no).to_owned();
    let unit = |it: &tiertrack_depot::LastReading| {
        let (depot, reading) = (listing.depot.to_string(), it.reading?);
        Some(Unit { depot, sensor: name(it.sensor), value: units(reading.value), time: reading.time })
    };
    let units = Units { units: lasts.iter().filter_map(unit).collect(), unreachable: Vec::new(), truncated: false };
    Ok(Json(Latest { units, silent: lasts.iter().filter(|it| it.is_silent).map(|it| name(it.sensor)).collect() }))
}

/// Show one sensor's readings, folded into equal stretches
#[utoipa::path(get, path = "/api/v1/history", operation_id = "get_history", params(Stretch),
    responses((status = 200, body = History)))]
pub async fn history(
    State(api): State<Api>,
    visitor: Visitor,
    Query(stretch): Query<Stretch>,
) -> Result<Json<History>, ApiError> {
    let (listing, (from, to, points)): (&Listing, _) = (visitor.listing()?, stretch.as_of(api.task.date()));
    if !(0..=LONGEST_HISTORY).contains(&to.saturating_sub(from)) || !(1..=MOST_SAMPLES).contains(&points) {
        return Err(ApiError::bad_request(format!("ask for up to 31 days, in 1 to {MOST_SAMPLES} points")));
    }
    let missing = ApiError::not_found(format!("there is no sensor named {:.60} at this depot", stretch.sensor));
    if !listing.shows_named(&stretch.sensor) {
        return Err(missing);
    }
    let (samples, incomplete) =
        api.task.history((stretch.sensor, visitor.token.only.clone()), (from, to), points).await?.ok_or(missing)?;
    let point = |it: Sample| Point { time: it.time, min: units(it.least), max: units(it.greatest) };
    let (depot, points) = (listing.depot.to_string(), samples.into_iter().map(point).collect());
    Ok(Json(History { depot, points, unreachable: Vec::new(), incomplete }))
}
