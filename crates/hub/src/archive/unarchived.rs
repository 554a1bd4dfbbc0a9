//! Looks in the copy for readings of a period, in the parts of logs that a reader of the archive has not had.
//!
//! Only a whole trace shows that there are none. A gap in the copy, or a disk that fails, leaves its depot unknown.

use std::collections::BTreeMap;

use tiertrack_protocol::archival::SensorKeys;
use tiertrack_protocol::inquiry::{Responses, Sample};
use tiertrack_protocol::unarchived::{SEVERAL_SENSORS, Tail};
use tiertrack_query::{SensorNo, Time};
use tiertrack_series::{PIECE_RECORDS, readings_in};
use tiertrack_store::{Query, RequestId, Trace};

use super::sources::COPY_PATIENCE;
use crate::Hub;

/// Reports wait for the store's writes, and it serves requests in order. So it is given only a few reads at once.
const READS_AT_ONCE: usize = 4;

pub(crate) struct TailSearch {
    period: (Time, Time),
    most_sensors: usize,
    waiting: Vec<Look>,
    reading: BTreeMap<RequestId, Look>,
    done: Responses,
}

/// At one depot.
struct Look {
    /// What is left of it.
    tail: Tail,
    /// Unless this hub has no legend of that log.
    keys: Option<SensorKeys>,
    /// The earliest and latest time of each sensor's readings.
    found: BTreeMap<SensorNo, (Time, Time)>,
}

impl TailSearch {
    pub fn new(period: (Time, Time), most_sensors: u16, tails: Vec<Tail>) -> TailSearch {
        let waiting = tails.into_iter().map(|tail| Look { tail, keys: None, found: BTreeMap::new() }).collect();
        let (reading, done) = Default::default();
        TailSearch { period, most_sensors: most_sensors.into(), waiting, reading, done }
    }

    pub fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.reading.is_empty()
    }

    /// Takes the trace, if it is the answer to one of its reads.
    pub fn hear(&mut self, id: RequestId, trace: Option<&Trace>) {
        let Some(mut look) = self.reading.remove(&id) else { return };
        let Some(trace) = trace else { return self.end(look, false) };
        let mut is_whole = trace.lacks.is_empty();
        let readings = trace.stretches.iter().flat_map(|it| &it.batches).flat_map(readings_in);
        for reading in readings.filter(|it| (self.period.0..=self.period.1).contains(&it.time)) {
            let sensor = match &look.keys {
                Some(Some(keys)) => keys.get(usize::from(reading.sensor)).copied().flatten(),
                keys => keys.as_ref().map(|_| reading.sensor),
            };
            is_whole &= look.keys.is_some();
            if let Some(sensor) = sensor.filter(|&it| look.tail.has_sensor(it)) {
                let times = look.found.entry(sensor).or_insert((reading.time, reading.time));
                *times = (times.0.min(reading.time), times.1.max(reading.time));
            }
        }
        look.tail.after = trace.to;
        if is_whole && trace.to < look.tail.to { self.waiting.push(look) } else { self.end(look, is_whole) }
    }

    fn end(&mut self, Look { tail, mut found, .. }: Look, is_whole: bool) {
        if found.len() > self.most_sensors {
            let all = found.into_values().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
            found = all.map(|times| (SEVERAL_SENSORS, times)).into_iter().collect();
        }
        let sample = |(sensor, (least, greatest))| (tail.depot, Sample { sensor, time: 0, least, greatest });
        self.done.samples.extend(found.into_iter().map(sample));
        self.done.missing.extend((!is_whole).then_some(tail.depot));
    }

    pub fn responses(mut self) -> Responses {
        let (waiting, reading) = (std::mem::take(&mut self.waiting), std::mem::take(&mut self.reading));
        waiting.into_iter().chain(reading.into_values()).for_each(|look| self.end(look, false));
        self.done
    }
}

impl Hub {
    pub(crate) fn search_tails(&mut self, search: &mut TailSearch) {
        while search.reading.len() < READS_AT_ONCE
            && let Some(mut look) = search.waiting.pop()
        {
            let Tail { ref name, end, after, to, .. } = look.tail;
            let source = self.progress(name).and_then(|progress| progress.source.as_ref());
            look.keys = source.and_then(|it| Some(it.legend.as_ref()?.keys.clone()));
            let own_times = Some(search.period);
            let query = Query { own_times, most: PIECE_RECORDS as u64, ..Query::new(name, end, after, to) };
            match self.read_copy(query, COPY_PATIENCE) {
                Some(id) => drop(search.reading.insert(id, look)),
                None => search.end(look, false),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Batch, Mark, Reading, Stretch};
    use tiertrack_store::Lack;

    use super::*;

    /// What it tells of sensors 1 to 3 and the times 10 to 20, given this trace: each sample, and whether there may be more.
    fn told(keys: Option<SensorKeys>, trace: Option<Trace>) -> (Vec<(SensorNo, Time, Time)>, bool) {
        let tail = Tail { depot: 0, name: "d".into(), end: Mark::default(), after: 0, to: 99, sensors: vec![(1, 3)] };
        let mut search = TailSearch::new((10, 20), 2, Vec::new());
        search.reading.insert(7, Look { tail, keys, found: BTreeMap::new() });
        search.hear(7, trace.as_ref());
        let Responses { samples, missing, .. } = search.responses();
        (samples.iter().map(|(_, it)| (it.sensor, it.least, it.greatest)).collect(), !missing.is_empty())
    }

    fn trace(readings: &[(SensorNo, Time)]) -> Trace {
        let readings = readings.iter().map(|&(sensor, time)| Reading { sensor, time, value: 0 }).collect();
        let stretch = Stretch { parent: Mark::default(), after: 0, batches: vec![Batch::of_readings(50, 1, readings)] };
        Trace { stretches: vec![stretch], to: 99, ..Trace::default() }
    }

    #[test]
    fn it_finds_just_the_readings_of_those_sensors_and_times() {
        let found = |keys, readings| told(Some(keys), Some(trace(readings)));
        assert_eq!(found(None, &[(0, 15), (1, 9), (2, 10), (2, 20), (3, 21), (4, 15)]), (vec![(2, 10, 20)], false));
        assert_eq!(found(None, &[(1, 11), (2, 12), (3, 13)]), (vec![(SEVERAL_SENSORS, 11, 13)], false));
        assert_eq!(found(Some(vec![Some(3), None]), &[(0, 11), (1, 12)]), (vec![(3, 11, 11)], false));
    }

    #[test]
    fn only_a_whole_trace_shows_that_there_are_none() {
        let with_gap = Trace { lacks: vec![Lack { after: 0, to: 5, end: Mark::default() }], ..trace(&[]) };
        for trace in [None, Some(with_gap), Some(Trace { to: 60, ..trace(&[]) })] {
            assert_eq!(told(Some(None), trace), (Vec::new(), true));
        }
        assert_eq!([9, 15].map(|time| told(None, Some(trace(&[(1, time)]))).1), [false, true]);
    }
}
