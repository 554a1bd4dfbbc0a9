//! Who may do what: tokens and revoked certificates.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiertrack_protocol::{Role, Selector, Token};
use tiertrack_query::{Millis, Time, typed_duration};
use tiertrack_root::{Change, TokenEntry};
use utoipa::ToSchema;

use super::auth::Why;
use super::{Admin, Refusal, ScopedViewer, check_addressable, parse};
use crate::daemon::root::Root;
use crate::daemon::root::handle::blocking;
use crate::daemon::root::vetting::Author;
use crate::http::{ApiError, hash_token, new_token};

const LONGEST_NAME: usize = 100;
/// A hundred years.
const LONGEST_LIFE: Millis = 36_525 * 86_400_000;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// Letters, digits and `-_.@`.
    pub name: String,
    pub role: Role,
    /// It sees only the sensors that have all of these labels. For `view` and `acknowledge` alone.
    #[serde(default, skip_serializing_if = "Selector::is_all")]
    pub only: Selector,
    /// How long it lasts, such as `12h` or `90d`. By default, until it is revoked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires: Option<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Secret {
    /// Shown only this once. The roots keep its hash.
    pub token: String,
    /// What is probably not meant: labels that no sensor has.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    pub tokens: Vec<ListedToken>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ListedToken {
    pub name: String,
    pub role: Role,
    #[serde(default, skip_serializing_if = "Selector::is_all")]
    pub only: Selector,
    pub created_at: i64,
    /// If it ends. It is listed until it is revoked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ends_at: Option<i64>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Caller {
    pub name: String,
    pub role: Role,
    #[serde(skip_serializing_if = "Selector::is_all")]
    pub only: Selector,
    /// If it ends.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ends_at: Option<i64>,
    /// The time that this node judges that by.
    pub time: i64,
}

/// The name and role of the token that asks.
#[utoipa::path(get, path = "/api/v1/whoami", responses((status = 200, body = Caller), (status = "default", body = Refusal)))]
pub(super) async fn whoami(State(root): State<Root>, ScopedViewer(viewer): ScopedViewer) -> Json<Caller> {
    Json(Caller { name: viewer.who, role: viewer.role, only: viewer.only, ends_at: viewer.ends_at, time: root.time() })
}

/// Every token's name and role.
#[utoipa::path(get, path = "/api/v1/tokens", responses((status = 200, body = TokenList), (status = "default", body = Refusal)))]
pub(super) async fn list_tokens(State(root): State<Root>, _: Admin) -> Json<TokenList> {
    let listed = |(name, entry): (&str, &TokenEntry)| ListedToken {
        name: name.into(),
        role: entry.token.role.clone(),
        only: entry.token.only.clone(),
        created_at: entry.created_at,
        ends_at: entry.token.ends_at,
    };
    Json(TokenList { tokens: root.read(move |state| state.tokens().map(listed).collect()).await })
}

/// Make a token.
#[utoipa::path(post, path = "/api/v1/tokens", params(Why), request_body = NewToken,
    responses((status = 201, body = Secret), (status = "default", body = Refusal)))]
pub(super) async fn create_token(
    State(root): State<Root>,
    Admin(who): Admin,
    body: Bytes,
) -> Result<(StatusCode, Json<Secret>), ApiError> {
    let NewToken { name, role, only, expires } = parse(&body)?;
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.@".contains(letter);
    if !(1..=LONGEST_NAME).contains(&name.len()) || !name.chars().all(is_plain) {
        return Err(ApiError::bad_request(format!("name the token with 1 to {LONGEST_NAME} letters, digits or -_.@")));
    }
    check_addressable(&name).map_err(ApiError::bad_request)?;
    only.check().map_err(ApiError::bad_request)?;
    // It would admit every sensor that has been given none.
    if only.pairs().any(|(_, text)| text.is_empty()) {
        return Err(ApiError::bad_request("give each label in `only` a text"));
    }
    let (catalog, labels) = (root.glance(|state| state.shared_catalog()).await, only.clone());
    let (token, warnings) = (new_token(), blocking(move || labels.warnings(&catalog)).await);
    let ends_at = match expires {
        Some(length) => Some(end_after(&root, &length).await?),
        None => None,
    };
    root.change(
        &who,
        Change::CreateToken { name, token: Token { only, ends_at, ..Token::new(hash_token(&token), role) } },
    )
    .await?;
    Ok((StatusCode::CREATED, Json(Secret { token, warnings })))
}

async fn end_after(root: &Root, length: &str) -> Result<Time, ApiError> {
    let length = Millis::try_from(typed_duration(length).map_err(ApiError::bad_request)?.as_millis()).ok();
    let length = length.filter(|it| (1000..=LONGEST_LIFE).contains(it));
    let length = length.ok_or_else(|| ApiError::bad_request("a token can last from 1 s to 100 years"))?;
    Ok(root.confirmed_time().await? + length)
}

/// Revoke a token.
#[utoipa::path(delete, path = "/api/v1/tokens/{name}", params(Why, ("name" = String, Path)),
    responses((status = 204), (status = "default", body = Refusal)))]
pub(super) async fn revoke_token(
    State(root): State<Root>,
    Admin(who): Admin,
    Path(name): Path<String>,
) -> Result<StatusCode, ApiError> {
    revoke(&root, &who, Change::RevokeToken { name }).await
}

#[derive(Serialize, Deserialize, ToSchema)]
pub(super) struct Revocation {
    /// The certificate's serial number.
    serial: u64,
}

/// Every revoked certificate.
#[utoipa::path(get, path = "/api/v1/revocations",
    responses((status = 200, body = Vec<Revocation>), (status = "default", body = Refusal)))]
pub(super) async fn list_revocations(State(root): State<Root>, _: Admin) -> Json<Vec<Revocation>> {
    Json(root.read(|state| state.revoked().map(|serial| Revocation { serial }).collect()).await)
}

/// Revoke the certificate of a depot, hub or root, for good.
#[utoipa::path(post, path = "/api/v1/revocations", params(Why), request_body = Revocation,
    responses((status = 204), (status = "default", body = Refusal)))]
pub(super) async fn revoke_certificate(
    State(root): State<Root>,
    Admin(who): Admin,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    let Revocation { serial } = parse(&body)?;
    revoke(&root, &who, Change::RevokeCertificate { serial }).await
}

async fn revoke(root: &Root, who: &Author, change: Change) -> Result<StatusCode, ApiError> {
    root.change(who, change).await?;
    Ok(StatusCode::NO_CONTENT)
}
