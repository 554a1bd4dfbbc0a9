//! Dates a changed value that comes under the time of its sensor's last message, as Zigbee2MQTT's can.
//!
//! In the log the first value for a time stands. So the changed one is moved to a millisecond after the sensor's newest, and that
//! goes on disk first. It is how the depot later knows which message its newest reading came in, and that the same one, sent
//! again, is a duplicate.
//!
//! Open, shut and open under one time are three readings, so the first of them looks like a change if it is sent again. A broker
//! marks its repeats, and those come here with their times already fixed.
//!
//! A log that has come from another disk comes without these notes. In it, readings that follow a message's time with no millisecond between
//! are taken for changes under that time.

use std::collections::HashMap;
use std::io;
use std::ops::RangeInclusive;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tiertrack_depot::Incoming;
use tiertrack_intake::parse::{Batch, Dating};
use tiertrack_query::Time;

use super::side_file::SideFile;

/// For each sensor. An older one that is sent again is rejected, since its time has another value.
const MOST_KEPT: usize = 16;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Change {
    stated: Time,
    dated: Time,
    value: i64,
}

/// What the depot has of a sensor.
pub trait Known {
    /// The time and value of its newest reading in the log, or of the last that is pending under the time `stated`.
    fn newest(&mut self, sensor: &str, stated: Time) -> io::Result<Option<(Time, i64)>>;

    /// Whether it has a reading at this time that another disk logged.
    fn is_inherited(&self, sensor: &str, time: Time) -> io::Result<bool>;
}

pub struct Changes {
    file: SideFile,
    /// By sensor, oldest first.
    latest: HashMap<String, Vec<Change>>,
}

impl Changes {
    pub fn open(data: &Path) -> Changes {
        let mut latest = HashMap::new();
        Changes {
            file: SideFile::open(data.join("changed-values"), |_, (name, it)| _ = latest.insert(name, it)),
            latest,
        }
    }

    /// Fixes the times of the batch's changed values. Intake will reject any that is past the `horizon`.
    pub fn date(&mut self, batch: &mut Batch, horizon: Time, log: &mut impl Known) -> io::Result<()> {
        let (mut newests, mut updated, mut moves) = (HashMap::new(), HashMap::<&str, Vec<Change>>::new(), Vec::new());
        let mut first_dates = HashMap::new();
        let repeatable = batch.movable().filter(|(index, _)| batch.dating(*index) == Dating::Repeatable);
        for (index, reading) in repeatable.filter(|(_, it)| it.time <= horizon) {
            let Incoming { sensor, time: stated, value } = reading;
            let newest: &mut Option<_> = newests.entry(sensor).or_default();
            *newest = log.newest(sensor, stated)?.max(*newest);
            if let Some((dated, value)) = newest.filter(|it| stated < it.0)
                && updated
                    .get(sensor)
                    .or(self.latest.get(sensor))
                    .is_none_or(|all| all.iter().all(|it| it.dated != dated))
                && is_all_inherited(log, sensor, stated..=dated)?
            {
                updated.insert(sensor, vec![Change { stated, dated, value }]);
            }
            let known = updated.get(sensor).or(self.latest.get(sensor)).map_or(&[][..], Vec::as_slice);
            let dated = newest.filter(|_| !batch.is_fixed(index)).map_or(stated, |it| time_for(reading, it, known));
            let change = Change { stated, dated, value };
            if newest.is_none_or(|(time, _)| time < dated) {
                *newest = Some((dated, value));
                let first = *first_dates.entry(sensor).or_insert(dated);
                if dated != stated && !known.contains(&change) {
                    // One that was dated as late was never logged.
                    let earlier = Vec::from_iter(known.iter().copied().filter(|it| it.dated < dated));
                    // This batch may never be, so its changes must not push out those of the log's newest.
                    let logged = earlier.partition_point(|it| it.dated < first);
                    updated.insert(sensor, [&earlier[logged.saturating_sub(MOST_KEPT - 1)..], &[change]].concat());
                }
            }
            moves.extend((dated != stated).then_some((index, dated)));
        }
        if !updated.is_empty() {
            let updated = Vec::from_iter(updated.into_iter().map(|(name, changes)| (name.to_owned(), changes)));
            self.file.append(&updated)?;
            self.latest.extend(updated);
            self.file.compact(self.latest.iter());
        }
        moves.into_iter().for_each(|(index, time)| batch.fix_date(index, time));
        Ok(())
    }
}

