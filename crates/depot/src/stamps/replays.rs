//! A broker's messages of which the packet id cannot say whether they are new. Each waits as a twin, so none is lost or doubled on a guess.
//!
//! A broker that crashes starts from its last save. It sends again what it had queued then, with no mark, and gives out its last ids again.
//! A broker that reuses ids at once may give an acknowledged message's id to an equal one, and mark that if the connection fails.

use std::io;

use tiertrack_query::{Doubt, Log, MessageId, SensorNo, Stamp, Time};

use super::index::Heading;
use super::sightings::Standing;
use super::{Dater, Dating, Sent};
use crate::Incoming;
use crate::intake::Item;

/// An id that is up to so far behind another has gone back. One that is further behind has gone on, and round.
const MOST_GONE_BACK: u16 = 1 << 14;

/// What a broker has been seen to do with them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PacketIds {
    #[default]
    Unknown,
    GoRound,
    Reused,
}

/// How a broker has handed a message over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handing {
    pub is_marked: bool,
    pub is_queued: bool,
    pub ids: PacketIds,
}

/// What is left of a match by packet id, once the way that the message came has been weighed.
pub(super) struct Weighed {
    /// The time that it has had, if it is a repeat.
    pub first: Option<Time>,
    /// One that is no repeat has an id of its own, or it would be taken for one when it is judged again.
    pub id: MessageId,
    pub is_twin: bool,
}

impl<L: Log> Dater<'_, L> {
    /// `first` is the time that a reading with its id has had.
    pub(super) fn weigh(
        &mut self,
        (name, reading): (SensorNo, Incoming),
        (stamp, first): (Stamp, Option<Time>),
        handing: Option<Handing>,
    ) -> io::Result<Weighed> {
        let plain = Weighed { first, id: stamp.id, is_twin: false };
        let Some(handing @ Handing { is_marked, is_queued, ids }) = handing else { return Ok(plain) };
        Ok(match (stamp.id, first) {
            (MessageId::Delivery { .. }, Some(time)) if self.is_twin_at(reading.sensor, time) => {
                Weighed { is_twin: true, ..plain }
            }
            (MessageId::Delivery { id, hash, at, age, .. }, Some(_)) if is_marked && ids != PacketIds::GoRound => {
                let id = MessageId::Delivery { id, hash, is_marked: false, settled_to: 0, at, age };
                Weighed { first: None, id, is_twin: true }
            }
            (MessageId::Delivery { .. }, None) if self.has_gone_back(reading.sensor, stamp.id, handing)? => {
                Weighed { is_twin: self.has_had_its_like(name, stamp)?, ..plain }
            }
            // It states its time, so it is in doubt only if it would be a change back. What a broker sends again is in its queue.
            (MessageId::Packet { id, hash }, Some(_)) if !is_marked => match self.time_of_change(name, reading)? {
                (time, true) => {
                    let id = MessageId::Packet { id, hash: (!hash).wrapping_add(time as u16) };
                    Weighed { first: None, id, is_twin: is_queued }
                }
                (_, false) => plain,
            },
            _ => plain,
        })
    }

    /// Whether the log must be searched for what a broker may be sending again.
    pub(super) fn has_any_gone_back(&mut self, items: &[Item], sent: &[Sent]) -> io::Result<bool> {
        for (item, sent) in items.iter().zip(sent).filter(|it| it.1.dating == Dating::OnArrival) {
            if let (Ok(reading), Some(handing)) = (item, sent.handing)
                && self.has_gone_back(reading.sensor, sent.id, handing)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether it is queued under a packet id that is not past that of its sensor's last reading.
    fn has_gone_back(&mut self, sensor: &str, id: MessageId, handing: Handing) -> io::Result<bool> {
        let may_be_replayed = handing.is_queued && handing.ids != PacketIds::Reused;
        let (MessageId::Delivery { id, .. }, Some(&name), true) =
            (id, self.depot.numbers_of(sensor).first(), may_be_replayed)
        else {
            return Ok(false);
        };
        if !self.last_ids.contains_key(&name) {
            let last = self.depot.last_time_of(sensor).map(|time| self.own_stamps.of(self.depot, sensor, time));
            let last = last.transpose()?.flatten().map(|it| it.id);
            self.last_ids.insert(name, if let Some(MessageId::Delivery { id, .. }) = last { Some(id) } else { None });
        }
        Ok(self.last_ids[&name].is_some_and(|last| last.wrapping_sub(id) < MOST_GONE_BACK))
    }

    /// Whether the log has a message with the same packet id and bytes.
    fn has_had_its_like(&mut self, name: SensorNo, stamp: Stamp) -> io::Result<bool> {
        let Some((heading, _)) = Heading::of(&stamp, name) else { return Ok(false) };
        let earlier = self.sightings.find(heading, (name, stamp.place), 0..=Time::MAX)?;
        Ok(earlier.iter().any(|it| it.standing != Standing::InBatch))
    }

    fn is_twin_at(&self, sensor: &str, time: Time) -> bool {
        let mut suspects =
            self.depot.numbers_of(sensor).iter().filter_map(|&no| self.depot.pending.suspect_at(no, time));
        suspects.any(|it| it.doubt == Doubt::Twin)
    }
}
