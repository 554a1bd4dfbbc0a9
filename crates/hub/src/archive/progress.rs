//! How far one depot is archived, and what its next piece is.
//!
//! None of this has to outlast the hub. The depot's cursor says how far the archive goes and what it last had to do without, so a hub
//! that starts from that stores nothing worse than a repeat.

use std::sync::Arc;

use tiertrack_protocol::archival::{Archived, Legend, Times};
use tiertrack_protocol::message::{ProcessId, Wanted};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::{Conn, Cursor};
use tiertrack_query::{DepotId, Layout, Mark, Millis, Stretch, Time, Version};
use tiertrack_series::{Piece, Ranges};
use tiertrack_store::RequestId;

/// Losses that are no further apart are named as one. What lies between them is stored again at each attempt to mend that.
const ONE_LOSS: Millis = 600_000;

pub(super) struct Progress {
    pub lead: super::leads::Lead,
    /// The archive accounts for every log time up to this.
    stored: Time,
    /// The mark and the version of the fleet there, if they are known.
    end: Option<Mark>,
    fleet: Option<Version>,
    /// What it last had to do without, and how much of that is to be looked for again.
    missed: Ranges,
    to_mend: Ranges,
    pub step: Step,
    /// Since when the copy has been found to lack what comes next.
    pub lacks_since: Option<Mono>,
    /// What the copy gave of these times could not be stored.
    refused: Ranges,
    /// A log time at the end of what the copy could not trace, and the log's mark there if other holders could.
    pub anchor: Option<(Time, Option<Mark>)>,
    process: Option<ProcessId>,
    /// The links to ask it on. A retired depot may have several, of which only the right disk sends a legend.
    pub conns: Vec<Conn>,
    pub source: Option<Source>,
}

/// The depot's log, and how much of it the root has confirmed. The log at each cursor extends that at the last, whatever disk it is on.
pub(super) struct Source {
    pub depot: DepotId,
    /// Not before `confirmed`.
    pub cursor: Cursor,
    pub confirmed: Time,
    confirmed_at: Mono,
    /// Without it, the copy is of no use.
    pub legend: Option<Legend>,
    pub layout: Arc<Layout>,
    /// It is retired or absent, so it has no session, and its cursor is the root's.
    pub is_drained: bool,
    /// It reports so seldom that the next report would leave a piece that ends at a round time too far behind.
    pub is_seldom: bool,
}

#[derive(PartialEq)]
pub(super) enum Step {
    Idle,
    /// From the copy.
    Reading(RequestId, Times),
    /// For the depot's records to reach the copy, until the next review.
    Waiting,
    /// Only the depot could supply the next piece, and it has yet to open a session.
    Away,
    Asking(Asking),
    /// For the log's mark at this time.
    Tracing(Time),
    /// For the piece with this number to be stored.
    Storing(u64),
}

/// A piece that the depot is supplying.
#[derive(PartialEq)]
pub(super) struct Asking {
    pub after: Time,
    /// What the copy has of the first log time. The rest of the log may begin in that same millisecond.
    pub held: Vec<Stretch>,
    pub so_far: Vec<Stretch>,
    pub rest: Wanted,
}

/// Where a piece is to come from.
pub(super) enum Next {
    /// The log has no records then.
    Nowhere,
    Copy(Mark),
    Depot,
}

/// What is left to know of a piece once it has been handed on.
#[derive(Clone, Copy)]
pub(super) struct Outcome {
    times: Times,
    end: Option<Mark>,
    fleet: Option<Version>,
    is_lost: bool,
    pub is_supplied: bool,
}

impl Outcome {
    pub fn of(piece: &Piece, is_supplied: bool) -> Outcome {
        let is_lost = !piece.lost.is_empty();
        Outcome {
            times: (piece.after, piece.to),
            end: piece.marks.map(|marks| marks.1).filter(|_| !is_lost),
            fleet: piece.fleets.at(piece.to).filter(|_| !is_lost),
            is_lost,
            is_supplied,
        }
    }
}

impl Source {
    pub fn new(depot: DepotId, cursor: Cursor, confirmed: Time, layout: Arc<Layout>, clock: Mono) -> Source {
        Source {
            depot,
            cursor,
            confirmed,
            confirmed_at: clock,
            legend: None,
            layout,
            is_drained: false,
            is_seldom: false,
        }
    }

    /// The legend speaks only for later log times than this.
    pub fn legend_after(&self) -> Time {
        let first = self.legend.as_ref().and_then(|legend| legend.fleets.0.first());
        let broken_to =
            self.cursor.broke_at.map_or(-1, |at| first.map_or(at, |first| at.min(first.0.saturating_sub(1))));
        broken_to.max(self.legend.as_ref().map_or(-1, |legend| legend.forgotten_to))
    }
}

impl Progress {
    pub fn new() -> Progress {
        let (missed, to_mend, refused, conns) = Default::default();
        let (end, lacks_since, process, source) = (None, None, None, None);
        Progress {
            lead: Default::default(),
            stored: -1,
            anchor: None,
            fleet: None,
            end,
            missed,
            to_mend,
            step: Step::Idle,
            lacks_since,
            refused,
            process,
            conns,
            source,
        }
    }

    pub fn archived(&self) -> Archived {
        Archived { to: self.stored, missed: self.missed.span() }
    }

