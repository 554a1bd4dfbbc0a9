//! Follows a depot's rules through its log apart from any report, in slices of bounded work.
//!
//! A rule that is new to it is looked back for and brought up to the present by itself, so the others are not held up meanwhile.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use super::{Events, ExcursionEvent, ExcursionFinder, Extremes, RunSearch, explain};
use crate::{Floor, Layout, Log, Logged, Monitor, RuleId, SensorNo, Time};

pub struct Follower {
    layout: Arc<Layout>,
    floor: Floor,
    finder: ExcursionFinder,
    newcomers: Option<Newcomers>,
    has_met_gap: bool,
}

/// The rules that have yet to reach the others.
enum Newcomers {
    LookingBack(RunSearch),
    CatchingUp(ExcursionFinder),
}

impl Follower {
    /// One that has had all the events of these `rules` up to `time`. Of the others it finds no run that ended by `earliest`.
    pub fn at(
        log: &dyn Log,
        (layout, rules): (&Arc<Layout>, &BTreeSet<RuleId>),
        floor: Floor,
        (earliest, time): (Time, Time),
        known: Option<&Follower>,
    ) -> io::Result<Follower> {
        let (old, new): (Vec<Monitor>, Vec<_>) =
            layout.monitors.iter().cloned().partition(|monitor| rules.contains(&monitor.rule));
        let (relabels, known) = (layout.relabels(), known.map(|it| &it.finder));
        let finder = ExcursionFinder::at(log, (&old, &relabels), floor, time, known.as_slice())?;
        let search = |since: Time| {
            let finder = ExcursionFinder::blank(&new, &relabels, since.max(earliest).max(floor.logged_at).min(time));
            RunSearch::of_places(log, floor, (0..finder.tracks.len()).collect(), finder, true)
        };
        let search = new.iter().map(|monitor| monitor.terms.since.unwrap_or(-1)).min().map(search).transpose()?;
        Ok(Follower {
            layout: layout.clone(),
            floor,
            finder,
            newcomers: search.map(Newcomers::LookingBack),
            has_met_gap: false,
        })
    }

    pub fn is_of(&self, layout: &Arc<Layout>) -> bool {
        Arc::ptr_eq(&self.layout, layout)
    }

    pub fn time(&self) -> Time {
        self.finder.time
    }

    /// The rules whose events up to its time have all been given.
    pub fn rules(&self) -> BTreeSet<RuleId> {
        self.finder.rules()
    }

    pub fn has_newcomers(&self) -> bool {
        self.newcomers.is_some()
    }

    /// Whether it has found a run that may have begun in a gap of the log, since this was last asked.
    pub fn take_met_gap(&mut self) -> bool {
        std::mem::take(&mut self.has_met_gap)
    }

    /// The first reading and the extremes of a sensor's run in progress, however short that is.
    pub fn run_of(&self, rule: RuleId, sensor: SensorNo) -> Option<(Logged, Extremes)> {
        let tracks = self.finder.places_in_stay(sensor).into_iter().map(|place| &self.finder.tracks[place]);
        let mut own = tracks.filter(|it| self.finder.monitors[it.monitor].rule == rule && it.follows(sensor));
        own.next()?.run().map(|run| (run.first, run.extremes))
    }

    /// Has it tell of the next reading that fails a rule, since an excursion is open that it may not have found itself.
    pub fn expect_end(&mut self, rule: RuleId, sensor: SensorNo) {
        let monitors = &self.finder.monitors;
        let mut places = self.finder.places_in_stay(sensor);
        places.retain(|place| monitors[self.finder.tracks[*place].monitor].rule == rule);
        places.into_iter().for_each(|place| self.finder.tracks[place].is_in_doubt = true);
    }

    /// Moves towards `to` by about so many readings at `most`. Returns the events, and how many it read. After an error it must be dropped.
    pub fn advance(&mut self, log: &dyn Log, to: Time, most: u64) -> io::Result<(Vec<ExcursionEvent>, u64)> {
        let (Follower { layout, floor, finder, newcomers, has_met_gap }, mut all) = (self, Vec::new());
        let mut step = |finder: &mut ExcursionFinder, to: Time| {
            let (after, mut events) = (finder.time, Events::default());
            let read = finder.advance(log, *floor, to, most, &mut events)?;
            let (explained, rules) =
                (explain(log, (layout, &finder.relabels), (after, finder.time), &events.list)?, finder.rules());
            all.extend(
                events.into_list().into_iter().chain(explained.into_iter().filter(|it| rules.contains(&it.rule))),
            );
            io::Result::Ok(read)
        };
        let mut read = step(finder, to)?;
        if let Some(Newcomers::LookingBack(search)) = newcomers {
            read += search.step(log, most)?;
        }
        *newcomers = match newcomers.take() {
            Some(Newcomers::LookingBack(search)) if search.is_done() => {
                *has_met_gap |= search.finder.has_met_gap();
                Some(Newcomers::CatchingUp(search.finish()))
            }
            other => other,
        };
        if let Some(Newcomers::CatchingUp(behind)) = newcomers {
            read += step(behind, finder.time)?;
            if behind.time >= finder.time {
                let rules = (&layout.monitors[..], &finder.relabels);
                *finder = ExcursionFinder::at(log, rules, *floor, finder.time, &[finder, behind])?;
                *newcomers = None;
            }
        }
        Ok((all, read))
    }
}

impl ExcursionFinder {
    fn rules(&self) -> BTreeSet<RuleId> {
        self.monitors.iter().map(|monitor| monitor.rule).collect()
    }
}
