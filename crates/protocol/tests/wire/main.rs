//! The encoding gives back exactly what it was given, and survives whatever else it is given.

mod costs;
mod garbled;
mod messages;

use std::fmt::Debug;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tiertrack_protocol::message::{DepotReport, DepotToHub, HubReport, HubToRoot, MemberReport, RootToHub, Sync};
use tiertrack_protocol::wire::{Decoder, Encoder, Message, WireError};
use tiertrack_query::{Cell, Key, Span};

fn encode<M: Message>(messages: &[M]) -> Vec<u8> {
    let mut encoder = Encoder::default();
    messages.iter().flat_map(|message| encoder.encode(message)).collect()
}

/// Sends `messages` over one connection that delivers `chunk` bytes at a time.
fn round_trip<M: Message + Debug + PartialEq>(messages: &[M], chunk: usize) {
    let (bytes, mut decoder) = (encode(messages), Decoder::<M>::default());
    let (read, sizes): (Vec<M>, Vec<usize>) =
        bytes.chunks(chunk).flat_map(|part| decoder.decode(part).unwrap()).unzip();
    assert_eq!(read, messages);
    assert_eq!(1 + sizes.iter().sum::<usize>(), bytes.len());
}

fn greeted() -> (Encoder<HubToRoot>, Decoder<HubToRoot>) {
    let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
    decoder.decode(&encoder.encode(&HubToRoot::Hello { run: 1, seeking: None })).unwrap();
    (encoder, decoder)
}

type Damage = Vec<(Index, u8)>;

/// Checks the round trip, and that damage to the same bytes causes no panic.
fn check<M: Message + Debug + PartialEq>(messages: &[M], chunk: usize, damage: Damage) {
    round_trip(messages, chunk);
    for (place, byte) in damage {
        let mut bytes = encode(messages);
        *place.get_mut(&mut bytes) = byte;
        let _ = Decoder::<M>::default().decode(&bytes);
    }
}

fn damage() -> impl Strategy<Value = Damage> {
    vec(any::<(Index, u8)>(), 4)
}

proptest! {
    #[test]
    fn depot_to_hub(messages in vec(messages::depot_to_hub(), 1..20), chunk in 1..300_usize, damage in damage()) {
        check(&messages, chunk, damage);
    }

    #[test]
    fn hub_to_root(messages in vec(messages::hub_to_root(), 1..20), chunk in 1..300_usize, damage in damage()) {
        check(&messages, chunk, damage);
    }

    #[test]
    fn damage_after_a_sync(sync in messages::sync(), mut message in messages::hub_to_root(), damage in damage()) {
        if let HubToRoot::Report(report) = &mut message {
            report.generation = sync.generation;
        }
        for (place, byte) in damage {
            let (mut encoder, mut decoder) = greeted();
            encoder.note(&sync);
            decoder.note(&sync);
            let mut bytes = encoder.encode(&message);
            *place.get_mut(&mut bytes) = byte;
            let _ = decoder.decode(&bytes);
        }
    }

    /// The root has sent more syncs than the hub has heard.
    #[test]
    fn reports_after_syncs(steps in vec((messages::sync(), any::<bool>(), messages::hub_to_root()), 1..12)) {
        let (mut encoder, mut decoder) = greeted();
        let mut unheard = std::collections::VecDeque::new();
        for (generation, (sync, is_heard, mut message)) in (1..).zip(steps) {
            decoder.note(&Sync { generation, ..sync.clone() });
            unheard.push_back(Sync { generation, ..sync });
            if let Some(sync) = unheard.pop_front_if(|_| is_heard) {
                encoder.note(&sync);
                if let HubToRoot::Report(report) = &mut message {
                    report.generation = sync.generation;
                }
            }
            assert_eq!(decoder.decode(&encoder.encode(&message)).unwrap()[0].0, message);
        }
    }

    /// Syncs and reports cross on the way, and the hub skips terms.
    #[test]
    fn both_ends_agree_however_syncs_and_reports_interleave(
        steps in vec((0..6_u8, messages::sync(), messages::report_after_sync()), 1..60),
        noise in vec(any::<u8>(), 1..99),
    ) {
        let ((mut up, mut at_root), mut on_the_way) = (greeted(), Vec::new());
        let (mut down, mut at_hub) = (Encoder::default(), Decoder::default());
        let (mut unheard, mut generation, mut sent, mut read) = (std::collections::VecDeque::new(), 0, vec![], vec![]);
        for (next_generation, (step, sync, report)) in (1..).zip(steps) {
            match step {
                0 => {
                    let sync = Box::new(Sync { generation: next_generation, ..sync });
                    at_root.note(&sync);
                    unheard.push_back(down.encode(&RootToHub::Sync(sync)));
                }
                1 => for (message, _) in at_hub.decode(&unheard.pop_front().unwrap_or_default()).unwrap() {
                    let RootToHub::Sync(sync) = message else { panic!("only syncs were sent") };
                    up.note(&sync);
                    generation = sync.generation;
                },
                2 => read.extend(at_root.decode(on_the_way.drain(..on_the_way.len().min(40)).as_slice()).unwrap()),
                _ => {
                    let report = HubToRoot::Report(HubReport { generation, ..report });
                    on_the_way.extend(up.encode(&report));
                    sent.push(report);
                }
            }
        }
        read.extend(at_root.decode(&on_the_way).unwrap());
        assert_eq!(read.into_iter().map(|(message, _)| message).collect::<Vec<_>>(), sent);
        let frame = [&[noise.len() as u8 + 2], &noise[..]].concat();
        let _ = (at_root.decode(&frame), at_hub.decode(&frame));
    }

    #[test]
    fn an_aside_passes_a_message_that_was_encoded_before_it(messages in vec(messages::hub_to_root(), 1..9)) {
        let ((mut encoder, mut decoder), aside) = (greeted(), HubToRoot::Want(u64::MAX));
        for message in messages {
            let held = encoder.encode(&message);
            let read = decoder.decode(&[encoder.aside(&aside), held].concat()).unwrap();
            assert_eq!(read.into_iter().map(|(message, _)| message).collect::<Vec<_>>(), [aside.clone(), message]);
        }
    }

    #[test]
    fn an_aside_passes_between_the_parts_of_a_message(messages in vec(messages::hub_to_root(), 1..9), size in 1..300_usize) {
        let ((mut encoder, mut decoder), aside) = (greeted(), HubToRoot::Want(7));
        for message in messages {
            let held = encoder.encode(&message);
            let bytes = Vec::from_iter(held.chunks(size).flat_map(|it| [encoder.aside(&aside), tiertrack_protocol::wire::part(it)].concat()));
            let read = Vec::from_iter(bytes.chunks(7).flat_map(|chunk| decoder.decode(chunk).unwrap()));
            assert_eq!((read.len(), read.last()), (held.len().div_ceil(size) + 1, Some(&(message, held.len()))));
        }
    }

    #[test]
    fn hub_to_depot(messages in messages::to_depot(), chunk in 1..300_usize, damage in damage()) {
        check(&messages, chunk, damage);
    }

    #[test]
    fn root_to_hub(messages in messages::to_hub(), chunk in 1..300_usize, damage in damage()) {
        check(&messages, chunk, damage);
    }
}

