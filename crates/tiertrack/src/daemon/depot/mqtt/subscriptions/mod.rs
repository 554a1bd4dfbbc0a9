//! The filters that the broker has been asked for: the depot's own, and those of the fleet's mappings.
//!
//! Each is asked for in a packet of its own, since some brokers fail all that follow one which they [refuse](super::refusals).

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rumqttc::{Packet, Publish, QoS, SubAck, SubscribeReasonCode, Unsubscribe};
use serde::{Deserialize, Serialize};
use tiertrack_intake::broker::copies::{ANY_OVERLAP, OLD, ids_for};
use tiertrack_intake::broker::{ALL_TOPICS, Received};
use tiertrack_intake::vocabulary::Vocabulary;
use tiertrack_mapping::{includes, joined, overlap, without_overlap};
use tiertrack_query::{Time, Version};
use tokio::time::Instant;

use super::broker::Version5;
use super::framing::{Outgoing, Terms};
use super::refusals::Refusals;
use crate::files::{self, Readers};

/// It outlives a connection and a restart, as the broker's session does.
pub struct Subscriptions {
    own: Vec<String>,
    path: PathBuf,
    session: Session,
    saved: Session,
    refusals: Refusals,
    link: Link,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Session {
    /// All that the broker may have.
    all: BTreeSet<String>,
    /// Those that it no longer has, and since when, while its queue may have copies that they brought.
    dropped: BTreeMap<String, Time>,
    /// New ones whose retained messages may not all have been taken yet.
    unread: Vec<String>,
    /// Its queue may have copies, which only their ids tell from messages.
    has_ids: bool,
    tags: OldTags,
    /// The version of the fleet that they were last worked out from.
    fleet: Option<Version>,
}

/// The ids of release 0.4.0, which messages in the broker's queue may still carry. They do not say which filters overlap.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct OldTags {
    by_id: BTreeMap<usize, serde_json::Value>,
}

/// What holds for one connection.
#[derive(Default)]
struct Link {
    /// What `needed` and `wanted` were last worked out from.
    vocabulary: Option<Arc<Vocabulary>>,
    /// The depot's own and the mappings', and those that stand for them.
    needed: Vec<String>,
    wanted: Vec<String>,
    /// Those that the session had before that.
    had: Vec<String>,
    /// Those that were unread when it began.
    interrupted: Vec<String>,
    /// Each with the id that it was last asked for with.
    asked: BTreeMap<String, Option<usize>>,
    /// Those that have been asked for or dropped with no answer yet, each with its packet's id.
    asking: Vec<(u16, String)>,
    dropping: Vec<(u16, String)>,
    last_id: u16,
    /// There is nothing more to send until the broker answers or the mappings change.
    is_in_line: bool,
    /// The broker has a session of which there is no record.
    is_unrecorded: bool,
    is_resumed: bool,
    /// Those that only another disk can have asked for.
    assumed: Vec<String>,
}

impl Link {
    fn next_id(&mut self) -> u16 {
        self.last_id = self.last_id % u16::MAX + 1;
        self.last_id
    }
}

impl Subscriptions {
    pub fn new(own: Vec<String>, data: &Path) -> Subscriptions {
        let path = data.join("mqtt-filters");
        let read = |file: Vec<u8>| serde_json::from_slice(&file).ok();
        let mut saved: Session = crate::unreadable::read(&path).ok().and_then(read).unwrap_or_default();
        saved.all.retain(|filter| rumqttc::valid_filter(filter) && !filter.contains(char::is_control));
        saved.has_ids |= !saved.tags.by_id.is_empty();
        Subscriptions { own, path, session: saved.clone(), saved, refusals: Refusals::default(), link: Link::default() }
    }

    /// The work of saving them, for another thread, if they have changed. It comes before the broker is asked.
    pub fn save(&mut self) -> Option<impl FnOnce() -> io::Result<()> + use<>> {
        if self.session == self.saved {
            return None;
        }
        self.saved = self.session.clone();
        let (path, json) = (self.path.clone(), serde_json::json!(self.saved).to_string());
        Some(move || files::replace(&path, json, Readers::Everyone))
    }

