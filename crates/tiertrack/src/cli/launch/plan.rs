//! Where each node of a network listens, and the command line that follows from it.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiertrack_query::Fleet;
use tiertrack_store::Limits;

use super::{Folder, Reader, ReaderSite};
use crate::link::Remote;
use crate::pki::Role;

/// The most hubs on one depot's command line, its home included.
const MAX_HUBS: usize = 48;

/// A whole network, apart from where its files are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Roots, then hubs, then depots.
    pub sites: Vec<Site>,
    /// Protocol options for the roots, each `key=value`.
    pub tune: Vec<String>,
    #[serde(flatten)]
    pub alerting: super::Alerting,
    /// How long certificates last, if not for the usual time.
    #[serde(default)]
    pub certificate_life: Option<Duration>,
    /// The URL of the archive that the hubs write to.
    #[serde(default)]
    pub archive: Option<String>,
    /// The URL of the roots' vault.
    #[serde(default)]
    pub vault: Option<String>,
    /// The page uses the first.
    #[serde(default)]
    pub readers: Vec<ReaderSite>,
}

/// One node's place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Site {
    pub name: String,
    pub role: Role,
    /// A depot's home hub.
    pub home: Option<String>,
    /// The name or address by which others reach this node's machine.
    pub host: String,
    /// The address that its links listen on.
    pub bind: IpAddr,
    /// The address that its API listens on.
    pub http_bind: IpAddr,
    /// The API's port. A hub's or root's links use the next one, and a root's peers the one after.
    pub port: u16,
}

/// The contents of `nodes.json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Network {
    pub token: String,
    #[serde(default)]
    pub archive: Option<String>,
    #[serde(default)]
    pub vault: Option<String>,
    #[serde(default)]
    pub reader: Option<Reader>,
    pub nodes: Vec<Node>,
}

/// How to start a node and where to find it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    /// A depot's home hub.
    pub home: Option<String>,
    pub host: String,
    pub pid: Option<u32>,
    pub data: PathBuf,
    pub tls: PathBuf,
    pub log: PathBuf,
    pub command: Vec<String>,
    /// What the level below dials. Nobody dials a depot.
    pub listen: Option<String>,
    /// What other roots dial.
    pub peer_listen: Option<String>,
    /// The base URL of the API.
    pub http: String,
}

impl Site {
    /// How many consecutive ports a node of this role takes.
    pub fn ports(role: Role) -> u16 {
        match role {
            Role::Root => 3,
            Role::Hub => 2,
            Role::Depot => 1,
        }
    }

    fn shares_a_machine_with(&self, other: &Site) -> bool {
        self.host == other.host || (self.bind.is_loopback() && other.bind.is_loopback())
    }

    fn address(&self, offset: u16) -> String {
        address(&self.host, self.port + offset)
    }

    fn remote(&self, offset: u16) -> Remote {
        Remote { name: self.name.clone(), address: self.address(offset) }
    }
}

fn address(host: &str, port: u16) -> String {
    host.parse().map_or_else(|_| format!("{host}:{port}"), |ip| SocketAddr::new(ip, port).to_string())
}

/// That of an API on `host` which listens on `bind`.
pub(super) fn api_url(host: &str, bind: IpAddr, port: u16) -> String {
    format!("http://{}", if bind.is_loopback() { SocketAddr::new(bind, port).to_string() } else { address(host, port) })
}

/// The fleet of a new network, or of one that already has these `sites`, whose names stay as they are.
pub(super) fn read_fleet(dir: &Path, sites: &[Site]) -> anyhow::Result<Fleet> {
    match sites {
        [] => Ok(crate::cli::check::read_and_warn(dir)?.0.fleet),
        _ => Ok(tiertrack_query::load_founded(dir, sites.iter().map(|site| &*site.name))?),
    }
}

/// The role, name and home hub of every node that `fleet` needs, in the order of [`Plan::sites`].
/// Roots keep their `earlier` names, since one under a new name would have no data.
pub(super) fn members(fleet: &Fleet, roots: usize, earlier: &[Site]) -> Vec<(Role, String, Option<String>)> {
    let hubs = fleet.hubs.iter().map(|hub| (Role::Hub, hub.name.clone(), None));
    let depots = fleet.depots.iter().map(|depot| (Role::Depot, depot.name.clone(), Some(depot.hub.clone())));
    let below: Vec<_> = hubs.chain(depots).collect();
    let is_for_a_root = |name: &String| {
        earlier.iter().any(|site| site.role == Role::Root && site.name == *name) || below.iter().all(|it| it.1 != *name)
    };
    let names = (1..).map(|number| format!("r{number}")).filter(is_for_a_root);
    let mut members: Vec<_> = names.take(roots).map(|name| (Role::Root, name, None)).collect();
    members.extend(below);
    members
}

