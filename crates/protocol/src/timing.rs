//! Every timeout that decides who talks to whom, with its arithmetic.
//!
//! The figures assume a cellular round trip of about 150 ms, on which a lost packet costs 350 ms more, and a wired one of
//! under 50 ms, on which it costs 250. None of them can make an answer wrong. Those that depend on the beat are methods
//! of [`Tuning`].
//!
//! ```text
//! beat        +GATHER         + beat + GATHER + WIRED_LOSS          about 0.6 s later
//!  | depots report | hub reports ... silence ... | root moves the hub's depots | they are current again
//! ```

use tiertrack_query::Millis;

use crate::Tuning;

/// The contract's: a depot that has not confirmed in for this long is stale.
pub(crate) const STALE_AFTER: Millis = 10_000;
/// The contract's too: a depot that is further behind than this may be left to catch up out of spare budget.
pub(crate) const LONG_BACKLOG: Millis = 3_600_000;

/// What one lost packet adds on a wired link.
pub(crate) const WIRED_LOSS: Millis = 250;
/// The longest that a hub waits for a depot's answer or report: a cellular round trip and one lost packet.
pub(crate) const GATHER: Millis = 650;
/// A node that has not answered within this time, on top of the link's own delay, is doubted.
pub(crate) const ANSWER: Millis = 1000;
/// A link on which a question has gone unanswered for this long is closed.
pub(crate) const GIVE_UP: Millis = 6000;
/// An answer that came this quickly gives a good enough reading of the parent's clock to confirm in by.
pub(crate) const TIMELY: Millis = 450;

/// A dial that has not reached the other machine is given up after its second SYN has had a second.
pub(crate) const DIAL_LIFE: Millis = 1900;
/// But one dial in this many is given [`GIVE_UP`], in case the path is merely slow.
pub(crate) const PATIENT_DIALS: usize = 4;
/// The pace of a depot's dials while it has no hub: one to its home, and one to the next on its list. Forty take 24 s.
pub(crate) const DIAL_EVERY: Millis = 600;
/// The pace at which a missing standby link is dialled again.
pub(crate) const REDIAL_EVERY: Millis = 5000;
/// A depot's idle link is tried this often, so that address translators on the way keep it. That costs 1.1 B/s.
pub(crate) const KEEPALIVE: Millis = 180_000;

/// The longest that a root says nothing on a hub's active link. Each heartbeat costs the hub an acknowledgement.
pub(crate) const ROOT_TO_HUB_HEARTBEAT: Millis = 8000;
/// How often each root tells the leader that it is there.
pub const ROOT_TO_LEADER_HEARTBEAT: Millis = 150;
/// A root that the leader has not heard for this long has its hubs switched to their standby links. It is as long as
/// the leader itself may be silent before an election.
pub(crate) const ROOT_SILENCE: Millis = 900;
/// Longer than an election takes. A root or hub that has had no leader for this long sends its children looking.
pub(crate) const LEADERLESS: Millis = 3000;

/// How long a depot that asks at a fallback is left to reach its own hub, if that is well: one more dial and a handshake.
pub(crate) const HOME_FIRST: Millis = DIAL_EVERY + GATHER;
/// How long a hub must have been well before its depots are sent back to it.
pub(crate) const STEADY: Millis = 15_000;
/// Work that can wait for spare budget goes ahead without it after this long.
pub(crate) const LONGEST_WAIT_FOR_SPARE: Millis = 60_000;

impl Tuning {
    /// A hub that may speak, and has said nothing for this long, is down. One report can follow its beat at once, and
    /// the next wait for a slow depot and then lose a packet.
    pub(crate) fn hub_overdue(self) -> Millis {
        self.beat + GATHER + WIRED_LOSS
    }

    /// A depot whose last confirmation is this old when its hub reports is overdue. One missed beat makes it `beat` plus
    /// at most [`GATHER`] old, which is tolerated, and two make it twice `beat`.
    pub(crate) fn depot_overdue(self) -> Millis {
        self.beat + (GATHER + self.beat) / 2
    }
}
