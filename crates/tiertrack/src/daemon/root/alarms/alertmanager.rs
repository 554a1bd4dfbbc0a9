//! Delivering the alarms to one Alertmanager.
//!
//! Alertmanager resolves an alert that is not renewed, so Prometheus's lease of a few minutes would let a dead control
//! room clear every alarm. Ours last a week, and are ended in so many words. What is sent is a function of the
//! replicated state, with no label that names a root, so a new leader sends the same alerts and nobody is paged twice.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::DATE;
use reqwest::redirect::{Attempt, Policy};
use reqwest::{Response, StatusCode, Url};
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tiertrack_query::{Millis, Time};
use tiertrack_root::{
    ALARM_MEMORY, AlarmRecord, AlertId, Command, Description, Episode, State, Subject, Trouble, Verdicts,
};
use tokio::time::sleep;

use super::contact::{Contact, Fingerprint, Group, Muting, Notifications, Paging, period};
use super::health::FAILING_FOR;
use super::{ROUND, leftovers};
use crate::daemon::root::Root;
use crate::daemon::root::handle::blocking;
use crate::daemon::root::metrics::column_labels;
use crate::utc::rfc3339;

/// Alertmanager keeps alerts only in memory, so after its restart it needs them again.
const REPEAT: Duration = Duration::from_secs(10);
/// An end is repeated for this long, in case a deposed leader's last delivery lands after it.
const REPEAT_ENDS_FOR: Millis = 300_000;
const UNSURE_LEASE: Millis = 30_000;
const TIMEOUT: Duration = Duration::from_secs(5);
/// Its list of alerts is read this often while any is waiting to page. One that is slow to come, as in a mass thaw, is asked for
/// so much less often that Alertmanager spends a tenth of its time on it.
const LIST_EVERY: Duration = Duration::from_secs(4);
const REST_PER_LIST: u32 = 9;
const LIST_TIMEOUT: Duration = Duration::from_secs(30);
const DROPPING: &str =
    "it accepts alerts and drops them, for being past a limit such as --alerts.per-alertname-limit; raise that";
const FAILING: &str = "some of its notifications have been failing for hours, so alerts that are over go on firing; mend or \
    remove the receiver that its log names";
const STAND_IN: &str = "something else answers in its place, such as a proxy's own page; see that it is running";
const ALERTS_PATH: &str = "/api/v2/alerts";
const MOST_REDIRECTS: usize = 10;
const ALERTS_A_REQUEST: usize = 500;
/// In one entry of the group's log.
const MOST_RECORDED: usize = 2000;
/// Labels that a query's columns must not replace.
const OUR_LABELS: [&str; 4] = ["alertname", "severity", "noticed_at", "past_limit"];

#[derive(Clone, Debug)]
pub struct Alertmanager {
    /// Its address, without any password. No other of this root's has the same name.
    pub name: String,
    url: Url,
    client: reqwest::Client,
    /// Forgotten whenever a request fails.
    contact: Arc<Mutex<Option<Contact>>>,
    muting: Arc<Mutex<Arc<Muting>>>,
    status: Arc<Mutex<StatusSeen>>,
}

/// What its address has given for `GET /api/v2/status`.
#[derive(Debug, Default)]
struct StatusSeen {
    was_real: bool,
    /// It has been real, and the last was a success that is no status. So any other success may be the same.
    is_faked: bool,
}

/// Any other redirect turns a POST into a GET, or leads to a page for signing in, and its 200 would pass for a delivery.
fn is_the_same_request(attempt: &Attempt) -> bool {
    let last_part = |url: &Url| url.path().rsplit('/').next().map(str::to_owned);
    matches!(attempt.status(), StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT)
        && attempt.previous().len() <= MOST_REDIRECTS
        && attempt.previous().first().and_then(last_part) == last_part(attempt.url())
}

fn explain(error: &anyhow::Error) -> String {
    let text = format!("{error:#}");
    if text.contains("UnknownIssuer") { text + "; give the roots its authority with --alertmanager-ca" } else { text }
}

