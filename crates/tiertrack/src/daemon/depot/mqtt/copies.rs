//! Reads a message once, though the broker sends a copy for each filter that it matches.
//!
//! Two copies of a message without a time are just like two messages. Under MQTT 5 each carries the id that its filter was asked
//! for with, and here that id stands for a [`Tag`].
//!
//! As a rule filters are *ranked*, by their text, and a copy is dropped if a higher filter matches its topic. That needs no memory of
//! other messages, so it holds whatever is lost with a connection or a crash.
//!
//! But no one request can change two filters' ranks, or drop one and promote another. So while the set changes, all are *level*,
//! and a copy is known by being just like the message before it, from another filter. They are made level from the highest down,
//! before any is added, and ranked from the lowest up, after any has gone. At every step, then, each filter that is ranked has all
//! the higher ones that its tag names, and those that are level are the highest.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rumqttc::{Publish, SubAck, Subscribe, SubscribeReasonCode};
use serde::{Deserialize, Serialize};
use tiertrack_mapping::{includes, overlap};
use tokio_util::bytes::Bytes;

use super::framing::Outgoing;

/// The ids of its own requests lie above those of [`super::subscriptions`].
const FIRST_PACKET_ID: u16 = 1 << 15;
/// Filters are level for a round trip, so few topics have a message then.
const MOST_RUNS: usize = 4096;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Tag {
    Level(String),
    /// The higher filters that share a topic with it.
    Below(Vec<String>),
}

/// What has to outlast a restart, since the broker's queue does.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Tags {
    /// Each that has been used. Its id is its checksum, so one that is forgotten is never taken for another.
    by_id: BTreeMap<usize, Tag>,
    /// The filters, if the broker is known to have just these, and ranked.
    ranked: Option<BTreeSet<String>>,
}

impl Tags {
    pub fn are_in_use(&self) -> bool {
        !self.by_id.is_empty()
    }
}

/// Equal messages on one topic from different filters: each one's subscription and packet id. The first was read.
struct Run {
    payload: u32,
    copies: Vec<(usize, u16)>,
}

/// A request for several filters, which goes as a packet for each.
struct Request {
    pkid: u16,
    /// Each filter, the id of its packet, and the answer to that.
    parts: Vec<(String, u16, Option<SubscribeReasonCode>)>,
}

#[derive(Default)]
pub struct Copies {
    pub tags: Tags,
    packets_sent: u16,
    request: Option<Request>,
    /// Those that were granted, until they have been asked for again with their ranks.
    to_rank: Option<BTreeSet<String>>,
    /// Those that have been, until the last of those packets is answered.
    ranking: Option<(u16, BTreeSet<String>)>,
    runs: HashMap<Bytes, Run>,
}

impl Copies {
    pub fn new(tags: Tags) -> Copies {
        Copies { tags, ..Copies::default() }
    }

    /// The packets that stand for a request. The broker may have any of `held`.
    pub fn subscribe(&mut self, Subscribe { pkid, filters }: Subscribe, held: &[String]) -> Vec<Outgoing> {
        let asked = BTreeSet::from_iter(filters.iter().map(|filter| filter.path.clone()));
        let held = BTreeSet::from_iter(held.iter().cloned());
        self.tags.ranked.take_if(|ranked| *ranked != asked || held != asked);
        let (mut packets, mut ids) = (Vec::new(), HashMap::new());
        for filter in held.iter().chain(asked.difference(&held)) {
            let tag = self.tags.ranked.as_ref().map_or_else(|| Tag::Level(filter.clone()), |all| rank(filter, all));
            packets.push(self.packet(filter, tag, asked.contains(filter)));
            ids.insert(filter, self.last_packet_id());
        }
        let parts = filters.into_iter().map(|filter| (ids[&filter.path], filter.path)).map(|(id, it)| (it, id, None));
        (self.request, self.to_rank, self.ranking) = (Some(Request { pkid, parts: parts.collect() }), None, None);
        packets
    }

