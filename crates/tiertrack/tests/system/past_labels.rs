//! `report` judges each reading by the limits and owner of its own time.

use std::fs;
use std::ops::Range;

use serde_json::json;

use crate::archive::{QUICK, await_past, with_archive};
use crate::common::{DEPOTS, Network, now, succeeded, until, write_fleet};
use crate::corrections::{applied, await_fleet};

const MINUTE: i64 = 60_000;
const SENSORS: &str =
    "sensor,depot,kind,customer,max_c\nt1,d1,temperature,acme,8\nt2,d2,temperature,acme,8\nt3,d3,door,,\n";

/// Some of 36 readings of 10 degrees that are this far apart, and of a cool one that follows them.
fn log_warm(network: &Network, (start, apart): (i64, i64), steps: Range<i64>) -> i64 {
    let reading = |step| json!({"sensor": "t1", "time": start + step * apart, "value": if step < 36 { 10 } else { 4 }});
    let batch = steps.map(reading).collect();
    network.api("d1").post("/api/v1/readings", &batch).unwrap()["logged_at"].as_i64().unwrap()
}

#[test]
fn a_relabel_changes_neither_the_limits_nor_the_owner_of_earlier_readings() {
    let fleet = |folder: &std::path::Path| {
        write_fleet(folder);
        fs::write(folder.join("sensors.csv"), SENSORS).unwrap();
    };
    let (network, start) = (Network::start_with(fleet, &QUICK), now() - 360 * MINUTE);
    log_warm(&network, (start, 5 * MINUTE), 0..18);
    let sensors = SENSORS.replace("t1,d1,temperature,acme,8", "t1,d1,temperature,bulk,15");
    await_fleet(&network, "d1", applied(&network, DEPOTS, &sensors));
    log_warm(&network, (start, 5 * MINUTE), 18..37);
    await_past(&network, "d1", "archived_to", log_warm(&network, (now(), 1), 0..36) + 36);
    let folder = network.folder().network().unwrap().unwrap().archive.unwrap().replace("file://", "") + "/fleet";
    let changes = || Vec::from_iter(fs::read_dir(&folder).into_iter().flatten().map(|file| file.unwrap().path()));
    until("both versions of the fleet are archived", || {
        changes().iter().filter(|it| !it.to_string_lossy().contains('#')).count() == 2
    });

    let from = start.to_string();
    let report =
        |subject: &[&str]| with_archive(&network, &[&["report", "--max", "max_c", "--from", &from], subject].concat());
    let (warm, cool) = ("Time above 8</dt><dd class=\"flag\">3 h", "Time above 15</dt><dd class=\"\">0 s");
    let (old, new) =
        (succeeded(report(&["--label", "customer=acme"])), succeeded(report(&["--label", "customer=bulk"])));
    assert!(old.contains(warm) && !old.contains("bulk") && old.contains("<h2>t2 "), "{old}");
    assert!(new.contains(cool) && !new.contains("acme") && new.contains("<dt>Readings</dt><dd>36<"), "{new}");
    for subject in [["--sensor", "t1"], ["--depot", "d1"]] {
        let both = succeeded(report(&subject));
        assert!(both.contains(warm) && both.contains(cool), "{both}");
    }

    fs::remove_file(changes().iter().min().unwrap()).unwrap();
    for output in [report(&["--sensor", "t1"]), with_archive(&network, &["archive", "verify"])] {
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success() && said.contains("the change of fleet before it is missing"), "{said}");
    }
}
