//! Promise 8. The honest archive keeps 20 to 30 s behind.

use std::collections::HashMap;

use tiertrack_check::Ms;
use tiertrack_check::archive::{Archive, Holdings};
use tiertrack_check::violation::Kind::{self, Backward};

use crate::honest::{Run, at, covered, fleet};
use crate::{LAST, found};

const BROKEN: [Kind; 1] = [Kind::Archive];
const LATE: [Kind; 1] = [Kind::ArchiveLate];

pub fn with_archive(run: &mut Run) {
    for source in run.frames.iter_mut().flat_map(|frame| &mut frame.sources) {
        source.archived_to = source.covered_to.map(|to| to / 10_000 * 10_000 - 20_000);
    }
    let last = run.frames[LAST].sources.iter().map(|source| source.archived_to).collect();
    run.archive = Some(Archive { last, ..Archive::default() });
    for (depot, sent) in run.sent.iter_mut().enumerate() {
        let rows = covered(sent, at(130));
        let of_sensor = |&sensor: &usize| {
            let own = rows.iter().map(|row| row.1).filter(|reading| reading.sensor == sensor);
            (
                fleet().sensors[sensor].name().into(),
                own.map(|it| (it.time, (it.value * 1000.0).round() as i64)).collect(),
            )
        };
        let sensors = fleet().depots[depot].sensors.iter().map(of_sensor).collect();
        let mut holdings = Holdings { sensors, ..Holdings::default() };
        for (logged_at, reading, ..) in &rows {
            let name = fleet().sensors[reading.sensor].name().into();
            holdings.log_times.entry(name).or_default().insert(reading.time, *logged_at);
        }
        sent.archived = Some(holdings);
    }
}

fn doctored(doctor: impl FnOnce(&mut Run)) -> Vec<Kind> {
    found(|run| {
        with_archive(run);
        doctor(run);
    })
}

fn holdings(run: &mut Run, depot: usize) -> &mut Holdings {
    run.sent[depot].archived.as_mut().unwrap()
}

/// Every depot stays archived to the start until `second`.
fn stall(run: &mut Run, second: usize) {
    run.frames[20..second].iter_mut().flat_map(|it| &mut it.sources).for_each(|it| it.archived_to = Some(at(-10)));
}

#[test]
fn accepts_an_honest_archive() {
    assert_eq!(doctored(|_| {}), []);
}

#[test]
fn rejects_a_reading_that_is_missing_altered_or_repeated() {
    assert_eq!(doctored(|run| _ = holdings(run, 0).sensors[0].1.pop()), BROKEN);
    assert_eq!(doctored(|run| holdings(run, 0).sensors[0].1[7].1 += 1), BROKEN);
    assert_eq!(doctored(|run| holdings(run, 0).sensors[0].1.extend_from_within(7..8)), BROKEN);
    assert_eq!(doctored(|run| run.archive.as_mut().unwrap().was_awaited = true), LATE);
}

#[test]
fn rejects_a_reading_under_another_log_time_or_none() {
    let each =
        |run: &mut Run, change: fn(&mut HashMap<Ms, Ms>)| holdings(run, 0).log_times.values_mut().for_each(change);
    assert_eq!(doctored(|run| each(run, |times| times.values_mut().for_each(|time| *time += 1))), BROKEN);
    assert_eq!(doctored(|run| each(run, HashMap::clear)), BROKEN);
}

#[test]
fn rejects_a_reading_that_was_logged_but_never_counted() {
    let doctor = |run: &mut Run| {
        let uncovered = run.sent[3].batches[94].taken[0];
        holdings(run, 3).sensors[0].1.push((uncovered.time, (uncovered.value * 1000.0).round() as i64));
    };
    assert_eq!(doctored(doctor), BROKEN);
}

#[test]
fn a_lost_disk_excuses_no_reading_that_was_covered() {
    assert_eq!(doctored(|run| _ = holdings(run, 3).sensors[0].1.remove(90)), BROKEN);
}

#[test]
fn rejects_a_time_that_goes_back_or_passes_coverage() {
    assert_eq!(doctored(|run| run.frames[45].sources[0].archived_to = Some(at(0))), [Backward]);
    assert_eq!(doctored(|run| run.frames[LAST].sources[0].archived_to = Some(at(151))), BROKEN);
}

#[test]
fn an_outage_excuses_a_lag_for_a_tenth_of_its_backlog() {
    let after_outage = |second| {
        doctored(|run| {
            stall(run, second);
            run.archive.as_mut().unwrap().outages.push(at(5)..at(125));
        })
    };
    assert_eq!(doctored(|run| stall(run, 121)), []);
    assert_eq!(doctored(|run| stall(run, 124)), LATE);
    assert_eq!(after_outage(137), []);
    assert_eq!(after_outage(140), LATE);
    assert_eq!(doctored(|run| run.archive.as_mut().unwrap().outages.push(at(5)..at(125))), BROKEN);
}
