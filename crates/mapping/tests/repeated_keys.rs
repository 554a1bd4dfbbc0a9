//! Messages in which an object has one key twice.

use tiertrack_mapping::{Captures, Mappings, Site, parse_file};

/// Each reading or flaw, and then in brackets each name that is unused.
fn outcome(table: &str, message: &str) -> String {
    let definitions = parse_file(&format!("[m]\nwebhook = true\n{table}"), &|_| true).unwrap();
    let mappings = Mappings::load([&*definitions[0].text]).0;
    let site = Site { is_sensor: &|name, _| ["A", "A1", "A2"].contains(&name), has_sensor_starting: &|_| true, now: 0 };
    let found = mappings.webhook("m").unwrap().extract(&Captures::default(), message.as_bytes(), site).unwrap();
    let readings = found.readings.into_iter().map(|reading| match reading {
        Ok(it) => format!("{}={}", it.sensor, it.value.parse::<f64>().unwrap()),
        Err(bad) => format!("{bad:?}"),
    });
    Vec::from_iter(readings.chain(found.extras.iter().map(|name| format!("[{name}]")))).join(" ")
}

const PROBES: &str = r#"{"probes": {"DS18B20": {"Id": "A1", "T": 14}, "DS18B20": {"Id": "A2", "T": 4}}}"#;

#[test]
fn both_probes_count_where_their_keys_do_not_matter() {
    assert_eq!(outcome("each = 'probes'\nvalues = [{ path = 'T', sensor = '{Id}' }]", PROBES), "A2=4 A1=14");
}

#[test]
fn a_probe_that_another_hides_from_a_path_is_rejected() {
    let table = "values = [{ path = 'probes.DS18B20.T', sensor = '{probes.DS18B20.Id}' }]";
    assert_eq!(outcome(table, PROBES), "A2=4 RepeatedKey [probes.DS18B20 (repeated 1)]");
    let alike = outcome("values = [{ path = 'T', sensor = '{Id}' }]", r#"{"Id": "A1", "T": 4, "Id": "A2", "T": 4}"#);
    assert_eq!(alike, "A2=4 RepeatedKey [Id (repeated 1)] [T (repeated 2)]");
}

#[test]
fn a_repeat_that_hides_no_reading_is_no_error() {
    let table = "values = [{ path = '*', sensor = '{key}' }]";
    assert_eq!(outcome(table, r#"{"A": 14, "A": 4}"#), "A=4 RepeatedKey [A (repeated 1)]");
    assert_eq!(outcome(table, r#"{"A": null, "A": 4, "A": 4, "A": null}"#), "A=4");
    assert_eq!(outcome(table, r#"{"A": 4, "rssi": 1, "rssi": 2}"#), "A=4 [rssi] [rssi (repeated 1)]");
}
