//! Releases up to 0.4.0 left copies that no depot has signed. Only the roots can say how far those go, or any hub could call its
//! forgery one of them.

use std::collections::BTreeMap;

use tiertrack_protocol::answers::AuditEntry;
use tiertrack_protocol::authorship::Unsigned;
use tiertrack_protocol::history::Act;
use tiertrack_query::{DepotId, Millis, Problems, Time, rfc3339};

use super::State;
use super::restore::Wait;
use crate::Outcome;

/// Hubs of the earlier release may take reports for a while after the roots' data has been converted.
const UPGRADE_TAKES: Millis = 86_400_000;
/// Every warrant names the logs that were further ahead than this. The rest can spare it from their day.
const USUAL_LEAD: Millis = 600_000;

impl State {
    /// Call when it has been converted from an earlier release's.
    pub fn allow_unsigned_copies(&mut self, now: Time) {
        let now = self.ticked_at.map_or(now, |at| at.max(now));
        let reached = self.depots.iter().map(|depot| depot.reported.cursor).map(|it| it.time.max(it.newest));
        let ahead = self.catalog.depots.iter().zip(reached).filter(|it| it.1 > now + USUAL_LEAD);
        self.unsigned_ahead = ahead.map(|(entry, time)| (entry.name.clone(), time + UPGRADE_TAKES)).collect();
        self.unsigned_to = Some(now + UPGRADE_TAKES);
        self.has_unrecorded_upgrade = true;
    }

    /// Believes a depot's copies up to a log time that it has signed.
    pub(super) fn allow_unsigned_lead(&mut self, depot: DepotId, to: Time) {
        let name = self.catalog.depots[depot as usize].name.clone();
        if self.unsigned().is_some_and(|it| it.at(&name) < to) {
            self.unsigned_ahead.insert(name, to);
            self.has_unrecorded_upgrade = true;
        }
    }

    /// Roots that are founded anew on a history of release 0.4.0 cannot tell it from a later one's, so an operator must say.
    pub(super) fn believe_unsigned(&mut self, who: String, time: Time, to: Time) -> Outcome {
        if to > time + UPGRADE_TAKES {
            return Outcome::Refused(Problems(vec![
                "that is over a day from now; give the time of the upgrade".into(),
            ]));
        }
        if Some(to) > self.unsigned_to {
            (self.unsigned_to, self.has_unrecorded_upgrade) = (Some(to), true);
            self.access.record(AuditEntry {
                time,
                who,
                what: format!("believed unsigned copies up to {}", rfc3339(to)),
            });
        }
        Outcome::Done
    }

    /// Call once the history is whole. Roots that are founded anew have nothing else to learn it from.
    pub(super) fn record_any_upgrade(&mut self) {
        if let Some(unsigned_to) = self.unsigned_to.filter(|_| std::mem::take(&mut self.has_unrecorded_upgrade)) {
            let act = Act::Upgraded { unsigned_to, ahead: self.unsigned_ahead.clone() };
            self.record_new(String::new(), self.ticked_at.unwrap_or(0), act);
        }
    }

    /// Call at each tick. Roots that cover nothing may have yet to hear of an earlier founding.
    pub(super) fn record_upgrade_of_folder(&mut self) {
        let covers_any = || self.depots.iter().any(|it| it.reported.cursor.covered_to().is_some());
        // Release 0.5.0 waited for a first hub.
        let is_whole = || !self.counts_nothing() && (self.restore.wait == Wait::None || !self.restore.shown.is_empty());
        if self.has_unrecorded_upgrade && is_whole() && covers_any() {
            self.record_any_upgrade();
        }
    }

    pub(super) fn recall_upgrade(&mut self, unsigned_to: Time, ahead: BTreeMap<String, Time>) {
        self.unsigned_to = self.unsigned_to.max(Some(unsigned_to));
        for (depot, time) in ahead {
            self.unsigned_ahead.entry(depot).and_modify(|known| *known = time.max(*known)).or_insert(time);
        }
    }

    pub(super) fn unsigned(&self) -> Option<Unsigned> {
        self.unsigned_to.map(|to| Unsigned { to, ahead: self.unsigned_ahead.clone() })
    }

    /// Later times than [`State::unsigned_to`], for the depots whose logs or readings were ahead at the conversion.
    pub fn unsigned_ahead(&self) -> &BTreeMap<String, Time> {
        &self.unsigned_ahead
    }

    pub fn unsigned_to(&self) -> Option<Time> {
        self.unsigned_to
    }
}
