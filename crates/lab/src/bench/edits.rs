//! Changes queries, tokens and the fleet while a run goes on, and times each change.
//!
//! The queries have shapes that the generated fleet does not have. A change of the fleet retires one spare sensor and adds
//! another. A spare sends nothing and is in no query, so the checker can go on judging the fleet that it started with.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use reqwest::{Method, StatusCode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tiertrack_query::{Catalog, Fleet, FleetSensor};
use tokio::task::block_in_place;

use super::clock::now;
use super::corrections;
use super::overload;
use super::plan::{Dice, Plan, Scenario, Variant};
use super::schedule::WARM_UP;
use super::watcher::Watcher;
use tiertrack_check::api::Frame;
use tiertrack_check::observer::Event;
use tiertrack_check::questions::{Definition, Within};
use tiertrack_check::{self as check, Ms};

/// A query is left alone for this many edits after its last, by when no copy of that request can still be on its way.
const LEFT_ALONE: usize = 4;
/// A query that has a past covers the run, and this much before it.
pub const PAST_BEFORE_RUN: Ms = 60_000;
/// The pace of the `edits` scenario, and its cycle. A query is changed one cycle after it was added, and deleted in the next.
const EVERY: Ms = 5000;
const CYCLE: [Change; 6] = {
    use Change::*;
    [AddQuery, CreateToken, ApplyFleet, DeleteQuery, RevokeToken, ReplaceQuery]
};
const SPARE: &str = "spare_";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    AddQuery,
    ReplaceQuery,
    DeleteQuery,
    CreateToken,
    RevokeToken,
    ApplyFleet,
}

/// A change that a root confirmed.
#[derive(Serialize, Deserialize)]
pub struct Edit {
    pub change: Change,
    /// When it was first sent.
    pub sent: Ms,
    pub answered: Ms,
    /// Each attempt but the last got a 5xx, or no reply.
    pub attempts: usize,
}

/// Makes whatever changes the plan calls for.
pub struct Editor {
    pub plan: Plan,
    /// Loaded only if it is to be changed.
    fleet: Option<Fleet>,
    /// As the checker has it.
    checked: Arc<check::fleet::Fleet>,
}

impl Editor {
    pub fn new(plan: &Plan, fleet_dir: &Path, checked: Arc<check::fleet::Fleet>) -> Result<Editor> {
        let is_changed = plan.scenario == Scenario::Edits || !checked.corrections.is_empty();
        let loaded = is_changed.then(|| tiertrack_query::load(fleet_dir)).transpose()?;
        Ok(Editor { plan: plan.clone(), fleet: loaded.map(|(fleet, _)| fleet), checked })
    }

    /// `originals` are the names of the queries that the run began with.
    pub async fn run(self, watcher: Arc<Watcher>, originals: Vec<String>, made: mpsc::Sender<Edit>) {
        let (plan, admin) = (self.plan, Admin { watcher, made });
        match self.fleet {
            Some(fleet) if plan.scenario == Scenario::Edits => in_turn(&admin, &plan, originals, fleet).await,
            Some(fleet) => _ = tokio::join!(at_random(&admin, &plan, originals), correct(&admin, &self.checked, fleet)),
            None if plan.variant == Some(Variant::Overload) => overload(&admin, &plan, &self.checked).await,
            None if plan.scenario == Scenario::Nation => two_and_back(&admin, &plan).await,
            None if plan.scenario == Scenario::Chaos || plan.variant == Some(Variant::Barrage) => {
                at_random(&admin, &plan, originals).await;
            }
            None => {}
        }
    }
}

/// Hides the spare sensors, which are rightly listed as silent, from a checker that does not know them.
pub fn without_spares(mut frame: Frame) -> Frame {
    frame.sources.iter_mut().for_each(|source| source.silent.retain(|sensor, _| !sensor.starts_with(SPARE)));
    frame
}

/// In each round, adds two queries that every depot has a part in, and deletes the first.
async fn two_and_back(admin: &Admin, plan: &Plan) {
    let mut rng = plan.dice(Dice::Queries, 0);
    for (round, start) in plan.rounds().enumerate() {
        // Each round has its own limit, so that no depot is measuring the same thing already.
        let limit = 7.5 + round as f64 / 10.0;
        let warmest = format!("SELECT region, max(value) FROM latest WHERE value < {limit} GROUP BY region");
        let warm = format!("SELECT kind, count(*) FROM latest WHERE value > {limit} GROUP BY kind");
        let edits =
            [(Change::AddQuery, 0, Some(warmest)), (Change::AddQuery, 1, Some(warm)), (Change::DeleteQuery, 0, None)];
        for (serial, (change, number, sql)) in edits.into_iter().enumerate() {
            admin.watcher.clock.reach(start + WARM_UP + 12_000 * serial as Ms + rng.random_range(0..2000)).await;
            let (name, within) = (format!("added_{}", 2 * round + number), Within::Absolute(2.0));
            let definition = sql.map(|sql| Definition { name: name.clone(), sql, within, ..Definition::default() });
            admin.edit_query(change, name, definition, serial).await;
        }
    }
}