fn is_all_inherited(log: &impl Known, sensor: &str, times: RangeInclusive<Time>) -> io::Result<bool> {
    times.map(|time| log.is_inherited(sensor, time)).find(|it| !matches!(it, Ok(true))).unwrap_or(Ok(true))
}

fn time_for(Incoming { time: stated, value, .. }: Incoming, newest: (Time, i64), known: &[Change]) -> Time {
    let last_stated = known.iter().find(|it| (it.dated, it.value) == newest).map_or(newest.0, |it| it.stated);
    if stated < last_stated {
        known.iter().rfind(|it| (it.stated, it.value) == (stated, value)).map_or(stated, |it| it.dated)
    } else if stated == last_stated && value == newest.1 {
        newest.0
    } else {
        // A new message's own time may have gone to a changed value.
        stated.max(newest.0 + 1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tiertrack_mapping::{Mappings, parse_file};

    use super::*;
    use tiertrack_intake::parse;

    impl Known for BTreeMap<Time, i64> {
        fn newest(&mut self, _: &str, _: Time) -> io::Result<Option<(Time, i64)>> {
            Ok(self.last_key_value().map(|(&time, &value)| (time, value)))
        }

        fn is_inherited(&self, _: &str, _: Time) -> io::Result<bool> {
            Ok(false)
        }
    }

    /// Logs each group of times and values as one batch, with a restart before it. A group that `fails` is dated and not logged.
    fn logged(groups: &[&[(Time, i64)]], fails: Option<usize>) -> Vec<(Time, i64)> {
        let file = parse_file("z = { preset = 'zigbee2mqtt', webhook = true }", &|_| true).unwrap();
        let (mappings, dir) = (Mappings::load([&*file[0].text]).0, tempfile::tempdir().unwrap());
        let (start, mut log) = (1_700_000_000_000, BTreeMap::new());
        for (number, group) in groups.iter().enumerate() {
            let item = |(time, value): &(Time, i64)| serde_json::json!({"device": "d", "last_seen": start + time, "open": value});
            let (body, mapping) =
                (serde_json::to_vec(&Vec::from_iter(group.iter().map(item))).unwrap(), mappings.webhook("z"));
            let source = (mapping.unwrap(), &Default::default());
            let mut batch =
                parse::mapped(source, &body, start, &Default::default(), &|name, _| name == "d/open").unwrap();
            Changes::open(dir.path()).date(&mut batch, start + 60_000, &mut log).unwrap();
            for Incoming { time, value, .. } in batch.iter().flatten().filter(|_| fails != Some(number)) {
                assert_eq!(*log.entry(time).or_insert(value), value, "a conflict in group {number}");
            }
        }
        log.into_iter().map(|(time, value)| (time - start, value / 1000)).collect()
    }

    #[test]
    fn each_change_counts_once_however_the_messages_are_grouped() {
        let sent = [(0, 1), (0, 0), (0, 0), (0, 1), (1, 0), (1, 0), (900, 1), (0, 0), (1, 0), (900, 0)];
        let expected = [(0, 1), (1, 0), (2, 1), (3, 0), (900, 1), (901, 0)];
        for size in 1..=sent.len() {
            assert_eq!(logged(&Vec::from_iter(sent.chunks(size)), None), expected, "{size}");
        }
    }

    #[test]
    fn a_long_batch_that_was_dated_and_never_logged_counts_in_full_when_it_comes_again() {
        let sent = Vec::from_iter((0..90).map(|no| (no / 3 * 10, no % 2)));
        let expected = Vec::from_iter((0..90).map(|no| (no / 3 * 10 + no % 3, no % 2)));
        assert_eq!(logged(&[&sent[..2], &sent[2..], &sent[2..]], Some(1)), expected);
    }

    #[test]
    fn a_change_that_was_dated_and_never_logged_leaves_no_trace() {
        assert_eq!(logged(&[&[(0, 1)], &[(0, 0)], &[(0, 0)]], Some(1)), [(0, 1), (1, 0)]);
        assert_eq!(logged(&[&[(0, 1)], &[(0, 0)], &[(0, 1)], &[(0, 2)], &[(0, 2)]], Some(1)), [(0, 1), (1, 2)]);
    }

    /// The first group is a live message, which has overtaken those that were kept for a new sensor.
    #[test]
    #[should_panic(expected = "a conflict in group 1")]
    fn known_issue_kept_changed_values_are_rejected_if_a_live_message_overtakes_them() {
        assert_eq!(logged(&[&[(900, 1)], &[(0, 1), (0, 0)]], None), [(0, 1), (1, 0), (900, 1)]);
    }
}
