//! A depot that has been retired gets no more charters, so it would never hear that a token was revoked. It therefore
//! gives up all of them, and takes no more readings. Its log stays as it is.
//!
//! Only the root's word that it was *retired* does this. Roots that were restored from an old backup may not know a depot
//! at all, and that one must go on logging. Any later welcome brings a charter, and so undoes it.

use std::io;
use std::sync::Arc;

use tiertrack_query::Log;

use super::Depot;
use crate::{Charter, Conn};

impl<L: Log> Depot<L> {
    pub(super) fn retire(&mut self, conn: Conn) -> io::Result<()> {
        // A welcome from another hub may be the newer news.
        let is_welcome_elsewhere = self.session.as_ref().is_some_and(|session| session.conn != conn);
        let Some(note) = self.note.as_mut().filter(|note| !note.charter.is_retired() && !is_welcome_elsewhere) else {
            return Ok(());
        };
        tracing::warn!("this depot has been retired, so it now refuses every token and takes no readings");
        let charter = Arc::new(Charter::new(note.charter.layout.clone(), Vec::new(), note.charter.revoked.clone()));
        let (floor, lineage) = (note.floor, note.lineage);
        let saved = self.save_note(charter.clone(), floor, lineage);
        // It holds for this run even if the disk is full, and the next run is told again.
        self.note.iter_mut().for_each(|note| note.charter = charter.clone());
        saved
    }
}
