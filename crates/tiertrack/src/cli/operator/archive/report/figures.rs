//! What a report says of one sensor, worked out in one pass over its readings.
//!
//! Samples may be uneven, so each reading is weighted by how long it stood: until the next one. A longer wait than the
//! sensor should ever make is a *gap*. So is the time from where the archive may lack a reading until the next one that it has.
//! Nothing is assumed about a gap, so it counts neither in range nor out of it.

use std::ops::Range;

use tiertrack_archive::{Point, Ranges};
use tiertrack_query::{Millis, Time};

/// The activation energy of 83.144 kJ/mol that pharmacopoeias assume, over the gas constant.
const ACTIVATION_KELVIN: f64 = 10_000.0;
const FREEZING_KELVIN: f64 = 273.15;
/// The chart's resolution, which is about that of a printed page.
pub const COLUMNS: usize = 720;
/// The longest period that is guessed. Vaccine stores must read this often. Without a cap, two readings a month apart
/// would leave no gap.
pub const SLOWEST: Millis = 30 * 60_000;

/// In thousandths. A value on a limit is in range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Limits {
    pub low: Option<i64>,
    pub high: Option<i64>,
}

/// The readings outside one limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outside {
    pub readings: u64,
    pub time: Millis,
    /// In gaps that follow one of them. An excursion lasts through those.
    pub then_unknown: Millis,
}

/// The readings in one column of the chart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Column {
    pub least: i64,
    pub greatest: i64,
    /// A gap comes before its first reading, so no line may join it to the last column.
    pub follows_gap: bool,
}

#[derive(Debug)]
pub struct Figures {
    pub period: Range<Time>,
    pub limits: Limits,
    /// The longest wait that is not a gap.
    pub longest_wait: Millis,
    pub readings: u64,
    pub least: Option<Point>,
    pub greatest: Option<Point>,
    pub below: Outside,
    pub above: Outside,
    pub gaps: Vec<Range<Time>>,
    pub columns: Vec<Option<Column>>,
    /// The parts of the period in which the sensor's readings have other labels, or it was away, in order. They are in no figure.
    pub elsewhere: Vec<Range<Time>>,
    /// The end of the last part that was passed over, and how many readings there had been by then.
    resumed_at: Time,
    readings_before: u64,
    /// The time for which some reading stood.
    pub watched: Millis,
    /// Each of these is summed over that time.
    value_sum: f64,
    rate_sum: f64,
    last: Option<Point>,
    /// The stretches `(after, to)` in which the archive may lack readings, in order.
    unknown: Vec<(Time, Time)>,
    /// Those parts of them that are another depot's than that of the readings there.
    beside_others: Vec<(Time, Time)>,
}

impl Figures {
    pub fn new(period: Range<Time>, limits: Limits, longest_wait: Millis, unknown: &Ranges) -> Figures {
        Figures {
            resumed_at: period.start,
            period,
            limits,
            longest_wait,
            readings: 0,
            least: None,
            greatest: None,
            below: Outside::default(),
            above: Outside::default(),
            gaps: Vec::new(),
            columns: vec![None; COLUMNS],
            elsewhere: Vec::new(),
            readings_before: 0,
            watched: 0,
            value_sum: 0.0,
            rate_sum: 0.0,
            last: None,
            unknown: unknown.iter().collect(),
            beside_others: Vec::new(),
        }
    }

    pub fn beside_others(self, stretches: &Ranges) -> Figures {
        Figures { beside_others: stretches.iter().collect(), ..self }
    }

    fn is_beside_others(&self, last: Time, next: Time) -> bool {
        let stretch = self.beside_others.get(self.beside_others.partition_point(|&(_, to)| to <= last));
        stretch.is_some_and(|&(after, _)| after < next)
    }

    /// Readings must be in order of time, and not after the period. The last one before it stands as it starts.
    pub fn add(&mut self, point: Point) {
        if point.time >= self.period.start {
            let follows_gap = self.reach(point.time, true) || self.last.is_none();
            self.readings += 1;
            if let Some(outside) = self.outside(point.value) {
                outside.readings += 1;
            }
            self.show(point, follows_gap);
        }
        self.last = Some(point);
    }

    /// Passes over a part of the period that is after every reading so far, and belongs to another section.
    pub fn skip(&mut self, times: Range<Time>) {
        self.pass_over(&times);
        self.elsewhere.push(times);
    }

    /// The same for a part whose readings are in no section, which makes it a gap.
    pub fn withhold(&mut self, times: Range<Time>) {
        self.pass_over(&times);
        self.gaps.push(times.start..times.end.min(self.period.end - 1));
    }

    fn pass_over(&mut self, times: &Range<Time>) {
        if times.start > self.resumed_at {
            self.close(times.start);
        }
        (self.last, self.readings_before, self.resumed_at) = (None, self.readings, times.end);
    }

    pub fn finish(mut self) -> Figures {
        if self.resumed_at < self.period.end - 1 || self.resumed_at == self.period.start {
            self.close(self.period.end - 1);
        }
        self
    }

