//! Nothing that a command shows a depot is good at the roots.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;

use axum::Router;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use tiertrack::client::Client;
use tiertrack::http::mark_as_depot;

use crate::common::{Network, RUNTIME, refusal, succeeded, until};

/// The tokens that these commands show to a thief, who says that he is a depot or does not.
fn shown(network: &Network, admits_it: bool, commands: &[&[&str]]) -> BTreeSet<String> {
    let seen = Arc::<Mutex<BTreeSet<String>>>::default();
    let loot = seen.clone();
    let thief = Router::new().fallback(move |headers: HeaderMap| {
        loot.lock().extend(headers.get(AUTHORIZATION).map(|it| it.to_str().unwrap().replace("Bearer ", "")));
        std::future::ready(StatusCode::UNAUTHORIZED)
    });
    let listener = RUNTIME.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let server =
        RUNTIME.spawn(axum::serve(listener, if admits_it { mark_as_depot(thief) } else { thief }).into_future());
    commands.iter().for_each(|command| drop(network.cli("d1", &[command, &["--url", &url][..]].concat())));
    server.abort();
    std::mem::take(&mut seen.lock())
}

#[test]
fn what_a_command_shows_a_depot_is_good_there_and_not_at_the_roots() {
    let network = Network::start();
    network.log("d1", "t1", 1.0);
    fs::write(network.path("dump.csv"), "logged_at,sensor,time,value\n1,t1,1,1\n").unwrap();
    let for_depots: [&[&str]; 2] = [&["log", "send", "dump.csv"], &["export", "readings", "t1"]];
    let for_any: [&[&str]; 3] = [&["excursions"], &["status"], &["token", "list"]];
    for (admits_it, commands) in [(true, &for_depots[..]), (false, &for_depots), (true, &for_any)] {
        let tokens = shown(&network, admits_it, commands);
        assert_eq!(tokens.len(), 1, "{commands:?}");
        let api = |node| Client::new(&network.node(node).http, tokens.first().unwrap());
        api("d1").stream("/api/v1/readings").map(drop).unwrap();
        until("a root refuses it", || refusal(api("r1").get("/api/v1/queries").map(drop)) == 401);
    }
    assert_eq!(succeeded(network.cli("d1", &["export", "readings", "t1"])).lines().count(), 2);
}

/// One that runs 0.4.0 does not.
#[test]
fn readings_are_exported_from_a_depot_that_does_not_say_that_it_is_one() {
    const RECORD: &str = "logged_at,sensor,time,value\n1,t1,1,4\n";
    let depot = Router::new().route("/api/v1/readings", axum::routing::get(async || RECORD));
    let listener = RUNTIME.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let server = RUNTIME.spawn(axum::serve(listener, depot).into_future());
    let output = Network::start().cli("d1", &["export", "readings", "t1", "--url", &url]);
    server.abort();
    assert_eq!(succeeded(output), RECORD);
}

#[test]
#[should_panic(expected = "it was shown the whole token")]
fn known_issue_a_general_command_shows_the_whole_token_to_a_depot_that_does_not_say_that_it_is_one() {
    let network = Network::start();
    assert!(!shown(&network, false, &[&["excursions"]]).contains(&network.token), "it was shown the whole token");
}
