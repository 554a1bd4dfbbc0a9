//! How a command finds a root and a token: from its options, the environment, or a network on this machine.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;

use crate::cli::launch::demo::FOLDER as DEMO;
use crate::cli::launch::{Folder, Network};
use crate::client::{Client, public_authorities, system_authorities};
use crate::http::depots_part;
use crate::pki::{Role, read_authorities};

const TOKEN_VARIABLE: &str = "TIERTRACK_TOKEN";
const DEFAULT_URL: &str = "http://127.0.0.1:8470";

/// Which API to call, and as whom. A token is never an argument, since other users can read those.
#[derive(clap::Args, Clone, Debug)]
pub struct ClientArgs {
    /// The base URL of the API. Given only a token, http://127.0.0.1:8470. Given neither, the demo in ./demo.
    #[arg(long, env = "TIERTRACK_URL", global = true, help_heading = "Connection")]
    pub url: Option<String>,
    /// The data folder of `tiertrack up` or `demo`, to take the address and the token from instead.
    #[arg(long, value_name = "DIR", global = true, help_heading = "Connection")]
    pub network: Option<PathBuf>,
    /// A file that holds the API token. Without it, the token is taken from TIERTRACK_TOKEN.
    #[arg(long, value_name = "FILE", env = "TIERTRACK_TOKEN_FILE", global = true, help_heading = "Connection")]
    pub token_file: Option<PathBuf>,
    /// The PEM authority behind an https URL, if it is not a public one.
    #[arg(long, value_name = "FILE", env = "TIERTRACK_HTTP_CA", global = true, help_heading = "Connection")]
    pub http_ca: Option<PathBuf>,
}

impl ClientArgs {
    /// The local network that is meant, if any. Its token is only ever sent to its own addresses.
    pub fn network(&self) -> anyhow::Result<Option<Network>> {
        let is_told = self.url.is_some() || self.token_file.is_some() || std::env::var_os(TOKEN_VARIABLE).is_some();
        let Some(folder) = self.network.as_deref().or((!is_told).then_some(Path::new(DEMO))) else { return Ok(None) };
        let network = Folder::new(folder)?.network()?.with_context(|| {
            format!(
                "no network is running in {}: start `tiertrack demo`, or give --network, or --url and a token",
                folder.display()
            )
        })?;
        Ok(Some(network))
    }

    /// For a command that can do without a root, and so must not fall back on the demo's.
    pub fn connect_if_named(&self) -> anyhow::Result<Option<Client>> {
        (self.url.is_some() || self.network.is_some()).then(|| self.connect()).transpose()
    }

    /// Reads the token and the authority. Of a local network's roots, it picks one that is ready.
    pub fn connect(&self) -> anyhow::Result<Client> {
        if let Some(Network { token, nodes, .. }) = self.network()? {
            let roots = nodes.iter().filter(|node| node.role == Role::Root).map(|root| Client::new(&root.http, &token));
            let ready = roots.clone().find(|root| root.stream("/-/ready").is_ok());
            return ready.or_else(|| roots.clone().next()).context("that network has no root on this machine");
        }
        let token = self.token()?;
        let client = self.connect_as(&token)?;
        Ok(if depots_part(&token) != token && client.is_at_depot()? { client.for_depot() } else { client })
    }

    pub fn token(&self) -> anyhow::Result<String> {
        let token = match &self.token_file {
            Some(path) => fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?,
            None => std::env::var(TOKEN_VARIABLE)
                .ok()
                .with_context(|| format!("no token: give --token-file or set {TOKEN_VARIABLE}"))?,
        };
        Ok(token.trim().into())
    }

    pub fn connect_as(&self, token: &str) -> anyhow::Result<Client> {
        let url = self.url.as_deref().unwrap_or(DEFAULT_URL);
        let authorities = match &self.http_ca {
            Some(path) => read_authorities(path)?,
            None if url.starts_with("http:") => public_authorities(),
            None => system_authorities(),
        };
        Ok(Client::trusting(url, token, authorities))
    }
}
