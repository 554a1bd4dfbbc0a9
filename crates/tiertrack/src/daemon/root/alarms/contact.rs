//! What a root knows of an Alertmanager that is answering: its clock, and how long it may take to page.
//!
//! Alertmanager does not say whom it has paged. It looks at a new group of alerts after `group_wait`, at an old one only
//! every `group_interval`, and tells nobody of an alert that was resolved before it looked. So an alert is taken to have
//! paged once it has fired, without a break, for twice the longest of those timers, and in that time
//! it has not been muted and no notification has failed. Where Alertmanager does not show all that, the alert is in doubt.

mod muting;

use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::Value;
use tiertrack_query::{Millis, Time};
use tiertrack_root::ALARM_MEMORY;

pub use self::muting::{Fingerprint, Group, Muting};
use crate::utc::rfc3339;

/// Alertmanager's own defaults.
const TIMERS: [(&str, Duration); 2] =
    [("group_wait:", Duration::from_secs(30)), ("group_interval:", Duration::from_secs(300))];
/// A member of a cluster waits this long for each one before it, unless its `--cluster.peer-timeout` says otherwise.
const PEER_WAIT: Duration = Duration::from_secs(15);
/// However short its timers are, it waits 10 s for a receiver that hangs before it counts a failure. This is twice that.
const FIRES_AT_LEAST: Duration = Duration::from_secs(20);
/// Its counters do not say whose notification failed, so one broken receiver keeps every alert firing. Operators are told of that
/// after this long. By default Alertmanager pages again after four hours.
const FAILS_UNREMARKED: Duration = Duration::from_secs(3 * 3600);
/// Its timers may run this late.
const LOOK_SLACK: Duration = Duration::from_secs(2);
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
    config: Arc<str>,
    /// When that was first seen. It may have ended quiet hours, and groups are then notified afresh.
    configured_at: Instant,
    /// Some of its routes have hours in which they notify nobody.
    has_quiet_hours: bool,
    /// The longest that it may leave an alert before it tries to notify anyone.
    looks_within: Duration,
    fires_for: Duration,
    notifications: Option<Notifications>,
    /// When each of those counts was last seen to have grown.
    failed_at: Option<Instant>,
    succeeded_at: Option<Instant>,
    dropped_at: Option<Instant>,
    /// The first success after the last time in which a whole wait had none.
    succeeding_since: Option<Instant>,
    /// The same of failures.
    failing_since: Option<Instant>,
}

/// What has come of an alert that is firing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Paging {
    /// It has not fired for long enough.
    Early,
    /// It has, but was muted, or notifications were failing.
    Blocked,
    /// Alertmanager would show the same whether or not it had paged, and more waiting may not tell.
    InDoubt,
    Paged,
}

/// An Alertmanager's attempts to reach its receivers, since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Notifications {
    failed: f64,
    succeeded: f64,
    /// Alerts that it has accepted and not kept, for being past one of its limits.
    dropped: f64,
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
        let limits = ["alerts_limited_total", "dispatcher_aggregation_group_limit_reached_total"];
        let dropped = limits.into_iter().filter_map(total).sum();
        Some(Notifications {
            failed: total("notifications_failed_total")? + refused,
            succeeded: requests - refused,
            dropped,
        })
    }
}

impl Contact {
    /// `status` is its reply to `GET /api/v2/status`, or null. `last` is the contact before, if nothing has failed since.
    pub fn new(time: Time, status: &Value, notifications: Option<Notifications>, last: Option<Contact>) -> Contact {
        let (asked_at, started) = (Instant::now(), status["uptime"].clone());
        let config: Arc<str> = status["config"]["original"].as_str().unwrap_or("").into();
        let peers = status["cluster"]["peers"].as_array().map_or(0, |it| it.len().saturating_sub(1));
        let last = last.filter(|last| last.started == started);
        let last = last.as_ref();
        let mut contact = Contact {
            time,
            asked_at,
            started,
            since: last.map_or(asked_at, |last| last.since),
            configured_at: last.filter(|last| last.config == config).map_or(asked_at, |last| last.configured_at),
            has_quiet_hours: has_quiet_hours(&config),
            looks_within: longest_timer(&config).saturating_add(PEER_WAIT.saturating_mul(peers as u32)),
            fires_for: fires_for(&config, peers as u32),
            config,
            notifications: last.and_then(|last| last.notifications),
            failed_at: last.and_then(|last| last.failed_at),
            succeeded_at: last.and_then(|last| last.succeeded_at),
            dropped_at: last.and_then(|last| last.dropped_at),
            succeeding_since: last.and_then(|last| last.succeeding_since),
            failing_since: last.and_then(|last| last.failing_since),
        };
        notifications.into_iter().for_each(|counts| contact.count(counts));
        contact
    }

