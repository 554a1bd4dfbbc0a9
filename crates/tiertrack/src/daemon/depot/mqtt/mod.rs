//! Takes readings from the site's MQTT broker.
//!
//! The session is persistent and at QoS 1, so the broker keeps every message until it is acknowledged, and sends it
//! again, in order, on the next connection. A message is acknowledged only once its readings are synced to the log,
//! or it is on the dead-letter file, and any failure simply drops the connection. So nothing is lost. A reading that
//! carries its own time is a duplicate to the log if it comes again, so it never counts twice. Only a mapping takes one
//! without a time, and that is [given the same time again](tiertrack_intake::broker).
//!
//! While the depot cannot judge readings, as when it rebuilds its log, messages are held and the connection is kept. One at QoS 0
//! would never come again.

mod broker;
mod dead_letters;
mod framing;
mod lending;
mod message;
mod old_spool;
mod publishing;
mod refusals;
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

use anyhow::{Context, anyhow, ensure};
use futures_util::{FutureExt, SinkExt, StreamExt};
use rumqttc::{Packet, PubAck, Publish, QoS};
use tiertrack_depot::IntakeError;
use tiertrack_intake::broker::backlog::FREE_EVERY;
use tiertrack_intake::broker::copies::Filters;
use tiertrack_intake::broker::{Listener, Parting, Publication, Received};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

pub use self::broker::{Args, Broker};
use self::broker::{Connection, Version5};
pub use self::dead_letters::{DeadLetters, Unusable};
use self::framing::{Frame, MAX_PACKET, Outgoing};
use self::lending::Lent;
use self::store::Store;
use self::subscriptions::Subscriptions;
use self::takeovers::Takeovers;
use self::version_5::Dismissed;
use super::folder::Folder;
use super::task::Handle;
use crate::unreadable;

const KEEP_ALIVE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_secs(1);
/// A broker that has sent no retained message for so long, while it was being acknowledged, has no more for a new filter.
const RETAINED_WITHIN: Duration = Duration::from_secs(2);
/// A broker begins to send what it has kept within this of a connection.
const QUEUE_WITHIN: Duration = Duration::from_millis(250);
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

/// Reads what it keeps in the `data` folder, and returns the work that then goes on for good.
pub fn subscribe(
    broker: Arc<Broker>,
    task: Handle,
    dead_letters: DeadLetters,
    data: &Path,
) -> std::io::Result<impl Future<Output = ()> + use<>> {
    let (spool, files) = (old_spool::Part::all(data)?, Arc::new(Folder(data.into())));
    let listener = unreadable::outwait(|| Listener::open(&*files, broker.topics.clone(), broker.own_topic.clone()))?;
    let (unkept, is_failing) = Default::default();
    let store = Store { task: task.clone(), listener, files, dead_letters, unkept, is_failing };
    let subscriptions = Subscriptions::new(broker.topics.clone(), data);
    let spool = old_spool::take_all(spool, task.clone());
    Ok(futures_util::future::join(spool, keep_connected(broker, task, store, subscriptions)).map(drop))
}

async fn keep_connected(broker: Arc<Broker>, task: Handle, mut store: Store, mut subscriptions: Subscriptions) {
    let mut takeovers = Takeovers::default();
    let mut last_complaint = String::new();
    loop {
        if !task.takes_messages() || store.has_left().await {
            sleep(RETRY).await;
            continue;
        }
        let connecting = broker.connect_bystander(task.log_time());
        let bystander = match takeovers.are_suspected() {
            true => timeout(2 * RETRY, connecting).await.ok().and_then(Result::ok),
            false => None,
        };
        let mut held = VecDeque::new();
        let Err(error) = session(&broker, &mut subscriptions, &task, &mut store, &mut takeovers, &mut held).await;
        if error.downcast_ref() == Some(&Parting::Retired) {
            tracing::warn!(broker = broker.address, "MQTT: {error}");
            task.metrics.mqtt_connected.set(0);
        }
        if error.is::<WantsIds>() || error.is::<Parting>() {
            take_unrepeated(&mut store, held).await;
            continue;
        }
        let complaint = format!("{error:#}");
        if task.metrics.mqtt_connected.set(0) == 1 || complaint != last_complaint {
            tracing::warn!(broker = broker.address, "MQTT: {complaint}; trying again");
        }
        last_complaint = complaint;
        let (is_refusal, refused) = subscriptions.ended(Instant::now(), error.is::<HungUp>());
        held.push_back(Vec::from_iter(refused));
        take_unrepeated(&mut store, held).await;
        let is_alone = outlasts_retry(bystander).await;
        let is_unexplained = error.is::<HungUp>() && !error.is::<Dismissed>() && !is_refusal;
        let must_give_way = takeovers.ended(Instant::now(), is_alone && is_unexplained);
        if takeovers.are_too_many() {
            task.note_shared_session(broker.address.clone()).await;
        }
        let until = Instant::now() + takeovers::GIVE_WAY;
        while must_give_way && task.metrics.connected.get() == 0 && Instant::now() < until {
            sleep(RETRY).await;
        }
    }
}

