//! Sensors that pass from customer to customer. The fraction of each value says whose it is.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use serde_json::{Value, json};
use tiertrack::client::Client;

use crate::common::{Flow, Network, events, eventually, now, refusal, succeeded, until};
use crate::on_site::await_excursion;
use crate::reader::Reader;

const CUSTOMERS: [(&str, f64); 3] = [("acme", 0.125), ("bolt", 0.375), ("cask", 0.625)];
const QUERIES: &str = r#"
    [newest]
    sql = "SELECT customer, max(value) FROM latest GROUP BY customer"
    within = 0
    alarm = { above = 8 }
    [peak]
    sql = "SELECT customer, max(value) FROM readings GROUP BY customer"
    every = "1h"
    within = 0
"#;

/// Sensor `sN` is at `d1`, and belongs to the customer at place N.
fn write_fleet(folder: &Path, owners: &[usize]) {
    let rows = owners.iter().enumerate().map(|(no, &owner)| format!("s{no},d1,{}\n", CUSTOMERS[owner].0));
    let sensors = format!("sensor,depot,customer\n{}", String::from_iter(rows));
    let rules = "[warm]\nwhen = 'value > 8'\nfor = '5s'";
    fs::create_dir_all(folder).unwrap();
    for (name, text) in [
        ("depots.csv", "depot,hub\nd1,h1\n"),
        ("sensors.csv", &sensors),
        ("queries.toml", QUERIES),
        ("rules.toml", rules),
    ] {
        fs::write(folder.join(name), text).unwrap();
    }
}

struct Warehouse {
    network: Network,
    tokens: [String; 3],
}

impl Warehouse {
    fn open(owners: &[usize]) -> Warehouse {
        let network =
            Network::start_with(|folder| write_fleet(folder, owners), &["--no-sensors", "--tune", "archive=2"]);
        let tokens = CUSTOMERS.map(|(name, _)| {
            let command = ["token", "create", name, "--role", "acknowledge", "--only", &format!("customer={name}")];
            succeeded(network.cli("r1", &command)).trim().to_owned()
        });
        let warehouse = Warehouse { network, tokens };
        until("the depot has the tokens", || warehouse.client("d1", 2).get("/api/v1/sensors").is_ok());
        warehouse
    }

    fn client(&self, node: &str, customer: usize) -> Client {
        Client::new(&self.network.node(node).http, &self.tokens[customer])
    }

    /// Waits until the depot has answered, if the question is for it.
    fn get(&self, node: &str, customer: usize, path: &str) -> Value {
        let client = self.client(node, customer);
        eventually(path, || client.get(&format!("/api/v1/{path}")).ok().filter(|it| it["unreachable"][0].is_null()))
    }

    fn hand_over(&self, owners: &[usize]) {
        let folder = self.network.path("changed");
        write_fleet(&folder, owners);
        succeeded(self.network.cli("r1", &["fleet", "apply", folder.to_str().unwrap(), "--yes"]));
    }

    fn await_heard(&self, owners: &[usize]) {
        let is_new = |it: &Value| {
            let no: usize = it["sensor"].as_str().unwrap()[1..].parse().unwrap();
            it["labels"]["customer"] == CUSTOMERS[owners[no]].0
        };
        let depot = self.network.api("d1");
        until("the depot has heard", || {
            depot.get("/api/v1/sensors").is_ok_and(|it| it["sensors"].as_array().unwrap().iter().all(is_new))
        });
    }

    /// Returns the log time.
    fn send(&self, sensor: usize, readings: &[(i64, f64)]) -> i64 {
        let batch =
            readings.iter().map(|(time, value)| json!({"sensor": format!("s{sensor}"), "time": time, "value": value}));
        let receipt = self.network.api("d1").post("/api/v1/readings", &Value::from_iter(batch)).unwrap();
        receipt["through"].as_i64().unwrap()
    }

    fn await_source(&self, reach: &str, time: i64) {
        self.network.await_source("d1", reach, |it| it[reach].as_i64() >= Some(time));
    }
}

