//! Posts one depot's readings every second, and records what became of each batch.
//!
//! A batch whose reply was lost is sent again until the depot answers. Whichever copy arrives first is logged and the
//! other is a duplicate, so after that answer nothing is in doubt, and the depot's own log says when it was logged.
//! The record holds no values: the seed gives them again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::task::block_in_place;

use super::client::Api;
use super::clock::{Stopwatch, now};
use super::plan::{Dice, Scenario};
use super::workload::Workload;
use tiertrack_check::api::{Posted, Receipt};
use tiertrack_check::corrections::Step;
use tiertrack_check::history::{Batch, Loss, Reading, Sent};
use tiertrack_check::losses::Destroyed;
use tiertrack_check::record::Timeline;
use tiertrack_check::violation::{Kind, Violations};
use tiertrack_check::{LOG_TIME_SLACK, Ms};

/// A backlog goes in batches of at most this many seconds.
const MOST_SECONDS: u32 = 10;
/// How much is sent again to a depot whose disk was emptied, to tempt it to count readings twice.
const RESENT_SECONDS: u32 = 30;
/// How long after the load's end a depot may still be waited for.
pub const PATIENCE: Ms = 20_000;
const RETRY: Duration = Duration::from_millis(300);

/// What one depot acknowledged. Its feeder holds the lock on it for as long as a batch is in doubt.
#[derive(Default, Serialize, Deserialize)]
pub struct Feed {
    posts: Vec<Post>,
    next_second: u32,
    /// The fleet of the depot's last receipt. Readings are sent under the names that they have in it.
    step: Step,
    /// The number of posts and the next second when the disk was copied.
    copied: Option<(usize, u32)>,
    loss: Option<Loss>,
    pub destroyed: Option<Destroyed>,
    pub last_logged_at: Option<Ms>,
    violations: Violations,
    mistimed: Vec<(Ms, Ms)>,
    /// Batches that took over a second. More than the faults explain means that the machine could not bear the run.
    pub slow_batches: u64,
}

#[derive(Serialize, Deserialize)]
struct Post {
    second: u32,
    seconds: u32,
    /// `logged_at`, counted from the time of `second` so that it packs small.
    logged_after: Option<Ms>,
    rejected: Vec<usize>,
    /// The fleet that its readings were named by, and the one that they were logged under.
    steps: (Step, Step),
}

impl Feed {
    pub fn batches(&self) -> usize {
        self.posts.len()
    }

    pub fn disk_copied(&mut self) {
        self.copied = Some((self.posts.len(), self.next_second));
    }

    /// The disk is to be replaced by its copy if one was taken, or else emptied.
    pub fn disk_lost(&mut self, at: Ms) {
        self.loss = Some(Loss { at, batches: self.posts.len(), copied: self.copied.map(|copy| copy.0) });
        self.next_second = self.copied.map_or(self.next_second.saturating_sub(RESENT_SECONDS), |copy| copy.1);
    }

    /// The record with its readings filled in again.
    pub fn replay(&self, workload: &Workload, depot: usize) -> Sent {
        let (mut trace, fleet, mut violations) = (workload.trace(depot), &workload.fleet, self.violations.clone());
        let fill = |post: &Post| {
            let logged_at = post.logged_after.map(|after| workload.time_of(depot, post.second) + after);
            let mut batch = Batch { logged_at, step: post.steps.1, ..Batch::default() };
            for (index, reading) in trace.readings(post.second..post.second + post.seconds).into_iter().enumerate() {
                let rejected = post.rejected.binary_search(&index).is_ok();
                let [named, sensor] = [post.steps.0, post.steps.1].map(|step| fleet.fed_by(reading.sensor, step));
                let (name, reading) = (fleet.sensors[named].name(), Reading { sensor, ..reading });
                if name == fleet.sensors[sensor].name() {
                    if rejected { &mut batch.rejected } else { &mut batch.logged }.push(reading);
                } else if !rejected {
                    violations.add(Kind::Receipt, reading.time, || {
                        format!("{name} was logged at a depot that it was not in")
                    });
                }
            }
            batch
        };
        let batches = self.posts.iter().map(fill).collect();
        Sent {
            batches,
            loss: self.loss,
            destroyed: self.destroyed,
            violations,
            mistimed: self.mistimed.clone(),
            inferred: false,
            archived: None,
        }
    }
}

