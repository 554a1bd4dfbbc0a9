//! The real root processes of a run, and what they cost.

use std::fs::File;
use std::net::{IpAddr, Ipv4Addr};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use reqwest::RequestBuilder;
use tiertrack::cli::launch::{Folder, Node, Plan, Ports, Site};
use tiertrack::clock;
use tiertrack::link::Dialer;
use tiertrack::pki::{Identity, Role};
use tiertrack_protocol::Route;
use tiertrack_query::Fleet;
use tokio::io::AsyncBufReadExt;

use super::tally::{Tally, lock};
use crate::bench::network::own_program;
use crate::bench::usage::{self, Process};

const RETRY: Duration = Duration::from_millis(100);
const ELECTION_RETRIES: usize = 600;

/// The processes end when this is dropped.
pub struct Roots {
    /// Roots, then hubs.
    nodes: Vec<Node>,
    children: Vec<Child>,
    token: String,
    client: reqwest::Client,
    _ports: Ports,
}

impl Roots {
    /// Issues keys for the roots and the hubs of the fleet in `fleet_dir`, and starts the roots.
    pub fn start(dir: &Path, fleet_dir: &Path, fleet: &Fleet, count: usize, tune: &[String]) -> Result<Roots> {
        let (mut ports, ip) = (Ports::default(), IpAddr::from(Ipv4Addr::LOCALHOST));
        let site =
            |name, role, port| Site { name, role, home: None, host: ip.to_string(), bind: ip, http_bind: ip, port };
        let mut sites = Vec::new();
        for number in 1..=count {
            sites.push(site(format!("root{number}"), Role::Root, ports.take(Site::ports(Role::Root))?));
        }
        sites.extend(fleet.hubs.iter().map(|hub| site(hub.name.clone(), Role::Hub, 0)));
        let vault = std::path::absolute(dir)?.join("vault");
        std::fs::create_dir_all(&vault)?;
        let (plan, folder) = (
            Plan {
                sites,
                tune: tune.to_vec(),
                alerting: Default::default(),
                certificate_life: None,
                archive: None,
                readers: Vec::new(),
                vault: Some(format!("file://{}", vault.display())),
            },
            Folder::new(dir)?,
        );
        folder.provision(&plan, fleet_dir)?;

        let nodes = plan.nodes(&own_program()?, &folder, &folder);
        let client = tiertrack::client::builder().build()?;
        let mut roots = Roots { nodes, children: Vec::new(), token: folder.token()?, client, _ports: ports };
        for root in &roots.nodes[..count] {
            std::fs::create_dir_all(root.log.parent().context("a log has no folder")?)?;
            roots.children.push(launch(root)?);
        }
        Ok(roots)
    }

    pub fn kill(&mut self, root: usize) -> Result<()> {
        self.children[root].kill()?;
        Ok(self.children[root].wait().map(drop)?)
    }

    pub fn restart(&mut self, root: usize) -> Result<()> {
        self.children[root] = launch(&self.nodes[root])?;
        Ok(())
    }

    pub fn routes(&self) -> Vec<Route> {
        let route = |root: &Node| Some(Route { name: root.name.clone(), address: root.listen.clone()? });
        self.nodes[..self.children.len()].iter().filter_map(route).collect()
    }

    pub fn dialer(&self, hub: usize) -> Result<Dialer> {
        let hub = &self.nodes[self.children.len() + hub];
        Ok(Dialer { identity: Identity::load(&hub.tls, Role::Hub, &hub.name)?, from: None })
    }

    pub fn usage(&self) -> Result<Vec<Process>> {
        let read = |(child, root): (&Child, &Node)| {
            usage::read(child.id() as i32).with_context(|| {
                let log = std::fs::read_to_string(&root.log).unwrap_or_default();
                format!("{} died, and its log (see --keep) ends: {}", root.name, log.lines().last().unwrap_or_default())
            })
        };
        self.children.iter().zip(&self.nodes).map(read).collect()
    }

