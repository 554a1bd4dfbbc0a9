//! What a new leader does before it leads. It loads the vault if that has a later state, founds the network if there is still
//! none, and begins a reign.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use tiertrack_group::Leader;
use tiertrack_protocol::history::History;
use tiertrack_protocol::{TokenHash, Tuning};
use tiertrack_query::Time;
use tiertrack_root::vault::{Heir, Name, Standing, Unusable, VaultStep};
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
        let catalog = {
            let folder = tiertrack_query::Founding::read(&self.fleet)?;
            folder.warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
            Box::new(folder.catalog)
        };
        State::check_founding(&catalog)?;
        Ok(State::founding_commands(Command::Found { catalog, tuning: self.tuning, admin, time: time() }, file))
    }
}

pub(super) struct Succession {
    pub founding: Option<Founding>,
    pub vault: Option<Vault>,
}

impl Succession {
    /// Returns whether this root may lead now. If not, it is to try again. Fails if the network must be founded and cannot be.
    pub async fn take_over(&self, root: &Root, leader: &Leader, status: &SharedStatus) -> anyhow::Result<bool> {
        let (is_founded, standing) = root.glance(|state| (state.is_founded(), state.vault())).await;
        let mut listed = Vec::new();
        if let Some(vault) = &self.vault {
            if standing == Standing::None && (is_founded || !root.history.exists()) {
                vault.make_folder();
            }
            if status.unread_vault.lock().is_some() {
                match self.read(vault, root, is_founded).await? {
                    Ok((names, commands)) if commands.is_empty() => listed = names,
                    Ok((_, commands)) => {
                        tracing::info!("loading the state that the vault has");
                        propose(root, leader, commands).await;
                        return Ok(false);
                    }
                    Err(why) => {
                        *status.unread_vault.lock() = Some(format!(
                            "the roots cannot load the vault at {}: {why}. To do without what it holds, give them an empty one",
                            vault.location
                        ));
                        sleep(RETRY).await;
                        return Ok(false);
                    }
                }
            }
        }
        let mut commands = if is_founded { Vec::new() } else { self.found(root).await? };
        let group = self.vault.is_some().then(|| Heir::group_after(&listed, root.now().wall.to_time()));
        if group.is_some() || standing != Standing::None || !is_founded {
            commands.push(Command::Vault(VaultStep::Reign { group }));
        }
        let may_lead = propose(root, leader, commands).await && root.glance(State::is_founded).await;
        status.unread_vault.lock().take_if(|_| may_lead);
        Ok(may_lead)
    }

    /// Gives what the vault lists, and the commands that load it if it has a later state.
    async fn read(
        &self,
        vault: &Vault,
        root: &Root,
        is_founded: bool,
    ) -> anyhow::Result<Result<(Vec<Name>, Vec<Command>), Unusable>> {
        let (mut heir, time) =
            (root.read(Heir::of).await.with_file(root.history.read().await), root.now().wall.to_time());
        if let Some(founding) = self.founding.as_ref().filter(|_| !is_founded) {
            heir = heir.with_founder(founding.admin().context("cannot found the network")?, time);
        }
        let listed = match heir.needs_the_vault() {
            true => vault.list().await,
            false => Ok(timeout(BRIEFLY, vault.list()).await.ok().and_then(Result::ok).unwrap_or_default()),
        };
        let mut vault = vault.clone();
        let inherit = move || {
            let names = listed.map_err(Unusable::Store)?;
            heir.inherit(&names, &mut vault, time, rand::random()).map(|commands| (names, commands))
        };
        Ok(blocking(inherit).await)
    }

    async fn found(&self, root: &Root) -> anyhow::Result<Vec<Command>> {
        let founding = self.founding.clone().context("the network is new: give --fleet and --token-file")?;
        let (file, root) = (root.history.read().await, root.clone());
        let parts = blocking(move || founding.commands(&file, || root.now().wall.to_time())).await;
        parts.context("cannot found the network")
    }
}

/// Each as an entry of its own. Returns whether all have committed.
async fn propose(root: &Root, leader: &Leader, commands: Vec<Command>) -> bool {
    for command in commands {
        if !matches!(timeout(COMMIT_PATIENCE, root.group.propose(leader, &[command])).await, Ok(Ok(_))) {
            return false;
        }
    }
    true
}