/// Stands in for the record of a depot whose machine was lost. The seed gives its readings, and each second's are taken
/// to have been logged just in time for the first count that included them, unless that was before they were read.
pub fn infer(workload: &Workload, depot: usize, shown: &Timeline) -> Sent {
    let mut counts: Vec<_> =
        shown.sightings.iter().map(|seen| (seen.source.readings, seen.source.covered_to)).collect();
    counts.sort_unstable();
    let (mut trace, mut batches, mut total) = (workload.trace(depot), Vec::new(), 0);
    for second in 0..(workload.plan.length() / 1000) as u32 {
        let logged = trace.readings(second..second + 1);
        total += logged.len() as u64;
        let Some(&(_, logged_at)) = counts.get(counts.partition_point(|count| count.0 < total)) else { break };
        if logged_at < Some(workload.time_of(depot, second) - LOG_TIME_SLACK) {
            break;
        }
        batches.push(Batch { logged_at, logged, ..Batch::default() });
    }
    // What was not yet covered when its disk was lost has been sent again, but `previous` and `elapsed` start afresh.
    let loss = shown.sightings.iter().find_map(|seen| seen.source.reset_at).map(|at| Loss {
        at,
        batches: batches.partition_point(|batch| batch.logged_at <= Some(at)),
        copied: None,
    });
    Sent { batches, loss, inferred: true, ..Sent::default() }
}

pub struct Feeder {
    pub workload: Arc<Workload>,
    pub depot: usize,
    pub api: Api,
    pub clock: Stopwatch,
    pub feed: Arc<Mutex<Feed>>,
}

impl Feeder {
    pub async fn run(self) {
        let plan = &self.workload.plan;
        let (mut trace, mut rng) = (self.workload.trace(self.depot), plan.dice(Dice::Feeder, self.depot));
        let chaos = plan.scenario == Scenario::Chaos;
        let (phase, last) = (self.workload.time_of(self.depot, 0) - self.clock.start, (plan.length() / 1000) as u32);
        loop {
            let next = self.feed.lock().await.next_second;
            if next >= last {
                return;
            }
            let upload = self.workload.upload_at(self.depot, next);
            let due = upload.map_or(phase + Ms::from(next) * 1000, |upload| upload.at);
            // Now and then a depot's gateway holds its readings back, so that they come after their windows ended.
            let late = if chaos && rng.random_ratio(1, 3000) { rng.random_range(15_000..150_000) } else { 0 };
            // History must be in on time, to be trimmed on time.
            let late = if (1..=trace.history_seconds).contains(&next.max(1)) { 0 } else { late };
            self.clock.reach((due + late).min(plan.restore_at()).max(due)).await;

            let mut feed = self.feed.lock().await;
            let second = feed.next_second;
            let until = (((self.clock.elapsed() - phase) / 1000 + 1) as u32).min(last);
            let seconds = if upload.is_some() { 1 } else { until.saturating_sub(second).clamp(1, MOST_SECONDS) };
            let mut draw = || trace.readings(second..second + seconds);
            let mut readings = if upload.is_some() { block_in_place(draw) } else { draw() };
            let named_by = feed.step;
            readings.iter_mut().for_each(|it| it.sensor = self.workload.fleet.fed_by(it.sensor, named_by));
            let sent = self.clock.elapsed();
            let (logged_at, rejected) = match self.deliver(&readings, &mut feed).await {
                Ok(outcome) => outcome,
                Err(error) => {
                    return feed.violations.add(Kind::Progress, now(), || format!("{}: {error:#}", self.name()));
                }
            };
            feed.slow_batches += u64::from(self.clock.elapsed() - sent > 1000);
            if chaos && feed.loss.is_none() && rejected.is_empty() && rng.random_ratio(1, 50) {
                self.resend(&readings, &mut feed.violations).await;
            }
            let logged_after = logged_at.map(|at| at - self.workload.time_of(self.depot, second));
            let steps = (named_by, feed.step);
            feed.posts.push(Post { second, seconds, logged_after, rejected, steps });
            (feed.next_second, feed.last_logged_at) = (second + seconds, logged_at.or(feed.last_logged_at));
        }
    }

