//! Tells when a broker has handed over all that it had queued, so that the stay of a sensor that has moved away can be released.
//!
//! MQTT does not mark the end of a queue. Some brokers hand one over at their own pace, and answer a ping in the midst of it. So the
//! queue is empty only once the broker has had every acknowledgement, has sent nothing for a while, and then answers a ping with no
//! message before that.
//!
//! A busy broker is never so quiet. The depot then stops waiting by itself, a while after the last sign that the queue goes on.

use tiertrack_query::{Millis, Time, Version};

/// Thirty times the gap between the messages of a queue at AWS IoT Core, which sends ten a second.
const QUIET: Millis = 3000;
/// A sensor whose clock is slow looks like a queue that never ends.
const LONGEST: Millis = 600_000;

pub struct QueueEnd {
    unanswered_pings: u32,
    /// When the depot last owed the broker anything.
    busy_at: Time,
    /// The fleet that the depot had heard of when such a ping went, unless a message has come since.
    probed: Option<Version>,
    /// The move that there have been signs of a queue from before, and when the first came.
    first_sign: Option<(Version, Time)>,
    /// All that was queued before the depot heard of this fleet has been taken.
    taken: Version,
    /// The depot has yet to be told of that, or that the queue goes on.
    has_news: bool,
}

impl QueueEnd {
    pub fn new(now: Time) -> QueueEnd {
        QueueEnd { unanswered_pings: 0, busy_at: now, probed: None, first_sign: None, taken: 0, has_news: false }
    }

    pub fn wants_ping(&self, now: Time, last_move: Version) -> bool {
        self.taken < last_move && self.unanswered_pings == 0 && now >= self.busy_at + QUIET
    }

    pub fn ping_sent(&mut self, now: Time, last_move: Version) {
        self.probed = self.wants_ping(now, last_move).then_some(last_move);
        self.unanswered_pings += 1;
    }

    /// Call when a message comes, and until it has been acknowledged.
    pub fn note_busy(&mut self, now: Time) {
        (self.probed, self.busy_at) = (None, now);
    }

    pub fn ping_answered(&mut self) {
        self.unanswered_pings = self.unanswered_pings.saturating_sub(1);
        if let Some(fleet) = self.probed.take() {
            (self.taken, self.has_news) = (fleet, true);
        }
    }

    /// Call when a reading has come that is dated before the last move, so that the depot waits afresh.
    pub fn note_old_reading(&mut self, now: Time, last_move: Version) {
        self.first_sign.take_if(|(fleet, _)| *fleet != last_move);
        self.has_news |= self.taken < last_move && now < self.first_sign.get_or_insert((last_move, now)).1 + LONGEST;
    }

    /// What to give [`tiertrack_depot::Depot::note_queue_taken`], if anything.
    pub fn take_news(&mut self) -> Option<Version> {
        std::mem::take(&mut self.has_news).then_some(self.taken)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ping_that_is_answered_between_two_messages_of_a_slow_queue_does_not_end_it() {
        let start = 0;
        let mut end = QueueEnd::new(start);
        for now in (1..100).map(|seconds| start + 1000 * seconds) {
            end.ping_sent(now, 1);
            end.ping_answered();
            end.note_busy(now);
            end.note_old_reading(now, 1);
            assert_eq!(end.take_news(), Some(0));
        }
        end.note_old_reading(start + 2 * LONGEST, 1);
        assert_eq!(end.take_news(), None);
        end.ping_sent(start + 2 * LONGEST, 1);
        end.ping_answered();
        assert_eq!(end.take_news(), Some(1));
    }
}
