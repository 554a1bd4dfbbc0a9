//! One rule's excursions in one stay, against the true runs of its distinct readings.

use anyhow::{Result, ensure};
use tiertrack_query::Time;

use super::stays::{Row, Stay};
use crate::excursions::Rule;

/// An excursion, or a true run. It ends at the time of the first reading that fails.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Listed {
    pub start: Time,
    pub end: Option<Time>,
    pub is_cut: bool,
}

impl Listed {
    fn overlaps(self, other: Listed) -> bool {
        self.start < other.end.unwrap_or(Time::MAX) && other.start < self.end.unwrap_or(Time::MAX)
    }
}

pub fn check(rule: &Rule, stay: &Stay, mut listed: Vec<Listed>) -> Result<()> {
    listed.sort_by_key(|it| it.start);
    // A cut is dated by log time, which readings may be ahead of or behind.
    let uncut = Vec::from_iter(listed.iter().copied().filter(|it| !it.is_cut));
    let twins = uncut.windows(2).find(|pair| pair[0].overlaps(pair[1]));
    ensure!(twins.is_none(), "two excursions overlap: {twins:?}");

    let runs = true_runs(rule, stay);
    for &run in runs.iter().filter(|run| run.end.is_some() || stay.is_over() || stay.came_in_order()) {
        let is_listed = listed.iter().any(|it| it.overlaps(run) || it.start == run.start);
        ensure!(is_listed, "a true run is not listed: {run:?} among {listed:?}");
        ensure!(uncut.iter().filter(|it| it.overlaps(run)).count() <= 1, "a true run is listed twice: {run:?}");
    }
    // A period lets a run count by log times too, and a relabel may cut one. `crate::excursions` follows those.
    let has_period = stay.sensors.iter().flat_map(|it| &it.profiles).any(|it| it.1.period.is_some());
    if stay.came_in_order() && !has_period && stay.sensors.len() == 1 {
        let shown = listed.iter().map(|it| (it.start, it.end.filter(|_| !it.is_cut)));
        let is_exact = shown.eq(runs.iter().map(|it| (it.start, it.end)));
        ensure!(is_exact, "the excursions are not the true runs: {listed:?}, not {runs:?}");
    }
    Ok(())
}

/// Those that are long enough. "A relabel cuts a run only if the rule reads the changed label."
fn true_runs(rule: &Rule, stay: &Stay) -> Vec<Listed> {
    let holds = |row: &Row| {
        rule.condition.holds(row.labels(), row.reading.value, row.previous.map(|it| it.value)) == Some(true)
    };
    let (mut runs, mut passed) = (Vec::new(), 0);
    let is_one_run = |a: &Row, b: &Row| holds(a) == holds(b) && rule.condition.reads_alike(a.labels(), b.labels());
    for rows in stay.rows.chunk_by(is_one_run) {
        passed += rows.len();
        let (start, last) = (rows[0].reading.time, rows[rows.len() - 1].reading.time);
        if holds(&rows[0]) && last - start >= rule.held_for {
            runs.push(Listed { start, end: stay.rows.get(passed).map(|next| next.reading.time), is_cut: false });
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use std::cmp::Ordering;

    use super::super::stays::tests::{roster, stays};
    use super::*;
    use crate::question::Condition;

    /// The kind of breach, if `listed` is one for readings at these seconds, which came in this order and are warm unless negative.
    fn judge(readings: &[Time], listed: &[(Time, Time)]) -> Option<String> {
        let rule = Rule { condition: Condition::Value(Ordering::Greater, 0), held_for: 10_000 };
        let (roster, log) = (roster(&[]), Vec::from_iter(readings.iter().map(|&it| (0, 0, it.abs(), it.signum()))));
        let listed = listed.iter().map(|it| Listed { start: 1000 * it.0, end: Some(1000 * it.1), is_cut: false });
        let verdict = check(&rule, stays(&roster, &log).iter().next().unwrap().1, listed.collect());
        verdict.err().map(|error| error.to_string().split(':').next().unwrap().to_owned())
    }

    #[test]
    fn readings_in_order_give_exactly_the_true_runs() {
        let readings = [10, 15, 20, -25, 30, -35];
        assert_eq!(judge(&readings, &[(10, 25)]), None);
        assert_eq!(judge(&readings, &[]).unwrap(), "a true run is not listed");
        assert_eq!(judge(&readings, &[(15, 25)]).unwrap(), "the excursions are not the true runs");
        assert_eq!(judge(&readings, &[(10, 25), (30, 35)]).unwrap(), "the excursions are not the true runs");
    }

    #[test]
    fn a_late_reading_adds_or_widens_and_never_splits() {
        assert_eq!(judge(&[-30, 20, 10], &[]).unwrap(), "a true run is not listed");
        assert_eq!(judge(&[10, 20, -30, -15], &[(10, 30)]), None);
        assert_eq!(judge(&[20, 30, -40, 5], &[(20, 40)]), None);
        assert_eq!(judge(&[20, 30, -40, 5, 15], &[(5, 20), (20, 40)]).unwrap(), "a true run is listed twice");
        assert_eq!(judge(&[20, 30, -40, 5], &[(5, 40), (20, 40)]).unwrap(), "two excursions overlap");
    }
}