/// Alertmanager's own reply is empty, and those of its kin are JSON. A proxy may give a page of its own with the same status.
async fn check_taken(reply: Response) -> anyhow::Result<()> {
    // The URL may hold a password.
    let reply = reply.error_for_status().map_err(reqwest::Error::without_url)?;
    let status = reply.status();
    anyhow::ensure!(status.is_success(), "it answers {status}; give --alertmanager the address that takes the alerts");
    let body = reply.bytes().await.map_err(reqwest::Error::without_url)?;
    anyhow::ensure!(body.trim_ascii().is_empty() || serde_json::from_slice::<IgnoredAny>(&body).is_ok(), STAND_IN);
    Ok(())
}

impl Alertmanager {
    pub fn new(base: &str, client: reqwest::ClientBuilder) -> anyhow::Result<Alertmanager> {
        let url: Url = format!("{}{ALERTS_PATH}", base.trim_end_matches('/')).parse()?;
        let (host, port) = (url.host_str().unwrap_or(""), url.port_or_known_default().unwrap_or(0));
        let name = format!("{host}:{port}{}", url.path().trim_end_matches(ALERTS_PATH));
        let redirects = Policy::custom(|it| if is_the_same_request(&it) { it.follow() } else { it.stop() });
        let client = client.timeout(TIMEOUT).redirect(redirects).build()?;
        Ok(Alertmanager { name, url, client, contact: Arc::default(), muting: Arc::default(), status: Arc::default() })
    }

    /// Keeps it up to date while this root leads, and tells it when this root cannot know the alarms.
    pub async fn deliver(self, root: Root, page: String) {
        tokio::join!(self.send_alarms(&root, &page), self.watch_muting(&root));
    }

    async fn send_alarms(&self, root: &Root, page: &str) {
        let host = self.name.clone();
        let (mut sent, mut sure_at, mut repeated_at) = (Ledger::new(), Instant::now(), None::<Instant>);
        let mut swept_at = None;
        loop {
            sleep(ROUND).await;
            let sure = root.be_sure().await;
            if sure.is_ok() {
                sure_at = Instant::now();
            }
            let leads = sure.is_ok() && root.leads();
            if !root.leads() {
                (sent, repeated_at, swept_at) = (Ledger::new(), None, None);
                root.alarm_health.untried(&host);
            }
            let doubt = sure.err().filter(|_| sure_at.elapsed() >= FAILING_FOR).map(|error| error.message);
            let doubt = doubt.or(root.alarm_health.judging_failure());
            if !leads && doubt.is_none() {
                continue;
            }
            let repeat = leads && repeated_at.is_none_or(|at| at.elapsed() >= REPEAT);
            let (record, network) = root.glance(|state| (state.alarm_record(), state.founded_at())).await;
            let outcome = async {
                let contact = self.contact(root.time()).await?;
                let due = if leads { due(&record, &sent, repeat, root.time()) } else { Vec::new() };
                let mut alerts =
                    alerts(&record, &due, contact.now(), |trouble| leftovers::link(page, network, trouble));
                alerts.extend(doubt.map(|why| unsure(&root.name, &why, contact.now())));
                // With nothing to say it sends an empty list now and then, so that a wrong address shows before it matters.
                if !alerts.is_empty() || repeat {
                    self.post(&alerts).await?;
                    let fault =
                        contact.is_dropping().then_some(DROPPING).or(contact.keeps_failing().then_some(FAILING));
                    root.alarm_health.delivered(&host, fault.map_or(Ok(()), |why| Err(why.into())));
                }
                if repeat && swept_at.is_none_or(|at| !contact.is_unbroken_since(at)) {
                    swept_at = self.end_leftovers(root, &contact).await.unwrap_or(false).then(Instant::now);
                }
                anyhow::Ok(note_sent(&mut sent, due, &contact, &self.muting()))
            };
            let verdicts = match outcome.await {
                Ok(verdicts) => verdicts,
                Err(error) => {
                    root.alarm_health.delivered(&host, Err(explain(&error)));
                    repeated_at = None;
                    continue;
                }
            };
            if repeat {
                let known = known(&record);
                sent.retain(|id, _| known.contains(id));
                repeated_at = Some(Instant::now());
            }
            if !verdicts.is_empty() {
                // If this fails, the next repeat finds the same again.
                root.commit(Command::Alarms(Verdicts { time: root.time(), ..verdicts })).await.ok();
            }
        }
    }

