//! Gathering the next piece of each depot's log, and having them stored together.
//!
//! Only what the root has confirmed is taken. A depot has one piece under way at most. So a hub holds one batch that is being stored and one that is being gathered, however
//! long the archive is down. The rest waits in the copy, and on the depots.

use std::collections::BTreeMap;
use std::sync::Arc;

use tiertrack_protocol::archival::{Legend, SensorKeys, Times};
use tiertrack_protocol::fetch::Fetched;
use tiertrack_protocol::message::{Drain, HubToDepot};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{ARCHIVE_EVERY, GATHER_BACKLOG};
use tiertrack_protocol::validate::Fault;
use tiertrack_protocol::{Archival, Conn, Cursor};
use tiertrack_query::{Batch, DepotId, Layout, Mark, Sensor, SensorNo};
use tiertrack_series::{PIECE_RECORDS, Piece, Upload};
use tiertrack_store::RequestId;

use super::ArchiveRequest;
use super::legends::{destroyed_in, facts_in, is_sound, with_fleets};
use super::progress::{Outcome, Progress, Source, Step};
use super::sources::COPY_PATIENCE;
use crate::Hub;

/// No more is read from the copy while this many records are being read or wait to be stored. They take about 50 MB, and are
/// four minutes of the largest hub.
const MOST_GATHERED: usize = 2 << 20;
/// How often all depots are looked over, and how often one that is waiting for its copy looks again.
const REVIEW_EVERY: Duration = Duration::from_millis(500);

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

impl Hub {
    /// Restored roots may count other readings than those that were archived.
    pub(super) fn pieces(&mut self) -> Option<&mut Pieces> {
        let (restore_id, pieces) = (self.restore_id, &mut self.archive.as_mut()?.pieces);
        if pieces.restore_id != restore_id {
            let (last_number, storing) = (pieces.last_number, pieces.storing.take());
            *pieces = Pieces { restore_id, last_number, storing, ..Pieces::default() };
        }
        Some(pieces)
    }

    pub(super) fn progress(&mut self, name: &str) -> Option<&mut Progress> {
        self.pieces()?.depots.get_mut(name)
    }

    pub(crate) fn hear_legend(&mut self, conn: Conn, legend: Legend) -> Result<(), Fault> {
        if !is_sound(&legend) {
            return Err("its legend is malformed");
        }
        let link = self.links.get_mut(&conn).expect("the caller found it");
        if !link.is_unknown() {
            link.legend = Some(legend);
        } else if let name = link.name().to_owned()
            && let Some(progress) = self.progress(&name).filter(|progress| progress.conns.contains(&conn))
        {
            progress.source.iter_mut().for_each(|source| source.legend = Some(legend.clone()));
        }
        Ok(())
    }

    /// Call when a depot has shown that its log fits the cursor that it was welcomed at.
    pub(crate) fn open_archive(&mut self, conn: Conn) {
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let (legend, name) = (link.legend.take(), link.name().to_owned());
        let Some((depot, member)) = link.depot().and_then(|depot| Some((depot, self.members.get(&depot)?))) else {
            return;
        };
        let (layout, process) = (member.config().layout.clone(), member.process());
        let mut source = Source::new(depot, member.cursor(), member.acknowledged(), layout, self.clock);
        (source.legend, source.is_seldom) = (legend, member.rest(self.tuning) >= ARCHIVE_EVERY / 4);
        self.open_source(name, source, process, vec![conn]);
    }

    /// A retired depot has no session, and is asked for its last pieces without one. If a depot is not here, the copy must do alone.
    pub(crate) fn drain(&mut self, Drain { name, depot, cursor, sensors }: Drain) {
        let conns = self.conns_named(&name, |link| self.archive.is_some() && link.is_unknown());
        if conns.is_empty() && (self.archive.is_none() || self.members.contains_key(&depot)) {
            return;
        }
        for &conn in &conns {
            let sensors = sensors.clone();
            self.send(conn, &HubToDepot::Drain { cursor: cursor.into(), sensors });
        }
        let sensors = sensors.iter().map(|name| Sensor { name: name.clone(), ..Sensor::default() }).collect();
        let mut source =
            Source::new(depot, cursor, cursor.time, Layout { sensors, ..Layout::default() }.into(), self.clock);
        source.is_drained = true;
        if conns.is_empty() {
            self.find_legend(name.clone(), cursor.mark(), cursor.time);
        }
        self.open_source(name, source, None, conns);
    }

