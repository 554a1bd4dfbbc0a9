//! The mirrors of the newest segments, and the room that is kept in reserve.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use fastrand::Rng;
use tiertrack_log::{Disk, DiskLog};
use tiertrack_query::{Batch, Cut, Log, Reading, Time};

use crate::faulty_disk::FaultyDisk;

type Files = BTreeMap<String, Vec<u8>>;

pub fn open(disk: &FaultyDisk) -> io::Result<DiskLog> {
    DiskLog::recovering(Arc::new(disk.clone()), 600).map(DiskLog::guarded)
}

pub fn append(log: &mut DiskLog, time: Time, boot: u64) -> io::Result<()> {
    log.append(time, boot, &[0, 1, 2].map(|sensor| Reading { sensor, time, value: time * 37 % 11 }))
}

pub fn sample(disk: &FaultyDisk, batches: Time) -> DiskLog {
    let mut log = open(disk).unwrap();
    (1..=batches).for_each(|time| append(&mut log, time, 7).unwrap());
    log
}

pub fn named(files: &Files, suffix: &str) -> Vec<String> {
    files.keys().filter(|name| name.ends_with(suffix)).cloned().collect()
}

/// Reads from the files, as a depot would after a long outage, and hands each error back to the log.
pub fn read(log: &mut DiskLog) -> Vec<(Time, Vec<Reading>)> {
    loop {
        match log.reader().scan(-1, Time::MAX).and_then(|scan| scan.collect::<io::Result<Vec<_>>>()) {
            Ok(batches) => return batches.into_iter().map(|batch| (batch.logged_at, batch.readings)).collect(),
            Err(error) => assert!(log.recover(&error).unwrap(), "{error}"),
        }
    }
}

/// Logs each branch again at its own log times, as a depot would after a cut.
pub fn offer_as_they_were(log: &mut DiskLog) {
    for id in log.branches() {
        let end = log.last_time();
        for batch in log.branch(id).unwrap().into_iter().filter(|batch| Some(batch.logged_at) > end) {
            log.append_batch(Batch { boot: 99, ..batch }).unwrap();
        }
        log.mark_offered(id).unwrap();
    }
}

/// Overwrites a stretch of any length, which runs to the end of the file as often as not.
fn ruin(bytes: &mut [u8], rng: &mut Rng) {
    let start = rng.usize(5..bytes.len() - 8);
    let end = if rng.bool() { bytes.len() } else { rng.usize(start + 8..=bytes.len()) };
    let is_zeroed = rng.bool();
    bytes[start..end].iter_mut().for_each(|byte| *byte = if is_zeroed { 0 } else { *byte ^ rng.u8(1..) });
}

#[test]
fn damage_of_any_width_in_any_segment_loses_nothing() {
    let (disk, rng) = (FaultyDisk::default(), &mut Rng::with_seed(1));
    let mut log = sample(&disk, 100);
    let (files, truth) = (disk.files(), read(&mut log));
    assert!(named(&files, ".log").len() >= 4);
    for (name, round) in named(&files, ".log").iter().flat_map(|name| (0..200).map(move |round| (name, round))) {
        let mut damaged = files.clone();
        match round {
            0 => drop(damaged.remove(name)),
            1..20 => damaged.get_mut(name).unwrap().truncate(rng.usize(..files[name].len())),
            _ => ruin(damaged.get_mut(name).unwrap(), rng),
        }
        let mut reopened = open(&FaultyDisk::holding(damaged)).unwrap();
        assert_eq!((&read(&mut reopened), reopened.gaps(), reopened.tip()), (&truth, vec![], log.tip()), "{name}");
    }
}

#[test]
fn damage_that_a_running_log_meets_in_its_last_segment_loses_nothing() {
    let rng = &mut Rng::with_seed(2);
    for _ in 0..200 {
        let disk = FaultyDisk::default();
        let mut log = sample(&disk, 15);
        let (truth, mut bytes) = (read(&mut log), disk.files()["0000000000.log"].clone());
        ruin(&mut bytes, rng);
        let mut file = disk.open("0000000000.log").unwrap();
        file.truncate(0).and_then(|()| file.write(0, &bytes)).unwrap();
        assert_eq!((read(&mut log), log.gaps()), (truth, vec![]));
        append(&mut log, 16, 7).unwrap();
    }
}

#[test]
fn a_damaged_mirror_or_one_of_another_history_changes_nothing() {
    let (disk, rng) = (FaultyDisk::default(), &mut Rng::with_seed(3));
    drop(sample(&disk, 5));
    let [ours, theirs] = [(8, 7), (9, 12)].map(|(boot, last)| {
        let disk = FaultyDisk::holding(disk.files());
        let mut log = open(&disk).unwrap();
        (6..=last).for_each(|time| append(&mut log, time, boot).unwrap());
        disk.files()
    });
    let (truth, mirror) = (read(&mut open(&FaultyDisk::holding(ours.clone())).unwrap()), "0000000000.mirror");
    for round in 0..100 {
        let mut files = ours.clone();
        match round {
            0 => files.get_mut(mirror).unwrap().clone_from(&theirs[mirror]),
            _ => ruin(files.get_mut(mirror).unwrap(), rng),
        }
        let mut log = open(&FaultyDisk::holding(files)).unwrap();
        assert_eq!((&read(&mut log), log.damaged_files()), (&truth, 0));
    }
}

