//! Memory and processor time of every node, from `/proc`. This is also how a node that died by itself is noticed.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::{Deserialize, Serialize};

use super::client::{Nodes, Role};
use tiertrack_check::Ms;
use tiertrack_check::violation::{Kind, Violations};

#[derive(Default, Serialize, Deserialize)]
pub struct Usage {
    /// At each sample, the largest resident size of each role, in megabytes.
    pub rss_mb: BTreeMap<Ms, BTreeMap<Role, f64>>,
    /// For each role, the most that any of its nodes ever had resident.
    pub peak_mb: BTreeMap<Role, f64>,
    /// For each node, its role and its processor seconds since the first sample, over all its processes.
    pub seconds: BTreeMap<String, (Role, f64)>,
    pub crashes: Violations,
    #[serde(skip)]
    last_seconds: HashMap<i32, f64>,
    #[serde(skip)]
    dead: HashSet<i32>,
}

pub struct Process {
    pub seconds: f64,
    pub rss_mb: f64,
    pub peak_mb: f64,
}

impl Usage {
    /// Puts the machines of a run together. They all sample at the same seconds.
    pub fn combine(machines: Vec<Usage>) -> Usage {
        let add = |mut all: Usage, machine: Usage| {
            for (at, sizes) in machine.rss_mb {
                sizes.into_iter().for_each(|(role, mb)| raise(all.rss_mb.entry(at).or_default(), role, mb));
            }
            machine.peak_mb.into_iter().for_each(|(role, mb)| raise(&mut all.peak_mb, role, mb));
            all.seconds.extend(machine.seconds);
            all.crashes.merge(machine.crashes);
            all
        };
        machines.into_iter().reduce(add).unwrap_or_default()
    }

    pub fn sample(&mut self, at: Ms, nodes: &Nodes, pids: &[Option<i32>]) {
        let mut rss_mb = BTreeMap::new();
        for (node, &pid) in nodes.nodes.iter().zip(pids) {
            let Some(pid) = pid else { continue };
            let Some(process) = read(pid) else {
                if self.dead.insert(pid) {
                    self.crashes.add(Kind::Crash, at, || format!("{} died; see the nodes' log", node.name));
                }
                continue;
            };
            let before = self.last_seconds.insert(pid, process.seconds);
            let since_start = if self.rss_mb.is_empty() { process.seconds } else { 0.0 };
            self.seconds.entry(node.name.clone()).or_insert((node.role, 0.0)).1 +=
                process.seconds - before.unwrap_or(since_start);
            raise(&mut rss_mb, node.role, process.rss_mb);
            raise(&mut self.peak_mb, node.role, process.peak_mb);
        }
        self.rss_mb.insert(at, rss_mb);
    }

    /// For each role, the most cores that any of its nodes used on average.
    pub fn cores(&self) -> BTreeMap<Role, f64> {
        let span =
            self.rss_mb.last_key_value().zip(self.rss_mb.first_key_value()).map_or(0, |(last, first)| last.0 - first.0);
        let mut cores = BTreeMap::new();
        for &(role, seconds) in self.seconds.values() {
            raise(&mut cores, role, seconds * 1000.0 / span.max(1) as f64);
        }
        cores
    }
}

fn raise(largest: &mut BTreeMap<Role, f64>, role: Role, figure: f64) {
    let entry = largest.entry(role).or_default();
    *entry = entry.max(figure);
}

/// None if the process is dead: a zombie has no resident size.
pub fn read(pid: i32) -> Option<Process> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let megabytes = |name: &str| {
        let kilobytes = status.lines().find_map(|line| line.strip_prefix(name))?.trim().strip_suffix(" kB")?;
        Some(kilobytes.parse::<f64>().ok()? * 1024.0 / 1e6)
    };
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // After the name in brackets, user and system time are the 12th and 13th fields.
    let ticks: f64 = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2).flat_map(str::parse::<f64>).sum();
    let seconds = ticks / rustix::param::clock_ticks_per_second() as f64;
    Some(Process { seconds, rss_mb: megabytes("VmRSS:")?, peak_mb: megabytes("VmHWM:")? })
}
