//! A network's [readers](crate::cli::reader). They are no nodes: they have no certificate and no data, and nothing waits for them.

use std::fs::File;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};

use super::plan::api_url;
use super::supervisor::readiness;
use super::{Node, Plan};
use crate::pki::Role;

const LONGEST_START: Duration = Duration::from_secs(10);

/// One reader's place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReaderSite {
    pub host: String,
    pub http_bind: IpAddr,
    pub port: u16,
}

/// How to start a reader and where to find it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reader {
    /// It comes first, since scripts that follow the tutorial take the first URL in `nodes.json` for a root's.
    pub command: Vec<String>,
    pub http: String,
    pub pid: Option<u32>,
}

impl ReaderSite {
    pub(super) fn url(&self) -> String {
        api_url(&self.host, self.http_bind, self.port)
    }
}

impl Plan {
    /// The reader at `site`, as `program` would run it. `nodes` has at least the roots.
    pub(super) fn reader(&self, site: &ReaderSite, program: &Path, nodes: &[Node], token_file: &Path) -> Reader {
        let mut command = vec![program.display().to_string(), "reader".into()];
        let mut option = |flag: &str, value: &dyn ToString| command.extend([flag.into(), value.to_string()]);
        option("--http", &SocketAddr::new(site.http_bind, site.port));
        self.archive.iter().for_each(|url| option("--archive", url));
        option("--token-file", &token_file.display());
        let roots = nodes.iter().zip(&self.sites).filter(|it| it.0.role == Role::Root);
        // Another machine's loopback address would lead to something else here.
        let in_reach = roots
            .filter(|(_, root)| root.host == site.host || root.bind.is_loopback() || !root.http_bind.is_loopback());
        in_reach.for_each(|(root, _)| option("--url", &root.http));
        Reader { http: site.url(), pid: None, command }
    }
}

impl Reader {
    /// Returns once it answers. Dropping the child ends it.
    pub(super) async fn start(&mut self, log: &Path) -> anyhow::Result<Child> {
        std::fs::create_dir_all(log.parent().context("the log has no folder")?)?;
        let file = File::options().create(true).append(true).open(log)?;
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file);
        let mut child = command.kill_on_drop(true).spawn()?;
        let answers = async {
            while readiness(self.http.clone()).await.is_err() {
                tokio::time::sleep(Duration::from_millis(25)).await;
            }
        };
        tokio::select! {
            status = child.wait() => anyhow::bail!("it has stopped ({}); its log is {}", status?, log.display()),
            _ = tokio::time::timeout(LONGEST_START, answers) => {}
        }
        self.pid = child.id();
        Ok(child)
    }
}
