//! A depot's ways in and out, on a running network.

mod disk;
pub mod gateways_memory;
mod influx;
mod kept_messages;
mod keys;
mod measurements;
mod readings;
pub mod with_mosquitto;

use std::io::read_to_string;

use serde_json::{Value, json};

use crate::common::{Network, bare_client};

const READINGS: &str = "/api/v1/readings";

fn reading(sensor: &str, time: i64, value: impl Into<Value>) -> Value {
    json!({ "sensor": sensor, "time": time, "value": value.into() })
}

/// Posts to `d1` exactly these headers and bytes. Returns the status and the body.
fn post(network: &Network, path: &str, headers: &[(&str, &str)], body: &[u8]) -> (u16, String) {
    let request = bare_client().post(format!("{}{path}", network.node("d1").http)).body(body.to_vec());
    let reply = headers.iter().fold(request, |request, &(name, value)| request.header(name, value)).send().unwrap();
    (reply.status().as_u16(), reply.text().unwrap())
}

fn export(network: &Network, query: &str) -> String {
    read_to_string(network.api("d1").stream(&format!("{READINGS}{query}")).unwrap()).unwrap()
}

/// All of `d1`'s log, as `sensor,time,value`.
pub fn logged(network: &Network) -> Vec<String> {
    export(network, "").lines().skip(1).map(|row| row.split_once(',').unwrap().1.to_owned()).collect()
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut zipped = Vec::new();
    std::io::copy(&mut flate2::read::GzEncoder::new(bytes, flate2::Compression::fast()), &mut zipped).unwrap();
    zipped
}
