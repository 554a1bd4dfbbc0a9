//! Tells when a broker has handed over all that it had queued, so that the stay of a sensor that has moved away can be released.
//!
//! MQTT does not mark the end of a queue. But a broker sends more as soon as what it has sent is acknowledged, and answers a ping in
//! its turn. So the queue is empty if a ping that follows the last acknowledgement is answered with no message before that.

use tiertrack_query::Version;

#[derive(Default)]
pub struct QueueEnd {
    unanswered_pings: u32,
    /// The fleet that the depot had heard of when such a ping went, unless a message has come since.
    probed: Option<Version>,
    /// All that was queued before the depot heard of this fleet has been taken.
    pub taken: Version,
}

impl QueueEnd {
    pub fn wants_ping(&self, last_move: Version) -> bool {
        self.taken < last_move && self.unanswered_pings == 0
    }

    /// Give the `fleet` if every message has been acknowledged.
    pub fn ping_sent(&mut self, fleet: Option<Version>) {
        (self.unanswered_pings, self.probed) = (self.unanswered_pings + 1, fleet);
    }

    pub fn message_came(&mut self) {
        self.probed = None;
    }

    pub fn ping_answered(&mut self) {
        self.unanswered_pings = self.unanswered_pings.saturating_sub(1);
        self.taken = self.probed.take_if(|_| self.unanswered_pings == 0).unwrap_or(self.taken);
    }
}
