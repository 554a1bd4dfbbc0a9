//! Three roots lose leaders, disks and each other, while readings pour in and every root is watched.

mod damage;
mod epochs;
mod revocations;
pub mod rolling_forward;
pub mod vault;
mod watch;

use std::collections::BTreeMap;
use std::fs;
use std::io::Read;
use std::path::Path;

use self::watch::Watch;
use crate::common::{Flow, Network, RUNTIME, Relay, events, eventually, refusal, succeeded, until, write_fleet};

const ROOTS: [&str; 3] = ["r1", "r2", "r3"];

fn start() -> Network {
    Network::start_with(write_fleet, &["--no-sensors", "--roots", "3"])
}

/// The leader as `asked` sees it, and then the other two.
fn ranks(network: &Network, asked: &str) -> [&'static str; 3] {
    let leader = eventually("there is a leader", || {
        network.api(asked).get("/api/v1/status").ok()?["group"]["leader"].as_str().map(String::from)
    });
    let mut roots = ROOTS;
    roots.sort_by_key(|root| *root != leader);
    roots
}

fn is_unsure(network: &Network, root: &str) -> bool {
    until("it listens", || network.api(root).stream("/-/healthy").is_ok());
    refusal(network.api(root).get("/api/v1/answers")) == 503 && !network.is_ready(root)
}

fn copy_data(from: &Path, to: &Path) {
    fs::create_dir_all(to.join("group")).unwrap();
    for file in fs::read_dir(from.join("group")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join("group").join(file.file_name())).unwrap();
    }
}

#[test]
fn each_leader_in_turn_is_killed_and_returns_with_an_empty_disk() {
    let mut network = start();
    let watch = Watch::start(&network);
    for _ in 0..3 {
        let [leader, second, third] = ranks(&network, "r1");
        network.wipe(leader);
        watch.await_progress(&[second, third]);
        network.restart(leader);
        watch.await_progress(&ROOTS);
    }
    watch.finish(&network);
}

#[test]
fn a_paused_leader_is_replaced_and_wakes_to_serve_nothing_old() {
    let network = start();
    let watch = Watch::start(&network);
    let [leader, second, third] = ranks(&network, "r1");
    watch.await_progress(&ROOTS);
    network.pause(leader);
    watch.await_progress(&[second, third]);

    // It wakes with nobody to tell it that it has been deposed.
    [second, third].into_iter().for_each(|root| network.pause(root));
    network.resume(leader);
    assert!(is_unsure(&network, leader));
    [second, third].into_iter().for_each(|root| network.resume(root));
    watch.await_progress(&ROOTS);
    watch.finish(&network);
}

#[test]
fn a_leader_cut_off_from_the_other_roots_refuses_and_loses_its_hubs() {
    let mut network = start();
    let mut relays = BTreeMap::new();
    for from in ROOTS {
        for to in ROOTS.into_iter().filter(|to| *to != from) {
            let _runtime = RUNTIME.enter();
            let address = network.node(to).peer_listen.clone().unwrap();
            let relay = Relay::open(address.clone()).unwrap();
            network.node_mut(from).redirect(&address, &relay.address().to_string());
            relays.insert([from, to], relay);
        }
        network.restart(from);
        network.await_ready(from);
    }
    let watch = Watch::start(&network);
    for flow in [Flow::Stalled, Flow::Cut] {
        let [leader, second, third] = ranks(&network, "r1");
        let set =
            |flow| relays.iter().filter(|(ends, _)| ends.contains(&leader)).for_each(|(_, relay)| relay.set(flow));
        set(flow);
        watch.await_progress(&[second, third]);
        assert!(is_unsure(&network, leader));
        set(Flow::Open);
        watch.await_progress(&ROOTS);
    }
    watch.finish(&network);
}

#[test]
fn a_root_that_is_left_alone_ends_its_streams_and_takes_the_answers_out_of_its_metrics() {
    for place in [0, 1] {
        let network = start();
        let alone = ranks(&network, "r1")[place];
        network.await_value("total", network.log("d1", "t1", 1.0));
        let mut reply = network.api(alone).stream("/api/v1/answers/stream").unwrap();
        let mut stream = events(&mut reply);
        assert_eq!(stream.next().unwrap().0, "snapshot");
        let figures = network.metrics(alone);
        for name in ["answer_value{", "answer_settled{", "answer_age_seconds{", "source_stale{"] {
            assert!(figures.contains(&format!("tiertrack_{name}")), "no {name} in {figures}");
        }
        assert!(figures.contains("windows_ago=\"0\""), "{figures}");

        ROOTS.into_iter().filter(|root| *root != alone).for_each(|root| network.pause(root));
        assert!(stream.nth(300).is_none(), "the stream went on");
        drop(stream);
        assert_eq!(reply.read(&mut [0]).unwrap(), 0, "the stream was left hanging");
        let figures = network.metrics(alone);
        assert!(figures.contains("tiertrack_root_term"), "{figures}");
        assert!(!figures.contains("tiertrack_answer_") && !figures.contains("tiertrack_source_"), "{figures}");
    }
}

