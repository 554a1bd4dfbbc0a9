//! The filters and the sensors that the depot has had, since the broker may still have messages that were meant for them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_mapping::{includes, joined};
use tiertrack_query::Time;

use crate::Files;
use crate::vocabulary::Vocabulary;

pub const FILE: &str = "mqtt-fleet";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    /// Every filter that has been the depot's own, and every one that it has asked for.
    own_filters: BTreeSet<String>,
    filters: BTreeSet<String>,
    /// Each retired sensor's last number, and when the depot heard that it had left. That is `Time::MAX` until the broker's queue
    /// has been taken, since a reading in it may have no time.
    #[serde(default)]
    departures: BTreeMap<String, (usize, Time)>,
}

impl Record {
    /// `present` is the depot's date, or `Time::MAX` while the broker may have a queue.
    fn note_departures(&mut self, retired: &BTreeMap<String, usize>, present: Time) {
        let old = std::mem::take(&mut self.departures);
        for (name, &no) in retired {
            let known = old.get(name).filter(|it| it.0 == no && it.1 < Time::MAX);
            self.departures.insert(name.clone(), known.copied().unwrap_or((no, present)));
        }
    }
}

/// The file's JSON, if its checksum is right.
pub fn read<T: serde::de::DeserializeOwned>(files: &dyn Files) -> io::Result<Option<T>> {
    Ok(files.read(FILE)?.and_then(|file| {
        let (json, checksum) = file.split_last_chunk()?;
        serde_json::from_slice(json).ok().filter(|_| crc32fast::hash(json).to_le_bytes() == *checksum)
    }))
}

pub struct Former {
    record: Record,
    pub is_saved: bool,
    may_have_queue: bool,
    /// What it has caught up with.
    vocabulary: Arc<Vocabulary>,
}

impl Former {
    pub fn open(files: &dyn Files) -> io::Result<Former> {
        let record = read(files)?.unwrap_or_default();
        Ok(Former { record, is_saved: true, may_have_queue: true, vocabulary: Default::default() })
    }

    /// Whether a filter has brought this topic only for a mapping's sake.
    pub fn was_for_a_mapping(&self, topic: &str) -> bool {
        let brings_it = |filters: &BTreeSet<String>| filters.iter().any(|filter| includes(filter, topic));
        !brings_it(&self.record.own_filters) && brings_it(&self.record.filters)
    }

    /// A broker that is shared goes on sending a moved sensor's readings, and a device goes on sending a field that has been retired.
    /// Those are no errors. But one that had been waiting for this depot must count, be passed on or be rejected.
    pub fn is_meant(&self, name: &str, time: Time) -> bool {
        let heard_at = self.record.departures.get(name).map(|it| it.1);
        self.vocabulary.is_sensor(name) || Some(time) <= heard_at.max(self.vocabulary.moved_at.get(name).copied())
    }

    /// Remembers a filter that no mapping calls for by itself.
    pub fn note_filter(&mut self, filter: &str) {
        self.is_saved &= !self.record.filters.insert(filter.to_owned());
    }

    /// Says whether the broker may still have messages that it kept while the depot was away.
    pub fn set_queue(&mut self, may_have_queue: bool) {
        if std::mem::replace(&mut self.may_have_queue, may_have_queue) && !may_have_queue {
            self.vocabulary = Arc::default();
        }
    }

    /// Catches up with the depot's config.
    pub fn follow(&mut self, vocabulary: &Arc<Vocabulary>, own_filters: &[String], now: Time) {
        if !Arc::ptr_eq(vocabulary, &self.vocabulary) {
            let mut record = self.record.clone();
            record.note_departures(&vocabulary.retired, if self.may_have_queue { Time::MAX } else { now });
            record.own_filters.extend(own_filters.iter().cloned());
            record.filters.extend(joined(own_filters.iter().cloned().chain(vocabulary.mappings.filters())));
            self.is_saved &= self.record == record;
            (self.record, self.vocabulary) = (record, vocabulary.clone());
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut file = serde_json::json!(self.record).to_string().into_bytes();
        file.extend(crc32fast::hash(&file).to_le_bytes());
        file
    }
}
