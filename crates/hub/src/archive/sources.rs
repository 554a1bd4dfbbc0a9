//! Where one piece comes from.
//!
//! It is read from the hub's own copy, traced back from the depot's cursor, so a fork that never counted cannot get in. The depot is
//! asked only for what the copy lacks, so the archive keeps up even if the hub's disk does not work. What neither has is stored as lost.

use tiertrack_protocol::Conn;
use tiertrack_protocol::archival::{Supplied, Times};
use tiertrack_protocol::message::{HubToDepot, Wanted};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::validate::Fault;
use tiertrack_query::{MAX_BATCH, Mark, Stretch, Time};
use tiertrack_series::{PIECE_RECORDS, Piece, Ranges};
use tiertrack_store::{Query, RequestId, Trace};

use super::legends::batches_to;
use super::progress::{Asking, Next, Step};
use crate::Hub;
use crate::copy::Fetch;

/// How long to wait for the copy's disk, or for a lack to be filled while the depot is sending it something else. With the gathering
/// and a move, that leaves half of the minute that promise 8 allows.
pub(super) const COPY_PATIENCE: Duration = Duration::from_secs(5);
/// A piece cannot end within a log time. One with more records than this is a thief's.
const MOST_SUPPLIED: usize = 8 * MAX_BATCH;

impl Hub {
    pub(super) fn start_piece(&mut self, name: &str) {
        let (clock, every) = (self.clock, self.tuning.archive_every);
        let Some(progress) = self.progress(name).filter(|progress| progress.step == Step::Idle) else { return };
        match progress.next(every, clock) {
            None => {}
            Some((times, Next::Depot)) => self.lack(name, times, None),
            Some((times, Next::Nowhere)) => self.gather_records(name, times, Vec::new(), false),
            Some((times, Next::Copy(end))) => {
                let query = Query { most: PIECE_RECORDS as u64, ..Query::new(name, end, times.0, times.1) };
                match self.read_copy(query, COPY_PATIENCE) {
                    Some(id) => self.pieces().expect("it has the depot").note_read(id, name, times, clock),
                    None => self.lack(name, times, None),
                }
            }
        }
    }

    /// `None` if the copy's disk has failed.
    pub(crate) fn archive_read(&mut self, id: RequestId, trace: Option<Trace>) {
        let Some((name, (after, to))) = self.pieces().and_then(|pieces| pieces.take_read(id)) else { return };
        let Some(Trace { mut stretches, lacks, to, .. }) = trace else { return self.lack(&name, (after, to), None) };
        match lacks.first() {
            Some(lack) if lack.after <= after => {
                stretches.retain(|it| it.end().count < lack.end.count);
                self.lack(&name, (after, lack.to), Some(stretches))
            }
            lack => self.gather_records(&name, (after, lack.map_or(to, |lack| lack.after)), stretches, false),
        }
    }

    /// The copy cannot give these times. If it could be read, it has `held` some records of the first, or none. It may then fill the rest
    /// itself, and to ask too would send that over the link twice.
    fn lack(&mut self, name: &str, (after, to): Times, held: Option<Vec<Stretch>>) {
        let Some(progress) = self.progress(name) else { return };
        let (conn, is_drained) =
            (progress.conns.first().copied(), progress.source.as_ref().is_some_and(|it| it.is_drained));
        let is_here = conn.and_then(|conn| self.links.get(&conn)).is_some_and(|link| link.is_reporting() || is_drained);
        let (clock, fetch) =
            (self.clock, conn.filter(|_| held.is_some()).map_or(Fetch::None, |it| self.copy_fetch(it, after)));
        let progress = self.progress(name).expect("it was there a moment ago");
        let since = *progress.lacks_since.insert(progress.lacks_since.filter(|_| fetch != Fetch::Now).unwrap_or(clock));
        if !is_here {
            (progress.step, progress.lacks_since) = (Step::Away, None);
        } else if fetch != Fetch::None && clock - since < COPY_PATIENCE {
            progress.step = Step::Waiting;
        } else {
            let (held, rest) = (held.unwrap_or_default(), Wanted { after, to, skip: 0 });
            progress.step = Step::Asking(Asking { after, held, so_far: Vec::new(), rest });
            self.ask_depot(name);
        }
    }

