//! Lists a run once where a rule and its replacement are both in force.
//!
//! They always are for a while: the new one starts at the root's cursor, and the old one ends where the depot hears. A run that both
//! find is listed under the old if that confirmed it while in force, or else under whichever confirms it first. It
//! is a *repeat* under the other. That lists it too only if it proves to be
//! another run: if it ends elsewhere, or outlasts the listed one, as it does when a change of rule has cut that.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tiertrack_query::{DepotId, ExcursionEvent, Extent, Extremes, Relabels, RuleId, RunEnd, SensorNo, Stage, Time};

use super::State;
use super::ended_repeats::{EndedRepeat, EndedRepeats};
use super::excursions::{ExcursionId, ExcursionRecord};

/// A run in progress that is listed under another rule of the same name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Repeat {
    /// That of the id which it would be listed under.
    start: Time,
    pub extremes: Extremes,
    /// The time of its first reading, if late readings have moved that.
    #[serde(default)]
    pub widened_to: Option<Time>,
    pub explained_until: Option<Time>,
    #[serde(default)]
    pub has_only_bounds: bool,
}

impl Repeat {
    pub fn new(start: Time, extremes: Extremes) -> Repeat {
        Repeat { start, extremes, widened_to: None, explained_until: None, has_only_bounds: false }
    }

    pub fn of(anchor: Time, Extent { start, extremes, explained_until, has_only_bounds, .. }: Extent) -> Repeat {
        let widened_to = (start != anchor).then_some(start);
        Repeat { start: anchor, extremes, widened_to, explained_until, has_only_bounds }
    }

    pub fn anchor(self) -> Time {
        self.start
    }

    /// Given its end, and whether that is a cut.
    pub fn extent(self, ending: Option<(Time, bool)>) -> Extent {
        let Repeat { start, extremes, widened_to, explained_until, has_only_bounds } = self;
        let (start, end, is_cut) = (widened_to.unwrap_or(start), ending.map(|it| it.0), ending.is_some_and(|it| it.1));
        Extent { start, end, is_cut, extremes, explained_until, has_only_bounds, ..Extent::default() }
    }

    pub fn explain(&mut self, news: Stage) {
        self.explained_until = news.explains(self.widened_to.unwrap_or(self.start), self.explained_until);
    }

    pub fn place(self, id: ExcursionId) -> ExcursionId {
        ExcursionId { start: self.widened_to.unwrap_or(id.start), ..id }
    }
}

impl ExcursionRecord {
    pub(super) fn take_repeats(&mut self, depot: DepotId) -> Vec<(ExcursionId, Repeat)> {
        let own = self.repeats.range((depot, 0, 0)..=(depot, SensorNo::MAX, RuleId::MAX));
        let own = own.map(|(&(_, sensor, rule), &it)| (ExcursionId { start: it.start, depot, sensor, rule }, it));
        let taken = Vec::from_iter(own);
        for (id, _) in &taken {
            self.repeats.remove(&(depot, id.sensor, id.rule));
        }
        taken
    }

    pub(super) fn hold(&mut self, id: ExcursionId, repeat: Repeat) {
        self.repeats.insert((id.depot, id.sensor, id.rule), repeat);
    }
}

impl State {
    /// A run's id under each number of its stay up to its own, since the sensor may have been relabelled between two listings.
    pub(super) fn namesakes(&self, id: ExcursionId) -> impl Iterator<Item = ExcursionId> {
        let sensors = &self.catalog.depots[id.depot as usize].sensors;
        std::iter::successors(Some(id), |id| {
            let (own, earlier) = sensors[..=usize::from(id.sensor)].split_last().filter(|it| it.0.added > 0)?;
            let sensor = earlier.iter().rposition(|it| it.retired == Some(own.added) && it.name == own.name)?;
            Some(ExcursionId { sensor: sensor as SensorNo, ..*id })
        })
    }

    /// How the excursions have ended that begin as this run does, under other rules of the same name.
    fn ends_of_twins(&self, id: ExcursionId) -> Vec<Option<(Time, bool)>> {
        self.twins(id, self.is_previewed(id.depot, id.rule)).map(|it| it.1).collect()
    }

    pub(super) fn twins_of(&self, id: ExcursionId) -> impl Iterator<Item = ExcursionId> {
        self.twins(id, self.is_previewed(id.depot, id.rule)).map(|it| it.0)
    }

    /// Until its depot has looked back, a run may have begun sooner than it says.
    fn is_previewed(&self, depot: DepotId, rule: RuleId) -> bool {
        self.catalog.rules.get(rule).is_some_and(|it| it.terms.born > self.cursor(depot).looked_back())
    }

    /// The ids and ends of those. If the run `may_be_older`, also of any that its start is within.
    fn twins(&self, id: ExcursionId, may_be_older: bool) -> impl Iterator<Item = (ExcursionId, Option<(Time, bool)>)> {
        let name = self.catalog.rules.get(id.rule).map(|rule| &rule.name);
        let twins = self
            .namesakes(id)
            .flat_map(|id| self.excursions.of_same_run(id).chain(self.excursions.widened_to(id)))
            .filter(move |(other, it)| {
                it.start(*other) == id.start
                    && !it.is_withdrawn()
                    && Some(&self.excursions.rule(other.rule).name) == name
            });
        let around = name.filter(|_| may_be_older).into_iter().flat_map(move |name| {
            self.namesakes(id).flat_map(|id| self.excursions.around(id, name, self.cursor(id.depot).broke_at))
        });
        let twins = twins.chain(around.filter_map(|id| Some((id, self.excursions.get(id)?))));
        twins.map(|(id, twin)| (id, twin.end.map(|end| (end, twin.is_cut))))
    }

