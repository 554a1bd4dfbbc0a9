//! Stale depots, silent sensors, and the hub that a depot is shown under.

use std::thread::sleep;
use std::time::Duration;

use serde_json::{Value, json};

use super::{covering, list, log, rows, source, start};
use crate::common::{Flow, Network, Sensors, now};

fn row<'a>(snapshot: &'a Value, region: &str) -> &'a Value {
    rows(snapshot, "warm_units").iter().find(|row| row["group"]["region"] == region).unwrap()
}

fn age(snapshot: &Value, time: &Value) -> i64 {
    snapshot["time"].as_i64().unwrap() - time.as_i64().unwrap()
}

#[test]
fn a_depot_turns_stale_after_six_seconds_and_by_ten_and_only_its_rows_say_so() {
    let network = Network::start();
    let _sensors = Sensors::start(&network);
    covering(&network, now() + 1000);
    network.pause("d3");
    let snapshot = network.await_snapshot("d3 is stale", |snapshot| {
        let d3 = source(snapshot, "d3");
        let (stale, age) = (d3["stale"] == true, age(snapshot, &d3["covered_to"]));
        assert!(if stale { age >= 5750 } else { age <= 10_000 }, "{d3} at an age of {age} ms");
        stale && row(snapshot, "north")["stale_sources"] == 0
    });
    let covered_to = &source(&snapshot, "d3")["covered_to"];
    for row in [row(&snapshot, "south"), &rows(&snapshot, "total")[0]] {
        assert_eq!((&row["stale_sources"], &row["covered_to"]), (&json!(1), covered_to));
    }
    assert!(row(&snapshot, "north")["covered_to"].as_i64() > covered_to.as_i64());

    network.resume("d3");
    network.await_snapshot("no row is stale", |snapshot| rows(snapshot, "total")[0]["stale_sources"] == 0);
}

#[test]
fn a_silent_sensor_is_listed_by_ten_seconds_and_marks_only_the_rows_that_it_can_feed() {
    let network = Network::start();
    let sensors = Sensors::start(&network);
    covering(&network, now() + 1000);
    ["t1", "door3"].into_iter().for_each(|sensor| sensors.silence(sensor));
    covering(&network, now() + 1000);
    let last = network.log("d1", "t1", 4.0);
    let snapshot = network.await_snapshot("10 s have passed", |snapshot| {
        let is_current = list(&snapshot["sources"]).iter().all(|source| source["stale"] == false);
        let d1 = source(snapshot, "d1");
        let just_logged = d1["covered_to"].as_i64().is_some_and(|to| (last..=last + 3000).contains(&to));
        assert!(!just_logged || d1["silent"].get("t1").is_none(), "{d1}");
        is_current && age(snapshot, &json!(last)) > 10_000
    });
    assert_eq!(source(&snapshot, "d1")["silent"], json!({"t1": last}));
    assert!(source(&snapshot, "d3")["silent"]["door3"].is_i64());
    assert_eq!(["north", "south"].map(|region| &row(&snapshot, region)["stale_sources"]), [1, 0]);

    sensors.set("t1", 4.0);
    network.await_source("d1", "has no silent sensor", |source| source["silent"] == json!({}));
}

/// The sensors stop half a second apart, and then all news does. So some were quiet, but too briefly to be listed.
#[test]
fn no_sensor_passes_for_current_after_ten_seconds_however_quiet_it_was_when_its_depot_was_last_heard() {
    const DEPOTS: usize = 12;
    let lines = |line: fn(usize) -> String| (0..DEPOTS).map(line).collect::<String>();
    let network = start(
        &format!("depot,hub\n{}", lines(|n| format!("d{n},h1\n"))),
        &format!("sensor,depot\n{}", lines(|n| format!("s{n},d{n}\n"))),
        "[total]\nsql = 'SELECT sum(value) FROM latest'\nwithin = 0\n",
    );
    let read = |n: usize| log(&network, &format!("d{n}"), &[(&format!("s{n}"), now(), 1.0)]);
    let mut logged: Vec<_> = (0..DEPOTS).map(|n| vec![read(n)]).collect();
    covering(&network, now());
    for stopped in 0..DEPOTS {
        logged.iter_mut().enumerate().skip(stopped).for_each(|(n, times)| times.push(read(n)));
        sleep(Duration::from_millis(500));
    }
    network.pause("h1");

    let is_stale = |snapshot: &Value, n: usize| {
        let depot = source(snapshot, &format!("d{n}"));
        let (stale, covered) = (depot["stale"] == true, age(snapshot, &depot["covered_to"]));
        assert!(if stale { covered >= 5750 } else { covered <= 10_000 }, "{depot} at an age of {covered} ms");
        let last = logged[n].iter().rfind(|&&time| Some(time) <= depot["covered_to"].as_i64());
        let quiet = age(snapshot, &json!(last));
        assert!(stale || quiet <= 10_000 || depot["silent"] != json!({}), "{depot}, whose sensor is {quiet} ms old");
        stale
    };
    network
        .await_snapshot("all are stale", |snapshot| (0..DEPOTS).filter(|&n| is_stale(snapshot, n)).count() == DEPOTS);
}

/// No sensor has read, so a root that had been running would wait over 9 s.
#[test]
fn a_restarted_root_shows_a_depot_as_stale_no_sooner_than_the_others_would() {
    let mut network = Network::start();
    covering(&network, now());
    ["d1", "h1"].into_iter().for_each(|name| network.kill(name));
    network.restart("r1");
    let snapshot = network.await_snapshot("d1 is stale", |it| source(it, "d1")["stale"] == true);
    assert!(age(&snapshot, &source(&snapshot, "d1")["covered_to"]) > 9000, "{snapshot}");
}

#[test]
fn a_sensor_that_never_read_is_listed_with_null() {
    let network = Network::start();
    let later = now() + 10_000;
    let d1 = network.await_source("d1", "has been up for 10 s", |source| source["covered_to"].as_i64() > Some(later));
    assert_eq!(d1["silent"], json!({"t1": null, "door1": null}));
}

#[test]
fn a_depot_moves_to_a_fallback_and_goes_home_by_itself_with_its_labels() {
    let mut network = Network::start();
    let [home] = network.relay("d3", ["h2"]);
    for (flow, hub, value) in [(Flow::Stalled, "h1", 9.0), (Flow::Open, "h2", 10.0)] {
        home.set(flow);
        let logged_at = network.log("d3", "t3", value);
        network
            .await_source("d3", &format!("is under {hub}"), |source| source["hub"] == hub && source["stale"] == false);
        let snapshot = covering(&network, logged_at);
        assert_eq!(["north", "south"].map(|region| &row(&snapshot, region)["value"]), [0, 1]);
        assert_eq!(rows(&snapshot, "total")[0]["value"].as_f64(), Some(value));
    }
    assert_eq!(source(&network.snapshot().unwrap(), "d3")["readings"], 2);
}
