//! Who is asking. Tokens are checked behind a read barrier, so a revoked one fails at every root at once.

use std::time::Instant;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use tiertrack_protocol::{Role, TokenHash};

use crate::daemon::root::vetting::Author;
use crate::daemon::root::{Root, Sure};
use crate::http::{ApiError, Bearer, hash_token};

/// A request that may read.
pub struct Viewer {
    /// The token's name.
    pub who: String,
    pub sure: Sure,
    /// When it asked. What any root had served by then, this root now holds.
    pub(super) since: Instant,
    pub(super) role: Role,
    hash: TokenHash,
}

impl Viewer {
    async fn admit(root: &Root, hash: TokenHash, since: Instant) -> Result<Self, ApiError> {
        let viewer = Self::identify(root, hash, since).await?;
        root.be_caught_up().await.map(|()| viewer)
    }

    /// Unlike [`Viewer::admit`], this does not show that the root may answer.
    pub(super) async fn identify(root: &Root, hash: TokenHash, since: Instant) -> Result<Self, ApiError> {
        Self::look_up(root, root.be_sure().await?, hash, since).await
    }

    /// Nor does this show that the roots have a time.
    pub(super) async fn look_up(root: &Root, sure: Sure, hash: TokenHash, since: Instant) -> Result<Self, ApiError> {
        let found = root.glance(move |state| state.authorize(&hash).map(|(who, role)| (who.to_owned(), role.clone())));
        match found.await.ok_or_else(ApiError::unauthorized)? {
            (_, Role::Send(_)) => Err(ApiError::forbidden("this token can only send readings to its depot")),
            (who, role) => Ok(Self { who, sure, since, role, hash }),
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

    fn into_author(self) -> Author {
        Author { name: self.who, is_admin: self.role == Role::Admin, token: self.hash }
    }

    /// Waits until `at`, and asks again with the same token.
    pub(super) async fn renew(&self, root: &Root, at: Instant) -> Result<Self, ApiError> {
        tokio::time::sleep_until(at.into()).await;
        Self::admit(root, self.hash, at).await
    }
}

impl FromRequestParts<Root> for Viewer {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, root: &Root) -> Result<Self, ApiError> {
        let Bearer(token) = Bearer::from_request_parts(parts, root).await?;
        Self::admit(root, hash_token(&token), Instant::now()).await
    }
}

/// A request that may do anything.
pub struct Admin(pub Author);

impl FromRequestParts<Root> for Admin {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, root: &Root) -> Result<Self, ApiError> {
        Viewer::from_request_parts(parts, root).await?.try_into()
    }
}

impl TryFrom<Viewer> for Admin {
    type Error = ApiError;

    fn try_from(viewer: Viewer) -> Result<Self, ApiError> {
        match viewer.role {
            Role::Admin => Ok(Self(viewer.into_author())),
            Role::Acknowledge => Err(ApiError::forbidden("this token can only view and acknowledge")),
            _ => Err(ApiError::forbidden("this token can only view")),
        }
    }
}

/// A request that may acknowledge excursions.
pub struct Responder(pub Author);

impl FromRequestParts<Root> for Responder {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, root: &Root) -> Result<Self, ApiError> {
        let viewer = Viewer::from_request_parts(parts, root).await?;
        match viewer.role {
            Role::Admin | Role::Acknowledge => Ok(Self(viewer.into_author())),
            _ => Err(ApiError::forbidden("this token can only view; sign in with one that may acknowledge")),
        }
    }
}
