//! A reading has the labels that its sensor had at the reading's own time, whenever it comes.
//!
//! So a stay's numbers never fall as time rises, and every reader may take a change of number for the relabel. Only a disk that has not
//! heard of a change can go against that, and what it has acknowledged keeps its number.

use tiertrack_protocol::timing::CLOCK_TOLERANCE;
use tiertrack_query::{Log, Reading, SensorNo, Time, Version};

use super::Depot;

impl<L: Log> Depot<L> {
    /// The number that had a sensor's labels at a time, among those that its name has had in `fleet` with no move between. Any time
    /// before the first is that one's. `date` is the present.
    pub(super) fn number_at(&self, sensor: SensorNo, time: Time, (fleet, date): (Version, Time)) -> SensorNo {
        let (sensors, numbers) = (&self.numbering.layout.sensors, self.numbers_between_moves(&sensor));
        let is_known = |no: SensorNo| no <= sensor || sensors[usize::from(no)].added <= fleet;
        let known = &numbers[..numbers.partition_point(|&no| is_known(no))];
        let Some((&last, earlier)) = known.split_last() else { return sensor };
        earlier.iter().rev().copied().take_while(|&no| time <= self.end_of_labels(no, date)).last().unwrap_or(last)
    }

    /// The last time that a retired number is for. Roots whose clock was ahead must not keep its labels on the readings of the present.
    fn end_of_labels(&self, sensor: SensorNo, date: Time) -> Time {
        let layout = &self.numbering.layout;
        match layout.history.time_of(layout.sensors[usize::from(sensor)].retired.unwrap_or(0)) {
            time if time <= date + CLOCK_TOLERANCE => time,
            _ => self.retired_at(sensor).map_or(date, |heard_at| heard_at.min(date)) - 1,
        }
    }
}

/// Keeps a reading's number between those of its neighbours in time, where those are in order themselves.
pub(super) fn between(reading: Reading, before: Option<SensorNo>, after: Option<SensorNo>) -> Reading {
    let (least, most) = (before.unwrap_or(0), after.unwrap_or(SensorNo::MAX));
    Reading { sensor: if least <= most { reading.sensor.clamp(least, most) } else { reading.sensor }, ..reading }
}
