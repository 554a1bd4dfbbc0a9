//! `tiertrack reader`, as `up` starts it.

use std::process::Command;

use reqwest::StatusCode;
use reqwest::blocking::Response;
use serde_json::{Value, json};

use crate::common::{Group, Network, bare_client, eventually, free_address, now, succeeded, until, write_fleet};

pub struct Reader {
    url: String,
    pub token: String,
}

impl Reader {
    pub fn of(network: &Network) -> Reader {
        let url = network.folder().network().unwrap().unwrap().reader.unwrap().http;
        Reader { url, token: network.token.clone() }
    }

    pub fn with(&self, token: &str) -> Reader {
        Reader { url: self.url.clone(), token: token.into() }
    }

    pub fn get(&self, route: &str, parameters: &[(&str, &str)]) -> Response {
        let url = reqwest::Url::parse_with_params(&format!("{}/api/v1/{route}", self.url), parameters).unwrap();
        bare_client().get(url).bearer_auth(&self.token).send().unwrap()
    }

    /// Waits until it lacks nothing.
    #[track_caller]
    pub fn text(&self, route: &str, parameters: &[(&str, &str)]) -> String {
        let reply =
            eventually(route, || Some(self.get(route, parameters)).filter(|it| it.status() != StatusCode::CONFLICT));
        let (status, text) = (reply.status(), reply.text().unwrap());
        assert_eq!(status, StatusCode::OK, "{text}");
        text
    }

    fn refusal(&self, route: &str, parameters: &[(&str, &str)]) -> (u16, String) {
        let reply = self.get(route, parameters);
        (reply.status().as_u16(), reply.json::<Value>().unwrap()["error"].as_str().unwrap().into())
    }
}

/// `t1` has read 3.5 and `t3` 4.5, and the archive has that. Also gives the times just before and after.
fn with_readings(roots: &str) -> (Network, [String; 2]) {
    let network = Network::start_with(write_fleet, &["--no-sensors", "--tune", "archive=2", "--roots", roots]);
    let from = now();
    let to = [network.log("d1", "t1", 3.5), network.log("d3", "t3", 4.5), now()].into_iter().max().unwrap();
    for depot in ["d1", "d2", "d3"] {
        network.await_source(depot, "it is archived", |it| it["archived_to"].as_i64() > Some(to));
    }
    (network, [from, to].map(|it| it.to_string()))
}

#[test]
fn each_route_gives_what_its_command_gives_while_any_root_can_check_a_token() {
    let (mut network, [from, to]) = with_readings("3");
    let (reader, archive) = (Reader::of(&network), network.folder().network().unwrap().unwrap().archive.unwrap());
    let period = [("from", &*from), ("to", &to), ("zone", "Asia/Kolkata")];
    let get = |route, more: &[(&str, &str)]| reader.text(route, &[more, &period].concat());
    let run = |words: &[&str]| {
        succeeded(network.cli(
            "r1",
            &[words, &["--archive", &archive, "--from", &from, "--to", &to, "--zone", "Asia/Kolkata"]].concat(),
        ))
    };
    let record = get("record", &[("sensor", "t1")]);
    assert!(record.ends_with("+05:30,3.5\n"), "{record}");
    assert_eq!(record, run(&["record", "t1"]));

    let sql = "SELECT depot, count(*) AS n, max(value) AS top FROM readings GROUP BY depot";
    assert_eq!([get("ask", &[("sql", sql)]), run(&["ask", sql])], ["depot,n,top\nd1,1,3.5\nd3,1,4.5\n"; 2]);
    let json: Value = serde_json::from_str(&get("ask", &[("sql", sql), ("format", "json")])).unwrap();
    assert_eq!(json["rows"], json!([{"depot": "d1", "n": 1, "top": 3.5}, {"depot": "d3", "n": 1, "top": 4.5}]));
    assert_eq!(json["lacks"], json!([]));

    let reports = [get("report", &[("depot", "d1"), ("max", "3")]), run(&["report", "--depot", "d1", "--max", "3"])];
    assert!(reports[0].contains("+05:30 Asia/Kolkata") && !reports[0].contains(&archive), "{}", reports[0]);
    let [served, printed] = reports.each_ref().map(|it| it.split_once("SHA-256").unwrap().1);
    assert_eq!(served, printed);

    network.kill("r1");
    until("another root is asked", || reader.get("record", &[("sensor", "t1")]).status() == StatusCode::OK);
    network.kill("r2");
    assert_eq!(reader.refusal("record", &[("sensor", "t1")]).0, 503);
}