async fn overload(admin: &Admin, plan: &Plan, fleet: &check::fleet::Fleet) {
    admin.watcher.clock.reach(WARM_UP).await;
    for query in overload::queries(fleet) {
        admin.edit_query(Change::AddQuery, query.name.clone(), Some(query), 0).await;
    }
    admin.watcher.clock.reach(plan.restore_at() - overload::RELIEF).await;
    for query in overload::queries(fleet) {
        admin.edit_query(Change::DeleteQuery, query.name, None, 0).await;
    }
}

async fn at_random(admin: &Admin, plan: &Plan, originals: Vec<String>) {
    for (serial, edit) in random_edits(plan, originals).into_iter().enumerate() {
        admin.watcher.clock.reach(edit.at).await;
        admin.edit_query(edit.change, edit.name, edit.definition, serial).await;
    }
}

pub struct PlannedEdit {
    pub at: Ms,
    change: Change,
    pub name: String,
    /// `None` deletes the query.
    pub definition: Option<Definition>,
}

pub fn random_edits(plan: &Plan, mut originals: Vec<String>) -> Vec<PlannedEdit> {
    let mut rng = plan.dice(Dice::Queries, 0);
    originals.shuffle(&mut rng);
    let mut edited = VecDeque::new();
    let (mut at, mut edits) = (0, Vec::new());
    for serial in 0.. {
        let is_early = serial < plan.more_queries;
        at += if is_early { 100 } else { rng.random_range(10_000..30_000) };
        if at >= plan.restore_at() {
            break;
        }
        let old = match (!is_early).then(|| rng.random_range(0..4)) {
            Some(0) => originals.pop(),
            Some(1 | 2) if edited.len() > LEFT_ALONE => edited.pop_front(),
            _ => None,
        };
        let change = match old {
            None => Change::AddQuery,
            Some(_) if rng.random_bool(0.5) => Change::DeleteQuery,
            Some(_) => Change::ReplaceQuery,
        };
        let name = old.unwrap_or_else(|| format!("added_{serial}"));
        let definition = (change != Change::DeleteQuery).then(|| invent(name.clone(), &mut rng));
        edited.extend(definition.as_ref().map(|_| name.clone()));
        edits.push(PlannedEdit { at, change, name, definition });
    }
    edits
}

/// Every other correction is sent as a difference, as `fleet apply` sends it.
async fn correct(admin: &Admin, checked: &check::fleet::Fleet, mut fleet: Fleet) {
    for (serial, correction) in checked.corrections.iter().enumerate() {
        admin.watcher.clock.reach(correction.at).await;
        let (method, body) = block_in_place(|| {
            let before = (serial % 2 == 0).then(|| Catalog::found(&fleet, &Default::default()));
            corrections::make(&mut fleet, correction);
            match before.map(|before| before?.patch_to(&fleet)) {
                Some(patch) => (Method::PATCH, json!(patch.expect("a correction leaves the fleet sound"))),
                None => (Method::PUT, json!(fleet)),
            }
        });
        // If the reply is cut short, asking again changes nothing and gives the version.
        let (version, moved_at) = loop {
            let Some((_, reply)) =
                admin.request(Change::ApplyFleet, method.clone(), "/api/v1/fleet", Some(&body), serial).await
            else {
                return;
            };
            let reply = reply.json::<Value>().await.unwrap_or_default();
            if let Some(version) = reply["version"].as_u64() {
                break (version, reply["moved_at"].as_i64());
            }
        };
        checked.note_version(version, moved_at);
        checked.note_time(admin.time_of_fleet(version).await);
    }
}

async fn in_turn(admin: &Admin, plan: &Plan, mut originals: Vec<String>, mut fleet: Fleet) {
    let mut rng = plan.dice(Dice::Queries, 0);
    originals.shuffle(&mut rng);
    let sensors = fleet.sensors.len();
    for (serial, slot) in (2 * EVERY..plan.restore_at()).step_by(EVERY as usize).enumerate() {
        // Each change meets the system's beat at another phase.
        admin.watcher.clock.reach(slot + rng.random_range(-1000..1000)).await;
        let (cycle, change) = (serial / CYCLE.len(), CYCLE[serial % CYCLE.len()]);
        let token = format!("edits_{cycle}");
        match change {
            Change::AddQuery | Change::ReplaceQuery | Change::DeleteQuery => {
                let age = [Change::AddQuery, Change::ReplaceQuery].into_iter().position(|it| it == change).unwrap_or(2);
                let added = cycle.checked_sub(age).map(|cycle| format!("added_{cycle}"));
                let Some(name) = added.or_else(|| originals.pop()) else { continue };
                // Only a query that names no kind, but excludes one, would take in the spare.
                let mut inventions = std::iter::repeat_with(|| invent(name.clone(), &mut rng));
                let definition = inventions.find(|it| !it.sql.contains("<>")).filter(|_| change != Change::DeleteQuery);
                admin.edit_query(change, name, definition, serial).await;
            }
            Change::CreateToken => {
                let depot = &fleet.depots[rng.random_range(0..fleet.depots.len())].name;
                let body = json!({"name": token, "role": {"send": depot}});
                admin.send(change, Method::POST, "/api/v1/tokens", Some(&body), serial).await;
            }
            Change::RevokeToken => {
                admin.send(change, Method::DELETE, &format!("/api/v1/tokens/{token}"), None, serial).await;
            }
            Change::ApplyFleet => {
                let mut spare = fleet.sensors[rng.random_range(0..sensors)].clone();
                spare.labels.fill(SPARE.into());
                fleet.sensors.truncate(sensors);
                fleet.sensors.push(FleetSensor { name: format!("{SPARE}{cycle}"), ..spare });
                let body = block_in_place(|| json!(fleet));
                admin.send(change, Method::PUT, "/api/v1/fleet", Some(&body), serial).await;
            }
        }
    }
}

