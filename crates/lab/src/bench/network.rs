//! The processes of a run: started by `tiertrack up`, then signalled and restarted as `nodes.json` allows.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};

use super::client::Nodes;
use super::firewall::machine;
use super::rig::{self, Rig};

const LOG: &str = "up.log";
const START_WITHIN: Duration = Duration::from_secs(300);

/// The `tiertrack` that was built with this program.
pub fn own_program() -> Result<PathBuf> {
    let program = std::env::current_exe()?.with_file_name("tiertrack");
    ensure!(program.exists(), "{} is missing; build the whole workspace", program.display());
    Ok(program)
}

pub struct Network {
    pub nodes: Nodes,
    /// For each node, its process if it should be running.
    pids: Mutex<Vec<Option<i32>>>,
    children: Children,
    /// Whether each node runs under a group id of its own, by which the firewall knows it.
    own_groups: bool,
    /// The nodes that have a clock and a disk of their own.
    rigs: BTreeMap<usize, Rig>,
    /// A second program, and the nodes that are running it. Each start of a node changes which of the two it runs.
    other: Option<(PathBuf, Mutex<BTreeSet<usize>>)>,
}

/// `up`, if it was used, and the nodes that the lab started itself. They are stopped when this is dropped.
struct Children(Mutex<Vec<Child>>);

