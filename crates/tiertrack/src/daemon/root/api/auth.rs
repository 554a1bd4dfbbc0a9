//! Who is asking. Tokens are checked behind a read barrier, so a revoked one fails at every root at once.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::{FromRequestParts, Query};
use axum::http::request::Parts;
use tiertrack_protocol::{Role, Selector, Token, TokenHash};
use tiertrack_query::{Catalog, Time};
use tiertrack_root::Scope;

use crate::daemon::root::feed::Feed;
use crate::daemon::root::vetting::Author;
use crate::daemon::root::{Root, Sure};
use crate::http::{ApiError, Bearer, hash_token};

/// A request that may read. As a handler's argument it refuses a token that is limited to some sensors, so a new route cannot leak.
pub struct Viewer {
    /// The token's name.
    pub who: String,
    pub sure: Sure,
    /// When it asked. What any root had served by then, this root now holds.
    pub(super) since: Instant,
    pub(super) role: Role,
    pub(super) only: Selector,
    pub(super) ends_at: Option<Time>,
    hash: TokenHash,
}

impl Viewer {
    async fn admit(root: &Root, hash: TokenHash, since: Instant) -> Result<Self, ApiError> {
        Self::look_up(root, root.be_sure().await?, hash, since).await
    }

    /// Unlike [`Viewer::admit`], this does not show that the roots have a time.
    pub(super) async fn look_up(root: &Root, sure: Sure, hash: TokenHash, since: Instant) -> Result<Self, ApiError> {
        root.know_revocations(hash).await?;
        let found = root.glance(move |state| state.authorize(&hash).map(|(who, it)| (who.to_owned(), it.clone())));
        let (who, token) = found.await.ok_or_else(ApiError::unauthorized)?;
        ApiError::unless_ended(&token, root.time())?;
        match token {
            Token { role: Role::Send(_), .. } => {
                Err(ApiError::forbidden("this token can only send readings to its depot"))
            }
            Token { role, only, ends_at, .. } => Ok(Self { who, sure, since, role, only, ends_at, hash }),
        }
    }

    /// Runs a pass over the fleet or the excursions in its turn, unless the token has been revoked by then.
    pub(super) async fn scan<T: Send + 'static>(
        &self,
        root: &Root,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let hash = self.hash;
        let is_good = root.glance(move |state| state.authorize(&hash).is_some());
        root.turns.scans.run(hash, is_good, work).await.ok_or_else(ApiError::unauthorized)
    }

    /// The catalog, and what this token may see of it, unless that is everything.
    pub(super) async fn scope(
        &self,
        root: &Root,
    ) -> Result<Option<(impl Deref<Target = Catalog> + Send + Sync + use<>, Arc<Scope>)>, ApiError> {
        if self.only.is_all() {
            return Ok(None);
        }
        let catalog = root.glance(|state| state.shared_catalog()).await;
        let (feed, only) = (root.feed.clone(), self.only.clone());
        let known = |feed: &Feed, only: &Selector, catalog: &Catalog| {
            feed.scopes.lock().get(only).filter(|it| it.is_of(catalog)).cloned()
        };
        if let Some(scope) = known(&feed, &only, &catalog) {
            return Ok(Some((catalog, scope)));
        }
        let make = move || {
            let scope = known(&feed, &only, &catalog).unwrap_or_else(|| Scope::new(&only, &catalog).into());
            let mut scopes = feed.scopes.lock();
            scopes.retain(|_, it| it.is_of(&catalog));
            scopes.insert(only, scope.clone());
            Some((catalog, scope))
        };
        self.scan(root, make).await
    }

    pub(super) fn author(&self) -> Author {
        Author { name: self.who.clone(), is_admin: self.role == Role::Admin, token: self.hash, reason: String::new() }
    }

    /// Waits until `at`, and asks again with the same token.
    pub(super) async fn renew(&self, root: &Root, at: Instant) -> Result<Self, ApiError> {
        tokio::time::sleep_until(at.into()).await;
        Self::look_up(root, root.be_sure_at_beat(at).await?, self.hash, at).await
    }
}

