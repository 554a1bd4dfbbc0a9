//! Notices another client that has this depot's name at the broker.
//!
//! A broker gives a session to whoever connected last, and hangs up on the other. A spare machine with an image of the depot's
//! disk therefore takes turns with it, and acknowledges messages that never count. Neither can tell which is the real one.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// How long a process that has no hub leaves the session to the other. Brokers queue 1,000 messages by default, which is
/// 25 s of a depot of 40 sensors, so nothing is dropped if there is no other after all.
pub const GIVE_WAY: Duration = Duration::from_secs(15);
/// So many hang-ups within `SPAN` are not a broker's restarts.
const ENOUGH: usize = 3;
const SPAN: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Takeovers(VecDeque<Instant>);

impl Takeovers {
    /// Call when a session ends or cannot be begun. Any other failure than a hang-up shows that the broker itself is unwell.
    pub fn is_one_too_many(&mut self, now: Instant, is_hang_up: bool) -> bool {
        self.0.push_back(now);
        self.0.retain(|&at| is_hang_up && now - at < SPAN);
        self.0.len() >= ENOUGH
    }
}
