//! A hub with no budget left must still get word of that to the root, or its depots are stale with nobody to blame. But
//! the word excuses it from promise 6, so it must not be said for what merely looks large.

use tiertrack_protocol::hub::{Config, Hub};
use tiertrack_protocol::message::{DepotToHub, HubToRoot, RootPulse, RootToHub, Sync};
use tiertrack_protocol::wire::{Decoder, Encoder};
use tiertrack_protocol::{Effect, Event, Now, Peer, Route};

const ROOT: u64 = 1;

/// What the root hears in four seconds from a hub that has 300 depots to look up, and has `spent` so much already.
fn heard_from_hub(spent: u64, refund: Option<u64>) -> Vec<HubToRoot> {
    let now = |mono| Now { mono, wall: mono };
    let roots = vec![Route { name: "r1".into(), address: "r1".into() }];
    let (mut hub, mut decoder, mut heard) = (Hub::new(Config { roots, run: 0 }, now(0)), Decoder::default(), vec![]);
    let mut step = |mono, event: Event| {
        for action in hub.step(now(mono), event).actions {
            if let Effect::Send(ROOT, bytes) = action {
                heard.extend(decoder.decode(&bytes).unwrap().into_iter().map(|(message, _)| message));
            }
        }
    };
    step(0, Event::Tick);
    step(0, Event::Connected(ROOT));
    for no in 1..=300_u64 {
        let hello = Encoder::default().encode(&DepotToHub::Hello { charter: None, guest: false, process: 0 });
        step(0, Event::Accepted(2 * no, Peer { name: format!("d{}", no * no * no), serial: no }));
        step(0, Event::Received(2 * no, &hello));
    }
    let sync = Sync { budget: 260, spent: vec![(0, spent)], ..Sync::default() };
    let mut encoder = Encoder::default();
    let bytes = [RootToHub::Pulse(RootPulse::default()), RootToHub::Sync(Box::new(sync))].map(|it| encoder.encode(&it));
    step(300, Event::Received(ROOT, &bytes.concat()));
    (400..600).step_by(100).for_each(|mono| step(mono, Event::Tick));
    if let Some(bytes) = refund {
        step(550, Event::Received(ROOT, &encoder.encode(&RootToHub::Refund(bytes))));
    }
    (600..4000).step_by(100).for_each(|mono| step(mono, Event::Tick));
    heard
}

fn has_lookup(heard: &[HubToRoot]) -> bool {
    heard.iter().any(|message| matches!(message, HubToRoot::Lookup(_)))
}

#[test]
fn word_that_a_hub_is_throttled_passes_a_lookup_that_is_waiting_or_half_sent() {
    for spent in [20_000, 6200] {
        let heard = heard_from_hub(spent, None);
        assert!(!has_lookup(&heard) && heard.contains(&HubToRoot::Throttled(true)), "{heard:?}");
        assert!(heard.iter().any(|message| matches!(message, HubToRoot::Claim(_))), "{heard:?}");
    }
}

#[test]
fn a_hub_that_is_refunded_at_once_is_not_throttled() {
    let heard = heard_from_hub(6200, Some(6000));
    assert!(has_lookup(&heard) && !heard.contains(&HubToRoot::Throttled(true)), "{heard:?}");
}

#[test]
fn a_hub_stays_throttled_for_a_beat_after_a_sync_voids_its_reports() {
    let now = |mono| Now { mono, wall: mono };
    let roots = vec![Route { name: "r1".into(), address: "r1".into() }];
    let mut hub = Hub::new(Config { roots, run: 0 }, now(0));
    drop(hub.step(now(0), Event::Tick));
    drop(hub.step(now(0), Event::Connected(ROOT)));
    let sync = RootToHub::Sync(Box::new(Sync { budget: 260, throttled: true, ..Sync::default() }));
    let mut encoder = Encoder::default();
    for mono in (300..=6000).step_by(100) {
        if mono == 300 || mono == 3900 {
            let bytes = [&RootToHub::Pulse(RootPulse::default()), &sync].map(|it| encoder.encode(it));
            drop(hub.step(now(mono), Event::Received(ROOT, &bytes.concat())));
        }
        drop(hub.step(now(mono), Event::Tick));
        assert_eq!(hub.status().throttled, mono < 6000, "at {mono}");
    }
}

#[test]
fn a_hub_claims_again_what_was_refunded_on_a_link_that_was_lost() {
    let now = |mono| Now { mono, wall: mono };
    let roots = vec![Route { name: "r1".into(), address: "r1".into() }];
    let (mut hub, mut claimed) = (Hub::new(Config { roots, run: 0 }, now(0)), 0);
    for (mono, conn, spent) in [(0, ROOT, 5000), (1000, ROOT + 2, 0)] {
        let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
        let sync = RootToHub::Sync(Box::new(Sync { budget: 260, spent: vec![(0, spent)], ..Sync::default() }));
        let bytes = [RootToHub::Pulse(RootPulse::default()), sync].map(|it| encoder.encode(&it)).concat();
        claimed = 0;
        for event in [Event::Tick, Event::Connected(conn), Event::Received(conn, &bytes), Event::Closed(conn)] {
            for action in hub.step(now(mono), event).actions {
                let Effect::Send(_, bytes) = action else { continue };
                for (message, _) in decoder.decode(&bytes).unwrap() {
                    claimed += if let HubToRoot::Claim(bytes) = message { bytes } else { 0 };
                }
            }
        }
    }
    assert!((6000..8000).contains(&claimed), "{claimed}");
}
