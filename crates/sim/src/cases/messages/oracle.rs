//! Knows each message that a device has sent, and what must have become of it. It reads only the depots' logs and the roots' catalog.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use anyhow::{Result, ensure};
use tiertrack_protocol::answers::Source;
use tiertrack_query::{Doubt, Log, Reading, Record, Time};

use super::devices::Way;
use crate::world::World;

/// A run in which no node can tell what was right, or the promises allow either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excuse {
    /// It came within the two seconds around a change that decides whether it counts.
    AtAChange,
    /// Only a disk that is gone had it.
    DiskLost,
    /// Its depot said that it had not taken it.
    Rejected,
    /// A broker gave it the packet id of an equal message, whose acknowledgement may as well have been lost.
    IdReused,
    /// A broker that had crashed sent it again with no mark, and it has no time. Or it forgot it.
    BrokerCrashed,
}

pub struct Message {
    pub way: Way,
    /// In whole units. Equal messages share it.
    pub value: i64,
    pub sent_at: Time,
    /// When it first came to a depot that it may count at.
    pub arrived_at: Option<Time>,
    /// The depot that the fleet had its device at when it was sent.
    pub home: Option<usize>,
    /// It has been acknowledged by that depot, or by one that has had its device and did not reject it.
    pub is_owed: bool,
    /// Only an operator can say whether it is to count, so it may be pending for good.
    pub may_wait: bool,
    /// A broker has sent it again in such a way that it may have been new. An operator must say whether a twin of it is.
    pub may_have_twin: bool,
    /// Its device was in the fleet when it was sent, or when it last came.
    pub may_count: bool,
    /// The depot, the owner and the version of the mappings that it must count under, where only one will do.
    pub place: Option<(usize, usize, i64)>,
    pub excuses: Vec<Excuse>,
}

/// A sensor, and a value in whole units.
type Key = (String, i64);

/// A log time, and the reading that was kept as pending then.
type Kept = (Time, Reading);

/// A reading that counts, of one of the devices.
#[derive(Clone, Debug)]
pub struct Counted {
    pub sensor: String,
    pub value: i64,
    pub place: (usize, usize, i64),
    pub logged_at: Time,
    pub time: Time,
}

pub fn counted_in(world: &World, depot: usize, log: &dyn Log) -> Result<Vec<Counted>> {
    let (catalog, mut all) = (world.control.state.catalog(), Vec::new());
    log.batches(-1, log.last_time().unwrap_or(-1), &mut |_, batch| {
        for reading in batch.counted() {
            let sensor = catalog.depots[depot].sensors[usize::from(reading.sensor)].name.clone();
            let mut labels = catalog.labels(depot as u32, reading.sensor);
            let owner = labels.find_map(|it| it.1.strip_prefix("owner")?.parse().ok()).unwrap_or(usize::MAX);
            let (value, place) = (reading.value / 1000, (depot, owner, reading.value % 1000));
            all.push(Counted { sensor, value, place, logged_at: batch.logged_at, time: reading.time });
        }
        ControlFlow::Continue(())
    })?;
    Ok(all)
}

/// The readings that have been pending here, each with its doubt.
fn once_pending(world: &World, depot: usize) -> Result<Vec<(Kept, Key, Doubt)>> {
    let (sensors, log) = (&world.control.state.catalog().depots[depot].sensors, world.sites[depot].log());
    let mut all = Vec::new();
    log.batches(-1, log.last_time().unwrap_or(-1), &mut |_, batch| {
        for record in &batch.others {
            if let &Record::Pending { reading, doubt } = record {
                let key = (sensors[usize::from(reading.sensor)].name.clone(), reading.value / 1000);
                all.push(((batch.logged_at, reading), key, doubt));
            }
        }
        ControlFlow::Continue(())
    })?;
    Ok(all)
}

/// The sensors and values that still are.
pub fn waiting_at(world: &World, depot: usize) -> Result<Vec<(Key, Doubt)>> {
    let pending = tiertrack_depot::pending_in(world.sites[depot].log())?;
    Ok(once_pending(world, depot)?.into_iter().filter(|it| pending.contains(&it.0)).map(|it| (it.1, it.2)).collect())
}

/// Those that wait for an operator to say whether the depots share a broker.
pub fn twins_at(world: &World, depot: usize) -> Result<Vec<Key>> {
    Ok(waiting_at(world, depot)?.into_iter().filter(|it| it.1 == Doubt::Twin).map(|it| it.0).collect())
}

