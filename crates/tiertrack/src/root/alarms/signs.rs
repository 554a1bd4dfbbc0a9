//! What one snapshot says about each trouble: that it is there, that it is not, or that it cannot tell.
//!
//! The truth lies between a row's `low` and `high`, so those are compared with the limit and `value` never is. A
//! trouble is absent only on current data. Whatever is stale, held, null or not yet covered cannot tell.

use std::collections::BTreeMap;

use tiertrack_protocol::answers::{Answers, Row, Source};
use tiertrack_protocol::root::{RowName, Trouble};
use tiertrack_query::{Alarm, Fold, Millis, Rule, Time};

/// Every depot is stale for a moment after an election, and that should page nobody.
const STALE_FOR: Millis = 5000;
const PARTIAL_FOR: Millis = 10_000;
/// Twice the time within which a new depot or query is promised to be covered.
const STARTING_FOR: Millis = 60_000;
const SENSORS_NAMED: usize = 5;

/// The queries that have an alarm, by name.
pub type Limits = BTreeMap<String, (Alarm, Rule)>;

#[derive(Clone, Debug, PartialEq)]
pub enum Sign {
    /// It is worth an alarm once it has been seen for `patience`.
    Present {
        reason: String,
        patience: Millis,
    },
    /// It is not there in current data, which is covered to this time.
    Absent(Time),
    Unknown,
}

/// A trouble that has no sign is about something that no longer exists.
pub struct Signs {
    pub time: Time,
    pub of: BTreeMap<Trouble, Sign>,
    /// Queries that have no rows to judge yet, as one that was just edited has none until its first window.
    pub waiting: Vec<String>,
}

impl Signs {
    pub fn read(answers: &Answers, limits: &Limits) -> Self {
        let mut signs = Self { time: answers.time, of: BTreeMap::new(), waiting: Vec::new() };
        for source in &answers.sources {
            signs.of.insert(Trouble::Stale(source.depot.clone()), staleness(source, answers.time));
            signs.of.insert(Trouble::Silent(source.depot.clone()), silence(source, answers.time));
        }
        for answer in &answers.answers {
            let Some(&(alarm, rule)) = limits.get(&answer.query) else { continue };
            if answer.rows.is_empty() {
                signs.waiting.push(answer.query.clone());
            }
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            // A row that nothing covers and nothing is missing from has no sensors left.
            for row in answer.rows.iter().filter(|row| row.covered_to.is_some() || row.stale_sources > 0) {
                groups.entry(&row.group).or_default().push(row);
            }
            for (group, rows) in groups {
                let name = RowName { query: answer.query.clone(), group: (**group).clone() };
                let sign = |certainly| Test { alarm, rule, certainly }.sign(&rows);
                signs.of.insert(Trouble::Breached(name.clone()), sign(true));
                signs.of.insert(Trouble::PossiblyBreached(name), sign(false));
            }
        }
        signs
    }

    /// Adds the depots of which a copy is running. The state has already waited to be sure of that.
    pub fn with_copies(mut self, depots: Vec<String>) -> Self {
        let reason = "two processes are running with its key; the one that was reporting first keeps its place";
        let sign = Sign::Present { reason: reason.into(), patience: 0 };
        self.of.extend(depots.into_iter().map(|depot| (Trouble::Copied(depot), sign.clone())));
        self
    }
}

fn staleness(source: &Source, now: Time) -> Sign {
    match source.covered_to {
        None => Sign::Present { reason: "it has never reported".into(), patience: STARTING_FOR },
        Some(time) if source.stale => {
            let reason = format!("its data through {} was {} s behind", source.hub, (now - time) / 1000);
            Sign::Present { reason, patience: STALE_FOR }
        }
        Some(time) => Sign::Absent(time),
    }
}

fn silence(source: &Source, now: Time) -> Sign {
    if source.stale {
        return Sign::Unknown;
    }
    if source.silent.is_empty() {
        return Sign::Absent(source.covered_to.unwrap_or(now));
    }
    let names: Vec<&str> = source.silent.keys().take(SENSORS_NAMED).map(String::as_str).collect();
    let mut reason = format!("no readings from {}", names.join(", "));
    if source.silent.len() > SENSORS_NAMED {
        reason += &format!(" and {} more", source.silent.len() - SENSORS_NAMED);
    }
    let any_heard = source.silent.values().any(Option::is_some);
    Sign::Present { reason, patience: if any_heard { STALE_FOR } else { STARTING_FOR } }
}

/// Whether a group is past its limit, certainly or possibly.
struct Test {
    alarm: Alarm,
    rule: Rule,
    certainly: bool,
}

impl Test {
    /// `rows` are one group's, oldest window first. The newest complete one counts, and all after it.
    fn sign(&self, rows: &[&Row]) -> Sign {
        let complete = rows.iter().rposition(|row| self.is_complete(row));
        let rows = &rows[complete.unwrap_or(0)..];
        if let Some(present) = rows.iter().rev().find_map(|row| self.breach(row)) {
            return present;
        }
        let proof = |row: &&Row| row.covered_to.filter(|_| !row.held && row.stale_sources == 0);
        let covered_to = rows.iter().map(proof).min().flatten();
        match complete.and(rows[0].value).and(covered_to) {
            Some(time) => Sign::Absent(time),
            None => Sign::Unknown,
        }
    }

