//! One machine's part of a run: feeds depots, injects its own nodes' faults, and meters them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use tokio::sync::{Mutex, oneshot};
use tokio::task::{JoinSet, block_in_place};

use super::client::{Api, Nodes, Role};
use super::clock::Stopwatch;
use super::evidence::Evidence;
use super::feeder::Feeder;
use super::firewall::{Firewall, Flow};
use super::injector::Injector;
use super::network::Network;
use super::traffic::Traffic;
use super::usage::Usage;
use super::workload::Workload;
use tiertrack_check::Ms;
use tiertrack_check::api::Frame;

/// Processes are looked at in one second out of this many.
const USAGE_EVERY: Ms = 5;

/// How long after the load a moved sensor's readings are waited for. The contract sets no time.
const PASSED_ON_WITHIN: Duration = Duration::from_secs(60);

/// One task reads and parses the depots' logs, so each request's timeout also runs while the others are parsed.
const LOGS_AT_ONCE: usize = 4;

pub struct Load {
    pub workload: Arc<Workload>,
    pub network: Arc<Network>,
    pub firewall: Arc<dyn Firewall>,
    /// The depots to feed, by name.
    pub depots: Vec<(String, Api)>,
    pub with_faults: bool,
    /// A time before any node was started.
    pub launched: Ms,
}

impl Load {
    /// Returns when the last batch is acknowledged.
    pub async fn run(self) -> Result<Evidence> {
        Ok(self.run_and_stand_by().await?.0)
    }

    /// The same, for a run whose depots' logs can be read again after its close.
    pub async fn run_and_stand_by(self) -> Result<(Evidence, Feeders)> {
        let Load { workload, network, firewall, depots, with_faults, launched } = self;
        let clock = Stopwatch::new(workload.start);
        let (mut feeders, mut feeds) = (JoinSet::new(), BTreeMap::new());
        for (depot, api) in depots.into_iter().filter_map(|(name, api)| Some((workload.fleet.depot(&name)?, api))) {
            let feed: &mut Arc<Mutex<_>> = feeds.entry(depot).or_default();
            feeders.spawn(Feeder { workload: workload.clone(), depot, api, clock, feed: feed.clone() }.run());
        }
        let metering = tokio::spawn(meter(workload.clone(), network.clone(), firewall.clone(), clock, launched));
        let injector = Injector {
            fleet: &workload.fleet,
            plan: &workload.plan,
            network: &network,
            firewall: &*firewall,
            feeds: &feeds,
            clock,
        };
        let (outages, violations) = injector.run(if with_faults { &workload.schedule } else { &[] }).await?;
        let (traffic, usage) = metering.await??;
        let feeders = feeders.join_all().await;
        if !workload.fleet.corrections.is_empty() {
            let _ = tokio::time::timeout(PASSED_ON_WITHIN, await_none_pending(&network.nodes)).await;
        }
        stream::iter(Vec::from_iter(feeders.iter().map(Feeder::close))).buffer_unordered(LOGS_AT_ONCE).count().await;

        let mut evidence = Evidence::new(workload.plan.clone(), workload.start);
        for (depot, feed) in feeds {
            evidence.feeds.insert(depot, std::mem::take(&mut *feed.lock().await));
        }
        let link_bytes = link_bytes(&network.nodes).await;
        let (traffic, usage) = (vec![traffic], vec![usage]);
        Ok((Evidence { outages, violations, traffic, usage, link_bytes, ..evidence }, Feeders(feeders)))
    }
}

pub struct Feeders(Vec<Feeder>);

impl Feeders {
    pub async fn read_logs_again(self, evidence: &mut Evidence) {
        let mut feeds = BTreeMap::from_iter(evidence.feeds.iter_mut().map(|(&depot, feed)| (depot, feed)));
        let each = Vec::from_iter(self.0.iter().filter_map(|it| Some(it.read_log_again(feeds.remove(&it.depot)?))));
        stream::iter(each).buffer_unordered(LOGS_AT_ONCE).count().await;
    }
}

async fn await_none_pending(nodes: &Nodes) {
    for (_, root) in Vec::from_iter(nodes.of(Role::Root).map(|root| nodes.api(root))).iter().cycle() {
        let frame = root.get("/api/v1/answers").await.ok().and_then(|json| serde_json::from_str::<Frame>(&json).ok());
        if frame.is_some_and(|frame| frame.sources.iter().all(|source| source.pending == 0 && !source.stale)) {
            return;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

async fn meter(
    workload: Arc<Workload>,
    network: Arc<Network>,
    firewall: Arc<dyn Firewall>,
    clock: Stopwatch,
    launched: Ms,
) -> Result<(Traffic, Usage)> {
    let (mut traffic, mut usage, last) = (Traffic::new(launched), Usage::default(), workload.plan.length() / 1000);
    for second in (clock.elapsed() / 1000).max(0)..=last {
        clock.reach(second * 1000).await;
        // On a busy machine a listing can take over a second. Making up each missed one would put off the run's end.
        if clock.elapsed() / 1000 <= second || second == last {
            let (during, counts) = count(&*firewall, clock)?;
            traffic.sample(during, counts, &network.nodes.nodes, &workload.fleet);
        }
        if second % USAGE_EVERY == 0 || second == last {
            let at = clock.start + second * 1000;
            block_in_place(|| network.with_pids(|pids| usage.sample(at, &network.nodes, pids)));
        }
    }
    Ok((traffic, usage))
}

/// When the counters were read, and what they said.
type Listing = (Range<Ms>, Vec<(Flow, u64)>);

fn count(firewall: &dyn Firewall, clock: Stopwatch) -> Result<Listing> {
    let (at, counts) = (clock.start + clock.elapsed(), block_in_place(|| firewall.counts())?);
    Ok((at..clock.start + clock.elapsed(), counts))
}

/// Goes on counting from the load's `end` until `closed`. Answers are judged until then, and what `throttled` excuses depends on ingress.
pub async fn meter_closing(
    firewall: Arc<dyn Firewall>,
    clock: Stopwatch,
    end: Ms,
    mut closed: oneshot::Receiver<()>,
) -> Result<Vec<Listing>> {
    let mut listings = Vec::new();
    while closed.try_recv() == Err(oneshot::error::TryRecvError::Empty) {
        clock.reach((clock.elapsed().max(end) / 1000 + 1) * 1000).await;
        listings.push(count(&*firewall, clock)?);
    }
    Ok(listings)
}

/// Sums `tiertrack_link_bytes_total` by kind, over the hubs and roots that answer.
async fn link_bytes(nodes: &Nodes) -> BTreeMap<String, f64> {
    let apis: Vec<_> = nodes.of(Role::Hub).chain(nodes.of(Role::Root)).map(|node| nodes.api(node)).collect();
    let pages = futures_util::future::join_all(apis.iter().map(|(_, api)| api.get("/metrics"))).await;
    let read = |line: &str| {
        let (labels, bytes) = line.strip_prefix("tiertrack_link_bytes_total{")?.split_once("} ")?;
        let kind = labels.split(',').find_map(|label| label.strip_prefix("kind="))?;
        Some((kind.trim_matches('"').to_owned(), bytes.parse::<f64>().ok()?))
    };
    let mut totals = BTreeMap::new();
    for (kind, bytes) in pages.iter().flatten().flat_map(|page| page.lines()).filter_map(read) {
        *totals.entry(kind).or_default() += bytes;
    }
    totals
}
