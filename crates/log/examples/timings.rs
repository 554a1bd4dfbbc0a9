//! Times searches, rebases and fills on logs of several sizes, in a temporary folder. `docs/formats/log.md` has the figures.

use std::io;
use std::time::{Duration, Instant};

use fastrand::Rng;
use tiertrack_log::DiskLog;
use tiertrack_query::{Base, Batch, Log, Logged, Reading, Record, SensorNo, Side, Sought, Time};

const START: Time = 1_798_963_200_000;
const MINUTE: Time = 60_000;
const HOUR: Time = 60 * MINUTE;
const DAY: Time = 24 * HOUR;

/// It logs a batch each second, with the sensors that are due.
#[derive(Clone, Copy)]
struct Depot {
    sensors: SensorNo,
    period_s: SensorNo,
    length: Time,
}

impl Depot {
    fn batches(self, after: Time, to: Time) -> Vec<Batch> {
        let batch = |second: Time| {
            let (time, mut rng) = (START + 1000 * second, Rng::with_seed(second as u64));
            let due = ((second % Time::from(self.period_s)) as SensorNo..self.sensors).step_by(self.period_s.into());
            let readings = due.map(|sensor| Reading { sensor, time, value: 4000 + 100 * rng.i64(-1..=1) });
            Batch::of_readings(time + 5, 7, readings.collect())
        };
        (after.max(0) / 1000..to / 1000).map(batch).collect()
    }

    fn run(self) -> io::Result<()> {
        let Depot { sensors, period_s, length } = self;
        println!("{sensors} sensors every {period_s} s, for {} hours", length / HOUR);
        let (folder, mut rng) = (tempfile::tempdir()?, Rng::with_seed(1));
        let mut log = DiskLog::open(folder.path())?;
        for after in (0..length).step_by(6 * HOUR as usize) {
            log.rebase(Time::MAX, None, &self.batches(after, length.min(after + 6 * HOUR)))?;
        }
        drop(log);
        drop(timed("open", || DiskLog::open(folder.path()))?);

        let again = self.batches(length / 4, length / 4 + HOUR / 2).into_iter().flat_map(|batch| batch.readings);
        let logger = (0..length).step_by(MINUTE as usize).map(|time| (0, time));
        let scattered = Vec::from_iter((0..1000).map(|_| (rng.u16(..sensors), rng.i64(0..length / 1000) * 1000)));
        let between =
            |(sensor, time): (SensorNo, Time)| Reading { sensor, time: START + time - MINUTE - 500, value: 0 };
        for (name, readings) in [
            ("one reading again", Vec::from_iter(again.clone().take(1))),
            ("half an hour again", again.take(250_000).collect()),
            ("one sensor's back-fill, all through", logger.map(between).collect()),
            ("scattered back-fill", scattered.into_iter().map(between).collect()),
        ] {
            take_in(&mut DiskLog::open(folder.path())?, name, readings)?;
        }

        let (mut log, last_hour) = (DiskLog::open(folder.path())?, self.batches(length - HOUR, length));
        let (shared, base) = (log.base_at(START + length - HOUR)?, log.base_at(START + length - 1)?);
        timed("find that no boot is shared", || log.shared_with(&[tiertrack_query::Mark { count: 1, boot: 1 }]))?;
        timed("leave an hour behind", || log.rebase(shared.time, Some(&base), &[]))?;
        assert!(timed("fill an hour", || log.fill(&shared, &last_hour))?);
        timed("leave all of it behind", || log.rebase(-1, Some(&Base::default()), &[]))
    }
}

fn timed<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let outcome = work();
    println!("  {name}: {:.1?}", started.elapsed());
    outcome
}

/// Does what intake does, on a log that has just been opened.
fn take_in(log: &mut DiskLog, name: &str, mut readings: Vec<Reading>) -> io::Result<()> {
    readings.sort_by_key(|reading| reading.time);
    let (started, mut longest_step) = (Instant::now(), Duration::ZERO);
    if let Some(mut lookup) = log.lookup(readings.iter().copied()) {
        while !lookup.is_done() {
            let step = Instant::now();
            lookup.step()?;
            longest_step = longest_step.max(step.elapsed());
        }
        log.prime(lookup);
    }
    let (ahead, started) = (started.elapsed(), Instant::now());
    let mut batch = Batch { logged_at: log.last_time().unwrap_or(0) + 1000, boot: 8, ..Batch::default() };
    for &reading in &readings {
        let Reading { sensor, time, .. } = reading;
        let nearest = |side| log.nearest_kept(Sought { sensor, time, side, after: -1, to: Time::MAX });
        let as_reading = |Logged { time, value, .. }| Reading { sensor, time, value };
        if nearest(Side::At)?.is_none() {
            let (before, after) = (nearest(Side::Before)?.map(as_reading), nearest(Side::After)?.map(as_reading));
            batch.others.push(Record::Late {
                reading,
                before,
                after: after.expect("it is older than its sensor's last"),
            });
        }
    }
    let late = batch.len();
    log.append_batch(batch)?;
    let (count, writer) = (readings.len(), started.elapsed());
    println!(
        "  {name} ({count}, {late} late): {ahead:.1?} ahead, in steps of up to {longest_step:.1?}; {writer:.1?} in the writer"
    );
    Ok(())
}

fn main() -> io::Result<()> {
    let depots = [(40, 1, 2 * HOUR), (40, 1, DAY), (40, 1, 30 * DAY), (20_000, 60, DAY)];
    depots.into_iter().try_for_each(|(sensors, period_s, length)| Depot { sensors, period_s, length }.run())
}
