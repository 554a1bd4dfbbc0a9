//! A depot's sensors, sorted into **classes** that nothing but their names tells apart.
//!
//! A depot of thousands of sensors has a hundred or so classes, and whatever does not read `sensor` is worked out once for each.

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::{DepotEntry, SensorNo};

/// In order of their first sensors.
pub(crate) type ClassNo = u16;

#[derive(Default)]
pub(crate) struct Classes {
    pub of_sensor: Vec<ClassNo>,
    /// The first sensor of each, which stands for it.
    pub firsts: Vec<SensorNo>,
    pub has_retired: bool,
    /// By sensor, the next of its class. Zero ends a class, since no sensor comes before that one.
    next: Vec<SensorNo>,
    /// By set of labels, the class of the working sensors that have it. All `None` between depots.
    by_set: Vec<Option<ClassNo>>,
}

impl Classes {
    pub fn of(depot: &DepotEntry) -> Classes {
        let mut classes = Classes::default();
        classes.sort(depot);
        classes
    }

    pub fn sort(&mut self, depot: &DepotEntry) {
        self.clear(depot);
        let (mut others, mut lasts) = (HashMap::default(), Vec::new());
        for ((no, sensor), &set) in (0..=SensorNo::MAX).zip(&depot.sensors).zip(&depot.label_sets) {
            let former = depot.era_of(no.into());
            let known = if sensor.retired.is_none() && former.is_none() {
                self.by_set.resize(self.by_set.len().max(set as usize + 1), None);
                &mut self.by_set[set as usize]
            } else {
                self.has_retired |= sensor.retired.is_some();
                others.entry((set, former, sensor.retired, depot.revived.get(&no))).or_default()
            };
            match *known {
                Some(class) => {
                    self.next[usize::from(std::mem::replace::<SensorNo>(&mut lasts[usize::from(class)], no))] = no
                }
                None => [&mut self.firsts, &mut lasts].into_iter().for_each(|list| list.push(no)),
            }
            self.of_sensor.push(*known.get_or_insert(self.firsts.len() as ClassNo - 1));
        }
        for &no in &self.firsts {
            self.by_set.get_mut(depot.label_sets[usize::from(no)] as usize).map(Option::take);
        }
    }

    /// Puts each sensor in a class of its own.
    pub fn single_out(&mut self, depot: &DepotEntry) {
        self.clear(depot);
        self.has_retired = true;
        self.firsts.extend(0..depot.sensors.len() as SensorNo);
        self.of_sensor.clone_from(&self.firsts);
    }

    fn clear(&mut self, depot: &DepotEntry) {
        [&mut self.of_sensor, &mut self.firsts, &mut self.next].into_iter().for_each(Vec::clear);
        self.next.resize(depot.sensors.len(), 0);
        self.has_retired = false;
    }

    pub fn members(&self, class: ClassNo) -> impl Iterator<Item = SensorNo> {
        let next = |&no: &SensorNo| Some(self.next[usize::from(no)]).filter(|&next| next > 0);
        std::iter::successors(Some(self.firsts[usize::from(class)]), next)
    }

    /// The members of all these, in order.
    pub fn sensors(&self, classes: impl Iterator<Item = ClassNo>) -> Vec<SensorNo> {
        let mut sensors = Vec::new();
        let mut bits = SmallVec::<[u64; 32]>::from_elem(0, self.of_sensor.len().div_ceil(64));
        classes.flat_map(|class| self.members(class)).for_each(|no| bits[usize::from(no / 64)] |= 1 << (no % 64));
        sensors.reserve_exact(bits.iter().map(|word| word.count_ones() as usize).sum());
        for (place, mut word) in bits.into_iter().enumerate() {
            while word != 0 {
                sensors.push((64 * place as u32 + word.trailing_zeros()) as SensorNo);
                word &= word - 1;
            }
        }
        sensors
    }
}
