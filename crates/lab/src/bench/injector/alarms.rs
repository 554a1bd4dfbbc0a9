//! The alarms that faults must raise, and that nothing else may.

use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::Value;

use crate::bench::client::{Api, Nodes, Role};

/// The nodes that a reply from `/api/v1/alarms` names under one kind. No other will do: `readings_lost` follows a copy that succeeds.
fn named<'a>(alarms: &'a Value, kind: &'a str) -> impl Iterator<Item = &'a str> {
    let all = ["active", "cleared"].iter().filter_map(|list| alarms[list].as_array()).flatten();
    all.filter(move |alarm| alarm["kind"] == kind)
        .filter_map(|it| ["depot", "hub", "root"].iter().find_map(|role| it[role].as_str()))
}

fn roots(nodes: &Nodes) -> Vec<Api> {
    nodes.of(Role::Root).map(|root| nodes.api(root).1).collect()
}

/// One page, from the first root to answer.
async fn page(roots: &[Api], after: Option<u64>) -> Result<Value> {
    let path = after.map_or("/api/v1/alarms".to_owned(), |after| format!("/api/v1/alarms?after={after}"));
    for root in roots.iter().cycle() {
        if let Ok(alarms) = root.get(&path).await {
            return Ok(serde_json::from_str(&alarms)?);
        }
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    bail!("this machine has no root")
}

/// Ends when some root shows an alarm of this kind for the node.
pub fn raised(nodes: &Nodes, kind: &'static str, node: &str) -> impl Future<Output = Result<()>> + use<> {
    let (name, roots) = (node.to_owned(), roots(nodes));
    async move {
        while !named(&page(&roots, None).await?, kind).any(|it| it == name) {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        Ok(())
    }
}

/// Fails if an alarm of this kind has named any node but these.
pub fn only_for(nodes: &Nodes, kind: &'static str, culprits: Vec<String>) -> impl Future<Output = Result<()>> + use<> {
    let roots = roots(nodes);
    async move {
        let mut after = None;
        loop {
            let alarms = page(&roots, after).await?;
            if let Some(name) = named(&alarms, kind).find(|name| !culprits.iter().any(|it| it == name)) {
                bail!("it has named {name}");
            }
            after = alarms["next"].as_u64();
            if after.is_none() {
                return Ok(());
            }
        }
    }
}

#[test]
fn no_other_alarm_passes_for_that_of_a_copy() {
    let shown = |kind| named(&serde_json::json!({"active": [{"depot": "d1", "kind": kind}]}), "copied").eq(["d1"]);
    assert_eq!(["copied", "readings_lost", "rejecting"].map(shown), [true, false, false]);
}