#[test]
fn csv_that_lacks_some_of_its_period_is_given_only_when_it_is_asked_for_in_part() {
    let (network, [from, _]) = with_readings("1");
    let (reader, tomorrow) = (Reader::of(&network), (now() + 86_400_000).to_string());
    for (route, subject) in [("record", ("sensor", "t1")), ("ask", ("sql", "SELECT max(value) FROM readings"))] {
        let asked = [subject, ("from", &from), ("to", &tomorrow)];
        let (status, why) = reader.refusal(route, &asked);
        assert!(status == 409 && why.contains("d1") && why.contains("not archived yet"), "{status} {why}");
        let reply = reader.get(route, &[&asked[..], &[("partial", "true")]].concat());
        assert!(reply.headers()["tiertrack-lacks"].to_str().unwrap().contains("not archived yet"));
        assert!(reply.text().unwrap().ends_with(".5\n"));
    }
    let asked = [("sql", "SELECT max(value) FROM readings"), ("from", &from), ("to", &tomorrow), ("format", "json")];
    assert!(
        reader.get("ask", &asked).json::<Value>().unwrap()["lacks"][0].as_str().unwrap().contains("not archived yet")
    );
}

#[test]
fn an_old_period_is_in_doubt_while_a_depot_that_cannot_be_asked_has_readings_that_count_and_are_not_archived() {
    let (mut network, [from, to]) = with_readings("1");
    let (reader, archive) = (Reader::of(&network), network.folder().path().join("archive"));
    let asked = [("sensor", "t1"), ("from", "0"), ("to", &to)];
    reader.text("record", &asked);
    // Hubs store only where they find the archive's id.
    std::fs::rename(archive.join("id"), network.path("id")).unwrap();
    std::fs::rename(archive.join("incoming"), network.path("incoming")).unwrap();
    std::fs::write(archive.join("incoming"), "").unwrap();
    let late = json!([{"sensor": "t1", "time": from.parse::<i64>().unwrap() - 86_400_000, "value": 9}]);
    let logged_at = network.api("d1").post("/api/v1/readings", &late).unwrap()["through"].as_i64();
    network.await_source("d1", "it has counted", |it| it["covered_to"].as_i64() >= logged_at);
    ["h1", "h2", "d1"].into_iter().for_each(|node| network.kill(node));
    std::fs::remove_file(archive.join("incoming")).unwrap();
    ["id", "incoming"].into_iter().for_each(|name| std::fs::rename(network.path(name), archive.join(name)).unwrap());
    network.await_source("d1", "it is stale", |it| it["stale"] == true);
    let (status, why) = reader.refusal("record", &asked);
    assert!(status == 409 && why.contains("d1 is out of reach"), "{status} {why}");
}

#[test]
fn the_guides_example_gets_a_table_with_pandas() {
    let (network, [from, to]) = with_readings("1");
    let guide = std::fs::read_to_string(crate::documents::repository().join("docs/reader.md")).unwrap();
    let (_, example) = crate::documents::blocks(&guide).find(|it| it.0 == "python").unwrap();
    let Reader { url, token } = Reader::of(&network);
    let variables = [("READER", &*url), ("TIERTRACK_TOKEN", &token), ("FROM", &from), ("TO", &to), ("no_proxy", "*")];
    let output = Command::new("python3").args(["-c", example]).envs(variables).output().unwrap();
    assert_eq!(succeeded(output), "{'d1': 3.5, 'd3': 4.5}\n");
}

