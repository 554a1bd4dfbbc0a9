//! A loaded network of an earlier release's own programs, upgraded as the guide says, with one depot away throughout.
//!
//! `EARLIER_PROGRAM` is that release's `tiertrack`, and `HUBS` the size of the fleet. See `docs/formats/releases.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::read_to_string;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use serde_json::{Value, json};
use tiertrack::client::Client;
use tiertrack::pki::Role;

use super::{ROOTS, early_package, sources};
use crate::common::{Network, PROGRAM, eventually, now, succeeded, tiertrack};

const WINDOW: i64 = 10_000;
const PATH: &str = "/api/v1/answers?from=0&query=checked";
const QUERY: &str =
    "\n[checked]\nsql = \"SELECT depot, sum(value) FROM readings GROUP BY depot\"\nevery = \"10s\"\nwithin = 0\n";

/// A sensor, a time and a value.
type Reading = (String, i64, i64);

fn generate(fleet: &Path) {
    let hubs = env::var("HUBS").unwrap_or("2".into());
    succeeded(tiertrack(["generate", fleet.to_str().unwrap(), "--hubs", &hubs]));
    let queries = fleet.join("queries.toml");
    fs::write(&queries, fs::read_to_string(&queries).unwrap() + QUERY).unwrap();
}

fn named(network: &Network, role: Role) -> Vec<String> {
    network.nodes.iter().filter(|node| node.role == role).map(|node| node.name.clone()).collect()
}

/// Reads each sensor once a second, and sends that until it has been taken. Gives all that was sent.
fn feed(depot: Client, sensors: Vec<String>, stop: &AtomicBool) -> BTreeSet<Reading> {
    let (mut sent, mut waiting) = (BTreeSet::new(), Vec::<Reading>::new());
    while !stop.load(Ordering::Relaxed) || !waiting.is_empty() {
        let time = now();
        let read = |(sensor, place): (&String, i64)| (sensor.clone(), time, (time / 7000 + place) % 9);
        waiting.extend(sensors.iter().zip(0..).map(read).filter(|_| !stop.load(Ordering::Relaxed)));
        let batch =
            waiting.iter().map(|(sensor, time, value)| json!({ "sensor": sensor, "time": time, "value": value }));
        if let Ok(receipt) = depot.post("/api/v1/readings", &batch.collect()) {
            assert_eq!(receipt["rejected"], json!([]));
            sent.extend(waiting.drain(..));
        }
        thread::sleep(Duration::from_secs(1));
    }
    sent
}

/// Gives every answer that any root gave, in order.
fn watch(roots: Vec<Client>, stop: &AtomicBool) -> Vec<Value> {
    let turns = roots.iter().cycle().take_while(|_| !stop.load(Ordering::Relaxed));
    turns.inspect(|_| thread::sleep(Duration::from_millis(200))).filter_map(|root| root.get(PATH).ok()).collect()
}

fn upgrade(network: &mut Network, node: &str) {
    network.node_mut(node).command[0] = PROGRAM.into();
    network.restart(node);
}

fn upgrade_roots_by_a_backup(network: &mut Network) {
    named(network, Role::Hub).iter().for_each(|hub| network.kill(hub));
    succeeded(network.cli("r1", &["backup", "roots.backup"]));
    ROOTS.into_iter().for_each(|root| network.wipe(root));
    let (root, file) = (network.node("r1"), network.path("roots.backup"));
    let [file, data, tls] = [&file, &root.data, &root.tls].map(|path| path.to_str().unwrap());
    succeeded(tiertrack(["migrate", file, "--name", "r1", "--data", data, "--tls", tls]));
    ROOTS.into_iter().for_each(|root| upgrade(network, root));
}

/// The roots that have yet to be upgraded go on committing for as long as they are a majority.
fn upgrade_roots_in_place(network: &mut Network) {
    for root in ROOTS {
        upgrade(network, root);
        thread::sleep(Duration::from_secs(4));
    }
}

