//! The commands and `/metrics` show no figure as more than it is, and say what went wrong in words that name the cause.

use std::process::Command;

use serde_json::json;
use tiertrack::client::Client;
use tiertrack::utc::rfc3339;

use crate::common::{Network, PROGRAM, Sensors, succeeded, until};

#[test]
fn a_new_sliding_row_says_that_it_covers_only_from_its_since() {
    let network = Network::start();
    let _sensors = Sensors::start(&network);
    let put = |name: &str, every, over| {
        let from =
            tiertrack_query::Every::parse(every, Default::default()).unwrap().end_of(crate::common::now() - 5000);
        let text =
            json!({"sql": "SELECT max(value) FROM readings", "within": 0, "every": every, "over": over, "from": from});
        network.api("r1").put(&format!("/api/v1/queries/{name}"), &text).unwrap()["since"].as_i64().unwrap()
    };
    let (filling, waiting, _) = (put("filling", "10s", "1h"), put("waiting", "1d", "7d"), put("whole", "10s", "10s"));
    let line = |name| succeeded(network.cli("r1", &["answers", name])).split_whitespace().collect::<Vec<_>>().join(" ");
    let short = |time| rfc3339(time).replace(".000", "");
    until("it has begun", || line("filling").contains(&format!("{0} sliding, ONLY SINCE {0} 4 4 4", short(filling))));
    until("it has filled", || line("whole").contains("sliding 4 4 4"));

    let (metrics, early) = (network.metrics("r1"), line("waiting"));
    let value =
        |name: &str| metrics.lines().find(|it| it.starts_with(&format!("tiertrack_answer_value{{query=\"{name}\"")));
    assert!(value("filling").unwrap().contains(&format!("partial_since=\"{}\"", rfc3339(filling))), "{metrics}");
    assert!(metrics.contains(&format!("tiertrack_answer_since_seconds{{query=\"waiting\"}} {}", waiting / 1000)));
    assert!(value("whole").is_none_or(|it| !it.contains("partial")));
    // Midnight may have passed.
    if crate::common::now() < waiting {
        assert!(early.contains(&format!("NOTHING UNTIL {} - - -", short(waiting))), "{early}");
        assert!(!metrics.contains("tiertrack_answer_stale_sources{query=\"waiting\""), "{metrics}");
    }
}

#[test]
fn no_command_complains_when_its_reader_has_gone() {
    let network = Network::start();
    network.log("d1", "t1", 4.0);
    for args in [
        "excursions export",
        "export windows readings",
        "export readings t1",
        "answers",
        "token list",
        "check fleet",
        "completions bash",
    ] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = Command::new(PROGRAM);
        command.args(args.split(' ')).current_dir(network.path("")).stdout(writer);
        command.args(if args.starts_with('c') { &[][..] } else { &["--network", "network"] });
        let output = command.output().unwrap();
        assert_eq!((output.status.code(), &*String::from_utf8_lossy(&output.stderr)), (Some(141), ""), "{args}");
    }
}

#[test]
fn asking_the_wrong_node_or_with_the_wrong_token_says_so() {
    let network = Network::start();
    let said = |node, args: &[&str]| String::from_utf8(network.cli(node, args).stderr).unwrap();
    let at_root = said("r1", &["export", "readings", "t2"]);
    assert!(at_root.contains("is a root") && at_root.contains("the depot of t2"), "{at_root}");
    assert!(said("d1", &["answers"]).contains("at a root's"));
    for (token, why) in [("a guess".to_owned(), "not known here"), (format!("“{}”", network.token), "curly quote")]
    {
        let refusal = Client::new(&network.node("r1").http, &token).get("/api/v1/whoami").unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
    }
}
