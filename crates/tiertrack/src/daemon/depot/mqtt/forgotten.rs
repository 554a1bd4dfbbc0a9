//! The sensors and mappings that a restore of the roots has taken from the depot.
//!
//! A publisher cannot be refused, and a broker keeps nothing for a topic that nobody subscribes to. So until the fleet is applied
//! again those mappings stay, and those sensors' readings wait in the spool.
//!
//! A sensor that the restore has given back may be waiting like that at the depot that it had moved to, and both may hear one
//! broker. So its readings wait here too. The next fleet has it at one depot at most, and the other then gives them up.
//!
//! It also remembers what earlier filters were for, since the broker may still have messages that they brought. For the same
//! reason it remembers when each retired sensor left.

use std::collections::{BTreeMap, BTreeSet};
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

/// Where a fleet stands among those of all the roots that the depot has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Age {
    applied_at: Option<Time>,
    version: Version,
}

impl Age {
    fn of(vocabulary: &Vocabulary) -> Age {
        Age { applied_at: vocabulary.applied.map(|it| it.time), version: vocabulary.fleet }
    }

    fn is_before(self, other: Age) -> bool {
        self.applied_at.zip(other.applied_at).map_or(self.version < other.version, |(own, other)| own < other)
    }
}

/// The last fleet is in it too, since the note of the log may have gone on to a restored one just before a crash.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    restore_id: u64,
    fleet: Version,
    working: BTreeSet<String>,
    mappings: Vec<String>,
    /// Of the fleet that was applied last, as far as the depot knows. A restore leaves it alone.
    latest: Age,
    /// The sensors that a restore has taken from the depot.
    waiting: BTreeSet<String>,
    /// Those that it has given back, though the latest fleet does not have them here.
    returned: BTreeSet<String>,
    /// Every sensor that has worked here.
    known: BTreeSet<String>,
    former_mappings: Vec<String>,
    /// Those are of a later fleet than the restored one, so they know better what gateways send, and come first.
    are_former_newer: bool,
    /// The checksums of the mappings that it has given up, and that no fleet has been applied with since.
    #[serde(default)]
    dropped_mappings: BTreeSet<u32>,
    /// The log time at which it gives up on all that it has kept.
    until: Time,
    /// Every filter that has been the depot's own, and every one that it has asked for.
    own_filters: BTreeSet<String>,
    filters: BTreeSet<String>,
    /// Each retired sensor's last number, and when the depot heard that it had left. That is `Time::MAX` until the broker's queue
    /// has been taken, since a reading in it may have no time.
    #[serde(default)]
    departures: BTreeMap<String, (usize, Time)>,
}

impl Record {
    /// With no `old` record, it goes by the sensors that the log shows to have been forgotten.
    fn after(old: Option<&Record>, new: &Vocabulary, now: Time) -> Record {
        let mut record = Record {
            restore_id: new.restore_id,
            fleet: new.fleet,
            working: new.working.clone(),
            mappings: new.mapping_texts.clone(),
            known: old.map_or_else(|| new.working.clone(), |old| &old.known | &new.working),
            latest: Age::of(new),
            until: now + LONGEST_WAIT,
            ..Record::default()
        };
        let (mut is_applied, mut is_older) = (new.is_given() && new.fleet > 0, false);
        match old {
            None => record.waiting.clone_from(&new.forgotten),
            Some(old) if old.restore_id != new.restore_id => {
                let own = &old.waiting | &(&old.working - &old.returned);
                let mut returned = &new.working - &own;
                if new.is_given() && new.fleet == 0 {
                    // Roots that are founded anew may be given any folder. It is an old one if it undoes a change of sensors or mappings.
                    returned = &returned & &old.known;
                    is_older = !(returned.is_empty() && own.is_subset(&new.working))
                        || new.mapping_texts.iter().any(|text| old.dropped_mappings.contains(&checksum(text)));
                } else {
                    is_older = !is_applied && record.latest.is_before(old.latest);
                }
                // A fleet that is known to be no older than any that it had is as good as one that has just been applied.
                // That is never known of a first fleet, whose time is that of the founding.
                is_applied |= !is_older && new.fleet > 0 && new.applied.is_some() && old.latest.applied_at.is_some();
                record.returned = if is_older { returned } else { BTreeSet::new() };
                (record.waiting, record.former_mappings) = (own, old.all_mappings());
            }
            Some(old) if now > old.until => record.until = old.until,
            Some(old) => {
                is_applied |= new.fleet != old.fleet;
                is_older = !is_applied && old.are_former_newer;
                (record.waiting, record.until) = (old.waiting.clone(), old.until);
                record.returned = if is_applied { BTreeSet::new() } else { old.returned.clone() };
                record.former_mappings =
                    if new.mapping_texts == old.mappings { old.former_mappings.clone() } else { Vec::new() };
            }
        }
        record.waiting.retain(|name| !(new.working.contains(name) || is_applied && new.moved.contains(name)));
        let (former, mut seen) = (&mut record.former_mappings, BTreeSet::new());
        former.retain(|text| seen.insert(text.clone()));
        if is_applied && record.waiting.is_empty() || former.iter().all(|text| new.mapping_texts.contains(text)) {
            former.clear();
        }
        record.are_former_newer = is_older;
        if let Some(old) = old {
            record.latest = if is_older { old.latest } else { record.latest };
            (record.own_filters, record.filters) = (old.own_filters.clone(), old.filters.clone());
            record.dropped_mappings.clone_from(&old.dropped_mappings);
            let kept = record.all_mappings();
            record
                .dropped_mappings
                .extend(old.all_mappings().iter().filter(|it| !kept.contains(it)).map(|it| checksum(it)));
            for text in new.mapping_texts.iter().filter(|_| is_applied) {
                record.dropped_mappings.remove(&checksum(text));
            }
        }
        record
    }