async fn take_unrepeated(store: &mut Store, held: VecDeque<Vec<Received>>) {
    for messages in store.unrepeated(held).await {
        while store.take(&messages).await.is_err_and(|error| is_not_ready(&error)) {
            sleep(RETRY / 4).await;
        }
    }
}

/// Whether the depot has logged none of a batch, and will take it later.
fn is_not_ready(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error| !matches!(error, IntakeError::Log(_)))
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
    held: &mut VecDeque<Vec<Received>>,
) -> anyhow::Result<Infallible> {
    let version_5 = subscriptions.version_5(&*store.vocabulary().await);
    let (mut connection, resumed) =
        timeout(KEEP_ALIVE, broker.connect(task.log_time(), version_5)).await.context("no answer")??;
    let terms = connection.codec().terms;
    let mut lent = broker.lending.lend(terms);
    // A broker may want pings more often than the depot wants answers.
    let (mut ping_at, mut check_at, mut heard) =
        (Instant::now() + terms.keep_alive / 2, Instant::now() + KEEP_ALIVE / 2, true);
    if !resumed && subscriptions.has_had_a_session() {
        store.note_lost_session(&broker.address).await;
    }
    subscriptions.reconnected(resumed, terms);
    store.listener.connected(resumed, task.date());
    takeovers.connected(Instant::now());
    // What the broker has kept comes before its answer to the subscription.
    let queue_is_in_at = Instant::now() + QUEUE_WITHIN;
    let (mut replies, mut quiet_at) = (Vec::new(), Instant::now() + RETAINED_WITHIN);
    // When to try again with dead letters that the disk had no room for.
    let mut rewrite_at = Instant::now();
    // The acknowledgements of what is held, and its size.
    let (mut unsent, mut held_bytes) = (Vec::new(), 0);
    loop {
        let vocabulary = store.vocabulary().await;
        if version_5 == Version5::Needless && !subscriptions.are_for(&vocabulary) {
            ensure!(subscriptions.version_5(&vocabulary) == Version5::Needless, WantsIds);
        }
        replies.extend(subscriptions.packets(Instant::now(), vocabulary));
        replies.extend(lent.packet());
        if subscriptions.are_in_place() {
            task.metrics.mqtt_connected.set(1);
        }
        store.listener.set_all_topics(subscriptions.has_all_topics());
        store.save().await;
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
        let parting = store.listener.parting();
        if let Some(why) = parting.filter(|_| held.is_empty() && unsent.is_empty()) {
            timeout(KEEP_ALIVE / 6, take_leave(connection)).await.ok();
            return Err(why.into());
        }

        // It wakes now and then, to see whether the mappings have changed, and whether it has been held up.
        let wake_at = ping_at.min(Instant::now() + Duration::from_millis(FREE_EVERY.unsigned_abs()));
        let receiving = receive(&mut connection, subscriptions, store, &mut lent);
        let mut has_retained = false;
        let is_deaf = held_bytes >= MOST_HELD || parting.is_some();
        if is_deaf {
            drop(receiving);
            sleep_until(wake_at).await;
        } else if let Ok((Arrivals { mut messages, owed, has_retained: is_any_retained }, outcome)) =
            timeout_at(wake_at, receiving).await
        {
            heard = true;
            unsent.extend(owed.into_iter().map(|pkid| Outgoing::Plain(Packet::PubAck(PubAck::new(pkid)))));
            held_bytes += messages
                .iter()
                .map(|it| size_of::<Received>() + it.message.topic.len() + it.message.payload.len())
                .sum::<usize>();
            has_retained = is_any_retained;
            // Readings are put in order only within a group.
            match held.back_mut().filter(|last| last.len() + messages.len() <= MAX_GROUP && held_bytes < MAX_PACKET) {
                Some(last) => last.append(&mut messages),
                None => held.extend((!messages.is_empty()).then_some(messages)),
            }
            outcome?;
        }
        let may_take = takeovers.may_take(Instant::now(), task.metrics.connected.get() == 1)
            && (subscriptions.is_granted() || Instant::now() >= queue_is_in_at);
        while let Some(messages) = held.front().filter(|_| may_take && task.takes_messages()) {
            match store.take(messages).await {
                Err(error) if is_not_ready(&error) => break,
                outcome => outcome?,
            }
            held.pop_front();
        }
        if !(may_take && held.is_empty() && unsent.is_empty() && subscriptions.is_granted()) {
            store.listener.note_busy(task.date());
        }
        if may_take && held.is_empty() {
            if has_retained || !subscriptions.is_granted() {
                quiet_at = Instant::now() + RETAINED_WITHIN;
            } else if Instant::now() >= quiet_at {
                subscriptions.retained_are_taken();
            }
            store.listener.acknowledged(task.date());
            replies.append(&mut unsent);
            held_bytes = 0;
        } else {
            quiet_at = Instant::now() + RETAINED_WITHIN;
        }
        if Instant::now() >= rewrite_at {
            store.keep_unusable(Vec::new()).await;
            rewrite_at = Instant::now() + RETRY;
        }
        if let Some(fleet) = store.listener.take_news_of_queue() {
            task.note_queue_taken(fleet).await;
        }
        let caught_up_to = store.listener.caught_up_to();
        let awaited = [task.note_caught_up(caught_up_to).await, subscriptions.note_caught_up(caught_up_to)];
        let (now, date) = (Instant::now(), task.date());
        if now >= check_at {
            ensure!(heard || is_deaf, "the broker fell silent");
            (ping_at, check_at, heard) = (now, now + KEEP_ALIVE / 2, false);
        }
        if now >= ping_at || store.listener.wants_ping(date, awaited.into_iter().flatten().min()) {
            ping_at = now + terms.keep_alive / 2;
            store.listener.ping_sent(date);
            replies.push(Outgoing::Plain(Packet::PingReq));
        }
    }
}

