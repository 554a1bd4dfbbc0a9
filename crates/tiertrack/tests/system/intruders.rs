//! Holders of real keys who misbehave, against a running network. It must refuse them and carry on.

use std::fs;
use std::io;
use std::time::Duration;

use tiertrack::link::{self, Stream};
use tiertrack::pki::{Authority, Identity, Role};
use tiertrack_protocol::Cursor;
use tiertrack_protocol::message::{DepotReport, DepotToHub, HubToDepot, Need, Welcome};
use tiertrack_protocol::wire::{self, Decoder, Encoder};
use tiertrack_query::{Key, Mark, Span};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::common::{Network, PATIENCE, RUNTIME, now, succeeded, until};

/// Shorter than the 10 s after which a hub drops a silent link anyway.
const PROMPTLY: Duration = Duration::from_secs(6);
const HELLO: DepotToHub =
    DepotToHub::Hello { process: 0, serial: 0, rank: 0, need: Need::Seeking(None), has_waiting: false };

/// Somebody with a node's key, on a link to another.
struct Intruder {
    stream: Stream,
    encoder: Encoder<DepotToHub>,
    decoder: Decoder<HubToDepot>,
}

impl Intruder {
    fn dial(network: &Network, key_of: &str, target: &str, address: &Option<String>) -> Self {
        let (victim, target) = (network.node(key_of), network.node(target));
        let identity = Identity::load(&victim.tls, victim.role, key_of).unwrap();
        // It offers whatever any port speaks, so that only its certificate can be held against it.
        let protocols = [format!("tt{}", wire::VERSION), format!("group{}", tiertrack_group::WIRE_VERSION)];
        let config = identity.client_speaking(target.role, &target.name, protocols.map(Vec::from).into());
        let stream = RUNTIME.block_on(link::connect(address.as_ref().unwrap(), None, || config)).unwrap();
        Self { stream, encoder: Encoder::default(), decoder: Decoder::default() }
    }

    /// Kills a node and takes its place.
    fn replace(network: &mut Network, victim: &str, parent: &str) -> Self {
        network.kill(victim);
        Self::dial(network, victim, parent, &network.node(parent).listen)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        RUNTIME.block_on(self.stream.write_all(bytes))
    }

    fn say(&mut self, message: &DepotToHub) -> io::Result<()> {
        let bytes = self.encoder.encode(message);
        self.write(&bytes)
    }

    fn read(&mut self, patience: Duration) -> Option<io::Result<Vec<u8>>> {
        let mut bytes = Vec::with_capacity(4096);
        let read = RUNTIME.block_on(async { timeout(patience, self.stream.read_buf(&mut bytes)).await }).ok()?;
        Some(read.and_then(|length| if length == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(bytes) }))
    }

    /// Says hello as a depot. An error means that the hub hung up.
    fn join(&mut self) -> io::Result<Box<Welcome>> {
        self.say(&HELLO)?;
        loop {
            let bytes = self.read(PATIENCE).expect("the hub answers")?;
            for (message, _) in self.decoder.decode(&bytes).unwrap() {
                if let HubToDepot::Welcome(welcome) = message {
                    return Ok(welcome);
                }
            }
        }
    }

    /// Why the other end hung up, unless it stayed quiet for `patience` or went on talking for long.
    fn hung_up(&mut self, patience: Duration) -> Option<String> {
        (0..5).map_while(|_| self.read(patience)).find_map(Result::err).map(|error| error.to_string())
    }
}

fn log_of(network: &Network, name: &str) -> String {
    fs::read_to_string(&network.node(name).log).unwrap()
}

/// A new reading at `depot` reaches the root, and no node has died or panicked on the way.
#[track_caller]
fn assert_carries_on(network: &Network, depot: &str, sensor: &str) {
    let logged_at = network.log(depot, sensor, 1.0);
    network.await_source(depot, "is covered", |source| source["covered_to"].as_i64() >= Some(logged_at));
    for node in network.nodes.iter().filter(|node| node.pid.is_some()) {
        network.api(&node.name).stream("/-/healthy").map(drop).unwrap();
        assert!(!log_of(network, &node.name).contains("panicked"));
    }
}

#[test]
fn each_port_admits_only_its_roles() {
    let network = Network::start();
    let (root, hub) = (network.node("r1"), network.node("h1"));
    for (target, address, admitted) in
        [("h1", &hub.listen, &["d3", "h2"][..]), ("r1", &root.listen, &["h2"]), ("r1", &root.peer_listen, &["r1"])]
    {
        for key_of in ["d3", "h2", "r1"] {
            let patience = if admitted.contains(&key_of) { Duration::from_secs(1) } else { PATIENCE };
            let ending = Intruder::dial(&network, key_of, target, address).hung_up(patience);
            let refused = ending.is_some_and(|why| why.contains("CertificateUnknown"));
            assert_eq!(refused, !admitted.contains(&key_of), "{key_of} at {address:?}");
        }
    }
}

