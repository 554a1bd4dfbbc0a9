//! How a list of excursions takes a restatement: "between these times the runs are exactly these". The roots' list and a depot's own both
//! do it here, so they agree.
//!
//! **An excursion belongs to the reading whose time is in its id,** its anchor. So a note stays with the readings that its author saw,
//! and whatever else is split off is a new excursion, which pages.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{ExcursionEvent, Extent, Extremes, RunEnd, Spells, Stage, Withdrawal};
use crate::{Millis, RuleId, SensorNo, Time};

/// What a restated run's own readings show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    /// It is an excursion.
    Sure,
    /// It is one only by its longest step between readings, which the rest of a backlog may fill in. Its page can wait a little.
    Thin,
    /// It is one if any of it is listed: it is from before its rule, or has lasted only by log time.
    IfListed,
    /// It is too short, unless an excursion that is listed goes on from it beyond the stretch, or was listed under a shorter `for`.
    IfLonger,
    /// It is thin and open, and is short by so many seconds without that step. Readings in order prove it by then, and restate nothing.
    ThinBy(u16),
}

impl Proof {
    /// For an open run that is this much too short without its longest step.
    pub(super) fn thin_by(millis: Millis) -> Proof {
        Proof::ThinBy(u16::try_from(millis.unsigned_abs().div_ceil(1000)).unwrap_or(u16::MAX))
    }

    /// The longest that there is cause to wait for, if it is thin.
    fn shortfall(self) -> Option<Millis> {
        match self {
            Proof::Thin => Some(Millis::MAX),
            Proof::ThinBy(seconds) => Some(1000 * Millis::from(seconds)),
            Proof::Sure | Proof::IfListed | Proof::IfLonger => None,
        }
    }
}

/// A [`Stage::Restated`], and the runs that follow it.
#[derive(Clone, Debug)]
pub struct Restatement {
    pub heading: ExcursionEvent,
    pub range: Range<Time>,
    is_split: bool,
    pub runs: Vec<ToldRun>,
}

#[derive(Clone, Copy, Debug)]
pub struct ToldRun {
    pub sensor: SensorNo,
    pub start: Time,
    pub end: RunEnd,
    proof: Proof,
    extremes: Option<Extremes>,
}

/// An excursion that a restatement may bear on.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub rule: RuleId,
    pub anchor: Time,
    pub extent: Extent,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Listed,
    /// Under an earlier version of the rule, whose `for` was shorter. That no run is told for it proves nothing.
    ListedMoreReadily,
    /// Nobody has seen its id.
    Unlisted,
}

/// A run that is an excursion.
#[derive(Clone, Copy, Debug)]
pub struct Placed {
    pub sensor: SensorNo,
    pub extent: Extent,
    /// If it is thin, the longest that its page has cause to wait.
    pub thin_by: Option<Millis>,
    /// The place of the candidate that it has gone to, unless it is new.
    pub holder: Option<usize>,
    /// That was listed, and not withdrawn.
    pub was_listed: bool,
}

/// An event, or all those of a restatement.
pub enum News {
    Event(ExcursionEvent),
    Restatement(Restatement),
    /// A [`Stage::Likewise`], and what it stands for.
    Spells(ExcursionEvent, Spells),
}

impl News {
    pub fn first(&self) -> &ExcursionEvent {
        match self {
            News::Event(event) | News::Spells(event, _) | News::Restatement(Restatement { heading: event, .. }) => {
                event
            }
        }
    }

