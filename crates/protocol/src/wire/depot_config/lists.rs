//! The lists of sensors in one config. Few different ones occur, and nearly all are whole classes.

use std::sync::Arc;

use foldhash::HashMap;
use tiertrack_query::SensorNo;

use super::PARTS_PER_ITEM;
use crate::wire::coder::{Coder, Field};
use crate::wire::mixer::{Context, context};

#[derive(Default)]
pub(super) struct Lists<'a> {
    /// By sensor.
    classes: &'a [u16],
    /// By class, once a list has been spelled out.
    members: Vec<Vec<SensorNo>>,
    seen: Vec<Arc<[SensorNo]>>,
    /// Only a writer needs these.
    places: HashMap<Arc<[SensorNo]>, usize>,
}

impl<'a> Lists<'a> {
    pub fn new(classes: &'a [u16]) -> Lists<'a> {
        Lists { classes, ..Lists::default() }
    }

    pub fn code(&mut self, coder: &mut Coder, on: &[Context], list: &mut Arc<[SensorNo]>) {
        match coder.index(Field::Layout, on, self.seen.len(), self.places.get(list).copied()) {
            Some(place) => list.clone_from(&self.seen[place]),
            None => {
                self.spell(coder, list);
                self.places.extend((!coder.is_reading()).then(|| (list.clone(), self.seen.len())));
                self.seen.push(list.clone());
            }
        }
        coder.afford(list.len() / PARTS_PER_ITEM);
    }

    fn spell(&mut self, coder: &mut Coder, list: &mut Arc<[SensorNo]>) {
        if self.members.is_empty() {
            for (no, &class) in (0..=SensorNo::MAX).zip(self.classes) {
                self.members.resize_with(self.members.len().max(usize::from(class) + 1), Vec::new);
                self.members[usize::from(class)].push(no);
            }
            coder.afford(self.classes.len() / PARTS_PER_ITEM + self.members.len());
        }
        let class_begun_by =
            |no: &SensorNo| self.classes.get(usize::from(*no)).filter(|&&it| self.members[usize::from(it)][0] == *no);
        let classes = Vec::from_iter(list.iter().filter_map(class_begun_by).copied());
        let is_whole =
            coder.is(Field::Layout, &[context!(11)], self.sensors_of(&classes).as_deref() == Some(&list[..]));
        let (mut numbers, mut previous) = (if is_whole { classes } else { list.to_vec() }, 0);
        coder.list(context!(Field::Layout, 2), &mut numbers, |coder, number| {
            coder.int(Field::Layout, &[6, context!(6, previous)], previous.into(), number);
            previous = *number;
        });
        if coder.is_reading() {
            match if is_whole { self.sensors_of(&numbers) } else { Some(numbers) } {
                Some(sensors) => *list = sensors.into(),
                None => coder.fail(),
            }
        }
    }

    /// `None` unless they are classes, in order.
    fn sensors_of(&self, classes: &[u16]) -> Option<Vec<SensorNo>> {
        let mut sensors = classes.is_sorted_by(|a, b| a < b).then(Vec::new)?;
        for &class in classes {
            sensors.extend_from_slice(self.members.get(usize::from(class))?);
        }
        sensors.sort_unstable();
        Some(sensors)
    }
}
