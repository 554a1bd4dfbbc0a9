//! Sends each excursion's [alerts](super::excursion_alerts) to one Alertmanager.
//!
//! Alertmanager tells nobody of an alert that was resolved before it paged. So every alert fires until the replicated
//! state says that it [has paged](Contact::paging), even if its excursion was over before the roots learned of it, and its
//! text then says so. One that may not have paged fires until a person acknowledges it. No root's clock has a part in that, and a new leader fires nothing that an old one has resolved.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tiertrack_query::{Catalog, Time};
use tiertrack_root::{Command, Delivered, Excursion, ExcursionId, ExcursionRecord, Notice};
use tokio::time::sleep;

use super::ROUND;
use super::alertmanager::Alertmanager;
use super::contact::{Contact, Fingerprint, Muting, Paging, period};
use super::excursion_alerts::{Standing, alerts};
use crate::daemon::root::Root;
use crate::daemon::root::api::excursions::ListedExcursion;
use crate::daemon::root::handle::blocking;

/// However soon it has paged, so that it is seen in Alertmanager too.
const FIRES_AT_LEAST: Duration = Duration::from_secs(60);
/// Half of this is added to the time from a reading to its alert.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Alertmanager keeps alerts only in memory, so after its restart it needs them again.
const REPEAT_AFTER: Duration = Duration::from_secs(10);
/// In one turn, so that ten thousand open excursions delay no new one. Repeats have one turn in each [`ROUND`].
const MOST_NEW: usize = 2000;
const MOST_REPEATED: usize = 250;

/// What an Alertmanager was last told of an excursion.
struct Sent {
    excursion: Excursion,
    standing: Standing,
    at: Instant,
    /// Since when it has had the alert without a break, and whether that was long enough when this was sent.
    since: Instant,
    has_paged: bool,
    /// Enough to resolve it, should it leave the replicated state while this Alertmanager is out of reach.
    labels: Vec<Value>,
    fingerprint: Fingerprint,
}

pub struct Pager {
    alertmanager: Alertmanager,
    /// Where operators reach the page.
    page: String,
    escalate_after: Duration,
    sent: HashMap<ExcursionId, Sent>,
}

/// What to send in one turn.
#[derive(Default)]
struct Batch {
    alerts: Vec<Value>,
    sent: Vec<(ExcursionId, Sent)>,
    withdrawn: Vec<ExcursionId>,
    /// What earlier turns delivered, and the replicated state has yet to record.
    delivered: Delivered,
}

impl Pager {
    pub fn new(alertmanager: Alertmanager, page: &str, escalate_after: Duration) -> Pager {
        Pager { alertmanager, page: page.trim_end_matches('/').into(), escalate_after, sent: HashMap::new() }
    }

    /// Keeps the Alertmanager up to date while this root leads.
    pub async fn run(mut self, root: Root) {
        let (mut seen, mut round_at, mut is_caught_up) = (None, Instant::now(), false);
        let health = format!("{} (excursions)", self.alertmanager.host());
        loop {
            sleep(LOOK_EVERY).await;
            // A root may lead while it is still replaying its log, where excursions that were resolved long ago are open.
            is_caught_up = root.leads() && (is_caught_up || root.catches_up().await);
            if !is_caught_up {
                self.sent.clear();
                root.alarm_health.delivered(&health, Ok(()));
                continue;
            }
            // New excursions are then committed facts, and need no barrier. Only a repeat could undo a newer leader's word.
            let is_round = round_at.elapsed() >= ROUND && root.be_sure().await.is_ok();
            let (catalog, record) = root.glance(|state| (state.shared_catalog(), state.excursions())).await;
            if seen.replace(record.changes()) == Some(record.changes()) && !is_round {
                continue;
            }
            if is_round && !record.is_awaited() {
                root.commit(Command::Delivered(Delivered::default())).await.ok();
            }
            let contact = match self.alertmanager.contact(root.time()).await {
                Ok(contact) => contact,
                Err(_) => {
                    // The delivery of alarms meets the same failure, and reports it.
                    seen = None;
                    sleep(ROUND).await;
                    continue;
                }
            };
            let now = root.time();
            let batch;
            (batch, self) = blocking(move || (self.batch(&catalog, &record, (now, is_round), &contact), self)).await;
            let Batch { alerts, sent, withdrawn, mut delivered } = batch;
            delivered.time = root.time();
            round_at = if is_round { Instant::now() } else { round_at };
            seen = seen.filter(|_| alerts.len() < MOST_NEW);
            if !alerts.is_empty() {
                let outcome = self.alertmanager.post(&alerts).await.map_err(|error| format!("{error:#}"));
                if outcome.is_ok() {
                    self.sent.extend(sent);
                    self.sent.retain(|id, _| !withdrawn.contains(id));
                } else {
                    sleep(ROUND).await;
                }
                root.alarm_health.delivered(&health, outcome);
            }
            if !(delivered.fired.is_empty() && delivered.resolved.is_empty()) {
                // If this fails, the next round finds the same again.
                let root = root.clone();
                tokio::spawn(async move { root.commit(Command::Delivered(delivered)).await.ok() });
            }
        }
    }

