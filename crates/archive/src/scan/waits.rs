//! Each sensor's longest wait between readings, which is where an upload that the archive lacks would most likely belong.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use tiertrack_query::Time;

use super::Stretch;

/// Readings are looked at this many at a time, and one by one only in the group that spans the most.
const GROUP: usize = 64;

pub(super) struct Waits {
    period: Range<Time>,
    /// Each sensor's last reading so far, and its longest wait before that.
    of: HashMap<Arc<str>, (Time, Range<Time>)>,
}

impl Waits {
    pub fn within(period: Range<Time>) -> Waits {
        Waits { period, of: HashMap::new() }
    }

    pub fn add(&mut self, Stretch { subject, points, .. }: &Stretch) {
        let (last, longest) = self.of.entry(subject.sensor.clone()).or_insert((self.period.start - 1, 0..0));
        let groups = (0..points.len()).step_by(GROUP).map(|at| &points[at..points.len().min(at + GROUP + 1)]);
        let widest = groups.max_by_key(|it| it[it.len() - 1].time - it[0].time).unwrap_or_default();
        let waits = widest.windows(2).map(|it| it[0].time..it[1].time).chain([*last..points[0].time, longest.clone()]);
        (*longest, *last) = (longest_of(waits), points[points.len() - 1].time.max(*last));
    }

    /// `sensors` have the time that their depots' logs are archived to. The wait after a last reading ends there.
    pub fn longest(mut self, sensors: BTreeMap<Arc<str>, Time>) -> BTreeMap<Arc<str>, Range<Time>> {
        let longest = sensors.into_iter().map(|(sensor, reach)| {
            let (last, longest) = self.of.remove(&sensor).unwrap_or((self.period.start - 1, 0..0));
            (sensor, longest_of([longest, last..self.period.end.min(reach)].into_iter()))
        });
        longest.filter(|it| !it.1.is_empty()).collect()
    }
}

fn longest_of(waits: impl Iterator<Item = Range<Time>>) -> Range<Time> {
    waits.max_by_key(|it| it.end.saturating_sub(it.start)).unwrap_or(0..0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Point, Subject};

    #[test]
    fn it_finds_a_wait_before_within_between_and_after_stretches() {
        let stretch = |times: Vec<Time>| Stretch {
            subject: Subject { sensor: "s".into(), ..Subject::default() }.into(),
            previous: None,
            previous_subject: None,
            points: times.into_iter().map(|time| Point { time, value: 0 }).collect(),
        };
        for gap in [0..300, 63..363, 64..364, 200..500, 450..750, 700..1000] {
            let (mut waits, times) = (Waits::within(1..1000), (1..1000).filter(|&it| it <= gap.start || it >= gap.end));
            let (early, late) = times.partition(|&it| it < 600);
            [early, late].map(stretch).iter().for_each(|it| waits.add(it));
            let longest = waits.longest([("s".into(), 5000), ("unread".into(), 800)].into());
            assert_eq!((&longest["s"], &longest["unread"]), (&gap, &(0..800)));
        }
    }
}