/// The customers whose values are in a reply.
fn owners_in(reply: &Value) -> BTreeSet<usize> {
    match reply {
        Value::Array(items) => items.iter().flat_map(owners_in).collect(),
        Value::Object(fields) => fields.values().flat_map(owners_in).collect(),
        other => CUSTOMERS.iter().position(|it| other.as_f64().map(f64::fract) == Some(it.1)).into_iter().collect(),
    }
}

/// Fails if a customer is shown another's value. Returns the routes that show any customer its own.
fn look_around(warehouse: &mut Warehouse, nodes: &[&str]) -> BTreeSet<String> {
    let mut served = BTreeSet::new();
    for (customer, (name, _)) in CUSTOMERS.into_iter().enumerate() {
        let row = format!("query=newest&group=%7B%22customer%22:%22{name}%22%7D");
        let mut paths = Vec::from(["excursions", "latest?depot=d1", "answers", "alarms", "sensors"].map(String::from));
        paths.extend([format!("units?{row}"), format!("trend?{row}")]);
        paths.extend((3..5).map(|no| format!("history?sensor=s{no}")));
        let mut replies = BTreeMap::new();
        for (node, path) in nodes.iter().flat_map(|node| paths.iter().map(move |path| (node, path))) {
            let reply = warehouse.client(node, customer).get(&format!("/api/v1/{path}"));
            replies.extend(reply.ok().map(|it| (format!("{node} {path}"), it)));
        }
        let stream = warehouse.client("r1", customer).stream("/api/v1/answers/stream");
        replies.extend(stream.ok().and_then(|it| events(it).next()).map(|it| ("r1 stream".into(), it.1)));
        std::mem::swap(&mut warehouse.network.token, &mut warehouse.tokens[customer]);
        let export = succeeded(warehouse.network.cli("r1", &["excursions", "export"]));
        std::mem::swap(&mut warehouse.network.token, &mut warehouse.tokens[customer]);
        replies.insert("export".into(), export.split(',').filter_map(|it| it.parse::<f64>().ok()).collect());
        for (route, reply) in replies {
            let owners = owners_in(&reply);
            assert!(owners.iter().all(|&it| it == customer), "{route} shows {name} another's value: {reply}");
            served.extend(owners.first().and(route.split('?').next()).map(String::from));
        }
    }
    served
}

/// Fails if the reader shows a customer another's value, or keeps any of its own from it.
fn read_the_archive(warehouse: &Warehouse, sent: &[(usize, usize, f64)], period: [i64; 2]) {
    let ([from, to], all) = (period.map(|it| it.to_string()), Reader::of(&warehouse.network));
    let numbers =
        |text: &str| Vec::from_iter(text.split([',', '\n', '<', '>', ' ']).filter_map(|it| it.parse::<f64>().ok()));
    for (customer, token) in warehouse.tokens.iter().enumerate() {
        let reader = all.with(token);
        let get = |route: &str, subject: (&str, &str)| {
            reader.text(route, &[subject, ("from", &from), ("to", &to), ("partial", "true")])
        };
        let own = |sensor: Option<usize>| {
            Vec::from_iter(
                sent.iter().filter(|it| it.1 == customer && sensor.is_none_or(|no| no == it.0)).map(|it| it.2),
            )
        };
        let mut replies = vec![get("report", ("depot", "d1"))];
        for (no, sensor) in (0..5).map(|no| (no, format!("s{no}"))) {
            if own(Some(no)).is_empty() {
                let status = |route| reader.get(route, &[("sensor", &sensor), ("from", &from)]).status();
                assert_eq!(["record", "report"].map(status), [404; 2], "{sensor}");
                continue;
            }
            let get = |route| reader.text(route, &[("sensor", &sensor), ("from", &from), ("partial", "true")]);
            let (mut found, mut expected) = (numbers(&get("record")), own(Some(no)));
            found.sort_by(f64::total_cmp);
            expected.sort_by(f64::total_cmp);
            assert_eq!(found, expected, "{sensor}");
            replies.push(get("report"));
        }
        let total = numbers(&get("ask", ("sql", "SELECT count(*), sum(value) FROM readings")));
        assert_eq!(total, [own(None).len() as f64, own(None).iter().sum()]);
        let questions = [
            "SELECT sensor, min(value), max(value), min(previous), max(previous) FROM readings GROUP BY sensor",
            "SELECT customer, min(previous), max(value) FROM readings WHERE customer = 'acme' OR customer <> 'acme' GROUP BY customer",
            "SELECT max(value) FROM readings WHERE customer = 'bolt'",
        ];
        replies.extend(questions.map(|sql| get("ask", ("sql", sql))));
        for (other, (_, fraction)) in CUSTOMERS.into_iter().enumerate().filter(|it| it.0 != customer) {
            let probe = format!(
                "SELECT count(*) FROM readings WHERE {}",
                Vec::from_iter((4..30).map(|it| format!("previous = {}", f64::from(it) + fraction))).join(" OR ")
            );
            assert_eq!(numbers(&get("ask", ("sql", &probe))), [0.0], "{customer} finds a value of {other}");
        }
        for reply in replies {
            assert!(
                owners_in(&numbers(&reply).into()).iter().all(|&it| it == customer),
                "{customer} is shown another's value: {reply}"
            );
        }
    }
}

