//! Which of a gateway's lines count as a sensor. The depot restarts before each request.

use std::sync::Arc;

use serde_json::json;
use tiertrack_mapping::{Mappings, parse_file};
use tiertrack_protocol::claims::Claim;

use super::holders::Holders;
use crate::parse::{self, Precision};
use crate::side_file::SideFile;
use crate::vocabulary::Vocabulary;
use crate::{Files, MemoryFiles};

struct Site {
    data: Arc<dyn Files>,
    vocabulary: Vocabulary,
}

impl Site {
    fn with(sensors: &str, mappings: &str) -> Site {
        let working = sensors.split_whitespace().map(String::from).collect();
        let mut site =
            Site { data: Arc::new(MemoryFiles::default()), vocabulary: Vocabulary { working, ..Default::default() } };
        site.map(mappings);
        site
    }

    fn map(&mut self, mappings: &str) {
        let definitions = parse_file(mappings, &|_| true).unwrap();
        self.vocabulary.mappings = Mappings::load(definitions.iter().map(|it| &*it.text)).0;
    }

    fn holders(&self) -> Holders {
        Holders::open(&self.data).unwrap()
    }

    /// Each reading that goes on to intake, or why it does not.
    fn write(&self, body: impl AsRef<[u8]>) -> Vec<String> {
        let batch = parse::line_protocol(body.as_ref(), Precision::Ms, 0, &self.vocabulary).unwrap();
        let super::Sorting { mut refused, unused, .. } =
            self.holders().sort(batch.tagged(), &self.vocabulary, |_| true).unwrap();
        let items = batch.iter().map(|item| match item {
            Ok(it) => format!("{}={}", it.sensor, it.value / 1000),
            Err(flaw) => flaw.to_string(),
        });
        items
            .enumerate()
            .filter(|it| !unused.contains(&it.0))
            .map(|(index, item)| refused.remove(&index).unwrap_or(item))
            .collect()
    }

    #[track_caller]
    fn refuses(&self, line: &str, why: &str) {
        let outcome = self.write(line);
        assert!(outcome[0].contains(why), "{line}: {outcome:?}");
    }
}

const BY_TAG: &str = "values = [{ path = 'fields.value', sensor = '{tags.sensor}' }]";
const NOTHING: [&str; 0] = [];

#[test]
fn a_second_series_is_refused_however_either_names_the_sensor() {
    for (first, second, why) in [
        ("temperature fridge=4", "humidity fridge=55", "as `temperature.fridge`, so `humidity.fridge`"),
        ("t,sensor=fridge,at=air value=4", "t,sensor=fridge,at=core value=9", "as `t,at=air`, so `t,at=core`"),
        ("fridge,unit=C value=4", "fridge,unit=F value=39", "choose with `unless`"),
        ("fridge value=4", "humidity,sensor=fridge value=55", "as `fridge`, so `humidity,sensor=fridge`"),
        (r"a\ b\,c=\\d,k\=\ =v\,=\\w,sensor=fridge f\=\ x=4", "fridge value=55", "is left out"),
    ] {
        let site = Site::with("fridge", "");
        assert_eq!(site.write(first), ["fridge=4"]);
        site.refuses(second, why);
        assert_eq!(site.write(first), ["fridge=4"]);
    }
}

#[test]
fn the_order_of_tags_makes_no_other_series() {
    assert_eq!(Site::with("s", "").write("t,a=1,sensor=s value=4\nt,sensor=s,a=1 value=5"), ["s=4", "s=5"]);
}

#[test]
fn a_mapping_chooses_between_tags_or_joins_them() {
    let (core, air) = ("t,sensor=s,at=core value=9", "t,sensor=s,at=air value=4");
    for (choice, of_core) in [("unless = { 'tags.at' = 'core' }", &[][..]), ("ignore_tags = 'at'", &["s=9"])] {
        let mut site = Site::with("s", "");
        site.write(core);
        site.refuses(air, "left out");
        site.map(&format!("[m]\nmeasurement = 't'\n{BY_TAG}\n{choice}"));
        assert_eq!(site.write(air), ["s=4"]);
        assert_eq!(site.write(core), of_core);
    }
}

#[test]
fn a_mapping_that_does_not_read_a_sensors_lines_does_not_free_it() {
    let mapping = "[m]\nmeasurement = 'temperature'\nonly_with = 'tags.van'\n\
        values = [{ path = 'fields.value', sensor = '{tags.van}' }]";
    let site = Site::with("fridge", mapping);
    assert_eq!(site.write("temperature,sensor=fridge value=4"), ["fridge=4"]);
    site.refuses("humidity,sensor=fridge value=55", "has come as `temperature`");
}

