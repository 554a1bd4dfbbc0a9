//! `tiertrack demo`: a small live network, and the failures that matter most, staged against it on request.
//!
//! It is `up` on a generated fleet, with a relay in every link so that a region can be cut off without privileges.
//! The running demo stages each scene itself and narrates it over a socket, so it undoes the fault even if whoever
//! asked has gone away.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::folder::unless_missing;
use super::up::{self, Launch};
use crate::client::Client;
use crate::pki::Role;
use crate::relay::{Flow, Relay};
use crate::workload::generate::Shape;
use crate::workload::sensors::Profile;

/// Where the demo is unless told otherwise, and so where other commands look for it.
pub const FOLDER: &str = "demo";
const SEED: u64 = 1;
/// One of the generated rules, and how long a repaired freezer takes to satisfy it no longer.
const THAW_RULE: &str = "freezer_thaw";
const REFREEZES_IN: Duration = Duration::from_secs(8);
const SOCKET: &str = "scenes.sock";
const MAX_REQUEST: u64 = 256;
const LINE_EVERY: Duration = Duration::from_secs(2);
/// Twice the time within which the network promises to recover.
const PATIENCE: Duration = Duration::from_secs(60);

/// Options of `tiertrack demo`.
#[derive(clap::Args)]
pub struct Args {
    /// The demo's folder. Delete it to start afresh.
    #[arg(long, value_name = "DIR", default_value = FOLDER, global = true)]
    dir: PathBuf,
    /// How many hubs a new demo has.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u8).range(2..=8))]
    hubs: u8,
    #[command(subcommand)]
    scene: Option<Scene>,
}

#[derive(Clone, Copy, clap::Subcommand, Serialize, Deserialize)]
enum Scene {
    /// Let a freezer fail, so that it raises an excursion, then repair it.
    Freezer(Length),
    /// Let a freezer thaw and freeze again while its depot is cut off. The depot raises its own alarm, and the root lists the excursion when the uplink returns.
    Outage(Length),
    /// Cut a region off from every hub, then let all its depots reconnect at once.
    Storm(Length),
    /// Make some sensors swing across their limits every second.
    Thrash(Length),
    /// Kill a hub, so that its depots move to another, then start it again.
    Reparent(Length),
}

#[derive(Clone, Copy, clap::Args, Serialize, Deserialize)]
struct Length {
    /// How long the fault lasts.
    #[arg(long, default_value_t = 20)]
    seconds: u32,
}

/// Runs `tiertrack demo`.
pub fn run(args: Args) -> anyhow::Result<()> {
    let socket = args.dir.join(SOCKET);
    if let Some(scene) = args.scene {
        let mut demo = std::os::unix::net::UnixStream::connect(&socket)
            .with_context(|| format!("no demo is running in {}: start `tiertrack demo` first", args.dir.display()))?;
        writeln!(demo, "{}", serde_json::to_string(&scene)?)?;
        io::copy(&mut demo, &mut io::stdout())?;
        return Ok(());
    }
    let fleet = args.dir.join("fleet");
    if !fleet.join("queries.toml").exists() {
        Shape::new(args.hubs.into(), SEED).write_with_richer_queries(&fleet)?;
    }
    let up = up::Args { fleet: Some(fleet), data: args.dir.clone(), seed: SEED, ..up::Args::default() };
    Launch::run(&up, async |launch| {
        unless_missing(std::fs::remove_file(&socket))?;
        let requests = UnixListener::bind(&socket).with_context(|| format!("cannot listen on {}", socket.display()))?;
        let mut stage = Stage::build(launch)?;
        stage.launch.start().await?;
        stage.welcome(&args.dir);
        loop {
            tokio::select! {
                (_, death) = stage.launch.supervisor.next_death() => tracing::warn!("{death}"),
                request = requests.accept() => stage.attend(request?.0).await?,
            }
        }
    })
}

struct Stage<'a> {
    launch: &'a mut Launch,
    /// The first hub, which is the one that suffers, as an index into the nodes.
    victim: usize,
    /// The links of that hub's depots to every hub.
    region: Vec<Relay>,
    /// The links of all hubs to the roots.
    ingress: Vec<Relay>,
}

impl<'a> Stage<'a> {
    fn build(launch: &'a mut Launch) -> anyhow::Result<Self> {
        let nodes = &mut launch.supervisor.nodes;
        let victim = nodes.iter().position(|node| node.role == Role::Hub).context("the fleet has no hub")?;
        let home = Some(nodes[victim].name.clone());
        let (mut region, mut ingress) = (Vec::new(), Vec::new());
        for parent in nodes.clone() {
            let Some(target) = parent.listen else { continue };
            let relay = Relay::open(target.clone())?;
            for child in nodes.iter_mut().filter(|node| node.role == Role::Hub || node.home == home) {
                child.redirect(&target, &relay.address().to_string());
            }
            if parent.role == Role::Root { &mut ingress } else { &mut region }.push(relay);
        }
        Ok(Self { launch, victim, region, ingress })
    }

