//! Nodes keep their own certificates current. Here those last a minute or less.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use tiertrack::pki::Peer;

use crate::common::{Network, Sensors, now, succeeded, until, write_fleet};
use crate::joining::listed;

fn start(life: &str, roots: &str) -> Network {
    let network = Network::start_with(write_fleet, &["--no-sensors", "--roots", roots, "--certificate-life", life]);
    fs::remove_dir_all(network.folder().authority()).unwrap();
    network
}

fn certificate(network: &Network, name: &str) -> Peer {
    Peer::from_folder(&network.node(name).tls).unwrap()
}

fn is_valid(network: &Network, name: &str) -> bool {
    certificate(network, name).expires * 1000 > now()
}

fn is_alarm_raised(network: &Network, name: &str) -> bool {
    let alarms = network.api("r1").get("/api/v1/alarms").unwrap_or_default();
    let mut alarms = alarms["active"].as_array().into_iter().flatten();
    alarms.any(|it| it["kind"] == "expiring" && ["depot", "hub", "root"].iter().any(|role| it[role] == name))
}

#[test]
fn no_certificate_ends_while_roots_hubs_and_depots_keep_failing() {
    let mut network = start("1m", "3");
    let names: Vec<_> = network.nodes.iter().map(|node| node.name.clone()).collect();
    let first: Vec<_> = names.iter().map(|name| certificate(&network, name)).collect();
    let _sensors = Sensors::start(&network);

    // Each in turn is down for four seconds, and then has to make its links afresh. That lasts for two renewals.
    let started = Instant::now();
    for victim in ["r1", "h1", "d1", "r2", "h2", "d3", "r3"].iter().cycle() {
        if started.elapsed() > Duration::from_secs(95) {
            break;
        }
        network.kill(victim);
        sleep(Duration::from_secs(4));
        network.restart(victim);
        sleep(Duration::from_secs(3));
        names.iter().for_each(|name| assert!(is_valid(&network, name), "{name} has expired"));
    }
    for (name, first) in names.iter().zip(first) {
        let last = certificate(&network, name);
        assert!(last.serial == first.serial && last.expires >= first.expires + 55, "{name}: {first:?}, then {last:?}");
    }
    let time = now();
    assert_eq!(network.await_value("total", time), Some(12.0));
    until("both metrics show the renewal", || {
        let own = format!("tiertrack_certificate_expiry_seconds {}", certificate(&network, "h1").expires);
        network.metrics("h1").contains(&own)
            && listed(&network, "r1", "d2").is_some_and(|it| it["certificate_expires_at"].as_i64() > Some(time))
            && network.metrics("r1").contains("tiertrack_node_certificate_expiry_seconds{node=\"d2\"")
    });
}

#[test]
fn a_node_that_was_off_past_its_end_renews_unless_it_was_revoked() {
    let mut network = start("30s", "3");
    let away = ["d1", "d2", "h2", "r3"];
    until("the roots know of them", || {
        away.iter().all(|name| listed(&network, "r1", name).is_some_and(|node| node["release"].is_string()))
    });
    network.log("d1", "t1", 5.0);
    away.into_iter().for_each(|name| network.kill(name));
    succeeded(network.cli("r1", &["cert", "revoke", "--tls", network.node("d2").tls.to_str().unwrap()]));
    until("each has expired, and raised an alarm", || {
        away.iter().all(|name| !is_valid(&network, name) && is_alarm_raised(&network, name))
    });

    let revoked = certificate(&network, "d2");
    away.into_iter().for_each(|name| network.restart(name));
    for name in ["d1", "h2", "r3"] {
        until(&format!("{name} has renewed"), || is_valid(&network, name));
        network.await_ready(name);
    }
    let logged_at = network.log("d1", "t1", 6.0);
    network.await_source("d1", "is covered", |it| it["covered_to"].as_i64() >= Some(logged_at) && it["readings"] == 2);
    until("their alarms have cleared", || ["d1", "h2", "r3"].iter().all(|name| !is_alarm_raised(&network, name)));
    until("d2 is told why it cannot renew", || {
        fs::read_to_string(&network.node("d2").log).unwrap().contains("will keep trying: it has been revoked")
    });
    assert_eq!(certificate(&network, "d2"), revoked);
    assert!(is_alarm_raised(&network, "d2"));
}

