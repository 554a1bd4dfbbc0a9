//! The last day of each row, in steps of ten minutes, so that a chart does not open empty.
//!
//! Rows are looked at on every beat, and a step holds all that they showed in it. Two samples would say nothing of the time
//! between them. It is only for looking at. Each root keeps its own in memory, and starts again when it restarts.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Serialize;
use tiertrack_protocol::answers::{Answer, Row};
use tiertrack_query::{Millis, QueryId, Time};
use tiertrack_root::Selection;
use utoipa::ToSchema;

use super::Root;
use super::handle::blocking;

const STEP: Millis = 600_000;
const DAY: Millis = 86_400_000;
/// At 2.9 kB a row, 58 MB. Coldway has about 4,500 rows over `latest`. Queries that do not fit have no trend.
const MOST_ROWS: usize = 20_000;
/// A day of longer windows is few enough to fetch whole.
const LONGEST_WINDOW: Millis = 600_000;
/// Depots report this often.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A root that has just started lets depots connect. A new network's first zeros would set its charts' scale for a day.
const FIRST_LOOK: Duration = Duration::from_secs(20);
/// A root that is short of CPU rests for this many times as long as a look took.
const REST_PER_LOOK: u32 = 30;
/// A row that nobody has looked at for as long as it takes a depot to be stale is not known to have been current.
const LONGEST_UNSEEN: Millis = 10_000;

pub type Group = BTreeMap<String, String>;
type RowKey = (QueryId, Arc<Group>);

#[derive(Default)]
pub(super) struct Trends(Mutex<HashMap<RowKey, VecDeque<Sample>>>);

#[derive(Clone, Copy)]
struct Sample {
    /// Unix seconds.
    first: u32,
    last: u32,
    low: f32,
    high: f32,
    is_current: bool,
}

/// All that a row showed from `time` to `until`. For a query over windows, that is the window that had last ended, unless they
/// slide. Nothing is known of the time between one point's `until` and the next one's `time`.
#[derive(Serialize, ToSchema)]
pub struct TrendPoint {
    time: i64,
    until: i64,
    low: f64,
    high: f64,
    /// Whether, all that time, this root was answering, and the row was whole, had no stale sources, and was not held.
    current: bool,
}

impl Sample {
    /// The interval is rounded outward, so it still holds the truth.
    fn of(answer: &Answer, row: &Row, time: Time) -> Option<Sample> {
        let since = answer.partial_since(row);
        let (low, high) = row.low.zip(row.high).filter(|_| row.covered_to.is_some() && since <= Some(time))?;
        let (near_low, near_high, second) = (low as f32, high as f32, u32::try_from(time / 1000).ok()?);
        Some(Sample {
            first: second,
            last: second,
            low: if f64::from(near_low) > low { near_low.next_down() } else { near_low },
            high: if f64::from(near_high) < high { near_high.next_up() } else { near_high },
            is_current: row.settled || (!row.held && row.stale_sources == 0 && since.is_none()),
        })
    }

    fn times(&self) -> RangeInclusive<Time> {
        Time::from(self.first) * 1000..=Time::from(self.last) * 1000
    }

    /// Takes in the next look. If that is in another step, it is returned to begin that one, which then adjoins this.
    fn extend(&mut self, next: Sample) -> Option<Sample> {
        let is_unbroken = next.times().start() - self.times().end() <= LONGEST_UNSEEN;
        if self.times().end() / STEP != next.times().start() / STEP {
            return Some(Sample { first: if is_unbroken { self.last } else { next.first }, ..next });
        }
        (self.last, self.low, self.high) = (next.last, self.low.min(next.low), self.high.max(next.high));
        self.is_current &= next.is_current && is_unbroken;
        None
    }
}

impl Trends {
    /// Oldest first.
    pub fn of(&self, query: QueryId, group: Group) -> Vec<TrendPoint> {
        let point = |it: &Sample| TrendPoint {
            time: *it.times().start(),
            until: *it.times().end(),
            low: it.low.into(),
            high: it.high.into(),
            current: it.is_current,
        };
        self.0.lock().get(&(query, group.into())).into_iter().flatten().map(point).collect()
    }

    fn add(&self, answers: &[Answer], time: Time) {
        let (mut rows, queries) = (self.0.lock(), HashSet::<QueryId>::from_iter(answers.iter().map(|it| it.id)));
        rows.retain(|(query, _), samples| {
            while samples.pop_front_if(|it| *it.times().end() <= time - DAY).is_some() {}
            // The clock has been put back.
            while samples.pop_back_if(|it| *it.times().end() > time).is_some() {}
            !samples.is_empty() && queries.contains(query)
        });
        for answer in answers {
            let newest = answer.rows.iter().map(|row| row.window).max().flatten();
            let ended = answer.rows.iter().map(|row| row.window).filter(|&window| window < newest).max().flatten();
            for row in answer.rows.iter().filter(|row| row.window == ended || answer.over.is_some()) {
                let key = (answer.id, row.group.clone());
                let has_room = rows.len() < MOST_ROWS || rows.contains_key(&key);
                if let Some(sample) = Sample::of(answer, row, time).filter(|_| has_room) {
                    let samples = rows.entry(key).or_default();
                    let begun = samples.back_mut().map_or(Some(sample), |last| last.extend(sample));
                    samples.extend(begun);
                }
            }
        }
    }
}

