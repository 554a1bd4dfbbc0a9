//! No bytes make a decoder panic, and whatever it does read can be sent on unchanged.

use std::fmt::Debug;

use proptest::collection::vec;
use proptest::strategy::{Strategy, ValueTree};
use proptest::test_runner::TestRunner;
use tiertrack_mutation::{garble, seeds};
use tiertrack_protocol::wire::{Decoder, Message};

use crate::{encode, messages, round_trip};

fn survives<M: Message + Debug + PartialEq>(conversations: impl Strategy<Value = Vec<M>>) {
    let (mut runner, mut good) = (TestRunner::deterministic(), Vec::new());
    for (round, mut choices) in seeds(1000).enumerate() {
        if round % 20 == 0 {
            good = encode(&conversations.new_tree(&mut runner).unwrap().current());
        }
        let (bytes, mut decoder) = (garble(&good, &mut choices), Decoder::<M>::default());
        let read = bytes.chunks(16).map_while(|part| decoder.decode(part).ok()).flatten();
        let read = Vec::from_iter(read.map(|(message, _)| message));
        if !read.is_empty() {
            round_trip(&read, usize::MAX);
        }
    }
}

#[test]
fn garbled_messages_upward_are_refused_or_can_be_sent_on() {
    survives(vec(messages::depot_to_hub(), 1..6));
    survives(vec(messages::hub_to_root(), 1..6));
}

#[test]
fn garbled_messages_downward_are_refused_or_can_be_sent_on() {
    survives(messages::to_depot());
    survives(messages::to_hub());
}
