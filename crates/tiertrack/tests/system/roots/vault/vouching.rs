//! The roots begin with a state that may not be the newest, and must find that out before they answer.

use std::path::Path;

use super::*;
use crate::common::refusal;

fn copy(from: &Path, to: &Path) {
    fs::remove_dir_all(to).ok();
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Gives a way to put the lone root's whole machine back as it is now.
fn take_image(network: &mut Network) -> impl Fn(&mut Network) + use<> {
    let (data, tls) = (network.node("r1").data.clone(), network.node("r1").tls.clone());
    let folders = [(data, network.path("image-data")), (tls, network.path("image-tls"))];
    await_vault(network, "r1", "whole");
    network.kill("r1");
    folders.iter().for_each(|(own, image)| copy(own, image));
    network.restart("r1");
    move |network| {
        network.kill("r1");
        folders.iter().for_each(|(own, image)| copy(image, own));
    }
}

/// Counts a reading, and gives the version that shows it. The hubs have been told of that by the time this returns.
fn count_and_tell_hubs(network: &Network) -> u64 {
    network.await_value("total", network.log("d1", "t1", 7.0));
    let version = network.snapshot().unwrap()["version"].as_u64().unwrap();
    until("the hubs have been told", || {
        let told = |hub| serde_json::from_slice::<Value>(&fs::read(network.node(hub).data.join("minute")).ok()?).ok();
        ["h1", "h2"].into_iter().map(told).all(|it| it.is_some_and(|it| it[0]["version"].as_u64() >= Some(version)))
    });
    version
}

#[test]
fn an_old_copy_of_the_vault_begins_an_epoch_though_every_hub_has_rebooted() {
    let mut network = Network::start();
    let (vault, old) = (network.path("network/vault"), network.path("old"));
    await_vault(&network, "r1", "whole");
    network.kill("r1");
    copy(&vault, &old);
    network.restart("r1");
    count_and_tell_hubs(&network);
    network.kill("d1");
    network.wipe("r1");
    fs::remove_file(network.node("r1").tls.join("witness")).unwrap();
    copy(&old, &vault);
    for hub in ["h1", "h2"] {
        network.kill(hub);
        // The last boot's clock had run further than this one's has.
        let path = network.node(hub).data.join("minute");
        let mut saved: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        saved[1] = json!(1_u64 << 40);
        fs::write(path, saved.to_string()).unwrap();
    }
    ["h1", "h2", "r1"].into_iter().for_each(|node| network.restart(node));
    await_refusal(&network, "--call-it-a-restore");
    assert!(network.api("r1").get("/api/v1/audit").unwrap().to_string().contains("told of a later state"));
}

#[test]
fn no_coverage_goes_back_in_silence_if_the_newest_objects_are_deleted() {
    let mut network = Network::start();
    await_vault(&network, "r1", "whole");
    network.await_value("total", network.log("d1", "t1", 3.0));
    let kept = objects(&network, "log").pop().unwrap();
    let covered = network.log("d1", "t1", 7.0);
    network.await_value("total", covered);
    network.kill("d1");
    destroy_roots(&mut network);
    objects(&network, "log").into_iter().filter(|it| *it > kept).for_each(|it| fs::remove_file(it).unwrap());
    start_roots(&mut network);
    until("it answers, or has begun an epoch", || match network.api("r1").get("/api/v1/answers") {
        Ok(first) => {
            assert!(first["sources"][0]["covered_to"].as_i64() >= Some(covered), "{first}");
            true
        }
        Err(refusal) => refusal.to_string().contains("--call-it-a-restore"),
    });
}

#[test]
fn roots_on_new_machines_wait_for_a_folder_that_is_not_mounted() {
    let mut network = Network::start();
    let (vault, away) = (network.path("network/vault"), network.path("away"));
    await_vault(&network, "r1", "whole");
    network.await_value("total", network.log("d1", "t1", 7.0));
    network.kill("d1");
    destroy_roots(&mut network);
    fs::rename(&vault, &away).unwrap();
    start_roots(&mut network);
    await_refusal(&network, "vault is not a folder");
    fs::rename(&away, &vault).unwrap();
    assert_eq!(network.await_value("total", 0), Some(7.0));
}

/// The simulator relies on this, when it restores the roots twice in a row.
#[test]
fn a_restored_root_leaves_its_history_file_alone_until_it_has_read_the_vault() {
    let mut network = Network::start();
    let (vault, away, file) =
        (network.path("network/vault"), network.path("away"), network.node("r1").tls.join("history"));
    await_vault(&network, "r1", "whole");
    succeeded(network.cli("r1", &["backup", "saved"]));
    network.wipe("r1");
    fs::rename(&vault, &away).unwrap();
    let before = fs::read(&file).unwrap();
    for _ in 0..2 {
        network.wipe("r1");
        restore(&network, &[]);
        start_roots(&mut network);
        await_refusal(&network, "vault is not a folder");
        std::thread::sleep(Duration::from_secs(1));
        assert!(fs::read(&file).unwrap() == before);
        assert_eq!(refusal(network.api("r1").get("/api/v1/backup")), 503, "no history will have this epoch");
    }
    fs::rename(&away, &vault).unwrap();
    network.await_snapshot("it answers, with no epoch", |_| true);
}

#[test]
fn a_mistaken_founding_gives_no_answer_and_yields_to_a_hubs_history() {
    let mut network = Network::start();
    change_everything(&network);
    let rules = network.api("r1").get("/api/v1/rules").unwrap();
    count_and_tell_hubs(&network);
    destroy_roots(&mut network);
    network.empty_vault();
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    start_roots(&mut network);
    await_refusal(&network, "has just been founded");
    await_vault(&network, "r1", "whole");
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    await_refusal(&network, "--call-it-a-restore");
    await_vault(&network, "r1", "whole");

    destroy_roots(&mut network);
    fs::copy(network.node("h1").tls.join("history"), network.node("r1").tls.join("history")).unwrap();
    start_roots(&mut network);
    assert_eq!(eventually("r1 answers", || network.api("r1").get("/api/v1/rules").ok()), rules);
    await_vault(&network, "r1", "whole");
}

#[test]
fn an_old_image_waits_for_a_vault_that_is_away_and_takes_nothing_back() {
    let mut network = Network::start();
    let (vault, away) = (network.path("network/vault"), network.path("away"));
    let put_back = take_image(&mut network);
    let version = count_and_tell_hubs(&network);
    network.kill("d1");
    put_back(&mut network);
    fs::rename(&vault, &away).unwrap();
    network.restart("r1");
    await_refusal(&network, "is an old copy");
    fs::rename(&away, &vault).unwrap();
    let first = network.await_snapshot("it answers", |_| true);
    assert!(first["version"].as_u64() > Some(version) && first["sources"][0]["readings"] == 1, "{first}");
    await_vault(&network, "r1", "whole");
}

fn an_image_with_the_vault_begins_an_epoch(options: &[&str]) {
    let mut network = Network::start();
    let root = network.node("r1");
    let folders = [root.data.clone(), root.tls.clone(), network.path("network/vault")];
    let images = ["image-data", "image-tls", "image-vault"].map(|name| network.path(name));
    await_vault(&network, "r1", "whole");
    network.kill("r1");
    folders.iter().zip(&images).for_each(|(own, image)| copy(own, image));
    network.restart("r1");
    count_and_tell_hubs(&network);
    ["d1", "r1", "h1", "h2"].into_iter().for_each(|node| network.kill(node));
    folders.iter().zip(&images).for_each(|(own, image)| copy(image, own));
    network.node_mut("r1").command.extend(options.iter().map(|&it| it.to_owned()));
    network.restart("r1");
    await_refusal(&network, "have rebooted");
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    await_refusal(&network, "--call-it-a-restore");
}

#[test]
fn an_image_that_has_the_vault_too_begins_an_epoch() {
    an_image_with_the_vault_begins_an_epoch(&[]);
}

#[test]
fn an_image_that_has_the_vault_too_begins_an_epoch_though_it_is_trusted() {
    an_image_with_the_vault_begins_an_epoch(&["--trust-disk"]);
}

#[test]
fn a_root_that_reboots_while_its_vault_is_away_goes_on_once_the_hubs_or_the_vault_or_an_operator_vouch() {
    for who in ["hubs", "vault", "operator"] {
        let mut network = Network::start();
        let (vault, away) = (network.path("network/vault"), network.path("away"));
        await_vault(&network, "r1", "whole");
        ["r1", "h2"].into_iter().for_each(|node| network.kill(node));
        fs::remove_file(network.node("r1").tls.join("witness")).unwrap();
        fs::rename(&vault, &away).unwrap();
        network.restart("r1");
        await_refusal(&network, "may be an old copy");
        match who {
            "hubs" => network.restart("h2"),
            "vault" => fs::rename(&away, &vault).unwrap(),
            _ => {
                network.node_mut("r1").command.push("--trust-disk".into());
                network.restart("r1");
            }
        }
        network.await_snapshot(&format!("the {who} vouched"), |_| true);
    }
}

#[test]
fn a_token_that_was_revoked_in_a_gap_never_works_at_roots_that_load_the_vault() {
    let mut network = Network::start();
    let (vault, away) = (network.path("network/vault"), network.path("away"));
    await_vault(&network, "r1", "whole");
    let made = network.api("r1").post("/api/v1/tokens", &json!({"name": "leaver", "role": "admin"})).unwrap();
    let leaver = tiertrack::client::Client::new(&network.node("r1").http, made["token"].as_str().unwrap());
    fs::rename(&vault, &away).unwrap();
    await_vault(&network, "r1", "behind");
    succeeded(network.cli("r1", &["token", "revoke", "leaver"]));
    count_and_tell_hubs(&network);
    destroy_roots(&mut network);
    fs::rename(&away, &vault).unwrap();
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    for _ in 0..2 {
        start_roots(&mut network);
        await_refusal(&network, "have loaded the vault");
        assert_eq!(refusal(leaver.get("/api/v1/tokens")), 503);
    }
    ["h1", "h2"].into_iter().for_each(|hub| network.restart(hub));
    until("it is known to be revoked", || refusal(leaver.get("/api/v1/tokens")) == 401);
}

#[test]
fn roots_that_give_up_every_hub_answer_and_leave_the_vault_as_it_was() {
    let mut network = Network::start();
    await_vault(&network, "r1", "whole");
    network.await_value("total", network.log("d1", "t1", 7.0));
    destroy_roots(&mut network);
    ["h1", "h2"].into_iter().for_each(|hub| network.kill(hub));
    let before = ["state", "log"].map(|folder| objects(&network, folder));
    start_roots(&mut network);
    await_refusal(&network, "have loaded the vault");
    succeeded(network.cli("r1", &["catalog", "give-up", "h1", "h2"]));
    assert_eq!(network.await_value("total", 0), Some(7.0));
    assert!(succeeded(network.cli("r1", &["status"])).contains("until a hub has linked"));
    assert_eq!(["state", "log"].map(|folder| objects(&network, folder)), before);
}

#[test]
fn a_depot_and_a_hub_that_have_been_revoked_are_not_awaited() {
    let mut network = Network::start();
    succeeded(network.cli("r1", &["backup", "saved"]));
    let covered = network.log("d3", "t3", 7.0);
    network.await_value("total", covered);
    until("the root knows every node's certificate", || {
        network.api("r1").get("/api/v1/nodes").is_ok_and(|nodes| !nodes.to_string().contains(r#""serial_tag":null"#))
    });
    for node in ["d3", "h2"] {
        succeeded(network.cli("r1", &["cert", "revoke", "--tls", network.node(node).tls.to_str().unwrap()]));
    }
    await_vault(&network, "r1", "whole");
    network.wipe("r1");
    restore(&network, &[]);
    start_roots(&mut network);
    let first = network.await_snapshot("the roots answer", |_| true);
    assert!(
        first["sources"].as_array().unwrap().iter().all(|it| it["covered_to"].as_i64() >= Some(covered)),
        "{first}"
    );
}
