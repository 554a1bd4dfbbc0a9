//! Follows how long a broker's messages may have waited for the depot.
//!
//! A message without a time has no age, but a ping marks a place in the stream. It goes once all that has come is acknowledged. Before the
//! broker answers, it sends what it has, up to its **window** of unacknowledged messages. So if fewer than that come before the answer, all
//! that follow were published after the ping went. Nothing else moves that bound, since a link that has stalled is as quiet as an idle one.
//!
//! Some brokers hand over a session's queue at their own pace, and answer pings meanwhile. So the first such ping must also follow a silence.
//! A busy site has none, and there the broker must instead have been seen to send faster than such a [pace](Pace).

use serde::{Deserialize, Serialize};
use tiertrack_query::{Age, Millis, TWINS_WITHIN, Time};

use super::Publication;

/// The depot must say at least this often that it has acknowledged all that has come, or it has been held up.
pub const FREE_EVERY: Millis = TWINS_WITHIN / 2;
/// AWS IoT Core hands over a queue at ten messages a second, and answers pings between them.
const QUIET: Millis = 250;
/// A busy broker is never so quiet. After this long the silence is done without, unless its messages may be a paced queue.
const QUIET_AWAITED: Millis = 60_000;
/// Five times that pace, for five messages more than fit in the time that they took.
const RUSH: (Millis, Millis) = (20, 5);
/// A broker that answers so soon is on the site's own network, where pings cost nothing.
const NEAR: Millis = 5;

#[derive(Default, Serialize, Deserialize)]
pub struct Backlog {
    /// The broker has had the acknowledgements of all that had been published by then.
    caught_up_to: Time,
    #[serde(skip)]
    link: Link,
}

/// What one connection has shown.
#[derive(Default)]
struct Link {
    flow: Flow,
    /// All that had been published by then has come.
    came_to: Time,
    /// It has owed the broker nothing since then.
    quiet_from: Option<Time>,
    /// How many acknowledgements it owes, and the most that it has owed at once. The broker's window is no smaller.
    owed: usize,
    window: usize,
    probe: Option<Probe>,
    pace: Pace,
    /// The shortest.
    round_trip: Option<Millis>,
}

#[derive(Clone, Copy)]
enum Flow {
    /// A queue may have built up before this time, while the depot was away or held up.
    Draining { began: Time },
    /// It last owed the broker nothing at this time.
    Live { free_at: Time },
}

impl Default for Flow {
    fn default() -> Flow {
        Flow::Draining { began: 0 }
    }
}

/// Whether the new messages at QoS 1 may be a session's queue, handed over at the broker's own pace.
#[derive(Clone, Copy, Default)]
enum Pace {
    /// So many have come that were sent after `since`, and the last at this time. A link that bunches them cannot make that look faster.
    Steady { since: Time, count: Millis, last_at: Time },
    /// They have come faster, or the queue has been seen to end.
    #[default]
    Free,
}

impl Pace {
    fn note_message(&mut self, now: Time) {
        if let Pace::Steady { since, count, .. } = *self {
            let has_rushed = (count + 1 - RUSH.1) * RUSH.0 > now - since;
            *self = if has_rushed { Pace::Free } else { Pace::Steady { since, count: count + 1, last_at: now } };
        }
    }

    fn note_answer(&mut self, sent_at: Time) {
        if let Pace::Steady { since, count, .. } = self {
            (*since, *count) = (sent_at, 0);
        }
    }

    /// From when a ping need not follow a silence, if the queue may have begun to come at this time.
    fn doubted_until(self, began: Time) -> Time {
        match self {
            Pace::Steady { last_at, .. } => (last_at + QUIET).max(began + QUIET_AWAITED),
            Pace::Free => began + QUIET_AWAITED,
        }
    }
}

/// A ping that went when nothing was owed.
struct Probe {
    number: u64,
    sent_at: Time,
    follows_silence: bool,
    /// What has come since: how many that take room in the window, and whether anything has.
    owed: usize,
    is_overtaken: bool,
}

impl Backlog {
    pub fn caught_up_to(&self) -> Time {
        self.caught_up_to
    }

