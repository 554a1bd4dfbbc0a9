//! Reads a PUBLISH packet of either version, or only its start.
//!
//! The library's reader needs the whole packet. It also counts each subscription id as a byte longer than it is, and so takes the
//! last properties for the start of the payload.

use anyhow::{Context, bail, ensure};
use mqttbytes_core::primitives::{length, read_mqtt_bytes, read_u8, read_u16, read_u32};
use rumqttc::{Publish, QoS};
use tokio_util::bytes::{Buf, Bytes};

/// The upper half of such a packet's first byte.
pub const PUBLISH: u8 = 3;

/// Returns the message, and the ids of the subscriptions that brought it, which only MQTT 5 has.
pub fn read(mut bytes: Bytes, is_version_5: bool) -> anyhow::Result<(Publish, Vec<usize>)> {
    let flags = read_u8(&mut bytes)?;
    let is_whole = read_number(&mut bytes)? == bytes.len();
    let qos = mqttbytes_core::qos(flags >> 1 & 0b11).context("a message has no such QoS")?;
    let topic = read_mqtt_bytes(&mut bytes)?;
    let pkid = if qos == QoS::AtMostOnce { 0 } else { read_u16(&mut bytes)? };
    ensure!(qos == QoS::AtMostOnce || pkid != 0, "a message has no packet id");
    let properties = if is_version_5 { read_number(&mut bytes)? } else { 0 };
    ensure!(properties <= bytes.len() || !is_whole, "a message's properties are longer than it is");
    let ids = if properties <= bytes.len() { subscription_ids(bytes.split_to(properties))? } else { Vec::new() };
    Ok((Publish { dup: flags & 0b1000 != 0, qos, retain: flags & 1 != 0, topic, pkid, payload: bytes }, ids))
}

/// Section 3.3.2.3 of MQTT 5 has the properties that a message may have.
fn subscription_ids(mut properties: Bytes) -> anyhow::Result<Vec<usize>> {
    let (mut ids, rest) = (Vec::new(), &mut properties);
    while !rest.is_empty() {
        match read_u8(rest)? {
            0x0b => ids.push(read_number(rest)?),
            0x01 => _ = read_u8(rest)?,
            0x23 => _ = read_u16(rest)?,
            0x02 => _ = read_u32(rest)?,
            0x03 | 0x08 | 0x09 => _ = read_mqtt_bytes(rest)?,
            0x26 => _ = (read_mqtt_bytes(rest)?, read_mqtt_bytes(rest)?),
            other => bail!("a message has the unknown property {other}"),
        }
    }
    Ok(ids)
}

/// One of seven bits a byte.
fn read_number(bytes: &mut Bytes) -> anyhow::Result<usize> {
    let (size, number) = length(bytes.iter())?;
    bytes.advance(size);
    Ok(number)
}

#[cfg(test)]
mod tests {
    use tokio_util::codec::Decoder;

    use super::super::framing::{Frame, Framing};

    #[test]
    fn the_payload_begins_after_the_properties_whatever_their_order_and_however_many_ids_there_are() {
        let others: [&[u8]; 5] = [b"", b"\x01\x01", b"\x02\0\0\0\x09", b"\x03\0\x01a", b"\x26\0\x01k\0\0"];
        for (count, other) in (0..9).flat_map(|count| others.map(|other| (count, other))) {
            for place in 0..=count {
                let mut properties = Vec::from_iter((1..=count).map(|id| vec![0x0b, id as u8]));
                properties.insert(place, other.to_vec());
                let properties = properties.concat();
                let body = [b"\0\x01t\0\x07", &[properties.len() as u8][..], &properties, b"4.5"].concat();
                let mut packet = [&[0x32, body.len() as u8][..], &body].concat()[..].into();
                let Ok(Some(Frame::Message(message, ids))) = Framing::new(true).decode(&mut packet) else {
                    panic!("{body:?} is no message")
                };
                assert_eq!((&message.payload[..], ids), (&b"4.5"[..], Vec::from_iter(1..=count)));
            }
        }
    }
}
