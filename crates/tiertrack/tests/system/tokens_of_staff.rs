//! Tokens that end, a token for two sites, and maintenance by its holder.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};
use tiertrack::client::Client;

use crate::common::{Network, eventually, now, refusal, succeeded, until};

fn three_sites(folder: &Path) {
    let sensors = "sensor,depot,unit\nt1,d1,freezer\nu1,d1,fridge\nt2,d2,freezer\nt3,d3,freezer\n";
    let queries = "[warmest]\nsql = 'SELECT depot, max(value) FROM latest GROUP BY depot'\nwithin = 0";
    fs::create_dir_all(folder).unwrap();
    for (name, text) in
        [("depots.csv", "depot,hub\nd1,h1\nd2,h1\nd3,h1\n"), ("sensors.csv", sensors), ("queries.toml", queries)]
    {
        fs::write(folder.join(name), text).unwrap();
    }
}

fn create(network: &Network, args: &str) -> String {
    succeeded(network.cli("r1", &Vec::from_iter(["token", "create"].into_iter().chain(args.split(' '))))).trim().into()
}

fn column(list: &Value, name: &str) -> Value {
    list.as_array().unwrap().iter().map(|it| it[name].clone()).collect()
}

#[test]
fn a_token_ends_at_the_roots_and_at_a_depot_that_is_cut_off_and_no_restart_brings_it_back() {
    let mut network = Network::start_with(three_sites, &["--no-sensors"]);
    let lasting = create(&network, "screen --role view --expires 1h");
    let token = create(&network, "temp --role view --expires 15s");
    let whoami = |network: &Network, node, token| Client::new(&network.node(node).http, token).get("/api/v1/whoami");
    let ends_at = eventually("the depot has it", || whoami(&network, "d1", &token).ok())["ends_at"].as_i64().unwrap();
    assert_eq!(whoami(&network, "r1", &token).unwrap()["ends_at"], ends_at);
    network.kill("h1");
    for node in ["d1", "r1"] {
        let why = eventually("it ends", || whoami(&network, node, &token).err()).to_string();
        assert!(why.contains("ended at") && why.contains("401") && now() >= ends_at, "{why}");
    }
    let saved = || fs::read(network.node("d1").data.join("token-time")).ok()?.first_chunk().copied();
    until("the depot has saved that", || saved().is_some_and(|it| i64::from_le_bytes(it) >= ends_at));
    network.kill("d1");
    network.restart("d1");
    until("the depot is back", || whoami(&network, "d1", &lasting).is_ok());
    assert_eq!(refusal(whoami(&network, "d1", &token)), 401);
    for length in ["0s", "soon", "5M", "1000y"] {
        let asked = json!({"name": "other", "role": "view", "expires": length});
        assert_eq!(refusal(network.api("r1").post("/api/v1/tokens", &asked)), 400, "{length}");
    }
}

#[test]
fn the_manager_of_two_sites_sees_both_and_holds_the_pages_of_no_other() {
    let network = Network::start_with(three_sites, &["--no-sensors"]);
    let token = create(&network, "ann --role acknowledge --only depot=d1 --only depot=d2");
    let at = |node| Client::new(&network.node(node).http, &token);
    let (ann, admin) = (at("r1"), network.api("r1"));
    let answers = eventually("there are answers", || ann.get("/api/v1/answers").ok());
    assert_eq!(column(&answers["sources"], "depot"), json!(["d1", "d2"]));
    assert_eq!(column(&answers["answers"][0]["rows"], "group"), json!([{"depot": "d1"}, {"depot": "d2"}]));
    let logged_at = network.log("d2", "t2", 4.25);
    for node in ["d2", "r1"] {
        let path = format!("/api/v1/history?sensor=t2&from={}&to={}", logged_at - 60_000, logged_at + 60_000);
        until("the second site has a chart", || at(node).get(&path).is_ok_and(|it| it.to_string().contains("4.25")));
    }
    until("the third site refuses it", || refusal(at("d3").get("/api/v1/sensors")) == 403);

    let to = now() + 3_600_000;
    let add = |who: &Client, labels| who.post("/api/v1/maintenance", &json!({"labels": labels, "to": to, "note": "n"}));
    let end = |window: &Value| ann.delete(&format!("/api/v1/maintenance/{}", window["id"].as_str().unwrap()));
    for labels in [json!({}), json!({"unit": "freezer"}), json!({"sensor": "t3"}), json!({"depot": ["d1", "d3"]})] {
        assert_eq!(refusal(add(&ann, labels)), 403);
    }
    let own = add(&ann, json!({"unit": "fridge"})).unwrap();
    assert_eq!((&own["labels"], &own["by"]), (&json!({"depot": ["d1", "d2"], "unit": "fridge"}), &json!("ann")));
    end(&own).unwrap();
    assert_eq!(refusal(end(&add(&admin, json!({"depot": "d3"})).unwrap())), 404);
    assert_eq!(refusal(end(&add(&admin, json!({"depot": ["d1", "d3"]})).unwrap())), 403);
    assert_eq!(column(&ann.get("/api/v1/maintenance").unwrap()["maintenance"], "labels"), json!([{"depot": "d1"}]));

    fs::write(network.path("ann.token"), &token).unwrap();
    let command = "maintenance add depot=d2 unit=freezer --for 2h --note seals --token-file ann.token";
    assert!(succeeded(network.cli("r1", &Vec::from_iter(command.split(' ')))).contains("depot=d2, unit=freezer"));
    let outcomes = (0..60).map(|no| add(&ann, json!({"depot": "d1", "unit": format!("spare-{no}")})));
    assert_eq!(Vec::from_iter(outcomes.filter(Result::is_err).map(refusal)), [429; 11]);
    for args in ["viewer --role view --only depot=d1", "shift --role acknowledge"] {
        let other = Client::new(&network.node("r1").http, &create(&network, args));
        assert_eq!(refusal(add(&other, json!({"depot": "d1"}))), 403, "{args}");
    }
}
