//! The files in which release 0.4.0 kept the times that it had given to messages.

use std::collections::BTreeMap;

use serde_json::json;
use tiertrack_intake::broker::Publication;
use tiertrack_intake::{Delivery, Files};
use tiertrack_query::{MessageId, Time};

use super::cases::{SITE, all_at, counted};
use super::devices::Way;
use super::scene::Scene;
use crate::action::Action;

/// The depot has logged these readings with no stamps, as that release did, and starts with one of its files.
fn upgraded(mut scene: Scene, readings: &[(Way, Time)], (name, bytes): (&str, Vec<u8>)) -> Scene {
    let (at, site) = (scene.world.now, &mut scene.world.sites[0]);
    for &(way, time) in readings {
        let reading = tiertrack_depot::Incoming { sensor: &way.sensor(), time, value: 1000 };
        assert_eq!(site.process.as_mut().unwrap().ingest(site.clock.now(at), [Ok(reading)]).unwrap().accepted, 1);
    }
    scene.act(Action::Kill { node: SITE }).unwrap();
    scene.door(SITE).files.remove("mqtt-session").unwrap();
    scene.door(SITE).files.replace(name, &bytes).unwrap();
    scene.off_broker = Some(0);
    scene.act(Action::Start { node: SITE }).and_then(|()| scene.run_for(5000)).unwrap();
    assert_eq!(scene.door(SITE).files.read(name).unwrap(), None);
    scene
}

/// It listed a sensor's times only if they did not follow the request's arrival a millisecond apart.
#[test]
fn a_key_of_release_0_4_gives_its_times() {
    let (scene, body) = (Scene::new(0, all_at(Some((0, 0)))).unwrap(), "plc keyed=1,lines=1\n".repeat(2));
    let request = (body.clone().into(), Some(&b"first"[..]));
    let delivery = Delivery::of_request(Way::Lines.form(), request, 0, &Default::default()).unwrap();
    let (Some(MessageId::Key { key, body: hash }), arrival) = (delivery.key(), scene.now() - 3000) else { panic!() };
    let times = json!({"keyed": [arrival + 501, arrival + 502]});
    let entry = json!({"key": key, "body": hash, "follows": 0, "arrival": arrival, "times": times}).to_string();
    let file = format!("\n{:08x} {entry}", crc32fast::hash(entry.as_bytes()));
    let readings = [(Way::Keyed, 501), (Way::Lines, 0), (Way::Keyed, 502), (Way::Lines, 1)];
    let mut scene = upgraded(scene, &readings.map(|it| (it.0, arrival + it.1)), ("idempotency-keys", file.into()));
    for (key, receipt) in [("first", (0, 4)), ("second", (4, 0))] {
        let (at, door) = (scene.world.now, scene.doors.get_mut(&SITE).unwrap());
        let own = door.post(&mut scene.world.sites[0], at, Way::Lines.form(), (body.clone(), Some(key))).unwrap();
        assert_eq!((own.accepted, own.duplicate), receipt, "{key}");
    }
}

#[test]
fn a_message_that_release_0_4_had_yet_to_acknowledge_counts_once() {
    let (scene, payload) = (Scene::new(0, all_at(Some((0, 0)))).unwrap(), Way::Untimed.text(1, 0, 0));
    let (time, checksum) = (scene.now() - 3000, crc32fast::hash(format!("untimed\0{payload}").as_bytes()));
    let records = postcard::to_stdvec(&BTreeMap::from([(7_u16, (checksum, vec![time]))])).unwrap();
    let file = [&crc32fast::hash(&records).to_le_bytes(), &records[..]].concat();
    let mut scene = upgraded(scene, &[(Way::Untimed, time)], ("mqtt-unacknowledged", file));
    scene.doors.get_mut(&SITE).unwrap().connect(&scene.world.sites[0], scene.world.now);
    for (id, count) in [(7, 1), (8, 2)] {
        let (at, site, door) = (scene.world.now, &mut scene.world.sites[0], scene.doors.get_mut(&SITE).unwrap());
        let (topic, payload) = ("untimed".into(), payload.clone().into());
        let message = Publication { topic, payload, packet_id: Some(id), is_marked: true, is_retained: false };
        door.receive(site, at, (0, message));
        assert_eq!(door.take_held(site, at).unwrap(), [(0, Some(id), false)]);
        assert_eq!(counted(&scene).len(), count);
    }
}
