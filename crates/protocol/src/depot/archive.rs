//! A depot's side of the archive: it cuts its log into pieces, and sends one at a time to its hub.
//!
//! It sends only what the root has confirmed, read as the evaluator reads it, so the archive gets exactly the readings that
//! count. A piece goes in small chunks, each waiting for the hub, so a report never queues behind more than one chunk. If
//! the archive is down the piece goes unanswered, and the rest waits in the log.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;

use tiertrack_query::{Log, Millis, Time, Tip};
use tiertrack_series::{Encoder, MOST_STRETCHES, Piece, Point, Ranges};

use super::counted::Counted;
use super::counting_history::CountingHistory;
use super::numbering::Numbering;
use crate::answers::Unarchived;
use crate::message::{Chunk, Welcome};
use crate::time::Mono;
use crate::timing::{CHUNK_EVERY, PIECE_RETRY};
use crate::{Archival, Conn, Cursor};

/// A piece ends after this many readings: 40 minutes of a Coldway depot, and some tens of milliseconds of work.
const PIECE_READINGS: usize = 100_000;
/// Half a second of a poor cellular link, at 128 kbit/s. A Coldway depot's usual piece is a sixteenth of it.
const CHUNK_BYTES: usize = 8 << 10;

/// The piece that is on its way. It outlasts a new welcome on the same link, or frequent edits would starve the archive.
struct Transfer {
    conn: Conn,
    to: Time,
    bytes: Vec<u8>,
    sent: usize,
    /// The hub has yet to answer the last chunk.
    is_waiting: bool,
}

pub(super) struct Archiver {
    restore_id: u64,
    /// How much log time goes in a piece, if the hub has an archive.
    every: Option<Millis>,
    stored: Time,
    /// The end of the latest piece that was ever sent. No hub can have stored more.
    offered: Time,
    /// How far this session's hub says that the root covers the depot.
    confirmed: Time,
    /// The depot is retired, and the hub on this link will take its log up to the root's last cursor.
    pub draining: Option<(Conn, Cursor)>,
    transfer: Option<Transfer>,
    next_at: Mono,
}

impl Archiver {
    pub fn new(mono: Mono) -> Archiver {
        Archiver {
            restore_id: 0,
            every: None,
            stored: -1,
            offered: -1,
            confirmed: -1,
            draining: None,
            transfer: None,
            next_at: mono,
        }
    }

    pub fn welcomed(&mut self, mono: Mono, conn: Conn, welcome: &Welcome) {
        // Restored roots may count other readings than those that were sent.
        if welcome.restore_id != self.restore_id {
            *self = Archiver { restore_id: welcome.restore_id, ..Archiver::new(mono) };
        }
        self.draining = None;
        self.every = welcome.has_archive.then_some(welcome.tuning.archive_every.as_millis());
        (self.stored, self.confirmed) = (self.stored.max(welcome.cursor.archival.to), -1);
        self.transfer.take_if(|transfer| transfer.conn != conn || transfer.to <= self.stored);
    }

    pub fn drain(&mut self, conn: Conn, cursor: Cursor) {
        // If it is all stored and the root does not know, a last small piece will tell it.
        self.stored = self.stored.max(cursor.archival.to).min(cursor.time - 1);
        (self.draining, self.every, self.confirmed) = (Some((conn, cursor)), Some(1), cursor.time);
        self.transfer.take_if(|transfer| transfer.conn != conn);
    }

    pub fn confirm(&mut self, time: Time) {
        self.confirmed = self.confirmed.max(time);
    }

    pub fn chunk_taken(&mut self, conn: Conn) {
        let unfinished = self.transfer.as_mut().filter(|it| it.conn == conn && it.sent < it.bytes.len());
        unfinished.into_iter().for_each(|transfer| transfer.is_waiting = false);
    }

    /// Every piece starts where the archive was known to end, so word of any one, from any hub, moves that end.
    pub fn piece_stored(&mut self, to: Time) {
        self.stored = self.stored.max(to.min(self.offered));
        self.transfer.take_if(|transfer| transfer.to <= self.stored);
    }

    /// When there is next a chunk to send, for a session at `cursor`.
    pub fn due_at(&self, cursor: Cursor) -> Option<Mono> {
        let has_work = self.transfer.as_ref().map_or(self.goal(cursor) > self.stored, |transfer| !transfer.is_waiting);
        has_work.then_some(self.next_at)
    }

    /// Call when it is due.
    pub fn next_chunk(
        &mut self,
        mono: Mono,
        conn: Conn,
        log: &dyn Log,
        history: &CountingHistory,
        numbering: &Numbering,
        cursor: Cursor,
    ) -> io::Result<Chunk> {
        self.next_at = mono + PIECE_RETRY;
        let mut transfer =
            self.transfer.take().map_or_else(|| self.start_transfer(conn, log, history, numbering, cursor), Ok)?;
        let (start, end) = (transfer.sent, transfer.bytes.len().min(transfer.sent + CHUNK_BYTES));
        let (bytes, is_last) = (transfer.bytes[start..end].into(), end == transfer.bytes.len());
        (transfer.sent, transfer.is_waiting) = (end, true);
        (self.transfer, self.next_at) = (Some(transfer), mono + CHUNK_EVERY);
        Ok(Chunk { is_first: start == 0, is_last, bytes })
    }

