//! Publishes the siren's state. It has a connection of its own, since that of the readings stands still while they cannot be logged.
//! Only at a broker that allows no second one does it [borrow](super::lending) theirs.
//!
//! That is in MQTT 5 if the broker has it. In 3.1.1, a broker may acknowledge a message that it has refused, so there the message is read back.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::future::{Fuse, FusedFuture};
use futures_util::{FutureExt, SinkExt, StreamExt};
use rumqttc::{Packet, Publish, QoS, Subscribe};
use tiertrack_query::Time;
use tokio::time::{sleep, timeout};

use super::HungUp;
use super::broker::{Broker, Connection};
use super::framing::{Frame, Outgoing, Terms};
use super::lending::{Borrowed, OneSession};
use crate::daemon::depot::siren::State;

const TIMEOUT: Duration = Duration::from_secs(5);
/// What the broker does not retain is published again so often, for a siren that has only just subscribed.
const REPEAT_EVERY: Duration = Duration::from_secs(2);
/// For how long after a subscription a broker may give out an older message than it has acknowledged, as one in a cluster can.
const SETTLING: Duration = Duration::from_millis(500);

impl Broker {
    /// Publishes the present state, and then each new one. A broker that restarts may forget it, so that ends this too.
    pub async fn publish_each(
        self: Arc<Self>,
        topic: String,
        log_time: Time,
        mut state: State,
    ) -> anyhow::Result<Infallible> {
        let mut line = self.connect_publisher(log_time).await?;
        let Terms { retains, keep_alive, .. } = line.terms();
        let mut read_back = Box::pin(Fuse::terminated());
        state.mark_changed();
        loop {
            let is_confirmed = read_back.is_terminated();
            tokio::select! {
                retained = &mut read_back => {
                    let retained: anyhow::Result<anyhow::Result<()>> = retained;
                    if let Err(error) = retained? {
                        return Err(self.after_refusal(error, &topic, log_time, state).await);
                    }
                    continue;
                }
                changed = state.changed() => changed?,
                () = sleep(REPEAT_EVERY.min(keep_alive / 2)), if !retains => {}
                () = sleep(keep_alive / 2), if retains => {
                    line.ping().await?;
                    continue;
                }
                // Mosquitto acknowledges what it drops, and then hangs up.
                () = line.ended(), if is_confirmed => bail!(HungUp),
            }
            let body = state.borrow_and_update().clone();
            if let Err(error) = line.publish(&topic, body.clone(), true).await {
                return Err(self.after_refusal(error, &topic, log_time, state).await);
            }
            if matches!(&line, Line::Own(connection) if !connection.codec().is_version_5) {
                read_back.set(self.read_back(&topic, log_time, body).fuse());
            }
        }
    }

    /// The outer error is that the broker shows nothing, and the inner that it has kept another message.
    async fn read_back(&self, topic: &str, log_time: Time, body: Bytes) -> anyhow::Result<anyhow::Result<()>> {
        let mut has_another = false;
        let read = async {
            let mut connection = self.connect_bystander(log_time).await?;
            let subscribe = Subscribe { pkid: 1, ..Subscribe::new(topic, QoS::AtMostOnce) };
            connection.send(Outgoing::Plain(Packet::Subscribe(subscribe))).await?;
            loop {
                let patience = if has_another { SETTLING } else { REPEAT_EVERY / 2 };
                match timeout(patience, connection.next()).await?.context(HungUp)?? {
                    Frame::Message(it, _) if it.payload == body => return anyhow::Ok(()),
                    Frame::Oversized(it, _) if body.starts_with(&it.payload) => return Ok(()),
                    Frame::Message(..) | Frame::Oversized(..) => has_another = true,
                    Frame::Refused(..) | Frame::Other(_) => {}
                }
            }
        };
        let outcome = timeout(TIMEOUT, read).await;
        match outcome {
            Ok(Ok(())) => Ok(Ok(())),
            _ if has_another => Ok(Err(anyhow!("it acknowledged the message, and kept an older one"))),
            _ => bail!(
                "it may have dropped the message, which cannot be read back; let the depot write and read {topic}"
            ),
        }
    }

