//! The cookbook in docs/queries.md: its own fleet, readings and queries give the answers that it states.

use std::fs;

use serde_json::{Value, json};

use crate::common::{Network, now};
use crate::documents::{blocks, repository};

const DAY: i64 = 86_400_000;

/// A recipe's answer, such as `kent 1, yorkshire 2`, as groups and values.
fn stated(answer: &str) -> Vec<(&str, f64)> {
    let rows = answer.split(", ").map(|row| row.rsplit_once(' ').unwrap_or(("", row)));
    rows.map(|(group, value)| (group, value.parse().unwrap())).collect()
}

#[test]
fn every_recipe_gives_the_answer_that_it_states() {
    let document = fs::read_to_string(repository().join("docs/queries.md")).unwrap();
    let (_, depots) = blocks(&document).next().unwrap();
    let cookbook = blocks(document.split_once("## A cookbook").unwrap().1).map(|(_, text)| text);
    let [sensors, readings, recipes] = cookbook.take(3).collect::<Vec<_>>()[..] else { panic!("a block is missing") };
    let files = [("depots.csv", depots), ("sensors.csv", sensors), ("queries.toml", recipes)];
    let write = |folder: &std::path::Path| files.iter().for_each(|it| fs::write(folder.join(it.0), it.1).unwrap());
    let network = Network::start_with(write, &["--no-sensors"]);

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

    assert_eq!(recipes.split("\n\n").count(), 12);
    for recipe in recipes.split("\n\n") {
        let after = |prefix| recipe.lines().find_map(|line| line.strip_prefix(prefix)).unwrap();
        let (name, expected) = (after("[").trim_end_matches(']'), stated(after("# Answer: ")));
        let answer = list(&snapshot["answers"]).into_iter().find(|answer| answer["query"] == name).unwrap();
        let mut rows = list(&answer["rows"]);
        rows.retain(|row| row["window"].is_null() || row["window"] == yesterday || answer["over"].is_i64());
        assert_eq!(rows.len(), expected.len(), "{answer}");
        for (row, (group, truth)) in rows.iter().zip(expected) {
            let label = row["group"].as_object().unwrap().values().next().map_or("", |it| it.as_str().unwrap());
            let [low, high] = ["low", "high"].map(|end| row[end].as_f64().unwrap());
            let within = after("within = ");
            let percent = || within.trim_matches(['"', '%']).parse::<f64>().unwrap() * truth / 100.0;
            let is_true = low - 1e-6 <= truth && truth <= high + 1e-6;
            let is_narrow = high - low <= 2.0 * within.parse().unwrap_or_else(|_| percent()) + 1e-6;
            assert!(label == group && is_true && is_narrow, "{name} should give {group} {truth}: {row}");
        }
    }
}
