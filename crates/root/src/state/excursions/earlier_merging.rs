//! How the roots of releases up to 0.5.0 took a run that late readings had changed. It is only for replaying their logs, whose ids and
//! ends rest on it. A depot now [restates](super::restating) such runs.

use tiertrack_query::{Millis, RunEnd, SensorNo, Time};

use super::merging::Run;
use super::{ExcursionId, ExcursionRecord, Report};
use crate::State;

impl ExcursionRecord {
    /// An excursion that has ended under other labels, which the rule reads, is cut by a run that turns up within it.
    fn cut_around(&mut self, run: Run, stay: &[SensorNo]) {
        let numbers = Vec::from_iter(stay.iter().copied().filter(|no| !run.numbers.contains(no)));
        for id in self.overlapping(Run { numbers: &numbers, ..run }, run.end.limit()) {
            let excursion = self.amend(id);
            excursion.is_cut = excursion.end.is_some();
        }
    }

    /// Call once a run has been merged. It may be a later part of an open excursion, and be dated after whatever will cut that.
    fn note_part(&mut self, run: Run, overlapped: &[ExcursionId], held_for: Millis) {
        for &id in overlapped {
            if self.get(id).is_some_and(|it| it.end.is_none() && it.start(id) < run.id.start) {
                let it = self.amend(id);
                it.reaches_to = it.reaches_to.max(Some(run.id.start + held_for));
            }
        }
    }
}

impl State {
    /// Returns whether a listed excursion has taken in a run, which was found at a log time.
    pub(super) fn merge_as_release_0_5(&mut self, Report { before, relabels, .. }: Report, run: Run, at: Time) -> bool {
        let Some(terms) = self.catalog.rules.get(run.id.rule).map(|it| it.terms) else { return false };
        // A look back also tells of runs that came in order, and from any of their readings.
        let may_be_late = at > before.time && terms.born <= before.looked_back() && !self.is_as_release_0_4;
        // Its id is taken if its first reading once began an excursion, and then came to end that one. The two are joined.
        let is_taken = self.excursions.get(run.id).is_some_and(|it| it.extent(run.id).ends_by(run.id.start));
        let reach = Run { id: ExcursionId { start: run.id.start - Time::from(is_taken), ..run.id }, ..run };
        let overlapped = self.excursions.overlapping(reach, run.end.limit());
        self.excursions.cut_around(run, relabels.stay(&run.id.sensor));
        let is_merged = self.merge_run(run, &overlapped);
        if is_merged && may_be_late {
            self.excursions.note_part(run, &overlapped, terms.held_for);
        }
        is_merged || may_be_late && self.widen_under_other_version(run)
    }

    /// Has the excursion that another version of its rule listed take in a run that has ended. Returns whether there is one.
    fn widen_under_other_version(&mut self, run: Run) -> bool {
        let (RunEnd::At(end) | RunEnd::After(end), Some(rule)) = (run.end, self.catalog.rules.get(run.id.rule)) else {
            return false;
        };
        let (record, alike) = (&self.excursions, self.rules_like(run.id.rule));
        let is_its_run = |&id: &ExcursionId| {
            let ended = record.get(id).map(|it| it.extent(id)).filter(|it| it.end.is_some() && !it.is_cut);
            ended.is_some_and(|it| match run.end {
                RunEnd::At(_) => alike.contains(&id.rule) || (it.start, it.end) == (run.id.start, Some(end)),
                _ => alike.contains(&id.rule) && it.end > Some(end),
            })
        };
        let under = |rule| record.overlapping(Run { id: ExcursionId { rule, ..run.id }, ..run }, run.end.limit());
        let versions = record.rules.iter().rev().filter(|it| *it.0 != run.id.rule && it.1.name == rule.name);
        let mut listed = versions.map(|it| Vec::from_iter(under(*it.0).into_iter().filter(is_its_run)));
        let Some(ids) = listed.find(|ids| !ids.is_empty()) else { return false };
        // The new values may be those of any number so far, and a former owner must not be shown them.
        for &id in ids.iter().filter(|_| run.numbers.len() > 1) {
            self.excursions.amend(id).last_told = run.numbers.last().copied();
        }
        self.merge_run(run, &ids)
    }
}
