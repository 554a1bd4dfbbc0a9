//! Dates a changed value that comes under the time of its sensor's last message, as Zigbee2MQTT's can.
//!
//! In the log the first value for a time stands. So the changed one is moved to a millisecond after the sensor's newest, and its stamp has
//! the time that it stated. That is how the depot later knows which time its newest reading came under.
//!
//! Open, shut and open under one time are three readings. So the first of them looks like a change if it is sent again with no id.

use std::io;

use tiertrack_query::{Log, SensorNo, Time};

use super::Dater;
use super::index::Heading;
use crate::{Depot, Incoming};

impl<L: Log> Depot<L> {
    /// Whether its sensor has a reading at its time or later. Nearly all have none, and need no search.
    pub(super) fn may_be_a_change(&self, Incoming { sensor, time, .. }: Incoming) -> bool {
        self.last_time_of(sensor) >= Some(time) || self.pending_value(sensor, time).is_some()
    }
}

impl<L: Log> Dater<'_, L> {
    pub(super) fn time_of_change(&mut self, name: SensorNo, reading: Incoming) -> io::Result<Time> {
        let (Incoming { sensor, time: stated, value }, heading) = (reading, Heading::of_changes(name));
        let pending = (stated..).map_while(|time| Some((time, self.depot.pending_value(sensor, time)?))).last();
        let newest = [self.newest.get(&name).copied(), self.depot.newest_of(sensor), pending].into_iter().flatten();
        let Some((last, last_value)) = newest.max_by_key(|it| it.0).filter(|it| it.0 >= stated) else {
            return Ok(stated);
        };
        let of_last = self.sightings.find(heading, (name, 0), last..=last)?;
        let last_stated = of_last.iter().filter(|it| it.stamp.time == last).filter_map(|it| it.stamp.stated).min();
        let last_stated = last_stated.unwrap_or(last);
        if stated < last_stated {
            let changes = self.sightings.find(heading, (name, 0), stated..=stated)?;
            let same = changes.iter().filter(|it| it.stamp.stated == Some(stated) && it.value == value);
            return Ok(same.map(|it| it.stamp.time).max().unwrap_or(stated));
        }
        // A new message's own time may have gone to a changed value.
        Ok(if stated == last_stated && value == last_value { last } else { last + 1 })
    }
}
