//! `record`, `report` and `archive verify`, on an archive that the test has filled itself.

use std::fs;
use std::path::Path;
use std::process::Output;
use std::time::SystemTime;

use axum::extract::Query;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use tiertrack_archive::{Archive, Arrival, Compactor, Fleets, Location, Moves, Piece, Point, Ranges, Upload};
use tiertrack_query::{Batch, Reading};

use crate::common::{Browser, RUNTIME, S3, succeeded, tiertrack, write_fleet};

const MINUTE: i64 = 60_000;
/// 2026-12-01T00:00:00Z.
const START: i64 = 1_796_083_200_000;
const DAY: [&str; 4] = ["--from", "2026-12-01", "--to", "2026-12-02"];

/// A day of `t1`, every five minutes, at 4.25 °C but for an hour at 12. It was uploaded a month late. The sensor was quiet
/// from 02:00 to 03:00, and the depot lost 10:00 to 12:00.
fn fill(archive: &Archive) {
    let minutes = (0..=1440).step_by(5).filter(|minute| !(121..180).contains(minute) && !(601..720).contains(minute));
    let point = |minute| Point { time: START + minute * MINUTE, value: if minute / 60 == 15 { 12_000 } else { 4250 } };
    let reading = |Point { time, value }| Reading { sensor: 0, time, value };
    let (to, lost) = (START + 31 * 1440 * MINUTE, Ranges::of(START + 600 * MINUTE, START + 719 * MINUTE));
    let batches = vec![Batch::of_readings(to - 5, 1, minutes.map(point).map(reading).collect())];
    let piece = Piece { after: -1, to, lost, fleets: Fleets(vec![(0, 3)]), batches, ..Piece::default() };
    let upload = Upload { depot: "d1".into(), sensors: ["t1".into()].into(), piece };
    RUNTIME.block_on(async {
        archive.store("h1", vec![upload.clone()]).await.unwrap();
        Compactor::new(archive.clone(), "h1").run(SystemTime::now()).await.unwrap();
        archive.store("h2", vec![upload]).await.unwrap();
    });
}

fn filled(folder: &Path) -> String {
    fs::create_dir(folder.join("archive")).unwrap();
    let location = Location::of_folder(&folder.join("archive")).unwrap();
    fill(&Archive::open(&location).unwrap());
    location.to_string()
}

fn check_record(run: impl Fn(&[&str]) -> Output) {
    let record = run(&["record", "t1", "--from", "2026-12-01T15:55:00.000Z", "--to", "2026-12-01T17:00:00+01:00"]);
    assert_eq!(succeeded(record), "time,value\n2026-12-01T15:55:00.000Z,12\n2026-12-01T16:00:00.000Z,4.25\n");
    let logged = run(&["record", "t1", "--logged", "--from", "2026-12-01T15:55:00Z", "--to", "2026-12-01T15:55:00Z"]);
    let expected = "time,value,depot,logged_at,fleet\n2026-12-01T15:55:00.000Z,12,d1,2026-12-31T23:59:59.995Z,3\n";
    assert_eq!(succeeded(logged), expected);
    let whole = run(&["record", "t1"]);
    assert!(String::from_utf8_lossy(&whole.stderr).contains("from 2026-12-01T10:00:00.001Z to 2026-12-01T11:59"));
    assert_eq!(succeeded(whole).lines().count(), 1 + 289 - 11 - 23);
    assert_eq!(succeeded(run(&["record", "t2"])), "time,value\n");
    // No fleet was stored, and nothing else is amiss.
    let verdict = String::from_utf8(run(&["archive", "verify"]).stdout).unwrap();
    let starts = ["Missing: the change of fleet under which d1", "Never archived: d1", "Checked 3 objects"];
    assert!(
        verdict.lines().count() == 3 && verdict.lines().zip(starts).all(|(line, start)| line.starts_with(start)),
        "{verdict}"
    );
}

#[test]
fn a_record_is_by_the_readings_own_times_and_damage_fails_it() {
    let scratch = tempfile::tempdir().unwrap();
    let url = filled(scratch.path());
    let run = |args: &[&str]| tiertrack([args, &["--archive", &url]].concat());
    check_record(run);

    let object = fs::read_dir(scratch.path().join("archive/hours/d1")).unwrap().next().unwrap().unwrap();
    let mut bytes = fs::read(object.path()).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(object.path(), bytes).unwrap();
    let verdict = run(&["archive", "verify"]);
    assert!(!verdict.status.success() && !run(&["record", "t1"]).status.success());
    assert!(String::from_utf8_lossy(&verdict.stdout).contains(object.file_name().to_str().unwrap()));
}

#[test]
fn what_an_older_release_archived_has_no_log_time_or_fleet() {
    let url =
        Location::of_folder(&Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("archive/tests/format-1")).unwrap();
    let record = succeeded(tiertrack(["record", "a", "--logged", "--archive", &url.to_string()]));
    assert_eq!(record.lines().nth(1), Some("2027-01-01T00:01:00.000Z,9.763,d1,,"));
}

