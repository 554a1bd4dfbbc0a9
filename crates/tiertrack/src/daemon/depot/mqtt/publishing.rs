//! Publishes the siren's state. It has a connection of its own, since that of the readings stands still while they cannot be logged.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use futures_util::{SinkExt, StreamExt};
use rumqttc::{Packet, Publish, QoS};
use tiertrack_query::Time;
use tokio::time::{sleep, timeout};

use super::broker::{Broker, Connection};
use super::framing::{Frame, Outgoing};
use super::{HungUp, KEEP_ALIVE};
use crate::daemon::depot::siren::State;

const TIMEOUT: Duration = Duration::from_secs(5);

impl Broker {
    /// Publishes the present state, and then each new one. A broker that restarts may forget it, so that ends this too.
    pub async fn publish_each(
        self: Arc<Self>,
        topic: String,
        log_time: Time,
        mut state: State,
    ) -> anyhow::Result<Infallible> {
        let mut connection =
            timeout(TIMEOUT, self.connect_bystander(log_time)).await.context("it does not answer")??;
        state.mark_changed();
        loop {
            let packet = tokio::select! {
                changed = state.changed() => {
                    changed?;
                    let message = Publish::from_bytes(&*topic, QoS::AtLeastOnce, state.borrow_and_update().clone());
                    Packet::Publish(Publish { retain: true, pkid: 1, ..message })
                }
                () = sleep(KEEP_ALIVE) => Packet::PingReq,
                _ = connection.next() => bail!(HungUp),
            };
            timeout(TIMEOUT, exchange(&mut connection, packet)).await.context("it does not answer")??;
        }
    }
}

async fn exchange(connection: &mut Connection, packet: Packet) -> anyhow::Result<()> {
    connection.send(Outgoing::Plain(packet)).await?;
    match connection.next().await.transpose()? {
        Some(Frame::Other(Packet::PubAck(_) | Packet::PingResp)) => Ok(()),
        _ => bail!(HungUp),
    }
}
