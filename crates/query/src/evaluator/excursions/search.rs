//! Finds the runs that are in progress at a log time, by going back through the log.

use std::io;

use super::{ExcursionFinder, Extremes, Run, Track, Unread, last_checkpoint};
use crate::evaluator::chains::{Chains, last_late};
use crate::{Floor, Gap, LONGEST_FOR, Log, Logged, Monitor, Numbered, Relabels, Time, Tip, is_gone};

#[derive(Clone, Debug)]
pub(in crate::evaluator) struct RunSearch {
    pub(super) finder: ExcursionFinder,
    /// The root has had no events from these tracks, so their runs have yet to be confirmed, however long they are.
    is_new: bool,
    /// By place among the tracks, for those that are searched for.
    progress: Vec<Option<Progress>>,
    chains: Chains,
}

#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    is_done: bool,
    /// The time of the last reading that was logged before the rule began.
    before_rule: Option<Time>,
    /// When its stay's last late reading was logged, and whether that was no sooner than some reading that has been seen.
    late_at: Option<Time>,
    has_late: bool,
}

impl RunSearch {
    /// For monitors that the root has had no events from. It looks back from where the first of them began, or from `time`.
    pub fn of_new(
        log: &dyn Log,
        (monitors, relabels): (&[Monitor], &Relabels),
        floor: Floor,
        time: Time,
    ) -> io::Result<RunSearch> {
        let finder = ExcursionFinder::blank(monitors, relabels, RunSearch::start_for(monitors, floor, time));
        RunSearch::of_places(log, floor, (0..finder.tracks.len()).collect(), finder, true)
    }

    pub(super) fn start_for(monitors: &[Monitor], floor: Floor, time: Time) -> Time {
        let since = monitors.iter().map(|monitor| monitor.terms.since.unwrap_or(-1)).min();
        since.map_or(time, |since| since.max(floor.logged_at).min(time))
    }

    pub(super) fn of_places(
        log: &dyn Log,
        floor: Floor,
        places: Vec<usize>,
        mut finder: ExcursionFinder,
        is_new: bool,
    ) -> io::Result<RunSearch> {
        let tip = match (!places.is_empty()).then(|| log.tip_at(finder.time)).transpose() {
            Err(error) if is_gone(&error) => {
                places.iter().for_each(|&place| finder.tracks[place].note_gap(true, is_new));
                Tip::default()
            }
            tip => tip?.unwrap_or_default(),
        };
        let (relabels, mut progress, mut wanted) = (&finder.relabels, vec![None; finder.tracks.len()], Vec::new());
        for place in places {
            let track = &finder.tracks[place];
            let late_at = last_late(relabels.stay(&track.sensor), &tip.facts.late);
            let newest = relabels.newest(track.sensor, &tip.last).map(|it| it.sensor).filter(|&no| track.follows(no));
            progress[place] = Some(Progress { late_at, is_done: newest.is_none(), ..Progress::default() });
            wanted.extend(newest);
        }
        let chains = Chains::new((relabels, floor), (&tip.last, &tip.facts.late), wanted);
        Ok(RunSearch { finder, is_new, progress, chains })
    }

    pub fn is_done(&self) -> bool {
        self.chains.is_done()
    }

    /// What it has found of the run of a track like this, and whether that is all of it.
    pub(super) fn run_so_far(&self, monitor: &Monitor, like: &Track) -> Option<(Option<Run>, bool)> {
        let is_like = |&place: &usize| self.finder.monitors[self.finder.tracks[place].monitor].rule == monitor.rule;
        let place =
            like.earlier.iter().chain([&like.sensor]).flat_map(|&no| self.finder.tracks.places_of(no)).find(is_like)?;
        let (track, is_done) =
            (&self.finder.tracks[place], self.is_done() || self.progress[place].is_some_and(|it| it.is_done));
        Some((track.run(), is_done && !track.has_met_gap))
    }

    /// Whether it has read far enough to tell which runs are excursions, though perhaps not where they began.
    pub fn has_decided(&self) -> bool {
        let is_short = |it: &Track| {
            it.run().is_none_or(|run| run.last.time - run.first.time < self.finder.monitors[it.monitor].terms.held_for)
        };
        let mut unfinished =
            self.finder.tracks.iter().zip(&self.progress).filter(|it| it.1.is_some_and(|it| !it.is_done));
        self.is_done() || !unfinished.any(|(track, _)| is_short(track))
    }