#[test]
fn a_depot_with_anothers_disk_cannot_speak_for_it() {
    let mut network = Network::start();
    network.await_value("total", network.log("d1", "t1", 2.0));
    network.kill("d2");
    network.kill("d1");
    let killed_at = now();
    let welcome = Intruder::replace(&mut network, "d2", "h1").join().unwrap();
    assert_eq!(welcome.cursor.readings, 0, "it was given the place of d1");

    let [name, tls] = ["d2".into(), network.node("d2").tls.display().to_string()];
    let own_tls = network.node("d1").tls.display().to_string();
    for word in &mut network.node_mut("d1").command {
        *word = if word == "d1" { name.clone() } else { word.replace(&own_tls, &tls) };
    }
    fs::remove_file(network.node("d1").data.join("d1.depot")).unwrap();
    network.restart("d1");
    let source = network.await_source("d1", "is stale", |source| source["stale"] == true);
    assert!(source["covered_to"].as_i64() <= Some(killed_at) && source["readings"] == 1, "{source}");
}

#[test]
fn a_certificate_for_a_node_outside_the_fleet_gets_nothing() {
    let mut network = Network::start();
    let authority = Authority::open(&network.folder().authority()).unwrap();
    for (role, name) in [(Role::Depot, "d9"), (Role::Hub, "h9")] {
        let tls = network.path(name);
        authority.issue(role, name, 1, &tls).unwrap();
        let stranger =
            tiertrack::cli::launch::Node { name: name.into(), role, tls, pid: None, ..network.node("d1").clone() };
        network.nodes.push(stranger);
    }
    assert!(Intruder::replace(&mut network, "h9", "r1").hung_up(PROMPTLY).is_some());

    let mut depot = Intruder::replace(&mut network, "d9", "h1");
    depot.say(&HELLO).unwrap();
    // The hub answers before it has asked the root, and then says that it cannot help.
    let mut has_no_root = false;
    while !has_no_root {
        let bytes = depot.read(PATIENCE).unwrap().unwrap();
        for (message, _) in depot.decoder.decode(&bytes).unwrap() {
            let HubToDepot::Heartbeat(heartbeat) = message else { panic!("{message:?}") };
            has_no_root = heartbeat.no_root;
        }
    }
}

#[test]
fn a_revoked_depot_is_cut_off_everywhere_until_it_has_a_new_key() {
    let mut network = Network::start();
    network.await_value("total", network.log("d1", "t1", 2.0));
    let (tls, authority) = (network.node("d1").tls.clone(), network.folder().authority());
    succeeded(network.cli("r1", &["cert", "revoke", "--tls", tls.to_str().unwrap()]));
    network.await_source("d1", "is stale", |source| source["stale"] == true);

    // Neither a renewal nor a hub that has forgotten everything lets it back in.
    let signing = ["--ca", authority.to_str().unwrap(), "--tls", tls.to_str().unwrap()];
    succeeded(network.cli("r1", &[&["cert", "renew"], &signing[..]].concat()));
    network.wipe("h2");
    network.restart("h2");
    network.await_ready("h2");
    for hub in ["h1", "h2"] {
        Intruder::dial(&network, "d1", hub, &network.node(hub).listen).join().unwrap_err();
    }
    assert_carries_on(&network, "d2", "door2");

    let logged_at = network.log("d1", "t1", 7.0);
    fs::remove_file(tls.join("cert.pem")).unwrap();
    succeeded(network.cli("r1", &[&["cert", "issue", "--role", "depot", "--name", "d1"], &signing[..]].concat()));
    assert_eq!(network.await_value("total", logged_at), Some(7.0));
}

#[test]
fn a_revoked_hub_loses_the_root_and_its_depots() {
    let network = Network::start();
    network.await_source("d1", "is at home", |source| source["hub"] == "h1");
    succeeded(network.cli("r1", &["cert", "revoke", "--tls", network.node("h1").tls.to_str().unwrap()]));
    network.await_source("d1", "has moved", |source| source["hub"] == "h2" && source["stale"] == false);
    assert!(network.metrics("h1").contains("tiertrack_hub_has_root 0"));
}

