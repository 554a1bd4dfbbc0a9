//! Messages that have to wait for room, and short ones that may pass them.
//!
//! A body that does not fit goes in **pieces**, each a frame of its own, so the stream is between frames after every
//! write. An **aside** can therefore go at any time. It is plain postcard and touches no model, so the messages that it
//! passes read the same as if it had not been sent.

use std::collections::VecDeque;

use super::{ASIDE, Encoder, MOST_ASIDE_BYTES, Memory, Message, PIECE, put_frame};
use crate::message::{HubToRoot, Sync};

/// A mark and the longest length.
const MOST_HEADER_BYTES: usize = 5;

/// Carries on from an encoder that has sent its first message. The caller bounds it, by waiting until it is empty.
pub struct Queue<M: Message> {
    encoder: Encoder<M>,
    bodies: VecDeque<Vec<u8>>,
    asides: Vec<u8>,
}

impl<M: Message> Queue<M> {
    /// Also returns the bytes of `first`, which must be sent before all else.
    pub fn open(first: &M) -> (Queue<M>, Vec<u8>) {
        let mut encoder = Encoder::default();
        let bytes = encoder.encode(first);
        (Queue { encoder, bodies: VecDeque::new(), asides: Vec::new() }, bytes)
    }

    /// Returns the size of its body.
    pub fn push(&mut self, message: &M) -> usize {
        let body = self.encoder.body(message);
        let size = body.len();
        self.bodies.push_back(body);
        size
    }

    /// The same if the size `fits`. If not, all is as if it had never been offered, at the cost of a copy of the model.
    pub fn offer(&mut self, message: &M, fits: impl FnOnce(usize) -> bool) -> Result<usize, usize>
    where
        M::Model: Clone,
    {
        let before = self.encoder.memory.as_ref().map(|it| Memory { mixer: it.mixer.clone(), model: it.model.clone() });
        let size = self.push(message);
        if fits(size) {
            return Ok(size);
        }
        self.bodies.pop_back();
        self.encoder.memory = before.map(Box::new);
        Err(size)
    }

    /// For a message of a few bytes. It goes with the next [`Queue::take`], whatever the room.
    pub fn push_aside(&mut self, message: &M) {
        let body = postcard::to_stdvec(message).expect("messages can be serialised");
        assert!(body.len() <= MOST_ASIDE_BYTES, "an aside is short");
        self.asides.push(ASIDE);
        put_frame(&mut self.asides, &body);
    }

    /// The room that is sure to be enough for all that is waiting, asides apart.
    pub fn waiting(&self) -> usize {
        self.bodies.iter().map(|body| MOST_HEADER_BYTES + body.len()).sum()
    }

    /// The asides, and then no more than `room` bytes of the rest. They must be sent.
    pub fn take(&mut self, room: usize) -> Vec<u8> {
        let mut bytes = std::mem::take(&mut self.asides);
        let end = bytes.len().saturating_add(room);
        while let Some(body) = self.bodies.front_mut()
            && let Some(fits) = end.checked_sub(bytes.len() + MOST_HEADER_BYTES)
        {
            if fits < body.len() {
                bytes.push(PIECE);
                put_frame(&mut bytes, body.drain(..fits).as_slice());
                break;
            }
            put_frame(&mut bytes, body);
            self.bodies.pop_front();
        }
        bytes
    }
}

impl Queue<HubToRoot> {
    /// See [`Encoder::note`].
    pub fn note(&mut self, sync: &Sync) {
        self.encoder.note(sync);
    }
}
