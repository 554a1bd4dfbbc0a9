//! MQTT 3.1.1 packets on a stream, with a way past those that are too large.
//!
//! The usual answer to an oversized packet is to hang up. In a persistent session the broker would then send it again
//! for ever, and nothing behind it would arrive. So its start is passed on, to be kept as a dead letter and acknowledged, and the rest
//! is dropped as it comes.

use rumqttc::mqttbytes::Error;
use rumqttc::{Packet, Publish, QoS};
use tokio_util::bytes::{Buf, BytesMut};
use tokio_util::codec::{Decoder, Encoder};

/// About 2,000 readings, and longer than any topic.
pub const MAX_PACKET: usize = 128 << 10;

pub enum Frame {
    Whole(Packet),
    /// With only the start of its payload.
    Oversized(Publish),
}

#[derive(Default)]
pub struct Framing {
    skipping: usize,
}

impl Decoder for Framing {
    type Item = Frame;
    type Error = Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> Result<Option<Frame>, Error> {
        let skipped = self.skipping.min(buffer.len());
        buffer.advance(skipped);
        self.skipping -= skipped;
        let length = match Packet::read(buffer, MAX_PACKET) {
            Ok(packet) => return Ok(Some(Frame::Whole(packet))),
            Err(Error::InsufficientBytes(_)) => return Ok(None),
            Err(Error::PayloadSizeLimitExceeded(length)) => length,
            Err(error) => return Err(error),
        };
        if buffer.len() < MAX_PACKET {
            return Ok(None);
        }
        // The type and flags; a length of seven bits a byte; the topic; and above QoS 0, the packet's id.
        let mut start = buffer.split_to(MAX_PACKET).freeze();
        let kind = start.get_u8();
        if kind >> 4 != 3 {
            return Err(Error::PayloadSizeLimitExceeded(length));
        }
        while start.get_u8() & 0x80 != 0 {}
        self.skipping = length - start.len();
        let topic_length = start.get_u16().into();
        let topic = start.split_to(topic_length);
        let (qos, pkid) = if kind & 0b110 == 0 { (QoS::AtMostOnce, 0) } else { (QoS::AtLeastOnce, start.get_u16()) };
        Ok(Some(Frame::Oversized(Publish { dup: false, qos, retain: kind & 1 == 1, topic, pkid, payload: start })))
    }
}

impl Encoder<Packet> for Framing {
    type Error = Error;

    fn encode(&mut self, packet: Packet, buffer: &mut BytesMut) -> Result<(), Error> {
        packet.write(buffer, MAX_PACKET).map(drop)
    }
}
