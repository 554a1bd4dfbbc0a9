//! A whole network on one machine, in a network namespace of its own.
//!
//! Every node has its own loopback address, and the lab's clients use 127.0.0.1. Loopback is given a real link's
//! packet size, and the kernel is kept from building larger packets, so that each 1,500 bytes pays for its own headers.
//! Packets are counted as they are sent and dropped as they arrive: a sender gets no error, and what it wastes on a
//! dead link is still charged. A depot's bytes are counted under its own address twice over, whichever hub it talks to:
//! a count for each pair grew to 42,000 in a long run, too many to list every second.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};
use serde_json::Value;

use super::{Cuts, Firewall, Flow, TABLE, counters, install, members, replace, run};
use crate::bench::client::{Nodes, Role};

/// Set in the process that runs inside the namespace.
const INSIDE: &str = "TIERTRACK_LAB_IN_NAMESPACE";

const RULES: &str = "
    set sent { type ipv4_addr . ipv4_addr; flags dynamic; size 1000000; }
    set depots { type ipv4_addr; }
    set mute { type ipv4_addr; }
    set deaf { type ipv4_addr; }
    set cut { type ipv4_addr . ipv4_addr; }
    set dropped { type ipv4_addr; flags dynamic; size 65535; }
    chain sending {
        type filter hook output priority 0;
        ip saddr 127.0.0.1 accept
        ip daddr 127.0.0.1 accept
        ip saddr @depots add @sent { ip saddr . ip saddr COUNT } accept
        ip daddr @depots add @sent { ip daddr . ip daddr COUNT } accept
        add @sent { ip saddr . ip daddr COUNT }
    }
    chain arriving {
        type filter hook input priority 0;
        ip saddr 127.0.0.1 accept
        ip daddr 127.0.0.1 accept
        ip saddr @mute add @dropped { ip saddr COUNT }
        ip daddr @deaf add @dropped { ip daddr COUNT }
        ip saddr . ip daddr @cut add @dropped { ip daddr COUNT }
        ip daddr . ip saddr @cut add @dropped { ip saddr COUNT }
        ip saddr @mute drop
        ip daddr @deaf drop
        ip saddr . ip daddr @cut drop
        ip daddr . ip saddr @cut drop
    }
";

/// Starts this program again in a new network namespace, and returns only there, with the counters running.
pub fn enter() -> Result<()> {
    enter_with(None)
}

/// The same, with one more option for `unshare`.
pub fn enter_with(option: Option<&str>) -> Result<()> {
    if std::env::var_os(INSIDE).is_none() {
        let mut unshare = Command::new("unshare");
        unshare.arg("--net").args(option).args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
        let error = unshare.arg(std::env::current_exe()?).args(std::env::args_os().skip(1)).env(INSIDE, "1").exec();
        return Err(error).context("starting `unshare`, from util-linux");
    }
    run("ip", "link set lo up mtu 1500 gso_max_size 1500 gso_max_segs 1", "")?;
    install(RULES)
}

/// For programs that cannot choose their own address: whoever dials the second of a pair does so from the first.
pub fn dial_from(pairs: &[(Ipv4Addr, Ipv4Addr)]) -> Result<()> {
    let route = |(from, to): &(_, _)| format!("route add local {to} dev lo src {from} table local\n");
    run("ip", "-batch -", &pairs.iter().map(route).collect::<String>()).map(drop)
}

/// Drops every further packet of the connections that these hosts have dialled, and tells neither end, as a carrier does.
pub fn forget_connections(hosts: &BTreeSet<&str>) -> Result<()> {
    let mut rules = String::new();
    for line in String::from_utf8(run("ss", "-Htn state established", "")?)?.lines() {
        let mut ends = line.split_whitespace().skip(2).filter_map(|end| end.rsplit_once(':'));
        let Some(((host, port), (peer, _))) = ends.next().zip(ends.next()) else { continue };
        for side in ["s", "d"].into_iter().filter(|_| hosts.contains(host) && peer != "127.0.0.1") {
            rules += &format!("add rule {TABLE} arriving ip {side}addr {host} tcp {side}port {port} drop\n");
        }
    }
    anyhow::ensure!(rules.lines().count() >= 2 * hosts.len(), "some host has no connection");
    run("nft", "-f -", &rules).map(drop)
}

/// Each node's address and role.
pub struct Namespace(Vec<(Ipv4Addr, Role)>);

impl Namespace {
    pub fn new(nodes: &Nodes) -> Result<Namespace> {
        replace(&[("depots", nodes.of(Role::Depot).map(|depot| depot.host.clone()).collect())])?;
        nodes.nodes.iter().map(|node| Ok((node.host.parse()?, node.role))).collect::<Result<_>>().map(Namespace)
    }

    /// Finds the node of an address as nft lists it.
    fn owner(&self) -> impl Fn(&Value) -> Option<usize> {
        let owners: HashMap<_, _> = self.0.iter().zip(0..).map(|(&(ip, _), node)| (ip, node)).collect();
        move |address| owners.get(&address.as_str()?.parse::<Ipv4Addr>().ok()?).copied()
    }
}

impl Firewall for Namespace {
    fn apply(&self, cuts: &Cuts) -> Result<()> {
        let addresses = |nodes: &[usize]| nodes.iter().map(|&node| self.0[node].0.to_string()).collect();
        let roots = self.0.iter().filter(|node| node.1 == Role::Root);
        let pairs = roots.flat_map(|root| cuts.upstream.iter().map(|&hub| format!("{} . {}", root.0, self.0[hub].0)));
        replace(&[("mute", addresses(&cuts.from)), ("deaf", addresses(&cuts.to)), ("cut", pairs.collect())])
    }

    fn counts(&self) -> Result<Vec<(Flow, u64)>> {
        let owner = self.owner();
        let sent = counters("sent", |pair| {
            let end = |end: usize| owner(&pair["concat"][end]).map(|node| (self.0[node].1, node));
            end(0).zip(end(1))
        })?;
        let flow = |(ends, bytes)| match ends {
            ((Role::Hub, hub), (Role::Root, _)) => Some((Flow::Ingress(Some(hub)), bytes)),
            ((Role::Root, _), (Role::Root, _)) => Some((Flow::BetweenRoots, bytes)),
            ((Role::Depot, depot), _) | (_, (Role::Depot, depot)) => Some((Flow::Uplink(depot), bytes)),
            _ => None,
        };
        Ok(sent.into_iter().filter_map(flow).collect())
    }

    fn dropped(&self) -> Result<BTreeMap<usize, u64>> {
        Ok(counters("dropped", self.owner())?.into_iter().collect())
    }

    fn in_force(&self) -> Result<Cuts> {
        let owner = self.owner();
        let upstream = members("cut", |pair| owner(&pair["concat"][1]))?;
        Ok(Cuts { from: members("mute", &owner)?, to: members("deaf", &owner)?, upstream })
    }
}
