//! Entries and events that a hub has sent ahead of the cursor that covers them. They are in no answer until that cursor arrives.
//!
//! A cohort has the one backlog that its hub is sending. Any other is set aside with its depot, and outlasts any number of moves. It is
//! taken up again only if a hub names it, and its name is a digest of the cursor that it starts from and of all that it holds.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Cell, DepotId, ExcursionEvent, Shared, Spans, Time};

use super::depots::List;
use crate::State;
use crate::state::alarms::expired::Expired;
use tiertrack_protocol::message::{BacklogId, CohortId, HubReport, Staging};
use tiertrack_protocol::validate::{MOST_STAGED, are_sane_events, most_staged};

/// A hub begins a backlog only when it has none to carry on with, so few are ever set aside. Beyond this many, the smallest goes.
const ASIDE_FOR_A_HUB: usize = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Staged {
    id: BacklogId,
    pieces: Vec<Shared<Spans<Cell>>>,
    entries: usize,
    /// As the hub counts them, with any whose query has since been deleted.
    sent: usize,
    events: Vec<Shared<Vec<ExcursionEvent>>>,
}

impl Staged {
    /// Which backlog it is, and how much of it has come.
    pub fn progress(&self) -> (BacklogId, usize) {
        (self.id, self.sent)
    }

    fn events(&self) -> Vec<ExcursionEvent> {
        self.events.iter().flat_map(|piece| piece.iter().copied()).collect()
    }
}

impl State {
    pub(super) fn can_stage(&self, cohort: CohortId, report: &HubReport) -> bool {
        let cohort = &self.cohorts[&cohort];
        let kept = |id| cohort.staged.as_ref().filter(|staged| staged.id == id);
        match report.staging {
            Staging::None => true,
            Staging::Keep(id, _) => {
                // A piece may have been emptied by the deletion of its query, and still takes room.
                let size = kept(id).map_or(0, |staged| staged.entries.max(staged.pieces.len()));
                let events: usize = kept(id).iter().flat_map(|staged| &staged.events).map(|piece| piece.len()).sum();
                cohort.members.contains(&id.depot)
                    && self.horizon.for_hubs().admits_log_time(id.through)
                    && size + report.entries.len() <= most_staged(self.index.outline(id.depot).cell_count())
                    && events + report.excursions.len() <= MOST_STAGED
            }
            Staging::Publish(id) => {
                let member = report.members.iter().find(|it| it.depot == id.depot && it.cursor.time >= id.through);
                kept(id).zip(member).is_some_and(|(staged, member)| {
                    let sensors = self.catalog.depots[id.depot as usize].sensors.len();
                    are_sane_events(&staged.events(), member.cursor, sensors)
                })
            }
        }
    }

    /// Enters a report's entries and any that it publishes, or else keeps them aside. The events that it publishes are put
    /// ahead of their depot's others in the report.
    pub(super) fn take_entries(&mut self, cohort: CohortId, report: &mut HubReport) {
        let (staging, entries) = (report.staging, std::mem::take(&mut report.entries));
        if let Staging::Keep(id, _) = staging {
            self.set_aside(cohort, |other| other != id);
            self.depots[id.depot as usize].staged = None;
        }
        let staged = &mut self.cohort(cohort).staged;
        if let Staging::Keep(id, sent) = staging {
            let staged = staged.get_or_insert(Staged { id, pieces: Vec::new(), entries: 0, sent, events: Vec::new() });
            staged
                .events
                .extend((!report.excursions.is_empty()).then(|| std::mem::take(&mut report.excursions).into()));
            staged.sent = sent;
            staged.entries += entries.len();
            return staged.pieces.push(entries.into());
        }
        let published = staged.take_if(|_| staging != Staging::None);
        let pieces = published.iter().flat_map(|staged| &staged.pieces);
        let moved =
            report.members.iter().filter(|it| it.cursor.time > self.depots[it.depot as usize].reported.cursor.time);
        let mut expired = Expired::since(moved.map(|it| self.cursor(it.depot).time).min());
        for (&key, &span) in pieces.flat_map(|piece| piece.iter()).chain(&entries) {
            self.enter(key, span);
            self.judge_if_expired(key, span, &mut expired);
        }
        self.raise_expired(expired);
        if let Some(staged) = published
            && let Some(member) = report.members.iter_mut().find(|member| member.depot == staged.id.depot)
        {
            member.excursions.splice(..0, staged.events());
        }
    }