    /// This is apart from sending, so that a long list delays no new alert.
    async fn watch_muting(&self, root: &Root) {
        let mut rest = ROUND;
        loop {
            sleep(rest).await;
            let ((alarms, pages), now) =
                (root.glance(|state| (state.alarm_record(), state.pages())).await, root.time());
            let is_owed =
                move || alarms.alerts().any(|(_, it)| it.alert.is_owed) || pages.owed(now).any(|(.., it)| !it.is_paid);
            if !(root.leads() && blocking(is_owed).await) {
                (*self.muting.lock(), rest) = (Arc::default(), ROUND);
                continue;
            }
            let (asked_at, last) = (Instant::now(), self.muting());
            let reply = self.list("alerts/groups").await.ok();
            let groups = move || reply.and_then(|json| serde_json::from_slice::<Vec<Group>>(&json).ok());
            *self.muting.lock() = blocking(move || last.after(groups(), asked_at)).await.into();
            rest = (REST_PER_LIST * asked_at.elapsed()).clamp(LIST_EVERY, LIST_TIMEOUT);
        }
    }

    pub(super) fn muting(&self) -> Arc<Muting> {
        self.muting.lock().clone()
    }

    /// One of its lists, with only the alerts that are of our kinds.
    async fn list(&self, path: &str) -> anyhow::Result<Bytes> {
        let mut url = self.url.join(path)?;
        url.query_pairs_mut().append_pair("filter", r#"alertname=~"Tiertrack.+""#);
        Ok(self.client.get(url).timeout(LIST_TIMEOUT).send().await?.error_for_status()?.bytes().await?)
    }

    /// Resolves the alerts that it still has, whose ends it missed under another leader, and recalls those from after a backup.
    /// Returns whether that is all. Restored roots cannot judge the alert of an excursion that they have yet to list again.
    async fn end_leftovers(&self, root: &Root, contact: &Contact) -> anyhow::Result<bool> {
        let firing = self.list("alerts").await?;
        let look = |state: &State| (state.alarm_record(), state.pages(), state.founded_at());
        let ((alarms, pages, network), now) = (root.glance(look).await, contact.now());
        let time = root.time();
        let sort = blocking(move || {
            let ours = remembered(&alarms, now).map(|(trouble, episode)| alert(trouble, episode, now)["labels"].take());
            let (ours, firing) =
                (HashSet::from_iter(ours), serde_json::from_slice::<Vec<Value>>(&firing).unwrap_or_default());
            let excursions = leftovers::Excursions::new(&pages, time);
            let ends = leftovers::ends(&firing, &ours, alarms.is_restored, |it| excursions.is_over(it), now);
            let is_done = !alarms.is_restored || firing.iter().all(|it| !excursions.is_unlisted(&it["labels"]));
            let known = ours.into_iter().chain(ends.iter().map(|it| it["labels"].clone())).collect();
            (leftovers::recalled(&firing, &known, network), ends, is_done)
        });
        let (recalled, ends, is_done) = sort.await;
        for recalled in recalled.chunks(MOST_RECORDED).map(Vec::from) {
            let verdicts = Verdicts { time: root.time(), recalled, ..Verdicts::default() };
            root.commit(Command::Alarms(verdicts)).await.map_err(|error| anyhow::anyhow!(error.message))?;
        }
        if ends.is_empty() { Ok(is_done) } else { self.post(&ends).await.map(|()| is_done) }
    }

    /// What is known of its clock and its timers. It is asked if that is not recent. `now` is used if it tells no time.
    pub(super) async fn contact(&self, now: Time) -> anyhow::Result<Contact> {
        if let Some(contact) = self.contact.lock().clone().filter(|it| it.age() < REPEAT) {
            return Ok(contact);
        }
        let ask = async {
            let reply = self.client.get(self.url.join("status")?).send().await.map_err(reqwest::Error::without_url)?;
            let date = reply.headers().get(DATE).and_then(|it| httpdate::parse_http_date(it.to_str().ok()?).ok());
            let time = date.and_then(|it| it.duration_since(UNIX_EPOCH).ok()).map_or(now, |it| it.as_millis() as Time);
            // A proxy may let only alerts through.
            let (is_success, status) = (reply.status().is_success(), reply.json::<Value>().await.unwrap_or_default());
            let (is_real, mut seen) = (status["config"].is_object(), self.status.lock());
            *seen =
                StatusSeen { was_real: seen.was_real || is_real, is_faked: seen.was_real && is_success && !is_real };
            anyhow::Ok((time, status))
        };
        let count = async {
            let reply = self.client.get(self.url.join("../../metrics").ok()?).send().await.ok()?;
            Notifications::read(&reply.text().await.ok()?)
        };
        // The time is asked for last, since it is taken to be from this moment.
        let notifications = count.await;
        let (reply, mut known) = (ask.await, self.contact.lock());
        let last = known.take();
        let (time, status) = reply?;
        Ok(known.insert(Contact::new(time, &status, notifications, last)).clone())
    }

    /// An alert that Alertmanager refuses does not keep the later batches from it.
    pub(super) async fn post(&self, alerts: &[Value]) -> anyhow::Result<()> {
        let mut outcome = Ok(());
        for batch in alerts.chunks(ALERTS_A_REQUEST).chain(alerts.is_empty().then_some(alerts)) {
            match self.client.post(self.url.clone()).json(batch).send().await {
                Ok(reply) => outcome = outcome.and(check_taken(reply).await),
                Err(lost) => {
                    outcome = outcome.and(Err(lost.without_url().into()));
                    break;
                }
            }
        }
        // The alerts are sent all the same, in case it is only the status that a proxy has begun to hide.
        if self.status.lock().is_faked {
            outcome = outcome.and(Err(anyhow::anyhow!(STAND_IN)));
        }
        outcome.inspect_err(|_| *self.contact.lock() = None)
    }
}

/// What an Alertmanager was last told of each alert, and since when it has had it.
type Ledger = BTreeMap<AlertId, (Episode, Instant)>;

fn due(record: &AlarmRecord, sent: &Ledger, repeat: bool, now: Time) -> Vec<(Trouble, Episode)> {
    let is_recent = |episode: &Episode| {
        !episode.alert.is_ended || episode.resolved_at().is_none_or(|time| (now - time).abs() < REPEAT_ENDS_FOR)
    };
    let last = |trouble: &Trouble, it: &Episode| sent.get(&(trouble.clone(), it.alert.noticed_at)).map(|it| &it.0);
    let due = remembered(record, now).filter(|(trouble, it)| last(trouble, it) != Some(it) || repeat && is_recent(it));
    let due = due.filter(|(_, episode)| !episode.alert.is_held);
    let mut due = Vec::from_iter(due.map(|(trouble, episode)| (trouble.clone(), episode.clone())));
    // The state forgets an alert once any Alertmanager has its end, and this one may have been out of reach.
    if repeat {
        let known = known(record);
        for ((trouble, _), (last, _)) in sent.iter().filter(|(id, (last, _))| last.is_firing() && !known.contains(id)) {
            let mut episode = Episode { cleared_at: Some(now), ..last.clone() };
            episode.alert.is_owed = false;
            due.push((trouble.clone(), episode));
        }
    }
    due
}

/// Two rows are one alert if they differ only by a column that is empty, as after a change of `GROUP BY`. It ends when both have.
fn alerts(
    record: &AlarmRecord,
    due: &[(Trouble, Episode)],
    now: Time,
    link: impl Fn(&Trouble) -> String,
) -> Vec<Value> {
    let is_row = |trouble: &Trouble| matches!(trouble.describe().subject, Subject::Row(_));
    let has_ends = due.iter().any(|(trouble, it)| is_row(trouble) && !it.is_firing());
    let firing = record.alerts().filter(|(trouble, it)| has_ends && is_row(trouble) && it.is_firing());
    let firing = HashSet::<Value>::from_iter(firing.map(|(trouble, it)| alert(trouble, it, now)["labels"].take()));
    let alerts = due.iter().map(|(trouble, it)| {
        let mut alert = alert(trouble, it, now);
        alert["generatorURL"] = link(trouble).into();
        (it.is_firing(), alert)
    });
    alerts.filter(|(is_firing, alert)| *is_firing || !firing.contains(&alert["labels"])).map(|it| it.1).collect()
}

/// A backup may have alerts that its roots went on to forget, so that a new breach has their labels. Their ends must not be sent again.
fn remembered(record: &AlarmRecord, now: Time) -> impl Iterator<Item = (&Trouble, &Episode)> {
    let is_old = move |episode: &Episode| episode.resolved_at().is_some_and(|at| now - at >= ALARM_MEMORY);
    record.alerts().filter(move |(_, episode)| !(episode.alert.is_ended && is_old(episode)))
}

fn known(record: &AlarmRecord) -> BTreeSet<AlertId> {
    record.alerts().map(|(trouble, it)| (trouble.clone(), it.alert.noticed_at)).collect()
}

/// Returns what the replicated state has yet to record of them.
fn note_sent(sent: &mut Ledger, due: Vec<(Trouble, Episode)>, contact: &Contact, muting: &Muting) -> Verdicts {
    let mut verdicts = Verdicts::default();
    for (trouble, episode) in due {
        let id = (trouble, episode.alert.noticed_at);
        let since = contact.firing_since(sent.get(&id).filter(|(last, _)| last.alert.is_owed).map(|it| it.1));
        // Nobody acknowledges an alarm, so nothing but time could end a doubt.
        let paging = || contact.paging(muting, Fingerprint::of(&alert(&id.0, &episode, 0)["labels"]), since);
        if episode.alert.is_owed && paging() >= Paging::InDoubt {
            verdicts.paged.push(id.clone());
        } else if !episode.is_firing() && !episode.alert.is_ended {
            verdicts.ended.push(id.clone());
        }
        sent.insert(id, (episode, since));
    }
    verdicts.paged.truncate(MOST_RECORDED);
    verdicts.ended.truncate(MOST_RECORDED);
    verdicts
}

/// `now` is by the Alertmanager's clock, which is what decides whether an alert has ended.
fn alert(trouble: &Trouble, episode: &Episode, now: Time) -> Value {
    let Description { alert_name, severity, summary, subject, .. } = trouble.describe();
    let noticed_at = episode.alert.noticed_at.map(rfc3339);
    let ours = [alert_name, severity].into_iter().chain(noticed_at.as_deref());
    let mut labels: BTreeMap<_, _> = OUR_LABELS.map(String::from).into_iter().zip(ours).collect();
    let (label, name) = match subject {
        Subject::Row(row) => ("query", row.query.as_str()),
        Subject::Depot(name) => ("depot", name),
        Subject::Hub(name) => ("hub", name),
        Subject::Root(name) => ("root", name),
    };
    labels.insert(label.into(), name);
    let mut name = name.to_owned();
    if let Subject::Row(row) = subject {
        labels.extend(row.limit.map(|side| ("past_limit".into(), side.name())));
        labels.extend(column_labels(row.group.iter(), &OUR_LABELS));
        name = row.group.values().fold(name, |name, value| format!("{name} {value}"));
    }
    // Alertmanager drops these too.
    labels.retain(|_, value| !value.is_empty());
    let state = if episode.is_firing() && !episode.stands() { " (earlier)" } else { "" };
    let (starts, ends) = period(episode.raised_at, episode.resolved_at(), now);
    json!({
        "labels": labels,
        "annotations": {"summary": format!("{name} {summary}{state}"), "description": episode.reason},
        "startsAt": starts,
        "endsAt": ends,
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use axum::routing::{any, get};
    use tiertrack_root::RowName;

    use super::*;

    /// Raises an alarm at this time, and clears it once it has paged. Its end is delivered.
    fn raise_and_end(record: &mut AlarmRecord, trouble: &Trouble, time: Time) {
        let at = |time| Verdicts { time, ..Verdicts::default() };
        record.apply(Verdicts { raise: vec![(trouble.clone(), String::new())], ..at(time) });
        let ids = Vec::from_iter(known(record));
        record.apply(Verdicts { paged: ids.clone(), clear: vec![trouble.clone()], ..at(time + 1) });
        record.apply(Verdicts { ended: ids, ..at(time + 2) });
    }

    /// Whether roots that are restored after `gap` send an end with the labels of an alert that was raised just before.
    fn ends_a_later_alert(trouble: fn(RowName) -> Trouble, gap: Millis) -> bool {
        let trouble = trouble(RowName::whole("q"));
        let mut backup = AlarmRecord::default();
        raise_and_end(&mut backup, &trouble, 0);
        let (mut lost, at) = (backup.clone(), Verdicts { time: gap, ..Verdicts::default() });
        lost.apply(at.clone());
        lost.apply(Verdicts { raise: vec![(trouble.clone(), String::new())], ..at });
        backup.note_restore();
        let firing = lost.latest[&trouble].alert.noticed_at;
        due(&backup, &Ledger::new(), true, gap).iter().any(|(_, it)| !it.is_firing() && it.alert.noticed_at == firing)
    }

    #[test]
    fn restored_roots_do_not_end_a_new_breach_in_place_of_one_from_last_week() {
        for gap in [3_600_000, ALARM_MEMORY + 3_600_000] {
            assert!(!ends_a_later_alert(Trouble::Breached, gap), "after {gap} ms");
        }
    }

    #[test]
    fn restored_roots_do_not_resolve_a_warning_that_came_again_after_their_backup() {
        assert!(!ends_a_later_alert(Trouble::PossiblyBreached, 3_600_000), "it is resolved on no data");
    }

    #[test]
    fn the_end_of_a_row_does_not_resolve_one_that_has_only_an_empty_column_more() {
        for (kind, sent) in [("", 1), ("door", 2)] {
            let row = |group| Trouble::Breached(RowName { group, ..RowName::whole("q") });
            let mut record = AlarmRecord::default();
            raise_and_end(&mut record, &row(BTreeMap::new()), 0);
            let raise = vec![(row([("kind".into(), kind.into())].into()), String::new())];
            record.apply(Verdicts { time: 5, raise, ..Verdicts::default() });
            let alerts = alerts(&record, &due(&record, &Ledger::new(), true, 10), 10, |_| String::new());
            assert!(alerts.len() == sent && alerts[sent - 1]["endsAt"] == rfc3339(10 + ALARM_MEMORY), "{alerts:?}");
        }
    }

    /// The backup knows nothing of the trouble, or only of an earlier time of it.
    #[test]
    fn an_alert_from_after_the_backup_fires_until_its_trouble_is_shown_to_be_over_and_it_has_paged() {
        const NOW: Time = 1_800_000_000_000;
        for has_earlier in [false, true] {
            let (trouble, mut backup) = (Trouble::Breached(RowName::whole("q")), AlarmRecord::default());
            has_earlier.then(|| raise_and_end(&mut backup, &trouble, NOW - 9000));
            let (mut lost, at) = (backup.clone(), |time| Verdicts { time, ..Verdicts::default() });
            lost.apply(Verdicts { raise: vec![(trouble.clone(), "it was 9".into())], ..at(NOW) });
            let standing = [(trouble.clone(), lost.latest[&trouble].clone())];
            let sent = alerts(&lost, &standing, NOW, |trouble| leftovers::link("http://page/", Some(7), trouble));
            assert_eq!(leftovers::recalled(&sent, &HashSet::new(), Some(8)), [], "it is another network's");

            backup.note_restore();
            let recall = Verdicts { recalled: leftovers::recalled(&sent, &HashSet::new(), Some(7)), ..at(NOW + 1) };
            let (id, clear) = ((trouble.clone(), standing[0].1.alert.noticed_at), vec![trouble.clone()]);
            let steps = [
                recall.clone(),
                recall,
                Verdicts { clear, ..at(NOW + 2) },
                Verdicts { paged: vec![id], ..at(NOW + 3) },
            ];
            let firing = steps.map(|verdicts| {
                backup.apply(verdicts);
                let again =
                    backup.alerts().filter(|(_, it)| it.is_firing()).map(|(trouble, it)| alert(trouble, it, NOW));
                again.map(|it| it["labels"].clone()).eq([sent[0]["labels"].clone()])
            });
            assert_eq!(firing, [true, true, true, false]);
        }
    }

    #[tokio::test]
    async fn a_redirect_is_no_delivery_unless_the_alerts_follow_it() {
        let alerts = "/real/api/v2/alerts";
        for (status, to, is_taken) in
            [(301, alerts, false), (302, "/login", false), (307, "/login", false), (308, alerts, true)]
        {
            let redirect = move || async move { (StatusCode::from_u16(status).unwrap(), [("location", to)]) };
            let routes = axum::Router::new().route("/api/v2/alerts", any(redirect)).fallback(async || "");
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let alertmanager =
                Alertmanager::new(&format!("http://{}", listener.local_addr().unwrap()), crate::client::builder())
                    .unwrap();
            tokio::spawn(axum::serve(listener, routes).into_future());
            assert_eq!(alertmanager.post(&[json!({})]).await.is_ok(), is_taken, "{status} to {to}");
        }
    }

    #[tokio::test]
    async fn a_proxys_own_reply_is_no_delivery() {
        for (page, is_told_at_once) in
            [("<html>Back in a moment</html>", true), ("", false), (r#"{"down": true}"#, false)]
        {
            let is_down = Arc::new(Mutex::new(false));
            let reply = |real: &'static str| {
                let is_down = is_down.clone();
                any(async move || if *is_down.lock() { page } else { real })
            };
            let routes = axum::Router::new().route("/api/v2/status", reply(r#"{"config": {}}"#)).fallback(reply(""));
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            tokio::spawn(axum::serve(listener, routes).into_future());
            let is_taken = async |alertmanager: &Alertmanager| {
                *alertmanager.contact.lock() = None;
                alertmanager.contact(0).await.unwrap();
                alertmanager.post(&[json!({})]).await.is_ok()
            };
            let [old, new] = [(); 2].map(|()| Alertmanager::new(&url, crate::client::builder()).unwrap());
            assert!(is_taken(&old).await);
            *is_down.lock() = true;
            assert_eq!([is_taken(&old).await, is_taken(&new).await], [false, !is_told_at_once], "{page}");
            *is_down.lock() = false;
            assert!(is_taken(&old).await);
        }
    }

    #[tokio::test]
    async fn an_alert_has_not_paged_while_every_notification_fails() {
        static FAILURES: AtomicU32 = AtomicU32::new(0);
        let status =
            async || json!({"config": {"original": "route:\n  group_wait: 1s\n  group_interval: 1s\n"}}).to_string();
        let metrics = async || {
            let failures = FAILURES.fetch_add(1, Ordering::Relaxed);
            format!("alertmanager_notifications_failed_total{{integration=\"webhook\"}} {failures}\n")
        };
        let routes = axum::Router::new().route("/api/v2/status", get(status)).route("/metrics", get(metrics));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let alertmanager =
            Alertmanager::new(&format!("http://{}", listener.local_addr().unwrap()), crate::client::builder()).unwrap();
        tokio::spawn(axum::serve(listener, routes).into_future());

        let since = alertmanager.contact(0).await.unwrap().firing_since(None);
        sleep(2 * REPEAT).await;
        let paging =
            alertmanager.contact(0).await.unwrap().paging(&Muting::Hidden, Fingerprint::of(&Value::Null), since);
        assert_eq!(paging, Paging::Blocked);
    }
}
