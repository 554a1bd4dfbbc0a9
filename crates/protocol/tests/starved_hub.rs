//! A hub with no budget left must still get word of that to the root, or its depots are stale with nobody to blame.

use tiertrack_protocol::hub::{Config, Hub};
use tiertrack_protocol::message::{DepotToHub, HubToRoot, RootPulse, RootToHub, Sync};
use tiertrack_protocol::wire::{Decoder, Encoder};
use tiertrack_protocol::{Effect, Event, Now, Peer, Route};

const ROOT: u64 = 1;

#[test]
fn a_hub_says_that_it_is_throttled_before_it_queues_a_long_lookup() {
    let now = |mono| Now { mono, wall: mono };
    let roots = vec![Route { name: "r1".into(), address: "r1".into() }];
    let (mut hub, mut decoder, mut heard) = (Hub::new(Config { roots, run: 0 }, now(0)), Decoder::default(), vec![]);
    let mut step = |mono, event: Event| {
        for action in hub.step(now(mono), event).actions {
            if let Effect::Send(ROOT, bytes) = action {
                heard.extend(decoder.decode(&bytes).unwrap().into_iter().map(|(message, _): (HubToRoot, _)| message));
            }
        }
    };
    step(0, Event::Tick);
    step(0, Event::Connected(ROOT));
    for no in 1..=300_u64 {
        let hello = Encoder::default().encode(&DepotToHub::Hello { charter: None, guest: false });
        step(0, Event::Accepted(2 * no, Peer { name: format!("d{}", no * no * no), serial: no }));
        step(0, Event::Received(2 * no, &hello));
    }
    let sync = Sync { budget: 260, spent: vec![(0, 20_000)], ..Sync::default() };
    let mut encoder = Encoder::default();
    let bytes = [RootToHub::Pulse(RootPulse::default()), RootToHub::Sync(Box::new(sync))].map(|it| encoder.encode(&it));
    step(300, Event::Received(ROOT, &bytes.concat()));
    (400..4000).step_by(100).for_each(|mono| step(mono, Event::Tick));

    assert!(!heard.iter().any(|message| matches!(message, HubToRoot::Lookup(_))), "{heard:?}");
    assert!(heard.contains(&HubToRoot::Throttled(true)), "{heard:?}");
    assert!(heard.iter().any(|message| matches!(message, HubToRoot::Claim(_))), "{heard:?}");
}