    /// Asks for the rest of a piece that it is supplying, if there is one.
    pub(super) fn ask_depot(&mut self, name: &str) {
        if let Some(progress) = self.progress(name)
            && let Step::Asking(Asking { rest, .. }) = progress.step
        {
            progress.conns.clone().into_iter().for_each(|conn| self.send(conn, &HubToDepot::WantForArchive(rest)));
        }
    }

    pub(crate) fn hear_supplied(&mut self, conn: Conn, Supplied { records, is_gone }: Supplied) -> Result<(), Fault> {
        self.check_records(conn, &records)?;
        let name = self.links[&conn].name().to_owned();
        let Some(progress) = self.progress(&name).filter(|progress| progress.conns.contains(&conn)) else {
            return Ok(());
        };
        let Step::Asking(Asking { after, held, so_far, rest }) = &mut progress.step else { return Ok(()) };
        let follows = so_far.last().zip(records.stretches.first()).is_none_or(|(last, next)| last.end() == next.parent);
        // It may answer an ask that has been overtaken.
        if records.after != rest.after || records.to > rest.to || !follows {
            return Ok(());
        }
        if is_gone && *after == rest.after {
            let held =
                std::cmp::max_by_key(std::mem::take(held), records.stretches, |it| it.last().map(|it| it.end().count));
            let (after, to) = (*after, records.to);
            if progress.anchor.is_none_or(|anchor| anchor.0 != to) {
                // The copy may have these times, and lack only the way back to them.
                progress.step = Step::Tracing(to);
                let end = progress.source.as_ref().map(|source| source.cursor.mark()).unwrap_or_default();
                self.find_mark(name, end, to);
            } else if !held.is_empty() {
                // Nobody can say that no other record shared their log time, so that is called lost too.
                let piece = self.piece_of(&name, (after, after + 1), held);
                self.gather(&name, Piece { lost: Ranges::of(after, after + 1), ..piece }, false);
            } else if !progress.is_known_lost((after, to)) {
                self.gather(&name, Piece { after, to, lost: Ranges::of(after, to), ..Piece::default() }, true);
            }
            return Ok(());
        }
        if !is_gone {
            so_far.extend(records.stretches);
            (rest.after, rest.skip) = (records.to, so_far.last().map_or(0, |last| last.end().count));
        }
        let (count, times) = (so_far.iter().map(Stretch::len).sum::<usize>(), (*after, rest.after));
        if count > MOST_SUPPLIED {
            progress.step = Step::Away;
            return Err("its piece for the archive is too large");
        }
        if is_gone || rest.after == rest.to || (count >= PIECE_RECORDS && times.0 < times.1) {
            let stretches = std::mem::take(so_far);
            self.gather_records(&name, times, stretches, true);
        } else {
            self.ask_depot(&name);
        }
        Ok(())
    }

    pub(crate) fn hear_mark(&mut self, name: &str, time: Time, mark: Option<Mark>) {
        if let Some(progress) = self.progress(name).filter(|progress| progress.step == Step::Tracing(time)) {
            (progress.anchor, progress.step) = (Some((time, mark)), Step::Idle);
        }
    }

    fn gather_records(&mut self, name: &str, times: Times, stretches: Vec<Stretch>, is_supplied: bool) {
        let piece = self.piece_of(name, times, stretches);
        self.gather(name, piece, is_supplied);
    }

    /// They are an unbroken run of the log, which may go on past these times.
    fn piece_of(&mut self, name: &str, (after, to): Times, stretches: Vec<Stretch>) -> Piece {
        let parent = stretches.first().map(|stretch| stretch.parent);
        let batches = batches_to(stretches, to);
        let parent = parent.filter(|_| !batches.is_empty()).or_else(|| self.progress(name)?.mark_at(after));
        let marks = parent.map(|parent| (parent, batches.iter().fold(parent, Mark::after)));
        Piece { after, to, marks, batches, ..Piece::default() }
    }
}
