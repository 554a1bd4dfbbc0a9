//! Backs the roots up and restores them, with the commands and in the order that `docs/control-room.md` gives.
//!
//! A token and an invitation are made just after the backup. The token is in the catalog's history, and the invitation only in the vault.
//! Both must come back, and the audit log must say that the vault was loaded. The vault is whole, so the checker is told only that the roots were down.
//!
//! With no vault it must say that an epoch began. A token that the backup has is then revoked just after it, and no restored root may take that.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use futures_util::{FutureExt, TryFutureExt};
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::bench::client::{Api, Node, Nodes, Role};

const INVITED: &str = "invited depot";
const LOADED: &str = "loaded the vault";
const EPOCH: &str = "began an epoch";
const RETRY: Duration = Duration::from_millis(300);
/// A backup is begun a minute or more before its restore, and this is how much longer it may take.
const BACKUP_WITHIN: Duration = Duration::from_secs(15);

/// One backup, and then the restore from it.
pub struct Restore {
    file: PathBuf,
    marker: String,
    roots: Vec<Api>,
    backup: JoinHandle<Vec<Api>>,
    /// Once the backup of roots with no vault has been taken: each root, with the token that was revoked.
    as_revoked: Vec<Api>,
}

impl Restore {
    /// Takes the backup in the background, as soon as some root gives one.
    pub fn back_up(nodes: &Nodes, id: usize, has_no_vault: bool) -> Result<Restore> {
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
        let backup = back_up(commands, roots.clone(), marker.clone(), depot);
        let backup = match has_no_vault {
            true => tokio::spawn(revoke_after(backup, roots.clone(), id)),
            false => tokio::spawn(backup.map(|()| Vec::new())),
        };
        Ok(Restore { file, marker, roots, backup, as_revoked: Vec::new() })
    }

    /// Call before the roots are stopped.
    pub async fn begin(&mut self) -> Result<()> {
        self.as_revoked = timeout(BACKUP_WITHIN, &mut self.backup).await.context("no root gave a backup")??;
        Ok(())
    }

    /// Fills the empty folder of the first root, before any is started. Returns the proof, which waits for a root to answer.
    pub fn end(self, root: &Node) -> Result<impl Future<Output = Result<()>> + use<>> {
        tokio::task::block_in_place(|| restore(root, &self.file))?;
        let Restore { roots, marker, as_revoked, .. } = self;
        Ok(async move {
            if as_revoked.is_empty() {
                ensure!(lists(&roots, "audit", LOADED).await, "the roots have not loaded the vault");
                ensure!(
                    lists(&roots, "audit", INVITED).await,
                    "the roots have lost an invitation from after the backup"
                );
            } else {
                ensure!(is_refused(&as_revoked).await, "a restored root has taken a revoked token");
                ensure!(lists(&roots, "audit", EPOCH).await, "the audit log has no epoch");
            }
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

/// Makes a token before the backup, and revokes it afterwards. Returns each root with that token.
async fn revoke_after(backup: impl Future<Output = ()>, roots: Vec<Api>, id: usize) -> Vec<Api> {
    // A secret is shown only once, so each attempt has a name of its own.
    let mut attempts = roots.iter().cycle().zip(0..);
    let (name, secret) = loop {
        let (root, attempt) = attempts.next().expect("there is a root");
        let name = format!("revoked-after-backup-{id}-{attempt}");
        let reply = root.call(Method::POST, "/api/v1/tokens").json(&json!({"name": name, "role": "view"})).send();
        let made = reply.and_then(|reply| reply.json::<Value>()).await.unwrap_or_default();
        match made["token"].as_str() {
            Some(secret) => break (name, secret.to_owned()),
            None => sleep(RETRY).await,
        }
    };
    backup.await;
    for root in roots.iter().cycle() {
        let _ = root.call(Method::DELETE, &format!("/api/v1/tokens/{name}")).send().await;
        if !lists(&roots, "tokens", &format!("\"{name}\"")).await {
            break;
        }
        sleep(RETRY).await;
    }
    roots.into_iter().map(|root| root.with_token(&secret)).collect()
}

/// Asks until every root has refused its token, or one has taken it.
async fn is_refused(roots: &[Api]) -> bool {
    let of_root = async |root: &Api| loop {
        match root.get("/api/v1/queries").await {
            Ok(_) => return Err(()),
            Err(error) if error.status() == Some(StatusCode::UNAUTHORIZED) => return Ok(()),
            Err(_) => sleep(RETRY).await,
        }
    };
    try_join_all(roots.iter().map(of_root)).await.is_ok()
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
