//! A new machine becomes a depot with one invitation, and nobody else can use it.

use std::fs;
use std::process::Output;

use serde_json::Value;
use tiertrack::enrolment::{self, Ask, Invitation};
use tiertrack::link;
use tiertrack::pki::Applicant;
use tiertrack_protocol::enrolment::{Join, Reply};

use crate::common::{Network, PROGRAM, RUNTIME, eventually, succeeded, until, write_fleet};

fn invite(network: &Network, more: &[&str]) -> String {
    succeeded(network.cli("r1", &[&["invite", "d1"], more].concat())).trim().into()
}

fn join(network: &Network, invitation: &str, folder: &str) -> Output {
    network.cli("r1", &["join", invitation, "--dir", folder, "--timeout", "30s"])
}

#[track_caller]
fn assert_refused(output: Output, complaint: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(complaint), "{said}");
}

/// What a hub could send in the joiner's place, or the joiner itself if it then loses the reply.
fn send(invitation: &Invitation, applicant: &Applicant, join: Join) -> Reply {
    RUNTIME.block_on(async {
        let mut stream = link::connect(&invitation.hubs[0].address, None, || applicant.client()).await.unwrap();
        enrolment::exchange(&mut stream, &Ask::Join(join)).await.unwrap().unwrap()
    })
}

pub fn listed(network: &Network, root: &str, name: &str) -> Option<Value> {
    network.api(root).get("/api/v1/nodes").ok()?["nodes"].as_array()?.iter().find(|node| node["name"] == name).cloned()
}

#[test]
fn a_depot_joins_with_a_key_of_its_own_and_can_be_revoked_by_name() {
    let mut network = Network::start_with(write_fleet, &["--no-sensors", "--roots", "3"]);
    network.kill("d1");
    fs::remove_dir_all(network.folder().authority()).unwrap();
    // The other hub's address must be known before the invitation can name it.
    until("h2 has been seen", || listed(&network, "r1", "h2").is_some_and(|hub| hub["release"].is_string()));
    let invitation = invite(&network, &[]);
    network.kill("h1");
    network.kill("r1");
    succeeded(join(&network, &invitation, "box"));

    let key = fs::read_to_string(network.path("box/tls/key.pem")).unwrap();
    let settings = network.path("box/node.toml").display().to_string();
    let http = network.node("d1").http.replace("http://", "");
    network.node_mut("d1").command = [PROGRAM, "depot", "--config", &settings, "--http", &http].map(Into::into).into();
    network.restart("d1");
    network.await_ready("d1");
    assert_eq!(network.await_value("total", network.log("d1", "t1", 7.0)), Some(7.0));
    assert_refused(join(&network, &invitation, "box"), "already joined as d1");
    assert_refused(join(&network, &invitation, "other"), "used by another machine");
    assert_eq!(fs::read_to_string(network.path("box/tls/key.pem")).unwrap(), key);

    let release = env!("CARGO_PKG_VERSION");
    until("status shows the release of every node that runs", || {
        succeeded(network.cli("r2", &["status"])).contains(&format!("Releases   {release}: "))
            && ["r2", "r3", "h2", "d1", "d3"].iter().all(|it| listed(&network, "r2", it).unwrap()["release"] == release)
    });
    let audit = network.api("r2").get("/api/v1/audit").unwrap().to_string();
    assert!(audit.contains("invited depot d1") && audit.contains("joined with certificate"), "{audit}");

    succeeded(network.cli("r2", &["cert", "revoke", "--joined", "d1"]));
    network.await_source("d1", "is cut off", |source| source["stale"] == true);
    fs::remove_file(network.path("box/tls/cert.pem")).unwrap();
    assert_refused(join(&network, &invitation, "box"), "has been revoked");
}

#[test]
fn only_the_holder_of_a_good_invitation_gets_the_name() {
    let network = Network::start();
    assert_refused(network.cli("r1", &["invite", "d9"]), "no depot named d9");
    let expired = invite(&network, &["--valid-for", "1ms"]);
    assert_refused(join(&network, &expired, "box"), "has expired");
    let text = invite(&network, &[]);
    assert_refused(join(&network, &expired, "box"), "replaced it with a newer one");
    assert_refused(join(&network, &text[..text.len() - 1], "box"), "incomplete or mistyped");

    let good: Invitation = text.parse().unwrap();
    for (forged, complaint) in [
        (Invitation { secret: [1; 32], ..good.clone() }, "did not make that invitation"),
        (Invitation { depot: "d2".into(), ..good.clone() }, "did not make that invitation"),
        (Invitation { authorities: [1; 32], ..good.clone() }, "for another network"),
    ] {
        assert_refused(join(&network, &forged.to_string(), "box"), complaint);
    }
    assert!(!network.path("box/node.toml").exists() && !network.path("box/tls/cert.pem").exists());

    // A hub sees the true request first, and tries it with a key of its own.
    let [honest, thief] = ["box/tls", "thief"].map(|folder| Applicant::open(&network.path(folder)).unwrap());
    let request = good.sign(honest.public_key());
    let reply = send(&good, &thief, Join { key: thief.public_key(), ..request.clone() });
    assert!(matches!(&reply, Reply::Refused(why) if why.contains("altered")), "{reply:?}");

    // The root signs, and the reply never reaches the command. Running it again finishes the job.
    eventually("the root has signed", || {
        matches!(send(&good, &honest, request.clone()), Reply::Issued(_)).then_some(())
    });
    assert_refused(join(&network, &text, "late"), "used by another machine");
    succeeded(join(&network, &text, "box"));
    assert_eq!(listed(&network, "r1", "d1").unwrap()["joined_serials"].as_array().unwrap().len(), 1);
}

#[test]
fn of_machines_that_race_for_one_invitation_exactly_one_joins() {
    let network = Network::start_with(write_fleet, &["--no-sensors", "--roots", "3"]);
    let (network, invitation) = (&network, &invite(&network, &[]));
    let joined = std::thread::scope(|scope| {
        let racers: Vec<_> =
            (0..6).map(|it| scope.spawn(move || join(network, invitation, &format!("box{it}")))).collect();
        racers.into_iter().map(|racer| racer.join().unwrap()).filter(|output| output.status.success()).count()
    });
    assert_eq!(joined, 1);
}
