//! Finds each sensor's depot before anything is sent, so that a mistyped name costs nothing.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, ensure};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use tiertrack_import::Summary;

use crate::cli::operator::ClientArgs;
use crate::cli::operator::text::{some_of, spinner};
use crate::client::{Client, patiently};
use crate::pki::Role;

pub struct Depots {
    /// By each sensor's place in the file's.
    names: Vec<String>,
    clients: BTreeMap<String, Client>,
}

#[derive(Deserialize)]
struct Listed {
    sensor: String,
    depot: String,
}

impl Depots {
    pub fn of(sensors: &[Summary], args: &ClientArgs) -> anyhow::Result<Depots> {
        let (network, node, _waiting) = (args.network()?, args.connect()?, spinner("Finding the depots"));
        let (mut known, mut unknown) = (HashMap::new(), Vec::new());
        let mut clients = BTreeMap::new();
        for Summary { sensor, .. } in sensors {
            if known.contains_key(sensor) {
                continue;
            }
            let Some(Listed { depot, .. }) = list(&node, "sensor", sensor)?.pop() else {
                unknown.push(sensor);
                continue;
            };
            if !clients.contains_key(&depot) {
                let client = match &network {
                    Some(network) => {
                        let it = network.nodes.iter().find(|it| it.role == Role::Depot && it.name == depot);
                        it.map(|it| node.at(&it.http).for_depot())
                    }
                    None => node.is_at_depot()?.then(|| node.clone()),
                };
                let client =
                    client.with_context(|| format!("{sensor} is at the depot {depot}: give that depot's --url"))?;
                // A file's other sensors are likely to be its neighbours.
                known.extend(list(&node, "depot", &depot)?.into_iter().map(|it| (it.sensor, it.depot)));
                clients.insert(depot.clone(), client);
            }
            known.insert(sensor.clone(), depot);
        }
        let place = if network.is_some() { "in the fleet".into() } else { format!("at {}", node.url()) };
        ensure!(unknown.is_empty(), "nothing was sent, since there is no sensor {place} named {}", some_of(&unknown));
        Ok(Depots { names: sensors.iter().map(|it| known[&it.sensor].clone()).collect(), clients })
    }

    pub fn name_for(&self, sensor: usize) -> &str {
        &self.names[sensor]
    }

    pub fn client(&self, name: &str) -> &Client {
        &self.clients[name]
    }
}

fn list(node: &Client, key: &str, name: &str) -> anyhow::Result<Vec<Listed>> {
    let path = format!("/api/v1/sensors?{key}={}", utf8_percent_encode(name, NON_ALPHANUMERIC));
    Ok(serde_json::from_value(patiently(|| node.get(&path))?["sensors"].take())?)
}
