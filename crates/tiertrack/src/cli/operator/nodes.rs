//! `tiertrack nodes` and `tiertrack invite`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde_json::json;

use super::text::{some_of, table};
use super::{ClientArgs, Output};
use crate::client;
use crate::daemon::root::api::nodes::{ListedNode, NodeList};
use crate::utc::rfc3339;

/// A hub that has just started tells the roots its address within a few seconds.
const INVITE_PATIENCE: Duration = Duration::from_secs(20);
const UNKNOWN: &str = "not seen";

#[derive(clap::Args)]
pub struct InviteArgs {
    /// The depot's name, which must be in the fleet.
    name: String,
    /// How long the invitation can be used.
    #[arg(long, value_name = "DURATION", default_value = "24h")]
    valid_for: String,
    #[command(flatten)]
    root: ClientArgs,
}

pub fn invite(InviteArgs { name, valid_for, root }: InviteArgs) -> anyhow::Result<()> {
    let (client, started) = (root.connect()?, Instant::now());
    let invited = loop {
        match client.post("/api/v1/invitations", &json!({ "depot": name, "valid_for": valid_for })) {
            Err(client::Error::Refused { status: 503, .. }) if started.elapsed() < INVITE_PATIENCE => {
                std::thread::sleep(Duration::from_millis(500));
            }
            outcome => break outcome?,
        }
    };
    let until = rfc3339(invited["expires_at"].as_i64().unwrap_or(0));
    eprintln!("Give this to `tiertrack join` on the machine of {name}. It works once, until {until}.");
    println!("{}", invited["invitation"].as_str().unwrap_or_default());
    Ok(())
}

pub fn list(output: &Output) -> anyhow::Result<()> {
    let line = |node: ListedNode| {
        let until = node.certificate_expires_at.map_or("-".into(), rfc3339);
        [node.name, node.role.to_string(), node.release.unwrap_or(UNKNOWN.into()), until]
    };
    output.print(output.client.connect()?.get("/api/v1/nodes")?, |list: NodeList| {
        table(["node", "role", "release", "certificate until"], list.nodes.into_iter().map(line))
    })
}

/// One line for `tiertrack status`: the commonest release by its count, and any other by its nodes.
pub(super) fn releases(nodes: &[ListedNode]) -> String {
    let mut by_release = BTreeMap::<&str, Vec<&String>>::new();
    nodes.iter().for_each(|it| by_release.entry(it.release.as_deref().unwrap_or(UNKNOWN)).or_default().push(&it.name));
    let mut by_release = Vec::from_iter(by_release);
    by_release.sort_by_key(|(_, names)| std::cmp::Reverse(names.len()));
    let part = |(place, (release, names)): (usize, &(&str, Vec<&String>))| match place {
        0 => format!("{release}: {} of {} nodes", names.len(), nodes.len()),
        _ => format!("{release}: {}", some_of(names)),
    };
    by_release.iter().enumerate().map(part).collect::<Vec<_>>().join("; ")
}
