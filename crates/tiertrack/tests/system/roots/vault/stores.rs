//! A vault is called whole only in a store that would give it back.

use std::fs;
use std::process::Command;

use super::{await_vault, objects};
use crate::common::{Network, eventually, until};

fn await_failure(network: &Network) -> String {
    eventually("the vault has failed", || {
        let status = network.api("r1").get("/api/v1/status").unwrap_or_default();
        status["vault_failure"].as_str().map(String::from)
    })
}

#[test]
fn a_first_vault_is_not_made_in_a_share_that_is_not_mounted() {
    let mut network = Network::start_without_vault();
    let (mount_point, vault) = (network.path("share"), network.path("share/vault"));
    fs::create_dir(&mount_point).unwrap();
    network.node_mut("r1").command.extend(["--vault".into(), format!("file://{}", vault.display())]);
    network.restart("r1");
    assert!(await_failure(&network).contains("vault is not a folder"));
    assert_eq!(fs::read_dir(&mount_point).unwrap().count(), 0);
    fs::create_dir(&vault).unwrap();
    await_vault(&network, "r1", "whole");
}

#[test]
fn a_name_whose_folder_cannot_be_synced_is_not_taken_for_written_with_strace() {
    let mut network = Network::start();
    await_vault(&network, "r1", "whole");
    let log = network.path("network/vault/log").canonicalize().unwrap();
    let failing = ["strace", "-D", "-f", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:error=EIO", "-P"];
    let failing = failing.into_iter().chain(log.to_str()).map(String::from);
    network.node_mut("r1").command.splice(..0, failing);
    network.restart("r1");
    let states = objects(&network, "state");
    until("the failure is named", || {
        let status = network.api("r1").get("/api/v1/status").unwrap_or_default();
        status["vault_failure"].as_str().is_some_and(|why| why.contains("Input/output error"))
    });
    assert_eq!(objects(&network, "state"), states);
}

#[test]
fn deploy_makes_no_vault_under_an_empty_mount_point() {
    let network = Network::start_without_vault();
    fs::write(network.path("hosts"), "a root\na hub\na depot\n").unwrap();
    for (share, has_files) in [("unmounted", false), ("mounted", true)] {
        let (share, out) = (network.path(share), network.path(&format!("{share}-plan")));
        fs::create_dir_all(if has_files { share.join("archive") } else { share.clone() }).unwrap();
        let mut deploy = Command::new(crate::common::PROGRAM);
        deploy.args(["deploy", "--no-archive", "--vault", &format!("file://{}/vault", share.display())]);
        deploy.arg("--fleet").arg(network.path("fleet")).arg("--hosts").arg(network.path("hosts"));
        crate::common::succeeded(deploy.arg("--out").arg(out).output().unwrap());
        assert_eq!(share.join("vault").exists(), has_files);
    }
}
