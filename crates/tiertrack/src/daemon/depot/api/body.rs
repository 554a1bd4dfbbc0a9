//! From a request's body to a parsed batch, within limits on size, time and memory.

use std::io::Read;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::header::CONTENT_ENCODING;
use flate2::read::MultiGzDecoder;
use futures_util::StreamExt;
use ring::digest::{SHA256, digest};
use tiertrack_depot::IntakeError;
use tiertrack_intake::parse::{BadBody, Batch, RequestKey, excerpt};

use super::Api;
use super::access::MaySend;
use super::budget::{Account, FREE};
use crate::daemon::depot::gateways::KeyUse;
use crate::http::ApiError;

/// Before and after unzipping. It has room for 100,000 readings of 335 bytes each.
pub const MAX_BODY: usize = 32 << 20;
/// Even a client that keeps trickling gives its memory back after this long.
const DEADLINE: Duration = Duration::from_secs(120);

/// The request's `Idempotency-Key`.
pub fn key_of(request: &Request) -> Option<&[u8]> {
    request.headers().get("idempotency-key").map(|key| key.as_bytes()).filter(|key| !key.is_empty())
}

pub async fn read_batch(
    api: &Api,
    request: Request,
    parse: impl FnOnce(&[u8]) -> Result<Batch, BadBody> + Send + 'static,
) -> Result<(Batch, Account), ApiError> {
    let zipped = match request.headers().get(CONTENT_ENCODING).map(|name| name.as_bytes().to_ascii_lowercase()) {
        None => false,
        Some(name) if name == b"identity" => false,
        Some(name) if name == b"gzip" => true,
        Some(_) => return Err(ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "send the body plain or as gzip")),
    };
    let key = key_of(&request).map(|key| u128::from_le_bytes(hash(key)));
    let mut account = api.budget.open_account();
    let late = |_| ApiError::new(StatusCode::REQUEST_TIMEOUT, "the body took too long to arrive");
    let (mut head, body) = request.into_parts();
    let bytes = tokio::time::timeout(DEADLINE, receive(body, &mut account)).await.map_err(late)??;

    let quick = !zipped && bytes.len() <= FREE;
    let work = move || {
        let bytes = if zipped { unzip(&bytes)? } else { bytes };
        let mut parsed = parse(&bytes).map_err(|bad| (bad, excerpt(&bytes)));
        if let (Ok(batch), Some(key)) = (parsed.as_mut(), key) {
            batch.key = Some(RequestKey { key, body: u64::from_le_bytes(hash(&bytes)) });
        }
        account.hold(parsed.as_ref().map_or(0, Batch::bytes))?;
        Ok::<_, ApiError>((parsed, account))
    };
    let outcome = if quick { work() } else { api.task.background.run(work).await };
    MaySend::from_request_parts(&mut head, api).await?;
    match outcome? {
        (Ok(batch), account) => check_key(api, &batch).await.map(|()| (batch, account)),
        (Err((BadBody::TooMany, _)), _) => Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, BadBody::TooMany)),
        (Err((bad, excerpt)), _) => {
            let why = format!("{:.300}", bad.to_string());
            api.task.note_malformed(why.clone(), excerpt).await;
            Err(ApiError::bad_request(why))
        }
    }
}

async fn check_key(api: &Api, batch: &Batch) -> Result<(), ApiError> {
    let Some(key) = batch.key else { return Ok(()) };
    if let KeyUse::OtherBody = api.task.look_up(key, batch.may_be_redated()).await? {
        let sensor = batch.iter().flatten().next().map_or("", |reading| reading.sensor);
        api.task.note_malformed(IntakeError::KeyTaken.to_string(), format!("a request for {sensor}")).await;
        return Err(IntakeError::KeyTaken.into());
    }
    Ok(())
}

fn hash<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    *digest(&SHA256, bytes).as_ref().first_chunk().expect("SHA-256 is long enough")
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
