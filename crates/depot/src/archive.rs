//! A depot's side of the archive: it cuts its log into pieces, and sends one at a time to its hub.
//!
//! It sends only what the root has confirmed, read as the evaluator reads it, so the archive gets exactly the readings that
//! count. A piece goes in small chunks, each waiting for the hub, so a report never queues behind more than one chunk. If
//! the archive is down the piece goes unanswered, and the rest waits in the log.

use std::collections::HashSet;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use tiertrack_query::{Batch, Floor, Log, Mark, Millis, Reading, SensorNo, Time, Tip};
use tiertrack_series::{Fleets, MOST_STRETCHES, PIECE_RECORDS, Piece, Ranges, Records};

use super::counted::Counted;
use super::counting_history::CountingHistory;
use super::numbering::Numbering;
use super::settled::Settled;
use super::settlement::{Held, Settlement};
use tiertrack_protocol::answers::Unarchived;
use tiertrack_protocol::archival::Supplied;
use tiertrack_protocol::message::{Chunk, Welcome};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{CHUNK_EVERY, PIECE_RETRY};
use tiertrack_protocol::{Archival, Conn, Cursor};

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
    /// It is of the first stretch that is owed.
    is_owed: bool,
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
    /// That root's number for each of the log's sensors.
    drain_keys: Vec<Option<SensorNo>>,
    /// What to go by, if the depot's own history lacks that cursor's reset.
    drain_history: Option<Arc<CountingHistory>>,
    /// Stretches that count, that this disk has, and that another disk has passed over as lost. They go first.
    owed: Ranges,
    /// The floor that those were found for.
    owed_at: Floor,
    /// Stretches that were archived after the roots' backup was made.
    stored_before: Ranges,
    /// A time by which, as hubs remember, the depot had logged a reading.
    had_read_by: Option<Time>,
    transfer: Option<Transfer>,
    next_at: Mono,
}

impl Archiver {
    pub fn new(mono: Mono) -> Archiver {
        let (owed, owed_at, transfer) = (Ranges::default(), Floor::NONE, None);
        Archiver {
            restore_id: 0,
            every: None,
            stored: -1,
            offered: -1,
            confirmed: -1,
            draining: None,
            drain_keys: Vec::new(),
            drain_history: None,
            owed,
            owed_at,
            stored_before: Ranges::default(),
            had_read_by: None,
            transfer,
            next_at: mono,
        }
    }

    /// Restored roots may count other readings than those that were sent.
    pub fn follow_roots(&mut self, mono: Mono, restore_id: u64) {
        if restore_id != self.restore_id {
            *self = Archiver { restore_id, ..Archiver::new(mono) };
        }
    }

    pub fn welcomed(&mut self, mono: Mono, conn: Conn, welcome: &Welcome) {
        self.follow_roots(mono, welcome.restore_id);
        (self.draining, self.drain_history) = (None, None);
        self.every = welcome.has_archive.then_some(welcome.tuning.archive_every.as_millis());
        (self.stored, self.confirmed) = (self.stored.max(welcome.cursor.archival.to), -1);
        self.transfer.take_if(|transfer| transfer.conn != conn || (!transfer.is_owed && transfer.to <= self.stored));
    }

    /// Call with each welcome's cursor. What is owed is sent before `archived_to` moves on, so it needs no record of its own.
    pub fn owe(&mut self, history: &CountingHistory, cursor: Cursor) {
        if std::mem::replace(&mut self.owed_at, cursor.floor) == cursor.floor {
            return;
        }
        let settlement = history.settlement(cursor.floor).filter(|_| is_below_floor(cursor));
        let eras = settlement.into_iter().flat_map(|it| &it.eras);
        // It may have only some of the readings that were logged again at one time.
        let end = |era: &Held| era.to.max(era.last.min(era.end)).min(self.stored);
        self.owed = eras.map(|era| (era.archived_to.max(era.floor.logged_at), end(era))).collect();
        // A backup may have what damage kept from the archive.
        if let Some(settlement) = settlement {
            let held = settlement.eras.iter().map(|era| (era.floor.logged_at, end(era))).collect();
            self.owed = self.owed.union(&settlement.holes.within(&held));
        }
        self.transfer.take_if(|transfer| transfer.is_owed || !self.owed.is_empty());
    }

    pub fn learn_of(&mut self, stored: &Ranges, had_read_by: Option<Time>) {
        self.had_read_by = had_read_by.or(self.had_read_by);
        self.stored_before = self.stored_before.union(stored);
    }

    pub fn drain(&mut self, conn: Conn, cursor: Cursor, keys: Vec<Option<SensorNo>>, history: Option<CountingHistory>) {
        (self.drain_keys, self.drain_history) = (keys, history.map(Arc::new));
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
        if let Some(done) = self.transfer.take_if(|it| if it.is_owed { it.to == to } else { it.to <= self.stored }) {
            self.owed = self.owed.without(&Ranges::of(-1, done.to));
        }
    }

