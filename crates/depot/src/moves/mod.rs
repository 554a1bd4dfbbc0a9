//! A depot's side of a sensor's move. `docs/moves.md` tells the whole story.
//!
//! A reading can count in only one stay at a time. The old stay may count what is dated up to `moved_at`, until it is **released**. The
//! new one counts what is dated later at once, and anything earlier only when every earlier stay is released and is known to lack it.

mod answering;
mod belated;
mod errands;
mod leaving;
mod twins;

use tiertrack_protocol::Now;
use tiertrack_protocol::time::Mono;
use tiertrack_query::{Doubt, Log, Reading, SensorNo, Stay, Time};

pub(super) use self::answering::Answering;
pub(super) use self::errands::Errands;
pub(super) use self::leaving::Releasing;
pub(super) use self::twins::Twins;
use super::numbering::Numbering;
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
    /// Whether a sensor of this name is here, or has been.
    pub fn has_had(&self, name: &str) -> bool {
        !self.numbering.all_of_name(name).is_empty()
    }

    pub fn place(&self, name: &str, time: Time, origin: Origin) -> Place<'_> {
        if self.numbering.layout.stays.is_empty() {
            return Place::Here;
        }
        let stays = || stays_of(&self.numbering, name).map(|(numbers, stay)| (numbers[numbers.len() - 1], stay));
        let Some((last, latest)) = stays().next() else { return Place::Here };
        let released = self.log.tip().facts.released;
        let takes_it = |(_, stay): &(SensorNo, &Stay)| {
            let left = stay.left.as_ref().filter(|left| left.version > released);
            left.is_some_and(|left| stay.came < Some(time) && time <= left.moved_at)
        };
        if matches!(origin, Origin::Broker | Origin::Kept | Origin::Offered)
            && let Some((no, _)) = stays().find(takes_it)
        {
            return Place::Under(no);
        }
        match (&latest.left, origin) {
            (None, _) if latest.came < Some(time) || origin.waives(Doubt::Move) => Place::Here,
            // A gateway is told that the sensor is retired. A broker's reading may count all the same, so the other stays are asked.
            (None, Origin::Gateway) if self.numbering.working(name).is_none() => Place::Here,
            (None, _) => Place::Pending(last, Doubt::Move),
            (Some(left), Origin::Gateway | Origin::Passed) => Place::Gone(&left.now_at.1),
            // A broker that both depots share goes on sending the sensor's readings for good.
            (Some(left), Origin::Broker) if left.version <= released && time > left.moved_at => {
                Place::Gone(&left.now_at.1)
            }
            (Some(_), _) => Place::Pending(last, Doubt::Left),
        }
    }

    /// Returns when to call again.
    pub(crate) fn tend_moves(&mut self, now: Now) -> Mono {
        self.release_if_due(now)
            .min(self.answer_if_due(now))
            .min(self.tend_pending(now))
            .min(self.answer_order_if_due(now))
    }

    /// Whether a move has ended the stay that this number is of. A retirement in between does not begin another.
    pub(crate) fn has_left(&self, no: SensorNo) -> bool {
        stays_of(&self.numbering, self.name_of(no)).any(|(numbers, stay)| numbers.contains(&no) && stay.left.is_some())
    }

    /// Whether a reading that another line has logged to count is from before its stay, and so was [`Origin::Checked`] then. Those
    /// answers hold for good. But once this line has released the stay, a later depot may have been told that it lacks the reading.
    pub(crate) fn was_checked(&self, Reading { sensor, time, .. }: Reading) -> bool {
        let is_open = |stay: &Stay| stay.left.as_ref().is_none_or(|left| left.version > self.log.tip().facts.released);
        stays_of(&self.numbering, self.name_of(sensor))
            .any(|(numbers, stay)| numbers.contains(&sensor) && Some(time) <= stay.came && is_open(stay))
    }

    /// Whether no move came between two numbers of a name. A retirement may have.
    pub(crate) fn share_a_stay(&self, one: SensorNo, other: SensorNo) -> bool {
        stays_of(&self.numbering, self.name_of(one))
            .any(|(numbers, _)| numbers.contains(&one) && numbers.contains(&other))
    }

    pub(crate) fn latest_stay(&self, name: &str) -> Option<&Stay> {
        stays_of(&self.numbering, name).next().map(|it| it.1)
    }
}

/// A name's stays here that a move began or ended, the latest first, each with its numbers.
fn stays_of<'a>(numbering: &'a Numbering, name: &str) -> impl Iterator<Item = (&'a [SensorNo], &'a Stay)> + use<'a> {
    let stays = &numbering.layout.stays;
    let spells = numbering.all_of_name(name).chunk_by(|_, next| !stays.contains_key(next));
    spells.rev().filter_map(|numbers| Some((numbers, stays.get(&numbers[0])?)))
}