    /// The answer to the whole request, once this completes it.
    pub fn answered(&mut self, reply: SubAck) -> Option<SubAck> {
        if let Some((_, filters)) = self.ranking.take_if(|(last, _)| *last == reply.pkid) {
            self.tags.ranked = Some(filters);
        }
        let request = self.request.as_mut()?;
        request.parts.iter_mut().find(|part| part.1 == reply.pkid)?.2 = reply.return_codes.first().copied();
        let return_codes = request.parts.iter().map(|part| part.2).collect::<Option<_>>()?;
        let Request { pkid, parts } = self.request.take()?;
        let granted = parts.into_iter().filter(|part| part.2 != Some(SubscribeReasonCode::Failure)).map(|part| part.0);
        self.to_rank = Some(granted.collect()).filter(|granted| self.tags.ranked.as_ref() != Some(granted));
        Some(SubAck { pkid, return_codes })
    }

    /// The packets that rank the filters. Call once the broker has no others.
    pub fn rank(&mut self) -> Vec<Outgoing> {
        let Some(all) = self.to_rank.take() else { return Vec::new() };
        let packets = all.iter().rev().map(|filter| self.packet(filter, rank(filter, &all), false)).collect();
        (self.tags.ranked, self.ranking) = (None, Some((self.last_packet_id(), all)));
        packets
    }

    fn packet(&mut self, filter: &str, tag: Tag, wants_retained: bool) -> Outgoing {
        // An id is from 1 to 2^28 - 1.
        let id = (crc32fast::hash(serde_json::json!(tag).to_string().as_bytes()) >> 4).max(1) as usize;
        self.tags.by_id.insert(id, tag);
        self.packets_sent = self.packets_sent.wrapping_add(1);
        Outgoing::Subscription { pkid: self.last_packet_id(), filter: filter.to_owned(), id, wants_retained }
    }

    fn last_packet_id(&self) -> u16 {
        FIRST_PACKET_ID | self.packets_sent
    }

    /// Call for each message in turn, with the ids that it carries. A broker that sends no copies gives it all of them.
    pub fn is_copy(&mut self, message: &Publish, ids: &[usize]) -> bool {
        // A retained message comes only for the filter that has just been asked for.
        if ids.is_empty() || message.retain {
            return false;
        }
        let topic = String::from_utf8_lossy(&message.topic);
        let is_outranked = |id: &usize| match self.tags.by_id.get(id) {
            Some(Tag::Below(higher)) => higher.iter().any(|filter| includes(filter, &topic)),
            _ => false,
        };
        match ids.iter().filter(|id| !is_outranked(id)).min() {
            None => true,
            Some(&id) => matches!(self.tags.by_id.get(&id), Some(Tag::Level(_))) && self.continues_run(message, id),
        }
    }

    fn continues_run(&mut self, message: &Publish, id: usize) -> bool {
        let (payload, own) = (crc32fast::hash(&message.payload), (id, message.pkid));
        if let Some(run) = self.runs.get_mut(&message.topic).filter(|run| run.payload == payload) {
            match run.copies.iter().position(|copy| copy.0 == id) {
                Some(place) if message.dup && run.copies[place] == own => return place > 0,
                Some(_) => {}
                None => {
                    run.copies.push(own);
                    return true;
                }
            }
        }
        if self.runs.len() >= MOST_RUNS {
            self.runs.clear();
        }
        self.runs.insert(Bytes::copy_from_slice(&message.topic), Run { payload, copies: vec![own] });
        false
    }
}

fn rank(filter: &str, all: &BTreeSet<String>) -> Tag {
    Tag::Below(all.iter().filter(|other| other.as_str() < filter && overlap(other, filter)).cloned().collect())
}

#[cfg(test)]
mod tests {
    use rumqttc::{QoS, SubscribeFilter};

    use super::*;

    const TOPIC: &str = "dock/door";

    /// A broker's filters with their ids. After each packet that it is sent, a message is published on [`TOPIC`].
    #[derive(Default)]
    struct Broker {
        filters: BTreeMap<String, usize>,
        is_reversed: bool,
        published: usize,
    }

