//! Which excursions are explained, as by a defrost, and so do not page.
//!
//! A depot says until when each is ([`tiertrack_query::explain`]). The roots end that for one that is open, so a depot that is
//! cut off in a defrost cannot hide a unit that stays warm. They add log time up to the cursor, and their monotonic time after it, so no
//! step of their clock ends an explanation or prolongs one.

use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::STALE_AFTER;
use tiertrack_query::{DepotId, ExcursionEvent, Extremes, Millis, RuleId, RunEnd, Spells, Stage, Time, lasted_to};

use super::merging::Run;
use super::{ExcursionId, Report};
use crate::State;
use crate::state::ended_repeats::EndedRepeats;

impl State {
    pub(super) fn take_explanation(&mut self, report: Report, event: ExcursionEvent, ended: &mut EndedRepeats) {
        let (ExcursionEvent { rule, sensor, stage, .. }, depot) = (event, report.depot);
        let (Stage::Explained { from, to, .. } | Stage::ExplainedAtMost { from, to, .. }) = stage else { return };
        let id = ExcursionId { start: from, depot, sensor, rule };
        let (numbers, broke_at) = (self.run_numbers(&id, report.relabels), self.cursor(depot).broke_at);
        let run = Run { id, numbers, end: RunEnd::Open, extremes: Extremes::default(), broke_at };
        // Its rule may just have moved the start of an excursion that an earlier version listed.
        let alike = if from == to && !self.is_as_release_0_4 { self.rules_like(rule) } else { Vec::new() };
        let earlier = Vec::from_iter(
            self.ended_versions(rule, report).filter_map(|it| Some((it, stage.for_earlier_versions()?))),
        );
        let is_of_unit = |no| self.is_as_release_0_4 || self.catalog.are_of_one_unit(rule, depot, [sensor, no]);
        let record = &mut *self.excursions;
        let widened = numbers.iter().flat_map(|&sensor| record.widened_to(ExcursionId { sensor, ..id }));
        let widened = Vec::from_iter(widened.filter(|(id, it)| alike.contains(&id.rule) && !it.is_cut).map(|it| it.0));
        let listed = earlier.into_iter().chain([(rule, stage)]).flat_map(|(rule, stage)| {
            record
                .overlapping(Run { id: ExcursionId { rule, ..id }, ..run }, to + 1)
                .into_iter()
                .map(move |id| (id, stage))
        });
        for (id, stage) in Vec::from_iter(listed.chain(widened.into_iter().map(|id| (id, stage)))) {
            if let Some(mut extent) = record.get(id).map(|it| it.extent(id)).filter(|it| from <= it.start) {
                // An earlier version may have had other units.
                let stage = if is_of_unit(id.sensor) {
                    Some(stage)
                } else {
                    stage.for_another_unit(extent.start != id.start || id.rule != rule)
                };
                stage.into_iter().for_each(|stage| extent.explain(stage));
                record.reshape(id, extent);
            }
        }
        for &sensor in numbers {
            let Some(stage) = (if is_of_unit(sensor) { Some(stage) } else { stage.for_another_unit(true) }) else {
                continue;
            };
            ended.change_near(rule, sensor, from..to + 1, |it| it.explain(stage));
            record.repeats.get_mut(&(depot, sensor, rule)).into_iter().for_each(|it| it.explain(stage));
        }
    }

    /// Takes those of a group's spells that bear on one sensor's runs.
    pub(super) fn take_spells(
        &mut self,
        report: Report,
        heading: ExcursionEvent,
        spells: &Spells,
        ended: &mut EndedRepeats,
    ) {
        let (ExcursionEvent { rule, sensor, .. }, depot, times) = (heading, report.depot, spells.starts());
        if self.catalog.rules.get(rule).is_none() {
            return;
        }
        self.take_lag(report, heading, 0);
        let (id, record) = (ExcursionId { start: times.start, depot, sensor, rule }, &self.excursions);
        let (numbers, broke_at) = (self.run_numbers(&id, report.relabels), self.cursor(depot).broke_at);
        let under = |rule| Run {
            id: ExcursionId { rule, ..id },
            numbers,
            end: RunEnd::Open,
            extremes: Extremes::default(),
            broke_at,
        };
        let versions = self.ended_versions(rule, report).chain([rule]);
        let listed =
            versions.flat_map(|rule| record.overlapping(under(rule), times.end)).map(|id| record.place_of(id).0.start);
        let open = numbers.iter().filter_map(|&no| record.repeats.get(&(depot, no, rule)));
        let unlisted =
            open.chain(ended.near(rule, numbers, times.clone()).map(|it| &it.1)).map(|it| it.extent(None).start);
        for stage in spells.bearing_on(listed.chain(unlisted)) {
            self.take_explanation(report, ExcursionEvent { stage, ..heading }, ended);
        }
    }

    /// The earlier versions of a rule that have listed something, and that a report's depot no longer follows.
    fn ended_versions(&self, rule: RuleId, Report { before, .. }: Report) -> impl Iterator<Item = RuleId> {
        let name = self.catalog.rules.get(rule).filter(|_| !self.is_as_release_0_4).map(|it| &it.name);
        let versions = self.excursions.rules.range(..rule).filter(move |it| Some(&it.1.name) == name).map(|it| *it.0);
        versions.filter(move |&id| self.catalog.rules.get(id).is_none_or(|it| before.is_past_end_of(it.terms)))
    }

