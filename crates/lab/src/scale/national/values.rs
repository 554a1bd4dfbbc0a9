//! Snapshots that are taken during the run, and held to SQLite's truth after it, when that can disturb nothing.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use reqwest::RequestBuilder;
use tiertrack_check::fleet::Fleet;
use tiertrack_check::questions::Definition;
use tiertrack_check::sent::Reading;
use tiertrack_check::violation::Violations;

use super::gateway::{Kept, Ledger};
use crate::scale::tally::lock;

const SNAPSHOT_WITHIN: Duration = Duration::from_secs(30);

pub struct Values {
    definitions: Vec<Definition>,
    snapshots: Mutex<Vec<Vec<u8>>>,
}

impl Values {
    /// Draws so many queries, taking from each kind in turn.
    pub fn new(fleet_dir: &Path, count: usize, seed: u64) -> Result<Values> {
        let mut definitions = Definition::load_all(fleet_dir)?;
        fastrand::Rng::with_seed(seed).shuffle(&mut definitions);
        let mut drawn = std::collections::HashMap::new();
        definitions.sort_by_cached_key(|query| {
            let words = ["count(", "sum(", "avg(", "min(", "previous", "BY depot"].map(|it| query.sql.contains(it));
            *drawn.entry((words, query.every.clone())).and_modify(|count| *count += 1).or_insert(0)
        });
        definitions.truncate(count);
        Ok(Values { definitions, snapshots: Mutex::default() })
    }

    /// `request` is for all answers. Returns whether the root gave them.
    pub async fn take_snapshot(&self, request: RequestBuilder) -> bool {
        let names = Vec::from_iter(self.definitions.iter().map(|query| ("query", &query.name)));
        let body =
            async { request.query(&names).timeout(SNAPSHOT_WITHIN).send().await?.error_for_status()?.bytes().await };
        body.await.map(|body| lock(&self.snapshots).push(body.into())).is_ok()
    }

    pub fn snapshots(&self) -> usize {
        lock(&self.snapshots).len()
    }

    /// What is wrong, and how many rows were checked.
    pub fn check(&self, fleet_dir: &Path, ledgers: &[Arc<Ledger>]) -> Result<(Violations, usize)> {
        let fleet = Arc::new(Fleet::load(fleet_dir)?);
        let logged = |depot: usize| {
            let reading = |&Kept { place, thousandths, time }: &Kept| Reading {
                sensor: fleet.depots[depot].sensors[place as usize],
                time,
                value: f64::from(thousandths) / 1000.0,
            };
            lock(&ledgers[depot]).iter().map(|(at, batch)| (*at, batch.iter().map(reading).collect())).collect()
        };
        let snapshots = lock(&self.snapshots);
        let frames = snapshots.iter().map(|json| Ok(serde_json::from_slice(json)?));
        tiertrack_check::snapshots::judge(&fleet, self.definitions.clone(), frames, logged)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tiertrack_check::violation::Kind;

    use super::*;

    /// The sensor reads 5, then an older 9 comes late, and then a 7 that is not yet covered.
    fn violations_if_shown(value: f64) -> Vec<Kind> {
        let dir = tempfile::tempdir().unwrap();
        let query = "[warmest]\nsql = 'SELECT max(value) FROM latest'\nwithin = 0.5";
        for (file, text) in
            [("depots.csv", "depot,hub\nd,h"), ("sensors.csv", "sensor,depot\ns,d"), ("queries.toml", query)]
        {
            std::fs::write(dir.path().join(file), text).unwrap();
        }
        let batch = |(at, time, thousandths)| (at, Box::from([Kept { place: 0, thousandths, time }]));
        let ledger = Mutex::new([(1000, 900, 5000), (2000, 100, 9000), (3000, 2900, 7000)].map(batch).into());
        let source = json!({"depot": "d", "hub": "h", "home": "h", "covered_to": 2500, "readings": 2, "stale": false,
                            "silent": {}, "reset_at": null});
        let row = json!({"group": {}, "window": null, "value": value, "low": value - 0.2, "high": value + 0.2,
                         "settled": false, "covered_to": 2500, "stale_sources": 0, "coverage": {}});
        let frame = json!({"version": 1, "time": 3100, "throttled": [], "sources": [source],
                           "answers": [{"query": "warmest", "id": 0, "since": null, "rows": [row]}]});
        let values = Values::new(dir.path(), 1, 1).unwrap();
        lock(&values.snapshots).push(frame.to_string().into());
        let (found, rows) = values.check(dir.path(), &[Arc::new(ledger)]).unwrap();
        assert_eq!(rows, 1);
        found.counts().into_keys().collect()
    }

    #[test]
    fn a_wrong_value_is_caught_though_the_count_is_right() {
        assert_eq!([5.1, 9.0, 7.0].map(violations_if_shown), [vec![], vec![Kind::Bound], vec![Kind::Bound]]);
    }
}