/// Each depot's log, with its log times.
fn logs(network: &Network, sent: &BTreeMap<String, BTreeSet<Reading>>) -> BTreeMap<String, Vec<(i64, Reading)>> {
    let log_of = |(depot, sent): (&String, &BTreeSet<Reading>)| {
        let path = format!("/api/v1/readings?from=0&to={}", now());
        let csv = read_to_string(network.api(depot).stream(&path).unwrap()).unwrap();
        let row = |line: &str| {
            let fields = Vec::from_iter(line.split(','));
            let number = |place: usize| fields[place].parse::<f64>().unwrap() as i64;
            (number(0), (fields[1].to_owned(), number(2), number(3)))
        };
        let log = Vec::from_iter(csv.lines().skip(1).map(row));
        assert!(log.len() == sent.len() && log.iter().all(|it| sent.contains(&it.1)), "the log of {depot}");
        (depot.clone(), log)
    };
    sent.iter().map(log_of).collect()
}

/// Every answer is exact over what it says that it covers, and none covers less than one before it.
fn check(answers: &[Value], logs: &BTreeMap<String, Vec<(i64, Reading)>>) -> usize {
    let mut rows_checked = 0;
    for (earlier, answer) in answers.iter().zip(&answers[1..]) {
        assert!(answer["version"].as_u64() >= earlier["version"].as_u64());
        let mut truth = BTreeMap::new();
        for (before, source) in sources(earlier).iter().zip(sources(answer)) {
            for field in ["covered_to", "archived_to"] {
                assert!(source[field].as_i64() >= before[field].as_i64(), "{before} has gone back to {source}");
            }
            assert_eq!((&source["reset_at"], &source["lost"]), (&Value::Null, &json!([])), "{source}");
            let depot = source["depot"].as_str().unwrap();
            let covered = logs[depot].iter().take_while(|it| Some(it.0) <= source["covered_to"].as_i64());
            assert_eq!(source["readings"], covered.clone().count(), "{source}");
            covered
                .for_each(|(_, (_, time, value))| *truth.entry((depot, time / WINDOW * WINDOW)).or_insert(0) += value);
        }
        for row in answer["answers"][0]["rows"].as_array().unwrap() {
            assert_eq!(row["coverage"], json!({}), "an exact row is never held: {row}");
            let key = (row["group"]["depot"].as_str().unwrap(), row["window"].as_i64().unwrap());
            assert_eq!(row["value"].as_f64(), Some(truth.get(&key).copied().unwrap_or(0) as f64), "{row}");
            rows_checked += 1;
        }
    }
    rows_checked
}

fn check_archive(network: &Network, sent: &BTreeSet<Reading>) {
    let (sensor, archive) = (&sent.first().unwrap().0, network.folder().network().unwrap().unwrap().archive.unwrap());
    let record = succeeded(tiertrack(["record", sensor, "--archive", &archive]));
    let values = record.lines().skip(1).map(|line| line.split_once(',').unwrap().1.parse::<f64>().unwrap() as i64);
    assert!(values.eq(sent.iter().filter(|it| it.0 == *sensor).map(|it| it.2)), "the record of {sensor}");
}

