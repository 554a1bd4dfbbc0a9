//! A depot that has been retired gets no more configs, so it would never hear that a token was revoked. It therefore
//! gives up all of them, and takes no more readings. Its log stays as it is, and what counts of it is still archived.
//!
//! Only the root's word that it was *retired* does this. Roots that were restored from an old backup may not know a depot
//! at all, and that one must go on logging. Any later welcome brings a config, and so undoes it.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use tiertrack_query::{Floor, Layout, Log};

use super::Depot;
use super::counted::Counted;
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

    /// A depot that is brought back starts afresh above a floor, but the archive may still lack what lies below that. This is
    /// its floor from before, if this disk can be shown to hold just the readings that were covered then: counting on from
    /// one of its own earlier cursors must give the root's number of readings, and its newest.
    pub(super) fn floor_before_return(&self, cursor: Cursor, layout: &Layout) -> Option<Floor> {
        let Floor { logged_at, time: newest } = Some(cursor.floor).filter(|it| it.logged_at > cursor.archival.to)?;
        // A return retires every sensor. Any other floor is that of a lost disk, whose backup could match by chance.
        let lasts = self.log.tip_at(logged_at - 1).ok()?.last;
        if lasts.iter().zip(&layout.sensors).any(|(last, sensor)| last.is_some() && sensor.retired.is_none()) {
            return None;
        }
        let from_own_cursor = || {
            let own = self.snapshots.at_or_before(logged_at - 1)?.1;
            if own.after_loss().floor == cursor.floor {
                return Some(own.floor);
            }
            let mut found = (own.readings, own.newest);
            let log = Counted::new(&self.log, &self.numbering.layout, cursor, &self.history);
            let counting = log.replay_readings(own.time, logged_at - 1, &mut |at, batch| {
                for time in batch.iter().map(|it| it.reading.time).filter(|&time| own.floor.admits(at, time)) {
                    found = (found.0.wrapping_add(1), found.1.max(time));
                }
                ControlFlow::Continue(())
            });
            (counting.is_ok() && found == (cursor.readings, newest)).then_some(own.floor)
        };
        from_own_cursor().or_else(|| {
            let has_newest = lasts.iter().flatten().any(|it| it.time == newest);
            let all_count = self.log.tip_at(cursor.time).ok()?.mark.count == cursor.readings;
            (has_newest && all_count).then_some(Floor::NONE)
        })
    }
}
