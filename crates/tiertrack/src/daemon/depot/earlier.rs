//! Runs the earlier release's depot in this one's place, until a hub has been upgraded.
//!
//! A depot speaks only to hubs of its own wire version. So that packages can go out over weeks, ours keeps the program that it
//! replaces. The folder is converted only once a hub of this release says that it has a root, and from then on that program is not run.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;
use std::{env, fs, io};

use anyhow::{Context, bail, ensure};
use futures_util::future::select_ok;
use rustix::process::{Pid, Signal, kill_process};
use tiertrack_protocol::message::{DepotToHub, Home, HubToDepot, Need};
use tiertrack_protocol::timing::GIVE_UP;
use tiertrack_protocol::wire::{Decoder, Encoder};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::link::{Dialer, Remote};
use crate::node::{self, NodeArgs};
use crate::pki::Role;

/// An empty file that says that this release has taken over. The note says so too, but may be damaged, or unsaved on a full disk.
/// The wire version ends its name, since the release before left one too.
const MARKER: &str = "taken-over";
/// A refused handshake costs under 1 KB, so asking three hubs this often is under 2 bytes a second.
const ASK_ALL_EVERY: Duration = Duration::from_secs(1800);
/// How often to ask a hub that the earlier program cannot reach. It may be that hub's upgrade that keeps it out.
const ASK_ONE_EVERY: Duration = Duration::from_secs(3);
/// The earlier program complains every 30 s for as long as a dial fails.
const COMPLAINT_LASTS: Duration = Duration::from_secs(45);
/// Between SIGTERM and SIGKILL.
const GRACE: Duration = Duration::from_secs(5);

#[derive(PartialEq)]
pub(super) enum Outcome {
    TakeOver,
    Stopped,
}

/// Returns at once unless there is an earlier program, and a folder that it can still run on.
pub(super) fn run_until_upgraded(node: &NodeArgs, hubs: &[Remote]) -> anyhow::Result<Outcome> {
    let marker = node.data.join(format!("{MARKER}-{}", tiertrack_protocol::wire::VERSION));
    let Some(program) = crate::daemon::kept_program().filter(|_| !marker.exists()) else {
        return Ok(Outcome::TakeOver);
    };
    if !tiertrack_migrate::depot::is_converted(&node.data) && run(&program, node, hubs)? == Outcome::Stopped {
        return Ok(Outcome::Stopped);
    }
    if let Err(error) = fs::write(&marker, "") {
        tracing::warn!("cannot write {}: {error}", marker.display());
    }
    Ok(Outcome::TakeOver)
}

fn run(program: &Path, node: &NodeArgs, hubs: &[Remote]) -> anyhow::Result<Outcome> {
    tracing::info!("running {} until a hub has been upgraded", program.display());
    node::block_on(async {
        let stop = node::stop_signal()?;
        let mut child = spawn(program).with_context(|| format!("cannot run {}", program.display()))?;
        let (complaint, complaints) = watch::channel(None);
        let log = tokio::spawn(pass_on_log(child.stderr.take().expect("it is piped"), complaint));
        let outcome = tokio::select! {
            () = stop => Outcome::Stopped,
            hub = await_upgraded_hub(node, hubs, complaints) => {
                tracing::info!("{} has been upgraded, so this release takes over", hub.name);
                Outcome::TakeOver
            }
            status = child.wait() => {
                log.await?;
                bail!("{} has stopped ({}); remove it if this release is to take over now", program.display(), status?);
            }
        };
        if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            kill_process(pid, Signal::TERM)?;
        }
        if timeout(GRACE, child.wait()).await.is_err() {
            child.kill().await?;
        }
        Ok(outcome)
    })
}

fn spawn(program: &Path) -> io::Result<Child> {
    Command::new(program).args(env::args_os().skip(1)).stderr(Stdio::piped()).kill_on_drop(true).spawn()
}

/// The last hub that the earlier program could not reach, and when it said so.
type Complaint = Option<(Remote, Instant)>;

