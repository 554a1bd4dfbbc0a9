//! A root's record of all that has been revoked, and of the certificates that joins have given. It is kept with the certificate, and so outlives the data.
//!
//! `restore` adds it to the backup. That root may have been down for some revocation, so every root also keeps comparing
//! its record with the state, and has whatever is missing revoked again.
//!
//! ```text
//! | "tiertrack revocations 1\n" | SHA-256 of the rest: 32 bytes | tokens' hashes, certificates' serials, joins, names and foundings (postcard) |
//! ```

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use ring::digest::{SHA256, digest};
use tiertrack_protocol::TokenHash;
use tiertrack_query::Time;
use tiertrack_root::{Change, Command, Revocations, State};
use tokio::sync::Mutex;

use super::Root;
use super::handle::blocking;
use crate::files::{self, Readers};

const HEADING: &[u8] = b"tiertrack revocations 1\n";
/// How soon a revocation that was made at another root is in this one's record.
const CHECK_EVERY: Duration = Duration::from_millis(50);
const RETRY: Duration = Duration::from_secs(1);

/// The names of revoked tokens, and when each was. Release 0.2.0 kept no more of them than that, in its audit log.
pub(super) type Names = BTreeSet<(String, Time)>;

/// When each network was founded whose revocations the record has followed. It says nothing of any other's.
pub(super) type Foundings = BTreeSet<Time>;

pub(super) fn names_in(state: &State) -> Names {
    state.audit().filter_map(|it| Some((it.what.strip_prefix("revoked token ")?.to_owned(), it.time))).collect()
}

pub(super) fn path_in(tls: &Path) -> PathBuf {
    tls.join("revocations")
}

/// `None` if it is missing or damaged.
pub(super) fn read(tls: &Path) -> Option<(Revocations, Names, Foundings)> {
    let bytes = fs::read(path_in(tls)).ok()?;
    let (checksum, rest) = bytes.strip_prefix(HEADING)?.split_first_chunk::<32>()?;
    (digest(&SHA256, rest).as_ref() == checksum).then(|| postcard::from_bytes(rest).ok())?
}

pub(super) fn write(
    tls: &Path,
    revocations: &Revocations,
    mut names: Names,
    founded_at: Option<Time>,
) -> io::Result<()> {
    let (known, mut known_names, mut foundings) = read(tls).unwrap_or_default();
    names.append(&mut known_names);
    foundings.extend(founded_at);
    let rest = postcard::to_stdvec(&(known.with(revocations), names, foundings)).expect("plain data");
    files::replace(&path_in(tls), [HEADING, digest(&SHA256, &rest).as_ref(), &rest].concat(), Readers::Everyone)
}

/// When a state was founded, and how many revocations it has.
type Compared = (Time, usize);

pub(super) struct Record {
    tls: PathBuf,
    /// What the file has, and the state when they were last compared.
    known: Mutex<(Option<Revocations>, Option<Compared>)>,
}

impl Record {
    pub fn open(tls: &Path) -> Record {
        Record { tls: tls.to_owned(), known: Mutex::new((read(tls).map(|known| known.0), None)) }
    }

    pub async fn has_certificate(&self, serial: u64) -> bool {
        self.known.lock().await.0.as_ref().is_some_and(|known| known.certificates.contains(&serial))
    }

    pub async fn has_token(&self, token: &TokenHash) -> bool {
        self.known.lock().await.0.as_ref().is_some_and(|known| known.tokens.contains(token))
    }
}

impl Root {
    /// Brings the record up to date with this root's state. Returns whether it has more than that, or `None` if it cannot be written.
    pub(super) async fn record_revocations(&self) -> Option<bool> {
        let mut known = self.revocations.known.lock().await;
        let Some((founded_at, count)) =
            self.glance(|state| Some((state.founded_at()?, state.revocation_count()))).await
        else {
            return Some(false);
        };
        if known.1 != Some((founded_at, count)) {
            let all = self.read(|state| state.revocations()).await.with(&known.0.clone().unwrap_or_default());
            let has_founding = match known.1 {
                Some((last, _)) => last == founded_at,
                None => read(&self.revocations.tls).is_some_and(|file| file.2.contains(&founded_at)),
            };
            if known.0.as_ref() != Some(&all) || !has_founding {
                let (tls, copy, names) = (self.revocations.tls.clone(), all.clone(), self.read(names_in).await);
                let written = blocking(move || write(&tls, &copy, names, Some(founded_at))).await;
                written.inspect_err(|error| tracing::error!(%error, "cannot write the record of revocations")).ok()?;
            }
            *known = (Some(all), Some((founded_at, count)));
        }
        Some(known.0.as_ref().is_some_and(|known| known.count() > count))
    }

    pub(super) async fn keep_revocations(self) {
        tokio::join!(self.record_names(), self.follow_revocations());
    }

    /// The record may first have been written before the end of an earlier release's log was replayed, and that adds no hashes.
    async fn record_names(&self) {
        while self.group.barrier(RETRY).await.is_err() {
            tokio::time::sleep(RETRY).await;
        }
        let names = self.read(names_in).await;
        let known = self.revocations.known.lock().await;
        let Some(all) = known.0.clone().filter(|_| !names.is_empty()) else { return };
        let tls = self.revocations.tls.clone();
        if let Err(error) = blocking(move || write(&tls, &all, names, None)).await {
            tracing::error!(%error, "cannot write the record of revocations");
        }
    }

    async fn follow_revocations(&self) {
        loop {
            let is_settled = match self.record_revocations().await {
                Some(true) => self.revoke_again().await,
                outcome => outcome.is_some(),
            };
            tokio::time::sleep(if is_settled { CHECK_EVERY } else { RETRY }).await;
        }
    }

    /// Returns whether it got an answer. A state that was only catching up lacks nothing after a barrier.
    async fn revoke_again(&self) -> bool {
        if self.group.barrier(RETRY).await.is_err() {
            return true;
        }
        let in_state = self.read(|state| state.revocations()).await;
        let missing = self.revocations.known.lock().await.0.clone().unwrap_or_default().without(&in_state);
        if missing.count() == 0 {
            return true;
        }
        tracing::warn!(count = missing.count(), "a restore has undone revocations or joins; making them again");
        let (who, change) = (self.name.to_string(), Change::RevokeAgain(missing));
        self.commit(Command::Admin { who, time: self.time(), change }).await.is_ok()
    }
}
