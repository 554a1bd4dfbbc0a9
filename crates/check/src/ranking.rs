//! What a ranking promises beyond its rows' own bounds: that it is whole, in order, and leaves out nothing much better.

use std::collections::{BTreeSet, HashMap};

use super::api;
use super::questions::Question;
use super::record::{Key, Snapshot};
use super::rows::TOLERANCE;
use super::truth::Piece;
use super::violation::{Kind, Violations};

#[derive(Clone, Copy, Debug)]
pub struct Ranking {
    pub limit: usize,
    /// 1 if the greatest comes first, and otherwise -1.
    pub sign: f64,
}

impl Ranking {
    /// Splits a query into its text up to any `ORDER BY`, and what that asks for.
    pub(super) fn split(sql: &str) -> anyhow::Result<(&str, Option<Ranking>)> {
        let capitals = sql.to_ascii_uppercase();
        let (Some(order), Some(limit)) = (capitals.rfind(" ORDER BY "), capitals.rfind(" LIMIT ")) else {
            return Ok((sql, None));
        };
        let sign = if capitals[..limit].ends_with(" DESC") { 1.0 } else { -1.0 };
        Ok((&sql[..order], Some(Ranking { limit: sql[limit + " LIMIT ".len()..].parse()?, sign })))
    }

    /// What is wrong with its rows whatever the truth is.
    pub(super) fn flaw_on_its_face(self, rows: &[api::Row]) -> Option<&'static str> {
        if rows.len() > self.limit || rows.iter().map(|row| &row.group).collect::<BTreeSet<_>>().len() < rows.len() {
            Some("has too many rows")
        } else if rows.iter().any(|row| row.value.is_none()) {
            Some("has a null row")
        } else if !rows.is_sorted_by_key(|row| row.value.map(|value| -self.sign * value)) {
            Some("is out of order")
        } else if rows.iter().any(|row| row.coverage != rows[0].coverage) {
            Some("has rows that differ in coverage")
        } else {
            None
        }
    }
}

/// `truths` has every group of each ranking that states its coverage.
pub fn check(questions: &[Question], snapshot: &Snapshot, truths: &HashMap<Key, Piece>, found: &mut Violations) {
    for query in truths.keys().map(|key| key.query).collect::<BTreeSet<_>>() {
        let (question, rows) = (&questions[query as usize], snapshot.rows_of(query));
        let Some(Ranking { limit, sign }) = question.ranking else { continue };
        let merit = |group| {
            let piece = truths.get(&Key { query, group, window: None }).cloned().unwrap_or_default();
            Some((group, sign * piece.value(question.aggregate)?))
        };
        let mut merits: Vec<(u32, f64)> = (0..question.groups.len() as u32).filter_map(merit).collect();
        merits.sort_by(|a, b| b.1.total_cmp(&a.1));
        let Some(&(best_left_out, its_merit)) = merits.iter().find(|it| rows.iter().all(|row| row.0.group != it.0))
        else {
            continue;
        };
        let mut complain = |flaw: String| {
            found.add(Kind::Bound, snapshot.moment, || {
                format!("{} is left out, {flaw}", question.describe(best_left_out, None))
            });
        };
        if rows.len() < limit {
            complain(format!("of only {} rows", rows.len()));
        }
        for (key, row) in rows {
            let Some((_, listed)) = merit(key.group) else { continue };
            if its_merit - listed > 2.0 * question.definition.within.of(0.0) + TOLERANCE {
                complain(format!("and beats {} by {}", question.describe(key.group, None), its_merit - listed));
            } else if row.certain == Some(true) && merits.get(limit - 1).is_some_and(|last| last.1 > listed + TOLERANCE)
            {
                complain(format!("and {} is wrongly certain of its place", question.describe(key.group, None)));
            }
        }
    }
}
