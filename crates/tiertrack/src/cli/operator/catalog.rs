//! `tiertrack catalog`.

use serde_json::json;

use super::Output;
use crate::daemon::root::api::catalog::{AwaitedHub, CatalogStatus};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show how many changes the roots have, and which hubs they are waiting for.
    Status(Output),
    /// Stop waiting for hubs that are gone for good, after a restore or for a depot that lacks its log.
    ///
    /// Any change that only they hold is lost as soon as another is made, and a depot that had heard of such a change of its sensors is held. A depot that is waiting for them goes on without any log that only they can reach.
    GiveUp {
        #[arg(required = true, value_name = "HUB")]
        hubs: Vec<String>,
        #[command(flatten)]
        output: Output,
    },
}

pub fn run(command: Command) -> anyhow::Result<()> {
    let (reply, output) = match command {
        Command::Status(output) => (output.client.connect()?.get("/api/v1/catalog")?, output),
        Command::GiveUp { hubs, output } => {
            (output.client.connect()?.post("/api/v1/catalog/gone", &json!({"hubs": hubs}))?, output)
        }
    };
    output.print(reply, |CatalogStatus { version, changes, awaited }| {
        let line = |AwaitedHub { hub, differs }| match differs {
            true => format!("waiting for {hub}, which has more of the history than the roots\n"),
            false => format!("waiting for {hub}, which may hold more\n"),
        };
        format!("the catalog has version {version}, after {changes} changes\n")
            + &String::from_iter(awaited.into_iter().map(line))
    })
}
