//! How far one depot is archived, and where its next piece is to come from.
//!
//! None of this has to outlast the hub. The depot's cursor says how far the archive goes, so a hub that starts from that stores
//! nothing worse than a repeat.

use std::sync::Arc;

use tiertrack_protocol::archival::{Archived, Legend};
use tiertrack_protocol::message::ProcessId;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::{Conn, Cursor};
use tiertrack_query::{DepotId, Layout, Mark, Time};
use tiertrack_series::{Piece, Ranges};
use tiertrack_store::RequestId;

/// The log times that are later than the first, up to and including the second.
pub(super) type Times = (Time, Time);

pub(super) struct Progress {
    /// The archive accounts for every log time up to this.
    pub stored: Time,
    /// It lacks nothing from this log time to that. Of any loss before, this hub cannot be sure that the root will hear.
    whole_after: Time,
    /// The mark at `stored`, if it is known.
    end: Option<Mark>,
    pub step: Step,
    /// Since when the copy has been found to lack what comes next.
    pub lacks_since: Option<Mono>,
    /// What the copy gave up to this time could not be stored.
    refused_to: Time,
    process: Option<ProcessId>,
    /// The links to ask it on. A retired depot may have several, of which only the right disk answers.
    pub conns: Vec<Conn>,
    pub current: Option<Source>,
    /// From before a reset or a retirement. That disk may be gone, and the copy then has the only readings of its last minute.
    former: Option<Source>,
}

/// One log, and how much of it the root has confirmed.
pub(super) struct Source {
    pub depot: DepotId,
    /// Not before `confirmed`.
    pub cursor: Cursor,
    pub confirmed: Time,
    confirmed_at: Mono,
    /// Without it, the copy is of no use.
    pub legend: Option<Legend>,
    pub layout: Arc<Layout>,
    /// If the depot is retired, what has been found lost since the hub was told so.
    pub drained: Option<Ranges>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Step {
    Idle,
    /// From the copy. `is_former` says of which source.
    Reading {
        id: RequestId,
        to: Time,
        is_former: bool,
    },
    /// For the depot's records to reach the copy, until the next review.
    Waiting,
    /// Only the depot could supply the next piece, and it has yet to open a session.
    Away,
    Asking(Times),
    /// For the piece with this number to be stored.
    Storing(u64),
}

/// Where the piece that ends at a log time is to come from.
pub(super) enum Next {
    /// The log has no records then, and this mark.
    Nothing {
        to: Time,
        end: Mark,
        is_former: bool,
    },
    Copy {
        to: Time,
        end: Mark,
        is_former: bool,
    },
    Depot(Time),
}

/// What is left to know of a piece once it has been handed on.
#[derive(Clone, Copy)]
pub(super) struct Outcome {
    times: Times,
    end: Option<Mark>,
    lost: Option<Times>,
    /// If the depot supplied it, what it found to be missing.
    supplied: Option<Option<Times>>,
}

impl Outcome {
    pub fn of(piece: &Piece, supplied: Option<Option<Times>>) -> Outcome {
        let (end, lost) = (piece.marks.map(|marks| marks.1), piece.lost.span());
        Outcome { times: (piece.after, piece.to), end: end.filter(|_| lost.is_none()), lost, supplied }
    }

    pub fn is_supplied(&self) -> bool {
        self.supplied.is_some()
    }
}

impl Source {
    pub fn new(depot: DepotId, cursor: Cursor, confirmed: Time, layout: Arc<Layout>, clock: Mono) -> Source {
        Source { depot, cursor, confirmed, confirmed_at: clock, legend: None, layout, drained: None }
    }

    /// The log times at which the copy may not be just what counts.
    fn doubts(&self) -> Ranges {
        let differs_to = self.legend.as_ref().map_or(Time::MAX, |legend| legend.differs_to.unwrap_or(-1));
        Ranges::from_iter([(-1, differs_to.max(self.cursor.broke_at.unwrap_or(-1)))])
    }
}

impl Progress {
    pub fn new() -> Progress {
        Progress {
            stored: -1,
            whole_after: -1,
            end: None,
            step: Step::Idle,
            lacks_since: None,
            refused_to: -1,
            process: None,
            conns: Vec::new(),
            current: None,
            former: None,
        }
    }

    /// Call when a depot opens a session, or is to be drained.
    pub fn open(&mut self, source: Source, process: Option<ProcessId>, conns: Vec<Conn>) {
        let said = source.cursor.archival.to;
        if said < self.whole_after {
            // It may not have heard of that loss, or may be another disk, which has those readings.
            self.restart_at(said);
        }
        let is_same_log = |it: &Source| it.cursor.broke_at == source.cursor.broke_at && source.drained.is_none();
        let is_same_process = std::mem::replace(&mut self.process, process) == process && process.is_some();
        if !is_same_process
            || !self.current.as_ref().is_some_and(is_same_log)
            || matches!(self.step, Step::Reading { .. } | Step::Away)
        {
            self.step = Step::Idle;
        }
        // An ask for only what is owed may have no answer now.
        if self.step == Step::Asking((self.stored, self.stored)) {
            self.step = Step::Idle;
        }
        let earlier = self.current.take().filter(|it| !is_same_log(it) && it.drained.is_none());
        self.former = earlier.or(self.former.take());
        (self.current, self.conns) = (Some(source), conns);
        self.catch_up(said);
    }

