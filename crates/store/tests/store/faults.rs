//! Power cuts, crashes, failing operations, full disks and damage, at every point of a workload.

use std::time::Duration;

use fastrand::Rng;
use tiertrack_store::{Faults, Limits, MemoryDisk, Query, Reply, Request, Store, Write};

use crate::logs::{HOUR, Log, lines, open, tidy};

/// It makes a table of each journal, and merges eight of them.
const ROUNDS: u32 = 36;
const LIMITS: Limits = Limits::DEFAULT;

/// Three depots' logs, and which of their writes a store has said are durable.
struct Workload {
    rng: Rng,
    logs: Vec<Log>,
    kept: Vec<Write>,
    uptime: Duration,
}

impl Workload {
    fn new(seed: u64) -> Workload {
        let logs = ["a", "b", "c"].map(Log::new).into();
        Workload { rng: Rng::with_seed(seed), logs, kept: Vec::new(), uptime: Duration::ZERO }
    }

    /// Returns whether every write was kept.
    fn round(&mut self, store: &mut Store) -> bool {
        let rng = &mut self.rng;
        self.logs[rng.usize(..3)].boot += u64::from(rng.u8(..8) == 0);
        let writes = Vec::from_iter(self.logs.iter_mut().take(rng.usize(1..=3)).map(|log| log.grow(rng, 4)));
        let kept = store.write(writes.clone());
        self.kept.extend(writes.into_iter().zip(&kept).filter(|it| *it.1).map(|it| it.0));
        self.uptime += HOUR / 2;
        store.set_uptime(self.uptime);
        (0..rng.u32(0..80)).take_while(|_| store.tend()).count();
        !kept.contains(&false)
    }

    fn check(&self, store: &mut Store) {
        self.logs.iter().for_each(|log| drop(log.check(store, &log.query())));
        for Write { depot, stretches, .. } in &self.kept {
            let held =
                lines(&store.read(&Query::new(depot, stretches[0].end(), stretches[0].after, i64::MAX)).stretches);
            assert_eq!(held, lines(stretches), "a write that was said to be durable is gone");
        }
    }
}

/// Runs `test` once for each operation on the disk that each of some workloads makes.
fn at_every_operation(mut test: impl FnMut(Workload, MemoryDisk, Store, usize, &mut Rng)) {
    for seed in 0..4 {
        let (disk, mut work) = (MemoryDisk::default(), Workload::new(seed));
        let mut store = open(&disk, LIMITS);
        let opening = disk.operations();
        assert!((0..ROUNDS).all(|_| work.round(&mut store)));
        let tables = disk.files().keys().filter(|name| name.ends_with(".table")).count();
        assert!((2..8).contains(&tables), "it has {tables} tables, so none were merged");
        for operation in opening..disk.operations() {
            println!("seed {seed}, operation {operation}");
            let disk = MemoryDisk::default();
            let store = open(&disk, LIMITS);
            test(Workload::new(seed), disk, store, operation, &mut Rng::with_seed(operation as u64));
        }
    }
}

/// Runs until the disk stops working, as it does from `operation` on.
fn run_until(work: &mut Workload, disk: &MemoryDisk, store: &mut Store, operation: usize) {
    disk.set_faults(Faults { failing: operation..usize::MAX, capacity: None });
    while disk.operations() <= operation {
        work.round(store);
    }
    disk.set_faults(Faults::default());
}

#[test]
fn a_power_cut_loses_nothing_that_was_kept_and_is_not_taken_for_damage() {
    at_every_operation(|mut work, disk, mut store, operation, rng| {
        run_until(&mut work, &disk, &mut store, operation);
        work.check(&mut open(&disk.with_only_what_is_synced(), LIMITS));
        let disk = disk.after_power_cut(rng);
        let mut store = open(&disk, LIMITS);
        work.check(&mut store);
        assert!((0..4).all(|_| work.round(&mut store)));
        assert_eq!(store.health().damaged, 0);
        work.check(&mut open(&disk.after_power_cut(rng), LIMITS));
    });
}

