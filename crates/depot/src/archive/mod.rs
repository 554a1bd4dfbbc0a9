//! A depot's side of the archive. Its hub archives from its own copy of the log, so the depot has little to do.
//!
//! It tells the hub how to read that copy, in a [`Legend`]. It supplies any piece that the hub asks for, in small chunks that each
//! wait for the hub, so a report never queues behind more than one. And it says in its cursor how far it has been told that the
//! archive reaches.

mod counted;

use std::io;
use std::sync::Arc;

use tiertrack_protocol::answers::Unarchived;
use tiertrack_protocol::archival::{Archived, Legend, Supplied};
use tiertrack_protocol::message::{Chunk, DepotToHub, Welcome};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{CHUNK_EVERY, PIECE_RETRY};
use tiertrack_protocol::{Archival, Conn, Cursor};
use tiertrack_query::{Floor, Log, Millis, SensorNo, Time};
use tiertrack_series::{Fleets, MOST_STRETCHES, Ranges};

pub(super) use self::counted::is_blind_at;
use self::counted::{Disk, gone_at_reset, gone_from_this_disk};
use super::Depot;
use super::counting_history::CountingHistory;
use super::settlement::Held;

/// Half a second of a poor cellular link, at 128 kbit/s. A minute of a Coldway depot is a sixteenth of it.
const CHUNK_BYTES: usize = 8 << 10;

/// What a hub has asked for. It outlasts a new welcome on the same link, or frequent edits would starve the archive.
struct Ask {
    conn: Conn,
    times: (Time, Time),
    /// The answer, once it has been made, and how much of it has been sent.
    bytes: Option<Vec<u8>>,
    sent: usize,
    /// The hub has yet to take the last chunk.
    is_waiting: bool,
}

/// The depot is retired, and the hub on this link will take its log up to the root's last cursor.
struct Drain {
    conn: Conn,
    cursor: Cursor,
    /// That root's number for each of the log's sensors.
    keys: Vec<Option<SensorNo>>,
    /// What to go by, if the depot's own history lacks that cursor's reset.
    history: Option<Arc<CountingHistory>>,
}

#[derive(Default)]
pub(super) struct Archiver {
    restore_id: u64,
    /// How much log time goes in a piece, if the hub has an archive.
    every: Option<Millis>,
    /// As hubs have said: how far the archive reaches, and what it has had to do without.
    stored: Option<Time>,
    missed: Ranges,
    /// How far it reached when a piece that this depot supplied was stored.
    supplied_to: Option<Time>,
    /// Stretches that count, that this disk has, and that another disk has passed over as lost. They go first.
    owed: Ranges,
    /// The floor that those were found for.
    owed_at: Option<Floor>,
    /// A floor, and the last log time of a reading that does not count under it. Intake logs no more of those.
    uncounted: Option<(Floor, Time)>,
    /// Stretches that were archived after the roots' backup was made.
    stored_before: Ranges,
    /// A time by which, as hubs remember, the depot had logged a reading.
    had_read_by: Option<Time>,
    /// Its last legend left no part of the copy of use, so another is to follow.
    is_undecided: bool,
    ask: Option<Ask>,
    drain: Option<Drain>,
    next_at: Mono,
}

impl Archiver {
    /// Restored roots may count other readings than those that were archived.
    pub fn follow_roots(&mut self, restore_id: u64) {
        if restore_id != self.restore_id {
            *self = Archiver { restore_id, ..Archiver::default() };
        }
    }

    pub fn welcomed(&mut self, conn: Conn, welcome: &Welcome) {
        self.follow_roots(welcome.restore_id);
        self.every = welcome.has_archive.then_some(welcome.tuning.archive_every.as_millis());
        (self.stored, self.drain) = (self.stored.max(Some(welcome.cursor.archival.to)), None);
        self.ask.take_if(|ask| ask.conn != conn);
    }

    /// Call with each welcome's cursor. What is owed is sent before `archived_to` moves on, so it needs no record of its own.
    pub fn owe(&mut self, history: &CountingHistory, cursor: Cursor) {
        if self.owed_at.replace(cursor.floor) == Some(cursor.floor) {
            return;
        }
        let settlement = history.settlement(cursor.floor).filter(|_| is_below_floor(cursor));
        let eras = settlement.into_iter().flat_map(|it| &it.eras);
        // It may have only some of the readings that were logged again at one time.
        let end = |era: &Held| era.to.max(era.last.min(era.end)).min(self.stored.unwrap_or(-1));
        self.owed = eras.map(|era| (era.archived_to.max(era.floor.logged_at), end(era))).collect();
        // A backup may have what damage kept from the archive.
        if let Some(settlement) = settlement {
            let held = settlement.eras.iter().map(|era| (era.floor.logged_at, end(era))).collect();
            self.owed = self.owed.union(&settlement.holes.within(&held));
        }
        self.ask = None;
    }

