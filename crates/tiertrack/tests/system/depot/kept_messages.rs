//! Messages that a depot takes before it hears that their sensors have been added there.

use std::fs;
use std::path::Path;

use serde_json::json;

use super::gateways_memory::deliver;
use super::logged;
use super::measurements::values;
use crate::common::{DEPOTS, Network, SENSORS, now, succeeded, until, write_fleet};

const MAPPINGS: &str = "all = { webhook = true, values = [{ path = '*', sensor = '{key}' }] }
    named = { webhook = true, values = [{ path = 'v', sensor = 't1' }] }
    list = { webhook = true, time = 'at', time_optional = true, values = [{ path = '*', sensor = '{key}' }] }
    door = { webhook = true, time = 'at', time_may_repeat = true, values = [{ path = '*', sensor = '{key}' }] }
    both = { webhook = true, values = [{ path = 'v', sensor = 't1' }, { path = '*', sensor = '{key}' }] }
    plc = { measurement = 'plc', values = [{ path = 'fields.*', sensor = '{key}' }] }";
const QUERIES: &str = "kinds = { sql = 'SELECT kind, count(*) FROM readings GROUP BY kind', every = '1d', within = 0 }";

fn start_cut_off() -> Network {
    let write = |folder: &Path| {
        write_fleet(folder);
        fs::write(folder.join("mappings.toml"), MAPPINGS).unwrap();
        fs::write(folder.join("queries.toml"), QUERIES).unwrap();
    };
    let mut network = Network::start_with(write, &["--no-sensors"]);
    network.await_source("d1", "has reported", |source| source["fleet"].is_u64());
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network
}

fn heal(network: &mut Network) {
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
}

fn apply(network: &Network, files: &[(&str, &str)]) {
    files.iter().for_each(|(name, text)| fs::write(network.path("fleet").join(name), text).unwrap());
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
}

fn with(names: &[&str]) -> String {
    names.iter().fold(SENSORS.to_owned(), |all, name| all + name + ",d1,new\n")
}

fn hook(network: &Network, name: &str, body: &str) {
    assert_eq!(deliver(network, "d1", &format!("/api/v1/webhooks/{name}"), None, body), 200);
}

