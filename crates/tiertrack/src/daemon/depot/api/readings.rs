//! `/api/v1/readings`: into the log, and back out.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequestParts, Query, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use serde::{Deserialize, Serialize};
use tiertrack_depot::Origin;
use tiertrack_intake::Delivery;
use tiertrack_intake::parse::BadBody;
use utoipa::{IntoParams, ToSchema};

use super::access::{MayRead, MayRescue, MaySend};
use super::body::{Logged, Source};
use super::budget::Account;
use super::{Api, body};
use crate::daemon::depot::csv::{Csv, Selection};
use crate::http::ApiError;

/// Each export holds one segment and one batch: under 1 MB as a rule.
pub const EXPORTS: usize = 32;
/// How long one more export waits for its turn.
const EXPORT_WAIT: Duration = Duration::from_secs(10);
/// No rejection takes more of a receipt.
const REJECTION_BYTES: usize = 192;

/// Describes the body for OpenAPI. The parser reads the same fields as raw text.
#[derive(Serialize, ToSchema)]
struct Reading {
    #[schema(example = "s17")]
    sensor: String,
    /// Unix milliseconds. With an `Idempotency-Key` it may be left out, for the time of arrival.
    #[schema(example = 1_798_963_200_000_i64)]
    time: i64,
    /// Rounded to 0.001.
    #[schema(minimum = -1e9, maximum = 1e9, example = 4.25)]
    value: f64,
}

#[derive(Default, Serialize, ToSchema)]
pub struct Receipt {
    /// The log time of what was added, or null if nothing was.
    logged_at: Option<i64>,
    /// Once the depot's source has this `log`, and its `covered_to` has reached `through`, all that was accepted or a duplicate has
    /// counted. It changes at each start. If the source has another, send the batch again.
    #[schema(example = "5eed0c1a")]
    log: String,
    through: i64,
    /// The version of the fleet that the batch was logged under.
    fleet: u32,
    accepted: usize,
    duplicate: usize,
    /// How many are kept, but cannot be judged yet. There is no need to send them again.
    pending: usize,
    rejected: Vec<Rejection>,
    /// What a mapping passed over, if anything.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    unused: BTreeSet<String>,
}

/// Describes the header for OpenAPI.
#[derive(Serialize, IntoParams)]
#[into_params(parameter_in = Header)]
pub struct Key {
    /// Makes the request count once however often it is sent, even if its readings have no times.
    #[serde(rename = "Idempotency-Key")]
    key: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Sending {
    /// They are from the dump of a log. With an administrator's token, those of a sensor that has since been retired or moved are then kept as pending, and not rejected.
    #[serde(default)]
    rescued: bool,
    /// They are old readings from a file. An excursion of theirs that ended before its sensor was in the fleet then pages nobody.
    #[serde(default)]
    history: bool,
}

#[derive(Serialize, ToSchema)]
struct Rejection {
    index: usize,
    reason: String,
}

/// Log a batch of readings
///
/// Returns once they are on disk. Sending a batch again is safe.
#[utoipa::path(post, path = "/api/v1/readings", params(Key, Sending), request_body = Vec<Reading>, responses(
    (status = 200, body = Receipt),
    (status = 400, description = "The body is not a JSON array"),
    (status = 413, description = "Over 32 MiB or 250,000 readings"),
    (status = 422, description = "The `Idempotency-Key` has come with another body"),
    (status = 429, description = "Busy with other large batches"),
    (status = 503, description = "The log is empty or the clock does not fit it, and the depot has not yet reached the root"),
    (status = 507, description = "The disk is full. Nothing was logged"),
))]
pub async fn post(
    State(api): State<Api>,
    (_, MayRescue(may_rescue)): (MaySend, MayRescue),
    Query(sending): Query<Sending>,
    request: Request,
) -> Result<impl IntoResponse, ApiError> {
    let origin = if sending.rescued && may_rescue { Origin::Rescued } else { Origin::Gateway };
    let parse = move |(body, key, _): Source| {
        let mut delivery = Delivery::of_readings(body, key)?;
        (delivery.origin, delivery.is_history) = (origin, sending.history);
        Ok(delivery)
    };
    log_with_receipt(&api, request, parse).await
}

