//! The cookbook in docs/cookbook.md: its own fleet, readings and queries give the answers that it states.

use std::fs;

use serde_json::{Value, json};

use crate::archive::{QUICK, await_past, with_archive};
use crate::common::{Network, now, succeeded, until, write_fleet};
use crate::documents::{blocks, repository};

const DAY: i64 = 86_400_000;

/// A recipe's answer, such as `kent 1, yorkshire 2`, as groups and values.
fn stated(answer: &str) -> Vec<(&str, Vec<f64>)> {
    let rows = answer.split(", ").map(|row| row.rsplit_once(' ').unwrap_or(("", row)));
    rows.map(|(group, value)| (group, value.split('/').map(|it| it.parse().unwrap()).collect())).collect()
}

#[test]
fn every_recipe_gives_the_answer_that_it_states() {
    let document = fs::read_to_string(repository().join("docs/cookbook.md")).unwrap();
    let [depots, sensors, readings, recipes, past, its_answer] = Vec::from_iter(blocks(&document).map(|it| it.1))[..]
    else {
        panic!("a block is missing")
    };
    let files = [("depots.csv", depots), ("sensors.csv", sensors), ("queries.toml", recipes)];
    let write = |folder: &std::path::Path| files.iter().for_each(|it| fs::write(folder.join(it.0), it.1).unwrap());
    let network = Network::start_with(write, &QUICK);

    let (yesterday, mut logged_at) = ((now() / DAY - 1) * DAY, 0);
    let mut table = readings.lines().map(str::split_whitespace);
    let minutes = |time: &str| time.split(':').fold(0, |sum, part| sum * 60 + part.parse::<i64>().unwrap());
    let times: Vec<i64> = table.next().unwrap().map(|time| yesterday + minutes(time) * 60_000).collect();
    for mut line in table {
        let sensor = line.next().unwrap();
        let depot = sensors.lines().find_map(|row| row.strip_prefix(sensor)?.split(',').nth(1)).unwrap();
        let reading =
            |(value, time): (&str, _)| json!({"sensor": sensor, "time": time, "value": value.parse::<f64>().unwrap()});
        let receipt = network.api(depot).post("/api/v1/readings", &line.zip(&times).map(reading).collect()).unwrap();
        logged_at = receipt["logged_at"].as_i64().unwrap().max(logged_at);
    }
    let list = |value: &Value| value.as_array().unwrap().clone();
    let snapshot = network.await_snapshot("every row covers the readings", |snapshot| {
        let mut rows = list(&snapshot["answers"]).into_iter().flat_map(|answer| list(&answer["rows"]));
        rows.all(|row| row["covered_to"].as_i64() >= Some(logged_at))
    });

    await_archive(&network, &["leeds", "dover"], logged_at);
    let (from, to) = (yesterday.to_string(), (yesterday + DAY).to_string());
    let of_archive =
        |args: &[&str]| succeeded(with_archive(&network, &[args, &["--from", &from, "--to", &to]].concat()));

    assert_eq!(recipes.split("\n\n").count(), 23);
    for recipe in recipes.split("\n\n") {
        let expected = stated(recipe.lines().find_map(|line| line.strip_prefix("# Answer: ")).unwrap());
        let (name, text) = toml::from_str::<serde_json::Map<_, _>>(recipe).unwrap().into_iter().next().unwrap();
        let answer = list(&snapshot["answers"]).into_iter().find(|answer| answer["query"] == name).unwrap();
        let mut rows = list(&answer["rows"]);
        let window = rows.iter().filter_map(|row| row["window"].as_i64()).filter(|&start| start <= times[0]).max();
        rows.retain(|row| row["window"].as_i64() == window);
        assert_eq!(rows.len(), expected.len(), "{answer}");
        for (row, (group, truths)) in rows.iter().zip(&expected) {
            let label = row["group"].as_object().unwrap().values().next().map_or("", |it| it.as_str().unwrap());
            for (place, &truth) in truths.iter().enumerate() {
                let alias = answer["aliases"][place].as_str();
                let (numbers, within) =
                    alias.map_or((row, &text["within"]), |it| (&row["values"][it], &text["within"][it]));
                let [low, high] = ["low", "high"].map(|end| numbers[end].as_f64().unwrap());
                let percent = || within.as_str().unwrap().trim_end_matches('%').parse::<f64>().unwrap() * truth / 100.0;
                let is_true = low - 1e-6 <= truth && truth <= high + 1e-6;
                let is_narrow = high - low <= 2.0 * within.as_f64().unwrap_or_else(percent) + 1e-6;
                assert!(label == *group && is_true && is_narrow, "{name} should give {group} {truth}: {row}");
            }
        }
        if let Some(every) = text["every"].as_str().filter(|_| text["over"].is_null()) {
            let (sql, zone) = (text["sql"].as_str().unwrap(), text["zone"].as_str().unwrap_or("UTC"));
            let csv = of_archive(&["ask", sql, "--every", every, "--zone", zone]);
            assert_eq!(csv.lines().count(), 1 + expected.len(), "{name}: {csv}");
            for (line, (group, truths)) in csv.lines().skip(1).zip(&expected) {
                let is_true = line
                    .rsplit(',')
                    .zip(truths.iter().rev())
                    .all(|it| (it.0.parse::<f64>().unwrap() - it.1).abs() < 1e-6);
                let start = tiertrack::utc::parse(line.split(',').next().unwrap()).ok();
                assert!(start == window && line.contains(group) && is_true, "{name}: {csv}");
            }
        }
    }
    assert_eq!(of_archive(&["ask", past]).trim_end(), its_answer.trim_end());

    let at = |place: usize| tiertrack::utc::rfc3339(times[place]);
    let found = of_archive(&["rules", "test", "--when", "value > setpoint + 0.5", "--for", "15m"]);
    let runs =
        format!("freezer-2,dover,{0},,-19,-15\nfridge-1,leeds,{0},,7,11\nfridge-2,dover,{0},{1},6,8.5\n", at(1), at(3));
    assert_eq!(found, format!("sensor,depot,start,end,min,max\n{runs}chiller-1,leeds,{},,4,6\n", at(2)));
    let lake = network.path("lake");
    of_archive(&["export", "parquet", lake.to_str().unwrap()]);
    assert!(fs::read(lake.join(&at(0)[..10]).join("part-0.parquet")).unwrap().ends_with(b"PAR1"));
}

