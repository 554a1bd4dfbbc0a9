//! What `tiertrack deploy` writes. The operations guide, which is run as a test, starts such a plan.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use tiertrack::cli::launch::{Folder, Node};

use crate::common::{DEPOTS, PROGRAM, succeeded, write_fleet};

const HOSTS: &str = "control root # the only one\nmid hub\nsite-a depot\nsite-b depot d2\n";

fn deploy(scratch: &Path, hosts: &str) -> Output {
    deploy_with(scratch, hosts, &[])
}

fn deploy_with(scratch: &Path, hosts: &str, options: &[&str]) -> Output {
    if !scratch.join("fleet").exists() {
        write_fleet(&scratch.join("fleet"));
    }
    fs::write(scratch.join("hosts"), hosts).unwrap();
    let args = [
        "deploy",
        "--fleet",
        "fleet",
        "--hosts",
        "hosts",
        "--out",
        "plan",
        "--program",
        PROGRAM,
        "--archive=s3://bucket",
        "--vault=s3://vault",
    ];
    Command::new(PROGRAM).args(args).args(options).current_dir(scratch).output().unwrap()
}

fn nodes(scratch: &Path) -> Vec<Node> {
    Folder::new(&scratch.join("plan")).unwrap().network().unwrap().unwrap().nodes
}

#[test]
fn each_machine_gets_its_own_nodes_and_keys_only() {
    let scratch = tempfile::tempdir().unwrap();
    succeeded(deploy(scratch.path(), HOSTS));
    let nodes = nodes(scratch.path());
    assert_eq!(places(scratch.path()), ["r1 control", "h1 mid", "h2 mid", "d1 site-a", "d2 site-b", "d3 site-a"]);
    assert!(nodes[5].command.join(" ").ends_with("--http 127.0.0.1:8471 --hub h2=mid:8473 --hub h1=mid:8471"));
    let files = |host: &str| fs::read_to_string(scratch.path().join("plan/hosts").join(host).join("files")).unwrap();
    assert_eq!(files("site-b"), "tls/depot-d2\n");
    assert_eq!(files("control"), "fleet\ntls/root-r1\ntoken\n");
}

#[test]
fn planning_again_moves_no_node_and_replaces_no_key() {
    let scratch = tempfile::tempdir().unwrap();
    succeeded(deploy(scratch.path(), HOSTS));
    let key = || fs::read(scratch.path().join("plan/tls/depot-d1/key.pem")).unwrap();
    let (before, first_key) = (nodes(scratch.path()), key());

    fs::write(scratch.path().join("fleet/depots.csv"), DEPOTS.replace("d1,", "d0,h1,north\nd1,")).unwrap();
    succeeded(deploy(scratch.path(), &format!("{HOSTS}site-c depot\n")));
    let after = nodes(scratch.path());
    assert_eq!(after.len(), before.len() + 1);
    assert!(before.iter().all(|old| after.iter().any(|new| (&new.host, &new.command) == (&old.host, &old.command))));
    assert_eq!(key(), first_key);
}

#[test]
fn planning_again_brings_back_no_deleted_issuer_and_no_replaced_authority() {
    let scratch = tempfile::tempdir().unwrap();
    let path = |name: &str| scratch.path().join(name);
    succeeded(deploy(scratch.path(), HOSTS));
    fs::remove_file(path("plan/tls/root-r1/issuer-key.pem")).unwrap();
    succeeded(deploy(scratch.path(), HOSTS));
    assert!(!path("plan/tls/root-r1/issuer-key.pem").exists());

    tiertrack::pki::Authority::create(&path("new-ca")).unwrap();
    fs::copy(path("new-ca/ca.pem"), path("plan/tls/root-r1/ca.pem")).unwrap();
    let refused = deploy(scratch.path(), HOSTS);
    assert!(!refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("no longer trust"));
    fs::remove_dir_all(path("plan/ca")).unwrap();
    fs::rename(path("new-ca"), path("plan/ca")).unwrap();
    succeeded(deploy(scratch.path(), HOSTS));
}

#[test]
fn a_root_whose_machine_is_replaced_moves_no_other() {
    let scratch = tempfile::tempdir().unwrap();
    succeeded(deploy(scratch.path(), "a root\nb root\nc root\nmid hub\nsite depot\n"));
    succeeded(deploy(scratch.path(), "b root\nc root\nd root\nmid hub\nsite depot\n"));
    assert_eq!(Vec::from_iter(nodes(scratch.path()).iter().take(3).map(|node| node.host.as_str())), ["d", "b", "c"]);
}

fn places(scratch: &Path) -> Vec<String> {
    nodes(scratch).iter().map(|node| format!("{} {}", node.name, node.host)).collect()
}

#[test]
fn hubs_and_depots_whose_machine_is_replaced_go_to_the_new_one() {
    let scratch = tempfile::tempdir().unwrap();
    succeeded(deploy(scratch.path(), "a root\nb hub\nc hub\nd depot\ne depot\n"));
    assert_eq!(places(scratch.path()), ["r1 a", "h1 b", "h2 c", "d1 d", "d2 e", "d3 d"]);
    succeeded(deploy(scratch.path(), "a root\nc hub\nnew-b hub\ne depot\nnew-d depot\n"));
    assert_eq!(places(scratch.path()), ["r1 a", "h1 new-b", "h2 c", "d1 new-d", "d2 e", "d3 new-d"]);
}