    pub fn of(events: impl IntoIterator<Item = ExcursionEvent>) -> Vec<News> {
        let mut all = Vec::new();
        for event @ ExcursionEvent { rule, sensor, at, stage, extremes } in events {
            match (stage, all.last_mut()) {
                (Stage::Restated { from, to, is_split }, _) => all.push(News::Restatement(Restatement {
                    heading: event,
                    range: from..to,
                    is_split,
                    runs: Vec::new(),
                })),
                (Stage::Run { start, end, proof }, Some(News::Restatement(it)))
                    if (it.heading.rule, it.heading.at) == (rule, at) && it.has_room_for(start, end) =>
                {
                    it.runs.push(ToldRun { sensor, start, end, proof, extremes })
                }
                (Stage::Likewise(_), Some(News::Spells(last, spells)))
                    if (last.rule, last.at, last.stage) == (rule, at, stage) =>
                {
                    let spells = spells.clone();
                    all.push(News::Spells(event, spells))
                }
                (Stage::Likewise(count), _) => {
                    if let Some((sensor, spells)) = Spells::take_last(&mut all, event, count as usize) {
                        all.extend(
                            [ExcursionEvent { sensor, ..event }, event].map(|it| News::Spells(it, spells.clone())),
                        );
                    }
                }
                // No depot sends one by itself.
                (Stage::Run { .. }, _) => {}
                _ => all.push(News::Event(event)),
            }
        }
        all
    }
}

impl Restatement {
    /// For a run that is found in order, and holds the anchor of an excursion that was withdrawn. It says nothing of any other.
    pub fn of_one_run(event: ExcursionEvent, start: Time, end: RunEnd) -> Restatement {
        let run = ToldRun { sensor: event.sensor, start, end, proof: Proof::Sure, extremes: event.extremes };
        Restatement { heading: event, range: start..end.limit(), is_split: false, runs: vec![run] }
    }

    fn has_room_for(&self, start: Time, end: RunEnd) -> bool {
        let from = self.runs.last().map_or(self.range.start, |last| last.end.limit());
        from <= start && start < end.limit() && end.limit() <= self.range.end
    }

    /// The times of all the anchors that it may bear on, given the excursions that overlap it.
    pub fn reach(&self, overlapping: impl Iterator<Item = Extent>) -> Range<Time> {
        overlapping.fold(self.range.clone(), |all, it| all.start.min(it.start)..all.end.max(it.limit()))
    }

    /// Changes the extents of the candidates, which are in order of their anchors, and returns the runs that are excursions.
    pub fn restate(&self, candidates: &mut [Candidate]) -> Vec<Placed> {
        let mut old = Vec::from_iter(candidates.iter().map(|it| it.extent).filter(|it| it.withdrawn.is_none()));
        old.sort_by_key(|it| (it.start, it.is_cut));
        let (mut placed, mut is_held) = (Vec::new(), vec![false; candidates.len()]);
        for run in &self.runs {
            let counted = self.extent_of(run, &old);
            let Some(mut extent) = counted.or_else(|| run.under_a_shorter_for(candidates)) else { continue };
            let limit = extent.limit().max(run.end.limit());
            let held = [extent.start, limit].map(|time| candidates.partition_point(|it| it.anchor < time));
            // No depot follows an earlier version of the rule any more, so none would end what that had open.
            let is_over = extent.end.is_some() && !extent.is_cut;
            let may_hold = |it: &Candidate| match counted {
                Some(_) => it.rule == self.heading.rule || is_over,
                None => it.standing == Standing::ListedMoreReadily,
            };
            let rank = |it: &Candidate| (it.extent.withdrawn.is_some(), it.extent.end.is_some(), it.is_unlisted());
            let holder =
                (held[0]..held[1]).filter(|&at| may_hold(&candidates[at])).min_by_key(|&at| rank(&candidates[at]));
            let own = holder.map(|at| candidates[at]);
            if extent.is_cut && own.is_some_and(|it| it.extent.is_cut) {
                // A change of fleet has cut it already, and sooner than the next reading does. An old image's readings may follow that cut.
                let reached = candidates[held[0]..held[1]].iter().map(|it| it.extent.limit()).max();
                extent.end = extent.end.min(reached).max(Some(extent.start));
            }
            extent.is_imported = own.is_some_and(|it| it.extent.is_imported);
            let id = own.map_or((self.heading.rule, extent.start), |it| (it.rule, it.anchor));
            for at in held[0]..held[1] {
                is_held[at] = true;
                match holder == Some(at) {
                    true => candidates[at].extent = extent,
                    false => candidates[at].withdraw(Some(id)),
                }
            }
            let was_listed = own.is_some_and(|it| it.extent.withdrawn.is_none() && !it.is_unlisted());
            placed.push(Placed { sensor: run.sensor, extent, thin_by: run.proof.shortfall(), holder, was_listed });
        }
        candidates.iter_mut().zip(is_held).filter(|it| !it.1).for_each(|it| it.0.give_up(&self.range));
        placed
    }

