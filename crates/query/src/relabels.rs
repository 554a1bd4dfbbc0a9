//! Which of a depot's sensor numbers are one sensor under different labels.
//!
//! A relabel retires a number and adds another of the same name in one version. Nothing else does that at one depot, so the list of
//! sensors shows it. The numbers that relabels join are one **stay**, within which readings are each other's neighbours.
//!
//! Before release 0.4.0 a relabel began a new stay. Those of that time still do, so that no excursion or window changes in an upgrade.

use std::sync::Arc;

use foldhash::HashMap;

use crate::{Catalog, DepotId, Layout, Logged, Numbered, Sensor, SensorNo, Version};

/// By number, the stay of each sensor that has been relabelled.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Relabels(Arc<[Option<Arc<[SensorNo]>>]>);

impl Layout {
    pub fn relabels(&self) -> Relabels {
        Relabels::after(self.history.stays_parted_to, &self.sensors)
    }
}

impl Catalog {
    pub fn relabels_at(&self, depot: DepotId) -> Relabels {
        Relabels::after(self.history.stays_parted_to, &self.depots[depot as usize].sensors)
    }
}

impl Relabels {
    fn after(version: Version, sensors: &[Sensor]) -> Relabels {
        let numbered = || sensors.iter().zip(0..=SensorNo::MAX);
        let ends = numbered().filter(|(it, _)| it.retired > Some(it.added.max(version)));
        let ends: HashMap<_, _> = ends.map(|(it, no)| ((it.name.as_str(), it.retired), no)).collect();
        if ends.is_empty() {
            return Relabels::default();
        }
        let predecessor = |it: &Sensor| ends.get(&(it.name.as_str(), Some(it.added))).copied();
        let successors: HashMap<_, _> = numbered().filter_map(|(it, no)| Some((predecessor(it)?, no))).collect();
        let mut stays = vec![None; if successors.is_empty() { 0 } else { sensors.len() }];
        for (_, first) in numbered().filter(|(it, no)| successors.contains_key(no) && predecessor(it).is_none()) {
            let stay: Arc<[_]> = std::iter::successors(Some(first), |no| successors.get(no).copied()).collect();
            stay.iter().for_each(|&no| stays[usize::from(no)] = Some(stay.clone()));
        }
        Relabels(stays.into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The numbers of a sensor's stay, oldest first. Its own is among them.
    #[inline]
    pub fn stay<'a>(&'a self, sensor: &'a SensorNo) -> &'a [SensorNo] {
        self.0.get(usize::from(*sensor)).and_then(Option::as_deref).unwrap_or(std::slice::from_ref(sensor))
    }

    /// The last number of a sensor's stay, which has its present profile.
    pub fn last(&self, sensor: SensorNo) -> SensorNo {
        *self.stay(&sensor).last().expect("a sensor is in its own stay")
    }

    /// The newest reading of a sensor's stay, given the `last` of each number.
    pub fn newest(&self, sensor: SensorNo, last: &[Option<Logged>]) -> Option<Numbered> {
        let own = |&sensor: &SensorNo| Some(Numbered { sensor, logged: (*last.get(usize::from(sensor))?)? });
        self.stay(&sensor).iter().filter_map(own).max_by_key(|it| it.time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sensor_that_is_brought_back_begins_another_stay() {
        let spells = [("a", 0, Some(1)), ("b", 0, Some(1)), ("a", 1, Some(2)), ("a", 2, Some(3)), ("a", 4, None)];
        let sensors = spells.map(|(name, added, retired)| Sensor { name: name.into(), added, retired, profile: None });
        let relabels = Relabels::after(0, &sensors);
        assert_eq!([&3, &1, &4].map(|no| relabels.stay(no)), [&[0, 2, 3][..], &[1], &[4]]);
        let since_an_upgrade = Relabels::after(1, &sensors);
        assert_eq!([&0, &3].map(|no| since_an_upgrade.stay(no)), [&[0][..], &[2, 3]]);
    }
}
