//! Asking for only some of the sources and rows.

use std::fs;

use serde_json::{Value, json};

use crate::common::{Network, Sensors, events, refusal, write_fleet};

const QUERIES: &str = "[by_depot]\nsql = 'SELECT depot, max(value) AS top, count(DISTINCT kind) AS kinds FROM latest GROUP BY depot'\nwithin = 0
[by_region]\nsql = 'SELECT region, count(*) FROM readings GROUP BY region'\nevery = '1d'\nwithin = 0";

fn start() -> (Network, Sensors) {
    let fleet = |folder: &std::path::Path| {
        write_fleet(folder);
        fs::write(folder.join("queries.toml"), QUERIES).unwrap();
    };
    let network = Network::start_with(fleet, &["--no-sensors"]);
    let sensors = Sensors::start(&network);
    (network, sensors)
}

fn column(list: &Value, pointer: &str) -> Value {
    list.as_array().unwrap().iter().map(|it| it.pointer(pointer).unwrap().clone()).collect()
}

#[test]
fn a_view_of_one_depot_has_only_its_source_and_the_rows_that_it_is_in() {
    let (network, sensors) = start();
    let root = network.api("r1");
    let stream = events(root.stream("/api/v1/answers/stream?depot=d1").unwrap());
    sensors.set("t1", 31.5);
    let mut rows = stream.take(60).flat_map(|(_, event)| {
        assert!([json!([]), json!(["d1"])].contains(&column(&event["sources"], "/depot")), "{event}");
        assert!([json!([]), json!(["by_depot"])].contains(&column(&event["answers"], "/query")), "{event}");
        event["answers"][0]["rows"].as_array().cloned().unwrap_or_default()
    });
    let row = rows.find(|row| row["group"]["depot"] != "d1" || row["value"] == 31.5).unwrap();
    let whole = root.get("/api/v1/answers?query=by_depot").unwrap();
    assert_eq!((&row["group"]["depot"], &row["values"]), (&json!("d1"), &whole["answers"][0]["rows"][0]["values"]));

    for windows in ["", "&from=0"] {
        let south = root.get(&format!("/api/v1/answers?depot=d3&query=by_region{windows}")).unwrap();
        assert_eq!(column(&south["sources"], "/depot"), json!(["d3"]));
        assert_eq!(column(&south["answers"][0]["rows"], "/group/region"), json!(["south", "south", "south"]));
    }
    assert_eq!(["depot=d9", "sources=no"].map(|it| refusal(root.get(&format!("/api/v1/answers?{it}")))), [404, 400]);
}

#[test]
fn a_summary_stands_in_for_the_sources_and_they_can_be_found_a_page_at_a_time() {
    let (network, _sensors) = start();
    let root = network.api("r1");
    network.await_source("d2", "is current", |source| source["stale"] == false);
    network.pause("d2");
    let stream = events(root.stream("/api/v1/answers/stream?sources=false&answers=false&summary=true").unwrap());
    let (_, event) = stream
        .take(300)
        .find(|(_, event)| {
            event["summary"]["worst"][0]["depot"] == "d2" && event["summary"]["worst"][0]["stale"] == true
        })
        .unwrap();
    assert_eq!((&event["sources"], &event["answers"]), (&json!([]), &json!([])));
    let homes = ["/hub", "/depots", "/stale"].map(|it| column(&event["summary"]["homes"], it));
    assert_eq!(homes, [json!(["h1", "h2"]), json!([2, 1]), json!([1, 0])]);

    let find = |search: &str| {
        let page = root.get(&format!("/api/v1/sources?{search}")).unwrap();
        json!([column(&page["sources"], "/depot"), page["total"], page["next"]])
    };
    assert_eq!(find("limit=2"), json!([["d1", "d2"], 3, "d2"]));
    assert_eq!(find("limit=2&after=d2"), json!([["d3"], 3, null]));
    assert_eq!(find("home=h1&search=D2"), json!([["d2"], 1, null]));
    assert_eq!(find("depot=d3&depot=d1&depot=d9"), json!([["d1", "d3"], 2, null]));
    assert_eq!(refusal(root.get("/api/v1/sources?limit=5001")), 400);
}

#[test]
fn a_source_counts_the_silent_sensors_that_it_is_not_to_name() {
    let network = Network::start_with(write_fleet, &["--no-sensors"]);
    network.await_source("d1", "has silent sensors", |it| it["silent"].as_object().unwrap().len() > 1);
    let source = |more: &str| {
        network.api("r1").get(&format!("/api/v1/answers?depot=d1{more}")).map(|mut it| it["sources"][0].take())
    };
    let count = |source: &Value| source["silent"].as_object().unwrap().len();
    let [all, one, roomy] = ["", "&most_silent=1", "&most_silent=99"].map(|more| source(more).unwrap());
    assert_eq!((count(&one), &one["more_silent"]), (1, &json!(count(&all) - 1)));
    assert_eq!((&roomy["silent"], &roomy["more_silent"]), (&all["silent"], &Value::Null));
    assert_eq!(refusal(source("&most_silent=-1")), 400);
}