    pub fn learn_of(&mut self, stored: &Ranges, had_read_by: Option<Time>) {
        self.had_read_by = had_read_by.or(self.had_read_by);
        self.stored_before = self.stored_before.union(stored);
    }

    pub fn drain(&mut self, conn: Conn, cursor: Cursor, keys: Vec<Option<SensorNo>>, history: Option<CountingHistory>) {
        self.drain = Some(Drain { conn, cursor, keys, history: history.map(Arc::new) });
    }

    pub fn chunk_taken(&mut self, conn: Conn) {
        self.ask.iter_mut().filter(|ask| ask.conn == conn).for_each(|ask| ask.is_waiting = false);
    }

    /// What a new `cursor` should say. Its own `archival` is still that of the one before.
    pub fn archival(&self, log: &dyn Log, history: &CountingHistory, cursor: Cursor) -> Archival {
        let Archival { to, missed, .. } = cursor.archival;
        // With no archive, trimming is meant, and damage has an alarm of its own.
        let gone = match self.every {
            None => gone_at_reset(history, cursor),
            // What only another disk had is usually in a hub's copy. So until a hub says otherwise, only its last moment is named.
            Some(_) => {
                let ends =
                    history.lacking(cursor.floor).into_iter().filter(|it| it.0 < it.1).map(|it| (it.1 - 1, it.1));
                gone_from_this_disk(log, history, cursor).union(&self.missed).union(&ends.collect())
            }
        };
        // What is shown stays so until the archive has passed it, since hubs may yet find that they lack what came before.
        let shown =
            Ranges::from_iter(missed.filter(|it| it.to > to && self.every.is_some()).map(|it| (it.from - 1, it.to)));
        let after = missed.filter(|_| shown.is_empty()).map_or(to, |known| known.to.max(to));
        let news = gone.within(&Ranges::of(after, cursor.time)).without(&self.stored_before).without(&shown);
        let news = news.union(&shown).span().filter(|_| !news.is_empty());
        // The root can guess a round time, so that costs next to nothing. But a move must not make it supply a piece again.
        let round = |(stored, every): (Time, Millis)| stored.min(cursor.time).div_euclid(every) * every;
        let stored = self.stored.zip(self.every).map(round).max(self.supplied_to).filter(|_| self.owed.is_empty());
        Archival {
            to: stored.map_or(to, |stored| to.max(stored.min(cursor.time))),
            is_on: self.every.is_some(),
            missed: news.map(|(after, to)| Unarchived { from: after + 1, to, noticed_at: cursor.time }).or(missed),
        }
    }
}

impl<L: Log> Depot<L> {
    /// A hub asks again after each opening, so an answer that is under way carries on.
    pub(super) fn hear_piece_wanted(&mut self, conn: Conn, times: (Time, Time)) {
        let is_new = self.archiver.ask.as_ref().is_none_or(|ask| (ask.conn, ask.times) != (conn, times));
        let has_answer = times.0 < times.1 || self.archiver.owed.span().is_some_and(|span| span.0 < times.0);
        if is_new && has_answer && self.archive_link().is_some_and(|link| link.0 == conn) {
            self.archiver.ask = Some(Ask { conn, times, bytes: None, sent: 0, is_waiting: false });
        }
    }

    pub(super) fn hear_archived(&mut self, mono: Mono, conn: Conn, Archived { to, supplied, missed }: Archived) {
        if self.archive_link().is_none_or(|link| link.0 != conn) {
            return;
        }
        let archiver = &mut self.archiver;
        archiver.stored = archiver.stored.max(Some(to));
        archiver.owed = archiver.owed.without(&Ranges::from_iter(supplied));
        if supplied.is_some() {
            (archiver.ask, archiver.supplied_to) = (None, Some(to));
        }
        let all = archiver.missed.union(&Ranges::from_iter(missed));
        archiver.missed = all.iter().skip(all.len().saturating_sub(MOST_STRETCHES)).collect();
        if archiver.is_undecided {
            self.send_legend(mono);
        }
    }

    /// Call just before a session's opening is sent.
    pub(super) fn send_legend(&mut self, mono: Mono) {
        let Some((conn, cursor)) = self.session.as_ref().map(|session| (session.conn, session.cursor)) else { return };
        if self.archiver.every.is_none() {
            return;
        }
        let differs_to = self.differs_to(cursor).unwrap_or_else(|error| {
            self.note_failure(&error, "cannot tell which readings count, for the archive");
            Time::MAX
        });
        self.archiver.is_undecided = differs_to == Time::MAX;
        let fleets = self.fleets().between(cursor.archival.to, Time::MAX);
        let differs_to = Some(differs_to).filter(|&to| to > cursor.archival.to);
        let owes_after = self.archiver.owed.span().map(|span| span.0);
        let legend = Legend { differs_to, owes_after, fleets, keys: self.disk(cursor).keys() };
        self.parents.send(mono, conn, DepotToHub::Legend(legend), &mut self.out);
    }

