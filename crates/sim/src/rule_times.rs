//! Where a rule may begin and end in a depot's log, by true time.
//!
//! "A rule lists every run that is confirmed from its `since` to its end, in true time, to 2 s, whatever any depot's clock says. It may
//! also list runs from outside that, by as far as their depot's coverage then trailed."
//!
//! [`super::excursions`] demands exactly the runs of one stretch of each log. That stretch begins at the depot's coverage when the rule
//! was made, which is before all that is promised and no further back than is allowed. The depot says where it ends, and that is checked here.

use anyhow::{Result, ensure};
use tiertrack_query::{Millis, Time};

use super::clock::{HOUR, Instant};
use super::truth::DepotTruth;

const TOLERANCE: Millis = 2000;

/// How far a depot's periods had run at an edit. They stop when it hears of its retirement, which cuts every run.
#[derive(Clone, Copy, Default)]
pub struct Reached {
    pub at: Instant,
    /// Its log time then, if it was running.
    pub log_time: Option<Time>,
}

/// What was true at one depot when a rule ended.
#[derive(Clone, Copy)]
pub struct RuleEnd {
    at: Instant,
    reached: Reached,
    /// When it had last logged a reading, and on which disk. Another disk knows nothing of that.
    logged_by: Option<(Time, usize)>,
    pub cursors_reported: usize,
    /// When it was first covered past that moment with the rule still in force, and the disk that reported that. A disk that takes
    /// over has yet to hear, and nobody can date what it has logged meanwhile: see `docs/known-issues/limits.md`.
    overran_at: Option<(Instant, usize)>,
}

/// The number of a depot's disk, unless another machine may speak for it.
fn only_disk(truth: &DepotTruth) -> Option<usize> {
    (!truth.events.was_cloned).then_some(truth.events.disk_faults)
}

impl RuleEnd {
    /// It ends `at` an instant that is no earlier than the present.
    pub fn new(at: Instant, truth: &DepotTruth, reached: Reached) -> RuleEnd {
        let logged_by = truth.events.last_logged_at.zip(only_disk(truth));
        RuleEnd { at, reached, logged_by, cursors_reported: truth.reports().len(), overran_at: None }
    }

    /// No run is owed that begins after this, though its depot has yet to hear.
    pub fn surely_at(self) -> Instant {
        self.at + TOLERANCE
    }

    /// For restored roots, which have yet to cover that moment.
    pub fn again(self) -> RuleEnd {
        RuleEnd { overran_at: None, ..self }
    }

    /// Call whenever the depot has been covered `to` a later time under the rule.
    pub fn check_step(&mut self, now: Instant, truth: &DepotTruth, to: Time) -> Result<()> {
        let Some(last) = truth.facts.iter().map(|fact| fact.logged).rfind(|it| it.logged_at <= to) else {
            return Ok(());
        };
        self.overran_at.take_if(|(_, disk)| *disk != truth.speaker);
        let is_trailing = self.overran_at.is_none_or(|(at, _)| last.at <= at + TOLERANCE);
        ensure!(is_trailing, "a rule outlasts its end: {last:?} is under it, and it ended at {}", self.at);
        self.overran_at = self.overran_at.or((last.at > self.at + TOLERANCE).then_some((now, truth.speaker)));
        Ok(())
    }

    /// Call when the rule has ended at `until` in the depot's log.
    pub fn check_place(&self, truth: &DepotTruth, until: Time, has_periods: bool) -> Result<()> {
        let Some((logged_by, _)) = self.logged_by.filter(|it| only_disk(truth) == Some(it.1)) else { return Ok(()) };
        // A period confirms a run by log time alone. A restart can take that back as far as the last reading.
        let has_restarted = truth.events.starts.last().is_some_and(|start| start.0 > self.reached.at - TOLERANCE);
        // So does a start with a clock that is over 25 hours fast, until something is logged by it.
        let is_firm = |time: &Time| *time <= logged_by + 25 * HOUR;
        let reached = self.reached.log_time.filter(|time| !has_restarted && has_periods && is_firm(time));
        let reached = reached.map(|time| time - TOLERANCE);
        let least = reached.map_or(logged_by, |time| time.max(logged_by));
        ensure!(until >= least, "a rule ends too early: at {until}, and not {least}");
        Ok(())
    }
}
