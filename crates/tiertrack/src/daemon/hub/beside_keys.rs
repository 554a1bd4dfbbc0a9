//! What a hub keeps with its certificate, since its data folder may be thrown away at any time: the catalog's history, and the
//! revoked serial numbers, so that it never starts by heeding a revoked root.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use tiertrack_hub::Hub;

use crate::daemon::history_file::HistoryFile;
use crate::files::{self, Readers};

pub(super) struct BesideKeys {
    history: HistoryFile,
    revoked: RevokedFile,
}

impl BesideKeys {
    /// Also gives the hub what the files have.
    pub fn open(tls: &Path, hub: Hub) -> (BesideKeys, Hub) {
        let ((history, blocks), (revoked, serials)) = (HistoryFile::open(tls), RevokedFile::open(tls));
        (BesideKeys { history, revoked }, hub.with_history(blocks).with_revoked(serials))
    }

    /// Call before a step's effects are carried out.
    pub fn save(&mut self, hub: &Hub) {
        self.history.save(hub.history().blocks());
        self.revoked.save(hub.revoked());
    }
}

/// It has one number a line.
struct RevokedFile {
    path: PathBuf,
    /// How many it was last given. The list only grows.
    count: usize,
}

impl RevokedFile {
    /// Also returns what it has. A line that is damaged comes back with the roots' next word.
    pub fn open(tls: &Path) -> (RevokedFile, BTreeSet<u64>) {
        let path = tls.join("revoked-serials");
        let bytes = crate::unreadable::read(&path).unwrap_or_default();
        let serials: BTreeSet<u64> = String::from_utf8_lossy(&bytes).lines().flat_map(str::parse).collect();
        (RevokedFile { path, count: serials.len() }, serials)
    }

    pub fn save(&mut self, serials: &BTreeSet<u64>) {
        if std::mem::replace(&mut self.count, serials.len()) == serials.len() {
            return;
        }
        let text: String = serials.iter().map(|serial| format!("{serial}\n")).collect();
        if let Err(error) = files::replace(&self.path, text, Readers::Everyone) {
            tracing::warn!(%error, "cannot write {}; a restart would forget revocations", self.path.display());
        }
    }
}
