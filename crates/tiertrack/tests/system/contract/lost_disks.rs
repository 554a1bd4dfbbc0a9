//! A depot that comes back with an empty disk, or an old copy of it.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use super::{covering, list, log, post, rows, settled, source, start};
use crate::common::{DEPOTS, Flow, Network, QUERIES, Relay, SENSORS, eventually, now, succeeded};

const FIRSTS: &str = "[firsts]\nsql = 'SELECT count(*) FROM latest WHERE previous IS NULL'\nwithin = 0\n";

fn set(relays: &[Relay], flow: Flow) {
    relays.iter().for_each(|relay| relay.set(flow));
}

/// Waits until all that `d1` has logged is covered. Returns its source, and the values of `total` and `firsts`.
fn state(network: &Network) -> (Value, [f64; 2]) {
    let snapshot = covering(network, now());
    (
        source(&snapshot, "d1").clone(),
        ["total", "firsts"].map(|name| rows(&snapshot, name)[0]["value"].as_f64().unwrap()),
    )
}

#[test]
fn an_empty_disk_loses_only_what_was_not_covered_and_latest_carries_on_each_time() {
    let mut network = start(DEPOTS, SENSORS, &format!("{QUERIES}{FIRSTS}"));
    let relays = network.relay("d1", ["h1", "h2"]);
    let window = now() / 10_000 * 10_000 - 100_000;
    log(&network, "d1", &[("t1", window, 1.0)]);
    for (round, time) in [(1, window + 10), (2, window + 20)] {
        log(&network, "d1", &[("t1", time, 2.0)]);
        let (before, values) = state(&network);
        assert_eq!(values, [2.0, 0.0]);
        set(&relays, Flow::Cut);
        let lost = log(&network, "d1", &[("t1", time + 1, 50.0)]);
        network.wipe("d1");
        set(&relays, Flow::Open);
        network.restart("d1");
        network.await_ready("d1");

        let (after, values) = state(&network);
        assert!((before["covered_to"].as_i64()..Some(lost)).contains(&after["reset_at"].as_i64()), "{after}");
        assert_eq!((&after["readings"], values), (&json!(3 * round - 1), [2.0, 0.0]));
        let receipt = post(&network, "d1", &[("t1", time, 2.0), ("t1", time - 1, 1.0), ("t1", time + 1, 7.0)]);
        assert_eq!((&receipt["accepted"], &receipt["duplicate"]), (&json!(2), &json!(1)), "{receipt}");
        assert_eq!(state(&network).1, [7.0, 0.0]);
    }
    assert_eq!(settled(&network, "readings", window, now()), Some(7.0));
    assert_eq!(post(&network, "d1", &[("door1", window - 10_000, 1.0)])["accepted"], 1);
    assert_eq!(state(&network).0["readings"], 8);
}

#[test]
fn an_old_copy_counts_nothing_twice_even_if_it_logs_before_it_connects() {
    let mut network = start(DEPOTS, SENSORS, &format!("{QUERIES}{FIRSTS}"));
    let relays = network.relay("d1", ["h1", "h2"]);
    let (window, data, copy) =
        (now() / 10_000 * 10_000 - 100_000, network.node("d1").data.clone(), network.path("copy"));
    log(&network, "d1", &[("t1", window, 1.0)]);
    succeeded(Command::new("cp").arg("-r").args([&data, &copy]).output().unwrap());
    let counted = log(&network, "d1", &[("t1", window + 1, 2.0), ("t1", window + 2, 3.0)]);
    let (before, _) = state(&network);

    set(&relays, Flow::Cut);
    network.wipe("d1");
    fs::rename(copy, &data).unwrap();
    network.restart("d1");
    network.await_ready("d1");
    // As many readings as were lost, so that their number alone does not give the old copy away.
    let own = log(&network, "d1", &[("t1", window + 2, 3.0), ("t1", window + 3, 4.0)]);
    set(&relays, Flow::Open);

    let (after, values) = state(&network);
    assert!(after["reset_at"].as_i64() >= before["covered_to"].as_i64(), "{after}");
    assert_eq!((&after["readings"], values), (&json!(4), [4.0, 0.0]));
    assert_eq!(settled(&network, "readings", window, now()), Some(4.0));

    // The log shows each reading once, where it counts.
    assert_eq!(after["lost"], json!([]));
    let dump =
        succeeded(Command::new(env!("CARGO_BIN_EXE_tiertrack")).args(["log", "dump"]).arg(data).output().unwrap());
    let expected = [(counted, 1), (counted, 2), (own, 3)].map(|(at, n)| format!("{at},t1,{},{}", window + n, n + 1));
    assert_eq!(Vec::from_iter(dump.lines().skip(2)), expected);
}

