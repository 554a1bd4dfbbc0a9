//! Takes a depot's [restatements](Restatement), and decides what each change means for pages and notes.

use std::collections::BTreeSet;
use std::ops::Range;

use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_query::{Candidate, Extent, Millis, Placed, Restatement, RuleId, RunEnd, SensorNo, Standing, Time};

use super::merging::Run;
use super::{Excursion, ExcursionId, ExcursionRecord, Report};
use crate::State;
use crate::state::ended_repeats::EndedRepeats;
use crate::state::overlaps::Repeat;

/// The longest that the page of a thin run waits for the rest of a backlog, which a gateway sends within seconds if it sends it at all.
const LONGEST_WAIT: Millis = 300_000;

impl Excursion {
    pub fn is_withdrawn(&self) -> bool {
        self.withdrawn.is_some()
    }

    /// Whether its page is put off, since late readings may yet disprove it.
    pub fn awaits_proof(&self, now: Time) -> bool {
        // A clock that has stepped back must not prolong that.
        self.thin_until.is_some_and(|until| (until - 2 * LONGEST_WAIT..until).contains(&now))
    }
}

impl ExcursionRecord {
    /// The excursion that a withdrawn one has become a part of.
    pub fn joined_to(&self, id: ExcursionId, is_its_sensor: impl Fn(SensorNo) -> bool) -> Option<ExcursionId> {
        let (rule, start) = self.get(id)?.withdrawn?.joined_to?;
        let [first, last] = [0, SensorNo::MAX].map(|sensor| ExcursionId { start, sensor, rule, ..id });
        let mut ids = self.pages.get(&start.div_euclid(super::PAGE))?.excursions.range(first..=last).map(|it| *it.0);
        ids.find(|it| it.rule == rule && is_its_sensor(it.sensor))
    }

    /// Those of a run's sensor and rule whose anchors are in this range.
    pub(super) fn anchored_in(&self, run: Run, range: Range<Time>) -> impl Iterator<Item = (ExcursionId, &Excursion)> {
        let ExcursionId { depot, rule, .. } = run.id;
        let index = self.index_of(depot).filter(|_| !range.is_empty());
        let of_number =
            move |&no| index.into_iter().flat_map(move |it| it.range((no, rule, range.start)..(no, rule, range.end)));
        let ids = run.numbers.iter().flat_map(of_number).map(move |&(sensor, _, start)| ExcursionId {
            start,
            depot,
            sensor,
            rule,
        });
        ids.filter_map(move |id| Some((id, self.get(id).filter(|it| it.broke_at == run.broke_at)?)))
    }
}

