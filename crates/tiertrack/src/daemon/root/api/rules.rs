//! Managing excursion rules while the network runs.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiertrack_protocol::timing::RULE_NOTICE;
use tiertrack_query::{Catalog, ExcursionRule, RuleId, RuleText};
use tiertrack_root::{Change, Outcome};
use utoipa::ToSchema;

use super::auth::Why;
use super::preconditions::{ETag, Precondition, etag, revision};
use super::{Admin, Refusal, Viewer, check_addressable, parse};
use crate::daemon::root::Root;
use crate::daemon::root::handle::blocking;
use crate::http::ApiError;

#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct StandingRule {
    pub name: String,
    /// Changes when its `when` or its `for` does.
    pub id: u32,
    /// Changes with any of its words. It is also the `ETag`.
    pub revision: String,
    /// If it was added later: it lists every run that is confirmed from this time on, and any that is still going on then.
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

fn describe(catalog: &Catalog, (id, rule): (RuleId, &ExcursionRule)) -> StandingRule {
    let (text, warnings) = (rule.text.clone(), catalog.rule_warnings(&rule.text));
    let since = rule.terms.since;
    StandingRule { name: rule.name.clone(), id, revision: revision(&text), since, text, warnings }
}

/// Every rule, by name.
#[utoipa::path(get, path = "/api/v1/rules", operation_id = "list_rules",
    responses((status = 200, body = RuleList), (status = "default", body = Refusal)))]
pub(super) async fn list(State(root): State<Root>, viewer: Viewer) -> Result<Json<RuleList>, ApiError> {
    let catalog = root.glance(|state| state.shared_catalog()).await;
    let mut rules: Vec<_> =
        viewer.scan(&root, move || catalog.rules.in_force().map(|it| describe(&catalog, it)).collect()).await?;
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
    let catalog = root.glance(|state| state.shared_catalog()).await;
    viewer
        .scan(&root, move || catalog.rules.named(&name).map(|it| describe(&catalog, it)))
        .await?
        .map(|it| (etag(&it.revision), Json(it)))
        .ok_or(missing)
}

/// Add or replace a rule.
///
/// Changing its `when` or its `for` cuts its open excursions, and those that still hold are listed anew.
///
/// With `If-Match: "REVISION"` it is refused with 412 if someone has changed it since. With `If-None-Match: *` it is only added.
#[utoipa::path(put, path = "/api/v1/rules/{name}", operation_id = "put_rule", params(Why, ("name" = String, Path)),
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
    match root.change_if(&who, Change::PutRule { name: name.clone(), text: text.clone() }, only_if).await? {
        Outcome::Rule { id, since } => {
            let (warnings, text) = blocking(move || (catalog.rule_warnings(&text), text)).await;
            // So the rule covers whatever is logged after the reply.
            let wait = since.map_or(0, |since| since + 1 - root.time()).clamp(0, RULE_NOTICE.as_millis());
            tokio::time::sleep(Duration::from_millis(wait as u64)).await;
            if !root.glance(move |state| state.catalog().rules.has_had(id)).await {
                root.be_sure().await?;
            }
            let rule = StandingRule { name, id, revision: revision(&text), since, text, warnings };
            Ok((etag(&rule.revision), Json(rule)))
        }
        other => Err(ApiError::internal(format!("the leader answered {other:?}"))),
    }
}

/// Delete a rule. Its open excursions are cut, and all of them stay listed. It heeds `If-Match`.
#[utoipa::path(delete, path = "/api/v1/rules/{name}", operation_id = "delete_rule", params(Why, ("name" = String, Path)),
    responses((status = 204), (status = "default", body = Refusal)))]
pub(super) async fn delete(
    State(root): State<Root>,
    Admin(who): Admin,
    Path(name): Path<String>,
    only_if: Precondition,
) -> Result<StatusCode, ApiError> {
    root.change_if(&who, Change::DeleteRule { name }, only_if).await.map(|_| StatusCode::NO_CONTENT)
}
