//! A depot subscribed to a real broker.

mod clocks;
mod copies;
mod filters;
mod kept;
mod mappings;
mod moves;
mod moves_in_outages;
mod one_session;
mod order;
mod repeats;
mod restores;
mod sessions;
mod siren;
pub mod stand_in;
mod terms;

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use rumqttc::{Connect, Packet, Publish, QoS};
use rustix::process::{Pid, Signal, kill_process};
use rustls::server::WebPkiClientVerifier;
use serde_json::json;
use tiertrack::client::Client;
use tokio_util::bytes::BytesMut;

use self::stand_in::*;
use super::{READINGS, export, logged, reading};
use crate::common::wrong_clock::unset;
use crate::common::{Network, SENSORS, eventually, now, succeeded, tiertrack, until, write_fleet};
use crate::corrections::await_fleet;
use crate::mappings::{chirpstack, write_mapped_fleet};

/// Some time in the past.
const T: i64 = 1_700_000_000_000;

struct Mosquitto {
    process: Child,
    /// A publisher's connection.
    stream: TcpStream,
    address: std::net::SocketAddr,
    sent: u16,
}

impl Mosquitto {
    /// Starts a broker, and restarts `d1` as its subscriber. With `tls`, that is over TLS.
    fn start(network: &mut Network, tls: bool) -> Mosquitto {
        Mosquitto::start_with(network, tls, "")
    }

    fn start_with(network: &mut Network, tls: bool, more_settings: &str) -> Mosquitto {
        Mosquitto::start_with_listener(network, tls, (more_settings, ""))
    }

    fn start_with_listener(network: &mut Network, tls: bool, (more_settings, of_listener): (&str, &str)) -> Mosquitto {
        let [plain, secure] = [(); 2].map(|()| crate::common::free_address().port());
        let (config, cert, key) =
            (network.path("mosquitto.conf"), network.path("broker.pem"), network.path("broker.key"));
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        fs::write(&cert, made.cert.pem()).unwrap();
        fs::write(&key, made.signing_key.serialize_pem()).unwrap();
        let (cert, key) = (cert.display(), key.display());
        // Started as root, it would otherwise become a user that cannot read these files.
        let settings = format!(
            "user root\nallow_anonymous true\nmax_queued_messages 0\nlistener {plain} 127.0.0.1\n{of_listener}\
             listener {secure} 127.0.0.1\ncertfile {cert}\nkeyfile {key}\n"
        );
        fs::write(&config, more_settings.to_owned() + &settings).unwrap();
        let process = Command::new("mosquitto").arg("-c").arg(config).stderr(Stdio::null()).spawn();
        let process = process.expect("mosquitto is not installed, or not on the PATH");
        let stream = eventually("mosquitto listens", || TcpStream::connect(("127.0.0.1", plain)).ok());
        let mut broker = Mosquitto { process, address: stream.peer_addr().unwrap(), stream, sent: 0 };
        broker.send(Packet::Connect(login("publisher")));

        let command = &mut network.node_mut("d1").command;
        command.push(format!("--mqtt=127.0.0.1:{}", if tls { secure } else { plain }));
        command.extend(tls.then(|| format!("--mqtt-ca={cert}")));
        network.restart("d1");
        await_subscription(network);
        broker
    }

    /// Stops it cleanly, so that it saves what it has, and starts it again.
    fn restart(&mut self, network: &Network) {
        kill_process(Pid::from_child(&self.process), Signal::TERM).unwrap();
        self.process.wait().unwrap();
        let mut command = Command::new("mosquitto");
        self.process = command.arg("-c").arg(network.path("mosquitto.conf")).stderr(Stdio::null()).spawn().unwrap();
        self.stream = eventually("mosquitto listens", || TcpStream::connect(self.address).ok());
        self.send(Packet::Connect(login("publisher")));
    }

    /// Waits until it has all that has been published.
    fn flush(&mut self) {
        self.send(Packet::PingReq);
        while !matches!(next_packet(&mut self.stream).unwrap(), Packet::PingResp) {}
    }

    fn publish(&mut self, topic: &str, payload: impl ToString) {
        self.sent += 1;
        self.send(Packet::Publish(Publish {
            pkid: self.sent,
            ..Publish::new(topic, QoS::AtLeastOnce, payload.to_string())
        }));
    }

    fn send(&mut self, packet: Packet) {
        let mut bytes = BytesMut::new();
        packet.write(&mut bytes, usize::MAX).unwrap();
        self.stream.write_all(&bytes).unwrap();
    }
}

fn login(name: &str) -> Connect {
    Connect { keep_alive: 0, auth: rumqttc::ConnectAuth::Username { username: name.into() }, ..Connect::new(name) }
}

impl Drop for Mosquitto {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

fn await_subscription(network: &Network) {
    network.await_ready("d1");
    until("the depot has subscribed", || network.metrics("d1").contains("tiertrack_depot_mqtt_connected 1"));
}

/// Applies the network's fleet folder, and waits until `d1` and `d2` have heard.
fn apply(network: &Network) {
    let said = succeeded(network.cli("r1", &["fleet", "apply", "fleet", "--yes"]));
    let version = said.split_whitespace().last().unwrap().parse().unwrap();
    ["d1", "d2"].into_iter().for_each(|depot| drop(await_fleet(network, depot, version)));
}

fn logged_values(network: &Network) -> Vec<i64> {
    logged(network).iter().map(|line| line.rsplit(',').next().unwrap().parse().unwrap()).collect()
}

/// Waits until the depot has dealt with so many messages and reported, and returns its source and its dead letters.
fn after_messages(network: &Network, depot: &str, count: usize) -> (serde_json::Value, Vec<serde_json::Value>) {
    network.await_ready(depot);
    until("they are dealt with", || network.metrics(depot).contains(&format!("mqtt_messages_total {count}\n")));
    let time = now();
    let source = network.await_source(depot, "has reported", |it| it["covered_to"].as_i64() > Some(time + 2000));
    (source, serde_json::from_value(network.api(depot).get("/api/v1/mqtt/unusable").unwrap()).unwrap())
}
