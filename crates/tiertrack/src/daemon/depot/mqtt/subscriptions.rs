//! The filters that the broker has been asked for: the depot's own, and those of the fleet's mappings.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::ensure;
use rumqttc::{Packet, Publish, QoS, SubAck, Subscribe, SubscribeFilter, SubscribeReasonCode, Unsubscribe};
use serde::{Deserialize, Serialize};
use tiertrack_mapping::{includes, joined, overlap, without_overlap};

use super::broker::Ids;
use super::copies::{Copies, Tags};
use super::framing::Outgoing;
use crate::daemon::depot::vocabulary::Vocabulary;
use crate::files::{self, Readers};

pub const ALL_TOPICS: &str = "#";

/// It outlives a connection and a restart, as the broker's session does.
pub struct Subscriptions {
    own: Vec<String>,
    /// What they were last worked out from, on this connection.
    vocabulary: Option<Arc<Vocabulary>>,
    /// Asked for on this connection, in the request that is numbered `last_id`.
    asked: Vec<String>,
    last_id: u16,
    /// Dropped, and not yet acknowledged as such.
    dropped: Vec<String>,
    path: PathBuf,
    saved: Saved,
    /// Those that the session had before the last request.
    had: Vec<String>,
    /// New ones whose retained messages may not all have been taken yet, and those of them that are from an earlier connection.
    unread: Vec<String>,
    interrupted: Vec<String>,
    is_granted: bool,
    /// The broker began a new session for this connection, and has not been asked for anything yet.
    is_new_session: bool,
    /// On this connection the broker has refused these, each of which stood for others. Those are asked for by themselves.
    too_wide: Vec<String>,
    /// It has just granted those that stand for some that were dropped.
    are_replaced: bool,
    /// A topic on which the broker seems to have sent a copy for each filter, of a message without a time.
    copied: Option<String>,
    /// This connection has the subscription ids of MQTT 5, so copies do no harm.
    has_ids: bool,
    pub copies: Copies,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Saved {
    /// All that the broker may have.
    all: Vec<String>,
    unread: Vec<String>,
    copied: Option<String>,
    #[serde(default)]
    tags: Tags,
}

impl Subscriptions {
    pub fn new(own: Vec<String>, data: &Path) -> Subscriptions {
        let path = data.join("mqtt-filters");
        let read = |file: Vec<u8>| serde_json::from_slice(&file).ok();
        let mut saved: Saved = fs::read(&path).ok().and_then(read).unwrap_or_default();
        saved.all.retain(|filter| rumqttc::valid_filter(filter) && !filter.contains(char::is_control));
        let (vocabulary, asked, last_id, had, is_new_session, too_wide, are_replaced) = Default::default();
        let Saved { all: dropped, unread, copied, tags } = saved.clone();
        Subscriptions {
            own,
            vocabulary,
            asked,
            last_id,
            dropped,
            path,
            saved,
            had,
            unread,
            interrupted: Vec::new(),
            is_granted: false,
            is_new_session,
            too_wide,
            are_replaced,
            copied,
            has_ids: false,
            copies: Copies::new(tags),
        }
    }

    /// The work of saving them, for another thread, if they have changed. It comes before the broker is asked.
    pub fn save(&mut self) -> Option<impl FnOnce() -> io::Result<()> + use<>> {
        if self.asked.iter().chain(&self.dropped).eq(&self.saved.all)
            && (&self.unread, &self.copied, &self.copies.tags)
                == (&self.saved.unread, &self.saved.copied, &self.saved.tags)
        {
            return None;
        }
        let all = [&self.asked[..], &self.dropped[..]].concat();
        self.saved =
            Saved { all, unread: self.unread.clone(), copied: self.copied.clone(), tags: self.copies.tags.clone() };
        let (path, json) = (self.path.clone(), serde_json::json!(self.saved).to_string());
        Some(move || files::replace(&path, json, Readers::Everyone))
    }

    pub fn has_had_a_session(&self) -> bool {
        !self.saved.all.is_empty()
    }

    /// Ids are wanted where a message without a time could match two filters, if only while one takes over from the other.
    pub fn ids(&self, vocabulary: &Vocabulary) -> Ids {
        if self.copies.tags.are_in_use() {
            return Ids::InUse;
        }
        let wanted = without_overlap(self.own.iter().cloned().chain(vocabulary.mappings.filters()));
        let all = || wanted.iter().chain(&self.asked).chain(&self.dropped);
        let is_shared = all().any(|one| all().any(|other| one != other && overlap(one, other)));
        if is_shared && vocabulary.mappings.may_date_on_arrival() { Ids::Wanted } else { Ids::Needless }
    }

    /// Whether the filters have been worked out from this.
    pub fn are_for(&self, vocabulary: &Arc<Vocabulary>) -> bool {
        self.vocabulary.as_ref().is_some_and(|old| Arc::ptr_eq(old, vocabulary))
    }

