//! What is refused from a person, and still taken from what was stored.

use tiertrack_query::{AlarmText, Catalog, FleetPatch, LONGEST_ADDRESS, QueryText, typed_duration};

use crate::{DEPOTS, SENSORS, exact, fleet};

#[test]
fn a_capital_m_is_taken_for_neither_minutes_nor_months() {
    for column in ["PERIOD", "uploads_every"] {
        for (length, is_clear) in [("5M", false), ("1h3M", false), ("5m", true), ("5months", true)] {
            let mut fleet = fleet(&["d1 h1 north".into()], &[format!("s1 d1 fridge {length}")]);
            fleet.sensor_labels[1] = column.into();
            let (sensor_labels, sensors) = (Some(fleet.sensor_labels.clone()), fleet.sensors.clone());
            let patch = FleetPatch { sensor_labels, sensors, ..FleetPatch::default() };
            for outcome in [fleet.check_for_slips(), patch.check_for_slips()] {
                let refusal = outcome.err().map(|it| it.to_string().contains("may be minutes or months"));
                assert_eq!(refusal, (!is_clear).then_some(true), "{column} of {length}");
            }
            assert_eq!(typed_duration(length).is_ok(), is_clear);
            assert!(Catalog::found(&fleet, &[].into()).is_ok());
        }
    }
}

#[test]
fn a_folder_names_the_line_of_each_slip() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
    let [longest, too_long] = [0, 1].map(|more| "x".repeat(LONGEST_ADDRESS + more));
    write("hubs.csv", &format!("hub,address\nh1,{longest}\nh2,{too_long}\n"));
    write("depots.csv", "depot,hub\nd1,h1\n");
    write("sensors.csv", "SENSOR,DEPOT,PERIOD\nFRIDGE,d1,1M\n");
    write("queries.toml", "");
    let problems = tiertrack_query::load(folder.path()).unwrap_err().0;
    let [address, period] = &problems[..] else { panic!("{problems:?}") };
    assert!(address.contains("hubs.csv:3") && address.contains("over 300 bytes"), "{address}");
    assert!(period.contains("sensors.csv:2") && period.contains("minutes or months"), "{period}");
    tiertrack_query::load_founded(folder.path(), ["h1", "h2", "d1"]).expect("a network that has them starts again");
}

#[test]
fn an_alarm_that_every_value_breaches_is_a_slip() {
    for (above, below, is_sound) in [(1.0, 5.0, false), (5.0, 5.0, true), (8.0, 2.0, true)] {
        let alarm = Some(AlarmText { above: Some(above), below: Some(below) });
        let queries = [("q".into(), QueryText { alarm, ..exact("SELECT max(value) FROM latest") })].into();
        let catalog = Catalog::found(&fleet(&DEPOTS, &SENSORS), &queries).unwrap();
        assert_eq!(catalog.queries[&0].check_for_slips().is_ok(), is_sound);
    }
}
