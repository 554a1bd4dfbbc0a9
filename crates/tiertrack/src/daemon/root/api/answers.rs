//! The answers, once or as a stream.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequestParts, Query, State};
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_ENCODING, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use tiertrack_protocol::answers::Answers;
use tiertrack_root::{Selection, SelectionError};
use utoipa::IntoParams;

use super::{Refusal, Viewer, leased};
use crate::daemon::root::Root;
use crate::daemon::root::change::Names;
use crate::daemon::root::events::{Coding, Envelope, Piece};
use crate::daemon::root::feed::{Frame, Seen};
use crate::http::ApiError;

/// A change that took this long to make is not sent: the root may have been paused meanwhile. The next is allowed twice
/// as long, since it may be the size of the fleet that takes the time.
const TOO_OLD: Duration = Duration::from_secs(1);

#[derive(Default, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Wanted {
    /// A query's name. Repeat it for several, or leave it out for all.
    #[param(value_type = Option<Vec<String>>)]
    query: Names,
    /// Show the windows that start at this time or later, instead of the current one and the two before.
    from: Option<i64>,
    /// Show no window that starts later than this.
    to: Option<i64>,
    /// `csv` gives a snapshot's rows as CSV, as `Accept: text/csv` does.
    format: Option<String>,
}

impl FromRequestParts<Root> for Wanted {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &Root) -> Result<Self, ApiError> {
        let Query(pairs) = Query::<Vec<(String, String)>>::try_from_uri(&parts.uri).map_err(ApiError::bad_request)?;
        let mut wanted = Self::default();
        for (key, value) in pairs {
            let time =
                || value.parse().map_err(|_| ApiError::bad_request(format!("`{key}` must be Unix milliseconds")));
            match key.as_str() {
                "query" => drop(wanted.query.insert(value)),
                "from" => wanted.from = Some(time()?),
                "to" => wanted.to = Some(time()?),
                "format" if ["csv", "json"].contains(&&*value) => wanted.format = Some(value),
                "format" => return Err(ApiError::bad_request("`format` must be csv or json")),
                _ => {}
            }
        }
        Ok(wanted)
    }
}

impl Wanted {
    fn selection(&self) -> Selection {
        let queries = (!self.query.is_empty()).then(|| self.query.iter().cloned().collect());
        Selection { queries, from: self.from, to: self.to }
    }

    /// A frame that has every query named.
    async fn first_frame(&self, root: &Root, viewer: &Viewer) -> Result<Arc<Frame>, ApiError> {
        let frame = root.frame(&self.selection(), viewer.since, viewer.sure).await?;
        let answers = frame.seen.answers.get()?;
        let exists = |name: &&String| answers.answers.iter().any(|answer| answer.query == **name);
        if let Some(name) = self.query.iter().find(|name| !exists(name)) {
            return Err(ApiError::not_found(SelectionError::UnknownQuery(name.clone())));
        }
        Ok(frame)
    }
}

/// One consistent snapshot of the answers.
#[utoipa::path(get, path = "/api/v1/answers", operation_id = "get_answers", params(Wanted),
    responses((status = 200, content((Answers = "application/json"), (String = "text/csv"))), (status = "default", body = Refusal)))]
pub(super) async fn snapshot(
    State(root): State<Root>,
    viewer: Viewer,
    wanted: Wanted,
    request: HeaderMap,
) -> Result<Response, ApiError> {
    let accepts_csv = request.get(ACCEPT).is_some_and(|types| types.as_bytes().starts_with(b"text/csv"));
    let as_csv = wanted.format.as_ref().map_or(accepts_csv, |format| format == "csv");
    let content_type = if as_csv { "text/csv; charset=utf-8" } else { "application/json" };
    let headers = [(CONTENT_TYPE, content_type), (CACHE_CONTROL, "no-store")];
    if as_csv || wanted.from.is_some() || wanted.to.is_some() {
        return Ok((headers, Body::from_stream(root.history(wanted.selection(), as_csv).await?)).into_response());
    }
    let frame = wanted.first_frame(&root, &viewer).await?;
    Ok((headers, leased(root.feed.json(&frame, &wanted.query).await?)?).into_response())
}

/// The answers as server-sent events.
///
/// First a `snapshot`, then five `change` events a second, holding only the sources and rows that changed. A change
/// may also have `deleted` (queries) and `retired` (sources), and in an answer `replaced` (forget its earlier rows) and
/// `dropped_windows`. The stream ends when this root cannot be sure of its answers, the token is revoked, or
/// the client has fallen so far behind that the root needs the memory.
/// It is compressed for a client that accepts gzip.
#[utoipa::path(get, path = "/api/v1/answers/stream", operation_id = "stream_answers", params(Wanted),
    responses((status = 200, content_type = "text/event-stream", body = Answers), (status = "default", body = Refusal)))]
pub(super) async fn stream(
    State(root): State<Root>,
    viewer: Viewer,
    wanted: Wanted,
    request: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    let (frame, coding) = (wanted.first_frame(&root, &viewer).await?, Coding::accepted(&request));
    let (mut envelope, header) = Envelope::open(coding);
    let first = envelope.add(&*root.feed.event(&frame, None, &wanted.query, coding).await?).slices();
    let screen = Screen { root, viewer, wanted, seen: frame.seen.clone(), envelope };
    let changes = stream::unfold(Some(screen), async |screen| {
        let mut screen = screen?;
        Some(match screen.next_change().await {
            Ok(piece) => (screen.envelope.add(&piece).slices().left_stream(), Some(screen)),
            Err(_) => (stream::iter([Ok(screen.envelope.close())]).right_stream(), None),
        })
    });
    let body = Body::from_stream(stream::iter([Ok(header)]).chain(first).chain(changes.flatten()));
    let headers = [(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-store")];
    Ok((headers, (coding == Coding::Gzip).then_some([(CONTENT_ENCODING, "gzip")]), body))
}

struct Screen {
    root: Root,
    viewer: Viewer,
    wanted: Wanted,
    seen: Seen,
    envelope: Envelope,
}

impl Screen {
    async fn next_change(&mut self) -> Result<Arc<Piece>, ApiError> {
        let mut too_old = TOO_OLD;
        loop {
            let Viewer { since, sure, .. } = self.viewer.renew(&self.root, self.root.feed.next_beat()).await?;
            let frame = self.root.frame(&self.wanted.selection(), since, sure).await?;
            let piece =
                self.root.feed.event(&frame, Some(&self.seen), &self.wanted.query, self.envelope.coding).await?;
            if frame.asked.elapsed() < too_old {
                self.seen = frame.seen.clone();
                return Ok(piece);
            }
            too_old *= 2;
        }
    }
}
