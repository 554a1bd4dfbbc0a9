//! Who gets a link and who does not. Each refusal is set beside a case that differs only in what is refused.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime};

use rustls::HandshakeKind;
use rustls::pki_types::ServerName;
use tiertrack::link::{Dialer, Listener, Remote};
use tiertrack::pki::{Authority, Identity, Peer, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::common::wrong_clock::YEAR;
use crate::common::{Keys, Network, Relay, now, until};

/// Whom the listener admits when `dialer` calls, or why the dialler was turned away or gave up.
async fn call(dialer: &Dialer, listener: &mut Listener, hub: &Remote) -> Result<Peer, String> {
    let (mut stream, _) = dialer.dial(Role::Hub, hub).await.map_err(|error| format!("dialler: {error}"))?;
    // In TLS 1.3 the dialler finishes first, and hears of a refusal when it next reads.
    tokio::select! {
        (_, peer) = listener.accept() => Ok(peer),
        refusal = stream.read_u8() => Err(format!("listener: {}", refusal.unwrap_err())),
    }
}

#[track_caller]
fn assert_refused(outcome: Result<Peer, String>, by: &str, because: &str) {
    let reason = outcome.unwrap_err();
    assert!(reason.starts_with(by) && reason.contains(because), "{reason}");
}

#[tokio::test]
async fn a_listener_learns_the_name_role_and_serial_in_the_certificate() {
    let keys = Keys::default();
    let (mut listener, hub) = keys.hub("h1");
    let depot = keys.dialer(Role::Depot, "Køge / north");
    let peer = call(&depot, &mut listener, &hub).await.unwrap();
    assert_eq!((peer.name.as_str(), peer.role), ("Køge / north", Role::Depot));
    assert_eq!(peer.serial, depot.identity.holder().serial);
    assert_ne!(peer.serial, keys.dialer(Role::Depot, "d2").identity.holder().serial);
}

#[test]
fn a_node_with_a_damaged_file_says_so_and_is_not_ready_until_it_is_mended() {
    let mut network = Network::start();
    for (node, file) in [("d1", "cert.pem"), ("r1", "issuer.pem")] {
        let path = network.node(node).tls.join(file);
        let intact = fs::read_to_string(&path).unwrap();
        // This falls in the signature, so the file can still be read.
        let (mut damaged, at) = (intact.clone().into_bytes(), intact.find("\n-----END").unwrap() - 20);
        let at = at - usize::from(damaged[at] == b'\n');
        damaged[at] = if damaged[at] == b'A' { b'B' } else { b'A' };
        fs::write(&path, damaged).unwrap();
        network.restart(node);
        until("it names the file", || {
            network.api(node).stream("/-/ready").is_err_and(|refusal| refusal.to_string().contains(file))
        });
        fs::write(&path, intact).unwrap();
        network.await_ready(node);
    }
}

#[test]
fn a_node_with_a_file_that_cannot_be_parsed_starts_and_says_so_and_a_depot_still_logs() {
    let mut network = Network::start();
    for (node, file) in [("d1", "key.pem"), ("h1", "cert.pem"), ("r1", "ca.pem")] {
        let path = network.node(node).tls.join(file);
        let intact = fs::read_to_string(&path).unwrap();
        fs::write(&path, intact.replacen("-----\nM", "-----\n!", 1)).unwrap();
        network.restart(node);
        until("it names the file", || {
            network.api(node).stream("/-/ready").is_err_and(|refusal| refusal.to_string().contains(file))
        });
        let logged_at = network.log("d1", "t1", 2.0);
        fs::write(&path, intact).unwrap();
        network.await_ready(node);
        assert_eq!(network.await_value("total", logged_at), Some(2.0));
    }
}

#[tokio::test]
async fn a_port_admits_only_its_role() {
    let keys = Keys::default();
    let (mut listener, hub) = keys.hub("h1");
    for (role, name) in [(Role::Hub, "h2"), (Role::Root, "r1")] {
        assert_refused(call(&keys.dialer(role, name), &mut listener, &hub).await, "listener", "alert");
    }
}

#[tokio::test]
async fn a_dialler_accepts_only_the_node_that_it_called() {
    let keys = Keys::default();
    let (mut listener, hub) = keys.hub("h1");
    let other = Remote { name: "h2".into(), ..hub };
    assert_refused(call(&keys.dialer(Role::Depot, "d1"), &mut listener, &other).await, "dialler", "h1");
}

#[tokio::test]
async fn a_depot_cannot_pose_as_a_hub_of_its_own_name() {
    let keys = Keys::default();
    let impostor = keys.dialer(Role::Depot, "h1").identity;
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), impostor, Role::Depot).unwrap();
    let hub = Remote { name: "h1".into(), address: listener.address().to_string() };
    assert_refused(call(&keys.dialer(Role::Depot, "d1"), &mut listener, &hub).await, "dialler", "Depot");
}

