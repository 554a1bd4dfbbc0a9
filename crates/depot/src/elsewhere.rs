//! What can be known of the readings that a disk has under its floors, and that it logged by itself.
//!
//! Each era that the disk lacks some of is asked whether such a reading can have counted in it. If an era's [tally](tiertrack_protocol::tally)
//! names it, it has **counted elsewhere**. If no era can have it, it is **early**, and counts now. The rest are in doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Log, Logged, Reading, SensorNo, Time};

use tiertrack_protocol::tally::check;

/// What one era can have counted of one sensor.
#[derive(Clone, Debug)]
pub(super) struct Evidence {
    /// Nothing outside these times.
    pub oldest: Time,
    pub newest: Time,
    /// In order, each with its check. After the first of `exact` and up to the second, it counted just these.
    pub named: Vec<(Time, u8)>,
    pub exact: (Time, Time),
}

/// One sensor's consecutive readings that have all counted elsewhere, or that are early and have nothing between them that can have.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Stretch {
    pub first: Time,
    pub last: Logged,
}

/// By the log's numbers, and in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Stretches(BTreeMap<SensorNo, Vec<Stretch>>);

impl Evidence {
    fn names_any(&self, from: Time, to: Time) -> bool {
        self.named.get(self.named.partition_point(|it| it.0 < from)).is_some_and(|it| it.0 <= to)
    }

    pub fn may_have_any(&self, from: Time, to: Time) -> bool {
        let (from, to) = (from.max(self.oldest), to.min(self.newest));
        from <= to && (from <= self.exact.0 || to > self.exact.1 || self.names_any(from, to))
    }
}

impl Stretches {
    /// The early readings, and those that have counted elsewhere, of all that were logged after `after`. `evidence` is by sensor.
    /// Those that are `uncounted` are known not to have counted, whatever that leaves open.
    pub fn sort_out(
        log: &dyn Log,
        after: Time,
        evidence: &[Vec<Evidence>],
        uncounted: &Stretches,
    ) -> io::Result<[Stretches; 2]> {
        let [mut early, mut elsewhere] = <[Stretches; 2]>::default();
        let mut disputed = BTreeSet::new();
        log.replay(after, log.last_time().unwrap_or(-1), &mut |logged_at, batch| {
            for replayed in batch {
                let Reading { sensor, time, value } = replayed.reading;
                let eras = evidence.get(usize::from(sensor)).map_or(&[][..], Vec::as_slice);
                let is_clear = |from| !eras.iter().any(|era| era.may_have_any(from, time));
                let (before, reading) = (replayed.previous.map(|it| it.time), Logged { logged_at, time, value });
                if eras.iter().any(|era| era.names_any(time, time)) {
                    elsewhere.add(sensor, reading, |last| Some(last) == before);
                    let is_same = eras.iter().any(|era| era.named.binary_search(&(time, check(value))).is_ok());
                    disputed.extend((!is_same).then_some(sensor));
                } else if eras.iter().any(|era| time <= era.newest) {
                    let known = uncounted.holding(sensor, time);
                    if known.is_some() || is_clear(time) {
                        early.add(sensor, reading, |last| known.is_some_and(|it| it.first <= last) || is_clear(last));
                    }
                }
            }
            ControlFlow::Continue(())
        })?;
        // A check is short, so one value that differs puts the sensor's others in doubt too.
        elsewhere.0.retain(|sensor, _| !disputed.contains(sensor));
        Ok([early, elsewhere])
    }

    pub fn add(&mut self, sensor: SensorNo, reading: Logged, follows: impl Fn(Time) -> bool) {
        let stretches = self.0.entry(sensor).or_default();
        match stretches.last_mut().filter(|stretch| follows(stretch.last.time)) {
            Some(stretch) => stretch.last = reading,
            None => stretches.push(Stretch { first: reading.time, last: reading }),
        }
    }

    /// These, and then those of `later`.
    pub fn followed_by(mut self, later: Stretches) -> Stretches {
        later.0.into_iter().for_each(|(sensor, stretches)| self.0.entry(sensor).or_default().extend(stretches));
        self
    }

    fn of(&self, sensor: SensorNo) -> &[Stretch] {
        self.0.get(&sensor).map_or(&[], Vec::as_slice)
    }

    pub fn first(&self, sensor: SensorNo) -> Option<Time> {
        Some(self.of(sensor).first()?.first)
    }

    /// The last that begins by `time`.
    pub fn by(&self, sensor: SensorNo, time: Time) -> Option<Stretch> {
        let stretches = self.of(sensor);
        stretches[..stretches.partition_point(|it| it.first <= time)].last().copied()
    }

    pub fn holding(&self, sensor: SensorNo, time: Time) -> Option<Stretch> {
        self.by(sensor, time).filter(|stretch| time <= stretch.last.time)
    }

    pub fn lasts(&self) -> impl Iterator<Item = (SensorNo, Logged)> {
        self.0.iter().filter_map(|(&sensor, stretches)| Some((sensor, stretches.last()?.last)))
    }

    /// The same, of the stretches that end by a log time.
    pub fn lasts_logged_by(&self, time: Time) -> impl Iterator<Item = (SensorNo, Logged)> {
        let last = move |stretches: &[Stretch]| stretches.iter().map(|it| it.last).rfind(|it| it.logged_at <= time);
        self.0.iter().filter_map(move |(&sensor, stretches)| Some((sensor, last(stretches)?)))
    }

    /// When the last of them all was logged.
    pub fn end(&self) -> Option<Time> {
        self.lasts().map(|it| it.1.logged_at).max()
    }
}
