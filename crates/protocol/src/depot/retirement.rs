//! A depot that has been retired gets no more configs, so it would never hear that a token was revoked. It therefore
//! gives up all of them, and takes no more readings. Its log stays as it is, and what counts of it is still archived.
//!
//! Only the root's word that it was *retired* does this. Roots that were restored from an old backup may not know a depot
//! at all, and that one must go on logging. Any later welcome brings a config, and so undoes it.

use std::io;
use std::sync::Arc;

use tiertrack_query::Log;

use super::Depot;
use crate::{Conn, Cursor, DepotConfig};

impl<L: Log> Depot<L> {
    pub(super) fn retire(&mut self, conn: Conn) -> io::Result<()> {
        // A welcome from another hub may be the newer news.
        let is_welcome_elsewhere = self.session.as_ref().is_some_and(|session| session.conn != conn);
        let Some(note) = self.note.as_mut().filter(|note| !note.config.is_retired() && !is_welcome_elsewhere) else {
            return Ok(());
        };
        tracing::warn!("this depot has been retired, so it now refuses every token and takes no readings");
        let config = Arc::new(DepotConfig::new(note.config.layout.clone(), Vec::new(), note.config.revoked.clone()));
        let (floor, restore_id) = (note.floor, note.restore_id);
        let saved = self.save_note(config.clone(), self.numbering.clone(), floor, restore_id);
        // It holds for this run even if the disk is full, and the next run is told again.
        self.note.iter_mut().for_each(|note| note.config = config.clone());
        saved
    }

    /// Only the disk that the cursor was made from knows which readings counted.
    pub(super) fn drain(&mut self, conn: Conn, cursor: Cursor, restore_id: u64) {
        let is_known = self.note.as_ref().is_some_and(|note| note.restore_id == restore_id);
        if self.session.is_none() && is_known && cursor.time >= 0 && self.has_place(cursor).unwrap_or(false) {
            self.archiver.drain(conn, cursor);
        }
    }
}
