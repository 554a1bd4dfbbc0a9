//! Readings that come after newer ones.

use std::fs;
use std::path::Path;
use std::thread::{scope, sleep};
use std::time::Duration;

use serde_json::{Value, json};

use super::{covering, list, log, post, rows, settled};
use crate::archive::{QUICK, with_archive};
use crate::common::{DEPOTS, Network, QUERIES, SENSORS, bare_client, eventually, now, succeeded};
use crate::corrections::{applied, await_fleet};

const MINUTE: i64 = 60_000;
const HOUR: i64 = 60 * MINUTE;

const HOURLY: [(&str, &str); 4] = [
    ("openings", "count(*) FROM readings WHERE kind = 'door' AND value = 1 AND previous = 0"),
    ("warm_seconds", "sum(elapsed) FROM readings WHERE kind = 'temperature' AND value > 8"),
    ("mean_after_cold", "avg(value) FROM readings WHERE kind = 'temperature' AND previous < 5"),
    ("max_after_cold", "max(value) FROM readings WHERE kind = 'temperature' AND previous < 5"),
];
const RULES: &str = "[warm]\nwhen = \"value > 8\"\nfor = \"30m\"\n";
const MAPPINGS: &str = "[zigbee]\npreset = 'zigbee2mqtt'\nwebhook = true\n";

/// With the start of an hour that ended long ago.
fn start() -> (Network, i64) {
    start_with("van/open,d1,door\n", &[])
}

fn start_with(more_sensors: &str, options: &[&str]) -> (Network, i64) {
    let query = |(name, sql)| format!("[{name}]\nsql = \"SELECT {sql}\"\nevery = '1h'\nwithin = 0\n");
    let (queries, sensors) = (QUERIES.to_owned() + &HOURLY.map(query).concat(), format!("{SENSORS}{more_sensors}"));
    let files = [
        ("depots.csv", DEPOTS),
        ("sensors.csv", &sensors),
        ("queries.toml", &queries),
        ("rules.toml", RULES),
        ("mappings.toml", MAPPINGS),
    ];
    let write = |folder: &Path| files.iter().for_each(|(name, text)| fs::write(folder.join(name), text).unwrap());
    (Network::start_with(write, &[&QUICK, options].concat()), now() / HOUR * HOUR - 5 * HOUR)
}

/// Once `time` is covered.
fn excursions(network: &Network, time: i64, filter: &str) -> Vec<Value> {
    covering(network, time);
    list(&network.api("r1").get(&format!("/api/v1/excursions?{filter}")).unwrap()["excursions"]).to_vec()
}

fn spans(excursions: &[Value]) -> Value {
    excursions.iter().map(|it| json!([it["start"], it["end"], it["cut"]])).collect()
}

