//! Rebases, fills and offering, with each disk operation failed or crashed in turn.

use std::io::ErrorKind;
use std::sync::Arc;

use fastrand::Rng;
use tiertrack_log::{Disk, DiskLog};
use tiertrack_query::{Base, Log, MemoryLog, Time};

use crate::faulty_disk::FaultyDisk;
use crate::guarded::{self, append, named, read, sample};
use crate::lines::{Change, Line, held};

fn open(disk: &FaultyDisk) -> DiskLog {
    DiskLog::recovering(Arc::new(disk.clone()), 200).unwrap().guarded()
}

fn log_of(batches: usize, rng: &mut Rng) -> (FaultyDisk, DiskLog, Line) {
    let (disk, mut line) = (FaultyDisk::default(), Line::default());
    let mut log = open(&disk);
    Change::Append(line.grow(rng, 0, batches).to_vec()).apply(&mut log).unwrap();
    (disk, log, line)
}

#[test]
fn both_logs_hold_their_lines_through_rebases_fills_trims_damage_and_restarts() {
    for seed in 0..300 {
        println!("seed {seed}");
        let (disk, rng) = (FaultyDisk::default(), &mut Rng::with_seed(seed));
        let (mut log, mut memory, mut line) = (open(&disk), MemoryLog::new(), Line::default());
        for _ in 0..25 {
            let (change, before) = (Change::random(rng, &mut line, &log), held(&log));
            change.apply(&mut log).unwrap();
            match change {
                // Files go whole, so the other is told what went.
                Change::Trim(time) => {
                    let kept = log.gaps().first().filter(|gap| gap.after < 0).map_or(0, |gap| gap.to + 1);
                    memory.trim(kept.min(time)).unwrap();
                }
                _ => {
                    change.apply(&mut memory).unwrap();
                    assert!(held(&log).is_superset(&before));
                }
            }
            match rng.u8(..8) {
                0 => log = open(&disk),
                1 => {
                    let copies = named(&disk.files(), ".copy").into_iter().filter(|name| !name.starts_with("note"));
                    for copy in rng.choice(Vec::from_iter(copies)).iter() {
                        [copy, &copy.replace("copy", "log")].iter().for_each(|name| disk.remove(name).unwrap());
                    }
                    log = open(&disk);
                    log.gaps().iter().for_each(|gap| _ = memory.damage(gap.after, gap.to));
                }
                _ => {}
            }
            line.check(&log, rng);
            line.check(&memory, rng);
            assert_eq!((held(&log), log.last_time()), (held(&memory), memory.last_time()));
        }
    }
}

/// Runs `test` for each disk operation of each rebase and fill of some histories, on a disk that fails from that one on. It gets the
/// lines before and after.
fn at_every_operation(mut test: impl FnMut(&FaultyDisk, DiskLog, &Change, [&Line; 2], &mut Rng)) {
    for seed in 0..10 {
        let rng = &mut Rng::with_seed(seed);
        let (disk, mut log, mut line) = log_of(20, rng);
        for step in 0..14 {
            let (files, old, first) = (disk.files(), line.clone(), disk.state().writes);
            let change = Change::random(rng, &mut line, &log);
            change.apply(&mut log).unwrap();
            let operations =
                if matches!(change, Change::Append(_) | Change::Trim(_)) { 0 } else { disk.state().writes - first };
            for operation in 0..operations {
                println!("seed {seed}, step {step}, operation {operation}");
                let disk = FaultyDisk::holding(files.clone());
                let (log, first) = (open(&disk), disk.state().writes);
                disk.state().failing = first + operation..usize::MAX;
                test(&disk, log, &change, [&old, &line], rng);
            }
        }
    }
}

#[test]
fn a_crash_at_any_point_leaves_the_old_line_or_the_new_and_loses_nothing() {
    at_every_operation(|disk, mut log, change, [old, new], rng| {
        let before = held(&log);
        let is_done = change.apply(&mut log).is_ok() && log.forget_cuts().is_ok();
        disk.state().failing = 0..0;
        for disk in [disk.after_power_cut(rng), disk.after_power_cut(rng), disk.clone()] {
            // The next start may be cut short too.
            let first = disk.state().writes;
            disk.state().failing = first + rng.usize(..40)..usize::MAX;
            drop(DiskLog::recovering(Arc::new(disk.clone()), 200));
            let log = open(&disk.after_power_cut(rng));
            let has_switched = is_done || log.tip().mark != old.base_at(old.end()).tip.mark;
            if has_switched { new } else { old }.check(&log, rng);
            assert!(held(&log).is_superset(&before));
            assert_eq!((log.cuts(), log.damaged_files()), (vec![], 0));
        }
    });
}

