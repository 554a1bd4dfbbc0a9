//! Sees to it that a daemon works, or says that it does not.
//!
//! - Each main loop has a [`Pulse`]. When one stops, the node is not ready, and its log says where it is.
//! - Each task that must go on is a [duty](Supervisor::duty). When one ends, the process starts again.
//!
//! A loop that stays stopped starts the process again too, and three things keep that from happening over and over. Time is counted
//! in the supervisor's own turns, so a machine that was paused has not been stuck. Nothing is done while a thread waits for a disk,
//! since a new process would wait too. And each such start doubles the patience, so a step that is only long ends in the end.

mod threads;

use std::fmt::Display;
use std::os::unix::process::CommandExt;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;

use self::threads::Threads;
use crate::log_lines::LOG;
use crate::pki::Identity;

const TURN: Duration = Duration::from_secs(1);
/// In turns. Its depots are stale by then.
const UNREADY_AFTER: u32 = 10;
const SAY_EVERY: u32 = 60;
const FIRST_PATIENCE: u32 = 300;
/// The variable by which a process hands its patience to the next.
const PATIENCE: &str = "TIERTRACK_STUCK_SECONDS";
/// Keeps a fault that comes back at every start from using a whole core.
const PAUSE_BEFORE_RESTART: Duration = Duration::from_millis(500);

/// A daemon fails with this to be started again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Restart(pub String);

#[derive(Clone, Default)]
pub struct Supervisor(Arc<Shared>);

#[derive(Default)]
struct Shared {
    pulses: Mutex<Vec<Weak<Beats>>>,
    /// Of the first duty to end.
    death: watch::Sender<Option<String>>,
}

/// It is watched until it is dropped.
#[derive(Clone)]
pub struct Pulse(Arc<Beats>);

struct Beats {
    name: &'static str,
    last: Mutex<Beat>,
}

#[derive(Clone, Copy)]
struct Beat {
    step: &'static str,
    turns_ago: u32,
}

