//! People at the depots, who write notes there all through a run. At its end, each depot's own list must agree with the roots'.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::client::{Api, Nodes, Role};
use super::clock::now;
use tiertrack_check::excursions::AT_DEPOT;
use tiertrack_check::violation::{Kind, Violations};

/// Doors stand in for defrosts, since they open and close all the time.
pub const RULE_WITH_UNLESS: &str = r#"
[warm_unless_open]
when = "kind = 'temperature' AND product_line = 'dairy' AND value > 6.5"
for = "5s"
unless = { when = "kind = 'door' AND value = 1", same = "depot", grace = "10s", at_most = "1m" }
"#;

const NOTE_EVERY: Duration = Duration::from_millis(300);
/// After the load, for notes that are on their way. One that went unanswered is sent again after 20 s.
const AGREE_WITHIN: Duration = Duration::from_secs(60);

#[derive(Debug, Deserialize)]
struct Listed {
    id: String,
    sensor: String,
    rule: String,
    end: Option<i64>,
    cut: bool,
    explained: bool,
    acknowledgements: Vec<Note>,
}

#[derive(Debug, PartialEq, Deserialize)]
struct Note {
    note: String,
}

async fn list(node: &Api, filter: &str) -> Result<BTreeMap<String, Listed>> {
    let (mut all, mut after) = (BTreeMap::new(), String::new());
    loop {
        let mut page: Value = serde_json::from_str(&node.get(&format!("/api/v1/excursions?{filter}{after}")).await?)?;
        let listed: Vec<Listed> = serde_json::from_value(page["excursions"].take())?;
        all.extend(listed.into_iter().map(|it| (it.id.clone(), it)));
        let Some(next) = page["next"].as_str() else { return Ok(all) };
        after = format!("&after={next}");
    }
}

/// Runs until it is dropped.
pub async fn write_notes(depots: Vec<Api>) {
    for depot in depots.iter().cycle() {
        let write = async {
            let (id, _) = list(depot, "acknowledged=false").await.ok()?.pop_last()?;
            let request = depot.call(Method::POST, &format!("/api/v1/excursions/{id}/acknowledge"));
            request.json(&json!({"note": format!("saw {id} {AT_DEPOT}")})).send().await.ok()
        };
        // It may be dead or paused.
        tokio::time::timeout(5 * NOTE_EVERY, write).await.ok();
        sleep(NOTE_EVERY).await;
    }
}

/// Returns how many notes and explained excursions the two have alike.
async fn compare(root: &Api, (name, depot): &(String, Api)) -> Result<[usize; 2]> {
    let (ours, theirs) = (list(depot, "").await?, list(root, &format!("depot={name}")).await?);
    let open = |all: &BTreeMap<String, Listed>| {
        BTreeSet::from_iter(all.values().filter(|it| it.end.is_none()).map(|it| it.id.clone()))
    };
    ensure!(open(&ours) == open(&theirs), "it has {:?} open, and the roots {:?}", open(&ours), open(&theirs));
    let (mut notes, mut explained) = (0, 0);
    for own in ours.values() {
        let twin = theirs.get(&own.id).filter(|it| !it.cut && !own.cut);
        ensure!(
            twin.is_none_or(|it| (it.end, it.explained) == (own.end, own.explained)),
            "{own:?} is {twin:?} at the roots"
        );
        let of_sensor = || theirs.values().filter(|it| (&it.sensor, &it.rule) == (&own.sensor, &own.rule));
        for note in &own.acknowledgements {
            let copies = of_sensor().flat_map(|it| &it.acknowledgements).filter(|it| *it == note).count();
            ensure!(copies == 1, "the roots have {note:?} {copies} times");
        }
        (notes, explained) = (notes + own.acknowledgements.len(), explained + usize::from(own.explained));
    }
    Ok([notes, explained])
}

/// Call once the load has ended, and every fault.
pub async fn check(nodes: &Nodes) -> Result<Violations> {
    let root = nodes.api(nodes.of(Role::Root).next().context("there is no root")?).1;
    let (mut violations, began, mut totals) = (Violations::default(), Instant::now(), [0; 2]);
    for depot in nodes.of(Role::Depot).map(|depot| nodes.api(depot)) {
        let mut outcome = compare(&root, &depot).await;
        while outcome.is_err() && began.elapsed() < AGREE_WITHIN {
            sleep(NOTE_EVERY).await;
            outcome = compare(&root, &depot).await;
        }
        match outcome {
            Ok(counts) => totals = [0, 1].map(|at| totals[at] + counts[at]),
            Err(why) => violations.add(Kind::Excursion, now(), || format!("the own list of {}: {why:#}", depot.0)),
        }
    }
    eprintln!("depots' own lists: {} notes reached the roots, and {} excursions are explained", totals[0], totals[1]);
    Ok(violations)
}