#[test]
fn an_operation_that_fails_changes_no_line_and_can_be_tried_again() {
    at_every_operation(|disk, mut log, change, [old, new], rng| {
        let (before, first) = (held(&log), disk.state().failing.start);
        disk.state().failing = first..first + rng.usize(1..4);
        let outcome = change.apply(&mut log);
        disk.state().failing = 0..0;
        if outcome.is_err() {
            old.check(&log, rng);
            change.apply(&mut log).unwrap();
        }
        let mut line = new.clone();
        log.append(log.last_time().unwrap_or(0), 1, &[]).unwrap();
        Change::Append(line.grow(rng, log.last_time().unwrap(), 3).to_vec()).apply(&mut log).unwrap();
        for log in [open(&disk.after_power_cut(rng)), log] {
            line.check(&log, rng);
            assert!(held(&log).is_superset(&before));
        }
    });
}

#[test]
fn a_disk_that_fills_in_a_rebase_refuses_it_whole_and_keeps_its_room() {
    let rng = &mut Rng::with_seed(1);
    let ((disk, log, old), mut outcomes) = (log_of(40, rng), [0, 0]);
    let mut new = Line(old.between(-1, old.end() / 2).to_vec());
    let change = Change::Rebase(new.end(), None, new.grow(rng, 0, 60).to_vec());
    for room in (0..4000).step_by(13) {
        let disk = FaultyDisk::holding(disk.files());
        let (mut full, used) = (open(&disk), disk.state().used());
        disk.state().capacity = Some(used + room);
        let outcome = change.apply(&mut full).inspect_err(|error| {
            assert!(error.kind() == ErrorKind::StorageFull && disk.state().used() <= used);
        });
        outcomes[usize::from(outcome.is_ok())] += 1;
        for after in [open(&disk.after_power_cut(rng)), full] {
            if outcome.is_ok() { &new } else { &old }.check(&after, rng);
            assert!(held(&after).is_superset(&held(&log)));
        }
    }
    assert!(!outcomes.contains(&0), "{outcomes:?}");
}

#[test]
fn a_gap_takes_no_records_of_another_line() {
    let rng = &mut Rng::with_seed(2);
    let (_, mut log, mut line) = log_of(20, rng);
    let (shared, mut fork) = (line.end(), line.clone());
    let (mut fetched, others) = (line.grow(rng, 0, 20).to_vec(), fork.grow(rng, 0, 20));
    log.rebase(shared, Some(&line.base_at(line.end())), &[]).unwrap();
    let (base, gaps) = (line.base_at(shared), log.gaps());
    assert!(!log.fill(&base, others).unwrap() && !log.fill(&base, &fetched[..5]).unwrap());
    fetched.iter_mut().flat_map(|batch| &mut batch.readings).for_each(|reading| reading.value += 1);
    assert_eq!((log.fill(&base, &fetched).unwrap_err().kind(), log.gaps()), (ErrorKind::InvalidInput, gaps));
    assert!(log.fill(&Base::default(), &line.0).unwrap() && log.gaps().is_empty());
    line.check(&log, rng);
}

#[test]
fn a_branch_has_the_facts_that_its_line_had_before_it() {
    let rng = &mut Rng::with_seed(3);
    let (_, mut log, line) = log_of(200, rng);
    let mut memory = MemoryLog::new();
    Change::Append(line.0.to_vec()).apply(&mut memory).unwrap();
    let whole = memory.clone();
    for log in [&mut log as &mut dyn Log, &mut memory] {
        log.rebase(line.end() / 4, None, &[]).unwrap();
        let facts = Vec::from_iter(log.branches().into_iter().filter_map(|id| {
            let (first, facts) = (log.branch(id).unwrap().first()?.logged_at, log.facts_before(id).unwrap());
            let [earliest, latest] = [first - 1, first].map(|time| whole.tip_at(time).unwrap().facts.count);
            assert!((earliest..=latest).contains(&facts.count));
            Some(facts.count)
        }));
        assert!(facts.first() < facts.last(), "{facts:?}");
    }
}

