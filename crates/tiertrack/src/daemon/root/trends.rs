//! The last day of each row, sampled every ten minutes, so that a chart does not open empty.
//!
//! It is only for looking at. Each root keeps its own in memory, and starts again when it restarts.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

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
/// At 2.3 kB a row, 46 MB. Coldway has about 4,500 rows over `latest`. Queries that do not fit have no trend.
const MOST_ROWS: usize = 20_000;
/// A day of longer windows is few enough to fetch whole.
const LONGEST_WINDOW: Millis = 600_000;
/// How soon after a step begins it is sampled, and how long a root that has just started lets depots connect.
const LOOK_EVERY: Duration = Duration::from_secs(20);

pub type Group = BTreeMap<String, String>;
type RowKey = (QueryId, Arc<Group>);

#[derive(Default)]
pub(super) struct Trends(Mutex<HashMap<RowKey, VecDeque<Sample>>>);

#[derive(Clone, Copy)]
struct Sample {
    /// Unix seconds.
    second: u32,
    low: f32,
    high: f32,
    is_current: bool,
}

/// A row as it was at one time. For a query over windows, it is the window that had last ended, unless they slide.
#[derive(Serialize, ToSchema)]
pub struct TrendPoint {
    time: i64,
    low: f64,
    high: f64,
    /// Whether it had no stale sources, and was not held.
    current: bool,
}

impl Sample {
    /// The interval is rounded outward, so it still holds the truth.
    fn of(row: &Row, time: Time) -> Option<Sample> {
        let (low, high) = row.low.zip(row.high).filter(|_| row.covered_to.is_some())?;
        let (near_low, near_high) = (low as f32, high as f32);
        Some(Sample {
            second: u32::try_from(time / 1000).ok()?,
            low: if f64::from(near_low) > low { near_low.next_down() } else { near_low },
            high: if f64::from(near_high) < high { near_high.next_up() } else { near_high },
            is_current: row.settled || (!row.held && row.stale_sources == 0),
        })
    }

    fn time(&self) -> Time {
        Time::from(self.second) * 1000
    }
}

impl Trends {
    /// Oldest first.
    pub fn of(&self, query: QueryId, group: Group) -> Vec<TrendPoint> {
        let point = |it: &Sample| TrendPoint {
            time: it.time(),
            low: it.low.into(),
            high: it.high.into(),
            current: it.is_current,
        };
        self.0.lock().get(&(query, group.into())).into_iter().flatten().map(point).collect()
    }

    fn add(&self, answers: &[Answer], time: Time) {
        let mut rows = self.0.lock();
        rows.retain(|(query, _), samples| {
            samples.retain(|sample| (time - DAY..time).contains(&sample.time()));
            !samples.is_empty() && answers.iter().any(|answer| answer.id == *query)
        });
        for answer in answers {
            let newest = answer.rows.iter().map(|row| row.window).max().flatten();
            let ended = answer.rows.iter().map(|row| row.window).filter(|&window| window < newest).max().flatten();
            for row in answer.rows.iter().filter(|row| row.window == ended || answer.over.is_some()) {
                let key = (answer.id, row.group.clone());
                if let Some(sample) =
                    Sample::of(row, time).filter(|_| rows.len() < MOST_ROWS || rows.contains_key(&key))
                {
                    rows.entry(key).or_default().push_back(sample);
                }
            }
        }
    }
}

pub(super) async fn sample(root: Root) {
    let mut sampled = None;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let (step, reader) = (Some(root.time() / STEP), root.clone());
        if step == sampled || root.be_sure().await.is_err() {
            continue;
        }
        let snapshot = root.read(move |state| {
            let mut room = MOST_ROWS;
            let short = state.catalog().queries.values().filter(|query| query.tumbles_every() <= Some(LONGEST_WINDOW));
            let fitting = short.filter(|query| room.checked_sub(query.rows()).map(|left| room = left).is_some());
            let queries = Some(fitting.map(|query| query.name.clone()).collect());
            state.read_snapshot(&Selection { queries, ..Selection::default() }, reader.time(), &reader.leader_clocks())
        });
        if let Ok(snapshot) = snapshot.await {
            let root = root.clone();
            blocking(move || root.trends.add(&snapshot.next_rows(&mut Default::default(), usize::MAX), root.time()))
                .await;
        }
        sampled = step;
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
        assert_eq!(points[0].time, 199 * STEP - DAY);
        assert!(points[0].low < 0.1 && 0.1 < points[0].high);
        assert_eq!(trends.of(1, Group::new())[0].low, 2.0);
    }
}
