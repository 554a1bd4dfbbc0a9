//! What a root knows of an Alertmanager that is answering: its clock, and how long it may take to page.
//!
//! Alertmanager does not say whom it has paged. It looks at a new group of alerts after `group_wait`, at an old one only
//! every `group_interval`, and tells nobody of an alert that was resolved before it looked. So an alert is taken to have
//! paged once it has fired, without a break, for twice the longest of those timers, and no notification has failed in that time.

use std::time::{Duration, Instant};

use serde_json::Value;
use tiertrack_query::{Millis, Time};
use tiertrack_root::ALARM_MEMORY;

use crate::utc::rfc3339;

/// Alertmanager's own defaults.
const TIMERS: [(&str, Duration); 2] =
    [("group_wait:", Duration::from_secs(30)), ("group_interval:", Duration::from_secs(300))];
/// A member of a cluster waits this long for each one before it, unless its `--cluster.peer-timeout` says otherwise.
const PEER_WAIT: Duration = Duration::from_secs(15);
/// However short its timers are, it waits 10 s for a receiver that hangs before it counts a failure. This is twice that.
const FIRES_AT_LEAST: Duration = Duration::from_secs(20);
/// Its counters do not say whose notification failed. While others succeed, it may be someone else's receiver that is broken,
/// so an alert then waits only for this long. By default Alertmanager pages again after four hours.
const WAITS_AMONG_SUCCESSES: Duration = Duration::from_secs(3 * 3600);
/// Its time is known only to the second, and is that of a reply which took a while to come.
const CLOCK_DOUBT: Millis = 2000;

#[derive(Clone, Debug)]
pub struct Contact {
    /// Its clock read at least `time` at `asked_at`.
    time: Time,
    asked_at: Instant,
    /// When it started, in its own words. It keeps alerts only in memory.
    started: Value,
    /// Since when it has neither failed nor restarted.
    since: Instant,
    fires_for: Duration,
    notifications: Option<Notifications>,
    /// When each of those counts was last seen to have grown.
    failed_at: Option<Instant>,
    succeeded_at: Option<Instant>,
}

/// An Alertmanager's attempts to reach its receivers, since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Notifications {
    failed: f64,
    succeeded: f64,
}

impl Notifications {
    /// Reads its `/metrics`. A request may fail and be tried again, and a notification fails once none is left to try.
    pub fn read(metrics: &str) -> Option<Notifications> {
        let total = |name: &str| {
            let lines = metrics.lines().filter_map(|line| line.strip_prefix("alertmanager_")?.strip_prefix(name));
            lines.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).reduce(|a, b| a + b)
        };
        let [requests, refused] = ["notification_requests_total", "notification_requests_failed_total"].map(total);
        let (requests, refused) = (requests.unwrap_or(0.0), refused.unwrap_or(0.0));
        Some(Notifications { failed: total("notifications_failed_total")? + refused, succeeded: requests - refused })
    }
}

impl Contact {
    /// `status` is its reply to `GET /api/v2/status`, or null. `last` is the contact before, if nothing has failed since.
    pub fn new(time: Time, status: &Value, notifications: Option<Notifications>, last: Option<Contact>) -> Contact {
        let (asked_at, started) = (Instant::now(), status["uptime"].clone());
        let last = last.filter(|last| last.started == started);
        let since = last.as_ref().map_or(asked_at, |last| last.since);
        let peers = status["cluster"]["peers"].as_array().map_or(0, |it| it.len().saturating_sub(1));
        let fires_for = fires_for(status["config"]["original"].as_str().unwrap_or(""), peers as u32);
        let (before, mut failed_at, mut succeeded_at) =
            last.map_or((None, None, None), |last| (last.notifications, last.failed_at, last.succeeded_at));
        if let (Some(before), Some(now)) = (before, notifications) {
            failed_at = (now.failed > before.failed).then_some(asked_at).or(failed_at);
            succeeded_at = (now.succeeded > before.succeeded).then_some(asked_at).or(succeeded_at);
        }
        let notifications = notifications.or(before);
        Contact { time, asked_at, started, since, fires_for, notifications, failed_at, succeeded_at }
    }

