//! Which hubs have been asked for the next piece of one fetch, and how long that has gone on.

use std::collections::BTreeMap;

use tiertrack_protocol::Conn;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{FETCH_ELSEWHERE, HOLE_AFTER, LONGEST_SEARCH};
use tiertrack_records::fetch::{Answer, Ask};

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
    /// One has failed to look, since the wait began.
    is_unsure: bool,
    /// It would have ended by now, but for that.
    pub awaits_a_holder: bool,
}

#[derive(Clone, Copy, Default)]
struct Try {
    /// The number of the ask that is out.
    id: Option<u32>,
    /// When that left, or else when the last was answered.
    at: Option<Mono>,
    has_answered: bool,
    is_late: bool,
}

impl Try {
    fn again_at(&self) -> Option<Mono> {
        Some(self.at? + FETCH_ELSEWHERE + if self.id.is_some() { LONGEST_SEARCH } else { Duration::ZERO })
    }
}

impl Tries {
    pub fn new(has_waited: bool) -> Tries {
        Tries { has_waited, ..Tries::default() }
    }

    pub fn hasty() -> Tries {
        Tries { is_hasty: true, ..Tries::new(true) }
    }

    pub fn note_answer(&mut self, answer: &Answer) {
        self.is_unsure |= !self.is_hasty && matches!(answer, Answer::Lacking { is_unsure: true, .. });
    }

    /// Begins the wait anew if a holder failed during it, and returns whether it did.
    pub fn wait_again(&mut self) -> bool {
        let must = !self.is_for_newest_totals() && std::mem::take(&mut self.is_unsure);
        if must {
            (self.has_waited, self.stalled, self.awaits_a_holder) = (false, Duration::ZERO, true);
        }
        must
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
        *link = Try { id: None, at: Some(mono), has_answered: true, is_late: false };
        self.ask
    }

    pub fn note_progress(&mut self) {
        self.follow_ask(None);
        self.stalled = Duration::ZERO;
    }

    /// Whether some hub has answered to no avail, and every other has too or has had its time.
    pub fn are_exhausted(&self, mono: Mono) -> bool {
        // To do without the newest totals costs only bytes.
        let patience = if self.is_for_newest_totals() { FETCH_ELSEWHERE } else { LONGEST_SEARCH + FETCH_ELSEWHERE };
        let has_failed = |it: &Try| it.has_answered || it.is_late || it.at.is_some_and(|at| mono - at >= patience);
        self.links.values().any(|it| it.has_answered) && self.links.values().all(has_failed)
    }

    fn is_for_newest_totals(&self) -> bool {
        matches!(self.ask, Some(Ask::NewestTotals { .. }))
    }

    /// Call once they are exhausted. Returns whether to do without, and not to ask again.
    pub fn give_up(&mut self) -> bool {
        self.has_waited |= self.stalled >= HOLE_AFTER && !self.is_for_newest_totals();
        self.has_waited || self.is_for_newest_totals()
    }
}