impl Plan {
    /// Every node, as `program` would run it with its keys in `folder` and its state and log under `state`.
    pub fn nodes(&self, program: &Path, folder: &Folder, state: &Folder) -> Vec<Node> {
        let with_role = |role| self.sites.iter().filter(|site| site.role == role).collect::<Vec<_>>();
        let (roots, hubs) = (with_role(Role::Root), with_role(Role::Hub));
        let mut at_home = HashMap::<_, usize>::new();
        self.sites.iter().for_each(|site| *at_home.entry(&site.home).or_default() += 1);
        let node = |site: &Site| {
            let (data, tls) = (state.data(site), folder.tls(site));
            let mut command = vec![program.display().to_string(), site.role.to_string()];
            let mut option = |flag: &str, value: &dyn ToString| command.extend([flag.into(), value.to_string()]);
            option("--name", &site.name);
            option("--data", &data.display());
            option("--tls", &tls.display());
            option("--http", &SocketAddr::new(site.http_bind, site.port));
            if site.bind.is_loopback() && site.bind != IpAddr::from([127, 0, 0, 1]) {
                option("--dial-from", &site.bind);
            }
            self.alerting.options(site.role, &site.name).iter().for_each(|(flag, value)| option(flag, value));
            match site.role {
                Role::Root => {
                    option("--listen", &SocketAddr::new(site.bind, site.port + 1));
                    option("--peer-listen", &SocketAddr::new(site.bind, site.port + 2));
                    let peers = roots.iter().filter(|peer| peer.name != site.name);
                    peers.for_each(|peer| option("--peer", &peer.remote(2)));
                    option("--fleet", &folder.fleet().display());
                    option("--token-file", &folder.token_file().display());
                    self.archive.iter().for_each(|url| option("--archive", url));
                    self.vault.iter().for_each(|url| option("--vault", url));
                    self.readers.iter().take(1).for_each(|reader| option("--reader", &reader.url()));
                    self.tune.iter().for_each(|setting| option("--tune", setting));
                    if let Some(life) = self.certificate_life {
                        option("--certificate-life", &format!("{}s", life.as_secs()));
                    }
                }
                Role::Hub => {
                    option("--listen", &SocketAddr::new(site.bind, site.port + 1));
                    if site.bind.is_unspecified() {
                        option("--advertise", &site.address(1));
                    }
                    roots.iter().for_each(|root| option("--root", &root.remote(1)));
                    let place = hubs.iter().position(|hub| hub.name == site.name).unwrap_or(0);
                    tiertrack_hub::to_watch(place, hubs.len()).for_each(|it| option("--watch", &hubs[it].remote(1)));
                    tiertrack_hub::watchers_of(place, hubs.len()).for_each(|it| option("--watcher", &hubs[it].name));
                    self.archive.iter().for_each(|url| option("--archive", url));
                    // Each would otherwise take the machine's disk for its own.
                    let sharing = hubs.iter().filter(|hub| hub.shares_a_machine_with(site)).count() as u64;
                    if sharing > 1 {
                        option("--store-limit", &format!("{}MiB", ((Limits::DEFAULT.bytes / sharing) >> 20).max(64)));
                    }
                }
                Role::Depot => {
                    let home = hubs.iter().position(|hub| Some(&hub.name) == site.home.as_ref()).unwrap_or(0);
                    let order = tiertrack_hub::hubs_in_order(&site.name, home, at_home[&site.home], hubs.len());
                    order.take(MAX_HUBS).for_each(|hub| option("--hub", &hubs[hub].remote(1)));
                }
            }
            if site.role == Role::Hub && self.archive.is_none() {
                command.push("--no-archive".into());
            }
            Node {
                name: site.name.clone(),
                role: site.role,
                home: site.home.clone(),
                host: site.host.clone(),
                pid: None,
                data,
                tls,
                log: state.log(site),
                command,
                listen: (site.role != Role::Depot).then(|| site.address(1)),
                peer_listen: (site.role == Role::Root).then(|| site.address(2)),
                http: api_url(&site.host, site.http_bind, site.port),
            }
        };
        self.sites.iter().map(node).collect()
    }
}

impl Node {
    /// Makes this node dial `address` wherever it would have dialled `original`.
    pub fn redirect(&mut self, original: &str, address: &str) {
        for word in &mut self.command {
            if let Some((name, _)) = word.split_once('=').filter(|(_, dialled)| *dialled == original) {
                *word = format!("{name}={address}");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_root_keeps_its_name_when_a_hub_is_given_the_same() {
        let fleet =
            Fleet { hubs: vec![tiertrack_query::FleetHub { name: "r1".into(), address: None }], ..Fleet::default() };
        let (name, ip) = (String::from("r1"), [127, 0, 0, 1].into());
        let root = Site { name, role: Role::Root, home: None, host: String::new(), bind: ip, http_bind: ip, port: 1 };
        assert_eq!([&[][..], &[root]].map(|earlier| members(&fleet, 1, earlier).remove(0).1), ["r2", "r1"]);
    }
}