impl State {
    pub(super) fn take_restatement(&mut self, report: Report, mut told: Restatement, ended: &mut EndedRepeats) {
        let (heading, depot) = (told.heading, report.depot);
        if !self.is_due(report, &heading) {
            return;
        }
        let id = ExcursionId { start: told.range.start, depot, sensor: heading.sensor, rule: heading.rule };
        let numbers = self.run_numbers(&id, report.relabels);
        for run in told.runs.iter_mut().filter(|it| it.end == RunEnd::Open) {
            run.end = self.end_of_open_run(report, ExcursionId { start: run.start, ..id }, heading.at);
        }
        let run =
            Run { id, numbers, end: RunEnd::Open, extremes: Default::default(), broke_at: self.cursor(depot).broke_at };
        let (ids, mut candidates): (Vec<_>, Vec<_>) = self.take_candidates(run, &told, ended).into_iter().unzip();
        let listed = || ids.iter().filter_map(|&id| Some((id, self.excursions.get(id)?)));
        let last_told = listed().map(|(id, it)| it.last_told.unwrap_or(id.sensor)).max();
        let waiting = BTreeSet::from_iter(listed().filter(|it| it.1.is_waiting()).map(|it| it.0));
        let placed = told.restate(&mut candidates);
        let were_waiting = ids.iter().zip(&candidates).filter(|it| waiting.contains(it.0));
        let take_in_a_waiting_one = BTreeSet::from_iter(were_waiting.filter_map(|it| it.1.extent.withdrawn?.joined_to));
        let holders = BTreeSet::from_iter(placed.iter().filter_map(|it| it.holder));
        // At most one is open, so those that have ended go first.
        let mut changes = Vec::from_iter(ids.iter().zip(&candidates).filter(|it| it.1.standing != Standing::Unlisted));
        changes.sort_by_key(|it| it.1.extent.end.is_none());
        for (&id, candidate) in changes {
            self.set_extent(id, candidate.extent, take_in_a_waiting_one.contains(&(id.rule, id.start)));
        }
        for (place, candidate) in candidates.iter().enumerate() {
            let is_untouched = candidate.extent.withdrawn.is_none() && !holders.contains(&place);
            if candidate.standing == Standing::Unlisted && is_untouched {
                self.list_restated(ids[place], candidate.extent, true, ended);
            }
        }
        for Placed { sensor, extent, thin_by, holder, was_listed } in placed {
            let id = holder.map_or(ExcursionId { start: extent.start, sensor, ..id }, |place| ids[place]);
            if holder.is_none_or(|place| candidates[place].standing == Standing::Unlisted) {
                let may_change = holder.is_some() || self.is_shared_at(heading.rule, heading.at);
                self.list_restated(id, extent, may_change, ended);
            }
            let longest = self.catalog.rules.get(heading.rule).map_or(0, |it| it.terms.held_for.min(LONGEST_WAIT));
            let Some(old) = self.excursions.get(id) else { continue };
            let until = self.ticked_at.map(|now| now + thin_by.unwrap_or(0).min(longest));
            // The end of a wait is kept, since escalation counts from it.
            let until = match was_listed {
                true if self.is_as_release_0_6() => old.thin_until.filter(|_| thin_by.is_some()),
                true => old.thin_until.min(until),
                false => until.filter(|_| thin_by.is_some()),
            };
            // It may have the values of any number that the others had, and a former owner must not be shown them.
            let last_told = old.last_told.max(last_told.max(Some(sensor)).filter(|_| numbers.len() > 1));
            let new = (until, last_told);
            if new != (old.thin_until, old.last_told) {
                let it = self.excursions.amend(id);
                (it.thin_until, it.last_told) = new;
            }
        }
    }

    /// In order of their anchors. Those of them that are held as repeats no longer are.
    fn take_candidates(
        &mut self,
        run: Run,
        told: &Restatement,
        ended: &mut EndedRepeats,
    ) -> Vec<(ExcursionId, Candidate)> {
        let (ExcursionId { depot, rule, .. }, versions) =
            (run.id, self.versions_to_correct(run.id.rule, told.heading.at));
        let (near, under) = (self.bearing_on(&told.range), |rule| Run { id: ExcursionId { rule, ..run.id }, ..run });
        let open = Vec::from_iter(run.numbers.iter().filter_map(|&sensor| {
            let repeat = self.excursions.repeats.get(&(depot, sensor, rule))?;
            Some((ExcursionId { start: repeat.anchor(), sensor, ..run.id }, repeat.extent(None)))
        }));
        let open_by = |end: Time| open.iter().copied().filter(move |(id, it)| id.start.min(it.start) < end);
        let of_ended = |&(id, repeat, end, is_cut): &(_, Repeat, _, _)| (id, repeat.extent(Some((end, is_cut))));
        let unlisted = open_by(near.end).chain(ended.near(rule, run.numbers, near).map(of_ended)).map(|it| it.1);
        let overlapping = versions.iter().flat_map(|it| self.excursions.overlapping(under(it.0), told.range.end));
        let reach = told.reach(overlapping.filter_map(|id| Some(self.excursions.get(id)?.extent(id))).chain(unlisted));

        let (near, record) = (self.bearing_on(&reach), &mut *self.excursions);
        open_by(near.end).for_each(|(id, _)| _ = record.repeats.remove(&(depot, id.sensor, rule)));
        let over = ended.take_near(rule, run.numbers, near.clone(), |_| true);
        let unlisted = open_by(near.end).chain(over.iter().map(of_ended));
        let mut all = Vec::from_iter(unlisted.map(|(id, extent)| (id, extent, Standing::Unlisted)));
        for &(version, standing) in &versions {
            let listed =
                record.anchored_in(under(version), reach.clone()).map(|(id, it)| (id, it.extent(id), standing));
            let is_over = |it: Extent| it.end.is_some() && !it.is_cut && it.withdrawn.is_none();
            all.extend(listed.filter(|it| version == rule || is_over(it.1)));
        }
        all.sort_by_key(|it| (it.0.start, it.0.rule));
        let candidate = |(id, extent, standing): (ExcursionId, _, _)| {
            (id, Candidate { rule: id.rule, anchor: id.start, extent, standing })
        };
        all.into_iter().map(candidate).collect()
    }