#[tokio::test]
async fn neither_end_accepts_a_foreign_authority() {
    let (ours, theirs) = (Keys::default(), Keys::default());
    let (mut listener, hub) = ours.hub("h1");
    let stranger = theirs.dialer(Role::Depot, "d1");
    assert_refused(call(&stranger, &mut listener, &hub).await, "dialler", "BadSignature");
    fs::copy(ours.folder("h1/ca.pem"), theirs.folder("d1/ca.pem")).unwrap();
    assert_refused(call(&stranger, &mut listener, &hub).await, "listener", "alert");
}

#[tokio::test]
async fn a_copied_certificate_is_useless_without_its_key() {
    let keys = Keys::default();
    let (mut listener, hub) = keys.hub("h1");
    let signer = |name| {
        let config = keys.dialer(Role::Depot, name).identity.client(Role::Hub, "h1");
        config.client_auth_cert_resolver.resolve(&[], &[rustls::SignatureScheme::ED25519]).unwrap()
    };
    let forged = rustls::sign::CertifiedKey::new(signer("d1").cert.clone(), signer("d2").key.clone());
    let mut config = (*keys.dialer(Role::Depot, "d2").identity.client(Role::Hub, "h1")).clone();
    config.client_auth_cert_resolver = Arc::new(rustls::sign::SingleCertAndKey::from(forged));

    let tcp = TcpStream::connect(&hub.address).await.unwrap();
    let name = ServerName::try_from("unused").unwrap();
    let mut stream = TlsConnector::from(Arc::new(config)).connect(name, tcp).await.unwrap();
    tokio::select! {
        (_, peer) = listener.accept() => panic!("admitted {peer:?}"),
        refusal = stream.read_u8() => assert!(refusal.unwrap_err().to_string().contains("DecryptError")),
    }
}

#[tokio::test]
async fn an_expired_certificate_is_refused_until_it_is_renewed_in_place() {
    let keys = Keys::default();
    let (mut listener, hub) = keys.hub("h1");
    let depot = keys.dialer(Role::Depot, "d1");
    let serial = depot.identity.holder().serial;
    for (name, by, because) in [("d1", "listener", "CertificateExpired"), ("h1", "dialler", "expired")] {
        keys.authority.renew(-1, &keys.folder(name)).unwrap();
        assert_refused(call(&depot, &mut listener, &hub).await, by, because);
        keys.authority.renew(1, &keys.folder(name)).unwrap();
        assert_eq!(call(&depot, &mut listener, &hub).await.unwrap().serial, serial);
    }
}

/// Makes a certificate one that was installed a year ago and ended yesterday.
fn age(authority: &Authority, folder: &Path) {
    authority.renew(-1, folder).unwrap();
    let file = fs::File::open(folder.join("cert.pem")).unwrap();
    file.set_modified(SystemTime::now() - Duration::from_millis(YEAR as u64)).unwrap();
}

#[tokio::test]
async fn nodes_whose_certificates_have_both_ended_judge_each_other_at_the_networks_time() {
    let (today, last_week) = (Some(now()), Some(now() - YEAR / 52));
    for (hub_knows, depot_knows, refuser) in [
        (last_week, last_week, None),
        (today, last_week, Some("listener")),
        (None, last_week, Some("listener")),
        (last_week, today, Some("dialler")),
    ] {
        let keys = Keys::default();
        let (identity, depot) = (keys.dialer(Role::Hub, "h1").identity, keys.dialer(Role::Depot, "d1"));
        ["h1", "d1"].into_iter().for_each(|name| age(&keys.authority, &keys.folder(name)));
        identity.set_network_time(move || hub_knows);
        depot.identity.set_network_time(move || depot_knows);
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), identity, Role::Depot).unwrap();
        let hub = Remote { name: "h1".into(), address: listener.address().to_string() };
        let outcome = call(&depot, &mut listener, &hub).await;
        match refuser {
            Some(by) => assert_refused(outcome, by, "xpired"),
            None => assert_eq!(outcome.unwrap().name, "d1"),
        }
    }
}

