//! A depot that has been retired gets no more configs, so it would never hear that a token was revoked. It therefore
//! gives up all of them, and takes no more readings but its broker's queue. Its log stays as it is, and what counts of it is still archived.
//! It says how far its readings go. If that is past its last report, the root has it welcomed again until it has reported them.
//!
//! Only the root's word that it was *retired* does this. Roots that were restored from an old backup may not know a depot
//! at all, and that one must go on logging. A depot that is brought back is given tokens again, which undoes it.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use tiertrack_query::{Log, Sensor, SensorNo, Time};

use super::Depot;
use tiertrack_protocol::message::{DepotToHub, Need};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::{Conn, Cursor, DepotConfig, Now};

/// The last word that the depot is retired.
#[derive(Clone, Copy)]
pub(super) struct Farewell {
    pub conn: Conn,
    pub restore_id: u64,
    pub covered_to: Time,
}

impl<L: Log> Depot<L> {
    pub(super) fn retire(&mut self, now: Now, conn: Conn, cursor: Cursor) -> io::Result<()> {
        let mono = now.mono;
        if let Some(own) = self.session.as_ref().map(|session| session.conn).filter(|&own| own != conn) {
            // A welcome from another hub may be the newer news, unless that hub has lost the root, as it does if it was retired
            // too. A hub says this once on a link, so the depot comes again to ask.
            if self.parents.need(mono, None) == Need::Standby {
                self.parents.hang_up(mono, conn, &mut self.out);
                return Ok(());
            }
            self.seek_again(mono, own);
        }
        // Its session would open under the config that this is about to empty, and no later welcome would bring another.
        self.held_welcome.take().into_iter().for_each(|held| self.seek_again(mono, held.conn));
        let has_place = self.has_place(cursor)? && !self.standing.is_offering();
        if has_place {
            self.confirmed = self.confirmed.max(cursor.time.min(self.sealed));
        }
        if let Some(last) = self.log.tip().last_reading_logged_at().filter(|&last| last > self.confirmed) {
            // What an old image or a clone holds would count after the cursor, whenever it was logged.
            // After a rebase the last reading may be in a gap, while those of its own branch have yet to be offered.
            let is_trimmed = !self.standing.is_offering() && self.log.gaps().iter().any(|gap| last <= gap.to);
            let time = if has_place || is_trimmed { last } else { last.max(cursor.time + 1) };
            self.parents.send(mono, conn, DepotToHub::LoggedTo(time), &mut self.out);
        }
        // No welcome follows, so a clock that has leapt need not be believed.
        if !self.clock.is_tentative() {
            self.seal_old_fleet(now, None);
        }
        let Some(note) = self.note.as_mut().filter(|note| !note.config.is_retired()) else { return Ok(()) };
        tracing::warn!("this depot has been retired, so it now refuses every token and takes no readings");
        let config = Arc::new(DepotConfig::new(note.config.layout.clone(), Vec::new(), note.config.revoked.clone()));
        let restore_id = note.restore_id;
        let saved = self.save_note(config.clone(), self.numbering.clone(), restore_id);
        // It holds for this run even if the disk is full, and the next run is told again.
        self.note.iter_mut().for_each(|note| note.config = config.clone());
        saved
    }

    /// Call when it has logged readings at this time. If it has been told to go, nobody would ask for them.
    pub(super) fn tell_if_retired(&mut self, mono: Mono, logged_at: Time) {
        // A hub that lets it go does not end its session.
        let is_let_go = |it: &Farewell| self.is_retired() && self.parents.has(it.conn);
        if let Some(Farewell { conn, covered_to, .. }) = self.farewell.filter(is_let_go) {
            self.parents.send(mono, conn, DepotToHub::LoggedTo(logged_at.max(covered_to + 1)), &mut self.out);
        }
    }

    /// Only the disk that the cursor was made from knows which readings counted.
    pub(super) fn drain(&mut self, mono: Mono, conn: Conn, cursor: Cursor, sensors: &[String]) -> io::Result<()> {
        if self.session.is_some() || self.note.is_none() || cursor.time < 0 || !self.has_place(cursor).unwrap_or(false)
        {
            return Ok(());
        }
        // Roots that were restored since its last config may number its sensors otherwise. The archive needs only their names.
        let by_name: HashMap<_, _> = sensors.iter().zip(0..=SensorNo::MAX).collect();
        let key = |(sensor, no): (&Sensor, SensorNo)| {
            let is_same = |key: &SensorNo| sensors.get(usize::from(*key)) == Some(&sensor.name);
            self.numbering.at_root(no).filter(is_same).or_else(|| by_name.get(&sensor.name).copied())
        };
        let keys = self.numbering.layout.sensors.iter().zip(0..=SensorNo::MAX).map(key).collect();
        self.archiver.drain(conn, cursor, keys);
        self.send_legend(mono);
        Ok(())
    }
}