#[test]
fn the_commands_read_from_s3_with_rclone() {
    let s3 = S3::start();
    fill(&s3.archive());
    assert!(s3.folder().join("hours/d1").is_dir());
    check_record(|args| s3.tiertrack(args));
}

/// A root that has two pages of excursions, none of them at `d1`.
fn root_with_excursions() -> String {
    root_with_excursions_that_are("")
}

/// `flag` names a field that is true.
fn root_with_excursions_that_are(flag: &'static str) -> String {
    let list = async move |Query(asked): Query<Value>| {
        let (start, page) = (START + 900 * MINUTE, asked["after"].as_str());
        let seen = ["<b>Door</b> left open", "Stock destroyed"]
            .map(|note| json!({"by": "ana", "at": start + 5 * MINUTE, "note": note}));
        let excursion = json!({"id": "1", "rule": "heat", "start": start, "end": start + 60 * MINUTE, "cut": false,
                               "min": 12, "max": 12, flag: true, "acknowledgements": page.map_or(&[][..], |_| &seen)});
        match asked["sensor"] == "t1" && asked["depot"] != "d1" {
            true => Json(json!({"excursions": [excursion], "next": page.is_none().then_some("a b")})),
            false => Json(json!({"excursions": [], "next": null})),
        }
    };
    let listener = RUNTIME.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let routes = Router::new().route("/api/v1/whoami", get(Json(json!({"name": "ana", "role": "view"}))));
    RUNTIME.spawn(axum::serve(listener, routes.route("/api/v1/excursions", get(list))).into_future());
    url
}

#[test]
fn a_report_blames_nobody_for_an_excursion_that_asks_for_no_note() {
    let scratch = tempfile::tempdir().unwrap();
    let path = |name: &str| scratch.path().join(name).to_str().unwrap().to_owned();
    let url = filled(scratch.path());
    write_fleet(&scratch.path().join("fleet"));
    fs::write(path("token"), "token").unwrap();
    for flag in ["explained", "imported"] {
        let root = root_with_excursions_that_are(flag);
        let sources = ["--archive", &url, "--fleet", &path("fleet"), "--url", &root, "--token-file", &path("token")];
        let report = succeeded(tiertrack([&["report", "--sensor", "t1"][..], &sources, &DAY].concat()));
        assert!(report.contains("No need") && !report.contains("By nobody"), "{flag}: {report}");
    }
}

#[test]
fn a_report_shows_every_gap_and_excursion_with_chromium() {
    let scratch = tempfile::tempdir().unwrap();
    let path = |name: &str| scratch.path().join(name).to_str().unwrap().to_owned();
    let (url, root) = (filled(scratch.path()), root_with_excursions());
    write_fleet(&scratch.path().join("fleet"));
    fs::write(path("token"), "token").unwrap();
    let subject = ["report", "--label", "kind=temperature", "--label", "region=north", "--min", "2", "--max", "8"];
    let sources = ["--archive", &url, "--fleet", &path("fleet"), "--url", &root, "--token-file", &path("token")];
    succeeded(tiertrack([&subject[..], &sources, &DAY, &["--output", &path("report.html")]].concat()));

    let mut browser = Browser::start();
    browser.open(&format!("file://{}", path("report.html")));
    crate::common::until("the report has loaded", || browser.evaluate("!!document.querySelector('footer')") == true);
    let text = browser.evaluate("document.body.innerText").as_str().unwrap().replace(['\t', '\n'], "|");
    // Of the 21 hours on record, one was at 12 °C.
    for expected in [
        "t1|255|4.25|12|4.62|4.84|1 h 0 min|3 h 0 min|2|",
        "t2|0|–|–|–|–|unknown|1 d 0 h|unknown|",
        "2026-12-01 02:00:00|2026-12-01 03:00:00|1 h 0 min|The depot logged nothing",
        "2026-12-01 10:00:00|2026-12-01 12:00:00|2 h 0 min|The depot's log was lost",
        "ana, 2026-12-01 15:05:00|<b>Door</b> left open|ana, 2026-12-01 15:05:00|Stock destroyed",
        "By nobody",
        "No readings in this period",
    ] {
        assert!(text.contains(expected), "{expected} is not in {text}");
    }
    assert!(!text.contains("door1") && !text.contains("t3"));
    assert_eq!(browser.evaluate("document.querySelectorAll('svg .gap, svg line.limit').length"), 4);
    assert_eq!(browser.evaluate("performance.getEntriesByType('resource').length"), 0);
}

