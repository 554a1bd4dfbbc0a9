//! The kernel's view of the links: nftables counts every IP byte between nodes, and drops packets to make faults.
//!
//! The API traffic of sensors and operators is neither counted nor cut. What differs between a run on one machine and
//! a run on many is only how a packet is traced to its node: see [`namespace`] and [`machine`].

pub mod machine;
pub mod namespace;

use std::collections::{BTreeMap, HashSet};
use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use tiertrack_check::faults::Fault;

const TABLE: &str = "inet tiertrack_lab";

/// Nodes are given by their place in `nodes.json`.
pub trait Firewall: Send + Sync {
    /// Replaces the cuts in force, all in one instant.
    fn apply(&self, cuts: &Cuts) -> Result<()>;

    /// The bytes so far. A flow may be listed in several parts.
    fn counts(&self) -> Result<Vec<(Flow, u64)>>;

    /// For each node that has ever been cut, the bytes that its cuts have dropped.
    fn dropped(&self) -> Result<BTreeMap<usize, u64>>;

    /// The cuts, as the kernel lists them.
    fn in_force(&self) -> Result<Cuts>;
}

/// Whose packets are dropped.
#[derive(Clone, Default, PartialEq)]
pub struct Cuts {
    pub from: Vec<usize>,
    pub to: Vec<usize>,
    /// Hubs whose packets to and from the roots are dropped.
    pub upstream: Vec<usize>,
}

impl Cuts {
    /// The cuts that these faults of these nodes make.
    pub fn of(faults: impl Iterator<Item = (usize, Fault)> + Clone) -> Cuts {
        let with = |kinds: &[Fault]| faults.clone().filter(|it| kinds.contains(&it.1)).map(|it| it.0).collect();
        Cuts {
            from: with(&[Fault::Drop, Fault::Cut, Fault::Mute]),
            to: with(&[Fault::Drop, Fault::Cut, Fault::Deaf]),
            upstream: with(&[Fault::CutFromRoots]),
        }
    }

    pub fn include(&self, other: &Cuts) -> bool {
        let sets = [(&self.from, &other.from), (&self.to, &other.to), (&self.upstream, &other.upstream)];
        sets.iter().all(|(ours, theirs)| theirs.iter().all(|node| ours.contains(node)))
    }
}

pub enum Flow {
    /// From hubs to roots, with the hub if it can be told.
    Ingress(Option<usize>),
    BetweenRoots,
    /// To or from this depot.
    Uplink(usize),
}

/// Makes `rules` the whole of the lab's table. In them, `COUNT` gives a set's element a count of its bytes.
fn install(rules: &str) -> Result<()> {
    // An nftables counter is made from per-processor memory, which runs out when a thousand links open at once, and
    // then packets go uncounted. A quota that is never reached counts the same bytes from ordinary memory.
    let rules = rules.replace("COUNT", "quota until 1000000000 mbytes");
    run("nft", "-f -", &format!("table {TABLE}\ndelete table {TABLE}\ntable {TABLE} {{{rules}}}")).map(drop)
}

/// Gives sets new contents, in one transaction.
fn replace(sets: &[(&str, Vec<String>)]) -> Result<()> {
    let mut script = String::new();
    for (set, elements) in sets {
        script += &format!("flush set {TABLE} {set}\n");
        if !elements.is_empty() {
            script += &format!("add element {TABLE} {set} {{ {} }}\n", elements.join(", "));
        }
    }
    run("nft", "-f -", &script).map(drop)
}

fn elements(set: &str) -> Result<Vec<Value>> {
    let mut listing: Value = serde_json::from_slice(&run("nft", &format!("--json list set {TABLE} {set}"), "")?)?;
    Ok(listing
        .pointer_mut("/nftables/1/set/elem")
        .and_then(Value::as_array_mut)
        .map(std::mem::take)
        .unwrap_or_default())
}

/// The keys of a set without counters.
fn members<Key>(set: &str, key: impl Fn(&Value) -> Option<Key>) -> Result<Vec<Key>> {
    elements(set)?.iter().map(key).collect::<Option<_>>().context("nft listed a set in an unknown form")
}

/// The keys of a set with counters, and their bytes.
fn counters<Key>(set: &str, key: impl Fn(&Value) -> Option<Key>) -> Result<Vec<(Key, u64)>> {
    let read = |element: &Value| {
        // An element that was added an instant ago lists no use.
        let quota = &element["elem"]["quota"];
        let unit = quota["used_unit"].as_str().unwrap_or("bytes");
        let power = ["bytes", "kbytes", "mbytes"].iter().position(|known| *known == unit)?;
        Some((key(&element["elem"]["val"])?, quota["used"].as_u64().unwrap_or(0) << (10 * power)))
    };
    let elements = elements(set)?;
    // While the kernel is growing the table, a listing can hold an element twice.
    let mut seen = HashSet::new();
    let elements = elements.iter().filter(|element| seen.insert(element["elem"]["val"].to_string()));
    elements.map(read).collect::<Option<_>>().context("nft listed its counters in an unknown form")
}

pub(super) fn run(program: &str, args: &str, input: &str) -> Result<Vec<u8>> {
    // These tools live in sbin, which an ordinary user's path may lack. Giving the child a path of its own instead would
    // make `Command` fork, and so copy the page tables of a long run's gigabytes every second.
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
    let found = std::env::split_paths(&path).map(|folder| folder.join(program)).find(|file| file.is_file());
    let mut command = Command::new(found.unwrap_or_else(|| program.into()));
    command.args(args.split(' ')).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("starting `{program}`; install iproute2 and nftables"))?;
    child.stdin.take().expect("stdin is piped").write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "`{program} {args}` failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}
