//! Follows how long a broker's messages may have waited for the depot.
//!
//! A message without a time has no age. But once the broker has handed over all that it had, each comes as it is published, until the
//! connection ends or the depot is held up. MQTT does not mark the end of a queue, so that is when all is acknowledged, the broker has
//! been quiet for a while, and it then answers a ping with no message before that.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Millis, TWINS_WITHIN, Time};

/// The depot must say at least this often that it has acknowledged all that has come, or it has been held up.
pub const FREE_EVERY: Millis = TWINS_WITHIN / 2;
/// AWS IoT Core hands over a queue at ten messages a second, and answers pings between them.
const QUIET: Millis = 250;
/// A busy broker is never so quiet. After this long any such ping will do.
const QUIET_AWAITED: Millis = 60_000;
/// One that is far away as well may answer none before its next message.
const LONGEST: Millis = 600_000;

#[derive(Default, Serialize, Deserialize)]
pub struct Backlog {
    /// The depot has taken all that had been published by then.
    caught_up_to: Time,
    #[serde(skip)]
    state: State,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Unconnected,
    /// It has owed the broker nothing since `quiet_from`, and `probe` is the number of a ping that has gone since.
    Draining { began: Time, quiet_from: Option<Time>, probe: Option<(u64, Time)> },
    /// It last owed the broker nothing at this time.
    Live { free_at: Time },
}

impl Backlog {
    pub fn caught_up_to(&self) -> Time {
        self.caught_up_to
    }

    pub fn connected(&mut self, is_resumed: bool, now: Time) {
        match is_resumed {
            true => self.state = State::Draining { began: now, quiet_from: None, probe: None },
            false => (self.state, self.caught_up_to) = (State::Live { free_at: now }, now),
        }
    }

    /// Call for each message. If it may have waited, returns since when.
    pub fn came(&mut self, now: Time) -> Option<Time> {
        self.notice_stall(now);
        match &mut self.state {
            State::Live { free_at } => {
                self.caught_up_to = *free_at;
                return None;
            }
            State::Draining { quiet_from, probe, .. } => (*quiet_from, *probe) = (None, None),
            State::Unconnected => {}
        }
        Some(self.caught_up_to.min(now))
    }

    /// Call whenever all that has come is acknowledged.
    pub fn note_free(&mut self, now: Time) {
        self.notice_stall(now);
        match &mut self.state {
            State::Draining { began, quiet_from, .. } if now < *began + LONGEST => _ = quiet_from.get_or_insert(now),
            State::Draining { .. } | State::Live { .. } => self.state = State::Live { free_at: now },
            State::Unconnected => {}
        }
    }

    fn notice_stall(&mut self, now: Time) {
        if let State::Live { free_at } = self.state
            && now > free_at + TWINS_WITHIN
        {
            self.caught_up_to = free_at;
            self.connected(true, now);
        }
    }

    /// Whether a ping's answer would end the queue, or would show that the depot has caught up past `wanted`.
    pub fn wants_ping(&self, now: Time, wanted: Time) -> bool {
        match self.state {
            State::Draining { began, quiet_from: Some(from), probe: None } => {
                now >= (from + QUIET).min(began + QUIET_AWAITED)
            }
            State::Live { free_at } => self.caught_up_to <= wanted && wanted < free_at,
            _ => false,
        }
    }

    pub fn ping_sent(&mut self, number: u64, now: Time) {
        if let (true, State::Draining { probe, .. }) = (self.wants_ping(now, 0), &mut self.state) {
            *probe = Some((number, now));
        }
    }

    pub fn ping_answered(&mut self, number: u64, now: Time) {
        self.notice_stall(now);
        match self.state {
            State::Live { free_at } => self.caught_up_to = free_at,
            State::Draining { probe: Some((own, sent_at)), .. } if own <= number => {
                (self.state, self.caught_up_to) = (State::Live { free_at: now }, sent_at);
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It acknowledges all, and pings if it wants to. The broker answers at once.
    fn turn(backlog: &mut Backlog, now: Time) {
        backlog.note_free(now);
        if backlog.wants_ping(now, 0) {
            backlog.ping_sent(1, now);
            backlog.ping_answered(1, now);
        }
    }

    fn live_until(end: Time) -> Backlog {
        let mut backlog = Backlog::default();
        backlog.connected(false, 1000);
        (1000..=end).step_by(FREE_EVERY as usize).for_each(|now| turn(&mut backlog, now));
        backlog
    }

    #[test]
    fn a_queue_that_is_handed_over_slowly_has_waited_since_the_broker_was_last_heard() {
        let mut backlog = live_until(5000);
        backlog.ping_answered(1, 5000);
        (5000..9000).step_by(100).for_each(|now| turn(&mut backlog, now));
        backlog.connected(true, 20_000);
        for now in (20_000..50_000).step_by(100) {
            assert_eq!(backlog.came(now), Some(5000));
            turn(&mut backlog, now);
        }
        turn(&mut backlog, 50_200);
        assert_eq!(backlog.came(50_300), None);
    }

    #[test]
    fn what_comes_after_the_depot_was_held_up_has_waited_too() {
        let mut backlog = live_until(5000);
        assert_eq!([5400, 8000, 8001].map(|now| backlog.came(now)), [None, Some(5000), Some(5000)]);
    }

    #[test]
    fn a_broker_that_is_never_quiet_is_caught_up_with_in_the_end() {
        let mut backlog = Backlog::default();
        backlog.connected(true, 0);
        let is_fresh = |&now: &Time| (backlog.came(now), turn(&mut backlog, now)).0.is_none();
        assert_eq!((0..LONGEST).step_by(20).find(is_fresh), Some(QUIET_AWAITED + 20));
    }
}
