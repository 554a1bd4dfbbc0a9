//! The faults, and the figures that each gives. Each begins with the depots on the 10 s rule current, and ends when they are again.
//! The others take minutes to notice some faults, so they are waited for once, at the end.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use serde_json::{Value, json};
use tiertrack_query::{Millis, Time};
use tokio::time::{Instant, sleep};

use super::country::Country;
use super::values::Values;
use super::{SCREEN, depots, hub, rounded};
use crate::scale::roots::Roots;
use crate::scale::tally::{FRESH_WITHIN, Tally, lock};
use crate::scale::{Args, await_coverage};

const READING_BYTES: f64 = 16.0;
const OUTAGE_SECONDS: u16 = 60;
const EDITED_SENSORS: usize = 1000;
const STREAMS_PER_HUB: usize = 2;
/// Several beats, so that the root is past it.
const IMAGE_AGE: Duration = Duration::from_secs(5);
/// That of the depots that have one.
pub const STALE_AFTER: Millis = 300_000;
const QUIET_RECOVERY: Millis = STALE_AFTER + FRESH_WITHIN;
/// So long after a fault, a snapshot is taken of the fleet as it recovers.
const MID_RECOVERY: Duration = Duration::from_secs(1);

#[derive(clap::ValueEnum, Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    #[value(skip)]
    Start,
    /// No fault, for --seconds.
    Calm,
    /// A root that does not lead is killed, and started at once.
    Restart,
    /// The largest hub is killed, and started when its depots are current elsewhere.
    Hub,
    /// The same for the leading root.
    Leader,
    /// The largest hub is killed, and is started only when its depots with a stale_after are current elsewhere too.
    HubForLong,
    /// A third of the depots are cut off for --outage seconds, or 60.
    Outage,
    /// One depot in a hundred loses its disk, or every other time gets an old image back, and its gateway sends everything again.
    Wipe,
    /// A query is added, and then 1,000 sensors are relabelled. No values are checked after that.
    Edits,
    /// Two more streams for each hub, and a view of one depot in six, for --seconds.
    Screens,
    /// No fault, until the depots with a stale_after too are home, and covered for all that they have logged so far.
    Close,
}

impl Phase {
    pub fn lack(self, args: &Args) -> Option<&'static str> {
        match self {
            Phase::Hub | Phase::HubForLong if args.shape.hubs < 2 => Some("killing a hub needs two hubs"),
            Phase::Leader if args.roots() < 3 => Some("the phase `leader` needs three roots"),
            _ => None,
        }
    }
}

pub struct Run<'a> {
    pub args: &'a Args,
    pub roots: Roots,
    pub country: Country,
    pub tally: Arc<Mutex<Tally>>,
    pub values: Values,
    /// For each depot, whether it is on the 10 s rule.
    pub is_prompt: Vec<bool>,
    /// The fleet is no longer the one that values are checked against.
    pub is_edited: bool,
    /// The depots that get a view.
    pub viewed: Vec<String>,
    /// The number of this phase's loss of depots that have a `stale_after`.
    pub quiet_loss: Mutex<Option<usize>>,
}

fn now() -> Time {
    tiertrack::clock::now().wall.to_time()
}

