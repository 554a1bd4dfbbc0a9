//! A depot's side of a sensor's move. `docs/moves.md` tells the whole story.
//!
//! A reading can count in only one stay at a time. The old stay may count what is dated up to `moved_at`, until it is **released**. The
//! new one counts what is dated later at once, and anything earlier only when every earlier stay is released and is known to lack it.

use tiertrack_query::{Doubt, Log, SensorNo, Stay, Time};

use super::{Depot, Origin};

/// What moves make of a reading that this log does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place<'a> {
    /// No move stands in its way.
    Here,
    /// It belongs to a stay that has ended and is yet to be released. This is the last number that the sensor had in that.
    Under(SensorNo),
    Pending(SensorNo, Doubt),
    /// Its sensor is at the depot with this name, and it should be sent there.
    Gone(&'a str),
}

impl<L: Log> Depot<L> {
    pub fn place(&self, name: &str, time: Time, origin: Origin) -> Place<'_> {
        if self.numbering.layout.stays.is_empty() {
            return Place::Here;
        }
        let Some((last, latest)) = self.stays_of(name).next() else { return Place::Here };
        let released = self.log.tip().facts.released;
        let takes_it = |(_, stay): &(SensorNo, &Stay)| {
            let left = stay.left.as_ref().filter(|left| left.version > released && left.closed.is_none());
            left.is_some_and(|left| stay.came < Some(time) && time <= left.moved_at)
        };
        if matches!(origin, Origin::Broker | Origin::Offered)
            && let Some((no, _)) = self.stays_of(name).find(takes_it)
        {
            return Place::Under(no);
        }
        match (&latest.left, origin) {
            (None, _) if latest.came < Some(time) || origin.waives(Doubt::Move) => Place::Here,
            (None, _) => Place::Pending(last, Doubt::Move),
            (Some(left), Origin::Gateway | Origin::Passed) => Place::Gone(&left.now_at.1),
            // A broker that both depots share goes on sending the sensor's readings for good.
            (Some(left), Origin::Broker) if left.version <= released && time > left.moved_at => {
                Place::Gone(&left.now_at.1)
            }
            (Some(_), _) => Place::Pending(last, Doubt::Left),
        }
    }

    /// The name's stays here that a move began or ended, the latest first, each with the last number in it.
    fn stays_of(&self, name: &str) -> impl Iterator<Item = (SensorNo, &Stay)> + use<'_, L> {
        let stays = &self.numbering.layout.stays;
        let spells = self.numbering.all_of_name(name).chunk_by(|_, next| !stays.contains_key(next));
        spells.rev().filter_map(|numbers| Some((*numbers.last()?, stays.get(&numbers[0])?)))
    }
}