    /// Takes the depot's latest cursor, and how far the root has confirmed it.
    pub fn follow(&mut self, cursor: Cursor, confirmed: Time, clock: Mono) {
        let Some(source) = self.current.as_mut().filter(|it| it.drained.is_none()) else { return };
        if confirmed > source.confirmed {
            (source.confirmed, source.confirmed_at) = (confirmed, clock);
        }
        source.cursor = cursor;
        self.catch_up(cursor.archival.to);
    }

    /// Another hub may have got further.
    fn catch_up(&mut self, said: Time) {
        if said > self.stored {
            self.restart_at(said);
        }
    }

    fn restart_at(&mut self, time: Time) {
        (self.stored, self.whole_after, self.end, self.step, self.lacks_since) = (time, time, None, Step::Idle, None);
    }

    pub fn source(&self, is_former: bool) -> Option<&Source> {
        if is_former { self.former.as_ref() } else { self.current.as_ref() }
    }

    /// The copy lacks what the former log has next, and nobody can be asked for that.
    pub fn give_up_former(&mut self) {
        (self.former, self.step, self.lacks_since) = (None, Step::Idle, None);
    }

    /// A depot that has left keeps only what says how far it got.
    pub fn forget_if_done(&mut self) {
        self.current.take_if(|it| it.confirmed <= self.stored && it.drained.is_none());
    }

    /// Pieces end at round times, so that a hub stores all its depots' together. But a log that has stopped may never get there.
    pub fn goal(&self, every: Duration, clock: Mono) -> Time {
        let round = |time: Time| time.div_euclid(every.as_millis()) * every.as_millis();
        let has_stopped = |it: &Source| it.drained.is_some() || clock - it.confirmed_at >= every;
        let of_current = |it: &Source| if has_stopped(it) { it.confirmed } else { round(it.confirmed) };
        self.current.iter().map(of_current).chain(self.former.iter().map(|it| it.confirmed)).max().unwrap_or(-1)
    }

    /// Whether the depot has readings that the archive has passed over. Its `archived_to` waits for those.
    pub fn is_owed(&self) -> bool {
        let owes_after = self.current.as_ref().and_then(|source| source.legend.as_ref()?.owes_after);
        owes_after.is_some_and(|after| after < self.stored)
    }

    pub fn next(&mut self, every: Duration, clock: Mono) -> Option<Next> {
        match self.former.as_ref().map(|former| self.next_from(former, former.confirmed, true)) {
            Some(Some(Next::Depot(_)) | None) => self.former = None,
            Some(next) => return next,
            None => {}
        }
        let next = self.next_from(self.current.as_ref()?, self.goal(every, clock), false);
        next.or(self.is_owed().then_some(Next::Depot(self.stored)))
    }

    fn next_from(&self, source: &Source, goal: Time, is_former: bool) -> Option<Next> {
        let wanted = Some(Ranges::of(self.stored, goal)).filter(|wanted| !wanted.is_empty())?;
        // Pieces are stored one after another, so several doubts are asked for as one.
        let doubt = source.doubts().union(&Ranges::of(-1, self.refused_to)).within(&wanted).span();
        let to = doubt.map_or(goal, |doubt| doubt.0);
        Some(match source.cursor.mark {
            Some(end) if to > self.stored && self.end == Some(end) => Next::Nothing { to, end, is_former },
            Some(end) if to > self.stored => Next::Copy { to, end, is_former },
            _ => Next::Depot(doubt.map_or(goal, |doubt| doubt.1)),
        })
    }

    /// The marks of a piece that has no records.
    pub fn marks_of_nothing(&self) -> Option<(Mark, Mark)> {
        self.end.map(|end| (end, end))
    }

    pub fn note_refused(&mut self, outcome: Outcome) {
        (self.refused_to, self.step) = (outcome.times.1, Step::Idle);
    }

    /// Returns what to tell the depot.
    pub fn note_stored(&mut self, Outcome { times, end, lost, supplied }: Outcome) -> Archived {
        if times.1 > self.stored {
            let missed = supplied.flatten();
            (self.stored, self.end) = (times.1, end);
            self.whole_after = lost.iter().chain(&missed).fold(self.whole_after, |after, it| after.max(it.1));
            for drained in self.current.iter_mut().flat_map(|source| &mut source.drained) {
                *drained = Ranges::from_iter(drained.union(&Ranges::from_iter(lost)).span());
            }
        }
        // Its next legend says whether it owes more.
        for legend in self.current.iter_mut().flat_map(|source| &mut source.legend).filter(|_| supplied.is_some()) {
            legend.owes_after = None;
        }
        (self.step, self.lacks_since) = (Step::Idle, None);
        Archived { to: self.stored, supplied: supplied.map(|_| times), missed: supplied.flatten() }
    }
}