#[test]
fn a_root_whose_certificate_has_expired_admits_no_hub_whose_certificate_has_too() {
    let mut network = Network::start();
    let authority = Authority::open(&network.folder().authority()).unwrap();
    let folders = ["r1", "h1"].map(|name| network.node(name).tls.clone());
    // With the issuer's key, both would renew by themselves. `age` hands it out, so the root is paused meanwhile.
    network.pause("r1");
    folders.iter().for_each(|folder| age(&authority, folder));
    fs::remove_file(folders[0].join("issuer-key.pem")).unwrap();
    network.resume("r1");
    network.restart("h1");
    network.await_ready("h1");
    until("the hub gives up hope of a root", || !network.is_ready("h1"));
    folders.iter().for_each(|folder| drop(authority.renew(1, folder).unwrap()));
    network.await_ready("h1");
}

#[tokio::test]
async fn a_later_release_that_also_speaks_this_version_is_answered_in_it() {
    let keys = Keys::default();
    let ((_listener, hub), depot) = (keys.hub("h1"), keys.dialer(Role::Depot, "d1").identity);
    let ours = format!("tt{}", tiertrack_protocol::wire::VERSION);
    let dial = async |offered: &[&str]| {
        let config =
            depot.client_speaking(Role::Hub, "h1", offered.iter().map(|name| name.as_bytes().into()).collect());
        let stream = tiertrack::link::connect(&hub.address, None, || config).await?;
        std::io::Result::Ok(stream.get_ref().1.alpn_protocol().map(<[u8]>::to_vec))
    };
    assert_eq!(dial(&["tt200", &ours]).await.unwrap(), Some(ours.clone().into()));
    assert!(dial(&["tt200"]).await.unwrap_err().to_string().contains("upgrade the older node"));
    for earlier in ["tt17", "tt18"] {
        assert!(dial(&[earlier]).await.unwrap_err().to_string().contains("upgrade the older node"));
    }
}

#[tokio::test]
async fn a_damaged_renewal_leaves_the_old_certificate_in_use() {
    let keys = Keys::default();
    let (mut listener, hub) = keys.hub("h1");
    fs::write(keys.folder("h1/cert.pem"), "half a fi").unwrap();
    call(&keys.dialer(Role::Depot, "d1"), &mut listener, &hub).await.unwrap();
}

#[tokio::test]
async fn a_depot_connects_although_its_clock_is_wrong() {
    #[derive(Debug)]
    struct Clock(u64);
    impl rustls::time_provider::TimeProvider for Clock {
        fn current_time(&self) -> Option<rustls::pki_types::UnixTime> {
            Some(rustls::pki_types::UnixTime::since_unix_epoch(std::time::Duration::from_secs(self.0)))
        }
    }
    let keys = Keys::default();
    let (mut listener, hub) = keys.hub("h1");
    let now = crate::common::now() as u64 / 1000;
    for time in [now - 3600, now + 3600, 0] {
        let mut config = (*keys.dialer(Role::Depot, "d1").identity.client(Role::Hub, "h1")).clone();
        config.time_provider = Arc::new(Clock(time));
        let tcp = TcpStream::connect(&hub.address).await.unwrap();
        let connector = TlsConnector::from(Arc::new(config));
        let _stream = connector.connect(ServerName::try_from("unused").unwrap(), tcp).await.unwrap();
        listener.accept().await;
    }
}

#[test]
fn a_node_does_not_start_with_another_nodes_certificate() {
    let keys = Keys::default();
    keys.dialer(Role::Depot, "d1");
    for (role, name) in [(Role::Depot, "d2"), (Role::Hub, "d1")] {
        let error = Identity::load(&keys.folder("d1"), role, name).err().unwrap();
        assert!(error.to_string().contains("is for depot d1"), "{error}");
    }
}