    /// The log hears of a new fleet only just before it takes a record under it.
    fn fleets(&self) -> Fleets {
        let (mut fleets, present) = (Fleets::of(&self.facts()), Fleets(vec![(0, self.numbering.layout.fleet)]));
        fleets.extend(self.log.last_time().unwrap_or(-1), &present);
        fleets
    }

    fn differs_to(&mut self, cursor: Cursor) -> io::Result<Time> {
        if !self.archiver.owed.is_empty() {
            return Ok(Time::MAX);
        }
        let known = self.archiver.uncounted.filter(|it| it.0 == cursor.floor);
        let uncounted_at = known.map_or_else(|| self.disk(cursor).last_uncounted(), |it| Ok(it.1))?;
        self.archiver.uncounted = Some((cursor.floor, uncounted_at));
        let unvouched = self.disk(cursor).unvouched(cursor.archival.to, Time::MAX)?;
        Ok(unvouched.span().map_or(uncounted_at, |span| span.1.max(uncounted_at)))
    }

    /// The link of the hub that archives it, and the cursor that its log counts by there.
    fn archive_link(&self) -> Option<(Conn, Cursor)> {
        let draining = self.archiver.drain.as_ref().filter(|drain| self.parents.has(drain.conn));
        self.session.as_ref().map(|it| (it.conn, it.cursor)).or(draining.map(|it| (it.conn, it.cursor)))
    }

    fn disk(&self, cursor: Cursor) -> Disk<'_> {
        let drain = self.archiver.drain.as_ref();
        Disk {
            log: &self.log,
            history: drain.and_then(|drain| drain.history.as_deref()).unwrap_or(&self.history),
            numbering: &self.numbering,
            keys: drain.map(|drain| &drain.keys[..]),
            cursor,
            had_read_by: self.archiver.had_read_by,
        }
    }

    /// Returns when to call again.
    pub(super) fn archive_if_due(&mut self, mono: Mono) -> Mono {
        let is_free = self.session.as_ref().is_none_or(|session| session.is_current());
        let Some((conn, cursor)) = self.archive_link().filter(|_| is_free) else { return Mono::NEVER };
        let is_ready = |ask: &mut Ask| ask.conn == conn && !ask.is_waiting && ask.times.1 <= cursor.time;
        let Some(mut ask) = self.archiver.ask.take_if(is_ready) else { return Mono::NEVER };
        if mono >= self.archiver.next_at {
            match ask.bytes.take().map_or_else(|| self.answer(ask.times, cursor), Ok) {
                Ok(bytes) => {
                    let (start, end) = (ask.sent, bytes.len().min(ask.sent + CHUNK_BYTES));
                    let (is_first, is_last) = (start == 0, end == bytes.len());
                    let chunk = Chunk { is_first, is_last, bytes: bytes[start..end].into() };
                    self.parents.send(mono, conn, DepotToHub::Archive(chunk), &mut self.out);
                    self.archiver.ask =
                        (!is_last).then_some(Ask { bytes: Some(bytes), sent: end, is_waiting: true, ..ask });
                    self.archiver.next_at = mono + CHUNK_EVERY;
                    return Mono::NEVER;
                }
                Err(error) => {
                    self.note_failure(&error, "cannot read the log for the archive");
                    self.archiver.next_at = mono + PIECE_RETRY;
                }
            }
        }
        self.archiver.ask = Some(ask);
        self.archiver.next_at
    }

    /// What is owed from before the times that were asked for comes in their place. The hub then asks again.
    fn answer(&self, (after, to): (Time, Time), cursor: Cursor) -> io::Result<Vec<u8>> {
        let owed = self.archiver.owed.within(&Ranges::of(-1, after)).iter().next();
        let (disk, (after, to)) = (self.disk(cursor), owed.unwrap_or((after, to)));
        let piece = disk.piece(after, to, &self.fleets())?;
        let missed = disk.gone().within(&Ranges::of(after, piece.to)).span().filter(|_| owed.is_none());
        Ok(postcard::to_stdvec(&Supplied { piece, keys: disk.keys(), missed }).expect("a piece can be serialised"))
    }
}

/// Whether the archive has yet to account for the last reset.
fn is_below_floor(cursor: Cursor) -> bool {
    cursor.archival.to <= cursor.floor.logged_at
}

/// The root knows what is before this log time to be archived, so no hub will ask for it again.
pub(super) fn needed_from(history: &CountingHistory, cursor: Cursor) -> Time {
    if is_below_floor(cursor) && history.settlement(cursor.floor).is_some() { 0 } else { cursor.archival.to + 1 }
}