    pub fn age(&self) -> Duration {
        self.asked_at.elapsed()
    }

    /// The time by its clock, or a moment before.
    pub fn now(&self) -> Time {
        self.time + self.age().as_millis() as Millis
    }

    /// Whether it has neither failed nor restarted since a moment.
    pub fn is_unbroken_since(&self, moment: Instant) -> bool {
        self.since <= moment
    }

    /// Since when an alert that is being sent has fired without a break. `before` is what this gave when it was last sent.
    pub fn firing_since(&self, before: Option<Instant>) -> Instant {
        before.filter(|&before| before >= self.since).unwrap_or_else(Instant::now)
    }

    pub fn has_paged(&self, firing_since: Instant) -> bool {
        self.has_paged_by(firing_since, Instant::now())
    }

    fn has_paged_by(&self, firing_since: Instant, now: Instant) -> bool {
        let fired_for = now.saturating_duration_since(firing_since);
        // That nothing has failed is known only as far as the counts were read.
        let is_quiet = self.failed_at.is_none_or(|at| self.asked_at - at >= self.fires_for);
        // A receiver that hangs is not counted as failing until a whole interval has passed.
        let is_read =
            self.notifications.is_none() || self.asked_at.saturating_duration_since(firing_since) >= self.fires_for;
        let may_be_anothers =
            self.succeeded_at.is_some_and(|at| at.saturating_duration_since(firing_since) > self.fires_for);
        firing_since >= self.since
            && fired_for >= self.fires_for
            && is_read
            && (is_quiet || may_be_anothers && fired_for >= WAITS_AMONG_SUCCESSES)
    }
}

/// Alertmanager prints its configuration in one way, with the top route's settings indented by two spaces. It may wait for all its
/// `peers` before each attempt, and counts no failure meanwhile.
fn fires_for(config: &str, peers: u32) -> Duration {
    let longest = TIMERS.map(|(key, default)| {
        let is_set = config.lines().any(|line| line.strip_prefix("  ").is_some_and(|rest| rest.starts_with(key)));
        let texts = config.lines().filter_map(|line| line.trim_start_matches([' ', '-']).strip_prefix(key));
        let lengths = texts.map(|text| humantime::parse_duration(text.trim()).unwrap_or(default));
        lengths.chain((!is_set).then_some(default)).max().unwrap_or(default)
    });
    let alone = longest[0].max(longest[1]).saturating_mul(2).max(FIRES_AT_LEAST);
    alone.saturating_add(PEER_WAIT.saturating_mul(peers).saturating_mul(2))
}

