//! The work that can wait: taking up revisions, placing depots, and welcoming members again.
//!
//! One edit or one hub's return brings seconds of it, and a hub that is silent for three loses its depots. So **no step does more than one
//! slice**, and a short rest follows, in which the hub takes reports and answers its watchers. Work is counted in the sensors and measures
//! of the configs concerned, so the simulator plays it as a machine would. To the protocol, whatever waits here is only on a slower link.

mod inbox;

use std::collections::BTreeSet;

use tiertrack_protocol::message::HubToDepot;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::{Conn, DepotConfig};

use self::inbox::Inbox;
use crate::depots::quiet::Sleepers;
use crate::revisions::Revisions;
use crate::{Hub, workers};

/// About 15 ms on one core, or five stores' welcomes. The piece of work that fills it is finished.
const SLICE: usize = 10_000;
const REST: Duration = Duration::from_millis(2);
/// What any message to a depot, and its answer, count for.
const LEAST: usize = 100;

/// Coding a config takes about 1.5 µs for each of these.
pub(crate) fn work_to_send(config: Option<&DepotConfig>) -> usize {
    LEAST + config.map_or(0, |it| it.layout.sensors.len() + it.layout.measures.len())
}

pub(crate) fn work_to_amend(config: &DepotConfig) -> usize {
    work_to_send(Some(config)) / 4
}

#[derive(Default)]
pub(crate) struct Chores {
    pub inbox: Inbox,
    pub revisions: Revisions,
    pub sleepers: Sleepers,
    /// The links of members that are to be welcomed again, each after whether it can best wait.
    welcomes: BTreeSet<(bool, Conn)>,
    /// What this step's slice has yet to code.
    uncoded: Vec<(Conn, HubToDepot)>,
    pace: Pace,
    pub counts: SessionCounts,
}

/// Since the hub started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SessionCounts {
    pub welcomes: u64,
    pub amendments: u64,
    /// Reports that crossed with an amendment which gave their measures other numbers.
    pub rewritten: u64,
    /// The most work that can wait which one step has done. A slice is 10,000.
    pub most_in_a_step: usize,
}

/// How much of the present slice is left.
struct Pace {
    slice: usize,
    /// The work that was done in steps at this time.
    done: (Mono, usize),
    /// How much of that the last piece was.
    last_piece: usize,
    /// The hub is not told how long a slice took, so its rest is timed from the next step.
    rests_until: Option<Mono>,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { slice: SLICE, done: (Mono::LONG_AGO, 0), last_piece: 0, rests_until: None }
    }
}

impl Pace {
    fn has_room(&self) -> bool {
        self.done.1 < self.slice
    }

    fn note_time(&mut self, clock: Mono) {
        if clock > self.done.0 && (self.has_room() || clock >= *self.rests_until.get_or_insert(clock + REST)) {
            (self.done, self.rests_until) = ((clock, 0), None);
        }
    }
}

impl Chores {
    pub fn charge(&mut self, work: usize) {
        self.pace.done.1 += work;
        self.counts.most_in_a_step = self.counts.most_in_a_step.max(self.pace.done.1);
    }

    pub fn assert_invariants(&self) {
        let Pace { slice, done, last_piece, .. } = self.pace;
        assert!(done.1 < slice + last_piece, "a step does no more than one slice of the work that can wait");
        assert!(self.uncoded.is_empty(), "a step sends all that it has put off");
    }

    pub fn queue_welcome(&mut self, conn: Conn, can_wait: bool) {
        self.welcomes.insert((can_wait, conn));
    }

    pub fn is_uncoded(&self, conn: Conn) -> bool {
        self.uncoded.iter().any(|it| it.0 == conn)
    }
}

impl Hub {
    /// Has it do less of the work that can wait in one step, so that a small hub queues as a large one does. With 1, that is one piece.
    pub fn with_slice(mut self, work: usize) -> Hub {
        self.chores.pace.slice = work.max(1);
        self
    }

    /// Does what there is room for. Returns when to call again.
    pub(crate) fn do_chores(&mut self) -> Mono {
        self.chores.pace.note_time(self.clock);
        self.hear_what_takes_no_work();
        while self.chores.pace.has_room() {
            let before = self.chores.pace.done.1;
            if !self.do_next_chore() {
                break;
            }
            self.chores.pace.last_piece = self.chores.pace.done.1 - before;
            self.hear_what_takes_no_work();
        }
        self.code_bulky();
        self.wake_sleepers();
        let pace = &self.chores.pace;
        let resumes_at = if pace.has_room() { Mono::NEVER } else { pace.rests_until.unwrap_or(self.clock) };
        resumes_at.min(self.chores.inbox.held_until())
    }

    /// Returns whether there was one. A depot that is moving, or waits for its welcome, is not reporting meanwhile.
    fn do_next_chore(&mut self) -> bool {
        self.welcome_next(false)
            || self.place_next()
            || self.revise_next()
            || self.amend_next_standbys()
            || self.welcome_next(true)
    }

    pub fn session_counts(&self) -> SessionCounts {
        self.chores.counts
    }

    fn welcome_next(&mut self, can_wait: bool) -> bool {
        let Some(&next) = self.chores.welcomes.first().filter(|it| it.0 == can_wait) else { return false };
        self.chores.welcomes.remove(&next);
        self.resumable(next.1).into_iter().for_each(|depot| self.welcome(next.1, Some(depot)));
        true
    }

    /// Sends a message at the end of this slice, when all of them can be coded side by side.
    pub(crate) fn send_bulky(&mut self, conn: Conn, message: HubToDepot) {
        if self.chores.is_uncoded(conn) {
            self.code_bulky();
        }
        self.chores.uncoded.push((conn, message));
    }

    pub(crate) fn code_bulky(&mut self) {
        let uncoded = std::mem::take(&mut self.chores.uncoded);
        let is_shared = uncoded.len() > 1 && workers::is_large(self.links.len());
        self.send_side_by_side(uncoded, is_shared);
    }
}
