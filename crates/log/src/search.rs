//! Finds a reading by its own time in the segments that are finished.
//!
//! A binary search finds the last checkpoint that is wholly older than the time, and that speaks for all before it. Of the later
//! segments, the [summaries](crate::summary) say which could hold something nearer, and those are decoded, most promising first.
//! A log of 400 days has 17,000 of them, so they are passed over in blocks, and a block is halved only if it could hold something nearer.
//! Searches come by the thousand, next to each other, so what is decoded is kept until they stop.

mod merged;

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::io;
use std::ops::Range;
use std::sync::{Arc, MutexGuard};

use tiertrack_query::{Logged, OwnTimeIndex, SensorNo, Side, Sought, Time, Tip, work};

use self::merged::Merged;
use crate::Reader;
use crate::names::SegmentId;
use crate::segment::Head;

/// In readings, of 24 bytes each. That is a dozen segments of a 40-sensor depot, or three of one with 20,000.
const WHOLE_SEGMENTS: usize = 1 << 20;
/// Likewise. A logger's memory is one sensor's readings over many segments: this is seven weeks of them at one a second.
const SINGLE_SENSORS: usize = 1 << 22;
/// Likewise, for the sensors that follow one for which a segment had to be decoded again.
const NEXT_SENSORS: usize = 1 << 21;
/// More than one sensor has in a segment of a 40-sensor depot's live readings.
const LEAST_EXCERPT: usize = 4096;
/// A sensor's readings are merged once a search finds so many segments that span its time.
const MERGE_AT: usize = 4;
/// Fewer segments are looked at one by one.
const LEAST_BLOCK: usize = 8;
/// In sensors, of 32 bytes each.
const CHECKPOINTS: usize = 1 << 17;

#[derive(Default)]
pub struct Cache {
    segments: Bounded<SegmentId, Arc<OwnTimeIndex>, WHOLE_SEGMENTS>,
    sensors: Bounded<(SegmentId, SensorNo), Excerpt, SINGLE_SENSORS>,
    /// Each segment that has been decoded, and for which sensor.
    decoded_for: HashMap<SegmentId, SensorNo>,
    next_sensors: Bounded<SegmentId, Arc<NextSensors>, NEXT_SENSORS>,
    /// By the line's generation. They take up to [`SINGLE_SENSORS`] readings out of `sensors`.
    merged: HashMap<(u64, SensorNo), Arc<Merged>>,
    readings_merged: usize,
    checkpoints: Bounded<SegmentId, Arc<Tip>, CHECKPOINTS>,
    /// How many segments have been decoded for it.
    pub decoded: u64,
}

/// The readings in one segment of some sensors whose numbers follow one another.
struct NextSensors {
    first: SensorNo,
    readings: Vec<Box<[Logged]>>,
}

impl NextSensors {
    fn of(&self, sensor: SensorNo) -> Option<&[Logged]> {
        self.readings.get(usize::from(sensor.checked_sub(self.first)?)).map(|it| &**it)
    }
}

impl Cache {
    /// Late readings are followed one sensor after another, through more segments than are kept whole. So a segment that is decoded
    /// again for another sensor leaves its share of the next ones' readings.
    fn keep(&mut self, (id, sensor): (SegmentId, SensorNo), index: OwnTimeIndex, count: usize) -> Arc<OwnTimeIndex> {
        self.decoded += 1;
        if self.decoded_for.insert(id, sensor).is_some_and(|last| last != sensor) {
            let share = NEXT_SENSORS / 8 * 7 / self.decoded_for.len();
            let fitting = |room: &mut usize, no| {
                *room = room.checked_sub(index.of(no).len() + 1)?;
                Some(index.of(no).into())
            };
            let readings = (sensor..=SensorNo::MAX).scan(share, fitting).collect();
            self.next_sensors.insert(id, share, Arc::new(NextSensors { first: sensor, readings }));
        }
        self.segments.insert(id, count, Arc::new(index))
    }

    fn merge(&mut self, (generation, sensor): (u64, SensorNo), segments: impl Iterator<Item = (usize, SegmentId)>) {
        let mut taken = Vec::new();
        for (place, id) in segments {
            let room = SINGLE_SENSORS - self.readings_merged;
            let fits = |it: &Excerpt| !it.has_older && !it.has_newer && it.readings.len() <= room;
            if let Some(Excerpt { readings, .. }) = self.sensors.get((id, sensor)).filter(fits) {
                self.sensors.entries.remove(&(id, sensor));
                self.readings_merged += readings.len();
                taken.push((place, readings));
            }
        }
        if !taken.is_empty() {
            let merged = Arc::make_mut(self.merged.entry((generation, sensor)).or_default());
            merged.extend(taken.iter().map(|(place, readings)| (*place, &readings[..])));
        }
    }
}

