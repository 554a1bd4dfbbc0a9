//! Messages that look like readings of one value or time, and are of another or of none.

use tiertrack_mapping::{BadReading, Captures, Mappings, Site, parse_file};

/// Each reading's time and value.
fn read(table: &str, message: &str) -> Vec<Result<(Option<i64>, f64), BadReading>> {
    read_at(|_| true, table, message)
}

fn read_at(is_sensor: fn(&str) -> bool, table: &str, message: &str) -> Vec<Result<(Option<i64>, f64), BadReading>> {
    let definitions = parse_file(&format!("[m]\nwebhook = true\n{table}"), &|_| true).unwrap();
    let mappings = Mappings::load([&*definitions[0].text]).0;
    let site = Site { is_sensor: &|name, _| is_sensor(name), has_sensor_starting: &|_| true, now: 0 };
    let found = mappings.webhook("m").unwrap().extract(&Captures::default(), message.as_bytes(), site).unwrap();
    found.readings.into_iter().map(|reading| reading.map(|it| (it.time, it.value.parse().unwrap()))).collect()
}

const NOON: i64 = 1_782_907_200_000;

#[test]
fn a_simulated_uplink_is_no_reading() {
    for (mark, count) in [(r#""simulated": true,"#, 0), (r#""simulated": false,"#, 1), ("", 1)] {
        let uplink = format!(
            r#"{{{mark} "end_device_ids": {{"device_id": "d"}}, "received_at": "2026-07-01T12:00:00Z",
            "uplink_message": {{"f_port": 1, "frm_payload": "AAE=", "decoded_payload": {{"t": 4}}}}}}"#
        );
        assert_eq!(read("preset = 'the-things-stack'", &uplink), vec![Ok((Some(NOON), 4.0)); count]);
    }
}

