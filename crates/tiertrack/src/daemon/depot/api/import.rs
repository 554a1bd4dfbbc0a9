//! `/api/v1/import`: a logger's file, for the depot's page. It is read as `tiertrack import` reads it, and logged as one batch.
//!
//! The depot keeps nothing between a preview and the import, so the file comes twice.

use std::io::Cursor;
use std::str::FromStr;

use axum::Json;
use axum::body::Body;
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_ENCODING;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use tiertrack_import::{Choice, Error, Import, Options, Order, Reading, Summary};
use tiertrack_query::{MAX_BATCH, MAX_NAME};
use utoipa::{IntoParams, ToSchema};

use super::access::{MayRescue, MaySend, Visitor};
use super::readings::{self, Receipt, Sending};
use super::{Api, body};
use crate::daemon::excursions::units;
use crate::http::ApiError;

/// Beside the file: its first MiB as cells, and a whole batch of readings.
const WORKING_MEMORY: usize = (16 << 20) + MAX_BATCH * size_of::<Reading>();

/// The options of `tiertrack import`. An empty one is not given.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct Said {
    /// The file has one series of temperatures, which is this sensor's.
    sensor: String,
    /// `COLUMN=NAME`, one to a line.
    column: String,
    /// `TEXT[,TEXT…]=NAME`, one to a line.
    rows: String,
    /// A name or an offset.
    zone: String,
    /// `dmy`, `mdy` or `ymd`.
    dates: String,
    /// `C`, `F` or `K`.
    unit: String,
    /// The column of times.
    time: String,
    /// `first` or `second`.
    repeated_hour: String,
    /// Go by these even if the file states others, and take rows that are unlike as one series.
    overrule: bool,
}

impl Said {
    fn options(&self) -> Result<Options, ApiError> {
        fn all<T: FromStr<Err: std::fmt::Display>>(name: &str, text: &str) -> Result<Vec<T>, ApiError> {
            let parse = |it: &str| it.parse().map_err(|why| ApiError::bad_request(format!("--{name}: {why}")));
            text.lines().map(str::trim).filter(|it| !it.is_empty()).map(parse).collect()
        }
        let choice =
            Choice::new(all("sensor", &self.sensor)?.pop(), all("column", &self.column)?, all("rows", &self.rows)?);
        Ok(Options {
            choice: choice.map_err(ApiError::bad_request)?,
            time: all("time", &self.time)?.pop(),
            zone: all("zone", &self.zone)?.pop(),
            dates: all("dates", &self.dates)?.pop(),
            unit: all("unit", &self.unit)?.pop(),
            repeated_hour: all("repeated-hour", &self.repeated_hour)?.pop(),
            overrule: self.overrule,
        })
    }
}

#[derive(Serialize, ToSchema)]
pub struct Preview {
    sensors: Vec<Previewed>,
    /// What would be passed over or overruled, and the columns, units, zone and order of dates that would be used.
    notes: Vec<String>,
}

#[derive(Serialize, ToSchema)]
struct Previewed {
    sensor: String,
    count: u64,
    first: i64,
    last: i64,
    least: f64,
    greatest: f64,
}

/// Show what a logger's file has, and log nothing
#[utoipa::path(post, path = "/api/v1/import/preview", params(Said), request_body(content = String, content_type = "text/csv"), responses(
    (status = 200, body = Preview),
    (status = 400, description = "It cannot be read without a guess. The error names the line and the option"),
    (status = 413, description = "Over 32 MiB or 250,000 readings"),
))]
pub async fn preview(
    State(api): State<Api>,
    _: MaySend,
    visitor: Visitor,
    Query(said): Query<Said>,
    file: Body,
) -> Result<Json<Preview>, ApiError> {
    let Import { sensors, notes, .. } = read(&api, &visitor, &said, file).await?;
    let show = |Summary { sensor, count, first, last, least, greatest }| Previewed {
        sensor,
        count,
        first,
        last,
        least: units(least),
        greatest: units(greatest),
    };
    Ok(Json(Preview { sensors: sensors.into_iter().map(show).collect(), notes }))
}

/// Log the readings of a logger's file
///
/// Sending it again is safe.
#[utoipa::path(post, path = "/api/v1/import", operation_id = "import", params(Said, Sending),
    request_body(content = String, content_type = "text/csv"), responses(
    (status = 200, body = Receipt),
    (status = 400, description = "As for a preview. Nothing was logged"),
    (status = 413, description = "Over 32 MiB or 250,000 readings"),
))]
pub async fn post(
    State(api): State<Api>,
    may: (MaySend, MayRescue),
    visitor: Visitor,
    (Query(said), sending): (Query<Said>, Query<Sending>),
    request: Request,
) -> Result<impl IntoResponse, ApiError> {
    let (mut head, file) = request.into_parts();
    let import = read(&api, &visitor, &said, file).await?;
    let as_json =
        move || import.readings().collect::<Result<Vec<_>, _>>().map(|it| crate::json_batch::of(&import.sensors, &it));
    let batch = api.task.background.run(as_json).await.map_err(ApiError::internal)?;
    head.headers.remove(CONTENT_ENCODING);
    readings::post(State(api), may, sending, Request::from_parts(head, batch.into())).await
}

async fn read(api: &Api, visitor: &Visitor, said: &Said, file: Body) -> Result<Import, ApiError> {
    let mut account = api.budget.open_account();
    let file = body::receive_in_time(file, &mut account).await?;
    account.hold(file.len() + WORKING_MEMORY)?;
    let options = said.options()?;
    let job = move || (Import::read(Cursor::new(file), &options, Order::NewestFirst, MAX_BATCH as u64), account).0;
    let import = api.task.background.run(job).await.map_err(|error| match error {
        Error::TooMany(_) => ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, format!("{error}; use `tiertrack import`")),
        _ => ApiError::bad_request(error),
    })?;
    let listing = visitor.listing()?;
    match import.sensors.iter().find(|it| !listing.shows_named(&it.sensor)) {
        Some(it) => {
            Err(ApiError::bad_request(format!("there is no sensor named {:.MAX_NAME$} at this depot", it.sensor)))
        }
        None => Ok(import),
    }
}