    /// What gaps have kept from it once it is done, and from a finder that goes on from there.
    pub fn unread(&self, gaps: &[Gap]) -> impl Iterator<Item = Unread> {
        let (start, floor) = (self.finder.time, self.chains.floor().logged_at);
        gaps.iter().filter(move |gap| gap.to > floor).flat_map(move |&gap| {
            let stopped = self.finder.tracks.iter().filter(move |it| it.has_met_gap || gap.to > start);
            let rule = |track: &Track| self.finder.monitors[track.monitor].rule;
            stopped.map(move |it| Unread { gap, sensor: it.sensor, rule: rule(it), from: start })
        })
    }

    /// As [`Chains::follow`].
    pub fn step(&mut self, log: &dyn Log, aim: u64) -> io::Result<u64> {
        let RunSearch { finder, is_new, progress, chains } = self;
        let checkpoint = last_checkpoint(finder.time);
        chains.follow(log, aim, |reading: Numbered, before: Option<Option<Numbered>>| {
            let before = before.map(|it| it.map(|it| it.logged));
            let mut go_on = false;
            for place in finder.places_in_stay(reading.sensor) {
                let Some(progress) = progress[place].as_mut().filter(|it| !it.is_done) else { continue };
                let track = &mut finder.tracks[place];
                let monitor = &finder.monitors[track.monitor];
                progress.has_late |= progress.late_at >= Some(reading.logged_at);
                progress.is_done = !track.extend_back(monitor, reading, before, checkpoint, *is_new);
                // An excursion starts at most a day before the rule, and its extremes must be of no earlier reading.
                if Some(reading.logged_at) <= monitor.terms.since
                    && *progress.before_rule.get_or_insert(reading.time) - reading.time >= LONGEST_FOR
                    && !progress.is_done
                {
                    (progress.is_done, track.is_in_doubt) = (true, false);
                }
                go_on |= !progress.is_done;
            }
            go_on
        })
    }

    /// Call once it is done.
    pub fn finish(self) -> ExcursionFinder {
        let RunSearch { mut finder, is_new, progress, .. } = self;
        for (track, progress) in finder.tracks.iter_mut().zip(progress).filter(|(_, it)| it.is_some() && !is_new) {
            if let Some(run) = &mut track.run {
                track.is_in_doubt |= progress.is_some_and(|it| it.has_late);
                run.is_confirmed =
                    run.confirmed_at(&finder.monitors[track.monitor], track.sensor, finder.time).is_some();
            }
        }
        finder
    }
}

impl Track {
    /// Adds the reading before those that have been seen, and returns whether the one before that is needed too.
    /// `before` is its `previous`, or `None` if the log no longer has that.
    pub(super) fn extend_back(
        &mut self,
        monitor: &Monitor,
        Numbered { sensor, logged: reading }: Numbered,
        before: Option<Option<Logged>>,
        checkpoint: Time,
        new: bool,
    ) -> bool {
        if !self.follows(sensor) {
            return false;
        } else if before.is_none() && monitor.predicate.reads_previous() {
            self.note_gap(true, new);
            return false;
        }
        if !monitor.predicate.holds(reading, before.flatten()) {
            return false;
        }
        self.logged_as = self.run().and(self.logged_as).or(Some(sensor));
        let run = self.run.get_or_insert_with(|| Run::of(reading).into());
        let first = Logged { logged_at: run.first.logged_at.min(reading.logged_at), ..reading };
        (run.first, run.extremes) = (first, run.extremes.merge(Extremes::of(reading.value)));
        let length = run.last.time - reading.time;
        let is_enough = if new || !run.is_covered(monitor) {
            length >= LONGEST_FOR
        } else {
            length >= monitor.terms.held_for && reading.logged_at <= checkpoint
        };
        self.note_gap(!is_enough && before.is_none(), new);
        !is_enough
    }

    fn note_gap(&mut self, has_met_gap: bool, is_new: bool) {
        (self.has_met_gap, self.is_in_doubt) = (has_met_gap, has_met_gap && !is_new);
    }
}
