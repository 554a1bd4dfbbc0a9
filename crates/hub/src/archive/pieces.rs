//! Gathering the next piece of each depot's log, and having them stored together.
//!
//! Only what the root has confirmed is taken. It comes from the hub's own copy, traced back from the depot's cursor, so a fork
//! that never counted cannot get in. The depot is asked only for what the copy lacks, or cannot vouch for.
//!
//! A depot has one piece under way at most. So a hub holds one batch that is being stored and one that is being gathered, however
//! long the archive is down. The rest waits in the copy, and on the depots.

use std::collections::BTreeMap;
use std::sync::Arc;

use tiertrack_protocol::Conn;
use tiertrack_protocol::archival::{Archived, Legend, SensorKeys, Supplied};
use tiertrack_protocol::message::{Chunk, Drain, HubToDepot};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::GATHER_BACKLOG;
use tiertrack_protocol::validate::Fault;
use tiertrack_query::{Batch, DepotId, Layout, Mark, Sensor, SensorNo, Time};
use tiertrack_series::{MOST_STRETCHES, PIECE_RECORDS, Piece, Records, Upload};
use tiertrack_store::{Query, RequestId, Trace};

use super::ArchiveRequest;
use super::progress::{Next, Outcome, Progress, Source, Step, Times};
use crate::Hub;
use crate::copy::Fetch;

/// A piece has 100,000 readings and one more batch of up to 250,000, at no more than 15 bytes each.
const MOST_BYTES: usize = 6 << 20;
/// No more is read from the copy while this many records are being read or wait to be stored. They take about 50 MB, and are
/// four minutes of the largest hub.
const MOST_GATHERED: usize = 2 << 20;
/// How often all depots are looked over, and how often one that is waiting for its copy looks again.
const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// How long to wait for the copy's disk, or for a lack to be filled while the depot is sending it something else. With the gathering
/// and a move, that leaves half of the minute that promise 8 allows.
const COPY_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Pieces {
    /// Of the roots that all this rests on.
    restore_id: u64,
    depots: BTreeMap<String, Progress>,
    review_at: Mono,
    /// Depots whose next piece is due, while there is no room for it. The last has the least to catch up on.
    queue: Vec<String>,
    /// Of the copy, each with when it was asked for.
    reads: BTreeMap<RequestId, (String, Mono)>,
    last_number: u64,
    gathered: BTreeMap<String, (u64, Outcome, Upload)>,
    gathered_records: usize,
    store_at: Option<Mono>,
    storing: Option<Vec<(u64, Outcome, String)>>,
}

/// What one link has brought for the archive.
#[derive(Default)]
pub(crate) struct Inbox {
    /// For the opening that follows it.
    legend: Option<Legend>,
    partial: Vec<u8>,
}

impl Hub {
    /// Restored roots may count other readings than those that were archived.
    fn pieces(&mut self) -> Option<&mut Pieces> {
        let (restore_id, pieces) = (self.restore_id, &mut self.archive.as_mut()?.pieces);
        if pieces.restore_id != restore_id {
            let (last_number, storing) = (pieces.last_number, pieces.storing.take());
            *pieces = Pieces { restore_id, last_number, storing, ..Pieces::default() };
        }
        Some(pieces)
    }

    fn progress(&mut self, name: &str) -> Option<&mut Progress> {
        self.pieces()?.depots.get_mut(name)
    }

    pub(crate) fn hear_legend(&mut self, conn: Conn, legend: Legend) -> Result<(), Fault> {
        let fleets = &legend.fleets.0;
        if fleets.len() > MOST_STRETCHES || !fleets.is_sorted_by_key(|it| it.0) {
            return Err("its legend is malformed");
        }
        let link = self.links.get_mut(&conn).expect("the caller found it");
        if !link.is_reporting() {
            link.inbox_mut().legend = Some(legend);
        } else if let name = link.name().to_owned()
            && let Some(progress) = self.progress(&name).filter(|progress| progress.conns == [conn])
        {
            progress.current.iter_mut().for_each(|source| source.legend = Some(legend.clone()));
        }
        Ok(())
    }

    /// Call when a depot has shown that its log fits the cursor that it was welcomed at.
    pub(crate) fn open_archive(&mut self, conn: Conn) {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let (legend, name) = (link.inbox_mut().legend.take(), link.name().to_owned());
        let Some((depot, member)) = link.depot().and_then(|depot| Some((depot, self.members.get(&depot)?))) else {
            return;
        };
        let (layout, process) = (member.config().layout.clone(), member.process());
        let mut source = Source::new(depot, member.cursor(), member.acknowledged(), layout, self.clock);
        source.legend = legend;
        self.open_source(name, source, process, vec![conn]);
    }

