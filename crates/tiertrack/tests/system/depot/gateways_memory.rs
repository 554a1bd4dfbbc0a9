//! What a depot remembers of its gateways' messages, through restarts, moves and lost disks.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};

use super::measurements::{apply_mappings, values};
use super::{logged, post};
use crate::common::{Network, SENSORS, bare_client, eventually, now, succeeded, until, write_fleet};

const MAPPINGS: &str =
    "door = { webhook = true, time = 'at', time_may_repeat = true, values = [{ path = 'v', sensor = 'door1' }] }
    lora = { preset = 'chirpstack', values = [{ path = 'object.t', sensor = 't1' }] }
    any_lora = { preset = 'chirpstack', values = [{ path = 'object.t', sensor = 't1', known_only = true }] }
    any = { webhook = true, values = [{ path = 'v', sensor = 't1', known_only = true }] }
    untimed = { webhook = true, values = [{ path = 'v', sensor = 't1' }] }";

fn start() -> Network {
    let write = |folder: &Path| {
        write_fleet(folder);
        fs::write(folder.join("mappings.toml"), MAPPINGS).unwrap();
    };
    Network::start_with(write, &["--no-sensors"])
}

/// Sends it until the depot has judged it, as a gateway does, and returns the status.
pub fn deliver(network: &Network, depot: &str, path: &str, key: Option<&str>, body: &str) -> u16 {
    eventually("the depot judges the request", || {
        let request = bare_client().post(format!("{}{path}", network.node(depot).http)).bearer_auth(&network.token);
        let request = key.into_iter().fold(request, |request, key| request.header("idempotency-key", key));
        Some(request.body(body.to_owned()).send().ok()?.status().as_u16()).filter(|it| ![401, 503].contains(it))
    })
}

fn write(network: &Network, depot: &str, line: &str) -> u16 {
    deliver(network, depot, "/write", None, line)
}

fn hook(network: &Network, name: &str, message: Value) -> Value {
    eventually("the depot takes it", || network.api("d1").post(&format!("/api/v1/webhooks/{name}"), &message).ok())
}

fn await_copy(network: &Network) {
    let time = now();
    network.await_source("d1", "is copied", |source| source["copied_to"].as_i64() > Some(time));
}

/// Gives `t1` to its temperature, and waits until the roots have that.
fn claim(network: &Network) {
    assert_eq!(write(network, "d1", "temperature,sensor=t1 value=4"), 204);
    await_claim(network, "d1");
    await_copy(network);
}

