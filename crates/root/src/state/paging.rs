//! Which excursions Alertmanager has yet to hear of.
//!
//! An excursion can begin and end while Alertmanager is down and the leader changes, and it must still page. So it stays
//! here, in the replicated state, until a leader has committed that it fired for long enough to page, and then that its end
//! was delivered.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Catalog, Time};

use super::fair_shares::Excess;
use tiertrack_protocol::timing::{ALERT_WAITS, REPEAT_RESOLVED};

use crate::{ExcursionId, ExcursionRecord, State};

/// With no Alertmanager, or none that answers, this many excursions that have ended wait at most. The depots that have the
/// most lose theirs first.
const MOST_WAITING: usize = 100_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Outbox(
    BTreeMap<ExcursionId, Notice>,
    /// Whether the roots have an Alertmanager. If not, nobody is waiting, and an excursion is kept here only for a day.
    bool,
);

/// How far one excursion's alert has got. The times are the root's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Notice {
    /// The sensor's when it was listed. They identify the alert, so they must not follow the fleet.
    pub labels: Arc<[(String, String)]>,
    /// Likewise its rule's.
    pub severity: Option<String>,
    /// When it had fired for long enough to page. Until then it fires, even if it is over.
    pub fired_at: Option<Time>,
    /// When the roots learned that it was over.
    pub ended_at: Option<Time>,
    pub resolved_at: Option<Time>,
    /// That of the [page](crate::OwedPage) that fired.
    pub noticed_at: Option<Time>,
}

impl Notice {
    /// Whether this page has been sent, or a later one.
    pub(super) fn has_paged(&self, noticed_at: Option<Time>) -> bool {
        self.fired_at.is_some() && self.noticed_at >= noticed_at
    }
}

/// Alerts that have paged, and ends that an Alertmanager has accepted. Even an empty one shows that there is an
/// Alertmanager. Applying this twice is the same as once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Delivered {
    pub time: Time,
    pub fired: Vec<ExcursionId>,
    pub resolved: Vec<ExcursionId>,
    /// Of the [pages](crate::OwedPage) that have fired, where they have one.
    #[serde(default)]
    pub noticed_at: BTreeMap<ExcursionId, Time>,
}

impl Outbox {
    /// Returns whether that is news.
    pub fn fired(&mut self, id: ExcursionId, page: Option<Time>, now: Time) -> bool {
        let Some(notice) = self.0.get_mut(&id).filter(|notice| !notice.has_paged(page)) else { return false };
        (notice.fired_at, notice.noticed_at, notice.resolved_at) = (Some(now), page, None);
        true
    }

    pub fn ended(&mut self, id: ExcursionId, now: Time) {
        self.0.entry(id).and_modify(|notice| notice.ended_at = Some(now));
    }

    pub fn forget(&mut self, id: ExcursionId) {
        self.0.remove(&id);
    }

    pub fn tidy(&mut self, now: Time) {
        let is_awaited = self.1;
        if is_awaited && self.0.len() > MOST_WAITING {
            // Those that have paged make room first.
            self.0.retain(|_, notice| notice.resolved_at.is_none());
        }
        let mut excess = Excess::by_depot(self.0.keys().map(|id| id.depot), MOST_WAITING);
        self.0.retain(|id, notice| {
            let is_done = notice.resolved_at.is_some_and(|at| (now - at).abs() >= REPEAT_RESOLVED.as_millis());
            let is_crowded = (is_done || notice.ended_at.is_some()) && excess.take_one(id.depot);
            !(is_done || is_crowded || notice.ended_at.is_some_and(|at| !is_awaited && now >= at + ALERT_WAITS))
        });
    }
}

impl ExcursionRecord {
    pub(super) fn raise_alert(&mut self, catalog: &Catalog, id: ExcursionId) {
        if self.get(id).is_some_and(|it| it.is_imported) {
            return;
        }
        let labels =
            catalog.labels(id.depot, id.sensor).map(|(name, text)| (name.to_owned(), text.to_owned())).collect();
        let severity = self.rule_that_pages(id).severity.clone();
        self.outbox.0.insert(id, Notice { labels, severity, ..Notice::default() });
    }

    /// An alert of another severity may go to other people, so it is a page of its own.
    pub(super) fn follow_severity(&mut self, id: ExcursionId) {
        let severity = self.rule_that_pages(id).severity.clone();
        if let Some(notice) = self.outbox.0.get_mut(&id).filter(|it| it.severity != severity) {
            (notice.severity, notice.fired_at, notice.resolved_at) = (severity, None, None);
        }
    }

    /// Whether alerts are kept until they have paged, however long that takes.
    pub fn is_awaited(&self) -> bool {
        self.outbox.1
    }

    pub fn notice(&self, id: ExcursionId) -> Option<&Notice> {
        self.outbox.0.get(&id)
    }

    /// Every excursion whose alert may have to be sent, oldest first.
    pub fn notices(&self) -> impl Iterator<Item = (ExcursionId, &Notice)> {
        self.outbox.0.iter().map(|(&id, notice)| (id, notice))
    }
}

impl State {
    pub(super) fn take_delivered(&mut self, Delivered { time, fired, resolved, noticed_at }: Delivered) {
        self.excursions.outbox.1 = true;
        for id in fired {
            if self.excursions.outbox.fired(id, noticed_at.get(&id).copied(), time) {
                self.record_page_if_needed(id, time);
            }
        }
        let notices = &mut self.excursions.outbox.0;
        for id in resolved {
            // It may have opened again since.
            if let Some(notice) = notices.get_mut(&id).filter(|notice| notice.ended_at.is_some()) {
                notice.resolved_at.get_or_insert(time);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alert_waits_for_its_alertmanager_however_long_that_is_away() {
        for has_alertmanager in [false, true] {
            let (mut state, id) = (State::default(), ExcursionId { start: 1, depot: 0, sensor: 0, rule: 0 });
            if has_alertmanager {
                state.take_delivered(Delivered::default());
            }
            state.excursions.outbox.0.insert(id, Notice::default());
            state.excursions.outbox.ended(id, 0);
            state.tidy_excursions(30 * 86_400_000);
            assert_eq!(state.excursions.notice(id).is_some(), has_alertmanager);
        }
    }
}
