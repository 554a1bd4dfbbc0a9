//! Requests whose readings have no times, under an `Idempotency-Key`.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use serde_json::{Value, json};

use super::{READINGS, logged, post};
use crate::common::{Network, bare_client, now, until, write_fleet};

fn send(network: &Network, path: &str, key: &str, body: &str) -> (u16, String) {
    let headers = [("authorization", &*format!("Bearer {}", network.token)), ("idempotency-key", key)];
    post(network, path, &headers, body.as_bytes())
}

#[test]
fn a_request_with_a_key_counts_once_on_every_path_and_after_a_restart() {
    let write = |folder: &std::path::Path| {
        write_fleet(folder);
        fs::write(folder.join("mappings.toml"), "m = { webhook = true, values = [{ path = 'c', sensor = 't1' }] }")
            .unwrap();
    };
    let mut network = Network::start_with(write, &["--no-sensors"]);
    let requests = [
        ("/write", "t1 value=1\nt1 value=1", 204),
        (READINGS, r#"[{"sensor": "t1", "value": 2}]"#, 200),
        ("/api/v1/webhooks/m", r#"{"c": 3}"#, 200),
        ("/api/v3/write_lp", "t1 value=4\nnobody value=4", 201),
    ];
    for round in 0..3 {
        for (path, body, status) in requests {
            assert_eq!(send(&network, path, path, body).0, status, "{path} in round {round}");
        }
        assert_eq!(logged(&network).len(), 5);
        if round == 1 {
            network.restart("d1");
            network.await_ready("d1");
        }
    }
    let receipt: Value = serde_json::from_str(&send(&network, READINGS, READINGS, requests[1].1).1).unwrap();
    assert_eq!([&receipt["accepted"], &receipt["duplicate"], &receipt["rejected"]], [&json!(0), &json!(1), &json!([])]);
    assert_eq!(send(&network, "/write", "another", requests[0].1).0, 204);
    assert_eq!(logged(&network).len(), 7);
}

#[test]
fn a_key_is_refused_with_another_body_unless_its_first_was_refused() {
    let network = Network::start();
    let statuses = ["nobody value=1", "t1 value=1", "t1 value=2"].map(|body| send(&network, "/write", "k", body).0);
    assert_eq!((statuses, logged(&network).len()), ([400, 204, 422], 1));
}

#[test]
fn a_key_is_refused_with_another_body_though_either_has_times() {
    let network = Network::start();
    let bodies = ["t1 value=1 1700000000000000000", "t1 value=2", "t1 value=3 1700000001000000000"];
    assert_eq!([0, 0, 1, 2].map(|no| send(&network, "/write", "timed", bodies[no]).0), [204, 204, 422, 422]);
    assert_eq!([1, 2].map(|no| send(&network, "/write", "untimed", bodies[no]).0), [204, 422]);
}

#[test]
fn a_request_that_could_not_be_logged_counts_once_after_others_have_been_logged() {
    for restarts in [false, true] {
        let mut network = Network::start();
        let history =
            Vec::from_iter((0..2000).map(|n| super::reading("door1", 1_700_000_000_000 + n * n, n * n % 977)));
        network.api("d1").post(READINGS, &json!(history)).unwrap();
        network.limit_file_size("d1", Some(1000));
        assert!(send(&network, "/write", "first", "t1 value=1").0 >= 500);
        network.limit_file_size("d1", None);
        if restarts {
            network.restart("d1");
        }
        until("it takes readings", || network.is_ready("d1") || !restarts);
        for key in ["second", "first", "first", "second"] {
            assert_eq!(send(&network, "/write", key, "t1 value=1").0, 204);
        }
        assert_eq!(logged(&network).len(), 2002);
    }
}

/// All send the same value of the same sensor, so a time that is given twice would lose a reading.
#[test]
fn keyed_requests_from_many_senders_count_once_each_while_the_depot_is_killed() {
    let mut network = Network::start();
    let (url, is_over) = (format!("{}/write?p={}", network.node("d1").http, network.token), AtomicBool::new(false));
    let sender = |number: usize| {
        let (client, mut sent) = (bare_client(), 0);
        while !is_over.load(Relaxed) {
            let request = client.post(&url).header("idempotency-key", format!("{number}-{sent}")).body("t1 value=1");
            match request.send().map(|reply| reply.status().as_u16()) {
                Ok(204) => sent += 1,
                Ok(status) if status < 500 => panic!("{status}"),
                _ => thread::sleep(Duration::from_millis(20)),
            }
        }
        let last = || client.post(&url).header("idempotency-key", format!("{number}-{sent}")).body("t1 value=1").send();
        assert_eq!(last().unwrap().status(), 204);
        sent + 1
    };
    let sent: usize = thread::scope(|scope| {
        let senders = Vec::from_iter((0..6).map(|number| scope.spawn(move || sender(number))));
        for round in 0..10 {
            thread::sleep(Duration::from_millis(100 + 7 * round));
            network.restart("d1");
            network.await_ready("d1");
        }
        is_over.store(true, Relaxed);
        senders.into_iter().map(|sender| sender.join().unwrap()).sum()
    });
    assert_eq!(logged(&network).len(), sent);
    network.await_source("d1", "has them covered", |source| source["readings"] == sent);
}

#[test]
fn a_new_disk_knows_a_key_from_over_a_day_ago_once_it_has_that_log() {
    const LATER: i64 = 25 * 3_600_000;
    let mut network = Network::start();
    let deliver =
        |network: &Network, key, line| super::gateways_memory::deliver(network, "d1", "/write", Some(key), line);
    let await_copy = |network: &Network, time| {
        network.await_source("d1", "is copied", |source| source["copied_to"].as_i64() > Some(time));
    };
    assert_eq!(deliver(&network, "old", "t1 value=7"), 204);
    await_copy(&network, now() + 250);
    ["d1", "d2", "d3", "h1", "h2"].into_iter().for_each(|name| network.kill(name));
    network.reboot_with_clock("r1", LATER);
    until("the clock is accepted", || network.cli("r1", &["clock", "accept"]).status.success());
    ["h1", "h2", "d1"].into_iter().for_each(|name| network.restart_with_clock(name, LATER));
    await_copy(&network, now() + LATER);
    assert_eq!(deliver(&network, "new", "door1 value=1"), 204);
    await_copy(&network, now() + LATER + 250);
    network.wipe("d1");
    network.restart_with_clock("d1", LATER);
    network.await_ready("d1");
    until("it has its log", || logged(&network).len() == 2);
    assert_eq!(deliver(&network, "old", "t1 value=7"), 204);
    assert_eq!(logged(&network).len(), 2, "the repeat counts");
}
