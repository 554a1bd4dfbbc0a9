//! Lists a new rule's excursions while its depot is still looking back for where they began.
//!
//! A run is an excursion as soon as the part that has been read is long enough, and the root can move its start later. So this follows
//! the rules forward from the first `since`, in step with the reports, and takes in what the look back has found so far.
//!
//! Nothing of it is saved. Each session tells of it all again, and so does the look back when it ends: see [`super::as_repeatable`].

use std::io;

use super::{Events, ExcursionEvent, ExcursionFinder, Run, RunSearch};
use crate::{Evaluator, Floor, Layout, Log, LookBack, Time, Version};

/// As many as a step of a catch-up reads.
const MOST_READ: u64 = 1_000_000;

#[derive(Debug)]
pub struct Preview {
    floor: Floor,
    /// The log time that the finder began at, knowing of no run.
    start: Time,
    finder: ExcursionFinder,
    /// Its own, if no look back is searching for all of its rules.
    search: Option<RunSearch>,
}

impl Preview {
    /// For the rules of `layout` that are later than `looked_back`.
    pub fn new(present: &Evaluator, layout: &Layout, looked_back: Version) -> Preview {
        let monitors = Vec::from_iter(layout.monitors.iter().filter(|it| it.terms.born > looked_back).cloned());
        let start = RunSearch::start_for(&monitors, present.floor, present.time);
        let finder = ExcursionFinder::blank(&monitors, &present.plan.relabels, start).begun_at(start);
        Preview { floor: present.floor, start, finder, search: None }
    }

    /// Whether [`Preview::search`] has read far enough to tell which runs are excursions.
    pub fn has_decided(&self) -> bool {
        self.finder.tracks.is_empty() || self.search.as_ref().is_some_and(RunSearch::has_decided)
    }

    /// Reads back about `aim` readings by itself, for rules whose look back has to wait.
    pub fn search(&mut self, log: &dyn Log, aim: u64) -> io::Result<()> {
        let rules = (&self.finder.monitors[..], &self.finder.relabels);
        let search = self.search.take().map_or_else(|| RunSearch::of_new(log, rules, self.floor, self.start), Ok)?;
        let search = self.search.insert(search);
        if search.is_done() { Ok(()) } else { search.step(log, aim).map(drop) }
    }

    pub fn advance(
        &mut self,
        log: &dyn Log,
        look_back: Option<&LookBack>,
        to: Time,
    ) -> io::Result<Vec<ExcursionEvent>> {
        // What follows a gap is told while that is being fetched. It then starts again where the look back does.
        let gap_end = log.gaps().iter().filter(|gap| gap.after < to).map(|gap| gap.to).max();
        // A look back that began before one of these rules was put may start after that rule does.
        let serves = |search: &&RunSearch| {
            let has = |rule| search.finder.monitors.iter().any(|it| it.rule == rule);
            search.finder.time <= self.start || self.finder.monitors.iter().all(|it| has(it.rule))
        };
        let search = self.search.as_ref().or(look_back.map(|it| &it.run_search).filter(serves));
        let search = search.filter(|it| gap_end <= Some(it.finder.time));
        let start = search.map(|it| it.finder.time).or(gap_end.filter(|&end| end > self.finder.time));
        if let Some(start) = start.filter(|&start| start != self.start) {
            (self.start, self.finder) = (start, self.finder.begun_at(start));
        }
        let (mut events, finder) = (Events::default(), &mut self.finder);
        if self.start <= to {
            search.into_iter().for_each(|search| finder.extend_runs(search));
            finder.advance(log, self.floor, to, MOST_READ, &mut events)?;
            search.into_iter().for_each(|search| finder.extend_runs(search));
            finder.finish(finder.time, &mut events);
        }
        Ok(events.into_list())
    }
}

impl ExcursionFinder {
    fn begun_at(&self, time: Time) -> ExcursionFinder {
        let mut finder = ExcursionFinder::blank(&self.monitors, &self.relabels, time);
        finder.tracks.iter_mut().for_each(|track| track.lacks_start = true);
        finder
    }

    /// Joins what a search has found before this finder's start to the runs that go on from there.
    fn extend_runs(&mut self, search: &RunSearch) {
        for track in self.tracks.iter_mut().filter(|track| track.is_unbroken) {
            let monitor = &self.monitors[track.monitor];
            let Some((earlier, is_whole)) = search.run_so_far(monitor, track) else { continue };
            track.lacks_start = !is_whole;
            let Some(earlier) = earlier else { continue };
            track.run = match track.run() {
                Some(run) if run.is_confirmed => continue,
                Some(run) => {
                    Some(Run { first: earlier.first, extremes: run.extremes.merge(earlier.extremes), ..run }.into())
                }
                None => Some(earlier.into()),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{MemoryLog, Monitor, Predicate, Reading, RuleTerms, Sensor, Stage};

    #[test]
    fn a_look_back_that_lacks_its_rule_does_not_move_its_start() {
        let mut log = MemoryLog::new();
        for time in [2000, 9000] {
            log.append(time, 1, &[Reading { sensor: 0, time, value: 1 }]).unwrap();
        }
        let monitor = Monitor {
            rule: 0,
            terms: RuleTerms { held_for: 5000, born: 2, since: Some(1000), ..RuleTerms::default() },
            predicate: Predicate::constant(true),
            is_periodic: false,
            uploads_every: None,
            sensors: vec![0],
            period_changes: Vec::new(),
            former_waits: Vec::new(),
        };
        let layout = |monitors| Layout::new(vec![Sensor::default()].into(), Vec::new(), Vec::new(), monitors);
        let earlier = Arc::new(layout(Vec::new()));
        let present = Evaluator::at(&log, earlier.clone(), Floor::NONE, 5000).unwrap();
        let look_back = LookBack::new(&log, &present, &earlier, 0).unwrap();
        let events = Preview::new(&present, &layout(vec![monitor]), 0).advance(&log, Some(&look_back), 10_000).unwrap();
        assert_eq!(Vec::from_iter(events.iter().map(|it| it.stage)), [Stage::Confirmed(2000)]);
    }
}