fn await_archive(network: &Network, depots: &[&str], logged_at: i64) {
    for depot in depots {
        await_past(network, depot, "archived_to", logged_at);
    }
    let folder = network.folder().network().unwrap().unwrap().archive.unwrap().replace("file://", "") + "/fleet";
    let names = || fs::read_dir(&folder).into_iter().flatten().map(|file| file.unwrap().file_name());
    until("the fleet is archived", || names().any(|name| !name.to_string_lossy().contains('#')));
}

/// The warmest reading of 1 July in UTC was taken on 30 June in Los Angeles.
#[test]
fn a_local_day_is_the_same_as_json_as_csv_from_the_archive_and_filled_in_later() {
    let sql = "SELECT depot, max(value) AS most, count(*) AS readings FROM readings WHERE sensor = 't1' GROUP BY depot";
    let fleet = |folder: &std::path::Path| {
        write_fleet(folder);
        let query = format!("[daily]\nsql = \"{sql}\"\nevery = \"1d\"\nzone = \"America/Los_Angeles\"\nwithin = 1");
        fs::write(folder.join("queries.toml"), query).unwrap();
    };
    let (network, year) =
        (Network::start_with(fleet, &QUICK), tiertrack::utc::rfc3339(now() - 200 * DAY)[..4].to_owned());
    let at = |time: &str| tiertrack::utc::parse(&format!("{year}-07-{time}:00Z")).unwrap();
    let readings =
        [("01T06", 9), ("01T12", 4), ("02T06", 7)].map(|it| json!({"sensor": "t1", "time": at(it.0), "value": it.1}));
    let logged_at =
        network.api("d1").post("/api/v1/readings", &json!(readings)).unwrap()["logged_at"].as_i64().unwrap();
    await_archive(&network, &["d1"], logged_at);

    let path = format!("/api/v1/answers?from={0}&to={0}", at("01T07"));
    let row = network.api("r1").get(&path).unwrap()["answers"][0]["rows"][0].take();
    assert_eq!(
        json!([row["value"], row["values"]["readings"]["low"], row["window_end"], row["settled"]]),
        json!([7, 2, at("02T07"), true])
    );
    let csv = std::io::read_to_string(network.api("r1").stream(&format!("{path}&format=csv")).unwrap()).unwrap();
    let lines = Vec::from_iter(csv.lines().map(|line| Vec::from_iter(line.split(',').take(8)).join(",")));
    let line = |rest: &str| format!("daily,{year}-07-01T07:00:00.000Z,d1,{rest},true");
    assert_eq!(
        lines,
        ["query,window,depot,aggregate,value,low,high,settled".into(), line("most,7,7,7"), line("readings,2,2,2")]
    );
    let (from, to) = (format!("{year}-07-01"), format!("{year}-07-02"));
    let asked = with_archive(
        &network,
        &["ask", sql, "--every", "1d", "--zone", "America/Los_Angeles", "--from", &from, "--to", &to],
    );
    assert_eq!(succeeded(asked), format!("window,depot,most,readings\n{from}T00:00:00.000-07:00,d1,7,2\n"));

    let options = [
        "--sql",
        sql,
        "--within",
        "most=1,readings=5%",
        "--every",
        "1d",
        "--zone",
        "America/Los_Angeles",
        "--from",
        &from,
    ];
    let put = network.cli("r1", &[&["queries", "put", "later"][..], &options].concat());
    assert!(String::from_utf8_lossy(&put.stderr).contains("Filling in its past will take"), "{put:?}");
    assert!(succeeded(put).contains(&format!("starts at {from}T07:00:00.000Z")));
    until("its past is filled in", || {
        let later =
            network.api("r1").get(&format!("{path}&query=later")).unwrap_or_default()["answers"][0]["rows"][0].clone();
        later["settled"] == true && later["values"] == row["values"]
    });
}
