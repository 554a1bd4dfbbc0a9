//! The processes of a network on this machine. A node that dies is reaped and reported, and stays dead.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, bail};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};

use super::Node;
use crate::client::Client;
use crate::daemon::root::api::CATCHING_UP;
use crate::pki::Role;

/// How long the next level waits for this one. A depot must start, and log, even while its hub is down.
const HEAD_START: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(25);
const REMINDER: Duration = Duration::from_secs(15);
/// How long roots that have been migrated or restored are given to answer. After that, an operator needs their address and token.
const CATCH_UP: Duration = Duration::from_secs(45);
/// Between SIGTERM and SIGKILL.
const GRACE: Duration = Duration::from_secs(5);
const LOG_LINES_SHOWN: usize = 10;

/// Dropping it kills whatever still runs.
pub(super) struct Supervisor {
    pub nodes: Vec<Node>,
    /// By index in `nodes`. Signals go through the task that reaps, so none can reach a reused process id.
    running: HashMap<usize, mpsc::Sender<Signal>>,
    exits: JoinSet<(usize, Option<ExitStatus>)>,
}

impl Supervisor {
    pub fn new(nodes: Vec<Node>) -> Self {
        Self { nodes, running: HashMap::new(), exits: JoinSet::new() }
    }

    /// Starts every node from the top down, and returns once all in the running fleet are ready. Fails if one dies first.
    pub async fn start_all(&mut self, token: &str, before_depots: impl Future<Output = ()>) -> anyhow::Result<()> {
        let (mut starting, mut unready) = (Vec::new(), Vec::new());
        let mut before_depots = Some(before_depots);
        for role in [Role::Root, Role::Hub, Role::Depot] {
            self.await_ready(&mut starting, HEAD_START, |_| true).await?;
            if let Some(work) = before_depots.take_if(|_| role == Role::Depot) {
                tokio::time::timeout(HEAD_START, work).await.ok();
            }
            for index in 0..self.nodes.len() {
                if self.nodes[index].role == role {
                    self.start(index)?;
                    starting.push(index);
                    unready.push(index);
                }
            }
        }
        loop {
            self.await_ready(&mut unready, REMINDER, |_| true).await?;
            if !unready.is_empty()
                && let Some(members) = self.members(token).await
            {
                for index in unready.extract_if(.., |&mut index| !members.contains(&self.nodes[index].name)) {
                    tracing::warn!("{} is not in the running fleet, and is not waited for", self.nodes[index].name);
                }
            }
            let Some(&last) = unready.last() else { break };
            tracing::info!("up to {} of {} nodes are not ready", unready.len(), self.nodes.len());
            // The others may be waiting only for the roots.
            for index in unready.iter().copied().filter(|&it| it == last || self.nodes[it].role == Role::Root) {
                let Node { name, log, http, .. } = &self.nodes[index];
                if let Err(why) = readiness(http.clone()).await {
                    tracing::info!("still waiting for {name} at {http}: {why}; its log is {}", log.display());
                }
            }
        }
        let mut roots = Vec::from_iter((0..self.nodes.len()).filter(|&it| self.nodes[it].role == Role::Root));
        self.await_ready(&mut roots, CATCH_UP, |said| !said.contains(CATCHING_UP)).await?;
        if !roots.is_empty() {
            tracing::warn!("{CATCHING_UP}; `tiertrack status` names them");
        }
        Ok(())
    }

    /// The names of the roots, and of the hubs and depots that they have not retired. `None` if no root here says.
    async fn members(&self, token: &str) -> Option<BTreeSet<String>> {
        let roots = self.nodes.iter().filter(|node| node.role == Role::Root);
        let (mut names, urls): (BTreeSet<_>, Vec<_>) = roots.map(|root| (root.name.clone(), root.http.clone())).unzip();
        let token = token.to_owned();
        let ask = move || urls.iter().find_map(|url| Client::new(url, &token).get("/api/v1/nodes").ok());
        let listed = spawn_blocking(ask).await.ok()??;
        names.extend(listed["nodes"].as_array()?.iter().filter_map(|node| node["name"].as_str().map(String::from)));
        Some(names)
    }

