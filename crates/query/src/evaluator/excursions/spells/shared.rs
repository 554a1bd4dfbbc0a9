//! A group's spells are told once, and each other sensor is then named once. Told to each, ten weeks of a door at 500 probes are 5 million events.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use crate::{ExcursionEvent, News, SensorNo, Stage, Time};

/// The first and the last of each range of starts, and until when those are explained. There is at least one, and they rise.
#[derive(Clone, Debug)]
pub struct Spells(Arc<[(Time, Time, Time)]>);

impl Spells {
    /// The news of these `changes` for each of a group's sensors.
    pub(super) fn told_to(sensors: &[SensorNo], changes: &[(Time, Time, Time)]) -> Vec<(SensorNo, Stage)> {
        let (in_full, others) = sensors.split_at(if changes.len() > 1 { sensors.len().min(1) } else { sensors.len() });
        let stages = changes.iter().map(|&(from, to, until)| Stage::Explained { from, to, until });
        let in_full = stages.flat_map(|stage| in_full.iter().map(move |&sensor| (sensor, stage)));
        in_full.chain(others.iter().map(|&sensor| (sensor, Stage::Likewise(changes.len() as u32)))).collect()
    }

    /// Takes out the events that a [`Stage::Likewise`] stands for, if they are there. Also returns whose they are.
    pub(in crate::evaluator) fn take_last(
        all: &mut Vec<News>,
        likewise: ExcursionEvent,
        count: usize,
    ) -> Option<(SensorNo, Spells)> {
        let (first, sensor) = (all.len().checked_sub(count)?, all.last()?.first().sensor);
        let change = |news: &News| match *news {
            News::Event(it @ ExcursionEvent { stage: Stage::Explained { from, to, until }, .. }) => {
                ((it.rule, it.sensor, it.at) == (likewise.rule, sensor, likewise.at)).then_some((from, to, until))
            }
            _ => None,
        };
        let mut changes: Vec<_> = all[first..].iter().rev().map(change).collect::<Option<_>>()?;
        changes.reverse();
        if changes.is_empty() || !changes.iter().flat_map(|it| [it.0, it.1]).is_sorted() {
            return None;
        }
        all.truncate(first);
        Some((sensor, Spells(changes.into())))
    }

    /// No other start is changed.
    pub fn starts(&self) -> Range<Time> {
        self.0[0].0..self.0[self.0.len() - 1].1 + 1
    }

    /// The news of the ranges that have any of these starts, in order.
    pub fn bearing_on(&self, starts: impl Iterator<Item = Time>) -> Vec<Stage> {
        let range_of = |start| self.0.get(self.0.partition_point(|it| it.1 < start)).filter(|it| it.0 <= start);
        let ranges = BTreeSet::from_iter(starts.filter_map(range_of));
        ranges.into_iter().map(|&(from, to, until)| Stage::Explained { from, to, until }).collect()
    }
}
