//! The messages that release 0.5.0 kept, as entries of the inbox.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;

use serde::Deserialize;
use tiertrack_query::{Age, Layout, MessageId, SensorNo, Time, Version};

use super::{records, stamps};
use crate::broker::redeliveries::{checksum_of, short};
use crate::delivery::Ids;
use crate::inbox::{Entry, Inbox, Part};
use crate::{Files, Form};

pub const FILES: [&str; 2] = ["strangers.old", "strangers"];
const AT_ONCE: usize = 1024;

#[derive(Deserialize)]
enum Record {
    /// With the time of their arrival.
    Kept(Time, Vec<Message>),
    /// Those before this have been read for these sensors, up to the moves that brought them here at these times.
    Admitted(BTreeMap<String, Option<Time>>),
    Dropped(Time),
    /// And for the sensors that these versions of the fleet added.
    Added(BTreeSet<Version>),
}

#[derive(Deserialize)]
struct Message {
    /// For its readings that have none. Without it those are left out.
    time: Option<Time>,
    /// A request's key and body in one, or a packet id above a checksum.
    id: Option<u64>,
    #[serde(default)]
    is_new: bool,
    form: Form,
    fleet: Version,
    parts: Vec<OldPart>,
}

#[derive(Deserialize)]
struct OldPart {
    #[serde(flatten)]
    part: Part,
    strangers: Vec<Stranger>,
}

#[derive(Deserialize)]
struct Stranger {
    time: Time,
}

/// Returns false, and does nothing, if some are older than sensors which the layout has without saying since when.
pub fn move_to(inbox: &mut Inbox, files: &dyn Files, layout: &Layout) -> io::Result<bool> {
    let keys = stamps::keys(files)?.into_iter().map(|it| (it.key as u64 ^ it.body, (it.key as u64, it.body as u32)));
    let (keys, mut counts) = (HashMap::<_, _>::from_iter(keys), HashMap::<u64, u16>::new());
    let count_to = |is_known: &dyn Fn(SensorNo) -> bool| {
        (0..=SensorNo::MAX)
            .take(layout.sensors.len())
            .filter(|&no| is_known(no))
            .last()
            .map_or(0, |no| usize::from(no) + 1)
    };
    let (sensor, mut known_in) = (|no: SensorNo| &layout.sensors[usize::from(no)], HashMap::new());
    let (mut entries, mut dropped_to) = (Vec::<(usize, Entry)>::new(), None);
    for record in records(files, FILES[0])?.into_iter().chain(records(files, FILES[1])?) {
        let read_to = match record {
            Record::Kept(arrival, messages) => {
                for message in messages {
                    let known = *known_in
                        .entry(message.fleet)
                        .or_insert_with(|| count_to(&|no| sensor(no).added <= message.fleet));
                    let arrival = message.time.unwrap_or(arrival);
                    let ids = ids_of(&message, &keys, &mut counts).or_drawn(entries.len() as u32, arrival);
                    let latest = message
                        .parts
                        .iter()
                        .flat_map(|it| &it.strangers)
                        .fold(arrival, |latest, it| latest.max(it.time));
                    let (is_ageless, parts) =
                        (message.time.is_none(), message.parts.into_iter().map(|it| it.part).collect());
                    entries.push((known, Entry { arrival, latest, ids, is_ageless, form: message.form, parts }));
                }
                continue;
            }
            Record::Dropped(time) => {
                dropped_to = Some(time);
                continue;
            }
            Record::Added(versions) => count_to(&|no| versions.contains(&sensor(no).added)),
            Record::Admitted(moves) => count_to(&|no| {
                let came = layout.stays.get(&no).and_then(|stay| stay.came);
                came.is_some() && moves.get(&sensor(no).name).is_some_and(|&last| came <= last)
            }),
        };
        entries.iter_mut().for_each(|it| it.0 = it.0.max(read_to));
    }
    let first_known = entries.first().map_or(layout.sensors.len(), |it| it.0);
    if first_known < layout.sensors.len() && layout.history.applied.is_empty() {
        return Ok(false);
    }
    let mut entries = entries.into_iter().peekable();
    while let Some(&(known, _)) = entries.peek() {
        let some = std::iter::from_fn(|| entries.next_if(|it| it.0 == known)).take(AT_ONCE);
        inbox.add((known, None), &Vec::from_iter(some.map(|it| it.1)))?;
    }
    dropped_to.into_iter().for_each(|time| inbox.note_drop(first_known, time));
    Ok(true)
}

/// `counts` has how many new messages have had each id.
fn ids_of(message: &Message, keys: &HashMap<u64, (u64, u32)>, counts: &mut HashMap<u64, u16>) -> Ids {
    match (message.id, &message.form, &message.parts[..]) {
        (None, ..) => Ids::default(),
        (Some(old), Form::Published(topic, _), [OldPart { part, .. }]) => {
            let (id, hash) = ((old >> 32) as u16, short(checksum_of(topic.as_bytes(), part.text.as_bytes())));
            let count = *counts.entry(old).and_modify(|it| *it = it.wrapping_add(message.is_new.into())).or_insert(0);
            // A repeat was given the first one's time.
            let untimed = MessageId::Delivery {
                id,
                hash,
                is_marked: false,
                settled_to: 0,
                at: message.time.unwrap_or(0),
                age: Age::Fresh,
            };
            Ids { timed: MessageId::Packet { id, hash: hash.wrapping_add(count) }, untimed, ..Ids::default() }
        }
        (Some(old), ..) => {
            let (key, body) = keys.get(&old).copied().unwrap_or((old, 0));
            Ids { timed: MessageId::Key { key, body }, untimed: MessageId::Key { key, body }, ..Ids::default() }
        }
    }
}