    async fn after_refusal(
        &self,
        error: anyhow::Error,
        topic: &str,
        log_time: Time,
        mut state: State,
    ) -> anyhow::Error {
        let body = state.borrow_and_update().clone();
        if self.publish_what_it_takes(topic, log_time, body).await.is_ok_and(|is_taken| is_taken) {
            timeout(REPEAT_EVERY / 2, state.changed()).await.ok();
        }
        error
    }

    /// The list may be too long for the broker, which would go on giving out the last that fitted. Or it may allow no retained message,
    /// and not say so. The siren must sound all the same. Returns whether the broker took anything.
    async fn publish_what_it_takes(&self, topic: &str, log_time: Time, body: Bytes) -> anyhow::Result<bool> {
        let short = shortened(&body);
        let tries = [(short.clone(), true), (Some(body), false), (short, false)];
        for (body, retain) in tries.into_iter().filter_map(|(body, retain)| Some((body?, retain))) {
            if self.connect_publisher(log_time).await?.publish(topic, body, retain).await.is_ok() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn connect_publisher(&self, log_time: Time) -> anyhow::Result<Line> {
        let connect = async {
            match self.connect_for_siren(log_time).await {
                Err(error) if error.is::<OneSession>() => self.lending.borrow().await.map(Line::Borrowed),
                own => own.map(|connection| Line::Own(Box::new(connection))),
            }
        };
        timeout(TIMEOUT, connect).await.context("it does not answer")?
    }
}

/// The state with one excursion in place of several: one that has no note, if any has none.
fn shortened(body: &[u8]) -> Option<Bytes> {
    let state: serde_json::Value = serde_json::from_slice(body).ok()?;
    let open = state["open"].as_array().filter(|open| open.len() > 1)?;
    let one = open.iter().find(|it| it["acknowledged"].is_null()).unwrap_or(&open[0]);
    Some(serde_json::json!({ "open": [one], "more": open.len() - 1 }).to_string().into())
}

enum Line {
    Own(Box<Connection>),
    Borrowed(Borrowed),
}

impl Line {
    fn terms(&self) -> Terms {
        match self {
            Line::Own(connection) => connection.codec().terms,
            Line::Borrowed(borrowed) => borrowed.terms,
        }
    }

    async fn publish(&mut self, topic: &str, body: Bytes, retain: bool) -> anyhow::Result<()> {
        let Terms { retains, acknowledges, most_bytes, .. } = self.terms();
        let (qos, pkid) = if acknowledges { (QoS::AtLeastOnce, 1) } else { (QoS::AtMostOnce, 0) };
        let message = Publish { retain: retain && retains, pkid, ..Publish::from_bytes(topic, qos, body) };
        // MQTT 5 adds a byte for its properties, which may lengthen the length.
        ensure!(message.size() + 2 <= most_bytes, "the broker takes no packet of over {most_bytes} bytes");
        match self {
            Line::Own(connection) if acknowledges => exchange(connection, Packet::Publish(message)).await,
            Line::Own(connection) => {
                connection.feed(Outgoing::Plain(Packet::Publish(message))).await?;
                exchange(connection, Packet::PingReq).await
            }
            Line::Borrowed(borrowed) => {
                timeout(TIMEOUT, borrowed.publish(message)).await.context("it does not answer")?
            }
        }
    }

    async fn ping(&mut self) -> anyhow::Result<()> {
        match self {
            Line::Own(connection) => exchange(connection, Packet::PingReq).await,
            Line::Borrowed(_) => Ok(()),
        }
    }

    async fn ended(&mut self) {
        match self {
            Line::Own(connection) => drop(connection.next().await),
            Line::Borrowed(borrowed) => borrowed.ended().await,
        }
    }
}

async fn exchange(connection: &mut Connection, packet: Packet) -> anyhow::Result<()> {
    let reply = async {
        connection.send(Outgoing::Plain(packet)).await?;
        connection.next().await.transpose()
    };
    match timeout(TIMEOUT, reply).await.context("it does not answer")?? {
        Some(Frame::Other(Packet::PubAck(_) | Packet::PingResp)) => Ok(()),
        Some(Frame::Refused(_, why)) => Err(why),
        _ => bail!(HungUp),
    }
}
