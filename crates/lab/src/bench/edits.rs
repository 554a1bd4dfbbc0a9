//! Adds, changes and deletes queries while a run goes on, with shapes that the generated fleet does not have.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use reqwest::{Method, StatusCode};

use super::clock::now;
use super::plan::{Dice, Plan};
use super::watcher::Watcher;
use crate::check::observer::Event;
use crate::check::questions::{Definition, Within};

/// A query is left alone for this many edits after its last, by when no copy of that request can still be on its way.
const LEFT_ALONE: usize = 4;

pub async fn run(watcher: Arc<Watcher>, plan: Plan, mut originals: Vec<String>) {
    let mut rng = plan.dice(Dice::Queries, 0);
    originals.shuffle(&mut rng);
    let mut edited = VecDeque::new();
    let mut at = 0;
    for serial in 0.. {
        let is_early = serial < plan.more_queries;
        at += if is_early { 100 } else { rng.random_range(10_000..30_000) };
        if at >= plan.restore_at() {
            return;
        }
        watcher.clock.reach(at).await;
        let old = match (!is_early).then(|| rng.random_range(0..4)) {
            Some(0) => originals.pop(),
            Some(1 | 2) if edited.len() > LEFT_ALONE => edited.pop_front(),
            _ => None,
        };
        let deleted = old.is_some() && rng.random_bool(0.5);
        let name = old.unwrap_or_else(|| format!("added_{serial}"));
        let definition = (!deleted).then(|| invent(name.clone(), &mut rng));
        watcher.tell(Event::Changing { name: name.clone() }).await;
        let outcome = match (send(&watcher, &name, definition.as_ref(), serial).await, definition) {
            (Err(error), _) => Event::Unreadable { at: now(), error },
            (Ok(()), None) => Event::Deleted { name },
            (Ok(()), Some(definition)) => {
                edited.push_back(name);
                Event::Put { definition, at: now() }
            }
        };
        watcher.tell(outcome).await;
        watcher.queries_changed.send_replace(());
    }
}

/// Tries one root after another until one confirms or refuses.
async fn send(watcher: &Watcher, name: &str, definition: Option<&Definition>, first_root: usize) -> Result<(), String> {
    let path = format!("/api/v1/queries/{name}");
    for root in watcher.roots.iter().cycle().skip(first_root) {
        let request = match definition {
            Some(definition) => root.call(Method::PUT, &path).json(&definition.body()),
            None => root.call(Method::DELETE, &path),
        };
        if let Ok(reply) = request.send().await {
            let status = reply.status();
            if status.is_success() || definition.is_none() && status == StatusCode::NOT_FOUND {
                break;
            }
            if status.is_client_error() {
                return Err(format!("{name} {definition:?} is refused: {:?}", reply.text().await));
            }
        }
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    Ok(())
}

fn invent(name: String, rng: &mut impl Rng) -> Definition {
    let limit = rng.random_range(-200..120) as f64 / 10.0;
    let filters = [
        "kind = 'temperature'".to_owned(),
        format!("kind = 'temperature' AND value > {limit}"),
        format!("kind <> 'door' AND NOT value BETWEEN {limit} AND 15"),
        format!("kind = 'temperature' AND value >= {limit} AND previous < {limit}"),
        "kind IN ('door', 'pallets') AND (value = 1 OR previous = 1)".to_owned(),
        format!("kind = 'temperature' AND NOT previous > {limit}"),
    ];
    let mut pick = |choices: &[&'static str]| *choices.choose(rng).expect("no list is empty");
    let aggregate = pick(&["count(*)", "sum(value)", "avg(value)", "min(value)", "max(value)"]);
    let group = pick(&["", "region", "product_line", "kind, region"]);
    let every = Some(pick(&["", "", "", "10s", "1m", "1h"])).filter(|every| !every.is_empty());
    let table = if every.is_some() { "readings" } else { "latest" };
    let from = format!("FROM {table} WHERE {}", filters[rng.random_range(0..filters.len())]);
    let sql = match group {
        "" => format!("SELECT {aggregate} {from}"),
        _ => format!("SELECT {group}, {aggregate} {from} GROUP BY {group}"),
    };
    let bounds = [Within::Absolute(0.0), Within::Absolute(0.5), Within::Absolute(5.0), Within::Percent(1.0)];
    Definition { name, sql, within: bounds[rng.random_range(0..bounds.len())], every: every.map(String::from) }
}