    /// The times of the unlisted runs that news of this range may change. Earlier releases went through them all.
    pub(super) fn bearing_on(&self, range: &Range<Time>) -> Range<Time> {
        if self.is_as_release_0_6() { Time::MIN..Time::MAX } else { range.start..range.end.saturating_add(1) }
    }

    /// A rule, and its versions that differ only in their `for` and had ended by a log time.
    fn versions_to_correct(&self, rule: RuleId, at: Time) -> Vec<(RuleId, Standing)> {
        let has_ended =
            |&id: &RuleId| self.catalog.rules.get(id).is_none_or(|it| it.ended_at.is_some_and(|end| end < at));
        let lengths = &self.excursions.lengths;
        let standing =
            |id| if lengths.get(&id) < lengths.get(&rule) { Standing::ListedMoreReadily } else { Standing::Listed };
        let earlier = self.rules_like(rule).into_iter().filter(|&id| id < rule).filter(has_ended);
        earlier.chain([rule]).map(|id| (id, standing(id))).collect()
    }

    /// A report gives all that a version of a rule found while it was in force first. So another version's runs from that time can be
    /// compared with those only at the report's end.
    fn is_shared_at(&self, rule: RuleId, at: Time) -> bool {
        let name = self.catalog.rules.get(rule).map(|it| &it.name);
        let mut others = self.catalog.rules.all().filter(|it| it.0 != rule && Some(&it.1.name) == name);
        others.any(|it| it.1.ended_at.is_none_or(|end| at <= end))
    }

    /// Lists a run, unless another version of its rule has it. That then takes its values.
    fn list_restated(&mut self, id: ExcursionId, extent: Extent, may_change: bool, ended: &mut EndedRepeats) {
        let repeat = Repeat::of(id.start, extent);
        let Some(end) = extent.end else { return self.list_or_hold(id, repeat) };
        let twins = self.twins_of(repeat.place(id)).filter_map(|id| Some((id, self.excursions.get(id)?.extent(id))));
        let is_same = |it: &Extent| (it.start, it.end, it.is_cut) == (extent.start, Some(end), false);
        for (twin, old) in Vec::from_iter(twins.filter(|it| !may_change && !extent.is_cut && is_same(&it.1))) {
            self.set_extent(twin, Extent { extremes: old.extremes.merge(extent.extremes), ..old }, false);
            if twin.sensor != id.sensor {
                let it = self.excursions.amend(twin);
                it.last_told = it.last_told.max(Some(id.sensor));
            }
        }
        self.list_ended_run((id, repeat, end, extent.is_cut), may_change, ended);
    }

    fn set_extent(&mut self, id: ExcursionId, new: Extent, joins_a_waiting_one: bool) {
        let rule = self.catalog.rules.get(id.rule).filter(|_| !self.is_as_release_0_6());
        let (record, now) = (&mut *self.excursions, self.ticked_at.unwrap_or(id.start));
        let Some(it) = record.get(id).filter(|it| it.extent(id) != new || joins_a_waiting_one) else { return };
        let limit = match rule.filter(|_| new.extremes != it.extremes) {
            Some(rule) => new.extremes.limit_under(&self.catalog.predicate_of(rule, id.depot, id.sensor), it.limit),
            None => it.limit,
        };
        let (old, was_never_sent) = (it.extent(id), it.awaits_proof(now) && it.awaits_proof(now + CLOCK_TOLERANCE));
        let has_grown = joins_a_waiting_one || new.is_worse_than(old, it.limit);
        let outgrows_its_note = has_grown && it.is_acknowledged();
        record.recounting(id, |it| {
            (it.withdrawn, it.reaches_to, it.limit) = (new.withdrawn, None, limit);
            it.is_explained &= new.withdrawn.is_none();
        });
        record.reshape(id, new);
        if old.end.is_none() {
            record.open.remove(&(id.depot, id.sensor, id.rule));
        }
        if new.has_come_back_from(old) || outgrows_its_note {
            record.page_again(&self.catalog, id, now);
        } else if has_grown {
            record.amend(id).outdate_unsent_notes(now);
        }
        if new.end.is_none() {
            record.open.insert((id.depot, id.sensor, id.rule), id.start);
        } else if new.withdrawn.is_some() && was_never_sent {
            record.outbox.forget(id);
        } else if record.notice(id).is_some_and(|it| it.ended_at.is_none()) {
            record.outbox.ended(id, now);
        }
    }
}
