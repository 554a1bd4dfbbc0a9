//! The open excursions, as a retained message.

use std::collections::HashMap;
use std::sync::mpsc;
use std::time::Instant;

use serde_json::Value;

use super::stand_in::{next_packet, refuses_version_5, send_packet, stand_in_for_broker};
use super::*;
use crate::on_site::{await_excursion, cut_off, fleet_with_defrosts, warm_up};

/// The depot's own filter matches it.
pub const TOPIC: &str = "readings/alarm";

/// What a siren that subscribes now is given.
pub fn retained(broker: &Mosquitto) -> Option<Value> {
    let (mut stream, mut bytes) = (TcpStream::connect(broker.address).ok()?, BytesMut::new());
    let subscribe = rumqttc::Subscribe { pkid: 1, ..rumqttc::Subscribe::new(TOPIC, QoS::AtMostOnce) };
    for packet in [Packet::Connect(login("siren")), Packet::Subscribe(subscribe)] {
        packet.write(&mut bytes, usize::MAX).unwrap();
    }
    stream.write_all(&bytes.split()).and_then(|()| stream.set_read_timeout(Some(Duration::from_secs(1)))).ok()?;
    loop {
        match Packet::read(&mut bytes, usize::MAX) {
            Ok(Packet::Publish(it)) => return it.retain.then(|| serde_json::from_slice(&it.payload).unwrap()),
            Ok(_) => {}
            Err(_) => {
                let mut piece = [0; 4096];
                let count = stream.read(&mut piece).ok().filter(|&count| count > 0)?;
                bytes.extend(&piece[..count]);
            }
        }
    }
}

#[test]
fn the_retained_alarm_is_right_after_a_restart_of_the_broker_or_the_depot() {
    let mut network = Network::start_with(fleet_with_defrosts, &["--no-sensors"]);
    let _uplink = cut_off(&mut network);
    network.node_mut("d1").command.push(format!("--alarm-topic={TOPIC}"));
    let mut broker = Mosquitto::start(&mut network, false);
    until("all is well", || retained(&broker) == Some(json!({"open": []})));
    warm_up(&network);
    let alarm = Some(json!({"open": [await_excursion(&network, "d1", "open=true")]}));
    until("it sounds", || retained(&broker) == alarm);

    broker.process.kill().and_then(|()| broker.process.wait()).unwrap();
    let mut command = Command::new("mosquitto");
    broker.process = command.arg("-c").arg(network.path("mosquitto.conf")).stderr(Stdio::null()).spawn().unwrap();
    until("the broker has it again", || retained(&broker) == alarm);

    network.restart("d1");
    await_subscription(&network);
    network.log("d1", "t1", 4.0);
    until("it is silent", || retained(&broker) == Some(json!({"open": []})));
    let unusable = network.api("d1").get("/api/v1/mqtt/unusable").unwrap();
    assert!(unusable.as_array().unwrap().iter().all(|it| it["topic"] != TOPIC), "{unusable}");
}

#[test]
fn the_siren_is_told_at_a_broker_that_takes_one_connect_a_second_from_each_client() {
    let mut network = Network::start_with(fleet_with_defrosts, &["--no-sensors"]);
    network.node_mut("d1").command.push(format!("--alarm-topic={TOPIC}"));
    let (listener, (publish, published)) = (stand_in_for_broker(&mut network), mpsc::channel());
    thread::spawn(move || {
        let mut last = HashMap::new();
        for mut stream in listener.incoming().flatten() {
            let first = (!refuses_version_5(&mut stream)).then(|| next_packet(&mut stream)).flatten();
            let Some(Packet::Connect(connect)) = first else { continue };
            let is_early = last.insert(connect.client_id, Instant::now()).is_some_and(|at| at.elapsed().as_secs() < 1);
            drop(stream.write_all(&[0x20, 2, 0, if is_early { 3 } else { 0 }]));
            let publish = publish.clone();
            thread::spawn(move || {
                while let Some(packet) = next_packet(&mut stream) {
                    match packet {
                        Packet::Subscribe(request) => drop(stream.write_all(&[0x90, 3, 0, request.pkid as u8, 1])),
                        Packet::PingReq => send_packet(&mut stream, Packet::PingResp),
                        Packet::Publish(message) => drop(publish.send(message.payload)),
                        _ => {}
                    }
                }
            });
        }
    });
    let message = eventually("the siren is told", || published.try_recv().ok());
    assert_eq!(serde_json::from_slice::<Value>(&message).unwrap(), json!({"open": []}));
}
