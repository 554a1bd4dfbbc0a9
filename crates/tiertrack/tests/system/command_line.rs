//! The operator's commands against a running network, and their reference.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use tiertrack::utc::rfc3339;

use crate::common::{DEPOTS, Group, Network, PROGRAM, SENSORS, Sensors, now, succeeded, tiertrack, until};
use crate::corrections::{applied, await_fleet, send};

/// A command with no flags and no environment, beside a folder named `demo`.
fn bare(network: &Network, args: &[&str]) -> Command {
    std::os::unix::fs::symlink(network.path("network"), network.path("demo")).ok();
    let mut command = Command::new(PROGRAM);
    command.args(args).env_clear().current_dir(network.path(""));
    command
}

/// What it prints, with its spaces evened out.
fn run(network: &Network, args: &[&str]) -> String {
    let text = succeeded(bare(network, args).output().unwrap());
    text.lines().map(|line| line.split_whitespace().collect::<Vec<_>>().join(" ") + "\n").collect()
}

#[track_caller]
fn says(network: &Network, args: &[&str], text: &str) {
    until(&format!("{args:?} says {text:?}"), || run(network, args).contains(text));
}

fn json(network: &Network, args: &[&str]) -> Value {
    serde_json::from_str(&succeeded(network.cli("r1", &[args, &["--json"]].concat()))).unwrap()
}

#[track_caller]
fn refused(network: &Network, args: &[&str], why: &str) {
    let output = bare(network, args).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(why), "{said}");
}

#[test]
fn status_answers_units_and_alarms_show_what_is_current_and_what_is_not() {
    let mut network = Network::start();
    let sensors = Sensors::start(&network);
    sensors.set("t1", 9.5);
    says(&network, &["status"], "Depots 3 of 3 current");
    says(&network, &["answers", "warm_units"], "warm_units region=north current 1 1 1");
    says(&network, &["answers", "total"], "total current 17.5");
    says(&network, &["units", "warm_units", "region=north"], "t1 d1 9.5");
    assert_eq!(json(&network, &["units", "warm_units", "region=south"])["units"], json!([]));
    assert_eq!(run(&network, &["alarms"]), "No alarms.\n");
    refused(&network, &["answers", "nothing"], "no query named nothing");
    refused(&network, &["status", "--url", &network.node("r1").http], "no token");
    refused(&network, &["status", "--network", "elsewhere"], "no network is running in elsewhere");

    network.kill("d2");
    network.kill("h2");
    says(&network, &["status"], "Stale 1: d2\nMoved 1: d3\n");
    says(&network, &["status"], "h2 DOWN");
    says(&network, &["answers", "total"], "total 1 STALE 17.5");
    says(&network, &["units", "warm_units", "region=north"], "INCOMPLETE: could not reach d2.");
    says(&network, &["alarms"], "stale d2");
    assert_eq!(json(&network, &["status"])["sources"][1]["stale"], true);
}

#[test]
fn queries_are_put_listed_and_deleted() {
    let network = Network::start();
    let sql = "SELECT min(value) FROM latest WHERE value < 0";
    let put = ["queries", "put", "a/b c", "--sql", sql, "--within", "1%", "--for", "30m", "--below", "-25"];
    assert_eq!(run(&network, &put), "Saved a/b c.\n");
    assert!(run(&network, &["queries"]).contains(&format!(" 1% for 30m, below -25 {sql}\n")));
    let listed = &json(&network, &["queries"])["queries"][0];
    assert_eq!((&listed["name"], listed["bytes_per_s"].is_number()), (&json!("a/b c"), true));
    assert_eq!(json(&network, &["queries", "delete", "a/b c"]), json!({"deleted": "a/b c"}));
    assert!(!run(&network, &["queries"]).contains(sql));
    refused(
        &network,
        &["queries", "put", "x", "--sql", "SELECT count(*) FROM readings", "--within", "0"],
        "needs `every`",
    );
}