    /// Starts one node that is not running.
    pub fn start(&mut self, index: usize) -> anyhow::Result<()> {
        let node = &mut self.nodes[index];
        let mut child = spawn(node).with_context(|| format!("cannot start {}", node.name))?;
        node.pid = child.id();
        let (signals, mut requests) = mpsc::channel(4);
        self.running.insert(index, signals);
        self.exits.spawn(async move {
            loop {
                tokio::select! {
                    status = child.wait() => return (index, status.ok()),
                    Some(signal) = requests.recv() => {
                        if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
                            kill_process(pid, signal).ok();
                        }
                    }
                }
            }
        });
        Ok(())
    }

    /// Kills a node, and waits until it is gone.
    pub async fn kill(&mut self, index: usize) {
        self.signal(index, Signal::KILL);
        while self.running.contains_key(&index) {
            self.next_death().await;
        }
    }

    fn signal(&self, index: usize, signal: Signal) {
        if let Some(signals) = self.running.get(&index) {
            signals.try_send(signal).ok();
        }
    }

    /// Waits for a node to die, for ever if none is left, and says what happened. Safe to cancel.
    pub async fn next_death(&mut self) -> (usize, String) {
        let Some(exit) = self.exits.join_next().await else { return std::future::pending().await };
        let (index, status) = exit.expect("waiting for a process does not panic");
        self.running.remove(&index);
        let status = status.map_or("status unknown".into(), |status| status.to_string());
        (index, format!("{} has stopped ({status})", self.nodes[index].name))
    }

    /// Stops every node, even one that is paused, and waits until all are gone.
    pub async fn stop_all(&mut self) {
        for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
            for &index in self.running.keys() {
                signals.iter().for_each(|&signal| self.signal(index, signal));
            }
            let all_gone = async {
                while !self.running.is_empty() {
                    self.next_death().await;
                }
            };
            timeout(GRACE, all_gone).await.ok();
        }
    }

    /// Takes nodes off `unready` as they become ready or give a reason that `is_excused`, until none is left or `patience` runs out.
    async fn await_ready(
        &mut self,
        unready: &mut Vec<usize>,
        patience: Duration,
        will_do: fn(String) -> bool,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + patience;
        while let Some(&index) = unready.last().filter(|_| Instant::now() < deadline) {
            let url = self.nodes[index].http.clone();
            let probe = async {
                let ready = readiness(url).await.is_ok_and(will_do);
                if !ready {
                    sleep(POLL).await;
                }
                ready
            };
            tokio::select! {
                (index, death) = self.next_death() => bail!("{death} before all were ready:\n{}", last_words(&self.nodes[index])),
                ready = probe => if ready {
                    unready.pop();
                },
            }
        }
        Ok(())
    }
}

/// What the node at this URL says if it is ready, or why it is not.
pub(super) async fn readiness(url: String) -> anyhow::Result<String> {
    spawn_blocking(move || Ok(std::io::read_to_string(Client::new(&url, "").stream("/-/ready")?)?)).await?
}

fn spawn(node: &Node) -> anyhow::Result<tokio::process::Child> {
    fs::create_dir_all(&node.data)?;
    // A hub with no record of its dials waits before the first, in case it is in a crash loop.
    if node.role == crate::pki::Role::Hub {
        fs::File::options().create(true).append(true).open(node.data.join("dials")).ok();
    }
    fs::create_dir_all(node.log.parent().context("the log has no folder")?)?;
    let log = File::options().create(true).append(true).open(&node.log)?;
    let mut command = Command::new(&node.command[0]);
    command.args(&node.command[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
    Ok(command.spawn()?)
}

fn last_words(node: &Node) -> String {
    let log = fs::read_to_string(&node.log).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n")
}