#[test]
fn a_depot_that_has_renewed_moves_to_a_new_authority_by_the_guides_steps() {
    let network = start("20s", "1");
    let (new, issued) = (network.path("new-ca"), network.path("new-r1"));
    let text = |path: &Path| fs::read_to_string(path).unwrap_or_default();
    let (root, chain) = (&network.node("r1").tls, network.node("d1").tls.join("cert.pem"));
    let old_issuer = text(&root.join("issuer.pem"));
    until("d1 has renewed", || text(&chain).ends_with(&old_issuer));

    succeeded(network.cli("r1", &["cert", "init", "--ca", "new-ca"]));
    succeeded(
        network.cli("r1", &["cert", "issue", "--ca", "new-ca", "--tls", "new-r1", "--role", "root", "--name", "r1"]),
    );
    for file in network.nodes.iter().map(|node| node.tls.join("ca.pem")) {
        fs::write(&file, text(&file) + &text(&new.join("ca.pem"))).unwrap();
    }
    let new_issuer = text(&issued.join("issuer.pem"));
    fs::write(root.join("issuer.pem"), new_issuer.clone() + &old_issuer).unwrap();
    fs::copy(issued.join("issuer-key.pem"), root.join("issuer-key.pem")).unwrap();
    until("d1 has renewed under the new authority", || text(&chain).ends_with(&new_issuer));
}

#[test]
fn a_whole_network_that_was_off_past_its_end_comes_back() {
    let mut network = start("20s", "3");
    network.log("d1", "t1", 5.0);
    let names: Vec<_> = network.nodes.iter().map(|node| node.name.clone()).collect();
    names.iter().for_each(|name| network.kill(name));
    until("all have expired", || names.iter().all(|name| !is_valid(&network, name)));
    sleep(Duration::from_secs(2));
    names.iter().for_each(|name| network.restart(name));
    until("all have renewed", || names.iter().all(|name| is_valid(&network, name)));
    assert_eq!(network.await_value("total", network.log("d3", "t3", 1.0)), Some(6.0));
}

#[test]
fn a_root_that_was_off_past_its_end_makes_a_majority_with_one_other() {
    let mut network = start("20s", "3");
    network.await_value("total", network.log("d1", "t1", 5.0));
    network.kill("r2");
    until("it has expired", || !is_valid(&network, "r2"));
    network.await_value("total", now());
    network.kill("r3");
    network.restart("r2");
    assert_eq!(network.await_value("total", network.log("d3", "t3", 1.0)), Some(6.0));
}

#[test]
fn roots_that_are_restored_with_certificates_that_have_all_ended_renew_one_another() {
    let (mut network, roots) = (start("20s", "3"), ["r1", "r2", "r3"]);
    let file = |network: &Network, root| network.node(root).tls.join("cert.pem");
    let first = roots.map(|root| (fs::read(file(&network, root)).unwrap(), certificate(&network, root).expires));
    until("those have ended", || first.iter().all(|it| it.1 * 1000 < now()));
    network.await_value("total", network.log("d1", "t1", 5.0));
    until("there is a backup", || network.cli("r1", &["backup", "saved"]).status.success());
    for (root, (pem, _)) in roots.into_iter().zip(first) {
        network.wipe(root);
        fs::remove_file(network.node(root).tls.join("witness")).ok();
        fs::write(file(&network, root), pem).unwrap();
    }
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    let options = ["--name", "r1", "--data", data, "--tls", tls, "--let-coverage-go-back"];
    succeeded(network.cli("r1", &[&["restore", "saved"], &options[..]].concat()));
    roots.into_iter().for_each(|root| network.restart(root));
    assert_eq!(network.await_value("total", network.log("d3", "t3", 1.0)), Some(6.0));
}

#[test]
fn certificates_last_long_enough_for_the_whole_fleet_to_renew_within_its_budget() {
    let fleet = |folder: &std::path::Path| {
        write_fleet(folder);
        let depots = fs::read_to_string(folder.join("depots.csv")).unwrap();
        let like = depots.lines().last().unwrap().split_once(',').unwrap().1;
        let more: String = (0..7).map(|no| format!("more{no},{like}\n")).collect();
        fs::write(folder.join("depots.csv"), format!("{depots}{more}")).unwrap();
    };
    let started = now();
    let network = Network::start_with(fleet, &["--no-sensors", "--roots", "1", "--certificate-life", "10s"]);
    let first = certificate(&network, "d1").expires;
    assert!(first >= started / 1000 + 29, "ten depots need 30 s");
    until("it has been renewed", || certificate(&network, "d1").expires > first);
    assert!(certificate(&network, "d1").expires >= first + 14);
}
