//! The hubs' copies in a run of chaos: the faults of their disks, and what they hold at the end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use tiertrack_check::faults::{Fault, Outage};
use tiertrack_check::violation::{Kind, Violations};
use tiertrack_check::{GRACE, Ms};
use tiertrack_query::{Mark, Record};
use tiertrack_store::{Limits, MemoryDisk, Query, Store};

use super::client::{Node, Nodes, Role};
use super::clock::now;
use super::schedule::{Planner, REST, Target};

/// So many depots' logs are looked for.
const SAMPLE: usize = 60;

/// A reading's log time, its own time, and its value in thousandths.
type Line = (Ms, Ms, i64);

impl Planner<'_> {
    /// Plain chaos wipes hubs' disks and puts old ones back. This fills and damages them too, sometimes with their watchers'.
    pub(super) fn hub_disks(&mut self) {
        let hubs = self.fleet.hubs.len();
        for _ in 0..1 + hubs / 20 {
            self.lane(REST..40_000, &[Fault::FullStore, Fault::Damage], |planner, fault, from, length| {
                let (hub, count) = (planner.rng.random_range(0..hubs), planner.rng.random_range(1..=2));
                match fault {
                    Fault::Damage => planner.add(Target::Hub(hub), fault, from, length.min(3000)),
                    _ if from + REST > planner.stop_after(from) => {}
                    _ => (hub..hub + count)
                        .for_each(|it| planner.add(Target::Hub(it % hubs), fault, from, length.max(REST))),
                }
            });
        }
    }
}

/// Checks that what a sample of depots have in their own logs is on two hubs' disks. It may take a while to get there.
pub async fn check(nodes: &Nodes, outages: &[Outage]) -> Result<Violations> {
    // Their logs have gaps, and what is before a gap may be out of reach.
    let is_whole = |depot: &&Node| {
        !outages.iter().any(|it| it.node == depot.name && matches!(it.fault, Fault::Damage | Fault::Trim))
    };
    let depots = Vec::from_iter(nodes.of(Role::Depot).filter(is_whole));
    let mut logs = BTreeMap::new();
    for depot in depots.iter().step_by(depots.len().div_ceil(SAMPLE).max(1)) {
        let csv = nodes.api(depot).1.get(&format!("/api/v1/readings?from=0&to={}", now() + 86_400_000)).await?;
        logs.insert(depot.name.clone(), read_log(&csv)?);
    }
    let (began, wanted, mut found) = (now(), nodes.of(Role::Hub).count().min(2), Violations::default());
    loop {
        let holders = tokio::task::block_in_place(|| count_holders(nodes, &logs));
        // A file may go while it is being read.
        if let Some(holders) =
            holders.map(Some).or_else(|error| if now() - began < GRACE { Ok(None) } else { Err(error) })?
        {
            logs.retain(|depot, _| holders[depot] < wanted);
        }
        if logs.is_empty() || now() - began > GRACE {
            break;
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    for (depot, log) in logs {
        found.add(Kind::Copy, now(), || format!("fewer than {wanted} hubs have all {} readings of {depot}", log.len()));
    }
    Ok(found)
}

fn read_log(csv: &str) -> Result<BTreeSet<Line>> {
    let line = |row: csv::Result<(Ms, String, Ms, f64)>| row.map(|it| (it.0, it.2, (it.3 * 1000.0).round() as i64));
    csv::Reader::from_reader(csv.as_bytes()).deserialize().map(line).collect::<Result<_, _>>().context("a depot's log")
}

fn open(hub: &Node) -> Result<Store> {
    let read =
        |file: std::fs::DirEntry| Ok((file.file_name().to_string_lossy().into_owned(), std::fs::read(file.path())?));
    let files = std::fs::read_dir(hub.data.join("store"))?.map(|file| read(file?)).collect::<Result<Vec<_>>>()?;
    Ok(Store::open(Box::new(MemoryDisk::holding(files)), Limits::DEFAULT)?)
}

/// How many hubs have the whole of each log. One store is in memory at a time.
fn count_holders(nodes: &Nodes, logs: &BTreeMap<String, BTreeSet<Line>>) -> Result<BTreeMap<String, usize>> {
    let mut ends = BTreeMap::<String, Vec<Mark>>::new();
    for hub in nodes.of(Role::Hub) {
        open(hub)?.tips().into_iter().for_each(|(depot, mark, _)| ends.entry(depot).or_default().push(mark));
    }
    let mut holders = BTreeMap::from_iter(logs.keys().map(|depot| (depot.clone(), 0)));
    for hub in nodes.of(Role::Hub) {
        let mut store = open(hub)?;
        for ((depot, log), count) in logs.iter().zip(holders.values_mut()) {
            let mut has_all = |&end: &Mark| {
                let stretches = store.read(&Query::new(depot, end, -1, Ms::MAX)).stretches;
                let batches = stretches.iter().flat_map(|stretch| &stretch.batches);
                let lines = batches.flat_map(|batch| {
                    let late = batch.others.iter().filter_map(|record| match record {
                        Record::Late { reading, .. } => Some(reading),
                        _ => None,
                    });
                    batch.readings.iter().chain(late).map(|it| (batch.logged_at, it.time, it.value))
                });
                log.is_subset(&lines.collect())
            };
            *count += usize::from(log.is_empty() || ends.get(depot).into_iter().flatten().any(&mut has_all));
        }
    }
    Ok(holders)
}