    /// Takes what a rebuild would fetch of the log that ends at this mark.
    pub(crate) fn hear_copied_legend(&mut self, name: &str, end: Mark, fetched: &Fetched) {
        let source = self.progress(name).and_then(|progress| progress.source.as_mut());
        if let Some(source) = source.filter(|it| it.is_drained && it.legend.is_none() && it.cursor.mark() == end) {
            let legend = |facts| Legend::of_copy(&facts, source.cursor.archival, source.layout.sensors.len());
            source.legend = facts_in(fetched).map(legend).filter(is_sound);
        }
    }

    fn open_source(&mut self, name: String, source: Source, process: Option<u32>, conns: Vec<Conn>) {
        let Some(pieces) = self.pieces() else { return };
        let (said, progress) =
            (source.cursor.archival.archived(), pieces.depots.entry(name.clone()).or_insert_with(Progress::new));
        progress.open(source, process, conns);
        if progress.archived() != said {
            self.tell_archived(&name);
        }
        self.ask_depot(&name);
    }

    /// Call when the copy has gained older records of this depot.
    pub(crate) fn mend_archive(&mut self, name: &str) {
        self.progress(name).into_iter().for_each(Progress::look_again);
    }

    /// Call also as a member is dismissed.
    pub(crate) fn follow_for_archive(&mut self, depot: DepotId) {
        let Some(member) = self.members.get(&depot) else { return };
        let now = self.root_time();
        let (restore_id, pieces) = (self.restore_id, self.archive.as_mut().map(|archive| &mut archive.pieces));
        let progress = pieces.filter(|it| it.restore_id == restore_id).and_then(|it| it.depots.get_mut(member.name()));
        if let Some(progress) = progress {
            progress.follow(member.cursor(), member.acknowledged(), self.clock);
            now.into_iter().for_each(|now| progress.lead.follow(member.cursor().time, now));
        }
    }

    /// Returns when to call again. A hub steps often enough for its reviews, whatever this says.
    pub(crate) fn store_if_due(&mut self) -> Mono {
        let (clock, members, now) = (self.clock, self.members.len(), self.root_time());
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
        let date = |it: &Upload| pieces.depots.get(&it.depot).map(|own| own.lead).unwrap_or_default().date(it, now?);
        let dates = pieces.gathered.values().filter_map(|it| date(&it.2)).collect();
        let (storing, uploads) = std::mem::take(&mut pieces.gathered).into_values().map(split).unzip();
        (pieces.storing, pieces.store_at, pieces.gathered_records) = (Some(storing), None, 0);
        if let Some(archive) = &mut self.archive {
            archive.requests.push(ArchiveRequest::Store(uploads, dates));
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
            if progress.source.as_ref().is_some_and(|source| !members.contains_key(&source.depot)) {
                progress.forget_if_done();
            }
            let times = progress.due(every, clock).filter(|_| progress.step == Step::Idle);
            due.extend(times.map(|(after, to)| (after - to, name.clone())));
        }
        due.sort_unstable();
        (pieces.queue, pieces.review_at) = (due.into_iter().map(|it| it.1).collect(), clock + REVIEW_EVERY);
        overdue.into_iter().for_each(|id| self.archive_read(id, None));
    }

