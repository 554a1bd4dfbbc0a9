//! What the guides promise to an operator, beyond the answers themselves.

use std::fs;
use std::io::read_to_string;
use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};

use super::{covering, list, log, rows, source, start};
use crate::common::{DEPOTS, Flow, Network, QUERIES, RUNTIME, Relay, SENSORS, eventually, now, succeeded, until};

#[test]
fn secrets_are_readable_by_their_owner_only() {
    let network = Network::start();
    let of_up = ["token", "nodes.json", "ca/ca-key.pem"].map(|name| network.folder().path().join(name));
    for file in of_up.into_iter().chain([network.node("d1").tls.join("key.pem")]) {
        assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o077, 0, "{file:?}");
    }
}

#[test]
fn a_dry_run_changes_nothing_and_every_kind_of_change_is_audited() {
    let network = Network::start();
    let audit = || network.api("r1").get("/api/v1/audit").unwrap();
    // It has the making of the reader's token.
    let at_first = eventually("it has begun", || Some(audit()).filter(|it| list(it).len() == 1));
    fs::write(network.path("fleet/sensors.csv"), format!("{SENSORS}t4,d3,temperature\n")).unwrap();
    assert!(succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--dry-run"])).contains("t4"));
    assert_eq!(audit(), at_first);

    assert!(succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"])).contains("t4"));
    succeeded(network.cli("r1", &["token", "create", "screen", "--role", "view"]));
    succeeded(network.cli("r1", &["token", "revoke", "screen"]));
    succeeded(network.cli("r1", &["cert", "revoke", "--tls", network.node("d2").tls.to_str().unwrap()]));
    let entries = audit();
    assert!(list(&entries).iter().map(|entry| &entry["who"]).eq(["admin"; 5]), "{entries}");
    assert!(list(&entries).is_sorted_by_key(|entry| -entry["time"].as_i64().unwrap()));
}

/// Restarts a depot without a hub's address, which it returns.
fn forget_hub(network: &mut Network, depot: &str, hub: &str) -> String {
    let address = network.node(hub).listen.clone().unwrap();
    let command = &mut network.node_mut(depot).command;
    let at = command.iter().position(|word| word.ends_with(&address)).unwrap();
    command.drain(at - 1..=at);
    network.restart(depot);
    address
}

#[test]
fn a_running_depot_finds_its_new_home_at_the_address_in_hubs_csv() {
    let mut network = Network::start();
    let address = forget_hub(&mut network, "d1", "h2");

    fs::write(network.path("fleet/depots.csv"), DEPOTS.replace("d1,h1", "d1,h2")).unwrap();
    fs::write(network.path("fleet/hubs.csv"), format!("hub,address\nh2,{address}\n")).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    network.await_source("d1", "is at its new home", |source| source["home"] == "h2" && source["hub"] == "h2");
}

/// The second time, the depot is off when the fleet is applied, and is told when it is next welcomed.
#[test]
fn a_depot_follows_the_only_hub_that_it_has_learned_of_to_a_new_address() {
    let (mut network, runtime) = (Network::start(), RUNTIME.enter());
    let address = network.node("h2").listen.clone().unwrap();
    let relays = [(); 3].map(|()| Relay::open(address.clone()).unwrap());
    drop(runtime);
    let command = &mut network.node_mut("d1").command;
    let at = command.iter().position(|word| word.ends_with(&address)).unwrap();
    command.drain(at - 1..=at);
    network.restart("d1");
    let give = |network: &Network, relay: &Relay| {
        fs::write(network.path("fleet/hubs.csv"), format!("hub,address\nh2,{}\n", relay.address())).unwrap();
        succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    };
    let await_reports = |network: &Network| {
        let time = now() + 3000;
        network.await_source("d1", "reports to h2", |it| it["hub"] == "h2" && it["covered_to"].as_i64() > Some(time));
    };
    fs::write(network.path("fleet/depots.csv"), DEPOTS.replace("d1,h1", "d1,h2")).unwrap();
    give(&network, &relays[0]);
    await_reports(&network);
    network.kill("h1");

    for (no, is_off) in [(1, false), (2, true)] {
        is_off.then(|| network.kill("d1"));
        give(&network, &relays[no]);
        is_off.then(|| network.restart("d1"));
        await_reports(&network);
        relays[no - 1].set(Flow::Cut);
        network.restart("d1");
        await_reports(&network);
    }
}

/// Neither `hubs.csv` nor the depot's command has the address of its new home.
#[test]
fn a_retired_hub_sends_a_depot_that_knows_no_other_to_its_new_home() {
    let mut network = Network::start();
    forget_hub(&mut network, "d1", "h2");
    let time = now();
    network.await_source("d1", "reports", |it| it["covered_to"].as_i64() > Some(time));
    fs::write(network.path("fleet/depots.csv"), DEPOTS.replace(",h1", ",h2")).unwrap();
    assert!(succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"])).contains("retire hubs"));
    network.await_source("d1", "is at its new home", |source| source["hub"] == "h2");
}

#[test]
fn a_hub_that_was_cut_off_when_its_new_address_was_applied_passes_it_on() {
    let mut network = Network::start();
    let ([to_root], address) = (network.relay("h2", ["r1"]), forget_hub(&mut network, "d1", "h2"));
    let runtime = RUNTIME.enter();
    let [old, new] = [(); 2].map(|()| Relay::open(address.clone()).unwrap());
    drop(runtime);
    let give = |network: &Network, relay: &Relay| {
        fs::write(network.path("fleet/hubs.csv"), format!("hub,address\nh2,{}\n", relay.address())).unwrap();
        succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    };
    let await_reports = |network: &Network| {
        let time = now() + 3000;
        network.await_source("d1", "reports to h2", |it| it["hub"] == "h2" && it["covered_to"].as_i64() > Some(time));
    };
    fs::write(network.path("fleet/depots.csv"), DEPOTS.replace("d1,h1", "d1,h2")).unwrap();
    give(&network, &old);
    await_reports(&network);
    network.kill("h1");

    to_root.set(Flow::Cut);
    network.await_source("d1", "is stale", |source| source["stale"] == true);
    give(&network, &new);
    to_root.set(Flow::Open);
    await_reports(&network);
    old.set(Flow::Cut);
    await_reports(&network);
}

#[test]
fn the_authority_is_replaced_while_the_network_runs() {
    let mut network = Network::start();
    let new = network.path("new-ca").display().to_string();
    succeeded(network.cli("r1", &["cert", "init", "--ca", &new]));
    let nodes = network.nodes.clone();
    let issued = |name: &str, file: &str| format!("{new}-{name}/{file}");
    for node in &nodes {
        let role = json!(node.role).as_str().unwrap().to_owned();
        let tls = issued(&node.name, "");
        succeeded(
            network.cli("r1", &["cert", "issue", "--ca", &new, "--tls", &tls, "--role", &role, "--name", &node.name]),
        );
        let both = [node.tls.join("ca.pem"), issued(&node.name, "ca.pem").into()].map(|file| fs::read(file).unwrap());
        fs::write(node.tls.join("ca.pem"), both.concat()).unwrap();
    }
    // First the hubs alone, so that each end of every link has a different authority.
    for (names, files) in [
        (&["h1", "h2"][..], &["cert.pem", "key.pem"][..]),
        (&["r1", "d1", "d2", "d3", "h1", "h2"], &["cert.pem", "key.pem", "ca.pem"]),
    ] {
        for (name, file) in names.iter().flat_map(|name| files.iter().map(move |file| (name, file))) {
            fs::copy(issued(name, file), network.node(name).tls.join(file)).unwrap();
        }
        ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
        covering(&network, now());
    }
}

#[test]
fn retention_drops_old_readings_but_none_that_the_root_has_not_confirmed() {
    let mut network = Network::start();
    network.node_mut("d1").command.push("--retention=1s".into());
    let relays = network.relay("d1", ["h1", "h2"]);
    relays.iter().for_each(|relay| relay.set(Flow::Cut));
    // Each batch fills a segment, and is older than the next by more than the day that is kept for `for`.
    let fill = |batch: i64| {
        let readings: Vec<_> =
            (0..150_000).map(|n| ("t1", tiertrack_protocol::YEAR_2000 + batch * 100_000_000 + n, 4.0)).collect();
        log(&network, "d1", &readings)
    };
    let first = fill(0);
    let has_first = || {
        let csv = network.api("d1").stream(&format!("/api/v1/readings?from={first}&to={first}"));
        csv.map_or(true, |csv| read_to_string(csv).map_or(true, |csv| csv.lines().count() > 1))
    };
    fill(1);
    fill(2);
    // A depot trims its log once a minute.
    for time in [first + 35_000, first + 70_000] {
        until("it has had its chance", || now() > time);
    }
    assert!(has_first());

    relays.iter().for_each(|relay| relay.set(Flow::Open));
    assert_eq!(source(&covering(&network, now()), "d1")["readings"], 450_000);
    covering(&network, now() + 10_000);
    until("the first batch is dropped", || !has_first());

    let folder = network.path("network");
    let warns = |sensor| {
        let export = crate::common::tiertrack(["export", "readings", sensor, "--network", folder.to_str().unwrap()]);
        String::from_utf8_lossy(&export.stderr).contains("may have been trimmed")
    };
    network.log("d3", "t3", 4.0);
    assert_eq!(["t1", "t3"].map(warns), [true, false]);
}

#[test]
fn for_counts_an_unbroken_run_and_a_new_query_looks_back() {
    let network = Network::start();
    let (time, minute) = (now(), 60_000);
    log(&network, "d1", &[("t1", time - 30 * minute, 9.0), ("t1", time, 9.0)]);
    log(&network, "d2", &[("t2", time - 30 * minute + 1, 9.0), ("t2", time, 9.0)]);
    log(&network, "d3", &[("t3", time - 60 * minute, 9.0), ("t3", time - minute, 8.0), ("t3", time, 9.0)]);
    let body = json!({"sql": "SELECT count(*) FROM latest WHERE value > 8", "within": 0, "for": "30m"});
    network.api("r1").put("/api/v1/queries/long_warm", &body).unwrap();
    assert_eq!(network.await_value("long_warm", now()), Some(1.0));
    assert_eq!(network.await_value("long_warm", network.log("d2", "t2", 9.0)), Some(2.0));
    assert_eq!(network.await_value("long_warm", network.log("d1", "t1", 8.0)), Some(1.0));
}

#[test]
fn a_drill_down_gives_the_three_hundred_most_extreme_units() {
    let sensors: String = (0..400).map(|n| format!("s{n},d1,temperature\n")).collect();
    let network = start(DEPOTS, &format!("sensor,depot,kind\n{sensors}"), QUERIES);
    let names: Vec<_> = (0..400).map(|n| format!("s{n}")).collect();
    let readings: Vec<_> = names.iter().zip(10..).map(|(name, value)| (&name[..], now(), f64::from(value))).collect();
    assert_eq!(rows(&covering(&network, log(&network, "d1", &readings)), "warm_units")[0]["value"], 400);
    let url = "/api/v1/units?query=warm_units&group=%7B%22region%22%3A%22north%22%7D";
    let units: Value = network.api("r1").get(url).unwrap();
    assert!(list(&units["units"]).iter().map(|unit| &unit["sensor"]).eq(names.iter().rev().take(300)), "{units}");
}
