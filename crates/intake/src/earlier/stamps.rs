//! The times that an earlier release had given to changed values, frames, unacknowledged messages and keyed requests, as stamps.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;

use serde::Deserialize;
use tiertrack_depot::Depot;
use tiertrack_query::{Age, DatedRun, KeyedRequest, Log, MAX_BATCH, MessageId, Millis, SensorNo, Stamp, Time};

use super::records;
use crate::Files;
use crate::broker::copies::Originals;
use crate::broker::redeliveries::{self, Saved, checked, short};

pub const FILES: [&str; 6] = [CHANGES, FRAMES, UNACKNOWLEDGED, KEYS[0], KEYS[1], "idempotency-keys.searched"];
const CHANGES: &str = "changed-values";
const FRAMES: &str = "frames";
const UNACKNOWLEDGED: &str = "mqtt-unacknowledged";
const KEYS: [&str; 2] = ["idempotency-keys.old", "idempotency-keys"];
/// An older frame gets a stamp only if it has been heard twice. A week of them would take a tenth of a month's uplink.
const FRAMES_FOR: Millis = 86_400_000;

#[derive(Deserialize)]
struct Change {
    stated: Time,
    dated: Time,
}

/// A sensor, a frame, a value and when that was heard. Then the time that it was given.
type Hearing = ((String, u64, i64, Time), Time);

#[derive(Deserialize)]
pub struct Key {
    pub key: u128,
    pub body: u64,
    /// Only 0.4.0 has these, since 0.5.0 logged its keys: the time of arrival, and all the times of each sensor for which they did not follow from it.
    arrival: Option<Time>,
    #[serde(default)]
    times: BTreeMap<String, Vec<Time>>,
}

pub fn keys(files: &dyn Files) -> io::Result<Vec<Key>> {
    Ok(records(files, KEYS[0])?.into_iter().chain(records(files, KEYS[1])?).collect())
}

/// By packet id, a message's checksum and times.
type Unacknowledged = BTreeMap<u16, (u32, Vec<Time>)>;
/// What 0.5.0 has after those: the hashes of each one's sensors and whether it is a copy, the originals, and whether ids are used again.
type Rest = (Vec<(Vec<u32>, Option<bool>)>, Originals, bool);

fn unacknowledged(files: &dyn Files) -> io::Result<Option<(Unacknowledged, Rest)>> {
    Ok(files.read(UNACKNOWLEDGED)?.and_then(|file| {
        let (records, rest) = postcard::take_from_bytes(checked(&file)?).ok()?;
        Some((records, if rest.is_empty() { Rest::default() } else { postcard::from_bytes(rest).ok()? }))
    }))
}

/// Gives the listener what was known of the broker's session.
pub fn carry_over_session(files: &dyn Files) -> io::Result<()> {
    let Some((records, (more, originals, reuses_ids))) = unacknowledged(files)? else { return Ok(()) };
    if files.read(redeliveries::FILE)?.is_none() {
        let verdicts = records.iter().zip(more).filter_map(|((&id, it), more)| Some((id, (it.0, 1, more.1?))));
        let saved = Saved { verdicts: verdicts.collect(), originals, reuses_ids, ..Saved::default() };
        if let Err(error) = files.replace(redeliveries::FILE, &saved.to_bytes()) {
            tracing::warn!("cannot save what is known of the broker's session: {error}");
        }
    }
    Ok(())
}