#[test]
fn a_query_is_costed_before_it_is_saved() {
    let network = Network::start();
    let put = |sql, last| ["queries", "put", "costly", "--sql", sql, "--within", "0", last];
    let (sql, typo) =
        ("SELECT depot, avg(value) FROM latest GROUP BY depot", "SELECT count(*) FROM latest WHERE kind = 'x'");
    let estimate = json(&network, &put(sql, "--dry-run"));
    let number = |field: &str| estimate[field].as_f64().unwrap();
    assert!(0.0 < number("bytes_per_s") && number("bytes_per_s") <= number("most_bytes_per_s"), "{estimate}");
    assert!(number("share") < number("share_after") && estimate["near_limit"] == false, "{estimate}");
    assert!(run(&network, &put(typo, "--dry-run")).contains("warning: it matches no sensor"));
    assert!(!run(&network, &["queries"]).contains("costly"));

    let saved = bare(&network, &put(sql, "--yes")).output().unwrap();
    assert!(String::from_utf8_lossy(&saved.stderr).contains("It will cost about"));
    assert_eq!(succeeded(saved), "Saved costly.\n");
}

#[test]
fn a_watch_says_when_the_root_is_gone_and_carries_on_when_it_is_back() {
    let mut network = Network::start();
    let sensors = Sensors::start(&network);
    let [out, err] = ["out", "err"].map(|name| network.path(name));
    let mut command = bare(&network, &["answers", "total", "--watch", "--json"]);
    let _watch = Group::spawn(command.stdout(fs::File::create(&out).unwrap()).stderr(fs::File::create(&err).unwrap()));
    let has = |file: &Path, text: &str| fs::read_to_string(file).unwrap().contains(text);
    until("it shows the total", || has(&out, r#""value":12,"#));
    network.kill("r1");
    until("it says that the root is gone", || has(&err, "NOT LIVE"));
    sensors.set("t1", 5.0);
    network.restart("r1");
    until("it shows the new total", || has(&out, r#""value":13,"#));

    // As with `| head -1`.
    let mut watch = Group::spawn(bare(&network, &["answers", "--watch"]).stdout(Stdio::piped()));
    assert!(BufReader::new(watch.0.stdout.take().unwrap()).lines().next().unwrap().unwrap().starts_with("At "));
    until("it ends with its reader", || watch.0.try_wait().unwrap().is_some());
}

#[test]
fn exports_hold_only_settled_windows_and_a_whole_record() {
    let mut network = Network::start();
    let start = now() / 10_000 * 10_000 - 30_000;
    let reading = |offset: i64, value: f64| json!({"sensor": "t3", "time": start + offset, "value": value});
    let batch = json!([reading(0, 1.5), reading(1, -2.0), reading(10_000, 3.125)]);
    let logged_at = network.api("d3").post("/api/v1/readings", &batch).unwrap()["logged_at"].as_i64().unwrap();

    let [first, second, third] = [0, 10_000, 20_000].map(|offset| rfc3339(start + offset));
    let windows = format!("window_start,window_end,value,lacks\n{first},{second},2,\n{second},{third},1,\n");
    until("both windows are exported", || run(&network, &["export", "windows", "readings", "--to", &third]) == windows);
    let later = run(&network, &["export", "windows", "readings", "--from", &second, "--to", &third]);
    assert_eq!(later, format!("window_start,window_end,value,lacks\n{second},{third},1,\n"));
    refused(&network, &["export", "windows", "total"], "has no windows");

    let line = |(offset, value): (i64, &str)| format!("{logged_at},t3,{},{value}\n", start + offset);
    let record =
        format!("logged_at,sensor,time,value\n{}", [(0, "1.5"), (1, "-2"), (10_000, "3.125")].map(line).concat());
    assert_eq!(run(&network, &["export", "readings", "t3"]), record);
    assert_eq!(succeeded(network.cli("d3", &["export", "readings", "t3"])), record);
    assert_eq!(run(&network, &["export", "readings", "t3", "--to", &logged_at.to_string()]).lines().count(), 1);
    refused(&network, &["export", "readings", "t9"], "t9");

    network.kill("d1");
    let from = (now() / 10_000 * 10_000).to_string();
    until("a window has ended that cannot settle", || {
        let output = bare(&network, &["export", "windows", "readings", "--from", &from]).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("Wrote 0 settled rows. Left out 1 rows")
    });
}

#[test]
fn an_export_has_a_moved_sensors_past_or_says_which_depot_it_could_not_ask() {
    let mut network = Network::start();
    let first = network.log("d3", "t3", 1.0);
    await_fleet(&network, "d1", applied(&network, DEPOTS, &SENSORS.replace("t3,d3", "t3,d1")));
    // One that is dated as early as the move is pending until the old depot has been asked, and so is in no export yet.
    send(&network, "d1", "t3", first + 1, 2.0);
    network.await_source("d1", "has counted it", |source| source["readings"] == 1);
    let record = run(&network, &["export", "readings", "t3"]);
    assert!(record.lines().map(|line| line.rsplit(',').next().unwrap()).eq(["value", "1", "2"]), "{record}");
    network.kill("d3");
    let output = bare(&network, &["export", "readings", "t3"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("Could not ask d3."));
}

#[test]
fn an_export_of_windows_tells_of_readings_that_may_be_lost() {
    let mut network = Network::start();
    let logged_at = network.log("d3", "t3", 1.0);
    network.await_source("d3", "has it covered", |source| source["covered_to"].as_i64() >= Some(logged_at));
    network.wipe("d3");
    network.restart("d3");
    network.await_source("d3", "has been reset", |source| source["reset_at"].is_i64());
    let from = (now() + 120_000).to_string();
    let output = bare(&network, &["export", "windows", "readings", "--from", &from]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("d3 was reset, so windows may lack"));
    network.await_ready("d3");
    let output = bare(&network, &["export", "readings", "t3"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("logs may lack readings: d3."));
}

#[test]
fn a_range_of_windows_may_have_only_an_end() {
    let network = Network::start();
    let window = now() / 10_000 * 10_000 - 600_000;
    send(&network, "d3", "t3", window, 1.0);
    let answers = || network.api("r1").get(&format!("/api/v1/answers?query=readings&to={window}")).unwrap_or_default();
    until("it is shown", || answers()["answers"][0]["rows"][0]["window"] == window);
}

#[test]
fn bash_completes_the_commands() {
    let script = succeeded(tiertrack(["completions", "bash"]))
        + r#"COMP_WORDS=(tiertrack answers --w); COMP_CWORD=2; _tiertrack tiertrack --w answers; echo "${COMPREPLY[@]}""#;
    let mut bash = Command::new("bash").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    std::io::Write::write_all(&mut bash.stdin.take().unwrap(), script.as_bytes()).unwrap();
    assert_eq!(succeeded(bash.wait_with_output().unwrap()), "--watch\n");
}

/// The help of a command, then of each of its subcommands.
fn reference(path: &[&str]) -> String {
    let help = succeeded(Command::new(PROGRAM).args(path).arg("--help").env_clear().output().unwrap());
    let help: String = help.lines().map(|line| format!("{}\n", line.trim_end())).collect();
    let listed = help.lines().skip_while(|line| *line != "Commands:").skip(1).take_while(|line| !line.is_empty());
    let names = listed.filter_map(|line| line.split_whitespace().next()).filter(|name| *name != "help");
    let below: String = names.map(|name| reference(&[path, &[name]].concat())).collect();
    format!("\n## {}\n\n```text\n{help}```\n{below}", [&["tiertrack"], path].concat().join(" "))
}

/// Every command's help, with the options that most of them share given once.
fn whole_reference() -> String {
    let status = reference(&["status"]);
    let shared = &status[status.find("Connection:\n").unwrap()..];
    let commands = reference(&[]).replace(shared, "Connection: the options at the end of this page\n```\n");
    format!("{commands}\n## tiertrack's connection options\n\n```text\n{shared}")
}

#[test]
fn the_reference_is_current() {
    const HOW: &str = "UPDATE_REFERENCE=1 cargo test -p tiertrack --test system the_reference_is_current";
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/cli.md");
    let expected =
        format!("# The command line\n\nMade from the program's own help by\n`{HOW}`.\n{}", whole_reference());
    if std::env::var_os("UPDATE_REFERENCE").is_some() {
        fs::write(&file, &expected).unwrap();
    }
    assert!(fs::read_to_string(file).unwrap() == expected, "docs/cli.md is out of date: run {HOW}");
}