/// Runs a daemon, and starts it again if it fails with [`Restart`].
pub fn run(daemon: impl FnOnce(&Supervisor) -> anyhow::Result<()>) -> anyhow::Result<()> {
    LOG.write_apart(std::io::stderr())?;
    let supervisor = Supervisor::default();
    let watcher = supervisor.clone();
    std::thread::Builder::new().name("supervisor".into()).spawn(move || watcher.watch())?;
    let outcome = std::panic::catch_unwind(AssertUnwindSafe(|| daemon(&supervisor)));
    if let Ok(Err(error)) = &outcome
        && error.is::<Restart>()
    {
        return Err(restart(error, None)).context("cannot start again");
    }
    LOG.finish();
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Replaces this process with a fresh one, under the same process id, so nothing else need start it. Returns only on failure.
fn restart(why: impl Display, patience: Option<u32>) -> std::io::Error {
    tracing::error!("{why}");
    std::thread::sleep(PAUSE_BEFORE_RESTART);
    LOG.finish();
    // The operator vouched for the disk as it was then.
    let arguments = std::env::args_os().skip(1).filter(|argument| argument != "--trust-disk");
    let variables = patience.map(|it| (PATIENCE, it.to_string()));
    std::process::Command::new(crate::node::own_program()).args(arguments).envs(variables).exec()
}

impl Supervisor {
    pub fn pulse(&self, name: &'static str) -> Pulse {
        let beats = Arc::new(Beats { name, last: Mutex::new(Beat { step: "its tasks", turns_ago: 0 }) });
        self.0.pulses.lock().push(Arc::downgrade(&beats));
        Pulse(beats)
    }

    /// Wraps a task that must never end, for the caller to spawn.
    pub fn duty<F: Future>(&self, name: &'static str, task: F) -> impl Future<Output = ()> + use<F> {
        let death = self.0.death.clone();
        async move {
            let how = if AssertUnwindSafe(task).catch_unwind().await.is_ok() { "ended" } else { "panicked" };
            // It may have ended because the daemon is failing, which has more to say.
            tokio::time::sleep(PAUSE_BEFORE_RESTART).await;
            death.send_modify(|it| _ = it.get_or_insert(format!("the task for {name} has {how}; starting again")));
        }
    }

    /// Ends when any duty has.
    pub async fn death(&self) -> Restart {
        let mut deaths = self.0.death.subscribe();
        let why = deaths.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        Restart(why.unwrap_or_default())
    }

    /// Makes `/-/ready` fail while a loop has stopped, or a file in the node's `--tls` folder is damaged.
    pub fn vouch_for(&self, routes: Router, identity: Identity) -> Router {
        let supervisor = self.clone();
        crate::http::unready_for(routes, move || supervisor.trouble().or_else(|| Some(identity.damage()?.to_string())))
    }

    fn trouble(&self) -> Option<String> {
        self.stopped().map(|it| it.1)
    }

    /// For how many turns the loop that stopped first has, and which that is.
    fn stopped(&self) -> Option<(u32, String)> {
        let beats = self
            .0
            .pulses
            .lock()
            .iter()
            .filter_map(Weak::upgrade)
            .map(|it| (it.name, *it.last.lock()))
            .max_by_key(|it| it.1.turns_ago);
        let (name, Beat { step, turns_ago }) = beats.filter(|it| it.1.turns_ago >= UNREADY_AFTER)?;
        Some((turns_ago, format!("{name} has been stuck for {turns_ago} s in {step}")))
    }

    fn watch(&self) {
        let patience = std::env::var(PATIENCE).ok().and_then(|it| it.parse().ok()).unwrap_or(FIRST_PATIENCE);
        let mut was_stopped = false;
        loop {
            std::thread::sleep(TURN);
            if let Some(why) = self.turn(&mut was_stopped, patience, Threads::now) {
                let error = restart(format!("{why}; starting again"), Some(patience.saturating_mul(2)));
                tracing::error!(%error, "cannot start again");
                LOG.finish();
                std::process::exit(1);
            }
        }
    }

    /// Returns why the process is to start again, if it is.
    fn turn(&self, was_stopped: &mut bool, patience: u32, threads: impl FnOnce() -> Threads) -> Option<String> {
        self.0.pulses.lock().iter().filter_map(Weak::upgrade).for_each(|it| it.last.lock().turns_ago += 1);
        let stopped = self.stopped();
        if std::mem::replace(was_stopped, stopped.is_some()) && stopped.is_none() {
            tracing::info!("no longer stuck");
        }
        let ((turns, what), threads) = (stopped?, threads());
        if (turns - UNREADY_AFTER).is_multiple_of(SAY_EVERY) {
            tracing::error!("{what}: {threads}");
        }
        (turns >= patience && !threads.wait_for_a_disk()).then(|| format!("{what}: {threads}"))
    }
}

impl Pulse {
    /// Call as each step begins, with what it is.
    pub fn enter(&self, step: &'static str) {
        *self.0.last.lock() = Beat { step, turns_ago: 0 };
    }

    /// Beats for as long as its thread is free to. It never ends.
    pub async fn keep_beating(self) {
        loop {
            self.enter("its tasks");
            tokio::time::sleep(TURN).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In how many turns the node is not ready, and in how many it starts again.
    fn verdicts(supervisor: &Supervisor, state: char, between: impl Fn()) -> [Option<u32>; 2] {
        let (mut unready, mut was_stopped) = (None, false);
        let restart = (1..100).find(|&turn| {
            between();
            let threads = || Threads::of([("depot".into(), state, String::new())]);
            let restarts = supervisor.turn(&mut was_stopped, 30, threads).is_some();
            unready = unready.or(supervisor.trouble().map(|_| turn));
            restarts
        });
        [unready, restart]
    }

    #[test]
    fn a_loop_that_stops_is_not_ready_and_starts_again_unless_it_waits_for_a_disk() {
        for (state, restart) in [('R', Some(30)), ('S', Some(30)), ('D', None)] {
            let supervisor = Supervisor::default();
            let pulse = supervisor.pulse("the loop");
            assert_eq!(verdicts(&supervisor, state, || pulse.enter("a step")), [None, None]);
            pulse.enter("a long step");
            assert_eq!(verdicts(&supervisor, state, || ()), [Some(10), restart]);
            assert!(supervisor.trouble().unwrap().ends_with("s in a long step"));
            pulse.enter("the next");
            assert_eq!(supervisor.trouble(), None);
            drop(pulse);
            assert_eq!(verdicts(&supervisor, state, || ()), [None, None]);
        }
    }

    #[tokio::test]
    async fn a_duty_that_ends_in_any_way_is_named() {
        for how in ["ended", "panicked"] {
            let supervisor = Supervisor::default();
            tokio::spawn(supervisor.duty("waiting", std::future::pending::<()>()));
            tokio::spawn(supervisor.duty("sirens", async move { assert_eq!(how, "ended") }));
            assert_eq!(supervisor.death().await.0, format!("the task for sirens has {how}; starting again"));
        }
    }
}