    pub fn connected(&mut self, is_resumed: bool, now: Time) {
        let flow = if is_resumed { Flow::Draining { began: now } } else { Flow::Live { free_at: now } };
        self.caught_up_to = if is_resumed { self.caught_up_to } else { now };
        let pace = if is_resumed { Pace::Steady { since: now, count: 0, last_at: now } } else { Pace::Free };
        self.link = Link { flow, pace, came_to: self.caught_up_to, ..Link::default() };
    }

    /// Call for each message.
    pub fn came(&mut self, message: &Publication, now: Time) -> Age {
        let (link, is_owed) = (&mut self.link, message.packet_id.is_some());
        // Those that it has sent before come at once.
        if is_owed && !message.is_marked {
            link.pace.note_message(now);
        }
        link.notice_hold_up(now);
        (link.quiet_from, link.owed) = (None, link.owed + usize::from(is_owed));
        if let Some(probe) = &mut link.probe {
            (probe.owed, probe.is_overtaken) = (probe.owed + usize::from(is_owed), true);
        }
        link.window = link.window.max(link.owed);
        match link.flow {
            Flow::Draining { .. } => Age::Since(link.came_to.min(now)),
            Flow::Live { .. } if now > link.came_to + TWINS_WITHIN => Age::Unsure(link.came_to),
            Flow::Live { .. } => Age::Fresh,
        }
    }

    /// Call whenever all that has come is acknowledged.
    pub fn note_free(&mut self, now: Time) {
        let link = &mut self.link;
        link.notice_hold_up(now);
        (link.quiet_from, link.owed) = (link.quiet_from.or(Some(now)), 0);
        if let Flow::Live { free_at } = &mut link.flow {
            *free_at = now;
        }
    }

    /// Whether a ping's answer would end the queue, or would show that the depot has caught up past `wanted`.
    pub fn wants_ping(&self, now: Time, wanted: Time) -> bool {
        let Link { flow, quiet_from: Some(quiet_from), probe: None, pace, .. } = self.link else { return false };
        match flow {
            Flow::Draining { began } => now >= (quiet_from + QUIET).min(pace.doubted_until(began)),
            Flow::Live { .. } => (self.caught_up_to..now).contains(&wanted),
        }
    }

    /// The time past which it should catch up, to keep messages fresh. Pings so often would cost a far broker's link 30 MB a day.
    pub fn fresh_past(&self) -> Option<Time> {
        self.link.round_trip.is_none_or(|it| it <= NEAR).then_some(self.link.came_to + FREE_EVERY / 2)
    }

    pub fn ping_sent(&mut self, number: u64, now: Time) {
        if let Link { quiet_from: Some(from), probe: probe @ None, .. } = &mut self.link {
            let follows_silence = now >= *from + QUIET;
            *probe = Some(Probe { number, sent_at: now, follows_silence, owed: 0, is_overtaken: false });
        }
    }

    pub fn ping_answered(&mut self, number: u64, now: Time) {
        let link = &mut self.link;
        link.notice_hold_up(now);
        let Some(probe) = link.probe.take_if(|it| it.number <= number) else { return };
        link.round_trip = Some(link.round_trip.unwrap_or(Millis::MAX).min(now - probe.sent_at));
        // The broker had none of their acknowledgements when it answered.
        link.window = link.window.max(probe.owed);
        let may_be_paced = matches!(link.flow, Flow::Draining { began } if probe.sent_at < link.pace.doubted_until(began))
            && (probe.is_overtaken || !probe.follows_silence);
        let acknowledged_to = link.came_to;
        link.pace.note_answer(probe.sent_at);
        if probe.owed < link.window.max(1) && !may_be_paced {
            link.came_to = probe.sent_at;
            if let Flow::Draining { .. } = link.flow {
                (link.flow, link.pace) = (Flow::Live { free_at: now }, Pace::Free);
            }
        }
        // Those that overtook it would come again, if the connection ended now.
        self.caught_up_to = if probe.is_overtaken { acknowledged_to } else { link.came_to };
    }
}

