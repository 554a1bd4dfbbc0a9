//! The filters and the sensors that the depot has had, since the broker may still have messages that were meant for them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_intake::vocabulary::Vocabulary;
use tiertrack_mapping::{includes, joined};
use tiertrack_query::Time;

use crate::daemon::depot::strangers::Stranger;
use crate::daemon::depot::task::Handle;
use crate::files::{self, Readers};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    /// Every filter that has been the depot's own, and every one that it has asked for.
    own_filters: BTreeSet<String>,
    filters: BTreeSet<String>,
    /// Each retired sensor's last number, and when the depot heard that it had left. That is `Time::MAX` until the broker's queue
    /// has been taken, since a reading in it may have no time.
    #[serde(default)]
    departures: BTreeMap<String, (usize, Time)>,
    /// See [`tiertrack_depot::Depot::note_undated`].
    #[serde(default)]
    undated_since: BTreeMap<String, Time>,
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

pub struct Former {
    path: PathBuf,
    own_filters: Vec<String>,
    record: Record,
    is_saved: bool,
    /// The changes to `undated_since` that the depot has yet to be told of.
    untold: Vec<(String, Option<Time>)>,
    may_have_queue: bool,
    /// What it has caught up with.
    vocabulary: Arc<Vocabulary>,
}

impl Former {
    pub fn open(own_filters: Vec<String>, data: &Path) -> Former {
        let path = data.join("mqtt-fleet");
        let record: Option<Record> = crate::unreadable::read(&path).ok().and_then(|file| {
            let (json, checksum) = file.split_last_chunk()?;
            serde_json::from_slice(json).ok().filter(|_| crc32fast::hash(json).to_le_bytes() == *checksum)
        });
        let record = record.unwrap_or_default();
        Former {
            path,
            own_filters,
            untold: record.undated_since.iter().map(|(name, &time)| (name.clone(), Some(time))).collect(),
            record,
            is_saved: true,
            may_have_queue: true,
            vocabulary: Default::default(),
        }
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

    /// Remembers which sensors' messages have no times. [`Former::vocabulary`] saves that, and tells the depot.
    pub fn note_datings(&mut self, readings: &[Stranger]) {
        for reading in readings.iter().filter(|it| self.vocabulary.is_or_was_sensor(&it.sensor)) {
            let (known, name) = (&mut self.record.undated_since, &reading.sensor);
            if known.contains_key(name) != reading.is_undated() {
                let since = known.remove(name).is_none().then_some(reading.time);
                known.extend(since.map(|time| (name.clone(), time)));
                self.untold.push((name.clone(), since));
                self.is_saved = false;
            }
        }
    }

    /// Whether such a sensor is to leave at a time that has yet to come.
    pub fn awaits_a_move(&self, now: Time) -> bool {
        self.vocabulary.moved_at.iter().any(|(name, &at)| now <= at && self.record.undated_since.contains_key(name))
    }

    /// Remembers a filter that no mapping calls for by itself. [`Former::vocabulary`] saves it.
    pub fn note_filter(&mut self, filter: &str) {
        self.is_saved &= !self.record.filters.insert(filter.to_owned());
    }

    /// Says whether the broker may still have messages that it kept while the depot was away.
    pub fn set_queue(&mut self, may_have_queue: bool) {
        if std::mem::replace(&mut self.may_have_queue, may_have_queue) && !may_have_queue {
            self.vocabulary = Arc::default();
        }
    }

    /// Catches up with the depot's config, and returns what to read messages with.
    pub async fn vocabulary(&mut self, task: &Handle) -> Arc<Vocabulary> {
        let (vocabulary, was_saved) = (task.vocabulary(), self.is_saved);
        if !Arc::ptr_eq(&vocabulary, &self.vocabulary) {
            let mut record = self.record.clone();
            record.note_departures(&vocabulary.retired, if self.may_have_queue { Time::MAX } else { task.date() });
            record.own_filters.extend(self.own_filters.clone());
            record.filters.extend(joined(self.own_filters.iter().cloned().chain(vocabulary.mappings.filters())));
            self.is_saved &= self.record == record;
            (self.record, self.vocabulary) = (record, vocabulary);
        }
        if !self.untold.is_empty() {
            task.note_undated(std::mem::take(&mut self.untold)).await;
        }
        if !self.is_saved {
            let (path, mut file) = (self.path.clone(), serde_json::json!(self.record).to_string().into_bytes());
            file.extend(crc32fast::hash(&file).to_le_bytes());
            match task.background.run(move || files::replace(&path, file, Readers::Everyone)).await {
                Ok(()) => self.is_saved = true,
                Err(error) if was_saved => tracing::warn!("MQTT: cannot save the list of sensors: {error}"),
                Err(_) => {}
            }
        }
        self.vocabulary.clone()
    }
}