    fn close(&mut self, end: Time) {
        // However short a part is, one with no readings at all must not look complete.
        if self.readings == self.readings_before {
            self.gaps.push(self.resumed_at..end);
            self.note_gap_after_last(end - self.resumed_at);
        } else {
            self.reach(end, false);
        }
    }

    pub fn time_elsewhere(&self) -> Millis {
        self.elsewhere.iter().map(|skipped| skipped.end - skipped.start).sum()
    }

    /// Whether all of these times belong to another section.
    pub fn is_elsewhere(&self, times: Range<Time>) -> bool {
        let skipped = self.elsewhere.get(self.elsewhere.partition_point(|it| it.end <= times.start));
        skipped.is_some_and(|it| it.start <= times.start && times.end <= it.end)
    }

    /// Puts a reading among the extremes and in the chart.
    fn show(&mut self, point: Point, follows_gap: bool) {
        self.least = self.least.filter(|least| least.value <= point.value).or(Some(point));
        self.greatest = self.greatest.filter(|greatest| greatest.value >= point.value).or(Some(point));
        let place = ((self.share_of_period(point.time) * COLUMNS as f64) as usize).min(COLUMNS - 1);
        let Point { value, .. } = point;
        let column = self.columns[place].get_or_insert(Column { least: value, greatest: value, follows_gap });
        (column.least, column.greatest) = (column.least.min(value), column.greatest.max(value));
    }

    /// From 0 at the period's start to 1 at its end.
    pub fn share_of_period(&self, time: Time) -> f64 {
        (time - self.period.start) as f64 / (self.period.end - self.period.start) as f64
    }

    pub fn time_in_gaps(&self) -> Millis {
        self.time_in_gaps_within(&self.period)
    }

    pub fn time_in_gaps_within(&self, times: &Range<Time>) -> Millis {
        let gaps = self.gaps[self.gaps.partition_point(|gap| gap.end <= times.start)..].iter();
        let overlapping = gaps.take_while(|gap| gap.start < times.end);
        overlapping.map(|gap| gap.end.min(times.end) - gap.start.max(times.start)).sum()
    }

    pub fn mean(&self) -> Option<f64> {
        (self.watched > 0).then(|| self.value_sum / self.watched as f64)
    }

    /// The steady temperature that would have aged a product as much, if the values are degrees Celsius.
    pub fn mean_kinetic_temperature(&self) -> Option<f64> {
        let is_physical = self.least?.value as f64 / 1000.0 > -FREEZING_KELVIN && self.rate_sum > 0.0;
        is_physical.then(|| ACTIVATION_KELVIN / -(self.rate_sum / self.watched as f64).ln() - FREEZING_KELVIN)
    }

    /// Accounts for the time since the last reading, up to the next or to the period's end. Returns whether any was a gap.
    fn reach(&mut self, time: Time, is_reading: bool) -> bool {
        let since = self.last.map_or(self.resumed_at, |last| last.time.max(self.period.start));
        let until = self.last.map_or(since, |last| self.stood_until(last.time, time, is_reading).max(since));
        if let Some(last) = self.last.filter(|_| until > since) {
            let (wait, degrees) = (until - since, last.value as f64 / 1000.0);
            self.watched += wait;
            self.value_sum += degrees * wait as f64;
            self.rate_sum += (-ACTIVATION_KELVIN / (degrees + FREEZING_KELVIN)).exp() * wait as f64;
            if let Some(outside) = self.outside(last.value) {
                outside.time += wait;
            }
            if last.time < self.period.start {
                self.show(last, false);
            }
        }
        if until < time {
            // Such a doubt spans any number of readings, and is one gap.
            let is_beside_others = self.is_beside_others(until, time);
            let earlier = self.gaps.pop_if(|gap| gap.end == until && is_beside_others);
            self.gaps.push(earlier.map_or(until, |gap| gap.start)..time);
            self.note_gap_after_last(time - until);
        }
        until < time
    }

    fn note_gap_after_last(&mut self, length: Millis) {
        if let Some(outside) = self.last.and_then(|last| self.outside(last.value)) {
            outside.then_unknown += length;
        }
    }

    /// For how much of the wait from `last` to `next` it is known that there was no other reading.
    fn stood_until(&self, last: Time, next: Time, is_reading: bool) -> Time {
        match self.unknown.get(self.unknown.partition_point(|&(_, to)| to <= last)) {
            _ if next - last > self.longest_wait => last,
            // Both were logged at another time than their own, so what became of this stretch of the log says nothing.
            Some(&(after, to)) if is_reading && after < last && next <= to && !self.is_beside_others(last, next) => {
                next
            }
            Some(&(after, _)) => after.clamp(last, next),
            None => next,
        }
    }

    fn outside(&mut self, value: i64) -> Option<&mut Outside> {
        let Limits { low, high } = self.limits;
        let below = low.is_some_and(|low| value < low).then_some(&mut self.below);
        below.or(high.is_some_and(|high| value > high).then_some(&mut self.above))
    }
}