/// The first three sensors stay with their customers, and the other two change hands in each round.
fn hand_round(seed: u64) {
    let (mut rng, mut owners) = (fastrand::Rng::with_seed(seed), [0, 1, 2, 0, 1]);
    let mut warehouse = Warehouse::open(&owners);
    let ([uplink], mut served, mut logged_at) = (warehouse.network.relay("d1", ["h1"]), BTreeSet::new(), 0);
    let (began, mut values, first_owners, mut lasts) = (now(), Vec::new(), owners, [None; 5]);
    // Late readings come too: two from the time of each sensor's first owner, and one from that of its last reading.
    let mut read = |warehouse: &Warehouse, rng: &mut fastrand::Rng, owners: [usize; 5]| {
        let sent = owners.into_iter().enumerate().map(|(sensor, owner)| {
            let (present, late, first) = (now(), began - rng.i64(10_000..600_000), first_owners[sensor]);
            let before_last = lasts[sensor].replace((present - 1, owner));
            let mut read = |(time, owner): (i64, usize)| {
                let value = f64::from(rng.i32(4..30)) + CUSTOMERS[owner].1;
                values.push((sensor, owner, value));
                (time, value)
            };
            let times = [(late - 6000, first), (late, first), (present, owner)].into_iter().chain(before_last);
            let readings = Vec::from_iter(times.map(&mut read));
            warehouse.send(sensor, &readings)
        });
        sent.max().unwrap()
    };
    for round in 0..4 {
        read(&warehouse, &mut rng, owners);
        let (before, is_cut_off) = (owners, round % 2 == 1);
        if is_cut_off {
            uplink.set(Flow::Cut);
        }
        owners[3..].iter_mut().for_each(|owner| *owner = (*owner + rng.usize(1..3)) % 3);
        warehouse.hand_over(&owners);
        if is_cut_off {
            read(&warehouse, &mut rng, before);
            look_around(&mut warehouse, &["d1"]);
            uplink.set(Flow::Open);
        }
        warehouse.await_heard(&owners);
        look_around(&mut warehouse, &["d1"]);
        logged_at = read(&warehouse, &mut rng, owners);
        warehouse.await_source("covered_to", logged_at);
        served.extend(look_around(&mut warehouse, &["r1", "d1"]));
    }
    #[rustfmt::skip]
    let routes = ["d1 excursions", "d1 history", "d1 latest", "export", "r1 answers", "r1 excursions", "r1 history", "r1 latest", "r1 stream", "r1 units"];
    until("each route has shown some customer its own", || {
        served.extend(look_around(&mut warehouse, &["r1", "d1"]));
        routes.iter().all(|&it| served.contains(it))
    });
    warehouse.await_source("archived_to", logged_at);
    read_the_archive(&warehouse, &values, [began - 700_000, now()]);
    warehouse.network.kill("d1");
    until("the archive gives a history", || look_around(&mut warehouse, &["r1"]).contains("r1 history"));
}