    /// Whether every depot has contributed, up to the end of the window if there is one.
    fn is_complete(&self, row: &Row) -> bool {
        let end = row.window.zip(self.rule.every).map(|(start, every)| start + every);
        row.covered_to.is_some() && row.covered_to >= end
    }

    fn breach(&self, row: &Row) -> Option<Sign> {
        let (low, high) = row.low.zip(row.high)?;
        let (least, most) = if self.certainly { (low, high) } else { (high, low) };
        let fold = self.rule.fold;
        // Each side, and whether more readings can only take the row further past it.
        let sides = [
            ("above", self.alarm.above.filter(|&limit| least > limit), matches!(fold, Fold::Count | Fold::Max)),
            ("below", self.alarm.below.filter(|&limit| most < limit), fold == Fold::Min),
        ];
        sides.into_iter().find_map(|(side, limit, is_final)| {
            let patience = match is_final || self.is_complete(row) {
                // A depot is covered a moment before its sensors first read, and a sum is zero meanwhile.
                true if !is_final && row.stale_sources > 0 => PARTIAL_FOR,
                true => 0,
                // One depot that never reports must not hide the others' trouble for ever.
                false if row.window.is_none() && !self.certainly => STARTING_FOR,
                false => return None,
            };
            let limit = limit?;
            let seen = if low == high { plain(low) } else { format!("{} to {}", plain(low), plain(high)) };
            Some(Sign::Present { reason: format!("it was {seen}, with an alarm {side} {limit}"), patience })
        })
    }
}

fn plain(number: f64) -> String {
    ((number * 1000.0).round() / 1000.0).to_string()
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use tiertrack_query::Scale;

    use super::*;

    const ABOVE: Alarm = Alarm { above: Some(5.0), below: None };
    const BELOW: Alarm = Alarm { above: None, below: Some(5.0) };

    /// A current row, covered to 25 s, with some of its fields replaced.
    fn row(low: i64, high: i64, changes: Value) -> Row {
        let mut row = json!({"group": {}, "window": null, "value": low, "low": low, "high": high, "settled": false,
                             "covered_to": 25_000, "stale_sources": 0, "coverage": {}});
        row.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        serde_json::from_value(row).unwrap()
    }

    /// What a count's rows say of a certain breach, and of a possible one.
    fn signs(alarm: Alarm, rows: &[Row]) -> [&'static str; 2] {
        let rule = Rule { fold: Fold::Count, scale: Scale::Flat, every: rows[0].window.map(|_| 10_000) };
        [true, false].map(|certainly| match (Test { alarm, rule, certainly }).sign(&Vec::from_iter(rows)) {
            Sign::Present { patience: 0, .. } => "yes",
            Sign::Present { .. } => "in time",
            Sign::Absent(_) => "no",
            Sign::Unknown => "unknown",
        })
    }

    #[test]
    fn the_ends_of_the_interval_decide_and_the_limit_itself_is_no_breach() {
        for (low, high, above, below) in [
            (6, 8, ["yes", "yes"], ["no", "no"]),
            (5, 7, ["no", "yes"], ["no", "no"]),
            (4, 6, ["no", "yes"], ["no", "yes"]),
            (3, 5, ["no", "no"], ["no", "yes"]),
            (2, 4, ["no", "no"], ["yes", "yes"]),
        ] {
            let rows = [row(low, high, json!({}))];
            assert_eq!([signs(ABOVE, &rows), signs(BELOW, &rows)], [above, below], "{low} to {high}");
        }
    }

    #[test]
    fn missing_data_can_show_a_breach_but_never_its_absence() {
        for missing in [json!({"stale_sources": 1}), json!({"held": true}), json!({"covered_to": null})] {
            assert_eq!(signs(ABOVE, &[row(0, 0, missing.clone())]), ["unknown"; 2], "{missing}");
            assert_eq!(signs(ABOVE, &[row(9, 9, missing.clone())]), ["yes"; 2], "{missing}");
        }
        assert_eq!(signs(ABOVE, &[row(0, 0, json!({"value": null, "low": null, "high": null}))]), ["unknown"; 2]);
        assert_eq!(signs(BELOW, &[row(0, 0, json!({"stale_sources": 1}))]), ["in time"; 2]);
        assert_eq!(signs(BELOW, &[row(0, 0, json!({"covered_to": null}))]), ["unknown", "in time"]);
    }

    #[test]
    fn a_new_window_neither_clears_an_alarm_nor_raises_one_by_being_empty() {
        let windows =
            |counts: [i64; 3]| [0, 1, 2].map(|at| row(counts[at], counts[at], json!({"window": at * 10_000})));
        assert_eq!(signs(ABOVE, &windows([0, 9, 0])), ["yes"; 2]);
        assert_eq!(signs(ABOVE, &windows([0, 0, 9])), ["yes"; 2]);
        assert_eq!(signs(ABOVE, &windows([9, 0, 0])), ["no"; 2]);
        assert_eq!(signs(BELOW, &windows([0, 9, 0])), ["no"; 2]);
        assert_eq!(signs(BELOW, &windows([9, 0, 9])), ["yes"; 2]);
        assert_eq!(signs(ABOVE, &windows([0, 0, 0])[2..]), ["unknown"; 2]);
    }
}