#[test]
fn a_mistake_is_named_and_a_token_is_good_only_for_what_it_is_at_the_roots() {
    let (network, [from, to]) = with_readings("1");
    let reader = Reader::of(&network);
    let mistakes: [(_, &[_], _, _); 10] = [
        ("record", &[], 400, "give `sensor`"),
        ("record", &[("sensor", "--help")], 404, "no sensor named --help"),
        ("record", &[("sensor", "t1"), ("from", "yesterday")], 400, "write it as 2027-01-04"),
        ("record", &[("sensor", "t1"), ("zone", "Mars")], 400, "no `zone` named"),
        ("report", &[("depot", "d1"), ("fleet", "fleet")], 400, "`fleet=fleet` means nothing here"),
        ("report", &[("depot", "d1"), ("max", "warm")], 400, "neither a number nor a label"),
        ("report", &[("sensor", "t9"), ("from", &from)], 404, "no sensor fits"),
        ("ask", &[("sql", "SELECT max(colour) FROM readings"), ("from", &from), ("to", &to)], 400, "colour"),
        ("ask", &[("sql", "SELECT max(value) FROM readings")], 400, "not provided: from"),
        ("snapshot", &[], 404, "a reader has only"),
    ];
    for (route, parameters, expected, words) in mistakes {
        let (status, why) = reader.refusal(route, parameters);
        assert!(status == expected && why.contains(words), "{route} {parameters:?}: {status} {why}");
    }

    let create =
        |words: &[&str]| reader.with(succeeded(network.cli("r1", &[&["token", "create"], words].concat())).trim());
    let site = create(&["site", "--role", "view", "--only", "depot=d1"]);
    assert!(site.text("record", &[("sensor", "t1")]).ends_with(",3.5\n"));
    let (theirs, nobodys) = (site.refusal("record", &[("sensor", "t3")]), site.refusal("record", &[("sensor", "t9")]));
    assert_eq!((theirs.0, theirs.1.replace("t3", "t9")), nobodys);
    assert_eq!(site.refusal("report", &[("depot", "d3")]).0, 404);
    succeeded(network.cli("r1", &["token", "revoke", "site"]));
    assert_eq!(site.refusal("record", &[("sensor", "t1")]).0, 401);
    assert_eq!(create(&["gateway", "--role", "send", "--depot", "d1"]).refusal("record", &[("sensor", "t1")]).0, 403);
}

#[test]
fn a_request_past_a_limit_is_refused_and_the_reader_goes_on() {
    let (network, [from, to]) = with_readings("1");
    for (limit, words) in [("--time-limit=1ms", "over 1ms"), ("--memory-limit=1MiB", "over 1.0 MiB")] {
        let (mut command, address) =
            (network.folder().network().unwrap().unwrap().reader.unwrap().command, free_address());
        let place = command.iter().position(|it| it == "--http").unwrap() + 1;
        command[place] = address.to_string();
        let _process = Group::spawn(Command::new(&command[0]).args(&command[1..]).arg(limit));
        let reader = Reader { url: format!("http://{address}"), token: network.token.clone() };
        until("it listens", || bare_client().get(format!("{}/-/ready", reader.url)).send().is_ok());
        for _ in 0..2 {
            let (status, why) =
                reader.refusal("ask", &[("sql", "SELECT max(value) FROM readings"), ("from", &from), ("to", &to)]);
            assert!(status == 422 && why.contains(words), "{status} {why}");
        }
    }
}

#[test]
fn it_goes_on_once_its_programs_file_has_been_replaced() {
    let (network, [from, to]) = with_readings("1");
    let (mut command, address) = (network.folder().network().unwrap().unwrap().reader.unwrap().command, free_address());
    let (place, program) = (command.iter().position(|it| it == "--http").unwrap() + 1, network.path("program"));
    command[place] = address.to_string();
    let install =
        || succeeded(Command::new("cp").args(["--remove-destination", &command[0]]).arg(&program).output().unwrap());
    install();
    let _process = Group::spawn(Command::new(&program).args(&command[1..]));
    let reader = Reader { url: format!("http://{address}"), token: network.token.clone() };
    until("it listens", || bare_client().get(format!("{}/-/ready", reader.url)).send().is_ok());
    install();
    assert!(reader.text("record", &[("sensor", "t1"), ("from", &from), ("to", &to)]).contains("3.5"));
}
