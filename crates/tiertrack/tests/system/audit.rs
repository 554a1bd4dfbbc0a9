//! The audit log, as an auditor gets it.

use std::fs;

use serde_json::json;
use tiertrack::client::Client;

use crate::common::{Network, now, refusal, succeeded};

#[test]
fn an_auditor_sees_each_value_before_and_after_with_who_and_why_and_can_change_nothing() {
    let network = Network::start_with(crate::common::write_fleet, &["--no-sensors"]);
    let run = |command: &str, reason: &str| {
        succeeded(network.cli("r1", &Vec::from_iter(command.split(' ').chain(["--reason", reason]))))
    };
    let token = run("token create qa --role audit", "=HYPERLINK(1), \"für\" 100% & more\nlines");
    fs::write(network.path("qa.token"), &token).unwrap();
    run("rules put warm --when value>8 --for 5s", "first");
    let from = network.api("r1").get("/api/v1/whoami").unwrap()["time"].to_string();
    run("rules put warm --when value>12 --for 5s", "-5 is too cold");
    succeeded(network.cli("r1", &["fleet", "export", "edited"]));
    let sensors = fs::read_to_string(network.path("edited/sensors.csv")).unwrap();
    fs::write(network.path("edited/sensors.csv"), sensors.replace("t1,d1", "t1,d2")).unwrap();
    run("fleet apply edited --yes", "moved");
    run("queries delete total", "unused");

    let audit = |args: &[&str]| {
        let text = succeeded(network.cli("r1", &[&["audit", "--token-file", "qa.token"], args].concat()));
        assert!(text.starts_with("time,by,action,subject,field,before,after,reason\n"), "{text}");
        let rows = csv::Reader::from_reader(text.as_bytes()).into_records();
        Vec::from_iter(rows.map(|row| Vec::from_iter(row.unwrap().iter().skip(1)).join("|")))
    };
    let all = audit(&[]);
    assert!(
        all.contains(&"admin|add token|qa|role||audit|'=HYPERLINK(1), \"für\" 100% & more\nlines".into()),
        "{all:?}"
    );
    let later = audit(&["--from", &from]);
    let expected =
        ["admin|change rule|warm|when|value>8|value>12|'-5 is too cold", "admin|change sensor|t1|depot|d1|d2|moved"];
    assert_eq!(later[..2], expected);
    assert!(later[2].starts_with("admin|remove query|total|") && later[2].ends_with("||unused"), "{later:?}");
    assert!(audit(&["--from", &(now() + 60_000).to_string()]).is_empty());

    let auditor = Client::new(&network.node("r1").http, token.trim());
    assert_eq!(auditor.get("/api/v1/audit").unwrap()[0]["reason"], "unused");
    auditor.get("/api/v1/queries").unwrap();
    assert_eq!(refusal(auditor.delete("/api/v1/rules/warm")), 403);
    assert_eq!(refusal(auditor.post("/api/v1/excursions/acknowledge", &json!({}))), 403);
    assert_eq!(refusal(network.api("r1").delete(&format!("/api/v1/rules/warm?reason={}", "x".repeat(1001)))), 400);
}