impl Run<'_> {
    /// Adds each phase's figures to `results`, even those of one that stops the run.
    pub async fn through(&mut self, phases: &[Phase], results: &mut Vec<Value>) -> Result<()> {
        let mut quiet_losses = Vec::new();
        for &phase in [Phase::Start].iter().chain(phases) {
            let counts = |tally: &Tally| (tally.moves, tally.turned_stale);
            let (mut figures, began, before) = (json!({"phase": phase}), now(), counts(&lock(&self.tally)));
            lock(&self.tally).begin_measuring(began);
            let mut outcome = self.go_through(phase, &mut figures).await;
            if outcome.is_ok() {
                outcome = self.settle().await;
            }
            figures["costs"] = self.country.costs(&self.roots)?;
            let tally = lock(&self.tally);
            let after = counts(&tally);
            (figures["moves"], figures["turned_stale"]) = (json!(after.0 - before.0), json!(after.1 - before.1));
            (figures["lag_ms"], figures["took_ms"]) = (tally.reading_lags.summary(), json!(now() - began));
            figures["stale_without_excuse"] = tally.stale_without_excuse().into();
            figures["most_hubs_throttled"] = tally.most_throttled.into();
            eprintln!("{figures}");
            quiet_losses.extend(lock(&self.quiet_loss).take().map(|loss| (results.len(), loss)));
            results.push(figures);
            outcome.with_context(|| format!("in the phase {}", json!(phase)))?;
        }
        let waiting = |tally: &Tally| quiet_losses.iter().map(|&(_, loss)| tally.loss(loss).waiting.len()).sum();
        let outcome = self.wait_within(self.quiet_patience(), "with a stale_after are not current", waiting).await;
        let tally = lock(&self.tally);
        for &(place, loss) in &quiet_losses {
            results[place]["others_recovery_ms"] = tally.loss(loss).each.summary();
        }
        let slowest = quiet_losses.iter().filter_map(|&(_, loss)| tally.recoveries()[loss]).max().unwrap_or(0);
        ensure!(slowest <= QUIET_RECOVERY, "a depot with a stale_after took {slowest} ms to recover");
        outcome
    }

    async fn go_through(&mut self, phase: Phase, figures: &mut Value) -> Result<()> {
        match phase {
            Phase::Start => {
                sleep(Duration::from_secs(self.args.stagger.into())).await;
                self.recover(&self.depots(|_| true), figures).await?;
                self.wait_for("are stale", Tally::stale).await?;
                sleep(Duration::from_secs(self.args.warm_up.into())).await;
                Ok(())
            }
            Phase::Calm => self.stay_calm(figures).await,
            Phase::Restart => {
                // The screen is on the root after the leader.
                let root = (self.roots.leader().await? + self.args.roots() - 1) % self.args.roots();
                self.roots.kill(root)?;
                self.restart(root, figures).await
            }
            Phase::Hub | Phase::HubForLong => {
                let size = |hub: &usize| self.country.homes.iter().filter(|&home| home == hub).count();
                let largest = (0..self.args.shape.hubs).max_by_key(size).context("there is no hub")?;
                let (hub, homeless) =
                    (&self.country.network.hubs[largest], self.depots(|it| self.country.homes[it] == largest));
                hub.interrupt(hub::Input::Kill);
                self.recover(&homeless, figures).await?;
                let quiet_loss = lock(&self.quiet_loss).filter(|_| matches!(phase, Phase::HubForLong));
                let waiting = |tally: &Tally| quiet_loss.map_or(0, |loss| tally.loss(loss).waiting.len());
                self.wait_within(self.quiet_patience(), "with a stale_after have not moved", waiting).await?;
                hub.send(hub::Input::Start);
                let began = now();
                self.wait_for("are not home", Tally::away).await?;
                figures["all_home_ms"] = json!(now() - began);
                Ok(())
            }
            Phase::Leader => {
                let leader = self.roots.leader().await?;
                self.roots.kill(leader)?;
                self.recover(&self.depots(|_| true), figures).await?;
                self.restart(leader, figures).await
            }
            Phase::Outage => {
                let third = self.draw(3);
                self.tell(&third, || depots::Input::Cut);
                self.set_paths_since(&third, None);
                sleep(Duration::from_secs(self.args.outage.unwrap_or(OUTAGE_SECONDS).into())).await;
                self.tell(&third, || depots::Input::Reconnect);
                self.set_paths_since(&third, Some(now()));
                let outcome = self.recover(&third, figures).await;
                figures["others_turned_stale"] = lock(&self.tally).have_been_stale_but(&third).into();
                outcome
            }
            Phase::Wipe => {
                let wiped = self.draw(100);
                self.tell(&Vec::from_iter(wiped.iter().copied().step_by(2)), || depots::Input::TakeImage);
                sleep(IMAGE_AGE).await;
                self.tell(&wiped, || depots::Input::Start);
                self.set_paths_since(&wiped, Some(now()));
                // Rows may rightly lack what those disks had, until it has been sent again.
                self.time_recovery(&wiped, figures).await?;
                self.wait_for("have yet to count what was sent again", Tally::in_doubt).await
            }
            Phase::Edits => self.edit(figures).await,
            Phase::Screens => self.open_screens(figures).await,
            Phase::Close => {
                let began = now();
                self.wait_within(self.quiet_patience(), "are not home and covered", |it| it.not_at_rest(began)).await
            }
        }
    }

    fn set_paths_since(&self, depots: &[usize], since: Option<Time>) {
        let mut tally = lock(&self.tally);
        depots.iter().for_each(|&depot| tally.set_path_since(depot, since));
    }

    fn depots(&self, wanted: impl Fn(usize) -> bool) -> Vec<usize> {
        (0..self.is_prompt.len()).filter(|&depot| wanted(depot)).collect()
    }

    /// One in so many of the depots on each rule, in order.
    fn draw(&self, one_in: usize) -> Vec<usize> {
        let mut depots = self.depots(|_| true);
        fastrand::Rng::with_seed(self.args.shape.seed).shuffle(&mut depots);
        depots.sort_by_key(|&depot| !self.is_prompt[depot]);
        let mut drawn = Vec::from_iter(depots.into_iter().step_by(one_in));
        drawn.sort_unstable();
        drawn
    }

    fn tell(&self, depots: &[usize], input: fn() -> depots::Input) {
        depots.iter().for_each(|&depot| self.country.network.tell_depot(depot, Instant::now(), input()));
    }

    fn patience(&self) -> Duration {
        Duration::from_secs(self.args.national.patience.into())
    }

    fn quiet_patience(&self) -> Duration {
        self.patience() + Duration::from_millis(STALE_AFTER as u64)
    }

    /// Waits until `count` finds no depots.
    async fn wait_for(&self, trouble: &str, count: impl Fn(&Tally) -> usize) -> Result<()> {
        self.wait_within(self.patience(), trouble, count).await
    }

    async fn wait_within(&self, patience: Duration, trouble: &str, count: impl Fn(&Tally) -> usize) -> Result<()> {
        let began = Instant::now();
        loop {
            let left = count(&lock(&self.tally));
            if left == 0 {
                return Ok(());
            }
            if began.elapsed() >= patience {
                let hindmost = lock(&self.tally).hindmost(now());
                bail!("{left} depots {trouble} after {patience:?}; the least covered are {hindmost}");
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Times these depots' recovery, from now, and takes a snapshot in the middle of it.
    async fn recover(&self, depots: &[usize], figures: &mut Value) -> Result<()> {
        let snapshot = async {
            sleep(MID_RECOVERY).await;
            self.take_snapshot().await
        };
        tokio::join!(self.time_recovery(depots, figures), snapshot).0
    }

    async fn time_recovery(&self, depots: &[usize], figures: &mut Value) -> Result<()> {
        let (prompt, others) = depots.iter().partition(|&&depot| self.is_prompt[depot]);
        let [prompt, others] = [prompt, others].map(|depots| lock(&self.tally).await_recovery(now(), depots));
        *lock(&self.quiet_loss) = Some(others);
        let outcome = self.wait_for("are not current", |tally| tally.loss(prompt).waiting.len()).await;
        let tally = lock(&self.tally);
        figures["recovery_ms"] = tally.loss(prompt).each.summary();
        (figures["depots"], figures["not_recovered"]) = (depots.len().into(), tally.loss(prompt).waiting.len().into());
        outcome
    }

    async fn settle(&self) -> Result<()> {
        let ended = now();
        self.wait_for("are behind", |tally| tally.short_of(ended)).await?;
        self.wait_for("are not home", Tally::away).await?;
        self.roots.usage()?;
        ensure!(self.take_snapshot().await, "no root gives answers");
        Ok(())
    }

    async fn take_snapshot(&self) -> bool {
        for root in 0..self.args.roots() {
            let request = self.roots.call_root(root, Method::GET, "/api/v1/answers");
            if self.is_edited || self.values.take_snapshot(request).await {
                return true;
            }
        }
        false
    }

    async fn restart(&mut self, root: usize, figures: &mut Value) -> Result<()> {
        let began = now();
        self.roots.restart(root)?;
        self.roots.await_answers(root, self.patience()).await?;
        figures["restart_ms"] = json!(now() - began);
        Ok(())
    }

    async fn stay_calm(&self, figures: &mut Value) -> Result<()> {
        let (began, before) = (Instant::now(), self.country.totals.sent.load(Relaxed));
        sleep(Duration::from_secs(self.args.seconds.into())).await;
        let readings_per_s = (self.country.totals.sent.load(Relaxed) - before) as f64 / began.elapsed().as_secs_f64();
        let ingress =
            self.roots.status().await?["ingress_bytes_per_s"].as_f64().context("the status has no ingress")?;
        figures["ingress_bytes_per_s"] = ingress.round().into();
        figures["ingress_percent"] = rounded(100.0 * ingress / (readings_per_s * READING_BYTES)).into();
        figures["leader"] = self.roots.leader().await?.into();
        Ok(())
    }

    async fn edit(&mut self, figures: &mut Value) -> Result<()> {
        let query =
            json!({"sql": "SELECT region, count(*) FROM latest WHERE value > 7.5 GROUP BY region", "within": 2});
        figures["query"] = self.time_edit(self.roots.call(Method::PUT, "/api/v1/queries/added").json(&query)).await;
        self.take_snapshot().await;
        self.settle().await?;

        let fleet = self.args.shape.fleet();
        let unit = fleet.sensor_labels.iter().position(|label| label == "unit").context("no label `unit`")?;
        let apart = fleet.sensors.len() / EDITED_SENSORS;
        let mut sensors = Vec::from_iter(fleet.sensors.into_iter().step_by(apart));
        for label in sensors.iter_mut().map(|sensor| &mut sensor.labels[unit]) {
            *label = if label == "dock" { "reefer" } else { "dock" }.into();
        }
        self.is_edited = true;
        let patch = json!({"sensor_labels": fleet.sensor_labels, "sensors": sensors});
        figures["sensors"] = self.time_edit(self.roots.call(Method::PATCH, "/api/v1/fleet").json(&patch)).await;
        Ok(())
    }

    /// A refusal is a figure, and does not stop the run.
    async fn time_edit(&self, request: RequestBuilder) -> Value {
        let (asked, before) = (now(), lock(&self.tally).turned_stale);
        let edit = async {
            let reply = request.timeout(self.patience()).send().await?;
            ensure!(reply.status().is_success(), "{}: {}", reply.status(), reply.text().await?);
            Ok(())
        };
        if let Err(error) = edit.await {
            return json!({"refused": format!("{error:#}")});
        }
        let answered = now();
        // Depots that were covered just before they heard of it may yet be held up by it.
        sleep(Duration::from_secs(3)).await;
        let behind = await_coverage(&self.tally, now(), self.patience().as_millis() as Millis).await;
        let turned_stale = lock(&self.tally).turned_stale - before;
        json!({"answered_ms": answered - asked, "depots_behind": behind, "turned_stale": turned_stale})
    }

    /// They are read on a thread of their own and not parsed, so that they do not delay the screen that measures lag.
    async fn open_screens(&self, figures: &mut Value) -> Result<()> {
        let (count, length) = (STREAMS_PER_HUB * self.args.shape.hubs, Duration::from_secs(self.args.seconds.into()));
        let streams = (0..count).map(|root| (0, self.roots.streams(&SCREEN.map(String::from), root).swap_remove(0)));
        let views = self
            .viewed
            .iter()
            .enumerate()
            .map(|(root, depot)| (1, self.roots.streams(&[], root).swap_remove(0).query(&[("depot", depot)])));
        let requests = Vec::from_iter(streams.chain(views));
        let read_all = async move {
            let (bytes, client) = ([0, 0].map(AtomicU64::new), tiertrack::client::builder().no_gzip().build()?);
            let read = async |(kind, request): (usize, RequestBuilder)| -> Result<()> {
                let mut reply =
                    client.execute(request.header("accept-encoding", "gzip").build()?).await?.error_for_status()?;
                loop {
                    bytes[kind].fetch_add(reply.chunk().await?.context("a stream ended")?.len() as u64, Relaxed);
                }
            };
            let all = futures_util::future::try_join_all(requests.into_iter().map(read));
            tokio::time::timeout(length, all).await.ok().transpose()?;
            Ok(bytes.map(AtomicU64::into_inner))
        };
        let [of_streams, of_views] = tokio::task::spawn_blocking(move || tiertrack::node::block_on(read_all)).await??;
        (figures["streams"], figures["views"]) = (count.into(), self.viewed.len().into());
        figures["stream_bytes_per_s"] = (of_streams / count as u64 / length.as_secs()).into();
        figures["view_bytes_per_s"] = (of_views / self.viewed.len() as u64 / length.as_secs()).into();
        Ok(())
    }
}