#[test]
fn what_a_restart_shows_survives_a_later_power_cut() {
    at_every_operation(|mut work, disk, mut store, operation, _| {
        run_until(&mut work, &disk, &mut store, operation);
        let mut restarted = open(&disk, LIMITS);
        let mut after_cut = open(&disk.with_only_what_is_synced(), LIMITS);
        for log in &work.logs {
            assert_eq!(lines(&restarted.read(&log.query()).stretches), lines(&after_cut.read(&log.query()).stretches));
        }
    });
}

#[test]
fn reads_that_fail_at_a_start_cost_no_file() {
    let (disk, mut work) = (MemoryDisk::default(), Workload::new(0));
    let mut store = open(&disk, LIMITS);
    assert!((0..ROUNDS).all(|_| work.round(&mut store)));
    for operation in 0..40 {
        let disk = MemoryDisk::holding(disk.files());
        disk.set_faults(Faults { failing: operation..operation + 2, capacity: None });
        tidy(&mut (0..3).find_map(|_| Store::open(Box::new(disk.clone()), LIMITS).ok()).unwrap());
        disk.set_faults(Faults::default());
        work.check(&mut open(&disk, LIMITS));
    }
}

#[test]
fn a_failed_operation_costs_only_its_own_writes_and_the_store_carries_on() {
    at_every_operation(|mut work, disk, mut store, operation, rng| {
        let failures = rng.usize(1..4);
        disk.set_faults(Faults { failing: operation..operation + failures, capacity: None });
        let failed = (0..ROUNDS + 4).filter(|_| !work.round(&mut store)).count();
        assert!(failed <= failures);
        tidy(&mut store);
        assert_eq!((store.health().failure, store.health().damaged), (None, 0));
        work.check(&mut store);
        work.check(&mut open(&disk.with_only_what_is_synced(), LIMITS));
    });
}

#[test]
fn an_opening_that_fails_drops_nothing() {
    let (disk, mut work) = (MemoryDisk::default(), Workload::new(1));
    let mut store = open(&disk, LIMITS);
    assert!((0..ROUNDS).all(|_| work.round(&mut store)));
    for operation in 0..40 {
        let disk = MemoryDisk::holding(disk.files());
        disk.set_faults(Faults { failing: operation..operation + 1, capacity: None });
        Store::open(Box::new(disk.clone()), LIMITS).iter_mut().for_each(tidy);
        disk.set_faults(Faults::default());
        work.check(&mut open(&disk, LIMITS));
    }
}

#[test]
fn a_full_disk_refuses_cleanly_and_works_again_with_room() {
    for capacity in (0..2500).step_by(23) {
        let (disk, mut work) = (MemoryDisk::default(), Workload::new(capacity as u64));
        let mut store = open(&disk, LIMITS);
        disk.set_faults(Faults { capacity: Some(capacity), ..Faults::default() });
        while work.round(&mut store) {}
        assert!(store.health().failure.is_some());
        let files = disk.files().len();
        (0..40).for_each(|_| _ = work.round(&mut store));
        assert!(disk.files().len() <= files + 8, "each attempt leaves a file");
        work.check(&mut store);
        work.check(&mut open(&disk.with_only_what_is_synced(), LIMITS));
        disk.set_faults(Faults::default());
        assert!((0..3).all(|_| work.round(&mut store)));
        tidy(&mut store);
        assert_eq!(store.health().failure, None);
        work.check(&mut open(&disk.with_only_what_is_synced(), LIMITS));
    }
}