    pub fn reconnected(&mut self, is_resumed: bool, has_ids: bool) {
        self.has_ids = has_ids;
        if !has_ids {
            self.copies = Copies::default();
        }
        (self.vocabulary, self.is_new_session, self.too_wide, self.are_replaced) =
            (None, !is_resumed, Vec::new(), false);
        self.interrupted = self.unread.clone();
    }

    /// Two messages without times have come on this topic, just alike and one straight after the other. If two filters match it,
    /// they may be copies, which nothing tells from new messages. So one for all topics is to stand for both.
    pub fn note_twins(&mut self, topic: String) {
        if !self.has_ids
            && self.too_wide.is_empty()
            && is_shared(&self.asked, &topic)
            && self.copied.as_ref() != Some(&topic)
        {
            (self.copied, self.vocabulary) = (Some(topic), None);
        }
    }

    pub fn has_all_topics(&self) -> bool {
        self.asked.iter().chain(&self.dropped).any(|filter| filter == ALL_TOPICS)
    }

    /// Whether the last request has been answered.
    pub fn is_granted(&self) -> bool {
        self.is_granted
    }

    pub fn retained_are_taken(&mut self) {
        (self.unread, self.interrupted) = Default::default();
    }

    /// Whether the session was being sent this retained message's topic before it was last asked for, and has had its own copy.
    /// One at QoS 0 cannot be the one that was owed, and would come ahead of the queue.
    pub fn had(&self, message: &Publish) -> bool {
        let topic = String::from_utf8_lossy(&message.topic);
        is_within(&self.had, &topic) && (message.qos == QoS::AtMostOnce || !is_within(&self.interrupted, &topic))
    }

    /// The packets that bring the broker into line with the mappings.
    pub fn packets(&mut self, vocabulary: Arc<Vocabulary>) -> Vec<Outgoing> {
        let mut packets = Vec::new();
        for request in self.update(vocabulary) {
            match request {
                Packet::Subscribe(request) if self.has_ids => packets.extend(self.copies.subscribe(request, &self.had)),
                request => packets.push(Outgoing::Plain(request)),
            }
        }
        if self.is_granted && self.dropped.is_empty() {
            packets.extend(self.copies.rank());
        }
        packets
    }

    /// The answer to a whole request, if this is one or completes one.
    pub fn whole_answer(&mut self, reply: SubAck) -> Option<SubAck> {
        if self.has_ids { self.copies.answered(reply) } else { Some(reply) }
    }

    fn update(&mut self, vocabulary: Arc<Vocabulary>) -> Vec<Packet> {
        if std::mem::take(&mut self.are_replaced) {
            return vec![Packet::Unsubscribe(Unsubscribe { pkid: self.last_id + 2, topics: self.dropped.clone() })];
        }
        if self.are_for(&vocabulary) {
            return Vec::new();
        }
        let wanted = self.own.iter().cloned().chain(vocabulary.mappings.filters());
        let parts = without_overlap(wanted.filter(|filter| !self.too_wide.contains(filter)));
        let mut wanted = if self.too_wide.is_empty() { joined(parts.clone()) } else { parts.clone() };
        if !self.has_ids
            && self.too_wide.is_empty()
            && self.copied.as_ref().is_some_and(|topic| is_shared(&wanted, topic))
        {
            wanted = without_overlap(wanted.into_iter().chain([ALL_TOPICS.to_owned()]));
        }
        if self.vocabulary.replace(vocabulary).is_some() && wanted == self.asked {
            return Vec::new();
        }
        self.dropped.append(&mut self.asked);
        // A session of which there is no record may have had them all, and release 0.2.0 joined none.
        if self.dropped.is_empty() && !self.is_new_session {
            self.dropped = [&parts[..], &wanted].concat();
        }
        self.had = if std::mem::take(&mut self.is_new_session) { Vec::new() } else { self.dropped.clone() };
        let new = wanted.iter().filter(|filter| !is_within(&self.had, filter));
        (self.unread, self.is_granted) = (without_overlap(new.chain(&self.unread).cloned()), false);
        self.dropped.retain(|filter| !wanted.contains(filter));
        (self.asked, self.last_id) = (wanted, self.last_id % 30_000 + 3);
        let filters = self.asked.iter().map(|filter| SubscribeFilter::new(filter.clone(), QoS::AtLeastOnce)).collect();
        // One that another is to stand for stays until that has been granted.
        let topics = Vec::from_iter(self.dropped.iter().filter(|filter| !is_within(&self.asked, filter)).cloned());
        let mut requests = vec![Packet::Subscribe(Subscribe { pkid: self.last_id, filters })];
        requests.extend(
            (!topics.is_empty()).then_some(Packet::Unsubscribe(Unsubscribe { pkid: self.last_id + 1, topics })),
        );
        requests
    }

