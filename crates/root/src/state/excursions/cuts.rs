//! Ends runs from outside: at the end of their rule, or the retirement of their sensor.

use tiertrack_protocol::Cursor;
use tiertrack_query::{DepotId, ExcursionEvent, Relabels, Sensor, SensorNo, Stage, Time, Version};

use super::merging::Run;
use super::{ExcursionId, Report};
use crate::State;

impl State {
    pub(super) fn cut_as_of_report(
        &mut self,
        report @ Report { depot, before, relabels }: Report,
        events: &[ExcursionEvent],
    ) {
        let cut_at = |id| {
            Some((
                id,
                self.or_by_rule(id, self.retirement_under_new_rule(self.under_last_number(id, relabels), before)?),
            ))
        };
        for (id, end) in Vec::from_iter(self.excursions.open_at(depot).filter_map(cut_at)) {
            self.excursions.end(id, end, true, self.ticked_at.unwrap_or(end));
        }
        self.cut_outlasting(report, events);
        self.cut_overtaken(depot, relabels);
    }

    /// A change of fleet cuts a run when some disk hears of it. Another disk may have read on before then, and its readings begin this run.
    /// They are newer than all of the first, which therefore ends no later than they begin.
    pub(super) fn cut_before_resumed_run(&mut self, run: Run) {
        let (start, sensors) = (run.id.start, &self.catalog.depots[run.id.depot as usize].sensors);
        if self.is_as_release_0_5() || run.numbers.last().is_none_or(|&no| sensors[usize::from(no)].retired.is_none()) {
            return;
        }
        for id in self.excursions.overlapping(run, start + 1) {
            if id.start < start && self.excursions.get(id).is_some_and(|it| it.is_cut) {
                self.excursions.amend(id).end = Some(start);
            }
        }
    }

    /// The numbers that a sensor's runs under a rule go on through.
    pub(super) fn run_numbers<'a>(&self, id: &'a ExcursionId, relabels: &'a Relabels) -> &'a [SensorNo] {
        let rule = self.catalog.rules.get(id.rule);
        rule.map_or(std::slice::from_ref(&id.sensor), |it| {
            self.catalog.run_numbers(it, (id.depot, relabels), &id.sensor)
        })
    }

    /// A run lasts for as long as the last of those.
    pub(super) fn under_last_number(&self, id: ExcursionId, relabels: &Relabels) -> ExcursionId {
        ExcursionId { sensor: *self.run_numbers(&id, relabels).last().unwrap_or(&id.sensor), ..id }
    }

    pub(super) fn note_retirements_shown(&mut self, depot: DepotId, before: Cursor) {
        let (cursor, sensors) = (self.cursor(depot), &self.catalog.depots[depot as usize].sensors);
        if cursor.fleet > before.fleet {
            let is_news = |it: &Sensor| it.is_retired_by(cursor.fleet) && !it.is_retired_by(before.fleet);
            for (sensor, no) in sensors.iter().zip(0..=SensorNo::MAX).filter(|(it, _)| is_news(it)) {
                let shown_at = self.retirement_shown_at(depot, sensor);
                self.excursions.retired_at.insert((depot, no), shown_at);
            }
        }
    }

    /// At the cursor, unless it was shown to an earlier release in a report that a migration left out.
    fn retirement_shown_at(&self, depot: DepotId, sensor: &Sensor) -> Time {
        let earlier = sensor.retired.and_then(|fleet| self.timed_ends.shown_at(depot, fleet));
        self.cursor(depot).time.min(earlier.unwrap_or(Time::MAX))
    }

    /// Where a run ends, if its depot had yet to look back for its rule at `before`, and has shown its sensor's retirement on this disk.
    pub(super) fn retirement_under_new_rule(&self, id: ExcursionId, before: Cursor) -> Option<Time> {
        let newest = if self.is_as_release_0_5() { before.version } else { Version::MAX };
        self.catalog.rules.get(id.rule).filter(|it| (before.looked_back() + 1..=newest).contains(&it.terms.born))?;
        self.excursions.retired_at.get(&(id.depot, id.sensor)).copied().filter(|&at| Some(at) > before.broke_at)
    }