#[test]
fn a_mirror_brings_back_no_batch_whose_write_failed_and_a_power_cut_loses_none_that_was_logged() {
    let rng = &mut Rng::with_seed(4);
    for from in 0..300 {
        let disk = FaultyDisk::default();
        let mut log = open(&disk).unwrap();
        disk.state().failing = from..from + rng.usize(1..3);
        let logged = Vec::from_iter((1..60).filter(|&time| append(&mut log, time, 7).is_ok()));
        disk.state().failing = 0..0;
        append(&mut log, 60, 7).unwrap();
        let found = read(&mut open(&disk.after_power_cut(rng)).unwrap());
        assert_eq!(Vec::from_iter(found.iter().map(|batch| batch.0)), [logged, vec![60]].concat(), "{from}");
    }
}

#[test]
fn a_mirror_goes_once_its_segment_has_a_copy() {
    let disk = FaultyDisk::default();
    sample(&disk, 1000);
    assert_eq!(named(&disk.files(), ".copy").len() + 1, named(&disk.files(), ".log").len());
    assert_eq!(named(&disk.files(), ".mirror").len(), 1);
}

#[test]
fn a_full_disk_has_room_for_notes_again_and_again_but_not_for_readings() {
    let disk = FaultyDisk::default();
    let mut log = sample(&disk, 5);
    log.save_note(&[0; 3000]).unwrap();
    let used = disk.state().used();
    disk.state().capacity = Some(used);
    for round in 1..100 {
        assert_eq!(log.save_note(&[round; 3000]).unwrap_err().kind(), ErrorKind::StorageFull);
        assert!(log.release_reserve());
        log.save_note(&[round; 3000]).unwrap();
        assert_eq!(append(&mut log, 6, 7).unwrap_err().kind(), ErrorKind::StorageFull);
    }
    assert_eq!(open(&disk).unwrap().note(), Some(&[99; 3000][..]));
}

#[test]
fn the_last_segment_of_a_long_outage_is_made_good_too() {
    let disk = FaultyDisk::default();
    let mut log = sample(&disk, 1000);
    let (truth, name) = (read(&mut log), named(&disk.files(), ".log").pop().unwrap());
    let (mut file, end) = (disk.open(&name).unwrap(), disk.files()[&name].len() - 20);
    file.truncate(end).and_then(|()| file.write(end, &[0xAA; 20])).unwrap();
    assert_eq!((read(&mut log) == truth, log.gaps()), (true, vec![]));
}

#[test]
fn any_number_of_last_segments_are_brought_back_from_their_mirrors_and_copies() {
    for batches in [5, 100] {
        let disk = FaultyDisk::default();
        let truth = read(&mut sample(&disk, batches));
        let mut files = disk.files();
        for name in named(&files, ".log").iter().rev() {
            files.remove(name);
            let mut log = open(&FaultyDisk::holding(files.clone())).unwrap();
            assert_eq!((read(&mut log) == truth, log.gaps()), (true, vec![]), "{name}");
        }
    }
}

#[test]
fn a_short_mirror_does_not_pass_for_the_whole_of_a_segment_that_has_a_gap() {
    let disk = FaultyDisk::default();
    drop(sample(&disk, 10));
    let (mut files, segment, mirror) = (disk.files(), "0000000000.log", "0000000000.mirror");
    let middle = files[segment].len() / 2;
    files.get_mut(segment).unwrap()[middle..middle + 20].fill(0xAA);
    files.remove(mirror);
    let disk = FaultyDisk::holding(files);
    let mut log = open(&disk).unwrap();
    let short = disk.files()[mirror].clone();
    (11..100).for_each(|time| append(&mut log, time, 7).unwrap());
    let (truth, mut files) = (read(&mut log), disk.files());
    files.insert(mirror.into(), short);
    files.remove(segment);

    let mut log = open(&FaultyDisk::holding(files)).unwrap();
    let (found, gaps) = (read(&mut log), log.gaps());
    for batch in truth {
        assert!(found.contains(&batch) || gaps.iter().any(|gap| gap.holds(batch.0)), "{} {gaps:?}", batch.0);
    }
}

#[test]
fn damage_that_runs_to_the_end_past_the_mirror_is_a_cut_that_reaches_all_that_was_lost() {
    let disk = FaultyDisk::default();
    let mut log = sample(&disk, 5);
    let before = disk.files();
    (6..=10).for_each(|time| append(&mut log, time, 7).unwrap());
    let (mut files, start) = (disk.files(), before["0000000000.log"].len());
    files.insert("0000000000.mirror".into(), before["0000000000.mirror"].clone());
    for into_frame in [0, 20] {
        let mut damaged = files.clone();
        damaged.get_mut("0000000000.log").unwrap()[start + into_frame..].fill(0);
        let disk = FaultyDisk::holding(damaged);
        drop(open(&disk).unwrap());
        append(&mut open(&disk).unwrap(), 50, 8).unwrap();
        let log = open(&disk).unwrap();
        assert_eq!(log.cuts(), [Cut { after: 5, to: 10, is_open: true }]);
        assert_eq!((log.damaged_files(), log.gaps()), (1, vec![]));
    }

    files.get_mut("0000000000.log").unwrap().truncate(start + 24);
    files.insert("length".into(), before["length"].clone());
    let mut log = open(&FaultyDisk::holding(files)).unwrap();
    append(&mut log, 50, 8).unwrap();
    assert_eq!((log.cuts(), log.damaged_files()), (vec![], 0), "a write that stops short is only torn");
}
