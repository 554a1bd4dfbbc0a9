//! Takes readings from the site's MQTT broker.
//!
//! The session is persistent and at QoS 1, so the broker keeps every message until it is acknowledged, and sends it
//! again, in order, on the next connection. A message is acknowledged only once its readings are synced to the log,
//! or it is on the dead-letter file, and any failure simply drops the connection. So nothing is lost. A reading that
//! carries its own time is a duplicate to the log if it comes again, so it never counts twice. Only a mapping takes one
//! without a time, and that is [given the same time again](redeliveries).
//!
//! While the depot cannot judge readings, as when it rebuilds its log, messages are held and the connection is kept. One at QoS 0
//! would never come again.

mod broker;
mod copies;
mod dead_letters;
mod former;
mod framing;
mod old_spool;
mod publishing;
mod queue_end;
mod redeliveries;
mod store;
mod subscriptions;
mod takeovers;
mod version_5;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::{FutureExt, SinkExt, StreamExt};
use rumqttc::{Packet, PubAck, Publish, QoS};
use tiertrack_depot::IntakeError;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

pub use self::broker::{Args, Broker};
use self::broker::{Connection, Ids};
pub use self::dead_letters::{DeadLetters, Unusable};
use self::former::Former;
use self::framing::{Frame, MAX_PACKET, Outgoing};
use self::queue_end::QueueEnd;
use self::redeliveries::Redeliveries;
use self::store::Store;
use self::subscriptions::Subscriptions;
use self::takeovers::Takeovers;
use super::task::Handle;

const KEEP_ALIVE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_secs(1);
/// A broker that has sent no retained message for so long, while it was being acknowledged, has no more for a new filter.
const RETAINED_WITHIN: Duration = Duration::from_secs(2);
/// A broker begins to send what it has kept within this of a connection.
const QUEUE_WITHIN: Duration = Duration::from_millis(250);
/// A broker does not mark the end of what it has kept. That is taken to have come within this of a connection.
const QUEUE_LASTS: Duration = Duration::from_secs(60);
/// Messages that have already arrived share one sync, up to this many and about `MAX_PACKET` bytes.
const MAX_GROUP: usize = 256;
/// While it may not take messages, it reads this many bytes of them, so as to see whether the broker hangs up.
const MOST_HELD: usize = 2 << 20;

#[derive(Debug, thiserror::Error)]
#[error("the broker hung up")]
struct HungUp;

#[derive(Debug, thiserror::Error)]
#[error("the new mappings need MQTT 5")]
struct WantsIds;

/// A message, and why it is unusable if it is.
type Message = (Publish, Option<String>);

/// Reads what it keeps in the `data` folder, and returns the work that then goes on for good.
pub fn subscribe(
    broker: Arc<Broker>,
    task: Handle,
    dead_letters: DeadLetters,
    data: &Path,
) -> std::io::Result<impl Future<Output = ()> + use<>> {
    let (spool, redeliveries) = (old_spool::Part::all(data)?, Redeliveries::open(data));
    let (topics, unkept, former) = (broker.topics.clone(), Vec::new(), Former::open(broker.topics.clone(), data));
    let store = Store {
        task: task.clone(),
        topics,
        own_topic: broker.own_topic.clone(),
        dead_letters,
        redeliveries,
        former,
        unkept,
        twins: Vec::new(),
        has_all_topics: false,
    };
    let subscriptions = Subscriptions::new(broker.topics.clone(), data);
    let spool = old_spool::take_all(spool, task.clone());
    Ok(futures_util::future::join(spool, keep_connected(broker, task, store, subscriptions)).map(drop))
}

async fn keep_connected(broker: Arc<Broker>, task: Handle, mut store: Store, mut subscriptions: Subscriptions) {
    let mut takeovers = Takeovers::default();
    let mut last_complaint = String::new();
    loop {
        if !task.is_ready() {
            sleep(RETRY).await;
            continue;
        }
        let bystander = match takeovers.are_suspected() {
            true => timeout(2 * RETRY, broker.connect_bystander(task.log_time())).await.ok().and_then(Result::ok),
            false => None,
        };
        let mut held = VecDeque::new();
        let Err(error) = session(&broker, &mut subscriptions, &task, &mut store, &mut takeovers, &mut held).await;
        if error.is::<WantsIds>() {
            take_unrepeated(&mut store, held).await;
            continue;
        }
        let complaint = format!("{error:#}");
        if task.metrics.mqtt_connected.set(0) == 1 || complaint != last_complaint {
            tracing::warn!(broker = broker.address, "MQTT: {complaint}; trying again");
        }
        last_complaint = complaint;
        store.former.set_queue(true);
        take_unrepeated(&mut store, held).await;
        let is_alone = outlasts_retry(bystander).await;
        let must_give_way = takeovers.ended(Instant::now(), is_alone && error.is::<HungUp>());
        if takeovers.are_too_many() {
            task.note_shared_session(broker.address.clone()).await;
        }
        let until = Instant::now() + takeovers::GIVE_WAY;
        while must_give_way && task.metrics.connected.get() == 0 && Instant::now() < until {
            sleep(RETRY).await;
        }
    }
}