pub(super) async fn sample(root: Root) {
    let mut rest = FIRST_LOOK;
    loop {
        tokio::time::sleep(rest).await;
        if root.be_sure().await.is_err() || root.be_caught_up().await.is_err() {
            continue;
        }
        let (reader, started) = (root.clone(), Instant::now());
        let snapshot = root.read(move |state| {
            let mut room = MOST_ROWS;
            let all = state.catalog().standing().map(|(_, query)| query);
            let short = all.filter(|query| query.tumbles_every().is_none_or(|it| it.length() <= LONGEST_WINDOW));
            let fitting = short.filter(|query| room.checked_sub(query.rows()).map(|left| room = left).is_some());
            let queries = Some(fitting.map(|query| query.name.clone()).collect());
            reader.read_snapshot(state, &Selection { queries, ..Selection::default() })
        });
        if let Ok(snapshot) = snapshot.await {
            let trends = root.trends.clone();
            blocking(move || trends.add(&snapshot.all_rows(), snapshot.sources().time())).await;
        }
        tracing::trace!(took = ?started.elapsed(), "looked at the rows for their trends");
        rest = (REST_PER_LOOK * started.elapsed()).clamp(LOOK_EVERY, REST_PER_LOOK * LOOK_EVERY);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_day_is_kept_of_each_row_and_of_the_window_that_has_last_ended() {
        let row = |window: Option<Time>, value: f64| {
            json!({"group": {}, "window": window, "value": value, "low": value, "high": value, "settled": false,
                   "covered_to": 5, "stale_sources": 0, "coverage": {}})
        };
        let answers = json!([
            {"query": "a", "id": 0, "since": null, "rows": [row(None, 0.1)]},
            {"query": "b", "id": 1, "since": null, "rows": [row(Some(0), 1.0), row(Some(10), 2.0), row(Some(20), 3.0)]},
        ]);
        let (answers, trends): (Vec<Answer>, _) = (serde_json::from_value(answers).unwrap(), Trends::default());
        (0..200).for_each(|step| trends.add(&answers, step * STEP));
        let points = trends.of(0, Group::new());
        assert_eq!((points.len(), points[0].time), (144, 200 * STEP - DAY));
        assert!(points[0].low < 0.1 && 0.1 < points[0].high);
        assert_eq!(trends.of(1, Group::new())[0].low, 2.0);
    }

    /// The trend of a row that is looked at every 2 s for half an hour. `shown` gives its value and its stale sources.
    fn trend(shown: impl Fn(Time) -> Option<(i32, u32)>) -> Vec<(Time, Time, f64, f64, bool)> {
        let trends = Trends::default();
        for (second, (value, stale)) in (0..1800).step_by(2).filter_map(|second| Some((second, shown(second)?))) {
            let row = json!({"group": {}, "window": null, "value": value, "low": value - 2, "high": value + 2,
                             "settled": false, "covered_to": 5, "stale_sources": stale, "coverage": {}});
            let answer = json!({"query": "a", "id": 0, "since": null, "rows": [row]});
            trends.add(&[serde_json::from_value(answer).unwrap()], second * 1000);
        }
        trends
            .of(0, Group::new())
            .iter()
            .map(|it| (it.time / 1000, it.until / 1000, it.low, it.high, it.current))
            .collect()
    }

    #[test]
    fn a_step_holds_a_brief_change_and_shows_a_brief_outage() {
        let shown = |second| Some((if second == 300 { 90 } else { 66 }, u32::from((900..920).contains(&second))));
        let expected = [(0, 598, 64.0, 92.0, true), (598, 1198, 64.0, 68.0, false), (1198, 1798, 64.0, 68.0, true)];
        assert_eq!(trend(shown), expected);
    }

    #[test]
    fn no_step_vouches_for_a_time_when_the_root_could_not_answer() {
        let shown = |second| Some((66, 0)).filter(|_| !(100..200).contains(&second) && !(1100..1300).contains(&second));
        let expected = [(0, 598, 64.0, 68.0, false), (598, 1098, 64.0, 68.0, true), (1300, 1798, 64.0, 68.0, true)];
        assert_eq!(trend(shown), expected);
    }
}
