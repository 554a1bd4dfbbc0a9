//! Conditional edits of queries and rules, by `If-Match` and `If-None-Match`.
//!
//! A revision is a hash of the text, so every root gives the same one, before and after a restore. The condition is judged on
//! the catalog that a change is tried on, and the replicated state makes the change only if it still has that catalog.

use axum::extract::FromRequestParts;
use axum::http::header::{ETAG, IF_MATCH, IF_NONE_MATCH};
use axum::http::request::Parts;
use axum::http::{HeaderName, StatusCode};
use ring::digest::{SHA256, digest};
use serde::Serialize;
use tiertrack_query::Catalog;
use tiertrack_root::Change;

use crate::http::ApiError;

/// Names the text of a query, with its alarm, or of a rule.
pub(crate) fn revision(text: &impl Serialize) -> String {
    let hash = digest(&SHA256, &serde_json::to_vec(text).expect("a text can be serialised"));
    hash.as_ref()[..8].iter().map(|byte| format!("{byte:02x}")).collect()
}

pub(super) type ETag = [(HeaderName, String); 1];

pub(super) fn etag(revision: &str) -> ETag {
    [(ETAG, format!("\"{revision}\""))]
}

/// The revisions that a request names, where `*` is any. The default always holds.
#[derive(Clone, Default)]
pub(in crate::daemon::root) struct Precondition {
    one_of: Option<Vec<String>>,
    none_of: Option<Vec<String>>,
}

impl<S: Sync> FromRequestParts<S> for Precondition {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let tags = |name: HeaderName| {
            let lines = parts.headers.get_all(&name).iter().map(|line| String::from_utf8_lossy(line.as_bytes()));
            // A proxy that compresses a reply marks its tag as weak.
            let bare = |tag: &str| tag.trim().trim_start_matches("W/").trim_matches('"').to_owned();
            let all = lines.flat_map(|line| Vec::from_iter(line.split(',').map(bare)));
            parts.headers.contains_key(&name).then(|| all.collect())
        };
        Ok(Precondition { one_of: tags(IF_MATCH), none_of: tags(IF_NONE_MATCH) })
    }
}

impl Precondition {
    /// The fleet's revision is its version.
    fn check_fleet(&self, version: &str) -> Result<(), ApiError> {
        if self.one_of.as_ref().is_none_or(|tags| tags.iter().any(|tag| tag == "*" || tag == version)) {
            return Ok(());
        }
        let why = format!("the fleet has been changed since you read it, and is now at version {version}");
        Err(ApiError::new(StatusCode::PRECONDITION_FAILED, format!("{why}; nothing was changed")))
    }

    /// Refuses with 412, unless it holds or `change` would leave things as they are, as when a request is sent again.
    pub fn check(&self, catalog: &Catalog, change: &Change) -> Result<(), ApiError> {
        let of_query = |name| catalog.query(name).map(|(_, query)| revision(&query.text()));
        let of_rule = |name| catalog.rules.named(name).map(|(_, rule)| revision(&rule.text));
        let (kind, name, present, wanted) = match change {
            Change::PutQuery { name, text } => ("query", name, of_query(name), Some(revision(text))),
            Change::DeleteQuery { name } => ("query", name, of_query(name), None),
            Change::PutRule { name, text } => ("rule", name, of_rule(name), Some(revision(text))),
            Change::DeleteRule { name } => ("rule", name, of_rule(name), None),
            Change::PatchFleet(_) => return self.check_fleet(&catalog.fleet_version.to_string()),
            _ => return Ok(()),
        };
        let is_among =
            |tags: &Vec<String>| present.as_ref().is_some_and(|it| tags.iter().any(|tag| tag == "*" || tag == it));
        let why = match &present {
            _ if present == wanted => return Ok(()),
            _ if self.none_of.as_ref().is_some_and(is_among) => "exists already".to_owned(),
            _ if self.one_of.as_ref().is_none_or(is_among) => return Ok(()),
            Some(present) => format!("has been changed since you read it, and is now at revision {present}"),
            None => "has been deleted since you read it".to_owned(),
        };
        Err(ApiError::new(StatusCode::PRECONDITION_FAILED, format!("{kind} `{name}` {why}; nothing was changed")))
    }
}
