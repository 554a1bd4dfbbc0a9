//! Power cuts, crashes, failing operations, full disks and backups, at every point of a workload.

use std::io::ErrorKind;

use fastrand::Rng;
use tiertrack_log::Disk;
use tiertrack_query::{Log, Reading, Side, Sought, work};

use crate::faulty_disk::FaultyDisk;
use crate::workload::{Model, Op, contains, open, ops, replayed};

/// Runs `test` once for each operation on the disk that each of some workloads makes.
fn at_every_operation(mut test: impl FnMut(&[Op], usize, &mut Rng)) {
    for seed in 0..12 {
        let rng = &mut Rng::with_seed(seed);
        let (ops, disk) = (ops(rng, 50, 6), FaultyDisk::default());
        let mut log = open(&disk).unwrap();
        let opening = disk.state().writes;
        ops.iter().for_each(|op| op.apply(&mut log).unwrap());
        let total = disk.state().writes;
        for operation in opening..total {
            println!("seed {seed}, operation {operation}");
            test(&ops, operation, rng);
        }
    }
}

/// Runs until the disk stops working, as it does from `operation` on. Returns how many ops succeeded.
fn run_until(disk: &FaultyDisk, ops: &[Op], operation: usize) -> usize {
    let mut log = open(disk).unwrap();
    disk.state().failing = operation..usize::MAX;
    let done = ops.iter().take_while(|op| op.apply(&mut log).is_ok()).count();
    disk.state().failing = 0..0;
    done
}

/// How many ops a recovered log holds: all that succeeded, and the one in flight whole or not at all.
fn recovered(log: &dyn Log, ops: &[Op], done: usize) -> usize {
    let with_next = (done + 1).min(ops.len());
    if Model::of(&ops[..with_next]).is_level_with(log) { with_next } else { done }
}

#[test]
fn it_agrees_with_the_model_across_restarts() {
    for seed in 0..40 {
        let rng = &mut Rng::with_seed(seed);
        let (disk, mut model) = (FaultyDisk::default(), Model::default());
        let mut log = open(&disk).unwrap();
        // Some batches are too large to be kept in memory.
        for op in ops(rng, 40, if seed % 10 == 0 { 2600 } else { 8 }) {
            op.apply(&mut log).unwrap();
            model.apply(&op);
            if rng.u8(..15) == 0 {
                log = open(&disk).unwrap();
            }
            model.check(&log, rng);
        }
    }
}

#[test]
fn a_power_cut_loses_nothing_acknowledged() {
    at_every_operation(|ops, operation, rng| {
        let disk = FaultyDisk::default();
        let done = run_until(&disk, ops, operation);
        for _ in 0..4 {
            let disk = disk.after_power_cut(rng);
            let mut log = open(&disk).unwrap();
            let done = recovered(&log, ops, done);
            Model::of(&ops[..done]).check(&log, rng);

            let more = &ops[..ops.len().min(done + 8)];
            more[done..].iter().for_each(|op| op.apply(&mut log).unwrap());
            Model::of(more).check(&open(&disk.after_power_cut(rng)).unwrap(), rng);
        }
    });
}

#[test]
fn what_a_restart_shows_survives_a_later_power_cut() {
    at_every_operation(|ops, operation, rng| {
        let disk = FaultyDisk::default();
        let done = run_until(&disk, ops, operation);
        let done = recovered(&open(&disk).unwrap(), ops, done);
        Model::of(&ops[..done]).check(&open(&disk.after_power_cut(rng)).unwrap(), rng);
    });
}

#[test]
fn a_failed_operation_leaves_no_trace_and_the_log_carries_on() {
    at_every_operation(|ops, operation, rng| {
        let (disk, mut model) = (FaultyDisk::default(), Model::default());
        let mut log = open(&disk).unwrap();
        disk.state().failing = operation..operation + rng.usize(1..4);
        let last = [Op::Append(1 << 40, 1, Vec::new()), Op::Note(vec![1])];
        for op in ops {
            let outcome = op.apply(&mut log);
            if outcome.is_ok() || matches!(op, Op::Trim(_)) {
                model.apply(op);
            }
            if outcome.is_err() {
                model.check(&log, rng);
            }
        }
        disk.state().failing = 0..0;
        for op in &last {
            op.apply(&mut log).unwrap();
            model.apply(op);
        }
        model.check(&open(&disk.after_power_cut(rng)).unwrap(), rng);
    });
}

#[test]
fn a_full_disk_refuses_cleanly_and_works_again_with_room() {
    for capacity in (0..1500).step_by(7) {
        let rng = &mut Rng::with_seed(capacity as u64);
        let (disk, mut model, mut refusals) = (FaultyDisk::default(), Model::default(), 0);
        let mut log = open(&disk).unwrap();
        disk.state().capacity = Some(capacity);
        for op in ops(rng, 150, 6).iter().filter(|op| !matches!(op, Op::Trim(_))) {
            if let Err(error) = op.apply(&mut log) {
                assert_eq!(error.kind(), ErrorKind::StorageFull);
                model.check(&log, rng);
                model.check(&open(&disk.after_power_cut(rng)).unwrap(), rng);
                refusals += 1;
                disk.state().capacity = None;
                op.apply(&mut log).unwrap();
            }
            model.apply(op);
        }
        assert_eq!(refusals, 1);
        model.check(&log, rng);
    }
}