#[test]
fn bad_frames_close_the_link_and_the_log_says_why() {
    let mut network = Network::start();
    let version = Encoder::default().encode(&HELLO)[0];
    for (victim, parent) in [("d2", "h1"), ("h2", "r1")] {
        for (frame, complaint) in [
            (&[200, 1, 0][..], "wire version 200"),
            (&[version, 0xff, 0xff, 0xff, 0xff, 0x07], "over the limit"),
            (&[version, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff], "closing the link"),
        ] {
            let mut intruder = Intruder::replace(&mut network, victim, parent);
            let before = log_of(&network, parent).len();
            intruder.write(frame).unwrap();
            assert!(intruder.hung_up(PROMPTLY).is_some(), "{parent} put up with {frame:?}");
            until(complaint, || log_of(&network, parent)[before..].contains(complaint));
        }
    }
    assert_carries_on(&network, "d1", "t1");
}

#[test]
fn a_depot_that_floods_its_hub_is_dropped() {
    let mut network = Network::start();
    let mut flooder = Intruder::replace(&mut network, "d2", "h1");
    let session = flooder.join().unwrap().session;
    // Each of these alone is harmless: a late answer to an earlier welcome.
    let late = DepotToHub::Lost { session: session + 1 };
    assert!((0..5_000_000).any(|_| flooder.say(&late).is_err()));
    until("the hub says why", || log_of(&network, "h1").contains("flooding"));
    assert_carries_on(&network, "d1", "t1");
}

#[test]
fn absurd_values_crash_nothing() {
    let mut network = Network::start();
    // The last two could be the sums of a very long log, so they are believed, and travel to the root.
    for (value, refused) in
        [(i128::MAX, true), (i128::MIN, true), (Span::LIMIT, true), (1 << 75, false), (-1 << 75, false)]
    {
        let mut liar = Intruder::replace(&mut network, "d2", "h1");
        let Welcome { session, cursor, config, heartbeat, .. } = *liar.join().unwrap();
        let layout = &config.unwrap().layout;
        let window = now() / 10_000 * 10_000 - 20_000;
        let spans = |windowed: bool| {
            let measures = (0..).zip(&layout.measures).filter(|(_, it)| it.rule.every.is_some() == windowed);
            measures.map(|(id, _)| (Key { id, window: windowed.then_some(window) }, Span::exact(value))).collect()
        };
        let (time, mark) = (now(), cursor.mark.or(Some(Mark::default())));
        let report = DepotReport {
            records: None,
            lost: Vec::new(),
            boot_ends: Vec::new(),
            cursor: Cursor { time, readings: u64::MAX, mark, ..cursor },
            confirmed: heartbeat.clock,
            beats: 1,
            changes: Default::default(),
            entries: spans(true),
            paid: Default::default(),
            paid_events: 0,
            offer: None,
            excursions: Vec::new(),
            silent: Vec::new(),
            loan: u32::MAX,
            behind: false,
            wants_heartbeat: true,
        };
        let opening = DepotToHub::Opening { session, values: spans(false), silent: Default::default() };
        liar.say(&opening).and_then(|()| liar.say(&DepotToHub::Report(report))).ok();
        if refused {
            assert!(liar.hung_up(PROMPTLY).is_some(), "the hub took {value}");
        } else {
            network.await_source("d2", "is believed", |source| source["covered_to"].as_i64() >= Some(time));
        }
        assert_carries_on(&network, "d1", "t1");
    }
}

#[test]
fn a_depot_that_reports_but_never_confirms_in_does_not_silence_a_restarted_root() {
    let mut network = Network::start();
    network.await_source("d2", "is current", |source| source["stale"] == false);
    let mut liar = Intruder::replace(&mut network, "d2", "h1");
    let Welcome { session, cursor, config, .. } = *liar.join().unwrap();
    let (version, mark) = (config.unwrap().layout.version, cursor.mark.or(Some(Mark::default())));
    liar.say(&DepotToHub::Opening { session, values: Default::default(), silent: Default::default() }).unwrap();

    // A root answers 503 while a depot is recently covered, and confirmed in only by a clock that it does not know.
    let mut lie_until_believed = |network: &Network| {
        let began = now();
        until("the root shows d2 as covered, and as stale", || {
            let cursor = Cursor { time: now(), version, mark, ..cursor };
            liar.say(&DepotToHub::Report(DepotReport { cursor, ..DepotReport::default() })).unwrap();
            std::thread::sleep(Duration::from_millis(500));
            let is_believed = |source: &serde_json::Value| {
                source["depot"] == "d2" && source["covered_to"].as_i64() >= Some(began) && source["stale"] == true
            };
            network.snapshot().is_some_and(|snapshot| snapshot["sources"].as_array().unwrap().iter().any(is_believed))
        });
    };
    lie_until_believed(&network);
    network.restart("r1");
    lie_until_believed(&network);
}
