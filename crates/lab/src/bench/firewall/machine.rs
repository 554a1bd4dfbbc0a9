//! One machine of many, whose nodes share its address.
//!
//! Each node runs under a group id of its own. The first packet that it sends on a connection marks the connection
//! with that id, and the mark finds the node for every packet after, both ways. Roots' traffic is told by its port.
//! Loopback is left alone, so a link is counted and cut only if it crosses between machines.

use std::collections::BTreeMap;

use anyhow::Result;
use serde_json::Value;

use super::{Cuts, Firewall, Flow, TABLE, counters, install, members, replace, run};
use crate::bench::client::{Nodes, Role};

/// The group id of the first node. No system gives out ids near it.
const FIRST_GROUP: u32 = 3_000_000;

const RULES: &str = "
    set by_node { type mark; flags dynamic; size 65535; }
    set by_port { type inet_service; flags dynamic; size 65535; }
    map marks { type gid : mark; }
    set api_ports { type inet_service; }
    set root_ports { type inet_service; }
    set mute { type mark; }
    set deaf { type mark; }
    set upstream { type mark; }
    set dropped { type mark; flags dynamic; size 65535; }
    chain sending {
        type filter hook output priority 0;
        oif lo accept
        tcp sport != @api_ports ct mark set meta skgid map @marks
        ct mark >= FIRST_GROUP add @by_node { ct mark COUNT }
        ct mark @mute add @dropped { ct mark COUNT }
        ct mark @mute drop
        ct direction original ct mark @upstream add @dropped { ct mark COUNT }
        ct direction original ct mark @upstream drop
    }
    chain arriving {
        type filter hook input priority 0;
        iif lo accept
        ct mark >= FIRST_GROUP add @by_node { ct mark COUNT }
        tcp dport @root_ports add @by_port { tcp dport COUNT }
        ct direction reply ct mark >= FIRST_GROUP tcp sport @root_ports add @by_port { tcp sport COUNT }
        ct mark @deaf add @dropped { ct mark COUNT }
        ct mark @deaf drop
        ct direction reply ct mark @upstream add @dropped { ct mark COUNT }
        ct direction reply ct mark @upstream drop
    }
";

pub fn group(node: usize) -> u32 {
    FIRST_GROUP + node as u32
}

/// The node of a mark as nft lists it.
fn owner(mark: &Value) -> Option<usize> {
    Some(mark.as_u64()?.checked_sub(u64::from(FIRST_GROUP))? as usize)
}

/// The rules stand until this is dropped.
pub struct Machine {
    roles: Vec<Role>,
    /// The ports on which the roots here listen for hubs.
    hub_ports: Vec<String>,
}

impl Machine {
    /// `nodes` are this machine's own.
    pub fn new(nodes: &Nodes) -> Result<Machine> {
        install(&RULES.replace("FIRST_GROUP", &FIRST_GROUP.to_string()))?;
        let marks: Vec<_> = (0..nodes.nodes.len()).map(|node| format!("{0} : {0}", group(node))).collect();
        if !marks.is_empty() {
            run("nft", "-f -", &format!("add element {TABLE} marks {{ {} }}", marks.join(", ")))?;
        }
        let port = |address: &String| address.rsplit(':').next().map(String::from);
        let api_ports = nodes.nodes.iter().filter_map(|node| port(&node.http));
        let root_ports = nodes.of(Role::Root).flat_map(|root| root.listen.iter().chain(&root.peer_listen));
        replace(&[("api_ports", api_ports.collect()), ("root_ports", root_ports.filter_map(port).collect())])?;

        let hub_ports = nodes.of(Role::Root).filter_map(|root| port(root.listen.as_ref()?));
        Ok(Machine { roles: nodes.nodes.iter().map(|node| node.role).collect(), hub_ports: hub_ports.collect() })
    }
}

impl Firewall for Machine {
    fn apply(&self, cuts: &Cuts) -> Result<()> {
        let marks = |nodes: &[usize]| nodes.iter().map(|&node| group(node).to_string()).collect();
        replace(&[("mute", marks(&cuts.from)), ("deaf", marks(&cuts.to)), ("upstream", marks(&cuts.upstream))])
    }

    fn counts(&self) -> Result<Vec<(Flow, u64)>> {
        let by_node = counters("by_node", owner)?;
        let uplinks = by_node.into_iter().filter(|(node, _)| self.roles.get(*node) == Some(&Role::Depot));
        let by_port = counters("by_port", |port| {
            Some(if self.hub_ports.contains(&port.to_string()) { Flow::Ingress(None) } else { Flow::BetweenRoots })
        })?;
        Ok(uplinks.map(|(node, bytes)| (Flow::Uplink(node), bytes)).chain(by_port).collect())
    }

    fn dropped(&self) -> Result<BTreeMap<usize, u64>> {
        Ok(counters("dropped", owner)?.into_iter().collect())
    }

    fn in_force(&self) -> Result<Cuts> {
        Ok(Cuts { from: members("mute", owner)?, to: members("deaf", owner)?, upstream: members("upstream", owner)? })
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = run("nft", &format!("delete table {TABLE}"), "");
    }
}
