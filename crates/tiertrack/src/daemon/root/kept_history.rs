//! Keeps a root's own file of the catalog's history in step with the state.
//!
//! The file may have more, if the roots were restored at another that had missed some changes. That begins an epoch, and what the
//! file revokes is revoked again, before this root answers anybody.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tiertrack_protocol::TokenHash;
use tiertrack_protocol::history::{Head, History, Revocations, head_of};
use tiertrack_root::{Change, Command, State, Testimony};
use tokio::sync::{Mutex, watch};

use super::Root;
use super::handle::blocking;
use crate::daemon::history_file::HistoryFile;
use crate::http::ApiError;

/// How soon a change that was made at another root is in this one's file.
const CHECK_EVERY: Duration = Duration::from_millis(50);
/// Enough for a few commits, and short enough for a client to try another root in good time.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct KeptHistory {
    tls: PathBuf,
    /// How many there are. A lone one has missed no change.
    roots: usize,
    file: Arc<Mutex<Kept>>,
    /// The state has been told of whatever the file had that it lacks.
    is_shown: watch::Sender<bool>,
}

struct Kept {
    file: HistoryFile,
    head: Head,
    /// What the file had at this start, until that has been shown.
    found: Option<History>,
    /// Whether it was this root's own record of this network.
    was_own: bool,
}

impl KeptHistory {
    pub fn open(tls: &Path, roots: usize) -> io::Result<KeptHistory> {
        let (file, found) = HistoryFile::open(tls)?;
        let kept = Kept { file, head: head_of(found.whole()), found: Some(found), was_own: false };
        let is_shown = watch::Sender::new(kept.head.blocks == 0);
        Ok(KeptHistory { tls: tls.to_owned(), roots, is_shown, file: Mutex::new(kept).into() })
    }

    pub async fn read(&self) -> io::Result<History> {
        let tls = self.tls.clone();
        blocking(move || Ok(HistoryFile::open(&tls)?.1)).await
    }

    pub async fn be_shown(&self) -> Result<(), ApiError> {
        let mut is_shown = self.is_shown.subscribe();
        let waited = tokio::time::timeout(PATIENCE, is_shown.wait_for(|&it| it)).await;
        waited
            .map(drop)
            .map_err(|_| ApiError::unavailable("comparing this root's history of the catalog with the state"))
    }
}

impl Root {
    pub(super) async fn keep_history(self) {
        loop {
            self.save_history().await;
            tokio::time::sleep(CHECK_EVERY).await;
        }
    }

    /// Fails while this token may have been revoked without the roots having heard.
    pub(super) async fn know_revocations(&self, token: TokenHash) -> Result<(), ApiError> {
        let roots = self.history.roots;
        let restored = "the restored root may have missed a revocation, so it takes no token until it has heard over half the roots, or \
                        of the hubs. If they are gone, restore again with --trust-backup";
        let why = move |state: &State| {
            state
                .may_have_missed_revocation_of(&token, roots)
                .then(|| state.why_disks_are_doubted().unwrap_or(restored))
        };
        self.glance(why).await.map_or(Ok(()), |why| Err(ApiError::unavailable(why)))
    }

    /// Brings the file up to date with this root's state, unless it cannot for now.
    pub(super) async fn save_history(&self) {
        let mut kept = self.history.file.clone().lock_owned().await;
        if let Some(found) = &kept.found {
            if !self.glance(State::is_founded).await {
                return;
            }
            let Ok(testimony) = self.show(found).await else { return };
            (kept.found, kept.was_own) = (None, testimony == Testimony::Own);
            self.history.is_shown.send_replace(true);
        }
        // At the next start, a copy of a state that is in doubt would pass for a witness to it.
        if !kept.was_own && self.glance(State::awaits_witnesses).await {
            return;
        }
        // If no vault has what old disks lack, an epoch will need it from this file.
        if self.glance(|state| state.is_resuming() && state.doubted_place().is_some()).await {
            return;
        }
        let head = kept.head;
        let news =
            move |state: &State| Some(state.history().whole()).filter(|it| head_of(it) != head).map(<[_]>::to_vec);
        let Some(blocks) = self.glance(news).await else { return };
        blocking(move || {
            if kept.file.save(&blocks) {
                kept.head = head_of(&blocks);
            }
        })
        .await;
    }

    async fn show(&self, found: &History) -> Result<Testimony, ApiError> {
        // A state that was only catching up lacks nothing after this.
        self.pass_barrier().await?;
        let head = head_of(found.whole());
        let look =
            move |state: &State| (state.history().head().first, state.history().has(head), state.awaits_witnesses());
        let (first, has_all, is_wanted) = self.glance(look).await;
        if !has_all {
            if head.first == first {
                self.commit(Command::LongerHistory(head)).await?;
            }
            let file = self.history.read().await.map_err(ApiError::internal)?;
            let missing = blocking(move || file.revocations()).await.without(&self.read(State::revocations).await);
            if missing != Revocations::default() {
                tracing::warn!("this root's history of the catalog is not the others'; making its revocations again");
                let (who, change) = (self.name.to_string(), Change::RevokeAgain(missing));
                self.commit(Command::Admin { who, time: self.time(), change }).await?;
            }
        }
        let file = match found.blocks().iter().any(|block| block.signature.is_some()) {
            _ if head.first != first => Testimony::Nothing,
            true => Testimony::Borrowed,
            false => Testimony::Own,
        };
        if is_wanted {
            self.commit(Command::HistoryShown { root: self.name.to_string(), file, roots: self.history.roots }).await?;
        }
        Ok(file)
    }
}
