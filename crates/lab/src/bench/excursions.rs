//! Reads the list of excursions again and again, acknowledges some, and stands in for Alertmanager.

use std::collections::HashMap;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::body::Bytes;
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde_json::json;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::sleep;

use super::client::Api;
use super::clock::now;
use super::plan::{Plan, Variant};
use super::watcher::Watcher;
use tiertrack_check::Ms;
use tiertrack_check::api::{Frame, Source};
use tiertrack_check::excursions::{Excursions, Listed, Listing, Rule};
use tiertrack_check::fleet::Fleet;
use tiertrack_check::questions::Definition;

const LIST_EVERY: Duration = Duration::from_secs(3);
/// A long list is read less often, so that reading it takes at most this part of the time.
const MOST_BUSY: u32 = 20;
const RETRY: Duration = Duration::from_millis(500);
/// How long after the closing list its alerts may still come.
const ALERTS_WITHIN: Duration = Duration::from_secs(5);

/// Rules that chaos and thrash add, so that excursions begin and end all through every fault.
pub const RESTLESS_RULES: &str = r#"
[door_ajar]
when = "kind = 'door' AND value = 1"
for = "45s"

[spike]
when = "kind = 'temperature' AND value > 24"
for = "5s"

[flicker]
when = "kind = 'temperature' AND product_line = 'dairy' AND value > 6.5 AND NOT previous < 6"
for = "5s"
"#;

/// Ten rules, all of which every failing unit breaks within a minute.
pub fn thaw_rules() -> String {
    let rule =
        |no| format!("[warm{no}]\nwhen = \"kind = 'temperature' AND value > 24.{no}\"\nfor = \"{}s\"\n", 5 + 5 * no);
    (0..10).map(rule).collect()
}

/// The least that a failing unit reads, in tenths of a degree.
pub const FAILED_FROM: i64 = 250;

/// What a failing unit reads in one second of the run, in place of what its model says.
pub fn failure(plan: &Plan, fleet: &Fleet, sensor: usize, second: u32) -> Option<f64> {
    let variant =
        plan.variant.filter(|variant| matches!(variant, Variant::Thaw | Variant::FullThaw | Variant::Chatter))?;
    let (second, number) = (Ms::from(second), sensor as Ms);
    // Seven sensors in ten are thermometers.
    let failed_for = match variant {
        Variant::Thaw => {
            Some(second - 30 - number / 4 % 60).filter(|_| number % 4 == 0 && second * 1000 < plan.restore_at())
        }
        Variant::FullThaw => Some(second - 30 - number % 60).filter(|_| second * 1000 < plan.restore_at()),
        _ => Some((second + number / 140) % 10 - 4).filter(|_| number % 140 == 0),
    };
    let failed_for =
        failed_for.filter(|&seconds| seconds >= 0 && fleet.label(sensor, "kind") == Some("temperature"))?;
    Some((FAILED_FROM + (number * 7 + second / 10) % 13 + failed_for / 4) as f64 / 10.0)
}

/// Takes alerts as Alertmanager does, and notes when each excursion's first came.
pub struct AlertSink {
    pub url: String,
    first: Arc<Mutex<HashMap<String, Ms>>>,
    _server: JoinSet<std::io::Result<()>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Alert {
    labels: HashMap<String, String>,
    ends_at: String,
}

impl AlertSink {
    pub async fn start() -> Result<AlertSink> {
        let (listener, first) =
            (tokio::net::TcpListener::bind("127.0.0.1:0").await?, Arc::<Mutex<HashMap<_, _>>>::default());
        let (url, noted) = (format!("http://{}", listener.local_addr()?), first.clone());
        let take = async move |body: Bytes| {
            let (at, alerts) = (now(), serde_json::from_slice::<Vec<Alert>>(&body).unwrap_or_default());
            // Alertmanager tells nobody of an alert that had ended when it came.
            let is_firing =
                |alert: &Alert| humantime::parse_rfc3339(&alert.ends_at).is_ok_and(|end| end.elapsed().is_err());
            let mut noted = noted.lock().expect("no thread panicked");
            for id in alerts.into_iter().filter(is_firing).filter_map(|mut alert| alert.labels.remove("excursion")) {
                noted.entry(id).or_insert(at);
            }
        };
        let mut server = JoinSet::new();
        server.spawn(
            axum::serve(listener, axum::Router::new().route("/api/v2/alerts", axum::routing::post(take))).into_future(),
        );
        Ok(AlertSink { url, first, _server: server })
    }