/// Waits for the broker to hang up in turn. To close with unread messages would reset the connection, and lose the last acknowledgements.
async fn take_leave(mut connection: Connection) {
    if connection.close().await.is_ok() {
        while let Some(Ok(_)) = connection.next().await {}
    }
}

/// A broker that closes a connection with unread acknowledgements in it resets it.
fn hung_up_if_reset(error: impl Into<anyhow::Error>) -> anyhow::Error {
    let error = error.into();
    let is_reset = |error: &std::io::Error| matches!(error.kind(), ConnectionReset | BrokenPipe | UnexpectedEof);
    if error.chain().filter_map(|it| it.downcast_ref()).any(is_reset) { error.context(HungUp) } else { error }
}

fn publication(Publish { topic, payload, qos, pkid, dup, retain }: Publish) -> Publication {
    Publication {
        topic,
        payload,
        packet_id: (qos != QoS::AtMostOnce).then_some(pkid),
        is_marked: dup,
        is_retained: retain,
    }
}

#[derive(Default)]
struct Arrivals {
    /// Without their copies.
    messages: Vec<Received>,
    /// The packet ids to acknowledge.
    owed: Vec<u16>,
    has_retained: bool,
}

/// Waits for one packet, and takes any more that are at hand. It waits only before the first, so it is safe to cancel.
/// What came before a failure is returned with that, since a message at QoS 0 does not come again.
async fn receive(
    connection: &mut Connection,
    subscriptions: &mut Subscriptions,
    Store { listener, task, .. }: &mut Store,
    lent: &mut Lent,
) -> (Arrivals, anyhow::Result<()>) {
    let (mut received, mut bytes) = (Arrivals::default(), 0);
    let mut next = Some(connection.next().await.unwrap_or_else(|| Err(HungUp.into())));
    while let Some(frame) = next {
        let is_oversized = matches!(frame, Ok(Frame::Oversized(..)));
        match frame {
            Ok(Frame::Message(message, mut ids) | Frame::Oversized(message, mut ids)) => {
                bytes += message.size();
                received.owed.extend((message.qos != QoS::AtMostOnce).then_some(message.pkid));
                subscriptions.modernise(&mut ids);
                // A retained message of a topic that the session had is a copy of one that it gets anyway. If it jumped the
                // queue, the older readings behind it would be rejected.
                let is_wanted = !(message.retain && subscriptions.had(&message));
                let filters = Filters { ids: &ids, unnamed: subscriptions.unnamed_matches(&message) };
                if let Some(mut own) = listener.came(publication(message), filters, task.date()) {
                    received.has_retained |= own.message.is_retained;
                    own.trouble = is_oversized.then(|| format!("the message is over {} KiB", MAX_PACKET >> 10));
                    received.messages.extend(is_wanted.then_some(own));
                }
            }
            Ok(Frame::Other(Packet::SubAck(reply))) => {
                received.messages.extend(subscriptions.answered(Instant::now(), &reply));
            }
            Ok(Frame::Other(Packet::UnsubAck(reply))) => subscriptions.unsubscribed(reply.pkid, task.date()),
            Ok(Frame::Other(Packet::PingResp)) => listener.ping_answered(task.date()),
            Ok(Frame::Other(Packet::PubAck(reply))) => lent.answered(reply.pkid, Ok(())),
            Ok(Frame::Refused(pkid, why)) => lent.answered(pkid, Err(why)),
            Ok(Frame::Other(_)) => return (received, Err(anyhow!("the broker sent a packet that it should not"))),
            Err(error) => return (received, Err(hung_up_if_reset(error))),
        }
        let room = received.messages.len() < MAX_GROUP && bytes < MAX_PACKET && listener.parting().is_none();
        next = room.then(|| connection.next().now_or_never().flatten()).flatten();
    }
    (received, Ok(()))
}
