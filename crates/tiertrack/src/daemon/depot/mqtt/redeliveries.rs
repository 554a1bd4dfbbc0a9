//! Recognises a message that has no time, or whose time may be another's too, when the broker sends it again.
//!
//! The times that its readings are to be given go on disk before they are logged. A message that comes again has the same packet id
//! and bytes, and is marked as a repeat. It gets the same times, so the log takes it for a duplicate if it has it.
//!
//! A broker may use an id again once it has the acknowledgement. So a ping follows that, and its answer ends the record.
//! Until then a new message with the same id and bytes cannot be told from a repeat, if the broker is one that uses ids again at once.
//!
//! The verdict on each [copy](super::copies) is kept with those times, and so are the messages of which copies may yet come. A repeat
//! is therefore judged as it was before, and a copy is known after a restart.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::{fs, io};

use rumqttc::{Publish, QoS};
use serde::{Deserialize, Serialize};
use tiertrack_query::Time;

use super::copies::Originals;
use crate::files::{self, Readers};

/// Stands for a sensor, among those of one message.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Name(u32);

impl Name {
    pub fn of(sensor: &str) -> Name {
        Name(crc32fast::hash(sensor.as_bytes()))
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Record {
    checksum: u32,
    times: Vec<Time>,
    /// The sensor of each. A file from before release 0.5.0 has none.
    #[serde(skip)]
    names: Vec<Name>,
    /// Whether it is a copy, if it came with ids.
    #[serde(skip)]
    verdict: Option<bool>,
    #[serde(skip)]
    stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    /// It has not come on this connection.
    #[default]
    Earlier,
    Unacknowledged,
    /// With the number of the ping that follows that.
    Acknowledged(u64),
}

/// What the file has after the records, unless it is from before release 0.5.0: their names and verdicts, the originals and `reuses_ids`.
type Rest = (Vec<(Vec<Name>, Option<bool>)>, Originals, bool);

#[derive(Default)]
pub struct Redeliveries {
    path: PathBuf,
    /// By packet id.
    records: BTreeMap<u16, Record>,
    originals: Originals,
    has_unsaved_times: bool,
    has_file: bool,
    /// Something has ended since it was last saved.
    is_outdated: bool,
    pings_sent: u64,
    pings_answered: u64,
    /// That of the last new message on this connection.
    last_id: Option<u16>,
    /// The broker has been seen not to go round all the ids.
    pub reuses_ids: bool,
}

impl Redeliveries {
    pub fn open(data: &Path) -> Redeliveries {
        let path = data.join("mqtt-unacknowledged");
        let read = |file: Vec<u8>| {
            let (_, bytes) = file.split_first_chunk().filter(|(sum, it)| crc32fast::hash(it).to_le_bytes() == **sum)?;
            let (records, rest) = postcard::take_from_bytes::<BTreeMap<u16, Record>>(bytes).ok()?;
            Some((records, if rest.is_empty() { Rest::default() } else { postcard::from_bytes(rest).ok()? }))
        };
        let (mut records, (more, originals, reuses_ids)) =
            crate::unreadable::read(&path).ok().and_then(read).unwrap_or_default();
        records.values_mut().zip(more).for_each(|(record, more)| (record.names, record.verdict) = more);
        Redeliveries { has_file: path.exists(), path, records, originals, reuses_ids, ..Redeliveries::default() }
    }

    pub fn connected(&mut self, is_resumed: bool) {
        self.records.values_mut().for_each(|record| record.stage = Stage::Earlier);
        (self.pings_sent, self.pings_answered, self.last_id) = (0, 0, None);
        if !is_resumed {
            (self.records, self.originals, self.reuses_ids) = Default::default();
            self.is_outdated = true;
        }
    }

    /// Call for each message in turn, with the ids of the subscriptions that brought it. Returns whether it is a copy of an earlier one.
    pub fn came(&mut self, message: &Publish, ids: &[usize]) -> bool {
        if message.qos == QoS::AtMostOnce {
            return self.originals.is_copy(message, ids);
        }
        if !message.dup {
            match self.last_id.replace(message.pkid) {
                Some(last) => self.reuses_ids |= message.pkid <= last && last < u16::MAX / 2,
                // A broker sends all its repeats before any new message.
                None => self.end(|record| record.stage == Stage::Earlier),
            }
        }
        let checksum = crc32fast::hash(&[&message.topic[..], &[0], &message.payload[..]].concat());
        let known = self.records.remove(&message.pkid).filter(|it| message.dup && it.checksum == checksum);
        let known = known.unwrap_or_default();
        let verdict = known.verdict.or_else(|| (!ids.is_empty()).then(|| self.originals.is_copy(message, ids)));
        self.records.insert(message.pkid, Record { checksum, verdict, stage: Stage::Unacknowledged, ..known });
        verdict == Some(true)
    }

    /// The times that this message was given before.
    pub fn times_of(&self, message: &Publish) -> &[Time] {
        self.records.get(&message.pkid).map_or(&[], |record| &record.times)
    }

    /// Hands those out again by sensor, since the fleet may now find other readings in the message.
    pub fn recall(&self, message: &Publish) -> impl FnMut(Name) -> Option<Time> + use<> {
        let mut times = HashMap::<_, Vec<Time>>::new();
        if let Some(record) = self.records.get(&message.pkid) {
            let named = record.times.iter().enumerate().map(|(no, &time)| (record.names.get(no).copied(), time));
            named.rev().for_each(|(name, time)| times.entry(name).or_default().push(time));
        }
        move |name| [Some(name), None].into_iter().find_map(|name| times.get_mut(&name)?.pop())
    }

    /// [`Redeliveries::save`] follows.
    pub fn note(&mut self, message: &Publish, times: Vec<(Name, Time)>) {
        if let Some(record) = self.records.get_mut(&message.pkid) {
            (record.names, record.times) = times.into_iter().unzip();
            self.has_unsaved_times = true;
        }
    }

    /// Call when all that have come are acknowledged, which must be before the next ping.
    pub fn acknowledged(&mut self) {
        self.records.retain(|_, record| !record.times.is_empty() || record.verdict.is_some());
        let owed = self.records.values_mut().filter(|record| record.stage == Stage::Unacknowledged);
        owed.for_each(|record| record.stage = Stage::Acknowledged(self.pings_sent + 1));
    }

    pub fn has_unsaved_times(&self) -> bool {
        self.has_unsaved_times && !self.records.is_empty()
    }

    /// Whether the file has what is over, and no message is at hand that would have it saved anew.
    pub fn needs_tidying(&self) -> bool {
        self.has_file && self.is_outdated && self.records.values().all(|record| record.times.is_empty())
    }

    fn is_empty(&self) -> bool {
        self.records.is_empty() && self.originals.is_empty() && !self.reuses_ids
    }

    pub fn saved(&mut self) {
        (self.has_unsaved_times, self.is_outdated, self.has_file) = (false, false, !self.is_empty());
    }

    /// The work of saving, for another thread.
    pub fn save(&self) -> impl FnOnce() -> io::Result<()> + use<> {
        let more = Vec::from_iter(self.records.values().map(|it| (&it.names, it.verdict)));
        let all = (&self.records, more, &self.originals, self.reuses_ids);
        let (path, bytes) = (self.path.clone(), postcard::to_stdvec(&all).expect("integers always serialise"));
        let file = (!self.is_empty()).then(|| [&crc32fast::hash(&bytes).to_le_bytes(), &bytes[..]].concat());
        move || file.map_or_else(|| fs::remove_file(&path), |file| files::replace(&path, file, Readers::Everyone))
    }

    pub fn wants_ping(&self) -> bool {
        self.records.values().any(|record| record.stage == Stage::Acknowledged(self.pings_sent + 1))
    }

    pub fn ping_sent(&mut self) {
        self.pings_sent += 1;
    }

    pub fn ping_answered(&mut self) {
        self.pings_answered = self.pings_sent.min(self.pings_answered + 1);
        let answered = self.pings_answered;
        self.end(|record| record.stage == Stage::Acknowledged(answered));
    }

    /// See [`Originals::age`].
    pub fn age(&mut self) {
        self.is_outdated |= !self.originals.is_empty();
        self.originals.age();
    }

    fn end(&mut self, is_over: impl Fn(&Record) -> bool) {
        self.is_outdated |= self.records.values().any(|record| is_over(record) && !record.times.is_empty());
        self.records.retain(|_, record| !is_over(record));
    }
}

#[cfg(test)]
mod tests {
    use super::super::copies::ids_for;
    use super::*;

    fn pulse(pkid: u16, dup: bool) -> Publish {
        Publish { pkid, dup, ..Publish::new("dock/door", QoS::AtLeastOnce, "1") }
    }

    fn times_after_a_restart(data: &Path, message: Publish) -> Vec<Time> {
        let mut known = Redeliveries::open(data);
        known.came(&message, &[]);
        Vec::from_iter(known.recall(&message)(Name::of("door")))
    }

    /// It has given the time 5 to a message with the id 7, and has acknowledged that.
    fn after_one_message(data: &Path) -> Redeliveries {
        let mut known = Redeliveries::open(data);
        known.ping_sent();
        known.came(&pulse(7, false), &[]);
        known.note(&pulse(7, false), vec![(Name::of("door"), 5)]);
        known.save()().unwrap();
        known.saved();
        known.acknowledged();
        known.ping_answered();
        known
    }

    #[test]
    fn only_a_repeat_whose_acknowledgement_may_not_have_arrived_gets_its_old_times() {
        let dir = tempfile::tempdir().unwrap();
        let mut known = after_one_message(dir.path());
        assert_eq!(times_after_a_restart(dir.path(), pulse(7, true)), [5]);
        assert!(times_after_a_restart(dir.path(), pulse(7, false)).is_empty());
        assert!(times_after_a_restart(dir.path(), Publish { payload: "0".into(), ..pulse(7, true) }).is_empty());

        assert!(known.wants_ping() && !known.needs_tidying());
        known.ping_sent();
        known.ping_answered();
        assert!(known.needs_tidying() && known.times_of(&pulse(7, true)).is_empty());
        known.save()().unwrap();
        assert!(times_after_a_restart(dir.path(), pulse(7, true)).is_empty());
    }

    #[test]
    fn a_new_message_under_the_last_ones_id_is_no_repeat_of_that_though_the_connection_ends_before_it_is_taken() {
        let dir = tempfile::tempdir().unwrap();
        let mut known = after_one_message(dir.path());
        known.came(&pulse(7, false), &[]);
        known.connected(true);
        known.came(&pulse(7, true), &[]);
        assert!(known.times_of(&pulse(7, true)).is_empty());
        known.save()().unwrap();
        assert!(Redeliveries::open(dir.path()).reuses_ids);
    }

    #[test]
    fn equal_messages_count_once_each_wherever_a_crash_falls_among_their_copies() {
        let filters = ["dock/#", "+/door"].map(String::from).into();
        let ids = Vec::from_iter(ids_for(&filters).into_values());
        for (seen, acknowledged) in (1..=6).flat_map(|seen| (0..=seen).map(move |it| (seen, it))) {
            let dir = tempfile::tempdir().unwrap();
            for (first, last, is_again) in [(1, seen, false), (acknowledged + 1, 6, true)] {
                let mut known = Redeliveries::open(dir.path());
                for no in first..=last {
                    let is_copy = known.came(&pulse(no, is_again && no <= seen), &[ids[usize::from(no % 2)]]);
                    assert_eq!(is_copy, no % 2 == 0, "{no}, after {seen} and {acknowledged}");
                }
                known.save()().unwrap();
            }
        }
    }

    #[test]
    fn the_file_of_release_0_4_0_is_read() {
        let dir = tempfile::tempdir().unwrap();
        let records = BTreeMap::from([(7_u16, (crc32fast::hash(b"dock/door\x001"), vec![5_i64]))]);
        let bytes = postcard::to_stdvec(&records).unwrap();
        let file = [&crc32fast::hash(&bytes).to_le_bytes(), &bytes[..]].concat();
        fs::write(dir.path().join("mqtt-unacknowledged"), file).unwrap();
        assert_eq!(times_after_a_restart(dir.path(), pulse(7, true)), [5]);
    }
}