    /// `present` is the depot's date, or `Time::MAX` while the broker may have a queue.
    fn note_departures(&mut self, old: Option<&Record>, retired: &BTreeMap<String, usize>, present: Time) {
        for (name, &no) in retired {
            let known = old.and_then(|old| old.departures.get(name)).filter(|it| it.0 == no && it.1 < Time::MAX);
            self.departures.insert(name.clone(), known.copied().unwrap_or((no, present)));
        }
    }

    fn left_at(&self) -> BTreeMap<String, Time> {
        self.departures.iter().map(|(name, &(_, time))| (name.clone(), time)).collect()
    }

    fn all_mappings(&self) -> Vec<String> {
        match self.are_former_newer {
            true => [&self.former_mappings[..], &self.mappings].concat(),
            false => [&self.mappings[..], &self.former_mappings].concat(),
        }
    }

    fn has_expired(&self, now: Time) -> bool {
        now > self.until && !(self.waiting.is_empty() && self.returned.is_empty() && self.former_mappings.is_empty())
    }
}

fn checksum(mapping: &str) -> u32 {
    crc32fast::hash(mapping.as_bytes())
}

pub struct Forgotten {
    path: PathBuf,
    own_filters: Vec<String>,
    record: Option<Record>,
    is_saved: bool,
    may_have_queue: bool,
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
        Forgotten { path, own_filters, record, is_saved: true, may_have_queue: true, vocabularies: Default::default() }
    }

    /// Whether a filter has brought this topic only for a mapping's sake.
    pub fn was_for_a_mapping(&self, topic: &str) -> bool {
        let brings_it = |filters: &BTreeSet<String>| filters.iter().any(|filter| includes(filter, topic));
        self.record.as_ref().is_some_and(|record| !brings_it(&record.own_filters) && brings_it(&record.filters))
    }

    /// Remembers a filter that no mapping calls for by itself. [`Forgotten::vocabulary`] saves it.
    pub fn note_filter(&mut self, filter: &str) {
        self.is_saved &= !self.record.as_mut().is_some_and(|record| record.filters.insert(filter.to_owned()));
    }

    /// Says whether the broker may still have messages that it kept while the depot was away.
    pub fn set_queue(&mut self, may_have_queue: bool) {
        if std::mem::replace(&mut self.may_have_queue, may_have_queue) && !may_have_queue {
            let is_undecided = |record: &Record| record.departures.values().any(|it| it.1 == Time::MAX);
            if self.record.as_ref().is_some_and(is_undecided) {
                self.vocabularies.0 = Arc::default();
            }
        }
    }

    /// Catches up with the depot's config, and returns what to read messages with.
    pub async fn vocabulary(&mut self, task: &Handle) -> Arc<Vocabulary> {
        let (own, now, was_saved) = (task.vocabulary(), task.log_time(), self.is_saved);
        if !Arc::ptr_eq(&own, &self.vocabularies.0) || self.record.as_ref().is_some_and(|it| it.has_expired(now)) {
            let mut record = Record::after(self.record.as_ref(), &own, now);
            let present = if self.may_have_queue { Time::MAX } else { task.date() };
            record.note_departures(self.record.as_ref(), &own.retired, present);
            let wider = own.for_mqtt(&(&record.waiting | &record.returned), &record.all_mappings(), record.left_at());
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
    use tiertrack_query::Applied;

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

    /// A fleet with this version, that was applied at this time by the roots with the id `by`.
    fn applied(
        (restore_id, fleet): (u64, Version),
        (by, time): (u64, Time),
        sensors: &str,
        mapping: &str,
    ) -> Vocabulary {
        let (working, applied) =
            (sensors.split_whitespace().map(String::from).collect(), Some(Applied { restore_id: by, time }));
        Vocabulary { restore_id, fleet, applied, working, mapping_texts: vec![mapping.into()], ..Default::default() }
    }

    fn after_all(fleets: &[&Vocabulary]) -> Record {
        fleets.iter().fold(None, |old, new| Some(Record::after(old.as_ref(), new, 0))).unwrap()
    }

    #[test]
    fn which_fleet_is_later_goes_by_when_it_was_applied_and_not_by_its_version() {
        let (own, backup) = (applied((1, 5), (1, 50), "a b", "own"), applied((2, 2), (1, 20), "a", "backup"));
        assert_eq!(after_all(&[&own, &backup, &backup]).all_mappings(), ["own", "backup"]);
        // The clock has been put back since, and `b` still waits.
        assert_eq!(after_all(&[&own, &applied((2, 3), (2, 21), "a", "new")]).all_mappings(), ["new", "own"]);
        assert_eq!(after_all(&[&own, &backup, &applied((2, 3), (2, 60), "a", "backup")]).all_mappings()[0], "backup");
        // It was applied, backed up and restored while the depot was away.
        let again = applied((3, 3), (2, 60), "a b", "new");
        assert_eq!(after_all(&[&own, &again]).all_mappings(), ["new"]);
        assert_eq!(after_all(&[&own, &backup, &again]).all_mappings(), ["new"]);
        // A backup from before the first restore has the higher version.
        assert_eq!(after_all(&[&own, &again, &applied((4, 5), (1, 50), "a b", "own")]).all_mappings(), ["new", "own"]);
    }

    #[test]
    fn a_sensor_that_a_restore_gives_back_waits_until_a_fleet_is_applied_or_a_month_has_passed() {
        let (own, backup) = (applied((1, 5), (1, 50), "a", "m"), applied((2, 2), (1, 20), "a gone", "m"));
        let twice = after_all(&[&own, &backup, &backup, &applied((3, 2), (1, 20), "a gone", "m")]);
        assert_eq!(Vec::from_iter(&twice.returned), ["gone"]);
        let last = applied((3, 2), (1, 20), "a gone", "m");
        assert!(twice.has_expired(LONGEST_WAIT + 1));
        assert!(Record::after(Some(&twice), &last, LONGEST_WAIT + 1).returned.is_empty());
        for next in [applied((2, 3), (2, 60), "a gone", "m"), applied((3, 5), (1, 50), "a", "m")] {
            let record = after_all(&[&own, &backup, &next]);
            assert!(record.returned.is_empty() && record.waiting.is_empty(), "{record:?}");
        }
        assert!(after_all(&[&own, &applied((2, 6), (1, 60), "a added", "m")]).returned.is_empty());
    }

    #[test]
    fn the_fleet_of_roots_that_are_founded_anew_is_the_latest_unless_it_undoes_a_change_of_sensors() {
        let (first, own) = (applied((1, 0), (1, 10), "a gone", "first"), applied((1, 5), (1, 50), "a b", "own"));
        let anew = |sensors| after_all(&[&first, &own, &applied((2, 0), (2, 60), sensors, "given")]);
        assert_eq!(anew("a b added").all_mappings(), ["given", "own"]);
        assert!(anew("a b added").returned.is_empty());
        assert_eq!(anew("a").all_mappings(), ["own", "given"]);
        assert_eq!(Vec::from_iter(anew("a b gone added").returned), ["gone"]);
    }

    #[test]
    fn roots_that_are_founded_anew_take_no_mapping_away_until_a_fleet_is_applied() {
        let (first, own) = (applied((1, 0), (1, 10), "a", "first"), applied((1, 5), (1, 50), "a", "own"));
        let [old, again] = [2, 3].map(|id| applied((id, 0), (id, 60), "a", "first"));
        assert_eq!(after_all(&[&first, &own, &old, &old, &again]).all_mappings()[..2], ["own", "first"]);
        assert_eq!(after_all(&[&first, &own, &old, &applied((2, 1), (2, 70), "a", "first")]).all_mappings(), ["first"]);
        assert_eq!(after_all(&[&first, &own, &applied((2, 0), (2, 60), "a", "own")]).all_mappings(), ["own"]);
        // The depot never had that folder's mapping, and those roots are then restored.
        let restored = after_all(&[&own, &old, &applied((3, 0), (2, 60), "a", "first")]);
        assert!(!restored.are_former_newer && restored.former_mappings.contains(&"own".into()));
    }

    #[test]
    fn a_retired_sensors_readings_are_meant_for_the_depot_only_until_it_has_heard_and_has_taken_the_queue() {
        let mut record = Record::default();
        let mut meant_after = |no, present| {
            record.note_departures(Some(&record.clone()), &[("gone".to_owned(), no)].into(), present);
            let vocabulary = Vocabulary::default().for_mqtt(&BTreeSet::new(), &[], record.left_at());
            assert!(!vocabulary.is_meant("battery", Some(0)));
            [Some(50), Some(51), None].map(|time| vocabulary.is_meant("gone", time))
        };
        assert_eq!(meant_after(0, Time::MAX), [true; 3]);
        for present in [50, 90, Time::MAX] {
            assert_eq!(meant_after(0, present), [true, false, false]);
        }
        // It has come back and left again.
        assert_eq!(meant_after(1, 90), [true, true, false]);
    }

    #[test]
    fn the_mappings_of_the_later_fleet_come_first() {
        let last = next(&Record::default(), (0, 5), "a", "known", 0);
        let restored = next(&last, (1, 4), "a", "older", 0);
        assert_eq!(next(&restored, (2, 4), "a", "older", 0).all_mappings()[0], "known");
        assert_eq!(next(&last, (1, 6), "a", "newer", 0).all_mappings()[0], "newer");
    }
}