async fn take_unrepeated(store: &mut Store, held: VecDeque<Vec<Message>>) {
    for messages in store.unrepeated(held).await {
        while store.take(messages.clone()).await.is_err_and(|error| is_not_ready(&error)) {
            sleep(RETRY / 4).await;
        }
    }
}

/// Whether the depot has logged none of a batch, and will take it later.
fn is_not_ready(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error| !matches!(error, IntakeError::Log(_) | IntakeError::Retired))
}

/// Waits until it is time to try again, and says whether nothing has hung up on the bystander too.
async fn outlasts_retry(bystander: Option<Connection>) -> bool {
    sleep(RETRY).await;
    bystander.is_none_or(|mut connection| connection.next().now_or_never().is_none())
}

/// `held` has the messages that it has received and not yet taken.
async fn session(
    broker: &Broker,
    subscriptions: &mut Subscriptions,
    task: &Handle,
    store: &mut Store,
    takeovers: &mut Takeovers,
    held: &mut VecDeque<Vec<Message>>,
) -> anyhow::Result<Infallible> {
    let ids = subscriptions.ids(&*store.vocabulary().await);
    let (mut connection, resumed) =
        timeout(KEEP_ALIVE, broker.connect(task.log_time(), ids)).await.context("no answer")??;
    let (mut ping_at, mut heard) = (Instant::now() + KEEP_ALIVE / 2, true);
    if !resumed && subscriptions.has_had_a_session() {
        store.note_lost_session(&broker.address).await;
    }
    subscriptions.reconnected(resumed, connection.codec().is_version_5);
    store.redeliveries.connected(resumed);
    takeovers.connected(Instant::now());
    // What the broker has kept comes before its answer to the subscription.
    let (queue_is_in_at, queue_ends_at) = (Instant::now() + QUEUE_WITHIN, Instant::now() + QUEUE_LASTS);
    let (mut replies, mut queue_end, mut quiet_at) =
        (Vec::new(), QueueEnd::default(), Instant::now() + RETAINED_WITHIN);
    // When to try again with dead letters that the disk had no room for.
    let mut rewrite_at = Instant::now();
    // The acknowledgements of what is held, and its size.
    let (mut unsent, mut held_bytes) = (Vec::new(), 0);
    loop {
        store.twins.drain(..).for_each(|topic| subscriptions.note_twins(topic));
        let vocabulary = store.vocabulary().await;
        if ids == Ids::Needless && !subscriptions.are_for(&vocabulary) {
            ensure!(subscriptions.ids(&vocabulary) == Ids::Needless, WantsIds);
        }
        let (last_move, queue_taken) = (vocabulary.last_move, queue_end.taken);
        replies.extend(subscriptions.packets(vocabulary));
        store.set_all_topics(subscriptions.has_all_topics()).await;
        if let Some(save) = subscriptions.save()
            && let Err(error) = task.background.run(save).await
        {
            tracing::warn!("MQTT: cannot save the list of filters: {error}");
        }
        let mut packets = futures_util::stream::iter(std::mem::take(&mut replies)).map(Ok);
        timeout(KEEP_ALIVE, connection.send_all(&mut packets))
            .await
            .context("the broker stopped reading")?
            .map_err(hung_up_if_reset)?;

        // It wakes now and then, to see whether the mappings have changed.
        let wake_at = ping_at.min(Instant::now() + RETRY / 2);
        let receiving = receive(&mut connection, subscriptions, &mut store.redeliveries, &mut queue_end, task);
        let mut has_retained = false;
        if held_bytes >= MOST_HELD {
            drop(receiving);
            sleep_until(wake_at).await;
        } else if let Ok(messages) = timeout_at(wake_at, receiving).await {
            heard = true;
            let (mut messages, owed) = messages?;
            unsent.extend(owed.into_iter().map(|pkid| Outgoing::Plain(Packet::PubAck(PubAck::new(pkid)))));
            held_bytes += messages.iter().map(|(message, _)| size_of::<Message>() + message.size()).sum::<usize>();
            // A retained message of a topic that the session had is a copy of one that it gets anyway. If it jumped the
            // queue, the older readings behind it would be rejected.
            has_retained = messages.iter().any(|(message, _)| message.retain);
            messages.retain(|(message, _)| !(message.retain && subscriptions.had(message)));
            // Readings are put in order only within a group.
            match held.back_mut().filter(|last| last.len() + messages.len() <= MAX_GROUP && held_bytes < MAX_PACKET) {
                Some(last) => last.append(&mut messages),
                None => held.extend((!messages.is_empty()).then_some(messages)),
            }
        }
        let may_take = takeovers.may_take(Instant::now(), task.metrics.connected.get() == 1)
            && (subscriptions.is_granted() || Instant::now() >= queue_is_in_at);
        while let Some(messages) = held.front().filter(|_| may_take && task.is_ready()) {
            match store.take(messages.clone()).await {
                Err(error) if is_not_ready(&error) => break,
                outcome => outcome?,
            }
            store.redeliveries.taken(messages);
            held.pop_front();
        }
        if may_take && held.is_empty() {
            if has_retained || !subscriptions.is_granted() {
                quiet_at = Instant::now() + RETAINED_WITHIN;
            } else if Instant::now() >= quiet_at {
                subscriptions.retained_are_taken();
            }
            store.former.set_queue(Instant::now() < queue_ends_at);
            replies.append(&mut unsent);
            held_bytes = 0;
        } else {
            quiet_at = Instant::now() + RETAINED_WITHIN;
        }
        if Instant::now() >= rewrite_at {
            store.keep_unusable(Vec::new()).await;
            rewrite_at = Instant::now() + RETRY;
        }
        if queue_end.taken != queue_taken {
            task.note_queue_taken(queue_end.taken).await;
        }
        let is_ping_due = Instant::now() >= ping_at;
        if is_ping_due {
            ensure!(heard || held_bytes >= MOST_HELD, "the broker fell silent");
            (ping_at, heard) = (Instant::now() + KEEP_ALIVE / 2, false);
        }
        let has_taken_all = may_take && held.is_empty() && subscriptions.is_granted();
        if is_ping_due || store.redeliveries.wants_ping() || (has_taken_all && queue_end.wants_ping(last_move)) {
            queue_end.ping_sent(has_taken_all.then_some(last_move));
            store.redeliveries.ping_sent();
            replies.push(Outgoing::Plain(Packet::PingReq));
        }
    }
}

