//! Lists a new rule's excursions while its depot is still looking back for where they began.
//!
//! A run is an excursion as soon as the part that has been read is long enough, and the root can move its start later. So this follows
//! the rule forward from its `since`, in step with the reports, and takes in what the look back has found so far.
//!
//! Nothing of it is saved. Each session tells of it all again, and so does the look back when it ends: see [`as_repeatable`].

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::{Events, ExcursionEvent, ExcursionFinder, Run, RunEnd, RunSearch, Stage};
use crate::{Evaluator, Floor, Layout, Log, LookBack, Monitor, Time, Version};

/// As many as a step of a catch-up reads.
const MOST_READ: u64 = 1_000_000;

#[derive(Debug)]
pub struct Preview {
    floor: Floor,
    /// By the log time that each began at.
    finders: BTreeMap<Time, ExcursionFinder>,
}

impl Preview {
    /// For the rules of `layout` that are later than `looked_back`.
    pub fn new(present: &Evaluator, layout: &Layout, looked_back: Version) -> Preview {
        let (floor, relabels) = (present.floor, &present.plan.relabels);
        let start = |it: &Monitor| it.terms.since.unwrap_or(-1).max(floor.logged_at).min(present.time);
        let monitors = layout.monitors.iter().filter(|it| it.terms.born > looked_back);
        let finder = |time| {
            let own = Vec::from_iter(monitors.clone().filter(|it| start(it) == time).cloned());
            (time, ExcursionFinder::blank(&own, relabels, time))
        };
        Preview { floor, finders: BTreeSet::from_iter(monitors.clone().map(start)).into_iter().map(finder).collect() }
    }

    pub fn advance(
        &mut self,
        log: &dyn Log,
        look_back: Option<&LookBack>,
        to: Time,
    ) -> io::Result<Vec<ExcursionEvent>> {
        let (mut events, gaps) = (Events::default(), log.gaps());
        for (&start, finder) in &mut self.finders {
            let search = look_back.map(|it| &it.run_search).filter(|it| it.finder.time == start);
            if !gaps.iter().any(|gap| gap.to > finder.time) {
                search.into_iter().for_each(|search| finder.extend_runs(search));
                finder.advance(log, self.floor, to, MOST_READ, &mut events)?;
                search.into_iter().for_each(|search| finder.extend_runs(search));
                finder.finish(finder.time, &mut events);
            }
        }
        Ok(events.into_list())
    }
}

impl ExcursionFinder {
    /// Joins what a search has found before this finder's start to the runs that go on from there.
    fn extend_runs(&mut self, search: &RunSearch) {
        for track in self.tracks.iter_mut().filter(|track| track.is_unbroken) {
            let monitor = &self.monitors[track.monitor];
            let Some((earlier, is_whole)) = search.run_so_far(monitor, track) else { continue };
            let is_long = earlier.last.time - earlier.first.time >= monitor.terms.held_for;
            track.run = match track.run {
                Some(run) if run.is_confirmed => continue,
                Some(run) => Some(Run { first: earlier.first, extremes: run.extremes.merge(earlier.extremes), ..run }),
                // A short part of a run could pass for one that had yet to be confirmed when the rule began.
                None => (is_whole || is_long).then_some(earlier),
            };
        }
    }
}

/// Rewrites events so that the root may have had any of them already, with later starts: each run is [found](Stage::Found) whole, and
/// so merges only with itself. `track` names the run that an event is of.
pub fn as_repeatable<K: Ord>(events: Vec<ExcursionEvent>, track: impl Fn(&ExcursionEvent) -> K) -> Vec<ExcursionEvent> {
    let (mut list, mut open) = (Vec::<ExcursionEvent>::new(), BTreeMap::<K, Vec<usize>>::new());
    let lasts = BTreeMap::from_iter(events.iter().map(&track).zip(0..));
    for (mut event, no) in events.into_iter().zip(0_usize..) {
        let (places, is_continuing) = (open.entry(track(&event)).or_default(), event.stage == Stage::Continuing);
        let end = match event.stage {
            Stage::Confirmed(start) | Stage::Found { start, end: RunEnd::Open } => {
                event.stage = Stage::Found { start, end: RunEnd::Open };
                places.push(list.len());
                None
            }
            Stage::Ended(time) => Some(RunEnd::At(time)),
            Stage::Cut(time) => Some(RunEnd::Cut(time)),
            Stage::Continuing | Stage::Found { .. } => None,
        };
        if let Some(&place) = places.first().filter(|_| is_continuing || end.is_some()) {
            list[place].extremes =
                list[place].extremes.into_iter().chain(event.extremes).reduce(super::Extremes::merge);
            if is_continuing {
                continue;
            }
        }
        if let Some(end) = end {
            for place in places.drain(..) {
                if let Stage::Found { end: open, .. } = &mut list[place].stage {
                    *open = end;
                }
            }
        }
        // It names no reading, so the root would take it for news of whichever run it has open.
        if !is_continuing || lasts[&track(&event)] == no {
            list.push(event);
        }
    }
    list
}
