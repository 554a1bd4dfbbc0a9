//! The covered readings of each *stay*, by their own times. A stay is a sensor's spell at one depot: a move or a retirement ends
//! it, and a relabel does not.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, ensure};
use tiertrack_query::{Reading, Time};

use crate::roster::{Labels, Roster, Sensor};
use crate::truth::Logged;

/// A depot, and the first number that the sensor had in this stay.
pub type StayNo = (usize, usize);

/// A row of the table `readings`.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    /// The sensor as it was labelled when this was logged.
    pub sensor: &'a Sensor,
    pub reading: Reading,
    pub previous: Option<Reading>,
    pub logged_at: Time,
}

impl Row<'_> {
    pub fn labels(&self) -> &Labels {
        &self.sensor.labels
    }
}

/// It has at least one reading.
pub struct Stay<'a> {
    pub rows: Vec<Row<'a>>,
    /// The sensor under each of its sets of labels, in order.
    pub sensors: Vec<&'a Sensor>,
}

impl<'a> Stay<'a> {
    pub fn name(&self) -> &'a str {
        &self.sensors[0].name
    }

    pub fn is_over(&self) -> bool {
        self.sensors.last().is_some_and(|it| it.retired_in.is_some())
    }

    /// Whether no reading was logged in a later batch than a newer one.
    pub fn came_in_order(&self) -> bool {
        self.rows.is_sorted_by_key(|row| row.logged_at)
    }
}

pub struct Stays<'a> {
    roster: &'a Roster,
    stays: BTreeMap<StayNo, Stay<'a>>,
}

impl<'a> Stays<'a> {
    /// `covered` has each reading with its depot, in any order.
    pub fn new(roster: &'a Roster, covered: impl Iterator<Item = (usize, Logged)>) -> Stays<'a> {
        let mut all = Stays { roster, stays: BTreeMap::new() };
        for (depot, entry) in roster.depots.iter().enumerate() {
            for (no, sensor) in entry.sensors.iter().enumerate() {
                let stay = all.stays.entry(all.number_of(depot, no));
                stay.or_insert(Stay { rows: Vec::new(), sensors: Vec::new() }).sensors.push(sensor);
            }
        }
        for (depot, Logged { reading, logged_at, .. }) in covered {
            let no = usize::from(reading.sensor);
            let row = Row { sensor: &roster.depots[depot].sensors[no], reading, previous: None, logged_at };
            all.stays.get_mut(&all.number_of(depot, no)).expect("every sensor is in a stay").rows.push(row);
        }
        all.stays.retain(|_, stay| !stay.rows.is_empty());
        for Stay { rows, .. } in all.stays.values_mut() {
            rows.sort_by_key(|row| row.reading.time);
            (1..rows.len()).for_each(|no| rows[no].previous = Some(rows[no - 1].reading));
        }
        all
    }

    /// A relabel retires a sensor's number, and gives its name another in the same version of the fleet.
    pub fn number_of(&self, depot: usize, sensor: usize) -> StayNo {
        let sensors = &self.roster.depots[depot].sensors;
        let is_earlier = |it: &Sensor| it.name == sensors[sensor].name && it.retired_in == sensors[sensor].added;
        sensors[..sensor].iter().rposition(is_earlier).map_or((depot, sensor), |earlier| self.number_of(depot, earlier))
    }

    pub fn iter(&self) -> impl Iterator<Item = (StayNo, &Stay<'a>)> {
        self.stays.iter().map(|(&number, stay)| (number, stay))
    }

    pub fn keys(&self) -> impl Iterator<Item = (&'a str, Time)> {
        self.stays.values().flat_map(|stay| stay.rows.iter().map(|row| (stay.name(), row.reading.time)))
    }

    pub fn check_once(&self) -> Result<()> {
        let mut seen = HashSet::new();
        let again = self.keys().find(|&key| !seen.insert(key));
        ensure!(again.is_none(), "a reading counts twice: {again:?}");
        Ok(())
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use crate::action::Action;

    /// Two depots of one sensor each, after these corrections.
    pub fn roster(corrections: &[Action]) -> Roster {
        let mut roster = Roster { hubs: vec![true], ..Roster::default() };
        (0..2).for_each(|_| roster.add_depot(0, 1));
        roster.commit(0);
        for (&action, version) in corrections.iter().zip(1..) {
            roster.correct(action).unwrap();
            roster.commit(version);
        }
        roster
    }

    /// Each of `log` is a batch of its own: a depot, a sensor's number, a time in seconds and a whole value.
    pub fn stays<'a>(roster: &'a Roster, log: &[(usize, u16, Time, i64)]) -> Stays<'a> {
        let logged = |(&(depot, sensor, time, value), logged_at): (&(_, _, Time, i64), _)| {
            let reading = Reading { sensor, time: 1000 * time, value: 1000 * value };
            (depot, Logged { reading, device: 0, fleet: 0, logged_at, boot: 1, at: 0 })
        };
        Stays::new(roster, log.iter().zip(0..).map(logged))
    }

    #[test]
    fn previous_goes_by_time_through_a_relabel_and_starts_afresh_after_a_move() {
        let moves = [(0, 0, 1), (1, 1, 0)].map(|(depot, sensor, to)| Action::MoveSensor { depot, sensor, to });
        let roster = roster(&[Action::Relabel { depot: 0, sensor: 0 }, moves[0], moves[1]]);
        let stays = stays(&roster, &[(0, 0, 30, 3), (0, 1, 10, 1), (0, 1, 20, 2), (1, 1, 40, 4), (0, 2, 50, 5)]);
        let previous = |(_, stay): (_, &Stay)| stay.rows.iter().map(|row| row.previous.map(|it| it.value)).collect();
        let previous: Vec<Vec<_>> = stays.iter().map(previous).collect();
        assert_eq!(previous, [vec![None, Some(1000), Some(2000)], vec![None], vec![None]]);
        stays.check_once().unwrap();
    }

    #[test]
    fn a_reading_that_counts_at_both_ends_of_a_move_counts_twice() {
        let roster = roster(&[Action::MoveSensor { depot: 0, sensor: 0, to: 1 }]);
        stays(&roster, &[(0, 0, 10, 1), (1, 0, 10, 1)]).check_once().unwrap();
        assert!(stays(&roster, &[(0, 0, 10, 1), (1, 1, 10, 2)]).check_once().is_err());
    }
}
