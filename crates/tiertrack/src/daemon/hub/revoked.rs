//! Keeps the revoked serial numbers across a hub's restarts, so that it never starts by heeding a revoked root.
//!
//! The file has one a line. It is with the certificate, since a hub's data folder may be thrown away at any time.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use crate::files::{self, Readers};

pub(super) struct RevokedFile {
    path: PathBuf,
    /// How many it was last given. The list only grows.
    count: usize,
}

impl RevokedFile {
    /// Also returns what it has. A line that is damaged comes back with the roots' next word.
    pub fn open(tls: &Path) -> (RevokedFile, BTreeSet<u64>) {
        let path = tls.join("revoked-serials");
        let bytes = fs::read(&path).unwrap_or_default();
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
