//! Keeps a root's own file of the catalog's history in step with the state, both ways.
//!
//! The state may be the one that is behind: the roots have been founded anew, or restored at another root that had missed some changes.
//! It is then given what the file has, before this root answers anybody.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tiertrack_protocol::history::{BLOCKS_AT_ONCE, Head, History, Revocations, head_of};
use tiertrack_root::{Change, Command, State};
use tokio::sync::{Mutex, watch};

use super::Root;
use super::handle::blocking;
use crate::daemon::history_file::HistoryFile;
use crate::http::ApiError;

/// How soon a change that was made at another root is in this one's file.
const CHECK_EVERY: Duration = Duration::from_millis(50);
/// Enough for a few changes, and short enough for a client to try another root in good time.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct KeptHistory {
    tls: PathBuf,
    /// A root that has none has missed no change.
    has_peers: bool,
    file: Arc<Mutex<Kept>>,
    /// The state has been given all that it can take of the file.
    is_offered: watch::Sender<bool>,
}

struct Kept {
    file: HistoryFile,
    head: Head,
    /// What the file had at this start, until that has been offered.
    found: Option<History>,
}

impl KeptHistory {
    pub fn open(tls: &Path, has_peers: bool) -> KeptHistory {
        let (file, found) = HistoryFile::open(tls);
        let kept = Kept { file, head: head_of(found.whole()), found: Some(found) };
        KeptHistory {
            tls: tls.to_owned(),
            has_peers,
            is_offered: watch::Sender::new(kept.head.blocks == 0),
            file: Mutex::new(kept).into(),
        }
    }

    /// Reads the whole file.
    pub async fn revocations(&self) -> Revocations {
        let tls = self.tls.clone();
        blocking(move || HistoryFile::open(&tls).1.revocations()).await
    }

    pub async fn be_offered(&self) -> Result<(), ApiError> {
        let mut is_offered = self.is_offered.subscribe();
        let waited = tokio::time::timeout(PATIENCE, is_offered.wait_for(|&it| it)).await;
        waited
            .map(drop)
            .map_err(|_| ApiError::unavailable("making again the changes in this root's history of the catalog"))
    }
}

impl Root {
    pub(super) async fn keep_history(self) {
        loop {
            self.save_history().await;
            tokio::time::sleep(CHECK_EVERY).await;
        }
    }

    /// Fails while a token may have been revoked without the restored root having heard.
    pub(super) async fn know_revocations(&self) -> Result<(), ApiError> {
        match self.history.has_peers && self.glance(|state| state.sole_witness().is_some()).await {
            true => Err(ApiError::unavailable(
                "the restored root may have missed a revocation, so it takes no token until it has heard a hub or another root. If \
                 none is left, restore again with --trust-backup",
            )),
            false => Ok(()),
        }
    }

    /// Brings the file up to date with this root's state, unless it cannot for now.
    pub(super) async fn save_history(&self) {
        let mut kept = self.history.file.clone().lock_owned().await;
        if let Some(found) = &kept.found {
            if !self.glance(State::is_founded).await || self.offer(found).await.is_err() {
                return;
            }
            let name = self.name.clone();
            let is_awaited = self.glance(move |state| state.sole_witness().is_some_and(|it| *it != *name)).await;
            if is_awaited && kept.head.blocks > 0 && self.commit(Command::History(Vec::new())).await.is_err() {
                return;
            }
            kept.found = None;
            self.history.is_offered.send_replace(true);
        }
        // A file that has parted from the state may be the one that an operator will choose. And a new one would tell the next
        // restore that this root knows of every revocation.
        let head = kept.head;
        let news = self.glance(move |state| {
            let (history, is_settled) = (state.history(), state.awaited_hubs().next().is_none());
            (head_of(history.whole()) != head && (is_settled || head.blocks > 0 && history.has(head)))
                .then(|| history.whole().to_vec())
        });
        let Some(blocks) = news.await else { return };
        blocking(move || {
            if kept.file.save(&blocks) {
                kept.head = head_of(&blocks);
            }
        })
        .await;
    }

    async fn offer(&self, found: &History) -> Result<(), ApiError> {
        let (head, mut last) = (head_of(found.whole()), None);
        loop {
            // A state that was only catching up lacks nothing after this.
            self.pass_barrier().await?;
            let lacks = self.glance(move |state| state.lacks(head)).await;
            let Some(from) = lacks.filter(|_| std::mem::replace(&mut last, lacks) != lacks) else { break };
            self.commit(Command::History(found.whole()[from..].iter().take(BLOCKS_AT_ONCE).cloned().collect())).await?;
        }
        if self.glance(move |state| state.history().has(head)).await {
            return Ok(());
        }
        let missing = self.history.revocations().await.without(&self.read(State::revocations).await);
        if missing != Revocations::default() {
            tracing::warn!(
                "this root's history of the catalog has parted from the others'; making its revocations again"
            );
            let (who, change) = (self.name.to_string(), Change::RevokeAgain(missing));
            self.commit(Command::Admin { who, time: self.time(), change }).await?;
        }
        Ok(())
    }
}
