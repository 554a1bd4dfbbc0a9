//! Keeps a root's own file of the catalog's history in step with the state, both ways.
//!
//! The state may be the one that is behind: the roots have been founded anew, or restored at another root that had missed some changes.
//! It is then given what the file has, before this root answers anybody.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tiertrack_protocol::history::{BLOCKS_AT_ONCE, Head, History, Revocations, head_of};
use tiertrack_root::{Change, Command, State, Testimony};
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
    /// How many there are. A lone one has missed no change.
    roots: usize,
    file: Arc<Mutex<Kept>>,
    /// The state has been given all that it can take of the file.
    is_offered: watch::Sender<bool>,
}

struct Kept {
    file: HistoryFile,
    head: Head,
    /// What the file had at this start, until that has been offered.
    found: Option<History>,
    /// The first file may be missing or in conflict while a hub is awaited, and an operator may then put a hub's in its place.
    interim: HistoryFile,
}

impl KeptHistory {
    pub fn open(tls: &Path, roots: usize) -> KeptHistory {
        let (file, found) = HistoryFile::open(tls);
        let kept =
            Kept { file, head: head_of(found.whole()), found: Some(found), interim: HistoryFile::open_interim(tls).0 };
        KeptHistory {
            tls: tls.to_owned(),
            roots,
            is_offered: watch::Sender::new(kept.head.blocks == 0 && kept.interim.head().blocks == 0),
            file: Mutex::new(kept).into(),
        }
    }

    /// Whether this root has ever been part of a network.
    pub fn exists(&self) -> bool {
        HistoryFile::path_in(&self.tls).exists()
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
        let awaited = |state: &State| {
            state.sole_witness().map(|_| Vec::from_iter(state.awaited_hubs().map(|it| it.0)).join(", "))
        };
        let Some(hubs) = (if self.history.roots > 1 { self.glance(awaited).await } else { None }) else {
            return Ok(());
        };
        Err(ApiError::unavailable(format!(
            "the restored root may have missed a revocation, so it takes no token until it has heard the other roots, or these \
             hubs: {hubs}. If they are gone, restore again with --trust-backup"
        )))
    }

    /// Brings the file up to date with this root's state, unless it cannot for now.
    pub(super) async fn save_history(&self) {
        let mut kept = self.history.file.clone().lock_owned().await;
        if let Some(found) = &kept.found {
            if !self.glance(State::is_founded).await || self.testify(found).await.is_err() {
                return;
            }
            kept.found = None;
            self.history.is_offered.send_replace(true);
        }
        // A file that has parted from the state may be the one that an operator will choose. And a new one would tell the next
        // restore that this root knows of every revocation.
        let (head, interim) = (kept.head, kept.interim.head());
        let news = self.glance(move |state| {
            let (blocks, is_settled) = (state.history().whole(), state.awaited_hubs().next().is_none());
            let is_due = head_of(blocks) != head && (is_settled || head.blocks > 0 && state.shares(head).is_some());
            let is_interim_due = interim != if is_settled { Head::default() } else { head_of(blocks) };
            (is_due || is_interim_due).then(|| (blocks.to_vec(), is_due, is_settled))
        });
        let Some((blocks, is_due, is_settled)) = news.await else { return };
        blocking(move || {
            if is_due && kept.file.save(&blocks) {
                kept.head = head_of(&blocks);
            }
            if !is_settled {
                kept.interim.save(&blocks);
            } else if kept.head == head_of(&blocks) {
                kept.interim.remove();
            }
        })
        .await;
    }

    /// Gives the state what both files have, and says what that is worth.
    async fn testify(&self, found: &History) -> Result<(), ApiError> {
        self.offer(found).await?;
        let tls = self.history.tls.clone();
        let interim = blocking(move || HistoryFile::open_interim(&tls).1).await;
        let (first, is_wanted) = self.glance(|state| (state.history().head().first, state.wants_witnesses())).await;
        if interim.head().first == first {
            self.offer(&interim).await?;
        }
        let file = match found.blocks().iter().any(|block| block.signature.is_some()) {
            _ if found.head().first != first => Testimony::Nothing,
            true => Testimony::Borrowed,
            false => Testimony::Own,
        };
        if is_wanted {
            self.commit(Command::HistoryShown { root: self.name.to_string(), file, roots: self.history.roots }).await?;
        }
        Ok(())
    }

    async fn offer(&self, found: &History) -> Result<(), ApiError> {
        let (head, mut last) = (head_of(found.whole()), None);
        loop {
            // A state that was only catching up lacks nothing after this.
            self.pass_barrier().await?;
            let lacks = self.glance(move |state| state.lacks(head)).await;
            let Some(from) = lacks.filter(|_| std::mem::replace(&mut last, lacks) != lacks) else { break };
            self.commit(Command::HistoryOf(head, found.whole()[from..].iter().take(BLOCKS_AT_ONCE).cloned().collect()))
                .await?;
        }
        if self.glance(move |state| state.shares(head).is_some()).await {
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
