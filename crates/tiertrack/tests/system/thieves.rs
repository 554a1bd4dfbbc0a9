//! Thieves who hold a revoked parent's key and its address too. Its children must have nothing to do with them.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use rustls::{ServerConfig, ServerConnection, StreamOwned};
use tiertrack::enrolment::{self, Ask};
use tiertrack::link::{Dialer, Listener, Remote, Stream};
use tiertrack::pki::{Applicant, Identity, Issuer, Peer, Role};
use tiertrack_depot as depot;
use tiertrack_protocol::enrolment::Reply;
use tiertrack_protocol::message::{Home, HubToDepot, RootToHub, Welcome};
use tiertrack_protocol::warrant::{Edition, Terms};
use tiertrack_protocol::wire::Encoder;
use tiertrack_protocol::{DepotConfig, Route, Token};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::common::{Network, PATIENCE, RUNTIME, now, refusal, succeeded, until, write_fleet};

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

/// The same for the next depot that dials for a link. It may hang up as soon as it has seen the certificate, so the thief asks
/// for none in return, which lets him send `bytes` together with his own.
fn tempt_during_handshake(port: &TcpListener, identity: &Identity, bytes: &[u8]) -> Vec<u8> {
    let hubs = identity.server(&[Role::Depot], false);
    let builder = ServerConfig::builder_with_provider(hubs.crypto_provider().clone());
    let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]).unwrap();
    let mut config = builder.with_no_client_auth().with_cert_resolver(hubs.cert_resolver.clone());
    (config.alpn_protocols, config.send_half_rtt_data) = (hubs.alpn_protocols.clone(), true);
    let (config, mut heard) = (Arc::new(config), Vec::new());
    port.set_nonblocking(true).unwrap();
    until("a depot dials", || {
        let Ok((tcp, _)) = port.accept() else { return false };
        tcp.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut link = StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), tcp);
        link.conn.writer().write_all(bytes).unwrap();
        let end = link.read_to_end(&mut heard);
        assert!(!end.is_err_and(|error| error.kind() == ErrorKind::WouldBlock), "the depot hangs up");
        link.conn.alpn_protocol().is_some()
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
    let log = fs::read_to_string(&network.node("h1").log).unwrap();
    assert!(!log.contains("the root says that this hub is revoked"), "{log}");
}

#[test]
fn a_depot_takes_no_tokens_from_a_revoked_hub_even_after_a_restart() {
    let mut network = Network::start();
    revoke(&mut network, "h1", "r1", "d1");
    ["h2", "d1", "d2", "d3"].into_iter().for_each(|node| network.kill(node));
    let port = TcpListener::bind(network.node("h1").listen.as_ref().unwrap()).unwrap();
    network.restart("d1");

    let token = Token::new(tiertrack::http::hash_token("the thief's"), tiertrack_protocol::Role::Admin);
    let config = Some(DepotConfig::new(Default::default(), vec![token], Default::default()).into());
    let welcome = Welcome { config, home: Home { name: "h1".into(), address: None }, ..Default::default() };
    let bytes = Encoder::default().encode(&HubToDepot::Welcome(welcome.into()));
    let identity = Identity::load(&network.node("h1").tls, Role::Hub, "h1").unwrap();
    assert_eq!(tempt_during_handshake(&port, &identity, &bytes), [0; 0]);
    let log = network.node("d1").log.clone();
    until("it says why", || fs::read_to_string(&log).unwrap().contains("a parent whose certificate is revoked"));

    network.await_ready("d1");
    let thief = tiertrack::client::Client::new(&network.node("d1").http, "the thief's");
    assert_eq!(refusal(thief.stream("/api/v1/readings").map(drop)), 401);
    let logged_at = network.log("d1", "t1", 2.0);
    ["h2", "d2", "d3"].into_iter().for_each(|node| network.restart(node));
    assert_eq!(network.await_value("total", logged_at), Some(2.0));
}

#[test]
fn a_hub_that_has_restarted_still_heeds_no_revoked_root() {
    let mut network = Network::start_with(write_fleet, &["--no-sensors", "--roots", "3"]);
    revoke(&mut network, "r3", "r1", "d1");
    let mut port = pose_as(&network, "r3", Role::Hub);
    ["h1", "r1", "r2"].into_iter().for_each(|node| network.kill(node));
    network.restart("h1");
    assert_eq!(tempt(call_from(&mut port, "h1"), &Encoder::default().encode(&RootToHub::Refused)), [0; 0]);
}

