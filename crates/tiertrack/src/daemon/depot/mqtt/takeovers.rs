//! Keeps messages from another client that has this depot's name at the broker, and notices that client.
//!
//! A broker gives a session to whoever connected last, and hangs up on the other. A spare machine with an image of the depot's
//! disk therefore takes turns with it, and what the spare acknowledged would never count.
//!
//! Only a hub can say which is the real one. So a process that has no hub acknowledges nothing until it has held the session for a
//! while. One that was taking messages comes back well within that, and is sent the same ones. One that was not stays away.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// Five times as long as the other process takes to come back.
const TRIAL: Duration = Duration::from_secs(5);
/// How long a process that has lost its trial leaves the session to the other. Brokers queue 1,000 messages by default, which is
/// 25 s of a depot of 40 sensors, so with the next trial nothing is dropped if there is no other after all.
pub const GIVE_WAY: Duration = Duration::from_secs(15);
/// So many hang-ups within `SPAN` are not a broker's restarts.
const ENOUGH: usize = 3;
const SPAN: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Takeovers {
    hang_ups: VecDeque<Instant>,
    /// When it connected, until it may take messages.
    on_trial_since: Option<Instant>,
}

impl Takeovers {
    pub fn connected(&mut self, now: Instant) {
        self.on_trial_since = Some(now);
    }

    pub fn may_take(&mut self, now: Instant, has_hub: bool) -> bool {
        self.on_trial_since.take_if(|since| has_hub || now - *since >= TRIAL);
        self.on_trial_since.is_none()
    }

    /// Call when a session ends or cannot be begun. Any other failure than a hang-up on this client alone shows that the
    /// broker or the way to it is unwell. Returns whether to give way.
    pub fn ended(&mut self, now: Instant, may_be_takeover: bool) -> bool {
        self.hang_ups.push_back(now);
        self.hang_ups.retain(|&at| may_be_takeover && now - at < SPAN);
        self.on_trial_since.take().is_some() && may_be_takeover
    }

    pub fn are_suspected(&self) -> bool {
        !self.hang_ups.is_empty()
    }

    pub fn are_too_many(&self) -> bool {
        self.hang_ups.len() >= ENOUGH
    }
}
