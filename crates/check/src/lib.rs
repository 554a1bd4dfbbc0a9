//! Checks what clients sent and got back against the contract's promises.
//!
//! The checker knows the system only through its fleet files and its HTTP API, and shares no type and no line of
//! aggregation with it, so that one misreading of the contract cannot hide in both. It works in two passes:
//!
//! 1. While the system runs, an [`Observer`] sees every answer. It checks at once whatever needs only the answers
//!    (nothing moves backward, rows agree with their sources) and boils the rest down to a small [`Watched`] record.
//! 2. Afterwards, [`judge`] sets that record beside what the depots acknowledged and the list of faults. That is when
//!    counts, silent sensors, progress and the value of every kept row are checked, with SQLite as the truth.

mod answering;
pub mod api;
pub mod archive;
mod clocks;
pub mod copies;
pub mod corrections;
pub mod epochs;
pub mod excursions;
pub mod faults;
pub mod fleet;
pub mod history;
mod holes;
pub mod losses;
mod moves;
pub mod observer;
pub mod questions;
mod ranking;
pub mod record;
mod rows;
pub mod sent;
pub mod snapshots;
mod sources;
pub mod throttling;
pub mod timing;
mod truth;
pub mod uptake;
mod view;
pub mod violation;
mod witness;

use std::ops::Range;
use std::sync::Mutex;

use anyhow::Result;
use rayon::prelude::*;

use faults::Faults;
use fleet::Fleet;
use history::History;
pub use observer::Observer;
use questions::Question;
use record::{Answered, Watched};
use sent::Sent;
use throttling::{Excuses, Ingress};
use timing::{RecoveryFrom, Timing};
use violation::{Kind, Violations};
use witness::Witness;

/// A Unix time, or a length of time, in milliseconds.
pub type Ms = i64;

/// How long a source may go without confirming in before it must be shown as stale, unless the fleet says otherwise.
const STALE_AFTER: Ms = 10_000;
/// How far a depot's log time may be from the true time.
pub const LOG_TIME_SLACK: Ms = 250;
/// How long a depot must have had a path before the system owes it progress.
pub const GRACE: Ms = 30_000;
/// A clock may be wrong by years, but a time that the system gives may not be wrong by more than this.
const WORST_TIME_ERROR: Ms = 7 * 86_400_000;
/// The fewest snapshots whose every row a run must check.
const LEAST_SNAPSHOTS: usize = 20;

/// What [`judge`] found.
pub struct Verdict {
    pub violations: Violations,
    pub rows_checked: usize,
    pub snapshots_checked: usize,
    pub snapshots_during_faults: usize,
    /// Answers given while every depot was owed progress and nothing waived it, when all of promise 6 applies.
    pub answers_while_well: usize,
    pub readings: u64,
    pub timing: Timing,
    pub excuses: Excuses,
    pub excursions: excursions::Outcome,
    pub archive: archive::Outcome,
    pub copies: copies::Outcome,
    /// For each depot, when it had over an hour of readings to report.
    pub backlogs: Vec<Vec<Range<Ms>>>,
}

