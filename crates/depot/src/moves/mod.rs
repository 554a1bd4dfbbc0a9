//! A depot's side of a sensor's move. `docs/moves.md` tells the whole story.
//!
//! A reading can count in only one stay at a time. The old stay may count what is dated up to `moved_at`, until it is **released**. The
//! new one counts what is dated later at once, and anything earlier only when every earlier stay is released and is known to lack it.
//!
//! A stay's first readings may repeat the last of the stay before, so they are checked too. If it ends during any check, its release waits for that,
//! since the next stay may be another owner's.
//! Those checks ask only about stays that had ended when it began, so no two releases wait for each other.

mod answering;
mod arrivals;
mod belated;
mod errands;
mod leaving;
mod twins;

use std::ops::RangeInclusive;

use tiertrack_protocol::Now;
use tiertrack_protocol::time::Mono;
use tiertrack_query::{Departure, Doubt, Log, Reading, SensorNo, Stay, Time};

pub(super) use self::answering::Answering;
pub(super) use self::errands::Errands;
pub(super) use self::leaving::Releasing;
pub(super) use self::twins::Twins;
use super::numbering::Numbering;
use super::{Depot, Incoming, Origin};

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
        let drained = self.log.tip().facts.released.max(self.releasing.drained);
        if (matches!(origin, Origin::Broker | Origin::Kept | Origin::Offered) || origin.waives(Doubt::Move))
            && let Some((numbers, _)) = self.open_stay(name, time).filter(|it| it.1.left.is_some())
        {
            return Place::Under(numbers[numbers.len() - 1]);
        }
        match (&latest.left, origin) {
            (None, _) if latest.came < Some(time) || origin.waives(Doubt::Move) => Place::Here,
            // A gateway is told that the sensor is retired. A broker's reading may count all the same, so the other stays are asked.
            (None, Origin::Gateway) if self.numbering.working(name).is_none() => Place::Here,
            (None, _) => Place::Pending(last, Doubt::Move),
            (Some(left), Origin::Gateway | Origin::Passed) => Place::Gone(&left.now_at.1),
            // A broker that both depots share goes on sending the sensor's readings for good.
            (Some(left), Origin::Broker) if left.version <= drained && time > left.moved_at => {
                Place::Gone(&left.now_at.1)
            }
            (Some(_), _) => Place::Pending(last, Doubt::Left),
        }
    }

    /// Whether a message without a time may have waited since before its sensor left.
    pub(crate) fn may_predate_move(&self, Incoming { sensor, .. }: Incoming, waited_from: Option<Time>) -> bool {
        let left = self.latest_stay(sensor).and_then(|it| it.left.as_ref()).zip(waited_from);
        left.is_some_and(|(left, from)| from <= left.moved_at)
    }

    /// The stay that this time falls in, with its numbers, if a move began or ended it and it has not been released.
    pub(crate) fn open_stay(&self, name: &str, time: Time) -> Option<(&[SensorNo], &Stay)> {
        let takes_it = |left: &Departure| left.version > self.log.tip().facts.released && time <= left.moved_at;
        stays_of(&self.numbering, name).find(|it| it.1.came < Some(time) && it.1.left.as_ref().is_none_or(takes_it))
    }

    /// The first number of the stay that this one is of, and that stay, if it has ended and has yet to be released.
    pub(crate) fn unreleased_stay(&self, no: SensorNo) -> Option<(SensorNo, &Stay)> {
        let (numbers, stay) = stays_of(&self.numbering, self.name_of(no)).find(|it| it.0.contains(&no))?;
        (stay.left.as_ref()?.version > self.log.tip().facts.released).then_some((numbers[0], stay))
    }

    /// The same, if its pending readings with these times, which wait as having moved here, are to count in it.
    fn stay_that_checks(&self, no: SensorNo, times: &RangeInclusive<Time>) -> Option<(SensorNo, &Stay)> {
        let has_them = |stay: &Stay| {
            let end = stay.left.as_ref().map(|left| left.moved_at);
            !stay.earlier.is_empty() && Some(*times.end()) <= end
        };
        self.unreleased_stay(no).filter(|it| has_them(it.1))
    }

    /// Whether a reading is from before its number's stay, which has ended and waits for such readings to be checked.
    pub(crate) fn precedes_unreleased_stay(&self, no: SensorNo, time: Time) -> bool {
        self.stay_that_checks(no, &(time..=time)).is_some_and(|it| Some(time) <= it.1.came)
    }

    /// The last time that a retired sensor's readings count without an operator. A disk that hears of the retirement late logs that where its
    /// log ends, which may be long before it.
    pub(crate) fn worked_to(&self, sensor: SensorNo) -> Option<Time> {
        let layout = &self.numbering.layout;
        Some(self.retired_at(sensor)?.max(layout.history.time_of(layout.sensors[usize::from(sensor)].retired?)))
    }

    /// Returns when to call again.
    pub(crate) fn tend_moves(&mut self, now: Now) -> Mono {
        self.release_if_due(now)
            .min(self.answer_if_due(now))
            .min(self.tend_pending(now))
            .min(self.answer_order_if_due(now))
    }

    /// When a move began the stay that this number is of.
    pub(crate) fn came_at(&self, no: SensorNo) -> Option<Time> {
        stays_of(&self.numbering, self.name_of(no)).find(|it| it.0.contains(&no))?.1.came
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

    /// A name's numbers that no move parts from this one, oldest first. A retirement may.
    pub(crate) fn numbers_between_moves<'a>(&'a self, sensor: &'a SensorNo) -> &'a [SensorNo] {
        let own = between_moves(&self.numbering, self.name_of(*sensor)).find(|it| it.contains(sensor));
        own.unwrap_or(std::slice::from_ref(sensor))
    }

    pub(crate) fn latest_stay(&self, name: &str) -> Option<&Stay> {
        stays_of(&self.numbering, name).next().map(|it| it.1)
    }
}

/// A name's stays here that a move began or ended, the latest first, each with its numbers.
fn stays_of<'a>(numbering: &'a Numbering, name: &str) -> impl Iterator<Item = (&'a [SensorNo], &'a Stay)> + use<'a> {
    let stays = &numbering.layout.stays;
    between_moves(numbering, name).filter_map(|numbers| Some((numbers, stays.get(&numbers[0])?)))
}

/// A name's numbers, parted at each move, the latest first.
fn between_moves<'a>(numbering: &'a Numbering, name: &str) -> impl Iterator<Item = &'a [SensorNo]> + use<'a> {
    numbering.all_of_name(name).chunk_by(|_, next| !numbering.layout.stays.contains_key(next)).rev()
}