    /// Takes in the counts that were read at `asked_at`.
    fn count(&mut self, now: Notifications) {
        let (Some(before), at) = (self.notifications.replace(now), Some(self.asked_at)) else { return };
        if self.failed_at.is_some_and(|last| self.asked_at - last > self.fires_for) {
            self.failing_since = None;
        }
        if now.dropped > before.dropped {
            (self.dropped_at, self.failed_at) = (at, at);
        }
        if now.failed > before.failed {
            (self.failed_at, self.failing_since) = (at, self.failing_since.or(at));
        }
        if now.succeeded > before.succeeded {
            if self.succeeded_at.is_none_or(|last| self.asked_at - last > self.fires_for) {
                self.succeeding_since = at;
            }
            self.succeeded_at = at;
        }
    }

    /// Whether it has lately answered 200 for alerts that it did not keep. Each is sent again within that time.
    pub fn is_dropping(&self) -> bool {
        self.dropped_at.is_some_and(|at| self.asked_at - at <= FIRES_AT_LEAST)
    }

    /// Whether its notifications have been failing for hours, with no pause in which an alert could be seen to page.
    pub fn keeps_failing(&self) -> bool {
        self.failing_since.is_some_and(|at| self.asked_at - at >= FAILS_UNREMARKED)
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

    /// Whether an alert that has fired until now has had a turn of every timer, and was seen not to be muted. It can then be resolved.
    pub fn has_looked_at(&self, muting: &Muting, alert: Fingerprint, firing_since: Instant) -> bool {
        let Muting::Watched(watch) = muting else { return false };
        let from = firing_since.max(self.configured_at).max(watch.heard_since(alert));
        let is_unmuted = watch.listed_at > from && (watch.shows_quiet_hours || !self.has_quiet_hours);
        is_unmuted && from.elapsed() > self.looks_within.saturating_add(LOOK_SLACK)
    }

    /// Whether some notification has succeeded since an alert began to fire, and none has failed. `None` while a failure may be uncounted.
    pub fn has_notified(&self, firing_since: Instant) -> Option<bool> {
        let is_clean = self.failed_at < Some(firing_since) && self.succeeded_at > Some(firing_since);
        let is_counted = self.asked_at.saturating_duration_since(firing_since) >= self.fires_for;
        if self.is_unbroken_since(firing_since) { is_counted.then_some(is_clean) } else { Some(false) }
    }

    /// It goes by when the counts and the list were read, and not by the present. A receiver that hangs is not counted as
    /// failing until a whole interval has passed.
    pub fn paging(&self, muting: &Muting, alert: Fingerprint, firing_since: Instant) -> Paging {
        let has_lasted = |from: Instant, to: Instant| to.saturating_duration_since(from) >= self.fires_for;
        if firing_since < self.since || !has_lasted(firing_since.max(self.configured_at), self.asked_at) {
            return Paging::Early;
        }
        let shows_quiet_hours = match muting {
            Muting::Watched(watch) if has_lasted(watch.heard_since(alert).max(firing_since), watch.listed_at) => {
                watch.shows_quiet_hours
            }
            Muting::Hidden => false,
            Muting::Watched(_) | Muting::Unasked => return Paging::Blocked,
        };
        if self.failed_at.is_some_and(|at| !has_lasted(at, self.asked_at)) {
            return Paging::Blocked;
        }
        let in_doubt_if = |may_have_paged| if may_have_paged { Paging::InDoubt } else { Paging::Blocked };
        match (self.notifications, muting) {
            (None, _) => Paging::InDoubt,
            // When quiet hours end, each group is notified in its own time.
            _ if self.has_quiet_hours && !shows_quiet_hours => in_doubt_if(
                self.succeeded_at > Some(firing_since)
                    && self.succeeding_since.is_some_and(|at| has_lasted(at, self.asked_at)),
            ),
            (_, Muting::Hidden) => Paging::InDoubt,
            _ => Paging::Paged,
        }
    }
}

/// A list of intervals that is not indented only names them, and no route need use it.
fn has_quiet_hours(config: &str) -> bool {
    let mut keys = config.lines().filter(|line| line.starts_with(' ')).map(|line| line.trim_start_matches([' ', '-']));
    keys.any(|key| key.starts_with("mute_time_intervals:") || key.starts_with("active_time_intervals:"))
}

/// Alertmanager prints its configuration in one way, with the top route's settings indented by two spaces.
fn longest_timer(config: &str) -> Duration {
    let longest = TIMERS.map(|(key, default)| {
        let is_set = config.lines().any(|line| line.strip_prefix("  ").is_some_and(|rest| rest.starts_with(key)));
        let texts = config.lines().filter_map(|line| line.trim_start_matches([' ', '-']).strip_prefix(key));
        let lengths = texts.map(|text| humantime::parse_duration(text.trim()).unwrap_or(default));
        lengths.chain((!is_set).then_some(default)).max().unwrap_or(default)
    });
    longest[0].max(longest[1])
}

/// It may wait for all its `peers` before each attempt, and counts no failure meanwhile.
fn fires_for(config: &str, peers: u32) -> Duration {
    let alone = longest_timer(config).saturating_mul(2).max(FIRES_AT_LEAST);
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

    use super::Paging::*;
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

    const SHORT: &str = "route:\n  group_wait: 5s\n  group_interval: 5s\n";
    const HOUR: u64 = 3600;

    /// An alert that has fired from the first contact on.
    struct Story {
        contact: Contact,
        muting: Muting,
    }

    impl Story {
        fn new(status: Value) -> Story {
            let contact = Contact::new(0, &status, Some(Notifications::default()), None);
            Story { muting: Muting::Unasked.after(Some(Vec::new()), contact.since), contact }
        }

        fn with_config(config: &str) -> Story {
            Story::new(json!({"config": {"original": config}}))
        }

        /// Its paging once these have been read at this second: counts of failures and successes, and its status in each group.
        fn read(&mut self, second: u64, (failed, succeeded): (u8, u8), statuses: &[Value]) -> Paging {
            self.contact.asked_at = self.contact.since + Duration::from_secs(second);
            self.contact.count(Notifications { failed: failed.into(), succeeded: succeeded.into(), dropped: 0.0 });
            let groups = statuses.iter().map(|status| json!({"alerts": [{"labels": {"a": "b"}, "status": status}]}));
            self.muting = self.muting.after(serde_json::from_value(groups.collect()).unwrap(), self.contact.asked_at);
            self.paging()
        }

        fn paging(&self) -> Paging {
            self.contact.paging(&self.muting, Fingerprint::of(&json!({"a": "b", "c": ""})), self.contact.since)
        }
    }

    #[test]
    fn a_member_of_a_cluster_has_not_paged_while_it_may_be_waiting_for_its_peers() {
        let config = json!({"original": "route:\n  group_wait: 10s\n  group_interval: 10s\n"});
        let mut story = Story::new(json!({"config": config, "cluster": {"peers": [{}, {}, {}]}}));
        assert_eq!([40, 79, 80].map(|second| story.read(second, (0, 0), &[])), [Early, Early, Paged]);
    }

    #[test]
    fn with_short_timers_an_alert_has_not_paged_before_a_receiver_that_hangs_would_be_counted() {
        let mut story = Story::with_config(SHORT);
        assert_eq!([14, 19, 24].map(|second| story.read(second, (0, 0), &[])), [Early, Early, Paged]);
    }

    #[test]
    fn a_failure_or_a_restart_starts_an_alerts_time_afresh() {
        let contact = |uptime: u8, last| {
            std::thread::sleep(Duration::from_millis(1));
            let status = json!({"uptime": uptime});
            Contact { fires_for: Duration::ZERO, ..Contact::new(0, &status, None, last) }
        };
        let first = contact(1, None);
        let (since, first) = (first.firing_since(None), || Some(first.clone()));
        let later = [contact(1, first()), contact(2, first()), contact(1, None)];
        let paging = later.map(|it| it.paging(&Muting::Hidden, Fingerprint::of(&Value::Null), since));
        assert_eq!(paging, [InDoubt, Early, Early]);
    }

    /// An alert's paging after these counts of failures and successes, read an hour apart.
    fn after(counts: &[(u8, u8)]) -> Paging {
        let mut story = Story::with_config("");
        (0..).zip(counts).map(|(hour, &counts)| story.read(hour * HOUR, counts, &[])).last().unwrap()
    }

    #[test]
    fn an_alert_waits_for_a_receiver_that_is_down() {
        assert_eq!(after(&[(7, 0), (7, 1)]), Paged, "failures from before it fired");
        assert_eq!(after(&[(0, 0), (1, 0), (2, 0), (3, 0), (4, 0), (5, 0)]), Blocked, "nobody has been reached");
        assert_eq!(after(&[(0, 0), (1, 0), (2, 0), (2, 1)]), Paged, "the receiver is back");
        assert_eq!(after(&[(0, 0), (1, 1), (2, 2)]), Blocked, "either receiver may be ours");
    }

    #[test]
    fn an_alert_has_not_paged_while_any_notification_fails_and_operators_are_told_in_the_end() {
        let mut story = Story::with_config("");
        for turn in 1..=250 {
            let second = 300 * u64::from(turn);
            assert!(story.read(second, (turn, turn), &[]) < InDoubt, "its own receiver may be the one that is down");
            assert_eq!(story.contact.keeps_failing(), second > 3 * HOUR);
        }
        assert_eq!((story.read(24 * HOUR, (250, 251), &[]), story.contact.keeps_failing()), (Paged, false));
    }

    #[test]
    fn an_alert_is_in_doubt_if_a_proxy_hides_what_has_come_of_it() {
        let mut story = Story::with_config(SHORT);
        assert_eq!(story.read(60, (0, 0), &[]), Paged);
        let without_counts =
            Story { contact: Contact { notifications: None, ..story.contact.clone() }, muting: story.muting.clone() };
        let without_list = Story { muting: Muting::Unasked.after(None, story.contact.asked_at), ..story };
        assert_eq!([without_counts.paging(), without_list.paging()], [InDoubt; 2]);
    }

    #[test]
    fn an_alert_has_not_paged_until_a_whole_wait_after_it_was_muted_in_all_its_groups() {
        let status = |silences: &[&str], intervals: &[&str]| json!({"silencedBy": silences, "mutedBy": intervals});
        let config = format!("{SHORT}  routes:\n  - mute_time_intervals:\n    - night\n");
        for muted in [status(&["id"], &[]), status(&[], &["night"])] {
            let (mut story, heard) = (Story::with_config(&config), status(&[], &[]));
            assert_eq!(story.read(HOUR, (0, 9), &[muted.clone(), muted.clone()]), Blocked);
            // A list that does not come says nothing.
            story.muting = story.muting.after(None, story.contact.asked_at + Duration::from_secs(HOUR));
            assert_eq!(story.paging(), Blocked);
            let later = [19, 20].map(|after| story.read(HOUR + after, (0, 9), &[muted.clone(), heard.clone()]));
            assert_eq!(later, [Blocked, Paged]);
        }
    }

    #[test]
    fn where_quiet_hours_are_not_shown_an_alert_waits_for_some_notification_and_is_then_in_doubt() {
        let mut story = Story::with_config(&format!("{SHORT}  routes:\n  - active_time_intervals:\n    - day\n"));
        let rounds = [(8 * HOUR, 0), (8 * HOUR + 10, 1), (8 * HOUR + 20, 2), (8 * HOUR + 30, 3)];
        let paging = rounds.map(|(second, succeeded)| story.read(second, (0, succeeded), &[json!({"silencedBy": []})]));
        assert_eq!(paging, [Blocked, Blocked, Blocked, InDoubt]);
    }

    #[test]
    fn an_alert_has_not_paged_while_alerts_are_dropped_for_a_limit() {
        let mut story = Story::with_config(SHORT);
        assert_eq!(story.read(60, (0, 0), &[]), Paged);
        let metrics =
            "alertmanager_notifications_failed_total 0\nalertmanager_alerts_limited_total{alertname=\"A\"} 3\n";
        story.contact.count(Notifications::read(metrics).unwrap());
        assert_eq!((story.paging(), story.contact.is_dropping()), (Blocked, true));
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
