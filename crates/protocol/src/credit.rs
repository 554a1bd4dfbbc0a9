//! What a hub may send on one link to a root. The hub, the root at the other end and the replicated state each keep a
//! copy, and feed it the same messages in the same order, so they agree on whether the hub is waiting.
//!
//! A hub starts a report only when it has credit for one of its usual size, or has been granted more since its last. A report that
//! is not started costs nothing, and a later one covers more. Of a message that turns out larger than the balance, the hub sends
//! what it can, and holds the rest while it asks for credit.

use serde::{Deserialize, Serialize};

use crate::message::{HubReport, HubToRoot};
use crate::packets::ip_bytes;
use crate::time::Duration;

/// How far past its credit a hub may be. Half is for asides, such as a request for more. The rest spares such requests, each of
/// which costs more than most messages.
pub const OVERDRAFT: u64 = 1000;

/// How far apart every hub's routine reports are. Either keeps depots fresh.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Spacing {
    #[default]
    OneBeat,
    /// A report for two beats costs a third more than a report for one.
    TwoBeats,
}

impl Spacing {
    pub fn beats(self) -> i64 {
        match self {
            Spacing::OneBeat => 1,
            Spacing::TwoBeats => 2,
        }
    }

    pub fn time(self, beat: Duration) -> Duration {
        self.beats() * beat
    }
}

/// The least bulk that is granted at once to a hub with this share of a minute, and the most that it asks for a backlog.
pub fn bulk_pieces(share: u64) -> [u64; 2] {
    [32, 8].map(|part| (share / part).clamp(300, 16_000))
}

impl HubToRoot {
    /// Whether it is a hub's word for a beat, and not a hurried report or a piece of a backlog.
    pub fn is_routine(&self) -> bool {
        matches!(self, HubToRoot::Report(HubReport { beats: 1.., .. }) | HubToRoot::Idle(_))
    }
}

/// All figures are IP bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// Totals since the link became active.
    pub granted: u64,
    pub spent: u64,
    /// What `granted` must reach for the held message to go.
    needed: u64,
    /// What the last two beats' reports cost.
    reports: [u64; 2],
    /// What `granted` was when the last was made.
    #[serde(default)]
    reported_with: u64,
    /// What `granted` was when the hub asked for more, and what the held message costs.
    asked_with: (u64, u64),
}

impl Credit {
    pub fn balance(&self) -> u64 {
        self.granted.saturating_sub(self.spent)
    }

    /// Whether this much more may be sent, by a hub that may go so far past its credit.
    pub fn covers(&self, cost: u64, overdraft: u64) -> bool {
        self.spent + cost <= self.granted + overdraft.min(OVERDRAFT / 2)
    }

    /// Notes what `message` is, once its `cost` has been added to `spent`.
    pub fn note(&mut self, message: &HubToRoot, cost: u64) {
        match message {
            HubToRoot::Want(bytes) => {
                self.needed = self.spent.saturating_add(*bytes);
                self.asked_with = (self.granted, *bytes);
            }
            _ if message.is_routine() => {
                (self.reports, self.reported_with) = ([cost, self.reports[0]], self.granted);
            }
            // These may overtake a held message, and must not leave it short.
            HubToRoot::Unheard(_) | HubToRoot::Unlisted(_) | HubToRoot::Elapsed(..) | HubToRoot::Working => {
                self.needed = self.needed.saturating_add(cost)
            }
            _ => {}
        }
    }

    /// What a report costs. The large ones that follow a move or an outage do not count.
    pub fn usual(&self) -> u64 {
        self.reports[0].min(self.reports[1]).max(ip_bytes(16))
    }

    /// What the balance will be once the held message has gone.
    pub fn left_over(&self) -> u64 {
        self.granted.saturating_sub(self.spent.max(self.needed))
    }

    /// What the held message still lacks.
    pub fn shortfall(&self) -> u64 {
        self.needed.saturating_sub(self.granted)
    }

    /// Whether the hub has been granted a part of the held message, and has yet to send it. The last byte waits until the headers
    /// are paid for too, which are under a twentieth of a long message.
    pub fn owes_a_part(&self) -> bool {
        let ((granted, cost), slack) = (self.asked_with, ip_bytes(1));
        let has_payload = self.needed.saturating_sub(self.spent) > cost / 20 + 2 * slack;
        cost > 0 && self.shortfall() > 0 && self.granted > granted && self.balance() > slack && has_payload
    }

    /// Whether a hub that is well would be sending something.
    pub fn can_speak(&self) -> bool {
        !self.is_blocked() || self.owes_a_part()
    }

    pub fn is_blocked(&self) -> bool {
        self.shortfall() > 0 || (self.balance() < self.usual() && self.granted <= self.reported_with.max(self.needed))
    }
}