fn identical_entries(count: i64) -> DepotToHub {
    let entry = |n| (Key { id: (n / 10_000) as u32, window: Some(n % 10_000 * 10_000) }, Span::exact(10));
    DepotToHub::Report(DepotReport { entries: (0..count).map(entry).collect(), ..DepotReport::default() })
}

#[test]
fn a_report_may_hold_a_million_entries() {
    round_trip(&[identical_entries(1_000_000)], 16_384);
}

#[test]
fn a_frame_that_would_expand_too_far_is_refused() {
    let padded = encode(&[identical_entries(20_000)]);
    let (_, body) = postcard::take_from_bytes::<u32>(&padded[1..]).unwrap();
    let body = &body[..=body.iter().rposition(|&byte| byte != 0).unwrap()];
    let bare = [&postcard::to_extend(&(body.len() + 2), padded[..1].to_vec()).unwrap(), body].concat();
    assert_eq!(Decoder::<DepotToHub>::default().decode(&bare), Err(WireError::Malformed));
}

#[test]
fn both_ends_forget_the_same_keys_and_members() {
    let report = |ids: std::ops::Range<u32>, beats| {
        let changes = ids.map(|id| (Key { id, window: None }, Some(Span::exact(id.into())))).collect();
        DepotToHub::Report(DepotReport { changes, beats, ..DepotReport::default() })
    };
    round_trip(&[report(0..6000, 1), report(3000..7000, 5000), report(0..9, 5000), report(0..6000, 1)], 1400);

    let report = |depots: std::ops::Range<u32>| {
        let members = depots.map(|depot| MemberReport { depot, ..MemberReport::default() }).collect();
        HubToRoot::Report(HubReport { members, ..HubReport::default() })
    };
    let quiet = std::iter::repeat_n(report(0..2), 1100);
    round_trip(
        &[report(0..5000), report(0..5000)].into_iter().chain(quiet).chain([report(0..50)]).collect::<Vec<_>>(),
        99,
    );
}

#[test]
fn a_report_rests_on_its_sync_and_is_refused_without_it() {
    let spans = |rise| {
        let key = |group| Key { id: Cell { query: 1, group }, window: None };
        (0..100).map(move |group| (key(group), Span::exact(i128::from(group).pow(5) % 99_991 + rise)))
    };
    let sync = Sync { generation: 7, intervals: spans(0).collect(), ..Sync::default() };
    let changes = spans(1).map(|(key, span)| (key, Some(span))).collect();
    let report = HubToRoot::Report(HubReport { generation: 7, changes, ..HubReport::default() });
    let (mut encoder, mut decoder) = greeted();
    encoder.note(&sync);
    let bytes = encoder.encode(&report);
    assert!(4 * bytes.len() < greeted().0.encode(&report).len());
    decoder.note(&Sync { generation: 8, ..sync });
    assert_eq!(decoder.decode(&bytes), Err(WireError::Malformed));
}

#[test]
fn another_version_and_an_oversized_frame_are_refused_at_once() {
    let version = encode(&[DepotToHub::Lost { session: 1 }])[0];
    assert_eq!(Decoder::<DepotToHub>::default().decode(&[version + 1]), Err(WireError::Version(version + 1)));
    let huge = postcard::to_extend(&((1_u32 << 30) + 2), vec![version]).unwrap();
    assert_eq!(Decoder::<DepotToHub>::default().decode(&huge), Err(WireError::TooLarge(1 << 30)));
}