    /// Call when a depot opens a session, or is to be drained.
    pub fn open(&mut self, mut source: Source, process: Option<ProcessId>, conns: Vec<Conn>) {
        // Another disk may have what the last one lacked.
        let is_new = std::mem::replace(&mut self.process, process) != process || process.is_none();
        if is_new || self.step == Step::Away {
            self.step = Step::Idle;
            self.look_again();
        }
        if conns.is_empty() {
            self.refused = Ranges::default(); // The copy is all that there is.
        }
        let (cursor, earlier) = (source.cursor, self.source.take());
        // The new legend may know nothing from before a break.
        let reaches = earlier.as_ref().filter(|it| (it.legend_after()..=it.confirmed).contains(&self.stored));
        self.fleet = self.fleet.or(reaches.and_then(|it| it.legend.as_ref()?.fleets.at(self.stored)));
        source.legend = source.legend.or(earlier.filter(|it| it.cursor.time >= cursor.time).and_then(|it| it.legend));
        (self.source, self.conns) = (Some(source), conns);
        self.catch_up(cursor);
    }

    /// Takes the depot's latest cursor, and how far the root has confirmed it.
    pub fn follow(&mut self, cursor: Cursor, confirmed: Time, clock: Mono) {
        let Some(source) = self.source.as_mut().filter(|it| !it.is_drained) else { return };
        if confirmed > source.confirmed {
            (source.confirmed, source.confirmed_at) = (confirmed, clock);
        }
        if std::mem::replace(&mut source.cursor, cursor).hole != cursor.hole {
            self.look_again();
        }
        self.catch_up(cursor);
    }

    /// Call when what the archive did without may have turned up.
    pub fn look_again(&mut self) {
        (self.to_mend, self.anchor) = (self.missed.clone(), None);
    }

    /// Another hub may have got further.
    fn catch_up(&mut self, cursor: Cursor) {
        let Archived { to, missed } = cursor.archival.archived();
        if to > self.stored {
            (self.stored, self.end, self.step, self.lacks_since) = (to, None, Step::Idle, None);
            (self.fleet, self.missed) = (None, Ranges::from_iter(missed));
            self.look_again();
        }
    }

    /// A depot that has left keeps only what says how far it got.
    pub fn forget_if_done(&mut self) {
        self.source.take_if(|it| it.confirmed <= self.stored && !it.is_drained);
    }

    /// Pieces end at round times, so that a hub stores all its depots' together. But a log that has stopped may never get there.
    pub fn goal(&self, every: Duration, clock: Mono) -> Time {
        let round = |time: Time| time.div_euclid(every.as_millis()) * every.as_millis();
        let has_stopped = |it: &Source| it.is_drained || it.is_seldom || clock - it.confirmed_at >= every;
        self.source.as_ref().map_or(-1, |it| if has_stopped(it) { it.confirmed } else { round(it.confirmed) })
    }

    /// The log times that are due. Mending waits for the rest.
    pub fn due(&self, every: Duration, clock: Mono) -> Option<Times> {
        self.source.as_ref()?.legend.as_ref()?;
        let new = Ranges::of(self.stored, self.goal(every, clock));
        new.span().or_else(|| self.to_mend.within(&Ranges::of(-1, self.stored)).iter().next())
    }

    pub fn next(&self, every: Duration, clock: Mono) -> Option<(Times, Next)> {
        let ((after, to), end) = (self.due(every, clock)?, self.source.as_ref()?.cursor.mark());
        if let Some((time, Some(mark))) = self.anchor.filter(|anchor| anchor.0 > after && self.refused.is_empty()) {
            return Some(((after, to.min(time)), Next::Copy(mark)));
        }
        Some(match self.refused.iter().find(|refused| (refused.0..refused.1).contains(&after)) {
            Some(refused) => ((after, to.min(refused.1)), Next::Depot),
            None if self.mark_at(after) == Some(end) => ((after, to), Next::Nowhere),
            None => ((after, to), Next::Copy(end)),
        })
    }

    pub fn mark_at(&self, time: Time) -> Option<Mark> {
        self.end.filter(|_| time == self.stored)
    }

    pub fn fleet_at(&self, time: Time) -> Option<Version> {
        self.fleet.filter(|_| time == self.stored)
    }

    /// Nobody has these times. Returns whether the archive says so already.
    pub fn is_known_lost(&mut self, (after, to): Times) -> bool {
        (self.to_mend, self.step, self.lacks_since) = (self.to_mend.without(&Ranges::of(after, to)), Step::Idle, None);
        to <= self.stored
    }

    pub fn note_refused(&mut self, outcome: Outcome) {
        (self.refused, self.step) = (Ranges::from_iter([outcome.times]), Step::Idle);
    }

    pub fn note_stored(&mut self, Outcome { times: (after, to), end, fleet, is_lost, .. }: Outcome) {
        let times = Ranges::of(after, to);
        if to > self.stored {
            (self.stored, self.end, self.fleet) = (to, end, fleet);
        }
        self.missed = match self.missed.span() {
            _ if !is_lost => self.missed.without(&times),
            Some(last) if after - last.1 <= ONE_LOSS => Ranges::of(last.0.min(after), last.1.max(to)),
            _ => times.clone(),
        };
        (self.to_mend, self.step, self.lacks_since) = (self.to_mend.without(&times), Step::Idle, None);
    }
}

#[test]
fn a_legend_does_not_speak_for_the_changes_that_its_log_has_forgotten() {
    use tiertrack_query::{Facts, Heard, Record};
    let legend_after = |changes: Version| {
        let mut facts = Facts::default();
        for fleet in 1..=changes {
            facts.apply(10 * Time::from(fleet), &Record::Heard(Heard { version: fleet, fleet, ..Heard::default() }));
        }
        let legend = Some(Legend::of_copy(&facts, Cursor::START.archival, 0));
        Source { legend, ..Source::new(0, Cursor::START, -1, Arc::default(), Mono::ZERO) }.legend_after()
    };
    assert_eq!([200, 270].map(legend_after), [-1, 149]);
}