/// The kinds that have readings, once so many count in all.
fn await_count(network: &Network, count: usize) -> Vec<String> {
    let rows = |snapshot: &serde_json::Value| snapshot["answers"][0]["rows"].as_array().cloned().unwrap_or_default();
    let snapshot = network.await_snapshot("the kept readings count", |it| {
        rows(it).iter().filter_map(|row| row["value"].as_f64()).sum::<f64>() >= count as f64
    });
    let filled = rows(&snapshot).into_iter().filter(|row| row["value"].as_f64() > Some(0.0));
    filled.map(|row| row["group"]["kind"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_kept_message_is_read_by_the_mapping_that_came_with_its_sensor() {
    let mut network = start_cut_off();
    let mappings = "all = { webhook = true, values = [{ path = '*', sensor = '{key}', fahrenheit = true }] }
        named = { webhook = true, values = [{ path = 'v', sensor = 'renamed' }, { path = 'w', sensor = 'c' }] }
        plc = { measurement = 'plc', values = [{ path = 'fields.*', sensor = '{key}', scale = 2 }] }";
    apply(&network, &[("sensors.csv", &with(&["a", "b", "c", "renamed"])), ("mappings.toml", mappings)]);
    hook(&network, "all", r#"{"a": 39.2}"#);
    hook(&network, "named", r#"{"v": 1, "w": 7}"#);
    assert_eq!(deliver(&network, "d1", "/write", None, "plc b=3"), 204);
    heal(&mut network);
    await_count(&network, 3);
    assert_eq!(values(&network), ["a=4", "b=6", "c=7", "t1=1"]);
}

#[test]
fn a_new_sensors_field_counts_though_it_is_alone_on_its_line_unless_it_was_taken_or_rejected() {
    let mut network = start_cut_off();
    apply(&network, &[("sensors.csv", &with(&["a", "t1/core", "t1/humidity", "door1/open"]))]);
    for (line, status) in [
        ("climate,sensor=t1 value=4", 204),
        ("climate,sensor=t1 core=12", 204),
        ("humidity,sensor=t1 value=55", 400),
        ("door,sensor=door1 open=1", 204),
        ("plc a=1", 204),
    ] {
        assert_eq!(deliver(&network, "d1", "/write", None, line), status, "{line}");
    }
    heal(&mut network);
    await_count(&network, 3);
    assert_eq!(values(&network), ["a=1", "door1=1", "t1/core=12", "t1=4"]);
}

#[test]
fn each_kept_line_of_requests_with_keys_counts_once() {
    let mut network = start_cut_off();
    apply(&network, &[("sensors.csv", &with(&["a"]))]);
    let send = |network: &Network| {
        for key in ["1", "2", "3", "1"] {
            assert_eq!(deliver(network, "d1", "/write", Some(key), &"gw t1=4,a=5\n".repeat(1000)), 204);
        }
    };
    send(&network);
    heal(&mut network);
    await_count(&network, 3001);
    send(&network);
    assert_eq!(logged(&network).len(), 6000);
}

#[test]
fn a_kept_reading_without_a_time_does_not_take_that_of_another_under_its_key() {
    let (mut network, start) = (start_cut_off(), now());
    apply(&network, &[("sensors.csv", &with(&["a"]))]);
    let body = json!([{"at": start - 3_600_000, "t1": 1}, {"a": 2}]).to_string();
    assert_eq!(deliver(&network, "d1", "/api/v1/webhooks/list", Some("k"), &body), 200);
    heal(&mut network);
    await_count(&network, 2);
    let time: i64 = logged(&network)[1].split(',').nth(1).unwrap().parse().unwrap();
    assert!(time > start - 1000, "it is dated {} ms early", start - time);
}

#[test]
fn a_kept_reading_has_the_labels_that_its_sensor_came_with() {
    let mut network = start_cut_off();
    apply(&network, &[("sensors.csv", &with(&["a"]))]);
    hook(&network, "all", r#"{"a": 4}"#);
    apply(&network, &[("sensors.csv", &with(&["a"]).replace("new", "later"))]);
    heal(&mut network);
    assert_eq!(await_count(&network, 1), ["new"]);
}

#[test]
fn a_kept_reading_counts_though_its_depot_is_closed_in_the_same_outage() {
    let mut network = start_cut_off();
    apply(&network, &[("sensors.csv", &with(&["a"]))]);
    hook(&network, "all", r#"{"a": 4}"#);
    let (sensors, depots) = (with(&["a"]).replace(",d1,", ",d2,"), DEPOTS.replace("d1,h1,north\n", ""));
    apply(&network, &[("sensors.csv", &sensors), ("depots.csv", &depots)]);
    network.kill("d1");
    heal(&mut network);
    until("d1 is let go", || network.snapshot().is_some_and(|it| it["retired"][0]["depot"] == "d1"));
    network.restart("d1");
    assert_eq!(await_count(&network, 1), ["new"]);
}

#[test]
fn a_kept_message_is_read_by_the_mapping_that_was_in_force_when_it_came() {
    let mut network = start_cut_off();
    apply(&network, &[("sensors.csv", &with(&["a"]))]);
    hook(&network, "all", r#"{"a": 4}"#);
    let later = now() + 1000;
    until("no clock could put the message after the next change", || now() > later);
    apply(&network, &[("mappings.toml", &MAPPINGS.replace("'{key}'", "'{key}', scale = 2"))]);
    heal(&mut network);
    await_count(&network, 1);
    assert_eq!(values(&network), ["a=4"], "it has the later conversion");
}

/// What has counted, if the webhook's values change while `v` is still read as `t1`.
fn after_a_change_of_paths(path: &str, body: &str) -> Vec<String> {
    let mut network = start_cut_off();
    let mappings = format!("named = {{ webhook = true, values = [{path}, {{ path = 'z', sensor = 'z' }}] }}");
    apply(&network, &[("sensors.csv", &with(&["new", "z"])), ("mappings.toml", &mappings)]);
    hook(&network, "named", body);
    heal(&mut network);
    until("the kept message has been read again", || values(&network).iter().any(|it| it == "z=9"));
    values(&network)
}

#[test]
fn a_kept_reading_counts_once_if_its_sensor_is_renamed_and_converted_at_once() {
    let counted = after_a_change_of_paths("{ path = 'v', sensor = 'new', scale = 2 }", r#"{"v": 1, "z": 9}"#);
    assert_eq!(counted, ["t1=1", "z=9"], "it counts under both names");
}

#[test]
fn a_kept_reading_counts_though_it_equals_that_of_a_sensor_that_gave_way() {
    let counted = after_a_change_of_paths("{ path = 'w', sensor = 'new' }", r#"{"v": 1, "w": 1, "z": 9}"#);
    assert_eq!(counted, ["new=1", "t1=1", "z=9"], "it has been dropped");
}

#[test]
fn a_kept_reading_counts_once_if_its_old_sensor_is_given_another_path() {
    let paths = "{ path = 'v', sensor = 'new' }, { path = 'w', sensor = 't1' }";
    assert_eq!(after_a_change_of_paths(paths, r#"{"v": 1, "w": 2, "z": 9}"#), ["t1=1", "z=9"]);
}

#[test]
fn a_kept_reading_counts_for_each_sensor_that_its_path_is_read_as() {
    let paths = "{ path = 'v', sensor = 'new' }, { path = 'v', sensor = 't1' }";
    assert_eq!(after_a_change_of_paths(paths, r#"{"v": 1, "z": 9}"#), ["new=1", "t1=1", "z=9"]);
}

#[test]
fn a_renamed_value_is_known_by_its_place_in_a_list_or_a_line_and_under_a_wildcard() {
    let mut network = start_cut_off();
    let mappings = "named = { webhook = true, values = [{ path = 'v', sensor = 'a', scale = 2 }, { path = 'w', sensor = 'b' }] }
        both = { webhook = true, values = [{ path = '*', sensor = '{key}' }] }
        gw = { measurement = 'gw', values = [{ path = 'fields.t1', sensor = 'c', scale = 2 }, { path = 'fields.x', sensor = 'z' }] }";
    apply(&network, &[("sensors.csv", &with(&["a", "b", "c", "v", "z"])), ("mappings.toml", mappings)]);
    hook(&network, "named", r#"[{"v": 1}, {"w": 1}]"#);
    hook(&network, "both", r#"{"v": 2}"#);
    assert_eq!(deliver(&network, "d1", "/write", None, "gw t1=3,x=3"), 204);
    heal(&mut network);
    until("the kept messages have been read again", || values(&network).iter().any(|it| it == "z=3"));
    assert_eq!(values(&network), ["b=1", "t1=1", "t1=2", "t1=3", "z=3"]);
}

/// Open and shut under one time, beside whatever `more` has.
fn open_and_shut(network: &Network, at: i64, more: &str) {
    let body = format!(r#"[{{"at": {at}, "a": 1{more}}}, {{"at": {at}, "a": 0}}]"#);
    assert_eq!(deliver(network, "d1", "/api/v1/webhooks/door", Some("k"), &body), 200);
}

#[test]
fn kept_changes_under_one_time_count_once_if_their_request_is_sent_again() {
    for (more, expected) in [("", &["a=0", "a=1"][..]), (r#", "t1": 4"#, &["a=0", "a=1", "t1=4"])] {
        let mut network = start_cut_off();
        apply(&network, &[("sensors.csv", &with(&["a"]))]);
        let at = now();
        (0..2).for_each(|_| open_and_shut(&network, at, more));
        heal(&mut network);
        await_count(&network, expected.len());
        assert_eq!(values(&network), expected);
    }
}

#[test]
fn kept_changes_count_once_though_they_are_sent_again_once_their_sensor_is_known() {
    let mut network = start_cut_off();
    apply(&network, &[("sensors.csv", &with(&["a"]))]);
    let at = now();
    open_and_shut(&network, at, "");
    heal(&mut network);
    await_count(&network, 2);
    open_and_shut(&network, at, "");
    assert_eq!(values(&network), ["a=0", "a=1"], "they count twice");
}

/// Has the sensor `a` read, retires it, and adds it again for another owner.
fn pass_on(network: &Network) {
    hook(network, "all", r#"{"a": 4}"#);
    let later = now() + 1000;
    until("no clock could put the message after the next change", || now() > later);
    apply(network, &[("sensors.csv", SENSORS)]);
    apply(network, &[("sensors.csv", &format!("{SENSORS}a,d1,next\n"))]);
}

#[test]
fn a_kept_reading_counts_for_its_own_owner_though_its_sensor_is_retired_and_added_again() {
    let mut network = start_cut_off();
    apply(&network, &[("sensors.csv", &with(&["a"]))]);
    pass_on(&network);
    let later = now() + 1000;
    until("no clock could put the message before that change", || now() > later);
    hook(&network, "all", r#"{"a": 5}"#);
    heal(&mut network);
    assert_eq!(await_count(&network, 2), ["new", "next"], "it is the next owner's");
    network.restart("d1");
    hook(&network, "all", r#"{"a": 6}"#);
    assert_eq!(values(&network), ["a=4", "a=5", "a=6"]);
}

#[test]
fn a_kept_reading_counts_for_its_own_owner_though_the_next_has_moved_the_sensor_away() {
    let mut network = start_cut_off();
    apply(&network, &[("sensors.csv", &with(&["a"]))]);
    pass_on(&network);
    apply(&network, &[("sensors.csv", &format!("{SENSORS}a,d2,next\n"))]);
    heal(&mut network);
    assert_eq!(await_count(&network, 1), ["new"], "it is the next owner's");
}

#[test]
fn a_kept_reading_stays_though_its_sensor_is_added_and_moved_away() {
    let mut network = start_cut_off();
    apply(&network, &[("sensors.csv", &with(&["a"]))]);
    hook(&network, "all", r#"{"a": 4}"#);
    let later = now() + 1000;
    until("no clock could put the message after the next change", || now() > later);
    apply(&network, &[("sensors.csv", &format!("{SENSORS}a,d2,next\n"))]);
    heal(&mut network);
    assert_eq!(await_count(&network, 1), ["new"], "it has gone with its sensor");
}
