//! Sets the rows of a kept snapshot beside their truth.

use super::faults::{Faults, clear_of};
use super::questions::{Aggregate, Question, Within};
use super::record::{Answered, Key, Row, Snapshot, Source, Watched};
use super::truth::Truths;
use super::violation::{Kind, Violations};
use super::{GRACE, LOG_TIME_SLACK, Ms, STALE_AFTER};

/// The contract's tolerance for comparing with SQLite.
pub const TOLERANCE: f64 = 1e-6;

pub fn check_values(questions: &[Question], snapshot: &Snapshot, truths: &Truths, found: &mut Violations) {
    for ((key, row), truth) in snapshot.rows.iter().zip(&truths.rows) {
        let (question, truth) = (&questions[key.query as usize], truths.ranked.get(key).unwrap_or(truth));
        let is_exact = row.settled && !matches!(question.aggregate, Aggregate::Percentile(_));
        let (truth, within) = (truth.value(question.aggregate), question.definition.within);
        let flaw = if row.superseded {
            passes_proved_end(row, truth, question.aggregate).then_some("has the truth beyond its proved end")
        } else {
            flaw(row, truth, within, is_exact)
        };
        if let Some(flaw) = flaw {
            found.add(Kind::Bound, snapshot.moment, || {
                let Row { value, low, high, covered_to, .. } = row;
                format!(
                    "{} {flaw}: truth {truth:?}, value {value:?} in {low:?}..{high:?}, {within:?}, \
                     covered to {covered_to:?} with {} held; {}",
                    question.describe(key.group, key.window),
                    row.coverage.len(),
                    question.definition.sql,
                )
            });
        }
    }
}

fn passes_proved_end(row: &Row, truth: Option<f64>, aggregate: Aggregate) -> bool {
    truth.is_some_and(|truth| match aggregate {
        Aggregate::Max => row.high.is_none_or(|high| truth > high + TOLERANCE),
        _ => row.low.is_none_or(|low| truth < low - TOLERANCE),
    })
}

fn flaw(row: &Row, truth: Option<f64>, within: Within, is_exact: bool) -> Option<&'static str> {
    let (truth, value, low, high) = match (truth, row.value, row.low, row.high) {
        (Some(truth), Some(value), Some(low), Some(high)) => (truth, value, low, high),
        (None, None, None, None) => return None,
        _ => return Some("mixes null and numbers"),
    };
    let error = (value - truth).abs() - TOLERANCE;
    if error > within.of(truth) {
        Some("is outside its bound")
    } else if is_exact && error > 0.0 {
        Some("is settled but not exact")
    } else if truth < low - TOLERANCE || truth > high + TOLERANCE {
        Some("has the truth outside low..high")
    } else {
        None
    }
}

/// What is wrong with a row whatever the truth is. This needs no database, so every answer is held to it.
pub fn flaw_on_its_face(question: &Question, key: &Key, row: &Row) -> Option<&'static str> {
    let end = key.window.zip(question.tumbles_every()).map(|(start, every)| start + every);
    if row.settled && (end.is_none() || row.covered_to < end) {
        return Some("is settled before it is covered");
    }
    if row.superseded {
        let unproved = if question.aggregate == Aggregate::Max { row.low } else { row.high };
        return (!question.can_be_superseded() || row.settled || unproved.is_some()).then_some("is wrongly superseded");
    }
    let (value, low, high) = match (row.value, row.low, row.high) {
        (Some(value), Some(low), Some(high)) => (value, low, high),
        (None, None, None) if !matches!(question.aggregate, Aggregate::Count | Aggregate::Sum) => return None,
        _ => return Some("has null for a number"),
    };
    // A relative bound depends on the truth, which the root knows only to lie between `low` and `high`.
    let reach = match question.definition.within {
        Within::Absolute(bound) => bound,
        relative => relative.of(low.abs().max(high.abs())) + 0.001,
    };
    if low > high + TOLERANCE {
        Some("has low above high")
    } else if (value - low).abs().max((high - value).abs()) > reach + TOLERANCE {
        Some("has low..high wider than its bound")
    } else {
        None
    }
}

