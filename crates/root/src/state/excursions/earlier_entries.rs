//! Where runs were cut, and which pages had been sent, as release 0.5.0 entered those in the history for restored roots.
//!
//! Only a replay of its log still enters them, so that the history stays the one that its hubs have. An epoch may cut runs elsewhere, and
//! page again.

use tiertrack_protocol::Cursor;
use tiertrack_protocol::history::Act;
use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_query::{DepotId, ExcursionEvent, RuleId, SensorNo, Stage, Time};

use super::{ExcursionId, Report};
use crate::{Notice, State};

/// Each waits for its excursion to be listed again, with its `noticed_at` and the time of its entry.
pub(in crate::state) type RecalledPages = Vec<(ExcursionId, Option<Time>, Time)>;

impl State {
    /// Call when an excursion has paged, or has had a note repeated.
    pub(in crate::state) fn record_page_if_needed(&mut self, id: ExcursionId, now: Time) {
        let notice = self
            .excursions
            .notice(id)
            .filter(|it| self.is_as_release_0_5 && self.pages().is_taken_by_repeat(id, it, now));
        if let Some(noticed_at) = notice.map(|it| it.noticed_at) {
            let excursion = (id.start, id.depot, id.sensor, id.rule);
            self.record_new(String::new(), now, Act::Paged { excursion, noticed_at });
        }
    }

    pub(in crate::state) fn recall_page(
        &mut self,
        (start, depot, sensor, rule): (Time, DepotId, SensorNo, RuleId),
        noticed_at: Option<Time>,
        time: Time,
    ) {
        self.catch_up.pages.push((ExcursionId { start, depot, sensor, rule }, noticed_at, time));
        self.attach_recalled_pages();
    }

    /// One that no repeated note answers here may have been another page, so that is sent again.
    pub(super) fn attach_recalled_pages(&mut self) {
        for waiting @ (id, noticed_at, time) in std::mem::take(&mut self.catch_up.pages) {
            let sent = Notice { fired_at: Some(time), noticed_at, ..Notice::default() };
            match self.listed_again(id, time) {
                Some(id) if self.pages().is_taken_by_repeat(id, &sent, time) => {
                    self.excursions.outbox.fired(id, noticed_at, time);
                }
                Some(_) => {}
                None => self.catch_up.pages.push(waiting),
            }
        }
    }

    /// Call when a report has moved a depot's cursor on from `before`, and before its `events` are taken.
    pub(in crate::state) fn record_fleet_shown(&mut self, depot: DepotId, before: Cursor, events: &[ExcursionEvent]) {
        let Cursor { fleet, looking_back, .. } = self.cursor(depot);
        if !self.is_as_release_0_5 || fleet == before.fleet || self.timed_ends.shown_at(depot, fleet).is_some() {
            return;
        }
        let mut sensors = self.catalog.depots[depot as usize].sensors.iter();
        let has_runs = !events.is_empty() || looking_back.is_some() || self.excursions.open_at(depot).next().is_some();
        if has_runs && sensors.any(|it| it.is_retired_by(fleet) && !it.is_retired_by(before.fleet)) {
            self.record_cut(depot);
        }
    }

    /// After a restore, one report can show a retired sensor's run and an old copy's later one. Earlier roots cut the first in between.
    pub(super) fn cut_before_later_run(&mut self, Report { depot, relabels, .. }: Report, event: ExcursionEvent) {
        let ExcursionEvent { rule, sensor, at, stage: Stage::Confirmed(later), .. } = event else { return };
        let entry = &self.catalog.depots[depot as usize];
        if entry.revived.contains_key(&sensor)
            && let Some(&start) = self.excursions.open.get(&(depot, sensor, rule)).filter(|&&start| start < later)
            && let Some(fleet) = entry.sensors[usize::from(sensor)].retired
            && let Some(shown_at) = self.timed_ends.shown_at(depot, fleet)
            && let Some(cut) = self.timed_ends.cut_from(depot, shown_at.max(start)).filter(|&cut| cut < at)
            && let id = (ExcursionId { start, depot, sensor, rule })
            && self.under_last_number(id, relabels) == id
        {
            let end = self.or_by_rule(id, cut);
            self.excursions.end(id, end, true, self.ticked_at.unwrap_or(end));
        }
    }

    /// Call when runs are cut at a depot's cursor.
    pub(super) fn record_cut(&mut self, depot: DepotId) {
        let Cursor { fleet, time: at, .. } = self.cursor(depot);
        // If the log is ahead, restored roots take the entry's time for the date of the cut.
        let time = self.ticked_at.filter(|&now| at <= now + CLOCK_TOLERANCE).unwrap_or(self.date_of(depot, at));
        self.record_new(String::new(), time, Act::FleetShown { depot, fleet, at });
    }
}