    /// A retired depot has no session, and is asked for its last pieces without one.
    pub(crate) fn drain(&mut self, Drain { name, depot, cursor, sensors }: Drain) {
        let conns = self.conns(|link| self.archive.is_some() && link.name() == name && link.is_unknown());
        for &conn in &conns {
            let sensors = sensors.clone();
            self.send(conn, &HubToDepot::Drain { cursor: cursor.into(), restore_id: self.restore_id, sensors });
        }
        let sensors = sensors.iter().map(|name| Sensor { name: name.clone(), ..Sensor::default() }).collect();
        let mut source =
            Source::new(depot, cursor, cursor.time, Layout { sensors, ..Layout::default() }.into(), self.clock);
        source.drained = Some(Default::default());
        if !conns.is_empty() {
            self.open_source(name, source, None, conns);
        }
    }

    fn open_source(&mut self, name: String, source: Source, process: Option<u32>, conns: Vec<Conn>) {
        let Some(pieces) = self.pieces() else { return };
        let (said, progress) =
            (source.cursor.archival.to, pieces.depots.entry(name.clone()).or_insert_with(Progress::new));
        progress.open(source, process, conns);
        let (stored, step) = (progress.stored, progress.step);
        if stored > said {
            self.tell_archived(&name, Archived { to: stored, supplied: None, missed: None });
        }
        // It may have been with another hub meanwhile.
        if let Step::Asking((_, to)) = step {
            self.ask_depot(&name, to);
        }
    }

    /// Call also as a member is dismissed.
    pub(crate) fn follow_for_archive(&mut self, depot: DepotId) {
        let Some(member) = self.members.get(&depot) else { return };
        let (restore_id, pieces) = (self.restore_id, self.archive.as_mut().map(|archive| &mut archive.pieces));
        let progress = pieces.filter(|it| it.restore_id == restore_id).and_then(|it| it.depots.get_mut(member.name()));
        progress.into_iter().for_each(|progress| progress.follow(member.cursor(), member.acknowledged(), self.clock));
    }

    /// Returns when to call again. A hub steps often enough for its reviews, whatever this says.
    pub(crate) fn store_if_due(&mut self) -> Mono {
        let (clock, members) = (self.clock, self.members.len());
        if self.pieces().is_some_and(|pieces| clock >= pieces.review_at) {
            self.review();
        }
        while let Some(name) = self.pieces().filter(|it| it.has_room()).and_then(|pieces| pieces.queue.pop()) {
            self.start_piece(&name);
        }
        let Some(pieces) = self.pieces().filter(|pieces| pieces.storing.is_none()) else { return Mono::NEVER };
        let Some(due) = pieces.store_at else { return Mono::NEVER };
        if clock < due && pieces.gathered.len() < members && pieces.gathered_records < MOST_GATHERED {
            return due;
        }
        let split = |(number, outcome, upload): (_, _, Upload)| ((number, outcome, upload.depot.clone()), upload);
        let (storing, uploads) = std::mem::take(&mut pieces.gathered).into_values().map(split).unzip();
        (pieces.storing, pieces.store_at, pieces.gathered_records) = (Some(storing), None, 0);
        if let Some(archive) = &mut self.archive {
            archive.requests.push(ArchiveRequest::Store(uploads));
        }
        Mono::NEVER
    }

    fn review(&mut self) {
        Vec::from_iter(self.members.keys().copied()).into_iter().for_each(|depot| self.follow_for_archive(depot));
        let (clock, every, members) = (self.clock, self.tuning.archive_every, &self.members);
        let Some(pieces) = self.archive.as_mut().map(|archive| &mut archive.pieces) else { return };
        let is_overdue = |(&id, read): (_, &(String, Mono))| (clock - read.1 >= COPY_PATIENCE).then_some(id);
        let (mut due, overdue) = (Vec::new(), Vec::from_iter(pieces.reads.iter().filter_map(is_overdue)));
        for (name, progress) in &mut pieces.depots {
            if progress.step == Step::Waiting {
                progress.step = Step::Idle;
            }
            if progress.current.as_ref().is_some_and(|source| !members.contains_key(&source.depot)) {
                progress.forget_if_done();
            }
            let behind = progress.goal(every, clock) - progress.stored;
            due.extend(
                (progress.step == Step::Idle && (behind > 0 || progress.is_owed())).then(|| (-behind, name.clone())),
            );
        }
        due.sort_unstable();
        (pieces.queue, pieces.review_at) = (due.into_iter().map(|it| it.1).collect(), clock + REVIEW_EVERY);
        overdue.into_iter().for_each(|id| self.archive_read(id, None));
    }