pub async fn log_with_receipt(
    api: &Api,
    request: Request,
    parse: impl Fn(Source) -> Result<Delivery, BadBody> + Send + Sync + 'static,
) -> Result<Response, ApiError> {
    let Logged { delivery, receipt, account } = body::log(api, request, parse, room_with_receipt).await?;
    let (is_repeatable, unused) = (delivery.may_be_sent_again(), delivery.batch.extras.clone());
    drop(delivery);
    let receipt = Receipt {
        logged_at: receipt.logged_at,
        log: receipt.log.to_string(),
        through: receipt.through,
        fleet: receipt.fleet,
        accepted: receipt.accepted,
        duplicate: receipt.duplicate,
        pending: receipt.pending,
        rejected: receipt.rejected.into_iter().map(|(index, reason)| Rejection { index, reason }).collect(),
        unused,
    };
    Ok(([(CONTENT_TYPE, "application/json")], reply(receipt, account, is_repeatable)?).into_response())
}

/// Readings without a time would count twice if they were sent again, so a batch that has any is refused now or never.
fn room_with_receipt(delivery: &Delivery) -> usize {
    let receipt = if delivery.may_be_sent_again() { 0 } else { (delivery.batch.iter().len() + 1) * REJECTION_BYTES };
    delivery.bytes().max(receipt)
}

fn reply(receipt: Receipt, account: Account, is_repeatable: bool) -> Result<Bytes, ApiError> {
    let encode = |receipt: &Receipt| serde_json::to_vec(receipt).map_err(ApiError::internal);
    match account.hold_reply(encode(&receipt)?) {
        Err(_) if receipt.accepted > 0 && !is_repeatable => encode(&receipt).map(Bytes::from),
        // A 4xx promises that nothing changed.
        Err(_) if receipt.accepted > 0 => {
            Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "logged, but too busy for the receipt; send it again"))
        }
        outcome => outcome,
    }
}

/// Stream the log as CSV
///
/// In log order, under the header `logged_at,sensor,time,value`. If the log turns out to be damaged, the response is
/// broken off, never ended as if complete. The depot then repairs the damage or sets it aside, so try again.
#[utoipa::path(get, path = "/api/v1/readings", params(Selection), responses(
    (status = 200, body = String, content_type = "text/csv"),
    (status = 429, description = "Too many exports are running"),
    (status = 503, description = "Some of those log times are still being fetched from a hub"),
))]
pub async fn get(
    State(api): State<Api>,
    _: MayRead,
    head: Parts,
    Query(selection): Query<Selection>,
) -> Result<impl IntoResponse, ApiError> {
    let turn = tokio::time::timeout(EXPORT_WAIT, api.exports.clone().acquire_owned()).await;
    let turn = turn.map_err(|_| ApiError::new(StatusCode::TOO_MANY_REQUESTS, "too many exports are running"))?;
    let (reader, layout) = api.task.reader(selection.log_times()).await?;
    let csv = match api.task.background.run(move || Csv::new(&reader, &layout, selection)).await {
        Ok(csv) => csv,
        Err(error) => return Err(ApiError::internal(api.task.report_failure(error).await)),
    };

    let pieces = stream::try_unfold((csv, api, head, turn), async |(mut csv, api, mut head, turn)| {
        MayRead::from_request_parts(&mut head, &api).await.map_err(|refusal| io::Error::other(refusal.message))?;
        let (piece, csv) = api.task.background.run(move || (csv.next().transpose(), csv)).await;
        match piece {
            Ok(piece) => io::Result::Ok(piece.map(|piece| (piece, (csv, api, head, turn)))),
            Err(error) => Err(api.task.report_failure(error).await),
        }
    });
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], Body::from_stream(pieces)))
}

#[cfg(test)]
mod tests {
    use super::super::body::MAX_BODY;
    use super::super::budget::{Budget, FREE};
    use super::*;

    #[test]
    fn a_batch_that_would_count_twice_has_room_for_its_whole_receipt_or_is_refused_before_it_is_logged() {
        let budget = Budget::default();
        let lines = "t1 value=1\n".repeat(500);
        let form = tiertrack_intake::Form::Lines(tiertrack_intake::parse::Precision::Ns);
        let delivery = Delivery::of_request(form, (lines.into(), None), 0, &Default::default()).unwrap();
        let mut uploads = budget.open_account();
        uploads.hold(FREE + 2 * MAX_BODY).unwrap();
        let refusal = budget.open_account().hold(room_with_receipt(&delivery)).unwrap_err();
        assert_eq!(refusal.status, StatusCode::TOO_MANY_REQUESTS);

        let rejected = (1..5000).map(|index| Rejection { index, reason: "unknown sensor".into() }).collect();
        let receipt = Receipt { logged_at: Some(7), accepted: 1, rejected, ..Receipt::default() };
        let sent: serde_json::Value =
            serde_json::from_slice(&reply(receipt, budget.open_account(), false).unwrap()).unwrap();
        assert_eq!(sent["rejected"].as_array().unwrap().len(), 4999);
    }
}
