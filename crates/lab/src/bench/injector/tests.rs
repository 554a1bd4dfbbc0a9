//! A fault that does nothing must fail the run. The nodes here are idle processes, and the firewalls are made up.

use std::path::Path;

use clap::Parser;
use serde_json::json;

use super::*;
use crate::bench::client::Nodes;
use crate::bench::firewall::Flow;

/// A firewall whose every command succeeds.
#[derive(Default)]
struct Pretender {
    keeps_rules: bool,
    rules: std::sync::Mutex<Cuts>,
}

impl Firewall for Pretender {
    fn apply(&self, cuts: &Cuts) -> Result<()> {
        if self.keeps_rules {
            *self.rules.lock().unwrap() = cuts.clone();
        }
        Ok(())
    }

    fn counts(&self) -> Result<Vec<(Flow, u64)>> {
        Ok(Vec::new())
    }

    fn dropped(&self) -> Result<BTreeMap<usize, u64>> {
        Ok(BTreeMap::new())
    }

    fn in_force(&self) -> Result<Cuts> {
        Ok(self.rules.lock().unwrap().clone())
    }
}

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    plan: Plan,
}

/// One hub, which runs `command` if there is one.
fn hub(dir: &Path, command: &[&str]) -> Network {
    let node = json!({"name": "h1", "role": "hub", "log": dir.join("log"), "data": dir.join("data"),
        "command": command, "host": "127.0.0.1", "http": "http://127.0.0.1:9"});
    std::fs::create_dir(dir.join("data")).unwrap();
    std::fs::write(dir.join("data/file"), "something").unwrap();
    let nodes: Nodes = serde_json::from_value(json!({"token": "", "nodes": [node]})).unwrap();
    Network::of_commands(nodes).unwrap()
}

/// What is said of one fault of the hub.
async fn inject(network: &Network, firewall: &Pretender, fault: Fault, length: Ms) -> String {
    let fleet = Fleet::parse("depot,hub\nd1,h1\n", "sensor,depot\ns1,d1\n").unwrap();
    let (plan, feeds) = (Line::parse_from(["bench", "calm"]).plan, BTreeMap::new());
    let injector =
        Injector { fleet: &fleet, plan: &plan, network, firewall, feeds: &feeds, clock: Stopwatch::new(now()) };
    let (outages, found) = injector.run(&[Planned { target: Target::Hub(0), fault, during: 0..length }]).await.unwrap();
    assert_eq!(outages.len(), 1);
    assert!(found.counts().keys().all(|kind| *kind == Kind::Ineffective));
    found.to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_signal_is_proved_only_if_it_reached_a_running_process() {
    for fault in [Fault::Kill, Fault::Pause, Fault::Wipe] {
        let (real, absent) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        assert_eq!(inject(&hub(real.path(), &["sleep", "600"]), &Pretender::default(), fault, 10).await, "");

        let network = hub(absent.path(), &["true"]);
        while proof::running(network.pid(0)).is_some() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        assert!(inject(&network, &Pretender::default(), fault, 10).await.contains("was not running"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_that_the_kernel_does_not_hold_or_that_drops_nothing_is_a_violation() {
    let dir = tempfile::tempdir().unwrap();
    let network = hub(dir.path(), &["sleep", "600"]);
    for fault in [Fault::Drop, Fault::Cut, Fault::Mute, Fault::Deaf, Fault::CutFromRoots] {
        assert!(inject(&network, &Pretender::default(), fault, 10).await.contains("no such rule"));
    }
    let misses_the_node = Pretender { keeps_rules: true, ..Pretender::default() };
    assert!(inject(&network, &misses_the_node, Fault::Cut, 11_000).await.contains("none of its packets"));
}

#[test]
fn a_later_process_with_the_same_id_is_not_taken_for_one_that_was_killed() {
    let dir = tempfile::tempdir().unwrap();
    let network = hub(dir.path(), &["sleep", "600"]);
    let [earlier, later] = [Some(std::process::id() as i32), network.pid(0)].map(|pid| proof::running(pid).unwrap());
    assert!(0 < earlier.started && earlier.started <= later.started);
    proof::dead(Some(Process { started: later.started - 1, ..later })).unwrap();
}

#[test]
fn a_process_that_carries_on_and_a_disk_that_keeps_its_files_prove_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let network = hub(dir.path(), &["sleep", "600"]);
    let process = proof::running(network.pid(0));
    assert!(process.is_some() && proof::dead(process).is_err() && proof::paused(process).is_err());

    let data = dir.path().join("data");
    let old = Contents::of(&data).unwrap();
    std::fs::write(data.join("file"), "something newer").unwrap();
    assert!(old.are_in(&data).is_err() && Contents::default().are_in(&data).is_err());
    assert!(Canary::write(&data).unwrap().is_lost().is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clock_step_is_proved_only_if_the_node_shows_it() {
    const STEP: Ms = 3_600_000;
    for error in [0, STEP] {
        let (asked, mut asks) = tokio::sync::mpsc::unbounded_channel();
        let metrics = move || {
            asked.send(()).ok();
            async move { format!("tiertrack_wall_clock_seconds {}\n", (now() + error) as f64 / 1000.0) }
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = json!({"name": "h1", "role": "hub", "log": "", "data": "", "command": [], "host": "",
            "http": format!("http://{}", listener.local_addr().unwrap())});
        tokio::spawn(
            axum::serve(listener, axum::Router::new().route("/metrics", axum::routing::get(metrics))).into_future(),
        );

        let nodes: Nodes = serde_json::from_value(json!({"token": "", "nodes": [node]})).unwrap();
        let probe = ClockProbe::start(nodes.api(&nodes.nodes[0]).1, STEP);
        while probe.saw_it().is_err() && asks.len() < 3 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        assert!(asks.try_recv().is_ok());
        assert_eq!(probe.saw_it().is_ok(), error == STEP);
    }
}
