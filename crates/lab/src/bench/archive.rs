//! The archive's part in a run: taking it away for a while, waiting for it to catch up, and reading it afterwards.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde_json::Value;
use tiertrack_archive::{Archive, Compactor, Location, Wanted};
use tokio::runtime::Runtime;

use super::client::{Api, Nodes, Role};
use super::clock::{Stopwatch, now};
use super::plan::{Plan, Scenario};
use super::schedule::LULL_EVERY;
use tiertrack_check::Ms;
use tiertrack_check::api::Frame;
use tiertrack_check::archive::{self, Holdings};
use tiertrack_check::fleet::Fleet;
use tiertrack_check::violation::{Kind, Violations};

/// In chaos, the archive is away for this part of the time between lulls. It is long enough to leave a backlog.
const OUTAGE: Range<Ms> = 130_000..290_000;
/// What the contract allows for the last readings, and a little for looking.
pub const LAST_ARCHIVED_WITHIN: Ms = 125_000;

/// Puts a plain file in the place of the archive's folder, and back. Returns when that was, and whether it was noticed.
pub async fn interrupt(
    url: String,
    roots: Vec<Api>,
    plan: Plan,
    clock: Stopwatch,
) -> Result<(Vec<Range<Ms>>, Violations)> {
    let folder = url.parse::<Location>()?.folder().context("the lab's archive is a folder")?;
    let aside: PathBuf = folder.with_added_extension("away");
    let swap = || renameat_with(CWD, &folder, CWD, &aside, RenameFlags::EXCHANGE);
    let starts = (OUTAGE.start..plan.restore_at()).step_by(LULL_EVERY as usize);
    let (mut outages, mut found) = (Vec::new(), Violations::default());
    for start in starts.filter(|_| plan.scenario == Scenario::Chaos) {
        clock.reach(start).await;
        std::fs::write(&aside, "")?;
        let from = now();
        swap()?;
        let end = start + OUTAGE.end - OUTAGE.start;
        let (mut is_noticed, mut over) = (false, pin!(clock.reach(end.min(plan.restore_at()))));
        tokio::select! {
            () = &mut over => {}
            () = await_alarm(&roots) => {
                is_noticed = true;
                over.await;
            }
        }
        if !is_noticed && end <= plan.restore_at() {
            found.add(Kind::Alarm, from, || "the archive was away, and no alarm was raised".into());
        }
        ensure!(folder.is_file(), "the archive did not stay away");
        swap()?;
        outages.push(from..now());
    }
    Ok((outages, found))
}

async fn await_alarm(roots: &[Api]) {
    for root in roots.iter().cycle() {
        tokio::time::sleep(Duration::from_secs(2)).await;
        let alarms: Value =
            root.get("/api/v1/alarms").await.ok().and_then(|json| json.parse().ok()).unwrap_or_default();
        if alarms["active"].as_array().into_iter().flatten().any(|alarm| alarm["kind"] == "archive_behind") {
            return;
        }
    }
}

/// Takes a last look at how far each depot is archived. Chaos first waits for that to be all the way.
pub async fn close(
    url: String,
    outages: Vec<Range<Ms>>,
    nodes: &Nodes,
    fleet: &Fleet,
    plan: &Plan,
) -> archive::Archive {
    let (was_awaited, began, mut goal) = (plan.scenario == Scenario::Chaos, now(), None);
    let mut last = vec![None; fleet.depots.len()];
    for (_, root) in nodes.of(Role::Root).map(|root| nodes.api(root)).collect::<Vec<_>>().iter().cycle() {
        let reply = root.get("/api/v1/answers").await.ok();
        if let Some(Frame { sources, .. }) = reply.and_then(|json| serde_json::from_str(&json).ok()) {
            let mut covered = last.clone();
            for (depot, source) in sources.iter().filter_map(|it| Some((fleet.depot(&it.depot)?, it))) {
                (last[depot], covered[depot]) = (source.archived_to, source.covered_to);
            }
            if !was_awaited || last.iter().zip(goal.get_or_insert(covered).iter()).all(|(to, goal)| to >= goal) {
                break;
            }
        }
        if now() - began > LAST_ARCHIVED_WITHIN {
            break;
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    archive::Archive { url, outages, last, was_awaited }
}

/// A finished run's archive.
pub struct Reader {
    archive: Archive,
    runtime: Runtime,
}

impl Reader {
    /// Verifies it as the hubs left it. Then merges what they had not, or each depot would be sought in every hub's objects.
    pub fn open(seen: &archive::Archive, fleet: &Fleet, at: Ms, found: &mut Violations) -> Result<Reader> {
        let (archive, runtime) = (Archive::open(&seen.url.parse()?)?, Runtime::new()?);
        let claims = fleet.depots.iter().zip(&seen.last).filter_map(|(depot, to)| Some((depot.name.clone(), (*to)?)));
        for problem in runtime.block_on(archive.verify(&BTreeMap::from_iter(claims)))?.problems {
            found.add(Kind::Archive, at, || format!("{problem:?}"));
        }
        let long_after = SystemTime::now() + Duration::from_secs(86_400);
        runtime.block_on(Compactor::new(archive.clone(), "lab").run(long_after))?;
        Ok(Reader { archive, runtime })
    }

    pub fn holdings(&self, depot: &str) -> Result<Holdings> {
        self.runtime.block_on(async {
            let selection = self.archive.select(Wanted::Depot(depot.into()), 0..Ms::MAX).await?;
            let mut holdings = Holdings::default();
            for sensor in selection.sensors() {
                let rows = selection.rows(sensor).try_concat().await?;
                holdings.sensors.push((sensor.into(), rows.iter().map(|it| (it.point.time, it.point.value)).collect()));
                let log_times = rows.iter().filter_map(|row| Some((row.point.time, row.logged_at?)));
                holdings.log_times.insert(sensor.into(), log_times.collect());
            }
            Ok(holdings)
        })
    }
}