#[test]
fn no_route_stream_or_export_shows_anothers_value_while_sensors_are_handed_round() {
    std::thread::scope(|threads| (1..=2).for_each(|seed| _ = threads.spawn(move || hand_round(seed))));
}

#[test]
fn both_owners_see_a_run_that_spans_them_and_neither_its_values_nor_the_others_notes() {
    let warehouse = Warehouse::open(&[0, 1, 2, 0]);
    let (network, start) = (&warehouse.network, now() - 600_000);
    let earlier = [(0, 9.125), (6000, 9.125), (7000, 4.125), (8000, 15.125), (14_000, 15.125)];
    warehouse.send(3, &earlier.map(|(after, value)| (start + after, value)));
    let id = ["d1", "r1"].map(|node| await_excursion(network, node, "open=true"))[1]["id"].take();
    let note = |node, customer: usize| {
        let request = json!({"ids": [id], "note": format!("{}'s stock", CUSTOMERS[customer].0)});
        warehouse.client(node, customer).post("/api/v1/excursions/acknowledge", &request)
    };
    note("d1", 0).unwrap();
    await_excursion(network, "r1", "acknowledged=true");
    warehouse.hand_over(&[0, 1, 2, 1]);
    warehouse.await_heard(&[0, 1, 2, 1]);
    let latest = warehouse.get("d1", 1, "latest");
    assert_eq!([&latest["units"], &latest["silent"]], [&json!([]), &json!(["s1", "s3"])]);

    for (value, open) in [(77.375, 1), (4.375, 0)] {
        warehouse.await_source("covered_to", warehouse.send(3, &[(now(), value)]));
        for node in ["r1", "d1"] {
            until("the new owner has its count", || warehouse.get(node, 1, "excursions/counts")["open"] == open);
            let [acme, bolt, cask] = [0, 1, 2].map(|it| warehouse.get(node, it, "excursions")["excursions"].take());
            assert_eq!(json!([acme[0]["id"], acme[0]["max"], acme[1]["max"]]), json!([id, null, 9.125]), "{node}");
            assert_eq!(json!([bolt[0]["id"], bolt[0]["min"], bolt[1], cask]), json!([id, null, null, []]), "{node}");
            assert!(acme.to_string().contains("acme's stock") && !bolt.to_string().contains("acme"), "{bolt}");
            assert_eq!([0, 2].map(|it| refusal(note(node, it))), [403, 404]);
            note(node, 1).unwrap();
        }
    }
}

#[test]
fn a_customer_has_its_latest_readings_behind_five_hundred_of_anothers_and_no_count_of_those() {
    let warehouse = Warehouse::open(&[[0; 500].as_slice(), &[1, 2]].concat());
    let batch = (0..=500).map(|no| json!({"sensor": format!("s{no}"), "time": now(), "value": no}));
    warehouse.network.api("d1").post("/api/v1/readings", &Value::from_iter(batch)).unwrap();
    warehouse.network.await_source("d1", "all have counted", |it| it["readings"] == 501);
    let latest = warehouse.get("r1", 1, "latest?depot=d1");
    assert_eq!(
        json!([latest["units"][0]["sensor"], latest["units"][1], latest["truncated"]]),
        json!(["s500", null, false])
    );
    for path in ["answers?summary=true", "sources"] {
        let text = warehouse.get("r1", 1, path).to_string();
        assert!(text.contains("\"d1\"") && !text.contains("\"readings\""), "{text}");
    }
}

