//! Edits that someone else makes while `fleet apply` waits for its answer.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use serde_json::json;

use crate::common::{Network, PROGRAM, succeeded};

/// Adds to a file of the folder `copy`, and applies that. A colleague puts the query `theirs` before it is confirmed.
fn apply_beside_a_colleague(network: &Network, (file, more): (&str, &str), theirs: &str) -> bool {
    succeeded(network.cli("r1", &["fleet", "export", "copy"]));
    let (folder, file) = (network.path("copy"), network.path("copy").join(file));
    fs::write(&file, fs::read_to_string(&file).unwrap() + more).unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["fleet", "apply", "--queries"]).arg(folder).stdin(Stdio::piped()).stdout(Stdio::piped());
    command.env("TIERTRACK_URL", &network.node("r1").http).env("TIERTRACK_TOKEN", &network.token);
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().starts_with("+ add"));
    let text = json!({"sql": "SELECT min(value) FROM latest", "within": 0});
    network.api("r1").put(&format!("/api/v1/queries/{theirs}"), &text).unwrap();
    child.stdin.take().unwrap().write_all(b"y\n").unwrap();
    child.wait().unwrap().success()
}

#[test]
fn a_colleagues_query_is_neither_replaced_nor_later_deleted_by_a_folder_that_never_had_it() {
    let network = Network::start();
    let query = |name| format!("\n[{name}]\nsql = 'SELECT max(value) FROM latest'\nwithin = 0\n");
    for (edit, theirs, is_made) in [
        (("sensors.csv", "t9,d1,door\n"), "first", true),
        (("queries.toml", &*query("ours")), "second", true),
        (("queries.toml", &*query("third")), "third", false),
    ] {
        assert_eq!(apply_beside_a_colleague(&network, edit, theirs), is_made, "{theirs}");
        let again = network.cli("r1", &["fleet", "apply", "copy", "--queries", "--yes"]);
        let said = String::from_utf8(again.stderr).unwrap();
        assert!(said.contains(&format!("so nothing was changed: query {theirs} ")), "{said}");
    }
}