pub fn read<L: Log>(files: &dyn Files, depot: &Depot<L>) -> io::Result<Vec<Stamp>> {
    let sensors = depot.layout().map_or(&[][..], |layout| &layout.sensors);
    let one =
        |id, sensor: SensorNo, time, stated| Stamp { id, sensors: (sensor, sensor), place: 0, count: 1, time, stated };
    let number = |name: &str| depot.numbers_of(name).last().copied();
    let (mut stamps, mut stated) = (Vec::new(), HashMap::new());

    for (name, changes) in BTreeMap::<String, Vec<Change>>::from_iter(records(files, CHANGES)?) {
        for (sensor, change) in changes.iter().filter_map(|it| Some((number(&name)?, it))) {
            stated.insert((sensor, change.dated), change.stated);
            stamps.push(one(MessageId::None, sensor, change.dated, Some(change.stated)));
        }
    }

    let hearings: Vec<Hearing> = records(files, FRAMES)?;
    let repeated = HashSet::<_>::from_iter(hearings.iter().filter(|it| it.0.3 != it.1).map(|it| (&it.0.0, it.1)));
    let since = depot.log().last_time().unwrap_or(0) - FRAMES_FOR;
    for ((name, frame, _, heard), dated) in &hearings {
        if let Some(sensor) =
            number(name).filter(|_| heard == dated && (*heard > since || repeated.contains(&(name, *dated))))
        {
            let id = MessageId::Frame { count: (frame >> 32) as u32, bytes: *frame as u32 };
            stamps.push(one(id, sensor, *dated, Some(*heard)));
        }
    }

    let (messages, (more, ..)) = unacknowledged(files)?.unwrap_or_default();
    for (no, (&id, (checksum, times))) in messages.iter().enumerate() {
        let (hash, mut places) = (short(*checksum), HashMap::<SensorNo, u32>::new());
        // It came before anything is settled.
        let untimed = MessageId::Delivery { id, hash, is_marked: false, settled_to: 0, at: 1, age: Age::Fresh };
        for (index, &time) in times.iter().enumerate() {
            let name = more.get(no).and_then(|it| it.0.get(index));
            let is_named = |sensor: &&tiertrack_query::Sensor| {
                name.is_none_or(|&it| it == crc32fast::hash(sensor.name.as_bytes()))
            };
            let named = HashSet::<_>::from_iter(sensors.iter().filter(is_named).filter_map(|it| number(&it.name)));
            // Release 0.4.0 kept no names, so each time is offered to the sensors that have a reading then.
            for sensor in named.into_iter().filter(|&no| name.is_some() || has_reading(depot, no, time)) {
                let place = *places.entry(sensor).and_modify(|it| *it += 1).or_insert(0);
                let stated = Some(stated.get(&(sensor, time)).copied().unwrap_or(time));
                stamps.push(Stamp { place, ..one(untimed, sensor, time, None) });
                stamps.push(Stamp { place, ..one(MessageId::Packet { id, hash }, sensor, time, stated) });
            }
        }
    }

    for Key { key, body, arrival, times } in keys(files)? {
        let Some(time) = arrival else { continue };
        let runs = times.iter().flat_map(|(name, times)| {
            let name = crc32fast::hash(name.as_bytes());
            (0..).zip(times).map(move |(place, own)| DatedRun { name, place, count: 1, offset: own - time })
        });
        let request =
            KeyedRequest { key: [key as u64, 0], body, time, runs: runs.collect(), ..KeyedRequest::default() };
        // Any other sensor's readings followed the arrival a millisecond apart.
        let count = (MAX_BATCH / sensors.len().max(1)) as u32;
        let (mut plain, own): (Vec<_>, Vec<_>) = request.stamps(sensors).into_iter().partition(|it| {
            it.count == 1
                && it.time == time
                && it.place == 0
                && !times.contains_key(&sensors[usize::from(it.sensors.0)].name)
        });
        plain = Stamp::joined(plain);
        stamps.extend(own.into_iter().chain(plain.into_iter().map(|it| Stamp { count: count.min(1000), ..it })));
    }
    Ok(stamps)
}

fn has_reading<L: Log>(depot: &Depot<L>, sensor: SensorNo, time: Time) -> bool {
    let numbers = depot.layout().map_or(&[][..], |it| depot.numbers_of(&it.sensors[usize::from(sensor)].name));
    !matches!(depot.log().find(numbers, time), Ok(tiertrack_query::Found::Absent))
}