fn upgrade_under_load(upgrade_roots: fn(&mut Network), waits_for_every_depot: bool, is_installed_early: bool) {
    let earlier = env::var("EARLIER_PROGRAM").unwrap();
    let mut network = Network::start_program(&earlier, generate, &["--no-sensors", "--roots", "3"]);
    let (depots, sensors) =
        (named(&network, Role::Depot), fs::read_to_string(network.path("fleet/sensors.csv")).unwrap());
    let sensors_of = |depot: &str| {
        let rows = sensors.lines().map(|line| Vec::from_iter(line.split(',')));
        Vec::from_iter(rows.filter(|row| row[1] == depot).map(|row| row[0].to_owned()))
    };
    let (away, others) = depots.split_first().unwrap();
    let are_covered = |network: &Network, count: usize, field: &str, time: i64| {
        let answers = network.api("r1").get(PATH).ok()?;
        (sources(&answers).iter().filter(|it| it[field].as_i64() >= Some(time)).count() == count).then_some(())
    };

    // Threads that a failure leaves running must not keep it from being reported.
    let [stop_feeding, stop_watching] = [(); 2].map(|()| &*Box::leak(Box::new(AtomicBool::new(false))));
    let feeders = depots.iter().map(|depot| (network.api(depot), sensors_of(depot)));
    let feeders = Vec::from_iter(feeders.map(|(api, sensors)| thread::spawn(|| feed(api, sensors, stop_feeding))));
    let roots = ROOTS.map(|root| network.api(root)).to_vec();
    let watcher = thread::spawn(|| watch(roots, stop_watching));
    thread::sleep(Duration::from_secs(40));
    for depot in others.iter().filter(|_| is_installed_early) {
        early_package::install(&mut network, depot, earlier.as_ref());
        network.restart(depot);
    }
    thread::sleep(Duration::from_secs(40));
    let time = now();
    eventually("every depot is current", || are_covered(&network, depots.len(), "covered_to", time));

    let began = Instant::now();
    upgrade_roots(&mut network);
    named(&network, Role::Hub).iter().for_each(|hub| upgrade(&mut network, hub));
    others.iter().filter(|_| !is_installed_early).for_each(|depot| upgrade(&mut network, depot));
    let upgraded = now();
    if waits_for_every_depot {
        let names_it = |why: String| why.contains(&format!("the migration: {away}.")).then_some(());
        eventually("only one depot is awaited", || names_it(network.api("r1").get(PATH).err()?.to_string()));
    } else {
        eventually("all but one depot are current", || are_covered(&network, others.len(), "covered_to", upgraded));
    }
    let all_but_one = began.elapsed();
    thread::sleep(Duration::from_secs(20));
    upgrade(&mut network, away);
    let (came_back, time) = (Instant::now(), now());
    eventually("every depot is current", || are_covered(&network, depots.len(), "covered_to", time));
    let last = came_back.elapsed();

    stop_feeding.store(true, Ordering::Relaxed);
    let sent = BTreeMap::from_iter(depots.iter().cloned().zip(feeders.into_iter().map(|it| it.join().unwrap())));
    let end = now();
    eventually("every window has ended", || are_covered(&network, depots.len(), "covered_to", end + WINDOW));
    thread::sleep(Duration::from_secs(60));
    eventually("all is archived", || are_covered(&network, depots.len(), "archived_to", end));
    stop_watching.store(true, Ordering::Relaxed);
    let answers = watcher.join().unwrap();
    let rows = check(&answers, &logs(&network, &sent));
    let mut ended = answers.last().unwrap()["answers"][0]["rows"].as_array().unwrap().iter();
    assert!(ended.all(|row| row["settled"] == true || row["window"].as_i64() > Some(end)));
    sent.values().for_each(|sent| check_archive(&network, sent));
    println!(
        "{} depots, {} readings, {} answers and {rows} rows checked. All but one were back in {all_but_one:.1?}, and that in {last:.1?}.",
        depots.len(),
        sent.values().map(BTreeSet::len).sum::<usize>(),
        answers.len(),
    );
}

#[test]
#[ignore = "it needs the program of an earlier release"]
fn a_loaded_network_is_upgraded_by_way_of_a_backup() {
    upgrade_under_load(upgrade_roots_by_a_backup, false, false);
}

#[test]
#[ignore = "it needs the program of an earlier release"]
fn a_loaded_network_is_upgraded_in_place() {
    // The folders of later releases keep every report.
    let version = Command::new(env::var("EARLIER_PROGRAM").unwrap()).arg("--version").output().unwrap();
    let waits = [" 0.2.", " 0.3."].iter().any(|it| String::from_utf8_lossy(&version.stdout).contains(it));
    upgrade_under_load(upgrade_roots_in_place, waits, false);
}

#[test]
#[ignore = "it needs the program of an earlier release"]
fn depots_whose_packages_were_installed_early_switch_by_themselves() {
    upgrade_under_load(upgrade_roots_by_a_backup, false, true);
}
