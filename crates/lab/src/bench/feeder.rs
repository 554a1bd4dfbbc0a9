//! Posts one depot's readings every second, and records what became of each batch.
//!
//! A batch whose reply was lost is sent again until the depot answers. Whichever copy arrives first is logged and the
//! other is a duplicate, so after that answer nothing is in doubt, and the depot's own log says when it was logged.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tiertrack::workload::generate;
use tokio::sync::{Mutex, MutexGuard};
use tokio::task::block_in_place;

use super::client::Api;
use super::clock::{Stopwatch, now};
use super::feed::{Feed, Post};
use super::gateway::Part;
use super::plan::{Dice, Scenario};
use super::workload::{Trace, Workload};
use tiertrack_check::api::{Posted, Receipt};
use tiertrack_check::sent::{Line, Reading};
use tiertrack_check::violation::{Kind, Violations};
use tiertrack_check::{LOG_TIME_SLACK, Ms};

/// A backlog goes in batches of at most this many seconds.
const MOST_SECONDS: u32 = 10;
/// So many older parts follow each live one.
const OLDER_PARTS: usize = 3;
/// How long after the load's end a depot may still be waited for.
pub const PATIENCE: Ms = 20_000;
const RETRY: Duration = Duration::from_millis(300);
const DAY: Ms = 86_400_000;

pub struct Feeder {
    pub workload: Arc<Workload>,
    pub depot: usize,
    pub api: Api,
    pub clock: Stopwatch,
    pub feed: Arc<Mutex<Feed>>,
}

fn is_refusal(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(reqwest::Error::status) == Some(reqwest::StatusCode::SERVICE_UNAVAILABLE)
}

impl Feeder {
    pub async fn run(self) -> Feeder {
        if let Err(error) = self.send_all().await {
            self.feed.lock().await.violations.add(Kind::Progress, now(), || format!("{}: {error:#}", self.name()));
        }
        self
    }

    /// Call once no reading is pending anywhere, since one may be passed on to this depot.
    pub async fn close(&self) {
        if let Err(error) = self.keep_log().await {
            eprintln!("cannot read the log of {}: {error:#}", self.name());
        }
    }

    /// Call after the closing snapshot. Until a depot that has had another disk is covered, its log may be that disk's own, with
    /// readings that were sent again at new log times. What counts is the log that it has once it has rebased.
    pub async fn read_log_again(&self, feed: &mut Feed) {
        if feed.has_had_another_disk() {
            match self.whole_log().await {
                Ok(log) => feed.log = Some(log),
                Err(error) => eprintln!("cannot read the log of {} again: {error:#}", self.name()),
            }
        }
    }

    async fn send_all(&self) -> Result<()> {
        let plan = &self.workload.plan;
        let (mut trace, mut rng) = (self.workload.trace(self.depot), plan.dice(Dice::Feeder, self.depot));
        let (mut memory, chaos) = (self.workload.trace(self.depot), plan.scenario == Scenario::Chaos);
        let (phase, last) = (self.workload.time_of(self.depot, 0) - self.clock.start, (plan.length() / 1000) as u32);
        loop {
            let next = self.feed.lock().await.gateway.next_second;
            for _ in 0..if next < last { OLDER_PARTS } else { usize::MAX } {
                let mut feed = self.feed.lock().await;
                let Some(part) = feed.gateway.older(&mut rng) else { break };
                self.send(part, &mut memory, feed, &mut rng).await?;
            }
            if next >= last {
                return Ok(());
            }
            let upload = self.workload.upload_at(self.depot, next);
            let due = upload.map_or(phase + Ms::from(next) * 1000, |upload| upload.at);
            // History must be in on time, to be trimmed on time.
            let is_unruly = chaos && !(1..=trace.history_seconds).contains(&next.max(1));
            // Now and then a depot's gateway holds its readings back, so that they come after their windows ended.
            let late = if is_unruly && rng.random_ratio(1, 3000) { rng.random_range(15_000..150_000) } else { 0 };
            self.clock.reach((due + late).min(plan.restore_at()).max(due)).await;

            let mut feed = self.feed.lock().await;
            let until = (((self.clock.elapsed() - phase) / 1000 + 1) as u32).min(last);
            let seconds = if upload.is_some() { 1 } else { until.saturating_sub(next).clamp(1, MOST_SECONDS) };
            if is_unruly {
                feed.gateway.try_radio((plan.restore_at() / 1000) as u32, &mut rng);
            }
            let (part, step) = (feed.gateway.live(seconds, &mut rng), feed.step);
            feed.named_by.resize(part.seconds.end as usize, step);
            self.send(part, &mut trace, feed, &mut rng).await?;
        }
    }