/// Checks a finished run. `sent` gives what one depot acknowledged; only one depot per thread is in memory at a time.
pub fn judge(
    fleet: &Fleet,
    watched: &Watched,
    faults: &Faults,
    ingress: &Ingress,
    recovery_from: RecoveryFrom,
    sent: impl Fn(usize) -> Sent + Sync,
) -> Result<Verdict> {
    let questions = Question::compile_all(fleet, &watched.definitions)?;
    let truth = truth::Truth::new(fleet, &questions, watched);
    let excursions = Mutex::new(excursions::Outcome::default());
    let archived = Mutex::new(archive::Outcome::default());
    let copied = Mutex::new(copies::Outcome::default());
    let moved = Mutex::new(moves::Moved::default());
    let check_depot = |depot: usize| -> Result<_> {
        let mut found = Violations::default();
        let sent = &sent(depot);
        let history = &History::of(fleet, depot, sent, watched, faults, &mut found);
        truth.add(depot, history)?;
        if sent.inferred {
            sources::check_lost(fleet, depot, history, watched, &mut found);
            return Ok((found, 0, Timing::default(), Excuses::default(), Vec::new()));
        }
        if !fleet.corrections.is_empty() {
            moved.lock().expect("no thread panicked").add(&Witness { fleet, depot, sent, watched, faults }, history);
        }
        let of_depot = watched.excursions.check_depot(fleet, depot, history, faults, &mut found)?;
        excursions.lock().expect("no thread panicked").merge(of_depot);
        let of_depot = archive::check(fleet, depot, history, sent.archived.as_ref(), watched, &mut found);
        archived.lock().expect("no thread panicked").merge(of_depot);
        let of_depot = copies::check(fleet, depot, watched, faults, &mut found);
        copied.lock().expect("no thread panicked").merge(of_depot);
        let backlogs = throttling::backlogs(history, &watched.depots[depot]);
        sources::check(fleet, depot, (history, sent), watched, faults, (ingress, &backlogs), &mut found);
        let timing = match fleet.depots[depot].leeway() {
            0 => Timing::of_depot(depot, history, watched, faults, recovery_from, !backlogs.is_empty()),
            _ => Timing::default(),
        };
        Ok((found, history.readings(), timing, Excuses::of_depot(fleet, depot, watched, faults, ingress), backlogs))
    };
    let by_depot: Vec<_> = (0..fleet.depots.len()).into_par_iter().map(check_depot).collect::<Result<_>>()?;

    let mut verdict = Verdict {
        violations: watched.violations.clone(),
        rows_checked: watched.snapshots.iter().map(|snapshot| snapshot.rows.len()).sum(),
        snapshots_checked: watched.snapshots.len(),
        snapshots_during_faults: watched.snapshots.iter().filter(|snapshot| faults.disturb(snapshot.moment)).count(),
        answers_while_well: 0,
        readings: 0,
        timing: Timing::default(),
        excuses: Excuses::default(),
        excursions: excursions.into_inner().expect("no thread panicked"),
        archive: archived.into_inner().expect("no thread panicked"),
        copies: copied.into_inner().expect("no thread panicked"),
        backlogs: Vec::new(),
    };
    for (found, readings, timing, excuses, backlogs) in by_depot {
        verdict.violations.merge(found);
        verdict.readings += readings;
        verdict.timing.merge(timing);
        verdict.excuses = verdict.excuses + excuses;
        verdict.backlogs.push(backlogs);
    }
    for (snapshot, truths) in watched.snapshots.iter().zip(truth.finish()) {
        rows::check_values(&questions, snapshot, &truths, &mut verdict.violations);
        ranking::check(&questions, snapshot, &truths.ranked, &mut verdict.violations);
    }
    moved.into_inner().expect("no thread panicked").check(fleet, &watched.moved_at, &mut verdict.violations);
    throttling::check_neighbours(fleet, watched, faults, ingress, &verdict.backlogs, &mut verdict.violations);
    epochs::check(watched, faults, &mut verdict.violations);
    let backlogs = verdict.backlogs.concat();
    let is_waived = |answer: &Answered| ingress.waives(answer) || ingress.drains(&backlogs, answer.moment);
    verdict.answers_while_well =
        rows::check_while_well(&questions, watched, faults, is_waived, &mut verdict.violations);
    verdict.violations.merge(watched.excursions.check_lists(fleet, watched.end));
    answering::check(watched, faults, &mut verdict.violations);
    clocks::check_answers(watched, faults, &mut verdict.violations);
    match watched.snapshots.last() {
        Some(last) if watched.closed => rows::check_settled(&questions, last, watched.end, &mut verdict.violations),
        _ => verdict.violations.add(Kind::Progress, watched.end, || "no closing answer came".into()),
    }
    if verdict.snapshots_checked < LEAST_SNAPSHOTS {
        let count = verdict.snapshots_checked;
        verdict.violations.add(Kind::Progress, watched.end, || format!("only {count} snapshots could be taken"));
    }
    Ok(verdict)
}