    pub async fn finish(self) -> HashMap<String, Ms> {
        sleep(ALERTS_WITHIN).await;
        self.first.lock().expect("no thread panicked").clone()
    }
}

#[derive(Deserialize)]
struct Page {
    excursions: Vec<Listed>,
    next: Option<String>,
}

pub struct Lister {
    fleet: Fleet,
    /// The sources are read with one query, since all of them would cost far more. Those that are deleted are dropped.
    queries: Vec<String>,
    record: Excursions,
    /// How many had begun when the list was last read.
    epochs: usize,
}

impl Lister {
    pub fn new(fleet_dir: &Path) -> Result<Lister> {
        let queries = Definition::load_all(fleet_dir)?.into_iter().map(|query| query.name).collect();
        Ok(Lister {
            fleet: Fleet::load(fleet_dir)?,
            queries,
            epochs: 0,
            record: Excursions::of(Rule::load_all(fleet_dir)?),
        })
    }

    /// Runs until it is dropped.
    pub async fn follow(&mut self, watcher: &Watcher) {
        for turn in 0.. {
            let began = Instant::now();
            let wait = match self.look(watcher, turn).await {
                Ok(()) => LIST_EVERY.max(began.elapsed().min(LIST_EVERY) * MOST_BUSY),
                Err(_) => RETRY,
            };
            sleep(wait).await;
        }
    }

    /// Reads the list once more, from every root.
    pub async fn close(mut self, watcher: &Watcher) -> Excursions {
        for turn in 0..watcher.roots.len() {
            // The checker misses the closing list if no root gives one.
            let _ = self.look(watcher, turn).await;
        }
        self.record
    }

    async fn look(&mut self, watcher: &Watcher, turn: usize) -> Result<()> {
        if self.record.rules.is_empty() {
            return Ok(());
        }
        let root = &watcher.roots[turn % watcher.roots.len()];
        let (before, mut list, mut path) =
            (self.coverage(root).await?, Vec::new(), Some("/api/v1/excursions".to_owned()));
        while let Some(json) = path {
            let json = root.get(&json).await?;
            let page: Page = block_in_place(|| serde_json::from_str(&json))?;
            list.extend(page.excursions);
            path = page.next.map(|next| format!("/api/v1/excursions?after={next}"));
        }
        let owed = before.iter().enumerate().filter_map(|(depot, it)| Some((depot, it.owed?))).collect();
        let covered =
            before.iter().zip(self.coverage(root).await?).map(|(a, b)| (a.covered_to, b.covered_to)).collect();
        let epochs = watcher.epochs.load(SeqCst);
        if std::mem::replace(&mut self.epochs, epochs) != epochs {
            self.record.begin_epoch(now(), self.fleet.depots.len());
        }
        let with_notes =
            |count| list.iter().find(|listed| listed.acknowledgements.len() == count).map(|it| it.id.clone());
        let (unanswered, answered) = (with_notes(0), with_notes(1));
        block_in_place(|| self.record.observe(Listing::new(now(), covered).owing(owed), list));

        // A note depends only on the excursion, because a request that got no reply may yet take effect. After the second,
        // the first is sent again.
        let (first, second) = ("moved the stock of", "repaired");
        for (id, deed) in [(&unanswered, first), (&answered, second), (&answered, first)] {
            let Some(id) = id else { continue };
            let (path, note) = (format!("/api/v1/excursions/{id}/acknowledge"), format!("{deed} {id}"));
            root.call(Method::POST, &path).json(&json!({"note": note})).send().await?.error_for_status()?;
            self.record.acknowledged(id.clone(), note);
        }
        Ok(())
    }

    async fn coverage(&mut self, root: &Api) -> Result<Vec<Source>> {
        let frame: Frame = loop {
            let only = self.queries.last().map_or_else(String::new, |query| format!("?query={query}"));
            match root.get(&format!("/api/v1/answers{only}")).await {
                Err(error) if error.status() == Some(StatusCode::NOT_FOUND) && self.queries.pop().is_some() => {}
                json => break serde_json::from_str(&json?)?,
            }
        };
        let mut sources: HashMap<_, _> = frame.sources.into_iter().map(|it| (it.depot.clone(), it)).collect();
        self.fleet.depots.iter().map(|depot| sources.remove(&depot.name).context("a source is missing")).collect()
    }
}