    /// When there is next a chunk to send, for a session at `cursor`.
    pub fn due_at(&self, cursor: Cursor) -> Option<Mono> {
        let has_work =
            self.transfer.as_ref().map_or(self.next_stretch(cursor).is_some(), |transfer| !transfer.is_waiting);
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
        let drain_history = self.drain_history.clone();
        let history = drain_history.as_deref().unwrap_or(history);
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
        let gone = if self.every.is_some() { gone(log, history, cursor) } else { gone_at_reset(history, cursor) };
        let news = gone.within(&unsent).without(&self.stored_before).span();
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

    fn next_stretch(&self, cursor: Cursor) -> Option<(Time, Time)> {
        let (after, to) = self.owed.iter().next().unwrap_or((self.stored, self.goal(cursor)));
        (self.every.is_some() && after < to && to <= self.confirmed).then_some((after, to))
    }

    /// Roots that have never covered the depot take any disk for its first. One that knows of an earlier disk cannot vouch for the
    /// time before its own first reading, and to do so would overrule what the archive lists as lost.
    fn before_this_disk(&self, log: &dyn Log, history: &CountingHistory, after: Time, to: Time) -> io::Result<Ranges> {
        let is_unused_at = |time: Time| time < 0 || log.tip_at(time).is_ok_and(|tip| tip.mark.count == 0);
        let is_successor = history.has_replaced_first_disk() || self.had_read_by.is_some_and(is_unused_at);
        if is_successor && is_unused_at(after) { until_first_reading(log, after, to) } else { Ok(Ranges::default()) }
    }

    fn start_transfer(
        &mut self,
        conn: Conn,
        log: &dyn Log,
        history: &CountingHistory,
        numbering: &Numbering,
        cursor: Cursor,
    ) -> io::Result<Transfer> {
        let ((after, mut to), gone) = (self.next_stretch(cursor).expect("a piece is due"), gone(log, history, cursor));
        let (mut batches, mut count, mut last) = (Vec::new(), 0, after);
        let gone = gone.union(&blind_stretch(log, history.last_lost_disk(cursor.floor), after, to)?);
        let mut gone = gone.union(&self.before_this_disk(log, history, after, to)?);
        // These roots may know nothing of another disk that earlier ones have told it of.
        for (from, reset_at) in history.lacking_under_other_floors(cursor.floor).iter() {
            gone = gone.union(&Ranges::of(from, reset_at)).union(&blind_stretch(log, reset_at, after, to)?);
        }
        // Or only its hubs may have, if it is a copy from before those resets.
        for parted_at in history.parting_times() {
            gone = gone.union(&blind_stretch(log, parted_at, after, to)?);
        }
        to = gone.within(&Ranges::of(after, to)).iter().nth(MOST_STRETCHES).map_or(to, |excess| excess.0);
        let key_of = |sensor: SensorNo| match self.draining {
            Some(_) => *self.drain_keys.get(usize::from(sensor))?,
            None => numbering.at_root(sensor),
        };
        for (floor, held_to) in history.held(cursor.floor) {
            let settlement = history.settlement(cursor.floor);
            let unclear_to = settlement.and_then(|it| it.eras.iter().find(|era| era.floor == floor)?.unclear_to);
            let (from, counts) = (after.max(floor.logged_at), history.counting_floor(floor));
            let is_named = |it: Reading| settlement.is_some_and(|by| by.named.holding(it.sensor, it.time).is_some());
            let has_counted = |logged_at, it: Reading| {
                counts.admits(logged_at, it.time) && (Some(logged_at) > unclear_to || is_named(it))
            };
            if from >= to.min(held_to) {
                continue;
            }
            let era = Counted::new(log, &numbering.layout, Cursor { floor, ..cursor }, history);
            era.replay_readings(from, to.min(held_to), &mut |logged_at, batch| {
                if count >= PIECE_RECORDS && logged_at > last {
                    to = last;
                    return ControlFlow::Break(());
                }
                // A hub can name only the sensors that the root knows.
                let counts = |it: &Reading| has_counted(logged_at, *it) && key_of(it.sensor).is_some();
                batches.push(Batch::of_readings(
                    logged_at,
                    0,
                    batch.iter().map(|it| it.reading).filter(counts).collect(),
                ));
                (count, last) = (count + batch.len(), logged_at);
                ControlFlow::Continue(())
            })?;
        }

        for settlement in history.held(cursor.floor).into_iter().filter_map(|(floor, _)| history.settlement(floor)) {
            add_counted_elsewhere(&mut batches, log, settlement, key_of, (after, to))?;
        }
        batches.retain(|batch| batch.logged_at <= to);
        batches.sort_by_key(|batch| batch.logged_at);
        let marks = replace_by_log(&mut batches, log, after, to)?;

        let (lost, fleets) = (gone.within(&Ranges::of(after, to)), Fleets::of(&log.tip().facts).between(after, to));
        let records = Records::Packed(tiertrack_records::pack(&batches));
        let piece = Piece { after, to, lost, marks, fleets, records, totals: Vec::new() };
        let keys = Vec::from_iter((0..=SensorNo::MAX).take(numbering.layout.sensors.len()).map(key_of));
        let keys = Some(keys).filter(|keys| !keys.iter().copied().eq((0..=SensorNo::MAX).take(keys.len()).map(Some)));
        self.offered = self.offered.max(to);
        let bytes = postcard::to_stdvec(&Supplied { piece, keys }).expect("a piece can be serialised");
        Ok(Transfer { conn, to, bytes, sent: 0, is_waiting: false, is_owed: !self.owed.is_empty() })
    }
}

/// Nothing says when another disk counted such a reading, so they all go with each piece of the time that this disk lacks.
fn add_counted_elsewhere(
    batches: &mut Vec<Batch>,
    log: &dyn Log,
    settlement: &Settlement,
    key_of: impl Fn(SensorNo) -> Option<SensorNo>,
    (after, to): (Time, Time),
) -> io::Result<()> {
    let lacks_some = settlement.eras.iter().any(|era| era.to < era.end.min(to)) && after <= settlement.floor.logged_at;
    let Settlement { elsewhere, resent, .. } = settlement;
    let Some(end) = elsewhere.end().max(resent.end()).filter(|_| lacks_some) else { return Ok(()) };
    let has_counted = |sensor, time| elsewhere.holding(sensor, time).or(resent.holding(sensor, time)).is_some();
    let mut known = HashSet::<_>::from_iter(batches.iter().flat_map(|it| &it.readings).map(|it| (it.sensor, it.time)));
    log.replay(resent.end().map_or(settlement.after, |_| settlement.shared_to), end, &mut |_, batch| {
        let counted = batch.iter().map(|it| it.reading).filter(|it| has_counted(it.sensor, it.time));
        let new = counted.filter(|it| key_of(it.sensor).is_some() && known.insert((it.sensor, it.time)));
        batches.push(Batch::of_readings(to, 0, new.collect()));
        ControlFlow::Continue(())
    })
}

/// If the readings that count are just those of an unbroken run of the log, gives all its records instead, and returns its marks.
fn replace_by_log(counted: &mut Vec<Batch>, log: &dyn Log, after: Time, to: Time) -> io::Result<Option<(Mark, Mark)>> {
    let mut expected = counted.iter().flat_map(|batch| batch.readings.iter().map(|it| (batch.logged_at, it)));
    let (mut written, mut marks, mut is_same) = (Vec::new(), None, true);
    log.batches(after, to, &mut |parent, batch| {
        let (first, last) = marks.unwrap_or((parent, parent));
        is_same = last == parent && batch.readings.iter().all(|it| expected.next() == Some((batch.logged_at, it)));
        marks = Some((first, parent.after(batch)));
        written.push(batch.clone());
        if is_same { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    if !is_same || expected.next().is_some() {
        return Ok(None);
    }
    *counted = written;
    Ok(marks.or_else(|| log.tip_at(to).ok().map(|tip| (tip.mark, tip.mark))))
}

/// Whether the archive has yet to account for the last reset.
fn is_below_floor(cursor: Cursor) -> bool {
    cursor.archival.to <= cursor.floor.logged_at
}

/// The root knows what is before this log time to be archived, so no welcome will ask for it again.
pub(super) fn needed_from(history: &CountingHistory, cursor: Cursor) -> Time {
    if is_below_floor(cursor) && history.settlement(cursor.floor).is_some() { 0 } else { cursor.archival.to + 1 }
}

/// The log times whose readings this disk cannot give.
fn gone(log: &dyn Log, history: &CountingHistory, cursor: Cursor) -> Ranges {
    let gaps = history.held(cursor.floor).into_iter().flat_map(|(floor, to)| {
        let gaps = Settled { log, settlement: history.settlement(floor) }.gaps();
        gaps.into_iter().map(move |gap| (gap.after.max(floor.logged_at), gap.to.min(to)))
    });
    let left_out = cursor.losses.ranges().map(|(from, to)| (from - 1, to));
    gone_at_reset(history, cursor).iter().chain(gaps).chain(left_out).collect()
}

/// Those that were on another disk, and those of the readings in doubt.
fn gone_at_reset(history: &CountingHistory, cursor: Cursor) -> Ranges {
    let doubt = history.settlement(cursor.floor).and_then(|it| it.doubt).map(|gap| (gap.after, gap.to));
    history.lacking(cursor.floor).into_iter().chain(doubt).collect()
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
    until_first_reading(log, after.max(reset_at), to)
}

fn until_first_reading(log: &dyn Log, after: Time, to: Time) -> io::Result<Ranges> {
    let mut until = to;
    log.replay(after, to, &mut |logged_at, _| {
        until = logged_at - 1;
        ControlFlow::Break(())
    })?;
    Ok(Ranges::of(after, until))
}