/// Consecutive readings of one sensor in one segment, and whether that has others before and after them.
#[derive(Clone)]
struct Excerpt {
    readings: Arc<[Logged]>,
    has_older: bool,
    has_newer: bool,
}

impl Excerpt {
    /// At `most` so many of `all`, nearly all after `time`, since a batch is searched for in rising time.
    fn around(all: &[Logged], time: Time, most: usize) -> Excerpt {
        let place = all.partition_point(|it| it.time < time);
        let from = place.saturating_sub(most / 8).min(all.len().saturating_sub(most));
        let to = all.len().min(from + most);
        Excerpt { readings: all[from..to].into(), has_older: from > 0, has_newer: to < all.len() }
    }

    /// What the whole would give, if this shows that.
    fn answer(&self, sought: Sought) -> Option<Option<Logged>> {
        let is_before = self.has_older && self.readings.first().is_none_or(|it| sought.time < it.time);
        let is_after = self.has_newer && self.readings.last().is_none_or(|it| sought.time > it.time);
        let may_lie_beyond = match sought.side {
            Side::Before => self.has_older,
            Side::At => false,
            Side::After => self.has_newer,
        };
        Some(sought.among(&self.readings))
            .filter(|found| !is_before && !is_after && (found.is_some() || !may_lie_beyond))
    }
}

/// Forgets its oldest entries once they weigh more than `MOST` together, but never the last.
struct Bounded<K, V, const MOST: usize> {
    entries: HashMap<K, V>,
    weights: VecDeque<(K, usize)>,
    weight: usize,
}

impl<K, V, const MOST: usize> Default for Bounded<K, V, MOST> {
    fn default() -> Self {
        Bounded { entries: HashMap::new(), weights: VecDeque::new(), weight: 0 }
    }
}

impl<K: Copy + Eq + Hash, V: Clone, const MOST: usize> Bounded<K, V, MOST> {
    /// What an entry weighs for its key and its place.
    const OVERHEAD: usize = 6;

    fn get(&self, key: K) -> Option<V> {
        self.entries.get(&key).cloned()
    }

    fn insert(&mut self, key: K, weight: usize, value: V) -> V {
        if self.entries.insert(key, value.clone()).is_none() {
            self.weight += weight + Self::OVERHEAD;
            while self.weight > MOST
                && let Some((oldest, weight)) = self.weights.pop_front()
            {
                self.entries.remove(&oldest);
                self.weight -= weight;
            }
            self.weights.push_back((key, weight + Self::OVERHEAD));
        }
        value
    }
}

/// The longest block that these places begin with, up to that length, or else one segment.
fn first_block(places: &Range<usize>, longest: usize) -> Range<usize> {
    let length = 1 << places.len().min(longest).ilog2().min(places.start.trailing_zeros());
    places.start..places.start + if length < LEAST_BLOCK { 1 } else { length }
}

impl Reader {
    /// The nearer of `nearest` and what the segments from `first` on hold, leaving out the last segment.
    pub(crate) fn search(
        &self,
        sought: Sought,
        first: usize,
        mut nearest: Option<Logged>,
    ) -> io::Result<Option<Logged>> {
        work::count(1);
        let older = self.last_segment_where(|start| {
            start.logged_at <= sought.after || (start.newest < Some(sought.time) && start.logged_at <= sought.to)
        })?;
        if let Some(older) = older.filter(|&older| sought.side == Side::Before && older > first) {
            let last = self.checkpoint(older)?.last_of(sought.sensor);
            nearest = sought.nearer(nearest, last.filter(|last| last.logged_at > sought.after));
        }
        let distance =
            |found: Option<Logged>| found.and_then(|it| sought.distance(it.time, it.time)).unwrap_or(u64::MAX);
        let (places, mut candidates) = (older.unwrap_or(0).max(first)..self.len().saturating_sub(1), Vec::new());
        // Shuffled history makes every segment a candidate for every search, so all of them must fit in the cache together.
        let most = (SINGLE_SENSORS / 4 * 3 / places.len().max(1)).max(LEAST_EXCERPT);
        let (key, mut spanning) = ((self.generation, sought.sensor), Vec::new());
        let merged = if places.is_empty() { None } else { self.cache().merged.get(&key).cloned() };
        let (found, merged) = merged.and_then(|it| Some((it.answer(sought)?, it))).unzip();
        nearest = sought.nearer(nearest, found.flatten());
        let (mut places, mut longest) = (places, usize::MAX);
        loop {
            while !places.is_empty() && distance(nearest) > 0 {
                let block = first_block(&places, longest);
                let least = match block.len() {
                    1 if merged.as_ref().is_some_and(|it| it.has(block.start)) => None,
                    _ if self.start(block.start)?.logged_at > sought.to => break,
                    1 => self.summary(block.start)?.distance(sought),
                    // Damage is met only in a segment that is needed.
                    _ => self.times_in(block.clone()).map_or(Some(0), |times| times.distance(sought)),
                };
                match least.filter(|&it| it < distance(nearest)) {
                    Some(..=1) if block.len() > 1 => {
                        longest = block.len() / 2;
                        continue;
                    }
                    // None can be more promising than one that spans the time.
                    Some(..=1) => {
                        nearest = sought.nearer(nearest, self.search_segment(block.start, sought, most)?);
                        spanning.push(block.start);
                    }
                    further => candidates.extend(further.map(|it| (it, block.start, block.end))),
                }
                (places.start, longest) = (block.end, usize::MAX);
            }
            if spanning.len() >= MERGE_AT {
                self.cache().merge(key, spanning.drain(..).map(|place| (place, self.id(place))));
            }
            let best = candidates.iter().copied().filter(|it| it.0 < distance(nearest)).min();
            let Some((_, start, end)) = best else { return Ok(nearest) };
            candidates.retain(|other| other.0 < distance(nearest) && other.1 != start);
            (places, longest) = (start..end, (end - start) / 2);
            if places.len() == 1 {
                nearest = sought.nearer(nearest, self.search_segment(start, sought, most)?);
                places.start = end;
            }
        }
    }

