//! Recognises a message that has no time, or whose time may be another's too, when the broker sends it again.
//!
//! The times that its readings are to be given go on disk before they are logged. A message that comes again has the same packet id
//! and bytes, and is marked as a repeat. It gets the same times, so the log takes it for a duplicate if it has it.
//!
//! A broker may use an id again once it has the acknowledgement. So a ping follows that, and its answer ends the record.
//! Until then a new message with the same id and bytes cannot be told from a repeat, if the broker is one that uses ids again at once.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rumqttc::{Publish, QoS};
use serde::{Deserialize, Serialize};
use tiertrack_query::Time;

use crate::files::{self, Readers};

#[derive(Serialize, Deserialize)]
struct Record {
    checksum: u32,
    times: Vec<Time>,
    /// The number of the ping that follows its acknowledgement on this connection.
    #[serde(skip)]
    ping: Option<u64>,
}

pub struct Redeliveries {
    path: PathBuf,
    /// By packet id.
    records: BTreeMap<u16, Record>,
    is_saved: bool,
    pings_sent: u64,
    pings_answered: u64,
    /// That of the last new message on this connection.
    last_id: Option<u16>,
    /// The broker has been seen not to go round all the ids.
    pub reuses_ids: bool,
}

fn checksum(message: &Publish) -> u32 {
    crc32fast::hash(&[&message.topic[..], &[0], &message.payload[..]].concat())
}

impl Redeliveries {
    pub fn open(data: &Path) -> Redeliveries {
        let path = data.join("mqtt-unacknowledged");
        let read = |file: Vec<u8>| {
            let (sum, bytes) = file.split_first_chunk()?;
            postcard::from_bytes(bytes).ok().filter(|_| crc32fast::hash(bytes).to_le_bytes() == *sum)
        };
        let records = fs::read(&path).ok().and_then(read).unwrap_or_default();
        Redeliveries {
            path,
            records,
            is_saved: true,
            pings_sent: 0,
            pings_answered: 0,
            last_id: None,
            reuses_ids: false,
        }
    }

    pub fn connected(&mut self, is_resumed: bool) {
        self.records.values_mut().for_each(|record| record.ping = None);
        (self.pings_sent, self.pings_answered, self.last_id) = (0, 0, None);
        self.keep_only(|_| is_resumed);
    }

    /// The times that this message was given before.
    pub fn times_of(&self, message: &Publish) -> Option<&[Time]> {
        let record = self.records.get(&message.pkid)?;
        (message.dup && record.checksum == checksum(message)).then_some(&record.times[..])
    }

    /// Its acknowledgement must go before the next ping. [`Redeliveries::save`] follows.
    pub fn note(&mut self, message: &Publish, times: Vec<Time>) {
        let record = Record { checksum: checksum(message), times, ping: Some(self.pings_sent + 1) };
        self.records.insert(message.pkid, record);
        self.is_saved = false;
    }

    pub fn is_saved(&self) -> bool {
        self.is_saved || self.records.is_empty()
    }

    pub fn saved(&mut self) {
        self.is_saved = true;
    }

    /// The work of saving, for another thread.
    pub fn save(&self) -> impl FnOnce() -> io::Result<()> + use<> {
        let (path, bytes) = (self.path.clone(), postcard::to_stdvec(&self.records).expect("integers always serialise"));
        move || files::replace(&path, [&crc32fast::hash(&bytes).to_le_bytes(), &bytes[..]].concat(), Readers::Everyone)
    }

    /// A broker sends all its repeats before any new message. So none of the messages that came before these may have been left out.
    pub fn taken(&mut self, messages: &[super::Message]) {
        let new = messages.iter().filter(|(message, _)| message.qos != QoS::AtMostOnce && !message.dup);
        for id in new.clone().map(|(message, _)| message.pkid) {
            self.reuses_ids |= self.last_id.replace(id).is_some_and(|last| id <= last && last < u16::MAX / 2);
        }
        if new.count() > 0 {
            self.keep_only(|record| record.ping.is_some());
        }
    }

    pub fn wants_ping(&self) -> bool {
        self.records.values().any(|record| record.ping > Some(self.pings_sent))
    }

    pub fn ping_sent(&mut self) {
        self.pings_sent += 1;
    }

    pub fn ping_answered(&mut self) {
        self.pings_answered = self.pings_sent.min(self.pings_answered + 1);
        let answered = self.pings_answered;
        self.keep_only(|record| record.ping.is_none_or(|ping| ping > answered));
    }

    fn keep_only(&mut self, is_kept: impl Fn(&Record) -> bool) {
        let had_any = !self.records.is_empty();
        self.records.retain(|_, record| is_kept(record));
        if had_any && self.records.is_empty() {
            drop(fs::remove_file(&self.path));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_repeat_whose_acknowledgement_may_not_have_arrived_gets_its_old_times() {
        let dir = tempfile::tempdir().unwrap();
        let repeat = Publish { pkid: 7, dup: true, ..Publish::new("door", QoS::AtLeastOnce, "1") };
        let mut known = Redeliveries::open(dir.path());
        known.ping_sent();
        known.note(&repeat, vec![5]);
        known.save()().unwrap();
        known.ping_answered();
        let restarted = Redeliveries::open(dir.path());
        assert_eq!(restarted.times_of(&repeat), Some(&[5][..]));
        assert_eq!(restarted.times_of(&Publish { dup: false, ..repeat.clone() }), None);
        assert_eq!(restarted.times_of(&Publish { payload: "0".into(), ..repeat.clone() }), None);

        assert!(known.wants_ping());
        known.ping_sent();
        known.ping_answered();
        assert_eq!((known.times_of(&repeat), Redeliveries::open(dir.path()).times_of(&repeat)), (None, None));
    }
}