    pub fn pids(&self) -> impl Iterator<Item = i32> {
        self.children.iter().map(|child| child.id() as i32)
    }

    /// A request to the first root.
    pub fn call(&self, method: reqwest::Method, path: &str) -> RequestBuilder {
        self.call_root(0, method, path)
    }

    pub fn call_root(&self, root: usize, method: reqwest::Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.nodes[root].http)).bearer_auth(&self.token)
    }

    /// A request to each root for a stream of these queries, or else of all, going round from the root `first`.
    pub fn streams(&self, queries: &[String], first: usize) -> Vec<RequestBuilder> {
        let (queries, count) = (Vec::from_iter(queries.iter().map(|name| ("query", name))), self.children.len());
        let stream =
            |root| self.call_root(root % count, reqwest::Method::GET, "/api/v1/answers/stream").query(&queries);
        (first..first + count).map(stream).collect()
    }

    /// There are no answers until most hubs have linked.
    pub async fn await_founding(&self, patience: Duration) -> Result<()> {
        self.await_success(0, "/-/ready", patience).await
    }

    pub async fn await_answers(&self, root: usize, patience: Duration) -> Result<()> {
        self.await_success(root, "/api/v1/answers?query=warm_units", patience).await
    }

    async fn await_success(&self, root: usize, path: &str, patience: Duration) -> Result<()> {
        let ask = || self.call_root(root, reqwest::Method::GET, path).send();
        let answered = async {
            while !ask().await.is_ok_and(|reply| reply.status().is_success()) {
                self.usage()?;
                tokio::time::sleep(RETRY).await;
            }
            Ok(())
        };
        tokio::time::timeout(patience, answered).await.with_context(|| format!("no answers after {patience:?}"))?
    }

    /// As the first root sees it.
    pub async fn leader(&self) -> Result<usize> {
        for _ in 0..ELECTION_RETRIES {
            let status = self.status().await?;
            if let Some(leader) = self.nodes.iter().position(|root| status["group"]["leader"] == *root.name) {
                return Ok(leader);
            }
            tokio::time::sleep(RETRY).await;
        }
        anyhow::bail!("the roots have no leader")
    }

    /// Waits for the first root to answer, and returns its status.
    pub async fn status(&self) -> Result<serde_json::Value> {
        loop {
            self.usage()?;
            match self.call(reqwest::Method::GET, "/api/v1/status").send().await {
                Ok(reply) if reply.status().is_success() => return Ok(reply.json().await?),
                _ => tokio::time::sleep(RETRY).await,
            }
        }
    }
}

fn launch(root: &Node) -> Result<Child> {
    let log = File::options().create(true).append(true).open(&root.log)?;
    Ok(Command::new(own_program()?).args(&root.command[1..]).stdin(Stdio::null()).stderr(log).spawn()?)
}

impl Drop for Roots {
    fn drop(&mut self) {
        for child in &mut self.children {
            // One that has died already needs neither.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// Reads a stream into `tally`, and opens the next whenever that ends.
pub async fn follow(requests: Vec<RequestBuilder>, tally: Arc<Mutex<Tally>>) {
    let read = async |turn: usize| -> Result<()> {
        let request = &requests[turn % requests.len()];
        let reply = request.try_clone().context("the request has a body")?.send().await?;
        ensure!(reply.status().is_success(), "the root answered {}", reply.status());
        let mut lines = tokio_util::io::StreamReader::new(reply.bytes_stream().map_err(std::io::Error::other)).lines();
        while let Some(line) = lines.next_line().await? {
            if let Some(json) = line.strip_prefix("data: ") {
                let at = clock::now().wall.to_time();
                let frame = serde_json::from_str(json)?;
                lock(&tally).observe(frame, at);
            }
        }
        Ok(())
    };
    for turn in 0.. {
        eprintln!(
            "the stream ended: {}",
            read(turn).await.map_or_else(|error| error.to_string(), |()| "closed".into())
        );
        tokio::time::sleep(if (turn + 1) % requests.len() == 0 { 10 * RETRY } else { RETRY }).await;
    }
}
