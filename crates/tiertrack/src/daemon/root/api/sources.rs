//! Finding a few sources in a large fleet.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use tiertrack_protocol::answers::Source;
use tiertrack_root::{Selection, Sources};
use utoipa::{IntoParams, ToSchema};

use super::{Refusal, ScopedViewer};
use crate::daemon::root::Root;
use crate::daemon::root::feed::refusal;
use crate::daemon::sensors::{MOST_WORDS, words};
use crate::http::ApiError;

const USUAL_LIMIT: usize = 500;
const MOST_LISTED: usize = 5000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Search {
    /// Up to 16 words that must each occur in the name of a depot, its hub or its home. Case is ignored.
    search: Option<String>,
    /// Only the depots whose home is this hub.
    home: Option<String>,
    /// The `next` of the page before.
    after: Option<String>,
    /// The most to list: 500 by default, and up to 5,000.
    limit: Option<usize>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct SourceList {
    version: u64,
    time: i64,
    sources: Vec<Source>,
    /// How many were found, on all pages.
    total: usize,
    next: Option<String>,
}

fn find(all: &Sources, named: &BTreeSet<String>, search: &Search) -> Result<SourceList, ApiError> {
    let words = words(search.search.as_deref().unwrap_or(""));
    let found = all.find(|depot, hub, home| {
        let columns = [("depot", depot), ("hub", hub), ("home", home)];
        (named.is_empty() || named.contains(depot))
            && search.home.as_ref().is_none_or(|it| it == home)
            && words.iter().all(|word| columns.iter().any(|(column, text)| word.is_in(column, text)))
    });
    let unknown = || ApiError::bad_request("`after` must be the `next` of an earlier page");
    let after = search.after.as_ref().map(|name| all.id_of(name).ok_or_else(unknown)).transpose()?;
    let rest = &found[found.partition_point(|&id| Some(id) <= after)..];
    let sources = Vec::from_iter(rest.iter().take(search.limit.unwrap_or(USUAL_LIMIT)).map(|&id| all.source(id)));
    let next = sources.last().filter(|_| sources.len() < rest.len()).map(|last| last.depot.to_string());
    Ok(SourceList { version: all.version(), time: all.time(), sources, total: found.len(), next })
}

/// Some of the answers' `sources`, a page at a time.
#[utoipa::path(get, path = "/api/v1/sources", operation_id = "list_sources",
    params(Search, ("depot" = Option<Vec<String>>, Query, description = "Only the depot of this name. Repeat it for several.")),
    responses((status = 200, body = SourceList), (status = "default", body = Refusal)))]
pub(super) async fn list(
    State(root): State<Root>,
    ScopedViewer(viewer): ScopedViewer,
    Query(search): Query<Search>,
    Query(pairs): Query<Vec<(String, String)>>,
) -> Result<Json<SourceList>, ApiError> {
    if search.search.as_ref().is_some_and(|words| words.split_whitespace().count() > MOST_WORDS) {
        return Err(ApiError::bad_request(format!("search for up to {MOST_WORDS} words")));
    } else if search.limit > Some(MOST_LISTED) {
        return Err(ApiError::bad_request(format!("`limit` may be up to {MOST_LISTED}; use `after` for the rest")));
    }
    root.be_caught_up().await?;
    let named = pairs.into_iter().filter(|(key, _)| key == "depot").map(|(_, name)| name).collect();
    let scope = viewer.scope(&root).await?.map(|(_, scope)| scope);
    let (reader, no_rows) = (root.clone(), Selection { queries: Some(Vec::new()), scope, ..Selection::default() });
    let snapshot = root.read(move |state| reader.read_for_answer(state, &no_rows)).await.map_err(refusal)?;
    viewer.scan(&root, move || find(snapshot.sources(), &named, &search)).await?.map(Json)
}