/// An administrator, who tells the observer what has changed.
struct Admin {
    watcher: Arc<Watcher>,
    made: mpsc::Sender<Edit>,
}

impl Admin {
    /// Puts the query, or deletes it if it has no definition.
    async fn edit_query(&self, change: Change, name: String, definition: Option<Definition>, first_root: usize) {
        let Admin { watcher, .. } = self;
        let (path, body) = (format!("/api/v1/queries/{name}"), definition.as_ref().map(Definition::body));
        let method = if body.is_some() { Method::PUT } else { Method::DELETE };
        watcher.tell(Event::Changing { name: name.clone() }).await;
        watcher.only.iter().for_each(|only| only.send_modify(|only| only.retain(|other| *other != name)));
        match (self.send(change, method, &path, body.as_ref(), first_root).await, definition) {
            (None, _) => {}
            (Some(_), None) => watcher.tell(Event::Deleted { name }).await,
            (Some(at), Some(definition)) => {
                watcher.only.iter().for_each(|only| only.send_modify(|only| only.extend([name.clone()])));
                watcher.tell(Event::Put { definition, at }).await;
            }
        }
        watcher.queries_changed.send_replace(());
    }

    async fn send(&self, change: Change, method: Method, path: &str, body: Option<&Value>, root: usize) -> Option<Ms> {
        self.request(change, method, path, body, root).await.map(|(answered, _)| answered)
    }

    /// When a version of the fleet was applied. It asks one root after another, until one's audit log has that.
    async fn time_of_fleet(&self, version: u64) -> Ms {
        let words = format!(r#"applied a fleet: {{"version":{version},"#);
        let is_it = |entry: &&Value| entry["what"].as_str().is_some_and(|what| what.starts_with(&words));
        for root in self.watcher.roots.iter().cycle() {
            let text = root.get("/api/v1/audit").await.unwrap_or_default();
            let entries: Vec<Value> = serde_json::from_str(&text).unwrap_or_default();
            // They are newest first, and a request that was made again has an entry too.
            if let Some(time) = entries.iter().rfind(is_it).and_then(|entry| entry["time"].as_i64()) {
                return time;
            }
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
        unreachable!("a network has a root")
    }

    /// Tries one root after another, and returns when one confirmed. A refusal is a violation.
    async fn request(
        &self,
        change: Change,
        method: Method,
        path: &str,
        body: Option<&Value>,
        first_root: usize,
    ) -> Option<(Ms, reqwest::Response)> {
        let body = block_in_place(|| body.map(Value::to_string));
        let sent = now();
        for (root, attempts) in self.watcher.roots.iter().cycle().skip(first_root).zip(1..) {
            let mut request = root.call(method.clone(), path);
            if let Some(body) = &body {
                request = request.header("content-type", "application/json").body(body.clone());
            }
            if let Ok(reply) = request.send().await {
                let (status, answered) = (reply.status(), now());
                let was_done = matches!(
                    (&method, status),
                    (&Method::DELETE, StatusCode::NOT_FOUND) | (&Method::POST, StatusCode::CONFLICT)
                );
                if status.is_success() || was_done && attempts > 1 {
                    self.made.send(Edit { change, sent, answered, attempts }).ok();
                    return Some((answered, reply));
                }
                if status.is_client_error() {
                    let error = format!("{method} {path} is refused: {:?}; {body:?}", reply.text().await);
                    self.watcher.tell(Event::Unreadable { at: answered, error }).await;
                    break;
                }
            }
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
        None
    }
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
    Definition {
        name,
        sql,
        within: bounds[rng.random_range(0..bounds.len())],
        every: every.map(String::from),
        // About half of those that have windows also cover the run so far.
        from: every.filter(|_| limit < -4.0).map(|_| tiertrack::clock::now().wall.to_time() - PAST_BEFORE_RUN),
        ..Definition::default()
    }
}
