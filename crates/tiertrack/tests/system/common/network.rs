//! Runs `tiertrack up`, and then uses only what `nodes.json` says, as an outside check would.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::read_to_string;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::thread;

use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit, test_kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tiertrack::cli::launch::{Folder, Node};
use tiertrack::client::Client;
use tiertrack::pki::Role;

use super::{Group, PROGRAM, RUNTIME, Relay, eventually, now, until, write_fleet};

const LOG_LINES_SHOWN: usize = 25;

/// A running network. Dropping it kills every process, and shows their logs if the test is failing.
pub struct Network {
    pub token: String,
    pub nodes: Vec<Node>,
    pub program: String,
    up: Option<Group>,
    /// Nodes that the test has started, which `up` knows nothing of.
    restarted: HashMap<String, Group>,
    /// For the nodes that `up` starts.
    pub environment: Vec<(&'static str, String)>,
    scratch: TempDir,
}

impl Network {
    /// The fleet of [`write_fleet`] with one root, `r1`, and no simulated sensors.
    pub fn start() -> Self {
        Self::start_with(write_fleet, &["--no-sensors"])
    }

    pub fn start_without_vault() -> Self {
        Self::start_with(write_fleet, &["--no-sensors", "--no-vault"])
    }

    /// The fleet that `fleet` writes into a folder, with these options of `up`.
    pub fn start_with(fleet: impl FnOnce(&Path), options: &[&str]) -> Self {
        Self::start_program(PROGRAM, fleet, options)
    }

    /// The same, with the program of some other release.
    pub fn start_program(program: &str, fleet: impl FnOnce(&Path), options: &[&str]) -> Self {
        Self::start_in(Vec::new(), program, fleet, options)
    }

