//! Who changed what, and why.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use tiertrack_protocol::answers::AuditEntry;
use tiertrack_query::Time;
use tiertrack_root::{AuditRecord, FieldChange};
use utoipa::{IntoParams, ToSchema};

use super::{Auditor, Refusal};
use crate::daemon::root::Root;
use crate::daemon::root::handle::blocking;
use crate::http::ApiError;
use crate::sheet;
use crate::utc::rfc3339;

const PAGE: usize = 1000;
/// What the page shows.
const NEWEST_ROWS: usize = 500;
const HEADER: &[u8] = b"time,by,action,subject,field,before,after,reason\n";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Page {
    /// How many of the newest entries to pass over.
    skip: Option<usize>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct ListedChange {
    #[serde(flatten)]
    entry: AuditEntry,
    #[serde(skip_serializing_if = "String::is_empty")]
    reason: String,
}

/// Who changed what, and when: newest first, a thousand at a time.
#[utoipa::path(get, path = "/api/v1/audit", operation_id = "audit", params(Page),
    responses((status = 200, body = Vec<ListedChange>), (status = "default", body = Refusal)))]
pub(super) async fn list(State(root): State<Root>, _: Auditor, Query(page): Query<Page>) -> Json<Vec<ListedChange>> {
    let skip = page.skip.unwrap_or(0);
    let listed = |it: &Arc<AuditRecord>| ListedChange { entry: it.entry(), reason: it.reason.clone() };
    Json(root.read(move |state| state.audit().rev().skip(skip).take(PAGE).map(listed).collect()).await)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Period {
    /// The first time to include.
    from: Option<i64>,
    /// The last.
    to: Option<i64>,
}

impl Period {
    async fn records(self, root: &Root) -> Result<Vec<Arc<AuditRecord>>, ApiError> {
        let times = self.from.unwrap_or(Time::MIN)..=self.to.unwrap_or(Time::MAX);
        if times.is_empty() {
            return Err(ApiError::bad_request("`from` is after `to`"));
        }
        Ok(root.read(move |state| state.audit().filter(|it| times.contains(&it.time)).cloned().collect()).await)
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct NewestFields {
    rows: Vec<ChangedField>,
    has_more: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct ChangedField {
    time: i64,
    by: String,
    action: String,
    subject: String,
    field: String,
    before: String,
    after: String,
    reason: String,
}

/// The first 500 fields of the newest changes.
#[utoipa::path(get, path = "/api/v1/audit/newest", operation_id = "audit_newest", params(Period),
    responses((status = 200, body = NewestFields), (status = "default", body = Refusal)))]
pub(super) async fn newest(
    State(root): State<Root>,
    _: Auditor,
    Query(period): Query<Period>,
) -> Result<Json<NewestFields>, ApiError> {
    let records = period.records(&root).await?;
    let rows_of = |it: Arc<AuditRecord>| {
        it.parts().flatten().map(move |[action, subject, field, before, after]| {
            let (time, by, reason) = (it.time, it.who.clone(), it.reason.clone());
            ChangedField { time, by, action, subject, field, before, after, reason }
        })
    };
    let first = move || {
        let mut all = records.into_iter().rev().flat_map(rows_of);
        NewestFields { rows: all.by_ref().take(NEWEST_ROWS).collect(), has_more: all.next().is_some() }
    };
    Ok(Json(blocking(first).await))
}

/// Each field that has changed, with its value before and after, as CSV. It is in the order of the changes.
#[utoipa::path(get, path = "/api/v1/audit/fields", operation_id = "audit_fields", params(Period),
    responses((status = 200, content_type = "text/csv"), (status = "default", body = Refusal)))]
pub(super) async fn fields(
    State(root): State<Root>,
    _: Auditor,
    Query(period): Query<Period>,
) -> Result<impl IntoResponse, ApiError> {
    let records = period.records(&root).await?;
    // A part is inflated only when the client is ready for it.
    let parts = records.into_iter().flat_map(|record| record.parts().map(move |part| as_csv(&record, &part)));
    let body = futures_util::stream::iter([Ok(HEADER.to_vec())].into_iter().chain(parts));
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], Body::from_stream(body)))
}

fn as_csv(record: &AuditRecord, changes: &[FieldChange]) -> std::io::Result<Vec<u8>> {
    let (mut csv, time) = (csv::Writer::from_writer(Vec::new()), rfc3339(record.time));
    for change in changes {
        for text in [&time, &record.who].into_iter().chain(change).chain([&record.reason]) {
            csv.write_field(&*sheet::text(text))?;
        }
        csv.write_record(None::<&str>)?;
    }
    csv.into_inner().map_err(csv::IntoInnerError::into_error)
}
