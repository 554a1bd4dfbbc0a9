//! What a new leader does before it leads. It loads the vault if that has a later state, founds the network if there is still
//! none, and begins a reign.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use tiertrack_group::Leader;
use tiertrack_protocol::history::History;
use tiertrack_protocol::{TokenHash, Tuning};
use tiertrack_query::Time;
use tiertrack_root::vault::{Entries, Heir, Name, Standing, Unusable, VaultStep};
use tiertrack_root::{Command, State};
use tokio::time::{sleep, timeout};

use super::Root;
use super::handle::blocking;
use super::leader::{COMMIT_PATIENCE, SharedStatus};
use super::vault::{BRIEFLY, Vault};
use crate::http::hash_token;

const SHORTEST_TOKEN: usize = 16;
/// How soon a vault that could not be loaded is tried again.
const RETRY: Duration = Duration::from_secs(2);

/// What to found the network with, if it falls to this root.
#[derive(Clone)]
pub(super) struct Founding {
    pub fleet: PathBuf,
    pub token_file: PathBuf,
    pub tuning: Tuning,
}

impl Founding {
    fn admin(&self) -> anyhow::Result<TokenHash> {
        let path = self.token_file.display();
        let token = std::fs::read_to_string(&self.token_file).with_context(|| format!("cannot read {path}"))?;
        ensure!(token.trim().len() >= SHORTEST_TOKEN, "the token in {path} needs {SHORTEST_TOKEN} characters or more");
        Ok(hash_token(token.trim()))
    }

    /// It takes seconds for a large fleet.
    fn commands(&self, file: &History, time: impl FnOnce() -> Time) -> anyhow::Result<Vec<Command>> {
        let admin = self.admin()?;
        ensure!(
            !file.revocations().tokens.contains(&admin),
            "the token in --token-file has been revoked; put a new one there"
        );
        tracing::info!(
            "founding the network from {}, which takes half a minute for 7 million sensors",
            self.fleet.display()
        );
        let folder = tiertrack_query::Founding::read(&self.fleet)?;
        let catalog = Box::new(folder.catalog.clone());
        std::thread::scope(|threads| {
            threads.spawn(move || folder.warnings().iter().for_each(|warning| tracing::warn!("{warning}")));
            State::check_founding(&catalog)?;
            Ok(State::founding_commands(Command::Found { catalog, tuning: self.tuning, admin, time: time() }, file))
        })
    }
}

#[derive(Clone)]
pub(super) struct Succession {
    pub founding: Option<Founding>,
    pub vault: Option<Vault>,
    /// The operator vouches for this root's data.
    pub trusts_disk: bool,
    /// That has been acted on, or there was no data of its own. Until then the data is as unproven as after a reboot.
    pub has_used_trust: Arc<AtomicBool>,
    /// The vault has just given a listing that settles a doubt, so it is worth waiting for.
    pub has_word: Arc<AtomicBool>,
}

impl Succession {
    /// Returns whether this root may lead now. If not, it is to try again. Fails if the network must be founded and cannot be.
    pub async fn take_over(&self, root: &Root, leader: &Leader, status: &SharedStatus) -> anyhow::Result<bool> {
        let (is_founded, standing) = root.glance(|state| (state.is_founded(), state.vault())).await;
        let (is_first, mut listed) = (!status.has_had_a_leader(), Vec::new());
        self.has_used_trust.fetch_or(!is_founded || standing == Standing::Unread, Ordering::Relaxed);
        let is_only_trusted = self.trusts_disk && !self.has_used_trust.load(Ordering::Relaxed);
        let is_unproven = is_first && (is_only_trusted || !root.group.had_proven_disk());
        if let Some(vault) = &self.vault {
            if is_first && self.trusts_disk && root.glance(State::doubts_its_disk).await {
                self.has_used_trust.store(true, Ordering::Relaxed);
                end_doubt(root, leader).await?;
                return Ok(false);
            }
            if is_first || root.glance(|state| state.doubted_place().is_some()).await {
                match self.read(vault, root, is_founded, is_unproven).await? {
                    Ok((names, entries)) if entries.is_empty() => listed = names,
                    Ok((_, entries)) if matches!(entries[0][..], [Command::Vault(VaultStep::EndOfDoubt)]) => {
                        end_doubt(root, leader).await?;
                        return Ok(false);
                    }
                    Ok((_, entries)) => {
                        propose(root, leader, entries).await;
                        return Ok(false);
                    }
                    Err(why) => {
                        *status.not_leading_yet.lock() = Some(format!(
                            "the roots cannot load the vault at {}: {why}. To do without what it holds, or if the network is new, give them an empty one",
                            vault.location
                        ));
                        sleep(RETRY).await;
                        return Ok(false);
                    }
                }
            }
        }
        let awaits_the_vault = self.vault.is_some() && root.glance(|state| state.doubted_place().is_some()).await;
        if is_first && !awaits_the_vault && begin_any_epoch(root, leader, false).await? {
            return Ok(false);
        }
        let mut commands = if is_founded { Vec::new() } else { self.found(root, status).await? };
        // A restore is known to have gone back.
        if is_unproven && is_founded && standing != Standing::Unread {
            commands.push(Command::Vault(VaultStep::Reboot));
        }
        let group = self.vault.is_some().then(|| Heir::group_after(&listed, root.now().wall.to_time()));
        if group.is_some() || standing != Standing::None || !is_founded {
            commands.push(Command::Vault(VaultStep::Reign { group }));
        }
        let may_lead = propose(root, leader, commands.into_iter().map(|it| vec![it])).await
            && root.glance(State::is_founded).await;
        if may_lead {
            status.note_a_leader();
            self.has_word.store(false, Ordering::Relaxed);
        }
        Ok(may_lead)
    }

