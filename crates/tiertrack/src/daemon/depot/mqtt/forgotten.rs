//! The sensors and mappings that a restore of the roots has taken from the depot.
//!
//! A publisher cannot be refused, and a broker keeps nothing for a topic that nobody subscribes to. So until the fleet is applied
//! again those mappings stay, and those sensors' readings wait in the spool.
//!
//! It also remembers what earlier filters were for, since the broker may still have messages that they brought.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_mapping::{includes, joined};
use tiertrack_query::{Millis, Time, Version};

use crate::daemon::depot::task::Handle;
use crate::daemon::depot::vocabulary::Vocabulary;
use crate::files::{self, Readers};

/// What has not been applied again by then is taken to be meant to go.
const LONGEST_WAIT: Millis = 30 * 86_400_000;

/// The last fleet is in it too, since the note of the log may have gone on to a restored one just before a crash.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    restore_id: u64,
    fleet: Version,
    working: BTreeSet<String>,
    mappings: Vec<String>,
    waiting: BTreeSet<String>,
    former_mappings: Vec<String>,
    /// Those are of a later fleet than the restored one, so they know better what gateways send, and come first.
    are_former_newer: bool,
    /// The log time at which it gives up on those two.
    until: Time,
    /// Every filter that has been the depot's own, and every one that it has asked for.
    own_filters: BTreeSet<String>,
    filters: BTreeSet<String>,
}

impl Record {
    /// With no `old` record, it goes by the sensors that the log shows to have been forgotten.
    fn after(old: Option<&Record>, new: &Vocabulary, now: Time) -> Record {
        let (mut waiting, mut former_mappings, mut until) = (BTreeSet::new(), Vec::new(), now + LONGEST_WAIT);
        match old {
            None => waiting.clone_from(&new.forgotten),
            Some(old) if old.restore_id != new.restore_id => {
                waiting = &old.waiting | &old.working;
                former_mappings = [&old.former_mappings[..], &old.mappings].concat();
            }
            Some(old) if now > old.until => until = old.until,
            Some(old) => {
                (waiting, until) = (&old.waiting - &new.working, old.until);
                let is_applied = new.mapping_texts != old.mappings || new.fleet != old.fleet && waiting.is_empty();
                former_mappings = if is_applied { Vec::new() } else { old.former_mappings.clone() };
            }
        }
        waiting.retain(|name| !new.working.contains(name));
        let mut seen = BTreeSet::new();
        former_mappings.retain(|text| seen.insert(text.clone()));
        if former_mappings.iter().all(|text| new.mapping_texts.contains(text)) {
            former_mappings.clear();
        }
        let are_former_newer =
            !former_mappings.is_empty() && old.is_some_and(|old| old.are_former_newer || new.fleet < old.fleet);
        let (working, mappings) = (new.working.clone(), new.mapping_texts.clone());
        let (own_filters, filters) = old.map(|old| (old.own_filters.clone(), old.filters.clone())).unwrap_or_default();
        let Vocabulary { restore_id, fleet, .. } = *new;
        Record {
            restore_id,
            fleet,
            working,
            mappings,
            waiting,
            former_mappings,
            are_former_newer,
            until,
            own_filters,
            filters,
        }
    }

    fn all_mappings(&self) -> Vec<String> {
        match self.are_former_newer {
            true => [&self.former_mappings[..], &self.mappings].concat(),
            false => [&self.mappings[..], &self.former_mappings].concat(),
        }
    }

    fn has_expired(&self, now: Time) -> bool {
        now > self.until && !(self.waiting.is_empty() && self.former_mappings.is_empty())
    }
}

pub struct Forgotten {
    path: PathBuf,
    own_filters: Vec<String>,
    record: Option<Record>,
    is_saved: bool,
    /// The depot's own vocabulary, and the one for MQTT that was made from it.
    vocabularies: (Arc<Vocabulary>, Arc<Vocabulary>),
}

impl Forgotten {
    pub fn open(own_filters: Vec<String>, data: &Path) -> Forgotten {
        let path = data.join("mqtt-fleet");
        let record = fs::read(&path).ok().and_then(|file| {
            let (json, checksum) = file.split_last_chunk()?;
            serde_json::from_slice(json).ok().filter(|_| crc32fast::hash(json).to_le_bytes() == *checksum)
        });
        Forgotten { path, own_filters, record, is_saved: true, vocabularies: Default::default() }
    }

    /// Whether a filter has brought this topic only for a mapping's sake.
    pub fn was_for_a_mapping(&self, topic: &str) -> bool {
        let brings_it = |filters: &BTreeSet<String>| filters.iter().any(|filter| includes(filter, topic));
        self.record.as_ref().is_some_and(|record| !brings_it(&record.own_filters) && brings_it(&record.filters))
    }

    /// Catches up with the depot's config, and returns what to read messages with.
    pub async fn vocabulary(&mut self, task: &Handle) -> Arc<Vocabulary> {
        let (own, now, was_saved) = (task.vocabulary(), task.log_time(), self.is_saved);
        if !Arc::ptr_eq(&own, &self.vocabularies.0) || self.record.as_ref().is_some_and(|it| it.has_expired(now)) {
            let mut record = Record::after(self.record.as_ref(), &own, now);
            let wider = own.for_mqtt(&record.waiting, &record.all_mappings());
            record.own_filters.extend(self.own_filters.clone());
            record.filters.extend(joined(self.own_filters.iter().cloned().chain(wider.mappings.filters())));
            self.is_saved &= self.record.as_ref() == Some(&record);
            (self.record, self.vocabularies) = (Some(record), (own, wider.into()));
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
        self.vocabularies.1.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next(old: &Record, (restore_id, fleet): (u64, Version), sensors: &str, mappings: &str, now: Time) -> Record {
        let words = |text: &str| Vec::from_iter(text.split_whitespace().map(String::from));
        let (working, mapping_texts) = (words(sensors).into_iter().collect(), words(mappings));
        Record::after(Some(old), &Vocabulary { restore_id, fleet, working, mapping_texts, ..Default::default() }, now)
    }

    fn kept(record: &Record) -> String {
        Vec::from_iter(record.waiting.iter().chain(&record.former_mappings).cloned()).join(" ")
    }

    #[test]
    fn only_what_a_restore_took_away_is_kept_and_only_until_it_is_back_or_a_month_has_passed() {
        let first = next(&Record::default(), (1, 1), "a b c retired", "m n dropped", 0);
        let last = next(&first, (1, 2), "a b c", "m n", 0);
        assert_eq!(kept(&last), "");
        let restored = next(&next(&last, (2, 0), "a", "m", 0), (3, 0), "a", "m", 0);
        assert_eq!(kept(&restored), "b c m n");
        assert_eq!(kept(&next(&restored, (3, 1), "a b", "m", 0)), "c m n");
        assert_eq!(kept(&next(&restored, (3, 1), "a b", "m other", 0)), "c");
        assert_eq!(kept(&next(&restored, (3, 1), "a b c", "m", 0)), "");
        assert_eq!(kept(&next(&restored, (3, 0), "a", "m", LONGEST_WAIT + 1)), "");
    }

    #[test]
    fn the_mappings_of_the_later_fleet_come_first() {
        let last = next(&Record::default(), (0, 5), "a", "known", 0);
        let restored = next(&last, (1, 4), "a", "older", 0);
        assert_eq!(next(&restored, (2, 4), "a", "older", 0).all_mappings()[0], "known");
        assert_eq!(next(&last, (1, 6), "a", "newer", 0).all_mappings()[0], "newer");
    }
}
