//! Mappings, from their file to the readings that they find.

use proptest::prelude::*;
use serde_json::{Value, json};
use tiertrack_mapping::{BadReading, Captures, Extraction, Mappings, Route, Site, Unusable, parse_file};

/// 2026-01-05T03:00:00Z.
const T: i64 = 1_767_582_000_000;

fn load(file: &str) -> Mappings {
    let definitions = parse_file(file, &|_| true).unwrap();
    let (mappings, problems) = Mappings::load(definitions.iter().map(|definition| &*definition.text));
    assert_eq!(problems, [""; 0]);
    mappings
}

/// Any name that ends like one of these is a sensor.
fn is_sensor(name: &str, _: Option<i64>) -> bool {
    ["temperature", "contact", "door"].iter().any(|end| name.ends_with(end))
}

const SITE: Site = Site { is_sensor: &is_sensor, has_sensor_starting: &|_| true, now: T };

fn publish(mappings: &Mappings, topic: &str, message: impl ToString) -> Result<Extraction, Unusable> {
    let Route::Mapped(mapping, captures) = mappings.route(topic) else { panic!("{topic} is not mapped") };
    mapping.extract(&captures, message.to_string().as_bytes(), SITE)
}

fn readings(extraction: &Extraction) -> Vec<(&str, Option<i64>, f64)> {
    let readings = extraction.readings.iter().map(|reading| reading.as_ref().unwrap());
    readings.map(|reading| (reading.sensor.as_str(), reading.time, reading.value.parse().unwrap())).collect()
}

#[test]
fn zigbee2mqtt_gives_a_sensor_for_each_field_and_has_no_time_by_default() {
    let mappings = load("site.preset = 'zigbee2mqtt'");
    let mut state = json!({"temperature": 4.3, "humidity": null, "contact": true, "linkquality": 99, "update": {}});
    let found = publish(&mappings, "zigbee2mqtt/hall/fridge", &state).unwrap();
    assert_eq!(readings(&found), [("hall/fridge/contact", None, 1.0), ("hall/fridge/temperature", None, 4.3)]);
    assert_eq!(Vec::from_iter(found.extras), ["hall/fridge/linkquality"]);

    for last_seen in [json!(T), json!("2026-01-05T03:00:00.000Z"), json!("2026-01-05T04:00:00+01:00")] {
        state["last_seen"] = last_seen;
        let found = publish(&mappings, "zigbee2mqtt/fridge", &state).unwrap();
        assert_eq!((readings(&found)[0].1, found.extras.len()), (Some(T), 1));
    }
    for topic in ["bridge/state", "bridge/response/x", "hall/fridge/availability", "lamp/set", "lamp/set/state"] {
        assert!(matches!(mappings.route(&format!("zigbee2mqtt/{topic}")), Route::Ignored(_)), "{topic}");
    }
    assert!(matches!(mappings.route("readings/t1"), Route::Unmapped));
}

/// The samples were made by ChirpStack's own package, with `samples/make-chirpstack.py`.
#[test]
fn chirpstack_gives_the_fields_of_uplinks_and_ignores_other_events() {
    let events: Value = serde_json::from_str(include_str!("samples/chirpstack.json")).unwrap();
    let mappings = load("lora.preset = 'chirpstack'");
    let found = publish(&mappings, "application/17c8/device/0101010101010101/event/up", &events["up"]).unwrap();
    let time = Some(T + 123);
    assert_eq!(readings(&found), [("freezer7/door", time, 0.0), ("freezer7/temperature", time, -18.7)]);
    assert_eq!(Vec::from_iter(&found.extras), ["freezer7/BatV", "freezer7/Work_mode", "freezer7/humidity"]);

    let post = |event: &str| {
        mappings.webhook("lora").unwrap().extract(&Captures::default(), events[event].to_string().as_bytes(), SITE)
    };
    assert_eq!(post("up"), Ok(found));
    let passed_over = Extraction { extras: ["messages without rxInfo".into()].into(), ..Extraction::default() };
    assert_eq!(["join", "status", "ack"].map(post), [(); 3].map(|()| Ok(passed_over.clone())));
    assert_eq!(post("up_without_codec"), Err(Unusable::Undecoded("object".into())));
}

#[test]
fn the_things_stack_gives_the_decoded_payload() {
    let mappings = load("lora.preset = 'the-things-stack'");
    let uplink = json!({
        "end_device_ids": {"device_id": "reefer2", "application_ids": {"application_id": "cold"}},
        "received_at": "2026-01-05T03:00:00.999999999Z",
        "uplink_message": {"f_port": 2, "frm_payload": "y/b4sg==", "decoded_payload": {"temperature": "2.50"}},
    });
    let found = publish(&mappings, "v3/cold@ttn/devices/reefer2/up", uplink).unwrap();
    assert_eq!(readings(&found), [("reefer2/temperature", Some(T + 999), 2.5)]);
    let join = br#"{"end_device_ids": {"device_id": "reefer2"}, "join_accept": {}}"#;
    assert_eq!(mappings.webhook("lora").unwrap().extract(&Captures::default(), join, SITE).unwrap().readings, []);
}

