//! A second process on an image of a depot's disk, with the depot's name and keys and no sensors.

use std::net::TcpListener;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::Value;

use super::proof;
use crate::bench::client::{Api, Node, Nodes, Role};
use crate::bench::network::{Network, spawn};

/// It is killed when this is dropped.
pub struct DepotClone {
    process: Child,
    api: Api,
}

impl DepotClone {
    /// Runs on the copy that was last taken of the depot's disk.
    pub fn start(network: &Network, node: usize) -> Result<DepotClone> {
        let depot = &network.nodes.nodes[node];
        let data = depot.data.with_added_extension("clone");
        let _ = std::fs::remove_dir_all(&data);
        std::fs::rename(network.copy_path(node), &data)?;

        let address = TcpListener::bind((depot.host.as_str(), 0))?.local_addr()?;
        let mut words = depot.command.clone();
        words[depot.place_of("--data")?] = data.display().to_string();
        words[depot.place_of("--http")?] = address.to_string();
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]);
        let process = spawn(command, &depot.log.with_added_extension("clone"))?;
        Ok(DepotClone { process, api: network.nodes.api_at(&format!("http://{address}")) })
    }

    /// It must still be running, and have spoken to some hub.
    pub async fn prove(&self) -> Result<()> {
        ensure!(proof::running(Some(self.process.id() as i32)).is_some(), "the copy is not running");
        let sent = self.api.metric("tiertrack_link_sent_bytes_total").await;
        ensure!(sent > Some(0.0), "the copy has sent no hub anything");
        Ok(())
    }
}

impl Drop for DepotClone {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// Whether a reply from `/api/v1/alarms` names the depot as copied. No other alarm will do: `readings_lost` follows a copy that succeeds.
fn names_as_copied(alarms: &Value, depot: &str) -> bool {
    let mut all = ["active", "cleared"].iter().filter_map(|list| alarms[list].as_array()).flatten();
    all.any(|alarm| alarm["depot"] == depot && alarm["kind"] == "copied")
}

/// Ends when some root shows the alarm for a copy of the depot.
pub fn alarm(nodes: &Nodes, depot: &Node) -> impl Future<Output = Result<()>> + use<> {
    let (name, roots): (_, Vec<_>) = (depot.name.clone(), nodes.of(Role::Root).map(|it| nodes.api(it).1).collect());
    async move {
        for root in roots.iter().cycle() {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let Ok(alarms) = root.get("/api/v1/alarms").await else { continue };
            if names_as_copied(&serde_json::from_str(&alarms)?, &name) {
                break;
            }
        }
        Ok(())
    }
}

#[test]
fn no_other_alarm_passes_for_that_of_a_copy() {
    let shown = |kind| names_as_copied(&serde_json::json!({"active": [{"depot": "d1", "kind": kind}]}), "d1");
    assert_eq!(["copied", "readings_lost", "rejecting"].map(shown), [true, false, false]);
}
