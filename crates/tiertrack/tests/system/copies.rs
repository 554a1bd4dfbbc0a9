//! A depot's disk is imaged and the image is switched on, and roots are founded again under running hubs.

use std::process::Command;

use serde_json::{Value, json};

use crate::common::{Network, eventually, now, succeeded, until};

/// Images the disk of `d1`, for a node named `copy` that differs from it only in its folder and the port of its API.
fn image(network: &mut Network) {
    let mut copy = network.node("d1").clone();
    let (data, port) = (network.path("copy"), crate::common::free_address());
    network.pause("d1");
    succeeded(Command::new("cp").arg("-r").args([&copy.data, &data]).output().unwrap());
    network.resume("d1");
    for (option, value) in [("--data", data.display().to_string()), ("--http", port.to_string())] {
        let at = copy.command.iter().position(|word| word == option).unwrap();
        copy.command[at + 1] = value;
    }
    (copy.name, copy.pid, copy.http, copy.data) = ("copy".into(), None, format!("http://{port}"), data);
    copy.log.set_file_name("copy.log");
    network.nodes.push(copy);
}

fn await_alarm(network: &Network) {
    until("the copy has raised an alarm", || {
        let Ok(alarms) = network.api("r1").get("/api/v1/alarms") else { return false };
        alarms["active"].as_array().unwrap().iter().any(|alarm| alarm["kind"] == "copied" && alarm["depot"] == "d1")
    });
}

/// Logs a reading at `d1`, and returns its source once that is covered.
fn log_and_cover(network: &Network, value: f64) -> Value {
    let logged_at = network.log("d1", "t1", value);
    network.await_source("d1", "is covered", |source| source["covered_to"].as_i64() >= Some(logged_at))
}

#[test]
fn an_old_image_and_the_original_take_turns_and_what_either_is_sent_counts_once() {
    let mut network = Network::start();
    log_and_cover(&network, 1.0);
    image(&mut network);
    log_and_cover(&network, 2.0);
    network.restart("copy");
    let source = log_and_cover(&network, 3.0);
    await_alarm(&network);
    assert_eq!((&source["readings"], &source["reset_at"]), (&json!(3), &Value::Null));

    // Both are sent one reading, and each one of its own.
    let time = now();
    let receipts = [("copy", time + 1), ("d1", time + 2)].map(|(node, own)| {
        let batch = json!([{"sensor": "t1", "time": time, "value": 9}, {"sensor": "t1", "time": own, "value": 4}]);
        (node, eventually("it has taken the batch", || network.api(node).post("/api/v1/readings", &batch).ok()))
    });
    // The copy's first turn may have begun with the alarm, so only the receipts tell whose it is.
    let holder = |source: &Value| {
        let is_covered =
            |it: &Value| it["log"] == source["log"] && it["through"].as_i64() <= source["covered_to"].as_i64();
        receipts.iter().find(|(_, receipt)| is_covered(receipt)).map(|(node, _)| *node)
    };
    let source = network.await_source("d1", "has counted the holder's", |it| holder(it).is_some());
    assert_eq!(source["readings"], 5);
    // A turn lasts a minute, unless the holder falls silent.
    network.pause(holder(&source).unwrap());
    network.await_source("d1", "has counted the other's", |it| it["readings"] == 6 && !it["reset_at"].is_null());
    network.kill("copy");
    network.restart("d1");
    network.await_ready("d1");
    // It is ready before it has heard that it must rebase, and gives 503 while it does.
    let ready_at = now();
    network.await_source("d1", "has reported again", |it| it["covered_to"].as_i64() > Some(ready_at + 1000));
    let source = log_and_cover(&network, 5.0);
    assert_eq!((&source["readings"], &source["lost"], &source["broke_at"]), (&json!(7), &json!([]), &Value::Null));
}

/// Its log matches the root's cursor, so only its process id gives it away.
#[test]
fn an_image_that_is_up_to_date_and_is_sent_nothing_displaces_nobody_from_another_hub() {
    let mut network = Network::start();
    log_and_cover(&network, 1.0);
    image(&mut network);
    let command = &mut network.node_mut("copy").command;
    let home = command.iter().position(|word| word == "--hub").unwrap();
    assert!(command.drain(home..home + 2).any(|word| word.starts_with("h1=")));
    network.restart("copy");
    await_alarm(&network);

    let source = log_and_cover(&network, 2.0);
    assert_eq!((&source["readings"], &source["reset_at"], &source["hub"]), (&json!(2), &Value::Null, &json!("h1")));
}

/// A hub's clock starts at a minute, so one that still counted in the old beats would be mute for longer than the wait.
#[test]
fn hubs_report_to_roots_that_are_founded_again_with_a_longer_beat() {
    let mut network = Network::start();
    log_and_cover(&network, 1.0);
    network.wipe("r1");
    network.node_mut("r1").command.extend(["--trust-disk", "--tune", "beat=4000"].map(String::from));
    network.restart("r1");
    // The first reports follow the adoption, and not the beat.
    let first = log_and_cover(&network, 2.0)["covered_to"].as_i64().unwrap();
    let last =
        network.await_source("d1", "is covered on the beat", |it| it["covered_to"].as_i64() > Some(first + 12_000));
    assert_eq!(last["readings"], 2);
}
