//! Knows each message that a device has sent, and what must have become of it. It reads only the depots' logs and the roots' catalog.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use anyhow::{Result, ensure};
use tiertrack_query::{Log, Record, Time};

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
    /// A known issue. It was sent again after a move, to a depot that kept it, and its device was changed again in that outage.
    KeptAfterAMove,
}

impl Excuse {
    fn lets_it_count_twice(self) -> bool {
        matches!(self, Excuse::BrokerCrashed | Excuse::KeptAfterAMove)
    }
}

pub struct Message {
    pub way: Way,
    /// In whole units. Equal messages share it.
    pub value: i64,
    pub sent_at: Time,
    /// When it first came to a depot that it may count at.
    pub arrived_at: Option<Time>,
    /// Some depot has acknowledged it, while its device was in the fleet there.
    pub is_owed: bool,
    /// Its device was in the fleet when it was sent, or when it last came.
    pub may_count: bool,
    /// The depot, the owner and the version of the mappings that it must count under, where only one will do.
    pub place: Option<(usize, usize, i64)>,
    pub excuses: Vec<Excuse>,
}

/// A reading that counts, of one of the devices.
#[derive(Debug)]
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

/// The sensors and values that have been pending here. Those count under the labels of the moment at which they are judged.
fn once_pending(world: &World, depot: usize) -> Result<Vec<(String, i64)>> {
    let (sensors, log) = (&world.control.state.catalog().depots[depot].sensors, world.sites[depot].log());
    let mut all = Vec::new();
    log.batches(-1, log.last_time().unwrap_or(-1), &mut |_, batch| {
        for record in &batch.others {
            if let Record::Pending { reading, .. } = record {
                all.push((sensors[usize::from(reading.sensor)].name.clone(), reading.value / 1000));
            }
        }
        ControlFlow::Continue(())
    })?;
    Ok(all)
}

/// Call once the network is at rest. `has_branches` says that a disk has been lost or cloned.
pub fn check(world: &mut World, messages: &[Message], has_branches: bool) -> Result<()> {
    let (sources, mut counted) = (world.control.answers(world.now, None)?.sources, BTreeMap::<_, Vec<_>>::new());
    let mut pending = Vec::new();
    for (depot, source) in sources.iter().enumerate() {
        pending.extend(once_pending(world, depot)?);
        let own = counted_in(world, depot, world.sites[depot].log())?;
        ensure!(source.readings == own.len() as u64, "d{depot} has {} readings, but {source:?}", own.len());
        own.into_iter().for_each(|it| counted.entry((it.sensor.clone(), it.value)).or_default().push(it));
    }
    let mut sent = BTreeMap::<_, Vec<_>>::new();
    messages.iter().for_each(|it| sent.entry((it.way.sensor(), it.value)).or_default().push(it));
    for (key, equal) in sent {
        let readings = counted.remove(&key).unwrap_or_default();
        let least = equal.iter().filter(|it| it.is_owed && it.excuses.is_empty()).count();
        let is_unbounded = equal.iter().flat_map(|it| &it.excuses).any(|it| it.lets_it_count_twice());
        let most = if is_unbounded { usize::MAX } else { equal.iter().filter(|it| it.may_count).count() };
        let times = Vec::from_iter(equal.iter().map(|it| it.sent_at));
        ensure!(
            readings.len() >= least,
            "a message is lost: {key:?} was sent at {times:?}, and counts as {readings:?}"
        );
        ensure!(
            readings.len() <= most,
            "a message counts too often: {key:?} was sent at {times:?}, and counts as {readings:?}"
        );
        if let ([message], [reading]) = (&equal[..], &readings[..]) {
            // Otherwise, only a reading that may repeat one from before a move has cause to wait.
            let has_waited = (has_branches || !message.way.is_by_broker()) && pending.contains(&key);
            let place = message.place.filter(|_| message.excuses.is_empty() && !has_waited);
            let is_right = place.is_none_or(|it| it == reading.place);
            ensure!(
                is_right,
                "a message counts in the wrong place: that of {times:?} belongs to {place:?}, and is {reading:?}"
            );
        }
    }
    ensure!(counted.is_empty(), "readings count that nobody sent: {counted:?}");
    Ok(())
}