    fn batch(
        &mut self,
        catalog: &Catalog,
        record: &ExcursionRecord,
        (now, is_round): (Time, bool),
        contact: &Contact,
    ) -> Batch {
        let (mut batch, mut repeats, muting) = (Batch::default(), Vec::new(), self.alertmanager.muting());
        let known = (contact, &*muting);
        for (id, notice) in record.notices() {
            let (Some(excursion), sent) = (record.get(id), self.sent.get(&id)) else { continue };
            let hold = record.hold_of(catalog, id, notice, now);
            let standing = Standing::of(excursion, notice, hold, (now, self.escalate_after));
            let due = (id, notice, excursion, standing);
            match sent {
                None if standing.is_held => {}
                Some(sent) if (&sent.excursion, sent.standing) == (excursion, standing) => {
                    let is_ripe = standing.is_firing
                        && !sent.has_paged
                        && has_paged(known, standing, sent.fingerprint, sent.since);
                    repeats
                        .extend((is_round && (is_ripe || sent.at.elapsed() >= REPEAT_AFTER)).then_some((sent.at, due)));
                }
                _ if batch.alerts.len() < MOST_NEW => self.add(&mut batch, (catalog, record), due, known),
                _ => {}
            }
            if let Some(sent) = sent.filter(|sent| is_round && !sent.standing.is_held) {
                batch.delivered.fired.extend((sent.has_paged && notice.fired_at.is_none()).then_some(id));
                batch
                    .delivered
                    .resolved
                    .extend((!sent.standing.is_firing && notice.resolved_at.is_none()).then_some(id));
            }
        }
        repeats.sort_unstable_by_key(|(at, _)| *at);
        for (_, due) in repeats.into_iter().take(MOST_REPEATED) {
            self.add(&mut batch, (catalog, record), due, known);
        }
        if is_round {
            self.sent.retain(|&id, sent| sent.standing.is_firing || record.notice(id).is_some());
            for (&id, sent) in self.sent.iter().filter(|(id, _)| record.notice(**id).is_none()).take(MOST_REPEATED) {
                let (starts, ends) = period(id.start, Some(Time::MAX), contact.now());
                batch
                    .alerts
                    .extend(sent.labels.iter().map(|it| json!({"labels": it, "startsAt": starts, "endsAt": ends})));
                batch.withdrawn.push(id);
            }
        }
        batch
    }

    fn add(
        &self,
        batch: &mut Batch,
        (catalog, record): (&Catalog, &ExcursionRecord),
        (id, notice, excursion, standing): (ExcursionId, &Notice, &Excursion, Standing),
        known @ (contact, _): (&Contact, &Muting),
    ) {
        let listed = ListedExcursion::new(catalog, record, id, excursion);
        let alerts =
            alerts(&listed, (notice, standing), (id.start.min(excursion.listed_at), contact.now()), &self.page);
        let since =
            contact.firing_since(self.sent.get(&id).filter(|sent| !sent.standing.is_held).map(|sent| sent.since));
        let fingerprint = Fingerprint::of(&alerts[0]["labels"]);
        let has_paged = !standing.is_held && has_paged(known, standing, fingerprint, since);
        let (excursion, labels) = (excursion.clone(), alerts.iter().map(|it| it["labels"].clone()).collect());
        batch.sent.push((id, Sent { excursion, standing, at: Instant::now(), since, has_paged, labels, fingerprint }));
        batch.alerts.extend(alerts);
    }
}

/// Alertmanager refuses every alert whose link is not a whole URL.
pub fn parse_page_url(text: &str) -> Result<String, &'static str> {
    let url = text.parse::<reqwest::Url>().ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.map(String::from).ok_or("give a URL such as https://control.example.net")
}

/// A note proves that a person knows, whatever Alertmanager has done.
fn has_paged((contact, muting): (&Contact, &Muting), it: Standing, alert: Fingerprint, since: Instant) -> bool {
    let enough = if it.is_acknowledged { Paging::Blocked } else { Paging::Paged };
    contact.paging(muting, alert, since) >= enough && since.elapsed() >= FIRES_AT_LEAST
}