    /// Takes a run that has just been confirmed. [`State::review_repeats`] must follow.
    pub(super) fn list_or_hold(&mut self, id: ExcursionId, run: Repeat) {
        let is_previewed = self.is_previewed(id.depot, id.rule);
        // Its next event may move its start, as it does when a depot first tells restored roots of the id that it had.
        let has_twin = self.twins(run.place(id), is_previewed || !self.is_as_release_0_4).next().is_some();
        match self.excursions.get(id) {
            Some(_) => {}
            None if !has_twin => self.list_repeat(id, run),
            None => self.excursions.hold(id, run),
        }
    }

    /// Takes a run that is over. It is left for the end of the report if it `may_change` within that, or if its explanation matters.
    pub(super) fn list_ended_run(&mut self, run: EndedRepeat, may_change: bool, ended: &mut EndedRepeats) {
        match may_change || !self.twins_paging_otherwise(run.1.place(run.0), run.2).is_empty() {
            true => ended.push(run),
            false => self.list_unless_repeat(run),
        }
    }

    /// Returns whether the event is of a repeat. It tells of no reading from `limit` on.
    pub(super) fn follow_repeat(
        &mut self,
        (depot, numbers): (DepotId, &[SensorNo]),
        event: ExcursionEvent,
        limit: Time,
        ended: &mut EndedRepeats,
    ) -> bool {
        let ExcursionEvent { rule, stage, extremes, .. } = event;
        let repeat = numbers.iter().find_map(|&no| Some((no, *self.excursions.repeats.get(&(depot, no, rule))?)));
        let Some((sensor, repeat)) = repeat.filter(|it| it.1.start < limit) else { return false };
        let id = ExcursionId { start: repeat.start, depot, sensor, rule };
        let extremes = extremes.into_iter().fold(repeat.extremes, Extremes::merge);
        let start = if let Stage::Confirmed(start) | Stage::Found { start, .. } = stage { start } else { id.start };
        let widened_to =
            Some(start).filter(|&start| start < repeat.widened_to.unwrap_or(id.start)).or(repeat.widened_to);
        let explained_until = repeat.explained_until.filter(|_| widened_to == repeat.widened_to);
        let repeat = Repeat { extremes, widened_to, explained_until, ..repeat };
        if let Stage::Ended(end) | Stage::Cut(end) = stage {
            self.excursions.repeats.remove(&(depot, sensor, rule));
            ended.push((id, repeat, end.max(id.start), stage == Stage::Cut(end)));
        } else {
            self.excursions.hold(id, repeat);
        }
        true
    }

    /// Lists a run that is over, unless it is listed just so under another rule of its name.
    pub(super) fn list_unless_repeat(&mut self, (id, repeat, end, is_cut): EndedRepeat) {
        if self.ends_of_twins(repeat.place(id)).contains(&Some((end, is_cut))) {
            self.page_twins_as(repeat.place(id), repeat.explained_until, end);
        } else if is_cut || !self.merge_repeat(id, repeat, RunEnd::At(end)) {
            self.list_ended_excursion(id, repeat, end, is_cut);
        }
    }

    /// Whether a run that is cut at `end` is listed that far under another rule. A twin whose start may yet move is no proof of that, once
    /// its own start is final.
    fn goes_on_as_twin(&self, id: ExcursionId, end: Time) -> bool {
        let is_previewed = |rule| self.is_previewed(id.depot, rule);
        let is_proof = |rule| !is_previewed(rule) || is_previewed(id.rule) || self.is_as_release_0_4;
        let mut twins = self.twins(id, is_previewed(id.rule));
        // Release 0.4.0 took any cut twin for the run, and the ids that it gave rest on that.
        let reaches = |own| own >= end || self.is_as_release_0_4;
        twins.any(|(twin, ending)| is_proof(twin.rule) && ending.is_none_or(|(own, is_cut)| is_cut && reaches(own)))
    }

    /// Call once a report's events have been taken, and what it has overtaken has been cut. It lists the repeats that are other runs.
    pub(super) fn review_repeats(&mut self, (depot, relabels): (DepotId, &Relabels), ended: Vec<EndedRepeat>) {
        let mut held = self.excursions.take_repeats(depot);
        // A run's ordinals go by the order of the edits, however its log is cut into reports.
        let is_in_order = !self.is_as_release_0_4;
        let turn = |id: ExcursionId| is_in_order.then_some(id.rule);
        held.sort_by_key(|it| turn(it.0));
        let mut ended = ended.into_iter().sorted_by_key(|it| turn(it.0)).peekable();
        for (id, repeat) in held {
            ended.peeking_take_while(|it| turn(it.0) <= turn(id)).for_each(|it| self.list_unless_repeat(it));
            let twins = self.ends_of_twins(repeat.place(id));
            match self.cut_at(repeat.place(id), relabels) {
                None if twins.contains(&None) => self.excursions.hold(id, repeat),
                None if self.merge_repeat(id, repeat, RunEnd::Open) => {}
                None => self.list_repeat(id, repeat),
                // As far as it was followed, it was the listed run.
                Some(own) if self.goes_on_as_twin(repeat.place(id), own) => {
                    self.page_twins_as(repeat.place(id), repeat.explained_until, own)
                }
                Some(end) => self.list_ended_excursion(id, repeat, end, true),
            }
        }
        ended.for_each(|repeat| self.list_unless_repeat(repeat));
    }
}
