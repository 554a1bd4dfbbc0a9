//! Thieves who hold a revoked parent's key and its address too. Its children must have nothing to do with them.

use std::time::Duration;

use tiertrack::link::{Listener, Stream};
use tiertrack::pki::{Identity, Role};
use tiertrack_protocol::message::{Home, HubToDepot, RootToHub, Welcome};
use tiertrack_protocol::wire::Encoder;
use tiertrack_protocol::{DepotConfig, Token};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::common::{Network, PATIENCE, RUNTIME, succeeded, until, write_fleet};

/// Kills `victim`, revokes it through `root`, and waits until `depot` has a config that says so. Its hub then knows too.
fn revoke(network: &mut Network, victim: &str, root: &str, depot: &str) {
    network.kill(victim);
    let tls = network.node(victim).tls.to_str().unwrap();
    until("it is revoked", || network.cli(root, &["cert", "revoke", "--tls", tls]).status.success());
    let token = succeeded(network.cli(root, &["token", "create", "later", "--role", "admin"]));
    let api = tiertrack::client::Client::new(&network.node(depot).http, token.trim());
    until("the depot has a later config", || api.stream("/api/v1/readings").is_ok());
}

fn pose_as(network: &Network, victim: &str, children: Role) -> Listener {
    let (node, _runtime) = (network.node(victim), RUNTIME.enter());
    let identity = Identity::load(&node.tls, node.role, victim).unwrap();
    Listener::bind(node.listen.as_ref().unwrap().parse().unwrap(), identity, children).unwrap()
}

/// Links from the other children are let go.
fn call_from(port: &mut Listener, child: &str) -> Stream {
    let accept = async {
        loop {
            match port.accept().await {
                (stream, peer) if peer.name == child => return stream,
                _ => {}
            }
        }
    };
    RUNTIME.block_on(async { timeout(PATIENCE, accept).await }).expect("the child dials")
}

/// Says `bytes`, and returns all that the child says until it hangs up.
fn tempt(mut stream: Stream, bytes: &[u8]) -> Vec<u8> {
    let mut heard = Vec::new();
    RUNTIME.block_on(async {
        stream.write_all(bytes).await.ok();
        timeout(PATIENCE, stream.read_to_end(&mut heard)).await.expect("the child hangs up").ok();
    });
    heard
}

#[test]
fn a_hub_tells_a_revoked_root_nothing_and_heeds_nothing_that_it_says() {
    let mut network = Network::start_with(write_fleet, &["--no-sensors", "--roots", "3"]);
    revoke(&mut network, "r3", "r1", "d1");
    let mut port = pose_as(&network, "r3", Role::Hub);
    // A hub wants only two links.
    network.kill("r2");
    let mut stream = call_from(&mut port, "h1");
    // It neither says hello nor hangs up, which would mean another handshake.
    RUNTIME.block_on(async { timeout(Duration::from_secs(2), stream.read_u8()).await }).unwrap_err();

    assert_eq!(tempt(stream, &Encoder::default().encode(&RootToHub::Refused)), [0; 0]);
    network.restart("r2");
    assert_eq!(network.await_value("total", network.log("d1", "t1", 2.0)), Some(2.0));
    let log = std::fs::read_to_string(&network.node("h1").log).unwrap();
    assert!(!log.contains("the root says that this hub is revoked"), "{log}");
}

#[test]
fn a_depot_takes_no_tokens_from_a_revoked_hub_even_after_a_restart() {
    let mut network = Network::start();
    revoke(&mut network, "h1", "r1", "d1");
    let mut port = pose_as(&network, "h1", Role::Depot);
    network.kill("h2");
    network.restart("d1");

    let token = Token { hash: tiertrack::http::hash_token("the thief's"), role: tiertrack_protocol::Role::Admin };
    let config = Some(DepotConfig::new(Default::default(), vec![token], Default::default()).into());
    let welcome = Welcome { config, home: Home { name: "h1".into(), address: None }, ..Default::default() };
    let bytes = Encoder::default().encode(&HubToDepot::Welcome(welcome.into()));
    assert_eq!(tempt(call_from(&mut port, "d1"), &bytes), [0; 0]);

    network.await_ready("d1");
    let logged_at = network.log("d1", "t1", 2.0);
    network.restart("h2");
    assert_eq!(network.await_value("total", logged_at), Some(2.0));
}