#[test]
fn a_report_on_a_depot_lists_a_sensor_that_was_silent_throughout() {
    let scratch = tempfile::tempdir().unwrap();
    let url = filled(scratch.path());
    let page = succeeded(tiertrack(["report", "--depot", "d1", "--archive", &url, "--from", "2026-12-05"]));
    assert!(page.contains("<h2>t1") && page.contains("No readings in this period") && page.contains("not looked up"));
    assert!(!tiertrack(["report", "--depot", "d9", "--archive", &url, "--from", "2026-12-05"]).status.success());
}

#[test]
fn a_report_on_a_depot_lists_no_excursion_that_was_at_another() {
    let scratch = tempfile::tempdir().unwrap();
    let (url, root, token) = (filled(scratch.path()), root_with_excursions(), scratch.path().join("token"));
    fs::write(&token, "token").unwrap();
    let sources = ["--archive", &url, "--url", &root, "--token-file", token.to_str().unwrap()];
    let is_listed = |subject: [&str; 2]| {
        succeeded(tiertrack([&["report"][..], &subject, &sources, &DAY].concat())).contains("left open")
    };
    assert_eq!([["--sensor", "t1"], ["--depot", "d1"]].map(is_listed), [true, false]);
}

/// The root lists an excursion from 15:00 to 16:00.
fn report_with_root(folder: &Path, url: &str, options: &[&str]) -> String {
    let (root, token) = (root_with_excursions(), folder.join("token"));
    fs::write(&token, "token").unwrap();
    let sources = ["--archive", url, "--url", &root, "--token-file", token.to_str().unwrap()];
    succeeded(tiertrack([&["report", "--sensor", "t1", "--max", "8"][..], &sources, options].concat()))
}

#[test]
fn an_excursion_that_only_touches_a_period_is_not_in_it() {
    let scratch = tempfile::tempdir().unwrap();
    let url = filled(scratch.path());
    let is_listed = |period: [&str; 2]| {
        let [from, to] = period.map(|time| format!("2026-12-01T{time}:00Z"));
        report_with_root(scratch.path(), &url, &["--from", &from, "--to", &to]).contains("left open")
    };
    let periods = [["14:00", "15:00"], ["14:00", "15:01"], ["15:59", "17:00"], ["16:00", "17:00"]];
    assert_eq!(periods.map(is_listed), [false, true, true, false]);
}

/// Every wait is then a gap, as if the sensor had gone missing after each warm reading.
#[test]
fn a_report_says_why_an_excursion_is_longer_than_the_time_out_of_range() {
    let scratch = tempfile::tempdir().unwrap();
    let page = report_with_root(scratch.path(), &filled(scratch.path()), &[&DAY[..], &["--gap", "1m"]].concat());
    for expected in [">0 s<", "and up to 1 h 0 min more, in gaps after them", "1 h 0 min<br>1 h 0 min of it in gaps"] {
        assert!(page.contains(expected), "{expected} is not in {page}");
    }
}

#[test]
fn a_report_reads_the_period_and_the_kind_however_their_columns_are_spelt() {
    let scratch = tempfile::tempdir().unwrap();
    let (url, fleet) = (filled(scratch.path()), scratch.path().join("fleet"));
    write_fleet(&fleet);
    fs::write(fleet.join("queries.toml"), "").unwrap();
    let report = |columns: &str, texts: &str| {
        fs::write(fleet.join("sensors.csv"), format!("sensor,depot,{columns}\nt1,d1,{texts}\n")).unwrap();
        let args = ["report", "--sensor", "t1", "--max", "8", "--archive", &url, "--fleet", fleet.to_str().unwrap()];
        let page = succeeded(tiertrack([&args[..], &DAY].concat()));
        [page.contains("2 min 10 s"), page.contains("above 8")]
    };
    assert_eq!(report("kind,Period", "temperature,1m"), [true, true]);
    assert_eq!([report("kind,period", ","), report("Kind,period", "door,")], [[false, true], [false, false]]);
}

/// The sensor came from `d2`, which has archived nothing and may not have heard of that.
#[test]
fn readings_at_one_depot_do_not_excuse_a_report_from_doubting_another() {
    let scratch = tempfile::tempdir().unwrap();
    let url = filled(scratch.path());
    let arrivals = [("d2", 0), ("d1", START - 600 * MINUTE)];
    let arrivals = arrivals.map(|(depot, time)| Arrival { sensor: "t1".into(), depot: depot.into(), time }).into();
    let archive = Archive::open(&url.parse().unwrap()).unwrap();
    RUNTIME.block_on(archive.store_moves(&Moves { arrivals, ..Moves::default() })).unwrap();
    let args = ["report", "--sensor", "t1", "--gap", "3h", "--archive", &url];
    let page = succeeded(tiertrack([&args[..], &DAY].concat()));
    assert!(page.contains(">0.00%") && page.contains("log was lost"), "{page}");

    let remarks = String::from_utf8(tiertrack(["record", "t1", "--archive", &url]).stderr).unwrap();
    assert!(remarks.contains("What d2 logged") && !remarks.contains("9999"), "{remarks}");
}
