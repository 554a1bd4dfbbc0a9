//! Runs the earlier release's depot in this one's place, until a hub has been upgraded.
//!
//! A depot speaks only to hubs of its own wire version. So that packages can go out over weeks, ours keeps the program that it
//! replaces. The folder is converted only once a hub has taken this release's handshake, and from then on that program is not run.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;
use std::{env, fs, io};

use anyhow::{Context, bail};
use futures_util::future::select_ok;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, AsyncRead, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::watch;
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

async fn await_upgraded_hub(node: &NodeArgs, hubs: &[Remote], complaints: watch::Receiver<Complaint>) -> Remote {
    let mut ask_all_at = Instant::now();
    loop {
        let complaint = complaints.borrow().clone().filter(|(_, at)| at.elapsed() < COMPLAINT_LASTS);
        let mut asked = Vec::from_iter(complaint.map(|(hub, _)| hub));
        if ask_all_at <= Instant::now() {
            // Its home and the two that it stands by at.
            asked.extend(hubs.iter().take(3).cloned());
            ask_all_at = Instant::now() + ASK_ALL_EVERY;
        }
        // The earlier program may have renewed the certificate.
        if !asked.is_empty()
            && let Ok(dialer) = node.dialer(Role::Depot)
            && let Ok((hub, _)) = select_ok(asked.into_iter().map(|hub| Box::pin(handshake(&dialer, hub)))).await
        {
            return hub;
        }
        sleep(ASK_ONE_EVERY.mul_f64(rand::random_range(0.5..1.5))).await;
    }
}

async fn handshake(dialer: &Dialer, hub: Remote) -> io::Result<Remote> {
    dialer.dial(Role::Hub, &hub).await.map(|_| hub)
}
