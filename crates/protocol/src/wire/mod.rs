//! Messages as bytes. An encoder and its decoder belong to one direction of one connection.
//!
//! Messages carry absolute values, and the encoding is lossless, so nothing here can make an answer wrong. It is small
//! because both ends keep the same model of what the connection has carried, and spend bits only on what that model
//! fails to guess. The model dies with the connection, so there is nothing to resynchronise. It takes in only one thing
//! from outside its own stream: the syncs that went the other way, named by generation. A reader that lacks the one named
//! fails. `docs/formats/wire.md` draws the bytes.

mod coder;
mod depot_config;
mod down;
mod excursions;
mod extract;
mod mixer;
mod name;
mod slot;
mod sync;
mod table;
mod trend;
mod up;

use self::coder::Coder;
use self::mixer::Mixer;
use self::sealed::Format;
use crate::message::{HubToRoot, Sync};

/// Links agree on it in their TLS handshake, and each direction starts with it. No other is spoken.
pub const VERSION: u8 = 22;

/// A byte that says nothing. It may follow any frame.
pub const FILLER: u8 = 0;
/// Starts a short frame in plain postcard, which touches no model. See [`Encoder::aside`].
const ASIDE: u8 = 1;
/// Starts a frame that holds the next bytes of another. See [`part`].
const PART: [u8; 2] = [ASIDE, FILLER];
/// A frame starts with its length plus this, so that it cannot be taken for either mark.
const MARKS: u32 = 2;
/// The longest aside, which is all the bound that reading one needs.
const MOST_ASIDE_BYTES: usize = 80;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    #[error("the peer speaks wire version {0} and this node speaks {VERSION}; run the same release on both")]
    Version(u8),
    #[error("a frame of {0} bytes is over the limit")]
    TooLarge(usize),
    #[error("a frame is malformed")]
    Malformed,
}

/// One of the four enums in [`crate::message`].
pub trait Message: Format {}

mod sealed {
    pub trait Format: Clone + serde::Serialize + serde::de::DeserializeOwned {
        /// What one direction of a link remembers, beside its counters.
        type Model: Default + Send + std::marker::Sync;
        /// The largest frame, and the most list items in one.
        const MOST_BYTES: usize;
        const MOST_ITEMS: usize;
        /// The size of the mixer's table. Each takes four bytes.
        const COUNTERS: usize;
        /// Whether a frame may come in [parts](super::part).
        const HAS_PARTS: bool = false;

        /// Any message, to be read into.
        fn blank() -> Self;

        fn code(&mut self, coder: &mut super::Coder, model: &mut Self::Model);
    }
}

/// Made with the first frame, so that a connection which never speaks costs no memory.
struct Memory<M: Format> {
    mixer: Mixer,
    model: M::Model,
}

impl<M: Format> Default for Memory<M> {
    fn default() -> Self {
        Memory { mixer: Mixer::new(M::COUNTERS), model: M::Model::default() }
    }
}

pub struct Encoder<M: Message> {
    memory: Option<Box<Memory<M>>>,
}

impl<M: Message> Default for Encoder<M> {
    fn default() -> Self {
        Encoder { memory: None }
    }
}

impl<M: Message> Encoder<M> {
    /// The bytes must be sent, in order, or the connection closed.
    pub fn encode(&mut self, message: &M) -> Vec<u8> {
        let mut bytes = if self.memory.is_some() { vec![] } else { vec![VERSION] };
        put_frame(&mut bytes, &self.body(message));
        bytes
    }

    /// For a message of a few bytes, which may be sent ahead of frames that were encoded before it.
    pub fn aside(&self, message: &M) -> Vec<u8> {
        let (body, mut bytes) = (postcard::to_stdvec(message).expect("messages can be serialised"), vec![ASIDE]);
        assert!(body.len() <= MOST_ASIDE_BYTES && self.memory.is_some(), "an aside is short, and never first");
        put_frame(&mut bytes, &body);
        bytes
    }

    fn body(&mut self, message: &M) -> Vec<u8> {
        let Memory { mixer, model } = &mut **self.memory.get_or_insert_default();
        let mut coder = Coder::writer(mixer);
        message.clone().code(&mut coder, model);
        coder.finish()
    }
}

impl Encoder<HubToRoot> {
    /// Call with each sync that the link brings. The reports of its generation are then coded against it.
    pub fn note(&mut self, sync: &Sync) {
        self.memory.iter_mut().for_each(|memory| memory.model.note(sync));
    }
}

impl Decoder<HubToRoot> {
    /// Call with each sync before it is sent on the link. A report that rests on any other is malformed.
    pub fn note(&mut self, sync: &Sync) {
        self.memory.iter_mut().for_each(|memory| memory.model.note(sync));
    }
}

/// Wraps the next bytes of a frame that cannot be sent whole, so that asides can go between its parts.
pub fn part(bytes: &[u8]) -> Vec<u8> {
    let mut part = PART.to_vec();
    put_frame(&mut part, bytes);
    part
}

/// A frame's body, and what follows it.
type Framed<'a> = (&'a [u8], &'a [u8]);

