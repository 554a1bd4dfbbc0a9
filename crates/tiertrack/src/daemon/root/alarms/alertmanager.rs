//! Delivering the alarms to one Alertmanager.
//!
//! Alertmanager resolves an alert that is not renewed, so Prometheus's lease of a few minutes would let a dead control
//! room clear every alarm. Ours last a week, and are ended in so many words. What is sent is a function of the
//! replicated state, with no label that names a root, so a new leader sends the same alerts and nobody is paged twice.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use reqwest::Url;
use serde_json::{Value, json};
use tiertrack_protocol::root::{ALARM_MEMORY, Alarms, Description, Episode, Subject, Trouble};
use tiertrack_query::{Millis, Time};
use tokio::time::sleep;

use super::ROUND;
use super::health::FAILING_FOR;
use crate::daemon::root::Root;
use crate::daemon::root::metrics::label_name;
use crate::utc::rfc3339;

/// Alertmanager keeps alerts only in memory, so after its restart it needs them again.
const REPEAT: Duration = Duration::from_secs(10);
/// An end is repeated for this long, in case a deposed leader's last delivery lands after it.
const REPEAT_ENDS_FOR: Millis = 300_000;
const UNSURE_LEASE: Millis = 30_000;
const TIMEOUT: Duration = Duration::from_secs(5);
const ALERTS_A_REQUEST: usize = 500;
/// Labels that a query's columns must not replace.
const OUR_LABELS: [&str; 2] = ["alertname", "severity"];

#[derive(Clone, Debug)]
pub struct Alertmanager {
    url: Url,
    client: reqwest::Client,
}

impl std::str::FromStr for Alertmanager {
    type Err = &'static str;

    fn from_str(base: &str) -> Result<Self, Self::Err> {
        let url = format!("{}/api/v2/alerts", base.trim_end_matches('/')).parse::<Url>().ok();
        let url = url.filter(|url| matches!(url.scheme(), "http" | "https"));
        let client = crate::client::builder().timeout(TIMEOUT).build().expect("these settings are valid");
        Ok(Self { url: url.ok_or("give a URL such as http://host:9093")?, client })
    }
}

impl Alertmanager {
    /// Keeps it up to date while this root leads, and tells it when this root cannot know the alarms.
    pub async fn deliver(self, root: Root) {
        let host = self.host();
        let (mut delivered, mut sure_at, mut repeated_at) = (Alarms::new(), Instant::now(), Instant::now());
        loop {
            sleep(ROUND).await;
            let (sure, now, repeat) = (root.be_sure().await, root.time(), repeated_at.elapsed() >= REPEAT);
            if sure.is_ok() {
                sure_at = Instant::now();
            }
            let leads = sure.is_ok() && root.leads();
            let alarms = if leads { root.read(|state| state.alarms().clone()).await } else { Alarms::new() };
            let mut alerts = due(&alarms, &delivered, repeat, now);
            let doubt = sure.err().filter(|_| sure_at.elapsed() >= FAILING_FOR).map(|error| error.message);
            alerts.extend(doubt.or(root.alarm_health.judging_failure()).map(|why| unsure(&root.name, &why, now)));
            // With nothing to say it sends an empty list now and then, so that a wrong address shows before it matters.
            if !alerts.is_empty() || (leads && repeat) {
                let outcome = self.post(&alerts).await.map_err(|error| format!("{error:#}"));
                let has_failed = outcome.is_err();
                root.alarm_health.delivered(&host, outcome);
                if has_failed {
                    continue;
                }
            }
            (delivered, repeated_at) = (alarms, if repeat { Instant::now() } else { repeated_at });
        }
    }

    pub(super) fn host(&self) -> String {
        format!("{}:{}", self.url.host_str().unwrap_or(""), self.url.port_or_known_default().unwrap_or(0))
    }

    /// An alert that Alertmanager refuses does not keep the later batches from it.
    pub(super) async fn post(&self, alerts: &[Value]) -> anyhow::Result<()> {
        let mut outcome = Ok(());
        for batch in alerts.chunks(ALERTS_A_REQUEST).chain(alerts.is_empty().then_some(alerts)) {
            // The URL may hold a password.
            let reply = self.client.post(self.url.clone()).json(batch).send().await;
            let verdict = reply.map_err(reqwest::Error::without_url)?.error_for_status();
            outcome = outcome.and(verdict.map(drop).map_err(reqwest::Error::without_url));
        }
        Ok(outcome?)
    }
}

fn due(alarms: &Alarms, delivered: &Alarms, repeat: bool, now: Time) -> Vec<Value> {
    let is_recent = |episode: &Episode| episode.cleared_at.is_none_or(|time| now - time < REPEAT_ENDS_FOR);
    let due = alarms.iter().filter(|(trouble, it)| delivered.get(trouble) != Some(it) || repeat && is_recent(it));
    due.map(|(trouble, episode)| alert(trouble, episode, now)).collect()
}

fn alert(trouble: &Trouble, episode: &Episode, now: Time) -> Value {
    let Description { alert_name, severity, summary, subject, .. } = trouble.describe();
    let mut labels: BTreeMap<_, _> = OUR_LABELS.map(String::from).into_iter().zip([alert_name, severity]).collect();
    let (label, name) = match subject {
        Subject::Row(row) => ("query", row.query.as_str()),
        Subject::Depot(name) => ("depot", name),
        Subject::Hub(name) => ("hub", name),
        Subject::Root(name) => ("root", name),
    };
    labels.insert(label.into(), name);
    let mut name = name.to_owned();
    if let Subject::Row(row) = subject {
        labels.extend(row.group.iter().map(|(column, value)| (label_name(column, &OUR_LABELS), value.as_str())));
        name = row.group.values().fold(name, |name, value| format!("{name} {value}"));
    }
    json!({
        "labels": labels,
        "annotations": {"summary": format!("{name} {summary}"), "description": episode.reason},
        "startsAt": rfc3339(episode.raised_at),
        "endsAt": rfc3339(episode.cleared_at.unwrap_or(now + ALARM_MEMORY)),
    })
}

/// This one is left to lapse, since the root that raised it may be replaced and never speak again.
fn unsure(root: &str, why: &str, now: Time) -> Value {
    json!({
        "labels": {"alertname": "TiertrackRootUnsure", "severity": "critical", "root": root},
        "annotations": {"summary": format!("{root} cannot raise or clear alarms"), "description": why},
        "startsAt": rfc3339(now),
        "endsAt": rfc3339(now + UNSURE_LEASE),
    })
}