    pub(super) fn gather(&mut self, name: &str, piece: Piece, is_supplied: bool) {
        let (clock, tuning) = (self.clock, self.tuning);
        let Some(pieces) = self.pieces() else { return };
        let Some(progress) = pieces.depots.get_mut(name) else { return };
        progress.step = Step::Idle;
        let Some(source @ Source { legend: Some(legend), layout, cursor, .. }) = &progress.source else { return };
        let before = progress.fleet_at(piece.after);
        let piece = with_fleets(piece, legend, source.legend_after(), before);
        let piece = Piece { destroyed: destroyed_in(&piece, legend), ..piece };
        let (outcome, reported, is_seldom) = (Outcome::of(&piece, is_supplied), cursor.time, source.is_seldom);
        let upload = Upload { depot: name.into(), sensors: names_in_log(layout, &legend.keys), piece };
        // No reader would believe a copy that was signed under a fleet which this hub lacks. The depot signs it afresh.
        if !is_supplied && !progress.conns.is_empty() && !upload.has_signed_names() {
            return progress.note_refused(outcome);
        }
        pieces.last_number += 1;
        progress.step = Step::Storing(pieces.last_number);
        // No other depot's piece ends at a time that is not round.
        let is_odd = upload.piece.to % tuning.archive_every.as_millis() != 0
            || reported.saturating_sub(upload.piece.after) > tuning.archive_every.as_millis() * 3 / 2;
        let is_backlog = upload.piece.to < progress.goal(tuning.archive_every, clock) || (is_odd && !is_seldom);
        let due = clock + if is_backlog { GATHER_BACKLOG } else { tuning.gather_pieces() };
        pieces.store_at = Some(pieces.store_at.map_or(due, |at| at.min(due)));
        pieces.gathered_records += upload.piece.batches.iter().map(Batch::len).sum::<usize>();
        pieces.gathered.insert(upload.depot.clone(), (pieces.last_number, outcome, upload));
    }

    /// All the pieces that were being stored are durable, but for those at the `refused` places.
    pub(super) fn hear_stored(&mut self, refused: &[usize]) {
        let Some(pieces) = self.pieces() else { return };
        pieces.review_at = Mono::ZERO;
        for (place, (number, outcome, name)) in pieces.storing.take().into_iter().flatten().enumerate() {
            let Some(progress) = self.progress(&name).filter(|it| it.step == Step::Storing(number)) else { continue };
            if !refused.contains(&place) {
                progress.note_stored(outcome);
                self.tell_archived(&name);
                continue;
            }
            tracing::warn!(depot = name, "a piece for the archive is malformed");
            progress.note_refused(outcome);
            let mut conns = progress.conns.clone();
            conns.retain(|conn| outcome.is_supplied && self.links.contains_key(conn));
            self.hang_up(conns);
        }
    }

    /// A depot that is being drained makes no reports, so the root is told as well.
    fn tell_archived(&mut self, name: &str) {
        let Some(progress) = self.progress(name) else { return };
        let (archived, conns) = (progress.archived(), progress.conns.clone());
        let drained = progress.source.as_ref().filter(|it| it.is_drained).map(|it| (it.depot, archived));
        self.archive.iter_mut().for_each(|archive| archive.drained.extend(drained));
        for conn in conns {
            let can_wait = drained.is_none() && self.links.get(&conn).is_some_and(|link| link.is_quiet());
            self.post(conn, &HubToDepot::Archived(archived), can_wait);
            self.show_archived_to(conn, archived.to);
        }
    }

    /// A quiet depot hears how far it is archived only with the answer to its next report, so its hub puts that in the report.
    pub(crate) fn fill_in_archival(&mut self, conn: Conn, cursor: &mut Cursor) {
        let member = self.links[&conn].depot().and_then(|depot| self.members.get(&depot));
        let Some(member) = member.filter(|member| member.is_quiet() && cursor.time >= 0) else { return };
        let name = member.name().to_owned();
        Archival { to: cursor.archival.to, missed: cursor.archival.missed, .. } = member.latest().cursor().archival;
        self.progress(&name).into_iter().for_each(|progress| cursor.archival.hear(progress.archived(), cursor.time));
    }
}

impl Pieces {
    pub fn note_read(&mut self, id: RequestId, name: &str, times: Times, clock: Mono) {
        self.reads.insert(id, (name.into(), clock));
        self.depots.get_mut(name).into_iter().for_each(|progress| progress.step = Step::Reading(id, times));
    }

    /// The depot and the times that a read was for, unless those are no longer awaited.
    pub fn take_read(&mut self, id: RequestId) -> Option<(String, Times)> {
        let (name, _) = self.reads.remove(&id)?;
        match self.depots.get(&name)?.step {
            Step::Reading(awaited, times) if awaited == id => Some((name, times)),
            _ => None,
        }
    }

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