#[test]
fn two_series_that_a_mapping_reads_are_not_one_sensor() {
    let site = Site::with("fridge gate", &format!("[m]\nmeasurement = ['temperature', 'door']\n{BY_TAG}"));
    assert_eq!(site.write("temperature,sensor=fridge value=20\ndoor,sensor=gate value=0"), ["fridge=20", "gate=0"]);
    site.refuses("door,sensor=fridge value=0", "as `temperature`, so `door`");

    let by_field = "[m]\nmeasurement = 'c'\nonly_with = 'fields.ok'\n\
        values = [{ path = 'fields.t', sensor = '{fields.id}' }, { path = 'fields.h', sensor = '{fields.id}' }]";
    let site = Site::with("fridge", by_field);
    assert_eq!(site.write(r#"c id="fridge",ok=1i,t=4"#), ["fridge=4"]);
    site.refuses(r#"c id="fridge",ok=2i,h=55"#, "as `c.t`, so `c.h`");
    assert_eq!(site.write(r#"c id="fridge",ok=3i,t=5"#), ["fridge=5"]);
}

#[test]
fn a_sensors_field_counts_beside_another_sensors_and_is_refused_aloud_until_it_is_known() {
    let site = Site::with("fridge fridge/battery", "");
    site.refuses("climate,sensor=fridge temperature=3,battery=90", "`climate.temperature` came beside other fields");
    assert_eq!(site.write("climate,sensor=fridge temperature=4"), ["fridge=4"]);
    assert_eq!(
        site.write("climate,sensor=fridge rssi=-70,temperature=25,battery=90"),
        ["fridge=25", "fridge/battery=90"]
    );
}

#[test]
fn a_moved_sensors_field_goes_to_intake_under_its_own_name() {
    let mut site = Site::with("van van/humidity", "");
    site.vocabulary.retired.insert("van/temperature".into(), 0);
    site.vocabulary.moved_at.insert("van/temperature".into(), 5);
    assert_eq!(site.write("c,sensor=van temperature=12,humidity=55"), ["van/temperature=12", "van/humidity=55"]);
    assert_eq!(site.write("c,sensor=van temperature=12"), ["van/temperature=12"]);
    site.refuses("temperature,sensor=van value=12", "van/temperature has come as");
}

#[test]
fn a_mapping_rejects_the_first_of_two_values_under_one_field_key() {
    for mapping in [BY_TAG, "values = [{ path = 'fields.*', sensor = '{tags.sensor}/{key}' }]"] {
        let outcome =
            Site::with("s s/value", &format!("[m]\nmeasurement = 't'\n{mapping}")).write("t,sensor=s value=14,value=4");
        assert!(
            matches!(&outcome[..], [last, first] if last.ends_with("=4") && first.contains("two values")),
            "{outcome:?}"
        );
    }
}

#[test]
fn a_byte_order_mark_changes_nothing() {
    let encodings = |text: &str| [text.into(), Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))];
    for body in encodings("\u{feff}t,sensor=s value=1\r\n\u{feff}t,sensor=s value=2\r\nt,sensor=s value=3\r\n") {
        assert_eq!(Site::with("s", "").write(body), ["s=1", "s=2", "s=3"]);
    }
    for body in encodings("\u{feff}[{\"sensor\": \"s\", \"time\": 1700000000000, \"value\": 4}]") {
        assert_eq!(Vec::from_iter(parse::json(&body, None).unwrap().iter().map(|it| it.unwrap().value)), [4000]);
    }
}

#[test]
fn a_series_that_is_too_long_to_keep_is_refused() {
    Site::with("s", "").refuses(&format!("t,sensor=s,a={} value=1", "x".repeat(2048)), "over 2048 bytes");
}

#[test]
fn home_assistants_setpoint_is_not_its_temperature_though_it_comes_first() {
    let site = Site::with("freezer", "home = { preset = 'home-assistant' }");
    assert_eq!(site.write("°C,domain=number,entity_id=freezer value=-23"), NOTHING);
    assert_eq!(site.write("°C,domain=sensor,entity_id=freezer value=-5"), ["freezer=-5"]);
    site.refuses("°C,domain=counter,entity_id=freezer value=1", "`°C,domain=counter` is left out");
}

#[test]
fn a_series_of_release_0_4_keeps_its_sensor_and_takes_the_tags_of_its_next_line() {
    for (measurement, is_mapped) in [("t", false), ("\u{feff}t", false), ("t", true)] {
        let site =
            Site::with("s", &if is_mapped { format!("[m]\nmeasurement = ['t', 'h']\n{BY_TAG}") } else { "".into() });
        let record = json!(["s", [{ "measurement": measurement, "field": "value", "is_mapped": is_mapped }]]);
        SideFile::open(&site.data, "measurements", |()| {}).unwrap().append(&[record]).unwrap();
        site.refuses("h,sensor=s,at=air value=55", "has come as `t`");
        site.refuses("other s=55", "has come as `t,sensor=s`");
        assert_eq!(site.write("t,sensor=s,at=air value=4"), ["s=4"]);
        site.refuses("t,sensor=s,at=core value=9", "left out");
    }
}

#[test]
fn the_roots_claim_stands_unless_the_depots_has_followed_it_and_restored_roots_are_told_again() {
    let mut site = Site::with("s", "");
    let of_roots = || vec![("s".to_owned(), Claim { line: "t,sensor=s value=0".into(), turn: 0 })];
    site.write("h,sensor=s value=55");
    site.holders().hear(1, of_roots()).unwrap();
    site.refuses("h,sensor=s value=55", "has come as `t`");
    assert_eq!([1, 2].map(|roots| site.holders().untold(roots).count()), [0, 1]);

    site.map(&format!("[m]\nmeasurement = 'h'\n{BY_TAG}"));
    assert_eq!(site.write("h,sensor=s value=55"), ["s=55"]);
    site.holders().hear(1, of_roots()).unwrap();
    assert_eq!(Vec::from_iter(site.holders().untold(1).map(|it| it.1.turn)), [1]);
}

#[test]
fn a_moved_sensor_takes_the_host_of_its_first_line_and_no_other_tag() {
    let mut site = Site::with("s", "");
    site.holders().hear(1, vec![("s".into(), Claim { line: "t,host=a,sensor=s value=0".into(), turn: 0 })]).unwrap();
    site.refuses("t,host=b,sensor=s value=4", "left out");
    for (came, host) in [(1, "b"), (2, "a"), (3, "a")] {
        site.vocabulary.came.insert("s".into(), came);
        site.refuses("h,host=c,sensor=s value=55", "left out");
        site.refuses("t,host=c,sensor=s,at=core value=9", "left out");
        assert_eq!(site.write(format!("t,host={host},sensor=s value=4")), ["s=4"]);
        site.refuses("t,host=c,sensor=s value=9", "left out");
    }
}

#[test]
fn a_later_claim_that_the_roots_will_not_take_is_told_once() {
    let mut site = Site::with("s", "");
    site.write("h,sensor=s value=55");
    let kept = Vec::from_iter(site.holders().untold(1));
    site.map(&format!("[m]\nmeasurement = 't'\n{BY_TAG}"));
    site.write("t,sensor=s value=4");
    let told = site.holders().untold(1).collect();
    site.holders().hear(1, super::sharing::settled(told, kept)).unwrap();
    assert_eq!(site.holders().untold(1).count(), 0);
}

#[test]
fn a_second_series_is_refused_where_a_value_is_picked_from_a_text() {
    let values = "values = [{ path = 'fields.text', sensor = '{tags.unit}', pick = 'T={} C' }]";
    let site = Site::with("fridge", &format!("[m]\nmeasurement = 'status'\n{values}"));
    assert_eq!(site.write(r#"status,unit=fridge,probe=air text="T=4 C""#), ["fridge=4"]);
    site.refuses(r#"status,unit=fridge,probe=coil text="T=25 C""#, "so `status,probe=coil.text` is left out");
    site.refuses("status,unit=fridge,probe=air text=0", "does not fit");
}

#[test]
fn a_device_and_a_series_each_keep_their_own_rivals_out() {
    let mapping = "[m]\nwebhook = true\ndevice = 'id'\nvalues = [{ path = 't', sensor = 'fridge' }]";
    for is_device_first in [true, false] {
        let site = Site::with("fridge", mapping);
        let is_refused = |id: &str| {
            let (mapping, message) = (site.vocabulary.mappings.webhook("m").unwrap(), json!({ "id": id, "t": 4 }));
            let (message, captures) = (message.to_string(), &Default::default());
            let batch =
                parse::mapped((mapping, captures), message.as_bytes(), 0, &site.vocabulary, &|_, _| true).unwrap();
            !site.holders().sort(batch.tagged(), &site.vocabulary, |_| true).unwrap().refused.is_empty()
        };
        assert!(!(is_device_first && is_refused("a1")));
        for _ in 0..2 {
            assert_eq!(site.write("temperature,sensor=fridge value=4"), ["fridge=4"]);
            assert!(!is_refused("a1") && is_refused("b2"));
            site.refuses("humidity,sensor=fridge value=55", "is left out");
        }
    }
}
