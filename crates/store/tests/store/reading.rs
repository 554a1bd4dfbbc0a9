//! What a read gives, of logs that have forks, gaps and repeats.

use std::time::Duration;

use fastrand::Rng;
use tiertrack_query::{Batch, Mark, Reading, Record, Stretch};
use tiertrack_store::{Lack, Limits, MemoryDisk, Query, Write, split};

use crate::logs::{HOUR, Log, SMALL, lines, open, tidy};

#[test]
fn each_fork_is_read_alone_however_its_records_came() {
    for seed in 0..150 {
        let (rng, disk) = (&mut Rng::with_seed(seed), MemoryDisk::default());
        let (mut store, mut logs, mut late) =
            (open(&disk, Limits::DEFAULT), vec![Log::new("d1"), Log::new("d10")], Vec::new());
        let mut uptime = Duration::ZERO;
        for _ in 0..120 {
            let place = rng.usize(..logs.len());
            match rng.u8(..20) {
                // A restart, or an old image that carries on beside the original.
                0 => logs[place].boot = rng.u64(..),
                1 => logs.push(Log { boot: rng.u64(..), ..logs[place].clone() }),
                2 => (store, uptime) = (open(&disk, Limits::DEFAULT), Duration::ZERO),
                3 | 4 => {
                    uptime += HOUR;
                    store.set_uptime(uptime);
                    tidy(&mut store);
                }
                5 => late.push(logs[place].grow(rng, 5)),
                _ => {
                    let write = logs[place].grow(rng, 5);
                    let pieces = split(write.stretches[0].clone(), rng.usize(1..9));
                    let origin = rng.bool().then(|| "h2".to_owned());
                    late.extend((rng.u8(..4) == 0).then(|| Write { stretches: pieces, origin, ..write.clone() }));
                    assert_eq!(store.write(vec![write]), [true]);
                }
            }
            let log = &logs[rng.usize(..logs.len())];
            let (after, to) = (rng.i64(-1..=log.time), rng.i64(0..=log.time));
            log.check(&mut store, &Query { after, to, most: rng.u64(1..60), ..log.query() });
        }
        rng.shuffle(&mut late);
        for write in late {
            assert_eq!(store.write(vec![write]), [true]);
            tidy(&mut store);
        }
        logs.iter().for_each(|log| log.assert_whole(&mut store));
        store.set_uptime(uptime + HOUR);
        tidy(&mut store);
        logs.iter().for_each(|log| log.assert_whole(&mut open(&disk, Limits::DEFAULT)));
    }
}

#[test]
fn a_gap_within_a_boot_hides_nothing_before_it_but_one_at_its_start_hides_all() {
    let (rng, mut log) = (&mut Rng::with_seed(1), Log::new("d1"));
    let mut writes = Vec::from_iter((0..3).map(|_| log.grow(rng, 3)));
    log.boot = 2;
    writes.extend((0..4).map(|_| log.grow(rng, 3)));
    let without = |place: usize| {
        let mut store = open(&MemoryDisk::default(), SMALL);
        store.write(writes.iter().filter(|write| **write != writes[place]).cloned().collect());
        log.check(&mut store, &log.query())
    };
    let all = &log.stretches;
    let lack = |after, place: usize| Lack { after, to: all[place + 1].after, end: all[place].end() };
    assert_eq!(without(5).lacks, [lack(all[5].after - 1, 5)]);
    assert_eq!(lines(&without(5).stretches), lines(&[&all[..5], &all[6..]].concat()));
    assert_eq!(without(3).lacks, [lack(-1, 3)]);
    assert_eq!(lines(&without(3).stretches), lines(&all[4..]));
}

#[test]
fn a_read_ends_at_its_mark_even_within_a_batch() {
    let (rng, mut log, mut store) = (&mut Rng::with_seed(2), Log::new("d1"), open(&MemoryDisk::default(), SMALL));
    store.write((0..5).map(|_| log.grow(rng, 9)).collect());
    for count in 1..=log.end().count {
        let trace = store.read(&Query { end: Mark { count, boot: 1 }, ..log.query() });
        assert_eq!(lines(&trace.stretches), lines(&log.stretches)[..count as usize]);
    }
}

#[test]
fn a_search_by_own_time_finds_late_readings_and_reads_only_the_blocks_that_could_have_them() {
    let (rng, mut log, disk) = (&mut Rng::with_seed(3), Log::new("d1"), MemoryDisk::default());
    let mut store = open(&disk, Limits::DEFAULT);
    log.time = 1_000_000;
    let reading = Reading { sensor: 0, time: 77, value: 5 };
    for hour in 1..=6 {
        let mut write = log.grow(rng, 9);
        if hour == 4 {
            write.stretches[0].batches[0].others.push(Record::Late { reading, before: None, after: reading });
            log.stretches[3] = write.stretches[0].clone();
        }
        store.write(vec![write]);
        store.set_uptime(hour * HOUR);
        tidy(&mut store);
    }
    let before = disk.operations();
    let trace = store.read(&Query { own_times: Some((70, 80)), ..log.query() });
    assert_eq!(
        trace.stretches,
        [Stretch { batches: log.stretches[3].batches[..1].to_vec(), ..log.stretches[3].clone() }]
    );
    assert_eq!((trace.lacks.len(), disk.operations() - before), (0, 1));
}

#[test]
fn many_depots_share_one_sync() {
    let (rng, disk) = (&mut Rng::with_seed(4), MemoryDisk::default());
    let mut store = open(&disk, Limits::DEFAULT);
    let kept = store.write((0..3000).map(|no| Log::new(&format!("d{no}")).grow(rng, 9)).collect());
    assert_eq!((kept, disk.syncs()), (vec![true; 3000], 1));
}

#[test]
fn a_stretch_that_no_log_could_hold_is_refused_alone() {
    let (rng, mut log, mut store) = (&mut Rng::with_seed(5), Log::new("d1"), open(&MemoryDisk::default(), SMALL));
    let good = log.grow(rng, 3);
    let (stretch, batch) = (good.stretches[0].clone(), good.stretches[0].batches[0].clone());
    for bad in [
        Stretch { batches: Vec::new(), ..stretch.clone() },
        Stretch { batches: vec![Batch::default()], ..stretch.clone() },
        Stretch { batches: vec![batch.clone(), Batch { boot: 9, ..batch.clone() }], ..stretch.clone() },
        Stretch { after: batch.logged_at + 1, ..stretch.clone() },
        Stretch { parent: Mark { count: u64::MAX, boot: 1 }, ..stretch.clone() },
    ] {
        assert_eq!(store.write(vec![Write { stretches: vec![bad], ..good.clone() }, good.clone()]), [false, true]);
    }
    log.assert_whole(&mut store);
}