/// An alert's `startsAt` and `endsAt`. Whatever the clocks that dated it say, it is firing at the Alertmanager's `now`
/// unless it is resolved, and it does not end before it starts.
pub fn period(start: Time, resolved_at: Option<Time>, now: Time) -> (String, String) {
    let end = resolved_at.map_or(now + ALARM_MEMORY, |at| at.min(now));
    (rfc3339(start.min(now + CLOCK_DOUBT).min(end - 1)), rfc3339(end))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn an_alert_fires_for_two_of_the_longest_waits_on_any_route() {
        for (config, seconds) in [
            ("", 600),
            ("route:\n  receiver: a\n  routes:\n  - group_interval: 1s\n    continue: false\n", 600),
            ("route:\n  group_wait: 1s\n  group_interval: 2s\n", 20),
            ("route:\n  group_wait: 2m\n  group_interval: 5s\n", 240),
            ("route:\n  routes:\n  - receiver: a\n    group_interval: 1h30m\n  group_interval: 5s\n", 10_800),
        ] {
            assert_eq!(fires_for(config, 0).as_secs(), seconds, "{config}");
        }
    }

    #[test]
    fn a_member_of_a_cluster_has_not_paged_while_it_may_be_waiting_for_its_peers() {
        let config = json!({"original": "route:\n  group_wait: 10s\n  group_interval: 10s\n"});
        let contact = Contact::new(0, &json!({"config": config, "cluster": {"peers": [{}, {}, {}]}}), None, None);
        let has_paged = |seconds| contact.has_paged_by(contact.since, contact.since + Duration::from_secs(seconds));
        assert_eq!([40, 79, 80].map(has_paged), [false, false, true]);
    }

    #[test]
    fn with_short_timers_an_alert_has_not_paged_before_a_receiver_that_hangs_would_be_counted() {
        let status = json!({"config": {"original": "route:\n  group_wait: 5s\n  group_interval: 5s\n"}});
        let first = Contact::new(0, &status, Some(Notifications::default()), None);
        let has_paged = |read_after, after| {
            let contact = Contact { asked_at: first.since + Duration::from_secs(read_after), ..first.clone() };
            contact.has_paged_by(first.since, first.since + Duration::from_secs(after))
        };
        assert_eq!([has_paged(14, 14), has_paged(14, 23), has_paged(24, 24)], [false, false, true]);
    }

    #[test]
    fn a_failure_or_a_restart_starts_an_alerts_time_afresh() {
        let contact = |uptime: u8, last| {
            std::thread::sleep(Duration::from_millis(1));
            Contact { fires_for: Duration::ZERO, ..Contact::new(0, &json!({"uptime": uptime}), None, last) }
        };
        let first = contact(1, None);
        let since = first.firing_since(None);
        let later = [contact(1, Some(first.clone())), contact(2, Some(first)), contact(1, None)];
        assert_eq!(later.map(|it| it.has_paged(since)), [true, false, false]);
    }

    /// Whether an alert has paged after these counts of failures and successes, read an hour apart.
    fn has_paged_after(counts: &[(u8, u8)]) -> bool {
        let mut last = None::<Contact>;
        for &(failed, succeeded) in counts {
            let counts = Notifications { failed: failed.into(), succeeded: succeeded.into() };
            let mut next = Contact::new(0, &Value::Null, Some(counts), last.clone());
            let (real, pretended) = (next.asked_at, last.map_or(next.asked_at, |it| it.asked_at + HOUR));
            let pretend = |at| if at == real { pretended } else { at };
            (next.asked_at, next.failed_at) = (pretended, next.failed_at.map(pretend));
            next.succeeded_at = next.succeeded_at.map(pretend);
            last = Some(next);
        }
        last.is_some_and(|it| it.has_paged_by(it.since, it.asked_at))
    }

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn an_alert_waits_for_a_receiver_that_is_down_but_not_for_ever_for_someone_elses() {
        assert!(has_paged_after(&[(7, 0), (7, 1)]), "failures from before it fired");
        assert!(!has_paged_after(&[(0, 0), (1, 0), (2, 0), (3, 0), (4, 0), (5, 0)]), "nobody has been reached");
        assert!(has_paged_after(&[(0, 0), (1, 0), (2, 0), (2, 1)]), "the receiver is back");
        assert!(!has_paged_after(&[(0, 0), (1, 1), (2, 2)]), "either receiver may be ours");
    }

    /// Known issue: the receiver that fails may be ours, and the one that works someone else's.
    #[test]
    #[should_panic(expected = "it is taken to have paged")]
    fn known_issue_an_alert_counts_as_paged_after_hours_in_which_only_some_notifications_fail() {
        assert!(!has_paged_after(&[(0, 0), (1, 1), (2, 2), (3, 3)]), "it is taken to have paged");
    }

    #[test]
    fn a_roots_clock_does_not_decide_whether_an_alert_is_firing() {
        const NOW: Time = 1_799_020_800_000;
        for wrong in [NOW - 365 * 86_400_000, NOW + 365 * 86_400_000] {
            let (firing, resolved) = (period(wrong, None, NOW), period(wrong, Some(wrong + 5), NOW));
            assert!(firing.0 <= rfc3339(NOW + CLOCK_DOUBT) && firing.1 > rfc3339(NOW + 86_400_000));
            assert!(resolved.0 < resolved.1 && resolved.1 <= rfc3339(NOW));
        }
    }
}
