//! Evidence that a fault took effect, read from the kernel, the disk or the node itself.
//!
//! A fault that does nothing makes a run pass for the wrong reason. So that a command succeeded is never enough: each
//! proof looks at the result by another route than the one that caused it.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio::task::JoinHandle;

use crate::bench::client::Api;
use crate::bench::clock::now;
use crate::bench::firewall::{Cuts, Firewall};
use tiertrack_check::Ms;
use tiertrack_check::faults::Fault;

/// A signal is delivered at once, but on a busy machine the process may wait this long for a processor to act on it.
const SIGNAL_WITHIN: Duration = Duration::from_secs(3);
/// A running node confirms in at least this often, so a longer cut must have met some of its packets.
const LONGEST_SILENCE: Ms = 10_000;
const CLOCK_POLL: Duration = Duration::from_millis(200);
/// The metric is in whole milliseconds, as the lab's own clock is.
const CLOCK_SLACK: Ms = 20;

/// A kill is proved at the end of its fault. By then the kernel may have given the id to another process, or to a thread.
#[derive(Clone, Copy)]
pub struct Process {
    pub pid: i32,
    /// In the kernel's ticks since it booted.
    pub started: u64,
}

/// The letter that the kernel gives the state of whatever has this id, and when that started. None if it is dead.
fn stat(pid: i32) -> Option<(char, u64)> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    let state = fields.next()?.chars().next().filter(|state| !matches!(state, 'Z' | 'X'))?;
    Some((state, fields.nth(18)?.parse().ok()?))
}

fn state(process: Process) -> Option<char> {
    stat(process.pid).filter(|it| it.1 == process.started).map(|it| it.0)
}

/// The process, if it is alive and not paused.
pub fn running(pid: Option<i32>) -> Option<Process> {
    let (state, started) = stat(pid?)?;
    (state != 'T').then_some(Process { pid: pid?, started })
}

/// `process` is the one that was running when the fault began.
pub fn dead(process: Option<Process>) -> Result<()> {
    reaches(process, None)
}

pub fn paused(process: Option<Process>) -> Result<()> {
    reaches(process, Some('T'))
}

fn reaches(process: Option<Process>, wanted: Option<char>) -> Result<()> {
    let (process, began) = (process.context("it was not running when the fault began")?, Instant::now());
    while state(process) != wanted {
        ensure!(began.elapsed() < SIGNAL_WITHIN, "its process is in the state {:?}", state(process));
        std::thread::sleep(Duration::from_millis(5));
    }
    Ok(())
}

/// The name and a hash of every file in a folder and below it.
#[derive(Debug, Default, PartialEq)]
pub struct Contents(BTreeMap<PathBuf, u64>);

impl Contents {
    /// A folder that does not exist holds nothing.
    pub fn of(folder: &Path) -> Result<Contents> {
        let hash = |file: PathBuf| {
            let mut hasher = DefaultHasher::new();
            std::fs::read(&file)?.hash(&mut hasher);
            Ok((file.strip_prefix(folder)?.to_owned(), hasher.finish()))
        };
        files(folder)?.into_iter().map(hash).collect::<Result<_>>().map(Contents)
    }

    pub fn are_in(&self, folder: &Path) -> Result<()> {
        let found = Contents::of(folder)?;
        ensure!(found == *self, "its disk holds {found:?}, and should hold {self:?}");
        Ok(())
    }
}

/// Every file in a folder and below it, in order.
pub fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in std::fs::read_dir(folder).into_iter().flatten() {
        let path = entry?.path();
        if path.is_dir() { found.extend(files(&path)?) } else { found.push(path) }
    }
    found.sort();
    Ok(found)
}

/// A file that is written without a sync just before a power cut, and so must not survive it.
pub struct Canary(PathBuf);

impl Canary {
    const TEXT: &str = "This was never synced.";

    pub fn write(folder: &Path) -> Result<Canary> {
        let path = folder.join("canary");
        std::fs::write(&path, Canary::TEXT)?;
        Ok(Canary(path))
    }

    /// Its name may survive, if the node's last sync was still under way.
    pub fn is_lost(&self) -> Result<()> {
        let Ok(text) = std::fs::read(&self.0) else { return Ok(()) };
        std::fs::remove_file(&self.0)?;
        ensure!(text != Canary::TEXT.as_bytes(), "a write that was never synced has survived");
        Ok(())
    }
}

/// Asks a node for its wall clock until it shows the error that it was given.
pub struct ClockProbe(JoinHandle<()>);

impl ClockProbe {
    pub fn start(api: Api, error: Ms) -> ClockProbe {
        ClockProbe(tokio::spawn(async move {
            loop {
                let asked = now();
                let shown = api.metric("tiertrack_wall_clock_seconds").await;
                // A slow reply proves nothing if a true clock could have given it too.
                let fits = |time: Ms| (asked - CLOCK_SLACK..=now() + CLOCK_SLACK).contains(&time);
                if shown.map(|seconds| (seconds * 1000.0) as Ms).is_some_and(|time| fits(time - error) && !fits(time)) {
                    return;
                }
                tokio::time::sleep(CLOCK_POLL).await;
            }
        }))
    }

    pub fn saw_it(&self) -> Result<()> {
        ensure!(self.0.is_finished(), "its metric `tiertrack_wall_clock_seconds` never showed the wrong time");
        Ok(())
    }
}

impl Drop for ClockProbe {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// What the kernel says of the cuts at one moment.
#[derive(Default)]
pub struct Drops {
    bytes: BTreeMap<usize, u64>,
    in_force: Cuts,
}

impl Drops {
    pub fn read(firewall: &dyn Firewall) -> Result<Drops> {
        Ok(Drops { bytes: firewall.dropped()?, in_force: firewall.in_force()? })
    }

    pub fn of(&self, node: usize) -> u64 {
        self.bytes.get(&node).copied().unwrap_or(0)
    }

    /// The kernel must hold the cut, and must have dropped more of the node's own packets than `before`, unless the node
    /// can have had nothing to send in the time for which it `ran`. That leaves out what its `stale_after` lets it rest.
    pub fn prove(&self, node: usize, fault: Fault, before: u64, ran: Ms) -> Result<()> {
        if !self.in_force.include(&Cuts::of([(node, fault)].into_iter())) {
            bail!("the kernel has no such rule");
        }
        ensure!(self.of(node) > before || ran <= LONGEST_SILENCE, "none of its packets was dropped in {ran} ms");
        Ok(())
    }
}
