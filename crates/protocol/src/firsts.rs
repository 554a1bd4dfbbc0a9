//! Each sensor's first reading that counted after damage.
//!
//! A log that is damaged at its end forgets the readings that it lost, and takes them again if a gateway sends them. A backup that
//! has them may count only those that were not. A sensor's times rise, so none that is older than its first was.
//!
//! These are picked from the lists that make a [tally](crate::tally). They are few, so the root keeps them after that has gone.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::{SensorNo, Time};

use crate::{Cursor, Times};

/// About 30 kB.
const MOST_SENSORS: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Firsts {
    /// The end of the lost range that they follow.
    loss: Time,
    /// They are the first but for any among so many first readings of the era's log.
    pub after: u64,
    /// The cursor's `readings` at the end of the last list. One that does not follow on from there may not have the first.
    readings: u64,
    pub times: BTreeMap<SensorNo, Time>,
}

impl Firsts {
    /// Takes in a list of the last readings that `cursor` counts. The first list after damage begins anew.
    pub fn note(firsts: &mut Option<Firsts>, times: &Times, cursor: Cursor) {
        let count = times.len() as u64;
        let after = cursor.mark.and_then(|mark| mark.count.checked_sub(count));
        let Some((after, readings)) = after.zip(cursor.readings.checked_sub(count)) else { return };
        if let Some((_, loss)) = cursor.losses.ranges().next_back()
            && cursor.losses.damaged_files > 0
            && loss > firsts.as_ref().map_or(cursor.floor.logged_at, |it| it.loss)
        {
            *firsts = Some(Firsts { loss, after, readings, times: BTreeMap::new() });
        }
        let Some(firsts) = firsts.as_mut().filter(|it| it.readings == readings) else { return };
        firsts.readings = cursor.readings;
        // A sensor that has been relabelled has two numbers, and the lower must not be the one that finds no room.
        let mut times = times.clone();
        times.sort_unstable();
        for (sensor, time, _) in times {
            if firsts.times.len() < MOST_SENSORS {
                firsts.times.entry(sensor).or_insert(time);
            }
        }
    }

    pub fn fits(&self) -> bool {
        self.times.len() <= MOST_SENSORS
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::Mark;

    use super::*;

    #[test]
    fn a_reading_after_a_list_that_was_dropped_is_not_taken_for_its_sensors_first() {
        let mut cursor = Cursor::START;
        cursor.losses.push((10, 20));
        cursor.losses.damaged_files = 1;
        let mut firsts = None;
        for (readings, times) in
            [(7, vec![(0, 40, 0), (0, 30, 0)]), (9, vec![(0, 50, 0), (1, 50, 0)]), (11, vec![(2, 70, 0)])]
        {
            Firsts::note(
                &mut firsts,
                &times,
                Cursor { readings, mark: Some(Mark { count: readings, boot: 1 }), ..cursor },
            );
        }
        assert_eq!(firsts.map(|it| (it.after, it.times)), Some((5, [(0, 30), (1, 50)].into())));
    }
}