#[test]
fn values_are_converted_and_a_flaw_costs_only_its_own() {
    let mappings = load(
        r#"
        [telegraf]
        topic = "telegraf/+host/#"
        each = "metrics"
        time = "timestamp"
        values = [
            { path = "fields.temp_f", sensor = "{host}-{tags.probe}", fahrenheit = true, offset = -0.25 },
            { path = "/fields/door.state", sensor = "{host}-door", words = { open = 1, shut = 0 } },
            { path = "fields.raw.1", sensor = "tenths", scale = 0.1 },
        ]
        [plain]
        topic = "plain/+name"
        values = [{ path = "", sensor = "{name}" }]
        "#,
    );
    let batch = json!({"metrics": [
        {"tags": {"probe": 3}, "timestamp": T / 1000, "fields": {"temp_f": 41, "door.state": "OPEN"}},
        {"timestamp": (T + 1) * 1_000_000, "fields": {"raw": [0, " -187 "]}},
        {"timestamp": "1767582000.25", "fields": {"door.state": false}},
    ]});
    let expected = [
        ("a-3", Some(T), 4.75),
        ("a-door", Some(T), 1.0),
        ("tenths", Some(T + 1), -18.7),
        ("a-door", Some(T + 250), 0.0),
    ];
    assert_eq!(readings(&publish(&mappings, "telegraf/a/modbus", batch).unwrap()), expected);

    let flawed = json!({"metrics": [
        {"timestamp": T, "fields": {"temp_f": 41, "door.state": "NaN"}},
        {"timestamp": "2026-01-05T03:00:00", "fields": {"door.state": 1}},
        {"fields": {"door.state": 1}},
    ]});
    let flaws = [BadReading::Sensor, BadReading::Value, BadReading::NoZone, BadReading::Time];
    assert_eq!(publish(&mappings, "telegraf/a/modbus", flawed).unwrap().readings, flaws.map(Err));
    assert!(matches!(publish(&mappings, "telegraf/a/modbus", "ON"), Err(Unusable::NotJson(_))));

    assert_eq!(readings(&publish(&mappings, "plain/t1", "21.5").unwrap()), [("t1", None, 21.5)]);
    assert_eq!(readings(&publish(&mappings, "plain/t1", "OFF").unwrap()), [("t1", None, 0.0)]);
}

#[test]
fn a_presets_keys_can_be_replaced_or_taken_away() {
    let mappings =
        load("[z]\npreset = 'zigbee2mqtt'\ntopic = 'z2m/#device'\n[c]\npreset = 'chirpstack'\ntopic = false");
    assert_eq!(Vec::from_iter(mappings.filters()), ["z2m/#"]);
    assert!(mappings.webhook("c").is_some() && mappings.webhook("z").is_none());
}

#[test]
fn each_mistake_names_its_line() {
    let cases = [
        ("preset = 'zigbee'", "use one of chirpstack"),
        ("values = [{ path = 'a', sensor = 'b' }]", "no message can reach it"),
        ("preset = 'chirpstack'\ntopic = 'a/b+'", "must start a level"),
        ("preset = 'chirpstack'\nvalues = [{ path = '*', sensor = 'b' }]", "put `{key}` in its name"),
        ("preset = 'chirpstack'\nvalues = [{ path = 'a', sensor = '{b' }]", "with no `}`"),
        ("preset = 'chirpstack'\nvalues = [{ path = 'a', sensor = 'b', scale = nan }]", "finite"),
        ("preset = 'chirpstack'\nzone = 'Europe/Berln'", "no zone \"Europe/Berln\""),
        ("preset = 'chirpstack'\ntime = 7", "a text, or a list"),
        ("preset = 'chirpstack'\ntime = '../time'", "needs an `each`"),
        ("preset = 'chirpstack'\nmeasurement = 'm'", "takes no `topic`"),
        ("measurement = 'm'\nvalues = [{ path = 'value', sensor = 'b' }]", "write `fields.value`"),
        ("preset = 'chirpstack'\ntimes = 'a'", "unknown field `times`"),
        ("preset = 'chirpstack'\ndepots = ['d1', 'd9']", "no depot named `d9`"),
    ];
    for (table, complaint) in cases {
        let problems = parse_file(&format!("\n[m]\n{table}"), &|depot| depot == "d1").unwrap_err();
        assert!(problems[0].line == 2 && problems[0].message.contains(complaint), "{problems:?}");
    }
}