    impl Broker {
        fn publish(&mut self, copies: &mut Copies) {
            self.published += 1;
            let message = Publish::new(TOPIC, QoS::AtMostOnce, self.published.to_string());
            let mut ids = Vec::from_iter(self.filters.iter().filter(|it| includes(it.0, TOPIC)).map(|it| *it.1));
            if self.is_reversed {
                ids.reverse();
            }
            let read = ids.iter().filter(|&&id| !copies.is_copy(&message, &[id])).count();
            assert_eq!(read, ids.len().min(1), "with {:?}", self.filters);
        }

        fn take(&mut self, copies: &mut Copies, packets: Vec<Outgoing>, refused: &str) {
            for packet in packets {
                let Outgoing::Subscription { pkid, filter, id, .. } = packet else { panic!("another packet") };
                let is_granted = filter != refused;
                self.filters.extend(is_granted.then_some((filter, id)));
                let code = if is_granted {
                    SubscribeReasonCode::Success(QoS::AtLeastOnce)
                } else {
                    SubscribeReasonCode::Failure
                };
                copies.answered(SubAck { pkid, return_codes: vec![code] });
                self.publish(copies);
            }
        }

        fn change_to(&mut self, copies: &mut Copies, wanted: &[&str], refused: &str) {
            let held = Vec::from_iter(self.filters.keys().cloned());
            let filters = wanted.iter().map(|&it| SubscribeFilter::new(it.to_owned(), QoS::AtLeastOnce)).collect();
            let packets = copies.subscribe(Subscribe { pkid: 1, filters }, &held);
            self.take(copies, packets, refused);
            for gone in held.iter().filter(|it| !wanted.contains(&it.as_str())) {
                self.filters.remove(gone);
                self.publish(copies);
            }
            let packets = copies.rank();
            self.take(copies, packets, refused);
        }
    }

    #[test]
    fn a_message_is_read_once_at_every_step_of_any_change_of_filters() {
        let all = ["#", "+/door", "dock/#", "dock/+", "other/#"];
        let set = |bits: usize| Vec::from_iter((0..all.len()).filter(|bit| bits >> bit & 1 == 1).map(|bit| all[bit]));
        for (from, to) in (1..32).flat_map(|from| (1..32).map(move |to| (from, to))) {
            for (is_reversed, refused) in [(false, ""), (true, ""), (false, "+/door")] {
                let (mut broker, mut copies) = (Broker { is_reversed, ..Broker::default() }, Copies::default());
                broker.change_to(&mut copies, &set(from), refused);
                broker.change_to(&mut copies, &set(to), refused);
                // Once they are ranked, a restart between two copies changes nothing.
                let message = Publish::new(TOPIC, QoS::AtMostOnce, "1");
                let ids = Vec::from_iter(broker.filters.iter().filter(|it| includes(it.0, TOPIC)).map(|it| *it.1));
                let read = ids.iter().filter(|&&id| !Copies::new(copies.tags.clone()).is_copy(&message, &[id]));
                assert_eq!(read.count(), ids.len().min(1));
                assert!(!copies.is_copy(&message, &ids), "a broker that makes no copies has its one dropped");
            }
        }
    }

    #[test]
    fn while_filters_are_level_equal_messages_each_count_and_a_repeat_is_judged_as_before() {
        let mut copies = Copies::default();
        copies.tags.by_id.extend([1, 2].map(|id| (id, Tag::Level(id.to_string()))));
        let sent =
            [(1, 1, false), (2, 2, false), (1, 3, false), (2, 4, false), (2, 4, true), (1, 3, true), (2, 5, false)];
        let are_copies = sent.map(|(id, pkid, dup)| {
            copies.is_copy(&Publish { pkid, dup, ..Publish::new(TOPIC, QoS::AtLeastOnce, "1") }, &[id])
        });
        assert_eq!(are_copies, [false, true, false, true, true, false, false]);
    }
}
