//! Messages in a gateway's own shape.

use std::fs;
use std::path::Path;

use crate::common::{succeeded, tiertrack, write_fleet};

const MAPPINGS: &str = "[zigbee]\npreset = 'zigbee2mqtt'\ndepots = ['d1']\n[lora]\npreset = 'chirpstack'\n";

fn write_mapped_fleet(folder: &Path) {
    write_fleet(folder);
    let sensors = "sensor,depot,kind\nfridge/temperature,d1,temperature\nfreezer7/temperature,d1,temperature\n";
    fs::write(folder.join("sensors.csv"), sensors).unwrap();
    fs::write(folder.join("mappings.toml"), MAPPINGS).unwrap();
}

#[test]
fn a_mapping_can_be_tried_on_a_sample() {
    let folder = tempfile::tempdir().unwrap();
    write_mapped_fleet(folder.path());
    let dir = folder.path().to_str().unwrap();
    let attempt = |more: &[&str]| tiertrack([&["mapping", "try", dir, "--topic", "zigbee2mqtt/fridge"], more].concat());

    let shown = succeeded(attempt(&[r#"{"temperature": 4.3, "battery": 90}"#]));
    assert!(shown.contains("fridge/temperature  on arrival    4.3  accepted"), "{shown}");
    assert!(shown.contains("not in sensors.csv: fridge/battery") && shown.contains("count twice"), "{shown}");
    for wrong in
        [&[r#"{"temperature": "warm"}"#][..], &[r#"{"temperature": 1, "last_seen": 5}"#], &["{}", "--depot=d2"]]
    {
        assert!(!attempt(wrong).status.success(), "{wrong:?}");
    }

    fs::write(folder.path().join("mappings.toml"), MAPPINGS.replace("chirpstack", "chirp")).unwrap();
    let complaint = String::from_utf8(tiertrack(["check", dir]).stderr).unwrap();
    assert!(complaint.contains("mappings.toml:4: mapping `lora`: there is no preset"), "{complaint}");
}
