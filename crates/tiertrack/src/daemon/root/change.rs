//! The difference between two snapshots' answers, in a snapshot's own shape.
//!
//! A screen stays exact if it replaces rows by `query`, `window` and `group`, and obeys the added fields, which say what has gone.
//! They are left out when nothing has.

use std::collections::{BTreeSet, HashMap};

use serde::Serialize;
use tiertrack_protocol::answers::{Answer, Row};

/// The queries that a client asked for, or `None` for all.
pub type Names = Option<BTreeSet<String>>;

/// The last fields of a `change` event, or with nothing before it, of a snapshot.
#[derive(Serialize)]
pub struct Change<'a> {
    answers: Vec<AnswerChange<'a>>,
    /// Queries that no longer exist.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    deleted: Vec<&'a str>,
}

#[derive(Serialize)]
struct AnswerChange<'a> {
    query: &'a str,
    id: u32,
    since: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    over: Option<i64>,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    aliases: &'a [String],
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    ranked: bool,
    rows: Vec<&'a Row>,
    /// Forget this query's earlier rows: `rows` is all of them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    replaced: bool,
    /// Windows that are no longer shown.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    dropped_windows: Vec<i64>,
}

impl<'a> Change<'a> {
    pub fn between(old: &'a [Answer], new: &'a [Answer], names: &Names) -> Self {
        let selected = |answer: &&Answer| names.as_ref().is_none_or(|names| names.contains(&answer.query));
        let mut before: HashMap<&str, &Answer> =
            old.iter().filter(selected).map(|it| (it.query.as_str(), it)).collect();
        let answers = new.iter().filter(selected);
        let answers = answers.filter_map(|new| AnswerChange::between(before.remove(new.query.as_str()), new)).collect();
        let mut deleted: Vec<&str> = before.into_keys().collect();
        deleted.sort_unstable();
        Self { answers, deleted }
    }
}

impl<'a> AnswerChange<'a> {
    /// `None` if nothing differs.
    fn between(old: Option<&Answer>, new: &'a Answer) -> Option<Self> {
        let change = |rows, replaced, dropped_windows| {
            Some(Self {
                query: &new.query,
                id: new.id,
                since: new.since,
                over: new.over,
                aliases: &new.aliases,
                ranked: new.ranked,
                rows,
                replaced,
                dropped_windows,
            })
        };
        // A ranking's rows come and go, and their order matters, so any change replaces them all.
        let can_amend = |old: &&Answer| old.id == new.id && (!new.ranked || old.rows == new.rows);
        match old.filter(can_amend).and_then(|old| amendments(&old.rows, &new.rows)) {
            None => change(new.rows.iter().collect(), old.is_some(), Vec::new()),
            Some((rows, dropped)) if rows.is_empty() && dropped.is_empty() => None,
            Some((rows, dropped)) => change(rows, false, dropped),
        }
    }
}

/// The rows that differ and the windows that went. Groups keep their places within a window, so rows
/// are compared by place. `None` if a single row went, which only a replacement can say.
fn amendments<'a>(old: &[Row], new: &'a [Row]) -> Option<(Vec<&'a Row>, Vec<i64>)> {
    let same_window = |a: &Row, b: &Row| a.window == b.window;
    let mut before: HashMap<_, _> = old.chunk_by(same_window).map(|rows| (rows[0].window, rows)).collect();
    let mut differing = Vec::new();
    for rows in new.chunk_by(same_window) {
        let old = before.remove(&rows[0].window).unwrap_or_default();
        if old.len() > rows.len() || old.iter().zip(rows).any(|(old, new)| old.group != new.group) {
            return None;
        }
        differing.extend(rows.iter().enumerate().filter(|(at, row)| old.get(*at) != Some(row)).map(|(_, row)| row));
    }
    let mut dropped = before.into_keys().collect::<Option<Vec<i64>>>()?;
    dropped.sort_unstable();
    Some((differing, dropped))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn row(window: i64, region: &str, value: i64) -> Value {
        json!({"group": {"region": region}, "window": window, "value": value, "low": value, "high": value,
               "settled": false, "covered_to": 5, "stale_sources": 0, "coverage": {}})
    }

    fn answer(query: &str, id: u32, rows: &[Value]) -> Value {
        json!({"query": query, "id": id, "since": null, "rows": rows})
    }

    fn snapshot(answers: &[Value]) -> Value {
        json!({"answers": answers})
    }

    fn change(old: Option<&Value>, new: &Value, only: &[&str]) -> Value {
        let parse = |value: &Value| serde_json::from_value::<Vec<Answer>>(value["answers"].clone()).unwrap();
        let names = (!only.is_empty()).then(|| only.iter().map(|name| name.to_string()).collect());
        serde_json::to_value(Change::between(&old.map(parse).unwrap_or_default(), &parse(new), &names)).unwrap()
    }

    #[test]
    fn the_change_from_nothing_is_the_snapshot_and_from_itself_is_empty() {
        let all = snapshot(&[answer("a", 0, &[row(0, "x", 1)]), answer("b", 1, &[])]);
        assert_eq!(change(None, &all, &[]), all);
        assert_eq!(change(None, &all, &["b"]), snapshot(&[answer("b", 1, &[])]));
        assert_eq!(change(Some(&all), &all, &[]), snapshot(&[]));
    }

    #[test]
    fn a_ranking_is_sent_whole_if_any_of_it_changed() {
        let ranking = |rows: &[Value]| {
            let mut all = snapshot(&[answer("a", 0, rows)]);
            all["answers"][0]["ranked"] = json!(true);
            all
        };
        let old = ranking(&[row(0, "x", 2), row(0, "y", 1)]);
        assert_eq!(change(Some(&old), &old, &[]), snapshot(&[]));
        for mut new in [ranking(&[row(0, "x", 3), row(0, "y", 1)]), ranking(&[])] {
            let sent = change(Some(&old), &new, &[]);
            new["answers"][0]["replaced"] = json!(true);
            assert_eq!(sent, new);
        }
    }

    #[test]
    fn a_change_holds_what_differs_and_names_what_went() {
        let (x, y) = (row(10, "x", 1), row(10, "y", 1));
        let old = snapshot(&[
            answer("amended", 0, &[row(0, "x", 1), x.clone(), y.clone()]),
            answer("edited", 1, &[row(10, "x", 1)]),
            answer("gone", 2, &[]),
            answer("shrunk", 3, &[x.clone(), y]),
        ]);
        let fresh = [row(10, "y", 2), row(10, "z", 0), row(20, "x", 0)];
        let (edited, shrunk) = (answer("edited", 4, &[row(10, "x", 1)]), answer("shrunk", 3, &[row(10, "x", 1)]));
        let amended = answer("amended", 0, &[&[x], &fresh[..]].concat());
        let new = snapshot(&[amended, edited.clone(), shrunk.clone()]);

        let mut expected = snapshot(&[answer("amended", 0, &fresh), edited, shrunk]);
        expected["answers"][0]["dropped_windows"] = json!([0]);
        expected["answers"][1]["replaced"] = json!(true);
        expected["answers"][2]["replaced"] = json!(true);
        expected["deleted"] = json!(["gone"]);
        assert_eq!(change(Some(&old), &new, &[]), expected);
    }
}