    fn name(&self) -> &str {
        &self.workload.fleet.depots[self.depot].name
    }

    async fn send<'a>(
        &'a self,
        part: Part,
        trace: &mut Trace<'_>,
        mut feed: MutexGuard<'a, Feed>,
        rng: &mut ChaCha8Rng,
    ) -> Result<()> {
        let (fleet, chaos) = (&self.workload.fleet, self.workload.plan.scenario == Scenario::Chaos);
        let of_second = |second: u32| {
            let (own, step) = (trace.readings(second..second + 1).into_iter(), feed.named_by[second as usize]);
            own.filter(|it| part.has(it.sensor)).map(move |it| Reading { sensor: fleet.fed_by(it.sensor, step), ..it })
        };
        let draw = || Vec::from_iter(part.seconds.clone().flat_map(of_second));
        let is_large = self.workload.upload_at(self.depot, part.seconds.start).is_some();
        let mut readings = if is_large { block_in_place(draw) } else { draw() };
        let is_national = self.workload.kind == generate::Workload::National;
        if is_national && readings.is_empty() {
            return Ok(());
        }
        if chaos && part.seconds.len() > 1 {
            readings.shuffle(rng);
        }
        if let Some(clone) = &feed.clone {
            // The depot is sent the same, so it does not matter what the copy makes of it.
            let _ = tokio::time::timeout(RETRY, self.post(clone, &readings)).await;
        }

        let (first_sent, began, mut in_doubt) = (now(), self.clock.elapsed(), false);
        let receipt = loop {
            match self.attempt(&readings, in_doubt, &mut feed).await {
                Ok(receipt) => break receipt,
                // A depot that doubts its clock refuses until it reaches a root, which may take until a fault is lifted. Its disk
                // gains nothing meanwhile, so the injector need not wait for it.
                Err(error) if is_refusal(&error) => {
                    drop(feed);
                    self.pause_after(error, self.workload.plan.length()).await?;
                    feed = self.feed.lock().await;
                }
                Err(error) => self.pause_after(error, self.workload.plan.length()).await?,
            }
            in_doubt = true;
        };
        let (logged_at, possible) = (receipt.logged_at, first_sent - LOG_TIME_SLACK..=now() + LOG_TIME_SLACK);
        feed.mistimed.extend(logged_at.filter(|at| !possible.contains(at)).map(|at| (now(), at)));
        feed.slow_batches += u64::from(self.clock.elapsed() - began > 1000);
        if chaos
            && receipt.rejected.is_empty()
            && receipt.pending == 0
            && !feed.has_had_another_disk()
            && rng.random_ratio(1, 50)
        {
            self.resend(&readings, &mut feed.violations).await;
        }
        // A batch that was logged before its reply was lost, by a kill or a pause, was so before the depot heard anything new.
        let earlier = feed.posts.last().map(|post| post.step).filter(|_| in_doubt && receipt.accepted == 0);
        let step = earlier.unwrap_or_else(|| fleet.step_of(receipt.fleet));
        let rejected = receipt.rejected.iter().filter_map(|it| readings.get(it.index)).map(|it| (it.sensor, it.time));
        let logged_after = logged_at.map(|at| at - self.workload.time_of(self.depot, part.seconds.start));
        if is_national {
            feed.acknowledged.extend(readings.iter().map(|it| (it.sensor, it.time)));
        }
        feed.posts.push(Post {
            part,
            logged_after,
            rejected: rejected.collect(),
            step,
            has_pending: receipt.pending > 0,
        });
        feed.step = feed.step.max(step);
        feed.last_logged_at = receipt.through.or(logged_at).or(feed.last_logged_at);
        Ok(())
    }

    /// Gives up once [`PATIENCE`] has passed from the time `since`.
    async fn pause_after(&self, error: anyhow::Error, since: Ms) -> Result<()> {
        tokio::time::sleep(RETRY).await;
        if self.clock.elapsed() > since + PATIENCE { Err(error) } else { Ok(()) }
    }

    /// The receipt, with the `logged_at` of an earlier attempt if that one was logged.
    async fn attempt(&self, readings: &[Reading], in_doubt: bool, feed: &mut Feed) -> Result<Receipt> {
        let mut receipt = self.post(&self.api, readings).await?;
        let Receipt { logged_at, accepted, duplicate, pending, .. } = receipt;
        let is_new = |it: &&Reading| !feed.acknowledged.contains(&(it.sensor, it.time));
        let new = HashSet::<_>::from_iter(readings.iter().filter(is_new).map(|it| (it.sensor, it.time)));
        let may_repeat = feed.has_had_another_disk() || in_doubt && accepted == 0;
        if accepted + duplicate + pending + receipt.rejected.len() != readings.len()
            || duplicate != readings.len() - new.len() && !may_repeat
            || pending == 0 && logged_at.is_some() != (accepted > 0)
        {
            let count = readings.len();
            feed.violations.add(Kind::Receipt, now(), || format!("{} took {count} as {receipt:?}", self.name()));
        }
        if pending == 0 && logged_at.is_none() && in_doubt && !feed.has_had_another_disk() {
            let fleet = &self.workload.fleet;
            let reading = readings.iter().rfind(|it| !fleet.is_moved(it.sensor) && new.contains(&(it.sensor, it.time)));
            if let Some(reading) = reading.filter(|_| duplicate > 0) {
                let log = self.log(&format!("&sensor={}", fleet.sensors[reading.sensor].name())).await?;
                let line = log.into_iter().rfind(|line| line.time == reading.time);
                let line = line.with_context(|| format!("{reading:?} is called a duplicate but is not in the log"))?;
                receipt.logged_at = Some(line.logged_at);
            }
        }
        Ok(receipt)
    }

    /// Sending an acknowledged batch again must add nothing. A sensor may have moved away meanwhile.
    async fn resend(&self, readings: &[Reading], found: &mut Violations) {
        let staying = Vec::from_iter(readings.iter().copied().filter(|it| !self.workload.fleet.is_moved(it.sensor)));
        if let Ok(receipt) = self.post(&self.api, &staying).await
            && (receipt.duplicate, receipt.logged_at) != (staying.len(), None)
        {
            found.add(Kind::Receipt, now(), || format!("{} took a batch sent again as {receipt:?}", self.name()));
        }
    }

    async fn post(&self, api: &Api, readings: &[Reading]) -> Result<Receipt> {
        let sensors = &self.workload.fleet.sensors;
        let name = |&Reading { sensor, time, value }| Posted { sensor: sensors[sensor].name(), time, value };
        let batch: Vec<_> = readings.iter().map(name).collect();
        Ok(api
            .call(reqwest::Method::POST, "/api/v1/readings")
            .json(&batch)
            .send()
            .await?
            .error_for_status()?
            .json()
            .await?)
    }

    /// Reads the depot's whole log, if its receipts may not say when each reading counts.
    async fn keep_log(&self) -> Result<()> {
        let (mut feed, fleet) = (self.feed.lock().await, &self.workload.fleet);
        if feed.lacks_log(fleet, self.depot) {
            let log = self.whole_log().await?;
            feed.last_logged_at = feed.last_logged_at.max(log.last().map(|line| line.logged_at));
            feed.log = Some(log);
        }
        Ok(())
    }

    async fn whole_log(&self) -> Result<Vec<Line>> {
        let began = self.clock.elapsed();
        loop {
            match self.log("").await {
                Ok(log) => return Ok(log),
                Err(error) => self.pause_after(error, began).await?,
            }
        }
    }

    async fn log(&self, filter: &str) -> Result<Vec<Line>> {
        let csv = self.api.get(&format!("/api/v1/readings?from=0&to={}{filter}", now() + 2 * DAY)).await?;
        let line = |row: csv::Result<(Ms, String, Ms, f64)>| {
            let (logged_at, name, time, value) = row?;
            let name = self.workload.fleet.sensor(&name).with_context(|| format!("{name} is no sensor"))?;
            Ok(Line { logged_at, name, time, value })
        };
        csv::Reader::from_reader(csv.as_bytes()).deserialize().map(line).collect()
    }
}
