//! What real gateways send, in the shapes that their makers and users describe. Every sample here was written by hand.

use serde_json::{Value, json};
use tiertrack_mapping::{BadReading, Captures, Extraction, Mappings, Route, Site, Unusable, parse_file};

/// 2026-03-10T09:00:00Z.
const T: i64 = 1_773_133_200_000;
const MINUTE: i64 = 60_000;
const SENSORS: [&str; 6] = ["van/temperature", "van/door", "C1:01/temperature", "C1:02/temperature", "28FF", "cellar"];

fn read_at(now: i64, table: &str, topic: &str, message: impl ToString) -> Result<Extraction, Unusable> {
    let definitions = parse_file(&format!("[m]\n{table}"), &|_| true).unwrap();
    read_stored(now, &definitions[0].text, topic, message)
}

/// An empty topic is for the webhook.
fn read_stored(now: i64, text: &str, topic: &str, message: impl ToString) -> Result<Extraction, Unusable> {
    let mappings = Mappings::load([text]).0;
    let (mapping, captures) = match mappings.route(topic) {
        Route::Mapped(mapping, captures) => (mapping, captures),
        _ => (mappings.webhook("m").unwrap(), Captures::default()),
    };
    let site = Site {
        is_sensor: &|name, _| SENSORS.contains(&name),
        has_sensor_starting: &|start| SENSORS.iter().any(|name| name.starts_with(start)),
        now,
    };
    mapping.extract(&captures, message.to_string().as_bytes(), site)
}

/// Each reading as `NAME=VALUE@MINUTES`, from `T`, and then each name that is listed as unused, in brackets.
fn outcome(table: &str, topic: &str, message: impl ToString) -> String {
    describe(read_at(T, table, topic, message).unwrap())
}

fn describe(Extraction { readings, extras, .. }: Extraction) -> String {
    let readings = readings.into_iter().map(|reading| match reading {
        Ok(it) => {
            let time = it.time.map_or("arrival".to_owned(), |time| ((time - T) / MINUTE).to_string());
            format!("{}={}@{time}", it.sensor, it.value.parse::<f64>().unwrap())
        }
        Err(bad) => format!("{bad:?}"),
    });
    Vec::from_iter(readings.chain(extras.iter().map(|name| format!("[{name}]")))).join(" ")
}

const CHIRPSTACK: &str = "preset = 'chirpstack'";
const THINGS_STACK: &str = "preset = 'the-things-stack'";