    pub fn has_had_a_session(&self) -> bool {
        !self.saved.all.is_empty()
    }

    /// Its ids are wanted where a message without a time could match two filters, if only while one takes over from the other.
    pub fn version_5(&self, vocabulary: &Vocabulary) -> Version5 {
        if self.session.has_ids {
            return Version5::InUse;
        }
        let wanted = without_overlap(self.own.iter().cloned().chain(vocabulary.mappings.filters()));
        let forgotten = self.forgotten(vocabulary);
        let is_shared = any_overlap(wanted.iter().chain(&self.session.all).chain(&forgotten));
        if is_shared && vocabulary.mappings.may_date_on_arrival() { Version5::Wanted } else { Version5::Needless }
    }

    /// MQTT cannot list a session's filters. So a disk that is new, or was away, assumes those of all the mappings that it has not seen.
    fn forgotten(&self, vocabulary: &Vocabulary) -> Vec<String> {
        let later = vocabulary.former_filters.iter().filter(|it| Some(it.0) > self.session.fleet);
        let unseen = later.skip(self.session.fleet.is_some().into());
        let wanted = unseen.flat_map(|it| joined(without_overlap(self.own.iter().chain(&it.1).cloned())));
        wanted.filter(|filter| !self.session.all.contains(filter)).collect()
    }

    /// Whether the filters have been worked out from this.
    pub fn are_for(&self, vocabulary: &Arc<Vocabulary>) -> bool {
        self.link.vocabulary.as_ref().is_some_and(|old| Arc::ptr_eq(old, vocabulary))
    }

    pub fn reconnected(&mut self, is_resumed: bool, terms: Terms) {
        if !is_resumed {
            self.session = Session::default();
        }
        self.session.has_ids = terms.has_ids;
        let is_unrecorded = is_resumed && self.session.all.is_empty();
        self.link = Link { interrupted: self.session.unread.clone(), is_unrecorded, is_resumed, ..Link::default() };
    }

    /// Call when a connection ends, or cannot be made. Returns whether a refusal has ended it, and any complaint of that.
    pub fn ended(&mut self, now: Instant, is_hang_up: bool) -> (bool, Option<Received>) {
        let first = std::mem::take(&mut self.link.asking).into_iter().next().map(|(_, filter)| filter);
        // Nothing is gained by giving up the only one.
        let has_others = |filter: &String| self.link.needed.iter().any(|it| it != filter && !self.refusals.has(it));
        let blamed = first.filter(|filter| is_hang_up && has_others(filter));
        let complaint = self.refusals.blame(blamed).and_then(|filter| self.give_up(now, filter));
        (self.refusals.explain_the_end(now), complaint)
    }

    /// What the ids that a message carries would be today.
    pub fn modernise(&self, ids: &mut [usize]) {
        ids.iter_mut().filter(|id| self.session.tags.by_id.contains_key(id)).for_each(|id| *id |= OLD | ANY_OVERLAP);
    }

    /// How many filters may each bring a copy of this message that nothing tells from another, if that matters.
    pub fn unnamed_matches(&self, message: &Publish) -> usize {
        let Session { all, dropped, has_ids, .. } = &self.session;
        let all_have_times = || self.link.vocabulary.as_ref().is_some_and(|it| !it.mappings.may_date_on_arrival());
        if *has_ids || all.len() + dropped.len() < 2 || all_have_times() {
            return 0;
        }
        let topic = String::from_utf8_lossy(&message.topic);
        let filters =
            all.iter().filter(|it| !self.refusals.has(it)).chain(dropped.keys().filter(|it| !all.contains(*it)));
        filters.filter(|filter| includes(filter, &topic)).count()
    }

    /// Says that the depot has taken all that had been published by this time. Returns the next that matters here, if any.
    pub fn note_caught_up(&mut self, to: Time) -> Option<Time> {
        self.session.dropped.retain(|_, at| *at >= to);
        self.session.dropped.values().copied().min()
    }

    pub fn has_all_topics(&self) -> bool {
        self.session.all.contains(ALL_TOPICS)
    }

