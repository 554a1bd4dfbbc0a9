//! From a request's body to the log, within limits on size, time and memory.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{FromRequestParts, Request};
use axum::http::header::CONTENT_ENCODING;
use axum::http::{HeaderValue, StatusCode};
use flate2::read::MultiGzDecoder;
use futures_util::StreamExt;
use tiertrack_depot::{IntakeError, Receipt};
use tiertrack_intake::Delivery;
use tiertrack_intake::parse::{BadBody, excerpt};
use tiertrack_intake::vocabulary::Vocabulary;

use super::Api;
use super::access::MaySend;
use super::budget::{Account, FREE};
use crate::http::ApiError;

/// Before and after unzipping. It has room for 100,000 readings of 335 bytes each.
pub const MAX_BODY: usize = 32 << 20;
/// Even a client that keeps trickling gives its memory back after this long.
const DEADLINE: Duration = Duration::from_secs(120);

/// A request's body and any `Idempotency-Key`, with the present vocabulary.
pub type Source<'a> = (&'a Bytes, Option<&'a [u8]>, &'a Vocabulary);

/// What has become of a request.
pub struct Logged {
    pub delivery: Arc<Delivery>,
    pub receipt: Receipt,
    pub account: Account,
}

/// Reads a request, and logs it. `room` is the memory that its parsed form and its reply need.
pub async fn log(
    api: &Api,
    request: Request,
    parse: impl Fn(Source) -> Result<Delivery, BadBody> + Send + Sync + 'static,
    room: fn(&Delivery) -> usize,
) -> Result<Logged, ApiError> {
    let mut zipped = match request.headers().get(CONTENT_ENCODING).map(|name| name.as_bytes().to_ascii_lowercase()) {
        None => false,
        Some(name) if name == b"identity" => false,
        Some(name) if name == b"gzip" => true,
        Some(_) => return Err(ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "send the body plain or as gzip")),
    };
    let key = request.headers().get("idempotency-key").filter(|key| !key.is_empty()).cloned();
    let mut account = api.budget.open_account();
    let (mut head, body) = request.into_parts();
    let bytes = receive_in_time(body, &mut account).await?;

    let is_quick = !zipped && bytes.len() <= FREE;
    let work = move |bytes: Bytes, is_zipped: bool, vocabulary: Arc<Vocabulary>, mut account: Account| {
        let bytes = if is_zipped { unzip(&bytes)?.into() } else { bytes };
        let parsed =
            parse((&bytes, key.as_ref().map(HeaderValue::as_bytes), &vocabulary)).map_err(|bad| (bad, excerpt(&bytes)));
        account.hold(parsed.as_ref().map_or(0, room))?;
        // Only what is read with the fleet's names may have to be read again.
        let bytes = if parsed.as_ref().is_ok_and(Delivery::may_be_outdated) { bytes } else { Bytes::new() };
        Ok::<_, ApiError>((parsed, bytes, account))
    };
    let (work, mut bytes) = (Arc::new(work), Bytes::from(bytes));
    loop {
        let (work, is_zipped, vocabulary) = (work.clone(), std::mem::take(&mut zipped), api.task.vocabulary());
        let job = move || work(bytes, is_zipped, vocabulary, account);
        let outcome = if is_quick { job() } else { api.task.background.run(job).await };
        MaySend::from_request_parts(&mut head, api).await?;
        let parsed;
        (parsed, bytes, account) = outcome?;
        let delivery = match parsed {
            Ok(delivery) => Arc::new(delivery),
            Err((BadBody::TooMany, _)) => return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, BadBody::TooMany)),
            Err((bad, excerpt)) => {
                let why = format!("{:.300}", bad.to_string());
                api.task.note_malformed(why.clone(), excerpt).await;
                return Err(ApiError::bad_request(why));
            }
        };
        match api.task.take(delivery.clone(), account).await {
            Ok((taken, account)) => return Ok(Logged { delivery, receipt: taken.receipt, account }),
            Err((IntakeError::Outdated, held)) => account = held,
            Err((error, _)) => return Err(error.into()),
        }
    }
}

pub async fn receive_in_time(body: Body, account: &mut Account) -> Result<Vec<u8>, ApiError> {
    let late = |_| ApiError::new(StatusCode::REQUEST_TIMEOUT, "the body took too long to arrive");
    tokio::time::timeout(DEADLINE, receive(body, account)).await.map_err(late)?
}

/// A body that is refused is still read to its end, and dropped: most clients look for the reply only after they have
/// sent everything, and would otherwise see a broken pipe instead of the reason.
async fn receive(body: Body, account: &mut Account) -> Result<Vec<u8>, ApiError> {
    let announced = body.size_hint().lower();
    if announced > 8 * MAX_BODY as u64 {
        return Err(too_large());
    }
    let mut kept = if announced > MAX_BODY as u64 { Err(too_large()) } else { Ok(Vec::new()) };
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|error| ApiError::bad_request(format!("the body was cut short: {error}")))?;
        kept = kept.and_then(|mut bytes| {
            bytes.extend_from_slice(&chunk);
            if bytes.len() > MAX_BODY { Err(too_large()) } else { account.hold(bytes.len()).map(|()| bytes) }
        });
        if kept.is_err() {
            account.hold(0)?;
        }
    }
    kept
}

fn unzip(zipped: &[u8]) -> Result<Vec<u8>, ApiError> {
    let mut bytes = Vec::new();
    let read = MultiGzDecoder::new(zipped).take(MAX_BODY as u64 + 1).read_to_end(&mut bytes);
    read.map_err(|error| ApiError::bad_request(format!("the body is not valid gzip: {error}")))?;
    if bytes.len() > MAX_BODY { Err(too_large()) } else { Ok(bytes) }
}

fn too_large() -> ApiError {
    ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, format!("a body holds at most {} MiB; split it", MAX_BODY >> 20))
}