/// The frame that `bytes` start with, unless it is unfinished.
fn take_frame(bytes: &[u8], most: usize) -> Result<Option<Framed<'_>>, WireError> {
    match postcard::take_from_bytes::<u32>(bytes).map(|(header, tail)| (header.checked_sub(MARKS), tail)) {
        Ok((Some(length), _)) if length as usize > most => Err(WireError::TooLarge(length as usize)),
        Ok((Some(length), tail)) => Ok(tail.split_at_checked(length as usize)),
        Err(postcard::Error::DeserializeUnexpectedEnd) => Ok(None),
        _ => Err(WireError::Malformed),
    }
}

fn put_frame(bytes: &mut Vec<u8>, body: &[u8]) {
    bytes.extend(postcard::to_stdvec(&(body.len() as u32 + MARKS)).expect("a length can be serialised"));
    bytes.extend(body);
}

pub struct Decoder<M: Message> {
    memory: Option<Box<Memory<M>>>,
    /// The start of a frame.
    buffer: Vec<u8>,
    /// The start of one that is coming in parts.
    parts: Vec<u8>,
    /// The size of the whole frame at the start of `buffer`, if that was left undecoded.
    left_over: Option<usize>,
    /// Its memory is with another decoder: see [`Decoder::lend`].
    is_lent: bool,
}

impl<M: Message> Default for Decoder<M> {
    fn default() -> Self {
        Decoder { memory: None, buffer: Vec::new(), parts: Vec::new(), left_over: None, is_lent: false }
    }
}

impl<M: Message> Decoder<M> {
    /// How many bytes of an unfinished frame have come.
    pub fn buffered(&self) -> usize {
        self.buffer.len() + self.parts.len()
    }

    /// The messages that `bytes` completes, each with its size. After an error the connection must be closed.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<Vec<(M, usize)>, WireError> {
        self.decode_within(bytes, &mut { usize::MAX })
    }

    /// Whether a whole frame waits that [`Decoder::decode_within`] had no allowance for.
    pub fn has_left_over(&self) -> bool {
        self.left_over.is_some()
    }

    /// A decoder that holds just that frame, to decode it elsewhere. This one only keeps bytes until it is given back.
    pub fn lend(&mut self) -> Option<Decoder<M>> {
        let rest = self.buffer.split_off(self.left_over.take()?);
        let (memory, buffer) = (self.memory.take(), std::mem::replace(&mut self.buffer, rest));
        self.is_lent = true;
        Some(Decoder { memory, buffer, ..Decoder::default() })
    }

    /// The same with all that has come after that frame too, for a kind of message that has no [parts](part).
    pub fn lend_all(&mut self) -> Option<Decoder<M>> {
        self.left_over = self.left_over.and(Some(self.buffer.len()));
        self.lend()
    }

    pub fn take_back(&mut self, mut lent: Decoder<M>) {
        lent.buffer.append(&mut self.buffer);
        (self.memory, self.buffer, self.is_lent) = (lent.memory, lent.buffer, false);
    }

    /// Takes each frame's size out of `allowance`, and stops before one that it does not cover.
    pub fn decode_within(&mut self, mut bytes: &[u8], allowance: &mut usize) -> Result<Vec<(M, usize)>, WireError> {
        if self.buffer.len() > 2 * M::MOST_BYTES {
            return Err(WireError::TooLarge(self.buffer.len()));
        }
        if self.is_lent {
            self.buffer.extend(bytes);
            return Ok(Vec::new());
        }
        if self.memory.is_none() {
            match bytes.split_first() {
                Some((&VERSION, rest)) => bytes = rest,
                Some((&version, _)) => return Err(WireError::Version(version)),
                None => return Ok(Vec::new()),
            }
        }
        let Memory { mixer, model } = &mut **self.memory.get_or_insert_default();
        self.buffer.extend(bytes);
        let (mut messages, mut rest) = (Vec::new(), &self.buffer[..]);
        loop {
            while let [FILLER, tail @ ..] = rest {
                rest = tail;
            }
            let is_aside = rest.first() == Some(&ASIDE);
            let is_part = rest.starts_with(&PART);
            let most = if is_aside && !is_part { MOST_ASIDE_BYTES } else { M::MOST_BYTES };
            let Some((mut body, tail)) = take_frame(&rest[usize::from(is_aside) + usize::from(is_part)..], most)?
            else {
                break;
            };
            let mut size = rest.len() - tail.len();
            self.left_over = (size > *allowance).then_some(size);
            if self.left_over.is_some() {
                break;
            }
            (rest, *allowance) = (tail, *allowance - size);
            let joined;
            if is_part {
                self.parts.extend(body);
                let length = match take_frame(&self.parts, M::MOST_BYTES)? {
                    None if M::HAS_PARTS => continue,
                    Some((whole, [])) if M::HAS_PARTS => whole.len(),
                    _ => return Err(WireError::Malformed),
                };
                joined = std::mem::take(&mut self.parts);
                (body, size) = (&joined[joined.len() - length..], joined.len());
            }
            if is_aside && !is_part {
                messages.push((postcard::from_bytes(body).map_err(|_| WireError::Malformed)?, size));
            } else {
                let (mut message, mut coder) = (M::blank(), Coder::reader(mixer, body, M::MOST_ITEMS));
                message.code(&mut coder, model);
                if coder.has_failed() {
                    return Err(WireError::Malformed);
                }
                messages.push((message, size));
            }
        }
        if rest.len() < self.buffer.len() {
            self.buffer = rest.to_vec();
        }
        Ok(messages)
    }
}
