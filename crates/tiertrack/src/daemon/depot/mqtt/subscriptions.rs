//! The filters that the broker has been asked for: the depot's own, and those of the fleet's mappings.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use anyhow::ensure;
use rumqttc::{Packet, QoS, SubAck, Subscribe, SubscribeFilter, SubscribeReasonCode, Unsubscribe};
use tiertrack_mapping::without_overlap;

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
}

impl Subscriptions {
    pub fn new(own: Vec<String>, data: &Path) -> Subscriptions {
        let path = data.join("mqtt-filters");
        let read = |file: Vec<u8>| serde_json::from_slice(&file).ok();
        let mut saved: Vec<String> = fs::read(&path).ok().and_then(read).unwrap_or_default();
        saved.retain(|filter| rumqttc::valid_filter(filter) && !filter.contains(char::is_control));
        Subscriptions { own, vocabulary: None, asked: Vec::new(), last_id: 0, dropped: saved.clone(), path, saved }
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

    pub fn reconnected(&mut self) {
        self.vocabulary = None;
    }

    /// The requests that bring the broker into line with the mappings.
    pub fn update(&mut self, vocabulary: Arc<Vocabulary>) -> Vec<Packet> {
        if self.vocabulary.as_ref().is_some_and(|old| Arc::ptr_eq(old, &vocabulary)) {
            return Vec::new();
        }
        let wanted = without_overlap(self.own.iter().cloned().chain(vocabulary.mappings.filters()));
        if self.vocabulary.replace(vocabulary).is_some() && wanted == self.asked {
            return Vec::new();
        }
        self.dropped.append(&mut self.asked);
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
    pub fn granted(&self, reply: &SubAck) -> anyhow::Result<Vec<String>> {
        let mapped: Vec<_> = self.vocabulary.iter().flat_map(|it| it.mappings.filters()).collect();
        let mut refused = Vec::new();
        for (filter, code) in self.asked.iter().zip(&reply.return_codes).filter(|_| reply.pkid == self.last_id) {
            if *code != SubscribeReasonCode::Success(QoS::AtLeastOnce) {
                ensure!(mapped.contains(filter), "the broker does not grant {filter} at QoS 1");
                refused.extend((*code == SubscribeReasonCode::Failure).then(|| filter.clone()));
            }
        }
        Ok(refused)
    }

    pub fn unsubscribed(&mut self, id: u16) {
        self.dropped.retain(|_| id != self.last_id + 1);
    }
}