impl FromRequestParts<Root> for Viewer {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, root: &Root) -> Result<Self, ApiError> {
        let ScopedViewer(viewer) = ScopedViewer::from_request_parts(parts, root).await?;
        match viewer.only.is_all() {
            true => Ok(viewer),
            false => Err(ApiError::out_of_scope(&viewer.only)),
        }
    }
}

/// A request whose token may be limited to some sensors. A handler that takes one must show nothing of the others.
pub struct ScopedViewer(pub Viewer);

impl FromRequestParts<Root> for ScopedViewer {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, root: &Root) -> Result<Self, ApiError> {
        let Bearer(token) = Bearer::from_request_parts(parts, root).await?;
        Viewer::admit(root, hash_token(&token), Instant::now()).await.map(Self)
    }
}

/// A request that may do anything.
pub struct Admin(pub Author);

impl FromRequestParts<Root> for Admin {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, root: &Root) -> Result<Self, ApiError> {
        let Admin(author) = Viewer::from_request_parts(parts, root).await?.try_into()?;
        let Query(Why { reason }) =
            Query::try_from_uri(&parts.uri).map_err(|it| ApiError::bad_request(it.body_text()))?;
        match reason.unwrap_or_default().trim() {
            reason if reason.chars().count() <= LONGEST_REASON => Ok(Admin(Author { reason: reason.into(), ..author })),
            _ => Err(ApiError::bad_request(format!("give a reason of up to {LONGEST_REASON} characters"))),
        }
    }
}

const LONGEST_REASON: usize = 1000;

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Why {
    /// Why the change is made, for the audit log. Up to 1,000 characters.
    reason: Option<String>,
}

/// A request that may read the audit log.
pub struct Auditor;

impl FromRequestParts<Root> for Auditor {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, root: &Root) -> Result<Self, ApiError> {
        match Viewer::from_request_parts(parts, root).await?.role {
            Role::Admin | Role::Audit => Ok(Self),
            _ => Err(ApiError::forbidden("the audit log takes a token with the role `audit` or `admin`")),
        }
    }
}

impl TryFrom<Viewer> for Admin {
    type Error = ApiError;

    fn try_from(viewer: Viewer) -> Result<Self, ApiError> {
        match viewer.role {
            Role::Admin => Ok(Self(viewer.author())),
            Role::Acknowledge => Err(ApiError::forbidden("this token can only view and acknowledge")),
            _ => Err(ApiError::forbidden("this token can only view")),
        }
    }
}

/// A request that may add and end maintenance, of the sensors that it sees.
pub struct Maintainer(pub Viewer);

impl FromRequestParts<Root> for Maintainer {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, root: &Root) -> Result<Self, ApiError> {
        let ScopedViewer(viewer) = ScopedViewer::from_request_parts(parts, root).await?;
        match viewer.role {
            Role::Admin => Ok(Self(viewer)),
            Role::Acknowledge if !viewer.only.is_all() => Ok(Self(viewer)),
            _ => Err(ApiError::forbidden(
                "maintenance takes an administrator's token, or one that may acknowledge and has `only`",
            )),
        }
    }
}

/// A request that may acknowledge the excursions of these sensors.
pub struct Responder(pub Selector, pub Author);

impl FromRequestParts<Root> for Responder {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, root: &Root) -> Result<Self, ApiError> {
        let ScopedViewer(viewer) = ScopedViewer::from_request_parts(parts, root).await?;
        match viewer.role {
            Role::Admin | Role::Acknowledge => Ok(Self(viewer.only.clone(), viewer.author())),
            _ => Err(ApiError::forbidden("this token can only view; sign in with one that may acknowledge")),
        }
    }
}