/// By depot, retired or not.
pub fn all_sources(world: &mut World) -> Result<Vec<Source>> {
    let answers = world.control.answers(world.now, None)?;
    let mut sources = [answers.sources, answers.retired].concat();
    sources.sort_by(|a, b| a.depot.cmp(&b.depot));
    Ok(sources)
}

/// A depot that has yet to hear of a relabel goes on under the old owner. What it has counted stays so, and owners never take turns in a
/// sensor's time. So a reading that comes later, and is dated before one of those, is the old owner's too. Owners' numbers rise.
fn with_owner_of_later(
    (depot, owner, mappings): (usize, usize, i64),
    reading: &Counted,
    all: &[Counted],
) -> (usize, usize, i64) {
    let had_counted = all.iter().filter(|it| it.sensor == reading.sensor && it.logged_at < reading.logged_at);
    let next = had_counted.filter(|it| it.place.0 == depot && it.time > reading.time).min_by_key(|it| it.time);
    (depot, next.map_or(owner, |it| it.place.1.min(owner)), mappings)
}

/// Call once the network is at rest. `has_branches` says that a disk has been lost or cloned. An operator discards the twins if one broker
/// `is_shared` for messages without times, and otherwise accepts them.
pub fn check(world: &mut World, messages: &[Message], has_branches: bool, is_shared: bool) -> Result<()> {
    let (sources, mut counted) = (all_sources(world)?, BTreeMap::<_, Vec<_>>::new());
    let (mut pending, mut accepted, mut waiting) = (Vec::new(), Vec::new(), Vec::new());
    for (depot, source) in sources.iter().enumerate() {
        pending.extend(once_pending(world, depot)?.into_iter().map(|it| it.1));
        accepted.extend(twins_at(world, depot)?.into_iter().filter(|_| !is_shared));
        waiting
            .extend(waiting_at(world, depot)?.into_iter().filter(|it| is_shared || it.1 != Doubt::Twin).map(|it| it.0));
        let own = counted_in(world, depot, world.sites[depot].log())?;
        ensure!(source.readings == own.len() as u64, "d{depot} has {} readings, but {source:?}", own.len());
        own.into_iter().for_each(|it| counted.entry((it.sensor.clone(), it.value)).or_default().push(it));
    }
    let (mut sent, all) = (BTreeMap::<_, Vec<_>>::new(), Vec::from_iter(counted.values().flatten().cloned()));
    messages.iter().for_each(|it| sent.entry((it.way.sensor(), it.value)).or_default().push(it));
    for (key, equal) in sent {
        let readings = counted.remove(&key).unwrap_or_default();
        let count = readings.len() + accepted.iter().filter(|&it| *it == key).count();
        let owed = equal.iter().filter(|it| it.is_owed && it.excuses.is_empty());
        let waits = waiting.iter().filter(|&it| *it == key).count();
        let least = owed.clone().count() - waits.min(owed.filter(|it| it.may_wait).count());
        let is_unbounded = equal.iter().flat_map(|it| &it.excuses).any(|&it| it == Excuse::BrokerCrashed);
        let most = if is_unbounded { usize::MAX } else { equal.iter().filter(|it| it.may_count).count() };
        let times = Vec::from_iter(equal.iter().map(|it| it.sent_at));
        ensure!(count >= least, "a message is lost: {key:?} was sent at {times:?}, and counts as {readings:?}");
        let count = if equal.iter().any(|it| it.may_have_twin) { readings.len() } else { count };
        ensure!(count <= most, "a message counts too often: {key:?} was sent at {times:?}, and counts as {readings:?}");
        if let ([message], [reading]) = (&equal[..], &readings[..]) {
            // What another disk brings after its sensor has left is passed on.
            let has_waited = has_branches && pending.contains(&key);
            let place = message.place.filter(|_| message.excuses.is_empty() && !has_waited);
            let is_right = place.is_none_or(|it| with_owner_of_later(it, reading, &all) == reading.place);
            ensure!(
                is_right,
                "a message counts in the wrong place: that of {times:?} belongs to {place:?}, and is {reading:?}"
            );
        }
    }
    ensure!(counted.is_empty(), "readings count that nobody sent: {counted:?}");
    Ok(())
}
