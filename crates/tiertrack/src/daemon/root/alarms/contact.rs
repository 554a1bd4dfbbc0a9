//! What a root knows of an Alertmanager that is answering: its clock, and how long it may take to page.
//!
//! Alertmanager does not say whom it has paged. It looks at a new group of alerts after `group_wait`, at an old one only
//! every `group_interval`, and tells nobody of an alert that was resolved before it looked. So an alert is taken to have
//! paged once it has fired, without a break, for twice the longest of those timers. That leaves room for a failed attempt.

use std::time::{Duration, Instant};

use serde_json::Value;
use tiertrack_protocol::root::ALARM_MEMORY;
use tiertrack_query::{Millis, Time};

use crate::utc::rfc3339;

/// Alertmanager's own defaults.
const TIMERS: [(&str, Duration); 2] =
    [("group_wait:", Duration::from_secs(30)), ("group_interval:", Duration::from_secs(300))];
/// However short its timers are, a receiver needs time to take the page.
const FIRES_AT_LEAST: Duration = Duration::from_secs(10);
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
}

impl Contact {
    /// `status` is its reply to `GET /api/v2/status`, or null. `last` is the contact before, if nothing has failed since.
    pub fn new(time: Time, status: &Value, last: Option<Contact>) -> Contact {
        let (asked_at, started) = (Instant::now(), status["uptime"].clone());
        let since = last.filter(|last| last.started == started).map_or(asked_at, |last| last.since);
        let fires_for = fires_for(status["config"]["original"].as_str().unwrap_or(""));
        Contact { time, asked_at, started, since, fires_for }
    }

    pub fn age(&self) -> Duration {
        self.asked_at.elapsed()
    }

    /// The time by its clock, or a moment before.
    pub fn now(&self) -> Time {
        self.time + self.age().as_millis() as Millis
    }

    /// Since when an alert that is being sent has fired without a break. `before` is what this gave when it was last sent.
    pub fn firing_since(&self, before: Option<Instant>) -> Instant {
        before.filter(|&before| before >= self.since).unwrap_or_else(Instant::now)
    }

    pub fn has_paged(&self, firing_since: Instant) -> bool {
        firing_since >= self.since && firing_since.elapsed() >= self.fires_for
    }
}

/// Alertmanager prints its configuration in one way, with the top route's settings indented by two spaces.
fn fires_for(config: &str) -> Duration {
    let longest = TIMERS.map(|(key, default)| {
        let is_set = config.lines().any(|line| line.strip_prefix("  ").is_some_and(|rest| rest.starts_with(key)));
        let texts = config.lines().filter_map(|line| line.trim_start_matches([' ', '-']).strip_prefix(key));
        let lengths = texts.map(|text| humantime::parse_duration(text.trim()).unwrap_or(default));
        lengths.chain((!is_set).then_some(default)).max().unwrap_or(default)
    });
    longest[0].max(longest[1]).saturating_mul(2).max(FIRES_AT_LEAST)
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
            ("route:\n  group_wait: 1s\n  group_interval: 2s\n", 10),
            ("route:\n  group_wait: 2m\n  group_interval: 5s\n", 240),
            ("route:\n  routes:\n  - receiver: a\n    group_interval: 1h30m\n  group_interval: 5s\n", 10_800),
        ] {
            assert_eq!(fires_for(config).as_secs(), seconds, "{config}");
        }
    }

    #[test]
    fn a_failure_or_a_restart_starts_an_alerts_time_afresh() {
        let contact = |uptime: u8, last| {
            std::thread::sleep(Duration::from_millis(1));
            Contact { fires_for: Duration::ZERO, ..Contact::new(0, &json!({"uptime": uptime}), last) }
        };
        let first = contact(1, None);
        let since = first.firing_since(None);
        let later = [contact(1, Some(first.clone())), contact(2, Some(first)), contact(1, None)];
        assert_eq!(later.map(|it| it.has_paged(since)), [true, false, false]);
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