    fn start_piece(&mut self, name: &str) {
        let (clock, every) = (self.clock, self.tuning.archive_every);
        let Some(progress) = self.progress(name).filter(|progress| progress.step == Step::Idle) else { return };
        match (progress.stored, progress.next(every, clock)) {
            (_, None) => {}
            (_, Some(Next::Depot(to))) => self.ask_depot(name, to),
            (_, Some(Next::Nothing { to, end, is_former })) => {
                self.gather_copied(name, is_former, to, Some((end, end)), Vec::new())
            }
            (after, Some(Next::Copy { to, end, is_former })) => {
                let query = Query { most: PIECE_RECORDS as u64, ..Query::new(name, end, after, to) };
                let Some(id) = self.read_copy(query, COPY_PATIENCE) else {
                    return self.lack(name, is_former, to, false);
                };
                let pieces = self.pieces().expect("it has the depot");
                pieces.reads.insert(id, (name.into(), clock));
                pieces.depots.entry(name.into()).and_modify(|it| it.step = Step::Reading { id, to, is_former });
            }
        }
    }

    /// `None` if the copy's disk has failed.
    pub(crate) fn archive_read(&mut self, id: RequestId, trace: Option<Trace>) {
        let Some((name, _)) = self.pieces().and_then(|pieces| pieces.reads.remove(&id)) else { return };
        let Some(progress) = self.progress(&name) else { return };
        let Step::Reading { id: awaited, to, is_former } = progress.step else { return };
        if id != awaited {
            return;
        }
        let Some(Trace { stretches, lacks, to: read_to, .. }) = trace else {
            return self.lack(&name, is_former, to, false);
        };
        if let Some(last) = lacks.last().filter(|_| lacks[0].after <= progress.stored) {
            return self.lack(&name, is_former, last.to, true);
        }
        let (to, parent) = (lacks.first().map_or(read_to, |lack| lack.after), stretches.first().map(|it| it.parent));
        let batches =
            Vec::from_iter(stretches.into_iter().flat_map(|it| it.batches).take_while(|it| it.logged_at <= to));
        let marks =
            parent.filter(|_| !batches.is_empty()).map(|parent| (parent, batches.iter().fold(parent, Mark::after)));
        let marks = marks.or(progress.marks_of_nothing());
        self.gather_copied(&name, is_former, to, marks, batches);
    }

    /// The copy cannot give what comes next, up to `to`. If it `may_fill` that itself, to ask too would send it over the link twice.
    fn lack(&mut self, name: &str, is_former: bool, to: Time, may_fill: bool) {
        let Some((stored, conn)) = self.progress(name).map(|it| (it.stored, it.conns.first().copied())) else { return };
        let is_away = !conn.and_then(|conn| self.links.get(&conn)).is_some_and(|link| link.is_reporting());
        let (clock, fetch) =
            (self.clock, conn.filter(|_| may_fill).map_or(Fetch::None, |it| self.copy_fetch(it, stored)));
        let progress = self.progress(name).expect("it was there a moment ago");
        let since = *progress.lacks_since.insert(progress.lacks_since.filter(|_| fetch != Fetch::Now).unwrap_or(clock));
        if is_former {
            progress.give_up_former();
        } else if is_away {
            (progress.step, progress.lacks_since) = (Step::Away, None);
        } else if fetch != Fetch::None && clock - since < COPY_PATIENCE {
            progress.step = Step::Waiting;
        } else {
            self.ask_depot(name, to);
        }
    }

    fn ask_depot(&mut self, name: &str, to: Time) {
        let Some(progress) = self.progress(name) else { return };
        let (after, conns) = (progress.stored, progress.conns.clone());
        progress.step = Step::Asking((after, to));
        conns.into_iter().for_each(|conn| self.send(conn, &HubToDepot::WantPiece { after, to }));
    }

    pub(crate) fn hear_chunk(&mut self, conn: Conn, chunk: Chunk) -> Result<(), Fault> {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let (name, partial) = (link.name().to_owned(), &mut link.inbox_mut().partial);
        if chunk.is_first {
            partial.clear();
        }
        partial.extend(chunk.bytes);
        let (is_too_large, bytes) = (partial.len() > MOST_BYTES, chunk.is_last.then(|| std::mem::take(partial)));
        let progress = self.progress(&name).ok_or("it was asked for no piece")?;
        if is_too_large {
            return Err("its piece for the archive is too large");
        }
        let Some(bytes) = bytes else {
            self.send(conn, &HubToDepot::NextChunk);
            return Ok(());
        };
        let Supplied { piece, keys, missed } =
            postcard::from_bytes(&bytes).map_err(|_| "its piece for the archive is malformed")?;
        let is_in_piece =
            |(after, to): Times| -1 <= piece.after && piece.after <= after && after < to && to <= piece.to;
        if !missed.is_none_or(is_in_piece) {
            return Err("its piece for the archive is malformed");
        }
        // It may answer an ask that has been overtaken.
        let fits = matches!(progress.step, Step::Asking((after, to)) if piece.after <= after && piece.to <= to);
        if let Some(source) = progress.current.as_ref().filter(|_| fits && progress.conns.contains(&conn)) {
            let (sensors, outcome) = (names_in_log(&source.layout, &keys), Outcome::of(&piece, Some(missed)));
            self.gather(outcome, Upload { depot: name, sensors, piece });
        }
        Ok(())
    }