#[test]
fn a_branch_goes_only_once_it_is_offered_and_old_and_comes_again_if_a_gap_is_left_behind() {
    let rng = &mut Rng::with_seed(3);
    let (disk, mut log, line) = log_of(30, rng);
    let (all, base) = (held(&log), line.base_at(line.end()));
    let offer = |log: &mut DiskLog| log.branches().into_iter().for_each(|id| log.mark_offered(id).unwrap());
    log.rebase(-1, Some(&base), &[]).and_then(|()| log.trim(Time::MAX)).unwrap();
    assert_eq!(held(&log), all);
    offer(&mut log);
    assert!(open(&disk.after_power_cut(rng)).branches().is_empty());
    log.trim(1).and_then(|()| log.rebase(-1, None, &[])).unwrap();
    assert_eq!(held(&log), all);
    offer(&mut log);
    log.trim(Time::MAX).unwrap();
    assert_eq!(named(&disk.files(), ".offered"), [""; 0]);
}

#[test]
fn a_backup_that_is_copied_over_the_folder_puts_nothing_back_on_the_line_that_was_left() {
    for seed in 0..100 {
        println!("seed {seed}");
        let rng = &mut Rng::with_seed(seed);
        let ((disk, mut log, mut line), mut backup) = (log_of(30, rng), None);
        for step in 0..8 {
            backup = backup.or((step == seed % 4).then(|| disk.files()));
            Change::random(rng, &mut line, &log).apply(&mut log).unwrap();
        }
        let mut files = disk.files();
        let last = named(&files, ".log").pop().unwrap();
        if let Some(backup) = backup.filter(|backup| !backup.contains_key(&last)) {
            files.extend(backup);
            let mut log = open(&FaultyDisk::holding(files));
            read(&mut log);
            line.check(&log, rng);
        }
    }
}

#[test]
fn appends_whose_syncs_are_deferred_are_kept_in_order_or_offered_again_and_never_listed_as_lost() {
    let (start, rng) = (FaultyDisk::default(), &mut Rng::with_seed(4));
    sample(&start, 15).rebase(10, None, &[]).unwrap();
    for (operation, lasts) in (0..260).flat_map(|operation| [(operation, 1), (operation, 1000)]) {
        let disk = FaultyDisk::holding(start.files());
        let (mut log, first) = (guarded::open(&disk).unwrap(), disk.state().writes);
        disk.state().failing = first + operation..first + operation + lasts;
        log.defer_syncs();
        let logged = Vec::from_iter((1..=10).chain((11..=70).filter(|&time| append(&mut log, time, 8).is_ok())));
        let is_offered = log.mark_offered(0).or_else(|_| log.mark_offered(0)).is_ok();
        for _ in 0..8 {
            let mut log = guarded::open(&disk.after_power_cut(rng)).unwrap();
            let found = Vec::from_iter(read(&mut log).iter().map(|batch| batch.0));
            let is_whole = found == logged;
            assert!(is_whole || !is_offered && logged.starts_with(&found) && log.branches() == [0], "{operation}");
            assert_eq!((log.cuts(), log.damaged_files(), found.len() >= 10), (vec![], 0, true), "{operation}");
        }
    }
}

#[test]
fn a_branch_comes_again_once_if_a_cut_takes_what_was_logged_from_it() {
    let disk = FaultyDisk::default();
    let mut log = sample(&disk, 10);
    log.rebase(5, None, &[]).unwrap();
    let branches = log.branches();
    guarded::offer_as_they_were(&mut log);
    let mut files = disk.files();
    files.retain(|name, _| !name.ends_with(".mirror"));
    let last = files.get_mut(&named(&disk.files(), ".log").pop().unwrap()).unwrap();
    let middle = last.len() / 2;
    last[middle..].fill(0x55);
    let disk = FaultyDisk::holding(files);
    let mut log = guarded::open(&disk).unwrap();
    assert_eq!((log.branches(), log.cuts().last().map(|cut| cut.to)), (branches.clone(), Some(10)));
    branches.into_iter().for_each(|id| log.mark_offered(id).unwrap());
    assert!(guarded::open(&disk).unwrap().branches().is_empty());
}