/// The thief has a root's key too, or the depot would take no list from him.
#[test]
fn a_depot_that_a_stolen_hub_has_told_to_shun_the_honest_ones_finds_its_way_back() {
    let mut network = Network::start();
    network.await_value("total", network.log("d1", "t1", 1.0));
    let serials = ["h1", "h2"].map(|hub| Peer::from_folder(&network.node(hub).tls).unwrap().serial);
    network.kill("d1");
    let log = tiertrack_log::DiskLog::open(&network.node("d1").data).unwrap();
    let hubs = vec![Route { name: "h1".into(), address: String::new() }];
    let config = depot::Config {
        hubs,
        boot: 1,
        retention: i64::MAX,
        longest_for: tiertrack_query::LONGEST_FOR,
        look_back: depot::Pace::default(),
    };
    let own = depot::Depot::new(config, log, tiertrack::clock::now()).unwrap().config().unwrap().clone();
    network.kill("h1");
    network.kill("h2");
    let mut port = pose_as(&network, "h1", Role::Depot);
    network.restart("d1");

    let config = Arc::new(DepotConfig::new(own.layout.clone(), own.tokens.clone(), serials.into()));
    let (digest, home) = (config.digest, Home { name: "h1".into(), address: None });
    let edition = Edition { changes: 1000, time: now() };
    let terms = Terms {
        config: Some(config.content_hash()),
        branches: own.layout.branches.clone(),
        edition,
        ..Terms::default()
    };
    let warrant =
        Some(terms.sign_for("d1", &Identity::load(&network.node("r1").tls, Role::Root, "r1").unwrap()).into());
    let welcome = Welcome { digest, config: Some(config), home, warrant, ..Default::default() };
    tempt(call_from(&mut port, "d1"), &Encoder::default().encode(&HubToDepot::Welcome(welcome.into())));
    drop(port);
    network.restart("h2");
    assert_eq!(network.await_value("total", network.log("d1", "t1", 2.0)), Some(2.0));
    let log = fs::read_to_string(&network.node("d1").log).unwrap();
    assert!(log.contains("a root says that it is not"), "{log}");
}

/// A revoked hub has no root, but its thief could ask through an honest one, with a depot's key.
#[test]
fn no_root_vouches_for_a_revoked_hub() {
    let mut network = Network::start();
    revoke(&mut network, "h2", "r1", "d1");
    let dialer = Dialer { identity: Identity::load(&network.node("d1").tls, Role::Depot, "d1").unwrap(), from: None };
    let through = Remote { name: "h1".into(), address: network.node("h1").listen.clone().unwrap() };
    let ask = Ask::Vouch { serial: Peer::from_folder(&network.node("h2").tls).unwrap().serial, nonce: 7 };
    until("a root refuses", || match RUNTIME.block_on(enrolment::ask(&dialer, Role::Hub, &through, &ask)) {
        Some(Reply::Issued(_)) => panic!("a root has vouched for it"),
        reply => matches!(reply, Some(Reply::Refused(why)) if why.contains("revoked")),
    });
}

