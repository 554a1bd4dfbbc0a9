//! Managing excursion rules while the network runs.

use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiertrack_protocol::timing::{RULE_NOTICE, RULE_START_WAIT};
use tiertrack_query::{Catalog, ExcursionRule, RuleId, RuleText};
use tiertrack_root::{Change, ExcursionRecord, Outcome};
use utoipa::ToSchema;

use super::preconditions::{ETag, Precondition, etag, revision};
use super::{Admin, Refusal, Viewer, check_addressable, parse};
use crate::daemon::root::Root;
use crate::daemon::root::handle::blocking;
use crate::http::ApiError;

/// The wait in the replicated state, and time for the tick that ends it.
const LONGEST_WAIT: Duration = Duration::from_millis(RULE_START_WAIT.as_millis() as u64 + 1500);

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct StandingRule {
    pub name: String,
    /// Changes when its `when` or its `for` does.
    pub id: u32,
    /// Changes with any of its words. It is also the `ETag`.
    pub revision: String,
    /// If it was added later: it covers every run that has a reading logged after this.
    pub since: Option<i64>,
    #[serde(flatten)]
    pub text: RuleText,
    /// What is probably not meant: a condition that matches no sensor, or a label that is compared with a number and is none.
    pub warnings: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct RuleList {
    pub rules: Vec<StandingRule>,
}

fn describe(catalog: &Catalog, record: &ExcursionRecord, (id, rule): (RuleId, &ExcursionRule)) -> StandingRule {
    let (text, warnings) = (rule.text.clone(), catalog.rule_warnings(&rule.text));
    let since = record.later_since(id).or(rule.terms.since);
    StandingRule { name: rule.name.clone(), id, revision: revision(&text), since, text, warnings }
}

/// Every rule, by name.
#[utoipa::path(get, path = "/api/v1/rules", operation_id = "list_rules",
    responses((status = 200, body = RuleList), (status = "default", body = Refusal)))]
pub(super) async fn list(State(root): State<Root>, viewer: Viewer) -> Result<Json<RuleList>, ApiError> {
    let (catalog, record) = root.glance(|state| (state.shared_catalog(), state.excursions())).await;
    let mut rules: Vec<_> = viewer
        .scan(&root, move || catalog.rules.in_force().map(|it| describe(&catalog, &record, it)).collect())
        .await?;
    rules.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(Json(RuleList { rules }))
}

/// One rule.
#[utoipa::path(get, path = "/api/v1/rules/{name}", operation_id = "get_rule", params(("name" = String, Path)),
    responses((status = 200, body = StandingRule), (status = "default", body = Refusal)))]
pub(super) async fn get(
    State(root): State<Root>,
    viewer: Viewer,
    Path(name): Path<String>,
) -> Result<(ETag, Json<StandingRule>), ApiError> {
    let missing = ApiError::not_found(format!("there is no rule named {name}"));
    let (catalog, record) = root.glance(|state| (state.shared_catalog(), state.excursions())).await;
    viewer
        .scan(&root, move || catalog.rules.named(&name).map(|it| describe(&catalog, &record, it)))
        .await?
        .map(|it| (etag(&it.revision), Json(it)))
        .ok_or(missing)
}

/// Add or replace a rule.
///
/// Changing its `when` or its `for` cuts its open excursions, and those that still hold are listed anew.
///
/// With `If-Match: "REVISION"` it is refused with 412 if someone has changed it since. With `If-None-Match: *` it is only added.
#[utoipa::path(put, path = "/api/v1/rules/{name}", operation_id = "put_rule", params(("name" = String, Path)),
    request_body = RuleText, responses((status = 200, body = StandingRule), (status = "default", body = Refusal)))]
pub(super) async fn put(
    State(root): State<Root>,
    Admin(who): Admin,
    Path(name): Path<String>,
    only_if: Precondition,
    body: Bytes,
) -> Result<(ETag, Json<StandingRule>), ApiError> {
    check_addressable(&name).map_err(ApiError::bad_request)?;
    let (text, catalog): (RuleText, _) = (parse(&body)?, root.glance(|state| state.shared_catalog()).await);
    let asked = Instant::now();
    match root.change_if(&who, Change::PutRule { name: name.clone(), text: text.clone() }, only_if).await? {
        Outcome::Rule { id, since } => {
            let (warnings, text) = blocking(move || (catalog.rule_warnings(&text), text)).await;
            // So the rule covers whatever is logged after the reply.
            let wait = since.map_or(0, |since| since + 1 - root.time()).clamp(0, RULE_NOTICE.as_millis());
            tokio::time::sleep(Duration::from_millis(wait as u64)).await;
            // And what it finds in logs that are ahead is listed by then, or is before `since`.
            while asked.elapsed() < LONGEST_WAIT && root.glance(move |state| state.awaits_excursions_of(id)).await {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            if !root.glance(move |state| state.catalog().rules.has_had(id)).await {
                root.be_sure().await?;
            }
            let since = root.glance(move |state| state.excursions().later_since(id)).await.or(since);
            let rule = StandingRule { name, id, revision: revision(&text), since, text, warnings };
            Ok((etag(&rule.revision), Json(rule)))
        }
        other => Err(ApiError::internal(format!("the leader answered {other:?}"))),
    }
}

/// Delete a rule. Its open excursions are cut, and all of them stay listed. It heeds `If-Match`.
#[utoipa::path(delete, path = "/api/v1/rules/{name}", operation_id = "delete_rule", params(("name" = String, Path)),
    responses((status = 204), (status = "default", body = Refusal)))]
pub(super) async fn delete(
    State(root): State<Root>,
    Admin(who): Admin,
    Path(name): Path<String>,
    only_if: Precondition,
) -> Result<StatusCode, ApiError> {
    root.change_if(&who, Change::DeleteRule { name }, only_if).await.map(|_| StatusCode::NO_CONTENT)
}
