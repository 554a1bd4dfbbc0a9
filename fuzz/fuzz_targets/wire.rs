//! No bytes make a decoder panic, and whatever it does read can be sent on unchanged.
#![no_main]

use std::fmt::Debug;

use tiertrack_protocol::message::{DepotToHub, HubToDepot, HubToRoot, RootToHub};
use tiertrack_protocol::wire::{Decoder, Encoder, Message};

/// The input is cut into frames here, so that the fuzzer need not discover versions and lengths. One that starts with
/// 0xfc is marked as a piece, and with 0xfd as an aside.
fn listen<M: Message + Debug + PartialEq>(input: &[u8]) {
    let (mut decoder, mut encoder, mut echo) = (Decoder::<M>::default(), Encoder::default(), Decoder::<M>::default());
    let mut bytes = vec![Encoder::default().encode(&DepotToHub::Lost { session: 0 })[0]];
    for frame in input.split(|&byte| byte == 0xfe).flat_map(|frame| frame.chunks(125)) {
        let mark = frame[0].checked_sub(0xfc).filter(|&mark| mark < 2);
        let frame = &frame[usize::from(mark.is_some())..];
        bytes.extend(mark);
        bytes.push(frame.len() as u8 + 2);
        bytes.extend(frame);
        let Ok(messages) = decoder.decode(&std::mem::take(&mut bytes)) else { return };
        for (message, _) in messages {
            assert_eq!(echo.decode(&encoder.encode(&message)).unwrap()[0].0, message);
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| match input {
    [0, input @ ..] => listen::<DepotToHub>(input),
    [1, input @ ..] => listen::<HubToDepot>(input),
    [2, input @ ..] => listen::<HubToRoot>(input),
    [3, input @ ..] => listen::<RootToHub>(input),
    _ => {}
});