    /// The same, with these environment variables for the nodes that `up` starts.
    pub fn start_in(
        environment: Vec<(&'static str, String)>,
        program: &str,
        fleet: impl FnOnce(&Path),
        options: &[&str],
    ) -> Self {
        let (program, scratch) = (program.into(), tempfile::tempdir().unwrap());
        let mut network = Self {
            token: String::new(),
            nodes: Vec::new(),
            program,
            up: None,
            restarted: HashMap::new(),
            environment,
            scratch,
        };
        fs::create_dir(network.path("fleet")).unwrap();
        fleet(&network.path("fleet"));
        network.up(options);
        network
    }

    /// Runs `up` on this network's folders, and waits for `nodes.json`.
    pub fn up(&mut self, options: &[&str]) {
        let folder = self.folder();
        fs::remove_file(folder.network_file()).ok();
        let mut command = Command::new(&self.program);
        command.args(["up", "--fleet", "fleet", "--data", "network"]).args(options).current_dir(self.scratch.path());
        command.envs(self.environment.clone());
        let Group(up, _) = self.up.insert(Group::spawn(&mut command));
        let published = eventually("up has written nodes.json", || {
            assert_eq!(up.try_wait().unwrap(), None, "up has ended");
            folder.network().unwrap()
        });
        (self.token, self.nodes) = (published.token, published.nodes);
    }

    /// Sends `up` a signal, and waits for it to end.
    pub fn down(&mut self, signal: Signal) -> ExitStatus {
        let Group(up, _) = self.up.as_mut().expect("up is running");
        kill_process(Pid::from_child(up), signal).unwrap();
        eventually("up has ended", || up.try_wait().unwrap())
    }

    /// A path in this test's own scratch folder. The fleet is at `fleet`.
    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    /// The data folder of `up`.
    pub fn folder(&self) -> Folder {
        Folder::new(&self.path("network")).unwrap()
    }

    pub fn node(&self, name: &str) -> &Node {
        self.nodes.iter().find(|node| node.name == name).expect("a node of this network")
    }

    /// For changing a command before [`Self::restart`].
    pub fn node_mut(&mut self, name: &str) -> &mut Node {
        self.nodes.iter_mut().find(|node| node.name == name).expect("a node of this network")
    }

    /// A node's API, as the administrator.
    pub fn api(&self, name: &str) -> Client {
        Client::new(&self.node(name).http, &self.token)
    }

    /// Runs a `tiertrack` command against a node's API, as the administrator.
    pub fn cli(&self, name: &str, args: &[&str]) -> std::process::Output {
        let mut command = Command::new(&self.program);
        command.args(args).env("TIERTRACK_URL", &self.node(name).http).env("TIERTRACK_TOKEN", &self.token);
        command.current_dir(self.scratch.path()).output().unwrap()
    }

    /// Kills a node, if it runs, and waits until it is gone.
    pub fn kill(&mut self, name: &str) {
        let Some(pid) = self.pid(name) else { return };
        kill_process(pid, Signal::KILL).ok();
        self.restarted.remove(name);
        until("the killed node is gone", || test_kill_process(pid).is_err());
        self.node_mut(name).pid = None;
    }

    pub fn pause(&self, name: &str) {
        kill_process(self.pid(name).expect("it runs"), Signal::STOP).unwrap();
    }

    pub fn resume(&self, name: &str) {
        kill_process(self.pid(name).expect("it runs"), Signal::CONT).unwrap();
    }

    /// Stands in for a full disk. It needs no privileges, and fails writes part way through just as one does.
    pub fn limit_file_size(&self, name: &str, bytes: Option<u64>) {
        prlimit(Some(self.pid(name).expect("it runs")), Resource::Fsize, Rlimit { current: bytes, maximum: None })
            .unwrap();
    }

    /// Kills a node and empties its data folder.
    pub fn wipe(&mut self, name: &str) {
        self.kill(name);
        fs::remove_dir_all(&self.node(name).data).unwrap();
        fs::create_dir(&self.node(name).data).unwrap();
    }

    /// Call while no root runs.
    pub fn empty_vault(&self) {
        let vault = self.path("network/vault");
        fs::remove_dir_all(&vault).ok();
        fs::create_dir(vault).unwrap();
    }

    /// Kills a node and runs its `command` from another folder. It does not wait until the node is ready.
    pub fn restart(&mut self, name: &str) {
        self.kill(name);
        let Node { command, log, .. } = self.node(name);
        let log = File::options().create(true).append(true).open(log).unwrap();
        let child = Group::spawn(Command::new(&command[0]).args(&command[1..]).current_dir("/").stderr(log));
        self.node_mut(name).pid = Some(child.0.id());
        self.restarted.insert(name.into(), child);
    }

    pub fn is_ready(&self, name: &str) -> bool {
        self.api(name).stream("/-/ready").is_ok()
    }

    #[track_caller]
    pub fn await_ready(&self, name: &str) {
        until(&format!("{name} is ready"), || self.is_ready(name));
    }

    /// Restarts `child` with a relay between it and each of `parents`, and waits until it is ready.
    pub fn relay<const N: usize>(&mut self, child: &str, parents: [&str; N]) -> [Relay; N] {
        let _runtime = RUNTIME.enter();
        let relays = parents.map(|parent| {
            let target = self.node(parent).listen.clone().expect("a parent listens");
            let relay = Relay::open(target.clone()).unwrap();
            self.node_mut(child).redirect(&target, &relay.address().to_string());
            relay
        });
        self.restart(child);
        self.await_ready(child);
        relays
    }

    /// Logs one reading that is timed now, and returns its `logged_at`.
    #[track_caller]
    pub fn log(&self, depot: &str, sensor: &str, value: f64) -> i64 {
        let batch = json!([{ "sensor": sensor, "time": now(), "value": value }]);
        let receipt = self.api(depot).post("/api/v1/readings", &batch).unwrap();
        receipt["logged_at"].as_i64().unwrap_or_else(|| panic!("not logged: {receipt}"))
    }

    /// The answers of the first root that gives any.
    pub fn snapshot(&self) -> Option<Value> {
        let mut roots = self.nodes.iter().filter(|node| node.role == Role::Root && node.pid.is_some());
        roots.find_map(|root| self.api(&root.name).get("/api/v1/answers").ok())
    }

    /// Waits for a snapshot in which `condition` holds.
    #[track_caller]
    pub fn await_snapshot(&self, what: &str, mut condition: impl FnMut(&Value) -> bool) -> Value {
        eventually(what, || self.snapshot().filter(&mut condition))
    }

    /// Waits until a depot's entry in `sources` meets `condition`, and returns it.
    #[track_caller]
    pub fn await_source(&self, depot: &str, what: &str, mut condition: impl FnMut(&Value) -> bool) -> Value {
        eventually(&format!("{depot} {what}"), || {
            let snapshot = self.snapshot()?;
            snapshot["sources"].as_array()?.iter().find(|source| source["depot"] == depot && condition(source)).cloned()
        })
    }

    /// Waits until the first row of a query covers every depot up to `time`, and returns its value.
    #[track_caller]
    pub fn await_value(&self, query: &str, time: i64) -> Option<f64> {
        eventually(&format!("{query} is covered to {time}"), || {
            let snapshot = self.snapshot()?;
            let row = &snapshot["answers"].as_array()?.iter().find(|answer| answer["query"] == query)?["rows"][0];
            (row["covered_to"].as_i64()? >= time).then(|| row["value"].as_f64())
        })
    }

    /// The text of a node's `/metrics`.
    pub fn metrics(&self, name: &str) -> String {
        read_to_string(self.api(name).stream("/metrics").unwrap()).unwrap()
    }

    fn pid(&self, name: &str) -> Option<Pid> {
        Pid::from_raw(self.node(name).pid?.cast_signed())
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if thread::panicking() {
            for log in fs::read_dir(self.folder().path().join("logs")).into_iter().flatten().flatten() {
                let text = fs::read_to_string(log.path()).unwrap_or_default();
                let lines: Vec<_> = text.lines().collect();
                let tail = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n");
                eprintln!("--- {}\n{tail}", log.file_name().display());
            }
        }
    }
}