    fn gather_copied(
        &mut self,
        name: &str,
        is_former: bool,
        to: Time,
        marks: Option<(Mark, Mark)>,
        batches: Vec<Batch>,
    ) {
        let Some(progress) = self.progress(name) else { return };
        progress.step = Step::Idle;
        let Some((source, legend)) = progress.source(is_former).and_then(|it| Some(it).zip(it.legend.as_ref())) else {
            return;
        };
        let (after, sensors) = (progress.stored, names_in_log(&source.layout, &legend.keys));
        let (fleets, records) = (legend.fleets.between(after, to), Records::Plain(batches));
        let piece = Piece { after, to, marks, fleets, records, ..Piece::default() };
        self.gather(Outcome::of(&piece, None), Upload { depot: name.into(), sensors, piece });
    }

    fn gather(&mut self, outcome: Outcome, upload: Upload) {
        let (clock, tuning) = (self.clock, self.tuning);
        let Some(pieces) = self.pieces() else { return };
        let Some(progress) = pieces.depots.get_mut(&upload.depot) else { return };
        pieces.last_number += 1;
        progress.step = Step::Storing(pieces.last_number);
        let reported = progress.current.as_ref().map_or(-1, |source| source.cursor.time);
        // No other depot's piece ends at a time that is not round.
        let is_backlog = upload.piece.to < progress.goal(tuning.archive_every, clock)
            || upload.piece.to % tuning.archive_every.as_millis() != 0
            || progress.is_owed()
            || reported.saturating_sub(upload.piece.after) > tuning.archive_every.as_millis() * 3 / 2;
        let due = clock + if is_backlog { GATHER_BACKLOG } else { tuning.gather_pieces() };
        pieces.store_at = Some(pieces.store_at.map_or(due, |at| at.min(due)));
        if let Records::Plain(batches) = &upload.piece.records {
            pieces.gathered_records += batches.iter().map(Batch::len).sum::<usize>();
        }
        pieces.gathered.insert(upload.depot.clone(), (pieces.last_number, outcome, upload));
    }

    /// All the pieces that were being stored are durable, but for those at the `refused` places.
    pub(super) fn hear_stored(&mut self, refused: &[usize]) {
        let Some(pieces) = self.pieces() else { return };
        pieces.review_at = Mono::ZERO;
        for (place, (number, outcome, name)) in pieces.storing.take().into_iter().flatten().enumerate() {
            let Some(progress) = self.progress(&name).filter(|it| it.step == Step::Storing(number)) else { continue };
            if !refused.contains(&place) {
                let archived = progress.note_stored(outcome);
                self.tell_archived(&name, archived);
                continue;
            }
            tracing::warn!(depot = name, "a piece for the archive is malformed");
            progress.note_refused(outcome);
            let conns = progress.conns.clone();
            self.hang_up_on(|conn, _| outcome.is_supplied() && conns.contains(&conn));
        }
    }

    /// A retired depot makes no more reports, so the root is told as well.
    fn tell_archived(&mut self, name: &str, archived: Archived) {
        let Some(progress) = self.progress(name) else { return };
        let drained = |it: &Source| Some((it.depot, (archived.to.min(it.confirmed), it.drained.as_ref()?.span())));
        let (drained, conns) = (progress.current.as_ref().and_then(drained), progress.conns.clone());
        self.archive.iter_mut().for_each(|archive| archive.drained.extend(drained));
        conns.into_iter().for_each(|conn| self.send(conn, &HubToDepot::Archived(archived)));
    }
}

impl Pieces {
    fn has_room(&self) -> bool {
        self.gathered_records + self.reads.len() * PIECE_RECORDS < MOST_GATHERED
    }
}

fn names_in_log(layout: &Layout, keys: &SensorKeys) -> Arc<[String]> {
    let name = |key: usize| layout.sensors.get(key).map(|sensor| sensor.name.clone()).unwrap_or_default();
    match keys {
        None => (0..layout.sensors.len()).map(name).collect(),
        Some(keys) => {
            keys.iter().take(1 << SensorNo::BITS).map(|key| name(key.map_or(usize::MAX, usize::from))).collect()
        }
    }
}