#[test]
fn renaming_the_column_gives_a_sensors_owner_none_of_its_past() {
    let warehouse = Warehouse::open(&[0, 1, 2, 0]);
    let (network, start) = (&warehouse.network, now() - 600_000);
    warehouse.send(3, &[(start, 9.125), (start + 6000, 9.125), (start + 7000, 4.125)]);
    await_excursion(network, "r1", "open=false");
    warehouse.hand_over(&[0, 1, 2, 1]);
    ["newest", "peak"]
        .into_iter()
        .for_each(|name| _ = network.api("r1").delete(&format!("/api/v1/queries/{name}")).unwrap());
    let (folder, file) = (network.path("changed"), network.path("changed/sensors.csv"));
    fs::write(folder.join("queries.toml"), "").unwrap();
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("customer", "client")).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", folder.to_str().unwrap(), "--yes"]));
    let token = succeeded(network.cli("r1", &["token", "create", "new", "--role", "view", "--only", "client=bolt"]));
    let listed = Client::new(&network.node("r1").http, token.trim()).get("/api/v1/excursions").unwrap();
    assert_eq!(listed["excursions"], json!([]));
}

/// An image from before the handover takes the first reading, so it is acme's, though it is logged in bolt's time.
#[test]
fn the_archive_keeps_a_reading_under_old_labels_from_the_next_owner() {
    let mut warehouse = Warehouse::open(&[0, 2]);
    let [relay] = warehouse.network.relay("d1", ["h1"]);
    let (data, image) = (warehouse.network.node("d1").data.clone(), warehouse.network.path("image"));
    warehouse.network.kill("d1");
    assert!(std::process::Command::new("cp").arg("-a").args([&data, &image]).status().unwrap().success());
    warehouse.network.restart("d1");
    warehouse.hand_over(&[1, 2]);
    warehouse.await_heard(&[1, 2]);
    let archive_one_of_bolts = |warehouse: &Warehouse| {
        let at = warehouse.send(0, &[(now(), 4.375)]);
        warehouse.network.await_source("d1", "has archived it", |it| it["archived_to"].as_i64() >= Some(at));
    };
    let from = now();
    archive_one_of_bolts(&warehouse);

    relay.set(Flow::Cut);
    warehouse.network.kill("d1");
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&image, &data).unwrap();
    warehouse.network.restart("d1");
    warehouse.await_heard(&[0, 2]);
    warehouse.send(0, &[(now(), 7.125)]);
    relay.set(Flow::Open);
    warehouse.network.await_source("d1", "has counted both", |it| it["readings"] == 2);
    warehouse.await_heard(&[1, 2]);
    archive_one_of_bolts(&warehouse);

    warehouse.network.kill("d1");
    let path = format!("/api/v1/history?sensor=s0&from={from}&to={}&points=1", now());
    let greatest = |client: Client| eventually("a history", || client.get(&path).ok()?["points"][0]["max"].as_f64());
    assert_eq!(greatest(warehouse.network.api("r1")), 7.125);
    assert_eq!(greatest(warehouse.client("r1", 1)), 4.375, "bolt sees a reading of acme's");
}

#[test]
fn a_token_does_not_see_the_former_owners_last_value_through_previous() {
    let warehouse = Warehouse::open(&[0, 0, 1, 2]);
    let query = json!({"sql": "SELECT customer, max(previous) FROM latest GROUP BY customer", "within": 0});
    warehouse.network.api("r1").put("/api/v1/queries/before", &query).unwrap();
    warehouse.send(0, &[(now() - 2000, 7.125)]);
    warehouse.hand_over(&[1, 0, 1, 2]);
    warehouse.await_heard(&[1, 0, 1, 2]);
    let time = now();
    let logged_at = warehouse.send(0, &[(time, 5.375)]);
    warehouse.network.await_value("before", logged_at);
    assert!(!owners_in(&warehouse.get("r1", 1, "answers")).contains(&0), "it is shown the former owner's");
    assert_eq!(warehouse.get("r1", 1, "answers?query=before")["answers"][0]["rows"][0]["value"], Value::Null);
    warehouse.network.await_value("before", warehouse.send(0, &[(time + 1000, 6.375)]));
    assert_eq!(warehouse.get("r1", 1, "answers?query=before")["answers"][0]["rows"][0]["value"], 5.375);
}
