//! Backs the roots up and restores them, with the commands and in the order that `docs/control-room.md` gives.
//!
//! A restore undoes every change since its backup. That is also its proof: a token is made just after the backup, and
//! the restored roots must not have it.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::Method;
use serde_json::json;
use tokio::sync::OwnedMutexGuard;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::bench::client::{Api, Node, Nodes, Role};
use crate::bench::edits::Additions;
use crate::bench::watcher::Watcher;
use tiertrack_check::observer::Event;

const RETRY: Duration = Duration::from_millis(300);
/// Every root has been well for some seconds when a restore begins, so any edit or backup under way is about to end.
const TURN_WITHIN: Duration = Duration::from_secs(15);

/// One backup, and then the restore from it.
pub struct Restore {
    file: PathBuf,
    marker: String,
    roots: Vec<Api>,
    watcher: Arc<Watcher>,
    backup: JoinHandle<()>,
    /// Held while the roots are down, so that each edit of the queries comes clearly before the restore or after it.
    turn: Option<OwnedMutexGuard<Additions>>,
}

impl Restore {
    /// Takes the backup in the background, as soon as some root gives one.
    pub fn back_up(nodes: &Nodes, id: usize) -> Result<Restore> {
        let watcher = nodes.watcher.get().and_then(|watcher| watcher.upgrade());
        let watcher = watcher.context("roots can be restored only by `bench`, on one machine")?;
        let first = nodes.of(Role::Root).next().context("there is no root")?;
        let (file, marker) = (first.data.with_added_extension("backup"), format!("made-after-backup-{id}"));
        let roots: Vec<_> = nodes.of(Role::Root).map(|root| nodes.api(root).1).collect();
        let command = |root: &Node| {
            let mut command = tokio::process::Command::new(&root.command[0]);
            command.arg("backup").arg(&file).env("TIERTRACK_URL", &root.http).env("TIERTRACK_TOKEN", &nodes.token);
            command.kill_on_drop(true);
            command
        };
        let commands = nodes.of(Role::Root).map(command).collect();
        let _ = std::fs::remove_file(&file);
        let backup = tokio::spawn(back_up(commands, roots.clone(), watcher.clone(), marker.clone()));
        Ok(Restore { file, marker, roots, watcher, backup, turn: None })
    }

    /// Call before the roots are stopped.
    pub async fn begin(&mut self) -> Result<()> {
        timeout(TURN_WITHIN, &mut self.backup).await.context("no root gave a backup")??;
        let turn = timeout(TURN_WITHIN, self.watcher.turn.clone().lock_owned()).await;
        self.turn = Some(turn.context("no root takes a change of the queries")?);
        Ok(())
    }

    /// Fills the empty folder of the first root, before any is started. Returns the proof, which waits for a root to answer.
    pub async fn end(mut self, root: &Node) -> Result<impl Future<Output = Result<()>> + use<>> {
        tokio::task::block_in_place(|| restore(root, &self.file))?;
        self.turn.iter_mut().for_each(|additions| additions.restored());
        self.watcher.tell(Event::Restored).await;
        self.watcher.queries_changed.send_replace(());
        let Restore { roots, marker, .. } = self;
        Ok(async move {
            ensure!(!has_token(&roots, &marker).await, "the roots still have a token that was made after the backup");
            Ok(())
        })
    }
}

async fn back_up(mut commands: Vec<tokio::process::Command>, roots: Vec<Api>, watcher: Arc<Watcher>, marker: String) {
    let mut turn = watcher.turn.lock().await;
    turn.backed_up();
    watcher.tell(Event::BackingUp).await;
    for root in (0..roots.len()).cycle() {
        if let Ok(Ok(output)) = timeout(TURN_WITHIN / 3, commands[root].output()).await
            && output.status.success()
        {
            break;
        }
        sleep(RETRY).await;
    }
    drop(turn);
    for root in roots.iter().cycle() {
        let _ = root.call(Method::POST, "/api/v1/tokens").json(&json!({"name": marker, "role": "view"})).send().await;
        if has_token(&roots, &marker).await {
            return;
        }
        sleep(RETRY).await;
    }
}

/// Asks one root after another until one answers.
async fn has_token(roots: &[Api], name: &str) -> bool {
    loop {
        for root in roots {
            if let Ok(list) = root.get("/api/v1/tokens").await {
                return list.contains(&format!("\"{name}\""));
            }
        }
        sleep(RETRY).await;
    }
}

fn restore(root: &Node, file: &Path) -> Result<()> {
    let mut command = Command::new(&root.command[0]);
    command.arg("restore").arg(file);
    for option in ["--name", "--data", "--tls"] {
        command.args([option, &root.command[root.place_of(option)?]]);
    }
    let output = command.output()?;
    ensure!(output.status.success(), "`tiertrack restore` failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