#[test]
fn a_rebuilt_depot_exports_what_had_counted_and_gives_receipts_that_its_source_bears_out() {
    let (mut network, time) = (Network::start(), now() - 5000);
    let first = post(&network, "d1", &[("t1", time, 1.0), ("t1", time + 1, 2.0)]);
    covering(&network, now());
    let export =
        |network: &Network| std::io::read_to_string(network.api("d1").stream("/api/v1/readings").unwrap()).unwrap();
    let before = export(&network);
    network.wipe("d1");
    network.restart("d1");
    network.await_ready("d1");
    assert_eq!((export(&network), before.lines().count()), (before.clone(), 3));

    let again = post(&network, "d1", &[("t1", time, 1.0), ("t1", time + 1, 9.0)]);
    assert_eq!((&again["duplicate"], list(&again["rejected"]).len()), (&json!(1), 1), "{again}");
    let snapshot = covering(&network, now());
    let d1 = source(&snapshot, "d1");
    assert!(again["log"] != first["log"] && again["log"] == d1["log"], "{again}, {d1}");
    assert!(again["through"].as_i64() <= d1["covered_to"].as_i64());
}

#[test]
fn a_depot_and_its_hub_may_lose_their_disks_together() {
    let mut network = start(DEPOTS, SENSORS, &format!("{QUERIES}{FIRSTS}"));
    network.log("d1", "t1", 1.0);
    network.log("d2", "t2", 20.0);
    state(&network);
    network.kill("d2");
    ["h1", "d1"].into_iter().for_each(|name| network.wipe(name));
    ["h1", "d1", "d2"].into_iter().for_each(|name| network.restart(name));
    network.await_ready("d1");
    network.log("d1", "t1", 300.0);
    let (d1, values) = state(&network);
    assert_eq!((&d1["readings"], d1["reset_at"].is_i64(), values), (&json!(2), true, [320.0, 1.0]));
}

#[test]
fn when_every_node_dies_at_once_nothing_is_lost_and_nothing_moves_back() {
    let mut network = Network::start();
    network.log("d1", "t1", 1.0);
    let before = covering(&network, now() + 3000);
    network.log("d3", "t3", 20.0);
    let names: Vec<_> = network.nodes.iter().map(|node| node.name.clone()).collect();
    names.iter().for_each(|name| network.kill(name));
    ["h1", "h2"].into_iter().for_each(|name| network.wipe(name));

    network.restart("r1");
    let alone = eventually("the root answers alone", || network.snapshot());
    assert!(alone["version"].as_u64() >= before["version"].as_u64());
    let covered_to = source(&alone, "d1")["covered_to"].as_i64();
    assert!(covered_to >= source(&before, "d1")["covered_to"].as_i64());
    network.restart("d1");
    network.await_ready("d1");
    assert!(Some(network.log("d1", "t1", 2.0)) > covered_to);

    ["h1", "h2", "d2", "d3"].into_iter().for_each(|name| network.restart(name));
    let after = covering(&network, now());
    assert_eq!(rows(&after, "total")[0]["value"], 22);
    assert!(list(&after["sources"]).iter().all(|source| source["reset_at"].is_null()));
}
