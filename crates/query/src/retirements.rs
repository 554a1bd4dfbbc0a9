//! Which retired sensors a query may leave out.
//!
//! A new query should have no group for a label that was corrected long ago. But a depot that is offline goes on logging
//! for a sensor until it hears of the retirement, and those readings belong in the query's windows. So a sensor is left out
//! only once its depot has been covered past the change, or has been retired itself. If later readings are to count for it after all, it is
//! first **revived**: it is then in every query whose windows they may fall in, and in every rule.

use serde::{Deserialize, Serialize};

use crate::{Catalog, DepotId, Sensor, SensorNo, Time, Version};

/// What one depot is known to have heard, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retirements(Vec<Heard>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Heard {
    /// It applies to what is born in this catalog version or later, so nothing that exists already is changed.
    from: Version,
    /// The sensors that were retired by this version log nothing more.
    fleet: Version,
    /// The newest time that any of their readings has. `None` if the depot itself was retired, and reports no more.
    newest: Option<Time>,
}

impl Retirements {
    /// Whether a sensor can add nothing to a query that was `born` in some version, and has windows from `since` if any.
    pub fn leave_out(&self, sensor: &Sensor, born: Version, since: Option<Time>) -> bool {
        let is_over = |it: &Heard| sensor.is_retired_by(it.fleet) && since.is_none_or(|since| Some(since) > it.newest);
        sensor.retired.is_some() && self.0.iter().any(|it| it.from <= born && is_over(it))
    }

    /// Whether a sensor's depot had itself been retired, when a rule was `born`.
    pub fn went_with_depot(&self, sensor: &Sensor, born: Version) -> bool {
        self.0.iter().any(|it| it.from <= born && it.newest.is_none() && sensor.is_retired_by(it.fleet))
    }

    pub fn retire_depot(&mut self, version: Version) {
        self.0.push(Heard { from: version, fleet: version, newest: None });
    }

    /// It will report after all, and may have been offline throughout.
    pub fn bring_back_depot(&mut self) {
        self.0.retain(|heard| heard.newest.is_some());
    }
}

/// A depot is covered under this version of the fleet, and no sensor that it retired will have a reading after `newest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    pub depot: DepotId,
    pub fleet: Version,
    pub newest: Time,
}

impl Catalog {
    /// Whether it shows that a depot has heard of more retirements than was known.
    pub fn is_news(&self, Coverage { depot, fleet, .. }: Coverage) -> bool {
        let entry = &self.depots[depot as usize];
        let known = entry.retirements.0.iter().rfind(|heard| heard.newest.is_some()).map_or(0, |heard| heard.fleet);
        known < fleet && entry.sensors.iter().any(|it| it.is_retired_by(fleet) && !it.is_retired_by(known))
    }

    /// The first version whose queries may leave out a sensor that a depot has under this fleet or a later one, and the first fleet under which
    /// none does. Only an epoch takes a cursor back to such a fleet.
    pub fn left_out_under(&self, depot: DepotId, fleet: Version) -> Option<(Version, Version)> {
        let heard = self.depots[depot as usize].retirements.0.iter();
        let later = heard.filter(|heard| heard.fleet > fleet && heard.newest.is_some());
        later.map(|heard| (heard.from, heard.fleet)).reduce(|first, last| (first.0, last.1))
    }

    /// The sensors that a query or a rule leaves out because their depot had been retired, though it may have logged for them since it
    /// was covered under `fleet`. Not those that have been revived up to `time`.
    pub fn gone_with(&self, depot: DepotId, fleet: Version, time: Time) -> Vec<SensorNo> {
        let (entry, windowed) = (&self.depots[depot as usize], self.queries.values().filter(|it| it.since.is_some()));
        let last = windowed.map(|it| it.born).chain(self.rules.all().map(|it| it.1.terms.born)).max().unwrap_or(0);
        let is_gone = |it: &Sensor| !it.is_retired_by(fleet) && entry.retirements.went_with_depot(it, last);
        let gone = (0..=SensorNo::MAX).zip(&entry.sensors).filter(|it| is_gone(it.1));
        gone.map(|it| it.0).filter(|no| entry.revived.get(no) < Some(&time)).collect()
    }

    /// Revives retired sensors, each for readings up to a time. Returns whether a percentile had [no room](Catalog::crowded_out_of) for some.
    pub fn revive(&mut self, depot: DepotId, sensors: &[(SensorNo, Time)]) -> bool {
        let before = self.clone();
        self.version += 1;
        let entry = &mut *self.depots[depot as usize];
        for &(no, newest) in sensors {
            entry.revived.insert(no, newest);
            entry.first_revivals.entry(no).or_insert((self.version, newest));
        }
        let is_crowded = self.crowd_out(&before, depot);
        let overfull = self.find_groups(&before);
        assert!(overfull.is_empty(), "only buckets limit a revived sensor, and room has been made");
        is_crowded
    }

    /// Tells the catalog of a [`Coverage`]. Only queries and rules that are added afterwards are affected.
    pub fn note_coverage(&mut self, depot: DepotId, fleet: Version, newest: Time) {
        if self.is_news(Coverage { depot, fleet, newest }) {
            let heard = Heard { from: self.version + 1, fleet, newest: Some(newest) };
            self.depots[depot as usize].retirements.0.push(heard);
        }
    }
}