    /// Where a run ends, if its depot is covered past the end of its rule. That is when the rule was changed, unless the run became an
    /// excursion only afterwards, before the depot heard.
    pub(super) fn cut_by_rule(&self, id: ExcursionId, cursor: Cursor) -> Option<Time> {
        let Some(rule) = self.catalog.rules.get(id.rule) else { return Some(self.date_of(id.depot, cursor.time)) };
        rule.ended_at
            .filter(|_| cursor.is_past_end_of(rule.terms) || self.is_past_timed_end(id, rule.terms, cursor))
            .map(|at| at.max(self.excursions.place_of(id).0.start + rule.terms.held_for))
    }

    /// The date at which a run ends that is cut at the log time `end`. It may have been cut sooner by the end of its rule,
    /// though its depot has yet to look back for that.
    pub(super) fn or_by_rule(&self, id: ExcursionId, end: Time) -> Time {
        let (cursor, end) = (Cursor { looking_back: None, ..self.cursor(id.depot) }, self.date_of(id.depot, end));
        self.cut_by_rule(id, cursor).map_or(end, |own| own.min(end))
    }

    /// Where a run ends, if its depot is covered past the end of its rule or of its sensor.
    pub(in crate::state) fn cut_at(&self, own: ExcursionId, relabels: &Relabels) -> Option<Time> {
        let id = self.under_last_number(own, relabels);
        let (cursor, entry) = (self.cursor(id.depot), &self.catalog.depots[id.depot as usize]);
        let retired = Some(&entry.sensors[usize::from(id.sensor)]).filter(|it| it.is_retired_by(cursor.fleet));
        let ended = entry.ended.get(&id.sensor).copied().filter(|&ended| ended < cursor.time);
        let retirement = ended.or(retired.map(|it| self.retirement_shown_at(id.depot, it)));
        retirement.map(|end| self.or_by_rule(own, end)).or_else(|| self.cut_by_rule(own, cursor))
    }

    /// A sensor that has an event after it ended was still working on this disk, which is an old copy. Its run is cut as at
    /// any retirement, and not where another disk heard of that. Or else where release 0.5.0 had.
    pub(super) fn cut_outlasting(&mut self, Report { depot, before, relabels }: Report, events: &[ExcursionEvent]) {
        let (time, entry) = (self.cursor(depot).time, &self.catalog.depots[depot as usize]);
        let was_retired = |it: &ExcursionEvent| {
            let sensor = &entry.sensors[usize::from(it.sensor)];
            let shown_at = sensor.retired.and_then(|fleet| self.timed_ends.shown_at(depot, fleet));
            // After a restore, the retirement may come in the same report. An older run is then repeated, and is cut there.
            let began_later = matches!(it.stage, Stage::Confirmed(_)) && shown_at.is_some_and(|at| at < it.at);
            sensor.is_retired_by(before.fleet) || began_later
        };
        let outlasts = |it: &&ExcursionEvent| {
            entry.ended.get(&it.sensor).is_some_and(|&ended| ended < it.at)
                || it.at > before.time && entry.revived.contains_key(&it.sensor) && was_retired(it)
        };
        // The run that is open is the last that began, so that event goes first.
        let mut outlasting = Vec::from_iter(events.iter().rev().filter(outlasts));
        outlasting.sort_by_key(|it| it.stage.run().is_none());
        let mut is_news = false;
        for event in outlasting {
            let Some(&start) = self.excursions.open.get(&(depot, event.sensor, event.rule)) else { continue };
            let id = ExcursionId { start, depot, sensor: event.sensor, rule: event.rule };
            if self.under_last_number(id, relabels) != id {
                continue;
            }
            let recalled = self.timed_ends.cut_from(depot, event.at).filter(|&at| at <= time);
            let end = self.or_by_rule(id, recalled.unwrap_or(time));
            self.excursions.end(id, end, true, self.ticked_at.unwrap_or(end));
            is_news |= recalled.is_none();
        }
        if is_news && self.is_as_release_0_5 {
            self.record_cut(depot);
        }
    }

    pub(super) fn cut_overtaken(&mut self, depot: DepotId, relabels: &Relabels) {
        let cut_at = |id: ExcursionId| Some((id, self.cut_at(id, relabels)?));
        for (id, end) in Vec::from_iter(self.excursions.open_at(depot).filter_map(cut_at)) {
            self.excursions.end(id, end, true, self.ticked_at.unwrap_or(end));
        }
    }
}