impl Network {
    /// Returns once every node is ready.
    pub async fn up(
        program: &Path,
        dir: &Path,
        roots: usize,
        tune: &[String],
        alerts_to: Option<&str>,
        flags: &[&str],
    ) -> Result<Network> {
        let mut up = Command::new(program);
        up.arg("up").arg("--fleet").arg(dir.join("fleet")).arg("--data").arg(dir.join("data"));
        up.args(["--no-sensors", "--spread", "--roots", &roots.to_string()]);
        up.args(flags);
        up.args(tune.iter().flat_map(|setting| ["--tune", setting]));
        up.args(alerts_to.into_iter().flat_map(|url| ["--alertmanager", url]));
        let children = Children(Mutex::new(vec![spawn(up, &dir.join(LOG))?]));

        let (listing, began) = (dir.join("data/nodes.json"), Instant::now());
        while !listing.exists() {
            if lock(&children.0)[0].try_wait()?.is_some() || began.elapsed() > START_WITHIN {
                bail!("the network did not start:\n{}", std::fs::read_to_string(dir.join(LOG))?);
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        let nodes = Nodes::load(&listing)?;
        let pids = Mutex::new(nodes.nodes.iter().map(|node| node.pid).collect());
        Ok(Network { nodes, pids, children, own_groups: false, rigs: BTreeMap::new(), other: None })
    }

    /// Starts one machine's share of a network that `tiertrack deploy` planned.
    pub fn of_machine(nodes: Nodes) -> Result<Network> {
        // A hub makes no folder of its own, and the faults that copy or empty a disk need one.
        nodes.nodes.iter().try_for_each(|node| std::fs::create_dir_all(&node.data))?;
        Network::launch(nodes, true)
    }

    /// Starts those nodes that have a command, whatever program it runs.
    pub fn of_commands(nodes: Nodes) -> Result<Network> {
        Network::launch(nodes, false)
    }

    fn launch(nodes: Nodes, own_groups: bool) -> Result<Network> {
        let pids = Mutex::new(vec![None; nodes.nodes.len()]);
        let network = Network {
            nodes,
            pids,
            children: Children(Mutex::default()),
            own_groups,
            rigs: BTreeMap::new(),
            other: None,
        };
        let mut commanded = network.nodes.nodes.iter().enumerate().filter(|(_, node)| !node.command.is_empty());
        commanded.try_for_each(|(node, _)| network.start(node))?;
        Ok(network)
    }

    /// Starts some nodes again, each with a clock and a disk of its own. Returns once they are ready.
    pub async fn rig_up(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().for_each(|&node| self.signal(node, Signal::KILL));
        tokio::time::sleep(Duration::from_millis(200)).await;
        for &node in nodes {
            std::fs::create_dir_all(&self.nodes.nodes[node].data)?;
            self.rigs.insert(node, Rig::new(&self.nodes.nodes[node])?);
        }
        nodes.iter().try_for_each(|&node| self.start(node))?;
        let began = Instant::now();
        for (name, api) in nodes.iter().map(|&node| self.nodes.api(&self.nodes.nodes[node])) {
            while api.get("/-/ready").await.is_err() {
                ensure!(began.elapsed() < START_WITHIN, "{name} did not start again");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
        Ok(())
    }

    pub fn alternate_with(&mut self, program: Option<PathBuf>) {
        self.other = program.map(|program| (program, Mutex::default()));
    }

    pub fn rig(&self, node: usize) -> Result<&Rig> {
        self.rigs.get(&node).context("clock steps and power cuts can be made only by `bench`, on one machine")
    }

    /// Calls `look` with each node's process, while none can be killed or started.
    pub fn with_pids<T>(&self, look: impl FnOnce(&[Option<i32>]) -> T) -> T {
        look(&lock(&self.pids))
    }

    pub fn pid(&self, node: usize) -> Option<i32> {
        lock(&self.pids)[node]
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        let mut pids = lock(&self.pids);
        if let Some(pid) = pids[node].and_then(Pid::from_raw) {
            // A node that died by itself is the meter's to report.
            let _ = kill_process(pid, signal);
        }
        if let Some(pid) = pids[node].take_if(|_| signal == Signal::KILL)
            && self.rigs.contains_key(&node)
        {
            rig::sweep_after(pid);
        }
    }

    /// Stands in for a full disk: no write to any of its files goes past their first byte.
    pub fn fill_disk(&self, node: usize, is_full: bool) -> Result<()> {
        let pid = self.pid(node).and_then(Pid::from_raw).context("it is not running")?;
        prlimit(Some(pid), Resource::Fsize, Rlimit { current: is_full.then_some(1), maximum: None })?;
        Ok(())
    }

    pub fn start(&self, node: usize) -> Result<()> {
        let (program, args) = self.nodes.nodes[node].command.split_first().context("a node has no command")?;
        let other = self.other.as_ref().filter(|(_, running)| {
            let mut running = lock(running);
            !running.remove(&node) && running.insert(node)
        });
        let mut command = Command::new(other.map_or(Path::new(program), |(other, _)| other));
        command.args(args);
        if self.own_groups {
            command.gid(machine::group(node));
        }
        if let Some(rig) = self.rigs.get(&node) {
            rig.fit(&mut command);
        }
        let child = spawn(command, &self.nodes.nodes[node].log)?;
        lock(&self.pids)[node] = Some(child.id() as i32);
        lock(&self.children.0).push(child);
        Ok(())
    }

    /// Copies a node's disk as it is at one instant.
    pub fn copy_disk(&self, node: usize) -> Result<()> {
        self.signal(node, Signal::STOP);
        // A write that had begun is finished before the process stops.
        std::thread::sleep(Duration::from_millis(50));
        let copied = Command::new("cp").arg("-a").arg(&self.nodes.nodes[node].data).arg(self.copy_path(node)).status();
        self.signal(node, Signal::CONT);
        ensure!(copied?.success(), "copying the disk of {}", self.nodes.nodes[node].name);
        Ok(())
    }

    /// Puts a dead node's old copy in the place of its disk, or an empty folder if no copy was taken.
    pub fn lose_disk(&self, node: usize) -> Result<()> {
        let (data, copy) = (&self.nodes.nodes[node].data, self.copy_path(node));
        if let Some(rig) = self.rigs.get(&node) {
            return rig.replace_disk(&copy);
        }
        std::fs::remove_dir_all(data)?;
        Ok(if copy.exists() { std::fs::rename(copy, data) } else { std::fs::create_dir(data) }?)
    }

    pub fn copy_path(&self, node: usize) -> PathBuf {
        self.nodes.nodes[node].data.with_added_extension("copy")
    }

    /// Prints the first panics and errors in the nodes' logs, which go when the run's folder does.
    fn show_trouble(&self) {
        let trouble = self.nodes.nodes.iter().filter_map(|node| {
            let log = std::fs::read_to_string(&node.log).ok()?;
            let is_trouble = |line: &&str| ["panicked", " ERROR "].iter().any(|word| line.contains(word));
            let lines: Vec<_> = log.lines().skip_while(|line| !is_trouble(line)).take(2).collect();
            (!lines.is_empty()).then(|| format!("{}: {}", node.name, lines.join(" ")))
        });
        trouble.take(12).for_each(|line| eprintln!("{line}"));
    }
}

impl Drop for Network {
    /// A paused node would not hear `up` asking it to stop.
    fn drop(&mut self) {
        self.show_trouble();
        (0..self.nodes.nodes.len()).for_each(|node| self.signal(node, Signal::KILL));
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        for mut child in lock(&self.0).drain(..) {
            if let Ok(None) = child.try_wait() {
                let _ = kill_process(Pid::from_child(&child), Signal::TERM);
                let _ = child.wait();
            }
        }
    }
}

pub fn spawn(mut command: Command, log: &Path) -> Result<Child> {
    std::fs::create_dir_all(log.parent().context("a log has no folder")?)?;
    let log = File::options().create(true).append(true).open(log)?;
    Ok(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