    /// What a new `cursor` should say. Its own `archival` is still that of the one before.
    pub fn archival(&self, log: &dyn Log, history: &CountingHistory, cursor: Cursor) -> Archival {
        let Archival { to, missed, .. } = cursor.archival;
        let unsent = Ranges::of(missed.map_or(to, |known| known.to.max(to)), cursor.time);
        // With no archive, trimming is meant, and damage has an alarm of its own.
        let gone =
            if self.every.is_some() { gone(log, history, cursor) } else { Ranges::of(-1, cursor.floor.logged_at) };
        let news = gone.within(&unsent).span();
        Archival {
            to: to.max(self.stored.min(cursor.time)),
            is_on: self.every.is_some(),
            missed: news.map(|(after, to)| Unarchived { from: after + 1, to, noticed_at: cursor.time }).or(missed),
        }
    }

    /// Pieces end at round times, so that a hub gets all its depots' together and the root can guess them.
    fn goal(&self, cursor: Cursor) -> Time {
        self.every.map_or(-1, |every| self.confirmed.min(cursor.time).div_euclid(every) * every)
    }

    fn start_transfer(
        &mut self,
        conn: Conn,
        log: &dyn Log,
        history: &CountingHistory,
        numbering: &Numbering,
        cursor: Cursor,
    ) -> io::Result<Transfer> {
        let (after, mut to, gone) = (self.stored, self.goal(cursor), gone(log, history, cursor));
        let counts = |logged_at, time| history.floor_at(logged_at, cursor).admits(logged_at, time);
        let (mut series, mut count, mut last) = (BTreeMap::<u32, Vec<Point>>::new(), 0, after);
        let gone = gone.union(&blind_stretch(log, history.floor_at(-1, cursor).logged_at, after, to)?);
        to = gone.within(&Ranges::of(after, to)).iter().nth(MOST_STRETCHES).map_or(to, |excess| excess.0);
        Counted::new(log, &numbering.layout, cursor, history).replay_readings(after, to, &mut |logged_at, batch| {
            if count >= PIECE_READINGS && logged_at > last {
                to = last;
                return ControlFlow::Break(());
            }
            for reading in batch.iter().map(|it| it.reading).filter(|it| counts(logged_at, it.time)) {
                // A hub can name only the sensors that the root knows.
                if let Some(key) = numbering.at_root(reading.sensor) {
                    series.entry(key.into()).or_default().push(Point { time: reading.time, value: reading.value });
                }
            }
            (count, last) = (count + batch.len(), logged_at);
            ControlFlow::Continue(())
        })?;

        let mut encoder = Encoder::default();
        series.iter().for_each(|(&key, points)| encoder.push(key, points));
        let piece = Piece { after, to, lost: gone.within(&Ranges::of(after, to)), block: encoder.finish() };
        self.offered = self.offered.max(to);
        let bytes = postcard::to_stdvec(&piece).expect("a piece can be serialised");
        Ok(Transfer { conn, to, bytes, sent: 0, is_waiting: false })
    }
}

/// The log times whose readings this disk cannot give.
fn gone(log: &dyn Log, history: &CountingHistory, cursor: Cursor) -> Ranges {
    let floor = history.floor_at(-1, cursor);
    let left_out = cursor.losses.ranges().map(|(from, to)| (from - 1, to));
    log.gaps().iter().map(|gap| (gap.after, gap.to)).chain(left_out).chain([(-1, floor.logged_at)]).collect()
}

/// Whether this disk has no reading from a reset until `time`. The disk that was lost may then still have been logging, since
/// a reset is dated by the last report and not by the loss.
pub(super) fn is_blind_at(log: &dyn Log, reset_at: Time, time: Time) -> bool {
    let has_read = |tip: Tip| tip.last.iter().flatten().any(|last| last.logged_at > reset_at);
    reset_at >= 0 && !log.tip_at(time).is_ok_and(has_read)
}

/// The log times from `after` to `to` at which that is so.
fn blind_stretch(log: &dyn Log, reset_at: Time, after: Time, to: Time) -> io::Result<Ranges> {
    if reset_at >= to || !is_blind_at(log, reset_at, after) {
        return Ok(Ranges::default());
    }
    let (after, mut until) = (after.max(reset_at), to);
    log.replay(after, to, &mut |logged_at, _| {
        until = logged_at - 1;
        ControlFlow::Break(())
    })?;
    Ok(Ranges::of(after, until))
}
