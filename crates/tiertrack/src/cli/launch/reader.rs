//! A network's [readers](crate::cli::reader). They are no nodes: they have no certificate and no data, and nothing waits for them.

use std::fs::File;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::process::{Child, Command};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use super::plan::api_url;
use super::supervisor::readiness;
use super::{Node, Plan};
use crate::client::{self, Client};
use crate::files::{self, Readers};
use crate::pki::Role;

const LONGEST_START: Duration = Duration::from_secs(10);
const ASK_AGAIN: Duration = Duration::from_secs(1);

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

/// Makes sure that `file` has a `view` token that the roots take, or fails for now. The reader reads it at each request.
fn provide_token(roots: &[String], admin: &str, file: &Path) -> anyhow::Result<()> {
    let at = |url: &String| {
        let own = std::fs::read_to_string(file).map(|own| Client::new(url, own.trim()).get("/api/v1/whoami"));
        match own {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
            Err(_) | Ok(Err(client::Error::Refused { status: 401, .. })) => {}
            Ok(known) => return Ok(known.map(drop)?),
        }
        let asked = json!({ "name": format!("reader-{}", crate::clock::now().wall.to_time()), "role": "view" });
        let made = Client::new(url, admin).post("/api/v1/tokens", &asked)?;
        let token = made["token"].as_str().context("the reply has no token")?;
        files::replace(file, format!("{token}\n"), Readers::Owner).context("cannot save it")
    };
    let mut outcome = Err(anyhow::anyhow!("no root is in its reach"));
    for url in roots {
        outcome = outcome.or_else(|_| at(url));
    }
    outcome
}

impl Reader {
    /// Gives a first try to wait for, and a task that makes that and goes on trying. Roots take no change until they have heard from their hubs.
    pub(super) fn provide_token(
        &self,
        admin: String,
        file: PathBuf,
    ) -> (impl Future<Output = ()> + use<>, AbortOnDropHandle<()>) {
        let urls = self.command.array_windows().filter(|[flag, _]| flag == "--url");
        let asked = Arc::new((Vec::from_iter(urls.map(|[_, url]| url.clone())), admin, file));
        let (begin, begun) = oneshot::channel::<oneshot::Sender<()>>();
        let tries = tokio::spawn(async move {
            let mut first = begun.await.ok();
            loop {
                let asked = asked.clone();
                let outcome = spawn_blocking(move || provide_token(&asked.0, &asked.1, &asked.2)).await;
                let Ok(Err(error)) = outcome else { return };
                first.take().inspect(|_| tracing::warn!("the reader has no token yet: {error:#}"));
                tokio::time::sleep(ASK_AGAIN).await;
            }
        });
        let first_try = async {
            let (end, ended) = oneshot::channel();
            begin.send(end).ok();
            ended.await.ok();
        };
        (first_try, AbortOnDropHandle::new(tries))
    }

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
