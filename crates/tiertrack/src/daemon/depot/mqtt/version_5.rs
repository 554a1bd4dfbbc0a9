//! MQTT 5 on the wire, for a client that thinks in 3.1.1. It uses nothing of it but the ids of subscriptions.

use anyhow::bail;
use rumqttc::{ConnAck, ConnectAuth, ConnectReturnCode, Packet, Publish, SubAck, SubscribeReasonCode, UnsubAck};
use rumqttc_v5 as v5;
use tokio_util::bytes::BytesMut;

use super::HungUp;
use super::framing::{Frame, Outgoing};

/// Decodes one whole packet. A broker that accepts the connection, and has no ids, is said to be `ServiceUnavailable`.
pub fn decode(mut bytes: BytesMut) -> anyhow::Result<Frame> {
    // A broker that lacks MQTT 5 says so in 3.1.1.
    if let [0x20, 2, _, _] = bytes[..] {
        return Ok(connack(false, ConnectReturnCode::RefusedProtocolVersion));
    }
    Ok(match v5::Packet::read(&mut bytes, None)? {
        v5::Packet::Publish(v5::Publish { dup, qos, retain, topic, pkid, payload, properties }) => {
            let ids = properties.map_or_else(Vec::new, |it| it.subscription_identifiers);
            Frame::Message(Publish { dup, qos, retain, topic, pkid, payload }, ids)
        }
        v5::Packet::ConnAck(v5::ConnAck { session_present, code, properties }) => {
            let has_ids = properties.is_none_or(|it| it.subscription_identifiers_available != Some(0));
            match code {
                v5::ConnectReturnCode::Success if has_ids => connack(session_present, ConnectReturnCode::Success),
                v5::ConnectReturnCode::Success => connack(session_present, ConnectReturnCode::ServiceUnavailable),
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
            Frame::Other(Packet::SubAck(SubAck { pkid, return_codes: return_codes.collect() }))
        }
        v5::Packet::UnsubAck(reply) => Frame::Other(Packet::UnsubAck(UnsubAck::new(reply.pkid))),
        v5::Packet::PingResp => Frame::Other(Packet::PingResp),
        v5::Packet::Disconnect(farewell) => return Err(anyhow::anyhow!("{:?}", farewell.reason_code).context(HungUp)),
        _ => bail!("the broker sent a packet that it should not"),
    })
}

fn connack(session_present: bool, code: ConnectReturnCode) -> Frame {
    Frame::Other(Packet::ConnAck(ConnAck { session_present, code }))
}

pub fn encode(packet: Outgoing, buffer: &mut BytesMut) -> anyhow::Result<()> {
    let packet = match packet {
        Outgoing::Subscription { pkid, filter, id, wants_retained } => {
            let mut filter = v5::SubscribeFilter::new(filter, v5::QoS::AtLeastOnce);
            if !wants_retained {
                filter.retain_forward_rule = v5::RetainForwardRule::Never;
            }
            let properties = Some(v5::SubscribeProperties { id: Some(id), user_properties: Vec::new() });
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
        Outgoing::Plain(Packet::PubAck(it)) => v5::Packet::PubAck(v5::PubAck::new(it.pkid, None)),
        Outgoing::Plain(Packet::PingReq) => v5::Packet::PingReq,
        Outgoing::Plain(other) => unreachable!("the depot never sends {other:?} in MQTT 5"),
    };
    Ok(packet.write(buffer, None).map(drop)?)
}