impl Link {
    fn notice_hold_up(&mut self, now: Time) {
        if matches!(self.flow, Flow::Live { free_at } if now > free_at + TWINS_WITHIN) {
            (self.flow, self.quiet_from) = (Flow::Draining { began: now }, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pulse() -> Publication {
        Publication { packet_id: Some(1), ..Publication::default() }
    }

    /// It acknowledges all, and pings if it wants to. The broker answers at once.
    fn turn(backlog: &mut Backlog, now: Time) {
        backlog.note_free(now);
        if backlog.wants_ping(now, backlog.fresh_past().unwrap_or(0)) {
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

    /// It acknowledges all, and pings. So many messages come before the answer, which takes 100 ms. Returns the last one's age.
    fn round(backlog: &mut Backlog, count: usize, now: Time) -> Option<Age> {
        backlog.note_free(now);
        backlog.ping_sent(1, now);
        let ages = Vec::from_iter((0..count).map(|_| backlog.came(&pulse(), now + 100)));
        backlog.ping_answered(1, now + 100);
        ages.last().copied()
    }

    #[test]
    fn a_queue_that_is_handed_over_slowly_has_waited_since_the_broker_was_last_heard() {
        let mut backlog = live_until(5000);
        (5000..9000).step_by(100).for_each(|now| backlog.note_free(now));
        backlog.connected(true, 20_000);
        for now in (20_000..50_000).step_by(100) {
            assert_eq!(backlog.came(&pulse(), now), Age::Since(5000));
            turn(&mut backlog, now);
        }
        turn(&mut backlog, 50_200);
        assert_eq!(backlog.came(&pulse(), 50_300), Age::Fresh);
    }

    #[test]
    fn what_comes_after_the_depot_was_held_up_has_waited_too() {
        let mut backlog = live_until(5000);
        let ages = [5400, 8000, 8001].map(|now| backlog.came(&pulse(), now));
        assert_eq!(ages, [Age::Fresh, Age::Since(5000), Age::Since(5000)]);
    }

    #[test]
    fn all_that_a_stalled_link_held_back_may_be_as_old_as_the_last_ping_that_was_answered() {
        let mut backlog = live_until(5000);
        (5000..9000).step_by(100).for_each(|now| backlog.note_free(now));
        for (now, count) in [(9000, 20), (9100, 20), (9200, 3)] {
            assert_eq!(round(&mut backlog, count, now), Some(Age::Unsure(5000)));
        }
        assert_eq!((backlog.caught_up_to(), round(&mut backlog, 1, 9300)), (5000, Some(Age::Fresh)));
        assert_eq!(backlog.caught_up_to(), 9200);
    }

    #[test]
    fn a_queue_that_fills_the_window_has_waited_however_long_it_takes() {
        let mut backlog = live_until(5000);
        backlog.connected(true, 20_000);
        for now in (20_000..3_620_000).step_by(100) {
            assert_eq!(round(&mut backlog, 20, now), Some(Age::Since(5000)));
        }
        round(&mut backlog, 4, 3_620_000);
        assert_eq!(round(&mut backlog, 4, 3_620_100), Some(Age::Fresh));
    }

    /// When the first comes that is fresh, of messages so far apart that follow a burst.
    fn first_fresh(message: &Publication, burst: usize, step: usize) -> Option<Time> {
        let mut backlog = Backlog::default();
        backlog.connected(true, 0);
        (0..burst).for_each(|_| _ = backlog.came(message, 0));
        let is_fresh = |&now: &Time| (backlog.came(message, now), turn(&mut backlog, now)).0 == Age::Fresh;
        (0..60 * QUIET_AWAITED).step_by(step).find(is_fresh)
    }

    #[test]
    fn a_broker_that_is_never_quiet_is_caught_up_with_unless_it_may_be_pacing_a_queue() {
        assert_eq!(first_fresh(&pulse(), 0, 10), Some(QUIET_AWAITED + 10));
        assert_eq!(first_fresh(&pulse(), 10, 100), Some(QUIET_AWAITED + 100));
        assert_eq!(first_fresh(&Publication::default(), 0, 100), Some(QUIET_AWAITED + 100));
        assert_eq!(first_fresh(&pulse(), 0, 100), None);
    }

    #[test]
    fn a_far_broker_is_not_pinged_for_nothing() {
        let mut backlog = Backlog::default();
        backlog.connected(false, 1000);
        round(&mut backlog, 0, 1000);
        assert_eq!((backlog.fresh_past(), live_until(5000).fresh_past()), (None, Some(5125)));
    }
}
