//! A depot with a long `stale_after`. Its routine reports are further apart than a test's patience.

use serde_json::json;

use super::{covering, list, log, source, start};
use crate::common::{Network, QUERIES, SENSORS, now, until};
use crate::corrections::applied;

const DEPOTS: &str = "depot,hub,region,stale_after\nd1,h1,north,5m\nd2,h1,north,\nd3,h2,south,\n";

fn await_excursions(network: &Network, open: usize, ended: usize) {
    until("the excursions are listed", || {
        let reply = network.api("r1").get("/api/v1/excursions").unwrap();
        let count = |is_open| list(&reply["excursions"]).iter().filter(|it| it["end"].is_null() == is_open).count();
        (count(true), count(false)) == (open, ended)
    });
}

#[test]
fn a_quiet_depot_takes_a_rule_and_sends_its_excursions_at_once_even_if_its_hub_has_died() {
    let mut network = start(DEPOTS, SENSORS, QUERIES);
    network.api("r1").put("/api/v1/rules/warm", &json!({"when": "value > 8", "for": "5s"})).unwrap();
    let began = now();
    let at = |step: i64, value| ("t1", began + step * 5000, value);
    log(&network, "d1", &[at(0, 9.0), at(1, 9.0)]);
    await_excursions(&network, 1, 0);
    log(&network, "d1", &[at(2, 4.0)]);
    await_excursions(&network, 0, 1);

    network.kill("h1");
    log(&network, "d1", &[at(3, 9.0), at(4, 9.0)]);
    await_excursions(&network, 1, 1);
    network.await_source("d1", "it is current at h2", |it| it["hub"] == "h2" && it["stale"] == false);
}

#[test]
fn a_quiet_depot_is_not_stale_while_it_rests_and_answers_a_drill_down_and_an_edit() {
    let network = start(DEPOTS, SENSORS, QUERIES);
    let snapshot = network.await_snapshot("d1 has rested for over 10 s", |snapshot| {
        source(snapshot, "d1")["covered_to"].as_i64().is_some_and(|to| Some(to + 10_000) < snapshot["time"].as_i64())
    });
    let [d1, d2] = ["d1", "d2"].map(|depot| source(&snapshot, depot));
    assert_eq!(json!([d1["stale"], d1["stale_after"], d2["stale_after"]]), json!([false, 300_000, 10_000]));

    let time = now();
    log(&network, "d1", &[("t1", time, 4.0)]);
    let chart = network.api("r1").get(&format!("/api/v1/history?sensor=t1&from={time}&to={}", time + 1)).unwrap();
    assert_eq!(chart["points"][0]["max"], 4.0);

    applied(&network, &DEPOTS.replace("5m", ""), SENSORS);
    for _ in 0..2 {
        assert_eq!(source(&covering(&network, now() + 1), "d1")["stale_after"], 10_000);
    }
}