#[test]
fn damage_to_any_byte_gives_no_wrong_record_and_what_it_took_can_be_kept_again() {
    let (disk, mut work) = (MemoryDisk::default(), Workload::new(2));
    let mut store = open(&disk, LIMITS);
    assert!((0..7).all(|_| work.round(&mut store)));
    tidy(&mut store);
    (0..3).for_each(|place| _ = store.write(vec![work.logs[place].grow(&mut work.rng, 4)]));
    for (name, bytes) in disk.files() {
        for place in 0..bytes.len() {
            let disk = MemoryDisk::holding(disk.files());
            disk.damage(&name, |bytes| bytes[place] ^= 1 << (place % 8));
            let mut store = open(&disk, LIMITS);
            let lacks = work.logs.iter().map(|log| log.check(&mut store, &log.query()).lacks.len()).sum::<usize>();
            // Only a journal's last frame could have been torn.
            assert!(lacks > 0 && (store.health().damaged == 1 || name.ends_with(".journal")), "{name} at {place}");
            for log in &work.logs {
                store.write((0..log.stretches.len()).map(|place| log.write(place)).collect());
            }
            tidy(&mut store);
            let mut store = open(&disk, LIMITS);
            work.logs.iter().for_each(|log| log.assert_whole(&mut store));
        }
    }
}

#[test]
fn damage_that_nobody_reads_is_found_within_seconds_and_is_not_found_again() {
    let (disk, mut work) = (MemoryDisk::default(), Workload::new(3));
    let mut store = open(&disk, LIMITS);
    assert!((0..ROUNDS).all(|_| work.round(&mut store)));
    tidy(&mut store);
    let table = disk.files().into_keys().find(|name| name.ends_with(".table")).unwrap();
    disk.damage(&table, |bytes| bytes[20] ^= 4);
    let scrub = |store: &mut Store| {
        for second in 1..9 {
            store.set_uptime(work.uptime + Duration::from_secs(second));
            tidy(store);
        }
        store.health().damaged
    };
    assert_eq!(scrub(&mut store), 1);
    assert_eq!(scrub(&mut open(&disk, LIMITS)), 0);
}

#[test]
fn damage_to_the_journal_or_an_index_of_a_running_store_loses_nothing() {
    for kind in [".journal", ".table"] {
        let (disk, mut work) = (MemoryDisk::default(), Workload::new(4));
        let mut store = open(&disk, LIMITS);
        assert!((0..3).all(|_| work.round(&mut store)));
        tidy(&mut store);
        let name = disk.files().into_keys().find(|name| name.ends_with(kind)).unwrap();
        disk.damage(&name, |bytes| bytes[bytes.len() - 25] ^= 4);
        for second in 1..4 {
            store.set_uptime(work.uptime + Duration::from_secs(second));
            tidy(&mut store);
        }
        assert_eq!(store.health().damaged, 1);
        work.check(&mut open(&disk.with_only_what_is_synced(), LIMITS));
    }
}

/// A watcher would take a lack for the last word.
#[test]
fn a_read_that_may_work_next_time_fails_and_shows_no_lack() {
    let (disk, mut workload) = (MemoryDisk::default(), Workload::new(1));
    let mut store = open(&disk, LIMITS);
    (0..ROUNDS).for_each(|_| assert!(workload.round(&mut store)));
    tidy(&mut store);
    let mut read = || store.serve(vec![(1, Request::Read(workload.logs[0].query()))]).remove(0).1;
    disk.set_faults(Faults { failing: disk.operations()..disk.operations() + 1, ..Faults::default() });
    assert_eq!(read(), Reply::Failed);
    assert!(matches!(read(), Reply::Read(trace) if trace.lacks.is_empty()));
}

#[test]
fn a_start_writes_no_more_than_the_last_did_if_nothing_came_in_between() {
    let (disk, mut log) = (MemoryDisk::default(), Log::new("a"));
    assert_eq!(open(&disk, LIMITS).write(vec![log.grow(&mut Rng::with_seed(0), 4)]), [true]);
    let once = disk.used();
    for starts in 1..12 {
        log.assert_whole(&mut open(&disk, LIMITS));
        assert!(disk.used() <= (starts + 1) * once, "{} bytes after {starts} starts, from {once}", disk.used());
    }
}