    /// Ends if the roots doubt their disks, once the vault can settle that. The leader must then take over again.
    pub async fn await_word_from_the_vault(&self, root: &Root) {
        while let Some(vault) = &self.vault
            && root.glance(|state| state.doubted_place().is_some()).await
        {
            sleep(RETRY).await;
            if let Ok(names) = vault.list().await
                && root
                    .read(move |state| state.doubted_place().is_some() && Heir::of(state).is_settled_by(&names))
                    .await
            {
                return self.has_word.store(true, Ordering::Relaxed);
            }
        }
        std::future::pending().await
    }

    /// Gives what the vault lists, and what is to be proposed before the roots go on.
    async fn read(
        &self,
        vault: &Vault,
        root: &Root,
        is_founded: bool,
        is_unproven: bool,
    ) -> anyhow::Result<Result<(Vec<Name>, Entries), Unusable>> {
        let (mut heir, time) =
            (root.read(Heir::of).await.with_file(root.history.read().await?), root.now().wall.to_time());
        if let Some(founding) = self.founding.as_ref().filter(|_| !is_founded) {
            heir = heir.with_founder(founding.admin().context("cannot found the network")?, time);
        }
        if is_unproven {
            heir = heir.on_an_unproven_disk();
        }
        let listed = match heir.needs_the_vault() || self.has_word.load(Ordering::Relaxed) {
            true => vault.list().await,
            false => timeout(BRIEFLY, vault.list()).await.map_err(|late| late.to_string()).flatten(),
        };
        let mut vault = vault.clone();
        let inherit = move || {
            let entries = heir.inherit(listed.as_deref().map_err(String::as_str), &mut vault, time, rand::random())?;
            Ok((listed.unwrap_or_default(), entries))
        };
        Ok(blocking(inherit).await)
    }

    async fn found(&self, root: &Root, status: &SharedStatus) -> anyhow::Result<Vec<Command>> {
        let founding = self.founding.clone().context("the network is new: give --fleet and --token-file")?;
        *status.not_leading_yet.lock() =
            Some("the network is being founded, which takes half a minute for 7 million sensors".into());
        let (file, root) = (root.history.read().await?, root.clone());
        let parts = blocking(move || founding.commands(&file, || root.now().wall.to_time())).await;
        parts.context("cannot found the network")
    }
}

/// Returns whether this root's own history shows the state to be old, so that it has proposed an epoch in its place.
async fn begin_any_epoch(root: &Root, leader: &Leader, ends_doubt: bool) -> io::Result<bool> {
    let (file, time) = (root.history.read().await?, root.now().wall.to_time());
    let parts = root.read(move |state| state.epoch_shown_by(&file, ends_doubt, rand::random(), time)).await;
    let is_old = !parts.is_empty();
    propose(root, leader, parts.into_iter().map(|it| vec![it])).await;
    Ok(is_old)
}

async fn end_doubt(root: &Root, leader: &Leader) -> io::Result<()> {
    if !begin_any_epoch(root, leader, true).await? {
        propose(root, leader, [vec![Command::Vault(VaultStep::EndOfDoubt)]]).await;
    }
    Ok(())
}

/// Returns whether all have committed.
async fn propose(root: &Root, leader: &Leader, entries: impl IntoIterator<Item = Vec<Command>>) -> bool {
    for entry in entries {
        if !matches!(timeout(COMMIT_PATIENCE, root.group.propose(leader, &entry)).await, Ok(Ok(_))) {
            return false;
        }
    }
    true
}