    pub(super) fn take_upload(
        &mut self,
        report: Report,
        ExcursionEvent { rule, sensor, .. }: ExcursionEvent,
        to: Time,
    ) {
        let id = ExcursionId { start: to, depot: report.depot, sensor, rule };
        for &sensor in self.run_numbers(&id, report.relabels) {
            if let Some(&start) = self.excursions.open.get(&(id.depot, sensor, rule)) {
                let it = self.excursions.amend(ExcursionId { start, sensor, ..id });
                it.uploaded_to = it.uploaded_to.max(Some(to));
            }
        }
    }

    pub(super) fn take_lag(
        &mut self,
        report: Report,
        ExcursionEvent { rule, sensor, at, .. }: ExcursionEvent,
        lag: Millis,
    ) {
        let id = ExcursionId { start: at, depot: report.depot, sensor, rule };
        for key in self.run_numbers(&id, report.relabels).iter().map(|&sensor| (id.depot, sensor, rule)) {
            if lag > 0 {
                self.excursions.lags.insert(key, lag);
            } else if self.excursions.lags.contains_key(&key) {
                self.excursions.lags.remove(&key);
            }
        }
    }

    /// A run that is listed later has its lag told with its explanation.
    pub(super) fn tidy_lags(&mut self) {
        let record = &mut *self.excursions;
        record.lags.retain(|key, _| record.open.contains_key(key) || record.repeats.contains_key(key));
    }

    /// Only after all of a report's events is it known whether what they list is explained.
    fn review_explained(&mut self) {
        while !self.excursions.unreviewed.is_empty() {
            self.excursions.unreviewed.pop_first().into_iter().for_each(|id| self.review_explanation(id));
        }
    }

    /// Call when one depot's cursor has moved, or with none when time has passed.
    pub(in crate::state) fn expire_explanations(&mut self, depot: Option<DepotId>) {
        self.review_explained();
        let record = &self.excursions;
        let of_depot = |depot| record.open_at(depot).filter_map(|id| Some((record.get(id)?.explained_until?, id)));
        let due = match depot {
            _ if record.expiring.is_empty() => return,
            Some(depot) => Vec::from_iter(of_depot(depot).filter(|it| record.expiring.contains(it))),
            None => Vec::from_iter(record.expiring.iter().copied()),
        };
        for (until, id) in due {
            let may_be_due = self.is_as_release_0_5() || until < self.cursor(id.depot).time + self.overdue(id.depot);
            if may_be_due && until < self.lasted_to(id) {
                self.excursions.expiring.remove(&(until, id));
                self.review_explanation(id);
            }
        }
    }

    /// How long a depot's runs may have lasted past its cursor, less the time that word of their ends may be on its way.
    fn overdue(&self, depot: DepotId) -> Duration {
        (self.depots[depot as usize].liveness.unconfirmed_for(self.now) - STALE_AFTER).max(Duration::ZERO)
    }

    /// By its readings' clock. A log may have leapt ahead since the newest of those.
    fn lasted_to(&self, id: ExcursionId) -> Time {
        let lag = self.excursions.lags.get(&(id.depot, id.sensor, id.rule)).copied().unwrap_or(0);
        let cursor = self.cursor(id.depot);
        let now = match self.ticked_at.filter(|_| self.is_as_release_0_5()) {
            // Those releases went by the roots' clock, and their pages are labelled with the times that this gave.
            Some(now) => cursor.time.min(crate::state::dating::present(cursor, now)).max(now - STALE_AFTER),
            None => cursor.time + self.overdue(id.depot) - lag.max(self.lead_of_log(id.depot)),
        };
        let sensors = &self.catalog.depots[id.depot as usize].sensors;
        let relabels =
            sensors[usize::from(id.sensor)].retired.map(|_| self.catalog.relabels_at(id.depot)).unwrap_or_default();
        let profile = sensors[usize::from(relabels.last(id.sensor))].profile();
        let uploaded_to = self.excursions.get(id).and_then(|it| it.uploaded_to).unwrap_or(Time::MIN);
        lasted_to(profile, now, uploaded_to)
    }

    fn review_explanation(&mut self, id: ExcursionId) {
        let (lasted_to, now) = (self.lasted_to(id), self.ticked_at.unwrap_or(id.start));
        let Some(it) = self.excursions.get(id) else { return };
        let (extent, was_explained) = (it.extent(id), it.is_explained);
        let has_lost_excuse = it.alerts.is_excused && !self.pages().excuses(id, now);
        let record = &mut *self.excursions;
        let is_explained = extent.is_explained(lasted_to);
        let expiry = extent.explained_until.filter(|_| is_explained && extent.end.is_none());
        record.expiring.extend(expiry.map(|until| (until, id)));
        if let Some(until) = extent.explained_until.filter(|_| !is_explained && extent.end.is_none()) {
            // A reading that is slower to come than the last must not explain it again, and so have it page twice.
            record.recounting(id, |it| it.uploaded_to = it.uploaded_to.max(Some(until + 1)));
        }
        if is_explained == was_explained && (is_explained || !has_lost_excuse) {
            return;
        }
        if is_explained {
            record.recounting(id, |it| {
                // Each is listed, or opened again, before its report says that it is explained.
                it.alerts.has_alerted |= it.alerts.renewed_at.unwrap_or(it.listed_at) < now;
                it.is_explained = true;
            });
            return record.outbox.forget(id);
        }
        record.recounting(id, |it| it.begin_page(now));
        record.raise_alert(&self.catalog, id);
        extent.end.into_iter().for_each(|_| record.outbox.ended(id, now));
    }
}
