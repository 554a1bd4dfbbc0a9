//! How alarms become alerts, so that none is hidden by another and none is over before it has paged.
//!
//! Alertmanager knows an alert by its labels, and pages once for each. So news under an alarm that stands, such as a second
//! dead sensor, makes a new alert with a label of its own. And an alert that is *owed* goes on firing, even after its alarm
//! has cleared, until a leader commits that it has fired for long enough to page.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiertrack_query::Time;

use super::alarms::{AlarmRecord, Episode, Trouble};
use tiertrack_protocol::timing::{ALERT_WAITS, REPEAT_RESOLVED};

/// With this many replaced alerts waiting, news is added to its alarm's present alert, which is then owed afresh.
const MOST_REPLACED: usize = 10_000;

/// A trouble, and its alert's `noticed_at`.
pub type AlertId = (Trouble, Option<Time>);
/// A digest of one thing that an alarm stands for: a silent sensor, say, or a loss.
pub type Cause = u32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    /// Tells it from its trouble's earlier alerts.
    pub noticed_at: Option<Time>,
    pub is_owed: bool,
    /// When it ceased to be owed.
    pub paged_at: Option<Time>,
    /// An Alertmanager has been told that it is resolved.
    pub is_ended: bool,
    /// It ended before a backup, and may have come again since under the same labels. Its end is not sent without new proof.
    pub is_held: bool,
}

/// What an alarm now stands for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Account {
    pub trouble: Trouble,
    pub reason: String,
    pub causes: BTreeSet<Cause>,
    /// Some of them are new, and must page.
    pub is_news: bool,
}

/// The alerts of episodes that have since had news, or been followed by another.
pub(super) type Replaced = BTreeMap<AlertId, Episode>;

impl Episode {
    pub fn is_firing(&self) -> bool {
        self.stands() || self.alert.is_owed
    }

    /// Whether the judge is to say when its trouble is over.
    pub fn awaits_proof(&self) -> bool {
        self.stands() || self.alert.is_held
    }

    /// When its alert stopped firing.
    pub fn resolved_at(&self) -> Option<Time> {
        self.cleared_at.max(self.alert.paged_at).filter(|_| !self.is_firing())
    }

    /// Whether it must page even if it is brief. That an Alertmanager was out of reach is no news once it is back.
    fn must_page(&self, trouble: &Trouble) -> bool {
        self.windows.is_some()
            || (trouble.describe().severity == "critical" && !matches!(trouble, Trouble::Undelivered(_)))
    }
}

impl AlarmRecord {
    /// Every alert that is firing, or whose end may have yet to be delivered.
    pub fn alerts(&self) -> impl Iterator<Item = (&Trouble, &Episode)> {
        self.replaced.iter().map(|((trouble, _), episode)| (trouble, episode)).chain(&self.latest)
    }

    pub fn note_restore(&mut self) {
        self.is_restored = true;
        for (trouble, episode) in &mut self.latest {
            episode.alert.is_held = !episode.is_firing() && !episode.must_page(trouble);
        }
    }

    /// Takes back an alert that was raised after the backup. Its alarm stands again, so that only current data clears it, and
    /// it is owed, since it may not have paged. If another stands for its trouble already, it only has to page.
    pub(super) fn recall(&mut self, trouble: Trouble, mut episode: Episode, time: Time) {
        let id = (trouble.clone(), episode.alert.noticed_at);
        if self.episode_of(&id).is_some_and(|known| known.is_firing()) {
            return;
        }
        episode.alert.is_owed = true;
        if self.latest.get(&trouble).is_some_and(Episode::stands) {
            self.replaced.insert(id, Episode { cleared_at: Some(time), ..episode });
            return;
        }
        self.replaced.remove(&id);
        if let Some(mut before) = self.latest.insert(trouble.clone(), episode).filter(|it| it.alert.noticed_at != id.1)
        {
            before.alert.is_held = false;
            self.replaced.insert((trouble, before.alert.noticed_at), before);
        }
    }

    /// Gives a trouble's latest episode an alert of its own. `before` is the episode as its last alert had it.
    pub(super) fn renew_alert(&mut self, trouble: &Trouble, before: Option<Episode>, time: Time) {
        let Some(episode) = self.latest.get_mut(trouble) else { return };
        let (is_owed, mut noticed_at) = (episode.must_page(trouble), None);
        // A first alert may be left over from after the backup, and would hide this one. It is ended as any earlier one is.
        let leftover = || Episode { alert: Alert::default(), ..episode.clone() };
        if let Some(mut before) = before.or_else(|| self.is_restored.then(leftover)) {
            noticed_at = before.alert.noticed_at;
            // A depot that keeps going stale is one trouble, and keeps its labels.
            if (is_owed || !episode.causes.is_empty()) && self.replaced.len() < MOST_REPLACED {
                let old = noticed_at.replace(time);
                if old != noticed_at {
                    before.cleared_at.get_or_insert(time);
                    before.causes.clear();
                    before.alert.is_held = false;
                    self.replaced.insert((trouble.clone(), old), before);
                }
            } else if before.alert.is_owed {
                return episode.alert = before.alert;
            }
        }
        self.replaced.remove(&(trouble.clone(), noticed_at));
        episode.alert = Alert { noticed_at, is_owed, ..Alert::default() };
    }