    pub(crate) fn checkpoint(&self, place: usize) -> io::Result<Arc<Tip>> {
        let id = self.id(place);
        if let Some(tip) = self.cache().checkpoints.get(id) {
            return Ok(tip);
        }
        let tip = Head::read(&*self.disk, id)?.checkpoint.tip;
        Ok(self.cache().checkpoints.insert(id, tip.last.len(), Arc::new(Tip { facts: Arc::default(), ..tip })))
    }

    /// With how many readings it has.
    pub(crate) fn index(&self, place: usize) -> io::Result<(OwnTimeIndex, usize)> {
        let (mut segment, mut batches) = (self.read(place)?, Vec::new());
        let mut mark = segment.head.checkpoint.tip.mark;
        let end = if self.may_precede_gap(place) { self.summary(place)?.end } else { self.mark_after(place)? };
        while mark.count < end.count {
            mark = mark
                .after(batches.push_mut(segment.next_records()?.ok_or_else(|| segment.damage(crate::Fault::Short))?));
        }
        let mut index = OwnTimeIndex::default();
        index.add(&batches);
        index.shrink_to_fit();
        let count = batches.iter().map(|batch| batch.len()).sum();
        work::count(count);
        Ok((index, count))
    }

    /// It keeps at `most` so many readings for the next search.
    fn search_segment(&self, place: usize, sought: Sought, most: usize) -> io::Result<Option<Logged>> {
        let (id, sensor) = (self.id(place), sought.sensor);
        if let Some(found) = self.cache().sensors.get((id, sensor)).and_then(|it| it.answer(sought)) {
            return Ok(found);
        }
        let answer = |readings: &[Logged]| {
            let excerpt = Excerpt::around(readings, sought.time, most);
            self.cache().sensors.insert((id, sensor), excerpt.readings.len(), excerpt);
            sought.among(readings)
        };
        let next = self.cache().next_sensors.get(id);
        if let Some(readings) = next.as_ref().and_then(|it| it.of(sensor)) {
            return Ok(answer(readings));
        }
        let cached = self.cache().segments.get(id);
        let decode = || self.index(place).map(|(index, count)| self.cache().keep((id, sensor), index, count));
        Ok(answer(cached.map_or_else(decode, Ok)?.of(sensor)))
    }

    /// It is never held while a file is read, so a search on another thread does not hold up the writer.
    pub(crate) fn cache(&self) -> MutexGuard<'_, Cache> {
        self.cache.lock().expect("nothing panics while it holds the lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_excerpt_answers_as_the_whole_would_or_not_at_all() {
        let all = Vec::from_iter((0..40).map(|no| Logged { logged_at: no % 7, time: 2 * no, value: 0 }));
        let excerpt = Excerpt::around(&all, 30, 16);
        for (time, to) in (-1..82).flat_map(|time| [(time, 0), (time, 9)]) {
            for side in [Side::Before, Side::At, Side::After] {
                let sought = Sought { sensor: 0, time, side, after: -1, to };
                assert!(excerpt.answer(sought).is_none_or(|found| found == sought.among(&all)), "{sought:?}");
                assert!(excerpt.answer(sought).is_some() || to == 0 || !(30..50).contains(&time));
            }
        }
    }
}