/// The same frame from each network server. The radio gateway's clock is an hour slow.
fn uplinks(device: &str, port: u8, bytes: &str, decoded: Value) -> [(&'static str, Value); 2] {
    let (slow, right) = ("2026-03-10T08:00:00Z", "2026-03-10T09:00:00.000000001+00:00");
    let chirpstack = json!({"time": slow, "deviceInfo": {"deviceName": device}, "fPort": port, "data": bytes,
        "object": decoded, "rxInfo": [{"gwTime": slow, "nsTime": right, "rssi": -90}]});
    let frame = json!({"f_port": (port > 0).then_some(port), "frm_payload": bytes, "decoded_payload": decoded,
        "rx_metadata": [{"time": slow}]});
    let things_stack = json!({"end_device_ids": {"device_id": device}, "received_at": right, "uplink_message": frame});
    [(CHIRPSTACK, chirpstack), (THINGS_STACK, things_stack)]
}

#[test]
fn a_lorawan_preset_reads_a_stored_history_at_its_own_times_and_the_rest_by_the_servers_clock() {
    let stored =
        |minutes: i64, value| json!({"timestamp": (T + minutes * MINUTE) / 1000, "temperature": value, "humidity": 60});
    let decoded = json!({"temperature": 5, "history": [stored(-30, 12.5), stored(-20, 13.0), {"door": 1}]});
    for (preset, uplink) in uplinks("van", 85, "AQ==", decoded) {
        let expected = "van/temperature=12.5@-30 van/temperature=13@-20 Time van/temperature=5@0 [van/humidity]";
        assert_eq!(outcome(preset, "", uplink), expected);
    }
}

#[test]
fn a_history_is_read_with_the_mappings_own_values_and_never_takes_the_live_one() {
    let table =
        format!("{CHIRPSTACK}\nvalues = [{{ path = 'object.f', sensor = '{{object.probe}}', fahrenheit = true }}]");
    let history =
        json!([{"time": T - MINUTE, "f": 50}, {"time": T - 2 * MINUTE, "f": 59, "probe": "28FF"}, {"time": 5}]);
    let [(_, uplink), _] = uplinks("van", 85, "AQ==", json!({"probe": "cellar", "f": 41, "history": history}));
    assert_eq!(outcome(&table, "", uplink), "cellar=10@-1 28FF=15@-2 cellar=5@0");
}

#[test]
fn stored_readings_in_a_form_that_is_not_read_are_listed() {
    let decoded = json!({"DATALOG": "[3.1,12.5,60,2026-03-10 08:00:00],", "history": [[1_773_130_000, 12.5]], "probes": {"a": 1}});
    for (preset, uplink) in uplinks("van", 3, "AQ==", decoded) {
        assert_eq!(outcome(preset, "", uplink), "[van/DATALOG] [van/history] [van/probes]");
    }
}

#[test]
fn only_a_payload_that_one_of_the_depots_devices_sent_and_no_codec_read_is_unusable() {
    for (port, bytes, decoded) in
        [(0, "", json!(null)), (0, "Ag==", json!(null)), (2, "", json!(null)), (2, "AQ==", json!({}))]
    {
        for (preset, uplink) in uplinks("van", port, bytes, decoded) {
            assert_eq!(outcome(preset, "", uplink), "");
        }
    }
    for (preset, uplink) in uplinks("meter", 2, "AQ==", json!(null)) {
        assert_eq!(outcome(preset, "", uplink), "[meter/ (not decoded)]");
    }
    for (preset, uplink) in uplinks("van", 2, "AQ==", json!(null)) {
        assert!(matches!(read_at(T, preset, "", uplink), Err(Unusable::Undecoded(_))));
    }
}

#[test]
fn zigbee2mqtts_housekeeping_is_passed_over_but_a_devices_own_garbage_is_not() {
    let zigbee = "preset = 'zigbee2mqtt'";
    for (topic, message) in
        [("zigbee2mqtt/van/action", "single"), ("zigbee2mqtt/van/temperature", "4.5"), ("zigbee2mqtt/lamp", "{")]
    {
        assert_eq!(outcome(zigbee, topic, message), format!("[topic {topic}]"));
    }
    assert_eq!(["", "{}", r#"{"door": ""}"#].map(|message| outcome(zigbee, "zigbee2mqtt/van", message)), [""; 3]);
    let garbled = read_at(T, zigbee, "zigbee2mqtt/van", r#"{"door": 1,}"#).unwrap_err();
    assert_eq!(garbled.to_string(), "the message is not JSON: trailing comma at line 1 column 12");
    assert_eq!(read_at(T, zigbee, "zigbee2mqtt/van", "4.5"), Err(Unusable::NoFields));
    assert_eq!(outcome(zigbee, "zigbee2mqtt/van", r#"{"door": 1, "temperature": NaN}"#), "van/door=1@arrival Value");
}

#[test]
fn whatever_named_values_leave_is_listed_by_its_path() {
    let shelly =
        "topic = 'shelly/rpc'\ntime = 'params.ts'\nvalues = [{ path = 'params.temperature:0.tC', sensor = 'cellar' }]";
    let news = |part: &str, state| json!({"src": "plus", "params": {"ts": T as f64 / 1000.0 + 0.25, part: state}});
    let warm = news("temperature:0", json!({"tC": 9, "tF": 48.2}));
    assert_eq!(outcome(shelly, "shelly/rpc", warm), "cellar=9@0 [params.temperature:0.tF] [src]");
    assert_eq!(outcome(shelly, "shelly/rpc", news("switch:0", json!({"output": true}))), "[params.switch:0] [src]");

    let both = "webhook = true\nvalues = [{ path = 'f', sensor = 'cellar', fahrenheit = true }, { path = '*', sensor = '{key}' }]";
    assert_eq!(outcome(both, "", json!({"f": 41, "cellar": 7})), "cellar=5@arrival [f] [field cellar]");
    assert_eq!(outcome(both, "", json!([{"f": 41, "cellar": 7}])), "cellar=5@arrival [*.cellar] [f]");
}

#[test]
fn an_item_can_reach_the_message_around_it() {
    let table = |outward: &str| {
        format!(
            "webhook = true\neach = 'samples'\ntime = ['at', '../at']\nvalues = [{{ path = 'c', sensor = '{{{outward}unit.name}}' }}]"
        )
    };
    let message =
        json!({"unit": {"name": "cellar"}, "at": T, "samples": [{"at": T - MINUTE, "c": 3, "rh": 70}, {"c": 4}]});
    assert_eq!(outcome(&table("../"), "", &message), "cellar=3@-1 cellar=4@0 [samples.*.rh]");
    assert_eq!(outcome(&table(""), "", &message), "SensorOutside SensorOutside [samples.*.rh] [unit]");
    assert_eq!(outcome(&table("../"), "", json!({"uptime": 5})), "[uptime]");
    assert_eq!(read_at(T, &table("../"), "", json!({"samples": 5})), Err(Unusable::NoList("samples".into())));
}

#[test]
fn each_goes_through_an_object_by_its_keys() {
    let tag = |minutes: i64, value: f64| json!({"timestamp": (T + minutes * MINUTE) / 1000, "temperature": value, "rssi": -60});
    let message = json!({"data": {"timestamp": T / 1000, "tags": {"C1:01": tag(-2, 3.5), "C1:02": tag(-1, -20.0), "EE:09": tag(0, 1.0)}}});
    for each in ["data.tags", "data.tags.*"] {
        let values = "[{ path = 'temperature', sensor = '{each}/{key}', known_only = true }]";
        let table = format!("webhook = true\neach = '{each}'\ntime = 'timestamp'\nvalues = {values}");
        let expected =
            "C1:01/temperature=3.5@-2 C1:02/temperature=-20@-1 [EE:09/temperature] [data.tags.*.rssi] [data.timestamp]";
        assert_eq!(outcome(&table, "", &message), expected);
    }
}

fn tasmota_time(zone: &str, time: &str, now: i64) -> Result<i64, BadReading> {
    let table = format!(
        "webhook = true\ntime = 'Time'\n{zone}\nvalues = [{{ path = 'Probe.Temperature', sensor = '{{Probe.Id}}' }}]"
    );
    let found = read_at(now, &table, "", json!({"Time": time, "Probe": {"Id": "28FF", "Temperature": 2}})).unwrap();
    found.readings[0].clone().map(|reading| reading.time.unwrap())
}

const BERLIN: &str = "zone = 'Europe/Berlin'";

#[test]
fn a_local_time_is_read_in_the_mappings_zone_and_an_offset_overrules_that() {
    for time in [
        "2026-03-10T10:00:00",
        "2026-03-10 10:00",
        "2026-03-10T04:00:00-05:00",
        "20260310T090000Z",
        "2026-03-10T10:00:00,0+0100",
    ] {
        assert_eq!(tasmota_time(BERLIN, time, T), Ok(T), "{time}");
    }
    // Summer time, 120 days later.
    assert_eq!(tasmota_time(BERLIN, "2026-07-08T11:00:00", T), Ok(T + 120 * 1440 * MINUTE));
    assert_eq!(tasmota_time("", "2026-03-10T10:00:00", T), Err(BadReading::NoZone));
    assert_eq!(tasmota_time(BERLIN, "2026-03-10", T), Err(BadReading::Time));
    assert_eq!(tasmota_time(BERLIN, "2026-03-29T02:30:00", T), Err(BadReading::SkippedHour));
}

#[test]
fn a_time_in_the_hour_that_comes_twice_is_read_only_where_its_arrival_shows_which() {
    let [first, second] =
        ["+02:00", "+01:00"].map(|offset| tasmota_time("", &format!("2026-10-25T02:30:00{offset}"), T).unwrap());
    let arrivals = [first - 5000, first + 50 * MINUTE, second - 5000, second + 5000, second + 2 * MINUTE];
    let expected = [Ok(first), Ok(first), Ok(second), Ok(second), Err(BadReading::RepeatedHour)];
    assert_eq!(arrivals.map(|now| tasmota_time(BERLIN, "2026-10-25T02:30:00", now)), expected);
}

/// Release 0.3.0 stored these texts, for its ChirpStack preset and for the table below.
#[test]
fn a_mapping_that_the_last_release_stored_reads_as_it_did_and_has_the_same_text() {
    let preset = r#"["m",{"topic":"application/+/device/+/event/up","ignore":[],"webhook":true,"only_with":"rxInfo","each":null,"time":"time","time_optional":false,"values":[{"path":"object.*","sensor":"{deviceInfo.deviceName}/{key}","words":{},"fahrenheit":false,"scale":null,"offset":null}]}]"#;
    let [(_, uplink), _] = uplinks("van", 85, "AQ==", json!({"temperature": 5, "history": [{"temperature": 9}]}));
    let read = describe(read_stored(T, preset, "", uplink).unwrap());
    assert!(read.starts_with("van/temperature=5@-60 [") && read.contains("[van/history]"), "{read}");

    let table =
        "[m]\ntopic = 'a/+b'\neach = 'list'\ntime = 't'\nvalues = [{ path = 'v', sensor = '{b}', scale = 0.5 }]";
    let stored = r#"["m",{"topic":"a/+b","ignore":[],"webhook":false,"only_with":null,"each":"list","time":"t","time_optional":false,"values":[{"path":"v","sensor":"{b}","words":{},"fahrenheit":false,"scale":0.5,"offset":null}]}]"#;
    assert_eq!(&*parse_file(table, &|_| true).unwrap()[0].text, stored);
}

const BY_DEVICE: &str = "webhook = true\neach = ''\ntime = 'ts'\nvalues = [{ path = 'values.t', sensor = '{each}' }]";

#[test]
fn a_list_under_each_devices_name_is_read_entry_by_entry() {
    let entry = |minutes: i64, value| json!({"ts": T + minutes * MINUTE, "values": {"t": value, "rh": 60}});
    let message = json!({"cellar": [entry(-2, 3), entry(-1, 4)], "28FF": entry(0, 5), "idle": []});
    let expected = "28FF=5@0 cellar=3@-2 cellar=4@-1 [*.*.values.rh] [*.values.rh]";
    assert_eq!(outcome(BY_DEVICE, "", message), expected);

    let pairs = "webhook = true\neach = ''\ntime = '0'\nvalues = [{ path = '1', sensor = '{each}' }]";
    assert_eq!(
        outcome(pairs, "", json!({"28FF": [T, 5], "cellar": [[T - MINUTE, 3], [T, 4]]})),
        "28FF=5@0 cellar=3@-1 cellar=4@0"
    );
    let within = "webhook = true\nhistory = { list = 'log', time = 'ts' }\nvalues = [{ path = 't', sensor = '{id}' }]";
    assert_eq!(
        outcome(within, "", json!([{"id": "cellar", "log": [{"ts": T - MINUTE, "t": 3}, {"ts": T, "t": 4}]}])),
        "cellar=3@-1 cellar=4@0"
    );
}

#[test]
fn a_message_that_names_a_sensor_and_yields_nothing_is_rejected() {
    let by_id = "webhook = true\ntopic = 'in'\nvalues = [{ path = 't', sensor = '{id}' }]";
    let by_field = "topic = '+device'\nvalues = [{ path = '*', sensor = '{device}/{key}' }]";
    let cases = [
        (BY_DEVICE, "", json!({"cellar": [{"ts": T, "values": {"temp": 4}}]}), "NoValue"),
        (BY_DEVICE, "", json!({"cellar": 4}), "NoValue"),
        (BY_DEVICE, "", json!({"cellar": {"ts": T, "values": [{"t": 4}]}}), "Misplaced"),
        (BY_DEVICE, "", json!({"cellar": {"log": [{"ts": T, "values": {"t": 4}}]}}), "Misplaced"),
        (BY_DEVICE, "", json!({"data": {"cellar": {"ts": T, "values": {"t": 4}}}}), "Unread"),
        (by_id, "", json!({"id": "cellar", "temp": 4}), "NoValue"),
        (by_id, "", json!({"all": [{"id": "cellar", "t": 4}]}), "Unread"),
        (by_id, "in", json!({"id": "cellar", "T": 4}), "Misplaced"),
        (by_id, "in", json!({"cellar": {"t": 4}}), "Unread"),
        (by_field, "van", json!({"rssi": -60, "log": [{"temperature": 4}]}), "Misplaced"),
    ];
    for (table, topic, message, expected) in cases {
        let found = outcome(table, topic, &message);
        assert!(found.starts_with(&format!("{expected} [")), "{message}: {found}");
    }
    let one_of_two = json!({"28FF": {"ts": T, "values": {"t": 5}}, "cellar": {"ts": T, "values": {"temp": 4}}});
    assert_eq!(outcome(BY_DEVICE, "", one_of_two), "28FF=5@0 NoValue [*.values] [cellar (no value at values.t)]");
}

#[test]
fn a_devices_other_news_is_listed_under_its_sensor_and_not_rejected() {
    let shelly = "topic = 'rpc'\nvalues = [{ path = 'params.temperature:0.tC', sensor = '{src}' }]";
    let relay = json!({"src": "cellar", "params": {"switch:0": {"temperature": {"tC": 41}}}});
    assert_eq!(outcome(shelly, "rpc", relay), "[cellar (no value at params.temperature:0.tC)] [params]");
    let unmeasured = json!({"cellar": {"ts": T, "values": {"t": null}}});
    assert_eq!(outcome(BY_DEVICE, "", unmeasured), "[*.values] [cellar (no value at values.t)]");
    assert_eq!(outcome(BY_DEVICE, "", json!({"cellar": [], "attic": {"ts": T, "temp": 4}})), "[*.temp]");
    let events = format!("{BY_DEVICE}\nonly_with = 'values'");
    assert_eq!(outcome(&events, "", json!({"cellar": {"battery": 90}})), "[messages without values]");
}

#[test]
fn two_values_are_picked_from_one_text() {
    let table = |first: &str, second: &str| {
        format!(
            "topic = 'in'\nvalues = [{{ path = '', pick = '{first}', sensor = 'cellar' }}, \
             {{ path = '', pick = '{second}', sensor = 'van/door', words = {{ open = 1 }} }}]"
        )
    };
    let texts = [
        ("{},*", "*,{}", "-4.5, 1\r\n"),
        ("{};*", "*;*;{};*", "-4.5;61;open;0"),
        ("*T={} C*", "*door={}", "id=7 T=-4.5 C door=open"),
    ];
    for (first, second, text) in texts {
        assert_eq!(outcome(&table(first, second), "in", text), "cellar=-4.5@arrival van/door=1@arrival");
        let found = read_at(T, &table(first, second), "in", text).unwrap().readings;
        assert_ne!(found[0].as_ref().unwrap().place, found[1].as_ref().unwrap().place);
    }
    assert_eq!(outcome(&table("{},*", "*,{}"), "in", "4.5"), "NoFit NoFit");
    assert_eq!(outcome(&table("{},*", "*,{}"), "in", "4,5,1"), "cellar=4@arrival Value");
    for wrong in ["*", "{},{}", "{}*"] {
        assert!(
            parse_file(&format!("[m]\n{}", table(wrong, "{}")), &|_| true).unwrap_err()[0].message.contains("value")
        );
    }
}
