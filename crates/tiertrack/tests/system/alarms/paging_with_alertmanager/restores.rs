//! Pages across the loss of every root, and across a reboot of them all.

use super::{Alertmanager, LONGER_THAN_IT_WOULD_FIRE, ROUTE, is, thaw};
use crate::common::{succeeded, until};

const NAME: &str = "TiertrackExcursion";

/// When the root is lost, one page is over, one is firing, and one is still to come.
#[test]
fn each_excursion_pages_once_across_a_restore_of_an_older_backup() {
    let alertmanager = Alertmanager::start(&format!("{ROUTE}}}"));
    let mut network = alertmanager.network();
    let pages =
        |sensor| alertmanager.paged.lock().unwrap().iter().filter(|it| is(it, NAME, ("sensor", sensor))).count();
    succeeded(network.cli("r1", &["backup", "saved"]));
    thaw(&network, 1);
    until("the first has paged", || pages("t1") > 0);
    std::thread::sleep(LONGER_THAN_IT_WOULD_FIRE / 2);
    until("it is resolved", || !alertmanager.has(NAME, ("sensor", "t1")));
    thaw(&network, 2);
    until("the second has paged", || pages("t2") > 0);
    crate::roots::vault::await_vault(&network, "r1", "whole");

    network.wipe("r1");
    thaw(&network, 3);
    let (data, tls) = (network.node("r1").data.to_str().unwrap(), network.node("r1").tls.to_str().unwrap());
    succeeded(network.cli("r1", &["restore", "saved", "--name", "r1", "--data", data, "--tls", tls]));
    network.restart("r1");
    network.await_value("total", crate::common::now());
    until("the third has paged", || pages("t3") > 0);
    assert!(!alertmanager.has(NAME, ("sensor", "t1")), "a page that was over is firing again");
    assert_eq!(["t1", "t2", "t3"].map(pages), [1; 3]);
}

#[test]
fn an_excursion_pages_though_the_root_has_rebooted_without_its_vault_and_one_of_two_hubs() {
    let alertmanager = Alertmanager::start(&format!("{ROUTE}}}"));
    let mut network = alertmanager.network();
    crate::roots::vault::await_vault(&network, "r1", "whole");
    ["r1", "h2"].into_iter().for_each(|node| network.kill(node));
    std::fs::remove_file(network.node("r1").tls.join("witness")).unwrap();
    std::fs::rename(network.path("network/vault"), network.path("away")).unwrap();
    network.restart("r1");
    thaw(&network, 1);
    until("it has paged", || alertmanager.has_paged(NAME, ("sensor", "t1")));
    let refusal = network.api("r1").get("/api/v1/answers").unwrap_err().to_string();
    assert!(refusal.contains("may be an old copy"), "{refusal}");

    std::fs::rename(network.path("away"), network.path("network/vault")).unwrap();
    network.await_snapshot("it answers", |_| true);
}
