//! Guesses each field of a reading from those before it, so that only the miss has to be stored.
//!
//! Depots differ: some stamp a whole batch with one time, some have sensors with their own rhythm, and some post each
//! reading alone. So there are several guesses for each field, and each sensor uses the one that has lately served it
//! best. All arithmetic wraps: a poor guess costs bits, and never correctness.

use tiertrack_query::{Reading, SensorNo, Time};
use tiertrack_range::RangeCoder;
use tiertrack_range::adaptive::{Integers, Odds};

/// Misses are coded apart by how large they have lately been: 0 bits, 1 bit, and so on up to this.
const CLASSES: usize = 16;

/// Each is made when it is first needed. A depot uses few, and a hub keeps a model for every link.
type Misses = [Option<Box<Integers>>; CLASSES];

/// How well each of `N` guesses has done: a running mean of its misses' lengths, in 256ths of a bit.
#[derive(Clone, Copy)]
struct Scores<const N: usize>([u16; N]);

impl<const N: usize> Default for Scores<N> {
    fn default() -> Self {
        Scores([0; N])
    }
}

impl<const N: usize> Scores<N> {
    fn code(&mut self, coder: &mut RangeCoder, misses: &mut Misses, guesses: [i64; N], value: i64) -> i64 {
        let best = (0..N).min_by_key(|&guess| self.0[guess]).unwrap_or(0);
        let class = usize::from(self.0[best].div_ceil(256)).min(CLASSES - 1);
        let miss = misses[class].get_or_insert_default().code(coder, value.wrapping_sub(guesses[best]));
        let value = guesses[best].wrapping_add(miss);
        for (mean, guess) in self.0.iter_mut().zip(guesses) {
            let length = 64 - value.abs_diff(guess).leading_zeros() as u16;
            *mean = *mean - mean.div_ceil(32) + length * 8;
        }
        value
    }
}

#[derive(Clone, Copy, Default)]
struct Sensor {
    /// The sensor that came next, last time.
    follower: SensorNo,
    time: Time,
    period: Time,
    /// Its time less the anchor, last time.
    offset: Time,
    times: Scores<3>,
    /// The greatest common divisor of its values, which finds the probe's resolution.
    step: i64,
    value: i64,
    smoothed: i64,
    values: Scores<2>,
}

pub struct Model {
    sensors: Vec<Sensor>,
    last_sensor: SensorNo,
    follows: Odds,
    sensor_jumps: Integers,
    time_misses: Misses,
    on_step: Odds,
    value_misses: Misses,
    off_step: Integers,
}

impl Default for Model {
    fn default() -> Model {
        Model {
            sensors: vec![Sensor::default()],
            last_sensor: 0,
            follows: Odds::default(),
            sensor_jumps: Integers::default(),
            time_misses: Misses::default(),
            on_step: Odds::default(),
            value_misses: Misses::default(),
            off_step: Integers::default(),
        }
    }
}

impl Model {
    /// `anchor` is the time of the reading before this one in its batch, or for the first the log time.
    pub fn code(&mut self, coder: &mut RangeCoder, anchor: Time, reading: Reading) -> Reading {
        let sensor = self.sensor(coder, reading.sensor);
        let time = self.time(coder, usize::from(sensor), anchor, reading.time);
        Reading { sensor, time, value: self.value(coder, usize::from(sensor), reading.value) }
    }

    fn sensor(&mut self, coder: &mut RangeCoder, sensor: SensorNo) -> SensorNo {
        let follower = &mut self.sensors[usize::from(self.last_sensor)].follower;
        if !self.follows.code(coder, sensor == *follower) {
            *follower = self.sensor_jumps.code(coder, sensor.into()) as SensorNo;
        }
        self.last_sensor = *follower;
        let needed = usize::from(self.last_sensor) + 1;
        self.sensors.resize(self.sensors.len().max(needed), Sensor::default());
        self.last_sensor
    }

    fn time(&mut self, coder: &mut RangeCoder, sensor: usize, anchor: Time, time: Time) -> Time {
        let sensor = &mut self.sensors[sensor];
        let guesses = [anchor, anchor.wrapping_add(sensor.offset), sensor.time.wrapping_add(sensor.period)];
        let time = sensor.times.code(coder, &mut self.time_misses, guesses, time);
        let interval = time.wrapping_sub(sensor.time);
        let surprise = interval.wrapping_sub(sensor.period);
        // Jitter only nudges the period. A gap or a new rhythm replaces it.
        sensor.period = if surprise.unsigned_abs() > sensor.period.unsigned_abs() / 2 {
            interval
        } else {
            sensor.period.wrapping_add(surprise / 16 + surprise.signum())
        };
        (sensor.time, sensor.offset) = (time, time.wrapping_sub(anchor));
        time
    }

    fn value(&mut self, coder: &mut RangeCoder, sensor: usize, value: i64) -> i64 {
        let sensor = &mut self.sensors[sensor];
        let step = sensor.step.max(1);
        let on_step = value == 0 || (sensor.step > 0 && value % step == 0);
        let value = if self.on_step.code(coder, on_step) {
            let guesses = [sensor.value / step, sensor.smoothed.wrapping_add(step / 2).div_euclid(step)];
            sensor.values.code(coder, &mut self.value_misses, guesses, value / step).wrapping_mul(step)
        } else {
            let value = self.off_step.code(coder, value);
            sensor.step = i64::try_from(gcd(sensor.step.unsigned_abs(), value.unsigned_abs())).unwrap_or(1);
            sensor.smoothed = value;
            value
        };
        sensor.value = value;
        sensor.smoothed = sensor.smoothed.wrapping_add(value.wrapping_sub(sensor.smoothed) / 4);
        value
    }
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}