    /// With what the list knows of it beyond the stretch, if it is an excursion.
    fn extent_of(&self, run: &ToldRun, old: &[Extent]) -> Option<Extent> {
        let at = |time: Time| old.iter().find(|it| it.overlaps(time, time + 1));
        let earlier =
            (run.start == self.range.start).then(|| at(run.start)).flatten().filter(|it| it.start < run.start);
        let last = self.range.end - 1;
        let later = (run.end == RunEnd::After(last)).then(|| at(last)).flatten();
        let from = |time: Time| &old[old.partition_point(|it| it.start < time)..];
        let counts = match run.proof {
            Proof::Sure | Proof::Thin | Proof::ThinBy(_) => true,
            Proof::IfListed => {
                let place = old.len() - from(run.start).len();
                old.iter().skip(place.saturating_sub(1)).take(2).any(|it| it.overlaps(run.start, run.end.limit()))
            }
            Proof::IfLonger => earlier.or(later).is_some(),
        };
        let beyond = || earlier.into_iter().chain(later);
        let extremes = beyond().map(|it| it.extremes).chain(run.extremes).reduce(Extremes::merge).filter(|_| counts)?;
        let mut extent = Extent::of_run(earlier.map_or(run.start, |it| it.start), run.end, extremes);
        if let Some(later) = later {
            (extent.end, extent.is_cut) = (later.end, later.is_cut);
        }
        extent.has_only_bounds = beyond().any(|it| it.has_only_bounds || self.is_split);
        // The step tells of any other start that is explained.
        extent.explained_until =
            from(extent.start).first().filter(|it| it.start == extent.start).and_then(|it| it.explained_until);
        Some(extent)
    }
}

impl ToldRun {
    /// A run that is too short for its rule still corrects the excursion that an earlier version has for it.
    fn under_a_shorter_for(&self, candidates: &[Candidate]) -> Option<Extent> {
        let RunEnd::At(end) = self.end else { return None };
        let held = candidates[candidates.partition_point(|it| it.anchor < self.start)..].iter();
        let old = held.take_while(|it| it.anchor < end).find(|it| it.standing == Standing::ListedMoreReadily)?.extent;
        let explained_until = old.explained_until.filter(|_| old.start == self.start);
        Some(Extent { explained_until, ..Extent::of_run(self.start, self.end, self.extremes?) })
    }
}

impl Candidate {
    fn is_unlisted(&self) -> bool {
        self.standing == Standing::Unlisted
    }

    fn withdraw(&mut self, joined_to: Option<(RuleId, Time)>) {
        let withdrawn = Some(Withdrawal { joined_to });
        let (start, end) = (self.anchor, Some(self.anchor));
        self.extent = Extent { start, end, is_cut: false, explained_until: None, withdrawn, ..self.extent };
    }

    /// No run in this range holds its anchor. It reaches beyond the range only if an earlier release had listed it too long.
    fn give_up(&mut self, range: &Range<Time>) {
        let is_trimmed = !self.extent.is_cut && self.extent.overlaps(range.start, range.end);
        if self.standing == Standing::ListedMoreReadily {
            return;
        }
        if range.contains(&self.anchor) {
            self.withdraw(None);
        } else if is_trimmed && self.anchor < range.start {
            (self.extent.end, self.extent.has_only_bounds) = (Some(range.start), true);
        } else if is_trimmed {
            (self.extent.start, self.extent.explained_until, self.extent.has_only_bounds) = (range.end, None, true);
        }
    }
}
