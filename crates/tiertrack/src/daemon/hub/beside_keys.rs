//! What a hub keeps with its certificate, since its data folder may be thrown away at any time: the catalog's history, and the
//! revoked serial numbers, so that it never starts by heeding a revoked root.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use tiertrack_hub::Hub;
use tiertrack_protocol::history::Block;

use crate::daemon::history_file::{self, HistoryFile};
use crate::daemon::kept_file::{self, BRIEFLY, KeptFile};
use crate::files::{self, Readers};

pub(super) struct BesideKeys {
    /// With the last block that it was given.
    history: (KeptFile<Vec<Block>>, Option<Block>),
    /// It has one number a line. With how many it was last given, since the list only grows.
    revoked: (KeptFile<String>, usize),
}

impl BesideKeys {
    /// Also gives the hub what the files have. What is damaged comes back with the roots' next word.
    pub fn open(tls: &Path, hub: Hub) -> io::Result<(BesideKeys, Hub)> {
        let (mut file, blocks) = HistoryFile::open(tls)?;
        let write = move |_: &Path, blocks: &Vec<Block>| file.write(blocks);
        let history = KeptFile::new(HistoryFile::path_in(tls), history_file::AT_STAKE, write)?;

        let path = tls.join("revoked-serials");
        let bytes = kept_file::read(&path)?.unwrap_or_default();
        let serials: BTreeSet<u64> = String::from_utf8_lossy(&bytes).lines().flat_map(str::parse).collect();
        let write = |path: &Path, text: &String| files::replace(path, text, Readers::Everyone);
        let revoked = KeptFile::new(path, "a restart would forget revocations", write)?;

        let files =
            BesideKeys { history: (history, blocks.blocks().last().cloned()), revoked: (revoked, serials.len()) };
        Ok((files, hub.with_history(blocks).with_revoked(serials)))
    }

    /// Call before a step's effects are carried out. What is new is then on disk, unless that is slow or failing.
    pub fn save(&mut self, hub: &Hub) {
        let (BesideKeys { history: (history, last), revoked: (revoked, count) }, blocks) =
            (self, hub.history().blocks());
        if blocks.last() != last.as_ref() {
            *last = blocks.last().cloned();
            history.set(blocks.to_vec());
            history.await_saved(BRIEFLY);
        }
        if std::mem::replace(count, hub.revoked().len()) != *count {
            revoked.set(hub.revoked().iter().map(|serial| format!("{serial}\n")).collect());
            revoked.await_saved(BRIEFLY);
        }
    }
}