#[test]
fn a_new_hub_goes_to_the_machine_that_was_added_for_it() {
    let scratch = tempfile::tempdir().unwrap();
    succeeded(deploy(scratch.path(), "a root\nb hub\nc hub\nd depot\n"));
    fs::write(scratch.path().join("fleet/hubs.csv"), "hub,address\nh3,e:8471\n").unwrap();
    succeeded(deploy(scratch.path(), "a root\nb hub\nc hub\ne hub\nd depot\n"));
    assert!(places(scratch.path()).contains(&"h3 e".into()), "{:?}", places(scratch.path()));
}

#[test]
fn planning_again_gives_no_machine_to_a_depot_that_is_invited() {
    let scratch = tempfile::tempdir().unwrap();
    succeeded(deploy(scratch.path(), HOSTS));
    let before = places(scratch.path());
    fs::write(scratch.path().join("fleet/depots.csv"), DEPOTS.replace("d1,", "d0,h1,north\nd1,")).unwrap();
    succeeded(deploy_with(scratch.path(), HOSTS, &["--invite-depots"]));
    assert_eq!(places(scratch.path()), before);
    succeeded(deploy_with(scratch.path(), &format!("{HOSTS}site-c depot d0\n"), &["--invite-depots"]));
    assert!(places(scratch.path()).contains(&"d0 site-c".into()));
}

#[test]
fn a_reader_gets_a_port_of_its_own_and_no_key_and_the_roots_are_told_of_it() {
    let scratch = tempfile::tempdir().unwrap();
    succeeded(deploy_with(scratch.path(), &format!("{HOSTS}mid reader\nrecords reader\n"), &["--open-http"]));
    let network = Folder::new(&scratch.path().join("plan")).unwrap().network().unwrap().unwrap();
    assert_eq!(network.reader.unwrap().http, "http://mid:8474");
    assert!(network.nodes[0].command.join(" ").contains("--reader http://mid:8474"));
    let read = |name: &str| fs::read_to_string(scratch.path().join("plan/hosts/records").join(name)).unwrap();
    let unit = read("tiertrack-reader.service");
    assert!(unit.contains(r#""/etc/tiertrack/reader.token" "--default" "url=http://control:8470""#), "{unit}");
    assert_eq!(read("files"), "");
}

#[test]
fn a_bad_hosts_file_is_refused_with_the_mend() {
    for (hosts, complaint) in [
        ("control root\nmid hubs\n", "hosts:2: write `HOST root`"),
        ("control root\nmid hub\nmid depot\nmid reader\n", "put it on a root's machine, or give --open-http"),
        ("../etc root\n", "hosts:1:"),
        ("mid hub\n", "add a line `HOST root`"),
        ("control root\nmid hub\n", "no place for d1: add a line `HOST depot`"),
        ("control root\nmid hub h9\n", "hub h9, which the fleet does not have"),
    ] {
        let output = deploy(tempfile::tempdir().unwrap().path(), hosts);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(complaint), "{said}");
    }
}

#[test]
fn units_are_valid_with_systemd() {
    let scratch = tempfile::tempdir().unwrap();
    succeeded(deploy(scratch.path(), HOSTS));
    let unit = scratch.path().join("plan/hosts/control/tiertrack-root-r1.service");
    let verdict = Command::new("systemd-analyze").arg("verify").arg(&unit).output().unwrap();
    assert!(!String::from_utf8_lossy(&verdict.stderr).contains("tiertrack-root-r1"), "{verdict:?}");
    succeeded(verdict);
}

#[test]
fn names_with_combining_marks_or_of_any_length_are_planned_and_reach_their_units_whole() {
    let (scratch, long) = (tempfile::tempdir().unwrap(), "Распределительный центр Санкт-Петербург Север".repeat(2));
    let (names, fleet) = (["दिल्ली".to_owned(), format!("{long} 1"), format!("{long} 2")], scratch.path().join("own"));
    let rows = |row: fn(&String) -> String| String::from_iter(names.iter().map(row));
    fs::create_dir(&fleet).unwrap();
    fs::write(fleet.join("depots.csv"), "depot,hub\n".to_owned() + &rows(|name| format!("{name},h\n"))).unwrap();
    fs::write(fleet.join("sensors.csv"), "sensor,depot\n".to_owned() + &rows(|name| format!("s{name},{name}\n")))
        .unwrap();
    fs::write(fleet.join("queries.toml"), "").unwrap();
    fs::write(scratch.path().join("hosts"), "a root\na hub\nb depot\n").unwrap();
    let options = "deploy --fleet own --hosts hosts --out plan --no-archive --no-vault".split(' ');
    succeeded(Command::new(PROGRAM).args(options).current_dir(&scratch).output().unwrap());
    let files = fs::read_dir(scratch.path().join("plan/hosts/b")).unwrap();
    let units = String::from_iter(files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()));
    names.iter().for_each(|name| assert!(units.contains(&format!(r#""--name" "{name}""#)), "{units}"));
}
