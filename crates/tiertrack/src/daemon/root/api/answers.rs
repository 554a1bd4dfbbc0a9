//! The answers, once or as a stream.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequestParts, Query, State};
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use tiertrack_protocol::answers::Answers;
use tiertrack_root::{Selection, SelectionError};
use utoipa::IntoParams;

use super::{Refusal, ScopedViewer, Viewer};
use crate::daemon::root::Root;
use crate::daemon::root::events::{Coding, Envelope, Piece};
use crate::daemon::root::frame::{Edition, Format, Frame, Seen, SourceDetail};
use crate::daemon::root::memory::Lease;
use crate::http::ApiError;

/// A change that took this long to make is not sent: the root may have been paused meanwhile. The next is allowed twice
/// as long, since it may be the size of the fleet that takes the time.
const TOO_OLD: Duration = Duration::from_secs(1);

#[derive(Default, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Wanted {
    /// A query's name. Repeat it for several, or leave it out for all.
    #[param(value_type = Option<Vec<String>>)]
    query: BTreeSet<String>,
    /// A depot's name, which may be repeated. Only these are in `sources`, and only rows that they can contribute to are shown.
    /// Unless queries are named, those are the rows of the queries that group by `depot`.
    #[param(value_type = Option<Vec<String>>)]
    depot: BTreeSet<String>,
    /// With `false`, `sources` is empty.
    sources: Option<bool>,
    /// With `false`, `answers` is empty.
    answers: Option<bool>,
    /// With `true`, there is also a `summary` of the sources.
    summary: Option<bool>,
    /// A source names at most so many sensors in `silent`, and counts the rest in `more_silent`.
    most_silent: Option<usize>,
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
            let flag = || value.parse().map_err(|_| ApiError::bad_request(format!("`{key}` must be true or false")));
            match key.as_str() {
                "sources" => wanted.sources = Some(flag()?),
                "answers" => wanted.answers = Some(flag()?),
                "summary" => wanted.summary = Some(flag()?),
                "most_silent" => {
                    let most = value.parse().map_err(|_| ApiError::bad_request("`most_silent` must be a whole number"));
                    wanted.most_silent = Some(most?);
                }
                "depot" => drop(wanted.depot.insert(value)),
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
    async fn selection(&self, root: &Root, viewer: &Viewer) -> Result<Selection, ApiError> {
        root.be_caught_up().await?;
        let scope = viewer.scope(root).await?.map(|(_, scope)| scope);
        let depots = (!self.depot.is_empty()).then(|| self.depot.iter().cloned().collect());
        Ok(Selection {
            queries: self.edition().queries.map(Vec::from_iter),
            depots,
            from: self.from,
            to: self.to,
            scope,
        })
    }

    fn edition(&self) -> Edition {
        let queries = match self.answers {
            Some(false) => Some(BTreeSet::new()),
            _ => Some(self.query.clone()).filter(|names| !names.is_empty()),
        };
        let detail = SourceDetail {
            has_sources: self.sources != Some(false),
            has_summary: self.summary == Some(true),
            most_silent: self.most_silent.unwrap_or(usize::MAX),
        };
        Edition { queries, detail }
    }

    /// A frame that has every query named.
    async fn first_frame(&self, root: &Root, viewer: &Viewer, selection: &Selection) -> Result<Arc<Frame>, ApiError> {
        let frame = root.frame(selection, viewer.since, viewer.sure).await?;
        let shown = frame.seen.shown.get()?;
        let exists = |name: &&String| shown.answers.iter().any(|answer| answer.query == **name);
        if let Some(name) = self.edition().queries.iter().flatten().find(|name| !exists(name)) {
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
    ScopedViewer(viewer): ScopedViewer,
    wanted: Wanted,
    request: HeaderMap,
) -> Result<Response, ApiError> {
    let accepts_csv = request.get(ACCEPT).is_some_and(|types| types.as_bytes().starts_with(b"text/csv"));
    let as_csv = wanted.format.as_ref().map_or(accepts_csv, |format| format == "csv");
    let content_type = if as_csv { "text/csv; charset=utf-8" } else { "application/json" };
    let headers = [(CONTENT_TYPE, content_type), (CACHE_CONTROL, "no-store")];
    let selection = wanted.selection(&root, &viewer).await?;
    if as_csv || wanted.from.is_some() || wanted.to.is_some() {
        return Ok(
            (headers, Body::from_stream(root.history(selection, wanted.edition(), as_csv).await?)).into_response()
        );
    }
    let frame = wanted.first_frame(&root, &viewer, &selection).await?;
    let parts = frame.write(None, &wanted.edition(), Format::Json).await?.map(|piece| piece.bytes.clone());
    let length = parts[0].get()?.len() + parts[1].get()?.len();
    Ok((headers, [(CONTENT_LENGTH, length)], Body::from_stream(stream::iter(parts).flat_map(Lease::slices)))
        .into_response())
}

/// The answers as server-sent events.
///
/// First a `snapshot`, then five `change` events a second, holding only the sources and rows that changed. With `depot`, or a limited token, there is one. A change
/// may also have `deleted` (queries) and `retired` (sources), and in an answer `replaced` (forget its earlier rows) and
/// `dropped_windows`. The stream ends when this root cannot be sure of its answers, the token is revoked or its depots change, or
/// the client has fallen so far behind that the root needs the memory.
/// It is compressed for a client that accepts gzip.
#[utoipa::path(get, path = "/api/v1/answers/stream", operation_id = "stream_answers", params(Wanted),
    responses((status = 200, content_type = "text/event-stream", body = Answers), (status = "default", body = Refusal)))]
pub(super) async fn stream(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
    wanted: Wanted,
    request: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    let selection = wanted.selection(&root, &viewer).await?;
    let (frame, coding) = (wanted.first_frame(&root, &viewer, &selection).await?, Coding::accepted(&request));
    let (mut envelope, header) = Envelope::open(coding);
    let first = envelope.add_all(frame.write(None, &wanted.edition(), Format::Event(coding)).await?);
    let screen = Screen { root, viewer, wanted, selection, seen: frame.seen.clone(), envelope };
    let changes = stream::unfold(Some(screen), async |screen| {
        let mut screen = screen?;
        Some(match screen.next_change().await {
            Ok(pieces) => (screen.envelope.add_all(pieces).left_stream(), Some(screen)),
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
    selection: Selection,
    seen: Seen,
    envelope: Envelope,
}

impl Screen {
    async fn next_change(&mut self) -> Result<[Arc<Piece>; 2], ApiError> {
        let (selection, mut too_old) = (&mut self.selection, TOO_OLD);
        loop {
            let Viewer { since, sure, .. } = self.viewer.renew(&self.root, self.root.feed.next_beat(selection)).await?;
            if let Some((_, scope)) = self.viewer.scope(&self.root).await?
                && selection.scope.replace(scope.clone()).is_some_and(|old| old.depots() != scope.depots())
            {
                return Err(ApiError::unavailable("this token's depots have changed; connect again"));
            }
            let frame = self.root.frame(selection, since, sure).await?;
            let pieces =
                frame.write(Some(&self.seen), &self.wanted.edition(), Format::Event(self.envelope.coding)).await?;
            if frame.asked.elapsed() < too_old {
                self.seen = frame.seen.clone();
                return Ok(pieces);
            }
            too_old *= 2;
        }
    }
}
