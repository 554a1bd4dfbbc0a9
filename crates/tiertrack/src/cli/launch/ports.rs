//! Ports that stay ours while a node is down, however many networks share the machine.
//!
//! A port that the kernel picks is in the range that it also lends to outgoing connections, so it may be gone when a
//! node restarts. Ours come from outside that range, in blocks. A network owns a block by listening on its first port,
//! which only one process can do, and which ends by itself when that process does.

use std::collections::btree_map::{BTreeMap, Entry};
use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::Context;
use rand::seq::SliceRandom;

const BLOCK: u16 = 32;
/// Well-known services sit below this.
const LOWEST: u16 = 10_240;
const EPHEMERAL_RANGE_FILE: &str = "/proc/sys/net/ipv4/ip_local_port_range";
const USUAL_EPHEMERAL_RANGE: (u16, u16) = (32_768, 60_999);

/// The blocks that this network owns, until it is dropped.
pub struct Ports {
    guards: BTreeMap<u16, TcpListener>,
    /// Blocks still to try, last first.
    untried: Vec<u16>,
    unused: Range<u16>,
}

impl Default for Ports {
    fn default() -> Self {
        let (low, high) = ephemeral_range().unwrap_or(USUAL_EPHEMERAL_RANGE);
        let mut untried: Vec<u16> = (LOWEST..u16::MAX - BLOCK).step_by(BLOCK.into()).collect();
        untried.shuffle(&mut rand::rng());
        // Where the kernel claims nearly every port, its range is still better than nothing.
        untried.sort_by_key(|&block| block + BLOCK <= low || block > high);
        Self { guards: BTreeMap::new(), untried, unused: 0..0 }
    }
}

impl Ports {
    /// Takes back the block of a port that an earlier run was given.
    pub fn reclaim(&mut self, port: u16) -> anyhow::Result<()> {
        let block = port - port % BLOCK;
        if let Entry::Vacant(entry) = self.guards.entry(block) {
            let guard =
                listen(block).with_context(|| format!("another network has taken the ports from {block} on"))?;
            entry.insert(guard);
        }
        Ok(())
    }

    /// The first of `count` consecutive free ports.
    pub fn take(&mut self, count: u16) -> anyhow::Result<u16> {
        while self.unused.len() < count.into() {
            let block = self.untried.pop().context("this machine has no free ports left")?;
            let rest = block + 1..block + BLOCK;
            if let Some(guard) = listen(block).filter(|_| rest.clone().all(|port| listen(port).is_some())) {
                self.guards.insert(block, guard);
                self.unused = rest;
            }
        }
        self.unused.start += count;
        Ok(self.unused.start - count)
    }
}

fn listen(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
}

fn ephemeral_range() -> Option<(u16, u16)> {
    let text = fs::read_to_string(EPHEMERAL_RANGE_FILE).ok()?;
    let mut ends = text.split_whitespace().map(str::parse);
    Some((ends.next()?.ok()?, ends.next()?.ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_kept_from_others_although_nothing_listens_on_its_ports() {
        let mut ours = Ports::default();
        let port = ours.take(3).unwrap();
        assert!(Ports::default().reclaim(port).is_err());
        assert_eq!(ours.take(1).unwrap(), port + 3);
    }
}
