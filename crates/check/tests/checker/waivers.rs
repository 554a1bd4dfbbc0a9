//! `throttled` and backlogs waive promise 6 only while ingress is as high as the contract says.

use std::ops::Range;

use tiertrack_check::sent::Reading;
use tiertrack_check::violation::Kind::{self, Progress};

use crate::honest::{Run, at};
use crate::{HONEST, found};

/// Leaves d2 stale from 46 s to 61 s with no fault to explain it, while ingress is at `percent` of the limit in `seconds`.
fn stale_with_ingress(run: &mut Run, seconds: Range<usize>, percent: u64) {
    run.outages.remove(0);
    run.ingress.fill(0);
    run.ingress[seconds].fill(percent);
}

fn throttle(run: &mut Run) {
    run.frames.iter_mut().for_each(|frame| frame.throttled = Some(vec!["h1".into()]));
}

fn found_throttled(seconds: Range<usize>, percent: u64) -> Vec<Kind> {
    found(|run| {
        stale_with_ingress(run, seconds, percent);
        throttle(run);
    })
}

/// Makes one reading that the depot logged in this second that many minutes old.
fn backdate(run: &mut Run, depot: usize, second: usize, minutes: i64) {
    let Reading { time, .. } = &mut run.sent[depot].batches[second].taken[0];
    *time -= minutes * 60_000;
}

/// Backdating takes a reading out of its window, so values are then wrong. Only progress is of interest.
fn breaks_progress(doctor: impl FnOnce(&mut Run)) -> bool {
    found(doctor).contains(&Progress)
}

#[test]
fn throttling_excuses_nothing_below_three_quarters_of_the_limit() {
    assert_eq!([75, 74].map(|percent| found_throttled(0..150, percent)), [vec![], vec![Progress]]);
}

#[test]
fn ten_busy_seconds_excuse_throttling_for_twenty_more() {
    assert_eq!(found_throttled(31..41, 75), []);
    assert_eq!(found_throttled(30..40, 75), [Progress], "d2 is still stale at 61 s");
    assert_eq!(found_throttled(37..47, 75), [Progress], "d2 is already stale at 46 s");
}

#[test]
fn a_busy_minute_excuses_throttling_although_its_last_seconds_were_quiet() {
    assert_eq!([450, 440].map(|percent| found_throttled(0..10, percent)), [vec![], vec![Progress]]);
}

#[test]
fn throttling_that_excuses_nothing_is_counted_and_leaves_rows_to_be_checked() {
    let mut run = HONEST.clone();
    throttle(&mut run);
    let verdict = run.judge();
    assert!(verdict.excuses.waived > 0 && verdict.excuses.unfounded == verdict.excuses.waived);
    assert_eq!(verdict.answers_while_well, HONEST.judge().answers_while_well);

    let unsettled_at = |percent| {
        found(|run| {
            throttle(run);
            run.ingress.fill(percent);
            run.rows("mean", 130..=135).for_each(|row| row.settled = false);
        })
    };
    assert_eq!([75, 74].map(unsettled_at), [vec![], vec![Progress]]);
}

#[test]
fn a_depot_with_over_an_hour_to_report_may_be_stale_while_ingress_is_at_half_the_limit() {
    let breaks = |(minutes, percent)| {
        breaks_progress(|run| {
            stale_with_ingress(run, 41..62, percent);
            backdate(run, 1, 39, minutes);
        })
    };
    assert_eq!([(61, 50), (61, 49), (59, 50)].map(breaks), [false, true, true]);
}

#[test]
fn no_other_depot_may_be_stale_for_a_backlog() {
    let breaks = |(seconds, has_backlog): (Range<usize>, bool)| {
        breaks_progress(|run| {
            stale_with_ingress(run, seconds, 200);
            throttle(run);
            if has_backlog {
                backdate(run, 0, 41, 61);
                assert_eq!(run.judge().backlogs[0].first(), Some(&(at(42)..at(42) + 1)));
            }
        })
    };
    assert!(!breaks((42..62, false)));
    assert!(breaks((42..62, true)));
    assert!(!breaks((30..62, true)), "ingress was at the limit before the backlog");
}