#[tokio::test]
async fn strangers_who_stall_or_babble_do_not_keep_a_depot_out() {
    tiertrack::node::raise_file_limit();
    let keys = Keys::default();
    let (mut listener, hub) = keys.hub("h1");
    let mut strangers = Vec::new();
    for greeting in [&b""[..], b"\x16\x03\x01\x3f\xff\x01", b"GET / HTTP/1.1\r\n\r\n"].iter().cycle().take(1200) {
        let mut stranger = TcpStream::connect(&hub.address).await.unwrap();
        stranger.write_all(greeting).await.unwrap();
        strangers.push(stranger);
    }
    call(&keys.dialer(Role::Depot, "d1"), &mut listener, &hub).await.unwrap();
    // Even the last to come is dropped in the end, although nobody needs its slot.
    assert_eq!(strangers[1197].read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn a_handshake_stays_small() {
    let keys = Keys::default();
    let (mut listener, hub) = keys.hub("h01");
    let relay = Relay::open(hub.address.clone()).unwrap();
    let hub = Remote { address: relay.address().to_string(), ..hub };
    let depot = keys.dialer(Role::Depot, "d0001");
    link(&depot, &mut listener, &hub).await;
    let [up, down] = relay.carried();
    link(&depot, &mut listener, &hub).await;
    let [up_again, down_again] = [relay.carried()[0] - up, relay.carried()[1] - down];
    println!(
        "{up} bytes up and {down} down, and then {up_again} and {down_again}. Of each down, 23 are the first record"
    );
    assert!(up < 600 && down < 700 && up_again < 400 && down_again < 400);
}

/// Makes a link, and keeps it until any ticket has come. Returns how it was made and whom the listener saw.
async fn link(depot: &Dialer, listener: &mut Listener, hub: &Remote) -> (HandshakeKind, String) {
    let (mut near, _) = depot.dial(Role::Hub, hub).await.unwrap();
    let (mut far, peer) = listener.accept().await;
    far.write_all(b"!").await.unwrap();
    near.read_u8().await.unwrap();
    (near.get_ref().1.handshake_kind().unwrap(), peer.name)
}

#[tokio::test]
async fn a_depot_resumes_at_a_hub_until_either_has_a_new_certificate() {
    let keys = Keys::default();
    let (mut listener, hub) = keys.hub("h1");
    let depot = keys.dialer(Role::Depot, "d1");
    for renewed in ["d1", "h1", "d1"] {
        for kind in [HandshakeKind::Full, HandshakeKind::Resumed, HandshakeKind::Resumed] {
            assert_eq!(link(&depot, &mut listener, &hub).await, (kind, "d1".into()));
        }
        keys.authority.renew(2, &keys.folder(renewed)).unwrap();
    }
}

#[tokio::test]
async fn a_ticket_does_not_outlast_the_certificate_that_it_was_got_with() {
    let keys = Keys::default();
    let (hub, depot) = (keys.dialer(Role::Hub, "h1").identity, keys.dialer(Role::Depot, "d1").identity);
    ["h1", "d1"].into_iter().for_each(|name| age(&keys.authority, &keys.folder(name)));
    // With its own certificate ended, the hub goes by this.
    let time = Arc::new(AtomicI64::new(now() - YEAR / 2));
    let shown = time.clone();
    hub.set_network_time(move || Some(shown.load(Ordering::Relaxed)));
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), hub, Role::Depot).unwrap();
    // An honest depot would not offer its ticket.
    let mut config = (*depot.client(Role::Hub, "h1")).clone();
    config.resumption = rustls::client::Resumption::default();
    let (connector, address) = (TlsConnector::from(Arc::new(config)), listener.address());
    let mut admitted = async || {
        let tcp = TcpStream::connect(address).await.unwrap();
        let mut near = connector.connect(ServerName::from(address.ip()), tcp).await.unwrap();
        let (mut far, _) = tokio::select! { link = listener.accept() => link, _ = near.read_u8() => return None };
        far.write_all(b"!").await.unwrap();
        near.read_u8().await.unwrap();
        near.get_ref().1.handshake_kind()
    };
    assert_eq!([admitted().await, admitted().await], [HandshakeKind::Full, HandshakeKind::Resumed].map(Some));
    time.store(now(), Ordering::Relaxed);
    assert_eq!([admitted().await, admitted().await], [None, None]);
}