/// Whether a row is neither settled nor superseded, although its window ended over 10 s before `time`. One that was open at a break may never settle.
pub fn is_overdue(questions: &[Question], (key, row): (&Key, &Row), sources: &[Source], time: Ms) -> bool {
    let question = &questions[key.query as usize];
    let Some(window) = key.window.zip(question.tumbles_every()).map(|(start, every)| start..start + every) else {
        return false;
    };
    let broke_in_it = |&depot: &u32| sources[depot as usize].broke_at.is_some_and(|at| window.contains(&(at - 1)));
    !row.settled
        && !row.superseded
        && window.end <= time - STALE_AFTER
        && !question.sources(key.group).depots.iter().any(broke_in_it)
}

/// In the closing snapshot, which shows every window of the run, none may be overdue.
pub fn check_settled(questions: &[Question], closing: &Snapshot, load_end: Ms, found: &mut Violations) {
    for (key, row) in
        closing.rows.iter().filter(|(key, row)| is_overdue(questions, (key, row), &closing.sources, load_end))
    {
        let name = || questions[key.query as usize].describe(key.group, key.window);
        found.add(Kind::Progress, closing.moment, || {
            format!("{} never settled; covered to {:?}", name(), row.covered_to)
        });
    }
}

/// Only one root's closing snapshot is kept. Another's must be settled too, and be exact wherever that one is.
pub fn check_closes_alike(questions: &[Question], kept: &Snapshot, other: &Snapshot, end: Ms, found: &mut Violations) {
    check_settled(questions, other, end, found);
    for (key, row) in other.rows.iter().filter(|(_, row)| row.settled) {
        let Ok(place) = kept.rows.binary_search_by_key(key, |entry| entry.0) else { continue };
        let (question, exact) = (&questions[key.query as usize], &kept.rows[place].1);
        let same_readings = |&depot: &u32| {
            let (theirs, ours) = (&kept.sources[depot as usize], &other.sources[depot as usize]);
            theirs.readings == ours.readings
        };
        let same_data =
            exact.coverage == row.coverage && question.groups[key.group as usize].depots.iter().all(same_readings);
        let alike = match (exact.value, row.value) {
            (Some(exact), Some(value)) => (exact - value).abs() <= 2.0 * TOLERANCE,
            (exact, value) => exact == value,
        };
        if exact.settled && same_data && !alike {
            let name = || question.describe(key.group, key.window);
            found.add(Kind::Bound, other.moment, || {
                format!("{} is settled at {:?} and at {:?}", name(), exact.value, row.value)
            });
        }
    }
}

/// In any answer for which all was well, no row may be overdue, or held for over 10 s. Returns how many there were.
pub fn check_while_well(
    questions: &[Question],
    watched: &Watched,
    faults: &Faults,
    is_waived: impl Fn(&Answered) -> bool,
    found: &mut Violations,
) -> usize {
    let jumps = watched.jumps();
    let all_is_well = |answer: &&Answered| {
        !is_waived(answer)
            && faults.all_are_owed(answer.moment)
            && clear_of(&jumps, answer.moment - GRACE, answer.moment)
    };
    let answers: Vec<_> = watched.answers.iter().filter(all_is_well).collect();
    for (time, key) in answers.iter().filter_map(|answer| Some((answer.moment, answer.unsettled?))) {
        let name = || questions[key.query as usize].describe(key.group, key.window);
        found.add(Kind::Progress, time, || format!("all is well, but {} is not settled", name()));
    }
    // Each depot's own check goes by the best that any client saw, so it misses one stream that stays behind. After a
    // wrong clock, though, a source may be ahead, and a row far behind it may still be current.
    let wrong_clocks = faults.outages.iter().filter(|(_, outage)| outage.fault.is_clock());
    let true_until = wrong_clocks.map(|(_, outage)| outage.from).min().unwrap_or(Ms::MAX);
    for answer in answers.iter().filter(|it| it.moment < true_until && it.held_by > STALE_AFTER + LOG_TIME_SLACK) {
        found.add(Kind::Progress, answer.moment, || format!("all is well, but a row is held by {} ms", answer.held_by));
    }
    answers.len()
}
