//! A second process on an image of a depot's disk, with the depot's name and keys.

use std::net::TcpListener;
use std::process::{Child, Command};

use anyhow::{Result, ensure};

use super::proof;
use crate::bench::client::Api;
use crate::bench::network::{Network, spawn};

/// It is killed when this is dropped.
pub struct DepotClone {
    process: Child,
    pub api: Api,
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
