//! Applies one of a depot's events to the record.

use tiertrack_query::{ExcursionEvent, Extremes, Restatement, RunEnd, SensorNo, Stage, Time};

use super::merging::Run;
use super::{ExcursionId, Report};
use crate::State;
use crate::state::ended_repeats::{EndedRepeat, EndedRepeats};
use crate::state::overlaps::Repeat;

impl State {
    /// What has been cut stays so, though a depot repeats its open excursions after a change of fleet.
    pub(super) fn is_due(&self, Report { depot, before, relabels }: Report, event: &ExcursionEvent) -> bool {
        let Some(rule) = self.catalog.rules.get(event.rule) else { return false };
        let was_over = before.is_past_end_of(rule.terms) || self.timed_ends.is_past(depot, event);
        let (entry, at) = (&self.catalog.depots[depot as usize], event.at);
        let last =
            self.under_last_number(ExcursionId { start: at, depot, sensor: event.sensor, rule: event.rule }, relabels);
        let has_ended = entry.ended.get(&last.sensor).is_some_and(|&ended| ended < at);
        // Another disk may have heard of a retirement before this one did, and what this one then logged is no repeat.
        let is_news = at > before.time || before.debt.runs(rule.terms.born).any(|it| (it.0 + 1..=it.1).contains(&at));
        let is_looked_back_to = self.retirement_under_new_rule(last, before) >= Some(at);
        let is_retired = entry.sensors[usize::from(last.sensor)].is_retired_by(before.fleet);
        !was_over && (is_news || !has_ended && (!is_retired || is_looked_back_to))
    }

    /// For a run that has its sensor's newest reading at the log time `at`. It is cut if the sensor has been retired.
    pub(super) fn end_of_open_run(
        &self,
        Report { depot, before, relabels }: Report,
        id: ExcursionId,
        at: Time,
    ) -> RunEnd {
        let last = self.under_last_number(id, relabels).sensor;
        if !self.catalog.depots[depot as usize].sensors[usize::from(last)].is_retired_by(before.fleet) {
            return RunEnd::Open;
        }
        RunEnd::Cut(self.or_by_rule(id, self.excursions.retired_at.get(&(depot, last)).map_or(at, |&it| it)))
    }

    pub(super) fn take_event(&mut self, report: Report, event: ExcursionEvent, ended_repeats: &mut EndedRepeats) {
        let Report { depot, before, relabels } = report;
        self.cut_before_later_run(report, event);
        // An end that a look back tells again may fall within a later excursion. Its own run has been found with these extremes.
        let is_end = matches!(event.stage, Stage::Ended(_) | Stage::Cut(_));
        let is_retold = is_end && before.looking_back.is_some() && event.at <= before.time;
        let event = ExcursionEvent { extremes: event.extremes.filter(|_| !is_retold), ..event };
        let ExcursionEvent { rule: rule_id, sensor, at, stage, extremes } = event;
        if self.catalog.rules.get(rule_id).is_none() {
            return;
        } else if let Stage::Explained { .. } | Stage::ExplainedAtMost { .. } = stage {
            self.take_lag(report, event, 0);
            return self.take_explanation(report, event, ended_repeats);
        } else if let Stage::Lag(lag) = stage {
            return self.take_lag(report, event, lag);
        } else if let Stage::UploadedTo(time) = stage {
            return self.take_upload(report, event, time);
        } else if !self.is_due(report, &event) {
            return;
        }
        let id = ExcursionId { start: at, depot, sensor, rule: rule_id };
        let numbers = self.run_numbers(&id, relabels);
        let found = match stage {
            Stage::Confirmed(start) => Some((start, RunEnd::Open)),
            Stage::Found { start, end: RunEnd::Open } => {
                Some((start, self.end_of_open_run(report, ExcursionId { start, ..id }, at)))
            }
            Stage::Found { start, end } => Some((start, end)),
            _ => None,
        };
        let run = found.zip(extremes).map(|((start, end), extremes)| Run {
            id: ExcursionId { start, ..id },
            numbers,
            end,
            extremes,
            broke_at: self.cursor(depot).broke_at,
        });
        // A depot that is looking back may tell again of the end of an earlier run.
        let limit = if let Stage::Ended(end) | Stage::Cut(end) = stage {
            end + 1
        } else {
            run.map_or(Time::MAX, |run| run.end.limit())
        };
        if self.follow_repeat((depot, numbers), event, limit, ended_repeats) {
            return;
        }
        let open_as = |&sensor: &SensorNo| {
            Some(ExcursionId { start: *self.excursions.open.get(&(depot, sensor, rule_id))?, sensor, ..id })
        };
        let open = numbers.iter().find_map(open_as);
        if let Some(run) = run {
            // Late readings may find a part of a repeat that has just ended. The id is to be that of the whole, as it is at the depot.
            let has_part = |&(id, _, end, is_cut): &EndedRepeat| {
                (id.start + 1..end).contains(&run.id.start) && run.end.ending().is_some() && !is_cut
            };
            for repeat in ended_repeats.take_near(rule_id, numbers, run.id.start..run.id.start + 1, has_part) {
                self.list_unless_repeat(repeat);
            }
            if matches!(stage, Stage::Confirmed(_)) && at > before.time && before.looking_back.is_none() {
                self.cut_before_resumed_run(run);
            }
            let overlapped = self.excursions.overlapping(run, run.end.limit());
            let holds = |(_, it): (_, &super::Excursion)| it.is_withdrawn();
            if overlapped.is_empty() && self.excursions.anchored_in(run, run.id.start..run.end.limit()).any(holds) {
                return self.take_restatement(
                    report,
                    Restatement::of_one_run(event, run.id.start, run.end),
                    ended_repeats,
                );
            }
            let is_merged = match self.is_as_release_0_5() {
                true => self.merge_as_release_0_5(report, run, at),
                false => self.merge_run(run, &overlapped),
            };
            match (is_merged, run.end.ending()) {
                (true, _) => {}
                (false, None) => self.list_or_hold(run.id, Repeat::new(run.id.start, run.extremes)),
                (false, Some((end, is_cut))) => {
                    let repeat = (run.id, Repeat::new(run.id.start, run.extremes), end, is_cut);
                    self.list_ended_run(repeat, false, ended_repeats)
                }
            }
        } else if let Some(id) = open.filter(|&id| self.excursions.place_of(id).0.start < limit) {
            let excursion = self.excursions.amend(id);
            excursion.extremes = extremes.into_iter().fold(excursion.extremes, Extremes::merge);
            if let Stage::Ended(end) | Stage::Cut(end) = stage {
                self.excursions.end(id, end, stage == Stage::Cut(end), self.ticked_at.unwrap_or(at));
            }
        }
    }
}
