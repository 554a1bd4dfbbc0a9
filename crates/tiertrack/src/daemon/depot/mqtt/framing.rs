//! MQTT packets on a stream, with a way past those that are too large.
//!
//! The usual answer to an oversized packet is to hang up. In a persistent session the broker would then send it again
//! for ever, and nothing behind it would arrive. So its start is passed on, to be kept as a dead letter and acknowledged, and the rest
//! is dropped as it comes.

use std::time::Duration;

use anyhow::{bail, ensure};
use mqttbytes_core::primitives::{Error, parse_fixed_header};
use rumqttc::{Packet, Publish, QoS, Subscribe};
use tokio_util::bytes::{Buf, BytesMut};
use tokio_util::codec::{Decoder, Encoder};

use super::{KEEP_ALIVE, message, version_5};

/// About 2,000 readings, and longer than any topic.
pub const MAX_PACKET: usize = 128 << 10;

pub enum Frame {
    /// With the ids of the subscriptions that brought it, which only MQTT 5 has.
    Message(Publish, Vec<usize>),
    /// The same, with only the start of its payload.
    Oversized(Publish, Vec<usize>),
    /// A message that the depot published, by its packet id, and the broker's reason. Only MQTT 5 says so.
    Refused(u16, anyhow::Error),
    Other(Packet),
}

pub enum Outgoing {
    Plain(Packet),
    /// MQTT 3.1.1 has no ids, and always sends what is retained.
    Subscription {
        pkid: u16,
        filter: String,
        id: Option<usize>,
        wants_retained: bool,
    },
}

/// What a broker offers and demands. Only one that speaks MQTT 5 says.
#[derive(Clone, Copy)]
pub struct Terms {
    pub has_ids: bool,
    /// It hangs up on a client that is silent for much longer.
    pub keep_alive: Duration,
    pub retains: bool,
    /// It takes messages at QoS 1.
    pub acknowledges: bool,
    /// It hangs up on a client that sends a longer packet.
    pub most_bytes: usize,
}

impl Default for Terms {
    fn default() -> Terms {
        Terms { has_ids: false, keep_alive: KEEP_ALIVE, retains: true, acknowledges: true, most_bytes: usize::MAX }
    }
}

pub struct Framing {
    pub is_version_5: bool,
    pub terms: Terms,
    skipping: usize,
}

impl Framing {
    pub fn new(is_version_5: bool) -> Framing {
        Framing { is_version_5, terms: Terms::default(), skipping: 0 }
    }
}

impl Decoder for Framing {
    type Item = Frame;
    type Error = anyhow::Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> anyhow::Result<Option<Frame>> {
        let skipped = self.skipping.min(buffer.len());
        buffer.advance(skipped);
        self.skipping -= skipped;
        // Both versions begin a packet alike.
        let head = match parse_fixed_header(buffer.iter()) {
            Ok(head) => head,
            Err(Error::InsufficientBytes(_)) => return Ok(None),
            Err(error) => bail!(error),
        };
        let (is_message, fits) = (head.byte1 >> 4 == message::PUBLISH, head.remaining_len <= MAX_PACKET);
        ensure!(is_message || fits, "the broker sent a packet of {} bytes", head.remaining_len);
        let length = if fits { head.frame_length() } else { MAX_PACKET };
        if buffer.len() < length {
            return Ok(None);
        }
        let mut packet = buffer.split_to(length);
        self.skipping = head.frame_length() - length;
        Ok(Some(if is_message {
            let (message, ids) = message::read(packet.freeze(), self.is_version_5)?;
            if fits { Frame::Message(message, ids) } else { Frame::Oversized(message, ids) }
        } else if self.is_version_5 {
            match version_5::refusal(head.byte1, &packet[head.frame_length() - head.remaining_len..]) {
                Some(refusal) => refusal,
                None => Frame::Other(version_5::decode(packet, &mut self.terms)?),
            }
        } else {
            Frame::Other(Packet::read(&mut packet, MAX_PACKET)?)
        }))
    }
}

impl Encoder<Outgoing> for Framing {
    type Error = anyhow::Error;

    fn encode(&mut self, packet: Outgoing, buffer: &mut BytesMut) -> anyhow::Result<()> {
        let packet = match packet {
            packet if self.is_version_5 => return version_5::encode(packet, buffer),
            Outgoing::Plain(packet) => packet,
            Outgoing::Subscription { pkid, filter, .. } => {
                Packet::Subscribe(Subscribe { pkid, ..Subscribe::new(filter, QoS::AtLeastOnce) })
            }
        };
        Ok(packet.write(buffer, usize::MAX).map(drop)?)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// A packet of any kind and any announced length, with a body that is mostly small numbers.
    fn hostile_packet(rng: &mut impl Rng) -> Vec<u8> {
        let lengths = [rng.random_range(0..12), rng.random_range(0..300), MAX_PACKET + 4 - rng.random_range(0..12)];
        let length = if rng.random_ratio(1, 200) { (1 << 28) - 1 } else { lengths[rng.random_range(0..21) / 10] };
        let mut bytes = vec![if rng.random() { 0x30 | rng.random_range(0..16) } else { rng.random() }];
        let digits = rng.random_range(1..=4).max((usize::BITS - length.leading_zeros()).div_ceil(7));
        bytes.extend((0..digits).map(|no| (length >> (7 * no)) as u8 & 0x7f | u8::from(no + 1 < digits) << 7));
        let end = bytes.len() + length.min(4 * MAX_PACKET);
        bytes.extend((0..length.min(40)).map(|_| [0, 0, 1, 2, 0xff, rng.random()][rng.random_range(0..6)]));
        bytes.resize(end, b'x');
        bytes
    }

    #[test]
    fn no_stream_panics_or_is_held_beyond_one_packet() {
        let (mut whole, mut oversized) = (0, 0);
        for (seed, is_version_5) in (0..20_000).flat_map(|seed| [(seed, false), (seed, true)]) {
            let rng = &mut rand_pcg::Pcg64::seed_from_u64(seed);
            let stream = Vec::from_iter((0..3).flat_map(|_| hostile_packet(rng)));
            let (mut framing, mut buffer) = (Framing::new(is_version_5), BytesMut::new());
            'link: for chunk in stream.chunks(if stream.len() < 1000 { rng.random_range(1..9) } else { 8192 }) {
                buffer.extend_from_slice(chunk);
                loop {
                    match framing.decode(&mut buffer) {
                        Ok(Some(Frame::Message(..) | Frame::Refused(..) | Frame::Other(_))) => whole += 1,
                        Ok(Some(Frame::Oversized(..))) => oversized += 1,
                        Ok(None) => break,
                        Err(_) => break 'link,
                    }
                }
                assert!(buffer.len() <= MAX_PACKET + 5 && buffer.capacity() <= 4 * MAX_PACKET, "seed {seed}");
            }
        }
        assert!(whole > 100 && oversized > 100, "{whole} and {oversized}");
    }
}