/// A broker that closes a connection with unread acknowledgements in it resets it.
fn hung_up_if_reset(error: impl Into<anyhow::Error>) -> anyhow::Error {
    let error = error.into();
    let is_reset = |error: &std::io::Error| matches!(error.kind(), ConnectionReset | BrokenPipe | UnexpectedEof);
    if error.chain().filter_map(|it| it.downcast_ref()).any(is_reset) { error.context(HungUp) } else { error }
}

/// Waits for one packet, and takes any more that are at hand. It waits only before the first, so it is safe to cancel.
/// Returns the messages without their copies, and the packet ids to acknowledge.
async fn receive(
    connection: &mut Connection,
    subscriptions: &mut Subscriptions,
    redeliveries: &mut Redeliveries,
    queue_end: &mut QueueEnd,
    task: &Handle,
) -> anyhow::Result<(Vec<Message>, Vec<u16>)> {
    let (mut messages, mut owed, mut bytes) = (Vec::<Message>::new(), Vec::new(), 0);
    let mut next = Some(connection.next().await.context(HungUp)?);
    while let Some(frame) = next {
        let frame = frame.map_err(hung_up_if_reset)?;
        if let Frame::Message(message, _) | Frame::Oversized(message) = &frame {
            bytes += message.size();
            queue_end.message_came();
            owed.extend((message.qos != QoS::AtMostOnce).then_some(message.pkid));
        }
        match frame {
            Frame::Message(message, ids) if subscriptions.copies.is_copy(&message, &ids) => {}
            Frame::Message(message, _) => messages.push((message, None)),
            Frame::Oversized(message) => {
                messages.push((message, Some(format!("the message is over {} KiB", MAX_PACKET >> 10))));
            }
            Frame::Other(Packet::SubAck(reply)) => {
                if let Some(reply) = subscriptions.whole_answer(reply) {
                    for filter in subscriptions.granted(&reply)? {
                        let why = "the broker refuses to let the depot subscribe to this filter".to_owned();
                        messages.push((Publish::new(filter, QoS::AtMostOnce, ""), Some(why)));
                    }
                    task.metrics.mqtt_connected.set(1);
                }
            }
            Frame::Other(Packet::UnsubAck(reply)) => subscriptions.unsubscribed(reply.pkid),
            Frame::Other(Packet::PingResp) => {
                redeliveries.ping_answered();
                queue_end.ping_answered();
            }
            Frame::Other(_) => bail!("the broker sent a packet that it should not"),
        }
        let room = messages.len() < MAX_GROUP && bytes < MAX_PACKET;
        next = room.then(|| connection.next().now_or_never().flatten()).flatten();
    }
    Ok((messages, owed))
}
