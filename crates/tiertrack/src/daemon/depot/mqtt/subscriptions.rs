//! The filters that the broker has been asked for: the depot's own, and those of the fleet's mappings.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::ensure;
use rumqttc::{Packet, QoS, SubAck, Subscribe, SubscribeFilter, SubscribeReasonCode, Unsubscribe};
use tiertrack_mapping::{includes, joined, without_overlap};

use crate::daemon::depot::vocabulary::Vocabulary;
use crate::files::{self, Readers};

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
    /// All that the broker may have, as that file lists them.
    saved: Vec<String>,
    /// Those that the session had before the last request.
    had: Vec<String>,
    /// The broker began a new session for this connection, and has not been asked for anything yet.
    is_new_session: bool,
    /// The broker has refused a filter that stood for two, so each is asked for by itself.
    refuses_joined: bool,
}

impl Subscriptions {
    pub fn new(own: Vec<String>, data: &Path) -> Subscriptions {
        let path = data.join("mqtt-filters");
        let read = |file: Vec<u8>| serde_json::from_slice(&file).ok();
        let mut saved: Vec<String> = fs::read(&path).ok().and_then(read).unwrap_or_default();
        saved.retain(|filter| rumqttc::valid_filter(filter) && !filter.contains(char::is_control));
        let (vocabulary, asked, last_id, had, is_new_session, refuses_joined) = Default::default();
        let dropped = saved.clone();
        Subscriptions { own, vocabulary, asked, last_id, dropped, path, saved, had, is_new_session, refuses_joined }
    }

    /// The work of saving them, for another thread, if they have changed. It comes before the broker is asked.
    pub fn save(&mut self) -> Option<impl FnOnce() -> io::Result<()> + use<>> {
        if self.asked.iter().chain(&self.dropped).eq(&self.saved) {
            return None;
        }
        self.saved = [&self.asked[..], &self.dropped[..]].concat();
        let (path, json) = (self.path.clone(), serde_json::json!(self.saved).to_string());
        Some(move || files::replace(&path, json, Readers::Everyone))
    }

    pub fn reconnected(&mut self, is_resumed: bool) {
        (self.vocabulary, self.is_new_session) = (None, !is_resumed);
    }

    /// Whether the session was being sent this topic before it was last asked for.
    pub fn had(&self, topic: &[u8]) -> bool {
        self.had.iter().any(|filter| includes(filter, &String::from_utf8_lossy(topic)))
    }

    /// The requests that bring the broker into line with the mappings.
    pub fn update(&mut self, vocabulary: Arc<Vocabulary>) -> Vec<Packet> {
        if self.vocabulary.as_ref().is_some_and(|old| Arc::ptr_eq(old, &vocabulary)) {
            return Vec::new();
        }
        let wanted = self.own.iter().cloned().chain(vocabulary.mappings.filters());
        let wanted = if self.refuses_joined { without_overlap(wanted) } else { joined(wanted) };
        if self.vocabulary.replace(vocabulary).is_some() && wanted == self.asked {
            return Vec::new();
        }
        self.dropped.append(&mut self.asked);
        // A session of which there is no record may have had them all.
        let had = if self.dropped.is_empty() { &wanted } else { &self.dropped };
        self.had = if std::mem::take(&mut self.is_new_session) { Vec::new() } else { had.clone() };
        self.dropped.retain(|filter| !wanted.contains(filter));
        (self.asked, self.last_id) = (wanted, self.last_id % 30_000 + 2);
        let filters = self.asked.iter().map(|filter| SubscribeFilter::new(filter.clone(), QoS::AtLeastOnce)).collect();
        let drop = Packet::Unsubscribe(Unsubscribe { pkid: self.last_id + 1, topics: self.dropped.clone() });
        let mut requests = vec![Packet::Subscribe(Subscribe { pkid: self.last_id, filters })];
        requests.extend((!self.dropped.is_empty()).then_some(drop));
        requests
    }

    /// Returns the filters of mappings that the broker refused. Those may be granted at QoS 0, which is all that some
    /// brokers have. The depot's own must be granted at QoS 1.
    pub fn granted(&mut self, reply: &SubAck) -> anyhow::Result<Vec<String>> {
        let mapped: Vec<_> = self.vocabulary.iter().flat_map(|it| it.mappings.filters()).collect();
        let mut refused = Vec::new();
        for (filter, code) in self.asked.iter().zip(&reply.return_codes).filter(|_| reply.pkid == self.last_id) {
            if *code == SubscribeReasonCode::Success(QoS::AtLeastOnce) {
                continue;
            } else if mapped.contains(filter) {
                refused.extend((*code == SubscribeReasonCode::Failure).then(|| filter.clone()));
            } else {
                ensure!(!self.own.contains(filter), "the broker does not grant {filter} at QoS 1");
                (self.refuses_joined, self.vocabulary) = (true, None);
            }
        }
        Ok(refused)
    }

    pub fn unsubscribed(&mut self, id: u16) {
        self.dropped.retain(|_| id != self.last_id + 1);
    }
}