/// Every release so far logs `cannot reach NAME=HOST:PORT: why`. That also names a hub that it has learned of since it was set up.
async fn pass_on_log(log: impl AsyncRead + Unpin, complaint: watch::Sender<Complaint>) {
    let mut lines = BufReader::new(log).split(b'\n');
    while let Ok(Some(line)) = lines.next_segment().await {
        // A full disk under the log must not stop it being read, or the depot would block.
        drop(io::Write::write_all(&mut io::stderr(), &[&line[..], b"\n"].concat()));
        let line = String::from_utf8_lossy(&line);
        let hub = line.split_once("cannot reach ").and_then(|it| it.1.split_once(": ")?.0.parse().ok());
        hub.into_iter().for_each(|hub| drop(complaint.send(Some((hub, Instant::now())))));
    }
}

async fn await_upgraded_hub(node: &NodeArgs, hubs: &[Remote], mut complaints: watch::Receiver<Complaint>) -> Remote {
    let (mut ask_all_at, mut nearest) = (Instant::now(), Vec::new());
    loop {
        let is_new = complaints.has_changed().unwrap_or(false);
        let complaint = complaints.borrow_and_update().clone().filter(|(_, at)| at.elapsed() < COMPLAINT_LASTS);
        let mut asked = Vec::from_iter(complaint.map(|(hub, _)| hub));
        if ask_all_at <= Instant::now() {
            nearest = nearest_hubs(node, hubs).await;
            asked.extend(nearest.iter().cloned());
            ask_all_at = Instant::now() + ASK_ALL_EVERY;
        } else if is_new {
            // A complaint names one hub only, and one that is gone for good may take every turn.
            asked.extend(nearest.first().cloned());
        }
        // The earlier program may have renewed the certificate.
        if !asked.is_empty()
            && let Ok(dialer) = node.dialer(Role::Depot)
            && let Ok((hub, _)) = select_ok(asked.into_iter().map(|hub| Box::pin(with_a_root(&dialer, hub)))).await
        {
            return hub;
        }
        sleep(ASK_ONE_EVERY.mul_f64(rand::random_range(0.5..1.5))).await;
    }
}

/// Its home and the two that it stands by at. It may have learned of them since it was set up.
async fn nearest_hubs(node: &NodeArgs, given: &[Remote]) -> Vec<Remote> {
    let data = node.data.clone();
    let homes = spawn_blocking(move || tiertrack_migrate::depot::homes(&data)).await.unwrap_or_default();
    let others = given.iter().filter(|hub| homes.iter().all(|home| home.name != hub.name)).cloned();
    let remote = |Home { name, address }: &Home| {
        let learned = address.clone().map(|address| Remote { name: name.clone(), address });
        learned.or_else(|| given.iter().find(|hub| hub.name == *name).cloned())
    };
    homes.iter().filter_map(remote).chain(others).take(3).collect()
}

/// Fails unless the hub speaks this release, and has a root. Until one has, the operator may still go back.
async fn with_a_root(dialer: &Dialer, hub: Remote) -> anyhow::Result<Remote> {
    let (mut stream, _) = dialer.dial(Role::Hub, &hub).await?;
    let hello = DepotToHub::Hello { process: 0, serial: 0, rank: 0, need: Need::Standby, has_waiting: false };
    let (mut decoder, mut bytes) = (Decoder::<HubToDepot>::default(), [0; 1024]);
    let heartbeat = async {
        stream.write_all(&Encoder::default().encode(&hello)).await?;
        stream.flush().await?;
        loop {
            let count = stream.read(&mut bytes).await?;
            ensure!(count > 0, "the hub has hung up");
            for (message, _) in decoder.decode(&bytes[..count])? {
                if let HubToDepot::Heartbeat(heartbeat) = message {
                    return Ok(heartbeat);
                }
            }
        }
    };
    let heartbeat = timeout(GIVE_UP.to_std(), heartbeat).await??;
    ensure!(heartbeat.wall_offset.is_some() && !heartbeat.no_root, "the hub has no root");
    Ok(hub)
}