    /// Returns the filters of mappings that the broker refused. Those may be granted at QoS 0, which is all that some
    /// brokers have. The depot's own must be granted at QoS 1.
    pub fn granted(&mut self, reply: &SubAck) -> anyhow::Result<Vec<String>> {
        let mapped: Vec<_> = self.vocabulary.iter().flat_map(|it| it.mappings.filters()).collect();
        let mut refused = Vec::new();
        if reply.pkid != self.last_id {
            return Ok(refused);
        }
        let mut is_settled = true;
        self.is_granted = true;
        for (filter, code) in self.asked.iter().zip(&reply.return_codes) {
            let (is_mapped, is_refused) = (mapped.contains(filter), *code == SubscribeReasonCode::Failure);
            if *code == SubscribeReasonCode::Success(QoS::AtLeastOnce) || is_mapped && !is_refused {
                continue;
            }
            ensure!(is_mapped || !self.own.contains(filter), "the broker does not grant {filter} at QoS 1");
            refused.extend(is_mapped.then(|| filter.clone()));
            if self.own.iter().chain(&mapped).any(|other| other != filter && includes(filter, other)) {
                self.too_wide.push(filter.clone());
                (self.vocabulary, is_settled) = (None, false);
            }
        }
        self.are_replaced = is_settled && self.dropped.iter().any(|filter| is_within(&self.asked, filter));
        Ok(refused)
    }

    pub fn unsubscribed(&mut self, id: u16) {
        let is_gone =
            |filter: &str| id == self.last_id + 2 || id == self.last_id + 1 && !is_within(&self.asked, filter);
        self.dropped.retain(|filter| !is_gone(filter));
    }
}

fn is_shared(filters: &[String], topic: &str) -> bool {
    filters.iter().filter(|filter| includes(filter, topic)).count() > 1
}

fn is_within(filters: &[String], filter: &str) -> bool {
    filters.iter().any(|wide| includes(wide, filter))
}

#[cfg(test)]
mod tests {
    use tiertrack_mapping::Mappings;

    use super::*;

    fn words(requests: Vec<Packet>) -> Vec<String> {
        let describe = |request| match request {
            Packet::Subscribe(it) => Vec::from_iter(it.filters.iter().map(|filter| format!("ask {}", filter.path))),
            Packet::Unsubscribe(it) => Vec::from_iter(it.topics.iter().map(|filter| format!("drop {filter}"))),
            _ => Vec::new(),
        };
        requests.into_iter().flat_map(describe).collect()
    }

    /// Has the broker grant the one filter that was asked for, and returns what is asked next.
    fn grant(subscriptions: &mut Subscriptions, vocabulary: &Arc<Vocabulary>) -> Vec<String> {
        let return_codes = vec![SubscribeReasonCode::Success(QoS::AtLeastOnce)];
        subscriptions.granted(&SubAck { pkid: subscriptions.last_id, return_codes }).unwrap();
        words(subscriptions.update(vocabulary.clone()))
    }

    #[test]
    fn the_filters_of_a_session_that_has_no_record_are_dropped_for_the_one_that_joins_them() {
        let (dir, vocabulary) = (tempfile::tempdir().unwrap(), Arc::<Vocabulary>::default());
        let mut subscriptions = Subscriptions::new(vec!["site/+/door".into(), "site/dock/+".into()], dir.path());
        subscriptions.reconnected(true, false);
        assert_eq!(words(subscriptions.update(vocabulary.clone())), ["ask site/+/+"]);
        assert_eq!(grant(&mut subscriptions, &vocabulary), ["drop site/+/door", "drop site/dock/+"]);
    }

    /// To drop the old one first would lose messages.
    #[test]
    fn a_filter_and_the_one_that_replaces_it_overlap_for_a_round_trip_and_so_want_ids() {
        let dir = tempfile::tempdir().unwrap();
        let mut subscriptions = Subscriptions::new(vec!["site/+/door".into()], dir.path());
        subscriptions.update(Arc::default());
        let text = r#"["m", {"topic": "site/dock/+what", "values": [{"path": "", "sensor": "{what}"}]}]"#;
        let wider = Vocabulary { mappings: Mappings::load([text]).0, ..Vocabulary::default() };
        assert!(subscriptions.ids(&Vocabulary::default()) == Ids::Needless && subscriptions.ids(&wider) == Ids::Wanted);
        assert_eq!(words(subscriptions.update(wider.into())), ["ask site/+/+"]);
    }

    #[test]
    fn a_filter_is_dropped_for_a_wider_one_only_once_that_is_granted() {
        let text = r##"["m", {"topic": "#device/state", "values": [{"path": "", "sensor": "{device}"}]}]"##;
        let wide = Arc::new(Vocabulary { mappings: Mappings::load([text]).0, ..Vocabulary::default() });
        let granted = SubscribeReasonCode::Success(QoS::AtLeastOnce);
        for (code, next) in [(granted, "drop readings/#"), (SubscribeReasonCode::Failure, "ask readings/#")] {
            let dir = tempfile::tempdir().unwrap();
            let mut subscriptions = Subscriptions::new(vec!["readings/#".into()], dir.path());
            assert_eq!(words(subscriptions.update(Arc::default())), ["ask readings/#"]);
            assert_eq!(words(subscriptions.update(wide.clone())), ["ask #"]);
            subscriptions.granted(&SubAck { pkid: subscriptions.last_id, return_codes: vec![code] }).unwrap();
            assert_eq!(words(subscriptions.update(wide.clone()))[0], next);
        }
    }
}
