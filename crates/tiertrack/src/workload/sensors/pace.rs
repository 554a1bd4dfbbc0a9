//! When the national workload's sensors read, and how their gateways muddle one reading in twenty.

use std::ops::Range;

use rand::Rng;
use tiertrack_query::{Millis, Time};

use super::Sample;

/// A reading is dated up to this long before the second in which it is sent.
const JITTER: Millis = 300;
/// At peak, sensors that read at least each minute do so this many times as often.
const PEAK: u32 = 3;
/// Of the readings that are taken, these are held back and these are sent twice, for so many seconds.
const HELD_BACK: f64 = 0.03;
const REPEATED: f64 = 0.01;
const DELAY_S: Range<u64> = 2..600;
/// As many again come from loggers' memories, so many at a time and newest first.
const REMEMBERED: f64 = 0.01;
const MEMORY: Range<u32> = 20..380;
const OLDEST: Millis = 30 * 86_400_000;

/// One sensor's.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pace {
    period_s: u32,
    phase_s: u32,
    has_uploaded: bool,
}

impl Pace {
    pub fn new(period: Millis, rng: &mut impl Rng) -> Pace {
        let period_s = (period / 1000).max(1) as u32;
        Pace { period_s, phase_s: rng.random_range(0..period_s), has_uploaded: false }
    }

    /// How many readings it takes in this second, and how many seconds it waits between two.
    pub fn due(self, second: u64, is_peak: bool) -> (u32, f64) {
        let rate = if is_peak && self.period_s <= 60 { PEAK } else { 1 };
        let taken_by = |second: u64| (second + u64::from(self.phase_s)) * u64::from(rate) / u64::from(self.period_s);
        ((taken_by(second + 1) - taken_by(second)) as u32, f64::from(self.period_s) / f64::from(rate))
    }

    /// The time of a reading that has so many others after it in the second that ends at `time`.
    pub fn date(time: Time, later: u32, rng: &mut impl Rng) -> Time {
        time - Millis::from(later * 1000 / PEAK) - rng.random_range(0..JITTER)
    }
}

/// What one gateway has yet to send, each with its second.
#[derive(Clone, Debug, Default)]
pub(super) struct Muddle(Vec<(u64, Sample)>);

impl Muddle {
    pub fn take(&mut self, sample: Sample, pace: &mut Pace, second: u64, sent: &mut Vec<Sample>, rng: &mut impl Rng) {
        // A memory is from before the trace began, and is uploaded once, so it contradicts no other reading.
        if !pace.has_uploaded && rng.random_bool(REMEMBERED / f64::from(MEMORY.start.midpoint(MEMORY.end))) {
            let (count, period) = (Millis::from(rng.random_range(MEMORY)), Millis::from(pace.period_s) * 1000);
            let newest =
                sample.time - (second as Millis + 2) * 1000 - rng.random_range(0..(OLDEST - count * period).max(1));
            sent.extend((0..count).map(|back| Sample { time: newest - back * period, ..sample.clone() }));
            pace.has_uploaded = true;
        }
        let fate = rng.random::<f64>();
        if fate < HELD_BACK + REPEATED {
            self.0
                .push((second + rng.random_range(DELAY_S), Sample { is_repeat: fate >= HELD_BACK, ..sample.clone() }));
        }
        sent.extend((fate >= HELD_BACK).then_some(sample));
    }

    pub fn release(&mut self, second: u64, sent: &mut Vec<Sample>) {
        sent.extend(self.0.extract_if(.., |held| held.0 <= second).map(|held| held.1));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::super::{Profile, Traces};
    use crate::workload::generate::{Shape, Workload};

    /// Readings a second, and the share of them that are not of the second in which they are sent.
    fn rates(profile: Profile) -> (f64, f64) {
        let fleet = Shape { workload: Workload::National, ..Shape::new(1, 3) }.fleet();
        let (mut count, mut late) = (0, 0);
        for mut depot in Traces::new(&fleet, 3, profile).depots {
            let first = depot.last_before(1_800_000_000_000).into_iter();
            let mut values: HashMap<_, _> = first.map(|it| ((it.place, it.time), it.value)).collect();
            for second in 0..1200 {
                let now = 1_800_000_000_000 + second * 1000;
                for sample in depot.step(now) {
                    assert!((now - 31 * 86_400_000..=now).contains(&sample.time));
                    assert_eq!(values.contains_key(&(sample.place, sample.time)), sample.is_repeat);
                    assert_eq!(*values.entry((sample.place, sample.time)).or_insert(sample.value), sample.value);
                    count += u32::from(second >= 600);
                    late += u32::from(second >= 600 && sample.time <= now - 1000);
                }
            }
        }
        (f64::from(count) / 600.0, f64::from(late) / f64::from(count))
    }

    #[test]
    fn a_hundredth_of_the_national_fleet_sends_900_readings_a_second_and_a_twentieth_out_of_turn() {
        let [(calm, late), (peak, _)] = [Profile::Calm, Profile::Peak].map(rates);
        assert!((860.0..960.0).contains(&calm) && (0.04..0.06).contains(&late), "{calm}, {late}");
        assert!((2.7..3.0).contains(&(peak / calm)), "{peak}");
    }
}
