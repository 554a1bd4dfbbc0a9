//! A depot's side of the archive. Its hub archives from its own copy of the log, so the depot has little to do.
//!
//! It tells the hub how to read that copy, in a [`Legend`]. It supplies any piece that the hub asks for, in small chunks that each
//! wait for the hub, so a report never queues behind more than one. And it says in its cursor how far it has been told that the
//! archive reaches.

use std::io;
use std::ops::ControlFlow;

use tiertrack_protocol::answers::Unarchived;
use tiertrack_protocol::archival::{Archived, Legend, SensorKeys, Supplied};
use tiertrack_protocol::message::{Chunk, DepotToHub, Welcome};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{CHUNK_EVERY, PIECE_RETRY};
use tiertrack_protocol::{Archival, Conn, Cursor};
use tiertrack_query::{Log, Millis, SensorNo, Time};
use tiertrack_series::{Fleets, MOST_STRETCHES, PIECE_RECORDS, Piece, Ranges, Records};

use super::Depot;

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

    pub fn drain(&mut self, conn: Conn, cursor: Cursor, keys: Vec<Option<SensorNo>>) {
        self.drain = Some(Drain { conn, cursor, keys });
    }

    pub fn chunk_taken(&mut self, conn: Conn) {
        self.ask.iter_mut().filter(|ask| ask.conn == conn).for_each(|ask| ask.is_waiting = false);
    }

    /// What a new `cursor` should say. Its own `archival` is still that of the one before.
    pub fn archival(&self, log: &dyn Log, cursor: Cursor) -> Archival {
        let Archival { to, missed, .. } = cursor.archival;
        // With no archive, trimming is meant, and damage has an alarm of its own.
        let gone = self.every.map(|_| gone(log).union(&self.missed)).unwrap_or_default();
        // What is shown stays so until the archive has passed it, since hubs may yet find that they lack what came before.
        let shown =
            Ranges::from_iter(missed.filter(|it| it.to > to && self.every.is_some()).map(|it| (it.from - 1, it.to)));
        let after = missed.filter(|_| shown.is_empty()).map_or(to, |known| known.to.max(to));
        let news = gone.within(&Ranges::of(after, cursor.time)).without(&shown);
        let news = news.union(&shown).span().filter(|_| !news.is_empty());
        // The root can guess a round time, so that costs next to nothing. But a move must not make it supply a piece again.
        let round = |(stored, every): (Time, Millis)| stored.min(cursor.time).div_euclid(every) * every;
        let stored = self.stored.zip(self.every).map(round).max(self.supplied_to);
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
        if is_new && times.0 < times.1 && self.archive_link().is_some_and(|link| link.0 == conn) {
            self.archiver.ask = Some(Ask { conn, times, bytes: None, sent: 0, is_waiting: false });
        }
    }

    pub(super) fn hear_archived(&mut self, conn: Conn, Archived { to, supplied, missed }: Archived) {
        if self.archive_link().is_none_or(|link| link.0 != conn) {
            return;
        }
        let archiver = &mut self.archiver;
        archiver.stored = archiver.stored.max(Some(to));
        if supplied.is_some() {
            (archiver.ask, archiver.supplied_to) = (None, Some(to));
        }
        let all = archiver.missed.union(&Ranges::from_iter(missed));
        archiver.missed = all.iter().skip(all.len().saturating_sub(MOST_STRETCHES)).collect();
    }

    /// Call just before a session's opening is sent.
    pub(super) fn send_legend(&mut self, mono: Mono) {
        let Some((conn, cursor)) = self.session.as_ref().map(|session| (session.conn, session.cursor)) else { return };
        if self.archiver.every.is_none() {
            return;
        }
        let fleets = self.fleets().between(cursor.archival.to, Time::MAX);
        let legend = Legend { differs_to: None, owes_after: None, fleets, keys: self.sensor_keys() };
        self.parents.send(mono, conn, DepotToHub::Legend(legend), &mut self.out);
    }

    /// The log hears of a new fleet only just before it takes a record under it.
    fn fleets(&self) -> Fleets {
        let (mut fleets, present) = (Fleets::of(&self.facts()), Fleets(vec![(0, self.numbering.layout.fleet)]));
        fleets.extend(self.log.last_time().unwrap_or(-1), &present);
        fleets
    }

    /// The link of the hub that archives it, and the cursor that its log counts by there.
    fn archive_link(&self) -> Option<(Conn, Cursor)> {
        let draining = self.archiver.drain.as_ref().filter(|drain| self.parents.has(drain.conn));
        self.session.as_ref().map(|it| (it.conn, it.cursor)).or(draining.map(|it| (it.conn, it.cursor)))
    }

    fn sensor_keys(&self) -> SensorKeys {
        let key = |no| match &self.archiver.drain {
            Some(drain) => *drain.keys.get(usize::from(no))?,
            None => self.numbering.at_root(no),
        };
        let numbers = (0..=SensorNo::MAX).take(self.numbering.layout.sensors.len());
        numbers.clone().any(|no| key(no) != Some(no)).then(|| numbers.map(key).collect())
    }

    /// Returns when to call again.
    pub(super) fn archive_if_due(&mut self, mono: Mono) -> Mono {
        let is_free = self.session.as_ref().is_none_or(|session| session.is_current());
        let Some((conn, cursor)) = self.archive_link().filter(|_| is_free) else { return Mono::NEVER };
        let is_ready = |ask: &mut Ask| ask.conn == conn && !ask.is_waiting && ask.times.1 <= cursor.time;
        let Some(mut ask) = self.archiver.ask.take_if(is_ready) else { return Mono::NEVER };
        if mono >= self.archiver.next_at {
            match ask.bytes.take().map_or_else(|| self.piece(ask.times), Ok) {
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

    /// The log as it was written. It may end before `to`.
    fn piece(&self, (after, mut to): (Time, Time)) -> io::Result<Vec<u8>> {
        let gone = gone(&self.log);
        to = gone.within(&Ranges::of(after, to)).iter().nth(MOST_STRETCHES).map_or(to, |excess| excess.0);
        let (mut batches, mut count, mut last, mut marks, mut is_unbroken) = (Vec::new(), 0, after, None, true);
        self.log.batches(after, to, &mut |parent, batch| {
            if count >= PIECE_RECORDS && batch.logged_at > last {
                to = last;
                return ControlFlow::Break(());
            }
            let (first, end) = marks.unwrap_or((parent, parent));
            (marks, is_unbroken) = (Some((first, parent.after(batch))), is_unbroken && end == parent);
            (count, last) = (count + batch.len(), batch.logged_at);
            batches.push(batch.clone());
            ControlFlow::Continue(())
        })?;
        let marks = marks.or_else(|| self.log.tip_at(to).ok().map(|tip| (tip.mark, tip.mark))).filter(|_| is_unbroken);
        let (lost, fleets) = (gone.within(&Ranges::of(after, to)), self.fleets().between(after, to));
        let (missed, records) = (lost.span(), Records::Packed(tiertrack_records::pack(&batches)));
        let piece = Piece { after, to, lost, marks, fleets, records };
        Ok(postcard::to_stdvec(&Supplied { piece, keys: self.sensor_keys(), missed })
            .expect("a piece can be serialised"))
    }
}

fn gone(log: &dyn Log) -> Ranges {
    log.gaps().iter().map(|gap| (gap.after, gap.to)).collect()
}