    /// Whether each that has been asked for has been answered.
    pub fn is_granted(&self) -> bool {
        self.link.asking.is_empty() && self.link.vocabulary.is_some()
    }

    /// Whether the broker has granted some, and has no others.
    pub fn are_in_place(&self) -> bool {
        self.is_granted() && self.link.dropping.is_empty() && !self.link.wanted.is_empty()
    }

    pub fn retained_are_taken(&mut self) {
        (self.session.unread, self.link.interrupted) = Default::default();
        self.link.assumed.retain(|filter| !self.link.wanted.contains(filter));
    }

    /// Whether the session was being sent this retained message's topic before it was last asked for, and has had its own copy.
    /// One at QoS 0 cannot be the one that was owed, and would come ahead of the queue.
    pub fn had(&self, message: &Publish) -> bool {
        let (topic, Link { had, interrupted, .. }) = (String::from_utf8_lossy(&message.topic), &self.link);
        is_within(had, &topic) && (message.qos == QoS::AtMostOnce || !is_within(interrupted, &topic))
    }

    /// The packets that bring the broker into line with the mappings.
    pub fn packets(&mut self, now: Instant, vocabulary: Arc<Vocabulary>) -> Vec<Outgoing> {
        if self.refusals.expire(now) || !self.are_for(&vocabulary) {
            self.work_out(vocabulary);
        }
        if std::mem::replace(&mut self.link.is_in_line, true) {
            return Vec::new();
        }
        let mut packets = self.requests();
        packets.extend(self.withdrawal());
        packets
    }

    fn work_out(&mut self, vocabulary: Arc<Vocabulary>) {
        let forgotten = if self.link.is_resumed { self.forgotten(&vocabulary) } else { Vec::new() };
        let Subscriptions { own, session, link, refusals, .. } = self;
        link.needed = own.iter().cloned().chain(vocabulary.mappings.filters()).collect();
        let parts = without_overlap(link.needed.iter().filter(|filter| !refusals.has(filter)).cloned());
        let mut choices = vec![joined(parts.clone())];
        // With no ids, the only way to tell a copy is to be sent none.
        if !session.has_ids && vocabulary.mappings.may_date_on_arrival() && any_overlap(choices[0].iter()) {
            choices.push(joined(parts.iter().cloned().chain([ALL_TOPICS.to_owned()])));
        }
        let allowed = choices.into_iter().rfind(|filters| !filters.iter().any(|filter| refusals.has(filter)));
        link.wanted = allowed.unwrap_or_else(|| parts.clone());
        // Such a session may have had them all, and release 0.2.0 joined none.
        if std::mem::take(&mut link.is_unrecorded) {
            session.all.extend(parts.into_iter().chain(link.wanted.clone()));
        }
        link.assumed.extend(forgotten.into_iter().filter(|filter| session.all.insert(filter.clone())));
        session.fleet = Some(vocabulary.fleet);
        let is_new = |filter| {
            session.unread.contains(filter) && !link.interrupted.contains(filter) || link.assumed.contains(filter)
        };
        link.had = session.all.iter().filter(|&filter| !is_new(filter) && !refusals.has(filter)).cloned().collect();
        let new = link.wanted.iter().filter(|filter| !is_within(&link.had, filter));
        session.unread = without_overlap(new.chain(&session.unread).filter(|it| !refusals.has(it)).cloned());
        (link.vocabulary, link.is_in_line) = (Some(vocabulary), false);
    }