/// As in docs/operations.md. At each step the thief asks for a renewal of a certificate that he made with the issuer.
#[test]
fn the_steps_for_a_stolen_issuer_shut_out_the_certificates_that_it_made() {
    let mut network = Network::start();
    let (nodes, root, loot) = (network.nodes.clone(), network.node("r1").tls.clone(), network.path("loot"));
    let through = Remote { name: "h1".into(), address: network.node("h1").listen.clone().unwrap() };
    let renew = |tls: &std::path::Path, name: &str| {
        let dialer = Dialer { identity: Identity::load(tls, Role::Depot, name).unwrap(), from: None };
        RUNTIME.block_on(enrolment::ask(&dialer, Role::Hub, &through, &Ask::Renew))
    };
    succeeded(network.cli("r1", &["cert", "init", "--ca", "new-ca"]));
    let both = [root.join("ca.pem"), network.path("new-ca/ca.pem")].map(|file| fs::read(file).unwrap()).concat();
    fs::create_dir(&loot).unwrap();
    let made_up = Peer { name: "d2".into(), role: Role::Depot, serial: 7, expires: now() / 1000 + 3600 };
    let chain = Issuer::open(&root).unwrap().sign(&made_up, Applicant::open(&loot).unwrap().public_key()).unwrap();
    fs::write(loot.join("cert.pem"), chain).unwrap();
    for tls in nodes.iter().map(|node| &node.tls).chain([&loot]) {
        fs::write(tls.join("ca.pem"), &both).unwrap();
    }
    until("his certificate is taken", || matches!(renew(&loot, "d2"), Some(Reply::Issued(_))));

    fs::remove_file(root.join("issuer-key.pem")).unwrap();
    for node in &nodes {
        let (role, name) = (node.role.to_string(), &*node.name);
        succeeded(
            network.cli("r1", &["cert", "issue", "--ca", "new-ca", "--tls", name, "--role", &role, "--name", name]),
        );
        for file in ["cert.pem", "key.pem"].into_iter().chain((node.role == Role::Root).then_some("issuer.pem")) {
            fs::copy(network.path(name).join(file), node.tls.join(file)).unwrap();
        }
    }
    until("a root declines", || match renew(&loot, "d2") {
        Some(Reply::Issued(_)) => panic!("he has moved to the new authority"),
        Some(Reply::Refused(why) | Reply::Unavailable(why)) => {
            why.contains("no issuer") || why.contains("did not issue")
        }
        None => false,
    });

    for node in &nodes {
        fs::copy(network.path("new-ca/ca.pem"), node.tls.join("ca.pem")).unwrap();
    }
    nodes.iter().filter(|node| node.role != Role::Depot).for_each(|node| network.restart(&node.name));
    succeeded(network.cli("r1", &["cert", "renew", "--ca", "new-ca", "--tls", root.to_str().unwrap()]));
    until("honest depots can renew", || matches!(renew(&network.node("d1").tls, "d1"), Some(Reply::Issued(_))));
    let reply = renew(&loot, "d2");
    assert!(matches!(&reply, Some(Reply::Unavailable(why)) if why.contains("cannot reach h1")), "{reply:?}");
    assert_eq!(network.await_value("total", network.log("d2", "t2", 2.0)), Some(2.0));
}

/// `d2` stands for a thief: it alone keeps a key of the old authority, and its link is open throughout.
#[test]
fn a_link_that_an_authority_let_in_ends_when_that_is_removed() {
    let network = Network::start_with(write_fleet, &["--no-sensors", "--roots", "3"]);
    network.await_value("total", network.log("d2", "t2", 2.0));
    succeeded(network.cli("r1", &["cert", "init", "--ca", "new-ca"]));
    let new = fs::read(network.path("new-ca/ca.pem")).unwrap();
    let both = [fs::read(network.node("r1").tls.join("ca.pem")).unwrap(), new.clone()].concat();
    network.nodes.iter().for_each(|node| fs::write(node.tls.join("ca.pem"), &both).unwrap());
    let honest = Vec::from_iter(network.nodes.iter().filter(|node| node.name != "d2"));
    for node in &honest {
        let (role, name) = (node.role.to_string(), &*node.name);
        succeeded(
            network.cli("r1", &["cert", "issue", "--ca", "new-ca", "--tls", name, "--role", &role, "--name", name]),
        );
        let issuer = ["issuer.pem", "issuer-key.pem"].into_iter().filter(|_| node.role == Role::Root);
        for file in ["cert.pem", "key.pem"].into_iter().chain(issuer) {
            fs::copy(network.path(name).join(file), node.tls.join(file)).unwrap();
        }
    }
    honest.iter().for_each(|node| fs::write(node.tls.join("ca.pem"), &new).unwrap());

    let removed_at = now();
    network.await_snapshot("only the depot with the old key is shut out", |answers| {
        let is_covered = |source: &serde_json::Value| source["covered_to"].as_i64() > Some(removed_at + 25_000);
        let sources = answers["sources"].as_array().unwrap();
        sources
            .iter()
            .all(|it| if it["depot"] == "d2" { it["stale"] == true && !is_covered(it) } else { is_covered(it) })
    });
}

#[test]
#[should_panic(expected = "a certificate from a revoked root's issuer is accepted")]
fn known_issue_the_issuers_key_outlasts_the_revocation_of_its_root() {
    let mut network = Network::start_with(write_fleet, &["--no-sensors", "--roots", "3"]);
    revoke(&mut network, "r3", "r1", "d1");
    let made_up = Peer { name: "h1".into(), role: Role::Hub, serial: 7, expires: i64::from(i32::MAX) * 2 };
    let chain = Issuer::open(&network.node("r3").tls).unwrap().sign(&made_up, [1; 32]).unwrap();
    let depot = Identity::load(&network.node("d1").tls, Role::Depot, "d1").unwrap();
    assert!(!depot.is_issued_to(&chain, Role::Hub, "h1"), "a certificate from a revoked root's issuer is accepted");
}
