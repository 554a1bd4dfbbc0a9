//! MQTT packets on a stream, with a way past those that are too large.
//!
//! The usual answer to an oversized packet is to hang up. In a persistent session the broker would then send it again
//! for ever, and nothing behind it would arrive. So its start is passed on, to be kept as a dead letter and acknowledged, and the rest
//! is dropped as it comes.

use anyhow::{bail, ensure};
use rumqttc::mqttbytes::Error;
use rumqttc::{Packet, Publish, QoS};
use tokio_util::bytes::{Buf, BytesMut};
use tokio_util::codec::{Decoder, Encoder};

use super::version_5;

/// About 2,000 readings, and longer than any topic.
pub const MAX_PACKET: usize = 128 << 10;

pub enum Frame {
    /// With the ids of the subscriptions that brought it, which only MQTT 5 has.
    Message(Publish, Vec<usize>),
    /// With only the start of its payload.
    Oversized(Publish),
    Other(Packet),
}

pub enum Outgoing {
    Plain(Packet),
    /// Only in MQTT 5.
    Subscription {
        pkid: u16,
        filter: String,
        id: usize,
        wants_retained: bool,
    },
}

pub struct Framing {
    pub is_version_5: bool,
    skipping: usize,
}

impl Framing {
    pub fn new(is_version_5: bool) -> Framing {
        Framing { is_version_5, skipping: 0 }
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
        let length = match rumqttc::check(buffer.iter(), MAX_PACKET) {
            Ok(head) if self.is_version_5 => return version_5::decode(buffer.split_to(head.frame_length())).map(Some),
            Ok(_) => {
                return Ok(Some(match Packet::read(buffer, MAX_PACKET)? {
                    Packet::Publish(message) => Frame::Message(message, Vec::new()),
                    packet => Frame::Other(packet),
                }));
            }
            Err(Error::InsufficientBytes(_)) => return Ok(None),
            Err(Error::PayloadSizeLimitExceeded(length)) => length,
            Err(error) => bail!(error),
        };
        if buffer.len() < MAX_PACKET {
            return Ok(None);
        }
        // The type and flags; a length of seven bits a byte; the topic; and above QoS 0, the packet's id. MQTT 5's properties
        // follow, and are kept with the payload.
        let mut start = buffer.split_to(MAX_PACKET).freeze();
        let kind = start.get_u8();
        ensure!(kind >> 4 == 3, Error::PayloadSizeLimitExceeded(length));
        while start.get_u8() & 0x80 != 0 {}
        self.skipping = length - start.len();
        let topic_length = start.get_u16().into();
        let topic = start.split_to(topic_length);
        let (qos, pkid) = if kind & 0b110 == 0 { (QoS::AtMostOnce, 0) } else { (QoS::AtLeastOnce, start.get_u16()) };
        let (dup, retain) = (kind & 0b1000 != 0, kind & 1 != 0);
        Ok(Some(Frame::Oversized(Publish { dup, qos, retain, topic, pkid, payload: start })))
    }
}

impl Encoder<Outgoing> for Framing {
    type Error = anyhow::Error;

    fn encode(&mut self, packet: Outgoing, buffer: &mut BytesMut) -> anyhow::Result<()> {
        match packet {
            Outgoing::Plain(packet) if !self.is_version_5 => Ok(packet.write(buffer, usize::MAX).map(drop)?),
            packet => version_5::encode(packet, buffer),
        }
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
                        Ok(Some(Frame::Message(..) | Frame::Other(_))) => whole += 1,
                        Ok(Some(Frame::Oversized(_))) => oversized += 1,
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
