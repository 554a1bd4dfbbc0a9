//! Tells when the broker may have a queue for the depot.
//!
//! A broker sends only so many messages ahead of their acknowledgements. One at QoS 0 passes the rest, and one without a time is
//! dated after them. If either were logged at once, its sensor's readings in the queue would be too old. So it is held in the spool
//! until the queue has ended.
//!
//! MQTT does not say when that is. A queue is presumed from when many messages come together, until a ping that follows their
//! acknowledgements is answered and no more have come.

use std::time::Duration;

use tiertrack_query::Time;
use tokio::time::Instant;

/// Mosquitto sends 20 ahead by default, and they may be read in several groups.
const MANY: usize = 10;
/// A broker that has more to send does so within this of an acknowledgement, or of a connection.
pub const PROMPT: Duration = Duration::from_millis(250);
/// A steady flood looks like a queue. This is half the time after which a sensor whose readings are held would be silent.
const LONGEST_HOLD: Duration = Duration::from_secs(5);

struct Presumed {
    /// The depot's time when it began.
    began: Time,
    held_since: Instant,
    seen_at: Instant,
    /// The number of the ping that follows that on this connection.
    ping: u64,
}

#[derive(Default)]
pub struct Queue {
    /// When messages at QoS 1 were last taken, and how many.
    last: Option<(Instant, usize)>,
    presumed: Option<Presumed>,
}

impl Queue {
    pub fn is_presumed(&self) -> bool {
        self.presumed.is_some()
    }

    /// `pings` have been sent on this connection, and the next will follow the acknowledgement of all that has come.
    pub fn presume(&mut self, now: Instant, date: Time, pings: u64) {
        let (began, held_since) = self.presumed.as_ref().map_or((date, now), |it| (it.began, it.held_since));
        self.presumed = Some(Presumed { began, held_since, seen_at: now, ping: pings + 1 });
    }

    /// Whether so many messages at QoS 1, with those just before them, may be all that the broker will send unacknowledged.
    pub fn are_many(&mut self, now: Instant, count: usize) -> bool {
        let before = self.last.filter(|(at, _)| now - *at < PROMPT).map_or(0, |(_, count)| count);
        self.last = if count > 0 { Some((now, count)) } else { self.last };
        count > 0 && before + count >= MANY
    }

    /// Call while the depot is about to take messages, and cannot yet.
    pub fn prolong(&mut self, now: Instant) {
        self.presumed.iter_mut().for_each(|it| it.held_since = now);
    }

    pub fn connected(&mut self, now: Instant) {
        self.presumed.iter_mut().for_each(|it| (it.held_since, it.seen_at, it.ping) = (now, now, 1));
    }

    /// A sensor whose readings are held has had one with this time in the queue. An old one shows that it is no mere flood.
    pub fn note_queued(&mut self, now: Instant, time: Time) {
        self.presumed.iter_mut().filter(|it| time < it.began).for_each(|it| it.held_since = now);
    }

    pub fn wants_ping(&self, pings: u64) -> bool {
        self.presumed.as_ref().is_some_and(|it| it.ping > pings)
    }

    /// Call once all that has been received is taken, with the number of pings that have been answered.
    pub fn end_if_over(&mut self, now: Instant, answered: u64) {
        self.presumed
            .take_if(|it| answered >= it.ping && now - it.seen_at >= PROMPT || now - it.held_since >= LONGEST_HOLD);
    }
}