    pub(super) fn take_deliveries(&mut self, paged: Vec<AlertId>, ended: Vec<AlertId>, time: Time) {
        for id in paged {
            if let Some(episode) = self.episode_of(&id).filter(|it| it.alert.is_owed) {
                (episode.alert.is_owed, episode.alert.paged_at) = (false, Some(time));
            }
        }
        for id in ended {
            self.episode_of(&id).into_iter().for_each(|it| it.alert.is_ended = !it.is_firing());
        }
        let is_recent = |at: Time| (time - at).abs() < REPEAT_RESOLVED.as_millis();
        self.replaced.retain(|_, episode| !episode.alert.is_ended || episode.resolved_at().is_none_or(is_recent));
    }

    /// For roots that have never had an Alertmanager. One that they are given is not told of old troubles.
    pub(super) fn give_up_old_alerts(&mut self, time: Time) {
        let is_old = |episode: &Episode| episode.cleared_at.is_some_and(|at| time - at >= ALERT_WAITS.as_millis());
        self.replaced.retain(|_, episode| !is_old(episode));
        self.latest.values_mut().filter(|it| is_old(it)).for_each(|episode| episode.alert.is_owed = false);
    }

    fn episode_of(&mut self, id: &AlertId) -> Option<&mut Episode> {
        self.latest.get_mut(&id.0).filter(|it| it.alert.noticed_at == id.1).or(self.replaced.get_mut(id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Breach, RowName, Verdicts};

    fn row() -> Trouble {
        Trouble::Breached(RowName::whole("q"))
    }

    fn at(time: Time) -> Verdicts {
        Verdicts { time, ..Verdicts::default() }
    }

    fn breach(time: Time, window: Time) -> Verdicts {
        let windows = std::iter::once(window..window + 10).collect();
        Verdicts { breaches: vec![Breach { trouble: row(), reason: String::new(), windows }], ..at(time) }
    }

    /// Applies the verdicts twice, and says which alerts are firing.
    fn firing(record: &mut AlarmRecord, verdicts: Verdicts) -> Vec<Option<Time>> {
        record.apply(verdicts.clone());
        record.apply(verdicts);
        record.alerts().filter(|(_, it)| it.is_firing()).map(|(_, it)| it.alert.noticed_at).collect()
    }

    #[test]
    fn a_breach_fires_until_it_has_paged_and_the_next_one_is_an_alert_of_its_own() {
        let record = &mut AlarmRecord::default();
        assert_eq!(firing(record, breach(100, 0)), [None]);
        assert_eq!(firing(record, Verdicts { clear: vec![row()], ..at(200) }), [None]);
        assert_eq!(firing(record, at(Time::MAX / 2)), [None], "a clock that is ahead must not drop it");
        assert_eq!(firing(record, breach(300, 50)), [None, Some(300)]);
        // The next window is the same trouble going on. One that is apart from them is not.
        assert_eq!(firing(record, breach(310, 60)), [None, Some(300)]);
        assert_eq!(firing(record, breach(320, 20)), [None, Some(300), Some(320)]);
        let paged = [None, Some(300), Some(320)].map(|it| (row(), it)).into();
        assert_eq!(firing(record, Verdicts { paged, ..at(400) }), [Some(320)]);
        assert_eq!(firing(record, Verdicts { clear: vec![row()], ..at(1_000_000) }), []);
        assert_eq!(record.replaced.len(), 2, "their ends have yet to be delivered");
        record.apply(Verdicts { ended: vec![(row(), None), (row(), Some(300))], ..at(1_000_000) });
        assert!(record.replaced.is_empty());
    }

    #[test]
    fn a_breach_after_a_restore_is_not_hidden_by_an_alert_from_after_the_backup() {
        let mut state = crate::State::default();
        state.branch(1);
        assert_eq!(firing(&mut state.alarms, breach(100, 0)), [Some(100)]);
        let resolved = state.alarms.alerts().filter(|(_, it)| !it.is_firing()).map(|(_, it)| it.alert.noticed_at);
        assert_eq!(Vec::from_iter(resolved), [None]);
    }

    #[test]
    fn a_late_breach_between_two_that_have_paged_is_an_alert_of_its_own() {
        let record = &mut AlarmRecord::default();
        firing(record, breach(100, 90));
        firing(record, breach(200, 0));
        let paged = [None, Some(200)].map(|it| (row(), it)).into();
        assert_eq!(firing(record, Verdicts { paged, ..at(300) }), [Some(200)]);
        assert_eq!(firing(record, breach(400, 40)), [Some(400)]);
    }
}