fn await_claim(network: &Network, depot: &str) {
    let file = network.node(depot).data.join("series");
    eventually("the roots have the claim", || {
        (!fs::read_to_string(&file).ok()?.lines().last()?.contains(r#""told":null"#)).then_some(())
    });
}

fn lose_disk(network: &mut Network) {
    await_copy(network);
    network.wipe("d1");
    network.restart("d1");
}

fn apply_move(network: &Network) {
    fs::write(network.path("fleet/sensors.csv"), SENSORS.replace("t1,d1", "t1,d2")).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
}

fn move_t1_to_d2(network: &Network) {
    let before = network.await_source("d2", "has reported", |source| source["fleet"].is_u64())["fleet"].as_u64();
    apply_move(network);
    network.await_source("d2", "has the fleet", |source| source["fleet"].as_u64() > before);
}

fn humidity_then_temperature(network: &Network, depot: &str) -> [u16; 2] {
    ["humidity,sensor=t1 value=55", "temperature,sensor=t1 value=5"].map(|line| write(network, depot, line))
}

#[test]
fn a_sensor_keeps_its_series_through_a_lost_disk_and_a_move() {
    let mut network = start();
    claim(&network);
    lose_disk(&mut network);
    assert_eq!(humidity_then_temperature(&network, "d1"), [400, 204]);
    move_t1_to_d2(&network);
    assert_eq!(humidity_then_temperature(&network, "d2"), [400, 204]);
}

#[test]
fn a_first_series_that_never_reached_the_roots_raises_an_alarm_when_it_turns_up_and_another_has_its_sensor() {
    let mut network = start();
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    assert_eq!(write(&network, "d1", "temperature,sensor=t1 value=4"), 204);
    network.kill("d1");
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    move_t1_to_d2(&network);
    assert_eq!(write(&network, "d2", "humidity,sensor=t1 value=55"), 204);
    await_claim(&network, "d2");
    network.restart("d1");
    network.await_source("d1", "raises the alarm", |it| it["rejecting"] == json!(["two_measurements"]));
}

#[test]
fn a_moved_sensors_field_counts_at_a_depot_that_had_not_heard_of_the_move() {
    let mut network = start();
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    apply_move(&network);
    assert_eq!(write(&network, "d2", "modbus t2=4,t1=12"), 204);
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    eventually("d2 has the sensor", || (write(&network, "d2", "modbus t1=13") == 204).then_some(()));
    network.await_source("d2", "has the field", |source| source["readings"].as_u64() >= Some(3));
    let time = now();
    let is_settled = |source: &Value| source["covered_to"].as_i64() > Some(time) && source["pending"] == 0;
    assert_eq!(network.await_source("d2", "has settled", is_settled)["readings"], 3, "the field is lost");
}

/// Each way in has a sensor of its own. One round of messages comes before they are added, and one after.
#[test]
fn what_a_depot_took_of_a_new_sensor_before_it_heard_counts_from_when_that_was_added() {
    let mut network = start();
    let mappings = "all = { webhook = true, values = [{ path = '*', sensor = '{key}' }] }
        plc = { measurement = 'plc', values = [{ path = 'fields.*', sensor = '{key}' }] }";
    apply_mappings(&network, mappings);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    let send = |network: &Network, value: &str| {
        let lines = "modbus t1=V,plain=V\nmodbus t1=V,plain=V\nc,sensor=door1 value=V,tagged=V\nplc mapped=V";
        for _ in 0..2 {
            assert_eq!(deliver(network, "d1", "/write", Some(value), &lines.replace('V', value)), 204);
        }
        hook(network, "all", json!({"hooked": value}));
    };
    send(&network, "0");
    let time = now() + 2000;
    eventually("those are well in the past", || (now() > time).then_some(()));
    let names = ["door1/tagged", "hooked", "mapped", "plain"];
    let like = SENSORS.lines().find(|line| line.starts_with("t1,")).unwrap();
    let new = String::from_iter(names.map(|name| like.replacen("t1", name, 1) + "\n"));
    fs::write(network.path("fleet/sensors.csv"), format!("{}\n{new}", SENSORS.trim_end())).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    send(&network, "1");
    for nodes in [&["h1", "h2"][..], &["d1"]] {
        nodes.iter().for_each(|node| network.restart(node));
        let time = now() + 3000;
        network.await_source("d1", "has them", |it| {
            it["readings"].as_u64() >= Some(11) && it["covered_to"].as_i64() > Some(time)
        });
        let mut new =
            Vec::from_iter(values(&network).into_iter().filter(|it| names.iter().any(|name| it.starts_with(name))));
        new.sort();
        assert_eq!(new, ["door1/tagged=1", "hooked=1", "mapped=1", "plain=1", "plain=1"]);
    }
    assert_eq!(write(&network, "d1", "humidity plain=55"), 400, "the kept series has not got its sensor");
}

#[test]
fn a_change_back_under_one_time_counts_after_a_lost_disk() {
    let (mut network, at) = (start(), now());
    for value in [1, 0] {
        assert_eq!(hook(&network, "door", json!({"at": at, "v": value}))["accepted"], 1);
    }
    lose_disk(&mut network);
    for (value, outcome) in [(0, "duplicate"), (1, "accepted"), (1, "duplicate"), (0, "accepted")] {
        assert_eq!(hook(&network, "door", json!({"at": at, "v": value}))[outcome], 1, "{value} is {outcome}");
    }
}

#[test]
fn changes_under_one_time_are_all_kept_while_the_depots_clock_may_be_slow() {
    let mut network = start();
    network.log("d1", "door1", 1.0);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("d1");
    let at = now() + 300_000;
    for value in [1, 0, 0, 1, 2] {
        let receipt = hook(&network, "door", json!({"at": at, "v": value}));
        assert_eq!(receipt["pending"], 1, "{receipt}");
    }
}

#[test]
fn a_frame_that_is_delivered_twice_counts_once_after_a_restart_too() {
    let (mut network, start) = (start(), now() - 3_600_000);
    let accepted = |network: &Network, count: u32, second: i64| {
        let heard = json!([{"nsTime": start + 1000 * second}]);
        let uplink = json!({"rxInfo": heard, "fCnt": count, "fPort": 1, "data": "AAE=", "object": {"t": 4}});
        hook(network, "lora", uplink)["accepted"] == 1
    };
    assert_eq!([(7, 0), (7, 3), (8, 4)].map(|(count, at)| accepted(&network, count, at)), [true, false, true]);
    network.restart("d1");
    assert_eq!([(7, 6), (7, 600)].map(|(count, at)| accepted(&network, count, at)), [false, true]);
    assert_eq!(logged(&network).len(), 3);
}

#[test]
fn a_frame_whose_count_is_left_out_as_zero_counts_once() {
    let (network, start) = (start(), now() - 3_600_000);
    let accepted = [("AAE=", 0), ("AAE=", 400), ("AAI=", 800)].map(|(data, at)| {
        let uplink = json!({"rxInfo": [{"nsTime": start + at}], "fPort": 1, "data": data, "object": {"t": 4}});
        hook(&network, "lora", uplink)["accepted"] == 1
    });
    assert_eq!(accepted, [true, false, true]);
}

#[test]
fn a_request_with_a_key_counts_once_after_a_lost_disk() {
    let mut network = start();
    assert_eq!(deliver(&network, "d1", "/write", Some("k"), "t1 value=1"), 204);
    lose_disk(&mut network);
    assert_eq!(deliver(&network, "d1", "/write", Some("k"), "t1 value=1"), 204);
    await_copy(&network);
    assert_eq!(network.await_source("d1", "is listed", |_| true)["readings"], 1, "the repeat counts");
    assert_eq!(deliver(&network, "d1", "/write", Some("k"), "t1 value=2"), 422);
    assert_eq!(deliver(&network, "d1", "/write", Some("next"), "t1 value=1"), 204);
}

/// The first disk is away while a second reports. When it is back, its readings go through intake again. Then it is lost.
#[test]
fn a_key_goes_with_its_readings_when_they_are_offered_to_another_log() {
    let mut network = start();
    let (data, away) = (network.node("d1").data.clone(), network.path("away"));
    await_copy(&network);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    assert_eq!(deliver(&network, "d1", "/write", Some("first"), "t1 value=1\nt1 value=1"), 204);
    network.kill("d1");
    let copy = |from: &Path, to: &Path| succeeded(Command::new("cp").arg("-aT").args([from, to]).output().unwrap());
    copy(&data, &away);
    network.wipe("d1");
    ["h1", "h2", "d1"].into_iter().for_each(|node| network.restart(node));
    assert_eq!(deliver(&network, "d1", "/write", Some("second"), "t1 value=2"), 204);
    await_copy(&network);
    network.kill("d1");
    fs::remove_dir_all(&data).unwrap();
    copy(&away, &data);
    network.restart("d1");
    network.await_source("d1", "has both disks' readings", |source| source["readings"] == 3);
    assert_eq!(deliver(&network, "d1", "/write", Some("second"), "t1 value=2"), 204);
    lose_disk(&mut network);
    assert_eq!(deliver(&network, "d1", "/write", Some("first"), "t1 value=1\nt1 value=1"), 204);
    await_copy(&network);
    assert_eq!(network.await_source("d1", "is listed", |_| true)["readings"], 3);
}

#[test]
fn a_request_with_a_key_does_not_count_again_at_the_depot_that_its_sensor_has_moved_to() {
    let network = start();
    let send = |depot| deliver(&network, depot, "/api/v1/webhooks/untimed", Some("k"), r#"{"v": 1}"#);
    assert_eq!(send("d1"), 200);
    move_t1_to_d2(&network);
    assert_eq!(readings_once_settled(&network, "d1"), 1);
    assert_eq!(send("d2"), 200);
    assert_eq!(readings_once_settled(&network, "d2"), 0, "the repeat counts");
}

#[test]
fn a_request_with_a_key_counts_once_though_its_mapping_has_since_gained_or_lost_a_time() {
    let network = start();
    let (bearer, body) = (format!("Bearer {}", network.token), json!({"at": now() - 60_000, "v": 1}).to_string());
    let send = |key| {
        let headers = [("authorization", &*bearer), ("idempotency-key", key)];
        assert_eq!(post(&network, "/api/v1/webhooks/untimed", &headers, body.as_bytes()).0, 200);
    };
    send("first");
    apply_mappings(&network, &MAPPINGS.replace("untimed = {", "untimed = { time = 'at',"));
    send("first");
    assert_eq!(values(&network), ["t1=1"]);
    send("second");
    apply_mappings(&network, MAPPINGS);
    send("second");
    assert_eq!(values(&network), ["t1=1"; 2]);
}

pub fn uplink(count: u32, time: i64, value: i64) -> Value {
    json!({"rxInfo": [{"nsTime": time}], "fCnt": count, "fPort": 1, "data": value.to_string(), "object": {"t": value}})
}

#[test]
fn each_frame_counts_of_a_device_whose_count_never_rises() {
    let (network, start) = (start(), now() - 60_000);
    for (no, value) in (0..).zip([1, 0, 1, 1, 0]) {
        assert_eq!(hook(&network, "lora", uplink(0, start + 5000 * no, value))["accepted"], 1, "frame {no}");
    }
}

/// The first frame is heard again 2 s and 3 s later. One of those is sent again after all the rest, and the other only then.
#[test]
fn a_frames_repeat_counts_once_however_many_frames_overtake_it() {
    let (mut network, start) = (start(), now() - 3_600_000);
    let accepted = |network: &Network, count: u32, second: i64| {
        hook(network, "lora", uplink(count, start + 1000 * second, 4))["accepted"] == 1
    };
    assert_eq!([0, 2].map(|second| accepted(&network, 1, second)), [true, false]);
    assert!((2..30).all(|count| accepted(&network, count, 5 * i64::from(count))));
    network.restart("d1");
    assert_eq!([2, 3, 0].map(|second| accepted(&network, 1, second)), [false; 3]);
}

/// How many of a frame's hearings at these seconds count, if the disk is lost before the last.
fn hearings_that_count_across_a_lost_disk(before: &[i64], last: i64) -> usize {
    let (mut network, start) = (start(), now() - 60_000);
    before.iter().for_each(|second| _ = hook(&network, "lora", uplink(7, start + 1000 * second, 4)));
    lose_disk(&mut network);
    hook(&network, "lora", uplink(7, start + 1000 * last, 4));
    logged(&network).len()
}

#[test]
fn a_frames_repeat_counts_once_though_it_is_sent_again_to_a_new_disk() {
    assert_eq!(hearings_that_count_across_a_lost_disk(&[0, 2], 2), 1);
}

#[test]
fn a_frame_counts_once_though_the_disk_is_lost_between_its_hearings() {
    assert_eq!(hearings_that_count_across_a_lost_disk(&[0], 2), 1, "both count");
}

#[test]
fn of_two_lorawan_devices_of_one_name_the_first_has_the_sensor_until_the_fleet_names_the_other() {
    let sensors =
        |sent_by: &str| format!("sensor,depot,kind,Sent by\nt2,d2,door,\nfridge/t,d1,temperature,{sent_by}\n");
    let write = |folder: &Path| {
        write_fleet(folder);
        fs::write(folder.join("sensors.csv"), sensors("")).unwrap();
        fs::write(folder.join("mappings.toml"), "lora = { preset = 'chirpstack' }").unwrap();
    };
    let (mut network, start) = (Network::start_with(write, &["--no-sensors"]), now() - 60_000);
    let mut counts = 1..;
    let mut send = |network: &Network| {
        ["a840410000000001", "a840410000000002"].map(|eui| {
            let count = counts.next().unwrap();
            let mut message = uplink(count, start + count as i64, 4);
            message["deviceInfo"] = json!({"deviceName": "fridge", "devEui": eui});
            hook(network, "lora", message)["rejected"][0]["reason"].as_str().map(String::from)
        })
    };
    let [None, Some(why)] = send(&network) else { panic!("both are taken, or the wrong one") };
    assert!(why.contains("a840410000000001") && why.contains("a840410000000002") && why.contains("sent_by"), "{why}");
    network.await_source("d1", "is rejecting", |source| source["rejecting"].is_array());
    network.restart("d1");
    network.await_ready("d1");
    assert!(matches!(send(&network), [None, Some(_)]));

    // Once the column is empty again, the sensor stays with the device that has come last.
    for sent_by in ["A8:40:41:00:00:00:00:02", ""] {
        fs::write(network.path("fleet/sensors.csv"), sensors(sent_by)).unwrap();
        let said = crate::common::succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
        assert!(said.starts_with("~ change the periods, uploads, ranges or devices of: fridge/t\napplied"), "{said}");
        crate::corrections::await_fleet(&network, "d1", said.split_whitespace().last().unwrap().parse().unwrap());
        assert!(matches!(send(&network), [Some(_), None]));
    }
}

/// Both depots are sent both hearings, as by a broker that they share.
#[test]
fn a_frame_counts_once_though_its_sensor_moves_between_its_hearings() {
    let network = start();
    let hear = |time| {
        let message = uplink(7, time, 4).to_string();
        ["d1", "d2"].map(|depot| deliver(&network, depot, "/api/v1/webhooks/any_lora", None, &message))
    };
    assert_eq!(hear(now() - 1000), [200; 2]);
    // The new depot would take what came just before the move.
    let time = now() + 1000;
    network.await_source("d2", "is past that", |source| source["covered_to"].as_i64() > Some(time));
    move_t1_to_d2(&network);
    assert_eq!(readings_once_settled(&network, "d1"), 1);
    hear(now());
    let counts = ["d1", "d2"].map(|depot| readings_once_settled(&network, depot).as_u64().unwrap());
    assert_eq!(counts.iter().sum::<u64>(), 1, "it counts at both");
}

/// Moves `t1` to `d2` while neither depot can hear, and waits until that has taken effect.
fn move_unheard(network: &mut Network) {
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    apply_move(network);
    let time = now() + 2500;
    eventually("the time of the move has passed", || (now() > time).then_some(()));
}

fn readings_once_settled(network: &Network, depot: &str) -> Value {
    let time = now() + 2000;
    let is_settled = |it: &Value| it["fleet"] == 1 && it["covered_to"].as_i64() > Some(time) && it["pending"] == 0;
    network.await_source(depot, "has settled", is_settled)["readings"].clone()
}

#[test]
fn a_frame_that_is_delivered_twice_counts_once_at_a_depot_that_has_yet_to_hear_of_its_move() {
    let mut network = start();
    move_unheard(&mut network);
    for time in [now(), now() + 50] {
        assert_eq!(deliver(&network, "d2", "/api/v1/webhooks/any_lora", None, &uplink(7, time, 4).to_string()), 200);
    }
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    network.await_source("d2", "has it", |source| source["readings"].as_u64() > Some(0));
    assert_eq!(readings_once_settled(&network, "d2"), 1);
}

/// `d2` keeps a message of a sensor that has been moved there, and is then retired. Returns its source once it has judged that.
fn after_a_move_and_a_retirement_unheard() -> Value {
    let mut network = start();
    move_unheard(&mut network);
    assert_eq!(deliver(&network, "d2", "/api/v1/webhooks/any", None, r#"{"v": 4}"#), 200);
    let others = SENSORS.split_inclusive('\n').filter(|line| !line.starts_with("t1,"));
    fs::write(network.path("fleet/sensors.csv"), String::from_iter(others)).unwrap();
    succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    network.await_source("d2", "has judged it", |it| it["readings"] == 1 || it["rejecting"][0].is_string())
}

#[test]
fn a_kept_message_counts_though_its_sensor_is_retired_in_the_same_outage() {
    assert_eq!(after_a_move_and_a_retirement_unheard()["readings"], 1, "it is rejected");
}

fn inbox(network: &Network) -> PathBuf {
    let files = fs::read_dir(&network.node("d2").data).unwrap().map(|it| it.unwrap());
    files.into_iter().find(|it| it.file_name().to_string_lossy().starts_with("inbox.")).unwrap().path()
}

/// Gives `d2` a message without a time to keep, and `d1` its own reading of that, and one of a later message. Leaves `d1` off.
fn give_both_a_message_unheard(network: &mut Network) {
    move_unheard(network);
    assert_eq!(deliver(network, "d2", "/api/v1/webhooks/any", None, r#"{"v": 4}"#), 200);
    let kept = fs::read_to_string(inbox(network)).unwrap();
    let time: i64 = kept.split(r#""arrival":"#).nth(1).unwrap()[..13].parse().unwrap();
    let own = [(7, 4), (20, 5)].map(|(after, value)| json!({"sensor": "t1", "time": time + after, "value": value}));
    assert_eq!(deliver(network, "d1", "/api/v1/readings", None, &json!(own).to_string()), 200);
    network.kill("d1");
}

#[test]
fn a_kept_message_counts_once_though_its_depot_restarts_before_the_other_passes_its_own_on() {
    let mut network = start();
    give_both_a_message_unheard(&mut network);
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    network.await_source("d2", "has it", |source| source["readings"] == 1);
    ["d2", "d1"].into_iter().for_each(|depot| network.restart(depot));
    network.await_source("d2", "has been passed one", |source| source["readings"].as_u64() > Some(1));
    assert_eq!(["d1", "d2"].map(|depot| readings_once_settled(&network, depot)), [0, 2]);
}

/// The new depot hears first. While its file cannot be read, the kept reading cannot be logged, and the other depot's own wait for that.
#[test]
fn a_kept_message_counts_once_though_the_other_depot_is_first_to_offer_its_own() {
    let mut network = start();
    give_both_a_message_unheard(&mut network);
    let (file, away) = (inbox(&network), network.path("away"));
    fs::rename(&file, &away).and_then(|()| fs::create_dir(&file)).unwrap();
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    until("d2 has heard", || {
        fs::read_to_string(&network.node("d2").log).unwrap().contains("intake cannot use the disk")
    });
    network.restart("d1");
    network.await_source("d1", "has heard", |source| source["fleet"] == 1);
    let time = now() + 3000;
    let source = network.await_source("d1", "has offered them", |source| source["covered_to"].as_i64() > Some(time));
    assert_eq!(source["pending"], 2);
    fs::remove_dir(&file).and_then(|()| fs::rename(&away, &file)).unwrap();
    network.await_source("d2", "has been passed one", |source| source["readings"].as_u64() > Some(1));
    assert_eq!(["d1", "d2"].map(|depot| readings_once_settled(&network, depot)), [0, 2]);
}

#[test]
fn a_message_without_a_time_that_is_posted_to_both_depots_just_before_a_move_counts_once() {
    let network = start();
    assert_eq!(hook(&network, "untimed", json!({"v": 4}))["accepted"], 1);
    let time: i64 = logged(&network)[0].split(',').nth(1).unwrap().parse().unwrap();
    move_t1_to_d2(&network);
    let twin = json!([{"sensor": "t1", "time": time + 7, "value": 4}]);
    assert_eq!(deliver(&network, "d2", "/api/v1/readings", None, &twin.to_string()), 200);
    assert_eq!(["d1", "d2"].map(|depot| readings_once_settled(&network, depot)), [1, 0]);
}

#[test]
fn pending_accept_counts_no_reading_that_an_absent_depot_has_counted() {
    let mut network = start();
    let reading = json!([{"sensor": "t1", "time": now(), "value": 4}]).to_string();
    assert_eq!(deliver(&network, "d1", "/api/v1/readings", None, &reading), 200);
    network.await_source("d1", "has it", |source| source["readings"] == 1);
    network.kill("d1");
    apply_move(&network);
    network.await_source("d2", "has heard", |source| source["fleet"] == 1);
    assert_eq!(deliver(&network, "d2", "/api/v1/readings", None, &reading), 200);
    network.await_source("d2", "keeps it", |source| source["pending"] == 1);
    succeeded(network.cli("r1", &["pending", "accept", "d2"]));
    assert_eq!(readings_once_settled(&network, "d2"), 0, "it counts twice");
}