    /// Asks for each that this connection has not asked for with the id that it should have. Those that the broker has go first.
    fn requests(&mut self) -> Vec<Outgoing> {
        let Subscriptions { session, link, refusals, .. } = self;
        let mut filters = Vec::from_iter(session.all.iter().filter(|filter| !refusals.has(filter)).cloned());
        filters.extend(link.wanted.iter().filter(|&filter| session.all.insert(filter.clone())).cloned());
        link.dropping.retain(|(_, filter)| !link.wanted.contains(filter));
        let (ids, mut packets) = (ids_for(&session.all), Vec::new());
        for filter in filters {
            let (id, is_wanted) = (session.has_ids.then(|| ids[&*filter]), link.wanted.contains(&filter));
            let makes_copies =
                id.is_some_and(|id| id & ANY_OVERLAP != 0) && link.dropping.iter().all(|it| it.1 != filter);
            if (is_wanted || makes_copies) && link.asked.get(&filter) != Some(&id) {
                let wants_retained = link.asked.insert(filter.clone(), id).is_none() && is_wanted;
                let pkid = link.next_id();
                link.asking.push((pkid, filter.clone()));
                packets.push(Outgoing::Subscription { pkid, filter, id, wants_retained });
            }
        }
        packets
    }

    /// Drops those that are not wanted. One that another is to stand for stays until that has been granted. One that is needed stays
    /// though it is refused, since a broker may go on serving what it granted before.
    fn withdrawal(&mut self) -> Option<Outgoing> {
        let Subscriptions { session, link, refusals, .. } = self;
        let stays = |filter: &String| {
            let shares_topics = link.wanted.iter().any(|wanted| overlap(wanted, filter));
            link.wanted.contains(filter)
                || link.dropping.iter().any(|it| it.1 == *filter)
                || if shares_topics {
                    !link.asking.is_empty()
                } else {
                    refusals.has(filter) && link.needed.contains(filter)
                }
        };
        let topics = Vec::from_iter(session.all.iter().filter(|filter| !stays(filter)).cloned());
        let pkid = (!topics.is_empty()).then(|| link.next_id())?;
        link.asked.retain(|filter, _| !topics.contains(filter));
        link.dropping.extend(topics.iter().map(|filter| (pkid, filter.clone())));
        Some(Outgoing::Plain(Packet::Unsubscribe(Unsubscribe { pkid, topics })))
    }

    /// Returns any complaint. A mapping's filter may be granted at QoS 0, which is all that some brokers have.
    pub fn answered(&mut self, now: Instant, reply: &SubAck) -> Option<Received> {
        let link = &mut self.link;
        let filter = link.asking.remove(link.asking.iter().position(|it| it.0 == reply.pkid)?).1;
        link.is_in_line &= !link.asking.is_empty();
        match reply.return_codes.first() {
            Some(SubscribeReasonCode::Success(QoS::AtMostOnce)) if self.own.contains(&filter) => Some(complaint(
                filter,
                "the broker grants this filter only at QoS 0, so it keeps nothing for the depot",
            )),
            Some(SubscribeReasonCode::Success(QoS::AtMostOnce)) if !link.needed.contains(&filter) => {
                self.give_up(now, filter)
            }
            Some(SubscribeReasonCode::Success(_)) => None,
            _ => {
                if !link.had.contains(&filter) {
                    self.session.all.remove(&filter);
                }
                self.give_up(now, filter)
            }
        }
    }

    /// Those that it stood for are then asked for by themselves.
    fn give_up(&mut self, now: Instant, filter: String) -> Option<Received> {
        self.refusals.note(now, &filter);
        self.link.asked.remove(&filter);
        self.link.vocabulary = None;
        let why = "the broker refuses to let the depot subscribe to this filter";
        self.link.needed.contains(&filter).then(|| complaint(filter, why))
    }

    pub fn unsubscribed(&mut self, id: u16, now: Time) {
        for (_, filter) in self.link.dropping.extract_if(.., |it| it.0 == id) {
            self.session.all.remove(&filter);
            self.session.dropped.extend((!self.session.has_ids).then_some((filter, now)));
        }
        self.link.is_in_line = false;
    }
}

/// It is told of in an empty message, on the filter for a topic.
fn complaint(filter: String, why: &str) -> Received {
    tracing::warn!(filter, "MQTT: {why}");
    Received::complaint(filter, why.to_owned())
}

fn any_overlap<'a>(filters: impl Iterator<Item = &'a String> + Clone) -> bool {
    filters.clone().any(|one| filters.clone().any(|other| one != other && overlap(one, other)))
}

fn is_within(filters: &[String], filter: &str) -> bool {
    filters.iter().any(|wide| includes(wide, filter))
}
