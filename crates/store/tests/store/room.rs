//! What is kept, for how long, and who pays when there is not enough room.

use fastrand::Rng;
use tiertrack_query::{Reading, Time};
use tiertrack_store::{Limits, MemoryDisk, Query, Store, Write};

use crate::logs::{HOUR, Log, SMALL, open, tidy};

const ROOM: Limits = Limits { bytes: 1 << 20, ..Limits::DEFAULT };

/// The log time from which the store has all of a log.
fn held_from(store: &mut Store, log: &Log) -> Time {
    store.read(&Query { most: 0, ..log.query() }).lacks.last().map_or(-1, |lack| lack.to)
}

/// A write whose readings do not compress.
fn noise(log: &mut Log, rng: &mut Rng) -> Write {
    log.grow(rng, 1);
    let readings = (0..100).map(|sensor| Reading { sensor, time: rng.i64(0..1 << 40), value: rng.i64(0..1 << 39) });
    log.stretches.last_mut().unwrap().batches[0].readings = readings.collect();
    log.write(log.stretches.len() - 1)
}

#[test]
fn records_are_kept_for_seven_days_of_running_in_a_few_dozen_files() {
    let (rng, disk, mut log) = (&mut Rng::with_seed(1), MemoryDisk::default(), Log::new("d1"));
    let (mut store, mut started, mut times) = (open(&disk, Limits::DEFAULT), 0, vec![-1]);
    for hour in 1..=20 * 24 {
        if hour % 50 == 0 {
            (store, started) = (open(&disk, Limits::DEFAULT), hour - 1);
        }
        store.set_uptime((hour - started) * HOUR);
        store.write(vec![log.grow(rng, 9)]);
        times.push(log.time);
        tidy(&mut store);
        let ago = |hours: u32| times[hour.saturating_sub(hours) as usize];
        assert!((ago(8 * 24 + 2)..=ago(7 * 24)).contains(&held_from(&mut store, &log)), "at hour {hour}");
        assert!(disk.files().len() < 24);
    }
    assert_eq!(store.health().evicted, 0);
}

#[test]
fn a_thief_neither_fills_the_disk_nor_pushes_out_others() {
    // With a depot's key or with a watched hub's, and whether or not the store has time to tidy up.
    for (is_hub, steps) in [(false, 1000), (false, 2), (true, 1000), (true, 2)] {
        let (rng, disk) = (&mut Rng::with_seed(2), MemoryDisk::default());
        let (mut store, mut honest) = (open(&disk, ROOM), ["a", "b", "c"].map(Log::new));
        // A hub can name any depot, and any number of them.
        let names = if is_hub {
            Vec::from_iter((0..40).map(|no| format!("d{no}")).chain(["a".into()]))
        } else {
            vec!["t".into()]
        };
        let mut stolen = Vec::from_iter(names.iter().map(|name| Log { boot: 666, ..Log::new(name) }));
        for round in 0..4000 {
            let (place, origin) = (rng.usize(..stolen.len()), is_hub.then(|| "thief".to_owned()));
            store.write(vec![Write { origin, ..noise(&mut stolen[place], rng) }]);
            if round % 10 == 0 {
                let write = |(log, origin): (&mut Log, Option<&str>)| Write {
                    origin: origin.map(Into::into),
                    ..log.grow(rng, 9)
                };
                let writes = honest.iter_mut().zip([None, None, Some("h2")]).map(write).collect();
                assert_eq!(store.write(writes), [true; 3], "{is_hub}, {steps}, round {round}");
            }
            (0..steps).take_while(|_| store.tend()).count();
            assert!(disk.used() as u64 <= ROOM.bytes);
        }
        honest.iter().for_each(|log| log.assert_whole(&mut store));
        assert!(store.health().evicted > 0);
        assert!(!store.read(&honest[1].query()).is_over_share && store.read(&stolen[0].query()).is_over_share);
    }
}

#[test]
fn when_all_are_too_large_each_keeps_its_newest_records() {
    let (rng, disk) = (&mut Rng::with_seed(3), MemoryDisk::default());
    let (mut store, mut logs) = (open(&disk, SMALL), ["a", "b", "c"].map(Log::new));
    for _ in 0..400 {
        for log in &mut logs {
            assert_eq!(store.write(vec![noise(log, rng)]), [true]);
            tidy(&mut store);
        }
        assert!(disk.used() as u64 <= SMALL.bytes);
    }
    for log in &logs {
        log.check(&mut store, &log.query());
        assert!((log.time / 2..log.time * 19 / 20).contains(&held_from(&mut store, log)));
    }
}
