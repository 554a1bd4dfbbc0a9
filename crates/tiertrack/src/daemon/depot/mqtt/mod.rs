//! Takes readings from the site's MQTT broker, each exactly once.
//!
//! The session is persistent and at QoS 1, so the broker keeps every message until it is acknowledged, and sends it
//! again, in order, on the next connection. A message is acknowledged only once its readings are synced or it is on the
//! dead-letter file, and any failure simply drops the connection. So nothing is lost. A reading must carry its own time, so one
//! that comes again is a duplicate to the log, and nothing counts twice.
//!
//! A publisher cannot be told that its reading was rejected. So one that seems to come from the future stays with the
//! broker until the root has confirmed that the depot's own clock is not slow.

mod broker;
mod dead_letters;
mod framing;

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::{FutureExt, SinkExt, StreamExt};
use rumqttc::{Packet, PubAck, Publish, QoS, SubscribeReasonCode};
use tiertrack_query::Time;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::broker::Connection;
pub use self::broker::{Args, Broker};
pub use self::dead_letters::{DeadLetters, Unusable};
use self::framing::{Frame, MAX_PACKET};
use super::parse::{self, Batch};
use super::task::Handle;

const KEEP_ALIVE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_secs(1);
/// Messages that have already arrived share one sync, up to this many and about `MAX_PACKET` bytes.
const MAX_GROUP: usize = 256;

/// A message, and why it is unusable if it is.
type Message = (Publish, Option<String>);

pub async fn subscribe(broker: Broker, task: Handle, dead_letters: DeadLetters) {
    let mut last_complaint = String::new();
    loop {
        if task.is_ready() {
            let Err(error) = session(&broker, &task, &dead_letters).await;
            let complaint = format!("{error:#}");
            if task.metrics.mqtt_connected.set(0) == 1 || complaint != last_complaint {
                tracing::warn!(broker = broker.address, "MQTT: {complaint}; trying again");
            }
            last_complaint = complaint;
        }
        sleep(RETRY).await;
    }
}

async fn session(broker: &Broker, task: &Handle, dead_letters: &DeadLetters) -> anyhow::Result<Infallible> {
    let (mut connection, resumed) =
        timeout(KEEP_ALIVE, broker.connect(task.log_time())).await.context("no answer")??;
    let (mut ping_at, mut heard) = (Instant::now() + KEEP_ALIVE / 2, true);
    loop {
        let mut replies = Vec::new();
        if let Ok(messages) = timeout_at(ping_at, receive(&mut connection, task)).await {
            heard = true;
            let mut messages = messages?;
            let owed = messages.iter().filter(|(message, _)| message.qos != QoS::AtMostOnce);
            replies.extend(owed.map(|(message, _)| Packet::PubAck(PubAck::new(message.pkid))));
            // A retained message is a copy of one that a resumed session gets anyway. If it jumped the queue, the
            // older readings behind it would be rejected.
            messages.retain(|(message, _)| !(resumed && message.retain));
            store(messages, task, dead_letters).await?;
        }
        if Instant::now() >= ping_at {
            ensure!(heard, "the broker fell silent");
            (ping_at, heard) = (Instant::now() + KEEP_ALIVE / 2, false);
            replies.push(Packet::PingReq);
        }
        let mut replies = futures_util::stream::iter(replies).map(Ok);
        timeout(KEEP_ALIVE, connection.send_all(&mut replies)).await.context("the broker stopped reading")??;
    }
}

/// Waits for one packet, and takes any more that are at hand. It waits only before the first, so it is safe to cancel.
async fn receive(connection: &mut Connection, task: &Handle) -> anyhow::Result<Vec<Message>> {
    let (mut messages, mut bytes) = (Vec::<Message>::new(), 0);
    let mut next = Some(connection.next().await.context("the broker hung up")?);
    while let Some(frame) = next {
        match frame? {
            Frame::Whole(Packet::Publish(message)) => {
                bytes += message.size();
                messages.push((message, None));
            }
            Frame::Oversized(message) => {
                bytes += message.size();
                messages.push((message, Some(format!("the message is over {} KiB", MAX_PACKET >> 10))));
            }
            Frame::Whole(Packet::SubAck(reply)) => {
                let granted = reply.return_codes.iter().all(|c| *c == SubscribeReasonCode::Success(QoS::AtLeastOnce));
                ensure!(granted, "the broker does not grant every topic at QoS 1");
                task.metrics.mqtt_connected.set(1);
            }
            Frame::Whole(Packet::PingResp) => {}
            Frame::Whole(_) => bail!("the broker sent a packet that it should not"),
        }
        let room = messages.len() < MAX_GROUP && bytes < MAX_PACKET;
        next = room.then(|| connection.next().now_or_never().flatten()).flatten();
    }
    Ok(messages)
}

/// Waits until a reading at `time` can be judged. Gives up before the broker would drop a connection that is so quiet.
async fn await_clock(time: Time, task: &Handle) -> anyhow::Result<()> {
    let give_up_at = Instant::now() + KEEP_ALIVE / 2;
    while task.could_misjudge(time).await {
        ensure!(
            Instant::now() < give_up_at,
            "a reading is ahead of the depot's clock, so messages stay with the broker until a hub confirms the time"
        );
        sleep(RETRY / 4).await;
    }
    Ok(())
}

/// Logs the messages as one batch, and keeps as dead letters those that were not logged in full.
async fn store(mut messages: Vec<Message>, task: &Handle, dead_letters: &DeadLetters) -> anyhow::Result<()> {
    // For each item of the batch, the message that it came in.
    let (mut batch, mut sources) = (Batch::default(), Vec::new());
    for (source, (message, trouble)) in messages.iter_mut().enumerate().filter(|(_, (_, trouble))| trouble.is_none()) {
        let topic = String::from_utf8_lossy(&message.topic);
        match parse::json(&message.payload, topic.rsplit('/').next()) {
            Ok(items) => items.iter().try_for_each(|item| batch.push(item).map(|()| sources.push(source)))?,
            Err(bad) => *trouble = Some(bad.to_string()),
        }
    }
    if !sources.is_empty() {
        let newest = batch.iter().flatten().map(|reading| reading.time).max();
        await_clock(newest.unwrap_or(0), task).await?;
        for (index, reason) in task.ingest(batch, ()).await?.0.rejected {
            messages[sources[index]].1.get_or_insert(reason);
        }
    }

    let now = task.log_time();
    let describe =
        |(message, trouble): &Message| Some(Unusable::new(now, &message.topic, &message.payload, trouble.as_ref()?));
    let unusable: Vec<Unusable> = messages.iter().filter_map(describe).collect();
    if !unusable.is_empty() {
        let (dead_letters, count) = (dead_letters.clone(), unusable.len());
        task.background.run(move || dead_letters.keep(&unusable)).await.context("cannot keep an unusable message")?;
        task.metrics.mqtt_unusable.inc_by(count as u64);
    }
    task.metrics.mqtt_messages.inc_by(messages.len() as u64);
    Ok(())
}
