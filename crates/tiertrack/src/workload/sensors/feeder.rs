//! Posts traces to depots, as a site's gateway would.
//!
//! A reading stays in the backlog until its depot has answered for it. Sending one again is safe, because a depot
//! knows a duplicate.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use reqwest::{Client, StatusCode};
use tiertrack_query::{Millis, Time};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::{DepotTrace, Profile, Sample, Traces};
use crate::clock::now;

const SECOND: Millis = 1_000;
/// Half an hour, which is 2.3 MB for a depot of 40 sensors. Beyond that the oldest readings are dropped.
const BACKLOG_S: Millis = 1_800;
/// Readings in one request: about 300 kB.
const BATCH: usize = 5_000;
const TIMEOUT: Duration = Duration::from_secs(10);

/// Feeds each depot that `urls` gives a base URL for, under the latest `profile`, until the future is dropped.
pub async fn feed(traces: Traces, urls: HashMap<String, String>, token: &str, profile: watch::Receiver<Profile>) {
    let client = crate::client::builder().timeout(TIMEOUT).build().expect("these settings are valid");
    let mut gateways = JoinSet::new();
    let (start, depots) = (now().wall.to_time() / SECOND * SECOND + SECOND, traces.depots.len());
    for (index, trace) in traces.depots.into_iter().enumerate() {
        let Some(url) = urls.get(trace.depot()) else { continue };
        let gateway = Gateway {
            client: client.clone(),
            url: format!("{}/api/v1/readings", url.trim_end_matches('/')),
            token: crate::http::depots_part(token).into(),
            trace,
            // Sites do not read in step, so spread them over the second.
            due: start + (index * SECOND as usize / depots) as Millis,
            backlog: VecDeque::new(),
        };
        gateways.spawn(gateway.run(profile.clone()));
    }
    gateways.join_all().await;
    std::future::pending().await
}

struct Gateway {
    client: Client,
    url: String,
    token: String,
    trace: DepotTrace,
    /// When the sensors next read.
    due: Time,
    backlog: VecDeque<Sample>,
}

impl Gateway {
    async fn run(mut self, profile: watch::Receiver<Profile>) {
        let mut failing = false;
        loop {
            if failing || self.backlog.is_empty() {
                tokio::time::sleep(Duration::from_millis((self.due - now().wall.to_time()).clamp(0, SECOND) as u64))
                    .await;
            }
            self.trace.set_profile(*profile.borrow());
            self.read(now().wall.to_time());
            if self.backlog.is_empty() {
                continue;
            }
            // A depot that is down is asked with one reading, so that a long outage costs no more than a short one.
            let outcome = self.post(if failing { 1 } else { BATCH }).await;
            if let (Err(error), false) = (&outcome, failing) {
                tracing::debug!(depot = self.trace.depot(), %error, "keeping readings until the depot takes them");
            }
            failing = outcome.is_err();
        }
    }

    /// Takes every reading that is due.
    fn read(&mut self, now: Time) {
        let oldest = now - BACKLOG_S * SECOND;
        self.due = self.due.max(oldest);
        while self.due <= now {
            self.backlog.extend(self.trace.step(self.due));
            self.due += SECOND;
        }
        self.backlog.drain(..self.backlog.partition_point(|sample| sample.time < oldest));
    }

    async fn post(&mut self, most: usize) -> reqwest::Result<()> {
        let batch: Vec<_> = self.backlog.iter().take(most).collect();
        let response = self.client.post(&self.url).bearer_auth(&self.token).json(&batch).send().await?;
        if matches!(response.status(), StatusCode::BAD_REQUEST | StatusCode::PAYLOAD_TOO_LARGE) {
            tracing::warn!(depot = self.trace.depot(), status = %response.status(), "dropping readings that were refused");
        } else {
            // Reading the reply to its end keeps the connection for the next request.
            response.error_for_status()?.bytes().await?;
        }
        self.backlog.drain(..batch.len());
        Ok(())
    }
}
