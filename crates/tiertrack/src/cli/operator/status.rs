//! `tiertrack status`.

use serde::Deserialize;

use tiertrack_protocol::answers::{HubStatus, Source, Status};
use tiertrack_query::Time;

use super::Output;
use super::text::{behind, some_of, table};
use crate::daemon::root::api::nodes::ListedNode;
use crate::utc::rfc3339;

/// The API's status, with the sources of a snapshot and the list of nodes.
#[derive(Deserialize)]
struct Report {
    root: String,
    time: Time,
    group: Group,
    sources: Option<Vec<Source>>,
    nodes: Vec<ListedNode>,
    vault: Option<String>,
    vault_failure: Option<String>,
    #[serde(flatten)]
    traffic: Status,
}

#[derive(Deserialize)]
struct Group {
    leader: Option<String>,
    members: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    name: String,
    voter: bool,
}

pub fn run(output: &Output) -> anyhow::Result<()> {
    let client = output.client.connect()?;
    let mut report = client.get("/api/v1/status")?;
    let names = if output.json { "" } else { "&most_silent=1" };
    let sources = client.get(&format!("/api/v1/answers?answers=false{names}")).map(|mut snapshot| {
        (report["time"], report["sources"]) = (snapshot["time"].take(), snapshot["sources"].take());
    });
    report["nodes"] = client.get("/api/v1/nodes")?["nodes"].take();
    // Answers may be waiting for a depot or a hub, and the rest then shows which hubs are up.
    output.print(report, describe)?;
    Ok(sources?)
}

fn describe(Report { root, time, group, sources, nodes, vault, vault_failure, traffic }: Report) -> String {
    let (has_sources, sources) = (sources.is_some(), sources.unwrap_or_default());
    let if_known = |text: String| if has_sources { text } else { "unknown".into() };
    let member = |Member { name, voter }: &Member| match (group.leader.as_ref() == Some(name), voter) {
        (true, _) => format!("{name} (leads)"),
        (false, true) => name.clone(),
        (false, false) => format!("{name} (joining)"),
    };
    let those = |test: fn(&Source) -> bool| {
        let names: Vec<_> = sources.iter().filter(|source| test(source)).map(|source| &source.depot).collect();
        if_known(if names.is_empty() { "none".into() } else { format!("{}: {}", names.len(), some_of(&names)) })
    };
    let (share, limit) = (traffic.share * 100.0, traffic.limit * 100.0);
    let vault = match (vault, vault_failure) {
        (None, _) => "none, so a restore would take coverage back".into(),
        (Some(vault), why) => vault + &why.map_or(String::new(), |why| format!(": {why}")),
    };
    let lines = [
        ("Asked", format!("{root} at {}", rfc3339(time))),
        ("Roots", group.members.iter().map(member).collect::<Vec<_>>().join(", ")),
        ("Vault", vault),
        ("Depots", if_known(format!("{} of {} current", sources.iter().filter(|it| !it.stale).count(), sources.len()))),
        ("Stale", those(|source| source.stale)),
        ("Moved", those(|source| source.hub != source.home)),
        ("Silent at", those(|source| !source.silent.is_empty())),
        ("Releases", super::nodes::releases(&nodes)),
        ("Readings", if_known(sources.iter().map(|source| source.readings).sum::<u64>().to_string())),
        ("Held rows", traffic.held_rows.to_string()),
        (
            "Traffic",
            format!("{:.0} B/s, {share:.2}% of raw volume; the limit is {limit:.2}%", traffic.ingress_bytes_per_s),
        ),
    ];
    let hub = |hub: &HubStatus| {
        let oldest = sources.iter().filter(|source| source.hub == hub.hub).map(|source| source.covered_to).min();
        let state = match (hub.connected, hub.throttled) {
            (false, _) => "DOWN",
            (true, true) => "THROTTLED",
            (true, false) if hub.busy => "BUSY",
            (true, false) => "up",
        };
        let oldest = oldest.map_or("-".into(), |covered_to| behind(time, covered_to));
        let (sends, budget) = (format!("{:.0}", hub.bytes_per_s), hub.budget_bytes_per_s.to_string());
        [hub.hub.clone(), state.into(), hub.depots.to_string(), oldest, sends, budget]
    };
    let hubs = table(["hub", "state", ">depots", ">behind", ">bytes/s", ">budget"], traffic.hubs.iter().map(hub));
    format!("{}\n{hubs}", lines.map(|(title, text)| format!("{title:11}{text}\n")).concat())
}
