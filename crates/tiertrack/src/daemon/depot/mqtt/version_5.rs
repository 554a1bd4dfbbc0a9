//! MQTT 5 on the wire, for a client that thinks in 3.1.1. It uses the ids of subscriptions, the broker's terms and its reasons.

use std::time::Duration;

use anyhow::bail;
use rumqttc::{
    ConnAck, ConnectAuth, ConnectReturnCode, Packet, PubAck, Publish, SubAck, SubscribeReasonCode, UnsubAck,
};
use rumqttc_v5 as v5;
use tokio_util::bytes::BytesMut;

use super::framing::{Frame, Outgoing, Terms};
use super::{HungUp, KEEP_ALIVE};

/// The broker has said why it hangs up, and that is not for another client's sake.
#[derive(Debug, thiserror::Error)]
#[error("{0:?}")]
pub struct Dismissed(v5::DisconnectReasonCode);

/// A packet, if it refuses a message. The library takes only the reasons that the standard lists, and Mosquitto gives others.
pub fn refusal(first_byte: u8, body: &[u8]) -> Option<Frame> {
    let (0x40, &[high, low, code @ 0x80..=0xff, ..]) = (first_byte, body) else { return None };
    let reason = v5::DisconnectReasonCode::try_from(code).map_or(format!("{code:#x}"), |reason| format!("{reason:?}"));
    Some(Frame::Refused(u16::from_be_bytes([high, low]), anyhow::anyhow!("the broker refused the message: {reason}")))
}

/// Decodes one whole packet that is no message. The one that accepts a connection sets the `terms`.
pub fn decode(mut bytes: BytesMut, terms: &mut Terms) -> anyhow::Result<Packet> {
    // A broker that lacks MQTT 5 says so in 3.1.1.
    if let [0x20, 2, _, _] = bytes[..] {
        return Ok(connack(false, ConnectReturnCode::RefusedProtocolVersion));
    }
    Ok(match v5::Packet::read(&mut bytes, None)? {
        v5::Packet::ConnAck(v5::ConnAck { session_present, code, properties }) => {
            *terms = terms_of(properties.as_ref());
            match code {
                v5::ConnectReturnCode::Success => connack(session_present, ConnectReturnCode::Success),
                v5::ConnectReturnCode::UnsupportedProtocolVersion => {
                    connack(false, ConnectReturnCode::RefusedProtocolVersion)
                }
                code => bail!("the broker refused us: {code:?}"),
            }
        }
        v5::Packet::SubAck(v5::SubAck { pkid, return_codes, .. }) => {
            let return_codes = return_codes.into_iter().map(|code| match code {
                v5::SubscribeReasonCode::Success(qos) => SubscribeReasonCode::Success(qos),
                _ => SubscribeReasonCode::Failure,
            });
            Packet::SubAck(SubAck { pkid, return_codes: return_codes.collect() })
        }
        v5::Packet::PubAck(reply) => Packet::PubAck(PubAck::new(reply.pkid)),
        v5::Packet::UnsubAck(reply) => Packet::UnsubAck(UnsubAck::new(reply.pkid)),
        v5::Packet::PingResp => Packet::PingResp,
        v5::Packet::Disconnect(farewell) => {
            use v5::DisconnectReasonCode::{NormalDisconnection, SessionTakenOver, UnspecifiedError};
            let why = match farewell.reason_code {
                code @ (SessionTakenOver | NormalDisconnection | UnspecifiedError) => anyhow::anyhow!("{code:?}"),
                code => Dismissed(code).into(),
            };
            return Err(why.context(HungUp));
        }
        _ => bail!("the broker sent a packet that it should not"),
    })
}

fn terms_of(properties: Option<&v5::ConnAckProperties>) -> Terms {
    let seconds = properties.and_then(|it| it.server_keep_alive).filter(|&seconds| seconds > 0);
    Terms {
        has_ids: properties.is_none_or(|it| it.subscription_identifiers_available != Some(0)),
        keep_alive: seconds.map_or(KEEP_ALIVE, |seconds| Duration::from_secs(seconds.into()).min(KEEP_ALIVE)),
        retains: properties.is_none_or(|it| it.retain_available != Some(0)),
        acknowledges: properties.is_none_or(|it| it.max_qos != Some(0)),
        most_bytes: properties.and_then(|it| it.max_packet_size).map_or(usize::MAX, |most| most as usize),
    }
}

fn connack(session_present: bool, code: ConnectReturnCode) -> Packet {
    Packet::ConnAck(ConnAck { session_present, code })
}

pub fn encode(packet: Outgoing, buffer: &mut BytesMut) -> anyhow::Result<()> {
    let packet = match packet {
        Outgoing::Subscription { pkid, filter, id, wants_retained } => {
            let mut filter = v5::SubscribeFilter::new(filter, v5::QoS::AtLeastOnce);
            if !wants_retained {
                filter.retain_forward_rule = v5::RetainForwardRule::Never;
            }
            let properties = id.map(|_| v5::SubscribeProperties { id, user_properties: Vec::new() });
            v5::Packet::Subscribe(v5::Subscribe { pkid, filters: vec![filter], properties })
        }
        Outgoing::Plain(Packet::Connect(rumqttc::Connect { keep_alive, client_id, clean_session, auth, .. })) => {
            let auth = match auth {
                ConnectAuth::None => v5::ConnectAuth::None,
                ConnectAuth::Username { username } => v5::ConnectAuth::Username { username },
                ConnectAuth::UsernamePassword { username, password } => {
                    v5::ConnectAuth::UsernamePassword { username, password }
                }
            };
            // Unless it asks otherwise, a session of MQTT 5 ends with its connection.
            let mut properties = v5::ConnectProperties::new();
            properties.session_expiry_interval = (!clean_session).then_some(u32::MAX);
            let connect =
                v5::Connect { keep_alive, client_id, clean_start: clean_session, properties: Some(properties) };
            v5::Packet::Connect(connect, None, auth)
        }
        Outgoing::Plain(Packet::Unsubscribe(it)) => {
            v5::Packet::Unsubscribe(v5::Unsubscribe { pkid: it.pkid, filters: it.topics, properties: None })
        }
        Outgoing::Plain(Packet::Publish(Publish { dup, qos, retain, topic, pkid, payload })) => {
            v5::Packet::Publish(v5::Publish { dup, qos, retain, topic, pkid, payload, properties: None })
        }
        Outgoing::Plain(Packet::PubAck(it)) => v5::Packet::PubAck(v5::PubAck::new(it.pkid, None)),
        Outgoing::Plain(Packet::PingReq) => v5::Packet::PingReq,
        Outgoing::Plain(other) => unreachable!("the depot never sends {other:?} in MQTT 5"),
    };
    Ok(packet.write(buffer, None).map(drop)?)
}
