//! Which hubs have been asked for the next piece of one fetch, and how long that has gone on.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_protocol::Conn;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{FETCH_ELSEWHERE, HOLE_AFTER, LONGEST_SEARCH};
use tiertrack_records::fetch::{Answer, Ask};

/// While others are awaited, a hub that is sure that it lacks the piece is left alone for this long.
const REST_WHILE_WAITING: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Tries {
    ask: Option<Ask>,
    /// Every open link.
    links: BTreeMap<Conn, Try>,
    /// For how long it has had a link and made no progress, as of when.
    stalled: Duration,
    counted_at: Option<Mono>,
    /// One that has waited out a hole does not wait for the next, since all who could help have had that time to appear.
    has_waited: bool,
    /// It is not worth waiting for a holder that fails.
    is_hasty: bool,
    /// It is for log that has counted, so every hub must say that it lacks the piece.
    pub is_vital: bool,
    /// What was last found lacking, and by name whether each hub that said so was sure.
    denials: (Option<Ask>, BTreeMap<String, bool>),
    /// It would have ended by now, but for these hubs.
    pub awaited: BTreeSet<String>,
    /// A hub has failed to say which totals it has.
    pub may_lack_totals: bool,
}

#[derive(Clone, Copy, Default)]
struct Try {
    /// The number of the ask that is out.
    id: Option<u32>,
    /// When that left, or else when the last was answered.
    at: Option<Mono>,
    has_answered: bool,
    is_late: bool,
    /// How much longer than usual it is left alone after its answer.
    rest: Duration,
}

impl Try {
    fn again_at(&self) -> Option<Mono> {
        Some(self.at? + FETCH_ELSEWHERE + if self.id.is_some() { LONGEST_SEARCH } else { self.rest })
    }
}

impl Tries {
    pub fn new(has_waited: bool) -> Tries {
        Tries { has_waited, ..Tries::default() }
    }

    pub fn hasty() -> Tries {
        Tries { is_hasty: true, ..Tries::new(true) }
    }

    pub fn note_answer(&mut self, (conn, hub): (Conn, &str), answer: &Answer) {
        if self.is_for_newest_totals() {
            self.may_lack_totals |= answer.is_unsure();
            return;
        }
        if self.denials.0 != self.ask {
            self.denials = (self.ask, BTreeMap::new());
        }
        self.denials.1.insert(hub.to_owned(), !answer.is_unsure());
        if !self.awaited.is_empty() && !answer.is_unsure() {
            self.links.entry(conn).and_modify(|link| link.rest = REST_WHILE_WAITING);
        }
    }

    /// Whether this hub is worth waiting for, if the depot cannot report without the piece.
    pub fn is_in_doubt(&self, hub: &str) -> bool {
        let is_sure = self.denials.1.get(hub);
        if self.is_vital { is_sure != Some(&true) } else { !self.is_hasty && is_sure == Some(&false) }
    }

    /// Whether a hub has failed to say if it, or its archive, has the piece.
    pub fn has_met_an_error(&self) -> bool {
        self.denials.0 == self.ask && self.denials.1.values().any(|is_sure| !is_sure)
    }

    /// Whether this fetch has itself been stalled for long enough to make a hole.
    pub fn has_waited_out(&self) -> bool {
        self.stalled >= HOLE_AFTER
    }

    /// Returns whether any of them is new.
    pub fn follow_links(&mut self, mono: Mono, links: &[Conn]) -> bool {
        // A process that was paused has not been listening.
        self.stalled += self.counted_at.map_or(Duration::ZERO, |at| (mono - at).min(FETCH_ELSEWHERE));
        self.counted_at = (!links.is_empty()).then_some(mono);
        self.links.retain(|conn, _| links.contains(conn));
        // After an outage, the hub that holds it may be the last to be reached.
        if self.links.is_empty() {
            self.stalled = Duration::ZERO;
        }
        self.has_waited &= !links.is_empty();
        let known = self.links.len();
        links.iter().for_each(|&conn| _ = self.links.entry(conn).or_default());
        self.links.len() > known
    }

    pub fn follow_ask(&mut self, ask: Option<Ask>) {
        if std::mem::replace(&mut self.ask, ask) != ask {
            self.links.values_mut().for_each(|it| *it = Try::default());
        }
    }

    /// Those that have yet to be asked come first, in the order given.
    pub fn due(&self, mono: Mono, links: &[Conn]) -> Option<(Conn, Ask)> {
        let tries = links.iter().filter_map(|conn| Some((*conn, self.links.get(conn)?.again_at())));
        tries.filter(|it| it.1 <= Some(mono)).min_by_key(|it| it.1).map(|it| it.0).zip(self.ask)
    }

    /// Whether another hub has answered to no avail, and this one has yet to be asked.
    pub fn was_lacking_before(&self, conn: Conn) -> bool {
        self.links.get(&conn).is_some_and(|it| it.at.is_none()) && self.links.values().any(|it| it.has_answered)
    }

    pub fn note_ask(&mut self, mono: Mono, conn: Conn, id: u32) {
        let link = self.links.entry(conn).or_default();
        link.is_late |= link.id.replace(id).is_some();
        link.at = Some(mono);
    }

    /// Returns what was asked, if that is what this answers.
    pub fn answered(&mut self, mono: Mono, conn: Conn, id: u32) -> Option<Ask> {
        let link = self.links.get_mut(&conn).filter(|link| link.id == Some(id))?;
        *link = Try { at: Some(mono), has_answered: true, ..Try::default() };
        self.ask
    }

    pub fn note_progress(&mut self) {
        self.follow_ask(None);
        self.awaited.clear();
        self.stalled = Duration::ZERO;
    }

    /// Whether some hub has answered to no avail, and every other has too or has had its time.
    pub fn are_exhausted(&self, mono: Mono) -> bool {
        // To do without the newest totals costs only bytes.
        let patience = if self.is_for_newest_totals() { FETCH_ELSEWHERE } else { LONGEST_SEARCH + FETCH_ELSEWHERE };
        let has_failed = |it: &Try| it.has_answered || it.is_late || it.at.is_some_and(|at| mono - at >= patience);
        self.links.values().any(|it| it.has_answered) && self.links.values().all(has_failed)
    }

    pub fn is_for_newest_totals(&self) -> bool {
        matches!(self.ask, Some(Ask::NewestTotals { .. }))
    }

    /// Call once they are exhausted. Returns whether to do without, and not to ask again.
    pub fn give_up(&mut self) -> bool {
        self.may_lack_totals |= self.is_for_newest_totals() && self.links.values().any(|it| !it.has_answered);
        self.has_waited |= self.stalled >= HOLE_AFTER && !self.is_for_newest_totals();
        self.has_waited || self.is_for_newest_totals()
    }
}