/// The longest wait that is not a gap, for a sensor that normally waits `period`. It is the rule for showing one as silent.
pub fn longest_wait(period: Option<Millis>) -> Millis {
    2 * period.unwrap_or(0) + 10_000
}

/// A guess at a sensor's period from some of its readings. `None` for one that reads about every second.
pub fn usual_wait(points: &[Point]) -> Option<Millis> {
    let mut waits: Vec<_> = points.windows(2).map(|pair| pair[1].time - pair[0].time).collect();
    waits.sort_unstable();
    let median = *waits.get(waits.len().checked_sub(1)? / 2)?;
    (median > 2000).then_some(median.min(SLOWEST))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Millis = 3_600_000;

    fn figures(period: Range<Time>, wait: Millis, readings: &[(Time, i64)]) -> Figures {
        with_unknown(period, wait, readings, &Ranges::default())
    }

    fn with_unknown(period: Range<Time>, wait: Millis, readings: &[(Time, i64)], unknown: &Ranges) -> Figures {
        let mut figures = Figures::new(period, Limits { low: Some(2000), high: Some(8000) }, wait, unknown);
        readings.iter().for_each(|&(time, degrees)| figures.add(Point { time, value: degrees * 1000 }));
        figures.finish()
    }

    #[test]
    fn readings_are_weighted_by_how_long_they_stood() {
        // Three hours at 5 °C in one reading, and one hour at 25 °C in sixty.
        let hot = (0..60).map(|minute| (3 * HOUR + minute * 60_000, 25));
        let found = figures(0..4 * HOUR + 1, 3 * HOUR, &[(0, 5)].into_iter().chain(hot).collect::<Vec<_>>());
        assert_eq!((found.mean(), found.above), (Some(10.0), Outside { readings: 60, time: HOUR, then_unknown: 0 }));
        // 10,000 / -ln(0.75 exp(-10,000 / 278.15) + 0.25 exp(-10,000 / 298.15)) - 273.15
        assert!(
            (found.mean_kinetic_temperature().unwrap() - 15.132).abs() < 0.001,
            "{:?}",
            found.mean_kinetic_temperature()
        );
        assert!(found.gaps.is_empty() && found.below == Outside::default());
    }

    #[test]
    fn gaps_at_either_end_and_between_count_for_nothing() {
        let found = figures(0..101, 10, &[(20, 8), (30, 1), (41, 2), (51, 9)]);
        assert_eq!(found.gaps, [0..20, 30..41, 51..100]);
        assert_eq!((found.watched, found.time_in_gaps(), found.mean()), (20, 80, Some(5.0)));
        assert_eq!(
            [found.below, found.above],
            [11, 49].map(|then_unknown| Outside { readings: 1, time: 0, then_unknown })
        );
    }

    #[test]
    fn the_start_of_a_period_has_the_reading_that_stood_then_or_is_a_gap() {
        let warm = figures(100..201, 90, &[(10, 4), (95, 14), (150, 4)]);
        assert_eq!((warm.above.time, warm.greatest.map(|it| it.value), warm.watched), (50, Some(14_000), 100));
        for earlier in [&[(10, 4), (150, 4)][..], &[(150, 4)]] {
            let found = figures(100..201, 90, earlier);
            assert_eq!((found.time_in_gaps(), found.watched), (50, 50));
        }
    }

    #[test]
    fn no_reading_stands_through_a_stretch_that_the_archive_may_lack() {
        let unknown = Ranges::from(vec![(10, 20), (42, 70), (90, Time::MAX)]);
        let found = with_unknown(0..101, 1000, &[(0, 4), (40, 4), (50, 4), (60, 4), (80, 4)], &unknown);
        assert_eq!((found.gaps, found.watched), (vec![10..40, 42..50, 60..80, 90..100], 32));
    }

    #[test]
    fn time_under_other_labels_is_neither_a_gap_nor_out_of_range() {
        let mut found = Figures::new(0..41, Limits { low: None, high: Some(8000) }, 10, &Ranges::default());
        found.add(Point { time: 0, value: 9000 });
        found.skip(5..30);
        found.add(Point { time: 30, value: 9000 });
        let found = found.finish();
        assert_eq!((found.above.time, found.time_in_gaps(), found.time_elsewhere()), (15, 0, 25));
        assert_eq!([5..30, 4..6, 29..31].map(|times| found.is_elsewhere(times)), [true, false, false]);
    }

    #[test]
    fn no_readings_are_one_gap_however_short_the_period() {
        let found = figures(0..5, 10, &[]);
        assert_eq!((found.gaps.len(), found.mean(), found.mean_kinetic_temperature()), (1, None, None));
    }

    #[test]
    fn a_guessed_period_cannot_hide_a_long_silence() {
        let every = |wait: Millis| usual_wait(&[0, 1, 2].map(|step| Point { time: step * wait, value: 0 }));
        assert_eq!([every(1000), every(300_000), every(700 * HOUR)], [None, Some(300_000), Some(HOUR / 2)]);
    }
}