    /// Whether a report begins a backlog that was set aside. The cohort then has that, and its hub must be told how far it had got.
    pub(super) fn takes_up_staged(&mut self, cohort: CohortId, report: &HubReport) -> bool {
        let Staging::Keep(id, _) = report.staging else { return false };
        let Some(staged) = self.depots[id.depot as usize].staged.take_if(|it| it.id == id) else { return false };
        self.set_aside(cohort, |_| true);
        self.cohort(cohort).staged = Some(staged);
        true
    }

    fn set_aside(&mut self, cohort: CohortId, is_unwanted: impl Fn(BacklogId) -> bool) {
        let staged = self.cohort(cohort).staged.take_if(|it| is_unwanted(it.id));
        if let Some(staged) = staged {
            let depot = staged.id.depot;
            self.depots[depot as usize].staged = Some(staged);
            let size = |id: DepotId| Some((self.depots[id as usize].staged.as_ref()?.sent, id));
            let all = Vec::from_iter(self.depots.list(List::Staged).into_iter().filter_map(size));
            if let Some(&(_, least)) = all.iter().min().filter(|_| all.len() > ASIDE_FOR_A_HUB * self.hubs.len()) {
                self.depots[least as usize].staged = None;
            }
        }
    }

    /// Call just before a depot leaves its cohort for another, which must then be fenced, or for none.
    pub(super) fn move_staged(&mut self, depot: DepotId, to: Option<CohortId>) {
        if let Some(from) = self.depots[depot as usize].cohort {
            self.set_aside(from, |id| id.depot == depot);
        }
        match to {
            Some(to) if self.cohorts[&to].staged.is_some() || self.cohorts[&to].hub.is_none() => {}
            Some(to) => self.cohort(to).staged = self.depots[depot as usize].staged.take(),
            None => self.depots[depot as usize].staged = None,
        }
    }

    /// Where the backlog ends that the root has part of.
    pub(super) fn staged_through(&self, depot: DepotId) -> Option<Time> {
        self.staged_of(depot).map(|it| it.id.through)
    }

    /// How many of that backlog's entries and events have come.
    pub fn staged_items(&self, depot: DepotId) -> usize {
        self.staged_of(depot).map_or(0, |it| it.sent)
    }

    fn staged_of(&self, depot: DepotId) -> Option<&Staged> {
        let own = &self.depots[depot as usize];
        let of_cohort = own.cohort.and_then(|cohort| self.cohorts[&cohort].staged.as_ref());
        of_cohort.into_iter().chain(&own.staged).find(|it| it.id.depot == depot)
    }

    /// Forgets a depot's backlog if it has been covered past it.
    pub(super) fn drop_staged(&mut self, depot: DepotId) {
        let (Some(cohort), time) = (self.depots[depot as usize].cohort, self.cursor(depot).time) else { return };
        let is_past = |it: &mut Staged| it.id.depot == depot && time >= it.id.through;
        self.cohort(cohort).staged.take_if(is_past);
        self.depots[depot as usize].staged.take_if(is_past);
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, Key, Span};

    use super::*;
    use crate::Command;
    use tiertrack_protocol::Tuning;

    /// All of a backlog must count in one command, and each row of it is entered then.
    #[test]
    #[should_panic(expected = "the roots are stalled")]
    fn known_issue_publishing_a_large_backlog_stalls_the_roots() {
        let sensor = |no| FleetSensor { name: format!("s{no}"), depot: "d".into(), labels: Vec::new() };
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: Vec::new() }],
            sensors: (0..50).map(sensor).collect(),
            ..Fleet::default()
        };
        let text = r#"{"sql": "SELECT sensor, count(*) FROM readings GROUP BY sensor", "within": 0, "every": "10s"}"#;
        let catalog = Catalog::found(&fleet, &[("q".into(), serde_json::from_str(text).unwrap())].into()).unwrap();
        let (mut state, through) = (State::default(), 1_800_000_000_000);
        state.apply(Command::Found {
            catalog: catalog.into(),
            tuning: Tuning::default(),
            admin: [0; 32],
            time: through,
        });
        let (cohort, id) = (state.new_cohort(None), BacklogId { depot: 0, through, digest: 0 });
        for group in 0..50 {
            let key = |ago: Time| Key { id: Cell { query: 0, group }, window: Some(through - ago * 10_000) };
            let entries = (1..10_000).map(|ago| (key(ago), Span::exact(1))).collect();
            state.take_entries(
                cohort,
                &mut HubReport { staging: Staging::Keep(id, 0), entries, ..HubReport::default() },
            );
        }
        let began = Instant::now();
        state.take_entries(cohort, &mut HubReport { staging: Staging::Publish(id), ..HubReport::default() });
        state.publish();
        assert!(began.elapsed() < Duration::from_millis(10), "the roots are stalled");
    }
}
