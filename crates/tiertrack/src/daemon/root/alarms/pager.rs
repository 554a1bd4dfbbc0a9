//! Sends each excursion's [alerts](super::excursion_alerts) to one Alertmanager.
//!
//! Alertmanager tells nobody of an alert that was resolved before it paged. So every alert fires until the replicated
//! state says that it [has paged](Contact::paging), even if its excursion was over before the roots learned of it, and its
//! text then says so. One that may not have paged fires until a person acknowledges it. No root's clock has a part in that, and a new leader fires nothing that an old one has resolved.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tiertrack_query::Time;
use tiertrack_root::{Command, Delivered, Excursion, ExcursionId, Notice, OwedPage, Pages};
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
/// An alert that maintenance cuts short may have to page again. With short timers, this much firing spares it that.
const FIRES_BEFORE_HOLD: Duration = Duration::from_secs(8);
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
    /// Maintenance resolved it once Alertmanager had looked at it. Only its counters have yet to show whether that paged.
    was_looked_at: bool,
}

impl Sent {
    fn ends(&self, id: ExcursionId, now: Time) -> impl Iterator<Item = Value> {
        let (starts, ends) = period(id.start, Some(Time::MAX), now);
        self.labels.iter().map(move |labels| json!({"labels": labels, "startsAt": starts, "endsAt": ends}))
    }

    /// The same page, with the start or the end of its hold put off for some seconds if that may show it to have paged.
    fn settling(&self, page: OwedPage, contact: &Contact) -> OwedPage {
        if page.is_paid || page.noticed_at != self.standing.page.noticed_at {
            page
        } else if self.standing.is_firing {
            OwedPage { is_held: page.is_held && self.since.elapsed() >= FIRES_BEFORE_HOLD, ..page }
        } else {
            let may_have_paged = self.was_looked_at && contact.has_notified(self.since) != Some(false);
            OwedPage { is_held: page.is_held || may_have_paged, ..page }
        }
    }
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
        let health = format!("{} (excursions)", self.alertmanager.name);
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
            let pages = root.glance(|state| state.pages()).await;
            let record = &pages.record;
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
            (batch, self) = blocking(move || (self.batch(&pages, (now, is_round), &contact), self)).await;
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
            } else if is_round {
                // Whatever it failed to send is no longer due.
                root.alarm_health.delivered(&health, Ok(()));
            }
            if !(delivered.fired.is_empty() && delivered.resolved.is_empty()) {
                // If this fails, the next round finds the same again.
                let root = root.clone();
                tokio::spawn(async move { root.commit(Command::Delivered(delivered)).await.ok() });
            }
        }
    }

    fn batch(&mut self, pages: &Pages, (now, is_round): (Time, bool), contact: &Contact) -> Batch {
        let (mut batch, mut repeats, muting) = (Batch::default(), Vec::new(), self.alertmanager.muting());
        let (known, mut owed) = ((contact, &*muting), HashSet::new());
        for (id, notice, page) in pages.owed(now) {
            let (Some(excursion), sent) = (pages.record.get(id), self.sent.get(&id)) else { continue };
            let page = sent.map_or(page, |sent| sent.settling(page, contact));
            let standing = Standing::of(excursion, page, (now, self.escalate_after));
            let due = (id, notice, excursion, standing);
            owed.extend(is_round.then_some(id));
            match sent {
                None if page.is_held => {}
                Some(sent) if (&sent.excursion, sent.standing) == (excursion, standing) => {
                    let is_ripe = standing.is_firing
                        && !sent.has_paged
                        && has_paged(known, standing, sent.fingerprint, sent.since);
                    repeats
                        .extend((is_round && (is_ripe || sent.at.elapsed() >= REPEAT_AFTER)).then_some((sent.at, due)));
                }
                _ if batch.alerts.len() < MOST_NEW => self.add(&mut batch, pages, due, known),
                _ => {}
            }
            if let Some(sent) = sent.filter(|sent| is_round && sent.standing.page.noticed_at == page.noticed_at) {
                let has_paged = sent.has_paged || sent.was_looked_at && contact.has_notified(sent.since) == Some(true);
                if has_paged && !page.is_paid {
                    batch.delivered.fired.push(id);
                    batch.delivered.noticed_at.extend(page.noticed_at.map(|at| (id, at)));
                }
                let is_resolved = sent.standing == standing && !standing.is_firing && !page.is_held;
                batch.delivered.resolved.extend((is_resolved && notice.resolved_at.is_none()).then_some(id));
            }
        }
        repeats.sort_unstable_by_key(|(at, _)| *at);
        for (_, due) in repeats.into_iter().take(MOST_REPEATED) {
            self.add(&mut batch, pages, due, known);
        }
        if is_round {
            self.sent.retain(|id, sent| sent.standing.is_firing || owed.contains(id));
            for (&id, sent) in self.sent.iter().filter(|(id, _)| !owed.contains(id)).take(MOST_REPEATED) {
                batch.alerts.extend(sent.ends(id, contact.now()));
                batch.withdrawn.push(id);
            }
        }
        batch
    }

    fn add(
        &self,
        batch: &mut Batch,
        pages: &Pages,
        (id, notice, excursion, standing): (ExcursionId, &Notice, &Excursion, Standing),
        known @ (contact, muting): (&Contact, &Muting),
    ) {
        let listed = ListedExcursion::new(&pages.catalog, &pages.record, id, excursion);
        let alerts =
            alerts(&listed, (notice, standing), (id.start.min(excursion.listed_at), contact.now()), &self.page);
        let (fingerprint, last) = (Fingerprint::of(&alerts[0]["labels"]), self.sent.get(&id));
        if let Some(replaced) = last.filter(|it| it.fingerprint != fingerprint && it.standing.is_firing) {
            batch.alerts.extend(replaced.ends(id, contact.now()));
        }
        let (since, has_paged, was_looked_at) = match last.filter(|it| it.fingerprint == fingerprint) {
            Some(last) if standing.page.is_held => {
                let is_looked_at = last.standing.is_firing && contact.has_looked_at(muting, fingerprint, last.since);
                (last.since, last.has_paged, last.was_looked_at || is_looked_at)
            }
            last => {
                let since = contact.firing_since(last.filter(|it| it.standing.is_firing).map(|it| it.since));
                (since, has_paged(known, standing, fingerprint, since), false)
            }
        };
        let (excursion, labels) = (excursion.clone(), alerts.iter().map(|it| it["labels"].clone()).collect());
        let at = Instant::now();
        batch.sent.push((id, Sent { excursion, standing, at, since, has_paged, labels, fingerprint, was_looked_at }));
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
    let enough = if it.page.is_taken { Paging::Blocked } else { Paging::Paged };
    contact.paging(muting, alert, since) >= enough && since.elapsed() >= FIRES_AT_LEAST
}
