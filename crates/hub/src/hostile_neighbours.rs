//! Tests of what a stolen key can do over the links on which hubs watch each other, against a real store.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tiertrack_mutation::{Choices, garble, mutate, seeds};
use tiertrack_protocol::{Conn, Effect, Event, Now, Peer, Route};
use tiertrack_query::{Batch, Doubt, Mark, Reading, Record, Stretch, Time};
use tiertrack_records::Packet;
use tiertrack_records::fetch::{Answer, Ask, End, Filter, Totals};
use tiertrack_store::{Limits, MemoryDisk, Query, Store, Write};

use crate::copy::{Ack, Push, Tip, Want};
use crate::fetch::Between;
use crate::{Config, Hub};

const TIME: Time = 1_798_761_600_000;
const WATCHER: Conn = 1000;
/// The value of every reading.
const SECRET: i64 = 123_456_789;

/// A hub that has the log of its depot `own`, watches the hub of the depot `theirs`, and is watched by a third.
struct Rig {
    hub: Hub,
    store: Store,
    watched: Conn,
}

fn stretch(number: u64) -> Stretch {
    let logged_at = TIME + 1000 * number as Time;
    let reading = Reading { sensor: 0, time: logged_at, value: SECRET };
    let others = vec![Record::Pending { reading, doubt: Doubt::Move }];
    let batch = Batch { logged_at, boot: 7, readings: vec![reading], others };
    Stretch { parent: Mark { count: 2 * number, boot: 7 }, after: logged_at - 1000, batches: vec![batch] }
}

fn totals() -> Totals {
    Totals { time: TIME + 1000, mark: stretch(1).end(), bytes: postcard::to_stdvec(&SECRET).unwrap() }
}

fn pushes(depot: &str) -> [Push; 6] {
    [
        Push::Records { id: 1, depot: depot.into(), stretches: vec![stretch(1), stretch(2)] },
        Push::Totals { id: 2, depot: depot.into(), totals: totals() },
        Push::Tip { depot: depot.into(), tip: Tip { mark: stretch(4).end(), time: TIME + 4000 } },
        Push::Supplied(TIME + 3000),
        Push::Records { id: 3, depot: depot.into(), stretches: vec![stretch(3)] },
        Push::Packed { id: 4, depot: depot.into(), is_signer_known: false, packet: Packet::of(&[stretch(3)]).unwrap() },
    ]
}

fn want(depot: &str) -> Ack {
    Ack::Want(Want { depot: depot.into(), end: stretch(2).end(), after: -1, to: TIME + 9000 })
}

fn asks(depot: &str) -> [Between; 4] {
    let records = Ask::Records { end: End::of(&stretch(2)), filter: Filter::between(-1, TIME + 9000) };
    let (newest, named) = (Ask::NewestTotals { by: TIME + 9000 }, Ask::Totals { id: totals().id(), offset: 0 });
    let ends = Ask::Ends { archived_after: None };
    [records, newest, named, ends].map(|ask| Between::Ask { id: 1, depot: depot.into(), ask })
}

impl Rig {
    fn new() -> Rig {
        let limits = Limits { bytes: 256 << 10, ..Limits::DEFAULT };
        let mut store = Store::open(Box::new(MemoryDisk::default()), limits).unwrap();
        let stretches = vec![stretch(1), stretch(2)];
        store.write(vec![Write { depot: "own".into(), origin: None, stretches, totals: Some(totals()) }]);

        let route = |name: &str| Route { name: name.into(), address: String::new() };
        let config = Config { roots: vec![route("r1")], watched: vec![route("watched")], run: 1, has_archive: false };
        let mut hub = Hub::new(config, Rig::now()).with_watchers(["watcher".to_owned()]).with_store("hub");
        let watched = hub.step(Rig::now(), Event::Tick).actions.into_iter().find_map(|action| match action {
            Effect::Dial(conn, route) if route.name == "watched" => Some(conn),
            _ => None,
        });
        let mut rig = Rig { hub, store, watched: watched.unwrap() };
        rig.hear(Event::Connected(rig.watched));
        rig.hear(Event::Accepted(WATCHER, Peer { name: "watcher".into(), serial: 1, is_hub: true }));
        rig
    }

    fn now() -> Now {
        Now::from_millis(0, 0)
    }

    fn hear(&mut self, event: Event) -> Vec<Effect> {
        let mut actions = self.hub.step(Rig::now(), event).actions;
        while let requests = self.hub.store_requests()
            && !requests.is_empty()
        {
            let replies = self.store.serve(requests);
            actions.extend(self.hub.store_replied(Rig::now(), replies, &self.store.health()).actions);
        }
        actions
    }

    /// Whether the reply to this frame has any reading or totals.
    fn reveals(&mut self, conn: Conn, frame: &[u8]) -> bool {
        let secret = postcard::to_stdvec(&SECRET).unwrap();
        let has_secret = |bytes: &[u8]| bytes.windows(secret.len()).any(|it| it == secret);
        let actions = self.hear(Event::Received(conn, frame));
        actions.iter().any(|action| matches!(action, Effect::Send(to, bytes) if *to == conn && has_secret(bytes)))
    }
}

#[test]
fn a_hub_reads_only_the_depots_of_the_hub_that_it_watches_and_what_it_has_passed_on() {
    let mut rig = Rig::new();
    rig.hear(Event::Received(rig.watched, &pushes("theirs").map(Push::frame).concat()));
    let [own, theirs] = ["own", "theirs"].map(|depot| asks(depot).map(Between::frame).concat());
    assert_eq!([&own, &theirs].map(|asks| rig.reveals(rig.watched, asks)), [false, true]);
    assert_eq!([&own, &theirs].map(|asks| rig.reveals(WATCHER, asks)), [true, false]);
    assert_eq!(["theirs", "own"].map(|depot| rig.reveals(WATCHER, &want(depot).frame())), [false, true]);
}

fn hostile<M: Serialize + DeserializeOwned>(honest: M, frame: fn(M) -> Vec<u8>, choices: &mut Choices) -> Vec<u8> {
    match choices.below(4) {
        0 => frame(honest),
        1 => [garble(&frame(honest), choices), vec![0]].concat(),
        _ => frame(mutate(&honest, choices).unwrap_or(honest)),
    }
}

#[test]
fn no_message_between_hubs_causes_a_panic_or_erases_what_a_depot_has_sent() {
    for mut choices in seeds(3000) {
        let (mut rig, choices) = (Rig::new(), &mut choices);
        for depot in ["own", "theirs", "theirs"] {
            let answer = || Between::Answer { id: 1, answer: Answer::Ends(vec![End::of(&stretch(2))]) };
            let pushes = pushes(depot).map(|push| hostile(push, Push::frame, choices));
            rig.hear(Event::Received(rig.watched, &pushes.concat()));
            let acks = [want(depot), Ack::Kept { id: 3, is_kept: true }].map(|ack| hostile(ack, Ack::frame, choices));
            rig.hear(Event::Received(WATCHER, &acks.concat()));
            for conn in [rig.watched, WATCHER] {
                for message in asks(depot).into_iter().chain([answer()]) {
                    rig.hear(Event::Received(conn, &hostile(message, Between::frame, choices)));
                }
            }
        }
        rig.store.set_uptime(std::time::Duration::from_hours(2));
        while rig.store.tend() {}
        rig.store.read(&Query::new("theirs", stretch(3).end(), -1, Time::MAX));
        let [records, ..] = asks("own");
        assert!(rig.reveals(WATCHER, &records.frame()));
    }
}
