//! What a depot's sensors send: mostly one reading each a second, but also late, early, repeated or nothing.

use std::collections::VecDeque;

use fastrand::Rng;
use tiertrack_query::{MAX_VALUE, Millis, Reading, Time};

use super::pick;

/// In readings.
const MEMORY: usize = 60;

/// How a sensor's value moves, in and around the range that conditions test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
pub enum Temper {
    Still,
    Walk,
    Door,
    /// Anywhere on either side of zero, every time.
    Wild,
    Huge,
}

struct Sensor {
    temper: Temper,
    value: i64,
    last_time: Time,
    /// Until then it sends nothing. What it measures meanwhile is sent afterwards, if it `buffers`.
    quiet_until: Time,
    buffers: bool,
    unsent: Vec<Reading>,
    /// The last readings that it has sent.
    memory: VecDeque<Reading>,
}

pub struct Sensors {
    rng: Rng,
    /// Whether they ever do anything but report on time.
    unruly: bool,
    /// It overrides each sensor's own.
    temper: Option<Temper>,
    sensors: Vec<Sensor>,
    last_batch: Vec<Reading>,
    /// Minutes of once-a-minute readings that the first sensor sends ahead of its others, until they are taken.
    pub history: i64,
    /// Their gateway posts whatever it has as history.
    pub pass_for_history: bool,
}

impl Sensors {
    pub fn new(rng: Rng, unruly: bool) -> Sensors {
        let (sensors, last_batch) = Default::default();
        Sensors { rng, unruly, temper: None, sensors, last_batch, history: 0, pass_for_history: false }
    }

    pub fn set_temper(&mut self, temper: Temper) {
        self.temper = Some(temper);
    }

    pub fn silence(&mut self, until: Time) {
        self.sensors.iter_mut().for_each(|sensor| (sensor.quiet_until, sensor.buffers) = (until, false));
    }

    #[cfg(test)]
    pub fn kill_first(&mut self) {
        (self.sensors[0].quiet_until, self.sensors[0].buffers) = (Time::MAX, false);
    }

    pub fn remember(&mut self, reading: Reading) {
        let memory = &mut self.sensors[usize::from(reading.sensor)].memory;
        memory.push_back(reading);
        memory.drain(..memory.len().saturating_sub(MEMORY));
    }

    pub fn memory(&self, sensor: usize) -> impl Iterator<Item = Reading> {
        self.sensors.get(sensor).into_iter().flat_map(|sensor| sensor.memory.iter().copied())
    }

    /// The next batch from `count` sensors.
    pub fn batch(&mut self, count: usize, now: Time) -> Vec<Reading> {
        use Temper::{Door, Huge, Still, Walk, Wild};
        let rng = &mut self.rng;
        self.sensors.resize_with(count, || Sensor {
            temper: if self.unruly && rng.u32(0..30) == 0 {
                Huge
            } else {
                pick(rng, &[Still, Walk, Walk, Walk, Door, Door, Wild])
            },
            value: rng.i64(-3..8) * 1000,
            last_time: 0,
            quiet_until: 0,
            buffers: false,
            unsent: Vec::new(),
            memory: VecDeque::new(),
        });
        let one_in = |rng: &mut Rng, odds: u32| self.unruly && rng.u32(0..odds) == 0;

        let mut batch = if one_in(rng, 25) { self.last_batch.clone() } else { Vec::new() };
        for (number, sensor) in (0..).zip(&mut self.sensors) {
            sensor.temper = self.temper.unwrap_or(sensor.temper);
            sensor.value = sensor.next_value(rng);
            let ahead: Millis = if one_in(rng, 300) { rng.i64(0..90_000) } else { 0 };
            let time = if one_in(rng, 300) { sensor.last_time - rng.i64(0..3000) } else { now + ahead };
            if one_in(rng, 150) {
                (sensor.quiet_until, sensor.buffers) = (now + rng.i64(2000..45_000), rng.bool());
            }
            if now >= sensor.quiet_until || sensor.buffers {
                sensor.unsent.push(Reading { sensor: number, time: time.max(0), value: sensor.value });
                sensor.last_time = time;
            }
            if now >= sensor.quiet_until {
                batch.append(&mut sensor.unsent);
            }
        }
        self.last_batch.clone_from(&batch);
        let old = |minute: i64| Reading { sensor: 0, time: now - minute * 60_000, value: minute.pow(3) % 9973 - 2000 };
        batch.splice(..0, (1..=self.history).rev().map(old).filter(|_| count > 0));
        batch
    }
}

impl Sensor {
    fn next_value(&self, rng: &mut Rng) -> i64 {
        match self.temper {
            Temper::Still => self.value,
            Temper::Walk => (self.value + rng.i64(-400..=400)).clamp(-4000, 8000),
            Temper::Door if rng.u32(0..6) == 0 => 1000 * i64::from(self.value == 0),
            Temper::Door => self.value,
            Temper::Wild => rng.i64(-8..=8) * 1000,
            Temper::Huge => pick(rng, &[-MAX_VALUE, 0, MAX_VALUE]),
        }
    }
}
