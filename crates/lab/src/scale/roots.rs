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
        let (plan, folder) = (
            Plan { sites, tune: tune.to_vec(), alertmanagers: Vec::new(), certificate_life: None, archive: None },
            Folder::new(dir)?,
        );
        folder.provision(&plan, fleet_dir)?;

        let nodes = plan.nodes(&own_program()?, &folder, &folder);
        let client = tiertrack::client::builder().build()?;
        let mut roots = Roots { nodes, children: Vec::new(), token: folder.token()?, client, _ports: ports };
        for root in &roots.nodes[..count] {
            std::fs::create_dir_all(root.log.parent().context("a log has no folder")?)?;
            let log = File::create(&root.log)?;
            roots
                .children
                .push(Command::new(own_program()?).args(&root.command[1..]).stdin(Stdio::null()).stderr(log).spawn()?);
        }
        Ok(roots)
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
        let read = |child: &Child| usage::read(child.id() as i32).context("a root died; see its log with --keep");
        self.children.iter().map(read).collect()
    }

    pub fn pids(&self) -> impl Iterator<Item = i32> {
        self.children.iter().map(|child| child.id() as i32)
    }

    /// A request to the first root.
    pub fn call(&self, method: reqwest::Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.nodes[0].http)).bearer_auth(&self.token)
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

impl Drop for Roots {
    fn drop(&mut self) {
        for child in &mut self.children {
            // One that has died already needs neither.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// Reads the stream that `request` opens into `tally`, and opens it again whenever it ends.
pub async fn follow(request: RequestBuilder, tally: Arc<Mutex<Tally>>) {
    let read = async || -> Result<()> {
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
    loop {
        eprintln!("the stream ended: {}", read().await.map_or_else(|error| error.to_string(), |()| "closed".into()));
        tokio::time::sleep(10 * RETRY).await;
    }
}
