//! What a segment holds, in a few hundred bytes: the index by which a search passes over it without decoding it.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Batch, Mark, SensorNo, Sought, Time};

use crate::checkpoint::Checkpoint;

/// Live readings make one span of own times. Each logger that uploads its memory, and each sensor with a wrong clock, makes another.
const MOST_TIME_SPANS: usize = 16;
const MOST_SENSOR_SPANS: usize = 64;

/// The first and the last.
type Span = (i64, i64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The line has nothing else by this log time, but for a log time that overfills a segment.
    pub to: Time,
    pub end: Mark,
    /// The last mark of each boot that another follows in it.
    pub boot_ends: Vec<Mark>,
    /// Every reading that counts is of one of these sensors, and dated in one of these spans.
    sensors: Vec<Span>,
    times: Vec<Span>,
}

impl Summary {
    /// For a segment of release 0.3.0, which has none of its own. That had no late readings, so its checkpoints say enough.
    pub fn between(start: &Checkpoint, end: &Checkpoint) -> Summary {
        let (mut sensors, mut times) = (Vec::new(), Vec::new());
        for (sensor, &last) in (0..=SensorNo::MAX).zip(&end.tip.last) {
            let before = start.tip.last_of(sensor);
            if let Some(last) = last.filter(|&last| Some(last) != before) {
                sensors.push((sensor.into(), sensor.into()));
                times.push((before.map_or(Time::MIN, |it| it.time.saturating_add(1)), last.time));
            }
        }
        let (sensors, times) = (cover(sensors, MOST_SENSOR_SPANS), cover(times, MOST_TIME_SPANS));
        Summary { to: end.last_time.unwrap_or(-1), end: end.tip.mark, boot_ends: vec![start.tip.mark], sensors, times }
    }

    /// None of its readings is nearer than this. `None` if it has none that could be the one.
    pub fn distance(&self, sought: Sought) -> Option<u64> {
        let (first, last, sensor) = (self.times.first()?.0, self.times.last()?.1, i64::from(sought.sensor));
        let outside = sought.distance(first, last)?;
        self.sensors.get(self.sensors.partition_point(|span| span.1 < sensor)).filter(|span| span.0 <= sensor)?;
        if outside > 1 { Some(outside) } else { self.times.iter().filter_map(|it| sought.distance(it.0, it.1)).min() }
    }
}

/// The own times that some segments have.
#[derive(Clone)]
pub struct Times(Vec<Span>);

impl Times {
    pub fn of(summaries: &[&Summary]) -> Times {
        Times(cover(summaries.iter().flat_map(|it| &it.times).copied().collect(), MOST_TIME_SPANS))
    }

    /// As [`Summary::distance`].
    pub fn distance(&self, sought: Sought) -> Option<u64> {
        self.0.iter().filter_map(|it| sought.distance(it.0, it.1)).min()
    }
}

pub struct Summariser {
    summary: Summary,
    /// By number, whether it has any reading.
    sensors: Vec<bool>,
}

impl Summariser {
    pub fn after(start: &Checkpoint) -> Summariser {
        let (to, end) = (start.last_time.unwrap_or(-1), start.tip.mark);
        let summary = Summary { to, end, boot_ends: Vec::new(), sensors: Vec::new(), times: Vec::new() };
        Summariser { summary, sensors: Vec::new() }
    }

    pub fn push(&mut self, batch: &Batch) {
        let Summary { to, end, boot_ends, times, .. } = &mut self.summary;
        let before = std::mem::replace(end, end.after(batch));
        boot_ends.extend((before.boot != end.boot).then_some(before));
        *to = batch.logged_at;
        for reading in batch.counted() {
            self.sensors.resize(self.sensors.len().max(usize::from(reading.sensor) + 1), false);
            self.sensors[usize::from(reading.sensor)] = true;
            if times.last().is_none_or(|last| last.0 != reading.time) {
                times.push((reading.time, reading.time));
            }
        }
    }

    pub fn finish(self) -> Summary {
        let sensors = (0..).zip(self.sensors).filter(|it| it.1).map(|it| (it.0, it.0));
        let sensors = cover(sensors.collect(), MOST_SENSOR_SPANS);
        Summary { sensors, times: cover(self.summary.times, MOST_TIME_SPANS), ..self.summary }
    }
}

/// At most so many spans, in order, that cover these and leave out the widest stretches between them.
fn cover(mut spans: Vec<Span>, most: usize) -> Vec<Span> {
    let join_within = |spans: &mut Vec<Span>, width: u64| {
        spans.dedup_by(|next, span| {
            let is_near = next.0 <= span.1.saturating_add_unsigned(width);
            span.1 = if is_near { span.1.max(next.1) } else { span.1 };
            is_near
        });
    };
    spans.sort_unstable();
    join_within(&mut spans, 1);
    let mut widths = Vec::from_iter(spans.windows(2).map(|pair| pair[1].0.abs_diff(pair[0].1)));
    if let Some(place) = widths.len().checked_sub(most) {
        join_within(&mut spans, *widths.select_nth_unstable(place).1);
    }
    spans.shrink_to_fit();
    spans
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tiertrack_query::{Log, MemoryLog, Reading, Side};

    use super::*;
    use crate::segment::{Segment, with_trailer};
    use crate::{Directory, DiskLog, folder, frame};

    #[test]
    fn segments_that_an_earlier_release_packed_are_searched_like_any_others() {
        let (path, mut truth) = (tempfile::tempdir().unwrap(), MemoryLog::new());
        let disk = Arc::new(Directory::lock(path.path()).unwrap());
        let mut log = DiskLog::on(disk.clone(), 150).unwrap();
        for time in 1..200i64 {
            let reading = Reading { sensor: time.trailing_zeros() as u16, time: 3 * time, value: time };
            [&mut log as &mut dyn Log, &mut truth].into_iter().for_each(|log| log.append(time, 7, &[reading]).unwrap());
        }
        for id in log.reader().ids().rev().skip(1) {
            let segment = Segment::read(&*disk, id).unwrap();
            let body = frame::decode(segment.head.salt, segment.bytes(), segment.start).unwrap().0;
            let mut old = frame::begin_file(&with_trailer(&segment.head, None::<()>));
            old[frame::MAGIC.len()] = 2;
            old.extend(frame::encode(segment.head.salt, old.len(), body));
            folder::replace(&*disk, &id.name(), &old).unwrap();
        }
        let log = DiskLog::on(disk, 150).unwrap();
        for (sensor, time) in (0..8).flat_map(|sensor| (0..600).map(move |time| (sensor, time))) {
            for side in [Side::Before, Side::At, Side::After] {
                let sought = Sought { sensor, time, side, after: -1, to: Time::MAX };
                assert_eq!(log.nearest_kept(sought).unwrap(), truth.nearest_kept(sought).unwrap(), "{sought:?}");
            }
        }
    }

    #[test]
    fn a_cover_leaves_out_the_widest_stretches() {
        let spans = vec![(100, 100), (0, 5), (3, 4), (8, 9), (50, 60), (10, 10)];
        assert_eq!(cover(spans.clone(), 9), [(0, 5), (8, 10), (50, 60), (100, 100)]);
        assert_eq!(cover(spans.clone(), 3), [(0, 10), (50, 60), (100, 100)]);
        assert_eq!(cover(spans, 1), [(0, 100)]);
    }
}