    fn welcome(&self, dir: &std::path::Path) {
        let nodes = &self.launch.supervisor.nodes;
        let count = |role| nodes.iter().filter(|node| node.role == role).count();
        println!(
            "A root, {} hubs and {} depots are running, each as its own process.\n",
            count(Role::Hub),
            count(Role::Depot)
        );
        println!("  The control room:  {}/#token={}", nodes[0].http, self.launch.token);
        println!("  Every node:        {}\n", self.launch.state.network_file().display());
        let program = std::env::args().next().unwrap_or_default();
        let quoted = dir.to_string_lossy().replace('\'', r"'\''");
        let option = if dir.as_os_str() == FOLDER { String::new() } else { format!(" --dir '{quoted}'") };
        println!("Break it from another terminal, in this folder:\n");
        for scene in ["freezer", "outage", "storm", "thrash", "reparent"] {
            println!("  {program} demo {scene}{option}");
        }
        println!("\nCtrl-C stops it.");
    }

    async fn attend(&mut self, mut audience: UnixStream) -> anyhow::Result<()> {
        let mut request = String::new();
        timeout(LINE_EVERY, BufReader::new((&mut audience).take(MAX_REQUEST)).read_line(&mut request)).await.ok();
        let Ok(scene) = serde_json::from_str(&request) else { return Ok(()) };
        let length = match scene {
            Scene::Freezer(length) => return Ok(self.thaw(&mut audience, length, false).await?),
            Scene::Outage(length) => return Ok(self.thaw(&mut audience, length, true).await?),
            Scene::Storm(length) | Scene::Thrash(length) | Scene::Reparent(length) => length,
        };
        let news = self.set(scene, true).await?;
        self.narrate(&mut audience, &news, Duration::from_secs(length.seconds.into()), false).await.ok();
        let news = self.set(scene, false).await?;
        self.narrate(&mut audience, &news, PATIENCE, true).await.ok();
        Ok(())
    }

    /// Fails one of the first depot's freezers for a while, and tells what the root lists of it. It carries on to the
    /// repair even if nobody is listening.
    async fn thaw(&mut self, audience: &mut UnixStream, length: Length, is_cut_off: bool) -> io::Result<()> {
        let (nodes, token) = (&self.launch.supervisor.nodes, self.launch.token.clone());
        let depot = nodes.iter().find(|node| node.role == Role::Depot).unwrap_or(&nodes[0]).http.clone();
        let (url, page) = (nodes[0].http.clone(), format!("{depot}/#token={}", crate::http::depots_part(&token)));
        let (root, from) =
            (spawn_blocking(move || Client::new(&url, &token)).await?, crate::clock::now().wall.to_time());
        let mut say = async |line: &str| _ = audience.write_all(format!("{line}\n").as_bytes()).await;
        let (start, mut is_over) = (Instant::now(), false);
        let newest_at = async |node: Client| {
            let list = spawn_blocking(move || node.get(&format!("/api/v1/excursions?rule={THAW_RULE}&from={from}")));
            list.await.ok().and_then(Result::ok).unwrap_or_default()["excursions"][0].clone()
        };
        let follow = async || {
            sleep(LINE_EVERY).await;
            let (newest, own) = (newest_at(root.clone()).await, newest_at(root.at(&depot)).await);
            let alarm = own["sensor"].as_str().filter(|_| is_cut_off && own["end"].is_null());
            let alarm =
                alarm.map(|sensor| format!(" The depot's own alarm is on: {sensor} has reached {} °C.", own["max"]));
            let (seconds, known) = (start.elapsed().as_secs(), describe_excursion(&newest));
            (format!("{seconds:>3} s  {known}{}", alarm.unwrap_or_default()), newest["end"].is_i64())
        };

        if is_cut_off {
            self.region.iter().for_each(|relay| relay.set(Flow::Cut));
            say(&format!(
                "A region has lost its uplinks. The people at its first depot still have this page:\n\n  {page}\n"
            ))
            .await;
        }
        self.launch.profile.send_replace(Profile::Thaw { nth: is_cut_off.into() });
        say(&format!("A freezer's cooling has failed. The rule {THAW_RULE} allows it 10 s above -5 °C.")).await;
        while start.elapsed() < Duration::from_secs(length.seconds.into()) {
            say(&follow().await.0).await;
        }
        self.launch.profile.send_replace(Profile::Calm);
        say("The freezer is cooling again.").await;
        if is_cut_off {
            sleep(REFREEZES_IN).await;
            self.region.iter().for_each(|relay| relay.set(Flow::Open));
            say("It is frozen as if nothing had happened, and now the uplinks are back.").await;
        }
        let repaired = Instant::now();
        while !is_over && repaired.elapsed() < PATIENCE {
            let line;
            (line, is_over) = follow().await;
            say(&line).await;
        }
        say("It stays on the control room's first screen until someone acknowledges it.").await;
        Ok(())
    }

