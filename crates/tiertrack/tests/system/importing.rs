//! `tiertrack import`, against real depots. The layouts of files are tested in their own crate.

use std::fmt::Write;
use std::fs;
use std::process::{Command, Output};

use serde_json::json;
use tiertrack::utc::rfc3339;

use crate::common::{Network, PROGRAM, now, succeeded, tiertrack, until};
use crate::on_site::fleet_with_defrosts;

const MINUTE: i64 = 60_000;

fn import(network: &Network, file: &str, options: &[&str]) -> Output {
    fs::write(network.path("logger.csv"), file).unwrap();
    let mut command = Command::new(PROGRAM);
    command.arg("import").arg(network.path("logger.csv")).arg("--network").arg(network.folder().path());
    command.args(options).output().unwrap()
}

fn failure(output: Output) -> String {
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

/// `sensor,time,value`, in log order.
pub fn logged(network: &Network, depot: &str) -> Vec<String> {
    let csv = std::io::read_to_string(network.api(depot).stream("/api/v1/readings").unwrap()).unwrap();
    csv.lines().skip(1).map(|line| line.split_once(',').unwrap().1.into()).collect()
}

#[test]
fn a_dry_run_prints_utc_and_celsius_and_needs_no_network() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, "Van 7\nTime;Temp (°F)\n03.02.2026 10:00;41,9\n").unwrap();
    let run = |options: &[&str]| {
        tiertrack([&["import", file.path().to_str().unwrap(), "--dry-run", "--sensor", "a,b"], options].concat())
    };
    let printed = succeeded(run(&["--zone", "-05:00", "--dates", "dmy"]));
    assert_eq!(printed, "sensor,time,value\n\"a,b\",2026-02-03T15:00:00.000Z,5.5\n");
    assert!(failure(run(&["--dates", "dmy"])).contains("line 3: \"03.02.2026 10:00\" has no zone; give --zone"));
}

#[test]
fn each_reading_goes_to_its_sensors_depot_once_and_only_when_all_is_well() {
    let (network, start) = (Network::start(), now() - 600 * MINUTE);
    let file = format!("Time,One (°C),Two (°C)\n{},4.5,-18\n{},5,\n", rfc3339(start), rfc3339(start + MINUTE));
    let columns = ["--column", "One=t1", "--column", "3=t2"];

    let asked = import(&network, &file, &columns);
    let shown = String::from_utf8(asked.stdout.clone()).unwrap();
    let first = Vec::from_iter(shown.lines().nth(1).unwrap().split_whitespace());
    assert_eq!(first, ["t1", "d1", "2", &rfc3339(start), &rfc3339(start + MINUTE), "4.5", "5"]);
    assert!(failure(asked).contains("nothing was sent"));
    let mistyped = import(&network, &file, &["--column", "2=t1", "--column", "3=t9", "--yes"]);
    assert!(failure(mistyped).contains("no sensor in the fleet named t9"));
    let at_root = network.cli("r1", &["import", network.path("logger.csv").to_str().unwrap(), "--column", "2=t1"]);
    assert!(failure(at_root).contains("t1 is at the depot d1: give that depot's --url"));
    assert_eq!(logged(&network, "d1"), [""; 0]);

    let send = |file: &str| import(&network, file, &[&columns[..], &["--yes"]].concat());
    assert_eq!(succeeded(send(&file)), "3 accepted, 0 duplicate, 0 pending, 0 rejected\n");
    assert_eq!(succeeded(send(&file)), "0 accepted, 3 duplicate, 0 pending, 0 rejected\n");
    assert!(failure(send(&file.replace("4.5,", "4.6,"))).contains("line 2, t1: "));
    let mut first = logged(&network, "d1");
    first.sort();
    assert_eq!(first, [format!("t1,{start},4.5"), format!("t1,{},5", start + MINUTE)]);
    assert_eq!(logged(&network, "d2"), [format!("t2,{start},-18")]);
}

#[test]
fn a_long_history_goes_newest_first_and_its_excursion_is_marked_as_imported() {
    let network = Network::start_with(fleet_with_defrosts, &["--no-sensors"]);
    let (start, mut file) = (now() - 3000 * MINUTE, "sensor,time,value\n".to_owned());
    for second in 0..100_100 {
        writeln!(file, "t1,{},{}", start + 1000 * second, if (50..150).contains(&second) { 9 } else { 4 }).unwrap();
    }
    fs::write(network.path("logger.csv"), file).unwrap();
    let sent = network.cli("d1", &["import", network.path("logger.csv").to_str().unwrap(), "--history", "--yes"]);
    assert_eq!(succeeded(sent), "100100 accepted, 0 duplicate, 0 pending, 0 rejected\n");
    let time = |line: &String| line.split(',').nth(1).unwrap().parse::<i64>().unwrap();
    assert_eq!(logged(&network, "d1")[100_000..].iter().map(time).max(), Some(start + 99_000));
    until("the run that both batches share is listed whole", || {
        let page = network.api("r1").get("/api/v1/excursions?withdrawn=false").unwrap();
        let all =
            page["excursions"].as_array().unwrap().iter().map(|it| json!([it["start"], it["end"], it["imported"]]));
        all.eq([json!([start + 50_000, start + 150_000, true])])
    });
}