#[test]
fn a_loggers_memory_counts_after_its_live_value_and_so_does_its_excursion() {
    let (network, noon) = start();
    let at = |minute: i64, value| ("t1", noon + minute * MINUTE, value);
    log(&network, "d1", &[at(0, 4.0)]);
    assert_eq!(settled(&network, "warm_seconds", noon, log(&network, "d1", &[at(75, 4.0)])), Some(0.0));
    let memory = [15, 30, 45, 60].map(|minute| at(minute, 14.0));
    let logged_at = log(&network, "d1", &memory);
    assert_eq!(spans(&excursions(&network, logged_at, "")), json!([[noon + 15 * MINUTE, noon + 75 * MINUTE, false]]));
    assert_eq!(settled(&network, "warm_seconds", noon, logged_at), Some(2700.0));
    assert_eq!(network.await_value("total", logged_at), Some(4.0));

    let again = post(&network, "d1", &[memory[1], at(45, 15.0)]);
    assert_eq!((&again["duplicate"], &again["rejected"][0]["index"]), (&json!(1), &json!(1)), "{again}");
    let values = [4.0, 14.0, 14.0, 14.0, 14.0, 4.0];
    for (hours, count) in [(2 * HOUR, 6), (HOUR - 1, 4)] {
        let chart =
            network.api("r1").get(&format!("/api/v1/history?sensor=t1&from={noon}&to={}", noon + hours)).unwrap();
        assert_eq!(
            Vec::from_iter(list(&chart["points"]).iter().map(|it| it["max"].as_f64().unwrap())),
            values[..count]
        );
    }
    let source = network.await_source("d1", "is covered", |it| it["covered_to"].as_i64() >= Some(logged_at));
    assert_eq!(source["readings"], 6);
    network.await_source("d1", "is archived", |it| it["archived_to"].as_i64() >= Some(logged_at));
    let read = |args: &[&str]| succeeded(with_archive(&network, args));
    for csv in [read(&["record", "t1"]), succeeded(network.cli("d1", &["export", "readings", "t1"]))] {
        let column = csv.lines().next().unwrap().split(',').position(|name| name == "value").unwrap();
        let shown = csv.lines().skip(1).map(|line| line.split(',').nth(column).unwrap().parse::<f64>().unwrap());
        assert_eq!(Vec::from_iter(shown), values, "{csv}");
    }
    let [from, to] = [noon, noon + 2 * HOUR].map(tiertrack::utc::rfc3339);
    let report = read(&["report", "--sensor", "t1", "--from", &from, "--to", &to, "--max", "8"]);
    assert!(report.contains(r#"Time above 8</dt><dd class="flag">1 h 0 min"#), "{report}");
}

#[test]
fn late_door_readings_move_an_opening_by_json_line_protocol_and_webhook() {
    let (network, noon) = start();
    let first = log(&network, "d1", &[("van/open", noon, 0.0), ("van/open", noon + HOUR, 1.0)]);
    let openings = |time| [noon, noon + HOUR].map(|start| settled(&network, "openings", start, time).unwrap());
    assert_eq!(openings(first), [0.0, 1.0]);
    assert_eq!(openings(log(&network, "d1", &[("van/open", noon + 30 * MINUTE, 1.0)])), [1.0, 0.0]);
    let send = |path: &str, body: String| {
        let request = bare_client().post(format!("{}{path}", network.node("d1").http)).bearer_auth(&network.token);
        request.body(body).send().unwrap().error_for_status().unwrap();
        now() + 250
    };
    assert_eq!(
        openings(send("/api/v2/write?precision=ms", format!("van/open value=0 {}", noon + 40 * MINUTE))),
        [1.0, 1.0]
    );
    let message = |minute, open| json!({"device": "van", "last_seen": noon + minute * MINUTE, "open": open});
    assert_eq!(
        openings(send("/api/v1/webhooks/zigbee", json!([message(20, 0), message(10, 1)]).to_string())),
        [2.0, 1.0]
    );
}

#[test]
fn a_maximum_that_cannot_take_a_term_back_says_so_until_a_greater_one_comes() {
    let (network, noon) = start();
    // The second window is still open, unless the hour turns just now.
    for base in [noon, (now() - 100) / HOUR * HOUR] {
        let sensor = if base == noon { ("d1", "t1") } else { ("d3", "t3") };
        let row = |readings: &[(i64, f64)]| {
            let batch = Vec::from_iter(readings.iter().map(|&(after, value)| (sensor.1, base + after, value)));
            covering(&network, log(&network, sensor.0, &batch));
            let answers = network.api("r1").get(&format!("/api/v1/answers?query=max_after_cold&from={base}")).unwrap();
            rows(&answers, "max_after_cold")[0].clone()
        };
        let shown = |row: Value| json!([row["low"], row["high"], row["superseded"]]);
        assert_eq!(shown(row(&[(0, 4.0), (20, 9.0)])), json!([9, 9, null]));
        let superseded = row(&[(10, 6.0)]);
        assert_eq!((&superseded["settled"].clone(), shown(superseded)), (&json!(false), json!([null, 9, true])));
        assert!(base != noon || settled(&network, "mean_after_cold", noon, 0) == Some(6.0));
        assert_eq!(shown(row(&[(5, 9.5)])), json!([9.5, 9.5, null]));
    }
}

#[test]
fn late_readings_withdraw_an_excursion_and_bring_it_back_under_its_id() {
    let (network, noon) = start();
    let send = |readings: &[(i64, f64)]| {
        log(
            &network,
            "d1",
            &Vec::from_iter(readings.iter().map(|&(minute, value)| ("t1", noon + minute * MINUTE, value))),
        )
    };
    let id = excursions(&network, send(&[(100, 9.0), (140, 9.0), (150, 4.0)]), "")[0]["id"].take();
    network
        .api("r1")
        .post(&format!("/api/v1/excursions/{}/acknowledge", id.as_str().unwrap()), &json!({"note": "seen"}))
        .unwrap();
    let through = send(&[(120, 4.0)]);
    let withdrawn = excursions(&network, through, "withdrawn=true");
    assert_eq!(spans(&withdrawn), json!([[noon + 100 * MINUTE, noon + 100 * MINUTE, false]]));
    assert_eq!((&withdrawn[0]["id"], &withdrawn[0]["acknowledged"]["note"]), (&id, &json!("seen")));
    assert_eq!(spans(&excursions(&network, through, "withdrawn=false")), json!([]));
    let listed = excursions(&network, send(&[(10, 12.0)]), &format!("to={}", noon + 20 * MINUTE));
    assert_eq!(spans(&listed), json!([[noon + 10 * MINUTE, noon + 120 * MINUTE, false]]));
    assert_eq!((&listed[0]["withdrawn"], &listed[0]["needs_new_note"]), (&json!(false), &json!(true)));
    assert_eq!(
        (&listed[0]["id"], &listed[0]["max"], &listed[0]["acknowledged"]["note"]),
        (&id, &json!(12.0), &json!("seen"))
    );
}

#[test]
fn an_administrator_can_have_a_depot_recheck_days_of_a_sensors_past() {
    let (network, noon) = start();
    let readings = [(-3000, 9.0), (-2950, 9.0), (-2900, 4.0), (100, 9.0), (140, 9.0), (150, 4.0)];
    let through = log(&network, "d1", &readings.map(|(minute, value)| ("t1", noon + minute * MINUTE, value)));
    let (before, to) = (excursions(&network, through, ""), (noon + 200 * MINUTE).to_string());
    let recheck = |sensor| {
        network.cli("d1", &["excursions", "--json", "recheck", "--sensor", sensor, "--from", "0", "--to", &to])
    };
    let reply: Value = serde_json::from_slice(&recheck("t1").stdout).unwrap();
    assert!(reply["through"].as_i64() > Some(through) && reply["next"].is_null(), "{reply}");
    assert_eq!((before.len(), excursions(&network, reply["through"].as_i64().unwrap(), "")), (2, before));
    assert!(String::from_utf8_lossy(&recheck("t9").stderr).contains("no sensor named t9"));
}

#[test]
fn history_from_before_its_sensor_was_in_the_fleet_is_imported_at_the_roots_and_at_its_depot() {
    let (network, noon) = start();
    for (minute, flag) in [(-3000_i64, "?history=true"), (-4000, "")] {
        let reading = |(after, value): (i64, f64)| json!({"sensor": "t1", "time": noon + (minute + after) * MINUTE, "value": value});
        let batch = [(0, 9.0), (40, 9.0), (50, 4.0)].map(reading);
        let receipt = network.api("d1").post(&format!("/api/v1/readings{flag}"), &json!(batch)).unwrap();
        covering(&network, receipt["through"].as_i64().unwrap());
    }
    for node in ["r1", "d1"] {
        let imported = |filter: &str| {
            let page = network.api(node).get(&format!("/api/v1/excursions?{filter}")).unwrap();
            Value::from_iter(list(&page["excursions"]).iter().map(|it| it["imported"].clone()))
        };
        crate::common::until("only the first is imported", || imported("") == json!([true, false]));
        assert_eq!(imported("acknowledged=false&explained=false"), json!([false]));
    }
}

#[test]
fn neighbours_and_runs_go_on_through_a_relabel_and_latest_waits_for_a_newer_reading() {
    let (network, noon) = start();
    log(&network, "d1", &[("t1", noon + 10 * MINUTE, 9.0), ("t1", noon + 40 * MINUTE, 9.0)]);
    let version = applied(&network, &DEPOTS.replace("d1,h1,north", "d1,h1,west"), SENSORS);
    await_fleet(&network, "d1", version);
    assert_eq!(network.await_value("total", log(&network, "d1", &[("t1", noon + 20 * MINUTE, 9.0)])), Some(0.0));
    let logged_at = log(&network, "d1", &[("t1", noon + 50 * MINUTE, 10.0), ("t1", noon + 55 * MINUTE, 3.0)]);
    assert_eq!(network.await_value("total", logged_at), Some(0.0), "they are newer, but have the old labels");
    assert_eq!(settled(&network, "warm_seconds", noon, logged_at), Some(2400.0));

    let after = now();
    let before = after - 70 * MINUTE;
    let logged_at = log(&network, "d1", &[("t1", before, 9.0), ("t1", after, 10.0), ("t1", after + 1, 3.0)]);
    assert_eq!(network.await_value("total", logged_at), Some(3.0));
    let warm_seconds = eventually("the present hour is covered", || {
        let answers = network.api("r1").get("/api/v1/answers?query=warm_seconds").ok()?;
        let row = list(&answers["answers"][0]["rows"]).iter().find(|it| it["window"] == after / HOUR * HOUR)?;
        (row["covered_to"].as_i64()? >= logged_at).then(|| row["value"].as_f64())
    });
    assert_eq!(warm_seconds, Some(4200.0));
    let runs = json!([[before, after + 1, false], [noon + 10 * MINUTE, noon + 55 * MINUTE, false]]);
    assert_eq!(spans(&excursions(&network, logged_at, "")), runs);
}

/// A reading a minute, in batches of a day. It is warm for the first hour of each day. Only the depots `excused` may be stale meanwhile.
fn send_a_month((network, end): (Network, i64), reorder: impl FnOnce(&mut [(&str, i64, f64)]), excused: &[&str]) {
    let first = end - 30 * 24 * HOUR;
    let value = |minute: i64| if minute % 1440 < 60 { 9.0 } else { 3.0 } + (minute * minute % 17) as f64 / 10.0;
    let mut month = Vec::from_iter((0..30 * 1440).map(|minute| ("t1", first + minute * MINUTE, value(minute))));
    reorder(&mut month);
    covering(&network, network.log("d1", "t1", 4.0));
    scope(|threads| {
        let sender = threads.spawn(|| {
            let logged_at =
                month.chunks(1440).map(|day| (log(&network, "d1", day), sleep(Duration::from_millis(500))).0).max();
            assert_eq!(settled(&network, "warm_seconds", first + 24 * HOUR, logged_at.unwrap()), Some(3600.0));
        });
        while !sender.is_finished() {
            let snapshot = eventually("the root answers", || network.snapshot());
            assert!(
                list(&snapshot["sources"])
                    .iter()
                    .all(|it| it["stale"] == false || excused.iter().any(|name| it["depot"] == *name)),
                "{}",
                snapshot["sources"]
            );
            sleep(Duration::from_millis(100));
        }
    });
    assert_eq!(super::source(&covering(&network, now()), "d1")["readings"], 30 * 1440 + 1);
}

fn shuffle(month: &mut [(&str, i64, f64)]) {
    month
        .sort_by_key(|it| it.1.wrapping_mul(0x1e37_79b9_7f4a_7c15).rotate_left(29).wrapping_mul(0x3f58_476d_1ce4_e5b9));
}

#[test]
fn a_month_that_is_sent_newest_first_makes_no_depot_stale() {
    send_a_month(start(), |month| month.reverse(), &[]);
}

/// All the raw volume of 1,200 sensors is 2% of Coldway's.
#[test]
fn a_month_that_is_shuffled_makes_no_depot_stale_under_coldways_limit() {
    let sensors = String::from_iter((6..1200).map(|no| format!("spare{no},d3,spare\n")));
    send_a_month(start_with(&sensors, &["--tune", "limit=100"]), shuffle, &[]);
}

/// Each batch amends nearly every window of the month, which is far more than the least limit carries in a beat.
#[test]
fn a_month_that_is_shuffled_makes_no_other_depot_stale_under_the_least_limit() {
    send_a_month(start(), shuffle, &["d1"]);
}