    /// Starts or ends a scene's fault, and says what it did.
    async fn set(&mut self, scene: Scene, broken: bool) -> anyhow::Result<String> {
        let hub = self.launch.supervisor.nodes[self.victim].name.clone();
        Ok(match (scene, broken) {
            (Scene::Freezer(_) | Scene::Outage(_), _) => unreachable!("a freezer has a story of its own"),
            (Scene::Storm(_), true) => {
                self.region.iter().for_each(|relay| relay.set(Flow::Cut));
                format!("The depots of {hub} have lost their uplinks. They go on logging.")
            }
            (Scene::Storm(_), false) => {
                self.region.iter().for_each(|relay| relay.set(Flow::Open));
                "The uplinks are back, all at once.".into()
            }
            (Scene::Thrash(_), true) => {
                self.launch.profile.send_replace(Profile::Thrash);
                "One sensor in 200 now swings across its limits every second. Watch the traffic.".into()
            }
            (Scene::Thrash(_), false) => {
                self.launch.profile.send_replace(Profile::Calm);
                "The sensors are calm again.".into()
            }
            (Scene::Reparent(_), true) => {
                self.launch.supervisor.kill(self.victim).await;
                format!("Hub {hub} has been killed.")
            }
            (Scene::Reparent(_), false) => {
                self.launch.supervisor.start(self.victim)?;
                self.launch.publish()?;
                format!("Hub {hub} is running again. Its depots will go home once it has stayed healthy.")
            }
        })
    }

    /// Prints how things stand, every two seconds, until `length` is over or, if `until_well`, no depot is stale.
    async fn narrate(
        &self,
        audience: &mut UnixStream,
        news: &str,
        length: Duration,
        until_well: bool,
    ) -> io::Result<()> {
        let heading = " time  stale  readings covered  pallets in transit  TLS to root  depots by hub";
        audience.write_all(format!("{news}\n{heading}\n").as_bytes()).await?;
        let (url, token) = (self.launch.supervisor.nodes[0].http.clone(), self.launch.token.clone());
        let root = spawn_blocking(move || Client::new(&url, &token)).await?;
        let sent = || self.ingress.iter().map(|relay| relay.carried()[0]).sum::<u64>();
        let start = Instant::now();
        while start.elapsed() < length {
            let before = sent();
            sleep(LINE_EVERY).await;
            let rate = (sent() - before) / LINE_EVERY.as_secs();
            let root = root.clone();
            let snapshot = spawn_blocking(move || root.get("/api/v1/answers?query=pallets_in_transit")).await?;
            let (line, stale) = match snapshot {
                Ok(snapshot) => describe(&snapshot, rate),
                Err(error) => (error.to_string(), usize::MAX),
            };
            audience.write_all(format!("{:>3} s  {line}\n", start.elapsed().as_secs()).as_bytes()).await?;
            if until_well && stale == 0 {
                return audience.write_all(b"Every depot is current.\n").await;
            }
        }
        Ok(())
    }
}

fn describe_excursion(it: &Value) -> String {
    let Some((sensor, depot)) = it["sensor"].as_str().zip(it["depot"].as_str()) else {
        return "The root knows of no excursion.".into();
    };
    match it["end"].as_i64().zip(it["start"].as_i64()) {
        None => format!("{sensor} at {depot} is out of range, and has reached {} °C.", it["max"]),
        Some((end, start)) => format!(
            "{sensor} at {depot} was out of range for {} s, and reached {} °C.",
            (end - start) / 1000,
            it["max"]
        ),
    }
}

/// One line about a snapshot, and how many of its depots are stale.
fn describe(snapshot: &Value, rate: u64) -> (String, usize) {
    let sources = snapshot["sources"].as_array().map_or(&[][..], Vec::as_slice);
    let stale = sources.iter().filter(|source| source["stale"] == true).count();
    let readings: u64 = sources.iter().filter_map(|source| source["readings"].as_u64()).sum();
    let mut depots = BTreeMap::<&str, usize>::new();
    for hub in sources.iter().filter_map(|source| source["hub"].as_str()) {
        *depots.entry(hub).or_default() += 1;
    }
    let depots: Vec<_> = depots.iter().map(|(hub, count)| format!("{hub}: {count}")).collect();
    let row = &snapshot["answers"][0]["rows"][0];
    let [low, high] = ["low", "high"].map(|end| row[end].as_f64().unwrap_or(f64::NAN));
    let pallets = format!("{:.0} to {:.0}", low.floor(), high.ceil());
    (format!("{stale:>5}  {readings:>16}  {pallets:>18}  {rate:>7} B/s  {}", depots.join(", ")), stale)
}