#[test]
fn a_mark_of_unless_is_the_same_number_however_it_is_written() {
    for mark in ["1", "1.0", "'1'"] {
        let table = format!("unless = {{ fault = {mark} }}\nvalues = [{{ path = 'v', sensor = 's' }}]");
        for (fault, count) in [("1", 0), ("1.0", 0), ("1e0", 0), (r#""1""#, 0), ("1.5", 1), ("0.0", 1), ("true", 1)] {
            assert_eq!(read(&table, &format!(r#"{{"v": 85, "fault": {fault}}}"#)).len(), count, "{mark} {fault}");
        }
    }
}

#[test]
fn a_mark_of_unless_does_not_take_text_for_a_number_that_is_spelt_otherwise() {
    for (mark, tag, count) in
        [("1.1", "1.1", 0), ("1.1", "1.10", 1), ("1.0", "1.0", 0), ("1.0", "01", 1), ("'1.0'", "1", 1)]
    {
        let table = format!("unless = {{ channel = {mark} }}\nvalues = [{{ path = 'v', sensor = 's' }}]");
        assert_eq!(read(&table, &format!(r#"{{"v": 4, "channel": "{tag}"}}"#)).len(), count, "{mark} {tag}");
    }
}

#[test]
fn a_word_may_be_a_number() {
    let table = "values = [{ path = '', sensor = 's', words = { '1' = 0, '0' = 1 } }]";
    for (payload, value) in [("1", 0.0), ("0", 1.0), ("1.0", 0.0), (r#""1""#, 0.0), ("2", 2.0), ("\u{feff}1", 0.0)] {
        assert_eq!(read(table, payload), [Ok((None, value))], "{payload}");
    }
}

#[test]
fn a_time_that_names_its_zone_is_read_in_that() {
    let table = "time = 'at'\nzone = 'Asia/Tokyo'\nvalues = [{ path = 'v', sensor = 's' }]";
    let at = |time| read(table, &format!(r#"{{"v": 1, "at": "2026-07-01T{time}"}}"#));
    for time in ["12:00:00[UTC]", "12:00:00Z[UTC]", "14:00:00[Europe/Berlin]", "21:00:00"] {
        assert_eq!(at(time), [Ok((Some(NOON), 1.0))], "{time}");
    }
    assert_eq!(at("12:00:00[No/Where]"), [Err(BadReading::Time)]);
}

#[test]
fn a_path_in_unless_that_toml_takes_for_a_table_is_refused() {
    let problems = parse_file("m = { preset = 'home-assistant', unless = { tags.domain = 'number' } }", &|_| true);
    assert!(problems.unwrap_err()[0].message.contains("in quotes"));
}

#[test]
fn a_value_from_around_the_items_counts_once_however_many_there_are() {
    let values =
        "each = 'probes'\nvalues = [{ path = 'v', sensor = '{id}' }, { path = '../openings', sensor = 'door' }]";
    for count in 0..3 {
        let probes = Vec::from_iter((0..count).map(|no| format!(r#"{{"id": {no}, "v": 4, "t": {}}}"#, NOON - 1 - no)));
        let message = format!(r#"{{"t": {NOON}, "openings": 1, "probes": [{}]}}"#, probes.join(","));
        let by_an_item = if count == 0 { Err(BadReading::Time) } else { Ok((Some(NOON - 1), 1.0)) };
        for (time, reading) in
            [("", Ok((None, 1.0))), ("time = ['t', '../t']", Ok((Some(NOON), 1.0))), ("time = 't'", by_an_item)]
        {
            let mut all = read(&format!("{time}\n{values}"), &message);
            all.retain(|it| !matches!(it, Ok((_, 4.0))));
            assert_eq!(all, [reading], "{time} {message}");
        }
    }
    let for_each = "each = 'probes'\nvalues = [{ path = '../room', sensor = '{id}-room' }]";
    assert_eq!(read(for_each, r#"{"room": 20, "probes": [{"id": 1}, {"id": 2}]}"#), [Ok((None, 20.0)); 2]);
    assert!(read(for_each, r#"{"room": 20, "probes": []}"#).iter().all(Result::is_err));
}

#[test]
fn samples_with_times_of_their_own_are_not_hearings_of_their_frame() {
    let codec = "codec = { port = '../port', bytes = '../data', decoded = '../samples', count = '../count' }";
    let message =
        format!(r#"{{"port": 1, "count": 7, "data": "AQ", "t": {NOON}, "samples": [{{"v": 4, "t": {NOON}}}]}}"#);
    for (time, path, is_heard) in [("'t'", "v", false), ("'../t'", "v", true), ("['t', '../t']", "../port", true)] {
        let table = format!(
            "[m]\nwebhook = true\neach = 'samples'\ntime = {time}\n{codec}\nvalues = [{{ path = '{path}', sensor = 's' }}]"
        );
        let mappings = Mappings::load([&*parse_file(&table, &|_| true).unwrap()[0].text]).0;
        let site = Site { is_sensor: &|_, _| true, has_sensor_starting: &|_| true, now: 0 };
        let found = mappings.webhook("m").unwrap().extract(&Captures::default(), message.as_bytes(), site).unwrap();
        assert_eq!(found.readings[0].as_ref().unwrap().frame.is_some(), is_heard);
    }
}

#[test]
fn a_wildcard_does_not_stand_in_for_a_named_probe_that_is_null() {
    let table = "values = [{ path = 'probe', sensor = 'unit/temperature' }, { path = '*', sensor = 'unit/{key}' }]";
    assert_eq!(read_at(|name| name == "unit/temperature", table, r#"{"probe": null, "temperature": 19}"#), []);
    assert_eq!(read(table, r#"{"temperature": 19}"#), [Ok((None, 19.0))]);
}

#[test]
fn a_value_from_around_the_items_goes_with_the_newest_and_is_passed_over_with_them() {
    let table = |more: &str| format!("{more}\neach = 'samples'\nvalues = [{{ path = '../door', sensor = 'door' }}]");
    let ring = format!(r#"{{"door": 1, "samples": [{{"t": {}}}, {{"t": {NOON}}}, {{"t": {}}}]}}"#, NOON - 2, NOON - 1);
    assert_eq!(read(&table("time = 't'"), &ring), [Ok((Some(NOON), 1.0))]);
    assert_eq!(read(&table("unless = { test = true }"), r#"{"door": 1, "samples": [{"test": true}]}"#), []);
    assert_eq!(read(&table("only_with = 'v'"), r#"{"door": 1}"#), []);
}