proptest! {
    #[test]
    fn no_pattern_topic_or_message_panics(
        pattern in "[aé+#/]{0,7}",
        topic in "[aé/]{0,7}",
        message in r#"(\[|\]|\{|\}|,|"(a|t)":|"é"|-?[0-9]{1,22}|e[0-9]{1,3}|null){0,12}"#,
    ) {
        let file = format!("[m]\ntopic = '{pattern}'\ntime = 't'\nvalues = [{{ path = '*', sensor = '{{a}}{{key}}' }}]");
        let definitions = parse_file(&file, &|_| true).unwrap_or_default();
        let (mappings, _) = Mappings::load(definitions.iter().map(|definition| &*definition.text));
        if let Route::Mapped(mapping, captures) = mappings.route(&topic) {
            mapping.extract(&captures, message.as_bytes(), Site { is_sensor: &|_, _| true, ..SITE }).ok();
        }
    }
}

/// Any JSON, under the keys that the mappings below look for.
fn hostile_json() -> impl Strategy<Value = String> {
    let numbers = "-?[0-9]{1,30}(\\.[0-9]{1,30})?([eE][-+]?[0-9]{1,3})?";
    let times =
        "\"[-+]?[0-9]{4,6}-?(W?[0-9]{2}-?[0-9]{1,2}|[0-9]{3})T[0-9:]{2,8}([.,][0-9]{1,40})?(Z|[-+][0-9:]{2,5})?\"";
    let leaf = prop_oneof![numbers, times, "null|true|\"(NaN|inf|-inf|1e999| on |é{300})\""];
    leaf.prop_recursive(4, 40, 6, |inner| {
        let field = ("time|list|door|name|~", inner.clone()).prop_map(|(key, value)| format!("\"{key}\":{value}"));
        prop_oneof![
            prop::collection::vec(inner, 0..4).prop_map(|items| format!("[{}]", items.join(","))),
            prop::collection::vec(field, 0..6).prop_map(|fields| format!("{{{}}}", fields.join(","))),
        ]
    })
}

const EVERY_FEATURE: &str = r#"
    [fields]
    topic = "a/#rest/+last"
    time = "time"
    zone = "Europe/Berlin"
    history = { list = "list", time = "time" }
    values = [{ path = "*", sensor = "{rest}{name}{key}", scale = 1e300 }, { path = "door", sensor = "{last}" }]
    [list]
    topic = "b/#"
    each = "list"
    values = [{ path = "", sensor = "{0}{each}{../name}", fahrenheit = true }]
"#;

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 3000,
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn no_topic_or_message_panics_or_makes_a_long_name(topic in "[ab]/[/é+#\0x]{0,8}/x{0,300}", message in hostile_json()) {
        let extraction = publish(&load(EVERY_FEATURE), &topic, message).unwrap_or_default();
        prop_assert!(extraction.readings.iter().flatten().all(|it| it.sensor.len() <= 200 && it.value.len() < 30));
    }
}

#[test]
fn a_message_that_is_very_deep_or_wide_is_refused() {
    let (mappings, topic) = (load(EVERY_FEATURE), format!("a{}", "/".repeat(65_000)));
    for deep in ["[".repeat(120_000), "{\"a\":".repeat(25_000), "[".repeat(60_000) + &"]".repeat(60_000)] {
        assert!(matches!(publish(&mappings, &topic, deep), Err(Unusable::NotJson(_))));
    }
    assert_eq!(publish(&mappings, "b/c", json!({"list": vec![0; 60_000]})), Err(Unusable::TooLarge));
}

#[test]
fn a_wildcard_leaves_a_sensor_to_the_value_that_names_it() {
    let named = "{ path = 'temperature', sensor = '{device}/{key}', fahrenheit = true }";
    let all = "{ path = '*', sensor = '{device}/{key}' }";
    for values in [format!("{named}, {all}"), format!("{all}, {named}"), format!("{all}, {named}, {all}")] {
        let mappings = load(&format!("[m]\ntopic = 'site/+device'\nvalues = [{values}]"));
        let found = publish(&mappings, "site/a", json!([{"temperature": 39.2, "door": 1}, {"door": 0}])).unwrap();
        let mut found = readings(&found);
        found.sort_by_key(|reading| reading.0);
        assert_eq!(found, [("a/door", None, 1.0), ("a/door", None, 0.0), ("a/temperature", None, 4.0)], "{values}");
    }
    // One field may still feed two sensors.
    let mappings =
        load(&format!("[m]\ntopic = 'site/+device'\nvalues = [{}, {all}]", named.replace("/{key}", "/c/{key}")));
    let found = publish(&mappings, "site/a", json!({"temperature": 39.2})).unwrap();
    assert_eq!(readings(&found), [("a/c/temperature", None, 4.0), ("a/temperature", None, 39.2)]);
}

#[test]
fn an_ignore_of_one_level_does_not_cover_a_filter_of_any_depth() {
    for (ignore, is_narrower) in [("readings/+", true), ("readings/#", false)] {
        let values = "values = [{ path = 'value', sensor = '{path}' }]";
        let mappings = load(&format!("[m]\ntopic = 'readings/#path'\nignore = ['{ignore}']\n{values}"));
        assert_eq!(mappings.singles_out("readings/s", "readings/#"), is_narrower, "{ignore}");
    }
}
