//! One query over a period.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use tiertrack_archive::{Findings, Need, Scanner, Stretch, Subject};
use tiertrack_query::{Every, Field, OneOff, Tally, Time, Zone};

use crate::{Error, Result};

/// Rows are kept until the last depot has been read. This many take under a gigabyte with one aggregate.
const MOST_ROWS: usize = 5_000_000;

pub struct Question<'a> {
    pub sql: &'a str,
    pub period: Range<Time>,
    /// Without it, the period is one window.
    pub every: Option<Every>,
    pub zone: Zone,
}

pub struct Answer {
    query: OneOff,
    /// By window, and then by group.
    tallies: BTreeMap<Option<Time>, HashMap<Arc<[String]>, Tally>>,
    pub findings: Findings,
}

/// Only readings that were logged under what it `may_see` count, even as another's `previous`. `progress` is told the fraction of the work that is done.
pub async fn ask(
    scanner: &Scanner,
    question: &Question<'_>,
    may_see: impl Fn(&Subject) -> bool + Sync,
    mut progress: impl FnMut(f64),
) -> Result<Answer> {
    let query = OneOff::parse(question.sql, &scanner.labels(), question.zone).map_err(Error::Refused)?;
    let need = |subject: &Subject| match query.contribution(|column| subject.text(column)).filter(|_| may_see(subject))
    {
        Some(contribution) if contribution.reads_previous() => Need::Previous,
        Some(_) => Need::Readings,
        None => Need::Nothing,
    };
    let (mut tallies, mut rows) = (BTreeMap::<_, HashMap<_, Tally>>::new(), 0);
    if question.every.is_none() && !query.is_grouped() {
        tallies.entry(None).or_default().insert(Arc::default(), query.blank());
    }
    let scan = scanner.scan(question.period.clone(), need, |wave, done| {
        let found: Vec<_> = wave
            .into_par_iter()
            .filter(|it| may_see(&it.subject))
            .map(|it| tally(&query, question.every, &it, &may_see))
            .collect();
        for (window, group, tally) in found.into_iter().flatten() {
            let row = tallies.entry(window).or_default().entry(group).or_insert_with(|| {
                rows += 1;
                query.blank()
            });
            row.add(tally);
        }
        progress(done);
        (rows <= MOST_ROWS).then_some(()).ok_or_else(too_many_rows)
    });
    let findings = scan.await?;
    Ok(Answer { query, tallies, findings })
}

fn too_many_rows() -> Error {
    Error::Refused(format!(
        "the answer has over {MOST_ROWS} rows; ask about a shorter period, use a longer --every, or use `export parquet`"
    ))
}

fn tally(
    query: &OneOff,
    every: Option<Every>,
    stretch: &Stretch,
    may_see: impl Fn(&Subject) -> bool,
) -> Vec<(Option<Time>, Arc<[String]>, Tally)> {
    let Some(contribution) = query.contribution(|column| stretch.subject.text(column)) else { return Vec::new() };
    let (group, mut found) = (Arc::<[String]>::from(contribution.group.clone()), Vec::new());
    let is_of_group = |earlier: &Arc<Subject>| {
        may_see(earlier) && query.group_of(|column| earlier.text(column)) == contribution.group
    };
    let previous = stretch.previous.filter(|_| stretch.previous_subject.as_ref().is_none_or(is_of_group));
    let (mut previous, mut rest) = (previous, &stretch.points[..]);
    while let Some(first) = rest.first() {
        let (window, end) = every.map(|every| (every.start_of(first.time), every.end_of(first.time))).unzip();
        let (own, later) = rest.split_at(rest.partition_point(|point| end.is_none_or(|end| point.time < end)));
        found.extend(query.tally(&contribution, previous, own).map(|tally| (window, group.clone(), tally)));
        (previous, rest) = (own.last().copied(), later);
    }
    found
}

impl Answer {
    /// One for each selected item.
    pub fn headings(&self) -> impl Iterator<Item = &str> {
        self.query.headings()
    }

    /// Each with its window's start. They are in order of window, then of any `ORDER BY`, and then of group. A `LIMIT` is for each window.
    pub fn rows(&self) -> impl Iterator<Item = (Option<Time>, Vec<Field<'_>>)> {
        self.tallies.iter().flat_map(|(&window, groups)| {
            let mut groups = Vec::from_iter(groups.iter().map(|(group, tally)| (&group[..], tally)));
            groups.sort_unstable_by_key(|it| it.0);
            self.query.rows(groups.into_iter()).into_iter().map(move |row| (window, row))
        })
    }
}
