//! One query's rows at rest, against the distinct readings.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tiertrack_protocol::answers::Answer;
use tiertrack_query::Time;

use super::stays::{Row, Stay, Stays};
use crate::question::{Aggregate, Question, Tally};

/// By window and labels, what each reading gives to the aggregate.
type Terms = BTreeMap<(Option<Time>, BTreeMap<String, String>), Vec<i64>>;

/// Sliding rows and rankings are made of the same cells as other rows, and [`crate::rows`] checks how.
pub fn check(question: &Question, answer: &Answer, stays: &Stays) -> Result<()> {
    if question.over.is_some() || question.ranking.is_some() {
        return Ok(());
    }
    let all = terms(question, stays);
    let is_whole = |row: &&tiertrack_protocol::answers::Row| match row.window {
        Some(_) => row.settled,
        None => !row.held && row.coverage.is_empty(),
    };
    for row in answer.rows.iter().filter(is_whole) {
        let terms = all.get(&(row.window, (*row.group).clone())).into_iter().flatten().copied();
        let truth = question.result(terms.clone().map(Tally::of).fold(Tally::EMPTY, Tally::and), terms);
        let is_exact = row.settled && !matches!(question.aggregate, Aggregate::Percentile(_));
        let is_right = match (truth, if is_exact { row.value.zip(row.value) } else { row.low.zip(row.high) }) {
            (Some(truth), Some((low, high))) => (low - truth).max(truth - high) <= 1e-6 + truth.abs() * 1e-15,
            (truth, shown) => truth.is_none() && shown.is_none(),
        };
        ensure!(is_right, "a row is not that of the distinct readings: {truth:?}, but {row:?}");
    }
    Ok(())
}

fn terms(question: &Question, stays: &Stays) -> Terms {
    let mut all = Terms::new();
    for (_, stay) in stays.iter() {
        let rows = if question.every.is_some() { &stay.rows[..] } else { latest(question, stay) };
        for rows in rows.chunk_by(|a, b| std::ptr::eq(a.sensor, b.sensor) && window(question, a) == window(question, b))
        {
            let Some(values) = question.group_of(rows[0].labels()) else { continue };
            let group = question.group_by.iter().map(|column| column.name().to_owned()).zip(values).collect();
            let terms = rows.iter().filter_map(|row| question.gives(row.labels(), row.reading, row.previous));
            all.entry((window(question, &rows[0]), group)).or_default().extend(terms);
        }
    }
    all
}

fn window(question: &Question, row: &Row) -> Option<Time> {
    question.every.map(|every| row.reading.time / every * every)
}

/// A stay's row in the table `latest`, if it has one that has held for as long as the question asks.
fn latest<'a, 'b>(question: &Question, stay: &'a Stay<'b>) -> &'a [Row<'b>] {
    let last = &stay.rows[stay.rows.len() - 1];
    let passes = |row: &&Row| question.passes(last.labels(), row.reading.value, row.previous.map(|it| it.value));
    let mut run = stay.rows.iter().rev().take_while(passes);
    let has_held = run.any(|first| last.reading.time - first.reading.time >= question.held_for.unwrap_or(0));
    // "The sensor is out of `latest` until it has a newer reading."
    if has_held && last.sensor.retired_in.is_none() { std::slice::from_ref(last) } else { &[] }
}

#[cfg(test)]
mod tests {
    use std::cmp::Ordering;

    use super::super::stays::tests::{roster, stays};
    use super::*;
    use crate::action::Action;
    use crate::question::Condition;

    fn values(question: &Question, stays: &Stays) -> Vec<(Option<Time>, Vec<i64>)> {
        terms(question, stays).into_iter().map(|((window, _), terms)| (window, terms)).collect()
    }

    fn plain(aggregate: Aggregate, condition: Option<Condition>) -> Question {
        Question { aggregate, condition, group_by: Vec::new(), ..Question::dear(0) }
    }

    #[test]
    fn a_late_reading_changes_the_terms_of_the_one_after_it() {
        let roster = roster(&[]);
        let opens =
            Condition::And(Box::new([Condition::Value(Ordering::Equal, 1), Condition::Previous(Ordering::Equal, 0)]));
        let (openings, elapsed) = (plain(Aggregate::Count, Some(opens)), plain(Aggregate::Elapsed, None));
        let log = [(0, 0, 2, 0), (0, 0, 14, 1), (0, 0, 8, 1)];
        assert_eq!(values(&openings, &stays(&roster, &log[..2])), [(Some(0), vec![]), (Some(10_000), vec![1000])]);
        assert_eq!(values(&openings, &stays(&roster, &log)), [(Some(0), vec![1000]), (Some(10_000), vec![])]);
        assert_eq!(values(&elapsed, &stays(&roster, &log)), [(Some(0), vec![6000]), (Some(10_000), vec![6000])]);
    }

    #[test]
    fn latest_is_the_newest_by_time_and_waits_for_a_newer_one_after_a_relabel() {
        let roster = roster(&[Action::Relabel { depot: 0, sensor: 0 }]);
        let question = Question { every: None, ..plain(Aggregate::Sum, None) };
        let log = [(1, 0, 20, 5), (1, 0, 10, 7), (0, 0, 20, 1), (0, 1, 10, 2), (0, 1, 30, 3)];
        assert_eq!(values(&question, &stays(&roster, &log[..4])), [(None, vec![5000])]);
        assert_eq!(values(&question, &stays(&roster, &log)), [(None, vec![3000, 5000])]);
    }
}