    fn name(&self) -> &str {
        &self.workload.fleet.depots[self.depot].name
    }

    /// Sends a batch until its fate is known. Returns its `logged_at` and the places of the rejected readings.
    async fn deliver(&self, readings: &[Reading], feed: &mut Feed) -> Result<(Option<Ms>, Vec<usize>)> {
        let first_sent = now();
        let mut in_doubt = false;
        loop {
            match self.attempt(readings, first_sent, in_doubt, feed).await {
                Ok(outcome) => return Ok(outcome),
                Err(error) if self.clock.elapsed() > self.workload.plan.length() + PATIENCE => return Err(error),
                Err(_) => in_doubt = true,
            }
            tokio::time::sleep(RETRY).await;
        }
    }

    async fn attempt(
        &self,
        readings: &[Reading],
        first_sent: Ms,
        in_doubt: bool,
        feed: &mut Feed,
    ) -> Result<(Option<Ms>, Vec<usize>)> {
        let receipt = self.post(readings).await?;
        let mut rejected: Vec<_> = receipt.rejected.iter().map(|entry| entry.index).collect();
        rejected.sort_unstable();
        let Receipt { logged_at, accepted, duplicate, .. } = receipt;
        let taken = readings.len().saturating_sub(rejected.len());
        let as_new = (accepted, duplicate, logged_at.is_some()) == (taken, 0, taken > 0);
        let as_before = in_doubt && (accepted, duplicate, logged_at) == (0, taken, None);
        if !as_new && !as_before {
            feed.violations
                .add(Kind::Receipt, now(), || format!("{} took {} as {receipt:?}", self.name(), readings.len()));
        }
        // A batch that was logged before its reply was lost, by a kill or a pause, was so before the depot heard anything new.
        if !(as_before && rejected.is_empty()) {
            feed.step = self.workload.fleet.step_of(receipt.fleet);
        }
        let last_taken = (0..readings.len()).rfind(|index| rejected.binary_search(index).is_err());
        let logged_at = match (logged_at, last_taken) {
            (None, Some(index)) => Some(self.look_up(readings[index]).await?),
            _ => logged_at,
        };
        let possible = first_sent - LOG_TIME_SLACK..=now() + LOG_TIME_SLACK;
        feed.mistimed.extend(logged_at.filter(|at| !possible.contains(at)).map(|at| (now(), at)));
        Ok((logged_at, rejected))
    }

    /// Sending an acknowledged batch again must add nothing.
    async fn resend(&self, readings: &[Reading], found: &mut Violations) {
        if let Ok(receipt) = self.post(readings).await
            && (receipt.duplicate, receipt.logged_at) != (readings.len(), None)
        {
            found.add(Kind::Receipt, now(), || format!("{} took a batch sent again as {receipt:?}", self.name()));
        }
    }

    async fn post(&self, readings: &[Reading]) -> Result<Receipt> {
        let sensors = &self.workload.fleet.sensors;
        let name = |&Reading { sensor, time, value }| Posted { sensor: sensors[sensor].name(), time, value };
        let batch: Vec<_> = readings.iter().map(name).collect();
        Ok(self
            .api
            .call(reqwest::Method::POST, "/api/v1/readings")
            .json(&batch)
            .send()
            .await?
            .error_for_status()?
            .json()
            .await?)
    }

    /// When the depot's log says that it logged a reading.
    async fn look_up(&self, reading: Reading) -> Result<Ms> {
        const DAY: Ms = 86_400_000;
        let sensor = self.workload.fleet.sensors[reading.sensor].name();
        let about = reading.time.max(self.workload.start);
        let path = format!("/api/v1/readings?from={}&to={}&sensor={sensor}", about - DAY, about + DAY);
        let log = self.api.get(&path).await?;
        let mut lines = csv::Reader::from_reader(log.as_bytes());
        let lines = lines.deserialize().collect::<Result<Vec<(Ms, String, Ms, f64)>, _>>()?;
        let line = lines.into_iter().rfind(|line| line.2 == reading.time);
        Ok(line.with_context(|| format!("{reading:?} is called a duplicate but is not in the log"))?.0)
    }
}