#[test]
fn trimming_frees_a_full_disk() {
    let disk = FaultyDisk::default();
    let mut log = open(&disk).unwrap();
    disk.state().capacity = Some(2000);
    let append = |log: &mut dyn Log, time| log.append(time, 1, &[Reading { sensor: 0, time, value: time }]);
    let full_at = (1..).find(|&time| append(&mut log, time).is_err()).unwrap();
    log.trim(full_at - 1).unwrap();
    append(&mut log, full_at).unwrap();
    assert_eq!(log.tip().mark.count, full_at as u64);
    assert_eq!(log.tip_at(1).unwrap_err().kind(), ErrorKind::NotFound);
}

#[test]
fn a_copy_made_file_by_file_while_it_runs_is_an_older_log() {
    for seed in 0..300 {
        let rng = &mut Rng::with_seed(seed);
        let disk = FaultyDisk::default();
        let mut log = open(&disk).unwrap();
        let mut work = ops(rng, 200, 6).into_iter().filter(|op| !matches!(op, Op::Trim(_)));
        work.by_ref().take(rng.usize(..40)).for_each(|op| op.apply(&mut log).unwrap());

        let (listed_at, mut names) = (log.tip().mark.count, disk.list().unwrap());
        rng.shuffle(&mut names);
        let copy = FaultyDisk::holding(names.into_iter().map(|name| {
            work.by_ref().take(rng.usize(..5)).for_each(|op| op.apply(&mut log).unwrap());
            let bytes = disk.read(&name, usize::MAX).unwrap();
            (name, bytes)
        }));

        let mut copy = open(&copy).unwrap();
        assert!(copy.tip().mark.count >= listed_at);
        assert!(replayed(&log, -1, i64::MAX).unwrap().starts_with(&replayed(&copy, -1, i64::MAX).unwrap()));
        copy.append(1 << 40, 2, &[Reading { sensor: 0, time: 1 << 40, value: 0 }]).unwrap();
        replayed(&copy, -1, i64::MAX).unwrap();
    }
}

#[test]
fn recent_history_reads_no_file_and_opening_reads_few() {
    let disk = FaultyDisk::default();
    let mut log = open(&disk).unwrap();
    (1..5000).for_each(|time| log.append(time, 1, &[Reading { sensor: 0, time, value: 0 }]).unwrap());
    disk.state().reads = 0;
    assert_eq!(log.tip_at(4900).unwrap().mark.count, 4900);
    assert_eq!(replayed(&log, 4900, 4950).unwrap().len(), 50);
    assert_eq!(log.before(4900), 4899);
    assert_eq!(disk.state().reads, 0);
    open(&disk).unwrap();
    assert!(disk.state().reads <= 4);
}

#[test]
fn after_a_lookup_duplicates_are_told_without_reading_a_file() {
    let disk = FaultyDisk::default();
    let mut log = open(&disk).unwrap();
    let reading = |time: i64| Reading { sensor: (time % 4) as u16, time, value: time };
    (1..300).filter(|time| time % 3 != 0).for_each(|time| log.append(time, 1, &[reading(time)]).unwrap());
    let mut lookup = log.lookup((1..400).map(reading)).unwrap();
    while !lookup.is_done() {
        lookup.step().unwrap();
    }
    log.prime(lookup);
    // The last segment is read once, and kept.
    assert!(contains(&log, reading(1)));
    disk.state().reads = 0;
    (1..400).for_each(|time| assert_eq!(contains(&log, reading(time)), time < 300 && time % 3 != 0));
    assert_eq!(disk.state().reads, 0);
}

#[test]
fn a_lookup_outlasts_a_trim_and_tells_of_nothing_that_has_gone() {
    let disk = FaultyDisk::default();
    let mut log = open(&disk).unwrap();
    let reading = |time: i64| Reading { sensor: (time % 4) as u16, time, value: time };
    (1..300).for_each(|time| log.append(time, 1, &[reading(time)]).unwrap());
    let mut lookup = log.lookup((1..400).map(reading)).unwrap();
    while !lookup.is_done() {
        lookup.step().unwrap();
    }
    (300..400).for_each(|time| log.append(time, 1, &[reading(time)]).unwrap());
    log.trim(100).unwrap();
    log.prime(lookup);
    let is_kept = |time| {
        let sought = Sought { sensor: reading(time).sensor, time, side: Side::At, after: -1, to: i64::MAX };
        log.nearest_kept(sought).unwrap().is_some()
    };
    assert!((300..400).all(is_kept));
    // The look-up has left its segments in the cache, so no count of reads would show a search.
    work::take();
    assert!((100..280).all(is_kept));
    assert_eq!(work::take(), 180, "one step for each, and none for a segment");
    let gone_to = log.gaps()[0].to;
    assert!((1..100).all(|time| is_kept(time) == (time > gone_to)));
}
