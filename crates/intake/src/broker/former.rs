//! The filters that the depot has had, since the broker may still have messages that were meant for them, and whether it has left for good.

use std::collections::BTreeSet;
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
    /// The depot is retired, and has taken all that was published before it heard.
    #[serde(default)]
    has_left: bool,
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
    /// When this process learnt that the depot is retired.
    closed_at: Option<Time>,
    /// What it has caught up with.
    vocabulary: Arc<Vocabulary>,
}

impl Former {
    pub fn open(files: &dyn Files) -> io::Result<Former> {
        let record = read(files)?.unwrap_or_default();
        Ok(Former { record, is_saved: true, closed_at: None, vocabulary: Default::default() })
    }

    /// Whether a filter has brought this topic only for a mapping's sake.
    pub fn was_for_a_mapping(&self, topic: &str) -> bool {
        let brings_it = |filters: &BTreeSet<String>| filters.iter().any(|filter| includes(filter, topic));
        !brings_it(&self.record.own_filters) && brings_it(&self.record.filters)
    }

    /// Remembers a filter that no mapping calls for by itself.
    pub fn note_filter(&mut self, filter: &str) {
        self.is_saved &= !self.record.filters.insert(filter.to_owned());
    }

    pub fn has_left(&self) -> bool {
        self.record.has_left
    }

    /// A retired depot leaves once it has caught up past this time.
    pub fn leaves_after(&self) -> Option<Time> {
        self.closed_at.filter(|_| !self.record.has_left)
    }

    pub fn note_caught_up(&mut self, to: Time) {
        if self.leaves_after().is_some_and(|time| time < to) {
            (self.record.has_left, self.is_saved) = (true, false);
        }
    }

    /// Catches up with the depot's config.
    pub fn follow(&mut self, vocabulary: &Arc<Vocabulary>, own_filters: &[String], now: Time) {
        if !Arc::ptr_eq(vocabulary, &self.vocabulary) {
            let mut record = self.record.clone();
            record.has_left &= vocabulary.is_closed;
            self.closed_at = vocabulary.is_closed.then(|| self.closed_at.unwrap_or(now));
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
