//! Backs the roots up and restores them, with the commands and in the order that `docs/control-room.md` gives.
//!
//! A token and an invitation are made just after the backup. The token is in the catalog's history, and the invitation only in the vault.
//! Both must come back, and the audit log must say that the vault was loaded. The vault is whole, so the checker is told only that the roots were down.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::Method;
use serde_json::json;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::bench::client::{Api, Node, Nodes, Role};

const INVITED: &str = "invited depot";
const LOADED: &str = "loaded the vault";
const RETRY: Duration = Duration::from_millis(300);
/// A backup is begun a minute or more before its restore, and this is how much longer it may take.
const BACKUP_WITHIN: Duration = Duration::from_secs(15);

/// One backup, and then the restore from it.
pub struct Restore {
    file: PathBuf,
    marker: String,
    roots: Vec<Api>,
    backup: JoinHandle<()>,
}

impl Restore {
    /// Takes the backup in the background, as soon as some root gives one.
    pub fn back_up(nodes: &Nodes, id: usize) -> Result<Restore> {
        ensure!(nodes.of(Role::Root).count() == nodes.roots.len(), "roots can be restored only on one machine");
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
        let depot = nodes.of(Role::Depot).next().context("there is no depot")?.name.clone();
        let backup = tokio::spawn(back_up(commands, roots.clone(), marker.clone(), depot));
        Ok(Restore { file, marker, roots, backup })
    }

    /// Call before the roots are stopped.
    pub async fn begin(&mut self) -> Result<()> {
        Ok(timeout(BACKUP_WITHIN, &mut self.backup).await.context("no root gave a backup")??)
    }

    /// Fills the empty folder of the first root, before any is started. Returns the proof, which waits for a root to answer.
    pub fn end(self, root: &Node) -> Result<impl Future<Output = Result<()>> + use<>> {
        tokio::task::block_in_place(|| restore(root, &self.file))?;
        let Restore { roots, marker, .. } = self;
        Ok(async move {
            ensure!(lists(&roots, "audit", LOADED).await, "the roots have not loaded the vault");
            ensure!(lists(&roots, "audit", INVITED).await, "the roots have lost an invitation from after the backup");
            while !lists(&roots, "tokens", &format!("\"{marker}\"")).await {
                sleep(RETRY).await;
            }
            Ok(())
        })
    }
}

async fn back_up(mut commands: Vec<tokio::process::Command>, roots: Vec<Api>, marker: String, depot: String) {
    for root in (0..roots.len()).cycle() {
        if let Ok(Ok(output)) = timeout(BACKUP_WITHIN / 3, commands[root].output()).await
            && output.status.success()
        {
            break;
        }
        sleep(RETRY).await;
    }
    let token = ("/api/v1/tokens", json!({"name": marker, "role": "view"}), "tokens", format!("\"{marker}\""));
    for (path, body, list, text) in [token, ("/api/v1/invitations", json!({"depot": depot}), "audit", INVITED.into())] {
        for root in roots.iter().cycle() {
            let _ = root.call(Method::POST, path).json(&body).send().await;
            if lists(&roots, list, &text).await {
                break;
            }
            sleep(RETRY).await;
        }
    }
}

/// Asks one root after another until one answers.
async fn lists(roots: &[Api], list: &str, text: &str) -> bool {
    loop {
        for root in roots {
            if let Ok(list) = root.get(&format!("/api/v1/{list}")).await {
                return list.contains(text);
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