#[test]
fn roots_wait_out_full_disks_while_any_majority_carries_on() {
    let network = start();
    let watch = Watch::start(&network);
    let fill = |root: &str| {
        network.limit_file_size(root, Some(0));
        let refusal = || network.api(root).get("/api/v1/answers").err().map(|error| error.to_string());
        until("it says why", || refusal().is_some_and(|why| why.contains("disk is full")));
        assert!(is_unsure(&network, root));
    };
    let [leader, second, third] = ranks(&network, "r1");
    watch.await_progress(&ROOTS);
    fill(leader);
    watch.await_progress(&[second, third]);
    fill(second);
    assert!(is_unsure(&network, third));
    network.limit_file_size(leader, None);
    watch.await_progress(&[leader, third]);
    network.limit_file_size(second, None);
    watch.await_progress(&ROOTS);
    watch.finish(&network);
}

#[test]
fn a_root_that_starts_on_a_disk_that_is_empty_and_full_joins_once_there_is_room() {
    let mut network = start();
    network.wipe("r3");
    let limited = ["sh", "-c", r#"ulimit -S -f 1 && exec "$@""#, "sh"];
    network.node_mut("r3").command.splice(..0, limited.map(String::from));
    network.restart("r3");
    // Each refusal takes long enough for another try at the disk.
    assert!((0..3).all(|_| is_unsure(&network, "r3")));
    network.limit_file_size("r3", None);
    network.await_ready("r3");
    assert!(!network.node("r3").data.join("group.old").exists(), "it took its new log for a damaged one");
}

#[test]
fn a_lone_root_with_a_full_disk_answers_503_and_then_has_lost_nothing() {
    let mut network = Network::start();
    network.await_value("total", network.log("d1", "t1", 1.0));
    network.limit_file_size("r1", Some(0));
    let logged_at = network.log("d3", "t3", 10.0);
    until("it refuses", || !network.is_ready("r1"));
    assert!(is_unsure(&network, "r1"));
    network.limit_file_size("r1", None);
    network.await_ready("r1");
    assert_eq!(network.await_value("total", logged_at), Some(11.0));

    // With no hub to make anything up, this can only come from its disk.
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    network.restart("r1");
    network.await_ready("r1");
    assert_eq!(network.await_value("total", logged_at), Some(11.0));
}

#[test]
fn an_old_disk_makes_no_majority_with_a_root_that_was_away() {
    let mut network = start();
    let watch = Watch::start(&network);
    let [leader, forgetful, away] = ranks(&network, "r1");
    watch.await_progress(&ROOTS);
    network.kill(forgetful);
    copy_data(&network.node(forgetful).data, &network.path("copy"));
    network.restart(forgetful);
    network.kill(away);
    watch.await_progress(&[leader, forgetful]);

    network.kill(leader);
    network.wipe(forgetful);
    copy_data(&network.path("copy"), &network.node(forgetful).data);
    [forgetful, away].into_iter().for_each(|root| network.restart(root));
    assert!(is_unsure(&network, forgetful) && is_unsure(&network, away));
    network.restart(leader);
    watch.await_progress(&ROOTS);
    watch.finish(&network);
}

#[test]
fn all_roots_restart_at_once() {
    let mut network = start();
    let watch = Watch::start(&network);
    // The second time, without their rollback markers, they must doubt their disks as they would after a power cut.
    for doubt in [false, true] {
        watch.await_progress(&ROOTS);
        for root in ROOTS {
            network.kill(root);
            if doubt {
                fs::remove_file(network.node(root).tls.join("witness")).unwrap();
            }
        }
        ROOTS.into_iter().for_each(|root| network.restart(root));
    }
    watch.await_progress(&ROOTS);
    watch.finish(&network);
}

#[test]
fn a_revoked_root_is_shut_out_and_replaced_at_a_new_address() {
    let mut network = start();
    let watch = Watch::start(&network);
    let [stolen, second, third] = ranks(&network, "r1");
    let (tls, authority) = (network.node(stolen).tls.clone(), network.folder().authority());
    succeeded(network.cli(second, &["cert", "revoke", "--tls", tls.to_str().unwrap()]));
    until("it is shut out", || !network.is_ready(stolen));
    watch.await_progress(&[second, third]);
    assert!(is_unsure(&network, stolen));

    network.wipe(stolen);
    fs::remove_dir_all(&tls).unwrap();
    let [tls, authority] = [&tls, &authority].map(|path| path.to_str().unwrap());
    succeeded(
        network.cli(second, &["cert", "issue", "--ca", authority, "--tls", tls, "--role", "root", "--name", stolen]),
    );
    let address = crate::common::free_address().to_string();
    let command = &mut network.node_mut(stolen).command;
    let at = command.iter().position(|word| word == "--peer-listen").unwrap();
    command[at + 1] = address.clone();
    command.extend(["--advertise".into(), address]);
    network.restart(stolen);
    network.await_ready(stolen);

    // Only a group that is whole again can lose another.
    network.kill(second);
    watch.await_progress(&[stolen, third]);
    watch.finish(&network);
}

#[test]
fn a_root_that_once_advertised_an_address_can_move_again_with_its_disk() {
    let mut network = start();
    let listen_elsewhere = |network: &mut Network| {
        let (address, command) = (crate::common::free_address().to_string(), &mut network.node_mut("r3").command);
        let at = command.iter().position(|word| word == "--peer-listen").unwrap();
        command[at + 1] = address.clone();
        address
    };
    network.wipe("r3");
    let address = listen_elsewhere(&mut network);
    network.node_mut("r3").command.extend(["--advertise".into(), address]);
    network.restart("r3");
    network.await_ready("r3");

    ["r1", "r2", "r3"].into_iter().for_each(|root| network.kill(root));
    let peer = format!("r3={}", listen_elsewhere(&mut network));
    for root in ["r1", "r2", "r3"] {
        let words = network.node_mut(root).command.iter_mut();
        words.filter(|word| word.starts_with("r3=")).for_each(|word| word.clone_from(&peer));
        network.restart(root);
    }
    // A leader need not be reachable, so r3 is made to follow.
    network.await_ready("r3");
    network.kill("r3");
    until("the others go on", || network.api("r1").get("/api/v1/answers").is_ok());
    network.restart("r3");
    network.await_ready("r3");
}

#[test]
fn a_backup_founds_the_group_again_and_depots_make_up_the_rest() {
    let mut network = start();
    network.log("d1", "t1", 1.0);
    network.await_source("d1", "is covered", |source| source["readings"] == 1);
    succeeded(network.cli("r1", &["backup", "saved"]));
    network.log("d1", "t1", 2.0);
    network.log("d3", "t3", 10.0);
    network.await_source("d1", "is covered", |source| source["readings"] == 2);

    ROOTS.into_iter().for_each(|root| network.wipe(root));
    ROOTS.into_iter().for_each(|root| network.restart(root));
    assert!(ROOTS.iter().all(|root| is_unsure(&network, root)), "a second group was founded");
    assert!(network.api("r1").get("/api/v1/answers").unwrap_err().to_string().contains("tiertrack restore"));

    ROOTS.into_iter().for_each(|root| network.wipe(root));
    network.empty_vault();
    let (data, tls) = (network.node("r2").data.to_str().unwrap(), network.node("r2").tls.to_str().unwrap());
    let restore = |file| network.cli("r2", &["restore", file, "--name", "r2", "--data", data, "--tls", tls]);
    let mut damaged = fs::read(network.path("saved")).unwrap();
    damaged[20] ^= 1;
    fs::write(network.path("damaged"), damaged).unwrap();
    assert!(!restore("damaged").status.success());
    succeeded(restore("saved"));
    assert!(!restore("saved").status.success(), "it wrote over a root's data");
    ROOTS.into_iter().for_each(|root| network.restart(root));
    ROOTS.into_iter().for_each(|root| network.await_ready(root));

    rolling_forward::accept_epoch(&network);
    network.kill("r2");
    assert_eq!(network.await_value("total", network.log("d2", "t2", 100.0)), Some(112.0));
    network.await_source("d1", "counts each reading once", |source| source["readings"] == 2);
}
